//! Notes for nodes that no IP path reaches. They travel in batches, as bundles, within a fixed share of the air.
//!
//! A keeper answers a batch only to correct it. So a shelter tells a keeper of all its visitors again when another
//! node becomes that keeper, and now and then in case it has lost its disk. It also tells of one whose mail has waited
//! long, since word of their move may have been lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::{Bundle, Envelope, Instant, Kind, Lifetime, Mailbox, Standing};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use super::directory::Resident;
use super::{Directory, Note, WORD_LIFE, Whereabouts};
use crate::context::Context;
use crate::custody::{Course, Sender, Stage};
use crate::mirror::ties::VOUCH_V1;

/// The first byte of an envelope: one signed note, which is only read, or a batch.
const SIGNED_V1: u8 = 1;
const BATCH_V2: u8 = 2;
/// This one is about a call, and only for the node that is its home.
pub const DESK_NOTE_V1: u8 = 4;

/// A fifth of what a usual modem may send. While notes wait for it, their batches grow.
const BYTES_PER_S: f64 = 6.0;

/// An emergency may wait for news of a move, and texts can take all their duty for most of an hour. So this much
/// an hour travels with emergencies' receipts. A keeper's first word from here may use as much again, as it lets an heir
/// search this shelter for all who follow.
const URGENT_BYTES: f64 = 1024.0;
const URGENT_SPAN: Duration = Duration::from_secs(3600);

/// What a batch costs on each hop besides its own bytes.
const OVERHEAD_BYTES: usize = 12;

/// A new note waits this long for company, and for heartbeats to show whether gossip carried it.
const GATHERING: Duration = Duration::from_secs(4);

/// Gossip has no answer, and may have gone into a link that was already cut. Any such cut is known within this.
const DOUBT: Duration = Duration::from_secs(60);

/// How often the keepers are looked at.
const WATCH_EVERY: Duration = Duration::from_secs(30);

/// The wait between refreshes grows from the first to the longest.
const REFRESHES: [Duration; 2] = [Duration::from_secs(1800), Duration::from_secs(4 * 3600)];

/// The residents whom a batch holds even if each has a stamp of 10 bytes, after 5 bytes of its own.
const SURE_TO_FIT: usize = (Kind::SEALING_BYTES - 5) / 18;

/// Any more wait for a refresh.
const MAX_UNSENT: usize = 1 << 16;

/// The residents' home, and whom a batch is for.
type Audience = (NodeId, Hearer);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Hearer {
    /// The home's keeper, unless gossip reaches it. The envelope's hint is 0.
    Keeper,
    /// The same whatever the path, for its correction. Gossip catches up only on signed notes.
    KeeperToCheck,
    /// The node that they visited last, unless gossip reaches it. The hint is 1.
    Visited(NodeId),
}

/// The shelter, and each resident with their stamp, less the one before. About 11 bytes a resident.
type Batch = (NodeId, Vec<([u8; 8], u64)>);

pub struct Announcements {
    unsent: BTreeSet<(Audience, Sender)>,
    entrusted: Vec<Entrusted>,
    /// The router's epoch when those were last reviewed.
    reviewed_epoch: u64,
    /// Audiences take turns.
    last: Audience,
    next_batch: Instant,
    /// When the urgent batches so far will have been paid for.
    urgent_paid: Instant,
    /// The homes that have visitors here.
    homes: BTreeMap<NodeId, Refresh>,
    next_watch: Instant,
}

/// Notes that were left to gossip, as IP seemed to reach their target.
struct Entrusted {
    at: Instant,
    target: NodeId,
    audience: Audience,
    ids: Vec<Sender>,
}

struct Refresh {
    keeper: Option<NodeId>,
    due: Instant,
    wait: Duration,
    untold: Untold,
}

/// What a keeper has yet to hear by radio. The number is of the allowances of urgent bytes that it may use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Untold {
    Nothing = 0,
    Move = 1,
    Shelter = 2,
}

