//! Taking, closing and putting back. A mark is a signed part of its call, and a letter to its caller.

use harbor_bundle::{Instant, Kind, ResidentKey};
use harbor_calls::{Call, Initials, Marks, Name, Statement, Word, initials};

use super::Client;
use super::table::{Cause, Shown, name_of};
use crate::wire::{ToCaller, Written};
use crate::{CallId, Error, Mark, Storage};

impl<S: Storage> Client<S> {
    /// Takes a word, closes it, or with [`Mark::New`] puts it back. It replaces every mark that has been reported.
    pub fn mark(&mut self, now: Instant, word: CallId, mark: Mark) -> Result<(), Error> {
        self.change_marks(now, word, |marks, me, unix_s| match (marks.mark(), mark) {
            (Mark::Closed, Mark::New) => marks.reopen(me, unix_s),
            _ => marks.set(me, mark, unix_s),
        })
    }

    /// Takes back this dispatcher's own mark, and leaves any that others made unawares of it.
    pub fn withdraw_mark(&mut self, now: Instant, word: CallId) -> Result<(), Error> {
        self.change_marks(now, word, |marks, me, unix_s| marks.add(me, Mark::New, unix_s))
    }

    /// Takes a word that nobody has ever marked, and leaves any other as it is.
    pub fn take_if_unmarked(&mut self, now: Instant, word: CallId) -> Result<(), Error> {
        let is_unmarked = self.shown_word(name_of(word))?.is_some_and(|shown| shown.told.marks.is_empty());
        if self.is_dispatcher() && is_unmarked { self.mark(now, word, Mark::Taken) } else { Ok(()) }
    }

    /// Whether these are words of one call.
    pub fn are_one_call(&self, words: [CallId; 2]) -> Result<bool, Error> {
        let [one, other] = words.map(|word| self.call_for(name_of(word), None));
        Ok(one? == other?)
    }

    fn change_marks(
        &mut self,
        now: Instant,
        word: CallId,
        change: impl FnOnce(&mut Marks, Initials, u32),
    ) -> Result<(), Error> {
        let (call, mut shown) = self.word_at_desk(word)?;
        self.attend(now);
        let unix_s = self.date_mark(now, &shown)?;
        let before = shown.told.marks.clone();
        change(&mut shown.told.marks, self.initials(), unix_s);
        let mut part = self.signed(name_of(word), shown.told.marks.clone());
        let name = self.own_name().filter(|_| shown.told.marks.mark() == Mark::Closed);
        let mut whole = self.kept(call)?.call;
        let remarks = name.into_iter().chain(self.replaced_marks(&whole, word, [&before, &shown.told.marks]));
        part.replies
            .extend(remarks.filter_map(|it| self.seal_remark(&it)).filter(|it| whole.add_remark(it.clone())));
        self.join(now, call, &part, Cause::Deed)?;
        self.send_marks_to_caller(now, &shown);
        Ok(())
    }

    /// Where this device and its gateway disagree, it goes by the earlier clock that is not before the word's own date.
    fn date_mark(&self, now: Instant, shown: &Shown) -> Result<u32, Error> {
        let (own, mut written) = (self.version_at(now), None);
        if self.true_time(now).is_none() {
            written = self.sealing_of(shown)?.and_then(|it| Some(self.open_call(&it).ok()?.text.written));
        }
        let is_possible =
            |&unix_s: &u32| matches!(written, Some(Written::Whole(date)) if date <= unix_s.into());
        Ok([own, self.reckoned_s(now)].into_iter().filter(is_possible).min().unwrap_or(own))
    }

    pub(super) fn initials(&self) -> Initials {
        initials(&self.card().key.0)
    }

    pub(super) fn version_at(&self, now: Instant) -> u32 {
        (self.fresh_stamp_ms(now, 0) / 1000).try_into().unwrap_or(u32::MAX)
    }

    /// The part of a call that says that this word has these marks.
    pub(super) fn signed(&self, word: Name, marks: Marks) -> Call {
        let statement = (!marks.is_empty()).then(|| Statement::sign(&self.identity.signing, word, marks));
        Call::of_word(word, Word { statements: statement.into_iter().collect(), ..Word::default() })
    }

    /// Other gateways no longer believe a revoked dispatcher, so whoever has heard of her close signs for it.
    pub(super) fn vouch_for_revoked(&self, call: &mut Call) {
        let Some(plan) = self.plan.as_deref() else { return };
        let is_doubtful = |(_, word): &(&Name, &Word)| {
            let mut listed = Marks::default();
            word.statements.iter().filter(|it| it.is_by_listed(plan)).for_each(|it| listed.merge(&it.marks));
            self.mark_of(&listed) != word.mark(plan)
        };
        let parts =
            call.words.iter().filter(is_doubtful).map(|(&name, word)| self.signed(name, word.marks()));
        Vec::from_iter(parts).iter().for_each(|part| _ = call.join(part));
    }

    /// A take counts only while the plan lists its dispatcher. It is kept, as our plan may be the older one.
    pub(super) fn mark_of(&self, marks: &Marks) -> Mark {
        marks.mark_among(self.desks().iter().map(|desk| desk.key))
    }

    /// The listed dispatchers who made the mark that stands. A close that crossed a take is not among them.
    pub(super) fn holders(&self, marks: &Marks) -> Vec<ResidentKey> {
        let standing = marks.holders().filter(|&by| marks.only(by).mark() == self.mark_of(marks));
        standing.filter_map(|by| self.dispatcher(by)).collect()
    }

    pub(super) fn dispatcher(&self, by: Initials) -> Option<ResidentKey> {
        self.desks().iter().map(|desk| ResidentKey(desk.key)).find(|key| initials(&key.0) == by)
    }

    pub(super) fn send_marks_to_caller(&mut self, now: Instant, shown: &Shown) {
        if !shown.told.marks.is_empty() {
            let word =
                ToCaller::Marks { home: self.card().home, call: shown.id, marks: shown.told.marks.clone() };
            self.write_to_caller(now, shown, Kind::Emergency, &word, None);
        }
    }
}
