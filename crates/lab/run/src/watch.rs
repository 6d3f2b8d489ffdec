//! How a progress bar, a storyteller or a live map follows a run, and how a user steers it.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use harbor_daemon::Report;
use harbor_physics::Transmission;
use harbor_region::{ChannelId, NodeId};
use harbor_scenario::{Action, Event};

/// It is called from many threads, the radios' among them, so it must return at once.
pub type Watcher = Arc<dyn Fn(News) + Send + Sync>;

/// A watcher hears only of what is played on its own machine.
#[derive(Clone, Copy, Debug)]
pub enum News<'a> {
    Stage(Stage),
    /// Several times a second, from time zero on.
    Progress(Progress),
    /// Something is done to nodes, links or channels, at this time from zero.
    Action(Duration, &'a Action),
    /// A line of the history.
    Event(&'a Event),
    /// Each running node reports every few seconds. A report has the port that its apps connect to.
    Report(NodeId, &'a Report),
    /// A node's process has failed, and with it the run.
    Failed(NodeId),
    /// A radio frame has ended.
    Frame(ChannelId, &'a Transmission),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Residents make their keys, and have the earlier exchange of `contacts.csv`.
    MakingApps,
    /// Nodes start, apps attach, and links come up.
    Starting,
    Playing,
    Stopping,
}

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub at: Duration,
    /// Sends that are refused, delivered or expired.
    pub settled: u64,
}

pub(crate) enum Order {
    Act(Action),
    Stop,
    /// The hub says that the run is over.
    End,
    /// A part of the run has broken, so its figures would mean nothing.
    Fail(anyhow::Error),
}

/// Steers a run from any thread.
#[derive(Clone)]
pub struct Controls(pub(crate) mpsc::Sender<Order>);

impl Controls {
    /// Takes a step now, as if it were in the timeline. Before time zero, only a start is taken.
    pub fn act(&self, action: Action) {
        let _ = self.0.send(Order::Act(action));
    }

    /// Ends the run early. It still writes its history and summary.
    pub fn stop(&self) {
        let _ = self.0.send(Order::Stop);
    }

    pub(crate) fn end(&self) {
        let _ = self.0.send(Order::End);
    }

    pub(crate) fn fail(&self, error: anyhow::Error) {
        let _ = self.0.send(Order::Fail(error));
    }
}
