//! The order in which the parts get their turns, and which of them may sleep through one.
//!
//! Many turns are only a carrier's, as for a heartbeat or a modem's word that the channel is busy. All parts sleep through
//! those. In the rest, the two sides of the mirror sleep unless something concerns them.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::ToApp;
use harbor_carrier::{Carrier, Verdict};
use harbor_store::Disk;

use super::Node;
use crate::context::Context;
use crate::custody::Ack;
use crate::mirror::ties;
use crate::naps::{Nap, Scene};

/// Carriers may answer at once. After this many rounds of that, `drive` returns for a while.
const MAX_ROUNDS: usize = 3;

/// Seldom enough that a busy node hardly notices growing its queues again.
const TIDY_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Naps {
    all: Nap,
    guardian: Nap,
    mirroring: Nap,
    /// A part that sleeps is driven all the same, at the time of its last turn so that no timer fires, and must do nothing.
    pub are_checked: bool,
}

impl<D: Disk> Node<D> {
    /// Call it after `open`, after each batch of inputs to the node or a carrier, and at their deadlines. The
    /// carriers are in the order in which the graph was given their segments.
    pub fn drive(&mut self, now: Instant, carriers: &mut [&mut dyn Carrier]) {
        self.custody.note_turn(now);
        self.follow_reserve(now);
        let has_input = self.is_stirred
            || self.has_work()
            || self.custody.has_answers()
            || self.apps.deposits.can_share_sync(self.custody.store_mut().mark());
        let mut scene = Scene::of(context!(self, now));
        let mut is_awake = self.listen(now, carriers) || has_input || !self.naps.all.lasts(now, scene);
        if !is_awake {
            self.check_nap(self.naps.all.began, "slept through its work", |node, then| {
                node.sweep.drive(context!(node, then), &mut node.apps, &mut node.whereabouts);
                node.move_mail(then);
            });
            if self.transit.send(context!(self, now), carriers) {
                self.naps.all.deadline = self.find_deadline();
            }
            is_awake = self.listen(now, carriers);
        }
        if is_awake {
            self.sweep.drive(context!(self, now), &mut self.apps, &mut self.whereabouts);
            for _ in 0..MAX_ROUNDS {
                scene = self.play_round(now, carriers);
                self.unfinished = self.listen(now, carriers);
                if !self.unfinished {
                    break;
                }
            }
            self.tidy(now);
        }
        self.wants_sync |= self.custody.commit(now);
        if is_awake {
            self.naps.all = Nap::after(now, scene, self.find_deadline());
        }
        self.is_stirred = false;
    }

    /// It is in the past while a long job is being done in slices.
    pub fn deadline(&self) -> Option<Instant> {
        if self.has_work() {
            return Some(Instant::ZERO);
        }
        let parts = if self.is_stirred { self.find_deadline() } else { self.naps.all.deadline };
        parts.into_iter().chain(self.custody.commit_deadline()).min()
    }

    fn has_work(&self) -> bool {
        self.unfinished
            || self.custody.has_unrouted()
            || self.custody.has_exposure_changes()
            || self.custody.watched.has_any_to_hasten()
    }

    fn find_deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.router.deadline(),
            self.transit.deadline(),
            self.sweep.deadline(&self.custody, &self.router, &self.changes),
            self.whereabouts.deadline(),
            self.ties.deadline(self.router.epoch()),
            self.naps.mirroring.deadline,
            self.duplicates.deadline(),
            self.naps.guardian.deadline,
            self.truck.deadline(),
            self.apps.deadline(&self.custody),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn listen(&mut self, now: Instant, carriers: &mut [&mut dyn Carrier]) -> bool {
        self.transit.listen(context!(self, now), &mut self.apps, &mut self.whereabouts, carriers)
    }

