//! A folder that holds the newest release as `N.release`, the newest word as `N.switch`, and an unfinished release as `N.part`.
//!
//! All that reads or writes the folder blocks.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Context;
use tokio::sync::{Mutex, watch};

use crate::{Release, Word};

const RELEASE: &str = "release";
const WORD: &str = "switch";
const PART: &str = "part";
const LARGEST_WORD_BYTES: u64 = 4096;
/// None of them is a secret.
const READABLE: u32 = 0o644;

#[derive(Clone, Default)]
pub struct Held {
    pub release: Option<(Release, PathBuf)>,
    /// With the moment of the switch.
    pub word: Option<(Word, Instant)>,
    /// The number of a later release that has begun to come, or 0.
    pub coming: u16,
}

impl Held {
    /// 0 if it has none.
    pub fn number(&self) -> u16 {
        self.release.as_ref().map_or(0, |it| it.0.number())
    }

    pub fn switch_number(&self) -> u16 {
        self.word.as_ref().map_or(0, |it| it.0.switch.number)
    }
}

pub struct Shelf {
    /// `None` if it takes nothing.
    folder: Option<PathBuf>,
    pub(crate) key: [u8; 32],
    /// Nothing is deleted from a stick.
    is_own: bool,
    held: watch::Sender<Held>,
    /// One neighbour fills it at a time.
    pub(crate) filling: Mutex<()>,
}

impl Shelf {
    /// A node's. Its folder is made when there is something to put in it.
    pub fn own(folder: &Path, key: [u8; 32]) -> Self {
        let shelf = Self { is_own: true, ..Self::empty(Some(folder), key) };
        shelf.take_stock(folder);
        shelf
    }

    /// A stick's, with the reason for each file that it passes over.
    pub fn of_stick(folder: &Path, key: [u8; 32], takes: bool) -> (Self, Vec<anyhow::Error>) {
        let shelf = Self::empty(Some(folder).filter(|_| takes), key);
        let refusals = shelf.take_stock(folder);
        (shelf, refusals)
    }

    /// One that only gives these.
    pub fn of(key: [u8; 32], release: Option<(Release, PathBuf)>, word: Option<Word>) -> Self {
        let shelf = Self::empty(None, key);
        shelf.held.send_replace(Held { release, word: word.map(|it| timed(it, None)), coming: 0 });
        shelf
    }

    pub fn has_files(folder: &Path) -> bool {
        [RELEASE, WORD].into_iter().any(|kind| files(folder, kind).next().is_some())
    }

    fn empty(folder: Option<&Path>, key: [u8; 32]) -> Self {
        Self {
            folder: folder.map(Into::into),
            key,
            is_own: false,
            held: Default::default(),
            filling: Mutex::new(()),
        }
    }

    fn take_stock(&self, folder: &Path) -> Vec<anyhow::Error> {
        let (mut held, mut refusals) = (Held::default(), Vec::new());
        for path in files(folder, RELEASE) {
            match Release::load(&path, &self.key) {
                Ok(release) if release.number() > held.number() => held.release = Some((release, path)),
                other => refusals.extend(other.err()),
            }
        }
        for path in files(folder, WORD) {
            let read = || {
                let mut signed = Vec::new();
                File::open(&path)?.take(LARGEST_WORD_BYTES).read_to_end(&mut signed)?;
                Word::open(&signed, &self.key)
            };
            match read().with_context(|| format!("{} is refused", path.display())) {
                Ok(word) if word.switch.number > held.switch_number() => held.word = Some(timed(word, None)),
                other => refusals.extend(other.err()),
            }
        }
        self.held.send_replace(held);
        refusals
    }

    pub fn held(&self) -> Held {
        self.held.borrow().clone()
    }

    pub fn changes(&self) -> watch::Receiver<Held> {
        self.held.subscribe()
    }

    pub(crate) fn takes(&self) -> bool {
        self.folder.is_some()
    }

