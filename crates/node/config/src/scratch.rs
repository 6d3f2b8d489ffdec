//! Folders whose mail nobody will miss, as in the lab and in tests. A node may save there even if they are in memory.

use std::path::Path;
use std::{fs, io};

const MARKER: &str = "harbor-scratch";

/// It holds for all that lies below the folder.
pub fn mark_as_scratch(folder: &Path) -> io::Result<()> {
    fs::write(folder.join(MARKER), "")
}

pub fn is_scratch(folder: &Path) -> bool {
    fs::canonicalize(folder).is_ok_and(|path| path.ancestors().any(|above| above.join(MARKER).is_file()))
}
