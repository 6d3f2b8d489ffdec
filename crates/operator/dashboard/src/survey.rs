//! What the gateways' answers say of each node and link of the plan.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use harbor_draw::words;
use harbor_health::{Heard, Record, Trouble};
use harbor_region::{Link, LinkId, NodeId, Plan, Region};
use harbor_status::{Stuck, printable};

use crate::watch::Answer;

const LOW_BATTERY_PERCENT: u8 = 25;
const FULL_PERCENT: u8 = 90;
/// A report by link is overdue at this age. One by radio may rightly be older, but says less of the present.
const PRESENT: Duration = Duration::from_secs(180);

pub struct Survey<'a> {
    pub(crate) plan: &'a Plan,
    /// The node that was asked, unless the plan has since revoked it, and how long ago.
    pub(crate) source: Option<&'a str>,
    pub(crate) since: Duration,
    /// Those in most need of attention first. Revoked nodes are left out.
    pub(crate) nodes: Vec<Sighting>,
    pub(crate) cut_links: BTreeSet<LinkId>,
}

pub(crate) struct Sighting {
    pub node: NodeId,
    pub state: State,
    pub age: Option<Duration>,
    pub by_radio: bool,
    /// `None` if it was never heard, or is of another release.
    pub record: Option<Record>,
    pub has_latest_plan: bool,
    pub worries: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum State {
    /// It is silent, though a node that is up has a direct way to it.
    Overdue,
    /// It is silent, and so is every way to it, so it may well be running.
    CutOff,
    Unheard,
    /// Too far away by radio for silence to mean anything.
    Old,
    /// It has missed a turn on the air, as it does whenever a frame is lost.
    Late,
    /// It is behind a planned link, whose next window has yet to come.
    BetweenWindows,
    Up,
}

impl<'a> Survey<'a> {
    /// The first answer is the source. The others tell only of nodes that it has lost.
    pub(crate) fn of(plan: &'a Plan, answers: &[Answer]) -> Self {
        let region = &plan.region;
        let first = answers.first().and_then(|answer| Some((answer, answer.node(plan)?)));
        let sight = |node, heard| Sighting::of(plan.serial as u32, node, heard);
        let mut nodes = Vec::from_iter(
            region.node_ids().map(|node| sight(node, first.and_then(|(answer, _)| heard_of(answer, node)))),
        );
        let is_live =
            Vec::from_iter(nodes.iter().map(|it| it.state >= State::Late && !region.node(it.node).revoked));
        for sighting in nodes.iter_mut().filter(|it| it.state <= State::Unheard) {
            let node = sighting.node;
            let elsewhere = answers.iter().skip(1).find_map(|answer| {
                let seen = sight(node, heard_of(answer, node));
                Some((seen, answer.node(plan)?)).filter(|(seen, _)| {
                    seen.state == State::Up && seen.age < sighting.age.or(Some(Duration::MAX))
                })
            });
            if let Some((seen, witness)) = elsewhere {
                // A first report takes minutes to cross the radios, so never having had one shows no cut.
                *sighting = Sighting { state: sighting.state.max(State::CutOff), ..seen };
                sighting.worries.insert(0, format!("it is running, as {} knows", region.node(witness).name));
            } else if sighting.state == State::Overdue {
                sighting.explain_silence(region, &is_live);
            }
        }
        let cut_links = cut_links(region, &nodes);
        nodes.retain(|it| !region.node(it.node).revoked);
        nodes.sort_by_key(|it| {
            (!it.has_stuck_emergency(), it.state != State::Overdue, it.worries.is_empty(), it.state)
        });
        let since = answers.first().map_or(Duration::ZERO, |answer| answer.at.elapsed());
        Self { plan, source: first.map(|(_, node)| &*region.node(node).name), since, nodes, cut_links }
    }

    pub(crate) fn count(&self, state: State) -> u64 {
        self.nodes.iter().filter(|node| node.state == state).count() as u64
    }

    pub(crate) fn has_silent_nodes(&self) -> bool {
        self.nodes.iter().any(|node| node.state <= State::Unheard)
    }

    fn worried(&self) -> u64 {
        self.nodes.iter().filter(|node| node.state >= State::Late && !node.worries.is_empty()).count() as u64
    }

    pub fn is_well(&self) -> bool {
        self.nodes.iter().all(|node| node.state >= State::Late)
            && self.worried() == 0
            && self.cut_links.is_empty()
    }

    pub(crate) fn headline(&self) -> String {
        let stuck = self.nodes.iter().filter(|node| node.has_stuck_emergency()).count() as u64;
        let counts = [
            (stuck, "node", "with a stuck emergency"),
            (self.count(State::Overdue), "node", "overdue"),
            (self.count(State::CutOff), "node", "cut off"),
            (self.count(State::Unheard), "node", "not heard"),
            (self.count(State::Old), "node", "known only by old news"),
            (self.worried(), "node", "in trouble"),
            (self.cut_links.len() as u64, "link", "down"),
            (self.count(State::Late), "node", "late"),
            (self.count(State::BetweenWindows), "node", "between windows"),
        ];
        let counts = counts.into_iter().filter(|count| count.0 > 0);
        let counts = Vec::from_iter(
            counts.map(|(count, noun, fate)| format!("{} {fate}", words::counted(count, noun))),
        );
        if counts.is_empty() { "Every node is up".into() } else { counts.join(", ") }
    }

