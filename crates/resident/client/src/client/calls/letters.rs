//! Letters: envelopes about calls that must arrive, and so are submitted until they are acknowledged.
//!
//! Each is harmless to repeat, so none has a number. An acknowledgement is a keyed hash of the letter, or from a gateway a secret that was in it.

use std::time::Duration;

use harbor_bundle::app::{Submit, ToNode};
use harbor_bundle::{BundleId, Envelope, Instant, Kind, Mailbox};
use harbor_region::NodeId;

use super::{Arrived, Client, Stop};
use crate::seal::Secret;
use crate::state::{Letter, Table};
use crate::wire::{CallHeader, Remark};
use crate::{CallEvent, Discard, Error, MessageId, Purpose, Storage};

const FRESH: Duration = Duration::from_secs(3600);

fn proof_of(secret: &Secret, envelope: &Envelope) -> [u8; 16] {
    secret.tag(b"acknowledgement", &envelope.sealed)
}

fn row_of([a, b, c, d, e, f, g, ..]: [u8; 16]) -> u64 {
    u64::from_be_bytes([0, a, b, c, d, e, f, g])
}

impl<S: Storage> Client<S> {
    /// Returns its row.
    pub(super) fn send_letter(
        &mut self,
        now: Instant,
        envelope: Envelope,
        secret: &Secret,
        label: Option<MessageId>,
    ) -> u64 {
        self.send_until(now, proof_of(secret, &envelope), envelope, label)
    }

    /// The same, for one whose acknowledgement has this proof.
    pub(super) fn send_until(
        &mut self,
        now: Instant,
        proof: [u8; 16],
        envelope: Envelope,
        label: Option<MessageId>,
    ) -> u64 {
        let sent = self.readings(now).counted;
        self.keep_letter(now, Letter { proof, envelope, sent, label, is_saved: false, has_left: false });
        row_of(proof)
    }

    fn keep_letter(&mut self, now: Instant, letter: Letter) {
        let row = row_of(letter.proof);
        if matches!(self.records.find::<Letter>(Table::Letter, row), Ok(None)) {
            self.records.put(Table::Letter, row, &letter);
            self.calls.letters.insert((letter.expiry(), row));
            self.submit_letter(now, row, letter);
        }
    }

    fn submit_letter(&mut self, now: Instant, row: u64, mut letter: Letter) {
        if self.calls.holds_replies && letter.label.is_some() && !letter.is_saved {
            return;
        }
        if letter.label.is_some() && self.link.is_attached() && !std::mem::replace(&mut letter.has_left, true)
        {
            self.records.put(Table::Letter, row, &letter);
        }
        let Letter { envelope, sent, is_saved, .. } = letter;
        self.calls.unsaved_letters.insert(envelope.id(), row);
        self.forget_release(envelope.id());
        let seen_at = self.caller_seen_at(now, envelope.to).ok().flatten();
        self.tell_node(ToNode::Submit(Submit {
            request: None,
            envelope,
            age: self.readings(now).counted - sent,
            again: is_saved,
            seen_at,
            train: None,
            reader: None,
        }));
    }

    /// The gateway of her latest word, if that is fresh. Her home may have yet to hear that she is there.
    fn caller_seen_at(&self, now: Instant, caller: Mailbox) -> Result<Option<NodeId>, Error> {
        let Some(latest) = self.words_from(caller)?.pop().filter(|it| now - it.sent < FRESH) else {
            return Ok(None);
        };
        Ok(self.sealing_of(&latest)?.and_then(|sealed| self.open_call(&sealed).ok()?.text.gateway))
    }

    /// With their rows.
    pub(super) fn letters(&self) -> Result<Vec<(u64, Letter)>, Error> {
        self.calls.letters.iter().map(|&(_, row)| Ok((row, self.records.get(Table::Letter, row)?))).collect()
    }

    pub(super) fn resubmit_letters(&mut self, now: Instant, rows: Vec<u64>) -> Result<(), Error> {
        for row in rows {
            if let Some(letter) = self.records.find(Table::Letter, row)? {
                self.submit_letter(now, row, letter);
            }
        }
        Ok(())
    }

