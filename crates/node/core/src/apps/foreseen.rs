//! Receipts that senders' apps have foreseen, which release their messages though those apps are closed.
//!
//! Only the two residents can make an envelope with such an id. The receipt still goes on to its app, which alone says
//! "delivered". This is all in memory: after a restart a copy is repaired until its app is back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use harbor_bundle::app::{Foresight, ReceiptPrint};
use harbor_bundle::{BundleId, Instant, Mailbox, Standing};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use super::sessions::Sessions;
use crate::context::Context;
use crate::custody::{Entry, Fingerprint, Sender};
use crate::whereabouts::releases;

/// Past this, only those that replace others are kept.
const MOST_BYTES: usize = 4 << 20;
/// One sender may have foresights for so many contacts.
const MOST_OF_A_SENDER: usize = 256;
/// What one takes in the table, besides its lists.
const ROW_BYTES: usize = 128;

#[derive(Default)]
pub struct Foreseen {
    /// Each with the uptime at which its app attached.
    by_sender: BTreeMap<(Sender, Mailbox), (Foresight, Duration)>,
    bytes: usize,
    tidied: Option<(Sender, Mailbox)>,
}

/// A message, with its sender and the uptime at which her app attached.
type Covered = (Sender, BundleId, Duration);

fn release<D: Disk>(cx: &mut Context<D>, (sender, id, attached): Covered) {
    if let Some((key, record)) =
        cx.custody.find(id, Entry::is_own).filter(|(_, it)| it.sender == Some(sender))
    {
        cx.tally.count("released_by_receipt");
        releases::end(cx, key, id, &record);
        // A release shows whose a message is, and no other node has a copy of one that was new here.
        if record.written < attached || record.bundle.route.standing == Standing::Repair {
            releases::pass_back(cx, sender, id);
        }
    }
}

fn bytes_of(foresight: &Foresight) -> usize {
    ROW_BYTES + size_of_val(&foresight.messages[..]) + size_of_val(&foresight.receipts[..])
}

fn is_wanted<D>(cx: &Context<D>, foresight: &Foresight) -> bool {
    let is_held =
        |&id: &BundleId| cx.custody.index.with_fingerprint(Fingerprint::of(id)).any(|(_, it)| it.is_own());
    foresight.messages.iter().rev().any(is_held)
}

#[derive(Clone, Copy)]
enum Receipt {
    Held(Key),
    /// By its keeper, as this node's disk is full.
    Shown((Mailbox, BundleId)),
}

impl Foreseen {
    pub fn add<D>(&mut self, cx: &mut Context<D>, sender: Sender, since: Instant, mut foresight: Foresight) {
        if foresight.messages.len() > Foresight::MOST_MESSAGES
            || foresight.receipts.len() > Foresight::MOST_RECEIPTS
        {
            return cx.tally.drop("bad_submission");
        }
        let row = (sender, foresight.to);
        if let Some((last, attached)) = self.by_sender.remove(&row) {
            self.bytes -= bytes_of(&last);
            if attached == cx.custody.clock.uptime(since) && foresight.messages.starts_with(&last.messages) {
                let room = Foresight::MOST_RECEIPTS - foresight.receipts.len();
                foresight.receipts.extend(last.receipts.into_iter().take(room));
            }
        }
        self.tidy(cx);
        let has_room = self.bytes + bytes_of(&foresight) <= MOST_BYTES
            && self.of(sender, sender).nth(MOST_OF_A_SENDER - 1).is_none();
        if has_room && is_wanted(cx, &foresight) {
            self.bytes += bytes_of(&foresight);
            self.by_sender.insert(row, (foresight, cx.custody.clock.uptime(since)));
        }
    }

    /// One who has some here can replace those.
    pub fn has_room_for(&self, sender: Sender) -> bool {
        self.bytes < MOST_BYTES / 100 * 99 || self.of(sender, sender).next().is_some()
    }

    /// Each new one pays for a look at two others in turn, so at most half are for messages that have gone.
    fn tidy<D>(&mut self, cx: &Context<D>) {
        for _ in 0..2 {
            let later = self.tidied.and_then(|row| self.by_sender.range((Excluded(row), Unbounded)).next());
            let Some((&row, (foresight, _))) = later.or(self.by_sender.first_key_value()) else { return };
            self.tidied = Some(row);
            if !is_wanted(cx, foresight) {
                self.bytes -= bytes_of(foresight);
                self.by_sender.remove(&row);
            }
        }
    }

    fn of(&self, first: Sender, last: Sender) -> impl Iterator<Item = (Sender, &(Foresight, Duration))> {
        let [low, high] = [0, u32::MAX].map(|end| Mailbox { home: NodeId(end), hint: end as u16 });
        self.by_sender.range((first, low)..=(last, high)).map(|(&(sender, _), it)| (sender, it))
    }

    /// Looks at the receipts that have come since the last turn.
    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>, sessions: &mut Sessions) {
        let held = std::mem::take(&mut cx.custody.watched.receipts).into_iter().map(Receipt::Held);
        for receipt in
            held.chain(std::mem::take(&mut cx.changes.shown_receipts).into_iter().map(Receipt::Shown))
        {
            for covered @ (sender, id, attached) in self.covered_by(cx, receipt) {
                // An app that is attached speaks for itself, unless it has come since and not claimed the message.
                let session = cx.directory.get(sender).and_then(|known| sessions.get_mut(known.app?));
                let is_claimed = session.is_some_and(|it| {
                    let mut copies = cx.custody.index.with_fingerprint(Fingerprint::of(id));
                    cx.custody.clock.uptime(it.since) == attached
                        || copies.any(|(key, _)| it.resubmitted.contains(&key))
                });
                if !is_claimed {
                    release(cx, covered);
                }
            }
            self.tidy(cx);
        }
    }

    fn covered_by<D: Disk>(&self, cx: &mut Context<D>, receipt: Receipt) -> BTreeSet<Covered> {
        let (mut covered, mut print) = (BTreeSet::new(), None);
        let (to, fingerprint) = match receipt {
            Receipt::Held(key) if let Some(Entry { to, fingerprint, .. }) = cx.custody.index.get(key) => {
                (to, fingerprint)
            }
            Receipt::Held(_) => return covered,
            Receipt::Shown((to, id)) => (to, Fingerprint::of(id)),
        };
        let [first, last] = [u8::MIN, u8::MAX].map(|fill| {
            Sender(std::array::from_fn(|place| *to.hint.to_le_bytes().get(place).unwrap_or(&fill)))
        });
        if matches!(receipt, Receipt::Held(_))
            && self.of(first, last).next().is_none()
            && !cx.directory.is_attended(to)
        {
            cx.changes.unread_receipts.push(to);
        }
        for (sender, (foresight, attached)) in self.of(first, last) {
            for (foreseen, places) in &foresight.receipts {
                if foreseen.0.starts_with(&fingerprint.0.to_be_bytes()) {
                    print = print.or_else(|| match receipt {
                        Receipt::Held(key) => {
                            Some(ReceiptPrint::of(cx.custody.read(key).ok()?.bundle.envelope.id()))
                        }
                        Receipt::Shown((_, id)) => Some(ReceiptPrint::of(id)),
                    });
                    let messages = foresight.messages.get(places.start.into()..places.end.into());
                    let messages = messages.filter(|_| print == Some(*foreseen)).unwrap_or_default();
                    covered.extend(messages.iter().map(|&id| (sender, id, *attached)));
                }
            }
        }
        covered
    }
}
