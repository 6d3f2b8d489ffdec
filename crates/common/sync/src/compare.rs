//! Finds the rows in which two tables differ. One side sums spans of its names, and the other lists those that it sums otherwise.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Table;

const MOST_SPANS: usize = 32;
/// Listing a span of this many rows costs little more than summing it in parts.
const FEWEST_ROWS: usize = 16;
/// Rows of one list, which then fits a message.
const MOST_LISTED: usize = 256;

/// The first name and the sum of each span. The first span has no lower bound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest<Name>(Vec<(Option<Name>, u64)>);

/// All of a table's rows from one name up to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct List<Name> {
    from: Option<Name>,
    before: Option<Name>,
    rows: Vec<(Name, u64)>,
}

/// A table's prints, by name.
pub struct Prints<Name>(Vec<(Name, u64)>);

impl<Name: Copy + Ord + Serialize> Prints<Name> {
    pub fn of(table: &impl Table<Name>) -> Self {
        Self::sorted(table.prints())
    }

    /// Enough of a table for the differences from one list.
    pub fn beside(list: &List<Name>, table: &impl Table<Name>) -> Self {
        Self::sorted(table.prints_between(list.from, list.before))
    }

    fn sorted(mut rows: Vec<(Name, u64)>) -> Self {
        rows.sort_unstable();
        Self(rows)
    }

    pub fn digest(&self) -> Digest<Name> {
        let spans = split(None, &self.0, self.0.len().div_ceil(MOST_SPANS).max(FEWEST_ROWS));
        Digest(spans.into_iter().map(|(from, rows)| (from, sum(rows))).collect())
    }

    /// Of the spans in which this table differs from the digest's.
    pub fn lists(&self, Digest(spans): &Digest<Name>) -> Vec<List<Name>> {
        let mut lists = Vec::new();
        if spans.len() > MOST_SPANS || !spans.is_sorted_by(|a, b| a.0 < b.0) {
            return lists;
        }
        for (place, &(from, theirs)) in spans.iter().enumerate() {
            let end = spans.get(place + 1).and_then(|next| next.0);
            let rows = self.between(from, end);
            if sum(rows) != theirs {
                let parts = split(from, rows, MOST_LISTED);
                let ends = parts.iter().skip(1).map(|next| next.0).chain([end]);
                let parts = parts.iter().zip(ends);
                lists.extend(parts.map(|(&(from, rows), before)| List { from, before, rows: rows.to_vec() }));
            }
        }
        lists
    }

    /// The names that only one of the two has, or that have different values.
    pub fn differences(&self, list: &List<Name>) -> Vec<Name> {
        let [own, theirs] = [self.between(list.from, list.before), &list.rows].map(BTreeSet::from_iter);
        own.symmetric_difference(&theirs).map(|row| row.0).collect()
    }

    pub fn has(&self, name: Name) -> bool {
        self.0.binary_search_by_key(&name, |row| row.0).is_ok()
    }

    fn between(&self, from: Option<Name>, before: Option<Name>) -> &[(Name, u64)] {
        let place = |name| self.0.partition_point(|row| row.0 < name);
        self.0.get(from.map_or(0, place)..before.map_or(self.0.len(), place)).unwrap_or_default()
    }
}

type Span<'a, Name> = (Option<Name>, &'a [(Name, u64)]);

/// At least one span, even of no rows.
fn split<Name: Copy>(from: Option<Name>, rows: &[(Name, u64)], most: usize) -> Vec<Span<'_, Name>> {
    let (first, rest) = rows.split_at(most.min(rows.len()));
    [(from, first)].into_iter().chain(rest.chunks(most).map(|rows| (Some(rows[0].0), rows))).collect()
}

fn sum<Name: Serialize>(rows: &[(Name, u64)]) -> u64 {
    crate::print(&postcard::to_allocvec(rows).expect("a name always encodes"))
}
