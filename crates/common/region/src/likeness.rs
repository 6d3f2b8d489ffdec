//! Finding a link or channel of one plan in another, where it may have a new name or a new place.

use std::cmp::Reverse;

use crate::{Channel, ChannelId, Link, LinkId, NodeId, Radio};

/// A link keeps its ends. Of several between the same two nodes, it is the one of its name, or else one of a new name.
///
/// No two links are found as the same one, and asking the other way round leads back.
pub fn same_link(id: LinkId, from: &[Link], to: &[Link]) -> Option<LinkId> {
    let link = from.get(id.index())?;
    let ends = |it: &Link| (it.a.min(it.b), it.a.max(it.b));
    let [before, after] = [from, to]
        .map(|links| Vec::from_iter((0..).map(LinkId).zip(links).filter(|(_, it)| ends(it) == ends(link))));
    let pairs = before.iter().flat_map(|old| after.iter().map(move |new| (old, new)));
    let ranked = pairs.map(|((old_id, old), (new_id, new))| {
        ((old.name != new.name, old.medium != new.medium, old_id != new_id), *old_id, *new_id)
    });
    partner(id, ranked.collect())
}

/// The channel of its name. Or else, of those with new names, the one with the most of its members, or the one in its place.
pub fn same_channel(id: ChannelId, from: &[Channel], to: &[Channel]) -> Option<ChannelId> {
    let name = &from.get(id.index())?.name;
    if let Some((id, _)) = (0..).map(ChannelId).zip(to).find(|(_, other)| other.name == *name) {
        return Some(id);
    }
    let [before, after] = [(from, to), (to, from)].map(|(own, others)| {
        let is_alone = |it: &Channel| others.iter().all(|other| other.name != it.name);
        Vec::from_iter((0..).map(ChannelId).zip(own).filter(|(_, it)| is_alone(it)))
    });
    let pairs = before.iter().flat_map(|old| after.iter().map(move |new| (old, new)));
    let ranked = pairs.filter_map(|((old_id, old), (new_id, new))| {
        let shared = old.members.iter().filter(|member| new.members.contains(member)).count();
        let rank = (Reverse(shared), old.members.len() + new.members.len(), old_id != new_id);
        (shared > 0 || old_id == new_id).then_some((rank, *old_id, *new_id))
    });
    partner(id, ranked.collect())
}

/// Each channel of `new` on which a modem of this node could miss those that are still on `old`, and that one.
/// For a part that has been split off, it is the whole under the part's name.
pub fn retuned(node: NodeId, old: &[Channel], new: &[Channel]) -> impl Iterator<Item = (ChannelId, Channel)> {
    // Neighbours whose side turns differ still meet at home.
    let tuning =
        |it: &Channel| (it.name.clone(), it.rate_bps, it.frame_bytes, Radio { sides: None, ..it.radio });
    (0..).map(ChannelId).zip(new).filter_map(move |(id, channel)| {
        let earlier = match same_channel(id, new, old) {
            Some(same) => old[same.index()].clone(),
            None => Channel { name: channel.name.clone(), ..split_from(channel, old, new)?.clone() },
        };
        (earlier.members.contains(&node) && tuning(&earlier) != tuning(channel)).then_some((id, earlier))
    })
}

/// The channel of `old` that all the members of a new one have left for it.
fn split_from<'a>(part: &Channel, old: &'a [Channel], new: &[Channel]) -> Option<&'a Channel> {
    (part.members.len() > 1 && old.iter().all(|other| other.name != part.name)).then_some(())?;
    (0..).map(ChannelId).zip(old).find_map(|(id, whole)| {
        let rest = &new[same_channel(id, old, new)?.index()];
        let has_left = |member| whole.members.contains(member) && !rest.members.contains(member);
        part.members.iter().all(has_left).then_some(whole)
    })
}

/// Whether `new` retunes or splits a channel of this node, so that the plan must cross it before it is taken up.
pub fn parts_neighbours(node: NodeId, old: &[Channel], new: &[Channel]) -> bool {
    retuned(node, old, new).next().is_some()
        || new.iter().filter_map(|part| split_from(part, old, new)).any(|whole| whole.members.contains(&node))
}

/// Pairs old with new, the lowest rank first, and uses each once.
fn partner<Rank: Ord, Id: Copy + Ord>(id: Id, mut ranked: Vec<(Rank, Id, Id)>) -> Option<Id> {
    ranked.sort();
    let mut matched: Vec<(Id, Id)> = Vec::new();
    for (_, old, new) in ranked {
        if matched.iter().all(|taken| taken.0 != old && taken.1 != new) {
            matched.push((old, new));
        }
    }
    matched.into_iter().find(|&(old, _)| old == id).map(|(_, new)| new)
}
