//! `harbor launch`: runs the node from one of its slots, and goes back if a new program fails its trial.
//!
//! It is the installed program, which no release replaces. So it reads no plan, store or configuration.

use std::ffi::OsString;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode, Stdio};
use std::time::Duration;

use anyhow::Context;
use harbor_release::launcher::{Faculties, Line, MOST_STARTS, PARENT_VARIABLE, TRIAL_VARIABLE, patience};
use harbor_release::{Failure, Slots, State, Trial};
use rustix::process::{Pid, Signal, kill_process};
use tokio::signal::unix::{self, SignalKind};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};

const STOP_PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
#[command(
    after_help = "Releases are kept in the folder `releases`, beside the configuration. SIGHUP is passed on to the node."
)]
pub struct Args {
    /// The node's configuration file
    config: PathBuf,
    /// Options for `harbor node`
    #[arg(last = true)]
    options: Vec<OsString>,
}

enum End {
    Again,
    Exit(ExitCode),
}

struct Launcher {
    args: Args,
    installed: PathBuf,
    slots: Slots,
    state: State,
    /// SIGHUP, SIGINT and SIGTERM.
    signals: [unix::Signal; 3],
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    harbor_daemon::runtime()?.block_on(async {
        let [hangup, interrupt, terminate] =
            [SignalKind::hangup(), SignalKind::interrupt(), SignalKind::terminate()].map(unix::signal);
        let (slots, signals) = (Slots::of(&args.config), [hangup?, interrupt?, terminate?]);
        let mut launcher =
            Launcher { args, installed: std::env::current_exe()?, state: slots.state(), slots, signals };
        loop {
            let program = launcher.choose();
            match launcher.attend(&program).await {
                Ok(End::Again) => {}
                Ok(End::Exit(code)) => return Ok(code),
                Err(error) if launcher.state.trial.is_some() => launcher.go_back(format!("{error:#}")),
                Err(error) => return Err(error),
            }
        }
    })
}

/// Nobody may be reading, and that must stop nothing.
fn log(words: std::fmt::Arguments) {
    let _ = writeln!(std::io::stderr(), "launcher: {words}");
}

impl Launcher {
    fn choose(&mut self) -> PathBuf {
        let (before, installed) = (self.state.clone(), harbor_daemon::own_mark().version);
        self.state.running.take_if(|slot| slot.mark.version < installed);
        self.state.trial.take_if(|trial| trial.slot.mark.version < installed);
        if self.state.trial.as_ref().is_some_and(|trial| trial.starts >= MOST_STARTS) {
            self.go_back(format!("it stopped in each of {MOST_STARTS} trials"));
        }
        if let Some(trial) = &mut self.state.trial {
            trial.starts += 1;
            let number = trial.slot.number;
            match self
                .slots
                .program(&trial.slot)
                .and_then(|program| self.slots.save(&self.state).map(|()| program))
            {
                Ok(program) => {
                    log(format_args!("trying release {number}"));
                    return program;
                }
                Err(error) => log(format_args!("cannot try release {number}: {error:#}")),
            }
            self.state.trial = None;
        }
        let running = self.state.running.as_ref().map(|slot| self.slots.program(slot));
        let program = running.and_then(|it| it.inspect_err(|error| log(format_args!("{error:#}"))).ok());
        self.state.running.take_if(|_| program.is_none());
        if self.state != before {
            self.save();
        }
        program.unwrap_or_else(|| self.installed.clone())
    }

    fn save(&self) {
        if let Err(error) = self.slots.save(&self.state) {
            log(format_args!("{error:#}"));
        }
    }

    fn go_back(&mut self, cause: String) {
        if let Some(Trial { slot, .. }) = self.state.trial.take() {
            log(format_args!("going back from release {}, because {cause}", slot.number));
            self.state.failure = Some(Failure { number: slot.number, cause });
            self.save();
        }
    }

