//! The ward's side: each exposed message and each roster is given to a holder.
//! Calls are given to the second folder while there is no mirror.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Instant, Lane};
use harbor_region::NodeId;
use harbor_routing::Journey;
use harbor_store::{Disk, Key, Mark};
use harbor_sync::{Message, Pace, Turn};

use super::duplicates;
use super::holders::{Holder, Original, SHUNNING, View, is_far};
use super::lists::{Lists, SLOW_WAITS};
use super::queued::{LINKS_WAIT, may_link};
use super::returns;
use super::rolls;
use super::rows::{Item, MOST_ITEMS, Name, Progress, ToHolder, ToWard, new_peer};
use super::saved::{self, Saved};
use super::scrub::Scrub;
use super::ties;
use crate::apps::Apps;
use crate::context::Context;
use crate::custody::{Entry, Place, Rank, Release, Tag, is_file};
use crate::post::{self, Topic};
use crate::transit::journey;

/// A text and a file that are leaving by IP, or being delivered, get no copy if that is over by then. No "saved" waits for a
/// third copy, so that has as long as a file.
const RESPITES: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(2)];

/// A sound holder has heard of a release by then.
const HEARING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Mirroring {
    pub(super) holders: BTreeMap<NodeId, Holder>,
    /// Those that are in reach and answer, best first.
    pub(super) sound: Vec<NodeId>,
    /// One has begun or ceased to answer since those were listed.
    has_other_sound: bool,
    /// Messages that may soon need no copy, and the ends of such respites.
    respited: BTreeSet<Tag>,
    leaving: BTreeSet<(Instant, Tag)>,
    /// When all that has no sound holder is next looked for.
    next_search: Option<Instant>,
    pub(super) lists: Lists,
    link_changes: u64,
    next_meeting: Option<Instant>,
    pub(super) saved: Saved,
    /// When another node last wrote, and whether a copy has gone unanswered since.
    pub(super) last_heard: Instant,
    pub(super) is_mirror_silent: bool,
    /// The best holder is another node, by a way that can answer a text in time.
    pub(super) is_mirror_near: bool,
    /// This node's disk was failing at the last turn.
    was_failing: bool,
    has_started: bool,
    /// False while all that lacks a holder is being given one, which no app waits for.
    has_searched: bool,
    /// Acknowledgements of what has come back, which wait for the disk.
    acknowledgements: Vec<(Mark, NodeId, Message<Name>, Progress)>,
    /// Releases that a holder has yet to hear of, by when they are written down.
    unheard: VecDeque<(Instant, Release)>,
    file: Option<(Item, Bytes)>,
    scrub: Scrub<Key>,
    damaged_records: u64,
    pub folder: Option<FolderPost>,
    folder_opened: Option<Instant>,
}

/// The letters that the driver carries to the second folder, and back.
#[derive(Default)]
pub struct FolderPost {
    pub outgoing: VecDeque<Bytes>,
    pub incoming: Vec<Bytes>,
}

impl Mirroring {
    pub fn has_input<D: Disk>(&self, cx: &mut Context<D>, apps: &Apps) -> bool {
        let durable = cx.custody.store_mut().durable();
        cx.custody.has_exposure_changes()
            || self.saved.is_stirred()
            || post::has_any(cx, Topic::FromMirror)
            || post::has_any(cx, Topic::Files)
            || cx.custody.has_releases()
            || apps.deposits.has_changes()
            || apps.desks.has_changes()
            || self.folder.as_ref().is_some_and(|folder| !folder.incoming.is_empty())
            || self.acknowledgements.iter().any(|&(mark, ..)| mark <= durable)
            || !cx.duplicates.is_idle()
            || self.has_other_sound
            // One whose letter has come from out of reach was taken to be in it.
            || self.holders.iter().any(|(&node, it)| it.is_reached != cx.routes.reaches(node))
    }

