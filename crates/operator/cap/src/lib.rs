//! Reads an alert in the Common Alerting Protocol, 1.2 or 1.1. Any XML signature is ignored: whoever issues the file
//! vouches for it with their own key.

mod area;
mod element;
mod info;
mod omissions;
mod words;

use std::collections::BTreeSet;
use std::io::Read;
use std::path::Path;

use encoding_rs::Encoding;
use harbor_alert::Flag;
use harbor_region::{FileError, input};
use roxmltree::Document;
use serde::{Deserialize, Serialize};

use self::element::Element;
pub use self::element::unix_s;
pub use self::omissions::Omissions;
pub use self::words::{by_language, texts};

const NAMESPACES: [&str; 2] =
    ["urn:oasis:names:tc:emergency:cap:1.2", "urn:oasis:names:tc:emergency:cap:1.1"];
/// Some networks embed a recording.
const LARGEST_FILE_MIB: u64 = 16;

#[derive(Clone, Debug, PartialEq)]
pub struct Message {
    pub name: Name,
    /// The messages that it updates or cancels.
    pub references: Vec<Name>,
    pub is_test: bool,
    pub is_cancellation: bool,
    /// Those of a cancellation have only their areas. An update may have none.
    pub infos: Vec<Info>,
    pub omissions: Omissions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outlines {
    Needed,
    /// The alert goes everywhere, so a block whose outline can't be read is taken to have none.
    Overruled,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    /// A sender and an identifier, with a comma between.
    pub id: String,
    /// Unix time. A reference may have none that can be read.
    pub sent_s: Option<i64>,
}

/// What a message says of one area in one language.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Info {
    pub language: String,
    pub paragraphs: Vec<String>,
    /// The names of its areas, for readers.
    pub captions: Vec<String>,
    /// The name of the danger, unless its paragraphs have that.
    pub event: String,
    pub flags: BTreeSet<Flag>,
    /// Unix time.
    pub effective_s: Option<i64>,
    /// Only one that is later than the message.
    pub onset_s: Option<i64>,
    pub expires_s: Option<i64>,
    /// Its areas' descriptions and codes.
    pub places: Vec<String>,
    /// Those codes alone.
    pub codes: Vec<String>,
    /// Empty if it gives any of its area only by a name or a code.
    pub shapes: Vec<Shape>,
}

/// Points are a latitude and a longitude.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum Shape {
    Circle { centre: [f64; 2], km: f64 },
    Polygon(Vec<[f64; 2]>),
    Holed { outline: Box<Shape>, holes: Vec<Vec<[f64; 2]>> },
}

impl Shape {
    /// Of the holes of one area, which each of its outlines has a copy of.
    const MOST_POINTS: usize = 1_000_000;

    pub fn is_point(&self) -> bool {
        matches!(self, Self::Circle { km: 0.0, .. })
    }
}

impl Message {
    pub fn load(path: &Path, outlines: Outlines) -> Result<Self, FileError> {
        let mut file = Vec::new();
        let read = std::fs::File::open(path)
            .and_then(|it| it.take((LARGEST_FILE_MIB << 20) + 1).read_to_end(&mut file));
        let read =
            read.map_err(FileError::new).and_then(|length| match length as u64 > LARGEST_FILE_MIB << 20 {
                true => Err(FileError::new(format!("the file is over the limit of {LARGEST_FILE_MIB} MiB"))),
                false => Self::read(&file, outlines),
            });
        read.map_err(|error| error.in_file(path))
    }

    /// From the bytes of a file.
    pub fn read(file: &[u8], outlines: Outlines) -> Result<Self, FileError> {
        let parse = |text: &str| Self::parse_with(text, outlines);
        match declared_encoding(file) {
            Some(encoding) => input::read(encoding.decode(file).0.as_bytes(), LARGEST_FILE_MIB, parse),
            None => input::read(input::decode(file), LARGEST_FILE_MIB, parse),
        }
    }

    /// The alert may be inside an envelope, such as a feed's or EDXL's.
    pub fn parse(text: &str) -> Result<Self, FileError> {
        Self::parse_with(text, Outlines::Needed)
    }

