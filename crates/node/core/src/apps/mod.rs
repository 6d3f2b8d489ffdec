//! What a node does for the apps attached to it.
//!
//! An app proves its key (`sessions`), asks leave to send (`requests`, `admission`), and hands its message over
//! (`submission`, within its `shares`), which is `postponed` if there is no room. Texts for a busy radio wait in `trains`, and get their place from `order`. At the far end, `mailbox` works out whose a bundle may be,
//! `search` seeks an emergency's recipient, and `delivery` hands it to their apps, also as `previews` of what has no room.
//! A receipt that was `foreseen` releases its messages. `calls` finds a desk for a call, and another if that fails.
//! `answers` hastens the word back to the caller, and `desks` sees to the call from then on.

mod admission;
mod answers;
mod aside;
mod calls;
mod delivery;
mod deposits;
mod desks;
mod foreseen;
mod mailbox;
mod order;
mod postponed;
mod previews;
mod requests;
mod search;
mod sessions;
mod shares;
mod submission;
mod trains;

use std::collections::VecDeque;

use harbor_bundle::Instant;
use harbor_bundle::app::{Packet, ToApp, ToNode};
use harbor_region::Plan;
use harbor_store::Disk;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::AppConnection;
use crate::border::{by_way_of_home, outlook_past_borders};
use crate::context::Context;
use crate::custody::Custody;
use crate::whereabouts::{Whereabouts, addressing};
use admission::Request;
use answers::Answers;
use aside::Aside;
use calls::Calls;
use delivery::{Answer, Deliveries};
pub use deposits::{DepositId, Deposits};
pub use desks::{Desks, Edition};
use foreseen::Foreseen;
use order::Order;
use postponed::Postponed;
use previews::Previews;
use requests::Requests;
use search::Searches;
pub use search::is_spare;
use sessions::Sessions;
use shares::Shares;
use trains::Trains;

/// One slot of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AppId {
    connection: AppConnection,
    slot: u32,
}

pub struct Apps {
    rng: ChaCha20Rng,
    driven_at: Instant,
    sessions: Sessions,
    requests: Requests,
    postponed: Postponed,
    shares: Shares,
    trains: Trains,
    order: Order,
    next_excess: Instant,
    deliveries: Deliveries,
    previews: Previews,
    searches: Searches,
    aside: Aside,
    foreseen: Foreseen,
    calls: Calls,
    pub answers: Answers,
    pub deposits: Deposits,
    pub desks: Desks,
    outputs: VecDeque<(AppConnection, Packet<ToApp>)>,
}

impl Apps {
    pub fn new(plan: &Plan, seed: [u8; 32], deposits: Deposits, desks: Desks) -> Self {
        let mut apps = Self {
            rng: ChaCha20Rng::from_seed(seed),
            driven_at: Instant::ZERO,
            sessions: Sessions::default(),
            requests: Requests::default(),
            postponed: Postponed::default(),
            shares: Shares::default(),
            trains: Trains::default(),
            order: Order::default(),
            next_excess: Instant::ZERO,
            deliveries: Deliveries::default(),
            previews: Previews::default(),
            searches: Searches::default(),
            aside: Aside::default(),
            foreseen: Foreseen::default(),
            calls: Calls::default(),
            answers: Answers::default(),
            deposits,
            desks,
            outputs: VecDeque::new(),
        };
        apps.set_plan(plan);
        apps
    }

    pub fn set_plan(&mut self, plan: &Plan) {
        self.shares.set_desks(&plan.region.desks);
        self.desks.note_plan();
    }

