//! Printing that outlasts its reader.
//!
//! `println!` panics once a pipe has closed, as it does after `| head`. Here the words are dropped, so a
//! command still finishes its files, stops its processes, and exits with its own status.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};

/// Like `println!`, with the result of [`print()`].
macro_rules! say {
    ($($words:tt)*) => {
        $crate::output::print(format_args!("{}\n", format_args!($($words)*)))
    };
}
pub(crate) use say;

/// Writes to standard output. False if nobody reads it any more. A full disk is still an error.
pub fn print(text: impl Display) -> io::Result<bool> {
    match write!(io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

/// Writes a line to standard error, if that can be done.
pub fn complain(line: impl Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

pub fn warn(warning: impl Display) {
    complain(format_args!("warning: {warning}"));
}
