//! Taking in a gateway's copy of a call, which may belong with one that this dispatcher has under another name.

use std::ops::RangeInclusive;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_calls::{Call, Name, Source, Word};

use super::Client;
use super::desk::Opened;
use super::table::{Cause, name_of};
use crate::wire::{CallHeader, CallText};
use crate::{Draft, Error, Mark, Storage};

/// One for each key for calls, of which an open call sees few.
const MOST_SIGNS: usize = 4;

impl<S: Storage> Client<S> {
    /// Gives a call the signs by which gateways find its caller's others.
    pub(super) fn sign_call(&self, call: &mut Call, opened: &Opened) {
        if self.mark_of(&call.words[&name_of(opened.id)].marks()) == Mark::Closed {
            return;
        }
        let is_wanted = |role| role == opened.role || opened.text.form == CallText::RESTORED;
        let roles = self.calls.roles.iter().enumerate().filter(|&(role, _)| is_wanted(role));
        roles.take(MOST_SIGNS).for_each(|(_, role)| call.add_sign(role.sign_of(opened.mailbox)));
        // Her next words under that release had this ticket, and no sign.
        if opened.text.form == CallText::EARLIER && opened.keyed.is_some() {
            opened.ticket.0.first_chunk().into_iter().for_each(|&sign| call.add_sign(sign));
        }
    }

    pub(super) fn hear_of_kin(
        &mut self,
        now: Instant,
        of: Name,
        name: Name,
        theirs: Call,
    ) -> Result<(), Error> {
        let ours = self.kept(of)?.call;
        let has_twins = !self.twins(&ours, &theirs).is_empty() || !self.twins(&theirs, &ours).is_empty();
        if has_twins || self.is_one_story(now, [&ours, &theirs]) {
            self.hear_of_call(now, name, theirs, Some(of), Cause::Gateway)?;
        }
        Ok(())
    }

    /// Whether their caller's app made one call of them, or would have if it had forgotten nothing.
    fn is_one_story(&self, now: Instant, calls: [&Call; 2]) -> bool {
        let [ours, theirs] = calls.map(|call| {
            Vec::from_iter(call.words.iter().filter_map(|(&name, word)| {
                let opened = self.open_word(name, word)?;
                Some((self.age_of_word(now, name, call, &opened, Cause::Gateway), opened))
            }))
        });
        let have_overlapped = {
            let [one, other] = [(calls[0], &ours), (calls[1], &theirs)]
                .map(|(call, words)| self.ages_while_open(now, call, words));
            one.start() <= other.end() && other.start() <= one.end()
        };
        let first_of = |word: &Opened| word.text.follows.unwrap_or(word.id);
        let number = |word: &Opened| self.number_caller(word, word.is_nameless());
        // Under two keys for calls she has two numbers, so those calls are shown side by side.
        let may_be_hers = |one: &Opened, other: &Opened| {
            (one.mailbox, one.is_nameless()) == (other.mailbox, other.is_nameless())
                && (one.role != other.role || number(one) == number(other))
        };
        ours.iter().any(|(our_age, one)| {
            theirs.iter().any(|(age, other)| {
                first_of(one) == first_of(other)
                    || have_overlapped
                        && our_age.abs_diff(*age) < Draft::DEFAULT_LIFETIME
                        && may_be_hers(one, other)
            })
        })
    }

    /// From how long ago a call was last open to how long ago it began. No close precedes a word, whatever its clock read.
    fn ages_while_open(
        &self,
        now: Instant,
        call: &Call,
        words: &[(Duration, Opened)],
    ) -> RangeInclusive<Duration> {
        let since_close = call.words.values().map(Word::marks).map(|marks| match self.mark_of(&marks) {
            Mark::Closed => Duration::from_secs(self.reckoned_s(now).saturating_sub(marks.unix_s()).into()),
            _ => Duration::ZERO,
        });
        let ages = || words.iter().map(|&(age, _)| age);
        ages().chain(since_close).min().unwrap_or_default()..=ages().max().unwrap_or_default()
    }

    /// The call here that a gateway's is, or is part of.
    fn own_name_for(&self, name: Name, theirs: &Call, kin: Option<Name>) -> Result<Name, Error> {
        let is_new = self.kept_word(name)?.is_none();
        let first = theirs.words.get(&name).filter(|_| is_new).and_then(|it| self.open_word(name, it));
        let mut others = Vec::from_iter(kin);
        if let Some(retold) = first.as_ref().filter(|it| it.retold_caller.is_some()) {
            for word in self.words_from(retold.mailbox)? {
                others.push(self.call_for(name_of(word.id), None)?);
            }
        }
        for other in others {
            if !self.twins(&self.kept(other)?.call, theirs).is_empty() {
                return Ok(other);
            }
        }
        match theirs.words.keys().all(|&word| word == name) {
            true => self.call_for(name, first.and_then(|opened| opened.text.follows)),
            false => Ok(name),
        }
    }

    /// A gateway that was upgraded has each word as a call of its own, until an app tells it which belong together.
    pub(super) fn hear_of_call(
        &mut self,
        now: Instant,
        their_name: Name,
        theirs: Call,
        kin: Option<Name>,
        cause: Cause,
    ) -> Result<(), Error> {
        let Some(plan) = self.plan.clone() else { return Ok(()) };
        let name = self.own_name_for(their_name, &theirs, kin)?;
        let mut part = self.kept(name)?.call.screen(theirs, &plan, Source::OwnGateway);
        let sealings = part.words.values().flat_map(|word| &word.sealed);
        let by_tags = sealings.filter_map(|sealed| harbor_bundle::Call::name_by_tag(sealed));
        let mut is_merged = name != their_name;
        for word in Vec::from_iter(part.words.keys().copied().chain(by_tags)) {
            if let Some(apart) = self.kept_word(word)?.filter(|kept| kept.call != name)
                && (part.words.contains_key(&word)
                    || !self.twins(&part, &self.kept(apart.call)?.call).is_empty())
            {
                let (mut apart, mut kept) = (self.take_kept(apart.call)?, self.kept(name)?);
                kept.read.append(&mut apart.read);
                self.put_kept(&kept);
                is_merged |= !part.join(&apart.call).is_empty();
            }
        }
        self.join(now, name, &part, cause)?;
        // Such a word has a letter if it was taken, and nothing leads from it to the other taken words.
        let is_letter =
            |mut it: &[u8]| matches!(CallHeader::take_letter(&mut it), Some(CallHeader::ToDispatcher(_)));
        if !part.words.is_empty() && part.replies.iter().any(|it| is_letter(it)) {
            self.ask_caller_for_rest(name)?;
        }
        if is_merged {
            self.tell_gateway_of(&self.kept(name)?);
        }
        Ok(())
    }
}
