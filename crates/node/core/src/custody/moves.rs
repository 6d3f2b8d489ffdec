//! A bundle's moves within the node: in, on to its next target, and out.

use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Kind, Route, Standing, Trail};
use harbor_store::{Disk, Key};

use super::{
    Ack, Claim, Course, Custody, Entry, Exemption, Flag, Move, Place, Rank, Reason, Record, Role, Second,
    Stage, Tag, is_file,
};

/// When the sweep first looks at a copy that is kept for repair.
const FIRST_URGENT_REVIEW: Duration = Duration::from_secs(3);
const FIRST_REVIEW: Duration = Duration::from_secs(10);

impl<D: Disk> Custody<D> {
    /// Takes custody of a bundle that no app here has sent, unless there is no room. One that `can_leave`
    /// again at once may use the reserve.
    pub fn take_in(&mut self, now: Instant, bundle: Bundle, can_leave: impl FnOnce() -> bool) -> Option<Key> {
        self.take_in_as(now, bundle, false, Exemption::None, can_leave)
    }

    /// The same for one that no other node keeps for repair, so that it wants a mirror.
    pub fn take_in_alone(&mut self, now: Instant, bundle: Bundle, can_leave: bool) -> Option<Key> {
        self.take_in_as(now, bundle, true, Exemption::None, || can_leave)
            .inspect(|&key| self.expose(key, Rank::Second))
    }

    pub(super) fn inherit(
        &mut self,
        now: Instant,
        bundle: Bundle,
        rank: Rank,
        can_leave: bool,
    ) -> Option<Key> {
        self.take_in_as(now, bundle, rank == Rank::Second, Exemption::Inherited, || can_leave)
            .inspect(|&key| self.expose(key, rank))
    }

    pub(super) fn take_in_as(
        &mut self,
        now: Instant,
        bundle: Bundle,
        stands_alone: bool,
        mut exemption: Exemption,
        can_leave: impl FnOnce() -> bool,
    ) -> Option<Key> {
        let (id, course) = (bundle.envelope.id(), Course::of(&bundle.route));
        // Copies that are bound for different nodes are both needed.
        // Excess stands for no other copy, as a revoked node may have lied about its age.
        let is_excess = bundle.route.standing == Standing::Excess;
        let is_alike = |held: &Entry| {
            held.course.target == course.target
                && (is_excess || held.standing() != Standing::Excess || held.is_own())
        };
        if let Some((key, held)) = self.find(id, is_alike) {
            self.watched.note(key, bundle.envelope.kind, &bundle.envelope.sealed);
            return self.merge(key, held, &bundle.route);
        }
        if !self.can_take(&bundle, can_leave) {
            let bytes = bundle.envelope.sealed.len() as u64;
            self.note_want_of_room(Claim::of(bundle.envelope.kind, bundle.route.standing), bytes);
            self.make_room_for_refused(bytes);
            return None;
        }
        if exemption != Exemption::WaitsForAir && self.passes_alone(bundle.envelope.sealed.len() as u64) {
            exemption = Exemption::PassesAlone;
        }
        self.take(&Record { stands_alone, exemption, ..self.record_of(now, id, bundle) })
    }

