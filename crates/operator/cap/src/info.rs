//! The `<info>` blocks: what an alert says in each language, for how long, and where.

use std::collections::HashSet;

use harbor_region::FileError;

use crate::element::Element;
use crate::{Info, Shape};

/// As the standard says.
const DEFAULT_LANGUAGE: &str = "en-US";
/// The parameter that holds the text which was written for phones, of up to 360 characters.
const PHONE_TEXT: &str = "CMAMlongtext";
/// The same for older phones, of up to 90. It may be all that a file says, or leave most of it out.
const SHORT_PHONE_TEXT: &str = "CMAMtext";
/// An alert has one for each language and area.
const MOST_INFOS: usize = 200;

pub fn read_all(alert: Element, is_cancellation: bool) -> Result<Vec<Info>, FileError> {
    if !is_cancellation {
        alert.require("info")?;
    }
    if let Some(excess) = alert.children("info").nth(MOST_INFOS) {
        return Err(excess.error(format!("an alert may have at most {MOST_INFOS} <info> blocks")));
    }
    let read = |info: Element| {
        let mut area = areas(info)?;
        if is_cancellation {
            // A point, such as an earthquake's, is no part of an area.
            area.shapes.retain(|shape| !shape.is_point());
            return Ok(area);
        }
        let time = |name| info.child(name).map(Element::unix_s).transpose();
        let [paragraphs, captions] = words(info)?;
        Ok(Info {
            language: info
                .child("language")
                .map_or(DEFAULT_LANGUAGE.into(), |it| it.text().replace('_', "-")),
            paragraphs,
            captions,
            effective_s: time("effective")?,
            expires_s: time("expires")?,
            ..area
        })
    };
    alert.children("info").map(read).collect()
}

/// A text for each language tag, in the blocks' order. Words that several blocks share come once, with all their places.
pub fn texts<'a>(infos: impl IntoIterator<Item = &'a Info>) -> Vec<(String, String)> {
    let mut languages = Vec::<(&str, Vec<(&[String], Vec<&str>)>)>::new();
    for Info { language, paragraphs, captions, .. } in infos {
        let blocks = entry(&mut languages, language, is_one_language);
        entry(blocks, paragraphs, PartialEq::eq).extend(captions.iter().map(String::as_str));
    }
    let block = |(paragraphs, mut captions): (&'a [String], Vec<&'a str>)| {
        let mut named = HashSet::new();
        captions.retain(|&caption| named.insert(caption));
        paragraphs.iter().map(String::as_str).chain(captions)
    };
    let text = |blocks: Vec<_>| Vec::from_iter(blocks.into_iter().flat_map(block)).join("\n\n");
    languages.into_iter().map(|(language, blocks)| (language.to_owned(), text(blocks))).collect()
}

/// A reader is shown one text, so `en` and `en-US` must not be two.
fn is_one_language(a: &str, b: &str) -> bool {
    let adds_country = |tag: &str, bare: &str| {
        tag.rsplit_once('-').is_some_and(|(start, end)| end.len() == 2 && start.eq_ignore_ascii_case(bare))
    };
    a.eq_ignore_ascii_case(b) || adds_country(a, b) || adds_country(b, a)
}

/// The list under this key, which is added at the end if it is new.
fn entry<'m, 'k, K: ?Sized, V>(
    map: &'m mut Vec<(&'k K, Vec<V>)>,
    key: &'k K,
    is_same: fn(&K, &K) -> bool,
) -> &'m mut Vec<V> {
    let place = map.iter().position(|(other, _)| is_same(other, key)).unwrap_or(map.len());
    map.extend((place == map.len()).then(|| (key, Vec::new())));
    &mut map[place].1
}

/// A block with nothing but its areas.
fn areas(info: Element) -> Result<Info, FileError> {
    let (mut places, mut codes, mut shapes, mut is_drawn) = (Vec::new(), Vec::new(), Vec::new(), true);
    for area in info.children("area") {
        let values = || area.children("geocode").filter_map(|code| code.child("value"));
        places.extend(area.children("areaDesc").chain(values()).map(Element::text));
        codes.extend(values().map(Element::text));
        let before = shapes.len();
        for shape in area.children("polygon").map(polygon).chain(area.children("circle").map(circle)) {
            shapes.push(shape?);
        }
        is_drawn &= shapes.len() > before;
    }
    shapes.retain(|_| is_drawn);
    Ok(Info { places, codes, shapes, ..Info::default() })
}

/// A block's words, and then the names of its areas.
fn words(info: Element) -> Result<[Vec<String>; 2], FileError> {
    let parameter = |wanted| {
        let is_wanted =
            |it: &Element| it.child("valueName").is_some_and(|name| name.text().eq_ignore_ascii_case(wanted));
        info.children("parameter").find(is_wanted).and_then(|it| it.child("value"))
    };
    if let Some(text) = parameter(PHONE_TEXT) {
        return Ok([paragraphs(text), Vec::new()]);
    }
    let title = info.child("headline").map_or_else(|| info.require("event"), Ok)?;
    let parts =
        [Some(title), parameter(SHORT_PHONE_TEXT), info.child("description"), info.child("instruction")];
    let mut said = Vec::new();
    // Tools copy one element into the next. Any other paragraph that comes twice is meant to.
    for part in parts.into_iter().flatten().map(paragraphs) {
        if part.starts_with(&said) {
            said = part;
        } else if !said.ends_with(&part) {
            said.extend(part);
        }
    }
    Ok([said, info.children("area").filter_map(|area| area.child("areaDesc")).flat_map(paragraphs).collect()])
}

/// Texts are often wrapped for a teleprinter, so only a blank line breaks one.
fn paragraphs(part: Element) -> Vec<String> {
    let text = part.text();
    let lines = Vec::from_iter(text.lines().map(str::trim));
    let words =
        |lines: &[&str]| Vec::from_iter(lines.iter().flat_map(|line| line.split_whitespace())).join(" ");
    lines.split(|line| line.is_empty()).filter(|lines| !lines.is_empty()).map(words).collect()
}

/// All its numbers, whether commas or spaces part them.
fn numbers(element: Element) -> Option<Vec<f64>> {
    let text = element.text();
    let words = text.split(|c: char| c == ',' || c.is_whitespace()).filter(|word| !word.is_empty());
    words.map(|word| word.parse().ok().filter(|number: &f64| number.is_finite())).collect()
}

fn is_on_earth(&[latitude, longitude]: &[f64; 2]) -> bool {
    latitude.abs() <= 90.0 && longitude.abs() <= 180.0
}

fn polygon(element: Element) -> Result<Shape, FileError> {
    // A third number in a point, or a decimal comma, would shift all the rest.
    let has_pairs = |numbers: &Vec<f64>| numbers.len() == 2 * element.text().matches(',').count();
    match numbers(element).filter(has_pairs).as_deref().map(<[f64]>::as_chunks) {
        Some((corners, [])) if corners.len() >= 3 && corners.iter().all(is_on_earth) => {
            Ok(Shape::Polygon(corners.to_vec()))
        }
        _ => Err(element.expected("three or more points such as 41.52,-70.67, latitude first")),
    }
}

fn circle(element: Element) -> Result<Shape, FileError> {
    match numbers(element).as_deref() {
        Some(&[latitude, longitude, km]) if km >= 0.0 && is_on_earth(&[latitude, longitude]) => {
            Ok(Shape::Circle { centre: [latitude, longitude], km })
        }
        _ => Err(element.expected("a point and a radius in km, such as 41.52,-70.67 5")),
    }
}
