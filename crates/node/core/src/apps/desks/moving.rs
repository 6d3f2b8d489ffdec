//! Finding a person for each call that needs one: its keeper moves it on, and others act if the keeper is lost.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::{Instant, MOST_DISPATCHERS};
use harbor_calls::{Call, DESKS_TIME, Name, Staffing, Stop, initials};
use harbor_region::{Desk, Plan};
use harbor_store::Disk;

use super::peers::Peers;
use super::{Desks, place_of};
use crate::apps::calls::{distance_m, has_left_island, wait_for};
use crate::context::Context;

/// A gateway that has restarted is back by then, and its dispatchers have found another if it isn't. Its mirror waits this
/// long, the call's other gateways a minute more, and their mirrors another, so that as a rule only one acts.
pub const DARK_TIME: Duration = Duration::from_secs(120);
/// After a takeover, or a gateway's return, for the others to say if a call has been closed.
pub const CHECK_TIME: Duration = Duration::from_secs(3);
/// Between looks for a desk, for a call that has been to all that had a route.
pub const RETRY_TIME: Duration = Duration::from_secs(10);
/// A keeper may have lost a call unnoticed, or may lie. So one that is untaken for this long goes to a further desk anyhow.
const LONGEST_TRUST: Duration = Duration::from_secs(3600);

/// Where each dispatcher can be reached, the nearest first. It is worked out at most once in a look.
type Ways = OnceCell<Vec<(Stop, [u8; 32])>>;

impl Desks {
    /// Returns when to look again.
    pub(super) fn find_people<D: Disk>(&mut self, cx: &mut Context<D>) -> Option<Instant> {
        let (ways, soonest) = (Ways::new(), cx.now + super::LOOK_GAP);
        let dues = self.table.needy().into_iter().filter_map(|name| self.find_person(cx, name, &ways));
        dues.min().map(|due| due.max(soonest))
    }

    fn find_person<D: Disk>(&mut self, cx: &mut Context<D>, name: Name, ways: &Ways) -> Option<Instant> {
        let entry = self.table.exactly(name)?;
        let (keeper, since) = entry.need?;
        if cx.now < entry.rests_until {
            return Some(entry.rests_until);
        }
        if keeper.gateway != cx.me {
            return self.stand_by(cx, name, ways);
        }
        let staffing = self.staff.staffing(cx, entry.call(), keeper.desk);
        let due = Instant::ZERO
            + entry.call().due(cx.routes.graph().plan(), keeper, since - Instant::ZERO, staffing);
        // One who has put a call back is at the desk, though she doesn't count for that call.
        let is_unseen = matches!(staffing, Staffing::Running { .. })
            && entry.call().shown_at.contains(&keeper.desk)
            && entry.call().is_unmarked();
        if due <= cx.now && self.move_on(cx, name, ways) && is_unseen {
            self.staff.note_deserted(keeper.desk);
        }
        Some(due)
    }

    /// Acts in the place of a keeper that seems lost, unless a person here has the call before them.
    fn stand_by<D: Disk>(&mut self, cx: &mut Context<D>, name: Name, ways: &Ways) -> Option<Instant> {
        let entry = self.table.exactly(name)?;
        let ((keeper, since), own, call) = (entry.need?, entry.replica.own_stop(), entry.call());
        let (silence, is_mirror) = self.peers.silence(cx, keeper.gateway);
        let has_never_got_it =
            entry.replica.owed_to(keeper.gateway).is_some_and(|owed| owed.has_been_to(keeper))
                && !call.shown_at.contains(&keeper.desk)
                && self.peers.stand_in(cx, keeper.gateway) != Some(keeper.gateway);
        let wait = match own {
            _ if has_never_got_it => Duration::ZERO,
            _ if is_mirror => DARK_TIME,
            Some(_) => DARK_TIME + DESKS_TIME,
            None => DARK_TIME + 2 * DESKS_TIME,
        };
        let lost_at = silence.map(|silence| cx.now + wait.saturating_sub(silence));
        let doubted_at = own.filter(|&stop| call.has_been_to(stop)).map(|_| since + LONGEST_TRUST);
        let seen_until =
            own.filter(|stop| call.shown_at.contains(&stop.desk)).map_or(Duration::ZERO, |stop| {
                call.due(
                    cx.routes.graph().plan(),
                    stop,
                    Duration::ZERO,
                    self.staff.staffing(cx, call, stop.desk),
                )
            });
        let due = lost_at.into_iter().chain(doubted_at).min()?.max(Instant::ZERO + seen_until);
        if due <= cx.now && own.is_none() {
            cx.tally.count("calls_taken_over");
            self.table.edit(cx, name, |replica| {
                replica.compare();
                replica.change(&Call::of_stop(Stop { gateway: cx.me, ..keeper }, 0))
            });
            self.table.get_mut(name)?.rests_until = cx.now + CHECK_TIME;
        } else if due <= cx.now {
            self.table.get_mut(name)?.need = Some((keeper, cx.now));
            if lost_at.is_none() {
                self.open_to_anyone(cx, name);
            }
            self.move_on(cx, name, ways);
        }
        Some(due)
    }

    /// False if it has been to every desk that has a route.
    fn move_on<D: Disk>(&mut self, cx: &mut Context<D>, name: Name, ways: &Ways) -> bool {
        let (ways, plan) = (ways.get_or_init(|| find_ways(cx, &self.peers)), cx.routes.graph().plan());
        let Some(entry) = self.table.get_mut(name) else { return false };
        let Some(&(stop, _)) = ways.iter().find(|&&way| is_untried(plan, &self.places, entry.call(), way))
        else {
            entry.rests_until = cx.now + RETRY_TIME;
            self.open_to_anyone(cx, name);
            return false;
        };
        self.table.edit(cx, name, |replica| replica.move_to(stop));
        cx.tally.count("calls_moved");
        true
    }

    fn open_to_anyone<D>(&mut self, cx: &Context<D>, name: Name) {
        self.table.edit(cx, name, |replica| replica.change(&Call { is_for_anyone: true, ..Call::default() }));
    }
}

/// Whether a call may still go to this dispatcher at this stop. `places` are where dispatchers are known to work.
pub(super) fn is_untried(
    plan: &Plan,
    places: &BTreeSet<Stop>,
    call: &Call,
    (stop, key): (Stop, [u8; 32]),
) -> bool {
    let is_only_heir = !places.contains(&stop) && call.shown_at.contains(&stop.desk);
    !is_only_heir && !call.has_been_to(stop) && !call.is_declined_by(plan, initials(&key))
}

/// A dispatcher whose gateway has gone is sought at their home's heir, which knows where they are.
pub(super) fn find_ways<D>(cx: &mut Context<D>, peers: &Peers) -> Vec<(Stop, [u8; 32])> {
    let graph = cx.routes.graph().clone();
    let rank = |desk: &Desk| {
        let mut stop = place_of(cx, desk);
        if peers.stand_in(cx, stop.gateway) != Some(stop.gateway) {
            stop.gateway = peers.stand_in(cx, desk.home)?;
        }
        let (is_doubtful, wait) = (has_left_island(cx, stop.gateway), wait_for(cx, stop.gateway)?);
        Some((
            (is_doubtful, stop.gateway != cx.me, wait, distance_m(&graph, cx.me, desk.home)),
            stop,
            desk.key,
        ))
    };
    let mut ways = Vec::from_iter(graph.plan().region.desks.iter().take(MOST_DISPATCHERS).filter_map(rank));
    ways.sort_by_key(|&(rank, ..)| rank);
    ways.into_iter().map(|(_, stop, key)| (stop, key)).collect()
}
