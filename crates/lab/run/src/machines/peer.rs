//! A connection to another machine's office, made again whenever it fails.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::Context;

use super::Letter;
use crate::layout::Machine;

pub(super) const SILENCE: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Peer {
    machine: Machine,
    stream: Option<TcpStream>,
}

impl Peer {
    pub fn new(machine: &Machine) -> Self {
        Self { machine: machine.clone(), stream: None }
    }

    /// Returns whether the run is over.
    pub fn send(&mut self, letter: &Letter, enclosure: Option<&File>) -> io::Result<bool> {
        let connect = || TcpStream::connect_timeout(&self.machine.address, SILENCE);
        let mut stream = self.stream.take().map_or_else(connect, Ok)?;
        stream.set_read_timeout(Some(SILENCE)).and(stream.set_write_timeout(Some(SILENCE)))?;
        stream.write_all((serde_json::to_string(letter)? + "\n").as_bytes())?;
        if let Some(mut file) = enclosure {
            file.rewind()?;
            io::copy(&mut file, &mut stream)?;
        }
        let mut answer = [0];
        stream.read_exact(&mut answer)?;
        self.stream = Some(stream);
        Ok(answer != [0])
    }

    /// Tries for a while.
    pub fn insist(&mut self, letter: &Letter, enclosure: Option<&File>) -> anyhow::Result<()> {
        let began = Instant::now();
        loop {
            match self.send(letter, enclosure) {
                Err(_) if began.elapsed() < PATIENCE => std::thread::sleep(RETRY_PAUSE),
                sent => {
                    return sent.map(drop).with_context(|| format!("{} doesn't answer", self.machine.name));
                }
            }
        }
    }
}
