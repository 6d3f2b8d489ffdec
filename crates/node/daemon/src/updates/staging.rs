//! What becomes of the newest release at this node: it is unpacked, waits for its turn or for the switch, and goes to the launcher.

use std::sync::Arc;
use std::time::{Duration, Instant};

use harbor_health::{Heard, Named, Notes, Record, Stage, Update};
use harbor_release::launcher::{self, Faculties, Line};
use harbor_release::{Held, Release, Shelf, Slots, State};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::calls::Hearsay;
use super::turn::{Peer, Turn, turn};
use super::{faculties, formats, own_mark};
use crate::Remote;
use crate::event::Event;
use crate::problems::{Concern, Problems};
use crate::setup::Setup;

/// While something is about to happen, and otherwise.
const LOOK_EVERY: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];
/// A report crosses a link in a second at most. A claim stands this long, for a rival's to arrive.
const CLAIM_TIME: Duration = Duration::from_secs(5);
/// A node that has just started has yet to hear the others' reports. It listens longer while it lacks a partner's.
const LISTENING_TIMES: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(60)];
/// A word that has come late is passed on before the node restarts.
const PASSING_TIME: Duration = Duration::from_secs(2);
/// For a launcher that could not begin the trial, or a disk that could not hold the program.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(60);

pub(super) struct Staging {
    shelf: Arc<Shelf>,
    slots: Slots,
    hearsay: Hearsay,
    remote: Remote,
    concern: Concern,
    began: Instant,
    /// The release that was last unpacked, when, and why it could not be.
    unpacked: Option<(u16, Instant, Result<(), String>)>,
    /// Since when it has claimed its turn, or known that the switch is due.
    ready_since: Option<Instant>,
    asked_at: Option<Instant>,
}

impl Staging {
    pub fn new(
        shelf: Arc<Shelf>,
        slots: Slots,
        hearsay: Hearsay,
        remote: Remote,
        problems: &Problems,
    ) -> Self {
        let (unpacked, ready_since, asked_at) = Default::default();
        let (concern, began) = (problems.concern("release", "newest"), Instant::now());
        Self { shelf, slots, hearsay, remote, concern, began, unpacked, ready_since, asked_at }
    }

    pub async fn run(mut self, setups: watch::Receiver<Setup>, notes: watch::Sender<Notes>) -> Option<()> {
        let mut changes = self.shelf.changes();
        loop {
            let (held, slots) = (changes.borrow_and_update().clone(), self.slots.clone());
            let state = spawn_blocking(move || slots.state()).await.ok()?;
            let mut update = self.review(&held, &state, &setups).await?;
            if !update.is_trouble() {
                self.concern.clear();
            }
            let is_busy = [Stage::Waiting, Stage::Starting, Stage::OnTrial].contains(&update.stage);
            let is_switching = update.stage == Stage::Staged && held.switch_number() > 0;
            if held.coming > update.number && !is_busy {
                update = Update { number: held.coming, stage: Stage::Fetching };
            }
            let fallen = Named::of(self.hearsay.fallen().first().copied());
            let new = Notes { update, fallen, ..Notes::default() };
            if let Some(words) = update.words().filter(|_| notes.borrow().update != update) {
                tracing::info!("{words}");
            }
            notes.send_if_modified(|old| std::mem::replace(old, new) != new);
            tokio::select! {
                _ = changes.changed() => {}
                () = sleep(LOOK_EVERY[usize::from(!is_busy && !is_switching)]) => {}
            }
        }
    }

