//! Who lives at a home and where each has gone, which its heirs know too.
//!
//! Anyone can make a key with another's hint, so a keeper must know of all who share a mailbox, also those who have never
//! moved. So a home and each heir that IP reaches keep their *registers* of its residents alike. A home that has lost its
//! disk, or has been dark, thereby learns where its people are. A window's bytes are scarce, so nothing is said across one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_region::NodeId;
use harbor_store::Disk;
use harbor_sync::{Peer, Table};
use serde::{Deserialize, Serialize};

use super::directory::Resident;
use super::gossip::Message;
use super::{Note, Whereabouts};
use crate::context::Context;
use crate::custody::Sender;
use crate::post::{self, Address, is_linked};

/// A newcomer is named at once, unless another was this lately.
const PACE: Duration = Duration::from_secs(1);
/// Shelters have told homes by then of the notes that gossip no longer covers.
const SETTLING: Duration = Duration::from_secs(10);

type Name = [u8; 8];

/// The row that has the sum of all the others. Two registers are compared only if it differs, which is seldom.
const SUM: Name = [0; 8];

#[derive(Default)]
pub struct Register {
    changed: Vec<Name>,
    next_batch: Instant,
    /// The router's, when the peers were last reviewed.
    epoch: Option<u64>,
    /// Gossip may have dropped notes as it narrowed to this breadth, so the registers are compared again then.
    narrowed: (Option<u8>, Option<Instant>),
    /// This node's heirs, and the homes whose heir it is, while IP reaches them.
    peers: BTreeMap<NodeId, Peer<Name>>,
    /// Since this node started. It compares with an heir that is full only the first time, in case it has lost its disk.
    has_met: BTreeSet<NodeId>,
    /// The first of the peers'.
    deadline: Option<Instant>,
}

#[derive(Serialize, Deserialize)]
pub struct Word {
    from: NodeId,
    message: harbor_sync::Message<Name>,
}

#[derive(Serialize, Deserialize)]
struct Row {
    home: NodeId,
    /// A note's place and stamp.
    note: Option<(NodeId, u64)>,
    /// Otherwise it replaces no note, or a false one would never lapse.
    still_holds: bool,
}

/// The residents of either of two nodes, if the other is its heir.
struct Shared<'a, 'b, D> {
    cx: &'a Context<'b, D>,
    homes: [Option<NodeId>; 2],
}

impl<'a, 'b, D> Shared<'a, 'b, D> {
    fn with(cx: &'a Context<'b, D>, peer: NodeId) -> Self {
        let home = |(home, heir)| cx.routes.graph().plan().heirs(home).contains(&heir).then_some(home);
        Self { cx, homes: [(cx.me, peer), (peer, cx.me)].map(home) }
    }

    fn sum(&self) -> Bytes {
        let sums = self.homes.into_iter().flatten().map(|home| self.cx.directory.sum(home));
        Bytes::copy_from_slice(&sums.fold(0, u64::wrapping_add).to_le_bytes())
    }
}

impl<D> Table<Name> for Shared<'_, '_, D> {
    fn prints(&self) -> Vec<(Name, u64)> {
        let shared = self.cx.directory.after(None).filter(|(_, it)| self.homes.contains(&Some(it.home)));
        shared.map(|(id, it)| (id.0, it.line().1)).collect()
    }

    fn value(&mut self, name: Name) -> Option<Bytes> {
        if name == SUM {
            // Each comparison would bring back all that a full directory has forgotten.
            return (!self.cx.directory.is_full()).then(|| self.sum());
        }
        let known @ Resident { home, note, .. } = self.cx.directory.get(Sender(name))?;
        let note = note.as_ref().map(|note| (note.at, note.stamp_ms));
        Some(post::encode(&Row { home: *home, note, still_holds: known.note_holds(self.cx.now) }))
    }
}

