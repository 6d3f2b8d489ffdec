//! Polls of others that a member has left unanswered.
//!
//! If a poll's sender or this modem is a hub, one that this modem could read has most likely reached its addressee too. So one member's misses
//! serve the whole channel, and the rest need not find a death by misses of their own.

use std::collections::BTreeMap;

use crate::wire::Member;
use crate::wire::frame::Frame;

/// A member that has missed so often goes on until it has an answer, or says that its neighbour is down.
pub const WITNESS_MISSES: u32 = 2;
/// The router believes so many.
const WITNESSES: usize = 2;
const MOST_POLLERS: usize = 256;

#[derive(Default)]
pub struct Silences {
    /// For each member that has not been heard since, how often each other has polled it.
    polls: BTreeMap<Member, BTreeMap<Member, u32>>,
    /// The sender and addressee of the last frame, if that was a poll.
    last: Option<(Member, Member)>,
}

impl Silences {
    /// Takes any frame, also this modem's own. Gives the member that it shows to be alive. `is_clear` if nothing hidden
    /// could have spoiled it, and this modem would hear its answer.
    pub fn observe(&mut self, me: Member, frame: &Frame, is_clear: bool) -> Option<Member> {
        let last = self.last.take();
        let sender = match !frame.is_named() {
            true => last.filter(|&(poller, _)| poller == frame.to)?.1,
            false => frame.from,
        };
        self.end(sender);
        if frame.body.polls() {
            self.last = Some((sender, frame.to));
            if is_clear && sender != me && frame.to != me {
                let pollers = self.polls.entry(frame.to).or_default();
                if pollers.len() < MOST_POLLERS || pollers.contains_key(&sender) {
                    pollers.entry(sender).and_modify(|polls| *polls = polls.saturating_add(1)).or_insert(1);
                }
            }
        }
        Some(sender)
    }

    /// The member has been heard, or may have been.
    pub fn end(&mut self, member: Member) {
        self.polls.remove(&member);
    }

    /// A frame that can't be read may be the answer to the last poll.
    pub fn hear_noise(&mut self) {
        let Some((poller, polled)) = self.last.take() else { return };
        self.polls
            .get_mut(&polled)
            .and_then(|it| it.get_mut(&poller))
            .into_iter()
            .for_each(|it| *it = it.saturating_sub(1));
    }

    pub fn of(&self, member: Member) -> Overheard<'_> {
        let last_poller = self.last.filter(|&(_, polled)| polled == member).map(|(poller, _)| poller);
        Overheard { pollers: self.polls.get(&member), last_poller }
    }
}

/// What has been overheard of one member.
#[derive(Clone, Copy)]
pub struct Overheard<'a> {
    pollers: Option<&'a BTreeMap<Member, u32>>,
    /// Its poll may yet be answered.
    last_poller: Option<Member>,
}

impl Overheard<'_> {
    fn each(self) -> impl Iterator<Item = u32> {
        let pollers = self.pollers.into_iter().flatten();
        pollers.map(move |(&poller, polls)| polls.saturating_sub((self.last_poller == Some(poller)).into()))
    }

    /// One poller may just be out of the member's reach, so only so many misses of each count.
    pub fn misses(self, most_each: u32) -> u32 {
        self.each().map(|misses| misses.min(most_each)).sum()
    }

    /// Whether enough others are finding out if the member is down.
    pub fn has_witnesses(self) -> bool {
        self.each().filter(|&misses| misses >= WITNESS_MISSES).count() >= WITNESSES
    }
}
