//! Carrying on when either app has gone back in time. No message changes its number, its mark or its place for that.

use std::time::Duration;

use harbor_bundle::{Class, Instant};

use super::Client;
use crate::clock::Faith;
use crate::state::{Conversation, Sealing, Table};
use crate::{Error, Event, Storage, Trust};

impl<S: Storage> Client<S> {
    /// Call once after `open` if the storage came from a backup. Without this call the apps still
    /// recover, but what is written to this one may open only once receipts have been overdue for a while.
    pub fn restored_from_backup(&mut self, now: Instant) -> Result<(), Error> {
        self.withhold_waiting_calls(|_| true)?;
        self.moved_in(now, Duration::MAX)
    }

    /// The same, if the other copy stopped as it made the backup. Its waiting calls go on from here, unless
    /// they and the backup are so old that it has more likely been opened before.
    pub fn moved_in(&mut self, now: Instant, backups_age: Duration) -> Result<(), Error> {
        self.withhold_old_calls(now, backups_age)?;
        self.profile.is_displaced = false;
        // What a gateway confirmed was another device's clock.
        self.clock.iter_mut().for_each(|clock| clock.faith = Faith::Unchecked);
        self.withhold_waiting()?;
        self.withhold_about_calls()?;
        self.start_afresh(now)
    }

    pub(super) fn was_restored(&self) -> bool {
        self.restore != 0
    }

    /// It is never zero.
    pub(super) fn name_a_restore(&mut self) -> u64 {
        u64::from_le_bytes(self.random.draw().tag(b"restore", &[])) >> 8 | 1
    }

    /// Makes up for whatever another copy of this app may have done.
    pub(super) fn start_afresh(&mut self, now: Instant) -> Result<(), Error> {
        self.profile.note_is_doubtful = true;
        self.records.put_profile(&self.profile);
        self.restore = self.name_a_restore();
        self.records.put_restore(self.restore);
        self.starts = Default::default();
        for handle in self.book.handles() {
            self.with(handle, |client, conversation| {
                client.drop_keys(conversation);
                if conversation.contact.trust == Trust::Blocked {
                    client.doubt_block(handle)?;
                }
                conversation.inbox.is_of_this_life = false;
                let sending = &mut conversation.sending;
                (sending.restore, sending.restored_at) = (Some(client.restore), Some(sending.count + 1));
                sending.doubts_handle = true;
                // A desk's thousands of strangers would flood the radios. They find out when they write.
                if matches!(conversation.contact.trust, Trust::Accepted | Trust::Verified) {
                    sending.review_at = Some(now);
                }
                Ok(())
            })?;
        }
        self.start_calls_afresh(now)
    }

    /// One of the two has gone back in time, so we rely on nothing that the other was told.
    fn drop_keys(&mut self, conversation: &mut Conversation) {
        self.events.push(Event::Restored { contact: conversation.contact.card.key });
        (conversation.they_know_our_handle, conversation.told_at) = (false, None);
        let sending = &mut conversation.sending;
        (sending.ratchet, sending.offer) = (None, None);
        (sending.is_confirmed, sending.offered_at_count) = (false, sending.count);
    }

    /// They have gone back in time, and may lack the key or the handle of what is on its way.
    pub(super) fn make_up_for_their_restore(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
    ) -> Result<(), Error> {
        self.drop_keys(conversation);
        let sending = &mut conversation.sending;
        sending.they_forgot = true;
        sending.review_at = sending.restore.map(|_| now).or(sending.review_at);
        self.seal_again(now, conversation, Sealing::Introduced)
    }

    /// Gives another envelope to each unsettled message whose own is less than `enough`.
    pub(super) fn seal_again(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
        enough: Sealing,
    ) -> Result<(), Error> {
        let unsettled = self.outbox.all_of(conversation.handle);
        let wanting =
            Vec::from_iter(unsettled.filter(|(_, it, sealed)| !it.is_expired && sealed.sealing < enough));
        wanting.into_iter().try_for_each(|(serial, message, _)| self.seal(now, conversation, serial, message))
    }

    /// Whoever writes is told of the restore, even if the message did not open, as the backup may lack its
    /// key. True if an offer has become due.
    pub(super) fn hear_after_restore(now: Instant, conversation: &mut Conversation) -> bool {
        let sending = &mut conversation.sending;
        let is_untold = sending.restore.is_some() && sending.offer.is_none();
        let is_due = is_untold && conversation.contact.trust != Trust::Blocked;
        if is_due {
            sending.review_at = Some(now);
        }
        is_due
    }

    /// What was waiting may have been sent or cancelled since the backup, so the resident must decide.
    /// Nor can a file be sent that the backup has left out, though a node that has it goes on with it.
    fn withhold_waiting(&mut self) -> Result<(), Error> {
        for serial in Vec::from_iter(self.outbox.replaced_drafts()) {
            self.outbox.remove(&mut self.records, serial);
        }
        let mut unsaved = Vec::new();
        for (serial, message) in self.outbox.unexpired(Instant::ZERO) {
            if !message.is_accepted || self.records.find::<Class>(Table::Body, serial)?.is_none() {
                self.outbox.remove(&mut self.records, serial);
                self.events.push(Event::Withheld { id: message.id });
                unsaved.extend(
                    message.sealed.filter(|_| !message.is_accepted).map(|it| (message.handle, it.number)),
                );
            }
        }
        // The last numbers are given out again, or the recipient would await a message that may never have left.
        unsaved.into_iter().rev().try_for_each(|(handle, number)| {
            self.with(handle, |_, Conversation { sending, .. }| {
                sending.count -= u32::from(sending.count == number);
                Ok(())
            })
        })
    }
}