impl Announcements {
    pub fn new(now: Instant) -> Self {
        Self {
            unsent: BTreeSet::new(),
            entrusted: Vec::new(),
            reviewed_epoch: 0,
            last: (NodeId(0), Hearer::Keeper),
            next_batch: now,
            urgent_paid: now,
            homes: BTreeMap::new(),
            next_watch: now,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let watch = (!self.homes.is_empty()).then_some(self.next_watch);
        (!self.unsent.is_empty()).then_some(self.next_batch).into_iter().chain(watch).min()
    }

    /// A visitor from this home has attached.
    pub(super) fn expect<D>(&mut self, cx: &mut Context<D>, home: NodeId, has_moved: bool) {
        if home != cx.me {
            let (keeper, wait) = (cx.routes.keeper(cx.now, home), REFRESHES[0]);
            let first = Refresh { keeper, due: cx.now + wait, wait, untold: Untold::Shelter };
            let refresh = self.homes.entry(home).or_insert(first);
            refresh.untold = refresh.untold.max(if has_moved { Untold::Move } else { Untold::Nothing });
            (refresh.due, refresh.wait) = (refresh.due.min(cx.now + wait), wait);
        }
    }

    pub(super) fn add<D>(&mut self, cx: &Context<D>, id: Sender, home: NodeId, previous: Option<NodeId>) {
        self.add_for(cx, id, (home, Hearer::Keeper));
        if let Some(visited) = previous.filter(|&node| node != home) {
            self.add_for(cx, id, (home, Hearer::Visited(visited)));
        }
    }

    fn add_for<D>(&mut self, cx: &Context<D>, id: Sender, audience: Audience) {
        if self.unsent.is_empty() {
            self.next_batch = self.next_batch.max(cx.now + GATHERING);
        }
        if self.unsent.len() < MAX_UNSENT {
            self.unsent.insert((audience, id));
        }
    }

    pub(super) fn drive<D: Disk>(&mut self, cx: &mut Context<D>) {
        if std::mem::replace(&mut self.reviewed_epoch, cx.routes.epoch()) != self.reviewed_epoch {
            self.review_entrusted(cx);
        }
        if !self.homes.is_empty() && self.next_watch <= cx.now {
            self.next_watch = cx.now + WATCH_EVERY;
            self.watch(cx);
        }
        while self.next_batch <= cx.now
            && let Some(&(audience, _)) =
                self.unsent.range((self.last, Sender([u8::MAX; 8]))..).next().or(self.unsent.first())
        {
            self.last = audience;
            self.send_batch(cx, audience);
        }
    }

    fn review_entrusted<D>(&mut self, cx: &Context<D>) {
        let cut_off = Vec::from_iter(self.entrusted.extract_if(.., |it| !cx.routes.reaches(it.target)));
        for Entrusted { audience, ids, .. } in cut_off.into_iter().filter(|it| cx.now - it.at < DOUBT) {
            ids.into_iter().for_each(|id| self.add_for(cx, id, audience));
        }
    }

    fn watch<D>(&mut self, cx: &mut Context<D>) {
        let mut due = BTreeMap::new();
        for (&home, refresh) in &mut self.homes {
            let keeper = cx.routes.keeper(cx.now, home);
            if std::mem::replace(&mut refresh.keeper, keeper) != keeper {
                (refresh.wait, refresh.untold) = (REFRESHES[0], Untold::Shelter);
            } else if refresh.due <= cx.now && self.unsent.is_empty() {
                refresh.wait = (refresh.wait * 4).min(REFRESHES[1]);
            } else {
                continue;
            }
            refresh.due = cx.now + refresh.wait;
            due.insert(home, false);
        }
        for (&id, resident) in cx.directory.after(None).take_while(|_| !due.is_empty()).collect::<Vec<_>>() {
            if let Some(has_visitors) = due.get_mut(&resident.home).filter(|_| is_staying(cx, resident)) {
                *has_visitors = true;
                self.add(cx, id, resident.home, None);
            }
        }
        self.homes.retain(|home, _| due.get(home) != Some(&false));
    }

    fn send_batch<D: Disk>(&mut self, cx: &mut Context<D>, audience: Audience) {
        let (home, hearer) = audience;
        let waiting = self.unsent.range((audience, Sender([0; 8]))..=(audience, Sender([u8::MAX; 8])));
        let last = waiting.clone().next_back().map(|&(_, id)| id);
        let mut ids: Vec<_> = waiting.map(|&(_, id)| id).take(Kind::SEALING_BYTES / 9).collect();
        let sealed = loop {
            match encode(cx.me, cx.directory, &ids) {
                Some(sealed) if sealed.len() > Kind::SEALING_BYTES => _ = ids.pop(),
                sealed => break sealed,
            }
        };
        // With no keeper, the next one will be told.
        let target =
            if let Hearer::Visited(node) = hearer { Some(node) } else { cx.routes.keeper(cx.now, home) };
        let is_untold = |&node: &NodeId| hearer == Hearer::KeeperToCheck || !cx.routes.reaches(node);
        if let Some((target, sealed)) = target.filter(is_untold).zip(sealed) {
            let bytes = (sealed.len() + OVERHEAD_BYTES) as f64;
            self.next_batch = cx.now + Duration::from_secs_f64(bytes / BYTES_PER_S);
            let to = Mailbox { home, hint: matches!(hearer, Hearer::Visited(_)).into() };
            let refresh = self.homes.get_mut(&home).filter(|_| hearer == Hearer::Keeper);
            let untold = refresh.as_ref().map_or(Untold::Nothing, |refresh| refresh.untold);
            let paid = self.urgent_paid.max(cx.now) + URGENT_SPAN.mul_f64(bytes / URGENT_BYTES);
            let is_urgent = paid - cx.now <= URGENT_SPAN * untold as u32;
            let mut batch = bundle(to, target, sealed);
            if is_urgent {
                (batch.route.standing, self.urgent_paid) = (Standing::Repair, paid);
            }
            if !post(cx, batch) {
                return;
            }
            if let Some(refresh) = refresh {
                let rest = if ids.last() == last.as_ref() { Untold::Nothing } else { Untold::Move };
                refresh.untold = untold.min(rest);
            }
        } else if let Some(target) = target.filter(|&node| node != cx.me && !is_untold(&node)) {
            self.entrusted.drain(..self.entrusted.partition_point(|it| cx.now - it.at >= DOUBT));
            self.entrusted.push(Entrusted { at: cx.now, target, audience, ids: ids.clone() });
        }
        ids.into_iter().for_each(|id| _ = self.unsent.remove(&(audience, id)));
    }
}

/// False if there is no room for it.
fn post<D: Disk>(cx: &mut Context<D>, batch: Bundle) -> bool {
    cx.custody.take_in(cx.now, batch, || true).inspect(|_| cx.tally.count("note_batches")).is_some()
}

/// Sends a copy of a batch that its node only reads.
pub(super) fn pass_on<D: Disk>(cx: &mut Context<D>, batch: &Envelope, node: NodeId) {
    post(cx, bundle(Mailbox { hint: 1, ..batch.to }, node, batch.sealed.to_vec()));
}

fn bundle(to: Mailbox, target: NodeId, sealed: Vec<u8>) -> Bundle {
    let envelope =
        Envelope { to, kind: Kind::Note, lifetime: Lifetime::at_least(WORD_LIFE), sealed: sealed.into() };
    Bundle { envelope, route: Course::to(target, Stage::Open).route(), age: Duration::ZERO }
}

fn is_staying<D>(cx: &Context<D>, resident: &Resident) -> bool {
    resident.place(cx.me) == cx.me && (resident.app.is_some() || cx.now - resident.heard_of < WORD_LIFE)
}

/// The batch of those who are at this place. `None` if none is.
fn encode(place: NodeId, directory: &Directory, ids: &[Sender]) -> Option<Vec<u8>> {
    let note_of = |id| directory.get(id)?.note.as_ref().filter(|note| note.at == place);
    let mut notes: Vec<_> = ids.iter().filter_map(|&id| Some((id.0, note_of(id)?.stamp_ms))).collect();
    notes.sort_by_key(|&(_, stamp_ms)| stamp_ms);
    let mut before = 0;
    notes.iter_mut().for_each(|(_, stamp_ms)| *stamp_ms -= std::mem::replace(&mut before, *stamp_ms));
    let batch: Batch = (place, Some(notes).filter(|notes| !notes.is_empty())?);
    postcard::to_extend(&batch, vec![BATCH_V2]).ok()
}

impl Whereabouts {
    /// Word of this node's visitors for each of their homes that no IP path reaches. No such bundle may be in the
    /// store, as only a home's keeper is told, and that may be this very node.
    pub fn notes_by_hand<D>(cx: &Context<D>) -> Vec<Bundle> {
        let mut visitors = BTreeMap::<_, Vec<_>>::new();
        for (&id, resident) in cx.directory.after(None) {
            if is_staying(cx, resident) && !cx.routes.reaches(resident.home) {
                visitors.entry(resident.home).or_default().push(id);
            }
        }
        let batches =
            visitors.iter().flat_map(|(&home, ids)| ids.chunks(SURE_TO_FIT).map(move |ids| (home, ids)));
        let seal =
            |(home, ids)| Some(bundle(Mailbox { home, hint: 0 }, home, encode(cx.me, cx.directory, ids)?));
        batches.filter_map(seal).collect()
    }

