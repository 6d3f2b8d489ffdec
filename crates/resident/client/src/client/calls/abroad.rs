//! A dispatcher in another county, where no gateway keeps her calls. Letters keep her copy of a call like the others.
//!
//! She writes each change to her home's gateway or its heir, which sends her the calls that she should have. That gateway may be what she
//! has fled from, so she also says in the call that she is abroad, and writes to every other dispatcher. Each app that has the
//! call then writes every change to her. A letter is a [`Row`], and is answered as one between gateways is.
//! No gateway there can move a call on, so she leaves each word with the nodes, which seek a desk until it is marked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::app::ToNode;
use harbor_bundle::{Instant, Kind, Mailbox};
use harbor_calls::letter::{Cover, FromHome, News, PlanStep, Seal, ToHome, heading};
use harbor_calls::{Call, Digest, Extent, Initials, MOST_LISTED, Name, Row, Source, Word, initials};
use harbor_region::{Desk, NodeId};

use super::desk::DOUBT_TIME;
use super::table::{Cause, Kept};
use super::{Client, Stop, earlier_by};
use crate::state::{Doubted, Letter};
use crate::wire::{Remark, ToDispatcher};
use crate::{Discard, Error, Mark, Storage};

/// Anyone can make a call that doesn't open, so such calls draw one letter in this time.
const PLAN_DOUBT_GAP: Duration = Duration::from_secs(600);

fn has_words(call: &Call) -> bool {
    call.words.values().any(|word| !word.sealed.is_empty())
}

