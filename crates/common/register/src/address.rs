//! One spelling of a phone number or an email address, however it was typed.
//!
//! A region has no country, and its people type a number with or without one. So a number stands for its national part,
//! which needs only the length of each calling code. `journal/register.md` says why no library does this.

use std::str::FromStr;

use unicode_normalization::UnicodeNormalization;

/// The longest address that SMTP carries.
const LONGEST_BYTES: usize = 254;
/// E.164's limit.
const MOST_DIGITS: usize = 15;
/// What comes before these is a trunk prefix, such as the 1 of North America.
const NATIONAL_DIGITS: usize = 10;
/// Seven are most likely a North American number that lacks its area code.
const FEWEST_DIGITS: usize = 8;
const FEWEST_DIGITS_AFTER_CODE: usize = 5;
/// Of the other calling codes, 1 and 7 have one digit and the rest have three (ITU-T E.164).
const TWO_DIGIT_CODES: [u8; 44] = [
    20, 27, 30, 31, 32, 33, 34, 36, 39, 40, 41, 43, 44, 45, 46, 47, 48, 49, 51, 52, 53, 54, 55, 56, 57, 58,
    60, 61, 62, 63, 64, 65, 66, 81, 82, 84, 86, 90, 91, 92, 93, 94, 95, 98,
];
/// No area of Brazil has these numbers, or any that ends in 0.
const NOT_BRAZILS_AREAS: [&str; 9] = ["23", "25", "26", "29", "36", "39", "52", "56", "59"];
/// Some mobiles' numbers in Brazil and Russia begin so, and no calling code for a country does.
const NO_CODES: [&str; 8] = ["219", "289", "429", "699", "89", "969", "979", "999"];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address(String);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddressError {
    /// It may be a name.
    Neither,
    TooFewDigits,
    TooManyDigits,
    /// It is one number with a plus in front, and another without.
    MayLackPlus,
    BadEmail,
}

impl Address {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(typed: &str) -> Result<Self, AddressError> {
        Self::spellings(typed).map(|[short, _]| Self(short))
    }
}

impl Address {
    /// All that a post office needs to reach it. A number keeps its country code, after a plus, or its trunk prefix.
    pub fn to_dial(typed: &str) -> Result<String, AddressError> {
        Self::spellings(typed).map(|[_, whole]| whole)
    }

    fn spellings(typed: &str) -> Result<[String; 2], AddressError> {
        if typed.len() > 4 * LONGEST_BYTES {
            return Err(AddressError::Neither);
        }
        // A phone's list of contacts puts marks of direction around what is copied from it.
        let is_unseen = |c: &char| matches!(c, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}');
        let text = typed.nfkc().filter(|c| !is_unseen(c)).collect::<String>().to_lowercase();
        let text = text.trim();
        if text.contains('@') { email(text).map(|it| [it.clone(), it]) } else { number(text) }
    }
}

fn email(text: &str) -> Result<String, AddressError> {
    let text = text.strip_suffix('>').and_then(|it| it.rsplit_once('<')).map_or(text, |(_, inside)| inside);
    let text = text.trim_start_matches("mailto:").trim().trim_end_matches('.');
    let (user, domain) = text.split_once('@').ok_or(AddressError::BadEmail)?;
    let is_sound = !user.is_empty()
        && text.len() <= LONGEST_BYTES
        && !user.contains(|c: char| c.is_whitespace() || c.is_control() || "<>,;".contains(c))
        && domain.contains('.')
        && domain.split('.').all(|it| !it.is_empty() && it.chars().all(|c| c.is_alphanumeric() || c == '-'));
    is_sound.then(|| text.to_owned()).ok_or(AddressError::BadEmail)
}

fn number(text: &str) -> Result<[String; 2], AddressError> {
    let is_filler = |c: char| {
        c.is_whitespace()
            || matches!(c, '-' | '.' | '/' | '(' | ')' | '\'' | '\u{2010}'..='\u{2015}' | '\u{2212}')
    };
    // A program that took the cell for a number writes it with a point and zeros.
    let is_float = |(whole, zeros): &(&str, &str)| {
        whole.len() >= FEWEST_DIGITS && whole.parse::<u64>().is_ok() && zeros.bytes().all(|it| it == b'0')
    };
    let text = text.split_once('.').filter(is_float).map_or(text, |(whole, _)| whole);
    let text = text.trim_start_matches("tel:").replace(is_filler, "");
    let digits = text.strip_prefix('+').unwrap_or(&text);
    if digits.is_empty() || !digits.bytes().all(|it| it.is_ascii_digit()) {
        return Err(AddressError::Neither);
    }
    // A mobile in São Paulo, or a short number that is dialled from America.
    if text.starts_with("0119") && text.len() == 12 {
        return Err(AddressError::MayLackPlus);
    }
    // Britain has areas that begin with 011, and its numbers have 11 digits.
    let from_america = || text.strip_prefix("011").filter(|_| text.len() > 11);
    let international = match text.strip_prefix('+').or(text.strip_prefix("00")).or_else(from_america) {
        None if has_lost_its_plus(digits)? => Some(digits),
        marked => marked,
    };
    if international.unwrap_or(digits).len() > MOST_DIGITS {
        return Err(AddressError::TooManyDigits);
    }
    let national = international.map_or(digits, without_code).trim_start_matches('0');
    let fewest = match international {
        Some(it) if it.starts_with('1') => NATIONAL_DIGITS,
        Some(_) => FEWEST_DIGITS_AFTER_CODE,
        None => FEWEST_DIGITS,
    };
    if national.len() < fewest {
        return Err(AddressError::TooFewDigits);
    }
    let short = national[national.len().saturating_sub(NATIONAL_DIGITS)..].trim_start_matches('0');
    Ok([short.to_owned(), international.map_or_else(|| digits.to_owned(), |it| format!("+{it}"))])
}

