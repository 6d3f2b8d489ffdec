//! Reads an alert in the Common Alerting Protocol, 1.2 or 1.1. Any XML signature is ignored: whoever issues the file
//! vouches for it with their own key.

mod element;
mod info;

use std::path::Path;

use harbor_region::{FileError, input};
use roxmltree::Document;
use serde::{Deserialize, Serialize};

use self::element::Element;
pub use self::element::unix_s;
pub use self::info::texts;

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
    /// Those of a cancellation have only their areas.
    pub infos: Vec<Info>,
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
    /// Unix time.
    pub effective_s: Option<i64>,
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
}

impl Shape {
    pub fn is_point(&self) -> bool {
        matches!(self, Self::Circle { km: 0.0, .. })
    }
}

impl Message {
    pub fn load(path: &Path) -> Result<Self, FileError> {
        input::load(path, LARGEST_FILE_MIB, Self::parse)
    }

    /// From the bytes of a file.
    pub fn read(file: &[u8]) -> Result<Self, FileError> {
        input::read(input::decode(file), LARGEST_FILE_MIB, Self::parse)
    }

    /// The alert may be inside an envelope, such as a feed's or EDXL's.
    pub fn parse(text: &str) -> Result<Self, FileError> {
        let blank_lines = text[..text.len() - text.trim_start().len()].matches('\n').count();
        let document = Document::parse(text.trim_start()).map_err(|error| {
            FileError::new(format!("this is not sound XML: {}", input::quoted(&error.to_string())))
                .on_line(error.pos().row as usize + blank_lines)
        })?;
        let is_alert =
            |node: &roxmltree::Node| NAMESPACES.iter().any(|&space| node.has_tag_name((space, "alert")));
        let mut alerts = document.descendants().filter(is_alert).map(|node| Element { node, blank_lines });
        match (alerts.next(), alerts.next()) {
            (Some(alert), None) => Self::of(alert),
            (Some(_), Some(second)) => {
                Err(second.error("the file has more than one <alert>; issue them one at a time"))
            }
            _ => Err(FileError::new(format!("the file has no <alert> in the namespace {}", NAMESPACES[0]))),
        }
    }

    fn of(alert: Element) -> Result<Self, FileError> {
        let is_test =
            alert.require("status")?.word(&[("Actual", false), ("Exercise", true), ("Test", true)])?;
        // An alert here goes to everyone, and is not secret.
        alert.require("scope")?.word(&[("Public", ())])?;
        let kinds = [("Alert", (false, false)), ("Update", (true, false)), ("Cancel", (true, true))];
        let (revises, cancels) = alert.require("msgType")?.word(&kinds)?;
        let references = alert.child("references").filter(|_| revises).map_or(Ok(Vec::new()), references)?;
        if cancels && references.is_empty() {
            return Err(alert.error("a cancellation needs <references>, to say what it cancels"));
        }
        let id = format!("{},{}", alert.require("sender")?.text(), alert.require("identifier")?.text());
        let name = Name { id, sent_s: Some(alert.require("sent")?.unix_s()?) };
        Ok(Self {
            name,
            references,
            is_test,
            is_cancellation: cancels,
            infos: info::read_all(alert, cancels)?,
        })
    }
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
