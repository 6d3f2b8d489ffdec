//! Changes that overtook our own invitation, or their author's. Repair would bring them again, but not across a block.

use std::time::Duration;

use harbor_bundle::ResidentKey;
use serde::{Deserialize, Serialize};

use super::list::List;
use super::word::{Said, Word};

/// Anyone who knows a group's id can send these.
const MOST_KEPT: usize = 8;
/// Someone with a higher turn has been added again, which voids whatever they did that nobody had taken.
const FIRST_REMOVAL: u64 = 2;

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

fn is_early(list: &List, me: &ResidentKey, from: &ResidentKey) -> bool {
    !list.has(me) || list.turn_of(from) == 0
}

impl Early {
    pub fn keep_if_early(&mut self, list: &List, me: &ResidentKey, arrival: &Arrival) {
        if matches!(arrival.said.word, Word::Change(_) | Word::Absent(1..))
            && is_early(list, me, &arrival.from)
        {
            self.0.push((list.turn_of(&arrival.from), arrival.clone()));
            self.0.drain(..self.0.len().saturating_sub(MOST_KEPT));
        }
    }

    /// Those that are now to be heard again.
    pub fn take_ripe(&mut self, list: &List, me: &ResidentKey) -> Vec<Arrival> {
        let ripe = self.0.extract_if(.., |(_, it)| !is_early(list, me, &it.from));
        let stands = |(turn, it): &(u64, Arrival)| list.turn_of(&it.from) <= FIRST_REMOVAL.max(*turn);
        ripe.filter(stands).map(|(_, it)| it).collect()
    }
}
