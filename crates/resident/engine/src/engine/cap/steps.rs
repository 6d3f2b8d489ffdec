//! Which threads a message begins, revises and cancels.

use harbor_alert::{Area, Id, Message, Name, Nodes, Sequel, Signed, Source};

use super::history::{History, Record};
use super::parts::Part;
use super::times::{self, Times};
use crate::api::{Alert, AlertDraft, Shape};
use crate::engine::Region;

/// An alert that is in force.
#[derive(Clone)]
pub struct Standing {
    pub alert: Alert,
    pub nodes: Nodes,
    pub signed: Signed,
}

/// A warning to sign, in place of an earlier alert or in a new thread.
pub struct Issue {
    pub replaced: Option<Standing>,
    pub part: Part,
    pub is_test: bool,
}

#[derive(Default)]
pub struct Steps {
    /// The first `own_issues` carry the message's words, and the rest narrow earlier alerts.
    pub issues: Vec<Issue>,
    pub own_issues: usize,
    pub cancels: Vec<Standing>,
    /// The alerts that carry the message's words already.
    pub carrying: Vec<Standing>,
    /// The incident's earlier alerts that stay in force, with how many nodes each keeps.
    pub staying: Vec<(Standing, usize)>,
}

impl Standing {
    pub fn new(region: &Region, alert: Alert, signed: Signed) -> Self {
        let is_warned = |&node: &_| alert.nodes.is_empty() || alert.nodes.contains(&region.node_name(node));
        Self { nodes: region.warnable().filter(is_warned).collect(), alert, signed }
    }

    pub fn source(&self) -> Option<Source> {
        self.signed.alert().extras.source
    }

    /// The message that it carries, if it says.
    pub fn file(&self) -> Option<Name> {
        self.source()?.file()
    }

    pub fn is_by_hand(&self) -> bool {
        self.signed.dossier().is_some_and(|it| it.is_by_hand)
    }

    /// What a record keeps of having been applied to it.
    pub fn mark(&self) -> Option<(u32, Id)> {
        Some((self.signed.line.begun_s, self.file()?.id))
    }

    /// A version for only these nodes, which ends when it does.
    pub fn narrowed(&self, passed_s: i64, nodes: Nodes) -> Issue {
        let start_s = passed_s.max(self.signed.alert().start_s().into());
        let left_s = self.alert.expires_s.map_or(0, i64::from) - start_s;
        let (wordings, lifetime_s) = (self.alert.wordings.clone(), left_s.max(1) as u32);
        let details = self.alert.details.clone().into();
        let part = Part { nodes, wordings, details, start_s, lifetime_s, ..Part::default() };
        Issue { replaced: Some(self.clone()), part, is_test: self.alert.is_test }
    }
}

impl Issue {
    /// The alert whose thread it goes on with.
    pub fn revised(&self) -> Option<&Alert> {
        self.replaced.as_ref().filter(|it| it.alert.thread == it.signed.line.begun_s).map(|it| &it.alert)
    }

    /// The alert that it replaces, for the nodes that it leaves out.
    pub fn lifted(&self, region: &Region) -> Option<Alert> {
        let Standing { alert, nodes, .. } = self.replaced.clone()?;
        Some(Alert {
            nodes: nodes.difference(&self.part.nodes).map(|&node| region.node_name(node)).collect(),
            ..alert
        })
    }

    pub fn draft(&self, region: &Region) -> AlertDraft {
        let Part { nodes, wordings, details, lifetime_s, .. } = &self.part;
        let near = nodes.iter().map(|&node| Shape::Near { node: region.node_name(node), km: 0.0 });
        AlertDraft {
            thread: self.replaced.as_ref().map(|it| it.alert.thread),
            wordings: wordings.clone(),
            lifetime_s: *lifetime_s,
            is_test: self.is_test,
            area: near.filter(|_| nodes.len() < region.warnable().count()).collect(),
            details: details.clone().into(),
        }
    }
}

