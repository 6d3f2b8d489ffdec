//! Keeping a call's other gateways, and this node's mirror, in step with the table.
//!
//! Two that IP joins compare the calls that they share whenever they meet. Otherwise changes travel as notes, with one
//! under way for moves, one for whatever else a person waits for, and one for the rest.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::Untaken;
use harbor_bundle::{
    Bundle, BundleId, Deferral, Envelope, Instant, Kind, Lane, Lifetime, Mailbox, Route, Standing,
};
use harbor_calls::{Call, Name, Row, SIGN_BYTES, Stop};
use harbor_region::NodeId;
use harbor_routing::Journey;
use harbor_store::{Disk, Mark};
use harbor_sync::{Message, Pace, Peer};
use serde::{Deserialize, Serialize};

use super::Desks;
use super::overdue::Sent;
use super::table::{Entry, Table};
use crate::context::Context;
use crate::custody::{Move, Reason};
use crate::post::{self, Topic};
use crate::whereabouts::DESK_NOTE_V1;

/// An urgent note lets the answers to callers that come within this time go first.
const DEFERRAL: Duration = Duration::from_secs(30);
/// Any other goes before the texts that wait, which in a storm would hold it up for an hour.
const HEAD_START: Duration = Duration::from_secs(2 * 3600);
/// An heir's word that a gateway has gone holds for this long, unless that is heard from.
const GONE_TIME: Duration = Duration::from_secs(600);
/// The least wait before an urgent note is repeated.
const URGENT_WAIT: Duration = Duration::from_secs(300);
/// The digests in a note that has come late wait so many times as long for their answer. Others' news is as far behind.
const LATE_ANSWER: u32 = 4;
/// About twenty whole calls.
const NOTE_BYTES: usize = 2000;
const NOTE_LIFE: Duration = Duration::from_secs(86_400);
/// A repeat waits for the square of a full note's toll over this, as both its cost and the queues ahead grow with that.
const TOLL_SCALE: Duration = Duration::from_secs(10);
/// The most that a note of several moves may cost. That is a full note at the usual duty, and two calls at a tenth of it.
const MOVE_TOLL: Duration = Duration::from_secs(100);
/// A call's moves to so many stops go before all texts. Later ones are upkeep, which has only a share of a scarce radio.
const FIRST_STOPS: usize = 3;
/// A longer row goes without its replies. It then fits a letter, and a note.
const LARGEST_ROW_BYTES: usize = 48 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Way {
    Link,
    /// Among emergencies' receipts.
    Urgent,
    /// Among texts.
    Calm,
    /// For untaken calls to their new keeper. It [joins the emergencies](crate::apps::answers) when it is overdue.
    Move,
}

#[derive(Serialize, Deserialize)]
pub enum Note {
    Sync {
        way: Way,
        is_to_mirror: bool,
        message: Message<Name>,
    },
    AskAfter(Untaken),
    /// From an heir, to which a note for this gateway has come. Radios tell a far node of no such loss.
    Gone(NodeId),
    /// From that heir, once the gateway is in its reach again.
    Back(NodeId),
    /// A call's whole [`Row`], which has come by hand.
    Carried(Name, Bytes),
    /// This desk has shown calls with these signs, and wants any other open ones that have them.
    Seek(NodeId, Vec<[u8; SIGN_BYTES]>),
    /// Calls wait here at a staffed desk. It is answered once a desk there has room.
    Busy,
    Room {
        desk: NodeId,
        calls: u8,
    },
    /// By way of a neighbour, to a gateway that may only be cut off. Nodes would take a repeat without the nonce for a copy.
    Hail {
        is_answer: bool,
        nonce: u32,
    },
}

#[derive(Default)]
pub struct Peers {
    gateways: BTreeMap<NodeId, Gateway>,
    /// Each with its heir, and until when.
    gone: BTreeMap<NodeId, (NodeId, Instant)>,
    /// The gateways that this node has said are gone, each with whom it told.
    said_gone: BTreeSet<(NodeId, NodeId)>,
    mirror: Option<NodeId>,
    /// The mirrors that have calls which need a person here.
    entrusted: BTreeSet<NodeId>,
    /// The router's epoch and the mirror for mail, when the ways were last reviewed. Either can change without the other.
    epoch: Option<(u64, Option<NodeId>)>,
    /// Each goes once the store's mark has passed this one.
    acknowledgements: VecDeque<(Mark, NodeId, Way, Message<Name>)>,
    /// When the digests that came late are answered.
    late: BTreeSet<(Instant, NodeId, Name)>,
}

