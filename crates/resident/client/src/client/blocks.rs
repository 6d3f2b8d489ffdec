//! What a contact wrote while they were blocked. Their app repeats it until it expires, so it comes again after the block.
//!
//! No clock decides what is thrown away. What arrives during a block is, and is known again by its identity. What first
//! arrives afterwards is kept, and is labelled if any clock says that it was written in the block.

use std::ops::Range;

use harbor_bundle::{Counting, Instant, Lifetime};

use super::Client;
use super::receive::{Incoming, Stop};
use super::show::Message;
use crate::clock::LEAST_LEAP;
use crate::log::Entry;
use crate::state::{Block, Blocked, Conversation, Table};
use crate::wire::Written;
use crate::{Body, Discard, Error, Event, FamilyEvent, InGroup, Now, Storage, Trust};

/// Of one contact. Past this the oldest is forgotten, and is kept if it comes again after the block.
const MOST_REMEMBERED: usize = 4096;

impl<S: Storage> Client<S> {
    /// Notes that a block begins or ends.
    pub(super) fn time_block(&mut self, now: Instant, handle: u32, ends: bool) -> Result<(), Error> {
        let (mut blocks, ended) = (self.blocks(handle)?, Now { wall: self.wall(now), steady: now });
        let began = if ends {
            // Version 0.2.0 kept no start of a block.
            Now { wall: Instant::ZERO, steady: Instant::ZERO }
        } else if self.link.is_attached() && self.true_time(now).is_none() {
            // A fast clock may be put right before the block ends.
            Now { wall: ended.wall.min(self.gateways_wall(now)), ..ended }
        } else {
            ended
        };
        let mut block = blocks.pop_if(|_| ends).unwrap_or(Block { began, ended, had_true_time: false });
        let lasted = now - block.began.steady;
        if block.began.wall + lasted > ended.wall + LEAST_LEAP {
            // The wall clock has been put back since, so only a gateway's can time the start.
            let unix = self.gateways_wall(now).min(ended.wall);
            block.began.wall = Instant::ZERO + (unix - Instant::ZERO).saturating_sub(lasted);
        }
        blocks.retain(|block| now - block.ended.steady < Lifetime::LONGEST.duration());
        blocks.push(Block {
            ended,
            had_true_time: block.had_true_time || self.true_time(now).is_some(),
            ..block
        });
        self.records.put(Table::Blocks, handle.into(), &blocks);
        Ok(())
    }

    /// Stops an authentic message that comes during a block, or that has done so.
    pub(super) fn check_blocks(
        &mut self,
        conversation: &Conversation,
        message: &Message,
        body: &Body,
    ) -> Result<(), Stop> {
        let (Message { entry, fingerprints, left }, mut all) = (message, self.blocked(conversation.handle)?);
        let is_it = |blocked: &&Blocked| match blocked.fingerprint {
            Some(fingerprint) => fingerprints.contains(&fingerprint),
            None => left.iter().chain([entry]).any(|it| it.come.is_former && blocked.is_at(it)),
        };
        let recalled = self.recalled_blocks(&conversation.contact.card.key)?.discarded;
        let has_come = all.iter().any(|it| is_it(&it)) || fingerprints.iter().any(|it| recalled.contains(it));
        if conversation.contact.trust != Trust::Blocked && !has_come {
            return Ok(());
        }
        if !entry.is_copy && !all.iter().filter(is_it).any(|it| it.is_at(entry)) {
            let (numbers, from) = (entry.number..=entry.number, conversation.contact.card.key);
            let gaps = conversation.inbox.log.gaps_among(numbers.clone(), entry.mark);
            self.events.staged.extend(gaps.map(|positions| Event::Discarded { from, positions }));
            all.push(Blocked {
                numbers,
                offset: entry.mark.minus(entry.number),
                fingerprint: Some(fingerprints[0]),
            });
            let latest = &all[all.len().saturating_sub(MOST_REMEMBERED)..];
            self.records.put(Table::Blocked, conversation.handle.into(), &latest);
            self.groups.overhear(from, body);
            if !matches!(body.in_group(), Some(InGroup::Upkeep(_))) {
                self.events.push(Event::Family(FamilyEvent::Discarded { from, is_tiding: body.is_tiding() }));
            }
        }
        Err(Discard::Blocked.into())
    }

