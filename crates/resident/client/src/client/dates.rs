//! The whole date of a message whose own may have come round.
//!
//! A second envelope would cost the message its forward secrecy, so a note goes beside it. Either may come first. The
//! note changes only how old the message is said to be.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Instant, Kind};

use super::Client;
use super::receive::Stop;
use crate::log::Entry;
use crate::state::{Conversation, Outgoing, Table};
use crate::wire::{Dating, Handshake, Written};
use crate::{Discard, Error, Event, Storage, Trust};

/// Of one contact. Past this the oldest is forgotten.
const MOST_AWAITED: usize = 256;

impl<S: Storage> Client<S> {
    pub(super) fn post_dates(&mut self, now: Instant) -> Result<(), Error> {
        let mut by_handle = BTreeMap::<u32, Vec<Dating>>::new();
        for (_, message) in self.outbox.unexpired(now) {
            if let Some(dating) = self.dating_of(now, &message) {
                by_handle.entry(message.handle).or_default().push(dating);
            }
        }
        for (handle, datings) in by_handle {
            let loan = self.book.lend(&self.records, handle)?;
            let conversation = &loan.conversation;
            let to = conversation.their_handle.filter(|_| !conversation.wears_alias());
            // A handshake needs both identities.
            if !conversation.contact.card.key.is_stand_in() {
                for some in datings.chunks(Dating::MOST) {
                    self.post_handshake(Kind::Receipt, conversation, to, &Handshake::Dates(some.to_vec()));
                }
            }
            self.book.take_back(loan, false);
        }
        Ok(())
    }

    fn dating_of(&self, now: Instant, message: &Outgoing) -> Option<Dating> {
        let (sealed, unix, counted) = (message.sealed?, self.true_time(now)?, now - message.sent);
        let mut age = self.since_writing(now, message);
        if message.is_accepted {
            // The device's clock alone may only have been put right.
            age = age.min(counted + message.by_clocks?.guessed(&self.readings(now)));
        }
        (age >= Written::SURE_SPAN && age > counted + Written::SLOT).then(|| Dating {
            number: sealed.number,
            mark: self.naming_of(message).mark,
            // Rounded, so that each attachment makes the same bundle.
            second: (unix - Instant::ZERO)
                .saturating_sub(age)
                .as_secs()
                .next_multiple_of(Written::SLOT.as_secs()),
        })
    }

    pub(super) fn receive_dates(
        &mut self,
        now: Instant,
        conversation: &Conversation,
        datings: Vec<Dating>,
    ) -> Result<(), Stop> {
        if conversation.contact.trust == Trust::Blocked {
            return Err(Discard::Blocked.into());
        }
        let (from, mut awaited) = (conversation.contact.card.key, self.awaited_dates(conversation.handle)?);
        for dating in datings {
            if let Some(pos) = conversation.inbox.log.pos_of(dating.number, dating.mark) {
                self.events.push(Event::Older { from, pos, age: self.age_by(now, &dating) });
            } else if !awaited.contains(&dating) {
                awaited.push(dating);
                let latest = &awaited[awaited.len().saturating_sub(MOST_AWAITED)..];
                self.records.put(Table::Dates, conversation.handle.into(), &latest);
            }
        }
        Ok(())
    }

    /// Zero, unless a note has come before the message.
    pub(super) fn noted_age(&self, now: Instant, handle: u32, entry: &Entry) -> Result<Duration, Error> {
        let awaited = self.awaited_dates(handle)?;
        let dating = awaited.iter().rfind(|it| (it.number, it.mark) == (entry.number, entry.mark));
        Ok(dating.map_or(Duration::ZERO, |dating| self.age_by(now, dating)))
    }

    fn age_by(&self, now: Instant, dating: &Dating) -> Duration {
        Written::Whole(dating.second).age(self.true_time(now), Duration::ZERO)
    }

    fn awaited_dates(&self, handle: u32) -> Result<Vec<Dating>, Error> {
        self.records.get_or_default(Table::Dates, handle.into())
    }
}
