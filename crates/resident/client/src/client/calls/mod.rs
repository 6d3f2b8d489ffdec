//! Calls: emergencies that any dispatcher can open, with no conversation and no state about the caller.
//!
//! A resident's side is in `caller`, `sealing`, `progress`, `replies` and `overdue`, and what goes ahead of a call in `enrolment`.
//! A dispatcher opens each *word* of a call in `desk`, with one of her `secrets`, and joins it to her `table`. That is kept the
//! same as her gateway's in `syncing` and `kin`, and `showing`, `names` and `thread` turn it into events. She works a call in `marking`, `deeds` and `replying`, and
//! `letters` carry that to the caller. `recalling` gives a restored caller her calls back, and `abroad` is for a dispatcher in another county.

mod abroad;
mod caller;
mod deeds;
mod desk;
#[cfg(test)]
mod earlier_desk;
mod earlier_replies;
mod enrolment;
mod kin;
mod leavers;
mod letters;
mod marking;
mod names;
mod naming;
mod overdue;
mod progress;
mod recalling;
mod remarks;
mod replies;
mod replying;
mod retelling;
mod sealing;
mod secrets;
mod showing;
mod syncing;
mod table;
mod thread;
mod upgrading;

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::app::{Delivery, Outlook, ToNode};
use harbor_bundle::{BundleId, Call, Instant, Mailbox};
use harbor_calls::letter::{FromHome, PlanStep};
use harbor_region::{Desk, Node, NodeId, Plan};

use super::Client;
use super::receive::Stop;
use crate::seal::TAG_BYTES;
use crate::wire::CallHeader;
use crate::{CallEvent, Discard, Error, Event, Storage};
pub use enrolment::enrol;

/// What each key that is derived for calls seals.
const CALL: &[u8] = b"call";
const TO_CALLER: &[u8] = b"to caller";
const ENROLMENT: &[u8] = b"enrolment";
const NAME: &[u8] = b"name";

/// A delivery about calls, with its header parsed. Nothing in it is known to be authentic.
#[derive(Clone, Copy)]
struct Arrived<'a> {
    now: Instant,
    delivery: &'a Delivery,
    header: &'a [u8],
    tag: &'a [u8; TAG_BYTES],
    /// The tag and the ciphertext.
    sealed: &'a [u8],
}

impl<'a> Arrived<'a> {
    fn new(now: Instant, delivery: &'a Delivery, whole: &'a [u8], sealed: &'a [u8]) -> Result<Self, Discard> {
        let tag = sealed
            .first_chunk()
            .filter(|_| delivery.envelope.is_within_limits())
            .ok_or(Discard::Malformed)?;
        Ok(Self { now, delivery, header: &whole[..whole.len() - sealed.len()], tag, sealed })
    }
}

fn earlier_by(time: Instant, span: Duration) -> Instant {
    Instant::ZERO + (time - Instant::ZERO).saturating_sub(span)
}

/// A walk-up phone may have yet to fetch the text model.
fn await_model(packed: &[u8]) -> Result<(), Stop> {
    if harbor_text::awaits_model(packed) { Err(Stop::NoModel) } else { Ok(()) }
}

impl<S: Storage> Client<S> {
    /// Call after opening, and with each new plan. Its signature must have been checked.
    pub fn set_plan(&mut self, now: Instant, plan: Arc<Plan>) -> Result<(), Error> {
        // Letters, calls and enrolments can overtake the plan that opens them.
        let has_new_desks = self.is_dispatcher() && plan.region.desks != self.desks();
        if self.take_up_secrets(&plan, Vec::new())? || has_new_desks {
            self.tell_node(ToNode::Reconsider);
        }
        self.set_alerters(now, Arc::clone(&plan));
        self.note_leavers(now, &plan)?;
        let former_key = self.call_key();
        let former = self.plan.replace(plan).map(|plan| plan.serial);
        self.keep_former_secrets(now, former_key)?;
        self.review_enrolment(now)?;
        self.review_pursuits(now);
        self.ask_desk_for_calls();
        self.welcome_dispatchers(now)?;
        self.upgrade_desk(now)?;
        self.refuse_replies_if_unlisted()?;
        self.follow_plan_abroad(now, former)?;
        self.review_table(now)
    }

    /// Keeps back the replies that were waiting when a backup was made, and the calls that no person had.
    pub(super) fn withhold_about_calls(&mut self) -> Result<(), Error> {
        self.withhold_shown_calls();
        self.withhold_replies()
    }

    /// Makes up for whatever another copy of this app may have said or heard of calls.
    pub(super) fn start_calls_afresh(&mut self, now: Instant) -> Result<(), Error> {
        self.doubt_enrolment(now)
    }

    /// False if the plan lists no desk, or was signed before there were calls.
    pub fn can_call(&self) -> bool {
        self.call_key().is_some()
    }

    pub fn is_dispatcher(&self) -> bool {
        !self.calls.roles.is_empty()
    }

