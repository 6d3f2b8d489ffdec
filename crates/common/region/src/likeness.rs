//! Finding a link or channel of one plan in another, where it may have a new name or a new place.

use crate::{Channel, ChannelId, Link, LinkId};

/// A link keeps its ends. Of several between the same two nodes, it is the one of its name, or else one of a new name.
pub fn same_link(id: LinkId, from: &[Link], to: &[Link]) -> Option<LinkId> {
    let link = from.get(id.index())?;
    let ends = |it: &Link| (it.a.min(it.b), it.a.max(it.b));
    let parallel = || (0..).map(LinkId).zip(to).filter(|(_, other)| ends(other) == ends(link));
    let is_new = |other: &Link| from.iter().all(|old| (&old.name, ends(old)) != (&other.name, ends(link)));
    let renamed = || {
        let new = parallel().filter(|(_, other)| is_new(other));
        new.min_by_key(|&(place, other)| (place != id, other.medium != link.medium))
    };
    parallel().find(|(_, other)| other.name == link.name).or_else(renamed).map(|(id, _)| id)
}

/// The channel of its name, or else one of a new name in its place.
pub fn same_channel(id: ChannelId, from: &[Channel], to: &[Channel]) -> Option<ChannelId> {
    let name = &from.get(id.index())?.name;
    let is_renamed = || to.get(id.index()).is_some_and(|other| from.iter().all(|old| old.name != other.name));
    let named = (0..).map(ChannelId).zip(to).find(|(_, other)| other.name == *name);
    named.map(|(id, _)| id).or_else(|| is_renamed().then_some(id))
}
