//! What a contact wrote while they were blocked. Their app repeats it until it expires, so it comes again after the block.
//!
//! After the block, a message is discarded only if the nodes have counted more time on it than can have passed since.
//! Its date has no say in that, as it is from another clock. Each copy's age errs low by its own amount, so once a
//! message is known to be from a block, it is remembered by its number, as are all between two such messages.

use std::ops::Range;
use std::time::Duration;

use harbor_bundle::{Instant, Lifetime};

use super::Client;
use crate::clock::{LEAST_LEAP, TOLERANCE};
use crate::state::{Block, BlockedRun, Conversation, Table};
use crate::{Error, Event, Storage, Trust};

/// A sender can begin any number of series. Past this the oldest run is judged by its age alone.
const MOST_RUNS: usize = 16;
/// Two quartz clocks keep within one part in this many of each other.
const DRIFT: u32 = 5000;

/// How long ago a message was written.
#[derive(Clone, Copy)]
pub struct Ages {
    /// By the nodes, which never count more time than has passed.
    pub counted: Duration,
    /// By its date. That may err either way.
    pub dated: Duration,
}

impl<S: Storage> Client<S> {
    /// Notes that a block begins or ends.
    pub(super) fn time_block(&mut self, now: Instant, handle: u32, ends: bool) -> Result<(), Error> {
        let (mut blocks, utmost) = (self.blocks(handle)?, self.utmost(now));
        // Version 0.2.0 kept no start of a block.
        let (start, began) = match ends {
            true => {
                blocks.pop().map_or((Instant::ZERO, Instant::ZERO), |block| (block.span.start, block.began))
            }
            false => (utmost, now),
        };
        blocks.retain(|block| utmost - block.span.end < Lifetime::LONGEST.duration());
        blocks.push(Block { span: start..utmost, began });
        self.records.put(Table::Blocks, handle.into(), &blocks);
        Ok(())
    }

    /// Whether to discard an authentic message.
    pub(super) fn is_blocked(
        &mut self,
        now: Instant,
        conversation: &Conversation,
        (series, number): (u64, u32),
        Ages { counted, dated }: Ages,
    ) -> Result<bool, Error> {
        let (handle, lasts) = (conversation.handle, conversation.contact.trust == Trust::Blocked);
        let (blocks, utmost) = (self.blocks(handle)?, self.utmost(now));
        if blocks.is_empty() {
            return Ok(lasts);
        }
        let mut runs = self.blocked_runs(handle)?;
        if runs.iter().any(|run| run.series == series && run.numbers.contains(&number)) {
            return Ok(true);
        }
        let covers = |&(place, Block { span, began }): &(usize, &Block)| {
            let (since_start, since_end) =
                ((utmost - span.start).min(now - *began + TOLERANCE), utmost - span.end);
            if lasts && place + 1 == blocks.len() {
                // One from before the block may be shown after it. A date that is only just before may be a slow clock's.
                counted.max(dated.saturating_sub(2 * TOLERANCE)) <= since_start
            } else {
                counted.max(dated) <= since_start && counted > since_end + since_end / DRIFT + LEAST_LEAP
            }
        };
        let Some(block_start) = blocks.iter().enumerate().find(covers).map(|(_, block)| block.span.start)
        else {
            return Ok(lasts);
        };
        let added = match runs.iter_mut().find(|run| (run.block_start, run.series) == (block_start, series)) {
            Some(BlockedRun { numbers, .. }) => {
                let (first, last) = numbers.clone().into_inner();
                *numbers = number.min(first)..=number.max(last);
                if number < first { number..first } else { last + 1..number + 1 }
            }
            None => {
                runs.push(BlockedRun { block_start, series, numbers: number..=number });
                number..number + 1
            }
        };
        self.records.put(Table::BlockedRuns, handle.into(), &&runs[runs.len().saturating_sub(MOST_RUNS)..]);
        self.tell_of_discarded(conversation, series, added);
        Ok(true)
    }

    /// These numbers have just become a gap, and some may have been discarded before.
    pub(super) fn tell_of_discarded_among(
        &mut self,
        conversation: &Conversation,
        series: u64,
        gap: Range<u32>,
    ) -> Result<(), Error> {
        for run in self.blocked_runs(conversation.handle)?.into_iter().filter(|run| run.series == series) {
            let (first, last) = run.numbers.into_inner();
            self.tell_of_discarded(conversation, series, first.max(gap.start)..gap.end.min(last + 1));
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

    /// A time that errs high where `now` errs low. Only its differences mean anything.
    fn utmost(&self, now: Instant) -> Instant {
        self.clock.as_ref().map_or(now, |clock| clock.utmost(now))
    }

    /// Oldest first.
    fn blocks(&self, handle: u32) -> Result<Vec<Block>, Error> {
        self.records.get_or_default(Table::Blocks, handle.into())
    }

    fn blocked_runs(&self, handle: u32) -> Result<Vec<BlockedRun>, Error> {
        self.records.get_or_default(Table::BlockedRuns, handle.into())
    }
}
