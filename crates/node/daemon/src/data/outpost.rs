//! Where a node notes what a mount over its data folder must not hide: beside its key, or if it may not write there, in
//! its user's folder for such state.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::Access;

/// Paths whose extension says what is noted.
#[derive(Clone)]
pub(super) struct Outpost {
    pub key: PathBuf,
    pub in_use: PathBuf,
    in_home: Option<PathBuf>,
}

impl Outpost {
    pub fn of(key: &Path) -> Self {
        let key = resolve(key.parent().unwrap_or(key)).join(key.file_name().unwrap_or_default());
        let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
        let state = state.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
        let name = blake3::hash(key.as_os_str().as_bytes()).to_hex();
        let in_home = state.map(|state| state.join("harbor").join(&name[..16]));
        let is_locked =
            key.parent().is_some_and(|folder| rustix::fs::access(folder, Access::WRITE_OK).is_err());
        let is_made = |path: &PathBuf| path.parent().is_some_and(|folder| fs::create_dir_all(folder).is_ok());
        let in_use = in_home.clone().filter(|path| is_locked && is_made(path)).unwrap_or_else(|| key.clone());
        Self { key, in_use, in_home }
    }

    /// Where copies of this folder's mail may be, best first. A mount that covers the folder may cover the last too.
    pub fn around(&self, data: &Path) -> Vec<PathBuf> {
        let mut beside_data = resolve(data).into_os_string();
        beside_data.push("-mail");
        let places = [Some(self.key.with_extension("")), self.in_home.clone(), Some(beside_data.into())];
        places.into_iter().flatten().collect()
    }

    /// Whether this is in the user's folder, though the node can write beside its key.
    pub fn is_needless(&self, path: &Path) -> bool {
        self.in_home.as_deref() == Some(path) && self.in_use != path
    }

    /// An earlier start may have used either.
    pub fn all(&self, extension: &str) -> Vec<PathBuf> {
        [&self.key].into_iter().chain(&self.in_home).map(|path| path.with_extension(extension)).collect()
    }
}

/// The path without links and `..`, as far as it exists.
pub(super) fn resolve(path: &Path) -> PathBuf {
    let path = std::path::absolute(Path::new(".").join(path)).unwrap_or_else(|_| path.into());
    let resolve = |start: &Path| Some(fs::canonicalize(start).ok()?.join(path.strip_prefix(start).ok()?));
    let resolved = path.ancestors().find_map(resolve);
    resolved.map_or(path, |resolved| resolved.components().collect())
}
