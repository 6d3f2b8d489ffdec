//! What a heading says of its numbers beside the column's name: their sign, order, unit or scale.

use harbor_region::Axis;

use super::cells::metres_in;

const LATITUDE: [&str; 3] = ["lat", "latitude", "y"];
const LONGITUDE: [&str; 5] = ["lon", "long", "lng", "longitude", "x"];
const MINUTES: [&str; 5] = ["m", "mm", "min", "minutes", "'"];
const SECONDS: [&str; 4] = ["s", "ss", "sec", "seconds"];
/// These leave the numbers as they are.
const PLAIN: [&str; 27] = [
    "d",
    "dd",
    "ddd",
    "deg",
    "degree",
    "degrees",
    "dec",
    "decimal",
    "dms",
    "dm",
    "ddm",
    "wgs",
    "nad",
    "epsg",
    "gps",
    "in",
    "is",
    "for",
    "and",
    "or",
    "point",
    "coord",
    "coordinate",
    "coordinates",
    "position",
    "agl",
    "nautical",
];
/// These change what a number means, in a way that is not worked out here.
const SCALES: [&str; 14] = [
    "thousand",
    "thousands",
    "k",
    "hundreds",
    "million",
    "millions",
    "000",
    "000s",
    "1000",
    "1000s",
    "x1000",
    "rad",
    "radians",
    "gon",
];

/// What a coordinate means that has no point of the compass of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signs {
    AsWritten,
    /// As under "Longitude (W)".
    AllNegative,
    /// As under "Longitude (west positive)".
    Reversed,
    /// The heading names south or west, but maybe not for the numbers' sake.
    Unclear,
}

/// In lower case, with each plus or minus sign that stands for itself.
pub fn words(heading: &str) -> Vec<String> {
    let (chars, mut spaced) = (Vec::from_iter(heading.to_lowercase().chars()), String::new());
    for (place, &char) in chars.iter().enumerate() {
        let sides = [place.checked_sub(1), Some(place + 1)].map(|side| side.and_then(|side| chars.get(side)));
        let are_both = |is: fn(char) -> bool| sides.iter().all(|side| side.is_some_and(|&side| is(side)));
        match char {
            '-' | '−' | '–' if are_both(char::is_alphanumeric) => spaced += " ",
            '-' | '−' | '–' if are_both(char::is_whitespace) => spaced += " dash ",
            '-' | '−' | '–' | '<' => spaced += " minus ",
            '+' | '>' => spaced += " plus ",
            '\'' | '’' | '′' => spaced += "'",
            char => spaced.push(if char.is_ascii_alphabetic() { char } else { ' ' }),
        }
    }
    spaced.split_whitespace().map(String::from).collect()
}

fn polarity(word: &str) -> Option<f64> {
    match word {
        "plus" | "positive" | "pos" => Some(1.0),
        "minus" | "negative" | "neg" => Some(-1.0),
        _ => None,
    }
}

fn axis_of(word: &str) -> Option<Axis> {
    let names =
        |axis: Axis, names: &[&str]| (names.contains(&word) || axis.sign_of(word).is_some()).then_some(axis);
    names(Axis::Latitude, &LATITUDE).or(names(Axis::Longitude, &LONGITUDE))
}

fn is_known(word: &str) -> bool {
    [&PLAIN[..], &MINUTES, &SECONDS].iter().any(|known| known.contains(&word))
        || axis_of(word).is_some()
        || polarity(word).or(metres_in(word)).is_some()
}

/// The place of a latitude's S, or a longitude's E or W, that directly follows the minutes.
fn point_after_minutes(words: &[String], axis: Axis) -> Option<usize> {
    let is_such = |pair: &[String]| match axis {
        Axis::Latitude => MINUTES.contains(&&*pair[0]) && pair[1] == "s",
        Axis::Longitude => MINUTES.contains(&&*pair[0]) && axis.sign_of(&pair[1]).is_some(),
    };
    words.windows(2).position(is_such).map(|minutes| minutes + 1)
}