    /// Whether a message that first comes after a block may have been written in it.
    pub(super) fn may_be_from_block(
        &self,
        &Incoming { now, delivery, .. }: &Incoming<'_>,
        &Conversation { handle, ref contact, .. }: &Conversation,
        &Entry { number, mark, .. }: &Entry,
        date: Written,
    ) -> Result<bool, Error> {
        let (present, mut blocks) = (Now { wall: self.wall(now), steady: now }, self.blocks(handle)?);
        // Another device's steady clock says nothing here.
        let at = |wall| Now { wall, steady: Instant::ZERO };
        let block = |it: Range<_>| Block { began: at(it.start), ended: at(it.end), had_true_time: false };
        blocks.extend(self.recalled_blocks(&contact.card.key)?.spans.into_iter().map(block));
        if blocks.is_empty() {
            return Ok(false);
        }
        let is_dated_in = |block: &Block| {
            // A clock that no gateway has ever borne out would label all that they write for as long as it is fast.
            let unix = self.true_time(now).or(block.had_true_time.then_some(present.wall));
            let dated = [unix, Some(self.gateways_wall(now))].map(|unix| date.age(unix, delivery.age));
            // By radio a date is only a slot, and an age that misses an outage can't say where in that it falls.
            let is_age_short = matches!(date, Written::Slot(..)) && delivery.counting == Counting::Broken;
            let slot = unix.filter(|_| is_age_short).and_then(|unix| Some(dated[0]..=date.most_age(unix)?));
            let ages = dated.into_iter().chain([delivery.age]).map(|age| age..=age);
            ages.chain(slot).any(|ages| block.covers(present, ages))
        };
        // It needs no clock to see that it was written between two that came in the block.
        let blocked = self.blocked(handle)?;
        let others =
            || blocked.iter().filter(|it| it.offset == mark.minus(number)).map(|it| *it.numbers.start());
        let is_between = others().any(|it| it < number) && others().any(|it| it > number);
        Ok(is_between || blocks.iter().any(is_dated_in))
    }

    /// These positions have just become a gap, and some of their messages may have been discarded before.
    pub(super) fn tell_of_discarded_among(
        &mut self,
        conversation: &Conversation,
        gap: Range<u64>,
    ) -> Result<(), Error> {
        let (from, mut all) = (conversation.contact.card.key, self.blocked(conversation.handle)?);
        all.sort_by_key(|blocked| (blocked.offset, *blocked.numbers.start()));
        for run in all.chunk_by(|a, b| (a.offset, a.numbers.end() + 1) == (b.offset, *b.numbers.start())) {
            let (first, last) = (*run[0].numbers.start(), *run[run.len() - 1].numbers.end());
            let gaps = conversation.inbox.log.gaps_among(first..=last, run[0].offset.plus(last));
            let new = gaps.map(|it| it.start.max(gap.start)..it.end.min(gap.end)).filter(|it| !it.is_empty());
            self.events.staged.extend(new.map(|positions| Event::Discarded { from, positions }));
        }
        Ok(())
    }

    pub(super) fn has_discarded(&self, handle: u32, number: u32) -> Result<bool, Error> {
        Ok(self.blocked(handle)?.iter().any(|it| it.numbers.contains(&number)))
    }

    /// Oldest first, as are the next.
    pub(super) fn blocks(&self, handle: u32) -> Result<Vec<Block>, Error> {
        self.records.get_or_default(Table::Blocks, handle.into())
    }

    pub(super) fn blocked(&self, handle: u32) -> Result<Vec<Blocked>, Error> {
        self.records.get_or_default(Table::Blocked, handle.into())
    }
}