    /// Call it after routing and delivery.
    pub fn drive<D: Disk>(&mut self, cx: &mut Context<D>, apps: &mut Apps) {
        self.folder_opened = self.folder_opened.or(self.folder.as_ref().map(|_| cx.now));
        if !std::mem::replace(&mut self.has_started, true) {
            Vec::from_iter(cx.custody.all_exposed()).into_iter().for_each(|tag| self.note_change(cx, tag));
        }
        if std::mem::replace(&mut self.was_failing, cx.custody.store_stats().failing) != self.was_failing {
            self.saved.stir_all();
        }
        self.review_holders(cx);
        if self.next_search.take_if(|due| *due <= cx.now).is_some() {
            self.has_searched = false;
            self.search(cx, apps);
        }
        self.has_searched = true;
        let mut letters = post::take(cx, Topic::FromMirror);
        letters.retain(|&(node, _)| node != cx.me);
        let from_folder = self.folder.iter_mut().flat_map(|folder| folder.incoming.drain(..));
        letters.extend(from_folder.filter_map(|letter| Some((cx.me, postcard::from_bytes(&letter).ok()?))));
        letters.into_iter().for_each(|(node, letter)| self.hear(cx, apps, node, letter));
        if !self.sound.is_empty() && !cx.custody.store_stats().failing {
            self.scrub.drive(cx.now, |after| cx.custody.check_exposed(cx.now, after));
        }
        self.take_changes(cx, apps);
        self.review_releases(cx);
        let me = cx.me;
        duplicates::drive(cx, |tag, rank| match rank {
            Rank::Second => {
                !self.sound.iter().any(|node| *node != me && self.holders[node].has(Original::Message(tag)))
            }
            Rank::Third => self.is_awaited(tag),
        });
        self.tell_apps(cx, apps);
        apps.requests.pacing.has_quick_mirror = self.is_mirror_near && !self.is_mirror_silent;
        apps.digests.is_calling_rolls =
            self.sound.iter().any(|node| self.holders[node].peer.puts_meeting_off);
        self.write(cx, apps);
        let answers = |node: &NodeId| self.holders.get(node).is_none_or(|it| !it.peer.is_unanswered());
        let candidates = cx.ties.candidates().iter().chain(self.folder.as_ref().map(|_| &me));
        self.has_other_sound = !candidates.filter(|node| answers(node)).eq(&self.sound);
    }

    pub fn deadline(&self) -> Option<Instant> {
        let peers = self.holders.values().filter(|it| it.is_reached).filter_map(|it| it.peer.deadline());
        let timers = [
            self.leaving.first().map(|it| it.0),
            self.next_search,
            self.next_meeting,
            self.lists.deadline(),
            self.unheard.front().map(|it| it.0),
            self.saved.deadline(),
        ];
        peers.chain(timers.into_iter().flatten()).min()
    }

    pub(super) fn is_awaited(&self, tag: Tag) -> bool {
        let is_owed = |node| self.holders[node].owes(Original::Message(tag));
        self.sound.iter().any(is_owed) || !self.sound.is_empty() && self.respited.contains(&tag)
    }

    fn note_change<D: Disk>(&mut self, cx: &Context<D>, tag: Tag) {
        self.saved.stir(tag);
        if let Some(entry) = cx.custody.exposed(tag) {
            self.saved.note_exposed(tag, &entry, cx.custody.rank(tag.key()));
        }
    }

    fn holder<D>(&mut self, cx: &mut Context<D>, node: NodeId) -> &mut Holder {
        self.holders.entry(node).or_insert_with(|| Holder::new(new_peer(cx, node, true)))
    }

    fn review_holders<D: Disk>(&mut self, cx: &mut Context<D>) {
        for (&node, holder) in &mut self.holders {
            if std::mem::replace(&mut holder.is_reached, cx.routes.reaches(node)) != holder.is_reached {
                self.saved.stir_all();
                self.lists.is_in_doubt = true;
                if holder.is_reached {
                    holder.meet_anew(new_peer(cx, node, !holder.given.is_empty()));
                }
            }
        }
        // A holder may lose its disk and be back so fast that it is never seen out of reach.
        if std::mem::replace(&mut self.link_changes, cx.routes.link_changes()) != self.link_changes {
            self.saved.stir_all();
            self.next_meeting.get_or_insert(cx.now + LINKS_WAIT);
            for (&node, holder) in &mut self.holders {
                if holder.is_reached && node != cx.me {
                    holder.peer.set_pace(post::pace(cx, node));
                }
            }
        }
        if self.next_meeting.take_if(|due| *due <= cx.now).is_some() {
            let linked = self
                .holders
                .iter_mut()
                .filter(|(node, it)| !it.given.is_empty() && post::is_linked(cx, **node));
            linked.for_each(|(_, holder)| holder.peer.meet());
        }
        let mut sound = Vec::from(cx.ties.candidates());
        sound.extend(self.folder.as_ref().map(|_| cx.me));
        sound.retain(|&node| !self.holder(cx, node).peer.is_unanswered());
        if sound != self.sound {
            // One whose disk had failed refused for want of that.
            for &node in sound.iter().filter(|node| !self.sound.contains(node)) {
                self.holders.entry(node).and_modify(|holder| holder.refused = Default::default());
            }
            // A whole backlog is not copied to the second folder for the moment in which links come up.
            self.search_by(
                cx.now + if sound == [cx.me] && may_link(cx) { LINKS_WAIT } else { Duration::ZERO },
            );
            self.is_mirror_near = sound.first().is_some_and(|&node| saved::is_near(cx, node));
            self.sound = sound;
            self.saved.stir_all();
        }
    }