    /// With no neighbour's count of the time that is left, it goes by this machine's clock.
    pub fn take_word(&self, signed: &[u8], left: Option<Duration>) -> anyhow::Result<()> {
        let word = Word::open(signed, &self.key)?;
        let number = word.switch.number;
        if number <= self.held().switch_number() {
            return Ok(());
        }
        let word = timed(word, left);
        // A full disk must not keep the word from those beyond.
        let stored = self.path(number, WORD).and_then(|path| {
            harbor_lasting::replace(&path, READABLE, signed)?;
            self.clear_all_but(WORD, &path);
            Ok(())
        });
        self.held.send_if_modified(|held| {
            (held.switch_number() < number).then(|| held.word = Some(word)).is_some()
        });
        stored
    }

    /// Opens its part, and says how many chunks of it are there already.
    pub(crate) fn begin(&self, release: &Release) -> anyhow::Result<(File, u32)> {
        let path = self.path(release.number(), PART)?;
        self.clear_all_but(PART, &path);
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.write_all(&release.head)?;
        let whole = (0..release.chunks())
            .take_while(|&index| release.read_chunk(&mut file, index).is_ok())
            .count() as u32;
        file.set_len(release.place_of(whole))?;
        file.seek(SeekFrom::End(0))?;
        self.held
            .send_if_modified(|held| std::mem::replace(&mut held.coming, release.number()) != held.coming);
        Ok((file, whole))
    }

    pub(crate) fn finish(&self, release: Release, file: File) -> anyhow::Result<()> {
        file.sync_all()?;
        let path = self.path(release.number(), RELEASE)?;
        harbor_lasting::rename(&path.with_extension(PART), &path)?;
        self.held.send_modify(|held| (held.release, held.coming) = (Some((release, path.clone())), 0));
        self.clear_all_but(RELEASE, &path);
        Ok(())
    }

    /// It never leaves the shelf unchecked.
    pub(crate) fn chunk(&self, number: u16, index: u32) -> Option<Vec<u8>> {
        let (release, path) =
            self.held().release.filter(|it| it.0.number() == number && index < it.0.chunks())?;
        let chunk = File::open(path).ok().and_then(|mut file| release.read_chunk(&mut file, index).ok());
        chunk.is_none().then(|| self.look_for_damage());
        chunk
    }

    /// Forgets its release if that is damaged, so that a neighbour gives it again.
    pub fn look_for_damage(&self) {
        let Some((_, path)) = self.held().release.filter(|it| Release::load(&it.1, &self.key).is_err())
        else {
            return;
        };
        if self.is_own {
            // What is sound of its start need not come again.
            let _ = fs::rename(&path, path.with_extension(PART));
        }
        self.held.send_if_modified(|held| held.release.take_if(|it| it.1 == path).is_some());
    }

    fn path(&self, number: u16, kind: &str) -> anyhow::Result<PathBuf> {
        let folder = self.folder.as_ref().context("it only gives")?;
        harbor_lasting::make_private_folder(folder)
            .with_context(|| format!("cannot make {}", folder.display()))?;
        Ok(folder.join(format!("{number}.{kind}")))
    }

    fn clear_all_but(&self, kind: &str, kept: &Path) {
        let all = self.folder.iter().filter(|_| self.is_own).flat_map(|folder| files(folder, kind));
        all.filter(|path| path != kept).for_each(|path| drop(fs::remove_file(path)));
    }
}

fn timed(word: Word, left: Option<Duration>) -> (Word, Instant) {
    let by_clock =
        || Duration::from_secs(word.switch.at_s).saturating_sub(UNIX_EPOCH.elapsed().unwrap_or_default());
    let left = left.unwrap_or_else(by_clock).min(Duration::from_secs(word.switch.lead_s.into()));
    (word, Instant::now() + left)
}

/// Hidden files, such as the `._` twins that macOS leaves, are not ours.
pub(crate) fn files<'a>(folder: &Path, kind: &'a str) -> impl Iterator<Item = PathBuf> + use<'a> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let shown = entries.filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    shown
        .map(|entry| entry.path())
        .filter(move |path| path.extension().is_some_and(|it| it.eq_ignore_ascii_case(kind)))
}
