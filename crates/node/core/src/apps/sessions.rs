//! Attachment: an app proves that it holds a resident's whole key, and may then act for them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::app::{Attach, Challenge, ToApp};
use harbor_bundle::{Instant, Mailbox};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};
use rand::RngExt;
use rustc_hash::FxHashSet;

use super::AppId;
use super::Apps;
use super::admission::Leaves;
use super::delivery::Window;
use super::listing::Listing;
use crate::AppConnection;
use crate::context::Context;
use crate::custody::{Ack, Custody, Sender};
use crate::whereabouts::{Directory, Whereabouts, abroad};

/// More than a whole region's residents.
const MAX_SESSIONS: usize = 1 << 17;

/// A challenge needs no proof, so past this many the connection that has waited longest loses one.
const MAX_CHALLENGES: usize = 1 << 16;

/// A disk that keeps corrupting records must not keep every app reconnecting.
const RECALL_REST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Sessions {
    /// Each with its number.
    challenged: BTreeMap<AppId, (Challenge, u64)>,
    challenges: u64,
    attached: BTreeMap<AppId, Session>,
    /// The store's count of corrupt records when senders were last recalled, and when they next may be.
    recalled: (u64, Instant),
}

pub struct Session {
    pub resident: Sender,
    pub mailbox: Mailbox,
    pub since: Instant,
    /// The number of the challenge that it met.
    challenge: u64,
    /// The node that they have just left, unless that is abroad, where its loss would go unheard.
    pub came_from: Option<NodeId>,
    /// Bundles from before `since` that the app has submitted again.
    pub resubmitted: FxHashSet<Key>,
    pub listing: Listing,
    pub leaves: Leaves,
    pub window: Window,
}

impl Sessions {
    pub fn len(&self) -> usize {
        self.attached.len()
    }

    pub fn resident(&self, app: AppId) -> Option<Sender> {
        self.attached.get(&app).map(|session| session.resident)
    }

    pub(super) fn get(&self, app: AppId) -> Option<&Session> {
        self.attached.get(&app)
    }

    pub(super) fn get_mut(&mut self, app: AppId) -> Option<&mut Session> {
        self.attached.get_mut(&app)
    }
}

impl Apps {
    pub fn resident(&self, app: AppId) -> Option<Sender> {
        self.sessions.resident(app)
    }

    /// A number that no other attachment has had since the start.
    pub fn attachment(&self, app: AppId) -> Option<u64> {
        self.sessions.attached.get(&app).map(|session| session.challenge)
    }