    fn best(&self, me: NodeId) -> Option<NodeId> {
        self.sound.iter().copied().min_by_key(|&node| (node == me, self.holders[&node].is_crowded))
    }

    fn search_by(&mut self, due: Instant) {
        self.next_search = Some(self.next_search.map_or(due, |next| next.min(due)));
    }

    /// Finds a holder for all that has none as safe as the best: a node of this island, any other, or the second folder.
    fn search<D: Disk>(&mut self, cx: &mut Context<D>, apps: &Apps) {
        let Some(best) = self.best(cx.me) else { return };
        let standing = |node| (risk(cx, node), self.holders[&node].is_crowded);
        let safest = Vec::from_iter(self.sound.iter().filter(|&&node| standing(node) == standing(best)));
        let all =
            cx.custody.all_exposed().map(Original::Message).chain(apps.deposits.ids().map(Original::Roster));
        let all = all.chain(apps.desks.editions().map(Original::Call));
        let wanting = all.filter(|it| safest.iter().all(|node| !self.holders[node].given.contains_key(it)));
        let mut by_rank = [Vec::new(), Vec::new()];
        for original in wanting {
            let alike = &mut by_rank[original.rank(cx.custody) as usize];
            alike.extend((alike.len() <= MOST_ITEMS).then_some(original));
        }
        let mut wanting = by_rank.concat();
        if !std::mem::replace(&mut self.holder(cx, best).rolls.have_begun, true)
            && wanting.len() >= rolls::FEWEST_NAMES
        {
            wanting = self.call_rolls(cx, apps, best, wanting);
        }
        wanting.into_iter().for_each(|original| self.place(cx, apps, original));
    }