/// Without an S for seconds, or for their tenths. One that follows the minutes is for south if the longitude's heading
/// has its own point of the compass there. Also says whether one was left out that only the cells can explain.
fn words_but_seconds(heading: &str, of_longitude: &str) -> (Vec<String>, bool) {
    let [mut words, other] = [heading, of_longitude].map(|it| words(&it.to_lowercase().replace("s.s", "ss")));
    words.iter_mut().filter(|word| word.starts_with("sss")).for_each(|word| word.truncate(2));
    let is_south = point_after_minutes(&other, Axis::Longitude).is_some();
    let Some(place) = point_after_minutes(&words, Axis::Latitude).filter(|_| !is_south) else {
        return (words, false);
    };
    words.remove(place);
    let is_plain = if heading == of_longitude {
        words.get(place).is_none_or(|next| Axis::Longitude.sign_of(next).is_none())
    } else {
        point_after_minutes(&other, Axis::Latitude).is_some()
    };
    (words, !is_plain)
}

/// Of the `cell` under a heading. `of_longitude` is the same heading if one column has both coordinates.
pub fn signs(heading: &str, of_longitude: &str, axis: Axis, cell: &str) -> Signs {
    let (words, is_in_doubt) = words_but_seconds(heading, of_longitude);
    let numbers = cell.split(|c: char| !c.is_ascii_digit() && !".,".contains(c)).filter(|it| !it.is_empty());
    let has_point = words.iter().any(|word| axis.sign_of(word).is_some());
    if is_in_doubt && axis == Axis::Latitude && !has_point && numbers.count() < 3 {
        return Signs::Unclear;
    }
    let compass = Vec::from_iter(words.iter().filter_map(|word| axis.sign_of(word)));
    let polarities = Vec::from_iter(words.iter().filter_map(|word| polarity(word)));
    let is_plain = words.iter().all(|word| is_known(word));
    let all_give = |sign| compass.iter().zip(&polarities).all(|(point, polarity)| point * polarity == sign);
    match (&compass[..], polarities.len()) {
        ([], _) | ([1.0], 0) | ([_, _], 0) => Signs::AsWritten,
        (_, 0) if is_plain => Signs::AllNegative,
        (_, count) if count == compass.len() && all_give(1.0) => Signs::AsWritten,
        (_, count) if count == compass.len() && all_give(-1.0) && is_plain => Signs::Reversed,
        _ => Signs::Unclear,
    }
}

/// Of a column with both coordinates, such as "Coordinates (lon, lat)".
pub fn has_longitude_first(heading: &str) -> bool {
    words_but_seconds(heading, heading)
        .0
        .iter()
        .filter_map(|word| axis_of(word))
        .take(2)
        .eq([Axis::Longitude, Axis::Latitude])
}

/// Whether a column that follows this coordinate's may hold its minutes, its seconds or its point of the compass.
pub fn is_part_of(heading: &str, axis: Axis) -> bool {
    let is_part = |word: &str| MINUTES.contains(&word) || SECONDS.contains(&word) || word == "hemisphere";
    let words = words(heading);
    let is_named = words.iter().any(|word| axis_of(word) == Some(axis));
    words
        .iter()
        .all(|word| is_part(word) || axis_of(word) == Some(axis) || is_named && word.starts_with("dir"))
}

/// Whether it is a coordinate in one notation, so that another column may well have the same in another.
pub fn names_notation(heading: &str) -> bool {
    words(heading).iter().any(|word| ["dms", "ddm", "dd", "decimal"].contains(&&**word))
}

/// Whether a cell says only what its column's numbers are in.
pub fn is_unit(cell: &str) -> bool {
    let is_one = |word: &String| is_known(word) || word.starts_with("db");
    let words = words(cell);
    let is_one = words.iter().all(is_one) || words.iter().any(|word| metres_in(word).is_some());
    is_scaled(cell) || !words.is_empty() && is_one && !cell.contains(|c: char| c.is_ascii_digit())
}

pub fn is_scaled(heading: &str) -> bool {
    heading
        .to_lowercase()
        .replace(',', "")
        .split(|c: char| !c.is_alphanumeric())
        .any(|word| SCALES.contains(&word))
}

/// Whether its brackets hold a word that may be a unit, and is not known.
pub fn is_puzzling(heading: &str) -> bool {
    heading.find(['(', '[']).is_some_and(|start| !words(&heading[start..]).iter().all(|word| is_known(word)))
}
