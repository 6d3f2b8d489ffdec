//! A message's way out: from the node that it is bound for, to the residents who may own it.
//!
//! Several residents may share a mailbox, by chance or by design, and only an app can tell whose a
//! bundle is. So the keeper lets one go only when each of them has answered for it or been sent a copy.
//! Mail waits for good only there. Anywhere else it *visits* for a term, and then goes to the keeper,
//! unless the keeper sent it there. An heir may not know them all, so it sets `aside` what they have taken.

use std::time::Duration;

use harbor_bundle::{Call, Lane, Trail};
use harbor_carrier::Due;
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use super::Apps;
use super::calls::{dispatcher, owners};
use super::search::SEARCH_TIME;
use crate::border::follow_sighting;
use crate::context::Context;
use crate::custody::{Course, Entry, Move, Place, Reason, Role, Second, Stage};
use crate::whereabouts::{Claimant, Whereabouts, detours, standbys};

/// A term is up to the bundle's age, within these limits. So nodes that disagree pass it ever less often.
const TERMS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(4 * 3600)];

/// How old mail gets where a claimant is staying: if the keeper sent it there, and if only the sender did.
/// A phone is seldom off for longer than the first, and word of a move may have been lost.
const PATIENCE: [Duration; 2] = [Duration::from_secs(3600), Duration::from_secs(120)];

/// By then the nodes nearby have heard that a keeper is back.
const NEWS_SPREADS: Duration = Duration::from_secs(60);

