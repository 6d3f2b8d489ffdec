//! What a contact wrote while they were blocked. Their app repeats it until it expires, so it comes again after the block.
//!
//! A text by radio gives its time of writing only to 20 minutes, and each copy's age errs low by its own amount. So
//! once a message is known to be from a block, it is remembered by its number, as are all between two such messages.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use harbor_bundle::{Instant, Lifetime};
use serde::{Deserialize, Serialize};

use super::Client;
use crate::state::{Conversation, Table};
use crate::{Error, Storage, Trust};

/// A sender can begin any number of series. Past this the oldest run is judged by its age alone.
const MOST_RUNS: usize = 16;

/// Messages of one series that were written in one block.
#[derive(Serialize, Deserialize)]
struct BlockedRun {
    block_start: Instant,
    series: u64,
    numbers: RangeInclusive<u32>,
}

impl<S: Storage> Client<S> {
    /// Notes that a block begins or ends. One that has not ended is stored as empty.
    pub(super) fn time_block(&mut self, now: Instant, handle: u32, ends: bool) -> Result<(), Error> {
        let mut blocks = self.blocks(handle)?;
        // Version 0.2.0 kept no start of a block.
        let start = if ends { blocks.pop().map_or(Instant::ZERO, |block| block.start) } else { now };
        blocks.retain(|block| now - block.end < Lifetime::LONGEST.duration());
        blocks.push(start..now);
        self.records.put(Table::Blocks, handle.into(), &blocks);
        Ok(())
    }

    /// Whether to discard an authentic message. An age errs low, so nothing that was written after a block is taken
    /// for part of it.
    pub(super) fn is_blocked(
        &mut self,
        now: Instant,
        conversation: &Conversation,
        (series, number): (u64, u32),
        age: Duration,
    ) -> Result<bool, Error> {
        let (handle, lasts) = (conversation.handle, conversation.contact.trust == Trust::Blocked);
        let blocks = self.blocks(handle)?;
        if blocks.is_empty() {
            return Ok(lasts);
        }
        let mut runs: Vec<BlockedRun> = self.records.get_or_default(Table::BlockedRuns, handle.into())?;
        if runs.iter().any(|run| run.series == series && run.numbers.contains(&number)) {
            return Ok(true);
        }
        let covers = |block: &&Range<Instant>| {
            age <= now - block.start && (now - block.end < age || lasts && blocks.last() == Some(block))
        };
        let Some(block_start) = blocks.iter().find(covers).map(|block| block.start) else { return Ok(lasts) };
        match runs.iter_mut().find(|run| (run.block_start, run.series) == (block_start, series)) {
            Some(BlockedRun { numbers, .. }) => {
                *numbers = number.min(*numbers.start())..=number.max(*numbers.end())
            }
            None => runs.push(BlockedRun { block_start, series, numbers: number..=number }),
        }
        self.records.put(Table::BlockedRuns, handle.into(), &&runs[runs.len().saturating_sub(MOST_RUNS)..]);
        Ok(true)
    }

    /// Oldest first.
    fn blocks(&self, handle: u32) -> Result<Vec<Range<Instant>>, Error> {
        self.records.get_or_default(Table::Blocks, handle.into())
    }
}
