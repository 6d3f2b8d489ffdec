//! What a restored app does about mail that it can't open.
//!
//! An envelope names its sender only by a handle, so an app can't answer someone who first wrote after its backup.
//! It therefore leaves a *roster* of its conversations with its node, sealed to itself, and gets it back on attaching, or by
//! mail if it is restored at another node. The roster also [tells of blocks](super::roster_blocks),
//! [of relatives](super::roster_family), and [of the messages that await a receipt](super::traces).

use std::time::Duration;

use harbor_bundle::app::{FORMER_PAGE, ToNode, list_header, list_page};
use harbor_bundle::{Instant, Kind, ResidentKey};
use serde::{Deserialize, Serialize};

use super::receive::{Incoming, Stop};
use super::roster_blocks::PastBlocks;
use super::roster_family::{RELATIVES_A_PIECE, Relative};
use super::{Client, trace_pieces};
use crate::seal::{Key, Secret, pair_secret};
use crate::state::{Conversation, Table};
use crate::{Card, Discard, Error, Event, FamilyEvent, Storage, Trust, wire};

/// The latest conversations, which are the likeliest to be missing from a backup.
const MOST_ENTRIES: usize = 1024;
/// So many always fit a text.
const ENTRIES_A_PIECE: usize = 96;
const VERSION: [u8; 1] = [1];
/// For a piece in which [`Stamps`] follow the entries.
const STAMPED_VERSION: [u8; 1] = [2];
/// For a piece that has one entry, its stamp and its [`PastBlocks`].
const BLOCKS_VERSION: [u8; 1] = [3];
/// Of such pieces, those of the latest stamps. With the rest, they fit what a node keeps.
const MOST_WITH_BLOCKS: usize = 16;
/// For a piece that lists [`Relative`]s.
const FAMILY_VERSION: [u8; 1] = [5];
/// An urgent offer is answered well within this. The next one would void it.
const URGENT_GAP: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub handle: u32,
    pub card: Card,
    is_walk_up: bool,
    pub is_blocked: bool,
    /// For a stand-in, their alias's secret and their handle, as no handshake can reach them.
    alias: Option<(Secret, Option<u32>)>,
}

/// For each entry, the stamp of the latest block or unblock, or zero.
type Stamps = Vec<u64>;
type Piece = (Vec<Entry>, Stamps, Option<PastBlocks>);

impl Entry {
    pub fn of(Conversation { handle, contact, pair, their_handle, .. }: &Conversation) -> Self {
        let alias = contact.card.key.is_stand_in().then(|| (pair.clone(), *their_handle));
        let is_blocked = contact.trust == Trust::Blocked;
        Self { handle: *handle, card: contact.card, is_walk_up: contact.is_walk_up, is_blocked, alias }
    }
}

/// Where the entry goes of someone to whom another forgotten life gave the same handle.
fn rival_row(handle: u32) -> u64 {
    1 << 32 | u64::from(handle)
}

impl<S: Storage> Client<S> {
    pub(super) fn roster_key(&self) -> Key {
        Key::derive(
            &Secret::seeded(b"harbor roster of conversations 1", self.identity.signing.as_bytes()),
            b"roster",
        )
    }

    pub(super) fn deposit_roster(&mut self, now: Instant) -> Result<(), Error> {
        self.book.newly_named.clear();
        self.deposit(now, self.book.handles().collect(), true)
    }

    pub(super) fn deposit_new_contacts(&mut self, now: Instant) -> Result<(), Error> {
        let handles = std::mem::take(&mut self.book.newly_named);
        self.deposit(now, handles, false)
    }

    fn deposit(&mut self, now: Instant, handles: Vec<u32>, replaces: bool) -> Result<(), Error> {
        if !self.link.is_attached() || handles.is_empty() {
            return Ok(());
        }
        let (latest, key) = (&handles[handles.len().saturating_sub(MOST_ENTRIES)..], self.roster_key());
        let (mut pieces, mut with_blocks) = (Vec::new(), Vec::new());
        for handles in latest.chunks(ENTRIES_A_PIECE) {
            let entries = handles.iter().map(|&handle| self.book.read(&self.records, handle, Entry::of));
            let entries: Vec<_> = entries.collect::<Result<_, _>>()?;
            let stamps: Stamps = handles.iter().map(|&it| self.block_stamp(it)).collect::<Result<_, _>>()?;
            pieces.push(if stamps.iter().all(|&stamp| stamp == 0) {
                key.seal_loose(&VERSION, 0, &wire::encode(&entries))
            } else {
                key.seal_loose(&STAMPED_VERSION, 0, &wire::encode(&(&entries, &stamps)))
            });
            for (entry, stamp) in entries.into_iter().zip(stamps) {
                with_blocks.extend(self.live_blocks(now, &entry)?.map(|past| (entry, stamp, past)));
            }
        }
        with_blocks.sort_by_key(|&(_, stamp, _)| stamp);
        let with_blocks = &with_blocks[with_blocks.len().saturating_sub(MOST_WITH_BLOCKS)..];
        pieces.extend(with_blocks.iter().map(|it| key.seal_loose(&BLOCKS_VERSION, 0, &wire::encode(it))));
        for relatives in self.relatives_among(&handles)?.chunks(RELATIVES_A_PIECE) {
            pieces.push(key.seal_loose(&FAMILY_VERSION, 0, &wire::encode(&relatives)));
        }
        for (place, sealed) in pieces.into_iter().enumerate() {
            self.tell_node(ToNode::Deposit { sealed, replaces: replaces && place == 0 });
        }
        Ok(())
    }

