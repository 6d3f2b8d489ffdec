//! Files that have waited here, and that the next node may have already, as when a ward is back with its disk whole.
//!
//! That node is asked first. If it has the file, it takes the question for the file's arrival, and its answer ends a usual
//! handover. It answers once its own mirror has a copy, so that the file is never on one disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use harbor_bundle::{Bundle, BundleId, Instant, Route};
use harbor_carrier::Ticket;
use harbor_region::NodeId;
use harbor_routing::Step;
use harbor_store::{Disk, Key, Mark};
use serde::{Deserialize, Serialize};

use super::ties::Run;
use crate::context::Context;
use crate::custody::{Entry, Place, Rank, Reason, Role, Tag, is_file};
use crate::post::{self, Topic};

/// Each question has both nodes read a whole file.
const MOST_UNANSWERED: usize = 2;
/// An answer that was promised is asked for again after this.
const PROMISE: Duration = Duration::from_secs(300);
const MOST_PROMISES: usize = 4096;

#[derive(Serialize, Deserialize)]
enum Letter {
    /// The number is drawn, so only the nodes on the letter's way can answer.
    Question {
        number: u64,
        id: BundleId,
        route: Route,
    },
    Answer {
        number: u64,
        answer: Answer,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Answer {
    Lacks,
    /// It has the file, and will say when that is safe.
    Has,
    Kept,
}

#[derive(Default)]
pub struct Duplicates {
    /// Those that have come to rest in this turn.
    fresh: Vec<(Tag, NodeId)>,
    waiting: VecDeque<Handover>,
    asked: BTreeMap<u64, Question>,
    /// A node is asked about a file once while it stays in reach.
    lacked: BTreeSet<(Tag, NodeId)>,
    promises: Vec<Promise>,
    /// The router's, when reach was last reviewed.
    epoch: u64,
    next_tidy: Instant,
}

#[derive(Clone, Copy)]
struct Handover {
    tag: Tag,
    to: NodeId,
    ticket: Ticket,
}

struct Question {
    handover: Handover,
    /// The run of the other node in which it promised an answer.
    promised_in: Option<Run>,
    until: Instant,
}

struct Promise {
    to: NodeId,
    number: u64,
    tag: Tag,
    mark: Mark,
    until: Instant,
}

/// For a bundle that is about to join the queue for this step. True if it must rest instead, as a question goes first.
pub fn asks_first<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry, step: Step) -> bool {
    if entry.role != Role::Transit
        || !cx.custody.is_exposed(key)
        || !is_file(cx.custody.sealed_bytes(key, entry).into())
        || entry.course.target.is_abroad()
    {
        return false;
    }
    let nodes = [entry.course.target, cx.routes.graph().contact(step.hop).peer];
    let node =
        nodes.into_iter().find(|&it| !cx.routes.graph().is_guest(it) && cx.routes.own_way(it).is_some());
    let question =
        node.map(|node| (Tag::of(key, entry), node)).filter(|it| !cx.duplicates.lacked.contains(it));
    cx.duplicates.fresh.extend(question);
    question.is_some()
}

/// `needs_copy` says whether the asker's bundle must go on standing for an exposed record's copy.
pub fn drive<D: Disk>(cx: &mut Context<D>, needs_copy: impl Fn(Tag, Rank) -> bool) {
    let mut duplicates = std::mem::take(cx.duplicates);
    duplicates.keep_promises(cx, needs_copy);
    for (from, letter) in post::take(cx, Topic::Files) {
        match letter {
            Letter::Question { number, id, route } => duplicates.answer(cx, from, number, id, route),
            Letter::Answer { number, answer } => duplicates.hear(cx, from, number, answer),
        }
    }
    duplicates.review(cx);
    duplicates.ask(cx);
    *cx.duplicates = duplicates;
}

impl Duplicates {
    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.waiting.iter().chain(self.asked.values().map(|it| &it.handover)).map(|it| it.ticket)
    }

    pub fn is_idle(&self) -> bool {
        self.fresh.is_empty() && self.waiting.is_empty() && self.asked.is_empty() && self.promises.is_empty()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.asked.values().map(|question| question.until).min()
    }