    /// Asks a visitor's keeper for any later note than the one known here.
    pub fn check_with_keeper<D>(&mut self, cx: &Context<D>, id: Sender, home: NodeId) {
        self.announcements.add_for(cx, id, (home, Hearer::KeeperToCheck));
    }

    /// Tells a shelter of its visitors who have since gone elsewhere. If that is lost, it will ask again.
    pub(super) fn correct<D: Disk>(
        cx: &mut Context<D>,
        home: NodeId,
        shelter: NodeId,
        ids: impl IntoIterator<Item = Sender>,
    ) {
        let mut gone = BTreeMap::<_, Vec<_>>::new();
        for id in ids {
            if let Some(note) = cx.directory.get(id).and_then(|known| known.note.as_ref()) {
                gone.entry(note.at).or_default().push(id);
            }
        }
        gone.retain(|&place, _| place != shelter && shelter != cx.me);
        for (place, ids) in gone {
            for ids in ids.chunks(SURE_TO_FIT) {
                if let Some(sealed) = encode(place, cx.directory, ids) {
                    post(cx, bundle(Mailbox { home, hint: 1 }, shelter, sealed));
                }
            }
        }
    }

    /// Reads notes that have reached the node that they were bound for. True if they are then kept for their
    /// home: it may have been out so briefly that the shelter never knew.
    pub fn open_note<D: Disk>(&mut self, cx: &mut Context<D>, envelope: &Envelope) -> bool {
        match envelope.sealed.split_first() {
            Some((&BATCH_V2, batch)) => {
                if let Some((shelter, notes)) =
                    self.open_batch(cx, envelope.to.home, batch).filter(|_| envelope.to.hint == 0)
                {
                    Self::correct(cx, envelope.to.home, shelter, notes.iter().map(|&(id, _)| Sender(id)));
                }
            }
            Some((&SIGNED_V1, note)) if let Ok(note) = postcard::from_bytes(note) => {
                _ = self.learn_signed(cx, note, None)
            }
            Some((&DESK_NOTE_V1, _)) => {
                cx.changes.desk_notes.push((envelope.to.home, envelope.sealed.slice(1..)))
            }
            Some((&VOUCH_V1, note)) if envelope.to.home != cx.me || cx.ties.hear_vouch(cx.now, note) => {}
            _ => cx.tally.drop("malformed_note"),
        }
        envelope.to.hint == 0 && envelope.to.home != cx.me
    }

