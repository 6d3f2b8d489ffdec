//! Takes signed releases from neighbours, and asks the launcher to try them.
//!
//! In a region whose plan has no release key it opens no connection, and writes nothing.
//!
//! | module | job |
//! | --- | --- |
//! | `pin` | Which key the node believes |
//! | `calls` | A connection to each neighbour, in the frozen protocol |
//! | `staging` | What becomes of the newest release here |
//! | `formats` | What it may write on trial |
//! | `turn` | When it may restart for one |

mod calls;
mod formats;
mod pin;
mod staging;
mod turn;

use std::sync::Arc;

use anyhow::Context;
use harbor_health::{Notes, Stage, Update};
use harbor_region::{NodeId, Plan};
use harbor_release::exchange::GREETING;
use harbor_release::launcher::{self, Faculties};
use harbor_release::{Mark, Shelf, Slots};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};

use self::calls::Calls;
pub use self::formats::keep_to_old_formats;
use self::staging::Staging;
use crate::event::QUEUED_EVENTS;
use crate::names::Names;
use crate::problems::Problems;
use crate::setup::Setup;
use crate::{Remote, Report};

/// A release that changes any other format on the wire must raise one of these too.
const WIRE: [u8; 4] = [
    harbor_stack::LINK_VERSION,
    harbor_stack::RADIO_VERSION,
    harbor_applink::VERSION,
    harbor_region::PLAN_VERSION,
];

/// `harbor release sign` finds this in the program's file.
static MARK: [u8; 64] = {
    let start = concat!("harbor-program ", env!("CARGO_PKG_VERSION"), " wire ").as_bytes();
    let (mut mark, mut part) = ([0; 64], 0);
    mark.split_at_mut(start.len()).0.copy_from_slice(start);
    while part < WIRE.len() {
        let at = start.len() + 3 * part;
        mark[at] = b'0' + WIRE[part] / 10;
        mark[at + 1] = b'0' + WIRE[part] % 10;
        part += 1;
        mark[at + 2] = if part < WIRE.len() { b'.' } else { b';' };
    }
    mark
};

pub fn own_mark() -> Mark {
    Mark::find(std::hint::black_box(&MARK)).expect("the mark is well formed")
}

/// What works at the node, in [`Faculties`].
pub fn faculties(report: &Report) -> u8 {
    let is_sound = |part| report.problems.iter().all(|problem| problem.part != part);
    let all = [
        (Faculties::STORE, !report.node.store.failing && is_sound("store")),
        (Faculties::LISTENERS, is_sound("listener")),
        (Faculties::LINK, report.node.links.iter().any(|link| link.up)),
        (Faculties::MODEM, report.modems.iter().any(|modem| modem.attached)),
    ];
    all.into_iter().filter(|it| it.1).map(|it| it.0).sum()
}

/// For a connection to the port for links that has already sent something.
pub(crate) async fn is_calling(stream: &TcpStream) -> bool {
    let mut first = [0];
    stream.peek(&mut first).await.is_ok_and(|count| count == 1 && first[0] == GREETING[0])
}

#[derive(Clone)]
pub(crate) struct Updates {
    setup: watch::Sender<Setup>,
    callers: mpsc::Sender<TcpStream>,
    notes: watch::Receiver<Notes>,
}

impl Updates {
    pub fn spawn(setup: &Setup, remote: Remote, names: Names, problems: Problems) -> Self {
        // No report may come between its claim and its trial that says neither.
        let trial = launcher::parent().and_then(|_| Slots::of(setup.config_file()).state().trial);
        let update = trial.map(|it| Update { number: it.slot.number, stage: Stage::OnTrial });
        let (noting, notes) =
            watch::channel(Notes { update: update.unwrap_or_default(), ..Notes::default() });
        let ((setup, setups), (callers, calling)) =
            (watch::channel(setup.clone()), mpsc::channel(QUEUED_EVENTS));
        tokio::spawn(follow_plans(setups, calling, noting, (remote, names, problems)));
        Self { setup, callers, notes }
    }

    pub fn take_up(&self, setup: &Setup) {
        self.setup.send_replace(setup.clone());
    }

    /// For a connection that [`is_calling`].
    pub async fn answer(&self, stream: TcpStream) -> anyhow::Result<()> {
        self.callers.try_send(stream).ok().context("it will call again")
    }

    /// The running plan, and this node's place in it.
    pub fn seat(&self) -> (Arc<Plan>, NodeId) {
        let setup = self.setup.borrow();
        (setup.plan.clone(), setup.id)
    }

    /// Only what they say of releases.
    pub fn notes(&self) -> watch::Receiver<Notes> {
        self.notes.clone()
    }
}

/// All that depends on one release key. Dropping it ends its tasks.
struct Keyed {
    key: [u8; 32],
    shelf: Arc<Shelf>,
    calls: Calls,
    _staging: JoinSet<Option<()>>,
}

async fn follow_plans(
    mut setups: watch::Receiver<Setup>,
    mut calling: mpsc::Receiver<TcpStream>,
    notes: watch::Sender<Notes>,
    (remote, names, problems): (Remote, Names, Problems),
) -> Option<()> {
    let (mut keyed, concern) = (None::<Keyed>, problems.concern("release_key", "plan"));
    loop {
        let setup = setups.borrow_and_update().clone();
        let (slots, plan) = (Slots::of(setup.config_file()), setup.plan.clone());
        if let Some(planned) = plan.region.releases.key {
            let (folder, succession) = (slots.folder.clone(), plan.succession.clone());
            let key = spawn_blocking(move || pin::believed(&folder, planned, &succession)).await.ok()?;
            match key == planned {
                true => concern.clear(),
                false => concern.raise(
                    "the plan has another release key than the node was first given; it counts after `harbor region replace-key`",
                ),
            }
            if keyed.as_ref().is_none_or(|it| it.key != key) {
                drop(keyed.take());
                let folder = slots.folder.clone();
                let shelf = Arc::new(spawn_blocking(move || Shelf::own(&folder, key)).await.ok()?);
                let (calls, mut tasks) =
                    (Calls::new(&setup, shelf.clone(), names.clone(), problems.clone()), JoinSet::new());
                let staging = Staging::new(shelf.clone(), slots, calls.hearsay(), remote.clone(), &problems);
                tasks.spawn(staging.run(setups.clone(), notes.clone()));
                keyed = Some(Keyed { key, shelf, calls, _staging: tasks });
            }
        } else {
            keyed = None;
            concern.clear();
            notes.send_if_modified(|notes| std::mem::take(notes) != *notes);
        }
        if let Some(Keyed { shelf, calls, .. }) = &mut keyed {
            calls.take_up(&setup);
            let shelf = shelf.clone();
            // With no word in the plan, nothing opens.
            let _ = spawn_blocking(move || shelf.take_word(&plan.region.releases.switch, None)).await;
        }
        drop(setup);
        loop {
            tokio::select! {
                changed = setups.changed() => break changed.ok()?,
                Some(stream) = calling.recv() => if let Some(keyed) = &mut keyed {
                    keyed.calls.answer(stream);
                },
            }
        }
    }
}
