//! Counts, lengths, answers and lists, as people type them into a cell.

use std::ops::RangeInclusive;

use harbor_region::input::quoted;
use harbor_region::{Antenna, MOST_RESIDENTS};

const YES: [&str; 14] =
    ["yes", "y", "true", "x", "1", "✓", "✔", "ja", "oui", "si", "sí", "sì", "primary", "backup"];
const NO: [&str; 7] = ["no", "n", "false", "0", "nein", "nee", "non"];

/// The names in a cell that lists several.
pub fn items(cell: &str) -> Vec<&str> {
    let is_blank =
        |item: &&str| ["", "-", "–", "—", "n/a", "none"].iter().any(|blank| item.eq_ignore_ascii_case(blank));
    let marks: &[char] = if cell.contains([';', '|', '\n']) { &[';', '|', '\n'] } else { &[','] };
    cell.split(marks).map(str::trim).filter(|item| !is_blank(item)).collect()
}

/// An empty cell is a no.
pub fn yes_or_no(cell: &str) -> Option<bool> {
    let word = cell.to_lowercase();
    let is_yes = YES.contains(&&*word);
    (is_yes || NO.contains(&&*word) || items(cell).is_empty()).then_some(is_yes)
}

/// People come whole, so a mark before three digits groups thousands, unless it is the row's decimal `point`.
pub fn residents(text: &str, point: char) -> Result<Option<u32>, String> {
    if items(text).is_empty() {
        return Ok(None);
    }
    let mut groups: Vec<_> = text.split(is_mark).collect();
    if groups.len() > 1 {
        groups.pop_if(|last| matches!(*last, "0" | "00"));
    }
    if let [whole, rest] = groups[..]
        && rest.len() == 3
        && text == format!("{whole}{point}{rest}")
    {
        return Err(format!(
            "the coordinates have {point:?} for a decimal mark, so {} residents could be {whole} or {whole}{rest}; \
            write a whole number with no mark",
            quoted(text)
        ));
    }
    let count = groups.concat().parse().ok().filter(|&count| is_grouped(&groups) && count <= MOST_RESIDENTS);
    count.map(Some).ok_or_else(|| {
        format!("residents must be a whole number up to {MOST_RESIDENTS}, not {}", quoted(text))
    })
}

fn is_mark(c: char) -> bool {
    c.is_whitespace() || ".,'’_".contains(c)
}

fn is_grouped(groups: &[&str]) -> bool {
    groups.len() == 1
        || (1..=3).contains(&groups[0].len()) && groups[1..].iter().all(|group| group.len() == 3)
}

pub fn metres_in(unit: &str) -> Option<f64> {
    match unit {
        "cm" => Some(0.01),
        "m" | "metre" | "metres" | "meter" | "meters" => Some(1.0),
        "ft" | "foot" | "feet" | "'" => Some(0.3048),
        "inch" | "inches" => Some(0.0254),
        "yd" | "yds" | "yards" => Some(0.9144),
        "km" | "kilometre" | "kilometres" | "kilometer" | "kilometers" => Some(1000.0),
        "mi" | "mile" | "miles" => Some(1609.344),
        "nm" | "nmi" | "nautical" => Some(1852.0),
        _ => None,
    }
}

/// These mean other things too, and are units only after a length's number or name.
fn metres_in_last(word: &str) -> Option<f64> {
    match word {
        "in" => metres_in("inch"),
        "mm" => Some(0.001),
        "dm" => Some(0.1),
        _ => None,
    }
}

/// A length in `unit`. It is typed in the unit that follows it, or else in one among the `heading`'s
/// words, or else in `unit`.
pub fn length(
    text: &str,
    point: char,
    heading: &[String],
    unit: &str,
    range: RangeInclusive<f64>,
) -> Result<Option<f64>, String> {
    if items(text).is_empty() {
        return Ok(None);
    }
    let number = text.trim_end_matches(|c: char| c.is_ascii_alphabetic());
    let own = text[number.len()..].to_lowercase();
    let typed_in = match &*own {
        "" => (heading.iter().find_map(|word| metres_in(word)))
            .or_else(|| {
                metres_in_last(
                    heading.iter().take_while(|word| !["agl", "above"].contains(&word.as_str())).last()?,
                )
            })
            .or(metres_in(unit)),
        own => metres_in(own).or(metres_in_last(own)),
    };
    let (whole, fraction) = number.trim().split_once(point).unwrap_or((number.trim(), "0"));
    let groups = Vec::from_iter(whole.split(is_mark));
    let number =
        format!("{}.{fraction}", groups.concat()).parse::<f64>().ok().filter(|_| is_grouped(&groups));
    let length = || Some((1e3 * number? * typed_in? / metres_in(unit)?).round() / 1e3);
    length().filter(|length| range.contains(length)).map(Some).ok_or_else(|| {
        format!(
            "must be a length from {} to {} {unit}, such as 12{point}5, not {}",
            range.start(),
            range.end(),
            quoted(text)
        )
    })
}

/// A gain or a loss. One in dBd, by its own unit or else its heading's, is turned into dBi.
pub fn decibels(text: &str, heading: &str, range: RangeInclusive<f64>) -> Result<Option<f64>, String> {
    if items(text).is_empty() {
        return Ok(None);
    }
    let number = text.trim_end_matches(|c: char| c.is_ascii_alphabetic());
    let offset = match &*text[number.len()..].to_lowercase() {
        "dbd" => Some(Antenna::DIPOLE.gain_dbi),
        "" | "db" if heading.to_lowercase().contains("dbd") => Some(Antenna::DIPOLE.gain_dbi),
        "" | "db" | "dbi" => Some(0.0),
        _ => None,
    };
    let value =
        || Some((1e3 * (number.trim().replace(',', ".").parse::<f64>().ok()? + offset?)).round() / 1e3);
    value().filter(|value| range.contains(value)).map(Some).ok_or_else(|| {
        format!(
            "{} must be from {} to {} dB, not {}",
            quoted(heading),
            range.start(),
            range.end(),
            quoted(text)
        )
    })
}
