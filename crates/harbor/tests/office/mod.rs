//! An operator's folder, and the commands that run in it.

use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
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
    within(PATIENCE, wanted, run)
}

pub fn within(patience: Duration, wanted: &str, run: impl Fn() -> Result<String>) -> Result<()> {
    let ends = Instant::now() + patience;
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