    /// Returns those that are not on them: all but waiting texts and short pieces of rosters.
    fn call_rolls<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        apps: &Apps,
        node: NodeId,
        mut wanting: Vec<Original>,
    ) -> Vec<Original> {
        let (pace, mut names) = (if node == cx.me { Pace::LINK } else { post::pace(cx, node) }, Vec::new());
        let Some(holder) = self.holders.get_mut(&node) else { return wanting };
        wanting.retain(|&original| {
            let can_wait = match original {
                Original::Message(tag) => {
                    !self.respited.contains(&tag)
                        && cx.custody.exposed(tag).is_some_and(|it| !it.marks.is_emergency())
                }
                Original::Roster(_) => true,
                Original::Call(_) => false,
            };
            let fits =
                |&bytes: &u32| !original.item(bytes).is_file() && holder.has_room(cx, node, original, bytes);
            let Some(bytes) = original.bytes(cx.custody, apps).filter(|bytes| can_wait && fits(bytes)) else {
                return true;
            };
            holder.count_as_given(original, original.rank(cx.custody), bytes);
            names.push((original, original.item(bytes)));
            false
        });
        holder.rolls.begin(&mut holder.peer, pace, names);
        wanting
    }

    fn take_changes<D: Disk>(&mut self, cx: &mut Context<D>, apps: &mut Apps) {
        for tag in cx.custody.take_exposure_changes() {
            self.note_change(cx, tag);
            match cx.custody.exposed(tag).filter(|entry| is_leaving(cx, tag, entry)) {
                Some(entry) => self.put_off(cx, tag, &entry),
                None => self.place(cx, apps, Original::Message(tag)),
            }
        }
        while let Some(&(_, tag)) = self.leaving.first().filter(|(due, _)| *due <= cx.now) {
            self.leaving.pop_first();
            if self.respited.contains(&tag) {
                self.place(cx, apps, Original::Message(tag));
            }
        }
        if self.respited.is_empty() {
            self.leaving.clear();
        }
        self.drive_lists(cx, apps);
        for id in apps.deposits.take_changes() {
            self.place(cx, apps, Original::Roster(id));
        }
        apps.desks.take_changes().into_iter().for_each(|it| self.place(cx, apps, Original::Call(it)));
    }

    fn review_releases<D: Disk>(&mut self, cx: &mut Context<D>) {
        for release in cx.custody.take_releases() {
            self.saved.stir(release.tag);
            self.unheard.push_back((cx.now + HEARING, release));
        }
        while let Some(&(due, release)) = self.unheard.front() {
            let is_unheard =
                self.holders.values().any(|it| it.unheard.contains(&Original::Message(release.tag)));
            if is_unheard && cx.now < due {
                return;
            }
            // A second folder opens late if its disk is full, and says nothing until then.
            let may_be_unmet = self.folder_opened.is_none_or(|at| cx.now - at < ties::FIRST_MEETINGS)
                || ties::may_have_unmet_holder(cx);
            if is_unheard || release.is_from_before_start && may_be_unmet {
                cx.custody.remember(release);
            }
            self.unheard.pop_front();
        }
        self.unheard.shrink_to(64);
    }

    fn put_off<D: Disk>(&mut self, cx: &mut Context<D>, tag: Tag, entry: &Entry) {
        let is_file = is_file(cx.custody.sealed_bytes(tag.key(), entry).into());
        let is_third = cx.custody.rank(tag.key()) == Rank::Third;
        self.leaving.insert((cx.now + RESPITES[usize::from(is_file || is_third)], tag));
        self.respited.insert(tag);
    }

    /// Gives it to the best holder with room, or takes it back from all if it needs a copy no more.
    pub(super) fn place<D: Disk>(&mut self, cx: &mut Context<D>, apps: &Apps, original: Original) {
        if let Original::Message(tag) = original
            && self.respited.remove(&tag)
        {
            self.saved.stir(tag);
        }
        let Some(bytes) = original.bytes(cx.custody, apps) else {
            return self.holders.values_mut().for_each(|holder| holder.take_back(original));
        };
        let (now, me) = (cx.now, cx.me);
        if matches!(original, Original::Call(_)) && self.sound != [me] {
            return;
        }
        let mut choices = self.sound.clone();
        choices.retain(|node| {
            let holder = &self.holders[node];
            holder.given.contains_key(&original) || holder.has_room(cx, *node, original, bytes)
        });
        choices.sort_by_key(|&node| {
            let holder = &self.holders[&node];
            (
                node == me,
                holder.is_crowded,
                holder.is_cramped(cx, node, original, bytes),
                is_far(cx, node, bytes),
                now < holder.slow_until,
            )
        });
        if let Some(&best) = choices.first() {
            if matches!(original, Original::Roster(id) if apps.deposits.page_of(id).is_some())
                && !self.holders[&best].given.contains_key(&original)
            {
                self.lists.note_given(cx, best, bytes);
            }
            self.give(cx, best, original, bytes);
            let holder = &self.holders[&best];
            if is_file(bytes.into())
                && is_far(cx, best, bytes.max(holder.waiting_bytes()))
                && holder.owes(original)
                && choices.contains(&me)
            {
                self.give(cx, me, original, bytes);
            }
        }
        // A mirror whose answers are overdue may only be behind a busy link, where an emergency goes first.
        if let Some(mirror) = cx.ties.mirror().filter(|_| choices.first().is_none_or(|&best| best == me))
            && turn(cx, Some(original), mirror) == Turn::Urgent
            && self.holders.get(&mirror).is_some_and(|it| it.has_room(cx, mirror, original, bytes))
        {
            self.give(cx, mirror, original, bytes);
        }
        // A better holder may have room by then.
        if self.best(me).is_some_and(|best| !self.holders[&best].given.contains_key(&original)) {
            self.search_by(now + SHUNNING);
        }
    }

    pub(super) fn give<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        node: NodeId,
        original: Original,
        bytes: u32,
    ) {
        if self.holders[&node].given.contains_key(&original) {
            return;
        }
        if let Original::Message(tag) = original
            && let Some(entry) = cx.custody.exposed(tag).filter(|_| is_file(bytes.into()))
            && is_crossing_to(cx, tag, &entry, node)
        {
            return self.put_off(cx, tag, &entry);
        }
        let turn = turn(cx, Some(original), node);
        if matches!(turn, Turn::Urgent | Turn::Early) {
            self.lists.give_by(cx.now);
            self.lists.hold_back(cx, node, SLOW_WAITS[0]);
        }
        // A page keeps up with the texts that it lists.
        let is_page = matches!(original, Original::Roster(_)) && self.is_mirror_near && self.has_searched;
        let turn = if is_page { Turn::Early } else { turn };
        self.holder(cx, node).give(original, original.rank(cx.custody), bytes, turn);
    }

    fn hear<D: Disk>(&mut self, cx: &mut Context<D>, apps: &mut Apps, node: NodeId, letter: ToWard) {
        let (now, run) = (cx.now, cx.ties.run);
        if node != cx.me {
            (self.last_heard, self.is_mirror_silent) = (now, false);
        }
        let holder = self.holders.entry(node).or_insert_with(|| Holder::new(new_peer(cx, node, true)));
        let was_crowded = std::mem::replace(&mut holder.is_crowded, letter.is_crowded);
        let view = View {
            now,
            run,
            given: &holder.given,
            rolls: &holder.rolls,
            custody: cx.custody,
            apps,
            file: &mut self.file,
        };
        let mut heard = holder.peer.handle(now, letter.message, &view);
        letter.refused.iter().for_each(|&item| holder.note_refusal(cx, item));
        for &(item, pieces) in &letter.has {
            match item.is_file() {
                true => holder.note_progress(item, pieces),
                false => holder.give_again(item, turn(cx, Original::of(item), node)),
            }
        }
        holder.rolls.expand(&mut holder.peer, &mut heard.confirmed, &holder.unheard);

        let (mut is_stored, mut mark, mut has) = (true, Mark::default(), Vec::new());
        for (name, row) in heard.rows {
            match (name.0, row) {
                (_, None) => holder.give_again(name.0, turn(cx, Original::of(name.0), node)),
                (Item::Sent(tag), Some(_)) => returns::note_sent(cx, tag),
                (Item::Call { .. }, _) if node != cx.me => {}
                (Item::Roll(_), _) => {}
                // The holder is about to hand a file back. If that is here, its copy may as well stay.
                (item, Some(_)) if name.1 == item.pieces() => {
                    if let Some(original) = Original::of(item)
                        && let Some(bytes) = original.bytes(cx.custody, apps)
                        && original.item(bytes) == item
                        && (node != cx.me || holder.is_given(item))
                    {
                        holder.give(original, original.rank(cx.custody), bytes, Turn::Late);
                        holder.maybe_there.insert(original);
                    } else {
                        has.push((item, holder.returns.progress(item)));
                    }
                }
                (item, Some(row)) => {
                    // So may a text's, where the holder would be given no new one.
                    if let Some(original) =
                        Original::of(item).filter(|_| !item.is_file() && !holder.is_given(item))
                        && let Some(bytes) = original.bytes(cx.custody, apps)
                        && !holder.has_room(cx, node, original, bytes)
                    {
                        holder.give(original, original.rank(cx.custody), bytes, Turn::Usual);
                        holder.maybe_there.insert(original);
                    }
                    is_stored &= holder.returns.take(cx, apps, name, row);
                    is_stored &= !cx.custody.store_stats().failing;
                    mark = cx.custody.store_mut().mark();
                }
            }
        }
        self.acknowledgements
            .extend(heard.acknowledgement.filter(|_| is_stored).map(|it| (mark, node, it, has)));

        for original in heard.confirmed.iter().filter_map(|name| Original::of(name.0)) {
            holder.unheard.remove(&original);
            if let Original::Message(tag) = original {
                self.saved.stir(tag);
            }
        }
        let whole = heard.confirmed.into_iter().filter(|&(item, _)| holder.note_confirmed(item));
        let safe = Vec::from_iter(whole.filter_map(|(item, _)| Original::of(item)));
        // A node that is cut off may outlive this machine, which the second folder would not.
        for &original in safe.iter().filter(|_| node != cx.me && self.sound.contains(&node)) {
            let others = self.holders.iter_mut().filter(|(other, _)| **other != node);
            others.for_each(|(_, other)| other.take_back(original));
        }
        for original in safe {
            if let Original::Roster(id) = original {
                self.note_piece_copied(cx, apps, id);
            }
        }
        if !letter.refused.is_empty() {
            self.lists.is_in_doubt |= letter.refused.iter().any(|item| matches!(item, Item::Roster { .. }));
            cx.tally.count("mirror_was_full");
            self.saved.stir_all();
        }
        if !letter.refused.is_empty() || letter.is_crowded != was_crowded {
            self.search_by(now);
        }
    }

    fn write<D: Disk>(&mut self, cx: &mut Context<D>, apps: &Apps) {
        let (now, run, durable) = (cx.now, cx.ties.run, cx.custody.store_mut().durable());
        let mut letters = Vec::new();
        for (&node, holder) in &mut self.holders {
            if holder.is_reached {
                let (given, file) = (&holder.given, &mut self.file);
                let mut view =
                    View { now, run, given, rolls: &holder.rolls, custody: cx.custody, apps, file };
                letters.extend(std::iter::from_fn(|| {
                    Some((node, holder.peer.poll_message(now, &mut view)?, Vec::new()))
                }));
            }
            if holder.end_doubts() {
                self.lists.is_in_doubt = true;
                self.saved.stir_all();
            }
            holder.may_hold_messages = holder.has_messages()
                || holder.may_hold_messages && holder.is_reached && !holder.peer.is_idle();
            cx.ties.entrust(Topic::ToMirror, node, holder.may_hold_messages);
        }
        let due = self.acknowledgements.extract_if(.., |(mark, ..)| *mark <= durable);
        letters.extend(due.map(|(_, node, message, has)| (node, message, has)));
        // These very letters may say that a record is gone which has only just failed to read.
        if std::mem::replace(&mut self.damaged_records, cx.custody.lost_records()) != self.damaged_records {
            cx.ties.begin_run();
            self.holders.values_mut().for_each(|holder| holder.peer.meet());
        }
        if self.sound.iter().any(|node| self.holders[node].peer.is_unanswered()) {
            self.search_by(now);
        }
        let takes_none = |it: &Holder| !it.is_reached || it.peer.is_idle() || it.peer.is_unanswered();
        self.file.take_if(|_| self.holders.values().all(takes_none));
        for (node, message, has) in letters {
            let letter = ToHolder { run: cx.ties.run, message, has, is_awaited: self.saved.is_waiting() };
            let is_urgent = self.holder(cx, node).owes_emergency();
            match &mut self.folder {
                Some(folder) if node == cx.me => {
                    folder.outgoing.push_back(post::encode(&(cx.custody.quota_bytes(), letter)))
                }
                _ => post::send_as(cx, node, Topic::ToMirror, is_urgent, &letter),
            }
        }
    }
}

