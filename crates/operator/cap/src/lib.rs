//! Reads an alert in the Common Alerting Protocol, 1.2 or 1.1. Any XML signature is ignored: whoever issues the file
//! vouches for it with their own key.

mod element;
mod info;

use std::path::Path;

use harbor_region::{FileError, input};
use roxmltree::Document;

use self::element::Element;

const NAMESPACES: [&str; 2] =
    ["urn:oasis:names:tc:emergency:cap:1.2", "urn:oasis:names:tc:emergency:cap:1.1"];
/// Some networks embed a recording.
const LARGEST_FILE_MIB: u64 = 16;

#[derive(Clone, Debug, PartialEq)]
pub struct Message {
    /// Its sender and identifier, with a comma between.
    pub name: String,
    /// The names of the messages that it updates or cancels.
    pub references: Vec<String>,
    /// `None` for a cancellation.
    pub warning: Option<Warning>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Warning {
    pub is_test: bool,
    /// A text for each language tag, in the file's order.
    pub texts: Vec<(String, String)>,
    /// The earliest and the latest of its parts, in Unix time.
    pub effective_s: Option<i64>,
    pub expires_s: Option<i64>,
    /// Empty if any part gives its area only by a name or a code.
    pub shapes: Vec<Shape>,
}

/// Points are a latitude and a longitude.
#[derive(Clone, Debug, PartialEq)]
pub enum Shape {
    Circle { centre: [f64; 2], km: f64 },
    Polygon(Vec<[f64; 2]>),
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
        Ok(Self {
            name: format!("{},{}", alert.require("sender")?.text(), alert.require("identifier")?.text()),
            references,
            warning: (!cancels).then(|| info::read_all(alert, is_test)).transpose()?,
        })
    }
}

/// Each is a sender, an identifier and a time.
fn references(element: Element) -> Result<Vec<String>, FileError> {
    let name = |reference: &str| match reference.rsplit_once(',') {
        Some((name, _)) if name.contains(',') => Ok(name.to_owned()),
        _ => Err(element
            .error("each of <references> must be a sender, an identifier and a time, with commas between")),
    };
    element.text().split_whitespace().map(name).collect()
}
