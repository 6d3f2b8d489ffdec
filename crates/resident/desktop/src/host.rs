//! Runs a folder's engine and link on a thread, and serves the interface on the folder's socket.

use std::cell::Cell;
use std::path::PathBuf;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::sync_channel;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use futures_util::{SinkExt, StreamExt};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{JoinSet, LocalSet};
use tokio_util::codec::{Framed, LinesCodec};

use crate::Folder;
use crate::api::{Command, Input, LONGEST_LINE_BYTES, Output, Status};
use crate::driver::{Driver, Errand, Request};

/// The line with which a session has an app dial that was started for a backup.
pub(crate) const WANTS_GATEWAY: &str = "dial";
/// Pages and scripts at once. More wait their turn.
const MOST_SESSIONS: usize = 256;
/// How long the last packets may take to leave. Whatever doesn't is sent again at the next start.
const FAREWELL: Duration = Duration::from_millis(500);
const ACCEPT_PAUSE: Duration = Duration::from_millis(200);

/// The app runs for as long as this lives.
pub struct Host {
    /// As the store was opened, before any mail was collected.
    pub(crate) first_revision: i64,
    stop: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
    is_answered: Arc<AtomicBool>,
}

impl Host {
    /// `None` if the folder has a host already.
    pub(crate) fn claim(folder: &Folder, errand: Errand) -> anyhow::Result<Option<Self>> {
        let Some(lock) = folder.try_lock().context("cannot lock the app's folder")? else { return Ok(None) };
        let (folder, (stop, stopped), (tell, told)) = (folder.clone(), oneshot::channel(), sync_channel(1));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let thread = std::thread::Builder::new().name("app".into()).spawn(move || {
            LocalSet::new().block_on(&runtime, async {
                match open(&folder, errand) {
                    Ok((driver, listener)) => {
                        let _ = tell.send(Ok((driver.status.borrow().revision, driver.is_answered.clone())));
                        run(driver, listener, (errand == Errand::Offline).then(|| folder.socket()), stopped)
                            .await;
                    }
                    Err(error) => _ = tell.send(Err(error)),
                }
            });
            runtime.shutdown_background();
            drop(lock);
        })?;
        let mut host =
            Self { first_revision: 0, stop: Some(stop), thread: Some(thread), is_answered: Arc::default() };
        (host.first_revision, host.is_answered) = told.recv()??;
        Ok(Some(host))
    }

    /// Whether something has answered a dial as a gateway does, though it may be far from having taken the app.
    pub fn is_answered(&self) -> bool {
        self.is_answered.load(Ordering::Relaxed)
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.stop = None;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn open(folder: &Folder, errand: Errand) -> anyhow::Result<(Driver, UnixListener)> {
    let (driver, path) = (Driver::open(folder, errand)?, folder.socket());
    // The lock is ours, so a socket that is still here has nobody behind it.
    let _ = std::fs::remove_file(&path);
    Ok((driver, UnixListener::bind(&path).with_context(|| format!("cannot listen on {}", path.display()))?))
}

/// `idle_socket` is the listener's path, if the app dials no gateway until a session wants one.
async fn run(
    mut driver: Driver,
    listener: UnixListener,
    idle_socket: Option<PathBuf>,
    stopped: oneshot::Receiver<()>,
) {
    let (requests, asked) = mpsc::channel(1);
    let (screens, company) = (Rc::downgrade(&driver.screens), driver.company.clone());
    let idle_socket = Cell::new(idle_socket);
    let welcome = move || {
        // Sessions tell by the socket's date how long the app has been looking for a gateway.
        if let Some(path) = idle_socket.take() {
            let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
            let _ = utimensat(
                CWD,
                path,
                &Timestamps { last_access: now, last_modification: now },
                AtFlags::empty(),
            );
            company.notify_one();
        }
    };
    let sessions = accept(listener, requests, driver.status.subscribe(), screens, Rc::new(welcome));
    tokio::select! {
        () = driver.run(asked) => {}
        () = sessions => {}
        _ = stopped => {}
    }
    let _ = tokio::time::timeout(FAREWELL, driver.finish()).await;
}

async fn accept(
    listener: UnixListener,
    requests: mpsc::Sender<Request>,
    status: watch::Receiver<Status>,
    screens: Weak<()>,
    welcome: Rc<dyn Fn()>,
) {
    let mut sessions = JoinSet::new();
    loop {
        tokio::select! {
            accepted = listener.accept(), if sessions.len() < MOST_SESSIONS => match accepted {
                Ok((stream, _)) => {
                    let is_guest = !sessions.is_empty();
                    sessions.spawn_local(serve(stream, requests.clone(), status.clone(), screens.clone(), welcome.clone(), is_guest));
                }
                // It fails while the process has no file descriptor to spare.
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            },
            Some(_) = sessions.join_next() => {}
        }
    }
}

fn is_of_backup(input: &Input) -> bool {
    matches!(
        input,
        Input::Own(Command::Backup { .. } | Command::SetRegion { .. } | Command::TrustNewOperator { .. })
    )
}

pub(crate) fn lines(stream: UnixStream) -> Framed<UnixStream, LinesCodec> {
    Framed::new(stream, LinesCodec::new_with_max_length(LONGEST_LINE_BYTES))
}

/// A status comes before the answer to the command that changed it. A slow reader skips old ones.
async fn serve(
    stream: UnixStream,
    requests: mpsc::Sender<Request>,
    mut status: watch::Receiver<Status>,
    screens: Weak<()>,
    welcome: Rc<dyn Fn()>,
    is_guest: bool,
) -> Option<()> {
    let (mut writer, mut reader) = lines(stream).split();
    // Reading goes on while a write waits, or a caller in the middle of a long line would never read.
    let (outputs, mut answered) = mpsc::channel(1);
    let read = async move {
        let mut screen = None;
        while let Some(Ok(line)) = reader.next().await {
            let output = match line.parse() {
                _ if line == WANTS_GATEWAY => {
                    welcome();
                    Output::Answer(serde_json::Value::Null)
                }
                Ok(input) => {
                    // A program that writes to the socket by itself doesn't ask for a gateway.
                    if is_guest && !is_of_backup(&input) {
                        welcome();
                    }
                    screen = screen
                        .or(screens.upgrade().filter(|_| matches!(input, Input::Own(Command::ShowCalls))));
                    answer(input, &requests).await?
                }
                Err(problem) => Output::Problem(problem),
            };
            outputs.send(output).await.ok()?;
        }
        Some(())
    };
    let write = async {
        status.mark_changed();
        loop {
            let output = tokio::select! {
                biased;
                changed = status.changed() => {
                    changed.ok()?;
                    Output::Status(Box::new(status.borrow_and_update().clone()))
                }
                output = answered.recv() => output?,
            };
            writer.send(serde_json::to_string(&output).ok()?).await.ok()?;
        }
    };
    tokio::select! {
        // A script that has closed its sending side is still owed its answers.
        () = async { read.await; std::future::pending().await } => None,
        ended = write => ended,
    }
}

async fn answer(input: Input, requests: &mpsc::Sender<Request>) -> Option<Output> {
    let (answer, answered) = oneshot::channel();
    requests.send(Request { input, answer }).await.ok()?;
    Some(answered.await.ok()?.map_or_else(Output::Problem, Output::Answer))
}
