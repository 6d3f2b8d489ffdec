//! Numbers as people read them.

use indicatif::HumanCount;

pub fn count(count: u64) -> String {
    HumanCount(count).to_string()
}

/// As in "1 bundle" and "1,200 bundles".
pub fn counted(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", count(number), if number == 1 { "" } else { "s" })
}

/// Two or three digits, in the unit that suits.
pub fn span(span_s: f64) -> String {
    let (value, unit) = match span_s {
        f64::INFINITY => return "never".into(),
        0.0 => return "0".into(),
        ..0.9995 => (span_s * 1e3, "ms"),
        ..120.0 => (span_s, "s"),
        ..7200.0 => (span_s / 60.0, "min"),
        _ => (span_s / 3600.0, "h"),
    };
    let rounded = if value < 100.0 { (value * 10.0).round() / 10.0 } else { value.round() };
    format!("{rounded} {unit}")
}

pub fn percent(share: f64) -> String {
    if share < 0.0995 { format!("{:.1}%", 100.0 * share) } else { format!("{:.0}%", 100.0 * share) }
}

/// A time from the start of a run, as in "1:40" and "2:03:20".
pub fn clock(at_s: f64) -> String {
    let (minutes, seconds) = (at_s as u64 / 60, at_s as u64 % 60);
    match minutes {
        ..60 => format!("{minutes}:{seconds:02}"),
        _ => format!("{}:{:02}:{seconds:02}", minutes / 60, minutes % 60),
    }
}

/// As in "hall and quay" and "hall, quay and 7 more".
pub fn some(names: impl IntoIterator<Item = impl ToString>, most: usize) -> String {
    let mut names = names.into_iter();
    let mut listed = Vec::from_iter(names.by_ref().take(most).map(|name| name.to_string()));
    listed.extend(
        Some(names.count() as u64).filter(|&more| more > 0).map(|more| format!("{} more", count(more))),
    );
    let last = listed.pop().unwrap_or_default();
    if listed.is_empty() { last } else { format!("{} and {last}", listed.join(", ")) }
}