    pub fn handle<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        whereabouts: &mut Whereabouts,
        connection: AppConnection,
        packet: Packet<ToNode>,
    ) {
        let app = AppId { connection, slot: packet.slot };
        match (packet.body, self.sessions.resident(app)) {
            (ToNode::Hello, _) => self.challenge(cx, app),
            (ToNode::Attach(attach), _) => {
                self.attach(cx, whereabouts, app, &attach);
                self.hand_back(app);
            }
            (ToNode::Detach, _) => self.detach(cx.directory, app),
            (_, None) => cx.tally.drop("app_not_attached"),
            (ToNode::Admit { request, class, body_bytes, to, lifetime }, Some(_)) => {
                self.request(cx, app, Request { number: request, class, body_bytes, to, lifetime });
            }
            (ToNode::Submit(submit), Some(sender)) => self.submit(cx, app, sender, submit),
            (ToNode::Forgo(request), Some(_)) => self.forgo(app, request),
            (ToNode::AskSaved(id), Some(_)) => {
                if !self.save_again(cx, app, id) {
                    self.tell(app, ToApp::Lacks(id));
                }
            }
            (ToNode::Release(id), Some(sender)) => self.release(cx, app, sender, id),
            (ToNode::Foresee(foresight), Some(sender)) => {
                let since = self.sessions.get_mut(app).map_or(cx.now, |session| session.since);
                self.foreseen.add(cx, sender, since, foresight)
            }
            (ToNode::Taken(number), Some(_)) => self.hear_answer(cx, app, number, Answer::Taken),
            (ToNode::Stale(number), Some(_)) => self.hear_answer(cx, app, number, Answer::Stale),
            (ToNode::NotMine(number), Some(_)) => self.hear_answer(cx, app, number, Answer::NotMine),
            (ToNode::AskEstimate { to_home, bytes }, Some(_)) => {
                let wait = admission::estimate_file(cx, to_home, bytes);
                self.tell(app, ToApp::Estimate { to_home, bytes, wait });
            }
            // The stack answers these, and passes on only those of an app that it has yet to see attached.
            (ToNode::Bulletin(_), Some(_)) => cx.tally.drop("app_not_attached"),
            (ToNode::Deposit { sealed, replaces }, Some(sender)) => {
                self.deposits.add(cx.custody.store_mut(), sender, &sealed, replaces)
            }
            (ToNode::Reconsider, Some(resident)) => {
                cx.custody.offers_mut().reopen(resident);
                cx.changes.mailboxes.extend(self.sessions.get_mut(app).map(|session| session.mailbox));
            }
            (ToNode::Calls(word), Some(sender)) => self.hear_desk(cx, app, sender, word),
            (ToNode::Untaken(calls), Some(sender)) => self.hear_caller(cx, sender, calls),
            (ToNode::Tag(tag), Some(sender)) => cx.directory.set_tag(sender, Some(tag)),
            (ToNode::AskBacklog, Some(_)) => self.tell_backlog(app),
            (ToNode::AskDesk, Some(_)) => self.name_desk(cx, app),
            (ToNode::AskWay(to), Some(sender)) => {
                let outlook = match by_way_of_home(cx, sender, to.home) {
                    Some(home) => cx.routes.outlook(cx.now, home),
                    None => {
                        let outlook = addressing::outlook(cx, to);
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

    /// Takes in what apps had left in another log.
    pub fn take_in<D: Disk>(&mut self, cx: &mut Context<D>, records: &[Vec<u8>]) {
        self.desks.take_in(cx, records);
        records.iter().rev().for_each(|record| self.deposits.take_in(cx.custody.store_mut(), record));
    }

    /// Runs the timers, and hands out mail. Call it after each turn of routing.
    pub fn drive<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.driven_at = cx.now;
        for (app, stamp_ms) in std::mem::take(&mut cx.changes.outranked) {
            self.tell(app, ToApp::WordOfNote { at: cx.me, stamp_ms });
        }
        self.review_requests(cx);
        self.recall_postponed(cx);
        self.review_trains(cx);
        self.mail_deposits(cx);
        self.recall_after_corruption(cx);
        self.trim_aside(cx);
        self.foreseen.review(cx, &mut self.sessions);
        self.deliver(cx);
        std::mem::take(&mut cx.changes.unstored).iter().for_each(|bundle| self.preview(cx, bundle));
        self.review_calls(cx);
        self.review_desks(cx);
    }

    pub fn deadline<D: Disk>(&self, custody: &Custody<D>) -> Option<Instant> {
        let deadlines = [
            self.requests.deadline(),
            self.postponed.deadline(),
            self.trains.deadline(),
            self.recall_deadline(custody),
            self.deliveries.deadline(),
            self.calls.deadline(),
            self.desks.deadline(),
            self.answers.deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn poll_output(&mut self) -> Option<(AppConnection, Packet<ToApp>)> {
        self.outputs.pop_front()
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
