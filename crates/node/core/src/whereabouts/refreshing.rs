//! When a shelter tells a keeper of its visitors again.
//!
//! A keeper answers a batch only to correct it. So it is told again when another node becomes that keeper, and now and
//! then in case it has lost its disk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::Outlook;
use harbor_carrier::Due;
use harbor_region::{CountyCode, NodeId};

use super::announcing::DOUBT;
use super::batches::is_staying;
use crate::border::{NOTE_BYTE, may_be_in_other_part};
use crate::context::Context;
use crate::custody::Sender;

/// How often the keepers are looked at.
const WATCH_EVERY: Duration = Duration::from_secs(30);

/// The wait between refreshes grows from the first to the longest.
const REFRESHES: [Duration; 2] = [Duration::from_secs(1800), Duration::from_secs(4 * 3600)];
/// Nothing tells of a change of keeper in another county, so the wait is at most this: over IP, and otherwise.
const REFRESHES_ABROAD: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(3600)];
/// What a visitor takes in a roll, and in proofs. A long roll is repeated no faster than a border takes it.
const VISITOR_BYTES: [u32; 2] = [24, 110];
/// A county between may pass nothing on, so a refresh also goes round one this often.
const BYPASS_EVERY: Duration = Duration::from_secs(2 * 3600);

/// A border that comes and goes has a home in another part told no more often than this.
const ROUND_GAP: Duration = Duration::from_secs(300);

/// A visitor to tell of.
pub struct Visitor {
    pub id: Sender,
    pub home: NodeId,
    /// To her keeper.
    pub is_news: bool,
    pub also_by_bypass: bool,
}

#[derive(Default)]
pub struct Refreshes {
    /// The homes that have visitors here.
    homes: BTreeMap<NodeId, Refresh>,
    next_watch: Instant,
    has_resumed: bool,
    /// By the homes' county, when a border will have taken their last refreshes.
    taken_at: BTreeMap<Option<CountyCode>, Instant>,
}

struct Refresh {
    keeper: Option<NodeId>,
    /// The home itself has heard of those who came before this, if another node has been the keeper since.
    told_until: Instant,
    /// When IP was last seen to reach the home.
    reached_at: Instant,
    /// When its first visitor came.
    since: Instant,
    sent_at: Option<Instant>,
    due: Instant,
    wait: Duration,
    bypass_due: Instant,
    /// When a node on the way there was last found down, of those that are back.
    outage: Option<Due>,
    /// A neighbour may lead to the home, in another part of this county.
    has_way_round: bool,
}

impl Refresh {
    /// Behind a backlog, a crowd's notes take the air of many texts. So up to the longest wait, they need a sign of a loss.
    fn can_wait<D>(&self, cx: &mut Context<D>) -> bool {
        let Some(keeper) = self.keeper.filter(|keeper| !keeper.is_abroad()) else { return false };
        let silence = cx.now - self.sent_at.unwrap_or(self.since);
        silence < REFRESHES[1]
            && matches!(cx.routes.outlook(cx.now, keeper), Outlook::Slow { .. })
            && cx.routes.quiet_since().is_none()
            && cx.routes.last_loss(cx.now, keeper).is_none_or(|loss| loss.at < Due::at(cx.now).minus(silence))
    }

    /// The new keeper has heard of the visitors who came before this. So a link's flap has no crowd told of again.
    fn known_until<D>(&mut self, cx: &Context<D>, home: NodeId, last_keeper: Option<NodeId>) -> Instant {
        if last_keeper == Some(home) {
            // Radios may take long to find that it has gone.
            let doubt = (cx.now - self.reached_at + DOUBT).min(REFRESHES[1]);
            self.told_until = Instant::ZERO + (cx.now - Instant::ZERO).saturating_sub(doubt);
        }
        let has_register =
            |heir| cx.routes.reaches(heir) && cx.routes.graph().plan().heirs(home).contains(&heir);
        match self.keeper {
            Some(keeper) if keeper == home => self.told_until,
            Some(heir) if has_register(heir) => self.told_until.min(self.reached_at),
            _ => Instant::ZERO,
        }
    }
}

impl Refreshes {
    pub fn deadline(&self) -> Option<Instant> {
        (!self.homes.is_empty()).then_some(self.next_watch)
    }

    /// A visitor from this home has attached.
    pub(super) fn expect<D>(&mut self, cx: &mut Context<D>, home: NodeId) {
        if home != cx.me {
            let (keeper, wait) = (cx.routes.keeper(cx.now, home), REFRESHES[0]);
            let first = || Refresh {
                keeper,
                told_until: Instant::ZERO,
                reached_at: Instant::ZERO,
                since: cx.now,
                sent_at: None,
                due: cx.now + wait,
                wait,
                bypass_due: cx.now + wait,
                outage: outage(cx, keeper),
                has_way_round: may_be_in_other_part(cx, home),
            };
            let refresh = self.homes.entry(home).or_insert_with(first);
            (refresh.due, refresh.wait) = (refresh.due.min(cx.now + wait), wait);
        }
    }

