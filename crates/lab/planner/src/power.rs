//! Plays the stated batteries and panels through dark days, with the mains and the fiber gone.

use harbor_region::{NodeId, Region, Supply};
use harbor_setup::Isolation;

use crate::Ground;

/// What a panel gives in a day for each watt of its rating, after losses: under a storm's clouds, and once those have gone.
pub const DARK_DAY_WH: f64 = 0.3;
pub const CLEAR_DAY_WH: f64 = 3.0;
/// The mains fails at dusk. A winter's night follows, and then a day whose sun is spread evenly.
const NIGHT_HOURS: f64 = 14.0;
const DAY_HOURS: f64 = 24.0 - NIGHT_HOURS;
/// Batteries and panels are bought in steps of so many watt-hours and watts.
const STEP: f64 = 10.0;
/// Each of these takes a search of the map.
const MOST_TRIED_WITHOUT: usize = 300;

pub struct DarkDays {
    /// For the night before each dark day, and the one after the last.
    pub nights: Vec<Night>,
    /// What would keep everyone connected through them, and through the clear weeks after. The dearest is first.
    pub purchases: Vec<Purchase>,
    /// The sites that state no battery, and are taken to have power throughout.
    pub unstated: usize,
}

pub struct Night {
    /// The sites that are flat by dawn.
    pub dark: Vec<NodeId>,
    /// The others that then reach no desk, and did before.
    pub stranded: Vec<NodeId>,
    /// At either.
    pub residents: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Purchase {
    pub site: NodeId,
    /// Counted from 1. `None` if it lasts the dark days, and its panel is too small for the clear ones.
    pub first_dark_night: Option<usize>,
    pub battery_wh: f64,
    pub panel_w: f64,
    pub price: f64,
}

#[derive(Clone, Copy)]
struct Site {
    id: NodeId,
    battery_wh: f64,
    panel_w: f64,
    load_w: f64,
}

impl Site {
    /// How far below full a battery with no bottom would be at each dawn. The sun may not cover the day's load.
    fn depths_wh(self, days: usize) -> impl Iterator<Item = f64> {
        let (night, day) = (self.load_w * NIGHT_HOURS, self.load_w * DAY_HOURS - self.panel_w * DARK_DAY_WH);
        std::iter::successors(Some(night), move |depth| Some((depth + day).max(0.0) + night)).take(days + 1)
    }

    /// Counted from 0. It is dark on every later one too, as no day is brighter than the one before.
    fn first_dark_night(self, days: usize) -> Option<usize> {
        self.depths_wh(days).position(|depth| depth > self.battery_wh)
    }

    /// The panel must cover a clear day's load, and the battery whatever that panel leaves.
    fn purchase(self, ground: &Ground) -> Purchase {
        let (days, prices) = (ground.options.dark_days, ground.options.prices);
        let lacking = |needed: f64, had: f64| STEP * ((needed - had).max(0.0) / STEP).ceil();
        let panel_w = lacking(24.0 * self.load_w / CLEAR_DAY_WH, self.panel_w);
        let depths = Self { panel_w: self.panel_w + panel_w, ..self }.depths_wh(days);
        let battery_wh = lacking(depths.fold(0.0, f64::max), self.battery_wh);
        let price = prices.battery_wh * battery_wh + prices.panel_w * panel_w;
        let first_dark_night = self.first_dark_night(days).map(|night| night + 1);
        Purchase { site: self.id, first_dark_night, battery_wh, panel_w, price }
    }
}

impl DarkDays {
    /// `None` if no site states a battery.
    pub fn of(ground: &Ground, region: &Region) -> Option<Self> {
        let own = Vec::from_iter(ground.live_sites().filter(|&id| !region.is_guest(id)));
        let site = |&id: &NodeId| {
            let &Supply { battery_wh, panel_w, .. } = region.supply(id)?;
            Some(Site {
                id,
                battery_wh: battery_wh?,
                panel_w: panel_w.unwrap_or(0.0),
                load_w: region.load_w(id),
            })
        };
        let (sites, days) = (Vec::from_iter(own.iter().filter_map(site)), ground.options.dark_days);
        sites.first()?;
        let desks = ground.survey.dispatch_sites();
        let already = Isolation::without(region, &desks, &[]);
        let night = |dark: Vec<NodeId>| {
            let mut stranded = Isolation::without(region, &desks, &dark);
            stranded.retain(|site| already.binary_search(site).is_err());
            Night { residents: ground.residents_at(&dark) + ground.residents_at(&stranded), dark, stranded }
        };
        let dark_on = |night| {
            let is_dark = move |site: &&Site| site.first_dark_night(days).is_some_and(|first| first <= night);
            sites.iter().filter(is_dark).map(|site| site.id).collect()
        };

        let mut purchases = Vec::from_iter(sites.iter().map(|site| site.purchase(ground)));
        purchases.retain(|it| it.battery_wh + it.panel_w > 0.0);
        purchases.sort_by(|a, b| b.price.total_cmp(&a.price));
        // A site where nobody lives may go dark, if nobody needs it either.
        let (mut let_go, mut tries) = (Vec::new(), 0..MOST_TRIED_WITHOUT);
        purchases.retain(|&Purchase { site, .. }| {
            let is_spare = !ground.is_needed(site)
                && !desks.contains(&site)
                && tries.next().is_some()
                && night([&let_go[..], &[site]].concat()).stranded.is_empty();
            let_go.extend(is_spare.then_some(site));
            !is_spare
        });
        let nights = (0..=days).map(dark_on).map(night).collect();
        Some(Self { nights, purchases, unstated: own.len() - sites.len() })
    }

    pub fn price(&self) -> f64 {
        self.purchases.iter().map(|it| it.price).sum::<f64>() + 0.0
    }
}
