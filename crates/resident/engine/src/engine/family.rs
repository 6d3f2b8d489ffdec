//! The people whom the resident checks in to, and what she last heard of each.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_client::MessageId;

use super::Engine;
use super::sending::pack;
use crate::api::{Content, Item, Label, Message, PAGE_ROWS, Party, Problem, Relative, State};
use crate::party;
use crate::store::Known;

/// An older word may be from before the storm.
const SILENCE: Duration = Duration::from_secs(6 * 3600);
/// Asking again sooner would only take the air that the answers need.
const ASKING_PAUSE: Duration = Duration::from_secs(3600);

impl Engine {
    pub(super) fn set_family(&mut self, contact: &str, is_family: bool) -> Result<(), Problem> {
        let known = self.known(contact)?;
        if !is_person(&known) {
            return Err(Problem::invalid("only a person can be of your family"));
        }
        self.keep_contact(&known)?;
        self.store.set_family(&known.card.key, is_family)?;
        let now = self.now;
        Ok(self.resident()?.0.choose_family(now, &known.card.key, is_family)?)
    }

    pub(super) fn family(&self) -> Result<Vec<Relative>, Problem> {
        let all = self.store.relatives()?.into_iter().filter(is_person).map(|known| self.relative(known));
        all.filter_map(Result::transpose).collect()
    }

    fn relative(&self, known: Known) -> Result<Option<Relative>, Problem> {
        let (store, tidings) = (&self.store, self.store.tidings(&known.card.key)?);
        let (theirs, ours) = (&tidings.theirs, &tidings.written);
        // Whoever holds a key that she has replaced is owed nothing.
        let has_our_need = !ours.needs.standing.is_empty() && known.former_name.is_none();
        if !(known.is_family || has_our_need || theirs.check_in.or(theirs.ask).is_some()) {
            return Ok(None);
        }
        let line = |id: Option<i64>| id.map_or(Ok(None), |id| store.tiding(id));
        let lines = |ids: &[i64]| {
            let latest = ids[ids.len().saturating_sub(PAGE_ROWS)..].iter();
            latest.filter_map(|&id| store.tiding(id).transpose()).collect::<Result<Vec<_>, _>>()
        };
        let (heard, check_in) = (line(theirs.latest)?, line(theirs.check_in)?);
        let is_answered = |ask: &Message| {
            heard
                .as_ref()
                .is_some_and(|it| it.id > ask.id && it.written_at_ms >= ask.written_at_ms.min(it.at_ms))
        };
        let asked = line(ours.ask)?.filter(|it| !is_answered(it));
        let is_silent = heard.as_ref().is_none_or(|it| store.time_since(it.written_at_ms) >= SILENCE);
        let awaits_answer = asked.as_ref().is_some_and(|it| match it.state {
            State::Waiting | State::Saved => true,
            State::Delivered => store.time_since(it.written_at_ms) < ASKING_PAUSE,
            _ => false,
        });
        let says_safe = matches!(
            heard.as_ref().and_then(|it| it.item.as_ref()),
            Some(Item::CheckIn { needs_supplies: false, .. })
        );
        let doubts = store.doubts(&known.card.key)?;
        let has_later_word = tidings.hidden.is_some() || theirs.latest <= doubts.discarded_after;
        let (needs, our_needs) = (lines(&theirs.needs.lines())?, lines(&ours.needs.lines())?);
        let emergency = line(theirs.emergencies.lines().pop())?;
        Ok(Some(Relative {
            check_in,
            need: needs.last().cloned(),
            needs,
            emergency: emergency.map(|it| Message { is_emergency: true, ..it }),
            is_safe: says_safe && !has_later_word && doubts.ours.is_none(),
            is_from_block: doubts.is_from_block,
            is_ours_from_backup: doubts.may_have_forgotten(&tidings),
            is_from_backup: known.is_from_backup,
            our_check_in: line(ours.check_in)?,
            our_need: our_needs.last().cloned(),
            our_needs,
            is_asking: theirs.ask > tidings.under_way.check_in,
            is_worth_asking: (known.is_family && is_silent || doubts.ours.is_some()) && !awaits_answer,
            conversation: self.describe(known)?,
            heard,
            asked,
            is_silent,
        }))
    }

    /// Those that it replaced go again, unless she has erased them.
    pub(super) fn cancel_check_in(&mut self, contact: &str, label: Label) -> Result<(), Problem> {
        let mut bodies = BTreeMap::new();
        for line in self.store.replaced_check_ins(contact)? {
            if let Some((item, its_label)) = line.item.zip(self.store.label_of(line.id)?) {
                let body = pack(&Content::Item { item, words: line.text.unwrap_or_default() }, false)?;
                bodies.insert(MessageId::from(its_label), self.with_own_name(self.find(contact)?, body)?);
            }
        }
        let now = self.now;
        Ok(self.resident()?.0.cancel_check_in(now, label.into(), |id| bodies.get(&id).cloned())?)
    }
}

fn is_person(known: &Known) -> bool {
    party::of(&known.card.key) == Party::Person
}