    /// One life of the node.
    async fn attend(&mut self, program: &Path) -> anyhow::Result<End> {
        self.slots.point_at(program);
        let mut node = Node::start(program, &self.args, self.state.trial.as_ref())?;
        let trial_s = self.state.trial.as_ref().map_or(0, |it| it.slot.trial_s);
        let (length, limit) = (Duration::from_secs(trial_s.into()), Instant::now() + patience(trial_s));
        let (mut alive_since, mut shown) = (None, 0);
        loop {
            let [hangup, interrupt, terminate] = &mut self.signals;
            let line = tokio::select! {
                biased;
                _ = interrupt.recv() => break,
                _ = terminate.recv() => break,
                _ = hangup.recv() => {
                    // Until then it may not catch the signal, and it reads its files anyway.
                    alive_since.inspect(|_| node.signal(Signal::HUP));
                    continue;
                }
                () = sleep_until(limit), if self.state.trial.is_some() => {
                    let lacking = self.state.trial.as_ref().map_or(0, |trial| trial.needs & !shown);
                    let cause = if alive_since.is_some() && lacking != 0 { Faculties::lack(lacking) } else { "it hung" };
                    node.stop().await;
                    self.go_back(cause.into());
                    return Ok(End::Again);
                }
                line = node.lines.recv() => line,
            };
            let _ = sd_notify::notify(&[sd_notify::NotifyState::Watchdog]);
            match line {
                None if self.state.trial.is_some() => {
                    node.stop().await;
                    return Ok(End::Again);
                }
                None => return Ok(End::Exit(node.stop().await)),
                Some(Line::Starting) => {}
                Some(Line::Alive { faculties }) => {
                    shown |= faculties;
                    let has_lasted = alive_since.get_or_insert_with(Instant::now).elapsed() >= length;
                    if let Some(Trial { slot, .. }) =
                        self.state.trial.take_if(|it| has_lasted && it.needs & !shown == 0)
                    {
                        log(format_args!("release {} has passed its trial", slot.number));
                        (self.state.running, self.state.failure) = (Some(slot), None);
                        self.save();
                    }
                }
                Some(Line::Try { number, needs, reads }) => match self.begin_trial(number, needs, reads) {
                    Ok(()) => {
                        node.stop().await;
                        return Ok(End::Again);
                    }
                    Err(error) => log(format_args!("cannot try release {number}: {error:#}")),
                },
            }
        }
        // To be stopped is no fault of the program's.
        if let Some(trial) = &mut self.state.trial {
            trial.starts = trial.starts.saturating_sub(1);
            self.save();
        }
        Ok(End::Exit(node.stop().await))
    }

    /// The node runs on unless that is on disk.
    fn begin_trial(&mut self, number: u16, needs: u8, reads: String) -> anyhow::Result<()> {
        anyhow::ensure!(self.state.trial.is_none(), "another is on trial");
        anyhow::ensure!(self.state.running.as_ref().is_none_or(|it| it.number < number), "a later one runs");
        let state = State {
            trial: Some(Trial { needs, starts: 0, reads, slot: self.slots.slot(number)? }),
            ..self.state.clone()
        };
        self.slots.save(&state).map(|()| self.state = state)
    }
}

struct Node {
    child: Child,
    /// It closes when the node ends.
    lines: mpsc::Receiver<Line>,
}

impl Node {
    fn start(program: &Path, args: &Args, trial: Option<&Trial>) -> anyhow::Result<Self> {
        let mut command = Command::new(std::path::absolute(program)?);
        command.arg("node").arg(&args.config).args(&args.options).stdout(Stdio::piped());
        command.env(PARENT_VARIABLE, std::process::id().to_string()).env_remove("NOTIFY_SOCKET");
        command.envs(trial.map(|it| (TRIAL_VARIABLE, &it.reads)));
        let mut child = command.spawn().with_context(|| format!("{} does not run", program.display()))?;
        let (output, (said, lines)) = (child.stdout.take().context("it has no output")?, mpsc::channel(16));
        std::thread::spawn(move || {
            let lines = BufReader::new(output).split(b'\n').map_while(Result::ok);
            lines
                .filter_map(|line| Line::parse(&String::from_utf8_lossy(&line)))
                .try_for_each(|line| said.blocking_send(line))
        });
        Ok(Self { child, lines })
    }

    fn signal(&self, signal: Signal) {
        let _ = kill_process(Pid::from_child(&self.child), signal);
    }

    async fn stop(mut self) -> ExitCode {
        self.signal(Signal::TERM);
        let _ = timeout(STOP_PATIENCE, async { while self.lines.recv().await.is_some() {} }).await;
        // One that has closed its output by ending keeps its code.
        self.signal(Signal::KILL);
        let code = self.child.wait().ok().and_then(|status| status.code());
        code.map_or(ExitCode::FAILURE, |code| ExitCode::from(code as u8))
    }
}
