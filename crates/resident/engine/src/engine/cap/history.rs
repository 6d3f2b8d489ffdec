//! The CAP messages that this app has read, and what each leaves of the others, in whatever order they came.
//!
//! Messages that references join are one *incident*. An office may split one by sending an update for each part of its
//! area, so a message replaces all that it refers to, but a sibling only where both speak of the same place.

use std::collections::BTreeSet;

use harbor_cap::Name;
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::cover::{self, Cover, OWN_CELL};
use crate::api::{Alert, AlertState};

pub type Nodes = BTreeSet<NodeId>;
pub type Digest = [u8; 8];

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    pub name: Name,
    pub references: Vec<Name>,
    pub is_test: bool,
    pub is_cancellation: bool,
    /// `None` unless it draws its whole area.
    pub nodes: Option<Nodes>,
    /// `None` then too, and where it was applied to the whole region.
    pub cover: Option<Cover>,
    /// How many of its blocks had yet to take effect.
    pub early_blocks: usize,
    /// Of its areas' names, of their shapes, and of its texts, if it has any.
    pub places: Option<Digest>,
    pub shapes: Option<Digest>,
    pub texts: Option<Digest>,
    /// The threads that carry its warnings, each with the date of the alert that was issued for it.
    pub threads: Vec<(u32, u32)>,
    /// One of the threads that it acted on, in the same form.
    pub outcome: Option<(u32, u32)>,
    /// When this app read it, in Unix time.
    pub read_s: i64,
    /// When it can no longer be issued, if that is known.
    #[serde(default)]
    pub expires_s: Option<i64>,
    /// This app knows of it only from the alert that carries it.
    #[serde(default)]
    pub is_recalled: bool,
    /// The alerts that it has been applied to, each as its thread and the digest of its file's name.
    #[serde(default)]
    pub seen: Option<Vec<(u32, [u8; 6])>>,
}

/// One incident's messages.
pub struct Incident<'a>(Vec<&'a Record>);

impl Record {
    /// It may then have warned any of the ground near its nodes.
    pub fn has_lost_outline(&self) -> bool {
        self.is_recalled && self.shapes.is_some() && self.cover.is_none()
    }

    /// Whether these cancellations together leave nothing of this warning near the node.
    fn is_lifted_at(&self, node: NodeId, cancellations: &[&Self]) -> bool {
        let mut cells = Vec::from_iter(self.cover.iter().flat_map(|cover| cover.at(node)));
        cells.extend(self.has_lost_outline().then(cover::all_cells).into_iter().flatten());
        // With no outline, nothing is known to be warned but the node itself.
        cells.extend(cells.is_empty().then_some(OWN_CELL));
        let lifts = |later: &Self, cell| {
            // The warning may have been issued everywhere, whatever it drew.
            let is_same_outline = later.shapes.is_some() && later.shapes == self.shapes;
            is_same_outline || later.cover.as_ref().is_none_or(|cover| cover.has(node, cell))
        };
        cells.into_iter().all(|cell| cancellations.iter().any(|later| lifts(later, cell)))
    }

    /// The thread of a message that release 0.3 or an earlier one issued. Those kept nothing else of it but its id.
    fn undated_thread(&self) -> Option<u32> {
        self.outcome.filter(|_| self.name.sent_s.is_none()).map(|(thread, _)| thread)
    }

    fn ids(&self) -> impl Iterator<Item = &String> {
        [&self.name].into_iter().chain(&self.references).map(|name| &name.id)
    }
}

impl<'a> Incident<'a> {
    /// A drill and a real alert are never of one incident.
    pub fn of(message: &'a Record, known: &'a [Record]) -> Self {
        let (mut members, mut ids) = (vec![message], BTreeSet::from_iter(message.ids()));
        let mut others = Vec::from_iter(known.iter().filter(|other| other.is_test == message.is_test));
        while let Some(place) = others.iter().position(|other| other.ids().any(|id| ids.contains(id))) {
            let member = others.swap_remove(place);
            ids.extend(member.ids());
            if let Some(thread) = member.undated_thread() {
                ids.extend(
                    others.iter().filter(|it| it.undated_thread() == Some(thread)).map(|it| &it.name.id),
                );
            }
            members.push(member);
        }
        Self(members)
    }