#[derive(Default)]
struct Gateway {
    reach: Reach,
    syncs: BTreeMap<Way, Peer<Name>>,
    /// While it has no route, or leaves something urgent unanswered.
    silent_since: Option<Instant>,
    /// The latest note on each way. A repeat takes its place if it has yet to leave.
    notes: BTreeMap<Way, Sent>,
    /// The rows in those, until it has stored them.
    said: Said,
    /// Until when each way sends nothing, after a [`respite`].
    rests: BTreeMap<Way, Instant>,
}

type Said = BTreeMap<(Way, Name), Row>;

#[derive(Clone, Copy, Default, PartialEq)]
enum Reach {
    #[default]
    None,
    Notes,
    Link,
}

/// The calls that are shared with one gateway.
struct Shared<'a, 'b, D> {
    cx: &'a Context<'b, D>,
    table: &'a Table,
    peer: NodeId,
    way: Way,
    said: &'a mut Said,
}

impl Way {
    /// For a single note that a person may be waiting for.
    pub fn to<D>(cx: &mut Context<D>, node: NodeId) -> Self {
        if node == cx.me || post::is_linked(cx, node) { Self::Link } else { Self::Urgent }
    }

    const QUICKEST_FIRST: [Self; 4] = [Self::Link, Self::Move, Self::Urgent, Self::Calm];

    /// Custody seldom loses a note, so one is repeated only as often as the scarcest radio on its way can well afford.
    pub fn pace<D>(self, cx: &mut Context<D>, target: NodeId) -> Pace {
        let least_wait = match self {
            Self::Link => return post::pace(cx, target),
            Self::Move | Self::Urgent => URGENT_WAIT,
            Self::Calm => Duration::from_secs(3600),
        };
        let toll = cx.routes.toll(cx.now, journey_to(target)).min(NOTE_LIFE);
        let first_wait = toll.mul_f64(toll.div_duration_f64(TOLL_SCALE)).clamp(least_wait, NOTE_LIFE / 2);
        // A note joins the emergencies only whole, so on a scarce radio a long one would take none of its calls on.
        let affordable = NOTE_BYTES as f64 * MOVE_TOLL.div_duration_f64(toll.max(MOVE_TOLL));
        Pace {
            message_bytes: if self == Self::Move { affordable as usize } else { NOTE_BYTES },
            most_under_way: 1,
            first_wait,
            longest_wait: NOTE_LIFE.min(first_wait * 16),
        }
    }
}

impl<D> harbor_sync::Table<Name> for Shared<'_, '_, D> {
    fn prints(&self) -> Vec<(Name, u64)> {
        let shared = self
            .table
            .iter()
            .filter(|(_, entry)| self.way == Way::Link && entry.replica.peers().contains(&self.peer));
        shared.map(|(name, entry)| (name, u32::from_le_bytes(entry.digest.0).into())).collect()
    }

    fn value(&mut self, name: Name) -> Option<Bytes> {
        let replica = &self.table.exactly(name)?.replica;
        let row = replica.row_for(self.peer);
        if self.way != Way::Link {
            replica.owed_to(self.peer)?;
            self.said.insert((self.way, name), row.clone());
        }
        encode_row(self.cx, row)
    }
}

pub fn encode_row<D>(cx: &Context<D>, Row { part, extent }: Row) -> Option<Bytes> {
    let mut row = Row { part: part.abbreviated(cx.routes.graph().plan()), extent };
    let encode = |row: &Row| postcard::to_allocvec(row).ok().filter(|it| it.len() <= LARGEST_ROW_BYTES);
    let whole = encode(&row);
    row.part.drop_replies();
    whole.or_else(|| encode(&row)).map(Bytes::from)
}

