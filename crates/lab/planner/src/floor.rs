//! The *floor*: the wait that no protocol could get 99 texts in 100 under, as the air has no room for them.
//!
//! Put any price on each modem's duty and on each channel's time. The texts cost at least what their cheapest routes
//! do, and they can't be through before the air has supplied that much. So every set of prices gives a true floor, and
//! the search only raises it, by making dearer what was fullest.

use harbor_generate::BURST;
use harbor_region::{Channel, ChannelId, Region, Sides};
use rayon::prelude::*;

use crate::goal::TEXT_P99_S;
use crate::model::{BURST_SHARE, BYTES_A_TEXT, Demand, Graph};

/// A text in a train, with no answers and no contention.
const LEAST_BYTES_A_TEXT: f64 = 32.0;
/// A node never spends more of its allowance.
const SPENDABLE_SHARE: f64 = 0.9;
const LATE_SHARE: f64 = 0.01;
const ROUNDS: u32 = 120;
/// The fullest costs `e` to this power more than what is idle.
const STEEPNESS: f64 = 24.0;
/// Only the islands that send the most are counted, which can only lower the floor.
const MOST_ORIGINS: usize = 1000;
const LONGEST_S: f64 = 72.0 * 3600.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Floor {
    pub text_p99_s: f64,
    /// The one that is the most to blame.
    pub channel: ChannelId,
}

/// A modem's airtime, or that of a channel whose members all hear each other.
struct Supply {
    channel: ChannelId,
    each_window_s: f64,
    window_s: f64,
}

struct Market {
    graph: Graph,
    supplies: Vec<Supply>,
    /// By hop: the supplies that it draws on.
    draws: Vec<Vec<usize>>,
    /// Each origin, with its texts for each island.
    wanted: Vec<(usize, Vec<(usize, f64)>)>,
    /// How many texts may be late.
    spared: f64,
}

impl Floor {
    /// `None` unless it is over what the test allows. Side turns have none, as no plan knows how quick their signals make them.
    pub fn of(region: &Region, demand: &Demand) -> Option<Self> {
        let stays_home = |it: &Channel| it.sides().is_none() || it.sides() == Sides::at_home(it).as_ref();
        region.channels.iter().all(stays_home).then_some(())?;
        let market = Market::of(region, demand);
        let hourly_s = Vec::from_iter(market.supplies.iter().map(|supply| supply.by(TEXT_P99_S)));
        let (mut fullness, mut best) = (vec![0.0; hourly_s.len()], None::<Self>);
        for _ in 0..ROUNDS {
            let fullest = fullness.iter().copied().fold(f64::MIN_POSITIVE, f64::max);
            let price =
                |(full, hourly_s): (&f64, &f64)| (STEEPNESS * (full / fullest - 1.0)).exp() / hourly_s;
            let prices = Vec::from_iter(fullness.iter().zip(&hourly_s).map(price));
            let (cost, used_s) = market.buy(&prices);
            (0..fullness.len()).for_each(|index| fullness[index] += used_s[index] / hourly_s[index]);
            let floor = market.floor(region, &prices, cost)?;
            if floor.text_p99_s > best.map_or(TEXT_P99_S, |best| best.text_p99_s) {
                best = Some(floor);
            }
        }
        best
    }
}

impl Supply {
    /// The airtime that it has given after so long.
    fn by(&self, after_s: f64) -> f64 {
        (after_s / self.window_s).floor() * self.each_window_s
            + self.each_window_s.min(after_s % self.window_s)
    }
}

