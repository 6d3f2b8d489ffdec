//! Which node is this one's mirror, and whether the *wards*, whose mirror it is, are alive.
//!
//! A mirror that IP no longer joins to a ward can't tell a death from a cut, and radios find a fault only by sending.
//! So a ward that is cut off *vouches* for itself with a note, ever less often, until its mirror holds nothing that it
//! needs. Silence then means that no carrier leads from the ward, whatever the cause.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::{Bundle, Envelope, Instant, Kind, Lane, Lifetime, Mailbox, Route, Standing};
use harbor_region::NodeId;
use harbor_routing::{Graph, Journey};
use harbor_store::Disk;
use rand::RngExt;
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::post::{self, Topic};

pub const VOUCH_V1: u8 = 8;

/// A link that is back within this time costs no air.
const FIRST_VOUCH: Duration = Duration::from_secs(10);
/// A note holds for as long as the cut has lasted, within these limits.
const TERMS: [Duration; 2] = [Duration::from_secs(120), Duration::from_secs(3600)];
/// By then its mirror has long acted.
const NOTE_LIFE: Duration = Duration::from_secs(120);
/// By then a node that has started has compared tables with the holders that are in reach.
pub const FIRST_MEETINGS: Duration = Duration::from_secs(60);
/// Of the nodes that could be the mirror, only so many are tried.
const MOST_CANDIDATES: usize = 4;

/// Orders what one node has said. Only a run's own seconds can be compared.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stamp {
    run: Run,
    second: u32,
}

/// A stretch of a node's life in which its store has lost nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run([u8; 8]);

impl Run {
    pub fn print(self) -> u64 {
        u64::from_le_bytes(self.0)
    }
}

#[derive(Serialize, Deserialize)]
struct Vouch {
    ward: NodeId,
    stamp: Stamp,
    /// Until the next note. `None` says that the mirror holds nothing of this run that is still needed.
    term_s: Option<u16>,
}

pub struct Ties {
    pub run: Run,
    /// Moves whenever the candidates may have changed, or what is known of a ward.
    pub revision: u64,
    rng: ChaCha20Rng,
    /// The router's epoch when the ties were last reviewed.
    epoch: Option<u64>,
    /// The nodes that could be the mirror now, best first.
    candidates: Vec<NodeId>,
    /// See [`Self::note_trial`].
    is_on_trial: bool,
    wards: BTreeMap<NodeId, Ward>,
    trusts: BTreeMap<NodeId, Trust>,
}

#[derive(Default)]
struct Ward {
    is_watched: bool,
    has_rosters_here: bool,
    /// While IP doesn't reach it. It is in the future while a note holds.
    silent_from: Option<Instant>,
    last_word: Option<Stamp>,
    discharged: Option<Run>,
}

/// What a mirror holds for this node.
#[derive(Default)]
struct Trust {
    topics: BTreeSet<Topic>,
    /// While IP doesn't reach it: since when, and when the next note is due.
    cut: Option<(Instant, Instant)>,
}

impl Ties {
    pub fn new(mut rng: ChaCha20Rng) -> Self {
        Self {
            run: Run(rng.random()),
            revision: 0,
            rng,
            epoch: None,
            candidates: Vec::new(),
            is_on_trial: false,
            wards: BTreeMap::new(),
            trusts: BTreeMap::new(),
        }
    }

    /// The store has lost a record.
    pub fn begin_run(&mut self) {
        self.run = Run(self.rng.random());
    }

    /// A run for a [`harbor_sync::Peer`].
    pub fn draw(&mut self) -> u64 {
        self.rng.random()
    }

    /// The first heir that lasting IP reaches, a neighbour before any other, or else any node that it does.
    pub fn mirror(&self) -> Option<NodeId> {
        self.candidates.first().copied()
    }

    /// The mirror, and those that can take its place.
    pub fn candidates(&self) -> &[NodeId] {
        &self.candidates
    }

    /// While this node tries a release, only its neighbours get new copies. They wait for its trial to end, whatever a
    /// restart has made either forget, and any other node may be trying the same release.
    pub fn note_trial(&mut self, is_on_trial: bool) {
        if std::mem::replace(&mut self.is_on_trial, is_on_trial) != is_on_trial {
            self.epoch = None;
        }
    }