/// An heir if it can be, as that is where other gateways turn when this one has gone.
fn choose_mirror<D>(cx: &mut Context<D>) -> Option<NodeId> {
    let graph = cx.routes.graph().clone();
    let any = cx.ties.mirror().filter(|_| !graph.plan().region.desks.is_empty())?;
    let mut heirs = graph.plan().heirs(cx.me).iter().copied();
    heirs.find(|&heir| post::is_linked(cx, heir) && !cx.routes.is_ailing(heir)).or(Some(any))
}

/// Whether a person may be waiting for what this gateway is owed.
fn is_urgent(name: Name, entry: &Entry, peer: NodeId, owed: &Call) -> bool {
    let call = entry.call();
    let keeper = call.keeper().filter(|keeper| keeper.gateway == peer);
    let is_shown = call.stops.keys().any(|stop| stop.gateway == peer && call.shown_at.contains(&stop.desk));
    let lacks_first_word = call.words.get(&name).is_none_or(|word| word.sealed.is_empty());
    owed.has_content() && (is_shown || keeper.is_some() || lacks_first_word)
}

fn is_move(entry: &Entry, peer: NodeId, owed: &Call) -> bool {
    entry.need.is_some_and(|(keeper, _)| keeper.gateway == peer && owed.has_been_to(keeper))
}

fn is_well_travelled(entry: &Entry) -> bool {
    entry.call().stops.values().filter(|&&turn| turn > 0).count() > FIRST_STOPS
}

/// Whether a note about calls moves any, or confirms a move.
pub fn is_about_move(sealed: &[u8]) -> bool {
    matches!(postcard::from_bytes::<(u8, NodeId, Note)>(sealed), Ok((.., Note::Sync { way: Way::Move, .. })))
}

impl Peers {
    pub fn deadline(&self) -> Option<Instant> {
        let reached = self.gateways.values().filter(|gateway| gateway.reach != Reach::None);
        let late = self.late.first().map(|&(at, ..)| at);
        reached
            .filter_map(Gateway::deadline)
            .chain(late)
            .chain(self.gone.values().map(|&(_, until)| until))
            .min()
    }

    /// The gateway itself, unless it has gone, and then its heir.
    pub fn stand_in<D>(&self, cx: &mut Context<D>, gateway: NodeId) -> Option<NodeId> {
        let keeper =
            (gateway.index() < cx.routes.reach().len()).then(|| cx.routes.keeper(cx.now, gateway))??;
        Some(self.gone.get(&keeper).filter(|_| !cx.routes.reaches(keeper)).map_or(keeper, |&(heir, _)| heir))
    }

    pub fn out_of_reach(&self) -> impl Iterator<Item = NodeId> {
        self.gateways.iter().filter(|(_, gateway)| gateway.reach == Reach::None).map(|(&node, _)| node)
    }

    /// A new router counts its epochs afresh.
    pub fn take_up_plan(&mut self) {
        self.epoch = None;
    }

    /// For how long a gateway has seemed lost, if it does, and whether this node is its mirror.
    pub fn silence<D>(&self, cx: &Context<D>, node: NodeId) -> (Option<Duration>, bool) {
        let since = self.gateways.get(&node).and_then(|gateway| gateway.silent_since);
        let as_ward = cx.ties.silent_from(node).filter(|_| cx.ties.wards().any(|ward| ward == node));
        (as_ward.or(since).map(|since| cx.now - since), as_ward.is_some())
    }

    fn sync<D>(&mut self, cx: &mut Context<D>, node: NodeId, way: Way) -> &mut Peer<Name> {
        let syncs = &mut self.gateways.entry(node).or_default().syncs;
        syncs.entry(way).or_insert_with(|| Peer::new(cx.ties.draw(), way.pace(cx, node)))
    }

