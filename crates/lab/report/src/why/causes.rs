//! What held one message. An outage is a cause if the message could have come sooner without it.

use std::collections::BTreeSet;
use std::ops::Range;

use harbor_bundle::Class;
use harbor_check::Trip;
use harbor_draw::words;
use harbor_region::Districts;
use harbor_scenario::{AirCourse, DiskState};

use super::queues::Queues;
use super::ways::{Hop, Means, Way, Ways};
use harbor_check::past::{Harm, Outage, Part, Past};

/// What held a message for less than this share of its wait is not named.
const NOTABLE_SHARE: f64 = 0.1;
/// With more than this share left over by outages, windows and absences, the message was in some queue.
const QUEUED_SHARE: f64 = 0.3;
/// Contention leaves gaps, and nodes keep duty back, so both hold mail up well short of all.
const FULL_PERCENT: u8 = 50;
/// What was full for less than this share of a span was so only at times.
const UNBROKEN_SHARE: f64 = 0.8;
/// No hop is called slow that takes no longer than this, as an ordinary one by radio does.
const BRISK_S: f64 = 1.0;

pub struct Cause {
    names: BTreeSet<String>,
    /// It follows "was".
    fate: &'static str,
    span_s: Range<f64>,
    /// It comes and goes by its nature, so one sentence tells of all its times.
    recurs: bool,
    has_breaks: bool,
}

impl Cause {
    fn new(name: String, fate: &'static str, span_s: Range<f64>) -> Self {
        Self { names: [name].into(), fate, span_s, recurs: true, has_breaks: false }
    }

    pub fn of(past: &Past, Outage { part, harm, span_s }: &Outage) -> Self {
        let fate = match harm {
            Harm::Down => "down",
            Harm::Frozen => "frozen",
            Harm::Revoked => "revoked",
            Harm::Cut(None) => "cut",
            Harm::Cut(Some(_)) => "cut in one direction",
            Harm::Lossy | Harm::Faded => "losing more than usual",
            Harm::Disk(DiskState::Full) => "on a full disk",
            Harm::Disk(DiskState::Slow(_)) => "on a slow disk",
            Harm::Disk(_) => "on a failing disk",
            Harm::Corrupted => "had its disk damaged",
            Harm::Wiped => "started on an empty or older disk",
        };
        Self { recurs: false, ..Self::new(name_of(past, *part), fate, span_s.clone()) }
    }

    /// Takes in another, if one sentence can tell of both.
    pub fn absorb(&mut self, other: &Self) -> bool {
        let (own_s, other_s) = (&mut self.span_s, &other.span_s);
        let is_apart = overlap_s(own_s, other_s) < 0.0;
        let is_one = self.fate == other.fate
            && (own_s == other_s || self.names == other.names && (self.recurs || !is_apart));
        if is_one {
            self.has_breaks |= is_apart;
            *own_s = own_s.start.min(other_s.start)..own_s.end.max(other_s.end);
            self.names.extend(other.names.iter().cloned());
        }
        is_one
    }

    /// As in "pump was down from 1:40 to 3:30".
    pub fn sentence(&self, ended_s: f64) -> String {
        let verb = if self.names.len() == 1 { "was" } else { "were" };
        format!("{} {verb} {}", words::some(&self.names, 3), self.fate_and_time(ended_s))
    }

    pub fn fate_and_time(&self, ended_s: f64) -> String {
        let fate = [self.fate, if self.has_breaks { " at times" } else { "" }].concat();
        let from = words::clock(self.span_s.start);
        match self.span_s.end {
            _ if self.span_s.is_empty() => format!("{fate} at {from}"),
            end_s if end_s > ended_s => format!("{fate} from {from} to the end"),
            end_s => format!("{fate} from {from} to {}", words::clock(end_s)),
        }
    }
}

pub struct Inquiry<'a> {
    pub past: &'a Past<'a>,
    pub ways: Ways<'a>,
    pub air: &'a AirCourse,
    pub districts: &'a Districts,
    /// Of calls and emergencies, which pass all else.
    pub urgent_queues: Queues<'a>,
    /// Of those and texts.
    pub queues: Queues<'a>,
}

