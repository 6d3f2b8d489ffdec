//! When an app is told "saved", and on how many machines its message is known to be.
//!
//! The first word waits a moment for a second disk. It is said again whenever the count changes, while that app stays
//! attached. A turn looks only at the messages that something has happened to.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;
use std::time::Duration;

use harbor_bundle::app::ToApp;
use harbor_bundle::{BundleId, Instant, Lane, Mailbox};
use harbor_region::NodeId;
use harbor_routing::Step;
use harbor_store::{Disk, Key};
use harbor_sync::Pace;

use super::Mirroring;
use super::holders::{Original, SHUNNING};
use super::lists::List;
use crate::apps::{AppId, Apps};
use crate::context::Context;
use crate::custody::{Entry, Fingerprint, Rank, Role, Tag, is_file};
use crate::post;
use crate::transit::journey;

/// The longest that "saved" waits for a second disk.
const PATIENCE: Duration = Duration::from_millis(250);
/// A count falls only if it is still lower after this, as a copy that moves is soon confirmed again.
const SETTLING: Duration = Duration::from_secs(5);
/// All are counted again after a change of holders, but no sooner than the first of these, and at the second in any case.
const RECOUNT_GAPS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(60)];
/// One in so many of those that nothing has asked for looks at steady words too, to forget those of expired messages.
const FULL_RECOUNT_EVERY: u32 = 30;
/// That looks at so many, this often.
const SLICE: (usize, Duration) = (512, Duration::from_millis(20));

/// A message, and the app that has submitted it.
type Asked = (BundleId, AppId);
const LEAST: Asked = (BundleId([0; 16]), AppId::LEAST);

#[derive(Clone, Copy)]
enum Word {
    /// It is said by then. Its sender's list counts as it was in this round.
    Unsaid(Instant, u64),
    Said {
        round: u64,
        machines: u8,
        /// The number of the attachment that heard it.
        attachment: u64,
        /// It has been seen with no train here that may stand for it.
        is_clear_of_trains: bool,
        is_falling: bool,
        /// Whatever could change its count would stir it.
        is_steady: bool,
    },
}

#[derive(Clone, Copy)]
struct Count {
    machines: u8,
    is_clear_of_trains: bool,
    is_steady: bool,
}

#[derive(Default)]
pub(super) struct Saved {
    words: BTreeMap<Asked, Word>,
    /// Those whose copies have changed in this turn.
    stirred: Vec<Asked>,
    /// By the ends of the first half of their wait, of the whole, and of the settling of a lower count.
    halfway: VecDeque<(Instant, Asked)>,
    unsaid: VecDeque<(Instant, Asked)>,
    falling: VecDeque<(Instant, Asked)>,
    /// Exposed records that may stand for residents' texts under another id. Some may have left.
    trains: BTreeSet<(Mailbox, Tag)>,
    behind_trains: BTreeSet<(Tag, Asked)>,
    /// Those that wait for a list's copy, by their rounds.
    behind_lists: BTreeSet<(List, u64, Asked)>,
    recount: Recount,
}

#[derive(Default)]
struct Recount {
    began: Option<Instant>,
    is_owed: bool,
    /// How many in a row were not owed. Most of those pass over the steady words.
    routine: u32,
    /// While one is under way: the last that it has looked at, and when it goes on.
    next: Option<(Asked, Instant)>,
}

impl Recount {
    fn next_start(&self) -> Instant {
        self.began.map_or(Instant::ZERO, |began| began + RECOUNT_GAPS[usize::from(!self.is_owed)])
    }
}

fn all_with(Fingerprint(start): Fingerprint) -> RangeInclusive<Asked> {
    let id = |fill| BundleId(std::array::from_fn(|place| *start.to_be_bytes().get(place).unwrap_or(&fill)));
    (id(u8::MIN), AppId::LEAST)..=(id(u8::MAX), AppId::GREATEST)
}

impl Saved {
    pub fn deadline(&self) -> Option<Instant> {
        let timers = [&self.halfway, &self.unsaid, &self.falling].map(|queue| queue.front().map(|it| it.0));
        let owed = (self.recount.is_owed && !self.words.is_empty()).then(|| self.recount.next_start());
        timers.into_iter().flatten().chain(self.recount.next.map(|it| it.1).or(owed)).min()
    }

    pub fn is_stirred(&self) -> bool {
        !self.stirred.is_empty()
    }

