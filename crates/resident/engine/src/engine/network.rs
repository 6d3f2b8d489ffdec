//! The network line: what the node says that it can do now, checked against what the resident's own
//! messages have met.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Instant, ResidentKey};
use harbor_client::{Card, Event};
use harbor_region::NodeId;

use super::Region;
use crate::api::{Estimate, Pace, Phrase, Reach};
use crate::link::Connectivity;
use crate::store::Waits;

/// More conversations than a resident has open at once.
const MOST_WATCHED: usize = 8;
/// A receipt outweighs the node's "no path" for this long.
const PROOF_LIFE: Duration = Duration::from_secs(600);
/// A receipt has to come back too, so a text is late only after twice its estimate and this much.
const GRACE_S: u64 = 30;
/// A gateway that reaches less of the region is on an island. A storm may halve the region, and there is then
/// no better side to move to.
const CONNECTED_PERCENT: usize = 30;
/// Where the plan has windows, a wait of more than this may be for one, and another gateway is worth a look.
const LONGEST_REACH: Duration = Duration::from_secs(300);
/// An estimate is a mean, and a turn on a busy channel alone can take most of a minute.
const SHORTEST_ESTIMATE_S: u64 = 60;
/// More sizes than a dialog offers.
const MOST_ESTIMATES: usize = 8;

#[derive(Default)]
pub struct Network {
    gateway: Option<NodeId>,
    /// The gateway can save nothing.
    is_failing: bool,
    /// The conversations that were opened last.
    watched: VecDeque<Watched>,
    outlooks: BTreeMap<NodeId, Outlook>,
    /// For files, by home and size. The latest is first.
    estimates: VecDeque<((NodeId, u32), Option<Duration>)>,
}

struct Watched {
    card: Card,
    /// When they last answered although there was no path to their home, as they may be somewhere else.
    answered_at: Option<Instant>,
}

impl Network {
    pub fn gateway(&self) -> Option<NodeId> {
        self.gateway
    }

    pub fn observe(&mut self, event: &Event) {
        match *event {
            Event::Attached { node } => self.gateway = Some(node),
            Event::Detached => self.detach(),
            Event::Outlook { to_home, outlook } => {
                self.is_failing &= self.gateway != Some(to_home);
                self.outlooks.insert(to_home, outlook);
            }
            Event::GatewayFailing => {
                self.is_failing = true;
                self.outlooks.extend(self.gateway.map(|here| (here, Outlook::Fast)));
            }
            _ => {}
        }
    }

    pub fn hear_receipt(&mut self, now: Instant, from: &str) {
        if let Some(watched) = self.watched.iter_mut().find(|it| hex::encode(it.card.key.0) == from) {
            watched.answered_at =
                (self.outlooks.get(&watched.card.home) == Some(&Outlook::NoPath)).then_some(now);
        }
    }

    pub fn hear_estimate(&mut self, to_home: NodeId, bytes: u32, wait: Option<Duration>) {
        self.estimates.push_front(((to_home, bytes), wait));
        self.estimates.truncate(MOST_ESTIMATES);
    }

    pub fn estimate(&self, to_home: NodeId, bytes: u32) -> Option<Estimate> {
        let (_, wait) = self.estimates.iter().find(|(asked, _)| *asked == (to_home, bytes))?;
        Some(wait.map_or(Estimate::Refused, |wait| Estimate::Seconds(wait.as_secs())))
    }

    pub fn detach(&mut self) {
        (self.gateway, self.is_failing) = (None, false);
        self.outlooks.clear();
        self.estimates.clear();
        self.watched.iter_mut().for_each(|watched| watched.answered_at = None);
    }

    /// True if it was not watched already.
    pub fn watch(&mut self, card: Card) -> bool {
        let old = self.watched.iter().position(|it| it.card == card).and_then(|at| self.watched.remove(at));
        let is_new = old.is_none();
        self.watched.push_front(old.unwrap_or(Watched { card, answered_at: None }));
        self.watched.truncate(MOST_WATCHED);
        is_new
    }

    /// The sample of the whole region is asked about only while something is out of reach.
    pub fn homes_to_ask(&self, region: &Region, home: NodeId) -> BTreeSet<NodeId> {
        let mut homes = self.homes_of_interest(region);
        if let Some(here) =
            self.gateway.filter(|_| homes.iter().any(|home| self.reaches(region, home) == Some(false)))
        {
            homes.extend(region.sample(here));
        }
        homes.insert(home);
        homes
    }