    /// True if it tells of anyone or anything that we have forgotten. `None` if it is no piece of ours.
    fn read_deposit(&mut self, now: Instant, sealed: &[u8]) -> Option<Result<bool, Error>> {
        if let Some(page) = list_page(sealed) {
            let piece = match sealed.strip_prefix(&list_header(page)) {
                Some(rest) => trace_pieces::Piece::unpack(&self.roster_key().open_loose(
                    &list_header(page),
                    0,
                    rest,
                )?)?,
                None => wire::decode(&self.roster_key().open_loose(&[FORMER_PAGE], 0, &sealed[1..])?).ok()?,
            };
            return Some(self.recall_traces(now, page, piece));
        }
        let (version, sealed) = sealed.split_first_chunk()?;
        let plain = self.roster_key().open_loose(version, 0, sealed)?;
        let piece = match *version {
            VERSION => (wire::decode(&plain).ok()?, Vec::new(), None),
            STAMPED_VERSION => wire::decode(&plain).map(|(entries, stamps)| (entries, stamps, None)).ok()?,
            BLOCKS_VERSION => wire::decode(&plain)
                .map(|(entry, stamp, past)| (vec![entry], vec![stamp], Some(past)))
                .ok()?,
            FAMILY_VERSION => {
                let mut relatives = wire::decode::<Vec<Relative>>(&plain).ok()?.into_iter();
                return Some(relatives.try_for_each(|it| self.recall_relative(now, it)).and(Ok(false)));
            }
            _ => return None,
        };
        Some(self.keep_forgotten(now, piece))
    }

    pub(super) fn handle_deposit(&mut self, now: Instant, sealed: &[u8]) -> Result<(), Error> {
        // At any later attachment it may be our own.
        if self.read_deposit(now, sealed).transpose()?.is_some() && self.is_taking_over() {
            self.events.push(Event::RosterCame);
        }
        Ok(())
    }

    /// It may come after the mail that needs it.
    pub(super) fn receive_deposit(&mut self, now: Instant, sealed: &[u8]) -> Result<(), Stop> {
        if self.read_deposit(now, sealed).ok_or(Discard::Unopened)?? {
            self.tell_node(ToNode::Reconsider);
        }
        self.events.push(Event::RosterCame);
        Ok(())
    }

    /// Keeps the entries of those whom we no longer know. True if there are any.
    fn keep_forgotten(&mut self, now: Instant, (entries, stamps, past): Piece) -> Result<bool, Error> {
        for (place, entry) in entries.iter().enumerate() {
            self.recall_block(now, entry, stamps.get(place).copied().unwrap_or(0))?;
        }
        if let Some((entry, past)) = entries.first().zip(past) {
            self.recall_past_blocks(now, entry, past)?;
        }
        let (mut has_any, mut unknown) = (false, Vec::new());
        for entry in entries {
            let handle = self.handle_of_entry(&entry)?;
            if handle != Some(entry.handle) {
                // A stand-in may be the same person as the other.
                let is_rival =
                    |it: &Entry| it.card.key != entry.card.key && it.alias.is_none() && entry.alias.is_none();
                if let Some(rival) =
                    self.records.find(Table::Forgotten, entry.handle.into())?.filter(is_rival)
                {
                    self.records.put(Table::Forgotten, rival_row(entry.handle), &rival);
                }
                self.records.put(Table::Forgotten, entry.handle.into(), &entry);
                has_any = true;
                unknown.extend(handle.is_none().then_some(entry));
            }
        }
        // Our own roster has taken this piece's place, and the same backup may be restored once more.
        if !unknown.is_empty() {
            let sealed = self.roster_key().seal_loose(&VERSION, 0, &wire::encode(&unknown));
            self.tell_node(ToNode::Deposit { sealed, replaces: false });
        }
        Ok(has_any)
    }