    /// Something has happened to this record, or to its copy.
    pub fn stir(&mut self, tag: Tag) {
        self.stirred.extend(self.words.range(all_with(tag.fingerprint())).map(|(&asked, _)| asked));
        let (least, greatest) = (all_with(Fingerprint(u32::MIN)), all_with(Fingerprint(u32::MAX)));
        let behind = self.behind_trains.extract_if((tag, *least.start())..=(tag, *greatest.end()), |_| true);
        self.stirred.extend(behind.map(|(_, asked)| asked));
    }

    /// Whether an app has yet to hear its first word of some message.
    pub fn is_waiting(&self) -> bool {
        !self.unsaid.is_empty()
    }

    pub fn waits_for(&self, list: List) -> bool {
        self.behind_lists.range((list, 0, LEAST)..).next().is_some_and(|it| it.0 == list)
    }

    /// That list's changes before this round are on a second disk.
    pub fn stir_listed(&mut self, list: List, round: u64) {
        let behind = self.behind_lists.extract_if((list, 0, LEAST)..(list, round, LEAST), |_| true);
        self.stirred.extend(behind.map(|it| it.2));
    }

    /// A node has come or gone, or a holder has given copies up.
    pub fn stir_all(&mut self) {
        self.stirred.extend(self.unsaid.iter().map(|it| it.1));
        self.recount.is_owed = true;
    }

    pub fn note_exposed(&mut self, tag: Tag, entry: &Entry, rank: Rank) {
        if (entry.role, entry.lane, rank) == (Role::Transit, Lane::Text, Rank::Second) {
            self.trains.insert((entry.to, tag));
        }
    }
}

impl Mirroring {
    /// A message is durable here.
    pub fn note_saved(&mut self, now: Instant, app: AppId, id: BundleId) {
        let (saved, asked) = (&mut self.saved, (id, app));
        if !matches!(saved.words.get(&asked), Some(Word::Unsaid(..))) {
            saved.words.insert(asked, Word::Unsaid(now + PATIENCE, self.lists.take_round()));
            saved.stirred.push(asked);
            saved.halfway.push_back((now + PATIENCE / 2, asked));
            saved.unsaid.push_back((now + PATIENCE, asked));
        }
    }

    pub(super) fn tell_apps<D: Disk>(&mut self, cx: &mut Context<D>, apps: &mut Apps) {
        let now = cx.now;
        for asked in std::mem::take(&mut self.saved.stirred) {
            self.review(cx, apps, asked, false);
        }
        while let Some((_, asked)) = pop_due(&mut self.saved.halfway, &self.saved.words, now) {
            self.awaited(cx, asked.0).into_iter().for_each(|tag| self.stand_in(cx, tag));
        }
        while let Some((_, asked)) = pop_due(&mut self.saved.unsaid, &self.saved.words, now) {
            self.review(cx, apps, asked, false);
        }
        while let Some((_, asked)) = self.saved.falling.pop_front_if(|(due, _)| *due <= now) {
            self.review(cx, apps, asked, true);
        }
        self.recount(cx, apps);
    }

    /// It also forgets the words of apps that have left, and of messages that have.
    fn recount<D: Disk>(&mut self, cx: &mut Context<D>, apps: &mut Apps) {
        let saved = &mut self.saved;
        let start = match saved.recount.next {
            Some((last, due)) if due <= cx.now => Excluded(last),
            None if saved.recount.next_start() <= cx.now => {
                let routine =
                    if saved.recount.is_owed { 0 } else { (saved.recount.routine + 1) % FULL_RECOUNT_EVERY };
                saved.recount = Recount { began: Some(cx.now), routine, ..Recount::default() };
                saved.behind_lists.retain(|(.., asked)| saved.words.contains_key(asked));
                saved.trains.retain(|&(_, tag)| cx.custody.exposed(tag).is_some());
                for queue in [&mut saved.halfway, &mut saved.unsaid, &mut saved.falling] {
                    queue.shrink_to(2 * queue.len());
                }
                Unbounded
            }
            _ => return,
        };
        let (mut due, mut last) = (Vec::new(), None);
        for (place, (&asked, word)) in saved.words.range((start, Unbounded)).take(SLICE.0).enumerate() {
            let is_steady = saved.recount.routine > 0
                && matches!(*word, Word::Said { is_steady: true, attachment, .. } if apps.attachment(asked.1) == Some(attachment));
            due.extend((!is_steady).then_some(asked));
            last = (place == SLICE.0 - 1).then_some(asked);
        }
        saved.recount.next = last.map(|last| (last, cx.now + SLICE.1));
        due.into_iter().for_each(|asked| self.review(cx, apps, asked, false));
    }