    fn review<D: Disk>(&mut self, cx: &mut Context<D>, table: &mut Table) {
        let is_any_back = self.gone.extract_if(.., |_, (_, until)| *until <= cx.now).count() > 0;
        let epoch = (cx.routes.epoch(), cx.ties.mirror());
        if self.epoch.replace(epoch) == Some(epoch) && !is_any_back {
            return;
        }
        if std::mem::replace(&mut self.mirror, choose_mirror(cx)) != self.mirror {
            table.touch_all();
        }
        for (gateway, told) in self.said_gone.clone() {
            if self.stand_in(cx, gateway) == Some(gateway) {
                self.said_gone.remove(&(gateway, told));
                send(cx, told, Way::Urgent, &Note::Back(gateway));
            }
        }
        // The mirror may have calls that this node has lost.
        for node in Vec::from_iter(self.gateways.keys().copied().chain(self.mirror)) {
            self.review_way(cx, table, node);
        }
    }

    /// A link starts afresh, with all that is owed. A note for a gateway that was out of reach may have ended at its heir, so
    /// it goes again when that gateway is back.
    fn review_way<D>(&mut self, cx: &mut Context<D>, table: &mut Table, node: NodeId) {
        let reach = match cx.routes.graph().plan().key(node).is_some() {
            true if post::is_linked(cx, node) => Reach::Link,
            true if self.stand_in(cx, node) == Some(node) => Reach::Notes,
            _ => Reach::None,
        };
        let before = self.gateways.get(&node).map(|gateway| gateway.reach);
        if before == Some(reach) {
            if let Some(sync) = self.gateways.get_mut(&node).and_then(|it| it.syncs.get_mut(&Way::Link)) {
                sync.set_pace(Way::Link.pace(cx, node));
            }
            return;
        }
        let gateway = self.gateways.entry(node).or_default();
        (gateway.reach, gateway.silent_since) = (reach, (reach == Reach::None).then_some(cx.now));
        gateway.rests.clear();
        gateway.syncs.retain(|&way, _| way != Way::Link && reach != Reach::Link);
        if before == Some(Reach::None) {
            gateway.syncs.values_mut().for_each(Peer::resume);
        }
        if reach == Reach::Link {
            gateway.said.clear();
            self.sync(cx, node, Way::Link).meet();
        }
        let shared = table.iter().filter(|(_, entry)| entry.replica.peers().contains(&node));
        for name in Vec::from_iter(shared.map(|(name, _)| name)) {
            let Some(entry) = table.get_mut(name) else { continue };
            if reach == Reach::None && entry.is_open {
                entry.replica.note_loss(node);
            }
            if before == Some(Reach::None) {
                entry.rests_until = entry.rests_until.max(cx.now + super::moving::CHECK_TIME);
            }
            if ![Way::Move, Way::Urgent, Way::Calm].iter().any(|&way| self.gateways[&node].owes(way, name)) {
                self.note_debt(cx, name, entry, node);
            }
            table.touch(name);
        }
    }

    fn note_debt<D>(&mut self, cx: &mut Context<D>, name: Name, entry: &Entry, node: NodeId) {
        let Some((gateway, owed)) = self.gateways.get(&node).zip(entry.replica.owed_to(node)) else { return };
        let way = match gateway.reach {
            Reach::None => return,
            Reach::Link => Way::Link,
            Reach::Notes if !entry.replica.is_needed_by(node) => return,
            Reach::Notes if gateway.owes(Way::Move, name) => Way::Move,
            Reach::Notes if is_move(entry, node, owed) && is_well_travelled(entry) => Way::Urgent,
            Reach::Notes if is_move(entry, node, owed) => Way::Move,
            Reach::Notes if gateway.owes(Way::Urgent, name) || is_urgent(name, entry, node, owed) => {
                Way::Urgent
            }
            Reach::Notes => Way::Calm,
        };
        self.sync(cx, node, way).note_change(name);
    }

    /// Has what is newly owed of a call sent.
    pub fn spread<D>(&mut self, cx: &mut Context<D>, table: &mut Table, name: Name) {
        if let Some((entry, mirror)) = table.get_mut(name).filter(|entry| entry.is_member()).zip(self.mirror)
            && entry.replica.add_mirror(mirror)
        {
            table.rewrite(name);
        }
        let peers = table.exactly(name).map(|entry| entry.replica.peers()).unwrap_or_default();
        for node in peers {
            if !self.gateways.contains_key(&node) {
                self.review_way(cx, table, node);
            }
            if self.gateways[&node].reach == Reach::None
                && let Some(heir) = self.stand_in(cx, node)
            {
                tell_heir(cx, table, name, node, heir);
            }
        }
        if let Some(entry) = table.get_mut(name) {
            entry.replica.take_creditors().into_iter().for_each(|node| self.note_debt(cx, name, entry, node));
        }
    }

