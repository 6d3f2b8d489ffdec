//! One storm's people and messages, which every trial plays alike.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::Class;
use harbor_generate::{BURST, storm_on};
use harbor_region::{Link, Medium, NodeId, Plan, Region};
use harbor_scenario::{Action, Message, ResidentId, Scenario, Step};
use harbor_setup::groups_without_fiber;
use petgraph::unionfind::UnionFind;
use rustc_hash::FxHashSet;

use crate::goal::{TEXT_MEDIAN_S, TEXT_P99_S};
use crate::losses::Outage;
use crate::model::Demand;
use crate::{Ground, Options};

/// People write for this long after the cut.
pub const WRITING: Duration = Duration::from_hours(1);

/// About what a text takes on a link, with its receipt and its second copy.
const TEXT_BITS: f64 = 8.0 * 500.0;
/// Half of what the test allows the median text.
const NOTABLE_BACKLOG_S: f64 = TEXT_MEDIAN_S / 2.0;

impl Options {
    /// A trial ends with the cut if the last text has had all the time that the test allows it by then. Otherwise the
    /// fiber returns, and what still waits has the rest of that time.
    fn settling(&self) -> Duration {
        (self.cut.min(WRITING) + Duration::from_secs_f64(TEXT_P99_S)).saturating_sub(self.cut)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// Its ends are on one island.
    Local,
    /// Or a link that has windows, or that the storm would fill.
    Radio,
    /// Only the fiber joins its ends.
    Severed,
}

pub struct Storm {
    whole: Scenario,
    steps: Vec<Step>,
    /// In the whole storm, however short this one is.
    pub demand: Arc<Demand>,
    pub seed: u64,
    /// How many times shorter than the real storm this one is.
    pub shortening: u32,
}

impl Storm {
    pub fn on(ground: &Ground, seed: u64) -> anyhow::Result<Self> {
        let (desks, Ground { residents, options, .. }) = (ground.survey.dispatch_sites(), ground);
        let whole =
            storm_on(ground.region().clone(), residents, &desks, options.cut, options.settling(), seed)?;
        let mut steps: Vec<_> = whole.timeline()?.collect::<Result<_, _>>()?;
        steps.retain(|step| !matches!(step.action, Action::Send(_)) || step.at < BURST.start + options.cut);
        let storm = Self { steps, whole, demand: Arc::default(), seed, shortening: 1 };
        Ok(Self { demand: storm.count_demand(), ..storm })
    }

    /// The storm at the same rates for a fraction of the time: one conversation in `times`, on a clock
    /// that runs so many times faster from the cut on. Duty windows shrink alike, so every queue
    /// drains much as before, and the texts' waits shrink by about the same factor. The nodes' fixed
    /// reserves and timers don't shrink, so this serves only to compare variants.
    pub fn shortened(&self, times: u32) -> Self {
        // Whole conversations are kept, as their messages share receipts.
        let is_kept = |message: &Message| (message.from.0 + message.to.0).is_multiple_of(times);
        let steps =
            self.steps.iter().filter_map(|step| match (&step.action, step.at.checked_sub(BURST.start)) {
                (Action::Send(message), Some(_)) if !is_kept(message) => None,
                (_, Some(since_cut)) => Some(Step { at: BURST.start + since_cut / times, ..step.clone() }),
                (_, None) => Some(step.clone()),
            });
        Self {
            whole: self.whole.clone(),
            steps: steps.collect(),
            demand: Arc::clone(&self.demand),
            seed: self.seed,
            shortening: self.shortening * times,
        }
    }

    /// When the last was written before `limit`, or else the time of the cut.
    pub fn last_radio_emergency(&self, region: &Region, limit: Duration) -> Duration {
        let way = self.way(region, None);
        let is_one =
            |step: &&Step| step.at < limit && emergency_in(step).is_some_and(|it| way(it) == Way::Radio);
        self.steps.iter().rfind(is_one).map_or(BURST.start, |step| step.at)
    }

    pub fn without_emergencies_after(mut self, last: Duration) -> Self {
        self.steps.retain(|step| step.at <= last || emergency_in(step).is_none());
        self
    }

    fn homes(&self, message: &Message) -> [NodeId; 2] {
        [message.from, message.to].map(|who| self.whole.residents[who.index()].home)
    }

    /// The messages that are waited for. Photos only take what room is left.
    fn texts(&self) -> impl Iterator<Item = &Message> {
        sends(&self.steps).filter(|message| message.class != Class::Bulk)
    }

    fn count_demand(&self) -> Arc<Demand> {
        let mut texts = BTreeMap::new();
        self.texts().for_each(|message| *texts.entry(self.homes(message)).or_default() += 1.0);
        texts.into_iter().collect()
    }

