//! Writes the plain spellings of Latin letters. The library's tables for every script would weigh on a phone's first load.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=build.rs");
    let blocks =
        ['\u{c0}'..='\u{2af}', '\u{1e00}'..='\u{1eff}', '\u{2c60}'..='\u{2c7f}', '\u{a720}'..='\u{a7ff}'];
    let rows =
        Vec::from_iter(blocks.into_iter().flatten().filter(|c| c.is_lowercase()).filter_map(|letter| {
            let plain = deunicode::deunicode_char(letter)?.to_ascii_lowercase();
            (!plain.is_empty() && plain.chars().all(|c| c.is_ascii_lowercase())).then_some((letter, plain))
        }));
    let out = PathBuf::from(env::var_os("OUT_DIR").unwrap_or_default());
    fs::write(out.join("plain.rs"), format!("&{rows:?}"))
}
