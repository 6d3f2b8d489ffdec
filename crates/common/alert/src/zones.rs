//! What a CAP message calls its areas. No plan says where a zone lies, so a cancellation that draws nothing can't lift a
//! warning in some of its zones alone.

use serde::{Deserialize, Serialize};

/// Of codes, and of names, in an alert. Each takes three bytes of air.
const MOST_TOLD: usize = 24;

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

    /// Whether an alert has room for them.
    pub(crate) fn are_told(&self) -> bool {
        (1..=MOST_TOLD).contains(&self.codes.len().max(self.names.len()))
    }

    /// Whether a warning for these zones outlasts cancellations for those. Names are free text, and one code may be that of
    /// a whole county, so either kind counts wherever the cancellations have it.
    pub(crate) fn outlast(&self, ended: &[&Self]) -> bool {
        let leave_one = |ended: &[&Self]| {
            let lack = |kind: fn(&Self) -> &[u32]| {
                ended.iter().any(|it| !kind(it).is_empty())
                    && kind(self).iter().any(|zone| ended.iter().all(|it| !kind(it).contains(zone)))
            };
            lack(|it| &it.codes) || lack(|it| &it.names)
        };
        leave_one(ended) && ended.iter().all(|it| leave_one(&[it]))
    }
}
