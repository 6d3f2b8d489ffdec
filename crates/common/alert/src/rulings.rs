//! Where each alert of a CAP incident still holds. It follows from the alerts alone, so all who have the same alerts
//! agree, whoever signed them and in whatever order, and no alerter's app has to run.

use harbor_bundle::app::BulletinId;
use harbor_region::NodeId;

use crate::incident::{Id, Incident, Message, Name};
use crate::{Dossier, Nodes, Signed, Source};

#[derive(Clone, Debug)]
pub struct Ruling {
    pub alert: BulletinId,
    pub incident: Id,
    /// The nodes that it still warns, if those are fewer than it was signed for.
    pub left: Option<Nodes>,
    /// An update is an alert for each part of its area, and these nodes' has yet to come. They keep the old words until
    /// it does, or until that Unix time.
    pub lingering: (Nodes, u32),
}

/// An alert with a source.
struct Carrier<'a> {
    signed: &'a Signed,
    source: Source,
    dossier: Dossier,
    nodes: Nodes,
    /// Those that its dossier tells of.
    names: Vec<Name>,
}

struct Facts<'a> {
    carriers: Vec<Carrier<'a>>,
    messages: Vec<Message>,
}

impl Ruling {
    /// One for each of these alerts that carries a CAP message. `all` are the nodes that can be warned.
    pub fn of(alerts: &[&Signed], all: &Nodes) -> Vec<Self> {
        let facts = Facts::of(alerts, all);
        facts.carriers.iter().filter_map(|carrier| facts.ruling(carrier)).collect()
    }
}

impl Message {
    /// All that these alerts tell of.
    pub fn told_by(alerts: &[&Signed], all: &Nodes) -> Vec<Self> {
        Facts::of(alerts, all).messages
    }
}

impl<'a> Facts<'a> {
    fn of(alerts: &[&'a Signed], all: &Nodes) -> Self {
        let mut facts = Self { carriers: Vec::new(), messages: Vec::new() };
        for signed in alerts {
            let alert = signed.alert();
            let Some(source) = alert.extras.source else { continue };
            // An earlier release's alert doesn't say whether it was changed by hand.
            let is_test = alert.warning.as_ref().map(|it| it.is_test);
            let earlier = is_test.map(|is_test| Dossier { is_test, is_by_hand: true, ..Dossier::default() });
            let Some(dossier) = source.dossier().or(earlier) else { continue };
            let nodes = alert.warning.map(|it| it.area.among(all)).unwrap_or_default();
            let mut messages = dossier.messages(all);
            let names = messages.iter().map(|it| it.name).collect();
            messages.retain(|it| !facts.messages.contains(it));
            facts.messages.append(&mut messages);
            facts.carriers.push(Carrier { signed, source, dossier, nodes, names });
        }
        for Carrier { source, dossier, .. } in &facts.carriers {
            // One alert may have only a part of its message's area, so this replaces no sibling.
            let Some(bare) = source.message(dossier.is_test, Nodes::new()) else { continue };
            let mut is_told = false;
            for told in
                facts.messages.iter_mut().filter(|it| (it.name, it.is_test) == (bare.name, bare.is_test))
            {
                let more = bare.ancestors.iter().filter(|id| !told.ancestors.contains(id));
                told.ancestors.extend(Vec::from_iter(more));
                is_told = true;
            }
            facts.messages.extend((!is_told).then_some(bare));
        }
        facts
    }

    fn ruling(&self, carrier: &Carrier) -> Option<Ruling> {
        let Carrier { signed, source, dossier, nodes, .. } = carrier;
        let name = source.file()?;
        let told = self.messages.iter().filter(|it| it.name == name && it.is_test == dossier.is_test);
        let mut message = told.max_by_key(|it| it.nodes.as_ref().map_or(usize::MAX, Nodes::len))?.clone();
        message.nodes.iter_mut().for_each(|drawn| drawn.extend(nodes));
        let whole = Incident::of(&message, &self.messages);
        // What an alerter does with no file ranks by when it was signed.
        let was_told_before = |other| {
            let tells = |it: &Carrier| {
                it.dossier.is_test == dossier.is_test
                    && (it.names.contains(&other) || it.source.file() == Some(other))
            };
            other != name && self.carriers.iter().any(|it| it.signed.rank() <= signed.rank() && tells(it))
        };
        let incident = whole.without(&|other| dossier.is_by_hand && was_told_before(other));

        let mut untaken = nodes.clone();
        untaken.retain(|&node| !self.carriers.iter().any(|other| other.takes(carrier, node)));
        let left = incident.remains(&message, untaken.clone());
        untaken.retain(|node| !left.contains(node));
        let lingering = self.lingering(&incident, &message, untaken);
        Some(Ruling {
            alert: signed.id,
            incident: whole.id(),
            left: (left != *nodes).then_some(left),
            lingering,
        })
    }

    /// Those of the nodes that the message has lost only to messages whose words for them have not come.
    fn lingering(&self, incident: &Incident, message: &Message, lost: Nodes) -> (Nodes, u32) {
        let (mut unsettled, mut nodes, mut until_s) = (Vec::new(), Nodes::new(), u32::MAX);
        for later in incident.members().filter(|it| it.worded_until_s > 0 && it.name != message.name) {
            let mut lacking = lost.clone();
            lacking.retain(|&node| {
                later.covers(node)
                    && !self
                        .carriers
                        .iter()
                        .any(|it| it.dossier.is_test == later.is_test && it.settles(later, node))
            });
            if lacking.is_empty() {
                continue;
            }
            // One that another has replaced is awaited no longer, but has brought them no words either.
            unsettled.push(later.name);
            let awaiting = incident.remains(later, lacking);
            if !awaiting.is_empty() {
                nodes.extend(awaiting);
                until_s = until_s.min(later.worded_until_s);
            }
        }
        (incident.without(&|name| unsettled.contains(&name)).remains(message, nodes), until_s)
    }
}

impl Carrier<'_> {
    /// Whether it takes the other's place at that node, whatever the messages say.
    fn takes(&self, other: &Self, node: NodeId) -> bool {
        if self.dossier.is_test != other.dossier.is_test {
            return false;
        }
        let is_same_file = self.source.file() == other.source.file();
        let is_later = self.signed.line == other.signed.line && self.signed.rank() > other.signed.rank();
        if self.dossier.is_by_hand && is_later {
            return is_same_file || self.nodes.contains(&node) || self.ends(&self.source, node);
        }
        // A file is issued again when a further block takes effect.
        let has_more = (other.source.early_blocks, is_later) > (self.source.early_blocks, false);
        !other.dossier.is_by_hand
            && (self.ends(&other.source, node) || is_same_file && has_more && self.nodes.contains(&node))
    }

    fn ends(&self, source: &Source, node: NodeId) -> bool {
        self.dossier.endings.iter().any(|it| {
            Some(it.name) == source.file() && it.early_blocks <= source.early_blocks && it.area.contains(node)
        })
    }

    /// Whether it has the message's words for that node, or has taken them back.
    fn settles(&self, message: &Message, node: NodeId) -> bool {
        self.source.file() == Some(message.name) && self.nodes.contains(&node)
            || self.dossier.endings.iter().any(|it| it.name == message.name && it.area.contains(node))
    }
}
