//! The second folder, which stands in for a mirror while IP reaches none.
//!
//! It has a thread of its own, and the node only exchanges letters with it. So a disk that fails or hangs there is like a
//! mirror that doesn't answer.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use harbor_backoff::Backoff;
use harbor_bundle::Instant;
use harbor_stack::{Input, SecondFolder};
use harbor_store::FileDisk;
use rustix::fs::Access;
use tokio::sync::watch;

use super::editions::Editions;
use super::memory::is_forgetful;
use super::outpost::{Outpost, resolve};
use crate::event::{Event, Events};
use crate::problems::{Concern, Problems};
use crate::setup::Setup;

/// Between tries of a folder that has failed. It doubles, and begins short as the node's last life may still hold the lock.
const PAUSE: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(60));
/// Only a write would otherwise show that the folder has gone.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// Many times what the node has under way at once.
const QUEUED_LETTERS: usize = 256;

/// Dropping it ends the thread.
pub(crate) struct Second {
    letters: SyncSender<Bytes>,
    /// Why there is no folder, once several tries have failed.
    failure: watch::Receiver<Option<String>>,
    concern: Concern,
}

struct Keeper {
    data: PathBuf,
    key: PathBuf,
    /// Its name, and the one that 0.5.0 gave it. A new node in an old one's place takes none of its mail.
    names: [String; 2],
    quota_bytes: u64,
    letters: Receiver<Bytes>,
    events: Events,
    failure: watch::Sender<Option<String>>,
    /// Copies age from the node's start, however long the folder takes to open for the first time.
    started: Option<std::time::Instant>,
}

impl Second {
    pub fn spawn(setup: &Setup, events: Events, problems: &Problems) -> std::io::Result<Self> {
        let (sender, letters) = sync_channel(QUEUED_LETTERS);
        // A node's key may be renewed. Its name and its region's gossip key stay.
        let mut owner = blake3::Hasher::new_derive_key("harbor second folder 1");
        owner.update(setup.keys.gossip()).update(setup.plan.region.node(setup.id).name.as_bytes());
        let keeper = Keeper {
            data: setup.config.data.clone(),
            key: setup.config.key.clone(),
            names: [owner.finalize(), blake3::hash(&setup.keys.public().0)]
                .map(|it| it.to_hex()[..16].into()),
            quota_bytes: setup.plan.region.node(setup.id).storage_bytes,
            letters,
            events,
            failure: watch::Sender::new(None),
            started: Some(std::time::Instant::now()),
        };
        let failure = keeper.failure.subscribe();
        std::thread::Builder::new().name("second folder".into()).spawn(move || keeper.run())?;
        Ok(Self { letters: sender, failure, concern: problems.concern("copy", "second folder") })
    }

    /// A node that has a mirror does without the folder.
    pub fn review(&self, has_mirror: bool) {
        match self.failure.borrow().as_ref().filter(|_| !has_mirror) {
            Some(cause) => self.concern.raise(format_args!("saved mail has only one copy: {cause}")),
            None => self.concern.clear(),
        }
    }

    pub fn send(&self, letter: Bytes) {
        let _ = self.letters.try_send(letter);
    }
}

impl Keeper {
    fn run(mut self) {
        let mut pause = PAUSE;
        while let Err(error) = self.serve() {
            let wait = pause.fail();
            if wait < pause.wait() && pause.is_longest() {
                tracing::warn!(error = format!("{error:#}"), "cannot keep a second folder");
            }
            if pause.is_longest() {
                self.failure.send_replace(Some(format!("{error:#}")));
            }
            if self.letters.recv_timeout(wait) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
        }
    }

    /// Ends well only when the node has.
    fn serve(&mut self) -> anyhow::Result<()> {
        let (mut editions, disk) = self.open()?;
        let mut folder = SecondFolder::open(disk, self.quota_bytes, getrandom::u64()?)?;
        let opened = std::time::Instant::now();
        let zero = self.started.take().unwrap_or(opened);
        let (now, now_ms) = (|| Instant::ZERO + zero.elapsed(), || zero.elapsed().as_millis() as u64);
        loop {
            let store = folder.store_mut();
            if store.drive(now_ms()) {
                store.disk_mut().begin_sync().run()?;
                editions.renew(store.disk_mut())?;
                store.handle_sync(now_ms(), true);
            }
            ensure!(!store.stats().failing, "a write has failed");
            if opened.elapsed() >= LOOK_EVERY {
                self.failure.send_replace(None);
            }
            for letter in folder.poll_letters(now()) {
                let _ = self.events.blocking_send(Event::Input(Input::SecondFolder(letter)));
            }
            let wait = folder.deadline().map_or(LOOK_EVERY, |due| LOOK_EVERY.min(due - now()));
            let first = self.letters.recv_timeout(wait);
            if first == Err(RecvTimeoutError::Disconnected) {
                return Ok(());
            }
            if first.is_err() && wait == LOOK_EVERY && folder.store_mut().stats().live_bytes > 0 {
                ensure!(!super::files_in(&editions.path()).is_empty(), "its files have gone");
            }
            for letter in first.into_iter().chain(self.letters.try_iter()) {
                folder.handle_letter(now(), &letter);
            }
        }
    }

    fn open(&self) -> anyhow::Result<(Editions, FileDisk)> {
        let place = choose(&self.data, &Outpost::of(&self.key))
            .context("no place on a disk takes writes, outside the data folder")?;
        Editions::open(place, self.names.each_ref().map(String::as_str))
    }
}

/// Of the places on a disk that take writes: the one that is in use already, or else one on another disk than the data.
pub(super) fn choose(data: &Path, outpost: &Outpost) -> Option<PathBuf> {
    let device = |path: &Path| path.ancestors().find_map(|it| fs::metadata(it).ok()).map(|it| it.dev());
    let (stems, data) = (outpost.around(data), resolve(data));
    let places = stems.iter().map(|stem| (stem.with_added_extension("second"), outpost.is_needless(stem)));
    let is_fit = |(place, is_needless): &(PathBuf, bool)| {
        let folder = if place.exists() { Some(&**place) } else { place.parent().filter(|_| !is_needless) };
        let keeps_writes = |it| rustix::fs::access(it, Access::WRITE_OK).is_ok() && !is_forgetful(it);
        !place.starts_with(&data) && folder.is_some_and(keeps_writes)
    };
    places.filter(is_fit).map(|(place, _)| place).min_by_key(|it| (!it.exists(), device(it) == device(&data)))
}
