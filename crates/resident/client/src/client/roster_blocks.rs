//! What a [roster](super::roster) tells a restored app of the blocks that its backup lacks.

use std::ops::Range;
use std::time::Duration;

use harbor_bundle::{Class, Instant, Lifetime, ResidentKey};
use serde::{Deserialize, Serialize};

use super::Client;
use super::receive::Stop;
use super::roster::Entry;
use crate::clock::TOLERANCE;
use crate::state::{Block, Blocked, Conversation, Outgoing, Table};
use crate::wire::Fingerprint;
use crate::{Error, Event, InGroup, Now, Storage, Trust};

/// So many of each always fit a text.
const MOST_SPANS: usize = 32;
const MOST_DISCARDED: usize = 256;

/// One contact's blocks, as far as another device can use them. Each list has the latest last.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct PastBlocks {
    /// Those that have ended, by the wall clock.
    pub spans: Vec<Range<Instant>>,
    pub discarded: Vec<Fingerprint>,
}

impl PastBlocks {
    fn without(mut self, other: &Self) -> Self {
        self.spans.retain(|it| other.spans.iter().all(|other| other.start != it.start));
        self.discarded.retain(|it| !other.discarded.contains(it));
        self
    }

    fn then(mut self, later: Self) -> Self {
        self = self.without(&later);
        self.spans.extend(later.spans);
        self.discarded.extend(later.discarded);
        self
    }

    fn latest(mut self) -> Self {
        self.spans.drain(..self.spans.len().saturating_sub(MOST_SPANS));
        self.discarded.drain(..self.discarded.len().saturating_sub(MOST_DISCARDED));
        self
    }
}

/// By key, as the app may have yet to meet them again.
fn row_of(key: &ResidentKey) -> u64 {
    key.0[..7].iter().fold(0, |row, &byte| row << 8 | u64::from(byte))
}

impl<S: Storage> Client<S> {
    /// Those that only a roster has told of.
    pub(super) fn recalled_blocks(&self, key: &ResidentKey) -> Result<PastBlocks, Error> {
        self.records.get_or_default(Table::RecalledBlocks, row_of(key))
    }

    fn past_blocks(&self, handle: u32, key: &ResidentKey, is_blocked: bool) -> Result<PastBlocks, Error> {
        let mut blocks = self.blocks(handle)?;
        blocks.pop_if(|_| is_blocked);
        let spans = blocks.iter().map(|it| it.began.wall..it.ended.wall).collect();
        // A block that was brought back may have ended, so what it has discarded since is not yet known to be from it.
        let sure = self.records.find(Table::BlockedInBackup, handle.into())?.filter(|_| is_blocked);
        let discarded = self.blocked(handle)?.into_iter().take(sure.unwrap_or(usize::MAX));
        let discarded = discarded.filter_map(|it| it.fingerprint).collect();
        Ok(self.recalled_blocks(key)?.then(PastBlocks { spans, discarded }))
    }

    /// For the roster, while mail from one of them may still come.
    pub(super) fn live_blocks(&self, now: Instant, entry: &Entry) -> Result<Option<PastBlocks>, Error> {
        let past = self.past_blocks(entry.handle, &entry.card.key, entry.is_blocked)?.latest();
        let is_live = |span: &Range<Instant>| self.wall(now) - span.end < Lifetime::LONGEST.duration();
        Ok((past.spans.iter().any(is_live) || entry.is_blocked && !past.discarded.is_empty()).then_some(past))
    }

    pub(super) fn recall_past_blocks(
        &mut self,
        now: Instant,
        entry: &Entry,
        past: PastBlocks,
    ) -> Result<(), Error> {
        let (from, known) = match self.handle_of_entry(entry)? {
            Some(handle) => {
                let contact = self.book.read(&self.records, handle, |it| it.contact.clone())?;
                let key = contact.card.key;
                (key, self.past_blocks(handle, &key, contact.trust == Trust::Blocked)?)
            }
            None => (entry.card.key, self.recalled_blocks(&entry.card.key)?),
        };
        let (mut news, present) = (past.without(&known), self.wall(now).max(self.gateways_wall(now)));
        // They have ended, however fast the lost device's clock was.
        news.spans.iter_mut().for_each(|span| span.end = span.end.min(present));
        if news != PastBlocks::default() {
            news.spans.iter().for_each(|span| self.tell_of_recalled_block(now, from, span.clone(), true));
            let recalled = self.recalled_blocks(&from)?.then(news).latest();
            self.records.put(Table::RecalledBlocks, row_of(&from), &recalled);
            self.book.newly_named.extend(self.book.handle_of(&from));
        }
        Ok(())
    }

    /// It is zero for someone who was never blocked. Version 0.5.0 kept only the times of blocks.
    pub(super) fn block_stamp(&self, handle: u32) -> Result<u64, Error> {
        match self.records.find(Table::BlockStamp, handle.into())? {
            Some(stamp) => Ok(stamp),
            None => Ok(self.blocks(handle)?.last().map_or(0, |it| it.ended.wall.as_micros() / 1000)),
        }
    }