    pub(crate) fn revoked(&self) -> impl Iterator<Item = &str> {
        self.plan.region.nodes.iter().filter(|node| node.revoked).map(|node| &*node.name)
    }
}

fn heard_of(answer: &Answer, node: NodeId) -> Option<Heard> {
    let heard = answer.heard.iter().find(|heard| heard.node == node)?;
    Some(Heard { age: heard.age.saturating_add(answer.at.elapsed()), ..heard.clone() })
}

fn links_of(region: &Region, node: NodeId) -> impl Iterator<Item = (LinkId, &Link, NodeId)> {
    let links =
        (0..).map(LinkId).zip(&region.links).filter(move |(_, link)| link.a == node || link.b == node);
    links.map(move |(id, link)| (id, link, if link.a == node { link.b } else { link.a }))
}

/// Each link is as the newer of its ends' reports has it. A planned link is down for most of the time, and one
/// to a revoked node for good.
fn cut_links(region: &Region, nodes: &[Sighting]) -> BTreeSet<LinkId> {
    let mut newest = vec![None; region.links.len()];
    for sighting in nodes.iter().filter(|it| !region.node(it.node).revoked) {
        let (Some(age), Some(record)) = (sighting.age, sighting.record) else { continue };
        for (place, (id, link, peer)) in links_of(region, sighting.node).enumerate() {
            let is_down =
                record.is_link_down(place).filter(|_| link.window.is_none() && !region.node(peer).revoked);
            newest[id.index()] =
                is_down.map(|is_down| (age, is_down)).into_iter().chain(newest[id.index()]).min();
        }
    }
    (0..)
        .map(LinkId)
        .zip(newest)
        .filter(|(_, word)| matches!(word, Some((_, true))))
        .map(|(id, _)| id)
        .collect()
}

impl Sighting {
    /// `latest` is what a report must say of its plan to show that it has the latest.
    fn of(latest: u32, node: NodeId, heard: Option<Heard>) -> Self {
        let record = heard.as_ref().and_then(|heard| Record::decode(&heard.record));
        let has_latest_plan = record.is_some_and(|record| record.plan == latest);
        let state = match &heard {
            None => State::Unheard,
            Some(heard) if heard.is_overdue() => State::Overdue,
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
        let worries = stuck.into_iter().chain(worries.into_iter().map(String::from)).collect();
        Self { node, state, age, by_radio, record, has_latest_plan, worries }
    }

    /// Tells a node that should have been heard from one that could not have been.
    fn explain_silence(&mut self, region: &Region, is_live: &[bool]) {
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
        let is_between_windows = longest_wait.is_some_and(|wait| self.age.is_some_and(|age| age <= wait));

        let linked = links()
            .find(|(_, link, _)| link.window.is_none() || !is_between_windows)
            .map(|(_, _, peer)| peer);
        let (state, cause) = match (linked, hearers.find(|other| is_live[other.index()])) {
            (None, _) if is_between_windows && !self.by_radio => return self.state = State::BetweenWindows,
            (_, Some(hearer)) if self.by_radio => (
                State::Overdue,
                format!("{} no longer hears it: it is down, or too busy with mail to report", name(hearer)),
            ),
            (Some(peer), None) => {
                (State::Overdue, format!("it is down, or its link to {} is cut", name(peer)))
            }
            (_, Some(_)) => {
                (State::Overdue, "it is down, or has lost its links and has yet to report by radio".into())
            }
            (None, None) => (State::CutOff, "every way to it is silent too, so it may be running".into()),
        };
        self.state = state;
        self.worries.insert(0, cause);
    }

    fn has_stuck_emergency(&self) -> bool {
        self.record.is_some_and(|record| record.hindrance != 0)
    }

    pub fn state_words(&self) -> &'static str {
        match self.state {
            State::Overdue => "overdue",
            State::CutOff => "cut off",
            State::Unheard => "not heard",
            State::Old => "old news",
            State::Late => "late",
            State::BetweenWindows => "no window",
            State::Up if self.age > Some(PRESENT) => "was up",
            State::Up => "up",
        }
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
                Trouble::Other => "see its status",
            }
        });
    let seen = [
        (record.battery.is_some_and(|battery| battery.percent < LOW_BATTERY_PERCENT), "its battery is low"),
        (record.disk_percent >= FULL_PERCENT, "its disk is nearly full"),
        (record.duty_percent >= FULL_PERCENT, "its duty is nearly spent"),
        (!has_latest_plan, "it lacks the latest plan"),
    ];
    said.chain(seen.into_iter().filter(|it| it.0).map(|it| it.1)).collect()
}

/// A line for each node, for a terminal.
impl fmt::Display for Survey<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{}, as {} knows it.", self.headline(), printable(self.source.unwrap_or("nobody")))?;
        let width = self.plan.region.nodes.iter().map(|node| node.name.chars().count()).max().unwrap_or(0);
        for sighting in &self.nodes {
            let name = printable(&self.plan.region.node(sighting.node).name);
            let waiting =
                sighting.record.map_or(String::new(), |record| format!("{} waiting", record.waiting));
            let (state, age) = (sighting.state_words(), sighting.age_words());
            let line =
                format!("{name:<width$} {state:<10} {age:<24} {waiting:<14} {}", sighting.worries.join("; "));
            writeln!(out, "{}", line.trim_end().replace(char::is_control, " "))?;
        }
        for link in &self.cut_links {
            writeln!(out, "link {} is down", printable(&self.plan.region.links[link.index()].name))?;
        }
        self.revoked().try_for_each(|name| writeln!(out, "{:<width$} revoked", printable(name)))
    }
}

#[cfg(test)]
mod tests;
