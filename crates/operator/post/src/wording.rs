//! What people outside read, and the marks in it by which their answers find the way back.

use std::fmt::Write;

use harbor_desktop::api::SafeRecord;

use crate::languages::{CODE_FOR, DAYS_OLD, FOOT, HOURS_OLD, NO_WORDS, START_WITH, TOO_LATE, WHOSE};
use crate::ledger::Postcard;
use crate::way::{Arrival, Kind, Letter};
use crate::{DAY_S, hash};

const TOKEN_START: &str = "hr-";
const TOKEN_DIGITS: usize = 20;
/// The end of each postcard by email, and so of a copy that an answer quotes.
pub const LAST_LINE: &str = "Reply STOP to get no more postcards.";
/// An old "I'm safe" must not pass for a new one.
const NOTABLE_AGE_S: i64 = 3600;
const MOST_RECORDS_TOLD: [usize; 2] = [200, 2];
const MOST_WRITERS_NAMED: usize = 3;
const QUOTED_CHARS: usize = 24;

/// Nobody can guess one, as a postcard's number is random and travels sealed.
pub fn token(parts: &[&str]) -> String {
    format!("{TOKEN_START}{}", &hash(parts).to_hex()[..TOKEN_DIGITS])
}

pub fn tokens_in(text: &str) -> impl Iterator<Item = String> {
    let whole = text
        .match_indices(TOKEN_START)
        .filter_map(|(at, _)| text.get(at..at + TOKEN_START.len() + TOKEN_DIGITS));
    whole.filter(|it| it[TOKEN_START.len()..].bytes().all(|it| it.is_ascii_hexdigit())).map(String::from)
}

/// For one resident and one number, such as K7M2. No word looks so.
pub fn code(postcard: &Postcard) -> String {
    let (letters, digits) = (b"ACDEFGHJKMNPQRTUVWXY", b"234679");
    let hash = hash(&["code", &postcard.resident, &postcard.address]);
    let alphabets = [&letters[..], digits, letters, digits].into_iter().zip(hash.as_bytes());
    alphabets.map(|(all, &byte)| char::from(all[usize::from(byte) % all.len()])).collect()
}

/// Three digits, which follow a code to say which held text is meant.
pub fn mark(text: &Arrival) -> String {
    (100 + text.number % 900).to_string()
}

/// The code with which a text starts, any mark after that, and the rest.
pub fn split_code(text: &str) -> Option<(&str, &str, &str)> {
    let text = text.trim().trim_start_matches(['"', '“', '\'', '(', '#']);
    let (first, rest) = text.split_at(text.find(|c: char| !c.is_ascii_alphanumeric()).unwrap_or(text.len()));
    let (code, mark) = first.split_at_checked(4)?;
    let is_code = matches!(code.as_bytes(), [a, b'0'..=b'9', c, b'0'..=b'9'] if a.is_ascii_alphabetic() && c.is_ascii_alphabetic());
    let is_mark = matches!(mark.len(), 0 | 3) && mark.bytes().all(|it| it.is_ascii_digit());
    let rest =
        rest.trim_start_matches(['"', '”', '\'', ')']).trim_start_matches([':', ',', '.', '：', '，', '。']);
    (is_code && is_mark).then(|| (code, mark, rest.trim_start().trim_start_matches("- ")))
}

fn name(postcard: &Postcard) -> String {
    Some(one_line(&postcard.name)).filter(|it| !it.is_empty()).unwrap_or("A resident".into())
}

fn one_line(text: &str) -> String {
    text.replace(char::is_control, " ").split_whitespace().collect::<Vec<_>>().join(" ")
}

fn ago(span_s: i64) -> String {
    match (span_s / 3600, span_s / DAY_S) {
        (..1, _) => "under an hour ago".into(),
        (1, _) => "an hour ago".into(),
        (hours, ..2) => format!("{hours} hours ago"),
        (_, days) => format!("{days} days ago"),
    }
}

