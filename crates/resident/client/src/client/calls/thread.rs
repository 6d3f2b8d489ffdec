//! A call's replies as every desk reads them: each once, in order, with its date and its fate. All of that is a function of
//! the call's remarks, so it is the same in whatever order those came.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_calls::Call;

use super::Client;
use super::remarks::print_of;
use super::replies::pos_of;
use super::retelling::Twins;
use super::table::{Kept, name_of};
use crate::wire::{self, Remark, Reply};
use crate::{CallEvent, CallId, Draft, Error, Fate, ShownReply, Storage};

/// Between looks at a reply whose time has run out by a clock that is in doubt.
const LOOK_GAP: Duration = Duration::from_secs(60);

/// All that a call says of one reply.
pub(super) struct Entry {
    pub reply: Reply,
    pub is_retold: bool,
    /// The nonce that its caller knows it by, if anybody has kept that.
    pub sent_as: Option<[u8; 4]>,
    /// Of the remarks that have its words, and of those that say how it has fared.
    prints: Vec<[u8; 8]>,
    outcomes: BTreeSet<(Outcome, [u8; 8])>,
}

/// What its author's app has said of a reply. The greatest stands.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Awaited,
    Expired,
    Confirmed,
    Cancelled,
}

/// For a reply that is awaited no longer.
fn fate_of(outcome: Option<Outcome>) -> Fate {
    match outcome {
        Some(Outcome::Cancelled) => Fate::Cancelled,
        Some(Outcome::Expired | Outcome::Awaited) => Fate::Expired,
        Some(Outcome::Confirmed) | None => Fate::Sent,
    }
}

fn is_confirmed(outcome: Option<Outcome>) -> bool {
    outcome == Some(Outcome::Confirmed)
}

impl Entry {
    pub fn has_line(&self, kept: &Kept) -> bool {
        self.prints.iter().any(|print| kept.read.contains(print))
    }

    fn outcome(&self) -> Option<Outcome> {
        self.outcomes.last().map(|&(outcome, _)| outcome)
    }

    /// A desk that retells a letter knows only when it came, so a retold reply's rank just settles ties.
    fn order(&self) -> (u32, &Reply) {
        (if self.is_retold { self.reply.unix_s } else { u32::MAX }, &self.reply)
    }

    pub fn goes_by(&self, nonce: [u8; 4]) -> bool {
        self.reply.nonce == nonce || self.sent_as == Some(nonce)
    }
}

impl<S: Storage> Client<S> {
    /// The oldest comes first.
    pub(super) fn thread_of(&self, call: &Call) -> Vec<Entry> {
        let opened = call.replies.iter().filter_map(|it| Some((self.open_remark(it)?, print_of(it))));
        let (mut entries, mut fates) = (BTreeMap::new(), Vec::new());
        for (remark, print) in BTreeSet::from_iter(opened) {
            let mut add = |sent_as, reply: Reply, is_retold| {
                let entry = entries.entry(reply.nonce).or_insert(Entry {
                    reply: reply.clone(),
                    is_retold,
                    sent_as,
                    prints: Vec::new(),
                    outcomes: BTreeSet::new(),
                });
                // A letter's age errs low.
                if reply.unix_s < entry.reply.unix_s {
                    entry.reply = reply;
                }
                entry.sent_as = entry.sent_as.or(sent_as);
                entry.prints.push(print);
            };
            match remark {
                Remark::Said(reply) => add(Some(reply.nonce), reply, false),
                Remark::Retold { reply, sent_as } => add(sent_as, reply, true),
                Remark::Unsaid(nonce) => fates.push((nonce, Outcome::Cancelled, print)),
                Remark::Expired(nonce) => fates.push((nonce, Outcome::Expired, print)),
                Remark::Awaited(nonce) => fates.push((nonce, Outcome::Awaited, print)),
                Remark::Confirmed(nonce) => fates.push((nonce, Outcome::Confirmed, print)),
                Remark::Holds { .. }
                | Remark::Late
                | Remark::Did(_)
                | Remark::MayDate { .. }
                | Remark::Crossed { .. }
                | Remark::Caller { .. }
                | Remark::Dispatcher { .. } => {}
            }
        }
        let mut entries = Vec::from_iter(entries.into_values());
        for (nonce, outcome, print) in fates {
            for entry in entries.iter_mut().filter(|entry| entry.goes_by(nonce)) {
                entry.outcomes.insert((outcome, print));
            }
        }
        entries.sort_by(|a, b| a.order().cmp(&b.order()));
        entries
    }

