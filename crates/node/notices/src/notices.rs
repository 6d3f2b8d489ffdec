//! Joins the board to the node's links and channels.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::BulletinId;
use harbor_bundle::{Instant, ResidentKey};
use harbor_carrier::{ContactState, SegmentId, Urgency};
use harbor_notice::{Board, Signed, Signers};
use harbor_region::NodeId;
use harbor_routing::{CarrierId, Graph};
use harbor_tap::{Precedence, Rider, Way};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::talk::{Context, Talk};
use crate::wire::{Message, TOPIC};

/// Each notice is written to every node's disk. So a gateway takes one of a key's in this time, after a burst of 360.
const POST_EVERY: Duration = Duration::from_secs(10);
const POSTING_LEAD: Duration = Duration::from_secs(3600);

/// What the driver must do.
#[derive(Debug)]
pub enum Change {
    /// Store it, and give it to the apps.
    Keep(BulletinId, Bytes),
    Forget(BulletinId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Posted {
    /// This node has it now, or a later one.
    Taken,
    /// Its key must wait this long.
    Early(Duration),
    /// The plan doesn't vouch for it.
    Refused,
}

pub struct Notices {
    graph: Arc<Graph>,
    me: NodeId,
    rng: ChaCha8Rng,
    board: Board,
    signers: [u8; 2],
    /// Its channels, and the links that are up.
    talks: BTreeMap<Way, Talk>,
    /// A region that has never had a notice says nothing of them.
    has_heard_of_any: bool,
    /// When each key's posts here will have been paid for.
    posted: BTreeMap<ResidentKey, Instant>,
    changes: VecDeque<Change>,
    due: Vec<(Way, Precedence)>,
    revision: u64,
    deadline: Option<Instant>,
    air_bytes: u64,
}

/// Borrows what a talk needs, and leaves the talks themselves free.
macro_rules! context {
    ($notices:ident, $now:ident) => {
        &mut Context { now: $now, board: &$notices.board, signers: $notices.signers, rng: &mut $notices.rng }
    };
}

impl Notices {
    /// `room` gives the most news that one frame of a metered segment holds. `stored` are those that the driver has kept.
    pub fn new(
        now: Instant,
        (graph, me): (Arc<Graph>, NodeId),
        seed: [u8; 32],
        room: impl Fn(Way) -> usize,
        stored: Vec<Bytes>,
    ) -> Self {
        let (mut board, signers, talks, posted, mut changes, due) =
            <(Board, _, _, _, VecDeque<Change>, _)>::default();
        board.set_signers(Signers::of(&graph.plan().region));
        for bytes in stored {
            let id = BulletinId::of(&bytes);
            let inserted = Signed::open(bytes, board.signers()).ok().and_then(|it| board.insert(it).ok());
            changes.extend(inserted.map_or(Some(id), |displaced| Some(displaced?.id)).map(Change::Forget));
        }
        let mut notices = Self {
            graph: graph.clone(),
            me,
            rng: ChaCha8Rng::from_seed(seed),
            has_heard_of_any: !board.is_empty(),
            board,
            signers,
            talks,
            posted,
            changes,
            due,
            revision: 0,
            deadline: None,
            air_bytes: 0,
        };
        notices.handle_graph(now, graph, room);
        notices
    }

    /// The node runs another plan. Links must be reported afresh.
    pub fn handle_graph(&mut self, now: Instant, graph: Arc<Graph>, room: impl Fn(Way) -> usize) {
        let void = self.board.set_signers(Signers::of(&graph.plan().region));
        self.changes.extend(void.into_iter().map(|it| Change::Forget(it.id)));
        self.signers = self.board.signers().digest();
        self.posted.retain(|key, _| self.board.signers().places(key).is_some());
        let earlier = std::mem::take(&mut self.talks);
        for &port in graph.ports_of(self.me).iter().filter(|&&port| graph.is_metered(port)) {
            let way = graph.owner(port);
            if room(way) >= Urgency::LEAST_FLASH_ROOM_BYTES {
                self.open_talk(now, way, Talk::on_channel(graph.segment(port), room(way), earlier.get(&way)));
            }
        }
        (self.graph, self.deadline) = (graph, Some(now));
    }

    fn open_talk(&mut self, now: Instant, way: Way, mut talk: Talk) {
        if self.has_heard_of_any {
            talk.greet(context!(self, now));
        }
        self.talks.insert(way, talk);
    }

    /// A notice from its signer's app.
    pub fn post(&mut self, now: Instant, sender: &ResidentKey, bytes: Bytes) -> Posted {
        let opened = Signed::open(bytes, self.board.signers()).ok();
        let Some(signed) = opened.filter(|it| it.signer == *sender) else { return Posted::Refused };
        if self.board.rival(&signed).is_none_or(|it| it.rank() < signed.rank()) {
            let paid_at = self.posted.entry(signed.signer).or_insert(now);
            if *paid_at > now + POSTING_LEAD {
                return Posted::Early(*paid_at - (now + POSTING_LEAD));
            }
            *paid_at = now.max(*paid_at) + POST_EVERY;
            self.take(now, signed, None);
        }
        Posted::Taken
    }

    fn take(&mut self, now: Instant, signed: Signed, came_by: Option<Way>) {
        let (slot, keep) = (signed.slot, Change::Keep(signed.id, signed.bytes().clone()));
        let Ok(displaced) = self.board.insert(signed) else { return };
        self.changes.extend([keep].into_iter().chain(displaced.map(|it| Change::Forget(it.id))));
        (self.has_heard_of_any, self.deadline) = (true, Some(now));
        for (&way, talk) in &mut self.talks {
            let port = self.graph.port_on(self.me, way.0, way.1);
            let has_hidden_members = port.is_some_and(|port| self.graph.segment(port).hearers.is_some());
            if came_by != Some(way) || has_hidden_members {
                talk.push(context!(self, now), slot);
            }
            talk.stir(context!(self, now));
        }
    }

    pub fn board(&self) -> &Board {
        &self.board
    }

    pub fn poll_change(&mut self) -> Option<Change> {
        self.changes.pop_front()
    }

    /// Of messages for the air, without their frames' own headers.
    pub fn air_bytes(&self) -> u64 {
        self.air_bytes
    }

    /// Call it before the carriers are driven. True if it may have something new for them or for the store.
    pub fn drive(&mut self, now: Instant) -> bool {
        let revision = self.revision;
        if self.deadline.is_some_and(|at| at <= now) {
            self.review(now);
        }
        self.revision != revision || !self.changes.is_empty()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Runs the timers, and works out what is due and when to look again.
    fn review(&mut self, now: Instant) {
        self.talks.values_mut().for_each(|talk| talk.drive(context!(self, now)));
        let due = Vec::from_iter(self.talks.iter().filter_map(|(&way, it)| Some((way, it.precedence(now)?))));
        // A carrier that was given nothing asks again only once the revision has moved.
        self.revision += u64::from(!due.is_empty() || !self.due.is_empty());
        self.due = due;
        self.deadline = self.talks.values().filter_map(|talk| talk.deadline(now)).min();
    }
}

impl Rider for Notices {
    fn topic(&self) -> u8 {
        TOPIC
    }

    fn revision(&self) -> u64 {
        self.revision
    }

    fn announce(&self, carrier: CarrierId, add: &mut dyn FnMut(SegmentId, Precedence)) {
        self.due
            .iter()
            .filter(|(way, _)| way.0 == carrier)
            .for_each(|&(way, precedence)| add(way.1, precedence));
    }

    fn message(&mut self, now: Instant, way: Way, most_bytes: usize, has_turn: bool) -> Option<Bytes> {
        let talk = self.talks.get_mut(&way).filter(|_| has_turn)?;
        let bytes = talk.message(context!(self, now), most_bytes)?;
        self.air_bytes += if talk.is_on_air() { bytes.len() as u64 } else { 0 };
        self.review(now);
        Some(bytes)
    }

    fn handle_message(&mut self, now: Instant, way: Way, _: NodeId, bytes: &[u8]) -> bool {
        let Some(message) = Message::decode(bytes) else { return false };
        let Some(talk) = self.talks.get_mut(&way) else { return true };
        (self.has_heard_of_any, self.deadline) = (true, Some(now));
        let cx = context!(self, now);
        talk.charge(cx, bytes.len());
        match message {
            Message::Branch { path, .. } | Message::Leaf { path, .. } if !path.is_sound() => return false,
            Message::Branch { signers, .. } | Message::Leaf { signers, .. } if signers != cx.signers => {}
            Message::Branch { path, digests, .. } => talk.hear_branch(cx, path, &digests),
            Message::Leaf { path, lines, .. } => talk.hear_leaf(cx, path, &lines),
            Message::Want(tags) => talk.hear_want(cx, tags),
            Message::Piece(piece) => {
                talk.hear_piece(cx, piece.id);
                if cx.board.iter().all(|it| !it.id.0.starts_with(&piece.id)) {
                    talk.stir(cx);
                    let whole =
                        talk.pieces.add(piece).and_then(|it| Signed::open(it, cx.board.signers()).ok());
                    whole.into_iter().for_each(|signed| self.take(now, signed, Some(way)));
                }
            }
        }
        true
    }

    fn handle_contact(&mut self, now: Instant, way: Way, state: ContactState) {
        if self.graph.port_on(self.me, way.0, way.1).is_none_or(|port| self.graph.is_metered(port)) {
            return;
        }
        if state == ContactState::Down {
            self.talks.remove(&way);
        } else if !self.talks.contains_key(&way) {
            self.open_talk(now, way, Talk::on_link());
        }
        self.deadline = Some(now).filter(|_| self.has_heard_of_any).or(self.deadline);
    }
}