    /// Repeats a block or an unblock that a forgotten life made, unless ours is later.
    pub(super) fn recall_block(&mut self, now: Instant, entry: &Entry, stamp: u64) -> Result<(), Error> {
        if stamp == 0 && !entry.is_blocked {
            return Ok(());
        }
        // One whom the backup lacks gets a conversation, so that the block holds wherever they are met again.
        let (handle, stamp) = match self.handle_of_entry(entry)?.or(self.recognize(entry.card)?) {
            // Version 0.5.0 dated no block, so ours may be the later word.
            Some(_) if stamp == 0 => return Ok(()),
            Some(handle) => (handle, stamp),
            None => match self.meet_again(entry, None) {
                Ok(handle) => (handle, stamp.max(1)),
                Err(Stop::Failure(error)) => return Err(error),
                Err(_) => return Ok(()),
            },
        };
        let read = |it: &Conversation| (it.contact.clone(), it.inbox.is_of_this_life);
        let (contact, is_of_this_life) = self.book.read(&self.records, handle, read)?;
        let is_added_since = self.was_restored() && is_of_this_life && !contact.name.is_empty();
        let ours = self.block_stamp(handle)?;
        if ours >= stamp || ours == 0 && is_added_since {
            return Ok(());
        }
        let trust = match contact.trust {
            _ if entry.is_blocked => Trust::Blocked,
            Trust::Blocked if contact.name.is_empty() => Trust::Stranger,
            Trust::Blocked => Trust::Accepted,
            trust => trust,
        };
        let sure = self.records.find(Table::BlockedInBackup, handle.into())?;
        self.change_trust(now, &contact.card.key, trust)?;
        self.records.put(Table::BlockStamp, handle.into(), &stamp);
        let wall = Instant::ZERO + Duration::from_millis(stamp);
        if (contact.trust == Trust::Blocked) == entry.is_blocked {
            return Ok(());
        }
        let span = wall..self.wall(now).max(wall) + Lifetime::LONGEST.duration();
        self.tell_of_recalled_block(now, contact.card.key, span, entry.is_blocked);
        if !entry.is_blocked {
            return self.backdate_unblock(handle, wall, sure);
        }
        self.doubt_block(handle)?;
        self.amend_latest_block(handle, |block| block.began.wall = block.began.wall.min(wall))
    }

    /// The history has the device's times. If its gateway's clock differs, either may be the one that agrees with the roster's.
    fn tell_of_recalled_block(&mut self, now: Instant, from: ResidentKey, span: Range<Instant>, holds: bool) {
        let (device, gateways) = (self.wall(now), self.gateways_wall(now));
        let by_device = |at: Instant| Instant::ZERO + ((at + (device - Instant::ZERO)) - gateways);
        let is_apart = (device - gateways).max(gateways - device) > TOLERANCE;
        let shifted = (holds && is_apart).then(|| by_device(span.start)..by_device(span.end));
        for span in [span].into_iter().chain(shifted) {
            self.events.push(Event::RecalledBlock { from, span, holds });
        }
    }

    fn amend_latest_block(&mut self, handle: u32, amend: impl FnOnce(&mut Block)) -> Result<(), Error> {
        let mut blocks = self.blocks(handle)?;
        blocks.last_mut().map(amend);
        self.records.put(Table::Blocks, handle.into(), &blocks);
        Ok(())
    }

    /// The block had ended by then. What it has discarded since the restore is unconfirmed, and will come again.
    fn backdate_unblock(&mut self, handle: u32, wall: Instant, sure: Option<usize>) -> Result<(), Error> {
        self.amend_latest_block(handle, |Block { began, ended, .. }| {
            let lasted = (wall - began.wall).min(ended.wall - began.wall);
            *ended = Now { wall: began.wall + lasted, steady: ended.steady.min(began.steady + lasted) };
        })?;
        if let Some(count) = sure {
            let mut discarded: Vec<Blocked> = self.blocked(handle)?;
            discarded.truncate(count);
            self.records.put(Table::Blocked, handle.into(), &discarded);
        }
        Ok(())
    }

    /// She wrote it with no sign that the block stands. It is judged only as it is sealed, since the next piece may lift that.
    pub(super) fn is_for_recalled_block(&self, serial: u64, draft: &Outgoing) -> Result<bool, Error> {
        let is_blocked = |it: &Conversation| it.contact.trust == Trust::Blocked;
        Ok(draft.class != Class::Emergency
            && self.book.read(&self.records, draft.handle, is_blocked)?
            && self.records.find::<usize>(Table::BlockedInBackup, draft.handle.into())?.is_some()
            && !matches!(self.in_group(serial)?, Some(InGroup::Upkeep(_))))
    }

    /// For a block from a backup or a roster, which a later roster may lift.
    pub(super) fn doubt_block(&mut self, handle: u32) -> Result<(), Error> {
        self.records.put(Table::BlockedInBackup, handle.into(), &self.blocked(handle)?.len());
        Ok(())
    }
}
