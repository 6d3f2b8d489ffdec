//! From the text of elements to what a resident reads.

use std::collections::HashSet;

use crate::Info;
use crate::element::Element;

/// Tags of HTML that tools put in a text: those that begin or end a line, and those that only style it.
const BREAKS: [&str; 13] = ["br", "p", "div", "ul", "ol", "li", "tr", "hr", "h1", "h2", "h3", "h4", "table"];
const STYLES: [&str; 10] = ["b", "i", "u", "em", "strong", "span", "font", "small", "big", "tbody"];
/// A `<` with no `>` so near begins no tag.
const LONGEST_TAG_BYTES: usize = 300;

/// A text for each language tag, in the blocks' order. Words that several blocks share come once, with all their places.
pub fn texts<'a>(infos: impl IntoIterator<Item = &'a Info>) -> Vec<(String, String)> {
    let block = |(paragraphs, mut captions): (&'a [String], Vec<&'a str>)| {
        let mut named = HashSet::new();
        captions.retain(|&caption| named.insert(caption));
        paragraphs.iter().map(String::as_str).chain(captions)
    };
    let text = |infos: Vec<&'a Info>| {
        let mut blocks = Vec::new();
        for Info { paragraphs, captions, .. } in infos {
            entry(&mut blocks, &paragraphs[..], PartialEq::eq).extend(captions.iter().map(String::as_str));
        }
        Vec::from_iter(blocks.into_iter().flat_map(block)).join("\n\n")
    };
    by_language(infos).into_iter().map(|(language, infos)| (language.to_owned(), text(infos))).collect()
}

/// The blocks of each of those texts.
pub fn by_language<'a>(infos: impl IntoIterator<Item = &'a Info>) -> Vec<(&'a str, Vec<&'a Info>)> {
    let mut languages = Vec::new();
    infos.into_iter().for_each(|info| entry(&mut languages, &*info.language, is_one_language).push(info));
    languages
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

/// The paragraphs of these elements in turn.
pub fn joined<'a>(parts: impl IntoIterator<Item = Element<'a>>) -> Vec<String> {
    let mut said = Vec::new();
    // Tools copy one element into the next. Any other paragraph that comes twice is meant to.
    for part in parts.into_iter().map(paragraphs) {
        if part.starts_with(&said) {
            said = part;
        } else if !said.ends_with(&part) {
            said.extend(part);
        }
    }
    said
}

/// Whether these paragraphs have all of that element's words.
pub fn include(said: &[String], part: Element) -> bool {
    said.join(" ").to_lowercase().contains(&paragraphs(part).join(" ").to_lowercase())
}

/// Texts are often wrapped for a teleprinter, so only a blank line or a tag breaks one.
pub fn paragraphs(part: Element) -> Vec<String> {
    let text = without_tags(&part.text_with_tags());
    let text = html_escape::decode_html_entities(&text);
    let lines = Vec::from_iter(text.lines().map(str::trim));
    let words =
        |lines: &[&str]| Vec::from_iter(lines.iter().flat_map(|line| line.split_whitespace())).join(" ");
    lines.split(|line| line.is_empty()).filter(|lines| !lines.is_empty()).map(words).collect()
}

/// Anything else in angle brackets may be words, as in `<on foot>` or `<5 ft`, and stays.
fn without_tags(text: &str) -> String {
    let mut pieces = text.split('<');
    let mut plain = String::from(pieces.next().unwrap_or_default());
    for piece in pieces {
        let tag = piece.split_once('>').filter(|(tag, _)| tag.len() <= LONGEST_TAG_BYTES);
        let known = tag.and_then(|(tag, rest)| {
            let (name, attributes) =
                tag.trim_matches(['/', ' ']).split_once(' ').unwrap_or((tag.trim_matches(['/', ' ']), "="));
            let is_among = |names: &[&str]| {
                attributes.contains('=') && names.iter().any(|it| it.eq_ignore_ascii_case(name))
            };
            Some((is_among(&BREAKS).then_some("\n\n").or(is_among(&STYLES).then_some(""))?, rest))
        });
        plain.extend(<[&str; 2]>::from(known.unwrap_or(("<", piece))));
    }
    plain
}

/// The first tag that is left in a text.
pub fn markup_in(text: &str) -> Option<&str> {
    let rest = &text[text.find("</")?..];
    Some(&rest[..=rest.find('>').filter(|&end| end <= LONGEST_TAG_BYTES)?])
}
