//! The attachment to a node: proving the key, announcing a move, and making up for a lost link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use harbor_bundle::app::{Attach, Challenge, Obstacle, Outlook, StandingLeave, Submit, ToApp, ToNode};
use harbor_bundle::{BundleId, Envelope, Instant, Mailbox, Whereabouts};
use harbor_region::NodeId;

use super::devices::Rivalry;
use super::repeats::Repeats;
use super::trains::Waiting;
use super::unread::Unread;
use super::{Client, Outputs};
use crate::{Error, Event, Storage};

/// A receipt or handshake that is dropped past this is made again when its cause is repeated.
const MOST_UNSAVED: usize = 4096;
/// A node that had no room may have some by then.
const REATTACH_PAUSE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Link {
    phase: Phase,
    /// The receipts and handshakes that no node has saved yet, oldest first.
    pub unsaved: VecDeque<(BundleId, Envelope, Option<NodeId>)>,
    /// Accepted messages that were submitted again on this attachment, and that this node has yet to save.
    pub repeated: BTreeSet<BundleId>,
    pub repeats: Repeats,
    /// The messages that it has said it can't save for now, and why.
    pub postponed: BTreeMap<BundleId, Obstacle>,
    /// The node's latest word on any home.
    pub outlook: Option<(NodeId, Outlook)>,
    pub leave: Option<StandingLeave>,
    /// The serial of the latest text under it.
    pub unasked: Option<u64>,
    /// The calls that have gone to every dispatcher on this attachment.
    pub copied_calls: BTreeSet<BundleId>,
    pub rivalry: Rivalry,
    pub unread: Unread,
    pub waiting: BTreeMap<Mailbox, Waiting>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Closed,
    Greeting,
    Proving(NodeId),
    /// Since this time.
    Attached(Instant),
    /// The node has closed our slot, and we try again at this time.
    Resting(Instant),
}

impl Link {
    pub fn is_attached(&self) -> bool {
        matches!(self.phase, Phase::Attached(_))
    }

    /// Its gateway has told the time, and won't again on this link.
    pub fn is_open(&self) -> bool {
        self.phase != Phase::Closed
    }

    /// How long the app had been attached by then.
    pub fn attached_for(&self, by: Instant) -> Duration {
        if let Phase::Attached(since) = self.phase { by - since } else { Duration::ZERO }
    }

    pub fn can_read_more(&self) -> bool {
        self.unread.is_readable()
    }

    pub fn deadline(&self) -> Option<Instant> {
        if let Phase::Resting(until) = self.phase { Some(until) } else { None }
    }
}

impl<S: Storage> Client<S> {
    /// A link to a node has opened, in place of any other. The node's challenge says which node it is.
    pub fn handle_link_opened(&mut self) {
        self.handle_link_closed();
        if !self.is_displaced() {
            self.link.phase = Phase::Greeting;
            self.packets.push(ToNode::Hello);
        }
    }

    pub fn handle_link_closed(&mut self) {
        if self.link.is_attached() {
            self.events.push(Event::Detached);
            // An app that goes on from a snapshot of its memory has lost its link too.
            self.starts = Default::default();
        }
        (self.link.phase, self.link.outlook) = (Phase::Closed, None);
        (self.link.leave, self.link.unasked) = (None, None);
        for bundle in std::mem::take(&mut self.link.postponed).into_keys() {
            self.tell_of_obstacle(bundle, None);
        }
        self.link.repeats = Repeats::default();
        self.link.unread = Unread::default();
        self.link.waiting.clear();
        self.link.copied_calls.clear();
        self.packets = Outputs::new();
    }

