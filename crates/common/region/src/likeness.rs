//! Finding a link or channel of one plan in another, where it may have a new name or a new place.

use crate::{Channel, ChannelId, Link, LinkId};

/// A link keeps its ends. Of several between the same two nodes, it is the one of its name, or else one of a new name.
///
/// No two links are found as the same one, and asking the other way round leads back.
pub fn same_link(id: LinkId, from: &[Link], to: &[Link]) -> Option<LinkId> {
    let link = from.get(id.index())?;
    let ends = |it: &Link| (it.a.min(it.b), it.a.max(it.b));
    let [before, after] = [from, to]
        .map(|links| Vec::from_iter((0..).map(LinkId).zip(links).filter(|(_, it)| ends(it) == ends(link))));
    let mut pairs = Vec::from_iter(before.iter().flat_map(|old| after.iter().map(move |new| (old, new))));
    pairs.sort_by_key(|((old_id, old), (new_id, new))| {
        (old.name != new.name, old.medium != new.medium, old_id != new_id, *old_id, *new_id)
    });
    let mut matched: Vec<(LinkId, LinkId)> = Vec::new();
    for (&(old, _), &(new, _)) in pairs {
        if matched.iter().all(|taken| taken.0 != old && taken.1 != new) {
            matched.push((old, new));
        }
    }
    matched.into_iter().find(|&(old, _)| old == id).map(|(_, new)| new)
}

/// The channel of its name, or else one of a new name in its place.
pub fn same_channel(id: ChannelId, from: &[Channel], to: &[Channel]) -> Option<ChannelId> {
    let name = &from.get(id.index())?.name;
    let is_renamed = || to.get(id.index()).is_some_and(|other| from.iter().all(|old| old.name != other.name));
    let named = (0..).map(ChannelId).zip(to).find(|(_, other)| other.name == *name);
    named.map(|(id, _)| id).or_else(|| is_renamed().then_some(id))
}