impl Apps {
    /// Deals with a bundle that is bound for this node.
    pub fn receive<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        if self.desks.take_letter(cx, key, entry.to).is_some() {
            return;
        }
        let claimants = claimants_of(cx, key, entry);
        let (keeper, stage) = (keeper(cx, entry), entry.course.stage);
        let is_for_keeper = matches!(stage, Stage::Open | Stage::Hinted) || can_go_again(cx, key, entry);
        let is_staying = claimants.iter().any(|claimant| claimant.at == cx.me);
        if keeper == cx.me && (is_for_keeper || is_staying && claimants.len() == 1) {
            cx.custody.apply(entry.tag(key), Move::Wait(Place::Mailbox));
            cx.custody.note_wait(key, entry);
            standbys::end(cx, entry);
            detours::share_with_refuge(cx, key, entry);
            detours::follow_round(cx, key, entry);
            return self.forward(cx, key, entry, &claimants);
        }
        // These steps can't repeat: a hint is used once, and nodes on an IP path agree.
        let goes_at_once = match stage {
            Stage::Open => cx.routes.reaches(keeper),
            // If it must wait, it goes by way of its home, which keeps a standby.
            Stage::Hinted => {
                !is_staying
                    || keeper == entry.to.home
                        && entry.lane != Lane::Bulk
                        && !cx.directory.is_attended(entry.to)
                        && standbys::is_worth_one(cx, key, entry, keeper)
            }
            Stage::Forwarded | Stage::Copy => false,
        };
        if goes_at_once {
            return cx.custody.send_on(key, Course::to(keeper, Stage::Open));
        }
        // Some node found no way to the keeper, so the recipient's shelter may have found none either.
        if let [Claimant { at, .. }] = claimants[..]
            && stage == Stage::Open
            && at != cx.me
            && can_follow(cx, key, entry, at)
        {
            return cx.custody.send_on(key, Course::to(at, Stage::Forwarded));
        }
        // Another county has sent it to this one at large.
        if let [Claimant { at, .. }] = claimants[..]
            && entry.is_spare()
            && entry.to.home.is_abroad()
            && entry.trail.is_imported()
            && at != cx.me
            && (cx.routes.reaches(at) || !at.is_abroad() && cx.routes.has_route(cx.now, at))
            && cx.routes.takes(cx.now, at, entry.needs_disk())
        {
            // Nodes that only the air joins may disagree, so it takes that way once.
            if !cx.routes.reaches(at) {
                cx.custody.apply(entry.tag(key), Move::Trail(Trail::NONE));
            }
            return cx.custody.send_on(key, Course::to(at, Stage::Copy));
        }
        if stage == Stage::Open && entry.to.home.is_abroad() {
            detours::follow_round(cx, key, entry);
            follow_sighting(cx, key, entry);
        }
        let second = cx.custody.clock.second(cx.now);
        let mut until = term_end(second, entry, is_staying);
        // However old the mail is, nodes have disagreed only since its keeper came back.
        if let Some(outage) = cx.routes.last_loss_of(keeper).filter(|it| stage == Stage::Open && !it.lasts) {
            let back_for = Duration::from_secs(Due::at(cx.now).0.abs_diff(outage.at.0).into());
            until = until.min(second + back_for.max(NEWS_SPREADS));
        }
        // The same holds for its recipient's last move.
        if let Some(heard_of) =
            claimants.iter().filter_map(|it| Some(cx.directory.get(it.id)?.heard_of)).max()
            && is_astray(cx, key, entry)
            && !entry.is_spare()
        {
            until = until.min(second + (cx.now - heard_of).max(NEWS_SPREADS));
            if cx.now - heard_of >= NEWS_SPREADS {
                detours::follow_past_keeper(cx, key, entry);
            }
        }
        if !is_staying && let Some(end) = self.visits.term_end(second, entry, keeper) {
            until = until.min(end);
        }
        cx.custody.apply(entry.tag(key), Move::Wait(Place::Visiting(until)));
        cx.custody.note_wait(key, entry);
        self.host(cx, key, entry, &claimants);
    }

    /// For a bundle that is visiting. Its term is no reason for a recipient within reach to wait.
    fn host<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry, claimants: &[Claimant]) {
        claimants.iter().filter_map(|claimant| claimant.app).for_each(|app| self.offer(app, key, entry.lane));
        self.searches.widen(cx, key, entry, false);
        if is_astray(cx, key, entry) {
            detours::serve_those_near(cx, key, entry);
        }
    }

    /// The sweep's look at a bundle that waits here for its recipient, at their keeper or elsewhere.
    pub fn review<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        whereabouts: &mut Whereabouts,
        key: Key,
        entry: &Entry,
        has_news: bool,
        has_new_routes: bool,
    ) {
        let entry = &renew_term(cx, whereabouts, key, entry);
        let leaves = match entry.place {
            Place::Visiting(until) => {
                cx.custody.reviews.ask(key, until);
                until <= cx.custody.clock.second(cx.now)
                    || has_news && is_astray(cx, key, entry)
                    || has_new_routes && {
                        let keeper = keeper(cx, entry);
                        entry.course.stage == Stage::Open && cx.routes.reaches(keeper)
                            || keeper == cx.me && can_go_again(cx, key, entry)
                            || self.visits.is_outdated(entry, keeper)
                    }
            }
            _ if has_news || has_new_routes => keeper(cx, entry) != cx.me,
            _ => return,
        };
        let claimants =
            if has_news || entry.place == Place::Mailbox { claimants_of(cx, key, entry) } else { Vec::new() };
        if leaves && entry.is_spare() {
            cx.custody.apply_at(key, Move::End(Reason::GaveWay));
        } else if leaves {
            let keeper = keeper(cx, entry);
            cx.custody.send_on(key, Course::to(keeper, Stage::Open));
        } else if entry.place != Place::Mailbox {
            (has_news || has_new_routes).then(|| self.host(cx, key, entry, &claimants));
        } else if has_news || claimants.iter().any(|claimant| claimant.at != cx.me) {
            self.forward(cx, key, entry, &claimants);
        }
    }

    /// The keeper gives each claimant their turn, or holds it for them until they have a route.
    fn forward<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry, claimants: &[Claimant]) {
        self.searches.widen(cx, key, entry, true);
        for &Claimant { id, at, app } in claimants {
            if let Some(app) = app {
                self.offer(app, key, entry.lane);
            } else if at == cx.me
                || cx.custody.offers().has_served(key, id)
                || !can_follow(cx, key, entry, at)
            {
                continue;
            } else if claimants.len() == 1 {
                cx.tally.count("redirected");
                self.unproven.keep(cx, key, entry, &[id]);
                return cx.custody.redirect(cx.now, key, Course::to(at, Stage::Forwarded));
            } else if cx.custody.copy(cx.now, key, Course::to(at, Stage::Copy), true).is_some() {
                cx.custody.offers_mut().serve(key, id, true);
            } else {
                cx.custody.rest(cx.now, key, TERMS[0] + entry.age(cx.custody.clock.second(cx.now)) / 8);
            }
        }
        self.close_round(cx, key, entry);
    }

    /// Lets go of a bundle, or passes it to its keeper, if no claimant here is still owed a turn.
    pub(super) fn close_round<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        let claimants = claimants_of(cx, key, entry);
        let Some(round) = cx.custody.offers().round(key) else { return };
        let is_keeper =
            cx.custody.index.get(key).is_some_and(|entry| !matches!(entry.place, Place::Visiting(_)));
        let (mut owed_here, mut owed_elsewhere) = (false, false);
        for claimant in claimants.iter().filter(|it| !round.served.contains(&it.id)) {
            *(if is_keeper || claimant.at == cx.me { &mut owed_here } else { &mut owed_elsewhere }) = true;
        }
        let is_repeated = matches!(entry.lane, Lane::Receipt | Lane::UrgentReceipt);
        let (is_placed, served) = (round.placed, (!round.is_proven).then(|| round.served.clone()));
        let is_done = match entry.course.stage {
            _ if owed_here => return,
            // No second copy will come to give them another turn, unless repair sends this one.
            _ if is_keeper => is_placed || entry.role == Role::OwnMessage,
            _ if !is_repeated && has_left_unserved(cx, key, entry) => false,
            // The keeper has served the others.
            Stage::Copy => true,
            // Its owner may be one whom the keeper has yet to hear of. But repair replaces what travels with
            // receipts, much of which no app can open any more.
            Stage::Forwarded => is_placed || is_repeated,
            Stage::Open | Stage::Hinted => is_placed && !owed_elsewhere,
        };
        if is_done {
            standbys::tell_home(cx, entry);
            served.inspect(|served| self.unproven.keep(cx, key, entry, served));
        }
        if is_done && cx.custody.index.with_fingerprint(entry.fingerprint).nth(1).is_some() {
            cx.custody.let_go_once_durable(key);
        } else if is_done {
            if !self.set_aside(cx, key, entry) {
                cx.custody.let_go(cx.now, key, entry, Reason::Answered);
            }
        } else if !is_keeper && entry.course.stage == Stage::Hinted {
            let keeper = keeper(cx, entry);
            cx.custody.send_on(key, Course::to(keeper, Stage::Open));
        }
    }
}

