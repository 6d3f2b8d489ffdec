//! Searching names and messages as people type: in any order, letter case and accents aside.

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::canonical_combining_class;

use crate::api::Problem;

/// Each word is one more pass over the history.
const LONGEST_QUERY_BYTES: usize = 1000;

/// Cyrillic and Greek letters and dashes, and the Latin ones that most fonts draw the same. Unicode's whole
/// table would add too much to a phone's first load.
const LOOK_ALIKES: [&str; 2] = [
    "АВЕКМНОРСТУХІЈЅавекмнорстухіјѕΑΒΕΖΗΙΚΜΝΟΡΤΥΧοӀӏǀ‐–−",
    "ABEKMHOPCTYXIJSabekmhopctyxijsABEZHIKMNOPTYXoIll---",
];
/// These look the same only in this letter case, so Ian is not Lan.
const SAME_SHAPES: [&str; 2] = ["Il1|", "Oo0"];

/// Small Latin letters in order, as an English keyboard types them. Unicode doesn't part a stroke from its letter.
const PLAIN: &[(char, &str)] = include!(concat!(env!("OUT_DIR"), "/plain.rs"));

pub struct Query(Vec<String>);

impl Query {
    pub fn new(text: &str) -> Result<Self, Problem> {
        if text.len() > LONGEST_QUERY_BYTES {
            return Err(Problem::invalid("this is too long to search for"));
        }
        Ok(Self(plain(text).split_whitespace().map(str::to_owned).collect()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Any part of a name will do, as one may be a key or be spelt from memory.
    pub fn finds_in_name(&self, name: &str) -> bool {
        let name = plain(name);
        self.0.iter().all(|word| name.contains(word))
    }

    /// A short word must begin one of the text's, or "Elm" would find "helmet". A long one may be part of a compound, and in a
    /// script that has no spaces any may stand anywhere.
    pub fn finds(&self, text: &str) -> bool {
        let text = plain(text);
        let starts_at = |at: usize| !text[..at].chars().next_back().is_some_and(is_of_spaced_word);
        self.0.iter().all(|word| {
            let is_spaced = word.chars().count() < LONG_WORD_LETTERS
                && word.starts_with(is_of_spaced_word)
                && !word.contains(|it: char| it.is_ascii_digit());
            let forms =
                STREET_WORDS.iter().filter(|forms| forms.contains(&word.trim_end_matches('.'))).flatten();
            text.match_indices(word.as_str()).any(|(at, _)| !is_spaced || starts_at(at))
                || forms
                    .into_iter()
                    .any(|form| text.split(|it: char| !it.is_alphanumeric()).any(|it| it == *form))
        })
    }
}

const LONG_WORD_LETTERS: usize = 5;

/// Callers write an address either way.
const STREET_WORDS: [[&str; 2]; 12] = [
    ["street", "st"],
    ["avenue", "ave"],
    ["road", "rd"],
    ["drive", "dr"],
    ["lane", "ln"],
    ["court", "ct"],
    ["place", "pl"],
    ["boulevard", "blvd"],
    ["highway", "hwy"],
    ["apartment", "apt"],
    ["mount", "mt"],
    ["avenida", "av"],
];

/// Latin, Greek and Cyrillic letters. Later scripts lack spaces, or join small words to the next.
fn is_of_spaced_word(letter: char) -> bool {
    letter.is_alphabetic() && letter < '\u{530}'
}

/// Whether a reader would take one name for the other: spaces, accents, letter case, invisible characters and
/// look-alike letters aside.
pub fn looks_like(a: &str, b: &str) -> bool {
    likeness_to(b)(a)
}

/// The same, for comparing many names with one.
pub fn likeness_to(name: &str) -> impl Fn(&str) -> bool + use<> {
    let (own, folded) = (letters(name), fold(&letters(name)));
    let is_alike = |(a, b): (char, char)| {
        a.eq_ignore_ascii_case(&b) || SAME_SHAPES.iter().any(|shape| shape.contains(a) && shape.contains(b))
    };
    move |other| {
        let other = letters(other);
        fold(&other) == folded || other.len() == own.len() && other.chars().zip(own.chars()).all(is_alike)
    }
}

fn letters(name: &str) -> String {
    if name.is_ascii() {
        return name.replace(char::is_whitespace, "");
    }
    let latin =
        |c| LOOK_ALIKES[0].chars().zip(LOOK_ALIKES[1].chars()).find(|pair| pair.0 == c).map_or(c, |it| it.1);
    let is_letter = |&c: &char| !c.is_whitespace() && !is_invisible(c) && canonical_combining_class(c) == 0;
    name.nfkd().filter(is_letter).map(latin).collect()
}

/// Whether two texts spell one name. Letter case and spacing don't matter, but accents do: Hùng is not Hưng.
pub fn is_same_name(a: &str, b: &str) -> bool {
    let spelling = |name: &str| {
        let words = name.split_whitespace().collect::<Vec<_>>().join(" ").replace('’', "'");
        words.to_lowercase().nfc().filter(|&c| !is_invisible(c)).collect::<String>()
    };
    spelling(a) == spelling(b)
}

/// For a name that somebody else chose. No blanks push what follows it out of sight, and nothing turns that around.
/// The two joiners stay, as Persian and emoji need them.
pub fn without_padding(name: &str) -> String {
    let is_blank = |c: char| c.is_whitespace() || c.is_control() || matches!(c, '\u{3164}' | '\u{ffa0}');
    let name = name.replace(|c| is_invisible(c) && !matches!(c, '\u{200c}' | '\u{200d}'), "");
    Vec::from_iter(name.split(is_blank).filter(|word| !word.is_empty())).join(" ")
}

/// Unicode's default ignorable code points, and the blank Braille pattern.
fn is_invisible(c: char) -> bool {
    matches!(c, '\u{ad}' | '\u{34f}' | '\u{61c}' | '\u{115f}'..='\u{1160}' | '\u{17b4}'..='\u{17b5}'
        | '\u{180b}'..='\u{180f}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{206f}'
        | '\u{2800}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}' | '\u{1d173}'..='\u{1d17a}' | '\u{e0000}'..='\u{e0fff}')
}

fn plain(text: &str) -> String {
    let folded = fold(text);
    if folded.is_ascii() {
        return folded;
    }
    let spelling = |(at, c): (usize, char)| match PLAIN.binary_search_by_key(&c, |row| row.0) {
        Ok(row) => PLAIN[row].1,
        Err(_) => &folded[at..at + c.len_utf8()],
    };
    folded.char_indices().map(spelling).collect()
}

fn fold(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let letters = text.nfkd().filter(|&c| canonical_combining_class(c) == 0);
    // Through the capital, ß meets ss and a final sigma meets the other. Phones type a curly apostrophe.
    letters
        .flat_map(char::to_uppercase)
        .flat_map(char::to_lowercase)
        .map(|c| if c == '’' { '\'' } else { c })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_look_the_same_are_told() {
        for name in [
            "José  Peña",
            "Jose\u{301} Pen\u{303}a",
            "JOSE\u{a0}PENA",
            "Jo\u{200b}sé Peña",
            "J\u{43e}sé \u{420}eña",
        ] {
            assert!(looks_like(name, "José Peña"), "{name}");
        }
        for (a, b) in [("Вера", "вера"), ("BiII", "bill"), ("T0WN Ha11", "TOWN Hall")] {
            assert!(looks_like(a, b), "{a}");
        }
        for (a, b) in [("Josie Peña", "José Peña"), ("Ian", "Lan"), ("Mai", "Mal")] {
            assert!(!looks_like(a, b), "{a}");
        }
    }

    #[test]
    fn a_search_finds_what_a_person_would_call_the_same() -> Result<(), Problem> {
        for (typed, text) in [
            ("jose", "José Peña"),
            ("PEÑA jo", "Jose\u{301} Pena"),
            ("strasse", "Hauptstraße 4"),
            ("duc dong ha", "Đức, at Đông Hà"),
            ("lukasz soren", "ŁUKASZ and Søren"),
            ("Łukasz", "Lukasz"),
            ("aegir thor coeur hamrun isik", "Ægir Þór, Sacré-Cœur, Ħamrun, Işık"),
            ("o'neil", "O’Neil"),
            ("避难", "学校是避难所"),
            ("ماء", "نحتاج مَاء"),
            ("100%", "100% dry"),
        ] {
            assert!(Query::new(typed)?.finds(text), "{typed}");
        }
        assert!(!Query::new("road closed")?.finds("The road is open"));
        Ok(())
    }
}
