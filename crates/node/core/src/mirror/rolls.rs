//! After a ward's start, its holder probably has all of its texts. So it is first read a *roll* of their names, and says which it
//! lacks. Only then do the two compare tables, which would otherwise differ in every row by their runs.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use harbor_sync::{Pace, Peer};

use super::holders::Original;
use super::rows::{Item, Name};

/// Fewer texts than this fit a few letters themselves.
pub const FEWEST_NAMES: usize = 256;
/// The least and the most names in one roll, and about what each takes of a letter.
const LENGTHS: [usize; 2] = [16, 512];
const NAME_BYTES: usize = 12;
/// So that no turn of either node has to go through all of them.
const MOST_UNDER_WAY: usize = 4;

#[derive(Default)]
pub struct Rolls {
    /// Those that are not yet answered, by their last names. Each has its number, and its names in order.
    by_last: BTreeMap<Original, (u16, Vec<(Original, Item)>)>,
    pub have_begun: bool,
}

impl Rolls {
    pub fn begin(&mut self, peer: &mut Peer<Name>, pace: Pace, mut names: Vec<(Original, Item)>) {
        names.sort_unstable_by_key(|it| it.0);
        let rolls = names.chunks((pace.message_bytes / NAME_BYTES).clamp(LENGTHS[0], LENGTHS[1]));
        self.by_last =
            (0..).zip(rolls).map(|(number, it)| (it[it.len() - 1].0, (number, it.to_vec()))).collect();
        self.send_next(peer);
    }

    fn send_next(&self, peer: &mut Peer<Name>) {
        for name in self.by_last.values().take(MOST_UNDER_WAY).map(|it| Item::Roll(it.0).label()) {
            if !peer.owes(name) {
                peer.note_change(name);
            }
        }
        peer.puts_meeting_off = !self.by_last.is_empty();
    }

    pub fn contains(&self, original: Original) -> bool {
        let roll = self.by_last.range(original..).next();
        roll.is_some_and(|(_, (_, names))| names.binary_search_by_key(&original, |it| it.0).is_ok())
    }

    /// One roll's row, with the names that are still wanted.
    pub fn row(&self, number: u16, is_given: impl Fn(Item) -> bool) -> Option<Bytes> {
        let (_, names) = self.by_last.values().find(|it| it.0 == number)?;
        Some(crate::post::encode(&Vec::from_iter(names.iter().map(|it| it.1).filter(|&it| is_given(it)))))
    }

    /// Puts the names of each roll that has been acknowledged in its place. That says nothing of a name that has been taken back since.
    pub fn expand(
        &mut self,
        peer: &mut Peer<Name>,
        confirmed: &mut Vec<Name>,
        taken_back: &BTreeSet<Original>,
    ) {
        for (roll, _) in Vec::from_iter(confirmed.extract_if(.., |it| matches!(it.0, Item::Roll(_)))) {
            let answered = self.by_last.extract_if(.., |_, it| Item::Roll(it.0) == roll).next();
            let names = answered.into_iter().flat_map(|(_, it)| it.1);
            confirmed.extend(names.filter(|it| !taken_back.contains(&it.0)).map(|it| it.1.label()));
        }
        self.send_next(peer);
    }

    /// A comparison sees to the rest.
    pub fn abandon(&mut self) {
        self.by_last.clear();
    }
}
