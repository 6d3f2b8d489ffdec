//! Keeping a dispatcher's table the same as her gateway's. A restore, a first day and a week away are all the same to it.
//!
//! The app moves no call. It says whether a person is here, and the gateway does the rest.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::app::ToNode;
use harbor_bundle::{Instant, Kind};
use harbor_calls::{Call, FromDesk, MOST_LISTED, Name, ToDesk};

use super::Client;
use super::caller::MEMORY;
use super::table::{Cause, Kept};
use crate::state::Doubted;
use crate::wire::ToCaller;
use crate::{Error, Mark, Storage};

/// The gateway hears of a person no more often than this.
const SIGN_GAP: Duration = Duration::from_secs(1);
/// A new attachment is told of a sign that is this fresh.
const SIGN_LIFE: Duration = Duration::from_secs(10);

impl<S: Storage> Client<S> {
    /// A person is at this desk. Its gateway moves untaken calls on once there has been none for a minute.
    pub fn attend(&mut self, now: Instant) {
        if self.is_dispatcher() && self.calls.sync.attended.is_none_or(|last| now - last >= SIGN_GAP) {
            self.calls.sync.attended = Some(now);
            self.tell_gateway(FromDesk::Attended);
        }
    }

    /// While no calls are shown to anybody, the gateway moves untaken ones on as if this app had stopped.
    pub fn set_shows_calls(&mut self, shows: bool) {
        self.calls.sync.is_hidden = !shows;
    }

    /// Whether this app has shown all the calls that its gateway had for it when it attached.
    pub fn has_all_calls(&self) -> bool {
        !self.is_dispatcher() || self.calls.sync.is_even && self.calls.sync.doubted.is_empty()
    }

    fn tell_gateway(&mut self, word: FromDesk) {
        self.tell_node(ToNode::Calls(word));
    }

    pub(super) fn tell_gateway_of(&mut self, kept: &Kept) {
        self.tell_gateway(FromDesk::Join(kept.name, kept.call.clone()));
    }

    pub(super) fn resume_syncing(&mut self, now: Instant) -> Result<(), Error> {
        self.calls.sync.is_said_hidden = false;
        self.compare_with_gateway(now)?;
        self.review_crossings(now)?;
        if self.calls.sync.attended.is_some_and(|last| now - last < SIGN_LIFE) {
            self.tell_gateway(FromDesk::Attended);
        }
        Ok(())
    }

    /// A new plan, new secrets or a new screen may change what is shown of any call, and what may be believed.
    pub(super) fn review_table(&mut self, now: Instant) -> Result<(), Error> {
        if self.is_dispatcher() {
            for Kept { name, .. } in self.live_calls()? {
                self.join(now, name, &Call::default(), Cause::Gateway)?;
            }
        }
        self.compare_with_gateway(now)
    }

    fn compare_with_gateway(&mut self, now: Instant) -> Result<(), Error> {
        let Some(plan) = self.plan.clone().filter(|_| self.is_dispatcher() && self.link.is_attached()) else {
            return Ok(());
        };
        let is_hidden = self.calls.sync.is_hidden;
        if std::mem::replace(&mut self.calls.sync.is_said_hidden, is_hidden) != is_hidden {
            self.tell_gateway(FromDesk::Shows(!is_hidden));
        }
        let mut calls = self.live_calls()?;
        for old in calls.extract_if(.., |it| now - it.changed >= MEMORY && !it.call.is_open(&plan)) {
            self.retire_call(old.name);
        }
        calls.sort_by_cached_key(|kept| kept.call.is_open(&plan));
        let listed = calls.iter().rev().take(MOST_LISTED).map(|kept| (kept.name, kept.call.digest()));
        self.calls.sync.is_even = false;
        self.tell_gateway(FromDesk::Has(listed.collect()));
        Ok(())
    }

    pub(in crate::client) fn handle_to_desk(&mut self, now: Instant, word: ToDesk) -> Result<(), Error> {
        match word {
            _ if !self.is_dispatcher() => {}
            ToDesk::Join(name, theirs) => self.hear_of_call(now, name, theirs, None, Cause::Gateway)?,
            ToDesk::Kin { of, name, call } => self.hear_of_kin(now, of, name, *call)?,
            ToDesk::Wants(names) => {
                for name in BTreeSet::from_iter(names) {
                    let kept = self.kept(name)?;
                    (!kept.call.is_empty()).then(|| self.tell_gateway_of(&kept));
                }
                self.calls.sync.is_even = true;
                self.hear_early_lists(now)?;
                self.calls
                    .sync
                    .doubted
                    .values_mut()
                    .filter(|it| !it.is_from_afar)
                    .for_each(|it| it.until = now);
            }
            ToDesk::Compare => self.compare_with_gateway(now)?,
        }
        Ok(())
    }

    pub(super) fn drive_syncing(&mut self, now: Instant) -> Result<(), Error> {
        if self.calls.sync.is_said_hidden != self.calls.sync.is_hidden && self.link.is_attached() {
            self.review_table(now)?;
        }
        let due = self.calls.sync.doubted.iter().filter(|(_, it)| it.until <= now);
        for (sent, word) in BTreeSet::from_iter(due.map(|(&word, it)| (it.sent, word))) {
            let Some(Doubted { answer, .. }) = self.calls.sync.doubted.remove(&word) else { continue };
            self.join(
                now,
                self.call_for(word, None)?,
                &Call::default(),
                Cause::Delivery(word, sent, answer),
            )?;
        }
        for (name, _) in Vec::from_iter(self.calls.sync.headless.extract_if(.., |_, at| *at <= now)) {
            self.join(now, name, &self.tried_everywhere(), Cause::Deed)?;
            self.calls.sync.headless.remove(&name);
            self.ask_caller_for_rest(name)?;
        }
        for (name, _) in Vec::from_iter(self.calls.sync.awaited.extract_if(.., |_, at| *at <= now)) {
            self.join(now, name, &Call::default(), Cause::Gateway)?;
        }
        Ok(())
    }

    /// She has the words that no gateway can bring.
    pub(super) fn ask_caller_for_rest(&mut self, name: Name) -> Result<(), Error> {
        let words = self.kept(name)?.call.words;
        let mut open = words.iter().filter(|(_, word)| self.mark_of(&word.marks()) != Mark::Closed);
        if let Some(opened) = open.find_map(|(&name, word)| self.open_word(name, word))
            && self.calls.sync.asked_for.insert(name)
        {
            self.answer_call(&opened, &ToCaller::ShownAlone, Kind::UrgentReceipt, Duration::ZERO);
        }
        Ok(())
    }

    /// Joined to a call, this has every desk's gateway compare its own copy.
    pub(super) fn tried_everywhere(&self) -> Call {
        let mut part = Call::default();
        self.desks().iter().for_each(|desk| part.note_tried(desk.home));
        part
    }
}
