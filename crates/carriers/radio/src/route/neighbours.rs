//! What this node has heard from the members of its own channels.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::IslandId;

use crate::queue::Due;
use crate::wire::frame::{Member, Room};
use crate::wire::status::{Backlog, Span};

/// A radio node doesn't announce that it has room again, so it is asked after this long.
const ROOM_LIFE: Duration = Duration::from_secs(60);
/// Duty comes back slowly, and a twin serves meanwhile.
const TIRED_LIFE: Duration = Duration::from_secs(600);
/// A member with traffic gets a turn well within this.
const STATUS_LIFE: Duration = Duration::from_secs(400);
/// One that is out of duty keeps its backlog, and says nothing, for up to an hour.
const HEADLESS_STATUS_LIFE: Duration = Duration::from_secs(3600);
/// One miss in ten is ordinary loss. Two in a row are worth trying a twin for.
const MISSES_TO_DOUBT: u32 = 2;
/// A member heard this lately gets one more try first, as a twin means a second copy.
const LIVELY: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub struct Neighbour {
    pub heard_at: Option<Instant>,
    pub room: Room,
    /// What it last said, however long ago.
    pub said_room: Room,
    /// `None` while it is open, and for a gateway, which announces each change.
    room_until: Option<Instant>,
    /// Polls that it has not answered since it was last heard at all, and since it last answered.
    pub misses: u32,
    unanswered: u32,
    doubted_until: Option<Instant>,
    /// For ordinary and for urgent bundles: refusals in a row, and until when to leave it be.
    refusals: [(u32, Option<Instant>); 2],
    backlog: Backlog,
    /// When the first bundle that it could send fell due.
    head: Option<Due>,
    status_until: Option<Instant>,
}

/// What the members of one channel have said they hold, together. It is asked far more often than it changes.
#[derive(Clone, Copy, Default)]
pub struct Rivals {
    /// When the first bundle that any could send fell due.
    pub head: Option<Due>,
    pub pressing: Duration,
    pub all: Duration,
}

pub struct Neighbours {
    /// By this node's modem, and then by member.
    members: Vec<Vec<Neighbour>>,
    /// By this node's modem.
    rivals: Vec<Rivals>,
    /// No belief lapses before this.
    first_lapse: Option<Instant>,
    /// The latest word from each island on whether it has fiber.
    is_wide: BTreeMap<IslandId, bool>,
    changed: bool,
    changed_for_ordinary: bool,
}

impl Neighbour {
    pub fn is_doubted(&self) -> bool {
        self.doubted_until.is_some()
    }

    pub fn is_refusing(&self, is_urgent: bool) -> bool {
        self.refusals[usize::from(is_urgent)].1.is_some()
    }
}

impl Rivals {
    /// Brings the sums up to date after one member's backlog and head have changed from `old`.
    fn update(&mut self, members: &[Neighbour], member: usize, old: (Backlog, Option<Due>)) {
        let times = |backlog: Backlog| {
            if backlog.all > Span(0) {
                [backlog.pressing, backlog.all].map(Span::duration)
            } else {
                Default::default()
            }
        };
        let ([old_pressing, old_all], [pressing, all]) = (times(old.0), times(members[member].backlog));
        (self.pressing, self.all) = (self.pressing + pressing - old_pressing, self.all + all - old_all);
        self.head = if old.1.is_some() && old.1 == self.head {
            members.iter().filter_map(|neighbour| neighbour.head).min()
        } else {
            self.head.into_iter().chain(members[member].head).min()
        };
    }
}

impl Neighbours {
    pub fn new(member_counts: impl Iterator<Item = usize>) -> Self {
        let members: Vec<_> = member_counts.map(|count| vec![Neighbour::default(); count]).collect();
        Self {
            rivals: vec![Rivals::default(); members.len()],
            members,
            first_lapse: None,
            is_wide: BTreeMap::new(),
            changed: false,
            changed_for_ordinary: false,
        }
    }

    pub fn get(&self, modem: usize, member: Member) -> &Neighbour {
        &self.members[modem][usize::from(member)]
    }

    fn get_mut(&mut self, modem: usize, member: Member) -> &mut Neighbour {
        &mut self.members[modem][usize::from(member)]
    }

    pub fn rivals(&self, modem: usize) -> &Rivals {
        &self.rivals[modem]
    }

    fn expect_lapse(&mut self, at: Option<Instant>) {
        self.first_lapse = self.first_lapse.into_iter().chain(at).min();
    }

    pub fn heard(&mut self, now: Instant, modem: usize, member: Member) {
        let neighbour = self.get_mut(modem, member);
        (neighbour.heard_at, neighbour.misses) = (Some(now), 0);
    }

    pub fn set_room(&mut self, now: Instant, modem: usize, member: Member, room: Room, is_wired: bool) {
        let neighbour = self.get_mut(modem, member);
        let life = if room == Room::Tired { TIRED_LIFE } else { ROOM_LIFE };
        let until = (room != Room::Open && !is_wired).then_some(now + life);
        (neighbour.room_until, neighbour.said_room) = (until, room);
        let old = std::mem::replace(&mut neighbour.room, room);
        self.changed |= old != room && old.max(room) > Room::Tired;
        self.changed_for_ordinary |= old != room;
        self.expect_lapse(until);
    }

