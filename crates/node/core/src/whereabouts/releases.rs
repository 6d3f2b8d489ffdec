//! A sender's `Release`, on its way back to the nodes that they have left.
//!
//! Each of those keeps its copy for repair, as a move is no proof that any other node has one. The word goes only by IP,
//! and only once: to the node that they came from, and to their home, which knows the others. A copy that it misses costs room and some repairs until it expires.

use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::{BundleId, Call, Mailbox};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};
use serde::{Deserialize, Serialize};

use super::gossip::Message;
use crate::context::Context;
use crate::custody::{Entry, Move, Place, Reason, Record, Role, Sender};
use crate::post::Address;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    sender: [u8; 8],
    id: BundleId,
    /// A key may name a different home at each node, so what one home has passed on, no other does.
    is_from_home: bool,
}

/// Drops a bundle at its origin. If its home is out of reach or failing, copies wait on the way there, and a stick or another
/// node has delivered it. So those are told too.
pub fn end<D: Disk>(cx: &mut Context<D>, key: Key, id: BundleId, record: &Record) {
    let Some(entry) = cx.custody.index.get(key) else { return };
    if entry.role == Role::OwnMessage && is_held_up(cx, &entry) && cx.custody.is_for_repair(key) {
        for node in BTreeSet::from([entry.course.target, entry.to.home]) {
            match node == cx.me {
                true if node == entry.to.home => drop_needless(cx, Address::of(node), id),
                true => {}
                false => Address::of(node).send(cx, |to| Message::Needless(to, id)),
            }
        }
    }
    if entry.role == Role::OwnMessage && entry.to.home.is_abroad() && cx.custody.is_for_repair(key) {
        cx.directory.impasses.answered.extend(entry.to.home.county());
        for node in border_piers(cx) {
            Address::of(node).send(cx, |to| Message::Needless(to, id));
        }
    }
    cx.changes.receipted.push(entry);
    cx.custody.release(key, id, record);
}

/// Each node on the word's way drops the copies that it can't bring to their home. A call ends only by its marks.
pub(super) fn drop_needless<D: Disk>(cx: &mut Context<D>, to: Address, id: BundleId) {
    let waits = |entry: &Entry| entry.role == Role::Transit && !matches!(entry.place, Place::Kept(_));
    while let Some((key, record)) = cx.custody.find(id, waits)
        && Call::of(&record.bundle.envelope).is_none()
        && (is_held_up(cx, &record.entry()) || to.node == cx.me && record.bundle.envelope.to.home.is_abroad())
    {
        cx.tally.count("released_on_the_way");
        cx.custody.apply_at(key, Move::End(Reason::Released));
    }
    if to.node != cx.me {
        to.send(cx, |to| Message::Needless(to, id));
    }
}

/// This county's other nodes at windows across its borders. Each keeps the mail that it has sent round.
fn border_piers<D>(cx: &Context<D>) -> BTreeSet<NodeId> {
    let (graph, region) = (cx.routes.graph(), &cx.routes.graph().plan().region);
    let windows =
        region.links.iter().take_while(|_| graph.has_windows()).filter(|link| link.window.is_some());
    let ends = windows.flat_map(|link| [(link.a, link.b), (link.b, link.a)]);
    ends.filter(|&(near, far)| near != cx.me && region.is_guest(far)).map(|(near, _)| near).collect()
}

fn is_held_up<D>(cx: &Context<D>, entry: &Entry) -> bool {
    let home = entry.to.home;
    // Another county hands back what it can't bring to its visitor.
    let may_come_back = cx.directory.claimants(entry.to).any(|it| it.at.is_abroad());
    !home.is_abroad()
        && (may_come_back || home != cx.me && (!cx.routes.reaches(home) || cx.routes.is_ailing(home)))
}

/// Tells the node that the sender came here from, and their home.
pub fn pass_back<D: Disk>(cx: &mut Context<D>, sender: Sender, id: BundleId) {
    let Some(known) = cx.directory.get(sender).filter(|known| known.note.is_some()) else { return };
    let (home, release) = (known.home, Release { sender: sender.0, id, is_from_home: false });
    for node in known.previous.filter(|&node| node != cx.me && node != home).into_iter().chain([home]) {
        match node == cx.me {
            true => _ = cx.changes.releases.insert(release),
            false => Address::of(node).send(cx, |to| Message::Release(to, release)),
        }
    }
}

/// The other nodes at which this home's residents have lately been, latest last.
#[derive(Default)]
pub struct Trails(BTreeMap<Sender, Vec<NodeId>>);

impl Trails {
    const MOST: usize = 1 << 14;
    const LONGEST: usize = 8;

    pub fn note_arrival<D>(&mut self, cx: &Context<D>, mailbox: Mailbox) {
        if mailbox.home != cx.me {
            return;
        }
        for away in cx.directory.claimants(mailbox).filter(|claimant| claimant.at != cx.me) {
            if self.0.len() >= Self::MOST {
                self.0.pop_first();
            }
            let trail = self.0.entry(away.id).or_default();
            trail.retain(|&node| node != away.at);
            trail.push(away.at);
            trail.drain(..trail.len().saturating_sub(Self::LONGEST));
        }
    }

    pub fn pass_on<D>(&self, cx: &mut Context<D>) {
        while let Some(release) = cx.changes.releases.pop_first() {
            let release = Release { is_from_home: true, ..release };
            for &node in self.0.get(&Sender(release.sender)).into_iter().flatten() {
                Address::of(node).send(cx, |to| Message::Release(to, release));
            }
        }
    }
}

impl Release {
    /// It is only a node's word, so it counts only for a copy that has left, and a sender who has too.
    pub(super) fn obey<D: Disk>(self, cx: &mut Context<D>) {
        let sender = Sender(self.sender);
        let is_spare =
            |entry: &Entry| entry.is_own() && (matches!(entry.place, Place::Kept(_)) || entry.tries > 0);
        if cx.directory.get(sender).is_some_and(|known| known.place(cx.me) != cx.me)
            && let Some((key, record)) = cx.custody.find(self.id, is_spare)
            && record.sender == Some(sender)
        {
            cx.tally.count("released_from_afar");
            cx.custody.apply_at(key, Move::End(Reason::Released));
            pass_back(cx, sender, self.id);
        } else if !self.is_from_home && cx.directory.get(sender).is_some_and(|known| known.home == cx.me) {
            cx.changes.releases.insert(self);
        }
    }
}
