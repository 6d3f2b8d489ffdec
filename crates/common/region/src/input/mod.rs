//! Reading files that people type: errors that name the line, forgiving names, and typed fields.
//!
//! Region files, key files, nodes' configurations and timelines are all read through here.

mod csv;
mod fields;
mod names;
mod spaces;
mod value;

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

pub use self::csv::{Csv, HEADER_WITHIN_ROWS};
pub use fields::Fields;
pub use names::{Names, closest, same_word};
pub use spaces::plain_spaces;
pub use value::{Data, Value};

/// What is wrong with a file, and where.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct FileError {
    pub path: Option<PathBuf>,
    /// Counted from 1.
    pub line: Option<usize>,
    pub cause: String,
}

impl FileError {
    pub fn new(cause: impl fmt::Display) -> Self {
        Self { path: None, line: None, cause: cause.to_string() }
    }

    /// Names and quotes the line of `text` that the error is on.
    pub fn of_toml(text: &str, error: &toml::de::Error) -> Self {
        let line = error.span().map(|span| line_at(text.as_bytes(), span.start));
        let typed = line.and_then(|line| text.lines().nth(line - 1)).unwrap_or_default();
        let hint = if typed.contains(['“', '”', '„', '‘', '’']) {
            "; quotes must be straight ones"
        } else {
            ""
        };
        Self { line, ..Self::new(format!("{}, in {}{hint}", error.message(), quoted(typed))) }
    }

    pub fn on_line(self, line: usize) -> Self {
        Self { line: Some(line), ..self }
    }

    pub fn in_file(self, path: &Path) -> Self {
        Self { path: Some(path.to_owned()), ..self }
    }
}

impl fmt::Display for FileError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.path, self.line) {
            (Some(path), Some(line)) => write!(f, "{}:{line}: ", path.display())?,
            (Some(path), None) => write!(f, "{}: ", path.display())?,
            (None, Some(line)) => write!(f, "line {line}: ")?,
            (None, None) => {}
        }
        f.write_str(&self.cause)
    }
}

/// A piece of the user's text, cut short and escaped so that it stays text on a terminal.
pub fn quoted(text: &str) -> String {
    const SHOWN_CHARS: usize = 80;
    match text.char_indices().nth(SHOWN_CHARS) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

/// Opens a text file as a stream of UTF-8, whichever byte-order mark it has.
pub fn open(path: &Path) -> Result<impl Read + Send + use<>, FileError> {
    File::open(path).map(decode).map_err(|error| FileError::new(error).in_file(path))
}

/// The same for a file's bytes.
pub fn decode<R: Read>(file: R) -> DecodeReaderBytes<R, Vec<u8>> {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file)
}

/// Reads a whole text file of at most `limit_mib`, and names the file in any error from `parse`.
pub fn load<T>(
    path: &Path,
    limit_mib: u64,
    parse: impl FnOnce(&str) -> Result<T, FileError>,
) -> Result<T, FileError> {
    read(open(path)?, limit_mib, parse).map_err(|error| error.in_file(path))
}

/// The same from a stream of UTF-8.
pub fn read<T>(
    text: impl Read,
    limit_mib: u64,
    parse: impl FnOnce(&str) -> Result<T, FileError>,
) -> Result<T, FileError> {
    let mut bytes = Vec::new();
    match text.take((limit_mib << 20) + 1).read_to_end(&mut bytes) {
        Ok(length) if length as u64 > limit_mib << 20 => {
            Err(FileError::new(format!("the file is over the limit of {limit_mib} MiB")))
        }
        Ok(_) => as_text(&bytes).and_then(parse),
        Err(error) => Err(FileError::new(error)),
    }
}

pub fn as_text(bytes: &[u8]) -> Result<&str, FileError> {
    if bytes.starts_with(crate::signed::MAGIC) {
        return Err(FileError::new(
            "this is a signed plan, which must not be edited; name the file that it was made from, such as region.toml",
        ));
    }
    if bytes.starts_with(b"PK\x03\x04") {
        return Err(FileError::new(
            "this is a workbook or an archive, and not text; `harbor region import` reads a file named .xlsx or .ods",
        ));
    }
    str::from_utf8(bytes).map_err(|error| {
        let line = line_at(bytes, error.valid_up_to());
        FileError::new("this is not UTF-8 text; save the file as UTF-8").on_line(line)
    })
}

fn line_at(bytes: &[u8], offset: usize) -> usize {
    1 + bytes.iter().take(offset).filter(|&&byte| byte == b'\n').count()
}
