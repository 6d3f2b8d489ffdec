//! One element of a CAP file, with complaints that name its line.

use harbor_region::FileError;
use harbor_region::input::quoted;
use roxmltree::Node;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

const ANY_VERSION: &str = "urn:oasis:names:tc:emergency:cap:";
/// More than a quotation shows.
const DESCRIBED_WORDS: usize = 50;

#[derive(Clone, Copy)]
pub struct Element<'a> {
    pub node: Node<'a, 'a>,
    /// Those before the document.
    pub blank_lines: usize,
}

impl<'a> Element<'a> {
    pub fn line(self) -> usize {
        self.node.document().text_pos_at(self.node.range().start).row as usize + self.blank_lines
    }

    pub fn name(self) -> &'a str {
        self.node.tag_name().name()
    }

    pub fn error(self, cause: impl std::fmt::Display) -> FileError {
        FileError::new(cause).on_line(self.line())
    }

    pub fn expected(self, what: &str) -> FileError {
        self.error(format!("<{}> must be {what}, not {}", self.name(), quoted(&self.text())))
    }

    /// Some tools put an element in no namespace, or in another version's.
    pub fn is(self, name: &str) -> bool {
        self.name().eq_ignore_ascii_case(name)
            && self.node.tag_name().namespace().is_none_or(|it| it.is_empty() || it.starts_with(ANY_VERSION))
    }

    /// Some tools write an empty element for one that they leave out, so those are passed over.
    pub fn elements(self) -> impl Iterator<Item = Self> {
        let all = self.node.children().filter(Node::is_element).map(move |node| Self { node, ..self });
        all.filter(|child| child.node.first_element_child().is_some() || !child.text().is_empty())
    }

    pub fn children(self, name: &'a str) -> impl Iterator<Item = Self> {
        self.elements().filter(move |child| child.is(name))
    }

    /// One that may come only once.
    pub fn child(self, name: &'a str) -> Result<Option<Self>, FileError> {
        let mut all = self.children(name);
        let Some(first) = all.next() else { return Ok(None) };
        let text = first.text();
        match all.find(|other| other.text() != text) {
            Some(other) => {
                Err(other.error(format!("<{}> has two <{name}> that differ; delete one", self.name())))
            }
            None => Ok(Some(first)),
        }
    }

    pub fn require(self, name: &'a str) -> Result<Self, FileError> {
        self.child(name)?.ok_or_else(|| self.error(format!("<{}> has no <{name}>", self.name())))
    }

    /// For a parameter or a geocode.
    pub fn is_named(self, name: &str) -> bool {
        self.children("valueName").any(|it| it.text().eq_ignore_ascii_case(name))
    }

    fn pieces(self) -> impl Iterator<Item = &'a str> {
        self.node.descendants().filter(Node::is_text).filter_map(|node| node.text())
    }

    pub fn text(self) -> String {
        String::from_iter(self.pieces()).trim().to_owned()
    }

    /// Any elements within it are written as tags, as if they had been escaped.
    pub fn text_with_tags(self) -> String {
        let (mut text, mut open) = (String::new(), Vec::<Node>::new());
        for node in self.node.descendants().skip(1).map(Some).chain([None]) {
            while let Some(ended) = open.pop_if(|it| node.and_then(|node| node.parent()) != Some(*it)) {
                text += &format!("</{}>", ended.tag_name().name());
            }
            match node {
                Some(node) if node.is_element() => {
                    text += &format!("<{}>", node.tag_name().name());
                    open.push(node);
                }
                Some(node) if node.is_text() => text += node.text().unwrap_or_default(),
                _ => {}
            }
        }
        text
    }

    /// Its name, and the start of its text.
    pub fn described(self) -> String {
        let words = Vec::from_iter(self.pieces().flat_map(str::split_whitespace).take(DESCRIBED_WORDS));
        format!("<{}> {}", self.name(), quoted(&words.join(" ")))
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