/// Spreadsheets drop the plus, and so do people. A national number begins with 0 or has at most ten digits, but for
/// those of eleven that are named here.
fn has_lost_its_plus(digits: &str) -> Result<bool, AddressError> {
    if digits.starts_with('0') || digits.len() != NATIONAL_DIGITS + 1 {
        return Ok(!digits.starts_with('0') && digits.len() > NATIONAL_DIGITS);
    }
    // After a code of one digit the last ten are the number, as they are of China's mobiles.
    if digits.starts_with(['1', '7']) || NO_CODES.iter().any(|it| digits.starts_with(it)) {
        return Ok(false);
    }
    let area = &digits[..2];
    let may_be_brazils = &digits[2..3] == "9" && !area.ends_with('0') && !NOT_BRAZILS_AREAS.contains(&area);
    // Russia and its neighbours dial 8 where others dial 0.
    if may_be_brazils || digits.starts_with('8') { Err(AddressError::MayLackPlus) } else { Ok(true) }
}

fn without_code(digits: &str) -> &str {
    let is_of_two =
        digits.get(..2).and_then(|it| it.parse().ok()).is_some_and(|it| TWO_DIGIT_CODES.contains(&it));
    let length = if digits.starts_with(['1', '7']) {
        1
    } else if is_of_two {
        2
    } else {
        3
    };
    digits.get(length..).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_to_type_one_address_is_the_same_and_no_other_is() {
        let people: [&[&str]; 11] = [
            &[
                "(828) 555-0134",
                "+1 828 555 0134",
                "1-828-555-0134",
                "tel:828.555.0134",
                "001 828 555 0134",
                "8285550134.0",
                "８２８５５５０１３４",
                "\u{202a}+1 (828) 555‑0134\u{202c}",
            ],
            &["928 555 0134"],
            &["07700 900123", "+44 7700 900123", "+44 (0)7700 900123", "011 44 7700 900123", "447700900123"],
            &["0113 496 0123", "+44 113 496 0123"],
            &["+509 3412 3456", "34 12 3456", "509 3412 3456"],
            &["+593 99 123 4567", "099 123 4567", "593991234567"],
            &["21 91234 5678", "+55 21 91234 5678", "5521912345678"],
            &["138 0013 8000", "+86 138 0013 8000"],
            &["55 1234 5678", "+52 55 1234 5678", "+52 1 55 1234 5678"],
            &["06 39 98 12 34", "+33 6 39 98 12 34"],
            &[
                "ana@example.org",
                " Ana@Example.ORG. ",
                "mailto:ana@example.org",
                "Ana Ruiz <ana@example.org>",
            ],
        ];
        let mut seen = Vec::new();
        for ways in people {
            let first: Address = ways[0].parse().unwrap();
            ways.iter().for_each(|way| assert_eq!(way.parse().as_ref(), Ok(&first), "{way}"));
            assert!(!seen.contains(&first));
            seen.push(first);
        }
    }

    #[test]
    fn eleven_digits_that_have_lost_their_plus_are_the_same_number() {
        let [whole, bare] = ["+33 6 39 98 12 34", "33639981234"].map(str::parse::<Address>);
        assert!(whole == bare, "it is another number");
    }

    /// The phones can't bear that library's tables, so it judges our few rules here.
    #[test]
    fn each_countrys_sample_numbers_are_read_rightly_or_asked_about() {
        let (mut read, mut asked, mut wrong) = (0, 0, Vec::new());
        for country in phonenumber::metadata::DATABASE.iter().filter(|it| it.id() != "001") {
            let kinds = country.descriptors();
            for sample in
                [kinds.mobile(), kinds.fixed_line()].into_iter().flatten().filter_map(|it| it.example())
            {
                let whole = format!("+{}{sample}", country.country_code());
                let Ok(truth) = whole.parse::<Address>() else { continue };
                // As the page says, a foreign number needs its code. These are the forms that are spared that.
                let prefix = country.national_prefix().unwrap_or_default();
                let is_usual = ["", "0"].contains(&prefix) || [1, 7].contains(&country.country_code());
                let national = is_usual.then(|| format!("{prefix}{sample}"));
                let bare = Some(&whole[1..]).filter(|it| it.len() > NATIONAL_DIGITS);
                for typed in bare.into_iter().chain(national.as_deref()) {
                    match typed.parse::<Address>() {
                        Ok(address) if address == truth => read += 1,
                        Ok(_) => wrong.push(format!("{typed} for {whole}")),
                        Err(_) => asked += 1,
                    }
                }
            }
        }
        assert_eq!(wrong, [""; 0]);
        assert!(read > 4 * asked, "{read} and {asked}");
    }

    #[test]
    fn what_is_no_address_says_why() {
        use AddressError::*;
        for (typed, why) in [
            ("Ana Ruiz", Neither),
            ("", Neither),
            ("8.28556E+09", Neither),
            ("828 555 0134 x12", Neither),
            ("555-0134", TooFewDigits),
            ("+1 555 0134", TooFewDigits),
            ("+4", TooFewDigits),
            ("828 555 0134 / 828 555 0135", TooManyDigits),
            ("51 912 345 678", MayLackPlus),
            ("81 3 1234 5678", MayLackPlus),
            ("ana@example", BadEmail),
            ("ana@example.org, ben@example.org", BadEmail),
            ("@example.org", BadEmail),
        ] {
            assert_eq!(typed.parse::<Address>(), Err(why), "{typed}");
        }
    }
}
