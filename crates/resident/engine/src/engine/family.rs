//! The people whom the resident checks in to, and what she last heard of each.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_client::{MessageId, Role};

use super::Engine;
use super::sending::pack;
use crate::api::{Content, Item, Label, Message, PAGE_ROWS, Party, Problem, Relative, State};
use crate::party;
use crate::store::{Known, Tidings};

/// An older word may be from before the storm.
const SILENCE: Duration = Duration::from_secs(6 * 3600);
/// Asking again sooner would only take the air that the answers need.
const ASKING_PAUSE: Duration = Duration::from_secs(3600);

/// What goes with the first check-in to a restored reader, who may have lost a need or the end of one.
#[derive(Default)]
struct Restatement {
    ends_needs: bool,
    /// These are then said again.
    needs: Vec<Message>,
    /// After that, the reader has all that stands.
    is_whole: bool,
}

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

    /// A check-in and the restatement that goes with it share a commit, so no need is ended without its repeat.
    pub(super) fn check_in(
        &mut self,
        (contact, to): (&str, &Known),
        label: Label,
        (item, words): (&Item, &str),
    ) -> Result<(), Problem> {
        let Restatement { ends_needs, needs, is_whole } =
            if item.ends_needs() { Restatement::default() } else { self.restatement_for(to)? };
        let mut all = Vec::from_iter(needs.into_iter().filter_map(repeat_of_need));
        all.push((label, item.clone(), words.to_owned()));
        if let (_, Item::CheckIn { replaces_need, .. }, _) = &mut all[0] {
            *replaces_need |= ends_needs;
        }
        let role = if is_whole { Role::Whole } else { Role::Plain };
        all.into_iter().try_for_each(|(its_label, item, words)| {
            let role = if its_label == label { role } else { Role::Repeat };
            self.write(contact, to, its_label, &Content::Item { item, words }, role)
        })
    }

    fn restatement_for(&self, to: &Known) -> Result<Restatement, Problem> {
        let (store, key) = (&self.store, &to.card.key);
        let lost_up_to @ Some(_) = store.restored_after(key)? else { return Ok(Restatement::default()) };
        let Tidings { written, under_way, delivered, .. } = store.tidings(key)?;
        if delivered.check_in > lost_up_to || under_way.end_of_needs > lost_up_to {
            return Ok(Restatement { is_whole: delivered.check_in <= lost_up_to, ..Restatement::default() });
        }
        let end = under_way.end_of_needs.map_or(Ok(None), |id| store.tiding(id))?;
        let mut needs: Vec<Message> =
            written.needs.iter().filter_map(|&id| store.tiding(id).transpose()).collect::<Result<_, _>>()?;
        let (has_had_needs, went_back_after) = (end.is_some() || !needs.is_empty(), store.went_back_after()?);
        needs.retain(|it| !matches!(it.state, State::Cancelled | State::Replaced));
        let husks = store.husks(key)?;
        let has_all_words = needs.extract_if(.., |it| husks.contains(&it.id)).count() == 0;
        if has_all_words && (went_back_after.is_none() || end.map(|it| it.id) > went_back_after) {
            return Ok(Restatement { ends_needs: has_had_needs, needs, is_whole: true });
        }
        // The reader may know more than we do: words that we have erased, or what our own restore has undone.
        needs.retain(|it| {
            it.state == State::Delivered && Some(it.id) > went_back_after && under_way.check_in <= lost_up_to
        });
        Ok(Restatement { ends_needs: false, needs, is_whole: !has_had_needs })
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
    let item = Item::CheckIn { needs_supplies: true, people, replaces_need: false, repeats: None };
    Some((Label::random(), item, line.text.unwrap_or_default()))
}

fn is_person(known: &Known) -> bool {
    party::of(&known.card.key) == Party::Person
}