    /// Returns the scene in which it began.
    fn play_round(&mut self, now: Instant, carriers: &mut [&mut dyn Carrier]) -> Option<Scene> {
        ties::drive(context!(self, now));
        let scene = Scene::of(context!(self, now));
        self.drive_guardian(now, scene);
        self.truck.drive(context!(self, now), &mut self.remarks);
        self.move_mail(now);
        while let Some(ack) = self.custody.poll_ack(now) {
            match ack {
                Ack::ToNode(carrier, arrival) => {
                    carriers[carrier.index()].settle(now, arrival, Verdict::Kept)
                }
                Ack::ToApp(app, id) => self.mirroring.note_saved(now, app, id),
                Ack::Superseded(_) => {}
            }
        }
        for ack in self.custody.give_up_misfits(now) {
            match ack {
                Ack::ToNode(carrier, arrival) => {
                    carriers[carrier.index()].settle(now, arrival, Verdict::Full)
                }
                Ack::ToApp(app, _) => self.apps.tell(app, ToApp::Resubmit),
                Ack::Superseded(_) => {}
            }
        }
        self.custody.pass_acks(now, |carrier, arrival| carriers[carrier.index()].pass(arrival));
        self.drive_mirroring(now);
        self.changes.letters.clear();
        self.transit.review(context!(self, now), carriers);
        self.transit.send(context!(self, now), carriers);
        scene
    }

    fn move_mail(&mut self, now: Instant) {
        self.receipts.drive(context!(self, now));
        self.apps.answers.review(context!(self, now));
        self.transit.forward(context!(self, now), &mut self.apps, &mut self.whereabouts);
        while let Some(app) = self.whereabouts.poll_superseded() {
            self.apps.supersede(context!(self, now), app);
        }
        self.apps.drive(context!(self, now));
        self.whereabouts.drive(context!(self, now));
    }

    fn drive_guardian(&mut self, now: Instant, scene: Option<Scene>) {
        let drive = |node: &mut Self, now| node.guardian.drive(context!(node, now), &mut node.apps.deposits);
        if self.naps.guardian.lasts(now, scene) && !self.guardian.has_input(context!(self, now)) {
            return self.check_nap(self.naps.guardian.began, "slept through its work as a mirror", drive);
        }
        drive(self, now);
        self.naps.guardian = Nap::after(now, scene, self.guardian.deadline());
    }

    fn drive_mirroring(&mut self, now: Instant) {
        let drive = |node: &mut Self, now| node.mirroring.drive(context!(node, now), &mut node.apps);
        let scene = Scene::of(context!(self, now));
        if self.naps.mirroring.lasts(now, scene) && !self.mirroring.has_input(context!(self, now), &self.apps)
        {
            return self.check_nap(self.naps.mirroring.began, "slept through its work as a ward", drive);
        }
        drive(self, now);
        self.naps.mirroring = Nap::after(now, scene, self.mirroring.deadline());
    }

    fn check_nap(&mut self, then: Instant, lapse: &'static str, drive: impl FnOnce(&mut Self, Instant)) {
        if self.naps.are_checked {
            let (before, due) = self.effects();
            drive(self, then);
            let (after, now_due) = self.effects();
            // A timer that is only dropped costs one needless turn.
            let is_sooner =
                |(new, old): (Option<_>, Option<_>)| new.is_some_and(|new| old.is_none_or(|old| new < old));
            if after != before || now_due.into_iter().zip(due).any(is_sooner) {
                self.custody.note_breach(lapse);
            }
        }
    }

    /// All that shows a part to have done something.
    fn effects(&mut self) -> (impl PartialEq + use<D>, [Option<Instant>; 3]) {
        let store = self.custody.store_mut();
        let done = (store.mark(), store.stats().records, self.custody.has_unrouted(), self.apps.untold());
        (done, [self.router.deadline(), self.guardian.deadline(), self.mirroring.deadline()])
    }

    fn tidy(&mut self, now: Instant) {
        // This sets no deadline. Whatever wakes the node will do, be it only a neighbour's heartbeat.
        if now >= self.next_tidy {
            self.next_tidy = now + TIDY_EVERY;
            self.custody.shrink();
            self.remarks.tidy(&mut self.custody);
            self.truck.tidy(context!(self, now));
            self.transit.shrink(now, &self.custody);
            self.apps.shrink();
            self.apps.unproven.trim(context!(self, now));
            self.directory.sent_round.shrink(now);
        }
    }
}