    /// Has this node vouch for itself to the mirrors that would otherwise take its calls over.
    pub fn entrust<D>(&mut self, cx: &mut Context<D>, table: &Table) {
        let needy = table.needy().into_iter().filter_map(|name| table.exactly(name));
        let kept = needy.filter(|entry| entry.need.is_some_and(|(keeper, _)| keeper.gateway == cx.me));
        let mirrors = BTreeSet::from_iter(kept.flat_map(|entry| entry.replica.mirrors()).copied());
        for &mirror in mirrors.symmetric_difference(&self.entrusted) {
            cx.ties.entrust(Topic::Calls, mirror, mirrors.contains(&mirror));
        }
        self.entrusted = mirrors;
    }

    pub fn send<D: Disk>(&mut self, cx: &mut Context<D>, table: &Table) {
        let mirror = self.mirror;
        let note = |node, way, message| Note::Sync { way, is_to_mirror: mirror == Some(node), message };
        while let Some((_, node, way, message)) =
            self.acknowledgements.pop_front_if(|(mark, ..)| super::is_settled(cx, *mark))
        {
            send(cx, node, way, &note(node, way, message));
        }
        for (&peer, gateway) in self.gateways.iter_mut().filter(|(_, gateway)| gateway.reach != Reach::None) {
            gateway.rests.retain(|_, until| cx.now < *until);
            for (&way, sync) in gateway.syncs.iter_mut().filter(|(way, _)| !gateway.rests.contains_key(way)) {
                if is_awaited(way, sync) && gateway.notes.get_mut(&way).is_some_and(|it| it.seems_lost(cx)) {
                    sync.note_loss(cx.now);
                }
                let said = &mut gateway.said;
                while let Some(message) =
                    sync.poll_message(cx.now, &mut Shared { cx, table, peer, way, said })
                {
                    let last = gateway.notes.remove(&way);
                    if let Some((key, _)) = last.as_ref().and_then(|it| cx.custody.find(it.id, |_| true)) {
                        cx.custody.apply_at(key, Move::End(Reason::Released));
                    }
                    if let Some(id) = send(cx, peer, way, &note(peer, way, message)) {
                        let repeated = last.as_ref().filter(|_| sync.is_unanswered());
                        gateway.notes.insert(way, Sent::new(cx, id, journey_to(peer), repeated));
                    }
                }
            }
            let is_silent = gateway.syncs.iter().any(|(&way, sync)| way != Way::Calm && sync.is_unanswered());
            gateway.silent_since = is_silent.then(|| gateway.silent_since.unwrap_or(cx.now));
        }
    }
}

/// How long to hold back after a note has taken so long on a scarce radio that is still full. Changes then gather into
/// fewer notes, where each would otherwise prompt the next, and keep all other mail off the air for hours.
fn respite<D>(cx: &mut Context<D>, peer: NodeId, took: Duration) -> Option<Duration> {
    (took >= 2 * URGENT_WAIT && cx.routes.quiet_since().is_none()).then_some(())?;
    Some(took.min(Way::Urgent.pace(cx, peer).first_wait - URGENT_WAIT)).filter(|wait| !wait.is_zero())
}

/// That of a full note.
fn journey_to(target: NodeId) -> Journey {
    Journey { target, lane: Lane::UrgentReceipt, sealed_bytes: NOTE_BYTES as u32 }
}

/// Whether a person may be waiting for a note that is under way.
fn is_awaited(way: Way, sync: &Peer<Name>) -> bool {
    way != Way::Calm && !sync.is_idle()
}

impl Gateway {
    fn deadline(&self) -> Option<Instant> {
        let of_way = |(way, sync): (&Way, &Peer<Name>)| {
            let look = self.notes.get(way).filter(|_| is_awaited(*way, sync)).map(|it| it.next_look);
            self.rests.get(way).copied().or(look.into_iter().chain(sync.deadline()).min())
        };
        self.syncs.iter().filter_map(of_way).min()
    }