impl Market {
    fn of(region: &Region, demand: &Demand) -> Self {
        let graph = Graph::of(region);
        let ids = (0..).map(ChannelId).take(region.channels.len());
        let mut supplies =
            Vec::from_iter(ids.map(|channel| Supply { channel, each_window_s: 1.0, window_s: 1.0 }));
        let is_shared = Vec::from_iter(region.channels.iter().map(|channel| {
            channel.members.iter().all(|&a| channel.members.iter().all(|&b| region.in_range(channel, a, b)))
        }));
        let mut draws = vec![Vec::new(); graph.hops.len()];
        for (hop, draws) in graph.hops.iter().zip(&mut draws) {
            let Some(modem) = &hop.modem else { continue };
            let (channel, index) = (modem.channel, modem.channel.index());
            draws.extend(is_shared[index].then_some(index).into_iter().chain([supplies.len()]));
            let window_s = region.channels[index].duty_window.as_secs_f64();
            supplies.push(Supply { channel, each_window_s: SPENDABLE_SHARE * modem.allowance_s, window_s });
        }
        let sent = |wanted: &[(usize, f64)]| wanted.iter().map(|to| to.1).sum::<f64>();
        let mut wanted = Vec::from_iter(graph.between_islands(demand).into_iter().enumerate());
        let spared = LATE_SHARE * wanted.iter().map(|origin| sent(&origin.1)).sum::<f64>();
        wanted.sort_by_cached_key(|origin| std::cmp::Reverse(sent(&origin.1) as u64));
        wanted.truncate(MOST_ORIGINS);
        Self { graph, supplies, draws, wanted, spared }
    }

    /// The airtime that a hop spends on the burst, for each text of the whole storm.
    fn text_s(&self, hop: usize) -> f64 {
        BURST_SHARE * LEAST_BYTES_A_TEXT / BYTES_A_TEXT * self.graph.hops[hop].text_s
    }

    /// The least that the texts cost, without the dearest that may be late, and what they then use of each supply.
    fn buy(&self, prices: &[f64]) -> (f64, Vec<f64>) {
        let price =
            |hop: usize| self.text_s(hop) * self.draws[hop].iter().fold(0.0, |sum, &it| sum + prices[it]);
        let route = |(origin, wanted): &(usize, Vec<(usize, f64)>)| {
            let tree = self.graph.tree(*origin, price);
            let costs =
                wanted.iter().map(|&(to, texts)| (tree.cost[to], texts)).filter(|it| it.0.is_finite());
            (Vec::from_iter(costs), self.graph.loads(&tree, wanted.iter().copied()))
        };
        let (costs, loads): (Vec<_>, Vec<_>) = self.wanted.par_iter().map(route).unzip();
        let (mut used_s, mut costs, mut spared) = (vec![0.0; prices.len()], costs.concat(), self.spared);
        for &(hop, texts) in loads.iter().flatten() {
            self.draws[hop].iter().for_each(|&supply| used_s[supply] += texts * self.text_s(hop));
        }
        costs.sort_by(|a, b| b.0.total_cmp(&a.0));
        let paid = costs.into_iter().map(|(cost, texts)| {
            let late = spared.min(texts);
            spared -= late;
            cost * (texts - late)
        });
        (paid.sum(), used_s)
    }

    fn floor(&self, region: &Region, prices: &[f64], cost: f64) -> Option<Floor> {
        let worths = |after_s| {
            self.supplies.iter().zip(prices).map(move |(it, price)| (it.channel, price * it.by(after_s)))
        };
        let (mut low_s, mut high_s) = (0.0, LONGEST_S);
        while high_s - low_s > 1.0 {
            let middle_s = f64::midpoint(low_s, high_s);
            let is_short = worths(middle_s).map(|it| it.1).sum::<f64>() < cost;
            *if is_short { &mut low_s } else { &mut high_s } = middle_s;
        }
        let mut blames = vec![0.0; region.channels.len()];
        worths(low_s).for_each(|(channel, worth)| blames[channel.index()] += worth);
        let (channel, _) = (0..).map(ChannelId).zip(blames).max_by(|a, b| f64::total_cmp(&a.1, &b.1))?;
        Some(Floor { text_p99_s: low_s - (BURST.end - BURST.start).as_secs_f64(), channel })
    }
}
