//! What the gateways' answers say of each node and link of the plan.

mod borders;
mod releases;
mod rollout;
mod sighting;
mod wiring;

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use harbor_draw::frame::Mood;
use harbor_draw::words;
use harbor_health::Heard;
use harbor_region::{LinkId, NodeId, NodeKind, Plan};
use harbor_status::printable;

use self::borders::Border;
use self::rollout::Rollout;
use self::sighting::LONGEST_JOURNEY;
pub(crate) use self::sighting::{Sighting, State};
pub(crate) use self::wiring::Wiring;
use crate::watch::Answer;

/// One report's age differs by less than this between two gateways.
const AGE_SLACK: Duration = Duration::from_secs(60);
const MOST_IN_HEADLINE: usize = 3;

pub struct Survey<'a> {
    pub(crate) plan: &'a Plan,
    /// The node that was asked, unless the plan has since revoked it, and how long ago.
    pub(crate) source: Option<&'a str>,
    pub(crate) since: Duration,
    /// Those in most need of attention first. A revoked node is left out once none is known to trust it.
    pub(crate) nodes: Vec<Sighting>,
    pub(crate) cut_links: BTreeSet<LinkId>,
    pub(crate) rollout: Rollout,
    pub(crate) borders: Vec<Border<'a>>,
    /// The source has run for so short a time that first reports may still be on their way.
    is_young: bool,
}

impl<'a> Survey<'a> {
    /// The first answer is the source. The others tell only of nodes that it has lost, or knows by older news.
    /// `earlier` has the plans that nodes may still run, as far as those are known.
    pub(crate) fn of(plan: &'a Plan, earlier: &[Plan], answers: &[Answer]) -> Self {
        let (region, wiring) = (&plan.region, Wiring::new(plan, earlier));
        let source = answers.first().and_then(|answer| answer.node(plan));
        let mut nodes = sightings(&wiring, answers.first());
        for answer in answers.iter().skip(1) {
            let Some(witness) = answer.node(plan) else { continue };
            for (sighting, seen) in nodes.iter_mut().zip(sightings(&wiring, Some(answer))) {
                corroborate(sighting, seen, (witness, &region.node(witness).name));
            }
        }
        let is_held = answers.iter().any(|answer| answer.held_serial == Some(plan.serial));
        let rollout = Rollout::of(plan, earlier, &nodes, is_held);
        let counts = |it: &Sighting| {
            !region.is_guest(it.node)
                && (!region.node(it.node).revoked || rollout.still_trusted.contains(&it.node))
        };
        let is_live = Vec::from_iter(nodes.iter().map(|it| it.is_current() && counts(it)));
        for sighting in nodes.iter_mut().filter(|it| it.state <= State::Unreachable) {
            sighting.explain_silence(region, &is_live);
        }
        releases::name_the_fallen(region, &mut nodes);
        for node in &rollout.still_trusted {
            nodes[node.index()].worries = vec!["the newest plan revokes it, but it is still trusted".into()];
        }
        let cut_links = wiring.cut_links(&nodes);
        let is_young =
            source.and_then(|node| nodes[node.index()].record).is_some_and(|it| it.uptime < LONGEST_JOURNEY);
        nodes.retain(counts);
        nodes.sort_by_key(|it| {
            (!it.has_stuck_emergency(), it.state > State::Unreachable, it.worries.is_empty(), it.state)
        });
        let since = answers.first().map_or(Duration::ZERO, |answer| answer.at.elapsed());
        let source = source.map(|node| &*region.node(node).name);
        let borders = Border::all(plan, earlier, answers, &nodes);
        Self { borders, plan, source, since, nodes, cut_links, rollout, is_young }
    }

    pub(crate) fn count(&self, state: State) -> u64 {
        self.nodes.iter().filter(|node| node.state == state).count() as u64
    }

    /// Those of which no gateway has had a report.
    pub(crate) fn unheard(&self) -> u64 {
        self.nodes.iter().filter(|node| node.state == State::Unheard && !node.is_witnessed).count() as u64
    }

    /// Whether another gateway may know more.
    pub(crate) fn is_partial(&self) -> bool {
        let is_gateway = |node: NodeId| self.plan.region.node(node).kind == NodeKind::Gateway;
        let knows_more = |it: &Sighting| it.by_radio || it.state != State::Up || !it.has_latest_plan;
        self.nodes.iter().any(|it| it.state <= State::Unheard || is_gateway(it.node) && knows_more(it))
    }

    fn worried(&self) -> u64 {
        self.nodes.iter().filter(|node| node.state >= State::Old && !node.worries.is_empty()).count() as u64
    }

    pub fn is_well(&self) -> bool {
        self.mood() == Mood::Good
    }

    /// Old news is all that a sound network gives of its far nodes, and at first it gives none.
    pub(crate) fn mood(&self) -> Mood {
        let is_wrong = |it: &Sighting| it.state < State::Unheard || it.has_stuck_emergency();
        if self.nodes.iter().any(is_wrong)
            || self.worried() > 0
            || !self.cut_links.is_empty()
            || self.borders.iter().any(Border::is_down)
        {
            return Mood::Bad;
        }
        match self.count(State::Unheard) {
            0 if self.rollout.notices.is_empty() => Mood::Good,
            1.. if !self.is_young => Mood::Bad,
            _ => Mood::Doubtful,
        }
    }