    /// A packet that makes no sense in the link's present phase is ignored.
    pub fn handle_packet(&mut self, now: Instant, packet: ToApp) -> Result<(), Error> {
        self.clock.iter_mut().for_each(|clock| clock.hear_packet());
        match (self.link.phase, packet) {
            (_, packet) if self.is_abroad() && packet.stays_at_home() => {}
            (Phase::Greeting, ToApp::Challenge(challenge)) => {
                self.prove(now, challenge);
                self.show_pass()?
            }
            (Phase::Proving(_), ToApp::Holding { takes_foresights }) => {
                self.link.repeats.holding = Some(takes_foresights)
            }
            (Phase::Proving(node), ToApp::Attached) => self.resume(now, node)?,
            // It ends the attachment that a later note had ended already.
            (Phase::Greeting, ToApp::Detached) if self.link.rivalry.is_outbidding() => {}
            (Phase::Greeting | Phase::Proving(_) | Phase::Attached(_), ToApp::Detached) => {
                self.handle_link_closed();
                self.link.phase = Phase::Resting(now + REATTACH_PAUSE);
            }
            (Phase::Attached(_), ToApp::Admitted { request }) => self.handle_admitted(now, request)?,
            (Phase::Attached(_), ToApp::Refused { request, refusal }) => {
                self.handle_refused(now, request, refusal)?
            }
            (Phase::Attached(_), ToApp::Saved { id: bundle, machines }) => {
                self.handle_saved(now, bundle)?;
                self.note_saved_call(now, bundle)?;
                let message = self.outbox.sealed_in(&bundle).and_then(|serial| self.outbox.get(serial));
                let id = message.map(|message| message.id).or_else(|| self.call_carried_by(bundle));
                self.events.staged.extend(id.map(|id| Event::Counted { id, machines }));
            }
            // An enrolment can wait until the resident is back.
            (Phase::Attached(_), ToApp::Desk { .. }) if self.is_abroad() => {
                self.handle_desk(now, self.desk_near_home(), Outlook::NoPath)?
            }
            (Phase::Attached(_), ToApp::Desk { to, outlook }) => self.handle_desk(now, to, outlook)?,
            (Phase::Attached(_), ToApp::Demoted(bundle)) => {
                self.demote_call(bundle);
                let message = self.outbox.unaccepted(&bundle).and_then(|serial| self.outbox.get(serial));
                self.events.staged.extend(message.map(|message| Event::Demoted { id: message.id }));
            }
            (Phase::Attached(_), ToApp::Postponed { id, cause }) => self.handle_postponed(id, cause),
            (Phase::Attached(_), ToApp::Leave(leave)) => self.link.leave = leave,
            (Phase::Attached(_), ToApp::Lacks(bundle)) => self.handle_lacks(now, bundle)?,
            (Phase::Attached(_), ToApp::Deposit(sealed)) => self.handle_deposit(now, &sealed)?,
            (Phase::Attached(_), ToApp::Departed { to, last }) => self.handle_departed(to, last),
            (Phase::Attached(_), ToApp::Pass(pass)) => self.keep_pass(pass)?,
            (Phase::Attached(_), ToApp::SealedStamp(sealed)) => self.handle_sealed_stamp(now, sealed)?,
            (Phase::Attached(_), ToApp::Resubmit) => self.resubmit_unsaved(now)?,
            (Phase::Attached(_), ToApp::Deliver(delivery)) => {
                self.handle_delivery(now, &delivery)?;
            }
            (Phase::Attached(_), ToApp::Calls(word)) => self.handle_to_desk(now, word)?,
            (Phase::Attached(_), ToApp::Failing) => self.events.push(Event::GatewayFailing),
            (Phase::Attached(_), ToApp::Outlook { to_home, outlook }) => {
                self.hear_outlook(now, to_home, outlook)
            }
            (Phase::Attached(_), ToApp::Way { to, outlook }) => self.handle_way(now, to, outlook)?,
            (Phase::Attached(_), ToApp::Bulletin(bulletin)) => self.handle_bulletin(now, bulletin),
            (Phase::Attached(_), ToApp::Displaced) => self.step_back(),
            (Phase::Proving(_) | Phase::Attached(_), ToApp::LaterNote(note)) => {
                self.handle_note(now, &note)?
            }
            (Phase::Proving(_) | Phase::Attached(_), ToApp::WordOfNote { at, stamp_ms }) => {
                self.handle_word_of_note(now, at, stamp_ms)?
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn hear_outlook(&mut self, now: Instant, to_home: NodeId, outlook: Outlook) {
        if (to_home, outlook) == (self.card().home, Outlook::Fast) {
            self.link.rivalry.settle_claim();
        }
        if (to_home, outlook) == (self.card().home, Outlook::NoPath) && self.is_abroad() {
            self.call_every_dispatcher(now);
        }
        self.events.push(Event::Outlook { to_home, outlook });
        self.link.outlook = Some((to_home, outlook));
    }

    /// Asks what the network can do now for mail to this home. Without a node, nothing comes of it.
    pub fn ask_outlook(&mut self, to_home: NodeId) {
        self.tell_node(ToNode::AskOutlook(to_home));
    }

    /// Whether a call or an emergency text waits for a node to save it.
    pub fn has_unsaved_emergency(&self) -> bool {
        self.calls.own.values().any(|call| call.state.is_none()) || self.outbox.has_unaccepted_emergency()
    }

    /// The node where the resident last attached, unless that is their home.
    pub(super) fn away_at(&self) -> Option<NodeId> {
        self.profile.note.as_ref().filter(|note| note.at != note.home).map(|note| note.at)
    }

    fn prove(&mut self, now: Instant, challenge: Challenge) {
        let (card, signed_home) = (self.card(), self.card_at(challenge.node).home);
        let last = self.away_at().unwrap_or(card.home);
        if challenge.node != last {
            self.leave_copies(last);
        }
        if let Some(stamp_ms) = self.stamp_for_new_note(now, challenge.node != last) {
            let note = Whereabouts::sign(&self.identity.signing, signed_home, challenge.node, stamp_ms);
            self.profile.note = Some(Box::new(self.signed_here(&note).unwrap_or(note)));
            self.profile.note_is_doubtful = false;
            let left = [self.link.rivalry.take_outbid_node(), Some(last)];
            self.profile.previous = left.into_iter().flatten().find(|&node| node != challenge.node);
            self.records.put_profile(&self.profile);
        }
        self.link.phase = Phase::Proving(challenge.node);
        self.packets.push(ToNode::Attach(Box::new(Attach {
            key: card.key,
            home: card.home,
            proof: challenge.prove(&self.identity.signing, signed_home),
            note: self.profile.note.as_deref().copied(),
            previous: self.profile.previous,
            has_moved: challenge.node != last,
        })));
    }

    /// The node may have lost its disk, or be another one, so it is told everything again.
    fn resume(&mut self, now: Instant, node: NodeId) -> Result<(), Error> {
        self.link.phase = Phase::Attached(now);
        self.events.push(Event::Attached { node });
        self.offer_alerts(now);
        self.repeat_releases(node)?;
        let unexpired = self.outbox.unexpired(now);
        let accepted = unexpired.iter().filter(|(_, message)| message.is_accepted);
        self.link.repeated = accepted.filter_map(|(_, message)| Some(message.sealed?.bundle)).collect();
        self.repeat_all(now, &unexpired)?;
        self.resubmit_controls();
        for (to, _) in self.asking.clone() {
            self.tell_node(ToNode::AskWay(to));
        }
        self.deposit_roster(now)?;
        self.traces.note_attachment();
        self.note_kept_groups()?;
        self.resume_calls(now)
    }

    /// The node had no room for some envelopes, and has now.
    fn resubmit_unsaved(&mut self, now: Instant) -> Result<(), Error> {
        self.traces.owe_all();
        for (serial, message) in self.outbox.unexpired(now) {
            if message
                .sealed
                .is_some_and(|sealed| !message.is_accepted || self.link.repeated.contains(&sealed.bundle))
            {
                self.repeat(now, serial, &message)?;
            }
        }
        self.resubmit_controls();
        self.resubmit_unsaved_calls(now)
    }

    fn resubmit_controls(&mut self) {
        for (_, envelope, seen_at) in self.link.unsaved.clone() {
            self.submit_control(envelope, seen_at, Duration::ZERO);
        }
    }

    fn handle_postponed(&mut self, bundle: BundleId, cause: Obstacle) {
        self.link.repeats.handle_answer(bundle);
        if self.link.postponed.get(&bundle) != Some(&cause) && self.tell_of_obstacle(bundle, Some(cause)) {
            self.link.postponed.insert(bundle, cause);
        }
    }

    /// False if that is no message of ours that waits to be saved.
    fn tell_of_obstacle(&mut self, bundle: BundleId, cause: Option<Obstacle>) -> bool {
        let message = self.outbox.unaccepted(&bundle).and_then(|serial| self.outbox.get(serial));
        let id = message
            .filter(|message| !message.is_expired)
            .map(|message| message.id)
            .or_else(|| self.unsaved_call(bundle));
        self.events.staged.extend(id.map(|id| Event::Postponed { id, cause }));
        id.is_some()
    }

    fn handle_saved(&mut self, now: Instant, bundle: BundleId) -> Result<(), Error> {
        self.link.repeated.remove(&bundle);
        self.link.repeats.handle_answer(bundle);
        self.link.postponed.remove(&bundle);
        if let Some(serial) = self.outbox.unaccepted(&bundle) {
            return self.accept(now, serial);
        }
        self.forget_control(bundle);
        Ok(())
    }

    /// Whatever is dropped here for want of a node, `resume` makes up for.
    pub(super) fn tell_node(&mut self, packet: ToNode) {
        if self.link.is_attached() && !(self.is_abroad() && packet.stays_at_home()) {
            self.packets.push(packet);
        }
    }

    /// Sends a receipt or a handshake.
    pub(super) fn post(&mut self, envelope: Envelope, seen_at: Option<NodeId>) -> BundleId {
        self.post_aged(envelope, seen_at, Duration::ZERO)
    }

    pub(super) fn post_aged(
        &mut self,
        envelope: Envelope,
        seen_at: Option<NodeId>,
        age: Duration,
    ) -> BundleId {
        let bundle = envelope.id();
        if self.link.unsaved.len() == MOST_UNSAVED {
            self.link.unsaved.pop_front();
        }
        self.link.unsaved.push_back((bundle, envelope.clone(), seen_at));
        self.submit_control(envelope, seen_at, age);
        bundle
    }

    /// Takes back a receipt or a handshake that a later one has made useless.
    pub(super) fn recall(&mut self, bundle: BundleId) {
        self.forget_control(bundle);
        self.tell_node(ToNode::Release(bundle));
    }

    fn forget_control(&mut self, bundle: BundleId) {
        self.link.unsaved.retain(|(id, ..)| *id != bundle);
        if self.link.unsaved.is_empty() {
            self.link.unsaved = VecDeque::new();
        }
    }

    fn submit_control(&mut self, envelope: Envelope, seen_at: Option<NodeId>, age: Duration) {
        self.tell_node(ToNode::Submit(Submit {
            request: None,
            envelope,
            age,
            again: false,
            seen_at,
            train: None,
            reader: None,
        }));
    }
}
