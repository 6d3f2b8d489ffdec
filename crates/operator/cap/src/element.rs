//! One element of a CAP file, with complaints that name its line.

use harbor_region::FileError;
use harbor_region::input::quoted;
use roxmltree::Node;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

#[derive(Clone, Copy)]
pub struct Element<'a> {
    pub node: Node<'a, 'a>,
    /// Those before the document.
    pub blank_lines: usize,
}

impl<'a> Element<'a> {
    pub fn error(self, cause: impl std::fmt::Display) -> FileError {
        let row = self.node.document().text_pos_at(self.node.range().start).row;
        FileError::new(cause).on_line(row as usize + self.blank_lines)
    }

    pub fn expected(self, what: &str) -> FileError {
        self.error(format!("<{}> must be {what}, not {}", self.node.tag_name().name(), quoted(&self.text())))
    }

    /// Some tools write an empty element for one that they leave out, so those are passed over.
    pub fn children(self, name: &'a str) -> impl Iterator<Item = Self> {
        let space = self.node.tag_name().namespace();
        let is_named = move |node: &Node| {
            node.tag_name().namespace() == space && node.tag_name().name().eq_ignore_ascii_case(name)
        };
        let all = self.node.children().filter(is_named).map(move |node| Self { node, ..self });
        all.filter(|child| child.node.first_element_child().is_some() || !child.text().is_empty())
    }

    pub fn child(self, name: &'a str) -> Option<Self> {
        self.children(name).next()
    }

    pub fn require(self, name: &'a str) -> Result<Self, FileError> {
        self.child(name)
            .ok_or_else(|| self.error(format!("<{}> has no <{name}>", self.node.tag_name().name())))
    }

    pub fn text(self) -> String {
        let pieces = self.node.descendants().filter(Node::is_text).filter_map(|node| node.text());
        String::from_iter(pieces).trim().to_owned()
    }

    pub fn word<T: Copy>(self, words: &[(&str, T)]) -> Result<T, FileError> {
        let found = words.iter().find(|(word, _)| word.eq_ignore_ascii_case(&self.text()));
        found
            .map(|&(_, meaning)| meaning)
            .ok_or_else(|| self.expected(&Vec::from_iter(words.iter().map(|it| it.0)).join(" or ")))
    }

    pub fn unix_s(self) -> Result<i64, FileError> {
        unix_s(&self.text())
            .ok_or_else(|| self.expected("a time with its zone, such as 2027-03-14T18:30:00-05:00"))
    }
}

pub fn unix_s(time: &str) -> Option<i64> {
    OffsetDateTime::parse(time, &Rfc3339).ok().map(OffsetDateTime::unix_timestamp)
}
