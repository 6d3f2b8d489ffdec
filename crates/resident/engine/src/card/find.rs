//! Finds cards inside whatever mail and chat programs have made of them.
//!
//! A card carries its own check, so every reading of the text can simply be tried.

use harbor_client::{CardError, LONGEST_NAME_BYTES, PrintedCard};
use percent_encoding::percent_decode_str;
use unicode_normalization::UnicodeNormalization;

/// Every version of a card starts with this, a digit and a colon.
const MARK: &str = "HARBOR";
/// More than any version of a card has after its colon.
const MOST_DIGITS: usize = 128;
/// Bounds the work on a text that is made of marks.
const MOST_MARKS: usize = 64;
const BASE32: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";

/// Each card once, with the name beside it. Without any, the most telling error.
pub fn cards(text: &str) -> Result<Vec<(String, PrintedCard)>, CardError> {
    // A link is escaped, and once more by a mail filter that wraps it.
    let peelings = [str::to_owned, unquote, unescape, unescape, untag];
    let (mut text, mut found, mut error) =
        (text.to_owned(), Vec::<(String, PrintedCard)>::new(), CardError::Prefix);
    for peel in peelings {
        text = peel(&text);
        let letters = letters(&text);
        let plain: String = letters.iter().map(|&(_, letter)| letter).collect();
        let marks = plain.match_indices(MARK).map(|(at, _)| (at, &plain[at + MARK.len()..]));
        for (at, rest) in
            marks.filter(|(_, rest)| rest.starts_with(|c: char| c.is_ascii_digit())).take(MOST_MARKS)
        {
            let has_colon = text[letters[at + MARK.len()].0..].chars().nth(1) == Some(':');
            match read(rest, has_colon) {
                Ok(card) if found.iter().any(|(_, known)| *known == card) => {}
                Ok(card) => found.push((name_before(&text[..letters[at].0]), card)),
                Err(cause) if matches!(error, CardError::Prefix | CardError::Mistyped) => error = cause,
                Err(_) => {}
            }
        }
    }
    if found.is_empty() { Err(error) } else { Ok(found) }
}

/// Letters and digits, and where each stands. Wrapping, quoting, bold type and invisible marks fall away.
fn letters(text: &str) -> Vec<(usize, char)> {
    let narrowed = text.char_indices().filter_map(|(at, c)| Some((at, std::iter::once(c).nfkc().next()?)));
    narrowed.filter(|(_, c)| c.is_ascii_alphanumeric()).map(|(at, c)| (at, c.to_ascii_uppercase())).collect()
}

/// `rest` begins with the version. The card ends wherever its check holds.
fn read(rest: &str, has_colon: bool) -> Result<PrintedCard, CardError> {
    let (version, digits) = rest[..rest.len().min(MOST_DIGITS)].split_at(1);
    let digits = digits.replace('0', "O").replace('1', "I").replace('8', "B");
    // A chat program may have turned the colon and the next letter into a smiley.
    let eaten = BASE32.split("").filter(|letter| letter.is_empty() || !has_colon);
    let readings = eaten.flat_map(|first| (0..=digits.len()).map(move |end| (first, end)));
    let mut outcomes =
        readings.map(|(first, end)| format!("{MARK}{version}:{first}{}", &digits[..end]).parse());
    outcomes.find(|outcome| *outcome != Err(CardError::Mistyped)).unwrap_or(Err(CardError::Mistyped))
}

/// A link's `name`, or else the last line with any words.
fn name_before(text: &str) -> String {
    let is_frill = |c: char| {
        c.is_whitespace() || c.is_control() || "*_`\"“”|:：\u{200b}\u{200e}\u{200f}\u{feff}".contains(c)
    };
    let name = match text.strip_suffix("card=") {
        Some(link) => {
            let name = link.rsplit_once("name=").map_or("", |(_, name)| name);
            unescape(name.trim_end_matches("amp;").trim_end_matches('&'))
        }
        None => {
            let mut lines =
                text.rsplit(['\n', '\r']).map(|line| line.trim_start_matches(|c| c == '>' || is_frill(c)));
            lines.find(|line| !line.is_empty()).unwrap_or("").trim_end_matches(is_frill).to_owned()
        }
    };
    if name.len() <= LONGEST_NAME_BYTES { name.replace(char::is_control, " ") } else { String::new() }
}

/// Mail's quoted-printable, as far as it touches a card or a link.
fn unquote(text: &str) -> String {
    text.replace("=\r\n", "")
        .replace("=\n", "")
        .replace("=\r", "")
        .replace("=20", " ")
        .replace("=3A", ":")
        .replace("=3D", "=")
}

fn unescape(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into_owned()
}

/// Drops HTML's tags and entities.
fn untag(text: &str) -> String {
    let drop_between = |text: &str, open: char, close: char| -> String {
        let mut parts = text.split(open);
        let first = parts.next();
        first
            .into_iter()
            .chain(parts.map(|part| part.split_once(close).map_or(part, |(_, rest)| rest)))
            .collect()
    };
    drop_between(&drop_between(text, '<', '>'), '&', ';')
}
