//! Calls that a staffed desk is too busy to take. They go to a desk that has room, and the first desk goes on showing them.
//!
//! The busy desk's gateway asks the others once, and each answers when its own desk has room. So a county whose desks are all
//! busy spends almost no air on this, and no call moves from one queue to the end of another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_calls::{Call, Mark, Name, Staffing, Stop};
use harbor_region::NodeId;
use harbor_store::Disk;

use super::Desks;
use super::moving::{find_ways, is_untried};
use super::peers::{self, Note, Way};
use crate::context::Context;

/// A staffed desk has a call to itself for this long.
const PATIENCE: Duration = Duration::from_secs(120);
/// A desk has room while fewer calls than this wait for it: one in hand, and the next few.
const ROOM: usize = 4;
/// An idle dispatcher has no reason to touch her page. So a desk counts as staffed for this long after a touch, and one
/// whose app merely runs offers room once a question has stood for as long.
const IDLE_TIME: Duration = Duration::from_secs(900);
/// Between questions to one gateway, which forgets them when it restarts. Radios have the longer gap.
const QUESTION_GAPS: [Duration; 2] = [Duration::from_secs(300), Duration::from_secs(1200)];
/// By radio the gap grows to half of the newest call's wait, up to this. Each question goes before all texts.
const LONGEST_GAP: Duration = Duration::from_secs(2 * 3600);
/// A question stands for as long as its gateway has been asking, within these limits.
const QUESTION_LIVES: [Duration; 2] = [Duration::from_secs(3600), Duration::from_secs(6 * 3600)];
/// Time for the calls that were offered room to come, before it is offered to another gateway.
const OFFER_TIME: Duration = Duration::from_secs(30);
const LOOK_GAP: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Room {
    /// When each gateway was last asked.
    asked: BTreeMap<NodeId, Instant>,
    next_questions: Instant,
    /// The gateways that wait for room here, with the times of their first and latest questions.
    askers: BTreeMap<NodeId, (Instant, Instant)>,
    next_offer: Instant,
}

impl Room {
    pub fn deadline(&self) -> Option<Instant> {
        (!self.askers.is_empty()).then_some(self.next_offer)
    }

    pub fn hear_question(&mut self, now: Instant, from: NodeId) {
        self.askers.entry(from).or_insert((now, now)).1 = now;
    }
}

impl Desks {
    /// The calls that this gateway keeps and that nobody has taken, each with when its desk's time ends. The oldest is first.
    fn untaken_calls<D>(&self, cx: &Context<D>) -> Vec<(Instant, Name)> {
        let plan = cx.routes.graph().plan();
        let mut calls = Vec::from_iter(self.table.needy().into_iter().filter_map(|name| {
            let entry = self.table.exactly(name)?;
            let (_, since) = entry.need.filter(|(keeper, _)| keeper.gateway == cx.me)?;
            let has_holder = entry.call().words.values().any(|word| word.mark(plan) == Mark::Taken);
            (!has_holder).then_some(((since + PATIENCE).max(entry.rests_until), name))
        }));
        calls.sort();
        calls
    }

