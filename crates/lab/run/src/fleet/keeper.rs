//! Looks after one node through all of its lives, and takes the timeline's steps on it in order.

use std::path::PathBuf;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use harbor_daemon::Config;
use harbor_daemon::config::Listen;
use harbor_region::NodeId;
use harbor_scenario::{Action, StartDisk};
use harbor_stack::Status;
use rustix::process::Signal;
use tokio::sync::{mpsc, watch};

use super::folder::Folder;
use super::process::Process;
use crate::watch::{Controls, News, Watcher};

/// How long a node may take to give its last report. A thousand do so at once.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// Long enough to watch the network do without the node.
const REVIVE_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) enum Order {
    Start(StartDisk),
    Kill,
    Snapshot,
    /// At this place, a random number.
    Corrupt(u64),
    Pause,
    Resume,
    ShiftClock(f64),
    /// The Unix time of the scenario's time zero.
    SetEpoch(f64),
}

#[derive(Default)]
pub(crate) struct NodeRecord {
    pub peak_rss_bytes: Option<u64>,
    pub cpu_s: Option<f64>,
    /// The size of the files at the end of each life.
    pub disk_bytes: Vec<u64>,
    /// The last status of each life.
    pub lives: Vec<Status>,
}

pub(super) struct Keeper {
    pub id: NodeId,
    pub program: PathBuf,
    pub folder: Folder,
    pub config: Config,
    pub location: watch::Sender<Option<Listen>>,
    /// `None` while the node is down.
    pub status: watch::Sender<Option<Arc<Status>>>,
    pub watcher: Watcher,
    /// With these, a node that someone else kills is reported as killed, and later started again.
    pub revival: Option<Controls>,
    pub process: Option<Process>,
    /// The configuration has changed since the process read it.
    pub is_stale: bool,
    pub record: NodeRecord,
}

impl Keeper {
    /// Stops the node when `orders` is closed.
    pub async fn run(mut self, mut orders: mpsc::UnboundedReceiver<Order>) -> anyhow::Result<NodeRecord> {
        loop {
            tokio::select! {
                order = orders.recv() => match order {
                    Some(order) => self.obey(order).await?,
                    None => return self.stop().await,
                },
                has_reported = next_report(&mut self.process) => match has_reported? {
                    true => self.publish(),
                    false => self.handle_death().await?,
                },
            }
            // Until its first report, SIGHUP would kill the process.
            if let Some(process) = self.process.as_ref().filter(|process| process.last_report.is_some())
                && std::mem::take(&mut self.is_stale)
            {
                process.signal(Signal::HUP)?;
            }
        }
    }

    async fn obey(&mut self, order: Order) -> anyhow::Result<()> {
        let folder = self.folder.clone();
        match (order, &mut self.process) {
            (Order::Start(disk), None) => {
                tokio::task::spawn_blocking(move || folder.prepare_disk(disk)).await??;
                self.folder.write_config(&self.config)?;
                let process = Process::spawn(&self.program, &self.folder);
                self.process =
                    Some(process.with_context(|| format!("cannot start {}", self.program.display()))?);
                self.is_stale = false;
            }
            (Order::Kill, _) => {
                self.measure();
                self.kill().await?;
            }
            (Order::Snapshot, _) => self.while_frozen(move || folder.snapshot()).await?,
            (Order::Corrupt(place), _) => self.while_frozen(move || folder.corrupt(place)).await?,
            (Order::Pause | Order::Resume, Some(process)) => {
                process.is_paused = matches!(order, Order::Pause);
                process.signal(if process.is_paused { Signal::STOP } else { Signal::CONT })?;
            }
            (Order::ShiftClock(shift_s), _) => {
                self.config.clock.shift_s += shift_s;
                self.reconfigure()?;
            }
            (Order::SetEpoch(epoch_s), _) => {
                self.config.clock.plan_epoch_s = epoch_s;
                self.reconfigure()?;
            }
            (Order::Start(_), Some(_)) | (Order::Pause | Order::Resume, None) => {}
        }
        Ok(())
    }

    fn reconfigure(&mut self) -> std::io::Result<()> {
        self.is_stale = true;
        self.folder.write_config(&self.config)
    }

    async fn while_frozen(
        &mut self,
        job: impl FnOnce() -> std::io::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        if let Some(process) = &self.process {
            process.freeze().await?;
        }
        tokio::task::spawn_blocking(job).await??;
        let running = self.process.as_ref().filter(|process| !process.is_paused);
        Ok(running.map_or(Ok(()), |process| process.signal(Signal::CONT))?)
    }

    fn publish(&self) {
        if let Some(report) = self.process.as_ref().and_then(|process| process.last_report.as_ref()) {
            self.location.send_if_modified(|listen| listen.replace(report.listen).is_none());
            self.status.send_replace(Some(Arc::new(report.node.clone())));
            (self.watcher)(News::Report(self.id, report));
        }
    }

    fn measure(&mut self) {
        if let Some(usage) = self.process.as_ref().and_then(Process::usage) {
            let record = &mut self.record;
            record.peak_rss_bytes = record.peak_rss_bytes.max(Some(usage.peak_rss_bytes));
            *record.cpu_s.get_or_insert(0.0) += usage.cpu_s;
        }
    }

    async fn kill(&mut self) -> anyhow::Result<Option<ExitStatus>> {
        let Some(mut process) = self.process.take() else { return Ok(None) };
        // First, as its ports may pass to any other program.
        self.location.send_replace(None);
        self.status.send_replace(None);
        self.record.lives.extend(process.last_report.take().map(|report| report.node));
        let status = process.kill().await?;
        self.record.disk_bytes.push(self.folder.disk_bytes()?);
        Ok(Some(status))
    }

    async fn stop(mut self) -> anyhow::Result<NodeRecord> {
        self.measure();
        if let Some(process) = &mut self.process {
            process.signal(Signal::TERM)?;
            process.signal(Signal::CONT)?;
            let last_reports = async { while let Ok(Some(_)) = process.next_report().await {} };
            let _ = tokio::time::timeout(STOP_TIMEOUT, last_reports).await;
        }
        self.kill().await?;
        Ok(self.record)
    }

    async fn handle_death(&mut self) -> anyhow::Result<()> {
        let has_run = self.status.borrow().is_some();
        let status = self.kill().await?.context("no process")?;
        let was_killed = has_run && status.code().is_none_or(|code| code == 0);
        let Some(controls) = self.revival.clone().filter(|_| was_killed) else {
            bail!("it stopped by itself ({status}); see {}", self.folder.log().display())
        };
        let nodes = vec![self.id];
        controls.act(Action::Kill(nodes.clone()));
        tokio::spawn(async move {
            tokio::time::sleep(REVIVE_AFTER).await;
            controls.act(Action::Start { nodes, disk: StartDisk::Kept });
        });
        Ok(())
    }
}

/// False if the process has ended.
async fn next_report(process: &mut Option<Process>) -> std::io::Result<bool> {
    match process {
        Some(process) => Ok(process.next_report().await?.is_some()),
        None => std::future::pending().await,
    }
}
