//! What a file has that its alerts will not. docs/reference/alerts.md goes through every element.

use std::collections::BTreeSet;

use crate::element::Element;

const SIGNATURE: &str = "http://www.w3.org/2000/09/xmldsig#";

/// The children of each element that are read. Those after the first list only file a message, and mean nothing to a resident.
const READ: [(&str, &[&str], &[&str]); 3] = [
    (
        "alert",
        &["identifier", "sender", "sent", "status", "msgType", "scope", "references", "info"],
        &["source", "code", "incidents"],
    ),
    (
        "info",
        &[
            "language",
            "event",
            "responseType",
            "urgency",
            "severity",
            "certainty",
            "audience",
            "effective",
            "onset",
            "expires",
            "senderName",
            "headline",
            "description",
            "instruction",
            "contact",
            "parameter",
            "area",
        ],
        &["category", "eventCode"],
    ),
    ("area", &["areaDesc", "polygon", "circle", "geocode"], &[]),
];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Omissions {
    /// The elements that have no effect, each with the start of its text.
    pub unheeded: BTreeSet<String>,
    /// Those whose place a text for phones has taken.
    pub outdone: BTreeSet<String>,
    /// Of the first polygon that has too few points to enclose anything.
    pub sliver_line: Option<usize>,
    /// The first tag that residents will read as it is.
    pub markup: Option<String>,
}

impl Omissions {
    /// Notes every element beneath this one that nothing reads, whether or not the standard has it.
    pub(crate) fn note_unread(&mut self, parent: Element) {
        let Some((_, read, filing)) = READ.iter().find(|(name, ..)| parent.is(name)) else { return };
        for child in parent.elements().filter(|it| it.node.tag_name().namespace() != Some(SIGNATURE)) {
            if read.iter().chain(*filing).any(|name| child.is(name)) {
                self.note_unread(child);
            } else {
                self.unheeded.insert(child.described());
            }
        }
    }
}
