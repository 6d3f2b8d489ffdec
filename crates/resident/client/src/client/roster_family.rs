//! What a [roster](super::roster) tells a restored app of the relatives that its backup lacks.

use harbor_bundle::{Instant, ResidentKey};
use serde::{Deserialize, Serialize};

use super::receive::Stop;
use super::roster::Entry;
use super::{Client, next_stamp_ms};
use crate::state::Table;
use crate::{Contact, Error, Event, FamilyEvent, Storage, Trust};

/// The latest choices, which are the likeliest to be missing from a backup.
const MOST_CHOICES: usize = 64;
/// So many always fit a text.
pub const RELATIVES_A_PIECE: usize = 12;

/// The resident has put a contact in her family, or taken them out. The higher stamp holds.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Choice {
    stamp_ms: u64,
    handle: u32,
    is_family: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Relative {
    entry: Entry,
    name: String,
    stamp_ms: u64,
    is_family: bool,
}

impl<S: Storage> Client<S> {
    /// Notes for the roster that she has just made this choice, or renamed this relative.
    pub fn choose_family(&mut self, now: Instant, key: &ResidentKey, is_family: bool) -> Result<(), Error> {
        let handle = self.book.handle_of(key).ok_or(Error::UnknownContact)?;
        let last_ms = self.choices()?.last().map_or(0, |it| it.stamp_ms);
        self.put_choice(Choice { stamp_ms: next_stamp_ms(self.wall(now), last_ms), handle, is_family })
    }

    /// For a family that was chosen before rosters listed it. Any dated choice overrules these.
    pub fn assume_family(&mut self, keys: impl IntoIterator<Item = ResidentKey>) -> Result<(), Error> {
        let handles = Vec::from_iter(keys.into_iter().filter_map(|key| self.book.handle_of(&key)));
        if self.choices()?.is_empty() {
            for handle in handles {
                self.put_choice(Choice { stamp_ms: 1, handle, is_family: true })?;
            }
        }
        Ok(())
    }

    /// Oldest first.
    fn choices(&self) -> Result<Vec<Choice>, Error> {
        self.records.get_or_default(Table::Family, 0)
    }

    fn put_choice(&mut self, choice: Choice) -> Result<(), Error> {
        let mut choices = self.choices()?;
        choices.retain(|it| it.handle != choice.handle);
        choices.insert(choices.partition_point(|it| it.stamp_ms <= choice.stamp_ms), choice);
        self.records.put(Table::Family, 0, &&choices[choices.len().saturating_sub(MOST_CHOICES)..]);
        self.book.newly_named.push(choice.handle);
        Ok(())
    }

    /// For the roster. `handles` are those that it is about to list.
    pub(super) fn relatives_among(&self, handles: &[u32]) -> Result<Vec<Relative>, Error> {
        let choices = self.choices()?.into_iter().filter(|it| handles.contains(&it.handle));
        let relative = |Choice { stamp_ms, handle, is_family }| {
            self.book.read(&self.records, handle, |it| {
                let name = it.contact.name.clone();
                Relative { entry: Entry::of(it), name, stamp_ms, is_family }
            })
        };
        choices.map(relative).collect()
    }

    /// Repeats a choice that a forgotten life made, unless ours is later.
    pub(super) fn recall_relative(&mut self, now: Instant, relative: Relative) -> Result<(), Error> {
        let Relative { entry, name, stamp_ms, is_family } = relative;
        let handle = match self.handle_of_entry(&entry)?.or(self.recognize(entry.card)?) {
            Some(handle) => handle,
            None if !is_family => return Ok(()),
            None => match self.meet_again(&entry, (!entry.is_blocked).then_some(now)) {
                Ok(handle) => handle,
                Err(Stop::Failure(error)) => return Err(error),
                Err(_) => return Ok(()),
            },
        };
        let choices = self.choices()?;
        let floor_ms = choices.first().filter(|_| choices.len() == MOST_CHOICES).map_or(0, |it| it.stamp_ms);
        if stamp_ms <= choices.iter().find(|it| it.handle == handle).map_or(floor_ms, |it| it.stamp_ms) {
            return Ok(());
        }
        self.put_choice(Choice { stamp_ms, handle, is_family })?;
        let Contact { card, name: ours, trust, .. } =
            self.book.read(&self.records, handle, |it| it.contact.clone())?;
        if is_family && !name.is_empty() && name != ours {
            self.add_contact(card, &name)?;
        }
        if is_family && trust != Trust::Blocked {
            self.with(handle, |_, conversation| Ok(Self::hear_after_restore(now, conversation)))?;
        }
        self.events.push(Event::Family(FamilyEvent::Recalled { contact: card.key, is_family }));
        Ok(())
    }
}
