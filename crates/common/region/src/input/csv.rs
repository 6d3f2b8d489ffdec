//! CSV as spreadsheets save it: with any separator, titles above the header, and empty rows.

use ::csv::{Reader, ReaderBuilder, StringRecord, Trim};

use super::FileError;

/// How far down a file its header may be, below titles and notes.
pub const HEADER_WITHIN_ROWS: usize = 50;
const SEPARATORS: [u8; 4] = *b",;\t|";

pub struct Csv<'a> {
    /// From where this separator holds.
    text: &'a [u8],
    reader: Reader<&'a [u8]>,
    row: StringRecord,
    /// The lines have been counted up to this byte, which is on this line.
    counted: (usize, usize),
}

impl<'a> Csv<'a> {
    fn new(text: &'a [u8], separator: u8, line: usize) -> Self {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(separator).has_headers(false).flexible(true).trim(Trim::All);
        Self { text, reader: builder.from_reader(text), row: StringRecord::new(), counted: (0, line) }
    }

    /// The header settles the separator: it is the first row that any of them splits into what `header` accepts.
    pub fn below_header<H>(text: &'a str, header: impl Fn(&[&str]) -> Option<H>) -> Option<(H, Self)> {
        let found = SEPARATORS.into_iter().filter_map(|separator| {
            let mut csv = Self::new(text.as_bytes(), separator, 1);
            for _ in 0..HEADER_WITHIN_ROWS {
                if let Some(found) = header(&csv.next_row().ok()??.1) {
                    return Some((found, csv));
                }
            }
            None
        });
        found.min_by_key(|(_, csv)| csv.counted)
    }

    /// Tables that were pasted from two sources may have two separators. If the last row is these headings with another,
    /// the rows below are split by that one.
    pub fn follow_repeated(&mut self, headings: &[String]) -> bool {
        let Some(whole) = self.row.get(0).filter(|_| self.row.len() == 1) else { return false };
        let repeats = |&separator: &u8| {
            let mut alone = Csv::new(whole.as_bytes(), separator, 1);
            alone.next_row().is_ok_and(|row| row.is_some_and(|(_, cells)| cells == headings))
        };
        let Some(separator) = SEPARATORS.into_iter().find(repeats) else { return false };
        *self = Self::new(&self.text[self.counted.0..], separator, self.counted.1);
        true
    }

    /// The next row that is not empty: the line on which it ends, and its trimmed cells.
    pub fn next_row(&mut self) -> Result<Option<(usize, Vec<&str>)>, FileError> {
        while self.reader.read_record(&mut self.row).map_err(FileError::new)? {
            if self.row.iter().any(|cell| !cell.is_empty()) {
                return Ok(Some((self.line(), self.row.iter().collect())));
            }
        }
        Ok(None)
    }

    /// The line of the last row. The reader's own count is that of any blank lines before it.
    pub fn line(&mut self) -> usize {
        let end = self.text[..self.reader.position().byte() as usize].trim_ascii_end().len();
        let (from, line) = self.counted;
        // Excel's "CSV (Macintosh)" ends a line with a carriage return alone.
        let ends_line =
            |&at: &usize| matches!(self.text[at], b'\n' | b'\r') && !self.text[at..].starts_with(b"\r\n");
        self.counted = (end, line + (from..end).filter(ends_line).count());
        self.counted.1
    }
}