pub fn postcard(postcard: &Postcard, words: &str, region: &str, now_s: i64) -> Letter {
    let (name, age_s) = (name(postcard), now_s - postcard.written_s);
    let (phrase, count) =
        if age_s < 2 * DAY_S { (HOURS_OLD, age_s / 3600) } else { (DAYS_OLD, age_s / DAY_S) };
    let (language, words) = (postcard.language, words.replace(|c: char| c.is_control() && c != '\n', " "));
    let late = language.both(" / ", |it| it.say(phrase, &[&count.to_string()]));
    let late = if age_s >= NOTABLE_AGE_S { format!(" ({late})") } else { String::new() };
    let body = match Kind::of(&postcard.address) {
        Kind::Text => {
            let foot = language.both(" / ", |it| it.say(START_WITH, &[&code(postcard)]));
            format!("{name} via Harbor Reach{late}: {words} - {foot}")
        }
        Kind::Email => {
            let foot = language.both("\n\n", |it| it.say(FOOT, &[&format!("{name}{late}"), region]));
            format!("{words}\n\n-- \n{foot}\n{LAST_LINE}\n")
        }
    };
    Letter {
        token: postcard.token.clone(),
        to: postcard.address.clone(),
        sender_name: format!("{name} via Harbor Reach"),
        subject: format!("Postcard from {name} [{}]", postcard.token),
        body,
        is_automatic: false,
    }
}

pub fn note(token: &str, to: &str, words: &str, region: &str) -> Letter {
    Letter {
        token: token.into(),
        to: to.into(),
        sender_name: "Harbor Reach".into(),
        subject: format!("From the post office of {}", one_line(region)),
        body: words.into(),
        is_automatic: true,
    }
}

/// `writers` has the latest first, and is not empty.
pub fn whose(text: &Arrival, writers: &[Postcard]) -> String {
    let start = String::from_iter(one_line(&text.words).chars().take(QUOTED_CHARS));
    writers[0].language.both(" / ", |language| {
        let choice = |it| language.say(CODE_FOR, &[&(code(it) + &mark(text)), &name(it)]);
        let choices = Vec::from_iter(writers.iter().take(MOST_WRITERS_NAMED).map(choice));
        language.say(WHOSE, &[&start, &choices.join("; ")])
    })
}

pub fn no_words(writer: &Postcard) -> String {
    writer.language.both(" / ", |it| it.say(NO_WORDS, &[&name(writer), &code(writer)]))
}

pub fn too_late(postcard: &Postcard) -> String {
    postcard.language.both(" / ", |it| it.say(TOO_LATE, &[]))
}

pub const NO_CODE: &str =
    "Not passed on. This office carries only answers to postcards. Start one with the code in its postcard.";
pub const UNPLACED: &str = "Not passed on yet, as this office has no record of that postcard. \
    It keeps your answer for 30 days, in case the sender's app tells of it.";
pub const SHARED_CODE: &str = "Not passed on, as two people who have written to you have that code.";
pub const STOPPED: &str = "You will get no more postcards. Reply START to get them again.";
pub const TOO_MANY_LOOK_UPS: &str =
    "This office can make no more look-ups for you today. Ask again tomorrow.";

pub fn records(kind: Kind, who: &str, records: &[&SafeRecord], now_s: i64) -> String {
    if records.is_empty() {
        return format!(
            "No record for {who} so far. That says nothing of how they are. We will write if one comes in 30 days."
        );
    }
    let (mut text, most) =
        (format!("Not verified, as anyone can post under {who}."), MOST_RECORDS_TOLD[kind as usize]);
    for record in records.iter().take(most) {
        let word = match record {
            SafeRecord { is_second_hand: true, .. } => "reported safe by someone else",
            SafeRecord { needs_supplies: true, .. } => "needs supplies",
            _ => "safe",
        };
        let age = ago(now_s - record.written_at_ms / 1000);
        _ = write!(text, "\n{}: {word}, {age}. {}", one_line(&record.name), one_line(&record.words));
    }
    if records.len() > most {
        _ = write!(text, "\nThere are {} other records, which may say otherwise.", records.len() - most);
    }
    if kind == Kind::Text { one_line(&text) } else { text }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_is_found_however_a_phone_types_it_and_no_words_go_with_it() {
        for typed in [
            "K7M2 -5 here",
            " K7M2: -5 here",
            "“K7M2” -5 here",
            "K7M2 - -5 here",
            "K7M2，-5 here",
            "K7M2\n-5 here",
        ] {
            assert_eq!(split_code(typed), Some(("K7M2", "", "-5 here")), "{typed}");
        }
        assert_eq!(split_code("k7m2418."), Some(("k7m2", "418", "")));
        assert_eq!(split_code("K7M2418。"), Some(("K7M2", "418", "")));
        assert_eq!(split_code("K7M2 418"), Some(("K7M2", "", "418")));
        assert_eq!(split_code("K7M2我们很好"), Some(("K7M2", "", "我们很好")));
        assert_eq!(["Thanks", "A1C3D is the door", "K7M", "é7M2"].map(split_code), [None; 4]);
    }
}