    fn reaches(&self, region: &Region, home: &NodeId) -> Option<bool> {
        self.reach_percent(region, home).map(|percent| percent == 100)
    }

    /// A long wait counts for a little. It may only be a busy radio, which emergencies still cross at once.
    fn reach_percent(&self, region: &Region, home: &NodeId) -> Option<usize> {
        Some(match *self.outlooks.get(home)? {
            Outlook::NoPath => 0,
            Outlook::Slow { wait, .. } if wait > LONGEST_REACH && region.has_windows() => {
                if wait > 24 * LONGEST_REACH { 10 } else { 20 }
            }
            Outlook::Slow { .. } | Outlook::Fast => 100,
        })
    }

    pub fn connectivity(&self, region: &Region, home: NodeId) -> Connectivity {
        match self.reach(region, home) {
            Connectivity::CutOff { reached_percent } if self.is_failing => {
                Connectivity::Failing { cut_off_percent: Some(reached_percent) }
            }
            _ if self.is_failing => Connectivity::Failing { cut_off_percent: None },
            reach => reach,
        }
    }

    fn reach(&self, region: &Region, home: NodeId) -> Connectivity {
        let (Some(here), Some(reaches_home)) = (self.gateway, self.reaches(region, &home)) else {
            return Connectivity::Unknown;
        };
        // The guest looks for a better gateway of a host. One of our own county is worth a look once the border is cut.
        if here.is_abroad() {
            return match reaches_home {
                true => Connectivity::Connected { reaches_home },
                false => Connectivity::CutOff { reached_percent: CONNECTED_PERCENT },
            };
        }
        let is_reached = |home| self.reaches(region, home) == Some(true);
        if self.outlooks.keys().all(is_reached) || region.landmarks(here).iter().all(is_reached) {
            return Connectivity::Connected { reaches_home };
        }
        let sample: Option<Vec<_>> =
            region.sample(here).iter().map(|home| self.reach_percent(region, home)).collect();
        let Some(sample) = sample else { return Connectivity::Unknown };
        match sample.iter().sum::<usize>() / sample.len() {
            reached_percent @ ..CONNECTED_PERCENT => Connectivity::CutOff { reached_percent },
            _ => Connectivity::Connected { reaches_home },
        }
    }

    fn homes_of_interest(&self, region: &Region) -> BTreeSet<NodeId> {
        let landmarks = self.gateway.into_iter().flat_map(|here| region.landmarks(here));
        let watched = self.watched.iter().map(|watched| watched.card.home);
        region
            .desks()
            .map(|(_, desk)| desk.home)
            .chain(watched)
            .chain(landmarks)
            .chain(self.gateway)
            .collect()
    }

    /// The line for the whole region, and one for each watched conversation. `waits` tells of the
    /// unconfirmed messages to one contact, or to any.
    pub fn describe(
        &self,
        now: Instant,
        region: &Region,
        waits: impl Fn(Option<ResidentKey>) -> Waits,
    ) -> (Reach, BTreeMap<String, Reach>) {
        let Some(here) = self.gateway else {
            let offline = plain(Pace::Offline, "No gateway in reach: messages wait on this device");
            return (offline, BTreeMap::new());
        };
        let slow = SlowLinks::of(region);
        // A gateway always reaches itself, which says nothing unless it is the only one, or stands for a host.
        let mut homes = self.homes_of_interest(region);
        if homes.len() > 1 && !here.is_abroad() {
            homes.remove(&here);
        }
        let outlooks: Vec<_> = homes.iter().filter_map(|home| self.outlooks.get(home).copied()).collect();
        let whole = summarise(&outlooks, slow);
        let is_cut_off = whole.phrases[0].template == CUT_OFF;
        let whole = if self.is_failing { plain(Pace::NoPath, FAILING) } else { whole };

        let line = |&Watched { card, answered_at }: &Watched| match self.outlooks.get(&card.home) {
            _ if self.is_failing => whole.clone(),
            _ if card.home.is_abroad() && region.county_of(card.home).is_none() => {
                plain(Pace::NoPath, "No treaty reaches their county now: messages to it wait")
            }
            Some(Outlook::NoPath)
                if answered_at.is_some_and(|at| now - at < PROOF_LIFE)
                    && waits(Some(card.key)).text_s < GRACE_S =>
            {
                plain(Pace::Unknown, "Your last message got through")
            }
            _ if is_cut_off => whole.clone(),
            Some(Outlook::NoPath) => plain(Pace::NoPath, "Their area is cut off: messages to it wait"),
            outlook => {
                let line = summarise(outlook.copied().as_slice(), slow);
                with_late_text(line, outlook.map_or(0, wait_s), waits(Some(card.key)).text_s)
            }
        };
        let each = |watched: &Watched| {
            (
                hex::encode(watched.card.key.0),
                with_late_emergency(line(watched), waits(Some(watched.card.key))),
            )
        };
        let each = self.watched.iter().map(each).collect();
        (with_late_emergency(whole, waits(None)), each)
    }
}

