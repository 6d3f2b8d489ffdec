//! A flow model of the storm, which takes a fraction of a second where a simulation takes a minute.
//!
//! It only chooses what is worth simulating. The traffic is cut into slices, and each in turn takes
//! the routes with the least queueing that the others have left it.

mod graph;

use harbor_region::{NodeId, Region};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

pub(crate) use self::graph::{BYTES_A_TEXT, Graph};

/// Of a resident's eight texts, six are in the burst.
pub(crate) const BURST_SHARE: f64 = 0.75;
/// No slice is more than this share of the storm, so the flow can split finely over parallel ways.
const SLICE_SHARE: f64 = 0.002;
/// In the first pass the early slices see an empty network. The second corrects them.
const PASSES: usize = 2;
/// What a text with no route counts as waiting: its whole lifetime.
const NEVER_S: f64 = 72.0 * 3600.0;

/// How many texts go from one node's residents to another's.
pub type Demand = [([NodeId; 2], f64)];

pub struct Flow {
    pub graph: Graph,
    /// By island of origin: each other island, and the texts for it.
    wanted: Vec<Vec<(usize, f64)>>,
    all_texts: f64,
    routeless: f64,
    /// By hop.
    pub texts: Vec<f64>,
    /// By audience: the airtime of all that is heard there.
    heard_s: Vec<f64>,
}

impl Flow {
    pub fn solve(region: &Region, demand: &Demand) -> Self {
        let graph = Graph::of(region);
        let mut flow = Self {
            wanted: graph.between_islands(demand),
            all_texts: demand.iter().map(|pair| pair.1).sum(),
            routeless: 0.0,
            texts: vec![0.0; graph.hops.len()],
            heard_s: vec![0.0; graph.audiences.len()],
            graph,
        };
        let mut slices = Vec::new();
        for origin in (0..flow.graph.islands()).filter(|&origin| !flow.wanted[origin].is_empty()) {
            let cost = flow.graph.tree(origin, |_| 1.0).cost;
            flow.routeless +=
                flow.wanted[origin].iter().filter(|to| cost[to.0].is_infinite()).map(|to| to.1).sum::<f64>();
            let count = (flow.sent_from(origin) / flow.all_texts / SLICE_SHARE).ceil();
            slices.extend((0..count as usize).map(|_| (origin, 1.0 / count, Vec::new())));
        }
        slices.shuffle(&mut ChaCha8Rng::seed_from_u64(0));
        for _ in 0..PASSES {
            for (origin, share, loads) in &mut slices {
                loads.iter().for_each(|&(hop, texts): &(usize, f64)| flow.load(hop, -texts));
                *loads = flow.route(*origin, *share);
                loads.iter().for_each(|&(hop, texts)| flow.load(hop, texts));
            }
        }
        flow
    }

    pub fn sent_from(&self, island: usize) -> f64 {
        self.wanted[island].iter().map(|to| to.1).sum()
    }

    /// The texts that a share of one island's texts puts on each hop.
    fn route(&self, origin: usize, share: f64) -> Vec<(usize, f64)> {
        let wanted = self.wanted[origin].iter().map(|&(to, texts)| (to, share * texts));
        self.graph.loads(&self.graph.tree(origin, |hop| self.price(hop)), wanted)
    }

    fn load(&mut self, index: usize, texts: f64) {
        let hop = &self.graph.hops[index];
        self.texts[index] += texts;
        for &audience in hop.modem.iter().flat_map(|modem| &modem.silences) {
            self.heard_s[audience] += texts * hop.text_s;
        }
    }

    /// How long a hop takes to clear its queue, by the channel's time or by its own duty. Duty comes
    /// back in steps, a window apart, and this is the line through their middles.
    pub fn drain_s(&self, index: usize) -> f64 {
        let hop = &self.graph.hops[index];
        hop.modem.as_ref().map_or(0.0, |modem| {
            let by_duty_s = (self.texts[index] * hop.text_s - modem.allowance_s / 2.0) / modem.duty;
            self.heard_s[hop.audience].max(by_duty_s).max(0.0)
        })
    }

    fn price(&self, hop: usize) -> f64 {
        self.graph.hops[hop].text_s + self.drain_s(hop)
    }

    /// Over the texts that have a route. On average a text is halfway down each queue that it meets.
    pub fn mean_wait_s(&self) -> f64 {
        let waits = self.texts.iter().zip(&self.graph.hops).enumerate();
        let total_s: f64 =
            waits.map(|(index, (texts, hop))| texts * (hop.text_s + self.drain_s(index) / 2.0)).sum();
        total_s / (self.all_texts - self.routeless).max(1.0)
    }

    /// The mean wait, with the texts that have no route counted too.
    pub fn score_s(&self) -> f64 {
        self.mean_wait_s() + NEVER_S * self.routeless / self.all_texts.max(1.0)
    }

    /// By node: the share of all texts that its own modems send.
    pub fn sent_shares(&self) -> Vec<f64> {
        let mut shares = vec![0.0; self.graph.island_of.len()];
        for (hop, texts) in self.graph.hops.iter().zip(&self.texts) {
            hop.modem.iter().for_each(|modem| shares[modem.node.index()] += texts.max(0.0) / self.all_texts);
        }
        shares
    }

    /// A measure of how much a free hop between two islands would save, if no queue changed.
    pub fn shortcuts(&self) -> impl Fn([usize; 2]) -> f64 + Sync {
        /// Dearer than any route, so that reaching those who are cut off comes first.
        const NO_ROUTE: f64 = 1e13;
        let from = |origin| self.graph.tree(origin, |hop| self.price(hop)).cost;
        let costs: Vec<Vec<_>> = (0..self.graph.islands())
            .map(|origin| from(origin).iter().map(|cost| cost.min(NO_ROUTE)).collect())
            .collect();
        move |[a, b]| {
            let saved_from = |(wanted, cost): (&Vec<(usize, f64)>, &Vec<f64>)| {
                let (near, far) = if cost[a] < cost[b] { (a, b) } else { (b, a) };
                wanted
                    .iter()
                    .map(|&(to, texts)| texts * (cost[to] - cost[near] - costs[far][to]).max(0.0))
                    .sum::<f64>()
            };
            self.wanted.iter().zip(&costs).map(saved_from).sum()
        }
    }
}
