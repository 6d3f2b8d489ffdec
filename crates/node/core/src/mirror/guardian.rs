//! A node as a mirror: it keeps its wards' copies while it has room, and sends them on when a ward falls silent.
//!
//! A copy has its message's age, standing and deferral, so it goes as a first copy, in its old place in every queue. A
//! note of that stays for the ward, who then need not send its own backlog if it comes back.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Instant, Kind};
use harbor_region::NodeId;
use harbor_store::{Disk, Error, Key, Mark};
use harbor_sync::{Pace, Peer, Turn};

use super::copies::{Copies, Copy, Room, Shelf};
use super::rows::{self, Item, Name, ToHolder, ToWard};
use super::ties::Run;
use crate::apps::Deposits;
use crate::context::Context;
use crate::custody::{Claim, Move, Rank};
use crate::post::{self, Topic};

/// The silence after which emergencies go on, and then all else. By the last, no ward needs word of that any more.
/// A needless copy of an emergency costs little. A ward that lives has vouched for itself long before the second.
const SILENCES: [Duration; 3] =
    [Duration::from_secs(3), Duration::from_secs(60), Duration::from_secs(3 * 86_400)];
/// A ward whose disk fails doesn't read it, and so finds no damage. After the first of these its copies may be the last, and
/// go on as a silent ward's do. A disk that keeps failing and recovering has that done once in the second.
const RESCUE_WAITS: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(3600)];
/// A ward may restart so fast that no link is seen to drop.
const MEET_EVERY: Duration = Duration::from_secs(300);
/// For what has found no room, or could not be read.
const TRY_AGAIN: Duration = Duration::from_secs(10);
/// After a write has failed. A file may have met a limit on its user, which shows only in that way.
const FILES_PAUSE: Duration = Duration::from_secs(3600);
/// Pieces sent on in one turn.
const SLICE: usize = 1024;
/// Once the store is this full, third copies give way, and wards are asked to move the rest. Texts are refused only later.
const FULLEST_PERCENT: u64 = 70;

/// So long after second copies have kept mail out, wards are asked to move them. Its sender is told to try again sooner.
const WANT_LASTS: Duration = Duration::from_secs(600);

pub struct Guardian {
    copies: Copies,
    wards: BTreeMap<NodeId, Ward>,
    /// After a try at giving way that left too much.
    next_clearing: Instant,
    takes_files_from: Instant,
    is_crowded: bool,
    wants_room_until: Instant,
    /// A copy waits for its successor's sync, or a ward has begun or ceased to answer since its review.
    is_unsettled: bool,
}

struct Ward {
    peer: Peer<Name>,
    is_reached: bool,
    next_meeting: Instant,
    link_changes: u64,
    /// While IP reaches it, and it takes nothing back.
    unanswered_since: Option<Instant>,
    /// While it says that its disk fails: when its copies go on for that, and whether they have begun to.
    rescue: Option<(Instant, bool)>,
    next_rescue: Instant,
    /// The start of the silence that was last acted on, and how many of the [`SILENCES`] had passed.
    acted_on: Option<(Instant, usize)>,
    discharged_at: Option<Instant>,
    next_action: Option<Instant>,
    sent: BTreeMap<Item, Successor>,
}

/// The record in custody here that stands for a copy, once it is durable.
struct Successor {
    key: Key,
    mark: Mark,
    run: Run,
}

