//! A script's way to the app. If no process hosts the folder, the session does, for as long as it lives.

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde::de::DeserializeOwned;

use crate::Folder;
use crate::api::{Command, Detour, GuestCommand, Me, Message, Output, Problem, Status, Visit};
use crate::driver::Errand;
use crate::host::{Host, WANTS_GATEWAY};

/// Another process has the lock, and is still opening the database or closing it.
const HOST_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub struct Session {
    stream: BufReader<UnixStream>,
    /// The part of a line that came before a wait ran out.
    line: Vec<u8>,
    status: Status,
    folder: Folder,
    /// It is let go before the host is.
    stay_lock: Option<File>,
    host: Option<Host>,
    stays: bool,
    errand: Errand,
    /// The other network in which its commands are carried out, and its status there.
    visited: Option<(String, Status)>,
}

enum Heard {
    Output(Output),
    Nothing,
    HostGone,
}

impl Session {
    pub fn open(folder: &Folder) -> anyhow::Result<Self> {
        Self::open_for(folder, true)
    }

    /// A desk's app tells callers that their calls are shown, so it takes none for a script that would not show them.
    pub fn open_for(folder: &Folder, shows_calls: bool) -> anyhow::Result<Self> {
        Self::open_on(folder, if shows_calls { Errand::ShowCalls } else { Errand::Mail })
    }

    /// For a backup. An app that is started for it takes no mail, which would be confirmed and be in no backup.
    pub fn open_offline(folder: &Folder) -> anyhow::Result<Self> {
        Self::open_on(folder, Errand::Offline)
    }

    fn open_on(folder: &Folder, errand: Errand) -> anyhow::Result<Self> {
        let gives_up = Instant::now() + HOST_TIMEOUT;
        loop {
            let host = Host::claim(folder, errand)?;
            if let Ok(stream) = UnixStream::connect(folder.socket()) {
                let (stream, line, status) = (BufReader::new(stream), Vec::new(), Status::default());
                let mut session = Self {
                    stream,
                    line,
                    status,
                    folder: folder.clone(),
                    stay_lock: None,
                    host,
                    stays: false,
                    errand,
                    visited: None,
                };
                if let Heard::Output(_) = session.listen(Some(HOST_TIMEOUT))? {
                    if errand != Errand::Offline && !session.is_host() && !session.ask_for_gateway()? {
                        continue;
                    }
                    if errand == Errand::ShowCalls && !session.is_host() {
                        session.call::<()>(&Command::ShowCalls)?;
                    }
                    return Ok(session);
                }
            }
            ensure!(Instant::now() < gives_up, "another process holds the app's folder, and does not answer");
            std::thread::sleep(RETRY_PAUSE);
        }
    }

