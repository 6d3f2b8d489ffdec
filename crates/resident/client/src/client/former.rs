//! Messages that were written under version 4 or earlier, which nodes and outboxes may still hold.
//!
//! Such a message was known by its envelope. After a restore it was sealed anew at another [`Place`], and then named its
//! first envelope's print. A draft that two lives might send had a *salt*, or a *branch* that followed from its id.

use super::Client;
use super::open::Opened;
use super::show::Message;
use crate::log::{Come, Entry};
use crate::seal::{Print, Secret};
use crate::state::{Conversation, Naming, Outgoing, Start, Table};
use crate::wire::{self, Fingerprint, Form, Former, Place};
use crate::{Discard, Error, Event, MessageId, RecordKey, Storage};

/// In a branch's first byte. The rest is the same however one draft was sealed.
const HAS_WAITED: u8 = 0x80;

impl Entry {
    pub(crate) fn at(Place { series, number, print }: Place) -> Self {
        let ((mark, name), restored_at) = (Place::naming(series, number), (series != 0).then_some(1));
        let come = Come {
            parent: Some(mark.minus(1)),
            digest: print,
            restored_at,
            is_former: true,
            ..Come::default()
        };
        Self { number, mark, name: Some(name), come, is_copy: false, settled: 0, expiry: None }
    }

    /// For a message that has come at another place. So has all before it that was unsettled.
    pub(crate) fn left_at(place: Place) -> Self {
        Self { is_copy: true, settled: place.number - 1, ..Self::at(place) }
    }
}

/// Only a salt is long enough to hide a body from a thief who tests guesses.
fn fingerprint(name: &[u8], packed: &[u8]) -> Fingerprint {
    Print::pair(blake3::Hasher::new().update(name).update(packed).finalize())
}

impl<S: Storage> Client<S> {
    /// It is the same in every copy of the app.
    pub(super) fn tag_of<const N: usize>(&self, purpose: &[u8], draft: MessageId) -> [u8; N] {
        let secret = Secret::seeded(b"harbor salts of messages, form 1", self.identity.signing.as_bytes());
        secret.tag(purpose, &draft.0.to_le_bytes())
    }

    /// An old draft has none stored, and each copy of its folder must give it the same.
    pub(super) fn naming_of(&self, message: &Outgoing) -> Naming {
        message.naming.unwrap_or_else(|| Start::new(self.tag_of(b"naming", message.id)).name_draft(0))
    }

    pub(super) fn former_names(&self, message: &Outgoing) -> Option<Former> {
        let prints = message.sealed.and_then(|sealed| sealed.former_prints);
        (message.naming.is_none() || prints.is_some())
            .then(|| Former { salt: wire::long_salt(self.tag_of(b"salt", message.id)), prints })
    }

    /// For an old message in an envelope of today.
    pub(super) fn add_former_names(
        &self,
        conversation: &Conversation,
        message: &mut Message,
        Former { salt, prints }: Former,
        packed: &[u8],
    ) -> Result<(), Error> {
        message.fingerprints.push(fingerprint(&salt, packed));
        if let Some([original, last]) = prints {
            message.fingerprints[0] = fingerprint(&original.0, &[]);
            (message.entry.come.digest, message.entry.come.is_former) = (last, true);
            message.entry.is_copy = self.has_print(conversation, original)?;
        }
        Ok(())
    }

    /// `rest` follows the first four extras, and is left as the body.
    pub(super) fn read_former(
        &self,
        conversation: &Conversation,
        opened: &Opened,
        number: u32,
        rest: &mut &[u8],
    ) -> Result<Message, super::receive::Stop> {
        let (Opened { header, print, .. }, series, inbox) =
            (opened, opened.expected.series, &conversation.inbox);
        let replaces = if let Form::Introduction { replaces, .. } = header.form { replaces } else { None };
        let salt = (header.extras & wire::Extras::ASIDE != 0).then(|| wire::take_salt(rest)).transpose()?;
        let left = replaces.and(salt).map_or(Ok::<_, Discard>(Vec::new()), |_| Place::take_all(rest))?;
        let (place, original) = (Place { series, number, print: *print }, replaces.unwrap_or(*print));

        let mut entry = Entry::at(place);
        let is_left = inbox.former_series.last() > Some(&series);
        let may_have_come = replaces.is_some() || is_left || inbox.log.has(number, entry.mark);
        entry.is_copy = may_have_come && self.has_print(conversation, original)?;
        let mut fingerprints = vec![fingerprint(&original.0, &[])];
        fingerprints.extend(salt.flatten().map(|salt| fingerprint(&salt, rest)));
        if let Some([first, second, third]) = header.former_branch {
            let draft = ([first & !HAS_WAITED, second, third], rest.len() as u32);
            for stand in left.iter().chain([&place]).map(|it| (it.series, it.number)) {
                entry.is_copy |= self.has_draft_come(conversation.handle, stand, draft)?;
                fingerprints.push(fingerprint(&wire::encode(&(stand, draft)), &[]));
            }
        }
        entry.is_copy |= self.has_fingerprint(conversation, number, &fingerprints)?;
        if entry.is_copy && is_left {
            entry = Entry::left_at(place);
        } else if !entry.is_copy && inbox.log.has(number, entry.mark) {
            if opened.key.ratchet().is_none() && self.has_lost_prints(conversation)? {
                return Err(Discard::Stale.into());
            }
            // Its sender went back in time unawares, and has used the number twice.
            entry = Entry::at(Place { series: !series, ..place });
            (entry.come.parent, entry.come.restored_at) = (None, None);
        }
        Ok(Message { entry, fingerprints, left: left.into_iter().map(Entry::left_at).collect() })
    }

    /// Version 4 showed a pending line for mail that did not open.
    pub(super) fn withdraw_locked_lines(&mut self, keys: &[RecordKey]) -> Result<(), Error> {
        for row in Table::Locked.rows(keys) {
            if let (pos, Some(_)) = self.records.get::<(u64, Option<u64>)>(Table::Locked, row)? {
                let from = self.book.read(&self.records, row as u32, |known| known.contact.card.key)?;
                self.events.staged.extend([Event::Vacant { from, positions: pos..pos + 1 }, Event::Unopened]);
            }
            self.records.remove(Table::Locked, row);
        }
        Ok(())
    }
}