    /// The nodes that may have copies of this one's, or the other way round, now or during a trial.
    pub fn partners(&self, graph: &Graph, me: NodeId) -> BTreeSet<NodeId> {
        let holders = self.candidates.iter().chain(self.trusts.keys()).copied();
        holders.chain(self.wards()).chain(neighbours(graph, me)).filter(|&node| node != me).collect()
    }

    /// Says whether a mirror holds anything on a topic that it would act on if this node died.
    pub fn entrust(&mut self, topic: Topic, mirror: NodeId, holds_any: bool) {
        if holds_any {
            self.epoch = self.epoch.filter(|_| self.trusts.contains_key(&mirror));
            self.trusts.entry(mirror).or_default().topics.insert(topic);
        } else if let Some(trust) = self.trusts.get_mut(&mirror) {
            trust.topics.remove(&topic);
        }
    }

    /// Takes a node for a ward, until this one stops.
    pub fn watch(&mut self, ward: NodeId) {
        if !std::mem::replace(&mut self.wards.entry(ward).or_default().is_watched, true) {
            self.epoch = None;
        }
    }

    pub fn wards(&self) -> impl Iterator<Item = NodeId> {
        self.wards.iter().filter(|(_, ward)| ward.is_watched).map(|(&node, _)| node)
    }

    /// Since when no carrier has brought word of a ward, or will have unless more is heard. `None` while IP reaches it.
    pub fn silent_from(&self, ward: NodeId) -> Option<Instant> {
        self.wards.get(&ward).filter(|ward| ward.discharged.is_none())?.silent_from
    }

    /// Whether this node has taken in the rosters of a ward that is still out of reach.
    pub fn stands_in_for(&self, ward: NodeId) -> bool {
        self.wards.get(&ward).is_some_and(|ward| ward.has_rosters_here && ward.silent_from.is_some())
    }

    pub fn stand_in_for(&mut self, ward: NodeId) {
        self.wards.entry(ward).or_default().has_rosters_here = true;
    }

    /// The run in which a ward that is cut off has said that it needs nothing more of this node.
    pub fn discharged(&self, ward: NodeId) -> Option<Run> {
        self.wards.get(&ward)?.discharged
    }

    pub fn stamp(&self, now: Instant) -> Stamp {
        Stamp { run: self.run, second: now.as_secs_f64() as u32 }
    }

    /// The run of a node's latest letter or note.
    pub fn run_of(&self, node: NodeId) -> Option<Run> {
        Some(self.wards.get(&node)?.last_word?.run)
    }

    pub fn note_letter(&mut self, from: NodeId, stamp: Stamp) {
        self.wards.entry(from).or_default().last_word = Some(stamp);
    }

    /// False if the note is malformed.
    pub fn hear_vouch(&mut self, now: Instant, note: &[u8]) -> bool {
        let Ok(Vouch { ward, stamp, term_s }) = postcard::from_bytes(note) else { return false };
        // A note from an earlier cut may come after the letters that followed it.
        let is_latest = |last: Stamp| last.run == stamp.run && last.second < stamp.second;
        if let Some(ward) = self.wards.get_mut(&ward)
            && ward.silent_from.is_some()
            && ward.last_word.is_none_or(is_latest)
        {
            let term = term_s.map(|seconds| Duration::from_secs(seconds.into()).min(TERMS[1]));
            (ward.last_word, ward.silent_from) = (Some(stamp), Some(now + term.unwrap_or_default()));
            self.revision += 1;
            ward.discharged = term.is_none().then_some(stamp.run);
        }
        true
    }

    /// A new router counts its epochs afresh.
    pub fn forget_routes(&mut self) {
        self.candidates.clear();
        self.revision += 1;
        self.epoch = None;
    }

    pub fn deadline(&self, epoch: u64) -> Option<Instant> {
        let notes = self.trusts.values().filter_map(|trust| Some(trust.cut?.1));
        notes.chain((self.epoch != Some(epoch)).then_some(Instant::ZERO)).min()
    }
}