    /// `None` once the node has stopped.
    async fn review(
        &mut self,
        held: &Held,
        state: &State,
        setups: &watch::Receiver<Setup>,
    ) -> Option<Update> {
        if let Some(trial) = state.trial.as_ref().filter(|_| launcher::parent().is_some()) {
            return Some(Update { number: trial.slot.number, stage: Stage::OnTrial });
        }
        if state.running.is_some() {
            formats::end_trial();
        }
        let running = state.running.as_ref().filter(|_| launcher::parent().is_some());
        let (own, own_number) =
            running.map_or_else(|| (own_mark(), 0), |slot| (slot.mark.clone(), slot.number));
        let Some((release, file)) = held.release.as_ref().filter(|it| it.0.number() > own_number) else {
            return Some(Update {
                number: own_number,
                stage: running.map_or(Stage::None, |_| Stage::Running),
            });
        };
        let (number, is_same_wire) = (release.number(), release.mark().wire == own.wire);
        let at = |stage| Some(Update { number, stage });
        let failure = state.failure.as_ref().filter(|it| it.number == number);
        self.hearsay.set_went_back(if failure.is_some() && !is_same_wire { number } else { 0 });
        if let Some(failure) = failure {
            self.concern.raise(format_args!("it went back from release {number}, because {}", failure.cause));
            return at(Stage::WentBack);
        }
        if release.mark().version < own.version {
            return at(Stage::Outdone);
        }
        if let Err(cause) = self.unpack(release, file.clone()).await? {
            self.concern.raise(format_args!("it can't use release {number}: {cause}"));
            return at(Stage::Unfit);
        }
        if self.asked_at.is_some_and(|at| at.elapsed() < TRY_AGAIN_AFTER) {
            return at(Stage::Starting);
        }
        let (stage, wait, excused) = match is_same_wire {
            true => match self.take_turn(release, setups).await? {
                Turn::Go => (Stage::Starting, CLAIM_TIME, 0),
                Turn::Contest => (Stage::Starting, Duration::MAX, 0),
                Turn::Wait => (Stage::Waiting, Duration::MAX, 0),
                Turn::Halt => (Stage::HeldBack, Duration::MAX, 0),
            },
            // Its neighbours may not have switched yet.
            false => {
                let is_due = held
                    .word
                    .as_ref()
                    .is_some_and(|(word, due)| word.covers(release) && *due <= Instant::now());
                (if is_due { Stage::Starting } else { Stage::Staged }, PASSING_TIME, Faculties::LINK)
            }
        };
        self.ready_since = (stage == Stage::Starting).then(|| self.ready_since.unwrap_or_else(Instant::now));
        if self.ready_since.take_if(|since| since.elapsed() >= wait).is_some() {
            let needs = faculties(&self.remote.report().await.ok()?) & !excused;
            Line::Try { number, needs, reads: formats::reads() }.say();
            self.asked_at = Some(Instant::now());
        } else if self.asked_at.take().is_some() {
            // The launcher may have found the slot damaged.
            self.unpacked = None;
        }
        at(stage)
    }

    async fn unpack(&mut self, release: &Release, file: std::path::PathBuf) -> Option<Result<(), String>> {
        if launcher::parent().is_none() {
            return Some(Err("the node was not started by `harbor launch`".into()));
        }
        let known = self.unpacked.as_ref().filter(|it| it.0 == release.number());
        if let Some((.., outcome)) = known.filter(|it| it.2.is_ok() || it.1.elapsed() < TRY_AGAIN_AFTER) {
            return Some(outcome.clone());
        }
        let (slots, shelf, packed) = (self.slots.clone(), self.shelf.clone(), release.clone());
        let unpack = move || slots.unpack(&packed, &file).inspect_err(|_| shelf.look_for_damage());
        let outcome = spawn_blocking(unpack).await.ok()?.map_err(|error| format!("{error:#}"));
        (self.unpacked, self.ready_since) = (Some((release.number(), Instant::now(), outcome.clone())), None);
        Some(outcome)
    }

    async fn take_turn(&mut self, release: &Release, setups: &watch::Receiver<Setup>) -> Option<Turn> {
        let heard = self.remote.ask(Event::Overview).await.ok()?.heard;
        let (partners, me) = (self.remote.report().await.ok()?.node.node.partners, setups.borrow().id);
        let peer = |it: &Heard| {
            let update = Record::decode(&it.record)?.notes.update;
            // A program that hangs on trial sends no report.
            let may_hang = update.is_trying() && it.age < launcher::longest_trial(release.trial_s());
            let is_linked = !it.by_radio && (!it.is_old() || may_hang);
            Some(Peer { node: it.node, update, is_linked, is_partner: partners.contains(&it.node) })
        };
        let peers = Vec::from_iter(heard.iter().filter_map(peer));
        let has_heard_all = partners.iter().all(|&node| peers.iter().any(|it| it.node == node));
        let has_listened = self.began.elapsed() >= LISTENING_TIMES[usize::from(!has_heard_all)];
        let stage = if self.ready_since.is_some() { Stage::Starting } else { Stage::Waiting };
        let is_told = peers.iter().any(|it| it.node == me && it.update.stage == Stage::Starting);
        if !is_told {
            // A claim's time runs from when it is in the node's report.
            self.ready_since = self.ready_since.map(|_| Instant::now());
        }
        Some(match turn(me, Update { number: release.number(), stage }, &peers) {
            Turn::Go | Turn::Contest if !has_listened => Turn::Wait,
            turn => turn,
        })
    }
}
