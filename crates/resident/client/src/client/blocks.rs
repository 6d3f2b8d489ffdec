//! What a contact wrote while they were blocked. Their app repeats it until it expires, so it comes again after the block.
//!
//! After the block, a message is discarded only if the nodes have counted more time on it than can have passed since.
//! Each copy's age errs low by its own amount, so once a message is known to be from a block, it is remembered by its
//! number, as are all between two such messages.
//!
//! The nodes count no time in a closed app or on a node that is down. A date does, but it is from another clock. So
//! a message that only its date puts in a block is *held*: it stays with the nodes, and we make an ordinary offer, whose
//! answer says what that clock reads. An emergency can't wait for that, and is shown.

use std::ops::Range;
use std::time::Duration;

use harbor_bundle::app::{Delivery, ToNode};
use harbor_bundle::{Class, Instant, Lifetime};

use super::Client;
use super::receive::{Incoming, Stop};
use crate::clock::{LEAST_LEAP, TOLERANCE};
use crate::state::{Block, BlockedRun, Conversation, Table, TheirClock};
use crate::wire::{Place, Written};
use crate::{Discard, Error, Event, Storage, Trust};

/// A sender can begin any number of series. Past this the oldest run is judged by its age alone.
const MOST_RUNS: usize = 16;
/// Two quartz clocks keep within one part in this many of each other.
const DRIFT: u32 = 5000;
/// Two clocks that a gateway has borne out are this close.
const SKEW: Duration = TOLERANCE.saturating_mul(2);
/// Over radio an answer may be this long in coming, and the next offer would void it.
const ASKING_GAP: Duration = Duration::from_secs(3600);
/// A longer wait for an answer could hide a clock that is so far ahead that its dates have come round again.
const LONGEST_ANSWER: Duration = Duration::from_secs(8 * 3600);

/// Of held deliveries. The nodes bring any others again.
const MOST_HELD: usize = 64;
const LARGEST_HELD_BYTES: usize = 64 << 10;

/// Copies of what is held, each with when it came. A node may take long to bring it again.
#[derive(Default)]
pub struct Held {
    deliveries: Vec<(Instant, Delivery)>,
    has_answer: bool,
}