    /// Returns when to look again.
    pub(super) fn ask_for_room<D: Disk>(&mut self, cx: &mut Context<D>) -> Option<Instant> {
        if cx.now < self.room.next_questions {
            return Some(self.room.next_questions);
        }
        let calls = self.untaken_calls(cx);
        let &(soonest, _) = calls.first()?;
        if cx.now < soonest {
            return Some(soonest);
        }
        let graph = cx.routes.graph().clone();
        let left = calls.iter().take_while(|&&(due, _)| due <= cx.now);
        let waited = left.clone().last().map_or(Duration::ZERO, |&(due, _)| cx.now - due);
        let gaps = [QUESTION_GAPS[0], (waited / 2).clamp(QUESTION_GAPS[1], LONGEST_GAP)];
        let left = Vec::from_iter(left.filter_map(|&(_, name)| Some(self.table.exactly(name)?.call())));
        for way @ (Stop { gateway, .. }, _) in find_ways(cx, &self.peers) {
            let gap = gaps[usize::from(Way::to(cx, gateway) != Way::Link)];
            if self.room.asked.get(&gateway).is_none_or(|&last| last + gap <= cx.now)
                && left.iter().any(|call| is_untried(graph.plan(), &self.places, call, way))
            {
                let way = Way::to(cx, gateway);
                self.room.asked.insert(gateway, cx.now);
                match gateway == cx.me {
                    true => self.room.hear_question(cx.now, gateway),
                    false => _ = peers::send(cx, gateway, way, &Note::Busy),
                }
            }
        }
        self.room.next_questions = cx.now + LOOK_GAP;
        Some(self.room.next_questions)
    }

    /// Answers the gateway that has waited longest, if a desk here has room.
    pub(super) fn offer_room<D: Disk>(&mut self, cx: &mut Context<D>) {
        if self.room.deadline().is_none_or(|at| cx.now < at) {
            return;
        }
        self.room.next_offer = cx.now + LOOK_GAP;
        self.room.askers.retain(|_, &mut (first, latest)| {
            cx.now - latest < (latest - first).clamp(QUESTION_LIVES[0], QUESTION_LIVES[1])
        });
        let Some((&asker, &(since, _))) = self.room.askers.iter().min_by_key(|&(_, times)| times) else {
            return;
        };
        let desks = BTreeSet::from_iter(cx.routes.graph().plan().region.desks.iter().map(|desk| desk.home));
        let offer = desks.into_iter().find_map(|desk| {
            let Staffing::Running { attended } = self.staff.staffing(cx, &Call::default(), desk) else {
                return None;
            };
            let is_staffed = !attended.is_zero() && cx.now < Instant::ZERO + attended + IDLE_TIME;
            let room = ROOM.saturating_sub(self.count_waiting_for(desk));
            (room > 0 && (is_staffed || cx.now - since >= IDLE_TIME)).then_some((desk, room as u8))
        });
        if let Some((desk, calls)) = offer {
            self.room.askers.remove(&asker);
            self.room.next_offer = cx.now + OFFER_TIME;
            let way = Way::to(cx, asker);
            match asker == cx.me {
                true => self.take_room(cx, Stop { desk, gateway: asker }, calls),
                false => _ = peers::send(cx, asker, way, &Note::Room { desk, calls }),
            }
        }
    }

    fn count_waiting_for(&self, desk: NodeId) -> usize {
        let needy = self.table.needy().into_iter().filter_map(|name| self.table.exactly(name));
        let is_its =
            |call: &&Call| call.shown_at.contains(&desk) || call.keeper().is_some_and(|it| it.desk == desk);
        needy.map(|entry| entry.call()).filter(is_its).take(ROOM).count()
    }

    /// Moves the oldest calls that have not been to this stop, if it was asked.
    pub(super) fn take_room<D>(&mut self, cx: &mut Context<D>, stop: Stop, calls: u8) {
        if self.room.asked.remove(&stop.gateway).is_none() {
            return;
        }
        let graph = cx.routes.graph().clone();
        let suits = |&(due, name): &(Instant, Name)| {
            let mut staff = graph.plan().region.desks.iter().filter(|desk| desk.home == stop.desk);
            due <= cx.now
                && self.table.exactly(name).is_some_and(|entry| {
                    staff.any(|desk| is_untried(graph.plan(), &self.places, entry.call(), (stop, desk.key)))
                })
        };
        let chosen = self.untaken_calls(cx).into_iter().filter(suits).take(ROOM.min(calls.into()));
        for (_, name) in Vec::from_iter(chosen) {
            self.table.edit(cx, name, |replica| replica.move_to(stop));
            cx.tally.count("calls_moved");
        }
    }
}
