//! Writing the files that a command is asked for.

use std::io::Read;
use std::path::Path;

pub use harbor_lasting::{ORDINARY, PRIVATE, write_new};

/// A page may be written over an earlier one, which can be made again, and over nothing else.
pub fn spare_all_but_pages(path: &Path) -> anyhow::Result<()> {
    let mut start = Vec::new();
    if path.is_file() {
        std::fs::File::open(path)?.take(4096).read_to_end(&mut start)?;
    }
    let is_free = start.is_empty() || harbor_draw::frame::is_standalone(&String::from_utf8_lossy(&start));
    anyhow::ensure!(
        is_free,
        "{} is not a page that this program wrote; choose another name with --to",
        path.display()
    );
    Ok(())
}
