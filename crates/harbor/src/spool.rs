//! Writing that never waits for its reader, who may have paused a terminal or left a pipe full.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Each write is one piece, which a thread passes on whole. Clones share that thread.
#[derive(Clone)]
pub struct Spool(Arc<Shared>);

struct Shared {
    most_pieces: usize,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    pieces: VecDeque<Vec<u8>>,
    skipped: u64,
    is_writing: bool,
    has_failed: bool,
}

impl Spool {
    /// Of over `most_pieces` the oldest make way, and `tell_skipped` gets their count once the reader is back.
    pub fn start(mut out: impl Write + Send + 'static, most_pieces: usize, tell_skipped: fn(u64)) -> Self {
        let shared = Arc::new(Shared { most_pieces, state: Mutex::default(), changed: Condvar::new() });
        let spool = Self(shared.clone());
        std::thread::spawn(move || {
            loop {
                let (piece, skipped) = shared.next();
                if skipped > 0 {
                    tell_skipped(skipped);
                }
                let has_failed = out.write_all(&piece).is_err();
                let mut state = shared.state();
                (state.is_writing, state.has_failed) = (false, has_failed);
                shared.changed.notify_all();
            }
        });
        spool
    }

    pub fn push(&self, piece: impl Into<Vec<u8>>) {
        let mut state = self.0.state();
        if state.pieces.len() == self.0.most_pieces {
            state.pieces.pop_front();
            state.skipped += 1;
        }
        state.pieces.push_back(piece.into());
        self.0.changed.notify_all();
    }

    /// Whether the last piece could not be written, as when its reader has gone.
    pub fn has_failed(&self) -> bool {
        self.0.state().has_failed
    }

    /// Waits until all is written, but no longer than this.
    pub fn drain(&self, patience: Duration) {
        let is_busy = |state: &mut State| state.is_writing || !state.pieces.is_empty();
        drop(self.0.changed.wait_timeout_while(self.0.state(), patience, is_busy));
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// With the count of those that were skipped before it.
    fn next(&self) -> (Vec<u8>, u64) {
        let state = self.changed.wait_while(self.state(), |state| state.pieces.is_empty());
        let mut state = state.unwrap_or_else(PoisonError::into_inner);
        state.is_writing = true;
        (state.pieces.pop_front().unwrap_or_default(), std::mem::take(&mut state.skipped))
    }
}

impl Write for Spool {
    fn write(&mut self, piece: &[u8]) -> io::Result<usize> {
        self.push(piece);
        Ok(piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::sync::atomic::{AtomicU64, Ordering};

    use super::*;

    #[test]
    fn a_reader_who_comes_back_gets_the_newest_lines_whole_and_the_count_of_the_rest() -> anyhow::Result<()> {
        static SKIPPED: AtomicU64 = AtomicU64::new(0);
        let (reader, writer) = io::pipe()?;
        let spool = Spool::start(writer, 10, |count| _ = SKIPPED.fetch_add(count, Ordering::SeqCst));
        (1..=5000).for_each(|number| spool.push(format!("{number:01000}\n")));
        spool.drain(Duration::from_millis(10));
        let (mut lines, mut read) = (BufReader::new(reader).lines(), Vec::<u64>::new());
        while read.last() != Some(&5000) {
            read.push(lines.next().expect("the pipe stays open")?.parse()?);
        }
        assert!(read.is_sorted() && read.len() < 5000 && read.ends_with(&Vec::from_iter(4991..=5000)));
        assert_eq!(read.len() as u64 + SKIPPED.load(Ordering::SeqCst), 5000);
        Ok(())
    }
}
