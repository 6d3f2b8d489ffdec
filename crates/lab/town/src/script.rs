//! The timeline, read and packed a little ahead of the run on other threads.

use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;

use harbor_bundle::Class;
use harbor_client::{Body, CheckIn, Part};
use harbor_region::NodeId;
use harbor_scenario::{Action, FileError, GroupStep, Message, MessageId, Notice, ResidentId, Step};
use rayon::prelude::*;

use crate::WORKERS;
use crate::memo::Memo;

/// A batch is worth sharing among threads, and a few of them are little to hold.
const BATCH_STEPS: usize = 2048;
const BATCH_BYTES: usize = 16 << 20;
const BATCHES_AHEAD: usize = 8;

static PACKED: Memo<Body> = Memo::new();

/// One line of the timeline.
pub enum Cue {
    /// For [`crate::Town::act`], on the shard of its resident.
    UserAction(UserAction),
    /// For the driver. It is never an action on an app.
    Action(Action),
}

/// Something that a resident does with their app.
pub struct UserAction {
    pub resident: ResidentId,
    pub(crate) task: Task,
}

impl UserAction {
    /// The resident goes out of every node's reach.
    pub fn leave(resident: ResidentId) -> Self {
        Self { resident, task: Task::Move(None) }
    }

    /// The node that the resident goes to.
    pub fn destination(&self) -> Option<NodeId> {
        if let Task::Move(to) = self.task { to } else { None }
    }

    /// Each plan follows from the one before, so shards must take turns at these.
    pub fn signs_plan(&self) -> bool {
        matches!(self.task, Task::Publish(_))
    }
}

pub(crate) enum Task {
    Send {
        id: MessageId,
        to: ResidentId,
        body: Body,
        lifetime: Duration,
    },
    Call {
        id: MessageId,
        words: Body,
    },
    Group(Box<GroupStep>),
    Move(Option<NodeId>),
    Alert(Notice),
    Publish(Vec<NodeId>),
    /// A look-up of that resident, or else her own record.
    Register(Option<ResidentId>),
    Restart,
    Backup,
    Restore,
}

impl From<Action> for Cue {
    /// Packs a message's body, which takes longer than all else that an app does with it.
    fn from(action: Action) -> Self {
        let (resident, task) = match action {
            Action::Send(message) => {
                let body = pack(&message);
                (
                    message.from,
                    Task::Send { id: message.id, to: message.to, body, lifetime: message.lifetime },
                )
            }
            Action::Call(call) => (
                call.from,
                Task::Call { id: call.id, words: Body::pack(Class::Emergency, call.text.as_bytes()) },
            ),
            Action::Group(step) => (step.from, Task::Group(step)),
            Action::Move { resident, node } => (resident, Task::Move(node)),
            Action::Alert(notice) => (notice.from, Task::Alert(notice)),
            Action::Publish { from, revoke } => (from, Task::Publish(revoke)),
            Action::Register(resident) => (resident, Task::Register(None)),
            Action::LookUp(from, to) => (from, Task::Register(Some(to))),
            Action::RestartApp(resident) => (resident, Task::Restart),
            Action::BackupApp(resident) => (resident, Task::Backup),
            Action::RestoreApp(resident) => (resident, Task::Restore),
            other => return Self::Action(other),
        };
        Self::UserAction(UserAction { resident, task })
    }
}

fn pack(message: &Message) -> Body {
    if let harbor_scenario::Body::CheckIn(it) = message.body {
        let harbor_scenario::CheckIn { needs_supplies, replaces_need, people } = it;
        return Body::wordless().with(Part::CheckIn(CheckIn { needs_supplies, replaces_need, people }));
    }
    let plain = message.body_bytes();
    PACKED.get(message.class, &plain, || Body::pack(message.class, &plain))
}

type Line = Result<(Duration, Cue), FileError>;

/// Gives each cue with its time. `next` blocks only if the run has caught up with the packing.
pub struct Script {
    lines: std::iter::Flatten<std::sync::mpsc::IntoIter<Vec<Line>>>,
}

impl Script {
    pub fn new(timeline: impl Iterator<Item = Result<Step, FileError>> + Send + 'static) -> Self {
        let batches = read_ahead(timeline);
        let (sender, packed) = sync_channel(BATCHES_AHEAD);
        std::thread::spawn(move || {
            batches.into_iter().try_for_each(|batch| {
                let lines = batch.into_par_iter().map(|step| step.map(|step| (step.at, step.action.into())));
                sender.send(WORKERS.install(|| lines.collect())).ok()
            })
        });
        Self { lines: packed.into_iter().flatten() }
    }
}

impl Iterator for Script {
    type Item = Line;

    fn next(&mut self) -> Option<Line> {
        self.lines.next()
    }
}

/// The thread ends with the timeline, or once nobody listens.
fn read_ahead(
    mut timeline: impl Iterator<Item = Result<Step, FileError>> + Send + 'static,
) -> Receiver<Vec<Result<Step, FileError>>> {
    let (sender, batches) = sync_channel(1);
    std::thread::spawn(move || {
        loop {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while batch.len() < BATCH_STEPS
                && bytes < BATCH_BYTES
                && let Some(step) = timeline.next()
            {
                if let Ok(Step { action: Action::Send(message), .. }) = &step {
                    bytes += message.body_len();
                }
                batch.push(step);
            }
            if batch.is_empty() || sender.send(batch).is_err() {
                return;
            }
        }
    });
    batches
}