    fn review<D: Disk>(&mut self, cx: &mut Context<D>, apps: &mut Apps, asked: Asked, has_settled: bool) {
        let (id, app) = asked;
        let (Some(&Word::Unsaid(_, round)) | Some(&Word::Said { round, .. })) = self.saved.words.get(&asked)
        else {
            return;
        };
        let is_unlisted = self.is_unlisted(cx, apps, asked, round);
        let (said, was_clear, was_falling) = match self.saved.words.get(&asked) {
            None => return,
            Some(&Word::Unsaid(due, _)) => {
                let awaited = self.awaited(cx, id);
                let is_late = awaited.is_some() || is_unlisted && self.may_list_in_time(cx);
                if is_late && cx.now < due {
                    return;
                } else if is_late {
                    self.note_delay(cx, awaited);
                }
                apps.requests.pacing.note_saved(cx.now, is_late || due - cx.now < PATIENCE / 4);
                (None, false, false)
            }
            Some(&Word::Said { attachment, .. }) if apps.attachment(app) != Some(attachment) => {
                self.saved.words.remove(&asked);
                return;
            }
            Some(&Word::Said { machines, is_clear_of_trains, is_falling, .. }) => {
                (Some(machines), is_clear_of_trains, is_falling && !has_settled)
            }
        };
        let count = self.count(cx, asked, was_clear);
        let most = if is_unlisted && cx.ties.mirror().is_some() { 1 } else { 2 };
        let counted = count.map_or(said.unwrap_or(1), |it| it.machines.min(most));
        let is_falling = !has_settled && said > Some(counted);
        if is_falling && !was_falling {
            self.saved.falling.push_back((cx.now + SETTLING, asked));
        }
        let machines = said.filter(|_| is_falling).unwrap_or(counted);
        if said != Some(machines) {
            apps.tell(app, ToApp::Saved { id, machines });
        }
        match count.zip(apps.attachment(app)) {
            Some((Count { is_clear_of_trains, is_steady, .. }, attachment)) => {
                let is_falling = is_falling || was_falling;
                self.saved.words.insert(
                    asked,
                    Word::Said { round, machines, attachment, is_clear_of_trains, is_falling, is_steady },
                )
            }
            None => self.saved.words.remove(&asked),
        };
    }

    /// The machines that are known to have a resident's message. `None` if it is not here.
    ///
    /// No record says which texts a train stands for. So one that has been taken may be in any that is here for its mailbox.
    fn count<D: Disk>(&mut self, cx: &mut Context<D>, asked: Asked, is_clear: bool) -> Option<Count> {
        let whose = Fingerprint::of(asked.0);
        let (key, entry) =
            cx.custody.index.with_fingerprint(whose).find(|(_, it)| it.role == Role::OwnMessage)?;
        let mut here = Vec::from_iter(cx.custody.exposed_copies(whose));
        let is_taken = here.is_empty() && cx.custody.is_for_repair(key);
        if is_taken && !is_clear {
            let trains = self.saved.trains.range((entry.to, Tag::LEAST)..).take_while(|it| it.0 == entry.to);
            here.extend(trains.map(|it| it.1).filter(|&tag| cx.custody.exposed(tag).is_some()));
            self.saved.behind_trains.extend(here.iter().map(|&train| (train, asked)));
        }
        let is_copied = |&tag: &Tag| {
            self.holders
                .iter()
                .any(|(&node, it)| node != cx.me && it.is_known_to_have(Original::Message(tag)))
        };
        let is_elsewhere = if here.is_empty() {
            is_taken && is_way_open(cx, key, &entry)
        } else {
            here.iter().all(is_copied)
        };
        // Damage to a disk that fails can't be seen.
        let machines = if is_elsewhere && !cx.custody.store_stats().failing { 2 } else { 1 };
        // Routes by radio change unannounced.
        let is_steady = if is_taken {
            here.is_empty() && (entry.course.target == cx.me || cx.routes.reaches(entry.course.target))
        } else {
            !here.is_empty()
        };
        Some(Count { machines, is_clear_of_trains: is_taken && here.is_empty(), is_steady })
    }