    /// Makes a held copy stand for another as well, which has come by this route. Whoever had that one lets go on
    /// our word. So the record must say all that a new one would, and is rewritten unless it does.
    fn merge(&mut self, key: Key, mut held: Record, route: &Route) -> Option<Key> {
        let (entry, mut course) = (self.index.get(key)?, Course::of(route));
        self.apply(entry.tag(key), Move::GoRound(false));
        if course.stage == Stage::Copy {
            // It serves only one claimant, and the held one may be owed to more.
            course.stage = entry.course.stage;
        }
        let [holds_repair, is_repair] = [entry.standing(), route.standing].map(|it| it == Standing::Repair);
        // A note has that standing for its haste, which a refresh must not end.
        let standing = if holds_repair && !is_repair && entry.role != Role::Note {
            route.standing
        } else {
            held.bundle.route.standing
        };
        let reader = held.bundle.route.reader.or(route.reader);
        let merged = Route { standing, reader, ..course.onto(held.bundle.route.clone()) };
        let is_taken = self.store.is_flagged(key);
        let is_first_return = !held.has_returned
            && self.exposure.has(key)
            && !is_file(held.bundle.envelope.sealed.len() as u64);
        // A first copy becomes a repair only at a mirror that has it for repair too, whose word of that may follow.
        let may_be_ours = !is_repair || holds_repair || is_taken || is_first_return && entry.is_own();
        if !may_be_ours && matches!(entry.place, Place::Leaving(_)) {
            return Some(key);
        }
        if is_taken || is_first_return || merged != held.bundle.route {
            (held.bundle.route, held.has_returned) = (merged, true);
            let claim = Claim::of(held.bundle.envelope.kind, standing);
            self.can_store(claim).then(|| self.rewrite(key, &held).ok())??;
        }
        let tag = entry.tag(key);
        self.apply(tag, Move::Trail(route.trail));
        self.apply(tag, Move::Mark(Flag::Overland, route.overland));
        self.apply(tag, Move::Stand(standing));
        if !is_repair {
            self.apply(tag, Move::Tries(0));
            self.apply(tag, Move::Lane(held.bundle.lane()));
        }
        // Our own handover may be to the very node that is letting go, so it must count for nothing.
        self.send_on(key, course);
        Some(key)
    }

    /// Sends a bundle on another course, as one with any copy that is on that course already.
    pub fn redirect(&mut self, now: Instant, key: Key, course: Course) {
        let Some(entry) = self.index.get(key) else { return };
        let is_ahead = |held: &Entry| held.course.target == course.target;
        if self.index.with_fingerprint(entry.fingerprint).any(|(_, held)| is_ahead(&held))
            && self.copy(now, key, course, true).is_some()
        {
            return self.let_go_once_durable(key);
        }
        self.send_on(key, course);
    }

    /// For a file that has no room here beside the copy of it that is kept for repair. That copy goes on in its place,
    /// once for each repair, and also if it `is_refused` on its way to a keeper that has already sent the file on.
    /// Whoever brought the file keeps it, as a restart would forget this.
    pub fn send_kept_copy(&mut self, file: &Bundle, is_refused: impl Fn(&Entry) -> bool) {
        let course = Course::of(&file.route);
        let is_idle = |held: &Entry| {
            let is_free = match held.place {
                Place::Kept(_) => true,
                Place::Queued | Place::Leaving(_) | Place::Parked(_) => {
                    (held.course.stage, course.stage) == (Stage::Open, Stage::Forwarded) && is_refused(held)
                }
                Place::Mailbox | Place::Visiting(_) => false,
            };
            held.is_own() && held.course.target != course.target && is_free
        };
        if let Some((key, _)) = self.find(file.envelope.id(), is_idle) {
            self.send_on(key, course);
        }
    }

    fn can_take(&self, bundle: &Bundle, can_leave: impl FnOnce() -> bool) -> bool {
        let claim = Claim::of(bundle.envelope.kind, bundle.route.standing);
        let bytes = bundle.envelope.sealed.len() as u64;
        let is_modest = bundle.route.trail.brought_by.is_some_and(|county| self.is_modest(county, bytes));
        if bundle.route.trail.is_imported() && !is_modest && !self.has_room_for_imports(claim, bytes, false) {
            return self.has_room_for_imports(claim, bytes, true)
                && self.has_room_to_pass(claim, bytes)
                && can_leave()
                && self.can_store(claim);
        }
        // A note is what sets its mailbox's mail moving.
        let is_fair = claim.is_emergency()
            || is_modest
            || bundle.envelope.kind == Kind::Note
            || self.is_within_share_of(bundle.envelope.to, bundle.route.target, bytes);
        let has_room = is_fair && self.has_room(claim, bytes)
            || (is_fair || bundle.route.target == self.me)
                && self.has_room_to_pass(claim, bytes)
                && can_leave();
        has_room && self.can_store(claim)
    }

