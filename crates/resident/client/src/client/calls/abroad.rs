//! A dispatcher in another county, where no gateway keeps her calls. Letters keep her copy of a call like the others.
//!
//! She says in the call that she is abroad. From then on she writes each change to every other dispatcher, and each app
//! that has the call writes every change to her. A letter is a [`Row`], and is answered as one between gateways is.
//! No gateway there can move a call on, so she leaves each word with the nodes, which seek a desk until it is marked.

use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::{Instant, Kind};
use harbor_calls::{Call, Digest, Extent, Initials, MOST_LISTED, Name, Row, Word, initials};
use harbor_region::Desk;

use super::Client;
use super::table::{Cause, Kept};
use crate::wire::{Remark, ToDispatcher};
use crate::{Error, Mark, Storage};

/// Its words, marks and replies.
fn content_of(call: &Call) -> Call {
    Call { words: call.words.clone(), replies: call.replies.clone(), ..Call::default() }
}

fn has_words(call: &Call) -> bool {
    call.words.values().any(|word| !word.sealed.is_empty())
}

fn is_out(crossings: u8) -> bool {
    crossings % 2 == 1
}

impl<S: Storage> Client<S> {
    fn other_dispatchers(&self) -> impl Iterator<Item = &Desk> {
        self.desks().iter().filter(|desk| desk.key != self.card().key.0)
    }

    /// Her answer would end the search for a dispatcher who may be on shift.
    pub(super) fn is_last_resort(&self) -> bool {
        self.is_abroad() && self.other_dispatchers().next().is_some()
    }

    pub(super) fn leaves_with_nodes(&self, call: Name, word: Name) -> Result<bool, Error> {
        let is_new = |word: &Word| self.mark_of(&word.marks()) == Mark::New;
        Ok(self.is_abroad() && self.kept(call)?.call.words.get(&word).is_none_or(is_new))
    }

    fn has_neighbours(&self) -> bool {
        self.plan.as_ref().is_some_and(|plan| plan.region.treaties.is_some())
    }

    /// How often each dispatcher has taken this call across the border.
    fn crossings(&self, call: &Call) -> BTreeMap<Initials, u8> {
        let mut crossings = BTreeMap::new();
        for sealed in call.replies.iter().filter(|_| self.has_neighbours()) {
            if let Some(Remark::Crossed { by, times }) = self.open_remark(sealed) {
                crossings.insert(by, crossings.get(&by).map_or(times, |&known: &u8| known.max(times)));
            }
        }
        crossings
    }

    /// Says in a call which side of the border this dispatcher is on, if it has that wrong.
    pub(super) fn note_crossing(&self, kept: &mut Kept) {
        let (by, Some(plan)) = (self.initials(), self.plan.as_deref()) else { return };
        let times = self.crossings(&kept.call).get(&by).copied().unwrap_or(0);
        if self.is_abroad() != is_out(times) && (is_out(times) || kept.call.is_open(plan)) {
            self.add_remark(kept, &Remark::Crossed { by, times: times.saturating_add(1) });
        }
    }

    /// For the calls that she had before this attachment. What she did on the road, no gateway of her county has heard.
    pub(super) fn review_crossings(&mut self, now: Instant) -> Result<(), Error> {
        if !self.is_dispatcher() || !self.has_neighbours() {
            return Ok(());
        }
        let unsaved = self.letters()?.into_iter().filter(|(_, letter)| self.is_abroad() && !letter.is_saved);
        let untold = BTreeSet::from_iter(unsaved.map(|(_, letter)| letter.envelope.to));
        for before in self.live_calls()? {
            let mut kept = before.clone();
            self.note_crossing(&mut kept);
            let is_untold = self.shown_word(kept.name)?.is_some_and(|word| untold.contains(&word.mailbox));
            self.write_news(now, &kept, &if is_untold { Call::default() } else { before.call.clone() });
            if kept != before {
                self.tell_gateway_of(&kept);
                self.put_kept(&kept);
            }
        }
        self.list_calls(now)
    }

    /// An app that has just started may be behind, and has no gateway to compare with.
    fn list_calls(&mut self, now: Instant) -> Result<(), Error> {
        let Some(plan) = self.plan.clone().filter(|_| self.is_abroad()) else { return Ok(()) };
        if !std::mem::replace(&mut self.calls.sync.has_listed, true) {
            let open = self.live_calls()?.into_iter().rev().filter(|it| it.call.is_open(&plan));
            let list = ToDispatcher::Lists(
                open.take(MOST_LISTED).map(|it| (it.name, content_of(&it.call).digest())).collect(),
            );
            for desk in Vec::from_iter(self.other_dispatchers().cloned()) {
                self.write_to_dispatcher(now, &desk, Kind::Normal, &list);
            }
        }
        Ok(())
    }