impl Inquiry<'_> {
    /// `None` if the region has no way at all between the two ends.
    pub fn causes(&self, trip: &Trip) -> Option<Vec<Cause>> {
        let wait_s = self.past.wait_s(trip);
        let length_s = wait_s.end - wait_s.start;
        let is_notable = |span_s: &Range<f64>| overlap_s(span_s, &wait_s) >= NOTABLE_SHARE * length_s;

        let real = self.ways.quickest(trip, |_| true)?;
        let with_all_nodes = self.ways.quickest(trip, |part| !matches!(part, Part::Node(_)))?;
        let with_all_paths = self.ways.quickest(trip, |part| matches!(part, Part::Node(_)))?;
        let with_all = self.ways.quickest(trip, |_| false)?;
        let queued_s = real.arrives_s..wait_s.end;
        let was_queued = queued_s.end - queued_s.start >= QUEUED_SHARE * length_s;

        let mut outages = Vec::new();
        for (way, otherwise_s) in [
            (&with_all_nodes, real.arrives_s),
            (&with_all_paths, real.arrives_s),
            (&with_all, with_all_nodes.arrives_s.min(with_all_paths.arrives_s)),
        ] {
            // A short detour is a cause too, if it led into a queue.
            if is_notable(&(way.arrives_s..otherwise_s)) || was_queued && radio_hops(way) < radio_hops(&real)
            {
                let met = way.hops.iter().flat_map(|hop| {
                    let is_met =
                        |it: &&Outage| it.parts(hop.ends) && overlap_s(&it.span_s, &hop.wait_s) >= 0.0;
                    self.ways.outages(hop).filter(is_met)
                });
                outages.extend(met.filter(|it| is_notable(&it.span_s)));
            }
        }
        if was_queued {
            // It may then have been anywhere on its way, at any time.
            let on_way = real.hops.iter().flat_map(|hop| self.ways.outages(hop));
            let meanwhile = on_way.filter(|it| overlap_s(&it.span_s, &queued_s) >= 0.0);
            outages.extend(
                meanwhile
                    .filter(|it| matches!(it.harm, Harm::Wiped | Harm::Corrupted) || is_notable(&it.span_s)),
            );
        }
        let mut causes = Vec::from_iter(outages.into_iter().map(|outage| Cause::of(self.past, outage)));
        let closures = real.hops.iter().chain(&with_all.hops).map(|hop| self.closure(hop));
        causes.extend(closures.flatten().filter(|cause| is_notable(&cause.span_s)));
        if was_queued {
            let least_s = NOTABLE_SHARE * length_s;
            let jams = real.hops.iter().flat_map(|hop| self.jams(hop, hop.wait_s.end..wait_s.end, least_s));
            causes.extend(jams.max_by_key(|jam| jam.0).map(|jam| jam.1));
            causes.extend(real.hops.iter().flat_map(|hop| self.backlogs(trip, hop, wait_s.end, least_s)));
        }
        if causes.is_empty() || !was_queued {
            causes.extend(self.crossings(&real, NOTABLE_SHARE * length_s, wait_s.end));
        }
        Some(causes)
    }

    /// The slowest hops, if those that are slow by their nature take `least_s` together.
    fn crossings(&self, way: &Way, least_s: f64, until_s: f64) -> Vec<Cause> {
        let slow = || way.hops.iter().filter(|hop| hop.takes_s > BRISK_S && hop.wait_s.end < until_s);
        let (all_s, most_s) =
            slow().fold((0.0, 0.0), |(all, most), hop| (all + hop.takes_s, hop.takes_s.max(most)));
        let named = slow().filter(|hop| all_s >= least_s && 2.0 * hop.takes_s >= most_s);
        let cause = |hop: &Hop| {
            let Means::Path(part) = hop.means else { return None };
            let span_s = hop.wait_s.end..until_s.min(hop.wait_s.end + hop.takes_s);
            Some(Cause::new(name_of(self.past, part), "slow to cross", span_s))
        };
        named.filter_map(cause).collect()
    }

    /// The queue that a message met at a link, if that lasted for `least_s` of its wait.
    fn backlogs(&self, trip: &Trip, hop: &Hop, until_s: f64, least_s: f64) -> Vec<Cause> {
        let Means::Path(part @ Part::Link(link)) = hop.means else { return Vec::new() };
        let queues = if trip.class == Class::Emergency { &self.urgent_queues } else { &self.queues };
        let spans_s = queues.spans_s(&self.ways, (link, hop.ends[0]), least_s).iter();
        let met_s = spans_s.map(|span_s| span_s.start.max(hop.wait_s.end)..span_s.end.min(until_s));
        let cause = |span_s| Cause::new(name_of(self.past, part), "too slow for so much mail", span_s);
        met_s.filter(|span_s| span_s.end - span_s.start >= least_s).map(cause).collect()
    }

    /// The wait for an app, or for a link's window.
    fn closure(&self, hop: &Hop) -> Option<Cause> {
        let scenario = self.past.scenario;
        let (name, fate) = match hop.means {
            Means::App(who) => (format!("the app of {}", scenario.residents[who.index()].name), "away"),
            Means::Path(Part::Link(link)) => {
                (format!("link {}", scenario.region.links[link.index()].name), "between its windows")
            }
            Means::Path(_) => return None,
        };
        Some(Cause::new(name, fate, hop.wait_s.start..hop.opens_s))
    }

    /// When a hop's channel, or a modem that could send on it from there, was full for `least_s` of this time, and how badly.
    fn jams(&self, hop: &Hop, within_s: Range<f64>, least_s: f64) -> Vec<(u32, Cause)> {
        let (Means::Path(Part::Channel(channel)), region) = (hop.means, &self.past.scenario.region) else {
            return Vec::new();
        };
        let (channel, step_s) = (&region.channels[channel.index()], self.air.step_s);
        let jam = |percents: &[u8], name: String, fate| {
            let steps = percents.iter().enumerate().take((within_s.end / step_s).ceil() as usize);
            let mut full =
                steps.skip((within_s.start / step_s) as usize).filter(|step| *step.1 >= FULL_PERCENT);
            let weight = full.clone().map(|step| u32::from(*step.1)).sum();
            let during_s = |step: f64| overlap_s(&(step * step_s..(step + 1.0) * step_s), &within_s);
            let full_s: f64 = full.clone().map(|step| during_s(step.0 as f64)).sum();
            let (first, last) = (full.clone().next()?.0 as f64, full.next_back()?.0 as f64);
            let span_s = (first * step_s).max(within_s.start)..((last + 1.0) * step_s).min(within_s.end);
            let has_breaks = full_s < UNBROKEN_SHARE * (span_s.end - span_s.start);
            (full_s >= least_s).then(|| (weight, Cause { has_breaks, ..Cause::new(name, fate, span_s) }))
        };
        let is_near = |name: &String| {
            let mut members = channel.members.iter().filter(|&&node| region.node(node).name == *name);
            members.any(|&node| self.districts.containing(node) == self.districts.containing(hop.ends[0]))
        };
        let modems = self.air.modems.iter().filter(|it| it.channel == channel.name && channel.duty < 1.0);
        let by_duty = modems.filter(|it| is_near(&it.node)).filter_map(|it| {
            jam(&it.duty, format!("the modem of {} on {}", it.node, it.channel), "past half of its duty")
        });
        let by_time = self.air.channels.get(&channel.name);
        by_duty
            .chain(by_time.and_then(|busy| jam(busy, format!("channel {}", channel.name), "over half full")))
            .collect()
    }
}

fn name_of(past: &Past, part: Part) -> String {
    let region = &past.scenario.region;
    match part {
        Part::Node(node) => region.node(node).name.clone(),
        Part::Link(link) => format!("link {}", region.links[link.index()].name),
        Part::Channel(channel) => format!("channel {}", region.channels[channel.index()].name),
    }
}

fn radio_hops(way: &Way) -> usize {
    way.hops.iter().filter(|hop| matches!(hop.means, Means::Path(Part::Channel(_)))).count()
}

/// Negative if they are apart.
fn overlap_s(a: &Range<f64>, b: &Range<f64>) -> f64 {
    a.end.min(b.end) - a.start.max(b.start)
}
