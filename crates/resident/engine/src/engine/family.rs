//! The people whom the resident checks in to, and what she last heard of each.

use std::time::Duration;

use super::Engine;
use crate::api::{Item, Message, Party, Problem, Relative, State};
use crate::party;
use crate::store::{Known, Side, Sought};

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
        self.store.relatives()?.into_iter().filter(is_person).map(|known| self.relative(known)).collect()
    }

    fn relative(&self, known: Known) -> Result<Relative, Problem> {
        let (store, key) = (&self.store, known.card.key);
        let latest = |side, sought| store.latest_item(&key, side, sought);
        let is_need = |it: &Message| matches!(it.item, Some(Item::CheckIn { needs_supplies: true, .. }));
        let is_after =
            |it: &Message, other: &Option<Message>| other.as_ref().is_none_or(|old| old.id < it.id);
        let (heard, our_check_in) = (store.latest_from(&key)?, latest(Side::Ours, Sought::CheckIn)?);
        let asked = latest(Side::Ours, Sought::Ask)?.filter(|it| is_after(it, &heard));
        let is_silent = heard.as_ref().is_none_or(|it| store.time_since(it.written_at_ms) >= SILENCE);
        let awaits_answer = asked.as_ref().is_some_and(|it| match it.state {
            State::Waiting | State::Saved => true,
            State::Delivered => store.time_since(it.written_at_ms) < ASKING_PAUSE,
            _ => false,
        });
        Ok(Relative {
            check_in: latest(Side::Theirs, Sought::CheckIn)?,
            need: latest(Side::Theirs, Sought::AboutNeed)?.filter(is_need),
            our_need: latest(Side::Ours, Sought::AboutNeed)?.filter(is_need),
            is_asking: latest(Side::Theirs, Sought::Ask)?.is_some_and(|it| is_after(&it, &our_check_in)),
            is_worth_asking: known.is_family && is_silent && !awaits_answer,
            conversation: self.describe(known)?,
            heard,
            our_check_in,
            asked,
            is_silent,
        })
    }
}

fn is_person(known: &Known) -> bool {
    party::of(&known.card.key) == Party::Person
}
