//! The programs that a node can run beside the installed one: the one that has passed its trial, and the next.
//!
//! The node unpacks `N.program` and `N.app`, and describes them in `N.slot`. Only the launcher writes `state.toml`, which says which one runs.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::shelf::files;
use crate::{Mark, Release};

const PROGRAM: &str = "program";
const APP: &str = "app";
const SLOT: &str = "slot";
const DRAFT: &str = "draft";
const STATE_FILE: &str = "state.toml";
/// Always the program that runs, for the commands that talk to it.
const LINK_FILE: &str = "harbor";
const READABLE: u32 = 0o644;
const RUNNABLE: u32 = 0o755;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slot {
    pub number: u16,
    pub trial_s: u16,
    hash: String,
    pub mark: Mark,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// `None` for the installed program.
    pub running: Option<Slot>,
    pub trial: Option<Trial>,
    pub failure: Option<Failure>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    /// The [`crate::launcher::Faculties`] that it must show.
    pub needs: u8,
    /// Each is counted before it begins, as the program may take the machine down with it.
    pub starts: u8,
    /// See [`crate::launcher::TRIAL_VARIABLE`].
    #[serde(default)]
    pub reads: String,
    pub slot: Slot,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub number: u16,
    /// To follow "because".
    pub cause: String,
}

#[derive(Clone)]
pub struct Slots {
    pub folder: PathBuf,
}

impl Slots {
    /// Beside the node's configuration, as its data may be on a disk that is missing or runs no programs.
    pub fn of(config: &Path) -> Self {
        Self { folder: config.with_file_name("releases") }
    }

    /// One that can't be read means the installed program, which then takes the newest release again.
    pub fn state(&self) -> State {
        let text = fs::read_to_string(self.folder.join(STATE_FILE)).unwrap_or_default();
        toml::from_str(&text).unwrap_or_default()
    }

    pub fn save(&self, state: &State) -> anyhow::Result<()> {
        let path = self.folder.join(STATE_FILE);
        harbor_lasting::replace(&path, READABLE, toml::to_string(state)?.as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn path(&self, number: u16, kind: &str) -> PathBuf {
        self.folder.join(format!("{number}.{kind}"))
    }

    /// One that has been unpacked, and is whole.
    pub fn slot(&self, number: u16) -> anyhow::Result<Slot> {
        let slot = toml::from_str(&fs::read_to_string(self.path(number, SLOT))?)?;
        self.program(&slot).map(|_| slot)
    }

    /// It checks every byte.
    pub fn program(&self, slot: &Slot) -> anyhow::Result<PathBuf> {
        let path = self.path(slot.number, PROGRAM);
        let hash = blake3::Hasher::new().update_reader(File::open(&path)?)?.finalize();
        ensure!(*hash.to_hex() == *slot.hash, "{} is damaged", path.display());
        Ok(path)
    }

    /// Fills the second slot from a release's file.
    pub fn unpack(&self, release: &Release, file: &Path) -> anyhow::Result<()> {
        let number = release.number();
        if self.slot(number).is_ok_and(|slot| slot.mark == *release.mark()) {
            return Ok(());
        }
        self.clear_all_but(self.state().running.map(|it| it.number));
        let new_draft =
            || tempfile::Builder::new().prefix("new").suffix(&format!(".{DRAFT}")).tempfile_in(&self.folder);
        let (mut app, mut draft) = (new_draft()?, new_draft()?);
        if release.unpack_app(File::open(file)?, app.as_file_mut())? {
            app.as_file().sync_all()?;
            app.persist(self.path(number, APP))?;
        }
        let hash = hex::encode(release.unpack(File::open(file)?, draft.as_file_mut())?);
        draft.as_file().set_permissions(Permissions::from_mode(RUNNABLE))?;
        draft.as_file().sync_all()?;
        draft.persist(self.path(number, PROGRAM))?;
        let slot = Slot { number, trial_s: release.trial_s(), hash, mark: release.mark().clone() };
        Ok(harbor_lasting::replace(&self.path(number, SLOT), READABLE, toml::to_string(&slot)?.as_bytes())?)
    }

    /// The phones' app of the release that has passed its trial here, if that is later than this one.
    pub fn app_after(&self, number: u16) -> Option<Vec<u8>> {
        fs::read(self.path(self.state().running.filter(|it| it.number > number)?.number, APP)).ok()
    }

    fn clear_all_but(&self, kept: Option<u16>) {
        for kind in [PROGRAM, APP, SLOT, DRAFT] {
            let others = files(&self.folder, kind)
                .filter(|path| kept.is_none_or(|kept| *path != self.path(kept, kind)));
            others.for_each(|path| drop(fs::remove_file(path)));
        }
    }

    /// It does nothing where no release has ever come.
    pub fn point_at(&self, program: &Path) {
        let link = self.folder.join(LINK_FILE);
        let _ = fs::remove_file(&link);
        let _ = std::path::absolute(program).and_then(|program| std::os::unix::fs::symlink(program, link));
    }
}