    /// Sends her each call that she lists otherwise, and each open one that she has had or holds, and doesn't list.
    pub(super) fn hear_list(
        &mut self,
        now: Instant,
        from: &Desk,
        listed: &[(Name, Digest)],
    ) -> Result<(), Error> {
        if !self.calls.sync.is_even && !self.is_abroad() {
            self.calls.sync.early_lists.insert(from.key, listed.into());
            return Ok(());
        }
        let (her, Some(plan)) = (initials(&from.key), self.plan.clone()) else { return Ok(()) };
        let listed = BTreeMap::from_iter(listed.iter().copied());
        for Kept { name, call, .. } in self.live_calls()?.into_iter().filter(|it| has_words(&it.call)) {
            let is_hers = || {
                self.crossings(&call).contains_key(&her)
                    || call.words.values().any(|it| it.marks().holders().any(|by| by == her))
            };
            let ours = content_of(&call);
            if listed
                .get(&name)
                .map_or_else(|| call.is_open(&plan) && is_hers(), |&hers| hers != ours.digest())
            {
                self.write_part(now, from, (name, &call), ours, Extent::Whole);
            }
        }
        Ok(())
    }

    pub(super) fn hear_early_lists(&mut self, now: Instant) -> Result<(), Error> {
        let mut lists = std::mem::take(&mut self.calls.sync.early_lists);
        for desk in Vec::from_iter(self.other_dispatchers().cloned()) {
            lists.remove(&desk.key).map(|listed| self.hear_list(now, &desk, &listed)).transpose()?;
        }
        Ok(())
    }

    /// For a letter from a dispatcher whom the plan has since dropped. A thief may have written it, so it settles nothing.
    /// But anyone may hand a desk a word, and one that she had taken may be nowhere else.
    pub(super) fn hear_left_words(&mut self, now: Instant, row: Row) -> Result<(), Error> {
        let open = row.part.words.into_iter().filter(|(_, word)| word.marks().mark() != Mark::Closed);
        for (word, Word { sealed, .. }) in open {
            let bare = Word { sealed, ..Word::default() };
            let Some(opened) = self.open_word(word, &bare).filter(|it| it.retold_caller.is_none()) else {
                continue;
            };
            self.join_part(now, self.call_for(word, opened.text.follows)?, Call::of_word(word, bare))?;
        }
        Ok(())
    }

    fn join_part(&mut self, now: Instant, name: Name, mut part: Call) -> Result<(), Error> {
        // Every desk has had this letter, and no gateway knows of the others.
        if has_words(&part) && !self.is_abroad() && !has_words(&self.kept(self.call_for(name, None)?)?.call) {
            part.join(&self.tried_everywhere());
        }
        self.hear_of_call(now, name, part, None, Cause::Letter)
    }

    /// Writes what a call has beyond `known` to those whom no gateway tells.
    pub(super) fn write_news(&mut self, now: Instant, Kept { name, call, .. }: &Kept, known: &Call) {
        let mut news = content_of(&call.beyond(known));
        if news.is_empty() || !has_words(call) {
            return;
        }
        if self.is_abroad() {
            // Nodes bring a word to one desk at a time. Its first mark ends that, so it goes along with its marks.
            news.words.retain(|_, word| !word.statements.is_empty());
            news.words.iter_mut().for_each(|(name, word)| word.sealed = call.words[name].sealed.clone());
        }
        let crossings = self.crossings(call);
        let is_untold = |desk: &&Desk| {
            self.is_abroad() || crossings.get(&initials(&desk.key)).copied().is_some_and(is_out)
        };
        for desk in Vec::from_iter(self.other_dispatchers().filter(is_untold).cloned()) {
            self.write_part(
                now,
                &desk,
                (*name, call),
                news.clone(),
                Extent::Change(content_of(call).digest()),
            );
        }
    }

    fn write_part(
        &mut self,
        now: Instant,
        to: &Desk,
        (name, whole): (Name, &Call),
        mut part: Call,
        extent: Extent,
    ) {
        let Some(plan) = self.plan.clone() else { return };
        if has_words(&part) {
            part.shown_at = whole.shown_at.clone();
        }
        let kind = if part.words.is_empty() { Kind::Normal } else { Kind::Emergency };
        let row = Row { part: part.abbreviated(&plan), extent };
        self.write_to_dispatcher(now, to, kind, &ToDispatcher::Part(name, row));
    }

    pub(super) fn hear_part(&mut self, now: Instant, from: &Desk, name: Name, row: Row) -> Result<(), Error> {
        let (Row { part: theirs, extent }, Some(plan)) = (row, self.plan.clone()) else { return Ok(()) };
        self.join_part(now, name, theirs.clone())?;
        let Kept { name, call, .. } = self.kept(self.call_for(name, None)?)?;
        let ours = content_of(&call);
        match extent {
            Extent::Change(digest) if has_words(&ours) && digest != ours.digest() => {
                self.write_part(now, from, (name, &call), ours, Extent::Whole)
            }
            Extent::Whole => {
                let rest = ours.abbreviated(&plan).beyond(&theirs);
                (!rest.is_empty()).then(|| self.write_part(now, from, (name, &call), rest, Extent::Rest));
            }
            Extent::Change(_) | Extent::Rest => {}
        }
        Ok(())
    }
}