impl Register {
    /// For a resident of this node's own, of whom its heirs would not hear otherwise.
    pub fn note_change(&mut self, id: Sender) {
        self.changed.push(id.0);
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.changed.is_empty())
            .then_some(self.next_batch)
            .into_iter()
            .chain(self.deadline)
            .chain(self.narrowed.1)
            .min()
    }

    fn peer<D>(&mut self, cx: &mut Context<D>, node: NodeId) -> &mut Peer<Name> {
        self.deadline = Some(Instant::ZERO);
        self.peers.entry(node).or_insert_with(|| {
            let mut peer = Peer::new(cx.ties.draw(), post::pace(cx, node));
            peer.note_change(SUM);
            peer
        })
    }

    pub fn drive<D>(&mut self, cx: &mut Context<D>) {
        if self.epoch.replace(cx.routes.epoch()) != self.epoch {
            self.peers.retain(|&node, _| is_linked(cx, node));
            self.peers.iter_mut().for_each(|(&node, peer)| peer.set_pace(post::pace(cx, node)));
            linked_heirs(cx).into_iter().for_each(|heir| _ = self.peer(cx, heir));
        }
        if self.narrowed.0 != cx.directory.coverage.breadth() {
            self.narrowed = (cx.directory.coverage.breadth(), Some(cx.now + SETTLING));
        }
        if self.narrowed.1.take_if(|at| *at <= cx.now).is_some() {
            self.peers.values_mut().for_each(|peer| peer.note_change(SUM));
            self.deadline = Some(cx.now);
        }
        if !self.changed.is_empty() && self.next_batch <= cx.now {
            let changed = std::mem::take(&mut self.changed);
            for heir in linked_heirs(cx) {
                changed.iter().for_each(|&name| self.peer(cx, heir).note_change(name));
            }
            self.next_batch = cx.now + PACE;
        }
        if self.deadline.is_some_and(|due| due <= cx.now) {
            for (&node, peer) in &mut self.peers {
                while let Some(message) = peer.poll_message(cx.now, &mut Shared::with(cx, node)) {
                    say(cx, node, message);
                }
            }
            self.deadline = self.peers.values().filter_map(Peer::deadline).min();
        }
    }
}

impl Whereabouts {
    pub(super) fn hear_register<D: Disk>(&mut self, cx: &mut Context<D>, Word { from, message }: Word) {
        let homes = Shared::with(cx, from).homes;
        if homes == [None; 2] || !is_linked(cx, from) {
            return;
        }
        let heard = self.register.peer(cx, from).handle(cx.now, message, &Shared { cx, homes });
        for (id, row) in heard.rows.into_iter().map(|(name, row)| (Sender(name), row)) {
            if id.0 == SUM {
                let differs = match row {
                    Some(sum) => !cx.directory.is_full() && sum != Shared { cx, homes }.sum(),
                    None => homes.contains(&Some(cx.me)) && !self.register.has_met.contains(&from),
                };
                self.register.has_met.insert(from);
                differs.then(|| self.register.peer(cx, from).meet());
                continue;
            }
            let has_room =
                |row: &Row| row.home == cx.me || !cx.directory.is_full() || cx.directory.get(id).is_some();
            let row = row.and_then(|row| postcard::from_bytes::<Row>(&row).ok());
            let row = row.filter(|row| homes.contains(&Some(row.home)) && has_room(row));
            let Some(Row { home, note, still_holds }) = row else { continue };
            if cx.directory.introduce(cx.custody.store_mut(), id, home) {
                let mailbox = id.mailbox(home);
                cx.changes.mailboxes.extend(cx.directory.claimants(mailbox).next().map(|_| mailbox));
            }
            let is_wanted = |known: &Resident| {
                let is_later = |ours: &Note| still_holds && note.is_some_and(|(_, ms)| ms > ours.stamp_ms);
                known.home == home && known.note.as_ref().is_none_or(is_later)
            };
            if let Some((at, stamp_ms)) = note.filter(|_| cx.directory.get(id).is_some_and(is_wanted)) {
                self.learn(cx, id, home, Note { at, stamp_ms, signed: None });
            }
        }
        heard.acknowledgement.into_iter().for_each(|message| say(cx, from, message));
    }
}

pub(super) fn linked_heirs<D>(cx: &mut Context<D>) -> Vec<NodeId> {
    let has_link = cx.routes.reach().iter().filter(|&&is_reached| is_reached).nth(1).is_some();
    let mut heirs = if has_link { cx.routes.graph().plan().heirs(cx.me).to_vec() } else { Vec::new() };
    heirs.retain(|&heir| is_linked(cx, heir));
    heirs
}

fn say<D>(cx: &mut Context<D>, to: NodeId, message: harbor_sync::Message<Name>) {
    let word = Word { from: cx.me, message };
    Address::of(to).send(cx, |address| Message::Register(address, word));
}