    pub fn members(self) -> impl Iterator<Item = &'a Record> {
        self.0.into_iter()
    }

    /// Each thread, with the message that it carries now.
    pub fn threads(&self) -> impl Iterator<Item = (u32, &'a Record)> {
        let all = || self.0.iter().flat_map(|&record| record.threads.iter().map(move |&it| (it, record)));
        let is_taken_over = move |(thread, issued_s)| all().any(|(it, _)| it.0 == thread && it.1 > issued_s);
        all().filter(move |&(it, _)| !is_taken_over(it)).map(|((thread, _), record)| (thread, record))
    }

    /// Whether the message refers to one that this app has not read.
    pub fn lacks_reference_of(&self, message: &Record) -> bool {
        message.references.iter().any(|name| self.0.iter().all(|it| it.name.id != name.id))
    }

    /// Whether an undated message may have replaced this one, or a cancellation of the same time have ended it.
    /// Any such was sent before the thread's latest alert was issued, and before the files that have acted on it since.
    pub fn may_have_overtaken(&self, message: &Record, alert: &Alert) -> bool {
        let is_referred = |it: &&Record| message.references.iter().any(|name| name.id == it.name.id);
        let undated = || self.0.iter().filter(|it| it.undated_thread() == Some(alert.thread));
        let has_acted = |it: &&&Record| it.threads.iter().chain(&it.outcome).any(|it| it.0 == alert.thread);
        let since = self.0.iter().filter(has_acted).filter_map(|it| it.name.sent_s);
        let latest_s = since.fold(alert.issued_s.into(), i64::min);
        undated().any(is_referred)
            && (alert.state == AlertState::Cancelled || !undated().all(is_referred))
            && message.name.sent_s <= Some(latest_s)
    }

    /// Those of these nodes at which no other message has replaced this one.
    pub fn remains(&self, message: &Record, mut nodes: Nodes) -> Nodes {
        let mut cancellations = Vec::new();
        for &later in self.0.iter().filter(|other| other.name != message.name) {
            let is_sibling = later.name.sent_s > message.name.sent_s;
            let is_same = |theirs: Option<Digest>, ours| theirs.is_none() || theirs == ours;
            let speaks_of_it = is_same(later.places, message.places)
                || later.shapes.is_some() && later.shapes == message.shapes;
            let drawn = later.nodes.as_ref();
            if self.refers(later, message) {
                if later.is_cancellation { cancellations.push(later) } else { nodes.clear() }
            } else if let Some(area) = drawn.filter(|_| is_sibling && (speaks_of_it || later.is_cancellation))
            {
                // Two shores may share the gateways between them.
                let own = message.nodes.as_ref().unwrap_or(&nodes);
                if area.is_subset(own) || area.is_superset(own) {
                    match later.is_cancellation {
                        true => cancellations.push(later),
                        false => nodes.retain(|node| !area.contains(node)),
                    }
                }
            } else if later.is_cancellation && later.places.is_none() {
                if is_sibling && self.has_carried_on(message, later) {
                    nodes.clear();
                }
            } else if is_sibling && speaks_of_it {
                nodes.clear();
            }
        }
        nodes.retain(|&node| !message.is_lifted_at(node, &cancellations));
        nodes
    }

    /// Whether the message has taken the place of what a cancellation ends. An office may refer to a whole line of
    /// messages, and the first may have been split since, so only the last of each line counts.
    fn has_carried_on(&self, message: &Record, cancellation: &Record) -> bool {
        let replaces = |later: &Record, earlier: &Record| {
            let is_same_place = match (later.shapes, earlier.shapes) {
                (Some(ours), Some(theirs)) => ours == theirs,
                _ => later.places == earlier.places,
            };
            self.refers(later, earlier) || is_same_place && later.name.sent_s > earlier.name.sent_s
        };
        let mut warnings = Vec::from_iter(self.0.iter().copied().filter(|it| !it.is_cancellation));
        warnings.sort_by_key(|it| it.name.sent_s);
        let referred = Vec::from_iter(warnings.iter().copied().filter(|it| self.refers(cancellation, it)));
        // One that this app has not read may be the last of any line.
        let unread =
            cancellation.references.iter().filter(|name| referred.iter().all(|it| it.name.id != name.id));
        let unread_s = unread.filter_map(|name| name.sent_s).max();
        let is_last = |it: &&Record| {
            unread_s <= it.name.sent_s
                && !referred.iter().any(|other| other.name != it.name && replaces(other, it))
        };
        let mut line = Vec::from_iter(referred.iter().copied().filter(is_last));
        // One that is known only from an alert names first what it has ended there. That is the last of its line if it
        // names nothing after itself.
        let is_last =
            |it: &Name| cancellation.is_recalled && it.sent_s.is_none() && it.id == cancellation.name.id;
        let ended =
            cancellation.references.last().filter(|it| is_last(it)).and(cancellation.references.first());
        for warning in warnings {
            if ended.is_some_and(|ended| warning.ids().any(|id| *id == ended.id))
                || line.iter().any(|earlier| replaces(warning, earlier))
            {
                line.push(warning);
            }
        }
        line.iter().any(|it| it.name == message.name)
    }

    /// Some tools give a reference the wrong time, so that counts only where it tells messages apart.
    fn refers(&self, later: &Record, earlier: &Record) -> bool {
        let is_exact =
            |reference: &Name| self.0.iter().any(|it| it.name == *reference && it.name != later.name);
        later.references.iter().filter(|reference| reference.id == earlier.name.id).any(|reference| {
            *reference == earlier.name || !is_exact(reference) && earlier.name.sent_s <= later.name.sent_s
        })
    }
}

