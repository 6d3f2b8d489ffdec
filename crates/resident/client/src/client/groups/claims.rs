//! Someone whom we don't list says that she has been added. Only a member's word could show that, and the one member who
//! knows may be silent, as when she has blocked us. So the resident is told of the claim until every member has had our
//! digest, and could have answered it.

use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::ResidentKey;
use serde::{Deserialize, Serialize};

use super::list::{Entry, List, Piece, is_in};
use crate::Member;

/// Keys are free, and each new claim costs a probe for every member.
const MOST_CLAIMS: usize = 16;

#[derive(Default, Serialize, Deserialize)]
pub struct Claims {
    entries: BTreeMap<ResidentKey, Entry>,
    /// The members who have confirmed no word of ours since the latest claim.
    silent: BTreeSet<ResidentKey>,
}

impl Claims {
    /// Takes the list of someone who is not on ours. True if every member must now be probed.
    pub fn hear(&mut self, list: &List, [me, from]: [ResidentKey; 2], theirs: &Piece) -> bool {
        let is_open = |entry: &Entry| is_in(entry.turn) && entry.turn > list.turn_of(&entry.key());
        self.entries.retain(|_, entry| is_open(entry));
        let Some(own) = theirs.entries.iter().find(|it| it.key() == from && is_open(it)) else {
            return false;
        };
        let is_new = !self.entries.contains_key(&from) && self.entries.len() < MOST_CLAIMS;
        if is_new {
            self.entries.insert(from, Entry::new(&own.member, own.turn, own.by));
            self.silent = list.members().filter(|key| *key != me).collect();
        }
        is_new
    }

    pub fn withdraw(&mut self, key: &ResidentKey) {
        self.entries.remove(key);
    }

    pub fn awaits(&self, member: &ResidentKey) -> bool {
        self.silent.contains(member)
    }

    pub fn note_confirmation(&mut self, member: &ResidentKey) {
        self.silent.remove(member);
    }

    pub fn claimants(&self, list: &List) -> Vec<Member> {
        let is_unsettled = self.silent.iter().any(|key| list.has(key));
        let open = self.entries.values().filter(|it| is_unsettled && it.turn > list.turn_of(&it.key()));
        open.map(|it| it.member.clone()).collect()
    }
}
