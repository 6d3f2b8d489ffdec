//! What each CAP message leaves of the others. It depends on which messages are known, and never on their order.
//!
//! Messages that references join are one *incident*. An office may split one by sending an update for each part of its
//! area, so a message replaces all that it refers to, but a sibling only where both speak of the same place.

use std::collections::BTreeSet;

use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Nodes, Zones};

/// The digest of a message's sender and identifier.
pub type Id = [u8; 6];
pub type Digest = [u8; 8];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    pub id: Id,
    /// Unix time. A reference may have none.
    pub sent_s: Option<u32>,
}

/// A CAP message, without its words.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Message {
    pub name: Name,
    pub references: Vec<Name>,
    /// What it has replaced, directly or by way of other messages.
    pub ancestors: Vec<Id>,
    pub is_test: bool,
    pub is_cancellation: bool,
    /// Of its areas' names, and of their shapes.
    pub places: Option<Digest>,
    pub shapes: Option<Digest>,
    /// `None` if they are not known.
    pub zones: Option<Zones>,
    /// `None` unless it draws its whole area.
    pub nodes: Option<Nodes>,
    /// The nodes for which it was issued with no words, or near which a cancellation leaves some ground.
    pub spared: Nodes,
    /// Alerts with its words last at least until this Unix time.
    pub worded_until_s: u32,
}

/// One incident's messages.
pub struct Incident<'a>(Vec<&'a Message>);

impl Message {
    /// Whether it has words for the node, or as a cancellation leaves nothing near it, whatever the warning's outline.
    pub fn covers(&self, node: NodeId) -> bool {
        self.nodes.as_ref().is_none_or(|nodes| nodes.contains(&node) && !self.spared.contains(&node))
    }

    /// Whether these cancellations, which draw nothing, may name only a part of this warning's area between them.
    pub fn has_zone_beyond(&self, cancellations: &[&Self]) -> bool {
        let ended = Vec::from_iter(cancellations.iter().filter_map(|it| it.zones.as_ref()));
        let may_be_partial = |it: &&Self| it.places.is_some() && it.places != self.places;
        self.places.is_some()
            && cancellations.iter().all(may_be_partial)
            && self.zones.as_ref().is_none_or(|zones| ended.is_empty() || zones.outlast(&ended))
    }

    fn ids(&self) -> impl Iterator<Item = &Id> {
        [&self.name].into_iter().chain(&self.references).map(|name| &name.id).chain(&self.ancestors)
    }

    fn latest_reference(&self) -> Option<&Name> {
        self.references.iter().max_by_key(|name| (name.sent_s, name.id))
    }

    /// An alert with no dossier tells only what its message has replaced, by whatever way.
    fn has_untold_reference_to(&self, name: &Name) -> bool {
        self.references.is_empty() && self.ancestors.contains(&name.id) && name.id != self.name.id
    }

    fn has_outline_of(&self, other: &Self) -> bool {
        self.shapes.is_some() && self.shapes == other.shapes
    }
}

impl<'a> Incident<'a> {
    /// A drill and a real alert are never of one incident.
    pub fn of(message: &'a Message, known: &'a [Message]) -> Self {
        let (mut members, mut ids) = (vec![message], BTreeSet::<Id>::new());
        let mut others = Vec::from_iter(known.iter().filter(|other| other.is_test == message.is_test));
        let mut joined = 0;
        while joined < members.len() {
            members[joined..].iter().for_each(|member| ids.extend(member.ids()));
            joined = members.len();
            members.extend(others.extract_if(.., |other| other.ids().any(|id| ids.contains(id))));
        }
        Self(members)
    }