pub fn displaced() -> Reach {
    plain(Pace::Displaced, "This identity is or was in use on another device or copy: no messages come here")
}

const CUT_OFF: &str = "This gateway is cut off: messages reach only people who use it, and the rest wait";

const FAILING: &str = "This gateway can't save messages: it passes only emergencies, and the rest wait";

fn plain(pace: Pace, text: &str) -> Reach {
    Reach::new(pace, vec![Phrase::new(text, 0)])
}

fn wait_s(outlook: &Outlook) -> u64 {
    if let Outlook::Slow { wait, .. } = outlook { wait.as_secs().max(SHORTEST_ESTIMATE_S) } else { 0 }
}

/// A node doesn't say what makes a path slow, so the plan must.
#[derive(Clone, Copy)]
enum SlowLinks {
    Neither,
    Radios,
    /// And perhaps radios.
    Windows,
}

impl SlowLinks {
    fn of(region: &Region) -> Self {
        let map = &region.plan.region;
        match (region.has_windows(), map.channels.is_empty() && map.counties().is_empty()) {
            (true, _) => Self::Windows,
            (_, true) => Self::Neither,
            _ => Self::Radios,
        }
    }
}

fn summarise(outlooks: &[Outlook], slow: SlowLinks) -> Reach {
    let (is_any_fast, is_any_cut) = (outlooks.contains(&Outlook::Fast), outlooks.contains(&Outlook::NoPath));
    let Some(wait_s) = outlooks.iter().map(wait_s).max().filter(|&wait_s| wait_s > 0) else {
        return match (is_any_fast, is_any_cut) {
            (true, true) => plain(Pace::NoPath, "Some places are cut off: messages to them wait"),
            (false, true) => plain(Pace::NoPath, CUT_OFF),
            (true, false) => plain(Pace::Fast, "Connected: messages arrive in seconds"),
            (false, false) => plain(Pace::Unknown, "At a gateway: checking the network"),
        };
    };
    let estimate = match (slow, is_any_fast) {
        (SlowLinks::Neither, _) => "A link is slow or down: texts over it take {span}",
        (SlowLinks::Radios, false) => "Radio only: texts take {span}",
        (SlowLinks::Radios, true) => "Radio only to some places: texts take {span}",
        (SlowLinks::Windows, false) => "Radio or scheduled link only: texts take {span}",
        (SlowLinks::Windows, true) => "Radio or scheduled link only to some places: texts take {span}",
    };
    let mut phrases = vec![Phrase::new(estimate, wait_s)];
    phrases.extend(is_any_cut.then(|| Phrase::new("Some places are cut off: messages to them wait", 0)));
    Reach::new(Pace::Slow, phrases)
}

/// An estimate that the resident's own text has outlived is withdrawn. A phone's app is closed most of the
/// time, and from here that looks the same as a slow network.
fn with_late_text(line: Reach, estimate_s: u64, waited_s: u64) -> Reach {
    let template = match line.pace {
        _ if waited_s <= estimate_s.saturating_mul(2).saturating_add(GRACE_S) => return line,
        Pace::Fast => "Connected, but a text has waited {span}: their app may be closed",
        Pace::Slow => "A text has waited {span}: their app may be closed, or the radios busy",
        _ => return line,
    };
    Reach::new(line.pace, vec![Phrase::new(template, waited_s)])
}

