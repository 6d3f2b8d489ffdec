//! The untaken calls of the callers who attach here, in case their desk's gateway is lost together with its mirror.
//!
//! This node *asks after* such a call: it sends the words to that gateway, or to its heir once there is no way to it. One
//! that knows the call does nothing. Any other sends the words to the desk as first copies. A caller's word is not
//! checked, so nothing of hers goes into a table. Her app lists her calls on each attachment, so none of this is on disk.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::{MOST_UNTAKEN, Untaken};
use harbor_bundle::{Bundle, Call, Envelope, Instant, Kind, Lifetime, Mailbox, Standing};
use harbor_region::NodeId;
use harbor_store::Disk;

use super::Desks;
use super::moving::DARK_TIME;
use super::peers::{self, Note, Way};
use crate::apps::Apps;
use crate::apps::calls::has_left_island;
use crate::context::Context;
use crate::custody::Sender;
use crate::whereabouts::addressing;

const LOOK_GAP: Duration = Duration::from_secs(20);
/// About 4 MiB of memory at the most, and as a rule a tenth of that.
const MOST_CALLERS: usize = 1024;
/// Of all one caller's words. Any further ones rest on the desks' gateways alone.
const MOST_BYTES: usize = 4096;

#[derive(Default)]
pub struct Callers {
    held: BTreeMap<(Mailbox, Sender), Vec<Kept>>,
    next_look: Instant,
}

struct Kept {
    call: Untaken,
    since: Instant,
    next_question: Instant,
    /// While there is no way to its desk's home.
    dark_since: Option<Instant>,
    /// A word for its caller has passed since it was listed. Only its times are still of use.
    is_answered: bool,
}

impl Callers {
    pub fn deadline(&self) -> Option<Instant> {
        (!self.held.is_empty()).then_some(self.next_look)
    }
}

fn is_sound(sealed: &[u8]) -> bool {
    Call::is_call(Kind::Emergency, sealed) && sealed.len() <= Kind::Emergency.largest_sealed_bytes()
}

fn is_dark<D>(cx: &mut Context<D>, node: NodeId) -> bool {
    !cx.routes.has_route(cx.now, node) || has_left_island(cx, node)
}

impl Apps {
    /// These replace what the caller had left. A call that is listed as before keeps its times: each question may draw an
    /// answer, and each answer a new list, so the questions would otherwise never grow rarer.
    pub(in crate::apps) fn hear_caller<D>(
        &mut self,
        cx: &mut Context<D>,
        caller: Sender,
        calls: Vec<Untaken>,
    ) {
        let Some(home) = cx.directory.get(caller).map(|known| known.home) else { return };
        let (held, mut bytes) = (&mut self.desks.callers.held, 0);
        let before = held.remove(&(caller.mailbox(home), caller)).unwrap_or_default();
        let kept = |call: Untaken| {
            let words = call.words.iter().filter(|(_, sealed)| {
                bytes += sealed.len() + size_of::<(harbor_calls::Name, Bytes)>();
                is_sound(sealed) && bytes <= MOST_BYTES
            });
            // Copies, as the packet may be a slice of a large buffer.
            let words = words.map(|(name, sealed)| (*name, Bytes::copy_from_slice(sealed))).collect();
            let call = Untaken { words, ..call };
            match before.iter().find(|kept| kept.call == call) {
                Some(kept) => Kept { call, is_answered: false, ..*kept },
                None => Kept {
                    call,
                    since: cx.now,
                    next_question: cx.now + DARK_TIME,
                    dark_since: None,
                    is_answered: false,
                },
            }
        };
        let is_planned =
            |call: &Untaken| call.desk.home.index() < cx.routes.graph().plan().region.nodes.len();
        let calls = Vec::from_iter(calls.into_iter().filter(is_planned).take(MOST_UNTAKEN).map(kept));
        if held.len() >= MOST_CALLERS {
            held.retain(|_, calls| calls.iter().any(|kept| !kept.is_answered));
        }
        if held.len() >= MOST_CALLERS {
            cx.tally.drop("too_many_untaken_calls");
        } else if !calls.is_empty() {
            held.insert((caller.mailbox(home), caller), calls);
        }
    }