impl Held {
    fn keep(&mut self, now: Instant, delivery: &Delivery) {
        let is_new = self.deliveries.iter().all(|(_, held)| held.envelope != delivery.envelope);
        if is_new && self.deliveries.len() < MOST_HELD && delivery.envelope.sealed.len() <= LARGEST_HELD_BYTES
        {
            self.deliveries.push((now, delivery.clone()));
        }
    }
}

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
        let doubt = self.clock.as_ref().and_then(|clock| clock.unproven());
        blocks.push(Block { doubt, ..Block::new(began, start..utmost) });
        self.records.put(Table::Blocks, handle.into(), &blocks);
        Ok(())
    }

    /// Stops an authentic message that is to be discarded or held.
    pub(super) fn check_blocks(
        &mut self,
        &Incoming { now, delivery, .. }: &Incoming<'_>,
        conversation: &mut Conversation,
        (series, number): (u64, u32),
        class: Class,
        Ages { counted, dated }: Ages,
    ) -> Result<(), Stop> {
        let (handle, lasts) = (conversation.handle, conversation.contact.trust == Trust::Blocked);
        let (blocks, utmost) = (self.blocks(handle)?, self.utmost(now));
        let otherwise = if lasts { Err(Discard::Blocked.into()) } else { Ok(()) };
        let Some(latest) = blocks.last() else { return otherwise };
        if self.block_that_took(handle, series, number)?.is_some() {
            return Err(Discard::Blocked.into());
        }
        // The start of the block that a message of at least this age was written in.
        let block_of = |least_age: Duration| {
            let covers = |&(place, Block { span, began, doubt, .. }): &(usize, &Block)| {
                let since_start = (utmost - span.start).min(now - *began + TOLERANCE);
                let doubt = self.clock.as_ref().zip(*doubt).map(|(clock, end)| clock.doubt_since(end));
                let since_end = utmost - span.end + doubt.unwrap_or_default();
                if lasts && place + 1 == blocks.len() {
                    // One from before the block may be shown after it. A date that is only just before may be a slow clock's.
                    counted.max(dated.saturating_sub(SKEW)) <= since_start
                } else {
                    counted.max(dated) <= since_start
                        && least_age > since_end + since_end / DRIFT + LEAST_LEAP
                }
            };
            blocks.iter().enumerate().find(covers).map(|(_, block)| block.span.start)
        };
        let can_ask = class != Class::Emergency && !lasts && !conversation.contact.card.key.is_stand_in();
        let block_start = match (block_of(counted), block_of(dated.saturating_sub(SKEW)), latest.their_clock)
        {
            (Some(start), ..) => start,
            (_, None, _) | (.., TheirClock::Doubtful) => return otherwise,
            _ if !can_ask => return otherwise,
            (.., TheirClock::Heard { at, lag }) if now - at <= counted => {
                let Some(start) = block_of(dated.saturating_sub(SKEW + lag)) else { return otherwise };
                start
            }
            _ => {
                self.ask_their_clock(now, conversation)?;
                self.link.held.keep(now, delivery);
                return Err(Discard::Held.into());
            }
        };
        self.remember_blocked(conversation, block_start, (series, number))?;
        Err(Discard::Blocked.into())
    }

    /// A message that was discarded stays so when it is sealed anew, and its new number is no gap to wait for.
    pub(super) fn check_places_for_blocks(
        &mut self,
        conversation: &Conversation,
        (series, number): (u64, u32),
        places: &[Place],
    ) -> Result<(), Stop> {
        for place in places {
            if let Some(start) = self.block_that_took(conversation.handle, place.series, place.number)? {
                if self.block_that_took(conversation.handle, series, number)?.is_none() {
                    self.remember_blocked(conversation, start, (series, number))?;
                }
                return Err(Discard::Blocked.into());
            }
        }
        Ok(())
    }

    /// By its start.
    fn block_that_took(&self, handle: u32, series: u64, number: u32) -> Result<Option<Instant>, Error> {
        let has_it = |run: &BlockedRun| run.series == series && run.numbers.contains(&number);
        Ok(self.blocked_runs(handle)?.into_iter().find(has_it).map(|run| run.block_start))
    }

    fn ask_their_clock(&mut self, now: Instant, conversation: &mut Conversation) -> Result<(), Error> {
        let (sending, asked) = (&conversation.sending, self.asked_their_clock(conversation.handle)?);
        if asked.is_none() || sending.offer.is_none() || sending.since_offer(now) >= ASKING_GAP {
            self.offer(now, conversation, true);
        }
        self.note_their_clock(conversation.handle, TheirClock::Asked(asked.unwrap_or(self.utmost(now))))
    }

    /// They miss a receipt, so they are there to answer, and our question or their answer may have been lost.
    pub(super) fn ask_their_clock_again(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
    ) -> Result<(), Error> {
        if self.asked_their_clock(conversation.handle)?.is_some() {
            self.ask_their_clock(now, conversation)?;
        }
        Ok(())
    }

    /// What an answer says of our clock. It vouches for the dates of all that has no receipt, or for none.
    pub(super) fn own_clock(&self, now: Instant, conversation: &Conversation) -> Written {
        let mut unsettled = self.outbox.all_of(conversation.handle);
        let is_unset = unsettled.all(|(_, message, _)| {
            message.is_expired || message.written.is_some() && self.is_timed_since(message.sent)
        });
        self.true_time(now).filter(|_| is_unset).map_or(Written::Unknown, Written::whole)
    }

    /// How far an answer shows that its sender's clock may be behind ours. It looks so too if the answer has lain on a
    /// node that was down. One that is days ahead makes dates look old, and so gives `None`.
    fn lag_of(&self, answer: &Incoming<'_>, clock: Written) -> Option<Duration> {
        let (Some(unix), Written::Whole(second)) = (self.true_time(answer.now), clock) else { return None };
        let (ours, theirs) = (unix - Instant::ZERO, Duration::from_secs(second));
        let lag = ours.saturating_sub(answer.delivery.age.saturating_add(SKEW)).saturating_sub(theirs);
        (theirs <= ours + SKEW).then_some(lag)
    }

    /// For the answer to our latest offer. True if their clock agrees with ours.
    pub(super) fn hear_their_clock(
        &mut self,
        answer: &Incoming<'_>,
        handle: u32,
        clock: Written,
    ) -> Result<bool, Error> {
        let lag = self.lag_of(answer, clock);
        if let Some(asked) = self.asked_their_clock(handle)? {
            self.link.held.has_answer = true;
            let lag = lag.filter(|lag| lag.is_zero() || self.utmost(answer.now) - asked < LONGEST_ANSWER);
            let heard = lag.map_or(TheirClock::Doubtful, |lag| TheirClock::Heard { at: answer.now, lag });
            self.note_their_clock(handle, heard)?;
        }
        Ok(lag == Some(Duration::ZERO))
    }

    /// Call after each delivery.
    pub(super) fn reconsider_held(&mut self, now: Instant) -> Result<(), Error> {
        if !self.link.held.has_answer {
            return Ok(());
        }
        for (came, delivery) in std::mem::take(&mut self.link.held).deliveries {
            let delivery = Delivery { age: delivery.age + (now - came), ..delivery };
            if let Err(Stop::Failure(error)) = self.receive(now, &delivery) {
                return Err(error);
            }
        }
        self.tell_node(ToNode::Reconsider);
        Ok(())
    }

    /// When, if the answer has yet to come.
    fn asked_their_clock(&self, handle: u32) -> Result<Option<Instant>, Error> {
        let latest = self.blocks(handle)?.last().map(|block| block.their_clock);
        Ok(if let Some(TheirClock::Asked(at)) = latest { Some(at) } else { None })
    }

    fn note_their_clock(&mut self, handle: u32, their_clock: TheirClock) -> Result<(), Error> {
        let mut blocks = self.blocks(handle)?;
        blocks.last_mut().into_iter().for_each(|block| block.their_clock = their_clock);
        self.records.put(Table::Blocks, handle.into(), &blocks);
        Ok(())
    }

    fn remember_blocked(
        &mut self,
        conversation: &Conversation,
        block_start: Instant,
        (series, number): (u64, u32),
    ) -> Result<(), Error> {
        let handle = conversation.handle;
        let mut runs = self.blocked_runs(handle)?;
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
        Ok(())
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