    pub(super) fn challenge<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId) {
        self.detach(cx.directory, app);
        if self.sessions.challenged.len() >= MAX_CHALLENGES
            && let Some((oldest, _)) = self.sessions.challenged.pop_first()
        {
            self.turn_away(cx, oldest, "too_many_apps");
        }
        let challenge = Challenge { node: cx.me, nonce: self.rng.random() };
        self.sessions.challenges += 1;
        self.sessions.challenged.insert(app, (challenge, self.sessions.challenges));
        self.tell(app, ToApp::Challenge(challenge));
    }

    pub(super) fn attach<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        whereabouts: &mut Whereabouts,
        app: AppId,
        attach: &Attach,
    ) {
        let node = if attach.home.is_abroad() { abroad::full_name(cx, cx.me) } else { cx.me };
        let is_met = |&(challenge, _): &_| Challenge { node, ..challenge }.is_met_by(attach);
        let met = self.sessions.challenged.remove(&app).filter(is_met);
        let Some((_, challenge)) = met else { return self.turn_away(cx, app, "bad_attach_proof") };
        if lacks_treaty(cx, attach.home) {
            return self.turn_away(cx, app, "no_treaty");
        }
        if self.sessions.len() >= MAX_SESSIONS {
            return self.turn_away(cx, app, "too_many_apps");
        }
        let resident = Sender::of(&attach.key);
        if let Some(earlier) = cx.directory.get(resident).and_then(|known| known.app) {
            // A device that gave up on a stalled link has dialled again, and the first proof has only now come.
            if self.sessions.attached.get(&earlier).is_some_and(|session| session.challenge > challenge) {
                return self.turn_away(cx, app, "late_attach");
            }
            self.detach(cx.directory, earlier);
            self.tell(earlier, ToApp::Displaced);
        }
        let own = attach.note.map(|note| (note.at, note.stamp_ms));
        let known = cx.directory.get(resident).and_then(|known| known.note.as_ref());
        if known.map(|note| (note.at, note.stamp_ms)) != own {
            self.tell_of_note(cx.directory, app, resident);
        }
        let has_just_moved = whereabouts.welcome(cx, app, attach) && attach.has_moved;
        let session = Session {
            resident,
            mailbox: attach.key.mailbox(attach.home),
            since: cx.now,
            challenge,
            came_from: has_just_moved
                .then(|| attach.previous.unwrap_or(attach.home))
                .filter(|node| !node.is_abroad()),
            resubmitted: FxHashSet::default(),
            listing: Listing::default(),
            leaves: Leaves::default(),
            window: Window::default(),
        };
        self.sessions.attached.insert(app, session);
        if cx.custody.holds_any_of(resident) {
            self.tell(app, ToApp::Holding { takes_foresights: self.foreseen.has_room_for(resident) });
        }
        self.tell(app, ToApp::Attached);
        if let Some(pass) = whereabouts.passes.of(cx, resident, attach.home) {
            self.tell(app, ToApp::Pass(pass));
        }
    }

    /// After a new plan. Their mail no longer comes here, so their apps must not say that they are connected.
    pub fn turn_away_those_with_no_treaty<D: Disk>(&mut self, cx: &mut Context<D>) {
        let sessions = self.sessions.attached.iter().filter(|(_, it)| lacks_treaty(cx, it.mailbox.home));
        for app in Vec::from_iter(sessions.map(|(&app, _)| app)) {
            self.turn_away(cx, app, "no_treaty");
        }
    }

    /// Its resident has attached to another node.
    pub fn supersede<D>(&mut self, cx: &mut Context<D>, app: AppId) {
        if let Some(resident) = self.sessions.resident(app) {
            self.tell_of_note(cx.directory, app, resident);
        }
        self.dismiss(cx.directory, app);
    }

    /// Only the app can tell whether it signed that note itself, or another copy of it did.
    fn tell_of_note(&mut self, directory: &Directory, app: AppId, resident: Sender) {
        let resident = directory.get(resident);
        if let Some(&signed) = resident.and_then(|resident| resident.signed()) {
            self.tell(app, ToApp::LaterNote(Box::new(signed)));
        } else if let Some(note) = resident.and_then(|resident| resident.note.as_ref()) {
            self.tell(app, ToApp::WordOfNote { at: note.at, stamp_ms: note.stamp_ms });
        }
    }

    pub(super) fn detach(&mut self, directory: &mut Directory, app: AppId) {
        self.sessions.challenged.remove(&app);
        if let Some(session) = self.sessions.attached.remove(&app) {
            if directory.get(session.resident).is_some_and(|known| known.app == Some(app)) {
                directory.set_app(self.driven_at, session.resident, None);
            }
            self.requests.forget(app);
            self.standing_leaves.forget(app);
            self.safe.handle_app_gone(app);
            self.postponed.forget(app);
            self.deliveries.release(&session.window);
        }
    }

    /// Closes a slot from this end.
    pub fn dismiss(&mut self, directory: &mut Directory, app: AppId) {
        self.detach(directory, app);
        self.tell(app, ToApp::Detached);
    }

    fn turn_away<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId, reason: &'static str) {
        cx.tally.drop(reason);
        self.dismiss(cx.directory, app);
    }

    pub fn recall_deadline<D: Disk>(&self, custody: &Custody<D>) -> Option<Instant> {
        let (known, next) = self.sessions.recalled;
        (custody.damaged_records() > known).then_some(next)
    }

    /// A corrupt or unreadable record may have been a sender's only copy here, and no longer says whose. So every
    /// sender attaches again, which has them submit all that is unsettled.
    pub fn recall_after_corruption<D: Disk>(&mut self, cx: &mut Context<D>) {
        if self.recall_deadline(cx.custody).is_none_or(|due| cx.now < due) {
            return;
        }
        self.sessions.recalled = (cx.custody.damaged_records(), cx.now + RECALL_REST);
        let sessions = self.sessions.attached.iter();
        let senders = sessions.filter(|(_, session)| cx.custody.holds_any_of(session.resident));
        let senders = BTreeSet::from_iter(senders.map(|(&app, _)| app));
        // A `Saved` that still waits for a sync may be for that very record, and would come after they have attached.
        cx.custody.retain_acks(|ack| !matches!(ack, Ack::ToApp(app, _) if senders.contains(app)));
        senders.into_iter().for_each(|app| self.dismiss(cx.directory, app));
    }

    pub fn handle_closed(&mut self, directory: &mut Directory, connection: AppConnection) {
        let slots = AppId { connection, slot: 0 }..=AppId { connection, slot: u32::MAX };
        let challenged = self.sessions.challenged.range(slots.clone()).map(|(&app, _)| app);
        let apps: Vec<_> =
            challenged.chain(self.sessions.attached.range(slots).map(|(&app, _)| app)).collect();
        apps.into_iter().for_each(|app| self.detach(directory, app));
    }
}

fn lacks_treaty<D>(cx: &Context<D>, home: NodeId) -> bool {
    home.county().is_some_and(|code| cx.routes.graph().plan().region.county(code).is_none())
}
