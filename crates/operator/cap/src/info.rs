//! The `<info>` blocks: what an alert says in each language, and for how long.

use std::collections::BTreeSet;

use harbor_alert::Flag;
use harbor_region::FileError;

use crate::element::Element;
use crate::{Info, Omissions, Outlines, area, words};

/// As the standard says.
const DEFAULT_LANGUAGE: &str = "en-US";
/// The parameter that holds the text which was written for phones, of up to 360 characters.
const PHONE_TEXT: &str = "CMAMlongtext";
/// The same for older phones, of up to 90. It may be all that a file says, or leave most of it out.
const SHORT_PHONE_TEXT: &str = "CMAMtext";
/// An alert has one for each language and area.
const MOST_INFOS: usize = 200;
/// A time that is this near to `sent` means at once.
const AT_ONCE_S: i64 = 300;

/// What follows the title and the short text for phones, in this order.
const BODY: [&str; 5] = ["description", "instruction", "audience", "senderName", "contact"];

type Choice = (&'static str, Option<Flag>);

/// Each word of the elements that are chosen from a list. One with no flag is what every alert says by sounding.
const CHOICES: [(&str, &[Choice]); 4] = [
    (
        "responseType",
        &[
            ("Shelter", Some(Flag::Shelter)),
            ("Evacuate", Some(Flag::Evacuate)),
            ("Prepare", Some(Flag::Prepare)),
            ("Execute", Some(Flag::Execute)),
            ("Avoid", Some(Flag::Avoid)),
            ("Monitor", Some(Flag::Monitor)),
            ("AllClear", Some(Flag::AllClear)),
            ("None", Some(Flag::NoAction)),
        ],
    ),
    (
        "urgency",
        &[
            ("Immediate", None),
            ("Expected", None),
            ("Future", Some(Flag::Future)),
            ("Past", Some(Flag::Past)),
            ("Unknown", None),
        ],
    ),
    (
        "severity",
        &[
            ("Extreme", Some(Flag::Extreme)),
            ("Severe", Some(Flag::Severe)),
            ("Moderate", Some(Flag::Moderate)),
            ("Minor", Some(Flag::Minor)),
            ("Unknown", None),
        ],
    ),
    (
        "certainty",
        &[
            ("Observed", None),
            ("Very Likely", None),
            ("Likely", None),
            ("Possible", Some(Flag::Possible)),
            ("Unlikely", Some(Flag::Unlikely)),
            ("Unknown", None),
        ],
    ),
];

/// What all of a message's blocks are read by.
pub struct Reader<'o> {
    pub sent_s: i64,
    pub is_cancellation: bool,
    pub outlines: Outlines,
    pub omissions: &'o mut Omissions,
}

impl Reader<'_> {
    pub fn read_all(&mut self, alert: Element) -> Result<Vec<Info>, FileError> {
        if let Some(excess) = alert.children("info").nth(MOST_INFOS) {
            return Err(excess.error(format!("an alert may have at most {MOST_INFOS} <info> blocks")));
        }
        let read = |info| {
            let area = area::read(info, self.outlines, self.omissions)?;
            let others = info
                .children("parameter")
                .filter(|it| !it.is_named(PHONE_TEXT) && !it.is_named(SHORT_PHONE_TEXT));
            self.omissions.unheeded.extend(others.map(Element::described));
            if self.is_cancellation { Ok(self.cancellation(info, area)) } else { self.warning(info, area) }
        };
        alert.children("info").map(read).collect()
    }

    /// Residents see the warning struck out at once, with none of this block's words.
    fn cancellation(&mut self, info: Element, mut area: Info) -> Info {
        let is_later = |it: &Element| it.unix_s().is_ok_and(|at_s| at_s > self.sent_s + AT_ONCE_S);
        let said = ["headline", "description", "instruction", "audience"]
            .into_iter()
            .flat_map(|it| info.children(it));
        let for_phones = [PHONE_TEXT, SHORT_PHONE_TEXT].into_iter().flat_map(|it| parameters(info, it));
        let unheeded = said.chain(for_phones).chain(info.children("effective").filter(is_later));
        self.omissions.unheeded.extend(unheeded.map(Element::described));
        // A point, such as an earthquake's, is no part of an area.
        area.shapes.retain(|shape| !shape.is_point());
        area
    }

    fn warning(&mut self, info: Element, area: Info) -> Result<Info, FileError> {
        let time = |name| info.child(name)?.map(Element::unix_s).transpose();
        let [paragraphs, captions] = self.words(info)?;
        let markup = paragraphs.iter().find_map(|it| words::markup_in(it)).map(String::from);
        self.omissions.markup = self.omissions.markup.take().or(markup);
        let event = words::joined(info.children("event").filter(|&it| !words::include(&paragraphs, it)));
        Ok(Info {
            language: info
                .child("language")?
                .map_or(DEFAULT_LANGUAGE.into(), |it| it.text().replace('_', "-")),
            paragraphs,
            captions,
            event: event.join(" "),
            flags: self.flags(info),
            effective_s: time("effective")?,
            onset_s: time("onset")?.filter(|&at_s| at_s > self.sent_s + AT_ONCE_S),
            expires_s: time("expires")?,
            ..area
        })
    }

    fn flags(&mut self, info: Element) -> BTreeSet<Flag> {
        let mut flags = BTreeSet::new();
        for (name, choices) in CHOICES {
            for element in info.children(name) {
                match element.word(choices) {
                    Ok(flag) => flags.extend(flag),
                    Err(_) => _ = self.omissions.unheeded.insert(element.described()),
                }
            }
        }
        // A block that also orders people to act is the safer for being taken as a warning.
        if [Flag::Evacuate, Flag::Shelter].iter().any(|it| flags.contains(it)) {
            for (flag, part) in [(Flag::AllClear, "<responseType> AllClear"), (Flag::Past, "<urgency> Past")]
            {
                self.omissions.unheeded.extend(flags.remove(&flag).then(|| part.to_owned()));
            }
        }
        flags
    }

    /// A block's words, and then the names of its areas.
    fn words(&mut self, info: Element) -> Result<[Vec<String>; 2], FileError> {
        let body = || BODY.into_iter().flat_map(|name| info.children(name));
        let texts = |name| parameters(info, name).flat_map(|it| it.children("value"));
        let captions = info.children("area").flat_map(|area| area.children("areaDesc"));
        let for_phones = words::joined(texts(PHONE_TEXT));
        if !for_phones.is_empty() {
            let others = info.children("headline").chain(body()).chain(captions);
            let lacking = others.filter(|&it| !words::include(&for_phones, it));
            self.omissions.outdone.extend(lacking.map(|it| format!("<{}>", it.name())));
            return Ok([for_phones, Vec::new()]);
        }
        let title = if info.children("headline").next().is_some() { "headline" } else { "event" };
        let said = words::joined(info.children(title).chain(texts(SHORT_PHONE_TEXT)).chain(body()));
        if said.is_empty() {
            return Err(info.error("<info> has no <event>"));
        }
        Ok([said, captions.flat_map(words::paragraphs).collect()])
    }
}

fn parameters<'a>(info: Element<'a>, name: &'a str) -> impl Iterator<Item = Element<'a>> {
    info.children("parameter").filter(move |it| it.is_named(name))
}
