//! The headline figures: counts, waits and the cost in airtime and memory.

use std::collections::BTreeMap;

use harbor_bundle::Class;
use harbor_region::{NodeId, Plan};
use harbor_scenario::{NodeSummary, ResidentId, Summary};

use crate::ledger::{Entry, Ledger, Micros, NEVER};
use crate::past::Past;
use crate::stalls::Stalls;
use crate::{Breach, Unshown};

/// The rush of messages that follows the first cut.
const BURST: Micros = 120_000_000;
/// Whoever flags more emergencies than this is rightly slowed, so theirs are left out of the waits.
const ABUSE_COUNT: u32 = 100;
pub(crate) const PERCENTILES: [usize; 3] = [50, 99, 100];

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Figures {
    /// Counts and costs, in the order in which they are printed.
    pub totals: Vec<(&'static str, f64)>,
    /// By the group of messages that waited.
    pub waits: BTreeMap<&'static str, Waits>,
    /// From send to shown, over the whole run, for drawing.
    pub curves: BTreeMap<Cohort, Curve>,
    /// The messages of those curves, one by one.
    pub trips: Vec<Trip>,
    /// Each call, until some desk showed it.
    pub calls: Vec<Trip>,
    /// For each sort that has any, the most urgent first.
    pub unshown: Vec<Unshown>,
}

/// One message's way from its sender's home to its recipient's. A call is for any desk, so both are its caller's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Trip {
    pub from: NodeId,
    pub to: NodeId,
    pub sender: ResidentId,
    /// `None` for a call.
    pub recipient: Option<ResidentId>,
    pub class: Class,
    pub sent_s: f32,
    /// Infinite if it was never shown.
    pub wait_s: f32,
}