    pub fn set_status(
        &mut self,
        now: Instant,
        modem: usize,
        member: Member,
        backlog: Backlog,
        head: Option<Due>,
    ) {
        let neighbour = self.get_mut(modem, member);
        let life = if head.is_some() { STATUS_LIFE } else { HEADLESS_STATUS_LIFE };
        let old = (neighbour.backlog, neighbour.head);
        (neighbour.backlog, neighbour.head, neighbour.status_until) = (backlog, head, Some(now + life));
        self.rivals[modem].update(&self.members[modem], member.into(), old);
        self.expect_lapse(Some(now + life));
    }

    pub fn forget_oldest_head(&mut self, modem: usize) {
        let heads = self.members[modem].iter_mut().map(|neighbour| &mut neighbour.head);
        heads.filter(|head| head.is_some()).min().map(Option::take);
        self.rivals[modem].head = self.members[modem].iter().filter_map(|neighbour| neighbour.head).min();
    }

    /// Gives whether this was the last island known to be cut off.
    pub fn set_wide(&mut self, island: IslandId, is_wide: bool) -> bool {
        let was_wide = self.is_wide.insert(island, is_wide);
        self.changed |= was_wide != Some(is_wide);
        was_wide == Some(false) && self.is_wide.values().all(|&is_wide| is_wide)
    }

    pub fn is_wide(&self, island: IslandId) -> bool {
        self.is_wide.get(&island) == Some(&true)
    }

    pub fn knows_wide_island(&self) -> bool {
        self.is_wide.values().any(|&is_wide| is_wide)
    }

    pub fn knows_only_cut_islands(&self) -> bool {
        !self.is_wide.is_empty() && !self.knows_wide_island()
    }

    pub fn answered(&mut self, modem: usize, member: Member) {
        let neighbour = self.get_mut(modem, member);
        neighbour.unanswered = 0;
        self.changed |= neighbour.doubted_until.take().is_some();
    }

    /// Gives the number of misses in a row. Those of a member that is heard meanwhile count for
    /// little: they are likelier collisions than deafness.
    pub fn missed(&mut self, now: Instant, modem: usize, member: Member) -> u32 {
        let neighbour = self.get_mut(modem, member);
        neighbour.misses = neighbour.misses.saturating_add(1);
        neighbour.unanswered = neighbour.unanswered.saturating_add(1);
        let misses = neighbour.misses.max(neighbour.unanswered / 4);
        let is_lively = neighbour.heard_at.is_some_and(|at| now - at < LIVELY);
        if misses >= MISSES_TO_DOUBT + u32::from(is_lively) {
            self.doubt(now + Duration::from_secs(1 << misses.min(6)), modem, member);
        }
        misses
    }

    fn doubt(&mut self, until: Instant, modem: usize, member: Member) {
        self.changed |= self.get_mut(modem, member).doubted_until.replace(until).is_none();
        self.expect_lapse(Some(until));
    }

    /// Notes whether it kept all of a batch. One that didn't is left alone for a while.
    pub fn stored(&mut self, now: Instant, modem: usize, member: Member, is_urgent: bool, kept_all: bool) {
        let (count, until) = &mut self.get_mut(modem, member).refusals[usize::from(is_urgent)];
        *count = if kept_all { 0 } else { count.saturating_add(1) };
        if !kept_all {
            let first = Duration::from_secs(if is_urgent { 1 } else { 8 });
            let until = *until.insert(now + first * (1 << (*count - 1).min(5)));
            self.changed = true;
            self.expect_lapse(Some(until));
        }
    }

    pub fn expire(&mut self, now: Instant) {
        if self.first_lapse.take_if(|first| *first <= now).is_none() {
            return;
        }
        for modem in 0..self.members.len() {
            (0..self.members[modem].len()).for_each(|member| self.expire_member(now, modem, member));
        }
    }

    fn expire_member(&mut self, now: Instant, modem: usize, member: usize) {
        let lapses = |until: &mut Option<Instant>| until.take_if(|until| *until <= now).is_some();
        let neighbour = &mut self.members[modem][member];
        if lapses(&mut neighbour.room_until) {
            let is_short = neighbour.room > Room::Tired;
            self.changed |= is_short;
            neighbour.room = if is_short { Room::Tired } else { Room::Open };
            neighbour.room_until = is_short.then_some(now + 2 * ROOM_LIFE);
            self.changed_for_ordinary = true;
        }
        let has_lapsed = lapses(&mut neighbour.status_until);
        let [(_, ordinary), (_, urgent)] = &mut neighbour.refusals;
        self.changed |= lapses(&mut neighbour.doubted_until) | lapses(ordinary) | lapses(urgent);
        let left =
            [neighbour.room_until, neighbour.status_until, neighbour.doubted_until, *ordinary, *urgent];
        if has_lapsed {
            let old = (std::mem::take(&mut neighbour.backlog), neighbour.head.take());
            self.rivals[modem].update(&self.members[modem], member, old);
        }
        self.expect_lapse(left.into_iter().flatten().min());
    }

    /// Whether something has changed that only ordinary routes heed.
    pub fn take_changed_for_ordinary(&mut self) -> bool {
        std::mem::take(&mut self.changed_for_ordinary)
    }

    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn once_the_oldest_head_is_forgotten_the_next_is_the_one_to_yield_to() {
        let mut neighbours = Neighbours::new([3].into_iter());
        for (member, due) in [(0, 20), (2, 10)] {
            neighbours.set_status(Instant::ZERO, 0, member, Backlog::default(), Some(Due(due)));
        }
        for oldest in [Some(Due(10)), Some(Due(20)), None] {
            assert_eq!(neighbours.rivals(0).head, oldest);
            neighbours.forget_oldest_head(0);
        }
    }
}
