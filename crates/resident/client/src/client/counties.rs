//! Other counties. An app names every node as its home county does, and renames those that it seals for someone abroad.

use harbor_bundle::app::ToNode;
use harbor_bundle::{Mailbox, Pass};
use harbor_region::{CountyCode, NodeId};

use super::Client;
use crate::state::Table;
use crate::{Card, Error, Storage};

impl<S: Storage> Client<S> {
    /// A county that has ended its last treaty may still be named in mail that was on its way.
    fn county(&self) -> Option<CountyCode> {
        self.plan.as_ref()?.code()
    }

    /// The name of a node that any county can read. It costs no bytes in a region with no treaty.
    pub fn full_name(&self, node: NodeId) -> NodeId {
        self.plan.as_ref().and_then(|plan| plan.region.code()).map_or(node, |own| node.in_county(own))
    }

    /// Undoes [`Self::full_name`].
    pub fn local_name(&self, node: NodeId) -> NodeId {
        self.county().map_or(node, |own| node.seen_from(own))
    }

    /// What a node is called in the county of another.
    pub(super) fn as_named_at(&self, node: NodeId, theirs: NodeId) -> NodeId {
        self.county().zip(theirs.county()).map_or(node, |(own, theirs)| node.across(own, theirs))
    }

    /// Our card, as it is held in the county of this node.
    pub(super) fn card_at(&self, theirs: NodeId) -> Card {
        let card = self.card();
        Card { home: self.as_named_at(card.home, theirs), ..card }
    }

    /// Whether the app last attached in another county.
    pub fn is_abroad(&self) -> bool {
        self.away_at().is_some_and(NodeId::is_abroad)
    }

    pub(super) fn keep_pass(&mut self, pass: Pass) -> Result<(), Error> {
        if self.records.find(Table::Pass, 0)? != Some(pass) {
            self.records.put(Table::Pass, 0, &pass);
        }
        Ok(())
    }

    /// With no pass, the host sends our signature home.
    pub(super) fn show_pass(&mut self) -> Result<(), Error> {
        if let Some(note) = self.profile.note.as_deref().filter(|note| note.at.is_abroad())
            && let Some(pass) = self.records.find::<Pass>(Table::Pass, 0)?
        {
            self.packets.push(ToNode::Tag(pass.tag(note.at, note.stamp_ms)));
        }
        Ok(())
    }

    /// A host county knows nothing of our desks, so a call from there sets out for the one that is nearest to our home.
    pub(super) fn desk_near_home(&self) -> Option<Mailbox> {
        let (region, home) = (&self.plan.as_ref()?.region, self.card().home);
        region.nodes.get(home.index())?;
        region
            .desks
            .iter()
            .min_by_key(|desk| (1e3 * region.distance_km(home, desk.home)) as u64)
            .map(Mailbox::of)
    }
}