    fn call_key(&self) -> Option<[u8; 32]> {
        self.plan.as_ref()?.call_key()
    }

    fn desks(&self) -> &[Desk] {
        self.plan.as_ref().map_or(&[], |plan| &plan.region.desks)
    }

    fn node(&self, node: NodeId) -> Option<&Node> {
        self.plan.as_ref()?.region.nodes.get(node.index())
    }

    /// How much of the steady time only wall clocks bear out.
    fn guessed_time(&self) -> Duration {
        self.clock.as_ref().map_or(Duration::ZERO, |clock| clock.now() - self.readings(clock.now()).counted)
    }

    fn tell(&mut self, event: CallEvent) {
        self.events.push(Event::Call(event));
    }

    /// `None` if the delivery is not about calls.
    pub(super) fn receive_about_calls(
        &mut self,
        now: Instant,
        delivery: &Delivery,
    ) -> Option<Result<(), Stop>> {
        if let Some(call) = Call::of(&delivery.envelope) {
            return Some(self.receive_call(now, delivery, &call));
        }
        if delivery.envelope.sealed.starts_with(&PlanStep::FORM) {
            return Some(self.receive_plan_step(&delivery.envelope.sealed));
        }
        if delivery.envelope.sealed.starts_with(&FromHome::FORM) {
            return Some(self.receive_from_home(now, &delivery.envelope.sealed));
        }
        let (whole, mut rest) = (&delivery.envelope.sealed[..], &delivery.envelope.sealed[..]);
        let header = CallHeader::take_letter(&mut rest)?;
        let arrived = Arrived::new(now, delivery, whole, rest).map_err(Stop::from);
        Some(match header {
            CallHeader::Acknowledgement(proof) => self.receive_acknowledgement(now, proof),
            CallHeader::ToCaller => arrived.and_then(|arrived| self.receive_from_desk(arrived)),
            CallHeader::ToDispatcher(_) => arrived.and_then(|arrived| self.receive_from_dispatcher(arrived)),
            CallHeader::Enrolment(public) => {
                arrived.and_then(|arrived| self.receive_enrolment(arrived, public))
            }
            CallHeader::Enrolled => arrived.and_then(|arrived| self.receive_enrolled(arrived)),
            CallHeader::Shared => arrived.and_then(|arrived| self.receive_shared_call(arrived)),
            CallHeader::Ticketed(_) | CallHeader::Keyed(_) => Err(Discard::Malformed.into()),
        })
    }

    /// The node has said where a call should go, if its plan has a desk.
    pub(super) fn handle_desk(
        &mut self,
        now: Instant,
        desk: Option<Mailbox>,
        outlook: Outlook,
    ) -> Result<(), Error> {
        if let Some(desk) = desk.or_else(|| self.desks().first().map(Mailbox::of)) {
            self.seal_calls(now, desk)?;
        }
        self.release_replies(now)?;
        self.enrol_if_cheap(now, outlook)
    }

    pub(super) fn resume_calls(&mut self, now: Instant) -> Result<(), Error> {
        self.calls.must_leave_untaken = !self.calls.own.is_empty();
        self.hold_replies()?;
        self.resume_syncing(now)?;
        self.resubmit_calls(now);
        self.resubmit_letters(now, self.calls.letters.iter().map(|&(_, row)| row).collect())?;
        self.ask_after_old_calls(now)?;
        self.review_enrolment(now)
    }

    pub(super) fn resubmit_unsaved_calls(&mut self, now: Instant) -> Result<(), Error> {
        self.resubmit_calls(now);
        self.resubmit_letters(now, self.calls.unsaved_letters.values().copied().collect())
    }

    pub(super) fn note_saved_call(&mut self, now: Instant, bundle: BundleId) -> Result<(), Error> {
        self.save_call(now, bundle);
        self.save_letter(now, bundle)
    }

    pub(super) fn drive_calls(&mut self, now: Instant) -> Result<(), Error> {
        self.load_expiries_of_calls(now)?;
        self.wake_calls(now)?;
        self.label_calls(now)?;
        self.wake_enrolment(now);
        if self.plan.is_some() {
            self.pursue_calls(now);
            self.leave_untaken();
            self.expire_letters(now)?;
        }
        self.drive_syncing(now)
    }

    pub(super) fn calls_deadline(&self) -> Option<Instant> {
        let letter = self
            .calls
            .letters
            .first()
            .filter(|_| self.plan.is_some())
            .map(|&(expiry, _)| expiry + self.guessed_time());
        let others = [letter, self.calls.sync.deadline(), self.calls.enrol_at, self.calls.next_label]
            .into_iter()
            .flatten();
        let askings =
            self.calls.own.values().filter_map(|call| call.pursuit.ask_at).filter(|_| self.plan.is_some());
        let now = || self.readings(self.clock.as_ref().map_or(Instant::ZERO, |clock| clock.now()));
        let own = self.calls.own.values().filter_map(|call| caller::deadline(call, &now()));
        own.chain(askings).chain(others).min()
    }
}
