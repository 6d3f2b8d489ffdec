//! Knowing that a message has come, however long ago.

use super::Client;
use crate::seal::Print;
use crate::state::{Conversation, Prints, Table};
use crate::wire::Fingerprint;
use crate::{Error, Storage};

/// More than a backup can hold, with two megabytes for a conversation that has had so many.
pub const MOST_FINGERPRINTS: u32 = 1 << 18;

impl<S: Storage> Client<S> {
    /// Whether a message has come that has any of these.
    pub(super) fn has_fingerprint(
        &self,
        conversation: &Conversation,
        number: u32,
        fingerprints: &[Fingerprint],
    ) -> Result<bool, Error> {
        let (inbox, has_any) =
            (&conversation.inbox, |all: &Prints| fingerprints.iter().any(|it| all.has_fingerprint(it)));
        let may_be_old = !inbox.prints.is_complete() && number <= inbox.log.top();
        Ok(has_any(&inbox.prints) || may_be_old && has_any(&self.earlier_prints(conversation)?))
    }

    /// Version 4 kept one print of each envelope.
    pub(super) fn has_print(&self, conversation: &Conversation, print: Print) -> Result<bool, Error> {
        Ok(conversation.inbox.prints.has(print) || self.earlier_prints(conversation)?.has(print))
    }

    pub(super) fn has_lost_prints(&self, conversation: &Conversation) -> Result<bool, Error> {
        self.records.get_or_default(Table::LostPrints, conversation.handle.into())
    }

    /// Old ones move out of the conversation's record, which each message rewrites.
    pub(super) fn remember(
        &mut self,
        conversation: &mut Conversation,
        fingerprints: &[Fingerprint],
    ) -> Result<(), Error> {
        fingerprints.as_flattened().iter().for_each(|&print| conversation.inbox.prints.remember(print));
        if let Some(older) = conversation.inbox.take_older_prints() {
            let mut earlier = self.earlier_prints(conversation)?;
            earlier.append(&older);
            if !earlier.keep_latest(2 * MOST_FINGERPRINTS as usize).is_empty() {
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