    pub(super) fn save_letter(&mut self, now: Instant, bundle: BundleId) -> Result<(), Error> {
        if let Some(row) = self.calls.unsaved_letters.remove(&bundle)
            && let Some(letter @ Letter { is_saved: false, .. }) = self.records.find(Table::Letter, row)?
        {
            letter.label.into_iter().for_each(|label| self.tell(CallEvent::ReplySaved { label }));
            self.records.put(Table::Letter, row, &Letter { is_saved: true, ..letter });
            self.share_reply(now, row, Remark::Awaited)?;
        }
        Ok(())
    }

    /// A record that can't be read is reported when the letter is next submitted.
    pub(super) fn spare_letters(&mut self, missed: Duration) {
        let Some(counted) = self.clock.as_ref().map(|clock| clock.readings(clock.now()).counted) else {
            return;
        };
        for (expiry, row) in self.calls.letters.clone() {
            if let Ok(letter @ Letter { is_saved: false, .. }) = self.records.get(Table::Letter, row) {
                let missed = missed.min(counted - letter.sent);
                self.calls.letters.remove(&(expiry, row));
                self.calls.letters.insert((expiry + missed, row));
                self.records.put(Table::Letter, row, &Letter { sent: letter.sent + missed, ..letter });
            }
        }
    }

    /// Nodes let go of an expired letter by themselves.
    pub(super) fn expire_letters(&mut self, now: Instant) -> Result<(), Error> {
        let counted = self.readings(now).counted;
        while let Some(&(_, row)) = self.calls.letters.first().filter(|(expiry, _)| *expiry <= counted) {
            self.calls.letters.pop_first();
            let letter: Letter = self.records.get(Table::Letter, row)?;
            letter.label.into_iter().for_each(|label| self.tell(CallEvent::ReplyExpired { label }));
            if letter.may_be_known() {
                self.share_reply(now, row, Remark::Expired)?;
            }
            self.forget_letter(row);
        }
        if self.calls.letters.is_empty() {
            self.calls.unsaved_letters.clear();
        }
        Ok(())
    }

    pub(super) fn acknowledge(
        &mut self,
        Arrived { delivery, .. }: Arrived<'_>,
        to: Mailbox,
        secret: &Secret,
    ) {
        let kind = if delivery.urgent { Kind::UrgentReceipt } else { Kind::Receipt };
        let sealed = CallHeader::Acknowledgement(proof_of(secret, &delivery.envelope)).encode();
        self.stats.spend(Purpose::Receipt, sealed.len());
        self.post(Envelope { to, kind, lifetime: delivery.envelope.lifetime, sealed: sealed.into() }, None);
    }

    pub(super) fn receive_acknowledgement(&mut self, now: Instant, proof: [u8; 16]) -> Result<(), Stop> {
        let row = row_of(proof);
        let letter: Letter = self.records.find(Table::Letter, row)?.ok_or(Discard::Stale)?;
        // Hashes compare in constant time.
        if blake3::hash(&letter.proof) != blake3::hash(&proof) {
            return Err(Discard::Unopened.into());
        }
        if let Some(label) = letter.label {
            self.tell(CallEvent::ReplyDelivered { label });
        }
        self.share_reply(now, row, Remark::Confirmed)?;
        Ok(self.drop_letter(row)?)
    }

    fn forget_letter(&mut self, row: u64) {
        self.records.remove(Table::Letter, row);
        if self.calls.replies.remove(&row).is_some() {
            self.records.remove(Table::Reply, row);
        }
    }

    /// Nodes let go of it too, at the next attachment if not now.
    pub(super) fn drop_letter(&mut self, row: u64) -> Result<(), Error> {
        self.stop_submitting(row).map(|bundle| self.release(bundle))
    }

    pub(super) fn stop_submitting(&mut self, row: u64) -> Result<BundleId, Error> {
        let letter: Letter = self.records.get(Table::Letter, row)?;
        self.forget_letter(row);
        self.calls.letters.remove(&(letter.expiry(), row));
        self.calls.unsaved_letters.remove(&letter.envelope.id());
        Ok(letter.envelope.id())
    }
}