    /// Only a reply to a roll tells a shelter that a visitor from abroad has gone, so its rolls must outlast a restart.
    fn resume<D>(&mut self, cx: &mut Context<D>) {
        let visitors = cx.directory.after(None).filter(|(_, it)| it.home.is_abroad() && is_staying(cx, it));
        for home in BTreeSet::from_iter(visitors.map(|(_, it)| it.home)) {
            self.expect(cx, home);
        }
    }

    /// The visitors to tell of now. A mere refresh waits until the shelter `is_idle`.
    pub fn poll<D>(&mut self, cx: &mut Context<D>, is_idle: bool) -> Vec<Visitor> {
        if !std::mem::replace(&mut self.has_resumed, true) {
            self.resume(cx);
        }
        if self.deadline().is_none_or(|at| cx.now < at) {
            return Vec::new();
        }
        self.next_watch = cx.now + WATCH_EVERY;
        let mut due = BTreeMap::new();
        for (&home, refresh) in &mut self.homes {
            let keeper = cx.routes.keeper(cx.now, home);
            let outage = outage(cx, keeper).max(refresh.outage);
            if std::mem::replace(&mut refresh.outage, outage) != outage {
                // A node that comes and goes must not have a crowd told of each time.
                refresh.due = refresh.due.min(refresh.sent_at.map_or(cx.now, |at| at + REFRESHES[0]));
            }
            if !std::mem::replace(&mut refresh.has_way_round, may_be_in_other_part(cx, home))
                && refresh.has_way_round
            {
                refresh.due = refresh.due.min(refresh.sent_at.map_or(cx.now, |at| at + ROUND_GAP));
            }
            if let Some(keeper) = keeper.filter(|keeper| keeper.is_abroad()) {
                let is_slow = cx.routes.outlook(cx.now, keeper) != Outlook::Fast;
                let taken_at = self.taken_at.get(&home.county()).copied().unwrap_or_default();
                refresh.due = refresh.due.min(taken_at.max(cx.now + REFRESHES_ABROAD[usize::from(is_slow)]));
            }
            let before = std::mem::replace(&mut refresh.keeper, keeper);
            let (is_due, mut news_from) = (refresh.due <= cx.now && is_idle && !refresh.can_wait(cx), None);
            if is_due {
                refresh.wait = (refresh.wait * 4).min(REFRESHES[1]);
                (refresh.due, refresh.sent_at) = (cx.now + refresh.wait, Some(cx.now));
            }
            let also_by_bypass = is_due && home.is_abroad() && refresh.bypass_due <= cx.now;
            if also_by_bypass {
                refresh.bypass_due = cx.now + BYPASS_EVERY;
            }
            if before != keeper {
                news_from = Some(refresh.known_until(cx, home, before));
                (refresh.due, refresh.wait) = (refresh.due.min(cx.now + REFRESHES[0]), REFRESHES[0]);
            }
            refresh.reached_at = if cx.routes.reaches(home) { cx.now } else { refresh.reached_at };
            due.extend(
                (is_due || news_from.is_some()).then_some((home, (news_from, is_due, also_by_bypass))),
            );
        }
        let (mut visitors, mut homes_left) = (Vec::new(), BTreeSet::new());
        let residents = cx.directory.after(None).take_while(|_| !due.is_empty());
        for (&id, resident) in residents.filter(|(_, it)| is_staying(cx, it)) {
            let Some(&(news_from, is_due, also_by_bypass)) = due.get(&resident.home) else { continue };
            let is_news = news_from.is_some_and(|from| resident.heard_of >= from);
            visitors.extend((is_news || is_due).then_some(Visitor {
                id,
                home: resident.home,
                is_news,
                also_by_bypass,
            }));
            homes_left.insert(resident.home);
            if let Some(keeper) = self.homes[&resident.home].keeper.filter(|it| is_due && it.is_abroad()) {
                let bytes = VISITOR_BYTES[usize::from(keeper.county() != resident.home.county())];
                let taken_at = self.taken_at.entry(resident.home.county()).or_default();
                *taken_at = (cx.now.max(*taken_at) + NOTE_BYTE * bytes).min(cx.now + REFRESHES_ABROAD[1]);
            }
        }
        self.homes.retain(|home, _| !due.contains_key(home) || homes_left.contains(home));
        visitors
    }
}

/// A keeper that has been down may have lost its disk. One with no link has no heir to give it back what it knew.
fn outage<D>(cx: &mut Context<D>, keeper: Option<NodeId>) -> Option<Due> {
    let plan = cx.routes.graph().plan();
    let is_alone = |&node: &NodeId| plan.islands()[plan.island_of(node).index()].len() == 1;
    let keeper = keeper.filter(|node| !node.is_abroad() && is_alone(node) && !cx.routes.reaches(*node))?;
    cx.routes.last_loss(cx.now, keeper).filter(|loss| !loss.lasts).map(|loss| loss.at)
}
