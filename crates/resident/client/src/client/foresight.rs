//! Telling the node which receipts to expect, so that it repeats nothing that has arrived while the app is closed.
//!
//! It gets only a hash of each. One that was not foreseen costs some needless repair, and no more.

use std::collections::BTreeSet;

use harbor_bundle::app::{Foresight, ReceiptPrint, ToNode};
use harbor_bundle::{BundleId, Class, Kind};

use super::Client;
use super::receipts::Receipt;
use crate::state::{Conversation, Outgoing, Sealed};
use crate::wire::{Extras, Run};
use crate::{Error, Stats, Storage};

/// A new contact's receipt gives their handle, which counts their conversations.
const LIKELY_HANDLES: u32 = 32;
/// The gaps after which a receipt is foreseen.
const MOST_GAPS: usize = 3;
/// The conversations whose last foresight is remembered.
const MOST_TOLD: usize = 8;

/// What the node has been told of one conversation on this attachment. It keeps that if more messages only follow.
#[derive(Clone, Copy, PartialEq)]
pub struct Told {
    handle: u32,
    /// The first and the last of the messages, and their count.
    messages: ([BundleId; 2], usize),
    /// Which news their receipts may have.
    news: [bool; 2],
}

impl Told {
    fn of(conversation: &Conversation, messages: &[BundleId]) -> Option<Self> {
        let news = [conversation.seen_at.is_some(), conversation.their_handle.is_none()];
        let messages = ([*messages.first()?, *messages.last()?], messages.len());
        Some(Self { handle: conversation.handle, messages, news })
    }
}

impl<S: Storage> Client<S> {
    pub(super) fn foresee_receipts(&mut self) -> Result<(), Error> {
        for handle in std::mem::take(&mut self.outbox.unforeseen) {
            if self.link.is_attached() {
                let loan = self.book.lend(&self.records, handle)?;
                let last = self.link.repeats.told.extract_if(.., |it| it.handle == handle).next();
                let foresight = self.foresight(&loan.conversation, last);
                if let Ok(Some(Foresight { messages, .. })) = &foresight {
                    let told = &mut self.link.repeats.told;
                    told.extend(Told::of(&loan.conversation, messages));
                    told.drain(..told.len().saturating_sub(MOST_TOLD));
                }
                self.book.take_back(loan, false);
                foresight?.into_iter().for_each(|it| self.tell_node(ToNode::Foresee(it)));
            }
        }
        Ok(())
    }

    fn foresight(&self, conversation: &Conversation, told: Option<Told>) -> Result<Option<Foresight>, Error> {
        let (handle, count) = (conversation.handle, conversation.sending.count);
        let latest = self.outbox.all_of(handle).rev().take(Foresight::MOST_MESSAGES);
        let mut unsettled = Vec::from_iter(latest.map(|(_, message, sealed)| (message, sealed)));
        unsettled.reverse();
        if unsettled.is_empty() {
            return Ok(None);
        }
        let messages = Vec::from_iter(unsettled.iter().map(|(_, sealed)| sealed.bundle));
        // Sealing the receipts is most of what a text costs an app, so those that the node has are left out.
        let told_up_to = told
            .filter(|told| {
                messages.get(..told.messages.1).and_then(|it| Told::of(conversation, it)) == Some(*told)
            })
            .map_or(0, |told| unsettled[told.messages.1 - 1].1.number);
        let with_digests = |numbers: BTreeSet<u32>| -> Result<Vec<_>, Error> {
            let digest = |number| Ok(self.records.digest_up_to(handle, number)?.map(|it| (number, it)));
            numbers.into_iter().filter_map(|number| digest(number).transpose()).collect()
        };
        // A run ends with a message that is unsettled, or with the settled ones that follow it.
        let ends = unsettled.iter().flat_map(|(_, sealed)| [sealed.number - 1, sealed.number]).skip(1);
        let (gaps, ends) = (
            with_digests(likely_gaps(&unsettled))?,
            with_digests(ends.chain([count]).filter(|&end| end > told_up_to).collect())?,
        );
        let place_after = |number| unsettled.partition_point(|(_, sealed)| sealed.number <= number);
        let (to, key, mut receipts) = (self.card().mailbox(), conversation.their_lasting_key(), Vec::new());
        let news = Vec::from_iter(
            likely_news(conversation).map(|it| (it.flags(), it.encode(&mut Stats::default()))),
        );
        for &(last, after) in ends.iter().rev() {
            for &(gap, before) in gaps.iter().filter(|(gap, _)| *gap < last) {
                let (run, places) = (
                    Run { first: gap + 1, last, digest: before ^ after },
                    place_after(gap)..place_after(last),
                );
                let covered = unsettled[places.clone()].iter().map(|(message, _)| message);
                // Any of them may be the last to come, and an emergency may come as a text.
                let kinds = covered.flat_map(|it| {
                    let urgent = (it.class == Class::Emergency).then_some(Kind::UrgentReceipt);
                    urgent.into_iter().chain([Kind::Receipt]).map(|kind| (kind, it.lifetime))
                });
                for (kind, lifetime) in BTreeSet::from_iter(kinds) {
                    let receipt = Receipt { to, handle, kind, lifetime, run };
                    for (extras, plain) in news.iter().take(Foresight::MOST_RECEIPTS - receipts.len()) {
                        let print = ReceiptPrint::of(receipt.seal(&key, *extras, plain).id());
                        receipts.push((print, places.start as u8..places.end as u8));
                    }
                }
            }
        }
        Ok(Some(Foresight { to: conversation.contact.card.mailbox(), messages, receipts }))
    }
}

/// The numbers after which a run may begin for long: the start, and each message that has expired or is slower than the next.
fn likely_gaps(unsettled: &[(Outgoing, Sealed)]) -> BTreeSet<u32> {
    let gaps = unsettled.array_windows().rev().filter_map(|[(message, sealed), (next, next_sealed)]| {
        let is_overtaken = message.class == Class::Bulk
            || next.class == Class::Emergency
            || sealed.number + 1 < next_sealed.number;
        (message.is_expired || is_overtaken).then_some(sealed.number)
    });
    gaps.take(MOST_GAPS).chain([0]).collect()
}

/// What their receipt may say besides: nothing, that they are home again, or their handle.
fn likely_news(conversation: &Conversation) -> impl Iterator<Item = Extras> {
    let home = conversation
        .seen_at
        .map(|_| Extras { at: Some(conversation.contact.card.home), ..Extras::default() });
    let handles = (0..LIKELY_HANDLES).filter(|_| conversation.their_handle.is_none());
    let handles = handles.map(|handle| Extras { handle: Some(handle), ..Extras::default() });
    [Extras::default()].into_iter().chain(home).chain(handles)
}