impl Guardian {
    pub fn new(copies: Copies) -> Self {
        let (wards, next_clearing, takes_files_from, is_crowded, wants_room_until) = Default::default();
        Self {
            copies,
            wards,
            next_clearing,
            takes_files_from,
            is_crowded,
            wants_room_until,
            is_unsettled: false,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let of = |ward: &Ward| [ward.next_action, ward.peer.deadline().filter(|_| ward.is_reached)];
        self.wards.values().flat_map(of).flatten().min()
    }

    pub fn has_input<D: Disk>(&self, cx: &mut Context<D>) -> bool {
        // The copies' limit falls as other mail comes.
        let is_near_limit = self.copies.bytes() > limit_bytes(cx, &self.copies) / 10 * 9;
        post::has_any(cx, Topic::ToMirror)
            || self.is_crowded
            || is_near_limit
            || self.is_unsettled
            || self.copies.has_answers_by(cx.custody.store_mut().durable())
    }

    pub fn drive<D: Disk>(&mut self, cx: &mut Context<D>, deposits: &mut Deposits) {
        let (now, letters) = (cx.now, post::take::<D, ToHolder>(cx, Topic::ToMirror));
        for node in self.copies.wards().chain(letters.iter().map(|letter| letter.0)) {
            self.wards.entry(node).or_insert_with(|| Ward::new(cx, node));
        }
        self.wards.iter_mut().for_each(|(&node, ward)| ward.review(cx, node, &mut self.copies));
        let store = cx.custody.store_stats();
        if store.failing && !store.hung {
            self.takes_files_from = now + FILES_PAUSE;
        }
        for (node, letter) in letters {
            let Some(ward) = self.wards.get_mut(&node) else { continue };
            let room = room(cx, &self.copies, self.takes_files_from <= now);
            self.copies.hear(now, &mut shelf(cx), (node, &mut ward.peer), letter, room);
        }
        self.copies.end_lingering(cx.custody.store_mut());
        for node in self.copies.scrub(now, cx.custody.store_mut()) {
            self.wards.entry(node).and_modify(|ward| ward.peer.meet());
        }
        self.give_way(cx);
        self.review_crowding(cx);
        for (&node, ward) in &mut self.wards {
            ward.act(cx, node, &mut self.copies, deposits);
            if ward.is_reached {
                for letter in self.copies.letters(now, &mut shelf(cx), (node, &mut ward.peer)) {
                    let letter = ToWard { is_crowded: self.is_crowded, ..letter };
                    post::send_as(cx, node, Topic::FromMirror, letter.is_urgent, &letter);
                }
            }
        }
        cx.custody.set_copy_bytes(self.copies.bytes(), self.shared_bytes(false), self.shared_bytes(true));
        cx.custody.drain_quota();
        self.is_unsettled = self.wards.values().any(|ward| {
            !ward.sent.is_empty()
                || ward.unanswered_since.is_some() != (ward.is_reached && ward.peer.is_unanswered())
        });
    }

    /// Only a spare copy that a ward in reach still has may go. Its record may be corrupt unnoticed, so it is first asked for
    /// the row again, which makes it read that. "Saved" rests on the others, which stay until their ward takes them back.
    fn give_way<D: Disk>(&mut self, cx: &mut Context<D>) {
        let (bytes, limit_bytes) = (self.copies.bytes(), limit_bytes(cx, &self.copies));
        if bytes <= limit_bytes
            || cx.now < self.next_clearing
            || self.shared_bytes(true) == 0
            || !self.copies.can_give_way(cx.custody.store_mut())
        {
            return;
        }
        self.next_clearing = cx.now + TRY_AGAIN / 10;
        let wards = self.wards.iter().filter(|(_, ward)| ward.is_sound());
        let items = wards.flat_map(|(&node, _)| self.copies.shared_items(node).map(move |it| (it, node)));
        let mut items = Vec::from_iter(items.filter(|((item, copy), _)| copy.is_spare(*item)));
        items.sort_by_key(|((item, copy), _)| copy.order_of_yielding(*item));
        // A tenth more, so that a store which goes on filling doesn't do this for each bundle.
        let (excess_bytes, mut freed_bytes) = (bytes - limit_bytes / 10 * 9, 0);
        while let Some(((item, _), node)) = items.pop_if(|_| freed_bytes < excess_bytes) {
            cx.tally.drop("copy_gave_way");
            freed_bytes += self.copies.begin_yielding(node, item);
            if matches!(item, Item::Sent(_)) {
                self.copies.remove(cx.custody.store_mut(), node, item);
            }
            if let Some(ward) = self.wards.get_mut(&node) {
                rows::send_label(&mut ward.peer, item, Turn::Usual);
            }
        }
    }

    /// Of the copies whose wards have their own.
    fn shared_bytes(&self, is_spare: bool) -> u64 {
        let sound = self.wards.iter().filter(|(_, ward)| ward.is_sound());
        sound.map(|(&node, _)| self.copies.bytes_of(node, is_spare)).sum()
    }

    /// The wards hear of a change at once. It lasts until there is room for new copies again.
    fn review_crowding<D: Disk>(&mut self, cx: &mut Context<D>) {
        if cx.custody.take_want_of_room() {
            self.wants_room_until = cx.now + WANT_LASTS;
        }
        let limit_bytes = limit_bytes(cx, &self.copies) / 10 * if self.is_crowded { 9 } else { 10 };
        let is_crowded =
            self.copies.bytes() - self.shared_bytes(true) > limit_bytes || cx.now < self.wants_room_until;
        if std::mem::replace(&mut self.is_crowded, is_crowded) != is_crowded {
            self.wards.values_mut().filter(|ward| ward.is_reached).for_each(|ward| ward.peer.meet());
        }
    }
}

impl Ward {
    fn new<D>(cx: &mut Context<D>, node: NodeId) -> Self {
        cx.ties.watch(node);
        let (is_reached, next_meeting, unanswered_since, acted_on, discharged_at, next_action, sent) =
            Default::default();
        Self {
            peer: rows::peer(0, Pace::LINK),
            is_reached,
            next_meeting,
            link_changes: 0,
            rescue: None,
            next_rescue: Instant::ZERO,
            unanswered_since,
            acted_on,
            discharged_at,
            next_action,
            sent,
        }
    }