    fn owes(&self, way: Way, name: Name) -> bool {
        self.syncs.get(&way).is_some_and(|sync| sync.owes(name))
    }
}

/// The heir of a gateway that has gone is most likely its mirror, which would take over a call that has been marked or moved since.
fn tell_heir<D>(cx: &mut Context<D>, table: &mut Table, name: Name, gone: NodeId, heir: NodeId) {
    let Some(entry) = table.exactly(name).filter(|entry| entry.is_member()) else { return };
    let is_linked = post::is_linked(cx, heir);
    if entry.replica.owed_to(gone).is_some()
        && (entry.need.is_none_or(|(keeper, _)| keeper.gateway != gone))
        && let Some(&stop) = entry
            .call()
            .stops
            .keys()
            .find(|it| it.gateway == gone && (is_linked || entry.call().has_been_to(**it)))
    {
        table.edit(cx, name, |replica| replica.change(&Call::of_stop(Stop { gateway: heir, ..stop }, 0)));
    }
}

/// Returns the bundle, if it goes as one and there is room.
pub fn send<D: Disk>(cx: &mut Context<D>, node: NodeId, way: Way, note: &Note) -> Option<BundleId> {
    let (route, age) = match way {
        Way::Link => {
            post::send(cx, node, Topic::Calls, note);
            return None;
        }
        Way::Move | Way::Urgent => (
            Route { standing: Standing::Repair, deferral: Deferral::of(DEFERRAL), ..Route::to(node) },
            Duration::ZERO,
        ),
        Way::Calm => (Route::to(node), HEAD_START),
    };
    let envelope = envelope(cx, node, Lifetime::at_least(NOTE_LIFE), note);
    let id = envelope.id();
    cx.custody.take_in(cx.now, Bundle { envelope, route, age }, || true)?;
    cx.tally.count("desk_notes");
    Some(id)
}

pub fn encode(from: NodeId, note: &Note) -> Vec<u8> {
    postcard::to_allocvec(&(from, note)).expect("a note always encodes")
}

pub fn envelope<D>(cx: &Context<D>, node: NodeId, lifetime: Lifetime, note: &Note) -> Envelope {
    let sealed = [vec![DESK_NOTE_V1], encode(cx.me, note)].concat();
    // No heir keeps a note with this hint.
    Envelope { to: Mailbox { home: node, hint: 1 }, kind: Kind::Note, lifetime, sealed: sealed.into() }
}

