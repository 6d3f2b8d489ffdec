//! Attachment: an app proves that it holds a resident's whole key, and may then act for them.

use std::collections::BTreeMap;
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
use crate::AppConnection;
use crate::context::Context;
use crate::custody::{Custody, Sender};
use crate::whereabouts::{Directory, Whereabouts};

/// More than a whole region's residents.
const MAX_SESSIONS: usize = 1 << 17;

/// A challenge needs no proof, so past this many the connection that has waited longest loses one.
const MAX_CHALLENGES: usize = 1 << 16;

/// A disk that keeps corrupting records must not keep every app reconnecting.
const RECALL_REST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Sessions {
    challenged: BTreeMap<AppId, Challenge>,
    attached: BTreeMap<AppId, Session>,
    /// The store's count of corrupt records when senders were last recalled, and when they next may be.
    recalled: (u64, Instant),
}

pub struct Session {
    pub resident: Sender,
    pub mailbox: Mailbox,
    pub since: Instant,
    /// The node that they have just left.
    pub came_from: Option<NodeId>,
    /// Bundles from before `since` that the app has submitted again.
    pub resubmitted: FxHashSet<Key>,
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

    pub(super) fn get_mut(&mut self, app: AppId) -> Option<&mut Session> {
        self.attached.get_mut(&app)
    }
}

impl Apps {
    pub(super) fn challenge<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId) {
        self.detach(cx.directory, app);
        if self.sessions.challenged.len() >= MAX_CHALLENGES
            && let Some((oldest, _)) = self.sessions.challenged.pop_first()
        {
            self.turn_away(cx, oldest, "too_many_apps");
        }
        let challenge = Challenge { node: cx.me, nonce: self.rng.random() };
        self.sessions.challenged.insert(app, challenge);
        self.tell(app, ToApp::Challenge(challenge));
    }

    pub(super) fn attach<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        whereabouts: &mut Whereabouts,
        app: AppId,
        attach: &Attach,
    ) {
        if !self.sessions.challenged.remove(&app).is_some_and(|challenge| challenge.is_met_by(attach)) {
            return self.turn_away(cx, app, "bad_attach_proof");
        }
        if self.sessions.len() >= MAX_SESSIONS {
            return self.turn_away(cx, app, "too_many_apps");
        }
        let resident = Sender::of(&attach.key);
        if let Some(earlier) = cx.directory.get(resident).and_then(|known| known.app) {
            self.detach(cx.directory, earlier);
            self.tell(earlier, ToApp::Displaced);
        }
        let has_just_moved = whereabouts.welcome(cx, app, attach);
        let session = Session {
            resident,
            mailbox: attach.key.mailbox(attach.home),
            since: cx.now,
            came_from: has_just_moved.then(|| attach.previous.unwrap_or(attach.home)),
            resubmitted: FxHashSet::default(),
            leaves: Leaves::default(),
            window: Window::default(),
        };
        self.sessions.attached.insert(app, session);
        self.tell(app, ToApp::Attached);
        self.tell_of_later_note(cx, app, attach.note.map(|note| note.stamp_ms));
    }

    /// Its resident has attached to another node.
    pub fn supersede<D>(&mut self, cx: &mut Context<D>, app: AppId) {
        self.tell_of_later_note(cx, app, None);
        self.dismiss(cx.directory, app);
    }

    /// Either another device has the identity, or this one has gone back in time.
    fn tell_of_later_note<D>(&mut self, cx: &Context<D>, app: AppId, own_stamp_ms: Option<u64>) {
        let known = self.sessions.resident(app).and_then(|id| cx.directory.get(id)?.signed());
        if let Some(&note) = known.filter(|note| note.at != cx.me && Some(note.stamp_ms) >= own_stamp_ms) {
            self.tell(app, ToApp::LaterNote(Box::new(note)));
        }
    }

    pub(super) fn detach(&mut self, directory: &mut Directory, app: AppId) {
        self.sessions.challenged.remove(&app);
        if let Some(session) = self.sessions.attached.remove(&app) {
            if directory.get(session.resident).is_some_and(|known| known.app == Some(app)) {
                directory.set_app(self.driven_at, session.resident, None);
            }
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
        (custody.store_stats().corrupt_records > known).then_some(next)
    }

    /// A corrupt record may have been a sender's only copy here, and no longer says whose. So every
    /// sender attaches again, which has them submit all that is unsettled.
    pub fn recall_after_corruption<D: Disk>(&mut self, cx: &mut Context<D>) {
        if self.recall_deadline(cx.custody).is_none_or(|due| cx.now < due) {
            return;
        }
        self.sessions.recalled = (cx.custody.store_stats().corrupt_records, cx.now + RECALL_REST);
        let sessions = self.sessions.attached.iter();
        let senders = sessions.filter(|(_, session)| cx.custody.holds_any_of(session.resident));
        senders
            .map(|(&app, _)| app)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|app| self.dismiss(cx.directory, app));
    }

    pub fn handle_closed(&mut self, directory: &mut Directory, connection: AppConnection) {
        let slots = AppId { connection, slot: 0 }..=AppId { connection, slot: u32::MAX };
        let challenged = self.sessions.challenged.range(slots.clone()).map(|(&app, _)| app);
        let apps: Vec<_> =
            challenged.chain(self.sessions.attached.range(slots).map(|(&app, _)| app)).collect();
        apps.into_iter().for_each(|app| self.detach(directory, app));
    }
}
