//! From the notes of all shards to one history, in order of time.

use std::fs::File;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_scenario::{HistoryWriter, Outline};
use harbor_town::{Ending, Note};

use crate::clock::Clock;
use crate::watch::{News, Watcher};

/// Notes are written this often, so that the threads that unpack them wake for whole batches.
const WRITE_EVERY: Duration = Duration::from_millis(100);

pub(crate) struct Notebook {
    clock: Clock,
    page: Mutex<Page>,
}

#[derive(Default)]
struct Page {
    notes: Vec<Note>,
    /// From time zero on.
    ending: Option<Ending>,
    /// Sends that are settled, less those that have been reopened or that apps have added.
    settled_here: i64,
    settled_elsewhere: i64,
    is_closed: bool,
}

impl Notebook {
    pub fn new(clock: Clock) -> Self {
        Self { clock, page: Mutex::default() }
    }

    fn page(&self) -> MutexGuard<'_, Page> {
        self.page.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn open(&self, outline: &Outline, zero: Instant) {
        self.page().ending = Some(Ending::new(outline, zero));
    }

    /// The notes are stamped under the lock, which puts them in order, and never makes one early.
    pub fn write(&self, notes: Vec<Note>) {
        if notes.is_empty() {
            return;
        }
        let page = &mut *self.page();
        let now = self.clock.now();
        for mut note in notes.into_iter().filter(|_| !page.is_closed) {
            note.at = now;
            if let Some(ending) = &mut page.ending {
                let before = ending.unsettled() as i64;
                ending.observe(&note);
                page.settled_here += before - ending.unsettled() as i64;
            }
            page.notes.push(note);
        }
    }

    /// When the run is to stop, and how many sends are unsettled. `None` before time zero.
    pub fn outlook(&self) -> Option<(Instant, u64)> {
        self.page().ending.as_ref().map(|ending| (ending.stops_at(), ending.unsettled()))
    }

    pub fn settled(&self) -> i64 {
        self.page().settled_here
    }

    pub fn set_settled_elsewhere(&self, settled: i64) {
        let page = &mut *self.page();
        if let Some(ending) = page.ending.as_mut().filter(|_| settled != page.settled_elsewhere) {
            ending.observe_elsewhere(self.clock.now(), settled.saturating_sub(page.settled_elsewhere));
            page.settled_elsewhere = settled;
        }
    }

    pub fn close(&self) {
        self.page().is_closed = true;
    }

    /// Copies notes into the history until the notebook is closed.
    pub fn transcribe(
        &self,
        zero: Instant,
        mut history: HistoryWriter<File>,
        watcher: &Watcher,
    ) -> io::Result<()> {
        loop {
            std::thread::sleep(WRITE_EVERY);
            let mut page = self.page();
            let (notes, is_closed) = (std::mem::take(&mut page.notes), page.is_closed);
            drop(page);
            for event in Note::into_events(notes, zero) {
                history.write(&event)?;
                watcher(News::Event(&event));
            }
            history.flush()?;
            if is_closed {
                return Ok(());
            }
        }
    }
}