pub fn drive<D: Disk>(cx: &mut Context<D>) {
    let now = cx.now;
    if cx.ties.epoch.replace(cx.routes.epoch()) != Some(cx.routes.epoch()) {
        cx.ties.candidates = candidates(cx);
        cx.ties.revision += 1;
        for (&node, ward) in &mut cx.ties.wards {
            ward.silent_from = (!cx.routes.reaches(node)).then(|| ward.silent_from.unwrap_or(now));
            ward.discharged = ward.discharged.filter(|_| ward.silent_from.is_some());
        }
        cx.ties.trusts.retain(|&node, trust| {
            let is_owed_word = trust.cut.is_some() || !trust.topics.is_empty();
            trust.cut = (is_owed_word && !cx.routes.reaches(node))
                .then(|| trust.cut.unwrap_or((now, now + FIRST_VOUCH)));
            is_owed_word
        });
    }
    let mut due = Vec::new();
    for (&node, trust) in &mut cx.ties.trusts {
        if let Some((since, _)) = trust.cut.filter(|&(_, next)| next <= now) {
            let term = (!trust.topics.is_empty()).then(|| (now - since).clamp(TERMS[0], TERMS[1]));
            trust.cut = term.map(|term| (since, now + term));
            due.push((node, term));
        }
    }
    due.into_iter().for_each(|(mirror, term)| vouch(cx, mirror, term));
}

/// Whether a node that could have been the mirror before the start may have yet to hand back what it has.
pub fn may_have_unmet_holder<D>(cx: &Context<D>) -> bool {
    let (graph, neighbours) = (cx.routes.graph(), neighbours(cx.routes.graph(), cx.me));
    let heirs = graph.plan().heirs(cx.me).iter().filter(|&&heir| !self::neighbours(graph, heir).is_empty());
    !neighbours.is_empty()
        && (cx.now - cx.custody.clock.boot < FIRST_MEETINGS
            || heirs.chain(&neighbours).any(|&node| node != cx.me && !cx.routes.reaches(node)))
}

/// By link.
fn neighbours(graph: &Graph, node: NodeId) -> Vec<NodeId> {
    let links = graph.ports_of(node).iter().filter(|&&port| !graph.is_metered(port));
    links.flat_map(|&port| &graph.segment(port).members).copied().filter(|&it| it != node).collect()
}

fn candidates<D>(cx: &mut Context<D>) -> Vec<NodeId> {
    let (graph, me) = (cx.routes.graph().clone(), cx.me);
    let mut neighbours = neighbours(&graph, me);
    neighbours.retain(|&node| cx.routes.reaches(node));
    if neighbours.is_empty() {
        return neighbours;
    }
    let (plan, mut found) = (graph.plan(), Vec::new());
    let mut nodes = [plan.heirs(me), &neighbours].concat();
    nodes.retain(|node| !cx.ties.is_on_trial || neighbours.contains(node));
    // Fiber goes when a mirror is most needed, and each further link delays "saved".
    nodes.sort_by_key(|node| (plan.island_of(*node) != plan.island_of(me), !neighbours.contains(node)));
    for node in nodes {
        if found.len() < MOST_CANDIDATES
            && !found.contains(&node)
            && post::is_linked(cx, node)
            && !cx.routes.is_ailing(node)
        {
            found.push(node);
        }
    }
    found
}

/// The note travels with emergencies' receipts, as the backlog that it would wait behind is what it speaks for.
fn vouch<D: Disk>(cx: &mut Context<D>, mirror: NodeId, term: Option<Duration>) {
    let term_s = term.map(|term| term.as_secs() as u16);
    let note = Vouch { ward: cx.me, stamp: cx.ties.stamp(cx.now), term_s };
    let sealed = postcard::to_extend(&note, vec![VOUCH_V1]).expect("a note always encodes");
    let journey = Journey { target: mirror, lane: Lane::UrgentReceipt, sealed_bytes: sealed.len() as u32 };
    if cx
        .routes
        .route(cx.now, journey)
        .is_none_or(|it| it.is_blocked || it.has_window || it.metered_hops == 0)
    {
        return;
    }
    // No heir keeps a note with this hint.
    let (to, lifetime) = (Mailbox { home: mirror, hint: 1 }, Lifetime::at_least(NOTE_LIFE));
    let envelope = Envelope { to, kind: Kind::Note, lifetime, sealed: sealed.into() };
    let route = Route { standing: Standing::Repair, ..Route::to(mirror) };
    if cx.custody.take_in(cx.now, Bundle { envelope, route, age: Duration::ZERO }, || true).is_some() {
        cx.tally.count("vouched_to_mirror");
    }
}