/// No estimate stands above an emergency that has gone unconfirmed.
fn with_late_emergency(line: Reach, Waits { emergency_s, .. }: Waits) -> Reach {
    if emergency_s < GRACE_S {
        return line;
    }
    let late = Phrase::new("Your emergency has waited {span}, and nobody has confirmed it yet", emergency_s);
    let cause = line.phrases.into_iter().filter(|_| line.pace == Pace::NoPath);
    Reach::new(Pace::NoPath, [late].into_iter().chain(cause).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slow(wait_s: u64) -> Outlook {
        Outlook::Slow { wait: Duration::from_secs(wait_s), is_last_mile: false }
    }

    #[test]
    fn a_gateway_that_reaches_the_others_only_tomorrow_is_cut_off() -> Result<(), Box<dyn std::error::Error>>
    {
        let map = harbor_region::Region::parse(
            r#"name = "cove"
            node = [
                { name = "isle", kind = "gateway", x_km = 0, y_km = 0, storage_mib = 64 },
                { name = "hall", kind = "gateway", x_km = 1, y_km = 0, storage_mib = 64 },
            ]
            link = [{ name = "pass", a = "isle", b = "hall", carrier = "satellite", rate_bps = 1000000, every_s = 86400, for_s = 600 }]"#,
        )?;
        let (plan, _) = harbor_region::Plan::with_seeded_keys(map, 1);
        let region = Region::open(&harbor_region::OperatorKey::new([7; 32]).sign(&plan))?;
        let [isle, hall] = [0, 1].map(NodeId);
        let at_isle = |to_hall| {
            let outlooks = [(isle, Outlook::Fast), (hall, to_hall)].into();
            Network { gateway: Some(isle), outlooks, ..Network::default() }.connectivity(&region, isle)
        };
        assert_eq!(at_isle(slow(60)), Connectivity::Connected { reaches_home: true });
        let percents = [Outlook::NoPath, slow(72_000), slow(1000)].map(|outlook| match at_isle(outlook) {
            Connectivity::CutOff { reached_percent } => Some(reached_percent),
            _ => None,
        });
        assert_eq!(percents, [0, 10, 20].map(Some));
        Ok(())
    }

    #[test]
    fn the_line_tells_the_worst_that_the_node_knows() {
        for (outlooks, text) in [
            (&[Outlook::Fast][..], "Connected: messages arrive in seconds"),
            (&[slow(5), slow(1190)], "Radio only: texts take about 20 minutes"),
            (&[Outlook::Fast, slow(10)], "Radio only to some places: texts take about a minute"),
            (
                &[slow(7000), Outlook::NoPath],
                "Radio only: texts take about 2 hours. Some places are cut off: messages to them wait",
            ),
            (&[Outlook::Fast, Outlook::NoPath], "Some places are cut off: messages to them wait"),
            (&[Outlook::NoPath], CUT_OFF),
        ] {
            assert_eq!(summarise(outlooks, SlowLinks::Radios).text, text);
        }
    }

    #[test]
    fn a_region_with_no_radio_speaks_of_none() {
        let line = summarise(&[Outlook::Fast, slow(10)], SlowLinks::Neither);
        assert_eq!(line.text, "A link is slow or down: texts over it take about a minute");
    }

    #[test]
    fn an_estimate_is_withdrawn_once_a_text_has_outlived_it() {
        let line = |outlook, waited_s| {
            with_late_text(summarise(&[outlook], SlowLinks::Radios), wait_s(&outlook), waited_s).text
        };
        assert_eq!(line(slow(10), 65), "Radio only: texts take about a minute");
        assert_eq!(
            line(slow(10), 200),
            "A text has waited about 3 minutes: their app may be closed, or the radios busy"
        );
        assert_eq!(
            line(Outlook::Fast, 200),
            "Connected, but a text has waited about 3 minutes: their app may be closed"
        );
    }

    #[test]
    fn seconds_are_not_promised_over_an_emergency_that_waits() {
        let line = |emergency_s| {
            with_late_emergency(
                summarise(&[Outlook::Fast], SlowLinks::Radios),
                Waits { text_s: 0, emergency_s },
            )
        };
        assert_eq!(line(5).pace, Pace::Fast);
        assert_eq!(
            line(100).text,
            "Your emergency has waited about 2 minutes, and nobody has confirmed it yet"
        );
    }
}
