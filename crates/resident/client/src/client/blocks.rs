//! What a contact wrote while they were blocked. Their app repeats it until it expires, so it comes again after the block.
//!
//! No clock decides what is thrown away. What arrives during a block is, and is known again by its identity. What first
//! arrives afterwards is kept, and is labelled if any clock says that it was written in the block.

use std::ops::Range;

use harbor_bundle::{Instant, Lifetime};

use super::Client;
use super::receive::{Incoming, Stop};
use crate::state::{Block, Blocked, Conversation, Table};
use crate::wire::{Place, Written};
use crate::{Discard, Error, Event, Now, Storage, Trust};

/// Of one contact. Past this the oldest is forgotten, and is kept if it comes again after the block.
const MOST_REMEMBERED: usize = 4096;

impl<S: Storage> Client<S> {
    /// Notes that a block begins or ends.
    pub(super) fn time_block(&mut self, now: Instant, handle: u32, ends: bool) -> Result<(), Error> {
        let (mut blocks, ended) = (self.blocks(handle)?, Now { wall: self.wall(now), steady: now });
        // Version 0.2.0 kept no start of a block.
        let began = if ends { Now { wall: Instant::ZERO, steady: Instant::ZERO } } else { ended };
        let block = blocks.pop_if(|_| ends).unwrap_or(Block { began, ended, had_true_time: false });
        blocks.retain(|block| now - block.ended.steady < Lifetime::LONGEST.duration());
        blocks.push(Block {
            ended,
            had_true_time: block.had_true_time || self.true_time(now).is_some(),
            ..block
        });
        self.records.put(Table::Blocks, handle.into(), &blocks);
        Ok(())
    }

    /// Stops an authentic message that comes during a block, or that has done so, here or at an `earlier` place.
    pub(super) fn check_blocks(
        &mut self,
        conversation: &Conversation,
        place: Place,
        earlier: &[Place],
    ) -> Result<(), Stop> {
        let mut all = self.blocked(conversation.handle)?;
        let is_known = |place: &Place| all.iter().any(|blocked| blocked.has(place));
        if is_known(&place) {
            return Err(Discard::Blocked.into());
        }
        if conversation.contact.trust != Trust::Blocked && !earlier.iter().any(is_known) {
            return Ok(());
        }
        let Place { series, number, print } = place;
        all.push(Blocked { series, numbers: number..=number, print: Some(print) });
        let latest = &all[all.len().saturating_sub(MOST_REMEMBERED)..];
        self.records.put(Table::Blocked, conversation.handle.into(), &latest);
        self.tell_of_discarded(conversation, series, number..number.saturating_add(1));
        Err(Discard::Blocked.into())
    }

    /// Whether a message that first comes after a block may have been written in it.
    pub(super) fn may_be_from_block(
        &self,
        &Incoming { now, delivery, .. }: &Incoming<'_>,
        handle: u32,
        place: Place,
        date: Written,
    ) -> Result<bool, Error> {
        let blocks = self.blocks(handle)?;
        if blocks.is_empty() {
            return Ok(false);
        }
        let present = Now { wall: self.wall(now), steady: now };
        let is_dated_in = |block: &Block| {
            // A clock that no gateway has ever borne out would label all that they write for as long as it is fast.
            let unix = self.true_time(now).or(block.had_true_time.then_some(present.wall));
            let dated = [unix, Some(self.gateways_wall(now))].map(|unix| date.age(unix, delivery.age));
            dated.into_iter().chain([delivery.age]).any(|age| block.covers(present, age))
        };
        // It needs no clock to see that it was written between two that came in the block.
        let blocked = self.blocked(handle)?;
        let others = || blocked.iter().filter(|it| it.series == place.series).map(|it| *it.numbers.start());
        let is_between = others().any(|it| it < place.number) && others().any(|it| it > place.number);
        Ok(is_between || blocks.iter().any(is_dated_in))
    }

    /// These numbers have just become a gap, and some may have been discarded before.
    pub(super) fn tell_of_discarded_among(
        &mut self,
        conversation: &Conversation,
        series: u64,
        gap: Range<u32>,
    ) -> Result<(), Error> {
        let mut all = self.blocked(conversation.handle)?;
        all.retain(|blocked| blocked.series == series);
        all.sort_by_key(|blocked| *blocked.numbers.start());
        let end_of = |blocked: &Blocked| blocked.numbers.end().saturating_add(1);
        for run in all.chunk_by(|a, b| end_of(a) == *b.numbers.start()) {
            let (first, end) = (*run[0].numbers.start(), end_of(&run[run.len() - 1]));
            self.tell_of_discarded(conversation, series, first.max(gap.start)..end.min(gap.end));
        }
        Ok(())
    }

    fn tell_of_discarded(&mut self, conversation: &Conversation, series: u64, numbers: Range<u32>) {
        let (from, inbox) = (conversation.contact.card.key, &conversation.inbox);
        if let Some(index) = inbox.index_of(series) {
            let gaps = inbox.series[index].gaps_among(numbers);
            self.events.staged.extend(gaps.map(|positions| Event::Discarded { from, positions }));
        }
    }

    /// Oldest first, as are the next.
    fn blocks(&self, handle: u32) -> Result<Vec<Block>, Error> {
        self.records.get_or_default(Table::Blocks, handle.into())
    }

    fn blocked(&self, handle: u32) -> Result<Vec<Blocked>, Error> {
        self.records.get_or_default(Table::Blocked, handle.into())
    }
}