    pub(super) fn review_callers<D: Disk>(&mut self, cx: &mut Context<D>) {
        let callers = &mut self.desks.callers;
        // A mark or a reply shows that a person has had it. An app that reads one says again what is left.
        for key in std::mem::take(&mut cx.custody.watched.words) {
            let Some(to) = cx.custody.index.get(key).map(|entry| entry.to) else { continue };
            let held = callers.held.range_mut((to, Sender([0; 8]))..=(to, Sender([u8::MAX; 8])));
            held.flat_map(|(_, calls)| calls).for_each(|kept| kept.is_answered = true);
        }
        if callers.deadline().is_none_or(|at| cx.now < at) {
            return;
        }
        callers.next_look = cx.now + LOOK_GAP;
        for ((mailbox, caller), mut calls) in std::mem::take(&mut callers.held) {
            // The marks of one who has moved no longer pass here.
            let is_here = cx.directory.claimants(mailbox).any(|it| it.id == caller && it.at == cx.me);
            calls.retain(|kept| is_here && cx.now - kept.since < Lifetime::DEFAULT.duration());
            calls
                .iter_mut()
                .filter(|kept| !kept.is_answered)
                .for_each(|kept| self.ask_after(cx, caller, kept));
            self.desks.callers.held.extend((!calls.is_empty()).then_some(((mailbox, caller), calls)));
        }
    }

    /// It asks at doubling ages whatever it knows, as a gateway may be back with an empty disk, and radios find a loss only
    /// by sending. By radio it leaves that to an app that is running, unless the gateway is known to be dark. All of it
    /// counts against the caller's own allowance.
    fn ask_after<D: Disk>(&mut self, cx: &mut Context<D>, caller: Sender, kept: &mut Kept) {
        let (desk, graph) = (kept.call.desk, cx.routes.graph().clone());
        if !is_dark(cx, desk.home) {
            kept.dark_since = None;
        } else if kept.dark_since.is_none() {
            (kept.dark_since, kept.next_question) = (Some(cx.now), cx.now + DARK_TIME);
        }
        if cx.now < kept.next_question {
            return;
        }
        let Some(node) = graph.plan().first_heir(desk.home, |node| !is_dark(cx, node)) else { return };
        let way = Way::to(cx, node);
        let least_gap = way.pace(cx, node).first_wait * 4;
        let is_attached = cx.directory.get(caller).is_some_and(|known| known.app.is_some());
        if way != Way::Link && kept.dark_since.is_none() && (is_attached || cx.now - kept.since < least_gap) {
            return;
        }
        let mut ledger = self.ledger(cx, caller, desk, node);
        let mut charge =
            |(_, sealed): &(_, Bytes)| ledger.charge_again(Kind::Emergency, sealed.len() as u64).0;
        let words =
            Vec::from_iter(kept.call.words.iter().take_while(|it| charge(it) == Standing::Repair).cloned());
        if !words.is_empty() {
            self.shares.commit(&ledger);
            kept.next_question = cx.now + (cx.now - kept.since).max(least_gap);
            let call = Untaken { words, ..kept.call };
            match node == cx.me {
                true => self.desks.answer_for(cx, call),
                false => _ = peers::send(cx, node, way, &Note::AskAfter(call)),
            }
        }
    }
}

impl Desks {
    pub(super) fn answer_for<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        Untaken { desk: to, words, .. }: Untaken,
    ) {
        if to.home.index() >= cx.routes.graph().plan().region.nodes.len() {
            return cx.tally.drop("malformed_note");
        }
        for (_, sealed) in
            words.into_iter().filter(|(name, it)| self.table.get(*name).is_none() && is_sound(it))
        {
            let envelope = Envelope { to, kind: Kind::Emergency, lifetime: Lifetime::DEFAULT, sealed };
            let route = addressing::address_new(cx, to, None).route();
            if cx.custody.take_in(cx.now, Bundle { envelope, route, age: DARK_TIME }, || true).is_some() {
                cx.tally.count("untaken_calls_sent");
            }
        }
    }
}
