//! Who lives at a home, which its heirs know too.
//!
//! Anyone can make a key with another's hint, so a keeper must know of all who share a mailbox, also those who have never
//! moved. So a home names its residents to the heirs that IP reaches, and one that has lost its disk learns them again from
//! those. Whenever the two meet they compare digests, and send all their names if those differ. A window's bytes are
//! scarce, so nothing is said across one.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::NodeId;
use harbor_store::Disk;
use serde::{Deserialize, Serialize};

use super::gossip::Message;
use crate::context::Context;
use crate::custody::Sender;
use crate::post::{Address, is_linked};

/// No longer than a batch of notes.
const BATCH: usize = 512;
/// A newcomer is named at once, unless another was this lately.
const PACE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Register {
    newcomers: Vec<[u8; 8]>,
    next_batch: Instant,
    /// The heirs that IP reached at this epoch of the router.
    met: (Option<u64>, BTreeSet<NodeId>),
}

#[derive(Serialize, Deserialize)]
pub struct Word {
    home: NodeId,
    from: NodeId,
    says: Says,
}

#[derive(Clone, Serialize, Deserialize)]
enum Says {
    Digest(u64),
    Names(Vec<[u8; 8]>),
}

impl Register {
    /// A resident of this node's own, whom it did not know.
    pub fn add(&mut self, id: Sender) {
        self.newcomers.push(id.0);
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.newcomers.is_empty()).then_some(self.next_batch)
    }

    pub fn drive<D>(&mut self, cx: &mut Context<D>) {
        let (me, epoch) = (cx.me, Some(cx.routes.epoch()));
        if std::mem::replace(&mut self.met.0, epoch) != epoch {
            let has_link = cx.routes.reach().iter().filter(|&&is_reached| is_reached).nth(1).is_some();
            let heirs = if has_link { cx.routes.graph().plan().heirs(me).to_vec() } else { Vec::new() };
            let reached = heirs.into_iter().filter(|&heir| is_linked(cx, heir));
            let before = std::mem::replace(&mut self.met.1, reached.collect());
            let mut own = None;
            for &heir in self.met.1.difference(&before) {
                let own = *own.get_or_insert_with(|| digest(&names(cx, me)));
                say(cx, me, heir, Says::Digest(own));
            }
        }
        if self.deadline().is_some_and(|due| due <= cx.now) {
            let newcomers = std::mem::take(&mut self.newcomers);
            self.met.1.iter().for_each(|&heir| name(cx, me, heir, &newcomers));
            self.next_batch = cx.now + PACE;
        }
    }
}

impl Word {
    pub(super) fn hear<D: Disk>(self, cx: &mut Context<D>) {
        let Self { home, from, says } = self;
        match says {
            Says::Digest(theirs) => {
                let known = names(cx, home);
                if digest(&known) != theirs {
                    name(cx, home, from, &known);
                    if home != cx.me {
                        say(cx, home, from, Says::Digest(digest(&known)));
                    }
                }
            }
            Says::Names(names) => {
                for id in names.into_iter().map(Sender) {
                    if cx.directory.introduce(cx.custody.store_mut(), id, home) {
                        let mailbox = id.mailbox(home);
                        cx.changes.mailboxes.extend(cx.directory.claimants(mailbox).next().map(|_| mailbox));
                    }
                }
            }
        }
    }
}

fn names<D>(cx: &Context<D>, home: NodeId) -> Vec<[u8; 8]> {
    cx.directory.after(None).filter(|(_, resident)| resident.home == home).map(|(id, _)| id.0).collect()
}

/// The names are the starts of keys, so as good as random.
fn digest(names: &[[u8; 8]]) -> u64 {
    names.iter().fold(0, |sum, &name| sum.wrapping_add(u64::from_le_bytes(name)))
}

fn name<D>(cx: &mut Context<D>, home: NodeId, to: NodeId, names: &[[u8; 8]]) {
    names.chunks(BATCH).for_each(|names| say(cx, home, to, Says::Names(names.to_vec())));
}

fn say<D>(cx: &mut Context<D>, home: NodeId, to: NodeId, says: Says) {
    let word = Word { home, from: cx.me, says };
    Address::of(to).send(cx, |address| Message::Register(address, word));
}