    /// Whether a message that is still here waits for a copy of its sender's list. It is stirred when that ends.
    fn is_unlisted<D: Disk>(&mut self, cx: &mut Context<D>, apps: &Apps, asked: Asked, round: u64) -> bool {
        let Some(resident) = apps.resident(asked.1) else { return false };
        let lags = [true, false].map(|is_urgent| self.lists.lags_from((resident, is_urgent)) <= round);
        if lags == [false; 2] {
            return false;
        }
        let mut own = cx.custody.index.with_fingerprint(Fingerprint::of(asked.0));
        let own = own.find(|(_, it)| it.role == Role::OwnMessage);
        let is_unlisted = own.is_some_and(|(_, entry)| lags[0] || !entry.marks.is_emergency());
        if is_unlisted {
            self.saved.behind_lists.insert(((resident, lags[0]), round, asked));
            self.lists.hurry(cx.now);
        }
        is_unlisted
    }

    /// Otherwise the first word would wait for nothing.
    fn may_list_in_time<D>(&self, cx: &Context<D>) -> bool {
        let takes_more = |node| self.holders[node].refused[Rank::Second as usize].1 <= cx.now;
        self.sound.iter().any(takes_more)
            && (cx.ties.mirror().is_none() || self.is_mirror_near && !self.is_mirror_silent)
    }

    fn awaited<D: Disk>(&self, cx: &Context<D>, id: BundleId) -> Option<Tag> {
        cx.custody.exposed_copies(Fingerprint::of(id)).find(|&tag| self.is_awaited(tag))
    }

    /// A mirror that is late may be cut off, which takes seconds to show. So the text goes to the second folder too, and by
    /// each other link that leads to a holder, unless the mirror's way is slow enough to explain it.
    fn stand_in<D: Disk>(&mut self, cx: &mut Context<D>, tag: Tag) {
        let original = Original::Message(tag);
        let given = |node: &_| Some((*node, *self.holders[node].given.get(&original)?));
        let Some((late, bytes)) = self.sound.iter().find_map(given) else { return };
        if is_file(bytes.into()) || self.sound.len() == 1 {
            return;
        }
        let way = cx.routes.own_way(late).filter(|way| {
            2 * way.delay + Duration::from_secs_f64(f64::from(bytes) / way.bytes_per_s as f64) < PATIENCE / 4
        });
        let mut tried = Vec::from_iter(way.map(|way| way.neighbour));
        for node in self.sound.clone() {
            let first = cx.routes.own_way(node).map(|way| way.neighbour);
            let is_apart = node == cx.me || way.is_some() && first.is_some_and(|it| !tried.contains(&it));
            if is_apart && self.holders[&node].has_room(cx, node, original, bytes) {
                tried.extend(first);
                self.give(cx, node, original, bytes);
            }
        }
    }

    fn note_delay<D: Disk>(&mut self, cx: &mut Context<D>, awaited: Option<Tag>) {
        cx.tally.count("saved_before_mirrored");
        self.is_mirror_silent |= cx.now - self.last_heard >= PATIENCE;
        let Some(original) = awaited.map(Original::Message) else { return };
        for holder in self.holders.values_mut().filter(|holder| holder.owes(original)) {
            if !is_file(holder.given[&original].into()) {
                holder.slow_until = cx.now + SHUNNING;
            }
        }
    }
}

/// Whether a holder's way leaves it time to answer for a text before "saved" must be said.
pub(super) fn is_near<D>(cx: &mut Context<D>, holder: NodeId) -> bool {
    holder != cx.me
        && post::pace(cx, holder) == Pace::LINK
        && cx.routes.own_way(holder).is_some_and(|way| 2 * way.delay < PATIENCE / 2)
}

/// Whether its target can still be reached. Otherwise whoever took the message may be gone.
fn is_way_open<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    let target = entry.course.target;
    target == cx.me || cx.routes.reaches(target) || {
        let journey = journey(cx, key, entry);
        // A way by links alone is only being given time to come back.
        let is_open =
            |it: Step| !it.is_blocked && (it.metered_hops > 0 || it.has_window || target.is_abroad());
        cx.routes.route(cx.now, journey).is_some_and(is_open)
    }
}

/// The next whose time has come. Those that have been said meanwhile are dropped, so that they wake nobody.
fn pop_due(
    queue: &mut VecDeque<(Instant, Asked)>,
    words: &BTreeMap<Asked, Word>,
    now: Instant,
) -> Option<(Instant, Asked)> {
    while queue.pop_front_if(|(_, asked)| !matches!(words.get(asked), Some(Word::Unsaid(..)))).is_some() {}
    queue.pop_front_if(|(due, _)| *due <= now)
}
