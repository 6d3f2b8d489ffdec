//! Calls that may belong together although they have different names, as those of a caller who was restored between them.
//!
//! Each goes to the gateways of the desks that show the other. Only a dispatcher's app can tell whether they do belong.

use std::collections::{BTreeMap, BTreeSet};

use harbor_calls::{Call, MOST_WORDS, Name};

use super::Desks;
use crate::context::Context;

/// The table's calls by their [clues](harbor_bundle::Call::clues).
#[derive(Default)]
pub struct Kin {
    clues: BTreeMap<Name, BTreeSet<u64>>,
    calls: BTreeSet<(u64, Name)>,
}

impl Kin {
    pub fn set(&mut self, name: Name, clues: BTreeSet<u64>) {
        self.remove(name);
        self.calls.extend(clues.iter().map(|&clue| (clue, name)));
        self.clues.insert(name, clues);
    }

    pub fn remove(&mut self, name: Name) {
        self.clues.remove(&name).into_iter().flatten().for_each(|clue| _ = self.calls.remove(&(clue, name)));
    }

    /// Enough for a whole call whose every word was kept apart.
    pub fn of(&self, name: Name) -> BTreeSet<Name> {
        let sharers = |&clue| self.calls.range((clue, [0; 8])..=(clue, [u8::MAX; 8])).take(MOST_WORDS);
        let all = self.clues.get(&name).into_iter().flatten().flat_map(sharers);
        all.map(|&(_, kin)| kin).filter(|&kin| kin != name).collect()
    }
}

impl Desks {
    pub(super) fn gather_kin<D>(&mut self, cx: &Context<D>, name: Name) {
        for (shown, kin) in self.table.kin.of(name).into_iter().flat_map(|kin| [(name, kin), (kin, name)]) {
            let [Some(call), Some(_)] = [shown, kin]
                .map(|name| self.table.exactly(name).filter(|it| it.is_member()).map(|it| it.call()))
            else {
                continue;
            };
            let showing = call.stops.keys().filter(|stop| call.shown_at.contains(&stop.desk));
            // A desk's other gateways get it only if an app there keeps it.
            let stops = showing.filter(|&&stop| call.has_been_to(stop)).map(|&stop| (stop, 0)).collect();
            self.table.edit(cx, kin, |replica| replica.change(&Call { stops, ..Call::default() }));
            self.staff.offer_kin(&self.table, shown, kin);
        }
    }
}
