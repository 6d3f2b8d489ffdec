//! What a program's file says of itself. It is read from the bytes, as the operator's computer can't run a Pi's program.

use std::fmt;

use serde::{Deserialize, Serialize};

/// ELF's number for no machine. A script has it, and suits them all.
pub(crate) const ANY_MACHINE: u16 = 0;
/// No machine has this number. It stands for the phones' app.
pub(crate) const PHONES: u16 = u16::MAX;
const LONGEST_MARK_BYTES: usize = 80;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub [u16; 3]);

impl fmt::Display for Version {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(out, "{major}.{minor}.{patch}")
    }
}

/// A program holds it as text, such as `harbor-program 1.2.3 wire 07.07.06;`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub version: Version,
    /// Two programs can talk only if theirs are the same.
    pub wire: String,
}

impl Mark {
    pub fn find(program: &[u8]) -> Option<Self> {
        let parse = |text: &[u8]| {
            let text = text.strip_prefix(b"harbor-program ")?;
            let end = text.iter().take(LONGEST_MARK_BYTES).position(|&byte| byte == b';')?;
            let (version, wire) = std::str::from_utf8(&text[..end]).ok()?.split_once(" wire ")?;
            let parts = version.split('-').next()?.split('.').map(|part| part.parse().ok());
            let version = Version(parts.collect::<Option<Vec<_>>>()?.try_into().ok()?);
            wire.bytes()
                .all(|it| it.is_ascii_alphanumeric() || it == b'.')
                .then(|| Self { version, wire: wire.into() })
        };
        (0..program.len()).filter(|&at| program[at] == b'h').find_map(|at| parse(&program[at..]))
    }
}

/// `None` for a file that Linux would not run.
pub(crate) fn machine_of(program: &[u8]) -> Option<u16> {
    match *program {
        [b'#', b'!', ..] => Some(ANY_MACHINE),
        [0x7f, b'E', b'L', b'F', ..] => Some(u16::from_le_bytes(*program.get(18..)?.first_chunk()?)),
        _ => None,
    }
}

pub(crate) fn own_machine() -> u16 {
    match std::env::consts::ARCH {
        "x86" => 3,
        "arm" => 40,
        "x86_64" => 62,
        "aarch64" => 183,
        "riscv64" => 243,
        _ => ANY_MACHINE,
    }
}