    pub(crate) fn headline(&self) -> String {
        let told = |count, noun, fate| (count > 0).then(|| format!("{} {fate}", words::counted(count, noun)));
        let named = |fate, has_it: &dyn Fn(&&Sighting) -> bool| {
            let names = self.nodes.iter().filter(has_it).map(|it| &self.plan.region.node(it.node).name);
            let words = told(names.clone().count() as u64, "node", fate)?;
            Some(format!("{words} ({})", words::some(names, MOST_IN_HEADLINE)))
        };
        let troubles = [
            named("with a stuck emergency", &|it| it.has_stuck_emergency()),
            named("overdue", &|it| it.state == State::Overdue),
            named("unreachable", &|it| it.state == State::Unreachable),
            told(self.count(State::CutOff), "node", "cut off"),
            told(self.unheard(), "node", "not heard"),
            told(self.count(State::Unheard) - self.unheard(), "node", "heard only by other gateways"),
            told(self.rollout.is_unpublished.into(), "plan", "not yet published"),
            told(self.rollout.still_trusted.len() as u64, "revoked node", "still trusted"),
            told(self.worried(), "node", "in trouble"),
            told(self.cut_links.len() as u64, "link", "down"),
            told(self.borders.iter().filter(|it| it.is_down()).count() as u64, "border", "down"),
        ];
        let remarks = [
            told(self.count(State::Old), "node", "known only by old news"),
            told(self.count(State::Late), "node", "late"),
            told(self.count(State::BetweenWindows), "node", "between windows"),
            told(self.count(State::Away), "vehicle", "away"),
            told(
                self.borders.iter().filter(|it| it.is_silent()).count() as u64,
                "border",
                "not heard lately",
            ),
        ];
        let all = Vec::from_iter(troubles.into_iter().chain(remarks).flatten()).join(", ");
        match self.mood() {
            _ if all.is_empty() => "Every node is up".into(),
            Mood::Good => format!("No trouble is known: {all}"),
            _ => all,
        }
    }

    pub(crate) fn revoked(&self) -> impl Iterator<Item = &str> {
        self.rollout.revoked.iter().map(|&node| &*self.plan.region.node(node).name)
    }
}

/// Every node of the plan as one answer has it, unless the plan doesn't trust that.
pub(crate) fn sightings(wiring: &Wiring, answer: Option<&Answer>) -> Vec<Sighting> {
    let sight = |node, heard| Sighting::of(wiring.plan.serial as u32, node, heard);
    let mut nodes = Vec::from_iter(wiring.plan.region.node_ids().map(|node| sight(node, None)));
    if let Some((answer, asked)) = answer.and_then(|answer| Some((answer, answer.node(wiring.plan)?))) {
        let since = answer.at.elapsed();
        for heard in &answer.heard {
            if let Some(sighting) = nodes.get_mut(heard.node.index()) {
                *sighting =
                    sight(heard.node, Some(Heard { age: heard.age.saturating_add(since), ..heard.clone() }));
            }
        }
        wiring.mark_unreachable(asked, &mut nodes);
    }
    nodes
}

/// Takes what another gateway has `seen` of a node, if that is the newer.
fn corroborate(sighting: &mut Sighting, seen: Sighting, (witness, name): (NodeId, &str)) {
    let has_only_link = seen.is_linked() && sighting.state == State::Unreachable;
    let slack = if seen.is_linked() && sighting.by_radio { Duration::ZERO } else { AGE_SLACK };
    let is_newer = seen.age.is_some_and(|age| sighting.age.is_none_or(|own| age.saturating_add(slack) < own));
    if seen.state != State::Up || !(has_only_link || is_newer) {
        return;
    }
    if sighting.state > State::Unheard {
        return *sighting = seen;
    }
    // A first report takes minutes to cross the radios, so never having had one shows no cut.
    *sighting = Sighting { state: sighting.state.max(State::CutOff), is_witnessed: true, ..seen };
    let proof =
        if sighting.node == witness { "and answers the watch".into() } else { format!("as {name} knows") };
    sighting.worries.insert(0, format!("it is running, {proof}"));
}

/// A line for each node, for a terminal.
impl fmt::Display for Survey<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            out,
            "{}, as {} knows it.",
            printable(&self.headline()),
            printable(self.source.unwrap_or("nobody"))
        )?;
        self.rollout.notices.iter().try_for_each(|notice| writeln!(out, "{}", printable(notice)))?;
        self.release_words().iter().try_for_each(|words| writeln!(out, "{}", printable(words)))?;
        let width = self.plan.region.nodes.iter().map(|node| node.name.chars().count()).max().unwrap_or(0);
        for sighting in &self.nodes {
            let name = printable(&self.plan.region.node(sighting.node).name);
            let waiting =
                sighting.record.map_or(String::new(), |record| format!("{} waiting", record.waiting));
            let (state, age) = (sighting.state_words(), sighting.age_words());
            let line = format!(
                "{name:<width$} {state:<11} {age:<24} {waiting:<14} {}",
                [sighting.worries.clone(), sighting.remarks()].concat().join("; ")
            );
            writeln!(out, "{}", line.trim_end().replace(char::is_control, " "))?;
        }
        for link in &self.cut_links {
            writeln!(out, "link {} is down", printable(&self.plan.region.links[link.index()].name))?;
        }
        for border in &self.borders {
            writeln!(
                out,
                "border with {}: {}, {} waiting",
                printable(border.county),
                border.state_words(),
                border.waiting
            )?;
        }
        self.revoked().try_for_each(|name| writeln!(out, "{:<width$} revoked", printable(name)))
    }
}

#[cfg(test)]
mod tests;
