//! Sealed envelopes from apps: `Submit` hands one over, and `Release` says that it is needed no more.
//!
//! A submission is never refused. One that can't be stored now is left with its app, which has it on
//! its own disk, and the app is asked to submit again when there is room.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::app::{Submit, ToApp};
use harbor_bundle::{Bundle, BundleId, Instant, Kind, Mailbox, ResidentKey, Route, Standing};
use harbor_store::{Disk, Key};

use super::AppId;
use super::Apps;
use crate::context::Context;
use crate::custody::Ack;
use crate::custody::{Claim, Course, Entry, Record, Sender, Stage};

/// An app then submits its whole outbox, so it is not asked often.
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_secs(2);

/// An app that has attached submits all that it still cares about within this time.
const RESUBMISSION_TIME: Duration = Duration::from_secs(30);

/// The apps that are waiting for room.
#[derive(Default)]
pub struct Postponed {
    /// Of each app's unsaved envelopes, the one that is easiest to make room for.
    needs: BTreeMap<AppId, Need>,
    next_look: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Need {
    sender: Sender,
    claim: Claim,
    bytes: u64,
    to: Mailbox,
}

impl Postponed {
    pub fn deadline(&self) -> Option<Instant> {
        self.next_look
    }

    pub(super) fn forget(&mut self, app: AppId) {
        self.needs.remove(&app);
    }

    fn add(&mut self, now: Instant, app: AppId, need: Need) {
        let easiest = self.needs.entry(app).or_insert(need);
        if (need.claim, easiest.bytes) > (easiest.claim, need.bytes) {
            *easiest = need;
        }
        self.next_look.get_or_insert(now + LOOK_FOR_ROOM_EVERY);
    }
}

impl Apps {
    pub(super) fn submit<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        app: AppId,
        resident: ResidentKey,
        submit: Submit,
    ) {
        let Submit { request, envelope, age, again, seen_at } = submit;
        let reservation = request.and_then(|request| self.reservations.redeem(app, request));
        if !envelope.is_within_limits() || envelope.kind == Kind::Note {
            return cx.tally.drop("bad_submission");
        }
        let (id, kind, sender) = (envelope.id(), envelope.kind, Sender::of(&resident));
        if cx.custody.can_acknowledge()
            && let Some((key, _)) = cx.custody.find(id, Entry::is_own)
            && let Some(session) = self.sessions.get_mut(app)
        {
            session.resubmitted.insert(key);
            return cx.custody.acknowledge(Ack::ToApp(app, id));
        }

        let standing = match self.allowances.standing(cx.now, &resident, kind) {
            Standing::Fresh if again => Standing::Repair,
            standing => standing,
        };
        let home = envelope.to.home;
        // A signed note outranks the app's hearsay.
        let seen_at = seen_at.filter(|_| self.whereabouts.directory.claimants(envelope.to).next().is_none());
        let course = seen_at.map_or(Course::to(home, Stage::Open), |at| Course::to(at, Stage::Diverted));
        let bundle = Bundle { route: Route { standing, ..course.route() }, envelope, age };
        let (bytes, to) = (bundle.envelope.sealed.len() as u64, bundle.envelope.to);
        let need = Need { sender, claim: Claim::of(bundle.lane()), bytes, to };
        let record = Record { sender: Some(sender), ..cx.custody.record_of(cx.now, id, bundle) };
        let is_reserved = reservation.is_some_and(|reserved| reserved.covers(need.claim, need.bytes));
        let can_store = cx.custody.can_store(need.claim) && (is_reserved || self.has_room_for(cx, need));
        let Some(key) = can_store.then(|| cx.custody.take(&record)).flatten() else {
            cx.tally.drop("submission_postponed");
            return self.postponed.add(cx.now, app, need);
        };

        self.allowances.charge(cx.now, &resident, kind);
        cx.tally.count(if standing == Standing::Demoted { "submitted_demoted" } else { "submitted" });
        // A sender who has just moved left a copy with their last node, and only an emergency can't wait
        // to learn its fate. Otherwise this node has lost its own disk, and with it the first copy.
        let has_just_moved = self.sessions.get_mut(app).is_some_and(|session| session.has_just_moved);
        if again && has_just_moved && matches!(kind, Kind::Normal | Kind::Bulk) {
            cx.custody.let_go(cx.now, key, &record.entry());
        }
        cx.custody.acknowledge(Ack::ToApp(app, id));
    }

    /// A message for someone who is attached here is receipted at once, and gives its room back. But it must
    /// leave the reserve, which that receipt may need.
    fn has_room_for<D: Disk>(&self, cx: &mut Context<D>, Need { sender, claim, bytes, to }: Need) -> bool {
        let [room, share] = match self.is_attended(to) {
            true => [Claim::Text, Claim::Relief].map(|least| claim.max(least)),
            false => [claim; 2],
        };
        cx.custody.has_room(room, bytes + self.reservations.bytes())
            && cx.custody.is_within_share(sender, share, bytes)
    }

    pub fn recall_postponed<D: Disk>(&mut self, cx: &mut Context<D>) {
        if self.postponed.next_look.take_if(|look| *look <= cx.now).is_none() {
            return;
        }
        for (app, need) in std::mem::take(&mut self.postponed.needs) {
            if cx.custody.can_store(need.claim) && self.has_room_for(cx, need) {
                self.tell(app, ToApp::Resubmit);
            } else {
                self.postponed.add(cx.now, app, need);
            }
        }
    }

    /// Drops the sender's bundle, also if it has not yet left.
    pub(super) fn release<D: Disk>(&mut self, cx: &mut Context<D>, resident: &ResidentKey, id: BundleId) {
        match cx.custody.find(id, Entry::is_own) {
            Some((key, record)) if record.sender == Some(Sender::of(resident)) => {
                cx.tally.count("released");
                cx.custody.release(key);
            }
            Some(_) => cx.tally.drop("release_by_another"),
            None => {}
        }
    }

    /// Whether the sender no longer counts on this node's copy. Either their new node has one, or they
    /// have attached here and not asked for it, so a crash must have swallowed their `Release`.
    pub fn is_disowned<D: Disk>(&mut self, cx: &mut Context<D>, key: Key) -> bool {
        let Ok(Record { sender: Some(sender), written, .. }) = cx.custody.read(key) else { return false };
        let Some(claimant) = self.whereabouts.directory.sender(sender) else { return false };
        let Some(session) = claimant.app.and_then(|app| self.sessions.get_mut(app)) else {
            return claimant.has_note && claimant.at != cx.me;
        };
        // Records keep whole milliseconds.
        written + Duration::from_millis(1) <= cx.custody.clock.uptime(session.since)
            && cx.now - session.since >= RESUBMISSION_TIME
            && !session.resubmitted.contains(&key)
    }
}