    /// Stores a record, whatever the quota says, and has it routed.
    pub fn take(&mut self, record: &Record) -> Option<Key> {
        let key = self.insert(record).ok()?;
        self.watched.note(key, record.bundle.envelope.kind, &record.bundle.envelope.sealed);
        self.unrouted[record.bundle.lane() as usize].push_back(key);
        Some(key)
    }

    /// Makes a second copy of a held bundle, with a course of its own.
    pub fn copy(&mut self, now: Instant, key: Key, course: Course, can_leave: bool) -> Option<Key> {
        let mut bundle = self.bundle(now, key)?;
        bundle.route = Route { trail: bundle.route.trail.afresh(), ..course.onto(bundle.route) };
        self.take_in(now, bundle, || can_leave)
    }

    /// Has a bundle routed afresh on this course. Any handover of it is void.
    pub fn send_on(&mut self, key: Key, course: Course) {
        self.offers.forget(key);
        // What it met on its way to one node says nothing of the way to another.
        if let Some(entry) =
            self.index.get(key).filter(|it| course.target.is_abroad() && it.course.target != course.target)
        {
            self.apply(entry.tag(key), Move::Trail(entry.trail.afresh()));
        }
        self.apply_at(key, Move::Route(course));
        self.requeue(key);
    }

    pub fn requeue(&mut self, key: Key) {
        self.apply_at(key, Move::Wait(Place::Queued));
    }

    pub fn has_unrouted(&self) -> bool {
        self.unrouted.iter().any(|keys| !keys.is_empty())
    }

    /// The next key to route, most urgent first.
    pub fn pop_unrouted(&mut self) -> Option<Key> {
        self.unrouted.iter_mut().find_map(|keys| keys.pop_front())
    }

    pub fn rest(&mut self, now: Instant, key: Key, span: Duration) {
        self.apply_at(key, Move::Wait(Place::Parked(self.clock.second(now) + span)));
    }

    /// Ends this node's part in carrying a bundle. A resident's own message stays for repair.
    pub fn let_go(&mut self, now: Instant, key: Key, entry: &Entry, reason: Reason) {
        if entry.role != Role::OwnMessage {
            self.apply(entry.tag(key), Move::End(reason));
            return;
        }
        let is_declined = self.offers.round(key).is_some_and(|round| !round.placed);
        self.await_receipt(now, key, entry);
        if !is_declined {
            self.apply(entry.tag(key), Move::Taken);
        }
    }

    /// Leaves a resident's message to repair. Nobody is known to have taken it, so it stays exposed, also after a restart.
    pub fn await_receipt(&mut self, now: Instant, key: Key, entry: &Entry) {
        let second = self.clock.second(now);
        self.offers.forget(key);
        self.stop_carrying(entry.tag(key), second);
        self.reviews
            .ask(key, second + if entry.lane.is_urgent() { FIRST_URGENT_REVIEW } else { FIRST_REVIEW });
    }

    /// Sets a bundle aside that another has taken.
    pub fn keep(&mut self, tag: Tag, since: Second) {
        self.stop_carrying(tag, since);
        self.apply(tag, Move::Taken);
    }

    fn stop_carrying(&mut self, tag: Tag, since: Second) {
        self.apply(tag, Move::Wait(Place::Kept(since)));
        self.apply(tag, Move::Mark(Flag::Overland, false));
        self.apply(tag, Move::Trail(Trail::NONE));
    }

    /// For a bundle that other records here now stand for. A crash could keep its removal and tear those, so it is
    /// handed over to them as to a neighbour.
    pub fn let_go_once_durable(&mut self, key: Key) {
        let ticket = self.hand_out(key);
        self.acknowledge(Ack::Superseded(ticket));
    }
}
