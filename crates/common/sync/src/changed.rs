//! The rows that wait to be sent, in their order.

use std::collections::{BTreeMap, BTreeSet};

/// Rows go by their turns. Within one, those that were given it go in that order, and the rest by their names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Turn {
    /// It also goes ahead of a comparison, and waits for the answers to no other turn.
    Urgent,
    Early,
    #[default]
    Usual,
    Late,
}

type Place = (Turn, u64);

pub struct Changed<Name> {
    queue: BTreeSet<(Place, Name)>,
    /// A row keeps its place while it is under way, in case it is lost.
    places: BTreeMap<Name, Place>,
    places_given: u64,
    pub is_bulk: fn(&Name) -> bool,
}

impl<Name: Copy + Ord> Changed<Name> {
    pub fn new() -> Self {
        Self { queue: BTreeSet::new(), places: BTreeMap::new(), places_given: 0, is_bulk: |_| false }
    }

    fn placed(&self, name: Name) -> (Place, Name) {
        let usual = if (self.is_bulk)(&name) { (Turn::Late, u64::MAX) } else { Place::default() };
        (self.places.get(&name).copied().unwrap_or(usual), name)
    }

    /// False if it was waiting already.
    pub fn insert(&mut self, name: Name) -> bool {
        self.queue.insert(self.placed(name))
    }

    pub fn insert_in(&mut self, turn: Turn, name: Name) {
        self.remove(&name);
        self.places_given += 1;
        self.places.insert(name, (turn, self.places_given));
        self.insert(name);
    }

    pub fn extend(&mut self, names: impl IntoIterator<Item = Name>) {
        names.into_iter().for_each(|name| _ = self.insert(name));
    }

    pub fn remove(&mut self, name: &Name) {
        self.queue.remove(&self.placed(*name));
    }

    /// For a row that has been acknowledged. False if it has changed again.
    pub fn settle(&mut self, name: &Name) -> bool {
        (!self.contains(name)).then(|| self.places.remove(name)).is_some()
    }

    pub fn contains(&self, name: &Name) -> bool {
        self.queue.contains(&self.placed(*name))
    }

    pub fn first(&self) -> Option<&Name> {
        self.queue.first().map(|(_, name)| name)
    }

    pub fn has_urgent(&self) -> bool {
        self.queue.first().is_some_and(|((turn, _), _)| *turn == Turn::Urgent)
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }
}
