//! Looking up names and keywords as people type them.

use compact_str::CompactString;
use rustc_hash::FxHashMap;
use unicode_normalization::UnicodeNormalization;

use super::quoted;

/// Long enough for any place name, and short enough for a file name with a suffix.
const LONGEST_NAME_BYTES: usize = 200;

/// Whether two keys or keywords differ only in letter case or width, or in `_` against `-` or a space.
pub fn same_word(typed: &str, word: &str) -> bool {
    let fold = |byte: u8| if matches!(byte, b'-' | b' ') { b'_' } else { byte.to_ascii_lowercase() };
    if !typed.is_ascii() {
        return String::from_iter(typed.nfkc())
            .trim()
            .bytes()
            .map(fold)
            .eq(String::from_iter(word.nfkc()).bytes().map(fold));
    }
    typed == word || typed.trim().bytes().map(fold).eq(word.bytes().map(fold))
}

/// The candidate that `typed` is most likely a slip for: a few letters are wrong, or the unit is.
pub fn closest<'a>(typed: &str, candidates: impl IntoIterator<Item = &'a str>) -> Option<&'a str> {
    if typed.len() > LONGEST_NAME_BYTES {
        return None;
    }
    let typed = typed.to_lowercase();
    let slips = |candidate: &str| {
        let distance = strsim::osa_distance(&typed, &candidate.to_lowercase());
        let stem = candidate.rsplit_once('_').map_or("", |(stem, _unit)| stem);
        let wrong_unit = stem.len() > 2 && typed.starts_with(stem);
        (distance <= candidate.len().div_ceil(4).min(3) || wrong_unit).then_some(distance)
    };
    candidates.into_iter().filter_map(|word| Some((slips(word)?, word))).min().map(|(_, word)| word)
}

/// The names of one kind of thing, numbered in the order in which they were added.
pub struct Names {
    what: &'static str,
    limit: usize,
    /// Short names lie in the table itself, which saves a cache miss on each of millions of lines.
    exact: FxHashMap<CompactString, usize>,
    /// `None` where two names fold to the same.
    folded: FxHashMap<CompactString, Option<usize>>,
}

impl Names {
    pub fn new(what: &'static str, limit: usize) -> Self {
        Self { what, limit, exact: FxHashMap::default(), folded: FxHashMap::default() }
    }

    /// For names that were checked when they were first read.
    pub fn of<'a>(what: &'static str, known: impl IntoIterator<Item = &'a str>) -> Self {
        let mut names = Self::new(what, usize::MAX);
        known.into_iter().enumerate().for_each(|(index, name)| names.insert(name, index));
        names
    }

    pub fn add(&mut self, name: &str) -> Result<(), String> {
        let (what, index) = (self.what, self.exact.len());
        if name.is_empty() || name.len() > LONGEST_NAME_BYTES || name.contains(char::is_control) {
            let rule = format!("1 to {LONGEST_NAME_BYTES} bytes and no control characters");
            return Err(format!("a {what}'s name has {rule}, unlike {}", quoted(name)));
        }
        if self.exact.contains_key(name) {
            return Err(format!("there is already a {what} named {}", quoted(name)));
        }
        if index == self.limit {
            return Err(format!("over the limit of {} {what}s", self.limit));
        }
        self.insert(name, index);
        Ok(())
    }

    fn insert(&mut self, name: &str, index: usize) {
        self.exact.insert(name.into(), index);
        self.folded.entry(fold(name)).and_modify(|slot| *slot = None).or_insert(Some(index));
    }

    /// Letter case, surrounding spaces and the way in which accents are encoded don't matter,
    /// unless they alone tell two names apart.
    pub fn get(&self, name: &str) -> Option<usize> {
        let exact = self.exact.get(name).or_else(|| self.exact.get(name.trim())).copied();
        exact.or_else(|| *self.folded.get(&fold(name))?)
    }

    pub fn find(&self, name: &str) -> Result<usize, String> {
        self.get(name).ok_or_else(|| {
            let guess = closest(name, self.exact.keys().map(|name| &**name));
            let hint = guess.map(|guess| format!("; did you mean {}?", quoted(guess))).unwrap_or_default();
            format!("there is no {} named {}{hint}", self.what, quoted(name))
        })
    }
}

fn fold(name: &str) -> CompactString {
    name.trim().nfkc().flat_map(char::to_lowercase).collect()
}