    /// Otherwise its copies here may be the last.
    fn is_sound(&self) -> bool {
        self.is_reached && self.unanswered_since.is_none() && self.rescued_from().is_none()
    }

    fn rescued_from(&self) -> Option<Instant> {
        self.rescue.filter(|&(_, has_begun)| has_begun).map(|(from, _)| from)
    }

    fn review<D: Disk>(&mut self, cx: &mut Context<D>, node: NodeId, copies: &mut Copies) {
        let was_sound = self.is_sound();
        if !std::mem::replace(&mut self.is_reached, cx.routes.reaches(node)) && self.is_reached {
            let compares = self.next_meeting == Instant::ZERO || copies.items(node).next().is_some();
            (self.peer, self.next_meeting) = (rows::new_peer(cx, node, compares), cx.now + MEET_EVERY);
        }
        // A ward that has restarted doesn't turn to a holder whose disk fails, so that must ask.
        let is_failing = cx.custody.store_stats().failing;
        let has_news =
            std::mem::replace(&mut self.link_changes, cx.routes.link_changes()) != self.link_changes;
        if self.is_reached && has_news {
            self.peer.set_pace(post::pace(cx, node));
        }
        if self.is_reached && (self.next_meeting <= cx.now || is_failing && has_news) {
            self.next_meeting = cx.now + MEET_EVERY;
            if is_failing || copies.items(node).any(|(item, _)| matches!(item, Item::Message { .. })) {
                self.peer.meet();
            }
        }
        let is_unanswered = self.is_reached && self.peer.is_unanswered();
        self.unanswered_since = is_unanswered.then(|| self.unanswered_since.unwrap_or(cx.now));
        self.rescue = (self.is_reached && cx.routes.is_ailing(node)).then(|| {
            let from = self.rescue.map_or(self.next_rescue.max(cx.now + RESCUE_WAITS[0]), |it| it.0);
            (from, from <= cx.now)
        });
        self.next_rescue = self.rescued_from().map_or(self.next_rescue, |from| from + RESCUE_WAITS[1]);
        if was_sound && !self.is_sound() && copies.take_up_lingering(cx.custody.store_mut(), node) {
            self.peer.meet();
        }
    }

    fn act<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        node: NodeId,
        copies: &mut Copies,
        deposits: &mut Deposits,
    ) {
        // A ward that is back may be given those very records, and counts on the copies that it finds here.
        if self.is_sound() {
            self.sent.clear();
        } else if self.is_reached {
            self.sent.retain(|item, successor| {
                let held = cx.custody.index.get(successor.key).map(|entry| entry.fingerprint);
                matches!(item, Item::Message { tag, .. } if held == Some(tag.fingerprint()))
            });
        }
        // A crash could keep a copy's removal and tear the record that stands for it, so the copy goes only now.
        let durable = cx.custody.store_mut().durable();
        for (item, Successor { run, .. }) in self.sent.extract_if(.., |_, it| it.mark <= durable) {
            copies.remove(cx.custody.store_mut(), node, item);
            self.peer.note_change(item.label());
            if let Item::Message { pieces: 1, tag } = item {
                copies.put(&mut shelf(cx), node, run, (Item::Sent(tag), 0), &[]);
                self.peer.note_change((Item::Sent(tag), 0));
            }
        }
        let discharged = cx.ties.discharged(node);
        if discharged.is_some() && self.discharged_at.is_none() {
            let is_needless = |(item, copy): &(Item, Copy)| {
                matches!(item, Item::Message { .. }) && Some(copy.run) == discharged
            };
            for (item, _) in Vec::from_iter(copies.items(node).filter(is_needless)) {
                copies.remove(cx.custody.store_mut(), node, item);
            }
        }
        // It says no more after that, and knows nothing of what is left from its earlier runs.
        self.discharged_at = discharged.map(|_| self.discharged_at.unwrap_or(cx.now));
        let Some(since) = cx
            .ties
            .silent_from(node)
            .or(self.discharged_at)
            .or(self.rescued_from())
            .or(self.unanswered_since)
        else {
            return self.next_action = None;
        };
        let passed = SILENCES.iter().filter(|&&silence| since + silence <= cx.now).count();
        let passed = if self.rescued_from().is_some() { passed.max(2) } else { passed };
        let is_due = self.next_action.is_some_and(|due| due <= cx.now);
        if self.acted_on.replace((since, passed)) == Some((since, passed)) && !is_due {
            return;
        }
        let is_ripe = |(item, copy): &(Item, Copy)| {
            let silence = if matches!(item, Item::Sent(_)) { 2 } else { usize::from(!copy.is_emergency) };
            silence < passed && !self.sent.contains_key(item)
        };
        let (mut pieces, mut again) = (0, None);
        // Busy links that flap can lose every answer for a minute. A ward that they still reach, with a sound disk, has all
        // that it had in its latest run.
        let is_standing =
            self.unanswered_since.is_some() && post::is_linked(cx, node) && !cx.routes.is_ailing(node);
        let whole_run = cx.ties.run_of(node).filter(|_| is_standing);
        for (item, copy) in Vec::from_iter(copies.items(node).filter(is_ripe)) {
            if Some(copy.run) == whole_run {
                again = Some(cx.now + TRY_AGAIN);
                continue;
            }
            if pieces >= SLICE {
                again = Some(cx.now);
                break;
            }
            match send_on(cx, node, item, copies, deposits) {
                Outcome::InCustody(key) => {
                    self.sent
                        .insert(item, Successor { key, mark: cx.custody.store_mut().mark(), run: copy.run });
                }
                Outcome::Done => copies.remove(cx.custody.store_mut(), node, item),
                Outcome::NotYet => {
                    again = Some(cx.now + TRY_AGAIN);
                    continue;
                }
            }
            pieces += usize::from(item.pieces());
        }
        self.next_action =
            SILENCES.get(passed).map(|&silence| since + silence).into_iter().chain(again).min();
    }
}