    /// Tells of each reply that has an unread remark, and of those at the positions that are wanted `again`.
    pub(super) fn show_replies(
        &mut self,
        now: Instant,
        kept: &mut Kept,
        twins: &[Twins],
        again: &[u64],
    ) -> Result<(), Error> {
        let thread = self.thread_of(&kept.call);
        self.calls.sync.awaited.remove(&kept.name);
        for (place, entry @ Entry { reply, prints, outcomes, .. }) in thread.iter().enumerate() {
            let age =
                (self.reckoned(now) - Instant::ZERO).saturating_sub(Duration::from_secs(reply.unix_s.into()));
            // Its author's app may be off when its time runs out, so the remark that it is awaited stays unread until then.
            let is_awaited = entry.outcome() == Some(Outcome::Awaited)
                && (age < Draft::DEFAULT_LIFETIME || self.true_time(now).is_none());
            if is_awaited {
                let at = now + Draft::DEFAULT_LIFETIME.saturating_sub(age).max(LOOK_GAP);
                self.calls.sync.awaited.entry(kept.name).or_insert(at);
            }
            let fate = if is_awaited { Fate::Sent } else { fate_of(entry.outcome()) };
            let told = outcomes.iter().rfind(|(_, print)| kept.read.contains(print)).map(|it| it.0);
            let pos = pos_of(reply.nonce);
            let is_told = prints.iter().all(|it| kept.read.contains(it))
                && fate == fate_of(told)
                && is_confirmed(entry.outcome()) == is_confirmed(told)
                && !again.contains(&pos);
            let read = |kept: &mut Kept| {
                outcomes.iter().for_each(|(_, print)| _ = kept.read.remove(print));
                kept.read
                    .extend(prints.iter().chain(outcomes.iter().filter(|_| !is_awaited).map(|it| &it.1)));
            };
            if is_told {
                read(kept);
            }
            if is_told || super::await_model(&reply.words).is_err() {
                continue;
            }
            let Some(call) = self.shown_as(reply.word, twins)? else { continue };
            let own = self.calls.replies.values().filter(|&own| entry.is_retold || own > reply);
            let later = thread[place + 1..].iter().map(|it| &it.reply).chain(own);
            self.tell(CallEvent::Replied(Box::new(ShownReply {
                call,
                pos,
                precedes: later.map(|it| pos_of(it.nonce)).collect(),
                by: Some(self.any_dispatcher(reply.by)),
                words: wire::words_of(reply.words.clone()),
                age,
                fate,
                is_confirmed: entry.outcome().map(|outcome| outcome == Outcome::Confirmed),
                is_new: !entry.has_line(kept),
            })));
            read(kept);
            // A backup may still be sending what was cancelled after it was made.
            let own = self.calls.replies.iter().find(|(_, own)| entry.goes_by(own.nonce));
            if let Some((&letter, _)) = own.filter(|_| fate == Fate::Cancelled) {
                self.drop_letter(letter)?;
            }
        }
        Ok(())
    }

    /// The replies in the calls that have these words, as their caller knows them, but for those that were cancelled. The
    /// oldest comes first.
    pub(super) fn replies_beside(&self, words: impl Iterator<Item = CallId>) -> Result<Vec<Reply>, Error> {
        let names = words.map(|word| self.call_for(name_of(word), None));
        let mut replies = BTreeSet::new();
        for name in names.collect::<Result<BTreeSet<_>, _>>()? {
            let standing = self
                .thread_of(&self.kept(name)?.call)
                .into_iter()
                .filter(|it| it.outcome() != Some(Outcome::Cancelled));
            replies.extend(standing.filter_map(|it| Some(Reply { nonce: it.sent_as?, ..it.reply })));
        }
        Ok(replies.into_iter().collect())
    }
}
