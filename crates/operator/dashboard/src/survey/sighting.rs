//! What one report says of its node, and what its age does.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_draw::words;
use harbor_health::{Heard, Record, Rounded, Stage, Trouble, Update};
use harbor_region::{NodeId, Region};
use harbor_status::Stuck;

use super::wiring::links_of;

const LOW_BATTERY_PERCENT: u8 = 25;
const FULL_PERCENT: u8 = 90;
/// A report by radio may rightly be older than this, but then says less of the present.
const PRESENT: Duration = Duration::from_secs(180);
/// No report that is over six hours old is passed on by radio, so by twice that a newer one should have come.
pub const LONGEST_JOURNEY: Duration = Duration::from_secs(12 * 3600);

/// A vehicle that has called nowhere for so long is missed.
const LONGEST_ROUND: Duration = Duration::from_secs(24 * 3600);

pub(crate) struct Sighting {
    pub node: NodeId,
    pub state: State,
    pub age: Option<Duration>,
    pub by_radio: bool,
    /// `None` if it was never heard, or is of another release.
    pub record: Option<Record>,
    pub has_latest_plan: bool,
    /// The gateway that was asked has lost it, and another hears it.
    pub is_witnessed: bool,
    pub worries: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum State {
    /// It is silent, though a node that is up has a direct way to it.
    Overdue,
    /// Its reports came by link, and every link that led to it has just gone down.
    Unreachable,
    /// It is silent, and so is every way to it, so it may well be running.
    CutOff,
    Unheard,
    /// Too far away by radio for silence to mean anything.
    Old,
    /// It has missed a turn on the air, as it does whenever a frame is lost.
    Late,
    /// It is behind a planned link, whose next window has yet to come.
    BetweenWindows,
    /// A vehicle that is at no stop in reach, and has been within a day.
    Away,
    Up,
}

impl Sighting {
    /// `latest` is what a report must say of its plan to show that it has the latest.
    pub fn of(latest: u32, node: NodeId, heard: Option<Heard>) -> Self {
        let record = heard.as_ref().and_then(|heard| Record::decode(&heard.record));
        let has_latest_plan = record.is_some_and(|record| record.plan == latest);
        let state = match &heard {
            None => State::Unheard,
            Some(heard) if heard.is_overdue() || heard.is_old() && heard.age > LONGEST_JOURNEY => {
                State::Overdue
            }
            Some(heard) if heard.is_old() => State::Old,
            // Half of its patience is a turn and a half.
            Some(heard) if heard.by_radio && !heard.is_far && heard.age > heard.overdue_after / 2 => {
                State::Late
            }
            Some(_) => State::Up,
        };
        let worries = match record {
            // A silent node may have taken up a newer plan since.
            Some(record) => worries(&record, has_latest_plan || state < State::Late),
            None => Vec::from_iter(heard.is_some().then_some("its report is of another release")),
        };
        let (age, by_radio) = (heard.as_ref().map(|it| it.age), heard.is_some_and(|it| it.by_radio));
        let hindrance = record.map(|record| record.hindrance).filter(|&number| number != 0);
        let stuck = hindrance
            .map(|number| format!("an emergency can't leave it, because {}", Stuck::explain(number)));
        let update = record.map(|it| it.notes.update).filter(|it| it.is_trouble()).and_then(Update::words);
        let worries = stuck.into_iter().chain(worries.into_iter().map(String::from)).chain(update).collect();
        Self { node, state, age, by_radio, record, has_latest_plan, is_witnessed: false, worries }
    }