/// Messages that can be expected to wait alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cohort {
    pub sort: Sort,
    /// Whether a message's two homes are on one island, so that they need neither fiber nor radio.
    pub is_local: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sort {
    /// Until a desk showed it.
    Call,
    /// From a call until its caller was told of that.
    Answer,
    Alert,
    Message(Class),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Curve {
    pub count: usize,
    /// Every percentile from the 1st to the 100th.
    pub percentiles_s: [f64; 100],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Waits {
    pub count: usize,
    /// The 50th, 99th and 100th percentiles. What never came has waited for infinitely long.
    pub percentiles_s: [f64; 3],
}

impl Figures {
    /// With any emergencies and calls that stalled.
    pub(crate) fn of(past: &Past, ledger: &Ledger, summary: &Summary) -> (Self, Option<Breach>) {
        let scenario = past.scenario;
        let plan = Plan::unkeyed(scenario.region.clone());
        let islands: Vec<_> = scenario.residents.iter().map(|who| plan.island_of(who.home)).collect();
        let is_local = |entry: &Entry| islands[entry.from.index()] == islands[entry.to.index()];

        let count =
            |counts: &dyn Fn(&Entry) -> bool| ledger.entries.iter().filter(|e| counts(e)).count() as f64;
        let mut totals = vec![
            ("sent", ledger.entries.len() as f64),
            ("delivered", count(&|entry| entry.delivered != NEVER)),
            ("expired", count(&|entry| entry.expired != NEVER && !entry.is_refused())),
            ("refused", count(&Entry::is_refused)),
            ("emergency_refused", count(&|entry| entry.is_refused() && entry.class == Class::Emergency)),
            ("local_refused", count(&|entry| entry.is_refused() && is_local(entry))),
            (
                "unshown",
                count(&|entry| entry.shown == NEVER && !entry.is_refused() && !entry.is_superseded())
                    + ledger.calls.iter().filter(|call| call.first_shown == NEVER).count() as f64,
            ),
            (
                "accepted_unshown",
                count(&|entry| entry.shown == NEVER && entry.accepted != NEVER && !entry.is_superseded()),
            ),
            ("unsettled", count(&|entry| !entry.is_settled())),
        ];
        let replaced = count(&|entry| entry.replaced < entry.stopped);
        totals.extend((replaced > 0.0).then_some(("replaced", replaced)));
        let apart = ledger.groups.lists_apart(|who| ledger.presence.ends_attached(who));
        totals.extend(apart.map(|count| ("lists_apart", count)));
        totals.extend(ledger.register.untrue().map(|count| ("look_ups_untrue", count)));
        totals.extend(costs(summary));
        totals.extend(ledger.calls.mean_readers().map(|mean| ("desks_each_call", mean)));
        let alert_waits = ledger.alerts.waits_of_all(scenario);
        let unalerted = alert_waits.iter().filter(|&&wait| wait == NEVER).count() as f64;
        totals.extend((!alert_waits.is_empty()).then_some(("alert_unshown", unalerted)));
        totals.extend(ledger.plans.nodes_behind(scenario, summary).map(|count| ("nodes_behind", count)));
        let is_served =
            |who: ResidentId| scenario.desks.iter().any(|desk| islands[desk.index()] == islands[who.index()]);
        let mut groups = call_waits(ledger, is_served);
        groups.extend((!alert_waits.is_empty()).then_some(("alert", alert_waits)));

        groups.extend(ledger.register.waits());

        let mut flagged = vec![0; islands.len()];
        for entry in ledger.entries.iter().filter(|entry| entry.class == Class::Emergency) {
            flagged[entry.from.index()] += 1;
        }
        let is_abuse =
            |entry: &Entry| entry.class == Class::Emergency && flagged[entry.from.index()] > ABUSE_COUNT;
        let stalls = Stalls::find(past, ledger, is_abuse);
        totals.push(("stalled", stalls.found.as_ref().map_or(0.0, |it| it.count as f64)));
        totals.push(("stalled_texts", crate::slow_texts::count(past, ledger, &summary.air) as f64));
        groups.extend((!stalls.waits.is_empty()).then_some(("since_opening", stalls.waits)));
        let trip = |entry: &Entry| Trip {
            from: scenario.residents[entry.from.index()].home,
            to: scenario.residents[entry.to.index()].home,
            sender: entry.from,
            recipient: Some(entry.to),
            class: entry.class,
            sent_s: seconds(entry.sent) as f32,
            wait_s: seconds(wait(entry, entry.shown)) as f32,
        };
        let calls = || ledger.calls.iter();
        let notices = [
            (Sort::Call, calls().map(|call| call.wait(call.first_shown)).collect()),
            (Sort::Answer, calls().map(|call| call.wait(call.answered)).collect()),
            (Sort::Alert, groups.get("alert").cloned().unwrap_or_default()),
        ];
        let unshown = unshown(ledger, &notices);
        let calls = calls().map(|call| Trip {
            from: scenario.residents[call.from.index()].home,
            to: scenario.residents[call.from.index()].home,
            sender: call.from,
            recipient: None,
            class: Class::Emergency,
            sent_s: seconds(call.sent) as f32,
            wait_s: seconds(call.wait(call.first_shown)) as f32,
        });
        let figures = Self {
            totals,
            calls: calls.collect(),
            waits: waits(ledger, groups, is_local, is_abuse),
            curves: curves(ledger, notices, is_local, is_abuse),
            trips: ledger
                .entries
                .iter()
                .filter(|entry| !entry.is_refused() && !entry.is_superseded() && !is_abuse(entry))
                .map(trip)
                .collect(),
            unshown,
        };
        (figures, stalls.found)
    }

    /// Every figure under its flat name, such as `unshown` or `radio_emergency_p99_s`.
    pub fn named(&self) -> impl Iterator<Item = (String, f64)> {
        let waits = self.waits.iter().flat_map(|(group, waits)| {
            let names = PERCENTILES.map(|percent| format!("{group}_p{percent}_s"));
            [(format!("{group}_count"), waits.count as f64)]
                .into_iter()
                .chain(names.into_iter().zip(waits.percentiles_s))
        });
        self.totals.iter().map(|&(name, value)| (name.to_owned(), value)).chain(waits)
    }

    pub fn get(&self, name: &str) -> Option<f64> {
        self.named().find(|figure| figure.0 == name).map(|figure| figure.1)
    }
}

fn unshown(ledger: &Ledger, notices: &[(Sort, Vec<Micros>)]) -> Vec<Unshown> {
    let notices = notices.iter().filter(|(sort, _)| *sort != Sort::Answer).map(|(sort, waits)| Unshown {
        sort: *sort,
        count: waits.iter().filter(|&&wait| wait == NEVER).count() as u64,
        of: waits.len() as u64,
    });
    let count = |class| {
        let is_owed = |entry: &&Entry| {
            !(entry.is_oversize || entry.is_superseded() || class == Class::Bulk && entry.is_refused())
        };
        let owed = ledger.entries.iter().filter(|entry| entry.class == class).filter(is_owed);
        let count = owed.clone().filter(|entry| entry.shown == NEVER).count() as u64;
        Unshown { sort: Sort::Message(class), count, of: owed.count() as u64 }
    };
    notices
        .chain([Class::Emergency, Class::Normal, Class::Bulk].map(count))
        .filter(|it| it.count > 0)
        .collect()
}

fn costs(summary: &Summary) -> impl Iterator<Item = (&'static str, f64)> {
    let airtime_s = summary.channels.values().fold(0.0, |sum, channel| sum + channel.airtime_s);
    let most = |read: fn(&NodeSummary) -> Option<u64>| {
        summary.nodes.values().filter_map(read).max().map(|bytes| bytes as f64)
    };
    let air_bytes = summary.air_bytes.values().sum::<u64>() as f64;
    let repair_bytes = summary.air_bytes.get("repair").copied().unwrap_or(0) as f64;
    let costs = [
        ("airtime_s", Some((airtime_s * 10.0).round() / 10.0)),
        ("repair_share", (air_bytes > 0.0).then(|| (repair_bytes / air_bytes * 1e4).round() / 1e4)),
        ("peak_dedup_bytes", most(|node| Some(node.peak_dedup_bytes))),
        ("peak_store_bytes", most(|node| Some(node.peak_store_bytes))),
        ("end_store_bytes", most(|node| Some(node.end_store_bytes))),
        ("peak_rss_bytes", most(|node| node.peak_rss_bytes)),
    ];
    costs.into_iter().filter_map(|(name, value)| Some((name, value?)))
}

type Groups = BTreeMap<&'static str, Vec<Micros>>;

/// Of the callers who have no desk on their own island, after the first cut.
fn call_waits(ledger: &Ledger, is_served: impl Fn(ResidentId) -> bool) -> Groups {
    let mut groups = Groups::new();
    for call in ledger.calls.iter().filter(|call| call.sent >= ledger.first_cut && !is_served(call.from)) {
        let group = if call.sent - ledger.first_cut < BURST { "radio_call" } else { "later_radio_call" };
        groups.entry(group).or_default().push(call.wait(call.first_shown));
        groups.entry("answered").or_default().push(call.wait(call.answered));
    }
    groups
}

fn waits(
    ledger: &Ledger,
    mut groups: Groups,
    is_local: impl Fn(&Entry) -> bool,
    is_abuse: impl Fn(&Entry) -> bool,
) -> BTreeMap<&'static str, Waits> {
    let mut firsts = BTreeMap::<ResidentId, &Entry>::new();
    for entry in &ledger.entries {
        let mut note = |group, at| groups.entry(group).or_default().push(wait(entry, at));
        let since_cut = entry.sent.checked_sub(ledger.first_cut);
        let in_burst = since_cut.is_some_and(|since| since < BURST);
        if in_burst {
            note("accept", entry.accepted.min(entry.refused));
        }
        if entry.is_refused() || entry.is_superseded() {
            continue;
        }
        note("all", entry.shown);
        if since_cut.is_none() || is_abuse(entry) {
            continue;
        }
        let (burst, later, receipt) = match entry.class {
            _ if is_local(entry) => ("local", "later_local", None),
            Class::Emergency => ("radio_emergency", "later_radio_emergency", Some("receipt_emergency")),
            Class::Normal => ("radio_normal", "later_radio_normal", Some("receipt_normal")),
            Class::Bulk => ("radio_bulk", "later_radio_bulk", None),
        };
        note(if in_burst { burst } else { later }, entry.shown);
        if let Some(group) = receipt.filter(|_| in_burst) {
            note(group, entry.delivered);
        }
        if in_burst && entry.class == Class::Normal && !is_local(entry) {
            let first = firsts.entry(entry.from).or_insert(entry);
            *first = std::cmp::min_by_key(*first, entry, |it| it.sent);
        }
        if let Some(from) = ledger.presence.in_reach_at(entry).filter(|_| entry.class != Class::Bulk) {
            let group = if entry.class == Class::Emergency { "reach_emergency" } else { "reach_normal" };
            groups.entry(group).or_default().push(since(from, entry.shown));
        }
    }
    for first in firsts.into_values() {
        groups.entry("first_text").or_default().push(wait(first, first.shown));
    }
    let sum_up =
        |waits: Vec<_>| Waits { count: waits.len(), percentiles_s: percentiles_s(waits, PERCENTILES) };
    groups.into_iter().map(|(group, waits)| (group, sum_up(waits))).collect()
}

fn curves(
    ledger: &Ledger,
    notices: [(Sort, Vec<Micros>); 3],
    is_local: impl Fn(&Entry) -> bool,
    is_abuse: impl Fn(&Entry) -> bool,
) -> BTreeMap<Cohort, Curve> {
    let notices = notices.into_iter().filter(|(_, waits)| !waits.is_empty());
    let mut cohorts =
        BTreeMap::from_iter(notices.map(|(sort, waits)| (Cohort { sort, is_local: None }, waits)));
    for entry in ledger
        .entries
        .iter()
        .filter(|entry| !entry.is_refused() && !entry.is_superseded() && !is_abuse(entry))
    {
        let cohort = Cohort { sort: Sort::Message(entry.class), is_local: Some(is_local(entry)) };
        cohorts.entry(cohort).or_default().push(wait(entry, entry.shown));
    }
    let percents = std::array::from_fn(|index| index + 1);
    let sum_up = |waits: Vec<_>| Curve { count: waits.len(), percentiles_s: percentiles_s(waits, percents) };
    cohorts.into_iter().map(|(cohort, waits)| (cohort, sum_up(waits))).collect()
}

fn wait(entry: &Entry, until: Micros) -> Micros {
    since(entry.sent, until)
}

fn since(from: Micros, until: Micros) -> Micros {
    if until == NEVER { NEVER } else { until.saturating_sub(from) }
}

/// Nearest-rank percentiles of at least one wait, to the millisecond.
fn percentiles_s<const N: usize>(mut waits: Vec<Micros>, percents: [usize; N]) -> [f64; N] {
    waits.sort_unstable();
    percents.map(|percent| seconds(waits[(waits.len() * percent).div_ceil(100) - 1]))
}

fn seconds(wait: Micros) -> f64 {
    if wait == NEVER { f64::INFINITY } else { (wait as f64 / 1e3).round() / 1e3 }
}