/// What the keeper has sent for an absent visitor stays when its term ends, and the keeper is asked about them.
/// Sending the mail to ask would have it cross the network twice in every term, for as long as it lives.
fn renew_term<D: Disk>(cx: &mut Context<D>, whereabouts: &mut Whereabouts, key: Key, entry: &Entry) -> Entry {
    let second = cx.custody.clock.second(cx.now);
    let is_due = matches!(entry.place, Place::Visiting(until) if until <= second)
        && matches!(entry.course.stage, Stage::Forwarded | Stage::Copy);
    if !is_due || keeper(cx, entry) == cx.me {
        return *entry;
    }
    let mut awaited = claimants_of(cx, key, entry);
    awaited.retain(|it| it.at == cx.me && !cx.custody.offers().has_served(key, it.id));
    let mut place = entry.place;
    for visitor in awaited {
        whereabouts.check_with_keeper(cx, visitor.id, entry.to.home);
        place = Place::Visiting(term_end(second, entry, true));
    }
    if place != entry.place {
        cx.custody.apply(entry.tag(key), Move::Wait(place));
    }
    Entry { place, ..*entry }
}

/// A dispatcher who is abroad is off shift, as no gateway there could move a call on from her.
fn can_follow<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry, at: NodeId) -> bool {
    let may_be_barred = at.is_abroad() && !entry.to.home.is_abroad() && entry.marks.is_emergency();
    cx.routes.takes(cx.now, at, entry.needs_disk()) && !(may_be_barred && is_call(cx, key))
}

