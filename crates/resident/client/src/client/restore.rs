//! Carrying on from a backup, with no knowledge of what the app did after it was made.

use harbor_bundle::{Class, Instant};

use super::Client;
use crate::clock::Faith;
use crate::state::{Conversation, Series, Table};
use crate::{Error, Event, Storage, Trust};

impl<S: Storage> Client<S> {
    /// Call once after `open` if the storage came from a backup. Without this call the apps still
    /// recover, but only once receipts have been overdue for a while.
    pub fn restored_from_backup(&mut self, now: Instant) -> Result<(), Error> {
        self.profile.is_displaced = false;
        // What a gateway confirmed was another device's clock.
        self.clock.iter_mut().for_each(|clock| clock.faith = Faith::Unchecked);
        self.withhold_waiting()?;
        self.withhold_about_calls()?;
        self.start_afresh(now)
    }

    /// Makes up for whatever another copy of this app may have done.
    pub(super) fn start_afresh(&mut self, now: Instant) -> Result<(), Error> {
        self.profile.note_is_doubtful = true;
        self.records.put_profile(&self.profile);
        self.first_series = self.fresh_series(now, self.first_series);
        self.records.put_first_series(self.first_series);
        self.records.put_kept_handles(self.book.handles().end);
        for handle in self.book.handles() {
            self.with(handle, |client, conversation| {
                client.restart_series(now, conversation)?;
                conversation.sending.restored_ms = Some(conversation.sending.series);
                // A desk's thousands of strangers would flood the radios. They find out when they write.
                if matches!(conversation.contact.trust, Trust::Accepted | Trust::Verified) {
                    conversation.sending.review_at = Some(now);
                }
                Ok(())
            })?;
        }
        self.start_calls_afresh(now)
    }

    /// For a restore that is noticed only on attaching. The latest conversations may have begun since, under handles
    /// that the forgotten life gave to others.
    pub(super) fn doubt_unanswered_handles(&mut self) -> Result<(), Error> {
        let mut kept = self.book.handles().end;
        while kept > 0 && self.book.read(&self.records, kept - 1, |known| known.their_handle.is_none())? {
            kept -= 1;
        }
        self.records.put_kept_handles(kept);
        Ok(())
    }

    /// Says which gaps are in series that their sender has left. They still turn missing only at their expiry, as
    /// the first envelopes may yet come.
    pub(super) fn tell_of_superseded_gaps(&mut self, conversation: &Conversation) {
        let (from, latest) = (conversation.contact.card.key, conversation.inbox.latest_in_use());
        let gaps = conversation.inbox.series[..latest].iter().flat_map(Series::pending);
        self.events.staged.extend(gaps.map(|positions| Event::Superseded { from, positions }));
    }

    /// Whoever writes is told of the restore, even if the message did not open, as the backup may lack its
    /// key. True if an offer has become due.
    pub(super) fn hear_after_restore(now: Instant, conversation: &mut Conversation) -> bool {
        let sending = &mut conversation.sending;
        let is_untold = sending.restored_ms.is_some() && sending.offer.is_none();
        let is_due = is_untold && conversation.contact.trust != Trust::Blocked;
        if is_due {
            sending.review_at = Some(now);
        }
        is_due
    }

    /// What was waiting may have been sent or cancelled since the backup, so the resident must decide.
    /// Nor can a file be sent that the backup has left out, though a node that has it goes on with it.
    fn withhold_waiting(&mut self) -> Result<(), Error> {
        for (serial, message) in self.outbox.unexpired(Instant::ZERO) {
            if !message.is_accepted || self.records.find::<Class>(Table::Body, serial)?.is_none() {
                self.outbox.remove(&mut self.records, serial);
                self.events.push(Event::Withheld { id: message.id });
            }
        }
        Ok(())
    }
}
