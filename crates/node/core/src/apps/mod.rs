//! What a node does for the apps attached to it.
//!
//! An app proves its key (`sessions`), asks leave to send (`requests`, `pacing`, `admission`) or has `standing_leave`, and hands its message over
//! (`submission`, within its `shares`), which is `postponed` if there is no room, and called saved only with its `listing`. Texts for a busy radio wait in `trains`, and get their place from `order`. At the far end, `mailbox` works out whose a bundle may be,
//! `search` seeks an emergency's recipient, and `delivery` hands it to their apps, also as `previews` of what has no room.
//! What is taken on an `unproven` word is kept for any other claimant.
//! A receipt that was `foreseen` releases its messages. `calls` finds a desk for a call, and another if that fails.
//! `answers` hastens the word back to the caller, and `desks` sees to the call from then on.

mod admission;
mod answers;
mod aside;
pub(crate) mod bells;
mod calls;
mod delivery;
mod deposits;
mod desks;
mod digests;
mod foreseen;
mod listing;
mod mailbox;
mod mailed_deposits;
mod order;
mod pacing;
mod postponed;
mod previews;
mod requests;
mod search;
mod sessions;
mod shares;
mod standing_leave;
mod submission;
mod trains;
mod unproven;
mod visits;

use std::collections::VecDeque;

use harbor_bundle::Instant;
use harbor_bundle::app::{Foresight, Packet, ToApp, ToNode};
use harbor_region::Plan;
use harbor_store::Disk;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::AppConnection;
pub use crate::app_id::AppId;
use crate::border::{by_way_of_home, outlook_past_borders};
use crate::context::Context;
use crate::custody::{Custody, Sender};
use crate::safe::{self, Safe};
use crate::whereabouts::{Whereabouts, addressing};
use admission::Request;
use answers::Answers;
use aside::Aside;
use calls::Calls;
use delivery::{Answer, Deliveries};
pub use deposits::{DepositId, Deposits, Page};
pub use desks::{Desks, Edition};
use digests::Digests;
use foreseen::Foreseen;
pub use mailed_deposits::Unmailed;
use order::Order;
use postponed::Postponed;
use previews::Previews;
use requests::Requests;
use search::Searches;
use sessions::Sessions;
use shares::Shares;
use standing_leave::StandingLeaves;
use trains::Trains;
pub use unproven::Unproven;
use visits::Visits;

pub struct Apps {
    rng: ChaCha20Rng,
    driven_at: Instant,
    sessions: Sessions,
    pub requests: Requests,
    pub digests: Digests,
    standing_leaves: StandingLeaves,
    postponed: Postponed,
    shares: Shares,
    trains: Trains,
    order: Order,
    next_excess: Instant,
    deliveries: Deliveries,
    previews: Previews,
    searches: Searches,
    visits: Visits,
    aside: Aside,
    pub unproven: Unproven,
    foreseen: Foreseen,
    calls: Calls,
    pub answers: Answers,
    pub deposits: Deposits,
    unmailed: Unmailed,
    pub desks: Desks,
    pub safe: Safe,
    outputs: VecDeque<(AppConnection, Packet<ToApp>)>,
}

impl Apps {
    pub fn new(
        plan: &Plan,
        seed: [u8; 32],
        deposits: Deposits,
        unmailed: Unmailed,
        desks: Desks,
        safe: Safe,
    ) -> Self {
        let mut apps = Self {
            rng: ChaCha20Rng::from_seed(seed),
            driven_at: Instant::ZERO,
            sessions: Sessions::default(),
            requests: Requests::default(),
            digests: Digests::default(),
            standing_leaves: StandingLeaves::default(),
            postponed: Postponed::default(),
            shares: Shares::default(),
            trains: Trains::default(),
            order: Order::default(),
            next_excess: Instant::ZERO,
            deliveries: Deliveries::default(),
            previews: Previews::default(),
            searches: Searches::default(),
            visits: Visits::default(),
            aside: Aside::default(),
            unproven: Unproven::default(),
            foreseen: Foreseen::default(),
            calls: Calls::default(),
            answers: Answers::default(),
            deposits,
            unmailed,
            desks,
            safe,
            outputs: VecDeque::new(),
        };
        apps.set_plan(plan);
        apps
    }