enum Outcome {
    InCustody(Key),
    /// Nothing more can be done with it.
    Done,
    NotYet,
}

fn send_on<D: Disk>(
    cx: &mut Context<D>,
    ward: NodeId,
    item: Item,
    copies: &Copies,
    deposits: &mut Deposits,
) -> Outcome {
    match (item, copies.read_all(&mut shelf(cx), ward, item)) {
        (_, Err(Error::Disk(_))) => return Outcome::NotYet,
        (Item::Roster { .. }, Ok(pieces)) => {
            cx.ties.stand_in_for(ward);
            if !deposits.take_in(cx.custody.store_mut(), &pieces.concat()) {
                return Outcome::NotYet;
            }
        }
        (Item::Message { tag, .. }, Ok(pieces)) if let Some(record) = rows::assemble(tag, &pieces) => {
            let (rank, had_arrived) = (record.rank(), record.bundle.route.target == ward);
            let is_text_at_home =
                record.bundle.envelope.to.home == ward && record.bundle.envelope.kind == Kind::Normal;
            cx.custody.begin_exchange(record.bundle.envelope.sealed.len() as u64);
            let key = cx.take_over(record.bundle, rank);
            cx.custody.end_exchange();
            let Some(key) = key else { return Outcome::NotYet };
            let is_untried = cx.custody.index.get(key).is_some_and(|entry| entry.tries == 0);
            if is_untried && had_arrived && (rank == Rank::Third || is_text_at_home) {
                // It has made its journey once, so the operator is not told that it is stuck, and a text yields on its way back.
                cx.custody.apply_at(key, Move::Tries(1));
            }
            cx.tally.count("sent_for_ward");
            return Outcome::InCustody(key);
        }
        _ => {}
    }
    Outcome::Done
}

fn shelf<'a, D: Disk>(cx: &'a mut Context<D>) -> Shelf<'a, D> {
    let uptime = cx.custody.clock.uptime(cx.now);
    let (store, index) = cx.custody.store_and_index();
    Shelf { store, bundles: Some(index), uptime }
}

/// What the store leaves to copies.
fn limit_bytes<D: Disk>(cx: &Context<D>, copies: &Copies) -> u64 {
    let others_bytes = cx.custody.store_stats().live_bytes.saturating_sub(copies.bytes());
    let left_bytes = (cx.custody.quota_bytes() / 100 * FULLEST_PERCENT).saturating_sub(others_bytes);
    if cx.custody.needs_room_of_aside() { 0 } else { left_bytes }
}

fn room<D: Disk>(cx: &Context<D>, copies: &Copies, takes_files: bool) -> Room {
    let takes_any = cx.custody.disk_allows(Claim::Bulk);
    let limit_bytes = if takes_any { limit_bytes(cx, copies) / 10 * 9 } else { 0 };
    Room {
        quota_bytes: cx.custody.quota_bytes(),
        limit_bytes,
        file_bytes: if takes_files { limit_bytes } else { 0 },
    }
}
