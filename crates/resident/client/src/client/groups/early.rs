//! Changes that overtook our own invitation, or their author's. Repair would bring them again, but not across a block.

use std::time::Duration;

use harbor_bundle::ResidentKey;
use serde::{Deserialize, Serialize};

use super::list::{List, is_in};
use super::word::{Said, Word};

/// Anyone who knows a group's id can send these.
const MOST_KEPT: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct Arrival {
    pub from: ResidentKey,
    /// Its position and age, unless a block has discarded it.
    pub shown: Option<(u64, Duration)>,
    pub said: Said,
}

/// Each has the turn that its author had when it came.
#[derive(Default, Serialize, Deserialize)]
pub struct Early(Vec<(u64, Arrival)>);

impl Arrival {
    /// Only someone who has been added again states her own.
    fn authors_turn(&self) -> u64 {
        let Word::Change(piece) = &self.said.word else { return 1 };
        piece.entries.iter().find(|it| it.key() == self.from && is_in(it.turn)).map_or(1, |it| it.turn)
    }

    fn is_early(&self, list: &List, me: &ResidentKey) -> bool {
        !list.has(me) || !list.has(&self.from) && list.turn_of(&self.from) < self.authors_turn()
    }
}

impl Early {
    pub fn keep_if_early(&mut self, list: &List, me: &ResidentKey, arrival: &Arrival) {
        if matches!(arrival.said.word, Word::Change(_) | Word::Absent(1..)) && arrival.is_early(list, me) {
            self.0.push((list.turn_of(&arrival.from), arrival.clone()));
            self.0.drain(..self.0.len().saturating_sub(MOST_KEPT));
        }
    }

    pub fn authors_mut(&mut self) -> impl Iterator<Item = &mut ResidentKey> {
        self.0.iter_mut().map(|(_, arrival)| &mut arrival.from)
    }

    /// Those that are now to be heard again.
    pub fn take_ripe(&mut self, list: &List, me: &ResidentKey) -> Vec<Arrival> {
        let ripe = self.0.extract_if(.., |(_, it)| !it.is_early(list, me));
        // To be removed and added again voids whatever she did that nobody had taken.
        let stands = |(turn, it): &(u64, Arrival)| {
            list.turn_of(&it.from) <= it.authors_turn().saturating_add(1).max(*turn)
        };
        ripe.filter(stands).map(|(_, it)| it).collect()
    }
}