    /// Reads notes that are bound for another node. True if they are a batch for a keeper.
    pub(super) fn overhear<D: Disk>(&mut self, cx: &mut Context<D>, envelope: &Envelope) -> bool {
        let Some((&BATCH_V2, batch)) = envelope.sealed.split_first() else { return false };
        self.open_batch(cx, envelope.to.home, batch).is_some() && envelope.to.hint == 0
    }

    /// Reads notes in the store that have reached their node, which are discarded unless they are kept.
    pub fn open_held_note<D: Disk>(&mut self, cx: &mut Context<D>, key: Key) -> bool {
        let Some(bundle) = cx.custody.bundle(cx.now, key) else { return false };
        let is_kept = self.open_note(cx, &bundle.envelope);
        if !is_kept {
            cx.custody.discard(key);
        }
        is_kept
    }

    pub(super) fn open_batch<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        home: NodeId,
        batch: &[u8],
    ) -> Option<Batch> {
        let Ok((at, notes)) = postcard::from_bytes::<Batch>(batch) else {
            cx.tally.drop("malformed_note");
            return None;
        };
        let (mut stamp_ms, mut has_news) = (0_u64, false);
        for &(id, step_ms) in &notes {
            stamp_ms = stamp_ms.saturating_add(step_ms);
            has_news |= self.learn(cx, Sender(id), home, Note { at, stamp_ms, signed: None });
        }
        if has_news {
            self.spread_batch(cx, home, batch);
        }
        Some((at, notes))
    }
}