pub fn digest(items: impl IntoIterator<Item = String>) -> Option<Digest> {
    let items = Some(BTreeSet::from_iter(items)).filter(|items| !items.is_empty())?;
    blake3::hash(Vec::from_iter(items).join("\0").as_bytes()).as_bytes().first_chunk().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes(numbers: &[u16]) -> Nodes {
        numbers.iter().copied().map(NodeId::numbered).collect()
    }

    /// Message `n` is sent at `n`.
    fn message(number: i64, references: &[i64], area: &[u16]) -> Record {
        let name = |number| Name { id: format!("office,{number}"), sent_s: Some(number) };
        let references = references.iter().copied().map(name).collect();
        Record {
            name: name(number),
            references,
            nodes: Some(nodes(area)),
            cover: Some(nodes(area).into_iter().map(|node| (node, [OWN_CELL].into())).collect()),
            ..Record::default()
        }
    }

    fn remains(message: &Record, others: &[Record]) -> Nodes {
        Incident::of(message, others).remains(message, message.nodes.clone().unwrap_or_default())
    }

    #[test]
    fn a_drill_ends_no_real_alert() {
        let cancel = Record { is_cancellation: true, ..message(2, &[1], &[0]) };
        assert_eq!(remains(&message(1, &[], &[0]), std::slice::from_ref(&cancel)), nodes(&[]));
        assert_eq!(remains(&message(1, &[], &[0]), &[Record { is_test: true, ..cancel }]), nodes(&[0]));
    }

    #[test]
    fn two_shores_that_share_a_gateway_keep_their_own_updates() {
        assert_eq!(remains(&message(2, &[1], &[0, 1]), &[message(3, &[1], &[1, 2])]), nodes(&[0, 1]));
        assert_eq!(remains(&message(2, &[1], &[0, 1]), &[message(3, &[1], &[0, 1])]), nodes(&[]));
    }

    #[test]
    fn a_cancellation_with_the_warnings_own_outline_ends_it_wherever_it_was_issued() {
        let shapes = digest(["outline".into()]);
        let cancel = Record { is_cancellation: true, shapes, ..message(2, &[1], &[1]) };
        assert_eq!(remains(&Record { shapes, ..message(1, &[], &[0, 1, 2]) }, &[cancel]), nodes(&[]));
    }

    #[test]
    fn a_cancellation_with_no_area_ends_the_line_that_it_refers_to_and_no_other() {
        let drawn = |number, references: &[i64], area: &[u16]| Record {
            shapes: digest([format!("{area:?}")]),
            ..message(number, references, area)
        };
        let known =
            [drawn(1, &[], &[0, 1]), drawn(2, &[1], &[0]), drawn(3, &[1], &[1]), drawn(4, &[1], &[0])];
        let (north, south) = (&known[3], &known[2]);
        for (references, stay) in [
            (&[1][..], [false, false]),
            (&[2], [false, true]),
            (&[1, 2, 4], [false, true]),
            (&[1, 3], [true, false]),
            (&[1, 5], [true, true]),
        ] {
            let cancel =
                Record { is_cancellation: true, nodes: None, cover: None, ..message(9, references, &[]) };
            let known = [&known[..], &[cancel]].concat();
            assert_eq!([north, south].map(|it| !remains(it, &known).is_empty()), stay, "{references:?}");
        }
    }

    #[test]
    fn a_cancellation_for_a_part_leaves_the_rest() {
        let cancel = Record { is_cancellation: true, ..message(2, &[1], &[1, 2]) };
        assert_eq!(remains(&message(1, &[], &[0, 1]), &[cancel]), nodes(&[0]));
    }
}