    pub fn set_plan(&mut self, plan: &Plan) {
        self.shares.set_desks(&plan.region.desks);
        self.desks.note_plan();
        self.standing_leaves.note_plan();
        self.safe.handle_plan();
    }

    pub fn handle<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        whereabouts: &mut Whereabouts,
        connection: AppConnection,
        packet: Packet<ToNode>,
    ) {
        let app = AppId { connection, slot: packet.slot };
        let Some(body) = self.unless_held(cx, app, packet.body) else { return };
        match (body, self.sessions.resident(app)) {
            (ToNode::Hello, _) => self.challenge(cx, app),
            (ToNode::Attach(attach), _) => {
                self.attach(cx, whereabouts, app, &attach);
                self.hand_back(app);
                self.give_leave(cx, app);
            }
            (ToNode::Detach, _) => self.detach(cx.directory, app),
            (_, None) => cx.tally.drop("app_not_attached"),
            (ToNode::Admit { request, class, body_bytes, to, lifetime }, Some(_)) => {
                self.request(cx, app, Request { number: request, class, body_bytes, to, lifetime });
                self.give_leave(cx, app);
            }
            (ToNode::Submit(submit), Some(sender)) => self.submit(cx, app, sender, submit),
            (ToNode::Forgo(request), Some(_)) => self.forgo(app, request),
            (ToNode::AskSaved(id), Some(_)) => self.answer_digest(cx, app, &[id]),
            (ToNode::Digest(ids), Some(_)) => self.hear_digest(cx, app, ids),
            (ToNode::Release(id), Some(sender)) => self.release(cx, app, sender, id),
            (ToNode::Foresee(foresight), Some(sender)) => self.foresee(cx, app, sender, foresight),
            (ToNode::Taken(number), Some(_)) => self.hear_answer(cx, app, number, Answer::Taken),
            (ToNode::Stale(number), Some(_)) => self.hear_answer(cx, app, number, Answer::Stale),
            (ToNode::NotMine(number), Some(_)) => self.hear_answer(cx, app, number, Answer::NotMine),
            (ToNode::AskEstimate { to_home, bytes }, Some(_)) => {
                let wait = admission::estimate_file(cx, to_home, bytes);
                self.tell(app, ToApp::Estimate { to_home, bytes, wait });
            }
            // The stack answers these, and passes on only those of an app that it has yet to see attached.
            (ToNode::Bulletin(_), Some(_)) => cx.tally.drop("app_not_attached"),
            (ToNode::Deposit { sealed, replaces }, Some(_)) => self.deposit(cx, app, &sealed, replaces),
            (ToNode::Reconsider, Some(resident)) => {
                cx.custody.offers_mut().reopen(resident);
                cx.changes.mailboxes.extend(self.sessions.get_mut(app).map(|session| session.mailbox));
            }
            (ToNode::Calls(word), Some(sender)) => self.hear_desk(cx, app, sender, word),
            (ToNode::Untaken(calls), Some(sender)) => self.hear_caller(cx, sender, calls),
            (ToNode::Tag(tag), Some(sender)) => cx.directory.set_tag(sender, Some(tag)),
            (ToNode::Register(packet), Some(sender)) => {
                if !self.safe.handle_app(cx, app, sender.0, &packet) {
                    cx.tally.drop("malformed_row");
                }
            }
            (ToNode::AskBacklog, Some(_)) => self.tell_backlog(app),
            (ToNode::AskDesk, Some(_)) => self.name_desk(cx, app),
            (ToNode::AskWay(to), Some(sender)) => {
                let outlook = match by_way_of_home(cx, sender, to.home) {
                    Some(home) => cx.routes.outlook_behind_backlog(cx.now, home),
                    None => {
                        let end = addressing::likely_end(cx, to);
                        let outlook = cx.routes.outlook_behind_backlog(cx.now, end);
                        outlook_past_borders(cx, to.home, outlook)
                    }
                };
                self.tell(app, ToApp::Way { to, outlook });
            }
            (ToNode::AskOutlook(node), Some(_)) if node == cx.me && cx.custody.store_stats().failing => {
                self.tell(app, ToApp::Failing)
            }
            (ToNode::AskOutlook(to_home), Some(sender)) => {
                let target = by_way_of_home(cx, sender, to_home).unwrap_or(to_home);
                let outlook = cx.routes.outlook(cx.now, target);
                let outlook = outlook_past_borders(cx, target, outlook);
                self.tell(app, ToApp::Outlook { to_home, outlook });
            }
        }
    }

    fn foresee<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId, sender: Sender, foresight: Foresight) {
        let since = self.sessions.get(app).map_or(cx.now, |session| session.since);
        self.foreseen.add(cx, sender, since, foresight)
    }

    /// Takes in what apps had left in another log.
    pub fn take_in<D: Disk>(&mut self, cx: &mut Context<D>, records: &[Vec<u8>]) {
        self.desks.take_in(cx, records);
        safe::take_in(cx, &mut self.safe, records);
        records.iter().rev().for_each(|record| _ = self.deposits.take_in(cx.custody.store_mut(), record));
    }

    /// Runs the timers, and hands out mail. Call it after each turn of routing.
    pub fn drive<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.driven_at = cx.now;
        for (app, word) in std::mem::take(&mut cx.changes.outranked) {
            self.tell(app, word);
        }
        self.review_leave(cx);
        self.review_requests(cx);
        self.review_digests(cx);
        self.recall_postponed(cx);
        self.review_trains(cx);
        self.mail_deposits(cx);
        self.recall_after_corruption(cx);
        self.trim_aside(cx);
        self.foreseen.review(cx, &mut self.sessions);
        self.deliver(cx);
        for bundle in std::mem::take(&mut cx.changes.unstored) {
            self.preview(cx, bundle.envelope.id(), &bundle);
        }
        self.review_oversized(cx);
        self.review_calls(cx);
        self.review_desks(cx);
        safe::drive(cx, self);
        self.deposits.drive(cx.now, cx.custody.store_mut());
    }

    pub fn deadline<D: Disk>(&self, custody: &Custody<D>) -> Option<Instant> {
        let deadlines = [
            self.requests.deadline(),
            self.digests.deadline(),
            self.postponed.deadline(),
            self.deposits.deadline(),
            self.unmailed.due,
            self.trains.deadline(),
            self.recall_deadline(custody),
            self.deliveries.deadline(),
            self.calls.deadline(),
            self.desks.deadline(),
            self.safe
                .deadline()
                .map(|at| custody.clock.boot + at.saturating_sub(custody.clock.uptime_at_boot)),
            self.answers.deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn poll_output(&mut self) -> Option<(AppConnection, Packet<ToApp>)> {
        self.outputs.pop_front()
    }

    pub fn untold(&self) -> usize {
        self.outputs.len()
    }

    pub fn tell(&mut self, app: AppId, body: ToApp) {
        self.outputs.push_back((app.connection, Packet { slot: app.slot, body }));
    }

    pub fn attached(&self) -> usize {
        self.sessions.len()
    }

    /// The size of all that outlasts a bundle: now, and at its largest.
    pub fn memory_bytes(&self) -> (usize, usize) {
        self.shares.memory_bytes()
    }

    /// Gives back the memory of a backlog that has cleared.
    pub fn shrink(&mut self) {
        self.outputs.shrink_to(2 * self.outputs.len());
    }
}