/// Orders holders by how likely each is to be lost, or out of reach, together with this node.
fn risk<D>(cx: &Context<D>, holder: NodeId) -> (bool, bool) {
    let plan = cx.routes.graph().plan();
    (holder == cx.me, plan.island_of(holder) != plan.island_of(cx.me))
}

/// Copies keep their lanes. Within one, what has no other way to a second disk goes first, and of that what has come since
/// the start, as the holder probably has the rest.
fn turn<D: Disk>(cx: &mut Context<D>, original: Option<Original>, holder: NodeId) -> Turn {
    let Some(Original::Message(tag)) = original else { return Turn::Usual };
    let Some(entry) = cx.custody.exposed(tag) else { return Turn::Usual };
    let is_new = entry.age(cx.custody.clock.second(cx.now)) <= cx.now - cx.custody.clock.boot;
    if entry.is_first_emergency() {
        Turn::Urgent
    } else if cx.custody.rank(tag.key()) == Rank::Third || is_crossing_to(cx, tag, &entry, holder) {
        Turn::Late
    } else if entry.marks.is_emergency() || is_new && entry.lane != Lane::Bulk {
        Turn::Early
    } else {
        Turn::Usual
    }
}

/// Whether IP, or an app that is attached here, is about to take it.
fn is_leaving<D: Disk>(cx: &mut Context<D>, tag: Tag, entry: &Entry) -> bool {
    match entry.place {
        Place::Leaving(_) => {
            let journey = journey(cx, tag.key(), entry);
            cx.routes.route(cx.now, journey).is_some_and(|step| step.metered_hops == 0 && !step.has_window)
        }
        Place::Mailbox | Place::Visiting(_) => cx.directory.claimants(entry.to).any(|it| it.app.is_some()),
        Place::Queued | Place::Parked(_) | Place::Kept(_) => false,
    }
}

/// Whether it is leaving by the very link that its copy would take.
fn is_crossing_to<D: Disk>(cx: &mut Context<D>, tag: Tag, entry: &Entry, holder: NodeId) -> bool {
    let own = journey(cx, tag.key(), entry);
    let [own, copy] =
        [own, Journey { target: holder, ..own }].map(|it| Some(cx.routes.route(cx.now, it)?.hop));
    matches!(entry.place, Place::Leaving(_)) && own.is_some() && own == copy
}