impl Steps {
    /// `parts` are what the message says.
    pub fn new(
        passed_s: i64,
        message: &Record,
        parts: Vec<Part>,
        history: &History,
        in_force: &[Standing],
    ) -> Self {
        let mut steps = Self { own_issues: parts.len(), ..Self::default() };
        let narrowed = steps.review(passed_s, message, history, in_force);
        for part in parts {
            // An update takes the place of what it replaces, if it can for the same residents.
            let shared = |place: &usize| steps.cancels[*place].nodes.intersection(&part.nodes).count();
            let best = (0..steps.cancels.len()).rev().max_by_key(shared).filter(|place| shared(place) > 0);
            // After a restore the app may have this alert, and nothing that says which file it was issued for.
            let is_orphan = |standing @ Standing { alert, nodes, .. }: &&Standing| {
                let mut threads = history.read.iter().flat_map(|it| &it.threads);
                (&alert.wordings, alert.is_test, nodes) == (&part.wordings, message.is_test, &part.nodes)
                    && standing.file().is_none()
                    && threads.all(|&(thread, _)| thread != alert.thread)
            };
            let replaced = best.map(|place| steps.cancels.remove(place));
            let replaced = replaced.or_else(|| in_force.iter().find(is_orphan).cloned());
            steps.issues.push(Issue { replaced, part, is_test: message.is_test });
        }
        steps.issues.extend(narrowed);
        steps
    }

    /// Notes the incident's alerts that end or stay, and returns those that stay for fewer nodes.
    fn review(
        &mut self,
        passed_s: i64,
        record: &Record,
        history: &History,
        in_force: &[Standing],
    ) -> Vec<Issue> {
        let (message, mut narrowed) = (record.message(), Vec::new());
        let incident = history.incident(&message);
        for standing in in_force {
            let carried = match standing.file() {
                Some(name) => Vec::from_iter(incident.member(name)),
                None => history.carried_in(&incident, standing.alert.thread),
            };
            if carried.is_empty() || standing.alert.is_test != message.is_test {
                continue;
            }
            let nodes =
                carried.iter().fold(standing.nodes.clone(), |left, it| match it.name == message.name {
                    true => Nodes::new(),
                    false => history.remains(&incident, it, left),
                });
            let mut nodes = &nodes | &(&standing.nodes & &record.waiting);
            // A cancellation for another part leaves it where an update's words are still to come.
            let is_awaited = |it: &&Message| {
                record.is_cancellation
                    && it.worded_until_s > 0
                    && carried.iter().all(|own| own.name.sent_s < it.name.sent_s)
            };
            for update in incident.members().filter(is_awaited) {
                let due = standing.nodes.iter().copied().filter(|&node| update.covers(node));
                nodes.extend(history.remains(&incident, update, due.collect()));
            }
            if nodes.is_empty() {
                self.cancels.push(standing.clone());
                continue;
            }
            self.staying.push((standing.clone(), nodes.len()));
            if nodes != standing.nodes {
                narrowed.push(standing.narrowed(passed_s, nodes));
            }
        }
        narrowed
    }

    pub fn is_empty(&self) -> bool {
        self.issues.is_empty() && self.cancels.is_empty()
    }

    /// How many more alerts it leaves in force under this app's key.
    pub fn growth(&self) -> isize {
        let replaced = self.issues.iter().filter_map(|issue| issue.replaced.as_ref()).chain(&self.cancels);
        self.issues.len().cast_signed() - replaced.filter(|it| it.alert.is_own).count().cast_signed()
    }

    /// Where the message warns the nodes that a thread loses. `signed` has the alerts of the issues that begin threads.
    pub fn sequels(
        &self,
        lost: &Nodes,
        signed: &[Option<Alert>],
        Times { now_s, latest_s, .. }: Times,
    ) -> Vec<Sequel> {
        let sequel = |(issue @ Issue { part, .. }, signed): (&Issue, &Option<Alert>)| {
            let (begun_s, issued_s) = match issue.revised() {
                Some(alert) => (alert.thread, alert.issued_s.saturating_add(1)),
                None => signed.as_ref().map(|alert| (alert.thread, alert.issued_s))?,
            };
            let date_s = times::narrow(if part.is_open { latest_s } else { now_s });
            let expires_s = date_s.max(issued_s).saturating_add(part.lifetime_s);
            let area = Area::from_iter(lost & &part.nodes);
            (!lost.is_disjoint(&part.nodes)).then_some(Sequel { area, begun_s, issued_s, expires_s })
        };
        let carrying = self.carrying.iter().filter(|it| !lost.is_disjoint(&it.nodes));
        let earlier = carrying.map(|Standing { alert, nodes, signed }| Sequel {
            area: Area::from_iter(lost & nodes),
            begun_s: signed.line.begun_s,
            issued_s: alert.issued_s,
            expires_s: alert.expires_s.unwrap_or(0),
        });
        self.issues[..self.own_issues].iter().zip(signed).filter_map(sequel).chain(earlier).collect()
    }
}
