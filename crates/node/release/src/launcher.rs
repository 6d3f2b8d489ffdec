//! What a node says to its launcher, a line at a time on standard output. The launcher is the installed program, so it may be
//! years older. It passes over a line that it doesn't know.

use std::fmt;
use std::io::Write;
use std::time::Duration;

/// The launcher's process id, in the node's environment.
pub const PARENT_VARIABLE: &str = "HARBOR_LAUNCHER";
/// It is set if the node was started for a trial, to what the program before it `reads`. Until `state.toml` has it as running,
/// it may write no other stored format.
pub const TRIAL_VARIABLE: &str = "HARBOR_TRIAL";

/// A power cut may end one or two.
pub const MOST_STARTS: u8 = 3;

/// A trial fails once it has taken five times its length, and at least a minute.
pub fn patience(trial_s: u16) -> Duration {
    Duration::from_secs((5 * u64::from(trial_s)).max(60))
}

/// With all of its starts.
pub fn longest_trial(trial_s: u16) -> Duration {
    patience(trial_s) * MOST_STARTS.into()
}

/// What works at a node, a bit for each. A new program must show all that the old one had.
pub struct Faculties;

impl Faculties {
    pub const STORE: u8 = 1;
    pub const LISTENERS: u8 = 2;
    pub const LINK: u8 = 4;
    pub const MODEM: u8 = 8;

    /// For the first of these bits.
    pub fn lack(bits: u8) -> &'static str {
        let words = ["its store failed", "it could not listen", "no link came up", "no modem answered"];
        words.get(bits.trailing_zeros() as usize).unwrap_or(&"a part of it did not work")
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Line {
    /// It is still reading its store.
    Starting,
    /// Its loop has answered.
    Alive { faculties: u8 },
    /// It asks for the trial of a slot, and says in one word which stored formats it `reads`.
    Try { number: u16, needs: u8, reads: String },
}

impl Line {
    pub fn parse(text: &str) -> Option<Self> {
        Some(match Vec::from_iter(text.split_whitespace())[..] {
            ["starting", ..] => Self::Starting,
            ["alive", faculties, ..] => Self::Alive { faculties: faculties.parse().ok()? },
            ["try", number, needs, reads, ..] => {
                Self::Try { number: number.parse().ok()?, needs: needs.parse().ok()?, reads: reads.into() }
            }
            _ => return None,
        })
    }

    /// It does nothing in a node that has no launcher.
    pub fn say(self) {
        if parent().is_some() {
            let _ = writeln!(std::io::stdout(), "{self}");
        }
    }
}

impl fmt::Display for Line {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Starting => write!(out, "starting"),
            Self::Alive { faculties } => write!(out, "alive {faculties}"),
            Self::Try { number, needs, reads } => write!(out, "try {number} {needs} {reads}"),
        }
    }
}

pub fn parent() -> Option<u32> {
    std::env::var(PARENT_VARIABLE).ok()?.parse().ok()
}