    /// False if the host has gone. One of an earlier release answers with a problem, and dials anyway.
    fn ask_for_gateway(&mut self) -> anyhow::Result<bool> {
        if self.stream.get_mut().write_all(format!("{WANTS_GATEWAY}\n").as_bytes()).is_ok() {
            while let Heard::Output(output) = self.listen(None)? {
                if !matches!(output, Output::Status(_)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether the app was started for this session, and so may not have its mail yet.
    pub fn is_host(&self) -> bool {
        self.host.is_some()
    }

    /// This session runs until it is stopped, so whenever it hosts the app, that counts as running.
    pub fn stay(&mut self) {
        self.stays = true;
        if self.is_host() && self.stay_lock.is_none() {
            self.stay_lock = self.folder.lock_for_stay().ok();
        }
    }

    /// Whether the app runs only for a command that will soon end, this session's or another's, and so may not have its mail.
    pub fn is_passing(&self) -> bool {
        !self.folder.has_staying_host()
    }

    /// Where to begin following, before anything else is asked. An app that was started for this session may have
    /// collected mail before the session's first look, which nobody else would show.
    pub fn present_revision(&self) -> i64 {
        self.host.as_ref().map_or(self.status().revision, |host| host.first_revision)
    }

    /// See [`Host::is_answered`]. False if another session started the app.
    pub fn is_answered(&self) -> bool {
        self.host.as_ref().is_some_and(Host::is_answered)
    }

    /// How long the app has been dialling, whoever started it. Zero if that can't be told.
    pub fn uptime(&self) -> Duration {
        let started = self.folder.socket().metadata().and_then(|socket| socket.modified());
        started.ok().and_then(|at| at.elapsed().ok()).unwrap_or_default()
    }

    /// As of the last answer or wait.
    pub fn status(&self) -> &Status {
        self.visited.as_ref().map_or(&self.status, |(_, status)| status)
    }

    /// That of the resident's own identity, which has the visits.
    pub fn own_status(&self) -> &Status {
        &self.status
    }

    pub fn me(&self) -> Result<&Me, Problem> {
        self.status().me.as_ref().ok_or_else(Problem::no_identity)
    }

    /// A command that is not carried out gives an [`crate::api::Problem`]. If the host ends before it
    /// answers, the command goes to the next one, which is safe: a send has a label.
    pub fn call<T: DeserializeOwned>(&mut self, command: &Command) -> anyhow::Result<T> {
        match self.visited.as_ref().map(|(network, _)| network.clone()) {
            Some(network) => self.exchange(&GuestCommand::AsGuest { network, command: command.clone() }),
            None => self.exchange(command),
        }
    }

    /// From now on the session is the resident's identity in another network: the one that has a gateway in reach by
    /// `deadline`, or else the one that they were last in, or else one with an open call. It returns that network's name, and whether it has a treaty.
    pub fn visit(&mut self, deadline: Instant) -> anyhow::Result<(String, bool)> {
        self.me()?;
        let here = |status: &Status| status.visits.iter().find(|it| it.is_here).cloned();
        let in_reach = |status: &Status| match &status.detour {
            Some(Detour::Visit { network, .. }) => Some(network.clone()),
            _ if status.host.is_some() => status.host.clone(),
            _ => status.visits.iter().find(|it| it.status.gateway.is_some()).map(|it| it.network.clone()),
        };
        self.wait_until(Some(deadline), |status| in_reach(status).is_some())?;
        let known = || here(&self.status).or(self.status.visits.first().cloned()).map(|it| it.network);
        let network =
            in_reach(&self.status).or_else(known).context("no gateway of another network is in reach")?;
        self.exchange::<()>(&GuestCommand::Visit { network: network.clone() })?;
        self.enter(&network).map(|visit| (visit.name, visit.has_treaty)).context("the visit has ended")
    }

    /// From now on the session is the resident's identity in that one of their visits, or else their own.
    pub fn enter(&mut self, network: &str) -> Option<Visit> {
        let visit = self.status.visits.iter().find(|it| it.network == network).cloned();
        self.visited = visit.clone().map(|it| (it.network, it.status));
        let revision = self.status().revision;
        self.host.iter_mut().for_each(|host| host.first_revision = revision);
        visit
    }

    fn exchange<T: DeserializeOwned>(&mut self, command: &impl serde::Serialize) -> anyhow::Result<T> {
        let line = serde_json::to_string(command)? + "\n";
        loop {
            if self.stream.get_mut().write_all(line.as_bytes()).is_ok() {
                while let Heard::Output(output) = self.listen(None)? {
                    match output {
                        Output::Answer(answer) => return Ok(serde_json::from_value(answer)?),
                        Output::Problem(problem) => return Err(problem.into()),
                        Output::Status(_) => {}
                    }
                }
            }
            self.reopen()?;
        }
    }

    /// Waits until the status satisfies `holds`. False if `deadline` comes first.
    pub fn wait_until(
        &mut self,
        deadline: Option<Instant>,
        holds: impl Fn(&Status) -> bool,
    ) -> anyhow::Result<bool> {
        while !holds(self.status()) {
            let patience = deadline.map(|at| at.saturating_duration_since(Instant::now()));
            if patience == Some(Duration::ZERO) {
                return Ok(false);
            }
            if let Heard::HostGone = self.listen(patience)? {
                self.reopen()?;
            }
        }
        Ok(true)
    }

    /// The next messages to change after the revision `seen`, which moves past them. Empty only once
    /// `deadline` has come.
    pub fn next_changes(
        &mut self,
        contact: Option<&str>,
        seen: &mut i64,
        deadline: Option<Instant>,
    ) -> anyhow::Result<Vec<Message>> {
        self.next_changes_unless(contact, seen, deadline, |_| false)
    }

    /// The same, but empty also once `stops` holds.
    pub fn next_changes_unless(
        &mut self,
        contact: Option<&str>,
        seen: &mut i64,
        deadline: Option<Instant>,
        stops: impl Fn(&Status) -> bool,
    ) -> anyhow::Result<Vec<Message>> {
        while deadline.is_none_or(|at| Instant::now() < at) && !stops(self.status()) {
            let asked_at = self.status().revision;
            let changes: Vec<Message> =
                self.call(&Command::Changes { contact: contact.map(String::from), after: *seen })?;
            if let Some(last) = changes.last() {
                *seen = last.revision;
                return Ok(changes);
            }
            // A revision that the app has not reached is from before a restore.
            *seen = if *seen > self.status().revision { asked_at } else { asked_at.max(*seen) };
            self.wait_until(deadline, |status| status.revision != *seen || stops(status))?;
        }
        Ok(Vec::new())
    }

    fn reopen(&mut self) -> anyhow::Result<()> {
        if self.is_host() {
            bail!("the app has stopped");
        }
        let (stays, visited) = (self.stays, self.visited.take());
        *self = Self::open_on(&self.folder, self.errand)?;
        self.visited = visited;
        self.take_status(&self.status.clone());
        if stays {
            self.stay();
        }
        Ok(())
    }

    fn take_status(&mut self, own: &Status) {
        self.status.clone_from(own);
        if let Some((network, status)) = &mut self.visited
            && let Some(visit) = own.visits.iter().find(|it| it.network == *network)
        {
            status.clone_from(&visit.status);
        }
    }

    fn listen(&mut self, patience: Option<Duration>) -> anyhow::Result<Heard> {
        self.stream.get_ref().set_read_timeout(patience)?;
        match self.stream.read_until(b'\n', &mut self.line) {
            Ok(_) if self.line.ends_with(b"\n") => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(Heard::Nothing),
            _ => return Ok(Heard::HostGone),
        }
        let output = serde_json::from_slice(&std::mem::take(&mut self.line));
        let output = output.context("the app that is running is of another version")?;
        if let Output::Status(status) = &output {
            self.take_status(status);
        }
        Ok(Heard::Output(output))
    }
}
