//! Beginning and forgetting series, and knowing one message in two of them.

use harbor_bundle::{Instant, Lifetime};

use super::Client;
use crate::seal::Print;
use crate::state::{Conversation, Prints, Table};
use crate::{Error, Lateness, Storage};

/// A series' id is the second at which it began, above this many random bits.
const RANDOM_BITS: u32 = 24;
/// A clock may read any year, and must leave room for the ids after it.
const LATEST_SECOND: u64 = 1 << 38;
/// So many are kept however old they are, as time on a node that is down doesn't age a message.
const LEAST_KEPT: usize = 16;
/// Within the longest lifetime. Each series that is kept makes a forgery cost more decryptions.
const MOST_BEGUN: usize = 255;
/// More than a backup can hold, with a megabyte for a conversation that has had so many.
const MOST_EARLIER_PRINTS: usize = 1 << 18;

impl<S: Storage> Client<S> {
    /// The id of a new series of ours. The clock ranks it above those of a forgotten life, if it is right. Chance
    /// keeps it apart from them even if it is not, or the same words would make the same envelope.
    pub(super) fn fresh_series(&mut self, now: Instant, above: u64) -> u64 {
        let second = (self.fresh_stamp_ms(now, 0) / 1000).min(LATEST_SECOND);
        let second = second.max((above >> RANDOM_BITS) + 1).min(u64::MAX >> RANDOM_BITS);
        let random = u32::from_le_bytes(self.random.draw().tag(b"series", &[]));
        second << RANDOM_BITS | u64::from(random >> (u32::BITS - RANDOM_BITS))
    }

    /// The index of a series of theirs, which is begun if need be. None is forgotten while a message of it may be
    /// on its way, so there may be no room.
    pub(super) fn find_or_begin_series(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
        id: u64,
    ) -> Result<Option<usize>, Error> {
        let (row, inbox) = (conversation.handle.into(), &mut conversation.inbox);
        if inbox.index_of(id).is_some() || !inbox.can_begin(id) {
            return Ok(inbox.index_of(id));
        }
        let mut begun: Vec<Instant> = self.records.get_or_default(Table::SeriesBegun, row)?;
        begun.retain(|&at| now - at <= Lifetime::LONGEST.duration());
        if begun.len() >= MOST_BEGUN {
            return Ok(None);
        }
        begun.push(now);
        self.records.put(Table::SeriesBegun, row, &begun);
        for mut dropped in inbox.begin(id, LEAST_KEPT.max(begun.len() + 1)) {
            self.tell_of_gaps(conversation.contact.card.key, dropped.relabel(|_| Lateness::Ended));
        }
        Ok(inbox.index_of(id))
    }

    /// Whether an envelope with this print has come, or one that replaces it.
    pub(super) fn has_come(&self, conversation: &Conversation, print: Print) -> Result<bool, Error> {
        Ok(conversation.inbox.prints.has(print) || self.earlier_prints(conversation)?.has(print))
    }

    /// If so, [`Self::has_come`] may be false of a message that has.
    pub(super) fn has_lost_prints(&self, conversation: &Conversation) -> Result<bool, Error> {
        self.records.get_or_default(Table::LostPrints, conversation.handle.into())
    }

    /// Moves old prints out of the conversation's record, which each message rewrites. Only a restore needs them.
    pub(super) fn file_prints(&mut self, conversation: &mut Conversation) -> Result<(), Error> {
        if let Some(older) = conversation.inbox.take_older_prints() {
            let mut earlier = self.earlier_prints(conversation)?;
            earlier.append(&older);
            if !earlier.keep_latest(MOST_EARLIER_PRINTS).is_empty() {
                self.records.put(Table::LostPrints, conversation.handle.into(), &true);
            }
            self.records.put(Table::EarlierPrints, conversation.handle.into(), &earlier);
        }
        Ok(())
    }

    fn earlier_prints(&self, conversation: &Conversation) -> Result<Prints, Error> {
        self.records.get_or_default(Table::EarlierPrints, conversation.handle.into())
    }
}