/// The gateway that a letter's heading names.
fn writer_of(whole: &[u8]) -> Result<NodeId, Discard> {
    let &[_, _, high, low] = whole.first_chunk().ok_or(Discard::Malformed)?;
    Ok(NodeId::numbered(u16::from_be_bytes([high, low])))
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
            let listed =
                Vec::from_iter(open.take(MOST_LISTED).map(|it| (it.name, it.call.content().digest())));
            self.write_home(now, News::Lists(listed.clone(), plan.serial));
            let list = ToDispatcher::Lists(listed);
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
            let ours = call.content();
            if listed
                .get(&name)
                .map_or_else(|| call.is_open(&plan) && is_hers(), |&hers| hers != ours.digest())
            {
                self.write_part(now, Some(from), (name, &call), ours, Extent::Whole);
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
        let mut news = call.beyond(known).content();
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
        let desks = Vec::from_iter(self.other_dispatchers().filter(is_untold).cloned());
        for to in desks.iter().map(Some).chain(self.is_abroad().then_some(None)) {
            self.write_part(now, to, (*name, call), news.clone(), Extent::Change(call.content().digest()));
        }
    }

    fn seal_with(&self, gateway: NodeId) -> Option<Seal> {
        Some(Seal::at_desk(&self.identity.signing, self.plan.as_ref()?.key(gateway)?))
    }

    fn write_home(&mut self, now: Instant, news: News) {
        let proof = self.random.draw().tag(b"proof", &[]);
        self.send_home(now, &ToHome { proof, news });
    }

    fn send_home(&mut self, now: Instant, letter: &ToHome) {
        let (home, Some(plan)) = (self.own_desk(), self.plan.clone()) else { return };
        let serial = if let News::PlanAfter(serial) = letter.news { serial } else { plan.serial };
        let heading = heading(ToHome::FORM, self.card().mailbox().hint);
        let sealed = letter.close(&self.identity.signing, heading, serial, &plan, home);
        let envelope = self.dispatch(Mailbox { home, hint: ToHome::HINT }, Kind::Normal, sealed);
        self.send_until(now, letter.proof, envelope, None);
    }

    /// Call with each plan. Her home may have a new key or other heirs, and she may now believe marks that she could not.
    pub(super) fn follow_plan_abroad(&mut self, now: Instant, former: Option<u64>) -> Result<(), Error> {
        let Some(plan) = self.plan.clone().filter(|_| self.is_dispatcher() && self.has_neighbours()) else {
            return Ok(());
        };
        for (row, Letter { envelope, proof, .. }) in self.letters()? {
            if let Some((heading, cover)) =
                Cover::check(&envelope.sealed).filter(|(_, it)| it.serial < plan.serial)
                && let Some(letter) = cover.reopen(heading, &self.identity.signing, proof)
            {
                self.drop_letter(row)?;
                if !matches!(letter.news, News::PlanAfter(_)) && self.listed(&self.card().key).is_some() {
                    self.send_home(now, &letter);
                }
            }
        }
        if former.is_some_and(|former| former != plan.serial) {
            self.calls.sync.has_unopened = false;
            if self.calls.sync.doubted_plan.take().is_some() {
                self.calls.sync.has_listed = false;
                self.tell_node(ToNode::Reconsider);
                self.list_calls(now)?;
            }
        }
        Ok(())
    }

    /// Since her last plan came, this dispatcher has had a call abroad that she could not open.
    pub fn has_unopened_call(&self) -> bool {
        self.calls.sync.has_unopened && self.is_abroad()
    }

    pub(super) fn note_unopened(&mut self, now: Instant) {
        self.calls.sync.has_unopened |= self.is_dispatcher() && self.is_abroad();
        self.doubt_plan(now);
    }

    /// For a dispatcher abroad, whose host has no plan to give her. Her home, or its heir, answers only if it has a later one.
    pub fn ask_home_for_plan(&mut self, now: Instant, after: u64) {
        if self.is_dispatcher() && self.is_abroad() {
            self.write_home(now, News::PlanAfter(after));
        }
    }

    /// The steps towards a newer plan that have come by letter, in order. Nothing has checked their signatures.
    pub fn take_plan_steps(&mut self) -> Vec<PlanStep> {
        std::mem::take(&mut self.calls.sync.plan_steps)
    }

    /// What she can't open or believe may be under a key of a later plan.
    fn doubt_plan(&mut self, now: Instant) {
        let is_due =
            self.is_abroad() && self.calls.sync.doubted_plan.is_none_or(|at| now - at >= PLAN_DOUBT_GAP);
        if let Some(serial) = self.plan.as_ref().filter(|_| is_due).map(|plan| plan.serial) {
            self.calls.sync.doubted_plan = Some(now);
            self.ask_home_for_plan(now, serial);
        }
    }

    pub(super) fn receive_plan_step(&mut self, whole: &[u8]) -> Result<(), Stop> {
        // One that 0.6.0 stored names its gateway only by number.
        let earlier = || self.seal_with(writer_of(whole).ok()?)?.open(whole);
        let step =
            PlanStep::open(&self.identity.signing, whole).filter(|_| self.is_dispatcher()).or_else(earlier);
        self.calls.sync.plan_steps.push(step.ok_or(Discard::Unopened)?);
        Ok(())
    }

    /// Any gateway of her county may write. Only that of her home is trusted as one that she is attached to would be.
    pub(super) fn receive_from_home(&mut self, now: Instant, whole: &[u8]) -> Result<(), Stop> {
        let gateway = writer_of(whole)?;
        let letter = self.seal_with(gateway).filter(|_| self.is_dispatcher()).and_then(|it| it.open(whole));
        let Some((FromHome { name, mut call, .. }, plan)) = letter.zip(self.plan.clone()) else {
            self.note_unopened(now);
            return Err(Discard::Unopened.into());
        };
        let is_shut =
            |(&name, word): (_, &Word)| !word.sealed.is_empty() && self.open_word(name, word).is_none();
        if call.words.iter().any(is_shut) {
            self.note_unopened(now);
        }
        // Her plan may be behind, and lack whoever has taken or closed a word. It must not come as new for that.
        // But if another word needs a person, she must have the whole call.
        let is_all_settled = call.words.values().all(|word| word.marks().mark() != Mark::New);
        for (word, credible) in Call::default().screen(call.clone(), &plan, Source::OwnGateway).words {
            if credible.marks() != call.words[&word].marks() {
                self.doubt_plan(now);
            }
            if is_all_settled && credible.marks().mark() == Mark::New && self.kept_word(word)?.is_none() {
                call.words.remove(&word);
            }
        }
        if call.words.is_empty() {
            return Ok(());
        }
        // Letters that have waited for her come together, and a later one may settle a word.
        for (&name, word) in call.words.iter().filter(|(_, word)| word.mark(&plan) == Mark::New) {
            if let Some(opened) = self.open_word(name, word)
                && self.kept_word(name)?.is_none()
            {
                let sent = earlier_by(now, self.age_of_word(now, name, &call, &opened, Cause::Letter));
                let (answer, until) = (Kind::UrgentReceipt, now + DOUBT_TIME);
                self.calls.sync.doubted.insert(name, Doubted { sent, answer, until, is_from_afar: true });
            }
        }
        if gateway == self.own_desk() {
            return Ok(self.hear_part(now, None, name, Row { part: call, extent: Extent::Whole })?);
        }
        let part = self.kept(self.call_for(name, None)?)?.call.screen(call, &plan, Source::OtherGateway);
        Ok(self.join_part(now, name, part)?)
    }

    /// To a dispatcher, or else to her own home's gateway.
    fn write_part(
        &mut self,
        now: Instant,
        to: Option<&Desk>,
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
        match to {
            Some(desk) => self.write_to_dispatcher(now, desk, kind, &ToDispatcher::Part(name, row)),
            None => self.write_home(now, News::Part(name, row)),
        }
    }

    pub(super) fn hear_part(
        &mut self,
        now: Instant,
        from: Option<&Desk>,
        name: Name,
        row: Row,
    ) -> Result<(), Error> {
        let (Row { part: theirs, extent }, Some(plan)) = (row, self.plan.clone()) else { return Ok(()) };
        self.join_part(now, name, theirs.clone())?;
        let Kept { name, call, .. } = self.kept(self.call_for(name, None)?)?;
        let ours = call.content();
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
