//! A call's log: its ranks, notes, crews and marks. Each *deed* is a remark, so it moves with its call, and no node can read it.
//!
//! A mark that stands is in the call already. It becomes a deed only when another replaces it.

use std::collections::BTreeMap;

use harbor_bundle::Instant;
use harbor_calls::{Call, Marks, Name};

use super::Client;
use super::retelling::Twins;
use super::table::Cause;
use crate::wire::{Deed, Remark};
use crate::{Act, CallEvent, CallId, Error, LONGEST_NOTE_BYTES, Storage};

/// Of one call, so that 72 remarks are left for replies, and no notes keep out a crew. Past the last, a desk logs only the
/// marks that it sees.
const MOST_NOTES: usize = 48;
const MOST_OF_CREWS: usize = 24;
const MOST_MARKS: usize = 24;
/// With the longest note, a deed is then within a remark's size.
const MOST_WORDS: usize = 32;

fn is_mark(deed: &Deed) -> bool {
    matches!(deed.act, Act::Marked(_))
}

fn has_room(known: &[Deed], act: &Act) -> bool {
    let is_of_crew = |act: &Act| matches!(act, Act::Crew(..));
    let alike = known.iter().filter(|deed| is_of_crew(&deed.act) == is_of_crew(act));
    alike.count() < if is_of_crew(act) { MOST_OF_CREWS } else { MOST_NOTES }
}

impl<S: Storage> Client<S> {
    /// Ranks these words, or adds a note or news of a crew to them, for every dispatcher. It does all or nothing.
    pub fn act(&mut self, now: Instant, words: &[CallId], act: &Act) -> Result<(), Error> {
        if matches!(act, Act::Noted(text) | Act::Crew(_, text) if text.len() > LONGEST_NOTE_BYTES) {
            return Err(Error::WordsTooLong);
        }
        let (mut calls, mut parts) = (BTreeMap::<Name, Vec<CallId>>::new(), Vec::new());
        for &word in words {
            calls.entry(self.word_at_desk(word)?.0).or_default().push(word);
        }
        for (name, words) in calls {
            let before = self.kept(name)?.call;
            let known = Vec::from_iter(self.deeds(&before).filter(|deed| !is_mark(deed)));
            let order = known.iter().map(|deed| deed.order.saturating_add(1)).max().unwrap_or(1);
            let (by, unix_s, mut call) = (self.initials(), self.reckoned_s(now), before.clone());
            for words in words.chunks(MOST_WORDS) {
                let deed = Remark::Did(Deed { words: words.into(), by, unix_s, order, act: act.clone() });
                if !has_room(&known, act) || !self.seal_remark(&deed).is_some_and(|it| call.add_remark(it)) {
                    return Err(Error::CallFull);
                }
            }
            self.own_name().and_then(|it| self.seal_remark(&it)).map(|name| call.add_remark(name));
            parts.push((name, call.beyond(&before)));
        }
        parts.into_iter().try_for_each(|(name, part)| self.join(now, name, &part, Cause::Deed))
    }

    fn deeds(&self, call: &Call) -> impl Iterator<Item = Deed> {
        call.replies.iter().filter_map(|sealed| match self.open_remark(sealed)? {
            Remark::Did(deed) => Some(deed),
            _ => None,
        })
    }

    /// The remarks that keep the marks which a word is about to lose.
    pub(super) fn replaced_marks(
        &self,
        call: &Call,
        word: CallId,
        [before, after]: [&Marks; 2],
    ) -> Vec<Remark> {
        let (standing, room) =
            (after.standing(), MOST_MARKS.saturating_sub(self.deeds(call).filter(is_mark).count()));
        let replaced = before.standing().into_iter().filter(|mark| !standing.contains(mark)).take(room);
        let deed =
            |(by, mark, unix_s)| Deed { words: vec![word], by, unix_s, order: 0, act: Act::Marked(mark) };
        replaced.map(deed).map(Remark::Did).collect()
    }

    pub(super) fn tell_marks(&mut self, call: CallId, marks: &Marks) {
        for (by, mark, unix_s) in marks.standing() {
            self.tell_of(call, &Deed { words: Vec::new(), by, unix_s, order: 0, act: Act::Marked(mark) });
        }
    }

    /// False if it is about a word that has yet to be shown.
    pub(super) fn tell_deed(&mut self, deed: &Deed, twins: &[Twins]) -> Result<bool, Error> {
        let mut is_told = true;
        for &word in &deed.words {
            match self.shown_as(word, twins)? {
                Some(call) => self.tell_of(call, deed),
                None => is_told = false,
            }
        }
        Ok(is_told)
    }

    /// A mark with no time is a dispatcher's own call, or is from an earlier release.
    fn tell_of(&mut self, call: CallId, &Deed { by, unix_s, order, ref act, .. }: &Deed) {
        if unix_s > 0 {
            self.tell(CallEvent::Did { call, act: act.clone(), by: self.any_dispatcher(by), unix_s, order });
        }
    }
}