    /// What a roster says of someone who is met anew.
    pub(super) fn forgotten_entry(&self, key: &ResidentKey) -> Result<Option<Entry>, Error> {
        let rows = self.was_restored().then(|| self.records.rows(Table::Forgotten));
        for row in rows.transpose()?.unwrap_or_default().into_iter().rev() {
            let entry: Entry = self.records.get(Table::Forgotten, row)?;
            if entry.card.key == *key {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// A stand-in may have been identified since, or we may have met its owner anew and never heard of the alias.
    pub(super) fn handle_of_entry(&self, entry: &Entry) -> Result<Option<u32>, Error> {
        match entry.alias {
            Some(_) => self.conversation_behind(&entry.card.key, entry.card.mailbox().hint),
            None => Ok(self.book.handle_of(&entry.card.key)),
        }
    }

    /// A conversation has the later word.
    fn is_blocked(&self, entry: &Entry) -> Result<bool, Error> {
        let read = |handle| self.book.read(&self.records, handle, |it| it.contact.trust == Trust::Blocked);
        self.handle_of_entry(entry)?.map_or(Ok(entry.is_blocked), read)
    }

    /// Tells whoever had this handle that we were restored, so that they seal their messages again.
    pub(super) fn receive_unopened(&mut self, handle: u32, incoming: &Incoming<'_>) -> Result<(), Stop> {
        let mut suspects = Vec::from_iter(self.book.handles().contains(&handle).then_some(handle));
        let forgotten: Option<Entry> = self.records.find(Table::Forgotten, handle.into())?;
        if let Some(entry) = forgotten
            && !self.is_blocked(&entry)?
        {
            let known = self.handle_of_entry(&entry)?;
            let recalled = known.map_or_else(|| self.recall_contact(incoming.now, &entry), Ok)?;
            // What they sealed with no ratchet needs nothing but who they are.
            match self.receive_at(recalled, None, incoming) {
                Err(Stop::Discard(Discard::Unopened))
                    if entry.alias.is_none() || self.book.handle_of(&entry.card.key).is_none() => {}
                result => return result,
            }
            self.recall_contact(incoming.now, &entry)?;
            self.records.remove(Table::Forgotten, handle.into());
            suspects.push(recalled);
            if let Some(rival) = self.records.find::<Entry>(Table::Forgotten, rival_row(handle))? {
                // Either may have written, so both are told.
                self.records.remove(Table::Forgotten, rival_row(handle));
                if !self.is_blocked(&rival)? {
                    suspects.push(self.recall_contact(incoming.now, &rival)?);
                }
            }
        }
        for suspect in suspects {
            let (now, mut loan) = (incoming.now, self.book.lend(&self.records, suspect)?);
            let Conversation { contact, sending, inbox, .. } = &mut *loan.conversation;
            // We began it after a restore, and have read nothing in it. They may be going on with a forgotten one.
            let is_revived = self.was_restored()
                && inbox.log.is_blank()
                && sending.restore.is_none()
                && incoming.class().is_some();
            if is_revived {
                self.events.push(Event::Family(FamilyEvent::Forgot { contact: contact.card.key }));
                (sending.restore, sending.review_at, sending.offer) = (Some(self.restore), Some(now), None);
            }
            // An offer that is not urgent may wait for hours behind the texts.
            let is_due = incoming.delivery.urgent
                && sending.restore.is_some()
                && (sending.offer.is_none() || sending.since_offer(now) >= URGENT_GAP)
                && contact.trust != Trust::Blocked
                && !contact.card.key.is_stand_in();
            let may_be_locked =
                incoming.class().is_some() && sending.restore.is_some() && contact.trust != Trust::Blocked;
            if is_due {
                self.offer_as(Kind::UrgentReceipt, now, &mut loan.conversation, true);
            }
            self.book.take_back(loan, is_due || is_revived);
            if may_be_locked && self.records.note_unopened(self.restore)? {
                self.events.push(Event::Unopened);
            }
        }
        Err(Discard::Unopened.into())
    }

    /// Begins the conversation again, as one that a restore has left behind.
    fn recall_contact(&mut self, now: Instant, entry: &Entry) -> Result<u32, Stop> {
        if let Some(handle) = self.handle_of_entry(entry)?.or(self.recognize(entry.card)?) {
            // They have not heard our new handle, and nothing else may be about to tell them.
            self.with(handle, |client, Conversation { sending, contact, .. }| {
                client.events.push(Event::Family(FamilyEvent::Forgot { contact: contact.card.key }));
                sending.restore.get_or_insert_with(|| client.name_a_restore());
                sending.review_at = Some(now);
                Ok(())
            })?;
            return Ok(handle);
        }
        self.meet_again(entry, Some(now))
    }

    /// They are told of the restore at `review_at`, or else when they next write.
    pub(super) fn meet_again(&mut self, entry: &Entry, review_at: Option<Instant>) -> Result<u32, Stop> {
        let alias =
            entry.alias.clone().or_else(|| Some((pair_secret(&self.identity, &entry.card.key)?, None)));
        let (pair, their_handle) = alias.ok_or(Discard::Unopened)?;
        let mut conversation =
            self.meet(entry.card, Trust::Stranger, pair).map_err(|_| Discard::OverLimit)?;
        (conversation.contact.is_walk_up, conversation.their_handle) = (entry.is_walk_up, their_handle);
        conversation.inbox.is_of_this_life = false;
        let sending = &mut conversation.sending;
        (sending.restore, sending.restored_at, sending.review_at) =
            (Some(self.name_a_restore()), Some(1), review_at);
        self.events.push(Event::Contact(conversation.contact.clone()));
        self.events.push(Event::Family(FamilyEvent::Forgot { contact: entry.card.key }));
        let handle = conversation.handle;
        self.book.add(conversation);
        Ok(handle)
    }
}