    fn parse_with(text: &str, outlines: Outlines) -> Result<Self, FileError> {
        let blank_lines = text[..text.len() - text.trim_start().len()].matches('\n').count();
        let document = Document::parse(text.trim_start()).map_err(|error| {
            FileError::new(format!("this is not sound XML: {}", input::quoted(&error.to_string())))
                .on_line(error.pos().row as usize + blank_lines)
        })?;
        let is_alert =
            |node: &roxmltree::Node| NAMESPACES.iter().any(|&space| node.has_tag_name((space, "alert")));
        let mut alerts = document.descendants().filter(is_alert).map(|node| Element { node, blank_lines });
        match (alerts.next(), alerts.next()) {
            (Some(alert), None) => Self::of(alert, outlines),
            (Some(_), Some(second)) => {
                Err(second.error("the file has more than one <alert>; issue them one at a time"))
            }
            _ => Err(FileError::new(format!("the file has no <alert> in the namespace {}", NAMESPACES[0]))),
        }
    }

    fn of(alert: Element, outlines: Outlines) -> Result<Self, FileError> {
        let status = alert.require("status")?;
        if status.text().eq_ignore_ascii_case("Test") {
            return Err(status.error("its <status> is Test, which tells every recipient to disregard it; a drill that residents should see has Exercise"));
        }
        let is_test = status.word(&[("Actual", false), ("Exercise", true)])?;
        // An alert here goes to everyone, and is not secret.
        alert.require("scope")?.word(&[("Public", ())])?;
        let kinds = [("Alert", (false, false)), ("Update", (true, false)), ("Cancel", (true, true))];
        let (revises, cancels) = alert.require("msgType")?.word(&kinds)?;
        let references = alert.children("references").filter(|_| revises).map(references);
        let references = references.collect::<Result<Vec<_>, _>>()?.concat();
        if cancels && references.is_empty() {
            return Err(alert.error("a cancellation needs <references>, to say what it cancels"));
        }
        if references.is_empty() && alert.children("info").next().is_none() {
            return Err(alert.error("<alert> has no <info>"));
        }
        let mut omissions = Omissions::default();
        omissions.note_unread(alert);
        // A first alert replaces nothing, and nor does an update that names nothing.
        let idle =
            alert.children(if revises { "msgType" } else { "references" }).filter(|_| references.is_empty());
        omissions.unheeded.extend(idle.map(Element::described));

        let id = format!("{},{}", alert.require("sender")?.text(), alert.require("identifier")?.text());
        let sent_s = alert.require("sent")?.unix_s()?;
        let infos = info::Reader { sent_s, is_cancellation: cancels, outlines, omissions: &mut omissions }
            .read_all(alert)?;
        let name = Name { id, sent_s: Some(sent_s) };
        Ok(Self { name, references, is_test, is_cancellation: cancels, infos, omissions })
    }
}

/// An editor that saves a file as UTF-8 leaves its declaration as it was, so that counts only for other bytes.
fn declared_encoding(file: &[u8]) -> Option<&'static Encoding> {
    let declaration = file.trim_ascii_start().strip_prefix(b"<?xml")?.split(|&byte| byte == b'>').next()?;
    let label = str::from_utf8(declaration).ok()?.split_once("encoding")?.1.split(['"', '\'']).nth(1)?;
    let encoding = Encoding::for_label(label.as_bytes())?.output_encoding();
    (encoding != encoding_rs::UTF_8 && str::from_utf8(file).is_err()).then_some(encoding)
}

/// Each is a sender, an identifier and a time.
fn references(element: Element) -> Result<Vec<Name>, FileError> {
    let name = |reference: &str| match reference.rsplit_once(',') {
        Some((id, sent)) if id.contains(',') => Ok(Name { id: id.to_owned(), sent_s: unix_s(sent) }),
        _ => Err(element
            .error("each of <references> must be a sender, an identifier and a time, with commas between")),
    };
    element.text().split_whitespace().map(name).collect()
}