/// A batch of notes that waits for its home is no resident's mail. The plan says whose a call is, and one that waited for
/// anybody else would be sent on to the next desk.
fn claimants_of<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> Vec<Claimant> {
    let all = Vec::from_iter(cx.directory.claimants(entry.to).filter(|_| entry.role != Role::Note));
    if all.len() < 2 || !entry.marks.is_emergency() {
        return all;
    }
    let is_listed = |it: &Claimant| owners(cx, entry.to).any(|desk| dispatcher(desk) == it.id);
    let dispatchers = Vec::from_iter(all.iter().copied().filter(is_listed));
    if !dispatchers.is_empty() && is_call(cx, key) { dispatchers } else { all }
}

fn is_call<D: Disk>(cx: &mut Context<D>, key: Key) -> bool {
    cx.custody.bundle(cx.now, key).is_some_and(|it| Call::of(&it.envelope).is_some())
}

/// Whether mail that has been forwarded once, and has come back to a keeper, can be forwarded again at once. A node on an
/// IP path to its recipient will not turn it back.
fn can_go_again<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    entry.course.stage == Stage::Forwarded
        && claimants_of(cx, key, entry).iter().any(|it| it.at != cx.me && cx.routes.reaches(it.at))
}

/// Whether it waits here for someone who is not staying here.
fn is_astray<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    is_elsewhere(cx, key, entry) || has_left_unserved(cx, key, entry)
}

/// A spare waits for one who has yet to be heard of.
fn is_elsewhere<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    let claimants = claimants_of(cx, key, entry);
    (!claimants.is_empty() || !entry.is_spare()) && claimants.iter().all(|claimant| claimant.at != cx.me)
}

/// Whether the keeper may have sent it here for one who has since moved on, while another of that mailbox has stayed.
fn has_left_unserved<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    matches!(entry.course.stage, Stage::Forwarded | Stage::Copy)
        && entry.to.home != cx.me
        && !entry.is_spare()
        && claimants_of(cx, key, entry).iter().any(|it| {
            it.at != cx.me
                && cx.directory.get(it.id).is_some_and(|known| known.since.is_some())
                && !cx.custody.offers().has_served(key, it.id)
        })
}

fn keeper<D>(cx: &mut Context<D>, entry: &Entry) -> NodeId {
    cx.routes.keeper_for(cx.now, entry.to.home, entry.needs_disk()).unwrap_or(cx.me)
}

/// Terms end at round times on the clock, so that a duplicate, which begins its visit afresh, does not put them off.
fn term_end(now: Second, entry: &Entry, is_staying: bool) -> Second {
    let patience = match entry.course.stage {
        Stage::Forwarded | Stage::Copy if is_staying => PATIENCE[0],
        Stage::Copy if entry.is_spare() => SEARCH_TIME,
        Stage::Hinted => PATIENCE[1],
        _ => Duration::ZERO,
    };
    let (age, from) = (entry.age(now), now + patience.saturating_sub(entry.age(now)));
    let term_s = (1_u64 << age.max(patience).max(TERMS[0]).as_secs().ilog2()).min(TERMS[1].as_secs());
    from + Duration::from_secs(term_s - from.uptime().as_secs() % term_s)
}