    pub fn members(&self) -> impl Iterator<Item = &'a Message> {
        self.0.iter().copied()
    }

    pub fn member(&self, name: Name) -> Option<&'a Message> {
        self.members().find(|it| it.name == name)
    }

    /// It is the same from whichever message the incident was found.
    pub(crate) fn id(&self) -> Id {
        self.members().flat_map(Message::ids).min().copied().unwrap_or_default()
    }

    pub(crate) fn without(&self, is_left_out: &dyn Fn(Name) -> bool) -> Self {
        Self(self.members().filter(|it| !is_left_out(it.name)).collect())
    }

    /// Those of these nodes at which no other message has replaced this one.
    pub fn remains(&self, message: &Message, nodes: Nodes) -> Nodes {
        let (mut nodes, cancellations) = self.remains_but_for_outlines(message, nodes);
        nodes.retain(|&node| !cancellations.iter().any(|it| it.covers(node)));
        nodes
    }

    /// The same before the cancellations that lift it only within their outlines, and those cancellations.
    pub fn remains_but_for_outlines(&self, message: &Message, mut nodes: Nodes) -> (Nodes, Vec<&'a Message>) {
        let mut cancellations = Vec::new();
        for later in self.members().filter(|other| other.name != message.name) {
            let is_sibling = later.name.sent_s > message.name.sent_s;
            let speaks_of_it =
                later.places.is_none() || later.places == message.places || later.has_outline_of(message);
            let drawn = later.nodes.as_ref();
            if self.refers(later, message) || self.follows_cancellation_of(later, message) {
                if later.is_cancellation { cancellations.push(later) } else { nodes.clear() }
            } else if is_ancestor(message, later) {
                nodes.clear();
            } else if let Some(area) = drawn.filter(|_| is_sibling && (speaks_of_it || later.is_cancellation))
            {
                // Two shores may share the gateways between them.
                if message.nodes.as_ref().is_none_or(|own| area.is_subset(own) || own.is_subset(area)) {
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
        if message
            .has_zone_beyond(&Vec::from_iter(cancellations.iter().copied().filter(|it| it.nodes.is_none())))
        {
            cancellations.retain(|it| it.nodes.is_some());
        }
        // The warning may have been issued everywhere, whatever it drew.
        if cancellations.iter().any(|it| it.has_outline_of(message)) {
            nodes.clear();
        }
        (nodes, cancellations)
    }

    /// Some offices refer only to their last message. If that cancelled a part of a warning, it stands for the rest of
    /// that warning, unless the later message draws only other ground.
    fn follows_cancellation_of(&self, later: &Message, message: &Message) -> bool {
        let (mut last, mut rest) = (later, message.nodes.clone());
        while let Some(cancellation) = self.members().find(|it| {
            it.is_cancellation
                && it.name.sent_s < last.name.sent_s
                && last.latest_reference().is_some_and(|name| self.names(last, name, it))
        }) {
            if let Some(drawn) = later.nodes.as_ref().filter(|it| !it.is_empty()) {
                let rest = rest.get_or_insert_with(|| drawn.clone());
                let is_lifted = |node| cancellation.nodes.is_some() && cancellation.covers(node);
                rest.retain(|&node| drawn.contains(&node) && !is_lifted(node));
            }
            if self.refers(cancellation, message) {
                return rest.is_none_or(|rest| !rest.is_empty());
            }
            last = cancellation;
        }
        false
    }

    /// Whether the message has taken the place of what a cancellation ends. An office may refer to a whole line of
    /// messages, and the first may have been split since, so only the last of each line counts.
    fn has_carried_on(&self, message: &Message, cancellation: &Message) -> bool {
        let replaces = |later: &Message, earlier: &Message| {
            let is_same_place = match (later.shapes, earlier.shapes) {
                (Some(ours), Some(theirs)) => ours == theirs,
                _ => later.places == earlier.places,
            };
            self.refers(later, earlier)
                || later.has_untold_reference_to(&earlier.name)
                || is_same_place && later.name.sent_s > earlier.name.sent_s
        };
        let mut warnings = Vec::from_iter(self.members().filter(|it| !it.is_cancellation));
        let referred = Vec::from_iter(warnings.iter().copied().filter(|it| self.refers(cancellation, it)));
        // One that nobody has opened may be the last of any line.
        let unread =
            cancellation.references.iter().filter(|name| referred.iter().all(|it| it.name.id != name.id));
        let unread_s = unread.filter_map(|name| name.sent_s).max();
        let is_last = |it: &Message| {
            referred.contains(&it)
                && unread_s <= it.name.sent_s
                && !referred.iter().any(|other| other.name != it.name && replaces(other, it))
        };
        // The latest is the last of its line, whether or not it has been opened.
        let follows_latest = |it: &Message| {
            cancellation
                .latest_reference()
                .is_some_and(|name| it.references.contains(name) || it.has_untold_reference_to(name))
        };
        let mut line = Vec::from_iter(warnings.extract_if(.., |it| is_last(it) || follows_latest(it)));
        while let Some(earlier) = line.pop() {
            if earlier.name == message.name {
                return true;
            }
            line.extend(warnings.extract_if(.., |it| replaces(it, earlier)));
        }
        false
    }

    fn refers(&self, later: &Message, earlier: &Message) -> bool {
        later.references.iter().any(|reference| self.names(later, reference, earlier))
    }

    /// Some tools give a reference the wrong time, so that counts only where it tells messages apart.
    fn names(&self, later: &Message, reference: &Name, earlier: &Message) -> bool {
        let is_exact = || *reference != later.name && self.member(*reference).is_some();
        // Two that refer to one message, under the identifier that they share, are siblings.
        let is_shared = || earlier.references.contains(reference) && reference.sent_s.is_some();
        *reference == earlier.name
            || reference.id == earlier.name.id
                && earlier.name.sent_s <= later.name.sent_s
                && !is_shared()
                && !is_exact()
    }
}

/// An identifier that an office keeps for its updates names no one message.
fn is_ancestor(message: &Message, later: &Message) -> bool {
    later.ancestors.contains(&message.name.id)
        && message.name.sent_s <= later.name.sent_s
        && message.ids().filter(|&&id| id == message.name.id).count() == 1
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes(numbers: &[u16]) -> Nodes {
        numbers.iter().copied().map(NodeId::numbered).collect()
    }

    /// Message `n` is sent at `n`.
    fn message(number: u8, references: &[u8], area: &[u16]) -> Message {
        let name = |number: u8| Name { id: [number; 6], sent_s: Some(number.into()) };
        let references = references.iter().copied().map(name).collect();
        Message { name: name(number), references, nodes: Some(nodes(area)), ..Message::default() }
    }

    fn cancel(number: u8, references: &[u8], area: &[u16]) -> Message {
        Message { is_cancellation: true, ..message(number, references, area) }
    }

    fn remains(message: &Message, others: &[Message]) -> Nodes {
        Incident::of(message, others).remains(message, message.nodes.clone().unwrap_or_default())
    }

    #[test]
    fn a_drill_ends_no_real_alert() {
        let drill = Message { is_test: true, ..cancel(2, &[1], &[0]) };
        assert_eq!(remains(&message(1, &[], &[0]), &[cancel(2, &[1], &[0])]), nodes(&[]));
        assert_eq!(remains(&message(1, &[], &[0]), &[drill]), nodes(&[0]));
    }

    #[test]
    fn two_shores_that_share_a_gateway_keep_their_own_updates() {
        assert_eq!(remains(&message(2, &[1], &[0, 1]), &[message(3, &[1], &[1, 2])]), nodes(&[0, 1]));
        assert_eq!(remains(&message(2, &[1], &[0, 1]), &[message(3, &[1], &[0, 1])]), nodes(&[]));
    }

    #[test]
    fn a_cancellation_with_the_warnings_own_outline_ends_it_wherever_it_was_issued() {
        let shapes = Some([1; 8]);
        let cancel = Message { shapes, ..cancel(2, &[1], &[1]) };
        assert_eq!(remains(&Message { shapes, ..message(1, &[], &[0, 1, 2]) }, &[cancel]), nodes(&[]));
    }

    #[test]
    fn a_cancellation_with_no_area_ends_the_line_that_it_refers_to_and_no_other() {
        let drawn = |number, references: &[u8], area: &[u16]| Message {
            shapes: Some([area.iter().map(|node| 1 << node).sum(); 8]),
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
            let known = [&known[..], &[Message { nodes: None, ..cancel(9, references, &[]) }]].concat();
            assert_eq!([north, south].map(|it| !remains(it, &known).is_empty()), stay, "{references:?}");
        }
    }

    #[test]
    fn a_cancellation_for_a_part_leaves_the_rest() {
        assert_eq!(remains(&message(1, &[], &[0, 1]), &[cancel(2, &[1], &[1, 2])]), nodes(&[0]));
    }
}
