//! Where a machine with apps takes the others' letters.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Context;
use harbor_scenario::Summary;
use harbor_town::Directory;

use super::Letter;
use super::peer::SILENCE;
use crate::apps::Notebook;

/// As for a summary's file.
const LONGEST_LETTER_BYTES: u64 = 256 << 20;
/// A machine stops a thousand nodes in well under this, so one that has begun no record by then is gone.
const RECORDS_WITHIN: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub(super) struct Office {
    directory: Arc<Directory>,
    notebook: Arc<Notebook>,
    out: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_over: bool,
    /// These two are by machine.
    settled: BTreeMap<usize, i64>,
    records: BTreeMap<usize, (Summary, File)>,
    arriving_records: usize,
}

impl Office {
    pub fn open(
        address: SocketAddr,
        directory: Arc<Directory>,
        notebook: Arc<Notebook>,
        out: &Path,
    ) -> anyhow::Result<Arc<Self>> {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let office = Arc::new(Self { directory, notebook, out: out.into(), state: Mutex::default() });
        let open = Arc::downgrade(&office);
        std::thread::spawn(move || {
            for (stream, office) in listener.incoming().flatten().map_while(|it| Some((it, open.upgrade()?)))
            {
                std::thread::spawn(move || office.serve(&stream));
            }
        });
        Ok(office)
    }

    pub fn end(&self) {
        self.state().is_over = true;
    }

    /// Each machine's summary and history.
    pub fn await_records(&self, count: usize) -> BTreeMap<usize, (Summary, File)> {
        let began = Instant::now();
        loop {
            let mut state = self.state();
            if state.records.len() >= count || state.arriving_records == 0 && began.elapsed() > RECORDS_WITHIN
            {
                return std::mem::take(&mut state.records);
            }
            drop(state);
            std::thread::sleep(LOOK_EVERY);
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn serve(&self, mut stream: &TcpStream) -> io::Result<()> {
        let mut reader = BufReader::new(stream);
        loop {
            let mut line = String::new();
            (&mut reader).take(LONGEST_LETTER_BYTES).read_line(&mut line)?;
            match serde_json::from_str(&line)? {
                Letter::Announcement(announcement) => self.directory.learn(announcement),
                Letter::Progress { machine, settled } => {
                    let mut state = self.state();
                    state.settled.insert(machine, settled);
                    self.notebook
                        .set_settled_elsewhere(state.settled.values().copied().fold(0, i64::saturating_add));
                }
                Letter::Record { machine, summary, history_bytes } => {
                    stream.set_read_timeout(Some(SILENCE))?;
                    self.state().arriving_records += 1;
                    let history = self.keep(&mut reader, history_bytes);
                    let mut state = self.state();
                    state.arriving_records -= 1;
                    state.records.insert(machine, (*summary, history?));
                }
            }
            let is_over = self.state().is_over;
            stream.write_all(&[is_over.into()])?;
        }
    }

    fn keep(&self, reader: impl Read, bytes: u64) -> io::Result<File> {
        let mut file = tempfile::tempfile_in(&self.out)?;
        if io::copy(&mut reader.take(bytes), &mut file)? < bytes {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(file)
    }
}