impl Desks {
    pub(super) fn listen<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.peers.review(cx, &mut self.table);
        while let Some(&(_, peer, name)) = self.peers.late.first().filter(|(at, ..)| *at <= cx.now) {
            self.peers.late.pop_first();
            self.table.get_mut(name).into_iter().for_each(|entry| entry.replica.answer_late(peer));
            self.table.touch(name);
        }
        let letters = post::take(cx, Topic::Calls).into_iter();
        let mut notes: Vec<((NodeId, Note), _)> = letters.map(|letter| (letter, Duration::ZERO)).collect();
        for (to, age, note) in std::mem::take(&mut cx.changes.desk_notes) {
            match postcard::from_bytes(&note) {
                Ok(note @ (_, Note::AskAfter(_) | Note::Carried(..))) => notes.push((note, age)),
                Ok(note) if to == cx.me => notes.push((note, age)),
                Ok((from, Note::Sync { .. }))
                    if from != cx.me && cx.routes.graph().plan().key(from).is_some() =>
                {
                    send(cx, from, Way::Urgent, &Note::Gone(to));
                    self.peers.said_gone.insert((to, from));
                }
                Ok(_) => {}
                Err(_) => cx.tally.drop("malformed_note"),
            }
        }
        notes.retain(|&((from, _), _)| from != cx.me && cx.routes.graph().plan().key(from).is_some());
        for ((from, note), age) in notes {
            match note {
                Note::Sync { way, is_to_mirror, message } => {
                    is_to_mirror.then(|| cx.ties.watch(from));
                    self.peers.gone.remove(&from);
                    self.hear(cx, from, way, message, age);
                }
                Note::Gone(node) if self.peers.gateways.contains_key(&node) => {
                    self.peers.gone.insert(node, (from, cx.now + GONE_TIME));
                    self.peers.review_way(cx, &mut self.table, node);
                }
                Note::Back(node) if self.peers.gone.remove(&node).is_some() => {
                    self.peers.review_way(cx, &mut self.table, node)
                }
                Note::Gone(_) | Note::Back(_) => {}
                Note::Seek(desk, signs) => self.hear_seeker(cx, Stop { desk, gateway: from }, &signs),
                Note::Busy => self.room.hear_question(cx.now, from),
                Note::Room { desk, calls } => self.take_room(cx, Stop { desk, gateway: from }, calls),
                Note::Hail { is_answer, .. } => self.round.hear_hail(cx, from, is_answer),
                Note::AskAfter(call) => self.answer_for(cx, call),
                Note::Carried(name, row) => _ = hear_row(cx, &mut self.table, from, name, &row, false),
            }
        }
    }

    fn hear<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        peer: NodeId,
        way: Way,
        message: Message<Name>,
        age: Duration,
    ) {
        let (peers, table) = (&mut self.peers, &mut self.table);
        peers.review_way(cx, table, peer);
        let said = &mut Said::new();
        let heard = peers.sync(cx, peer, way).handle(cx.now, message, &Shared { cx, table, peer, way, said });
        if let Some(gateway) = peers.gateways.get_mut(&peer).filter(|_| !heard.stored.is_empty())
            && let Some(sent) = gateway.notes.get(&way).filter(|_| way != Way::Move)
        {
            gateway.rests.extend(respite(cx, peer, cx.now - sent.made_at).map(|rest| (way, cx.now + rest)));
        }
        for name in heard.stored {
            let row = peers.gateways.get_mut(&peer).and_then(|it| it.said.remove(&(way, name)));
            row.zip(table.get_mut(name)).into_iter().for_each(|(row, it)| it.replica.credit(peer, &row));
        }
        for name in heard.confirmed {
            // A quicker way may have a later change.
            let mut quicker = Way::QUICKEST_FIRST.into_iter().take_while(|&it| it != way);
            let is_latest = !quicker.any(|it| peers.gateways[&peer].owes(it, name));
            if let Some(entry) = table.get_mut(name).filter(|entry| is_latest && entry.replica.owes_anyone())
            {
                entry.replica.confirm(peer);
                if !entry.is_open && !entry.replica.owes_anyone() {
                    table.rewrite(name);
                }
            }
        }
        let age = if way == Way::Calm { age.saturating_sub(HEAD_START) } else { age };
        let answer_at = respite(cx, peer, age).map(|wait| cx.now + (wait * LATE_ANSWER).min(NOTE_LIFE / 2));
        for (name, row) in heard.rows.into_iter().filter_map(|(name, row)| Some((name, row?))) {
            if !hear_row(cx, table, peer, name, &row, answer_at.is_some()) {
                // With no acknowledgement, its sender goes on seeing to it.
                return;
            }
            peers.late.extend(answer_at.map(|at| (at, peer, name)));
        }
        table.save(cx);
        let mark = cx.custody.store_mut().mark();
        peers.acknowledgements.extend(heard.acknowledgement.map(|message| (mark, peer, way, message)));
    }
}

/// False if there is no room for it.
fn hear_row<D>(
    cx: &mut Context<D>,
    table: &mut Table,
    peer: NodeId,
    name: Name,
    row: &[u8],
    is_late: bool,
) -> bool {
    match postcard::from_bytes::<Row>(row) {
        Ok(_) if table.get(name).is_none() && !table.has_room(false) => {
            cx.tally.drop("too_many_open_calls");
            return false;
        }
        Ok(row) => {
            let name = table.open(cx, name, &row.part);
            table.edit(cx, name, |replica| replica.hear(peer, row, cx.routes.graph().plan(), is_late));
            table.touch(name);
        }
        Err(_) => cx.tally.drop("malformed_note"),
    }
    true
}