    /// Tells a node that should have been heard from one that could not have been.
    pub fn explain_silence(&mut self, region: &Region, is_live: &[bool]) {
        if region.is_vehicle(self.node) && self.age.is_some_and(|age| age <= LONGEST_ROUND) {
            return self.state = State::Away;
        }
        let (node, name) = (self.node, |node: NodeId| &region.node(node).name);
        let links = || links_of(region, node).filter(|(_, _, peer)| is_live[peer.index()]);
        let channels = region.channels.iter().filter(|channel| channel.members.contains(&node));
        let mut hearers = channels.flat_map(|channel| {
            channel.members.iter().copied().filter(move |&other| region.in_range(channel, node, other))
        });
        let (_, islands) = region.components(|link| link.window.is_none());
        let is_all_silent = |island: &&Vec<NodeId>| !island.iter().any(|member| is_live[member.index()]);
        let island =
            islands.iter().find(|island| island.contains(&node)).filter(is_all_silent).into_iter().flatten();
        let windows =
            island.flat_map(|&member| links_of(region, member)).filter(|(_, _, peer)| is_live[peer.index()]);
        let longest_wait =
            windows.filter_map(|(_, link, _)| link.window).map(|window| window.every + PRESENT).max();
        let is_between_windows = self.state == State::Overdue
            && longest_wait.is_some_and(|wait| self.age.is_some_and(|age| age <= wait));

        let linked = links()
            .find(|(_, link, _)| link.window.is_none() || !is_between_windows)
            .map(|(_, _, peer)| peer);
        let (state, cause) = match (linked, hearers.find(|other| is_live[other.index()])) {
            (None, _) if is_between_windows && !self.by_radio => return self.state = State::BetweenWindows,
            (_, Some(hearer)) if self.by_radio => (
                State::Overdue,
                format!("{} no longer hears it: it is down, or too busy with mail to report", name(hearer)),
            ),
            (Some(peer), None) if links().all(|(.., other)| other == peer) => {
                (self.state, format!("it is down, or its link to {} is cut", name(peer)))
            }
            (Some(_), None) => {
                let peers = words::some(BTreeSet::from_iter(links().map(|(.., peer)| name(peer))), 4);
                (self.state, format!("it is down, or its links to {peers} are all cut"))
            }
            (_, Some(_)) => {
                (self.state, "it is down, or has lost its links and has yet to report by radio".into())
            }
            (None, None) => (State::CutOff, "every way to it is silent too, so it may be running".into()),
        };
        self.state = state;
        self.worries.insert(0, cause);
    }

    /// Whether its reports still come.
    pub fn is_current(&self) -> bool {
        self.state >= State::Late || self.is_witnessed
    }

    /// Whether they come by link, and so at once.
    pub fn is_linked(&self) -> bool {
        self.state == State::Up && !self.by_radio
    }

    pub fn has_stuck_emergency(&self) -> bool {
        self.record.is_some_and(|record| record.hindrance != 0)
    }

    pub fn state_words(&self) -> &'static str {
        match self.state {
            State::Overdue => "overdue",
            State::Unreachable => "unreachable",
            State::CutOff => "cut off",
            State::Unheard if self.is_witnessed => "running",
            State::Unheard => "not heard",
            State::Old => "old news",
            State::Late => "late",
            State::BetweenWindows => "no window",
            State::Away => "away",
            State::Up if self.age > Some(PRESENT) => "was up",
            State::Up => "up",
        }
    }

    /// What its report says that is no trouble.
    pub fn remarks(&self) -> Vec<String> {
        let [all, emergencies] = self.record.unwrap_or_default().notes.riding;
        let told = |it: Rounded, noun| {
            format!("{}{}", if it.is_exact() { "" } else { "about " }, words::counted(it.count(), noun))
        };
        let riding = || match emergencies.count() {
            0 => format!("it is carrying {}", told(all, "bundle")),
            _ => format!("it is carrying {}, {} for emergencies", told(all, "bundle"), emergencies.count()),
        };
        let update = Some(self.update()).filter(|it| !it.is_trouble() && it.stage != Stage::Running);
        (all.count() > 0).then(riding).into_iter().chain(update.and_then(Update::words)).collect()
    }

    pub fn update(&self) -> Update {
        self.record.unwrap_or_default().notes.update
    }

    pub fn age_words(&self) -> String {
        let way = if self.by_radio { ", by radio" } else { "" };
        self.age.map_or(String::new(), |age| format!("{} ago{way}", words::span(age.as_secs().max(1) as f64)))
    }
}

fn worries(record: &Record, has_latest_plan: bool) -> Vec<&'static str> {
    let said =
        Trouble::ALL.into_iter().filter(|trouble| record.troubles & trouble.bit() != 0).map(|trouble| {
            match trouble {
                Trouble::Store => "its disk is failing",
                Trouble::Modem => "a modem is not working, or is short of duty",
                Trouble::Link => "it can't dial a link",
                Trouble::Listener => "it can't listen",
                Trouble::Plan => "its plan's file is at fault",
                Trouble::OtherVersion => "a neighbour has another release",
                Trouble::SharedKey => "two machines share a key, which its status names",
                Trouble::Silence => {
                    "it hears nobody on a channel, so its neighbours there are down or its receiver is"
                }
                Trouble::Other => "see its status",
            }
        });
    let seen = [
        (
            record.battery.is_some_and(|it| it.percent < LOW_BATTERY_PERCENT || it.is_short()),
            "its battery is low",
        ),
        (record.disk_percent >= FULL_PERCENT, "its disk is nearly full"),
        (record.duty_percent >= FULL_PERCENT, "its duty is nearly spent"),
        (!has_latest_plan, "it lacks the latest plan"),
    ];
    said.chain(seen.into_iter().filter(|it| it.0).map(|it| it.1)).collect()
}
