//! An operator's folder, and the commands that run in it.

use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(60);

pub struct Office {
    pub folder: TempDir,
    pub running: Vec<Child>,
}

impl Office {
    pub fn new() -> Result<Self> {
        let folder = tempfile::tempdir()?;
        harbor_daemon::config::mark_as_scratch(folder.path())?;
        Ok(Self { folder, running: Vec::new() })
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
        command.current_dir(&self.folder).args(words.split(' '));
        command
    }

    pub fn run(&self, words: &str) -> Result<String> {
        let output = self.command(words).output()?;
        ensure!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    pub fn start(&mut self, words: &str) -> Result<()> {
        self.running.push(self.command(words).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?);
        Ok(())
    }

    pub fn until(&self, words: &str, wanted: &str) -> Result<()> {
        until(wanted, || self.run(words))
    }
}

pub fn until(wanted: &str, run: impl Fn() -> Result<String>) -> Result<()> {
    let ends = Instant::now() + PATIENCE;
    while !run().is_ok_and(|said| said.contains(wanted)) {
        ensure!(Instant::now() < ends, "no {wanted:?} in {:?}", run());
        std::thread::sleep(Duration::from_millis(200));
    }
    Ok(())
}

impl Drop for Office {
    fn drop(&mut self) {
        self.running.iter_mut().for_each(|child| _ = child.kill().and_then(|()| child.wait()));
    }
}

/// Below the range from which the system gives out ports by itself.
pub fn free_ports(count: u16) -> Result<u16> {
    let is_free =
        |first: &u16| (0..count).all(|offset| TcpListener::bind(("127.0.0.1", first + offset)).is_ok());
    // Tests of one process may ask before either has bound a port.
    static GIVEN: AtomicU16 = AtomicU16::new(0);
    let from = 25_000 + (std::process::id() % 50) as u16 * 64;
    std::iter::repeat_with(|| from + GIVEN.fetch_add(count, Ordering::Relaxed))
        .take(50)
        .find(is_free)
        .context("no ports are free")
}