    /// Tells what a message needs on this region, once the fiber is cut.
    pub fn way<'a>(&'a self, region: &Region, outage: Option<Outage>) -> impl Fn(&Message) -> Way + use<'a> {
        let region = outage.map_or_else(|| region.clone(), |outage| outage.what_stands(region));
        let (group_of, plan) = (groups_without_fiber(&region), Plan::unkeyed(region));
        let quick_part_of = self.quick_parts(&plan.region);
        move |message| {
            let [from, to] = self.homes(message).map(|home| outage.map_or(home, |outage| outage.moved(home)));
            if plan.island_of(from) == plan.island_of(to)
                && quick_part_of[from.index()] == quick_part_of[to.index()]
            {
                Way::Local
            } else if group_of[from.index()] == group_of[to.index()] {
                Way::Radio
            } else {
                Way::Severed
            }
        }
    }

    /// For each node, its part of the region without the links that are too slow for the storm. All texts are put on one
    /// tree of the quickest links, and a link of that is too slow if they would keep it busy for minutes.
    fn quick_parts(&self, region: &Region) -> Vec<usize> {
        let count = region.nodes.len();
        let stands = |link: &Link| !region.node(link.a).revoked && !region.node(link.b).revoked;
        let lasts = |link: &&Link| link.medium != Medium::Fiber && link.window.is_none() && stands(link);
        let mut links = Vec::from_iter(region.links.iter().filter(lasts));
        links.sort_by_key(|link| Reverse(link.rate_bps));
        let (mut trees, mut neighbours) = (UnionFind::new(count), vec![Vec::new(); count]);
        for link in links.into_iter().filter(|link| trees.union(link.a.index(), link.b.index())) {
            neighbours[link.a.index()].push((link.b.index(), link.rate_bps));
            neighbours[link.b.index()].push((link.a.index(), link.rate_bps));
        }
        // By node: its depth, the node above it, and the rate of the link to that.
        let mut above = vec![(0, 0, u64::MAX); count];
        let mut open = Vec::from_iter(
            (0..count).filter(|&node| trees.find(node) == node).map(|it| (it, (0, it, u64::MAX))),
        );
        while let Some((node, up @ (depth, parent, _))) = open.pop() {
            above[node] = up;
            let below = neighbours[node].iter().filter(|it| it.0 != parent);
            open.extend(below.map(|&(next, rate_bps)| (next, (depth + 1, node, rate_bps))));
        }
        let mut bits = vec![0.0; count];
        for &(ends, texts) in self.demand.iter() {
            let [mut a, mut b] = ends.map(NodeId::index);
            let is_joined = trees.equiv(a, b);
            while a != b && is_joined {
                let deeper = if above[a].0 > above[b].0 { &mut a } else { &mut b };
                bits[*deeper] += texts * TEXT_BITS;
                *deeper = above[*deeper].1;
            }
        }
        let mut parts = UnionFind::new(count);
        for (node, &(_, parent, rate_bps)) in above.iter().enumerate() {
            if bits[node] / NOTABLE_BACKLOG_S <= rate_bps as f64 {
                parts.union(node, parent);
            }
        }
        parts.into_labeling()
    }

    pub fn messages(&self) -> impl Iterator<Item = &Message> {
        sends(&self.steps)
    }

    /// The storm on this region, with only the messages that need a radio, and the people who write or read those
    /// or must flee. The rest cost the radios nothing, and the simulator most of its time. Nothing is told of the photos in
    /// an outage, and they would keep the run going for hours after the last text.
    pub fn scenario(&self, region: &Region, outage: Option<Outage>) -> Scenario {
        let way = self.way(region, outage);
        let is_idle = |message: &Message| {
            way(message) != Way::Radio || outage.is_some() && message.class == Class::Bulk
        };
        let is_kept = |step: &&Step| !matches!(&step.action, Action::Send(message) if is_idle(message));
        let mut steps: Vec<_> = self.steps.iter().filter(is_kept).cloned().collect();
        let writing: FxHashSet<_> =
            sends(&steps).map(|sent| (sent.from.min(sent.to), sent.from.max(sent.to))).collect();
        let contacts = self.whole.contacts.iter().copied().filter(|pair| writing.contains(pair));
        if let Some(Outage { site, refuge }) = outage {
            let fleeing =
                (0..).map(ResidentId).zip(&self.whole.residents).filter(|(_, who)| who.home == site);
            let moves = fleeing.map(|(resident, _)| Action::Move { resident, node: Some(refuge) });
            let actions = [Action::Kill(vec![site])].into_iter().chain(moves);
            let at = steps.partition_point(|step| step.at < BURST.start);
            steps.splice(at..at, actions.map(|action| Step { at: BURST.start, action }));
        }
        let mut region = Region { desks: self.whole.region.desks.clone(), ..region.clone() };
        region.channels.iter_mut().for_each(|channel| channel.duty_window /= self.shortening);
        self.without_bystanders(region, contacts, steps)
    }

    /// Numbers those who have a part in the steps afresh, in their old order.
    fn without_bystanders(
        &self,
        region: Region,
        contacts: impl Iterator<Item = (ResidentId, ResidentId)>,
        mut steps: Vec<Step>,
    ) -> Scenario {
        let mut kept = Vec::from_iter(steps.iter_mut().flat_map(parts).map(|who| *who));
        kept.sort_unstable();
        kept.dedup();
        let number = |who| ResidentId(kept.partition_point(|&other| other < who) as u32);
        steps.iter_mut().flat_map(parts).for_each(|who| *who = number(*who));
        let residents = kept.iter().map(|who| self.whole.residents[who.index()].clone()).collect();
        Scenario::new(region, residents, contacts.map(|(a, b)| (number(a), number(b))).collect(), steps)
    }
}

/// The residents that a step of a storm names.
fn parts(step: &mut Step) -> Vec<&mut ResidentId> {
    match &mut step.action {
        Action::Send(Message { from, to, .. }) => vec![from, to],
        Action::Move { resident, .. } => vec![resident],
        _ => Vec::new(),
    }
}

fn emergency_in(step: &Step) -> Option<&Message> {
    sends(std::slice::from_ref(step)).find(|message| message.class == Class::Emergency)
}

fn sends(steps: &[Step]) -> impl Iterator<Item = &Message> {
    steps.iter().filter_map(|step| match &step.action {
        Action::Send(message) => Some(message),
        _ => None,
    })
}
