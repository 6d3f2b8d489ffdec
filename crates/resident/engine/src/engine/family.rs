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
        Ok(self.store.set_family(&known.card.key, is_family)?)
    }

    pub(super) fn family(&self) -> Result<Vec<Relative>, Problem> {
        let all = self.store.relatives()?.into_iter().filter(is_person).map(|known| self.relative(known));
        all.filter_map(Result::transpose).collect()
    }

    fn relative(&self, known: Known) -> Result<Option<Relative>, Problem> {
        let (store, tidings) = (&self.store, self.store.tidings(&known.card.key)?);
        let (theirs, ours) = (&tidings.theirs, &tidings.written);
        // Whoever holds a key that she has replaced is owed nothing.
        let has_our_need = !ours.needs.is_empty() && known.former_name.is_none();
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
        Ok(Some(Relative {
            check_in,
            needs: lines(&theirs.needs)?,
            need: line(theirs.needs.last().copied())?,
            emergency: line(theirs.emergency)?,
            is_safe: says_safe && tidings.hidden.is_none() && !known.is_from_backup,
            is_from_backup: known.is_from_backup,
            our_check_in: line(ours.check_in)?,
            our_needs: lines(&ours.needs)?,
            our_need: line(ours.needs.last().copied())?,
            is_asking: theirs.ask > tidings.under_way.check_in,
            is_worth_asking: known.is_family && is_silent && !awaits_answer,
            conversation: self.describe(known)?,
            heard,
            asked,
            is_silent,
        }))
    }

    /// A restored reader may have lost a need, or the end of one. So the first check-in after that ends them all, and
    /// those that stand are said again. An app that was itself restored may have forgotten one, and ends none.
    pub(super) fn check_in(
        &mut self,
        (contact, to): (&str, &Known),
        label: Label,
        (item, words): (&Item, &str),
    ) -> Result<(), Problem> {
        let (mut all, mut is_whole) = (Vec::new(), false);
        let mut ends_needs = false;
        if let Some(lost_up_to) = self.store.restored_after(&to.card.key)? {
            let (store, tidings) = (&self.store, self.store.tidings(&to.card.key)?);
            is_whole = tidings.delivered.check_in <= Some(lost_up_to);
            if is_whole && !item.ends_needs() && tidings.under_way.end_of_needs <= Some(lost_up_to) {
                let ids = tidings.under_way.end_of_needs.into_iter().chain(tidings.written.needs);
                let mut lines =
                    ids.filter_map(|id| store.tiding(id).transpose()).collect::<Result<Vec<_>, _>>()?;
                let restored_at_ms = store.own_restore_ms()?;
                let is_of_this_life = |line: &Message| Some(line.at_ms) > restored_at_ms;
                let is_end = |line: &Message| Some(line.id) == tidings.under_way.end_of_needs;
                let knows_all =
                    restored_at_ms.is_none() || lines.iter().any(|it| is_end(it) && is_of_this_life(it));
                (ends_needs, is_whole) = (knows_all && !lines.is_empty(), knows_all || lines.is_empty());
                let is_repeated = !knows_all && tidings.under_way.check_in > Some(lost_up_to);
                lines.dedup_by_key(|line| line.id);
                lines.retain(|line| match line.state {
                    State::Delivered => is_of_this_life(line) && !is_repeated,
                    State::Cancelled | State::Replaced => false,
                    _ => knows_all,
                });
                all.extend(lines.into_iter().filter_map(repeat_of_need));
            }
        }
        all.push((label, item.clone(), words.to_owned()));
        if let (_, Item::CheckIn { replaces_need, .. }, _) = &mut all[0] {
            *replaces_need |= ends_needs;
        }
        all.into_iter().try_for_each(|(its_label, item, words)| {
            self.write(contact, to, its_label, &Content::Item { item, words }, is_whole && its_label == label)
        })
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

fn repeat_of_need(line: Message) -> Option<(Label, Item, String)> {
    let Item::CheckIn { needs_supplies: true, people, .. } = line.item? else { return None };
    let item = Item::CheckIn { needs_supplies: true, people, replaces_need: false };
    Some((Label::random(), item, line.text.unwrap_or_default()))
}

fn is_person(known: &Known) -> bool {
    party::of(&known.card.key) == Party::Person
}
