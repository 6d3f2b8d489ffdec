//! What a CAP message calls its areas. No plan says where a zone lies, so a cancellation that draws nothing can't lift a
//! warning in some of its zones alone.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// Of codes, and of names, in an alert. Each takes three bytes of air.
const MOST_TOLD: usize = 24;

/// Marks the digest of all the names together, which follows those of each.
const WORDING: u32 = 1 << 27;
/// What may stand between two names, besides punctuation. An unknown one only has a cancellation refused.
const CONJUNCTIONS: [&str; 7] = ["and", "y", "e", "et", "und", "og", "ak"];

/// Short digests, in rising order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zones {
    codes: Vec<u32>,
    names: Vec<u32>,
}

impl Zones {
    pub fn new<'a, I: IntoIterator<Item = &'a String>>(codes: I, names: I) -> Self {
        let digests = |words: I| {
            let digest = |word: &String| {
                let [a, b, c, ..] = *blake3::hash(word.to_lowercase().as_bytes()).as_bytes();
                u32::from_le_bytes([a, b, c, 0]) >> 3
            };
            let mut all = Vec::from_iter(words.into_iter().filter(|it| !it.is_empty()).map(digest));
            all.sort_unstable();
            all
        };
        Self { codes: digests(codes), names: digests(names) }
    }

    /// Adds a digest of these names that is the same in whatever order they come, and however they are joined.
    pub fn with_wording<'a>(mut self, names: impl IntoIterator<Item = &'a String>) -> Self {
        let mut pieces = BTreeSet::new();
        for name in names.into_iter().map(|it| it.to_lowercase()) {
            for phrase in name.split([';', ',', '&', '/', '+', '、', '，', '；']) {
                let words = Vec::from_iter(phrase.split_whitespace().map(|it| it.trim_end_matches('.')));
                // Alone or at an end, such a word is a name, as in "Zone E".
                let mut rest = &words[..];
                while !rest.is_empty() {
                    let end = (1..rest.len() - 1).find(|&at| {
                        CONJUNCTIONS.contains(&rest[at]) && !CONJUNCTIONS.contains(&rest[at + 1])
                    });
                    let piece = &rest[..end.unwrap_or(rest.len())];
                    rest = &rest[end.map_or(rest.len(), |at| at + 1)..];
                    let articles =
                        piece[..piece.len() - 1].iter().take_while(|it| ["and", "the"].contains(it)).count();
                    pieces.insert(piece[articles..].join(" "));
                }
            }
        }
        let hash = blake3::hash(Vec::from_iter(pieces).join("\0").as_bytes());
        let digest = u32::from_le_bytes(std::array::from_fn(|place| hash.as_bytes()[place]));
        self.names.extend((!self.names.is_empty()).then_some(WORDING | (digest % WORDING)));
        self
    }

    fn each_name(&self) -> &[u32] {
        &self.names[..self.names.partition_point(|&it| it < WORDING)]
    }

    fn wording(&self) -> Option<&u32> {
        self.names.get(self.each_name().len())
    }

    /// Whether an alert has room for them.
    pub(crate) fn are_told(&self) -> bool {
        (1..=MOST_TOLD).contains(&self.codes.len().max(self.each_name().len()))
    }

    /// Whether a warning for these zones outlasts cancellations for those. Names are free text, and one code may be that of
    /// a whole county, so either kind counts wherever the cancellations have it.
    pub(crate) fn outlast(&self, ended: &[&Self]) -> bool {
        let leave_one = |ended: &[&Self]| {
            let lack = |kind: fn(&Self) -> &[u32]| {
                ended.iter().any(|it| !kind(it).is_empty())
                    && kind(self).iter().any(|zone| ended.iter().all(|it| !kind(it).contains(zone)))
            };
            let is_reworded =
                self.wording().is_some() && ended.iter().any(|it| it.wording() == self.wording());
            lack(|it| &it.codes) || lack(Self::each_name) && !is_reworded
        };
        leave_one(ended) && ended.iter().all(|it| leave_one(&[it]))
    }
}
