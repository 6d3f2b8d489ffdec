//! The residents' apps: real clients on a few threads, attached over real WebSockets.

mod connection;
mod record;
mod shard;

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::JoinHandle;

use anyhow::Context;
use harbor_bundle::Instant;
use harbor_region::NodeId;
use harbor_scenario::{HistoryWriter, Outline};
use harbor_town::{Town, UserAction};
use tokio::sync::mpsc;

pub(crate) use self::record::Notebook;
use self::shard::Shard;
use crate::clock::Clock;
use crate::layout::Location;
use crate::watch::{Controls, Watcher};

pub(crate) struct Apps {
    /// These two are by shard.
    user_actions: Vec<mpsc::UnboundedSender<UserAction>>,
    unattached: Vec<Arc<AtomicUsize>>,
    /// By resident: whether this machine has their app.
    is_here: Arc<[bool]>,
    pub notebook: Arc<Notebook>,
    controls: Controls,
    shards: Vec<JoinHandle<Option<Town>>>,
    scribe: Option<JoinHandle<Option<()>>>,
}

impl Apps {
    pub fn start(
        clock: Clock,
        towns: Vec<Town>,
        is_here: Arc<[bool]>,
        locations: &[Location],
        controls: &Controls,
    ) -> anyhow::Result<Self> {
        let mut apps = Self {
            user_actions: Vec::new(),
            unattached: Vec::new(),
            is_here,
            notebook: Arc::new(Notebook::new(clock)),
            controls: controls.clone(),
            shards: Vec::new(),
            scribe: None,
        };
        for town in towns {
            let shard = Shard {
                clock,
                unvisited: (0..).map(NodeId).zip(locations.iter().cloned()).collect(),
                writers: vec![None; locations.len()],
                notebook: apps.notebook.clone(),
                unattached: Arc::new(town.unattached().into()),
                town,
            };
            let (user_actions, receiver) = mpsc::unbounded_channel();
            apps.user_actions.push(user_actions);
            apps.unattached.push(shard.unattached.clone());
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let shard =
                apps.spawn("apps", move || runtime.block_on(shard.run(receiver)).context("an app failed"))?;
            apps.shards.push(shard);
        }
        Ok(apps)
    }

    fn spawn<T: Send + 'static>(
        &self,
        name: &str,
        job: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
    ) -> std::io::Result<JoinHandle<Option<T>>> {
        let controls = self.controls.clone();
        std::thread::Builder::new()
            .name(name.into())
            .spawn(move || job().map_err(|error| controls.fail(error)).ok())
    }

    /// How many apps have never yet been attached.
    pub fn unattached(&self) -> usize {
        self.unattached.iter().map(|count| count.load(Ordering::Relaxed)).sum()
    }

    /// Starts the history.
    pub fn set_zero(
        &mut self,
        zero: Instant,
        outline: &Outline,
        history: HistoryWriter<File>,
        watcher: Watcher,
    ) -> anyhow::Result<()> {
        self.notebook.open(outline, zero);
        let notebook = self.notebook.clone();
        let transcribe =
            move || notebook.transcribe(zero, history, &watcher).context("cannot write the history");
        self.scribe = Some(self.spawn("history", transcribe)?);
        Ok(())
    }

    pub fn act(&self, user_action: UserAction) {
        if !self.is_here[user_action.resident.index()] {
            return;
        }
        // A shard that has failed has said so to the director.
        let _ = self.user_actions[user_action.resident.index() % self.user_actions.len()].send(user_action);
    }

    /// When the run is to stop, and how many sends are unsettled. `None` before time zero.
    pub fn outlook(&self) -> Option<(Instant, u64)> {
        self.notebook.outlook()
    }

    /// Ends the history now, and waits until it is written.
    pub fn finish(self) -> Vec<Town> {
        self.notebook.close();
        drop(self.user_actions);
        self.scribe.and_then(crate::join);
        self.shards.into_iter().filter_map(crate::join).collect()
    }
}
