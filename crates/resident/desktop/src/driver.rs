//! Runs the engine on this machine's clocks, between the sessions and the sockets.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use harbor_bundle::Instant;
use harbor_engine::link::{Action, Device, Lodging, SocketEvent};
use harbor_engine::{Database, Engine, Now};
use rustix::time::{ClockId, clock_gettime};
use serde_json::Value;
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::Folder;
use crate::api::{Command, Input, Problem, Status};
use crate::link::{DIALS_AT_ONCE, Sockets};
use crate::reserve::ReserveFile;

/// Records that share a commit.
const BATCH_RECORDS: usize = 64;
/// It goes on while the machine sleeps.
const STEADY_CLOCK: ClockId = cfg_select! {
    target_os = "linux" => ClockId::Boottime,
    _ => ClockId::Monotonic,
};

pub struct Request {
    pub input: Input,
    pub answer: oneshot::Sender<Result<Value, Problem>>,
}

/// What the process that hosts the app has started it for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Errand {
    ShowCalls,
    /// A desk's app tells callers that their calls are shown, so it takes none for a script that would not show them.
    Mail,
    /// It dials no gateway, unless a session joins that wants one.
    Offline,
}

pub struct Driver {
    app: Device,
    folder: Folder,
    sockets: Sockets,
    news: mpsc::Receiver<SocketEvent>,
    pub status: watch::Sender<Status>,
    /// Each session that shows calls has a clone, unless the app's host shows them itself.
    pub screens: Rc<()>,
    /// Something has opened a socket as a gateway does.
    pub is_answered: Arc<AtomicBool>,
    /// Told when a session wants a gateway.
    pub company: Rc<Notify>,
    errand: Errand,
}

impl Driver {
    pub fn open(folder: &Folder, errand: Errand) -> Result<Self, Problem> {
        folder.remove_old_copies();
        let engine = open_engine(folder, errand, now())?;
        let app = Device::new(engine, Box::new(folder.clone()), DIALS_AT_ONCE, now());
        let ((sender, news), status) = (mpsc::channel(BATCH_RECORDS), watch::Sender::new(app.status()));
        Ok(Self {
            app,
            folder: folder.clone(),
            sockets: Sockets::new(sender),
            news,
            status,
            screens: Rc::default(),
            is_answered: Arc::default(),
            company: Rc::default(),
            errand,
        })
    }

    /// Safe to cancel.
    pub async fn run(&mut self, mut requests: mpsc::Receiver<Request>) {
        let company = self.company.clone();
        loop {
            self.flush();
            tokio::select! {
                Some(Request { input, answer }) = requests.recv() => {
                    let is_cancel = matches!(input, Input::Own(Command::Cancel { .. }));
                    let outcome = self.app.handle_input(now(), input);
                    if is_cancel {
                        self.outdate_copies();
                    }
                    self.flush();
                    let _ = answer.send(outcome);
                }
                () = company.notified(), if self.errand == Errand::Offline => {
                    self.errand = Errand::Mail;
                    self.app.handle_socket_events(now(), [SocketEvent::Moved]);
                }
                () = self.wait() => {}
            }
            self.keep_time().await;
        }
    }

    /// A copy that was taken earlier in this run is then known for one. A full disk stops nothing.
    fn outdate_copies(&mut self) {
        let _ = crate::copies::begin_run(&self.folder, self.app.engine_mut(), now());
    }

    /// Returns once the last packets have left.
    pub async fn finish(mut self) {
        self.outdate_copies();
        while !self.app.is_drained() {
            self.wait().await;
            self.keep_time().await;
            self.flush();
        }
        drop(self.news);
        self.sockets.close().await;
    }

    async fn wait(&mut self) {
        let mut batch = Vec::new();
        let _ =
            tokio::time::timeout(self.app.patience(now()), self.news.recv_many(&mut batch, BATCH_RECORDS))
                .await;
        if self.errand != Errand::ShowCalls && Rc::strong_count(&self.screens) == 1 {
            self.app.hide_calls();
        }
        if batch.iter().any(|event| matches!(event, SocketEvent::Opened(_))) {
            self.is_answered.store(true, Ordering::Relaxed);
        }
        self.app.handle_socket_events(now(), batch);
    }

    /// What came during a long command is read first, or the gateway would seem to have been silent.
    async fn keep_time(&mut self) {
        if self.app.patience(now()).is_zero() {
            self.flush();
            self.wait().await;
            self.app.handle_timeout(now());
        }
    }

    fn flush(&mut self) {
        while let Some(action) = self.app.poll_action() {
            match action {
                Action::Dial(socket, _) if self.errand == Errand::Offline => {
                    self.app.handle_socket_events(now(), [SocketEvent::Closed(socket)])
                }
                action => self.sockets.obey(action),
            }
        }
        let status = self.app.status();
        if *self.status.borrow() != status {
            self.status.send_replace(status);
        }
    }
}

impl Lodging for Folder {
    fn open(&mut self, network: &str, now: Now) -> Result<Engine, Problem> {
        open_engine(&self.of_visit(network).map_err(Problem::storage)?, Errand::Mail, now)
    }
}

fn open_engine(folder: &Folder, errand: Errand, now: Now) -> Result<Engine, Problem> {
    let database = Database::open(folder.database().map_err(Problem::storage)?)?;
    let mut engine = match folder.reserve() {
        Ok(file) => Engine::with_reserve(database, Box::new(ReserveFile::new(file)), now)?,
        Err(_) => Engine::open(database, now)?,
    };
    if errand != Errand::ShowCalls {
        engine.hide_calls();
    }
    if let Some(boot) = boot() {
        engine.set_boot(boot);
    }
    // An app on a full disk must still open.
    let _ = crate::copies::begin_run(folder, &mut engine, now);
    Ok(engine)
}

/// The end of the random id that Linux gives each boot.
fn boot() -> Option<u64> {
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u64::from_str_radix(id.trim().rsplit('-').next()?, 16).ok()
}

fn now() -> Now {
    let steady = Duration::try_from(clock_gettime(STEADY_CLOCK)).unwrap_or_default();
    Now { wall: Instant::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default(), steady: Instant::ZERO + steady }
}