    fn ask<D: Disk>(&mut self, cx: &mut Context<D>) {
        for (tag, to) in self.fresh.drain(..) {
            if cx.custody.exposed(tag).is_some_and(|entry| matches!(entry.place, Place::Parked(_))) {
                self.waiting.push_back(Handover { tag, to, ticket: cx.custody.hand_out(tag.key()) });
            }
        }
        while !self.waiting.is_empty()
            && self.asked.values().filter(|it| it.promised_in.is_none()).count() < MOST_UNANSWERED
            && let Some(handover) = self.waiting.pop_front()
        {
            let key = cx.custody.redeem(handover.ticket).filter(|_| cx.routes.reaches(handover.to));
            let Some(Bundle { envelope, route, .. }) =
                key.and_then(|(key, _)| cx.custody.bundle(cx.now, key))
            else {
                self.send_whole(cx, handover);
                continue;
            };
            let (number, until) = (cx.ties.draw(), cx.now + 2 * post::pace(cx, handover.to).first_wait);
            post::send(cx, handover.to, Topic::Files, &Letter::Question { number, id: envelope.id(), route });
            self.asked.insert(number, Question { handover, promised_in: None, until });
        }
    }

    fn hear<D: Disk>(&mut self, cx: &mut Context<D>, from: NodeId, number: u64, answer: Answer) {
        let Some(question) = self.asked.get_mut(&number).filter(|it| it.handover.to == from) else { return };
        let handover = question.handover;
        match (answer, cx.custody.redeem(handover.ticket)) {
            (Answer::Has, _) => {
                return (question.promised_in, question.until) = (cx.ties.run_of(from), cx.now + PROMISE);
            }
            (Answer::Kept, Some((key, entry))) => {
                cx.tally.count("forwarded_by_name");
                cx.custody.let_go(cx.now, key, &entry, Reason::Handed);
            }
            _ => self.send_whole(cx, handover),
        }
        self.asked.remove(&number);
    }

    fn review<D: Disk>(&mut self, cx: &mut Context<D>) {
        let is_over = |_: &u64, it: &mut Question| {
            it.until <= cx.now
                || !cx.routes.reaches(it.handover.to)
                || it.promised_in.is_some_and(|run| Some(run) != cx.ties.run_of(it.handover.to))
        };
        for (_, Question { handover, promised_in, .. }) in Vec::from_iter(self.asked.extract_if(.., is_over))
        {
            self.send_whole(cx, handover);
            if promised_in.is_some() {
                self.lacked.remove(&(handover.tag, handover.to));
            } else {
                // It may run a release that knows no such question.
                let unasked: VecDeque<_>;
                (unasked, self.waiting) = self.waiting.iter().partition(|it| it.to == handover.to);
                unasked.into_iter().for_each(|it| self.send_whole(cx, it));
            }
        }
        if std::mem::replace(&mut self.epoch, cx.routes.epoch()) != self.epoch || self.next_tidy <= cx.now {
            self.next_tidy = cx.now + PROMISE;
            self.lacked.retain(|&(tag, node)| cx.routes.reaches(node) && cx.custody.exposed(tag).is_some());
        }
    }

    fn send_whole<D: Disk>(&mut self, cx: &mut Context<D>, Handover { tag, to, ticket }: Handover) {
        if cx.custody.redeem(ticket).is_some() {
            self.lacked.insert((tag, to));
            cx.custody.requeue(tag.key());
        }
    }

    fn answer<D: Disk>(&mut self, cx: &mut Context<D>, to: NodeId, number: u64, id: BundleId, route: Route) {
        let can_promise = self.promises.len() < MOST_PROMISES && !cx.custody.store_stats().failing;
        let held = can_promise.then(|| cx.custody.find(id, |it| it.course.target == route.target)).flatten();
        let key = held
            .and_then(|(_, record)| cx.custody.take_in(cx.now, Bundle { route, ..record.bundle }, || false));
        let tag = key.and_then(|key| Some(Tag::of(key, &cx.custody.index.get(key)?)));
        let (mark, until) = (cx.custody.store_mut().mark(), cx.now + PROMISE);
        self.promises.extend(tag.map(|tag| Promise { to, number, tag, mark, until }));
        let answer = if tag.is_some() { Answer::Has } else { Answer::Lacks };
        post::send(cx, to, Topic::Files, &Letter::Answer { number, answer });
    }

    fn keep_promises<D: Disk>(&mut self, cx: &mut Context<D>, needs_copy: impl Fn(Tag, Rank) -> bool) {
        let durable = cx.custody.store_mut().durable();
        self.promises.retain(|&Promise { to, number, tag, mark, until }| {
            let is_safe = mark <= durable
                && !(cx.custody.exposed(tag).is_some() && needs_copy(tag, cx.custody.rank(tag.key())));
            if is_safe {
                post::send(cx, to, Topic::Files, &Letter::Answer { number, answer: Answer::Kept });
            }
            !is_safe && cx.now < until
        });
    }
}
