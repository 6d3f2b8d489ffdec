//! One end of the link. Give it any number of inputs, and poll until `None`. After an error, close the
//! connection and drop it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_bundle::app::{Bulletin, BulletinRequest, LARGEST_PACKET_BYTES, Packet, ToApp, ToNode};
use harbor_region::{NodeId, NodeKeys, Plan};
use serde::{Deserialize, Serialize};
use snow::{HandshakeState, TransportState};

use crate::knock::{self, Knocker};
use crate::lanes::{Lanes, SHORT_PACKET_BYTES, Turn};
use crate::window::Window;
use crate::{Gateway, LARGEST_RECORD_BYTES, LinkError, Speech, Stranger, noise};

const TAG_BYTES: usize = 16;
/// What a record has for packets and pieces, less the tag and the chunks that go beside them.
const ROOM_BYTES: usize = LARGEST_RECORD_BYTES - 64;
/// A chunk's type and length.
const CHUNK_HEADER_BYTES: usize = 3;
/// An end that has this many answers waiting should read no more questions.
const MOST_PROMPT_PACKETS: usize = 1024;
/// An end that holds its pongs says this often that it is still there, which is well within an app's patience.
const SIGN_OF_LIFE_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq, Eq)]
pub enum Event<T> {
    /// For an app: the plan vouches for the other end.
    Opened(Gateway),
    Packet(Packet<T>),
    /// A packet that came in pieces. It ends its turn.
    File(Packet<T>),
    /// For an app: this much of a new file has left.
    Progress {
        percent: u8,
    },
    /// For a node: a file waits for [`Link::grant_turn`].
    WantsTurn,
    /// For a node: the file has been taken back or recalled, which ends its turn.
    Abandoned,
}

impl<T> Event<T> {
    pub fn into_packet(self) -> Option<Packet<T>> {
        if let Self::Packet(packet) | Self::File(packet) = self { Some(packet) } else { None }
    }
}

/// A record's plaintext is any number of these.
#[derive(Serialize, Deserialize)]
enum Chunk<'a> {
    Packet(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    Ping,
    Pongs(u32),
    /// A packet of this length would like to follow in pieces.
    Announce(u32),
    Go,
    Piece(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    /// No more pieces of it will come.
    Abandon,
    /// Abandon it and announce it again, unless all of it has left.
    Recall,
}

/// Otherwise a slice is written a byte at a time.
fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

enum Phase {
    Dialling(Box<HandshakeState>, Arc<Plan>, Box<Knocker>),
    Listening(Box<HandshakeState>, Gateway),
    Open(Box<TransportState>),
    Failed,
}

struct Incoming {
    bytes: Vec<u8>,
    total_bytes: usize,
    is_granted: bool,
}

/// It sends `T`. Time is any clock that never steps.
pub struct Link<T: Speech> {
    /// No file goes on while this is set. Other packets do.
    pub holds_files: bool,
    /// For a node that is behind with this app. The app's window then stays shut, so it sends only what can't wait.
    pub holds_pongs: bool,
    /// For an app. A crowded node then lets it in first.
    pub has_emergency: bool,
    phase: Phase,
    /// On a node's end, until the first record after the handshake.
    may_hear_knock: bool,
    handshake: Option<Vec<u8>>,
    /// On an app's end, the node that the handshake proved.
    node: Option<NodeId>,
    /// All that an app will say to a stranger.
    for_stranger: Option<Packet<T>>,
    stranger: Option<Stranger>,
    host: Option<Arc<Plan>>,
    lanes: Lanes,
    window: Window,
    incoming: Option<Incoming>,
    owed_pongs: u32,
    owes_go: bool,
    owes_recall: bool,
    owes_ping: bool,
    last_heard: Instant,
    last_spoke: Instant,
    owes_sign_of_life: bool,
    events: VecDeque<Event<T::Reply>>,
}

impl Link<ToNode> {
    /// `seed` must be fresh randomness. No packet leaves until the node has proved a key of this plan.
    pub fn dial(now: Instant, seed: [u8; 32], plan: Arc<Plan>) -> Self {
        let (handshake, record) = noise::dial(seed);
        let phase = Phase::Dialling(Box::new(handshake), plan, Box::new(Knocker::new(seed)));
        Self { handshake: Some(record), ..Self::new(now, phase) }
    }

    /// A gateway may have got its key from a plan that the app has missed, or be of another region. Then, in place of
    /// failing, the link asks it for its plan. It never opens, and carries nothing else.
    pub fn ask_strangers_for_plans(&mut self) {
        self.for_stranger = Some(ToNode::Bulletin(BulletinRequest::PlanAfter(0)).into());
    }

    /// The link also opens to a gateway of this other county, which [`Event::Opened`] gives by its full name. Packets
    /// then name nodes as that county does.
    pub fn trust_host(&mut self, plan: Arc<Plan>) {
        self.host = Some(plan);
    }

    pub fn stranger(&self) -> Option<Stranger> {
        self.stranger
    }

    /// A stranger's answer, as a [`harbor_region::delta`] that needs no base, or empty if it has none to give. The
    /// link is then of no more use.
    pub fn poll_strangers_plan(&mut self) -> Option<Bytes> {
        let mut answers = self.stranger.map(|_| self.events.drain(..))?.filter_map(Event::into_packet);
        answers.find_map(|packet| match packet.body {
            ToApp::Bulletin(Bulletin::Plan { delta, .. }) => Some(delta),
            ToApp::Bulletin(Bulletin::PlanSerial(_)) => Some(Bytes::new()),
            _ => None,
        })
    }
}

impl Link<ToApp> {
    /// `seed` must be fresh randomness.
    pub fn answer(now: Instant, seed: [u8; 32], keys: &NodeKeys, gateway: Gateway) -> Self {
        Self::new(now, Phase::Listening(Box::new(noise::listen(seed, keys)), gateway))
    }
}

impl<T: Speech> Link<T> {
    fn new(now: Instant, phase: Phase) -> Self {
        Self {
            holds_files: false,
            holds_pongs: false,
            has_emergency: false,
            may_hear_knock: matches!(phase, Phase::Listening(..)),
            phase,
            handshake: None,
            node: None,
            for_stranger: None,
            stranger: None,
            host: None,
            lanes: Lanes::default(),
            window: Window::new(),
            incoming: None,
            owed_pongs: 0,
            owes_go: false,
            owes_recall: false,
            owes_ping: false,
            last_heard: now,
            last_spoke: now,
            owes_sign_of_life: false,
            events: VecDeque::new(),
        }
    }

    pub fn send(&mut self, packet: &Packet<T>) {
        if self.stranger.is_none() {
            self.lanes.push(packet);
        }
    }

    /// Every packet has left in a record.
    pub fn is_drained(&self) -> bool {
        self.lanes.is_empty()
    }

    /// A node reads nothing while this holds, so that an app that doesn't read can't pile up answers.
    pub fn is_backed_up(&self) -> bool {
        self.lanes.prompt.len() >= MOST_PROMPT_PACKETS
    }

    /// The memory that files take which have yet to leave.
    pub fn unsent_file_bytes(&self) -> usize {
        self.lanes.files.iter().map(|file| file.total_bytes).sum()
    }

    /// The size of the file that the other end has announced, and how much of it has come.
    pub fn incoming_file_bytes(&self) -> (usize, usize) {
        self.incoming.as_ref().map_or((0, 0), |incoming| (incoming.total_bytes, incoming.bytes.len()))
    }

    pub fn grant_turn(&mut self) {
        if let Some(incoming) = self.incoming.as_mut().filter(|incoming| !incoming.is_granted) {
            incoming.bytes.reserve_exact(incoming.total_bytes);
            (incoming.is_granted, self.owes_go) = (true, true);
        }
    }

    /// The file that is coming then either ends, or is abandoned and asks for a turn again.
    pub fn recall_turn(&mut self) {
        self.owes_recall =
            self.incoming.as_ref().is_some_and(|incoming| incoming.is_granted) && !self.owes_go;
    }

    pub fn poll_event(&mut self) -> Option<Event<T::Reply>> {
        self.events.pop_front_if(|_| self.stranger.is_none())
    }

    pub fn deadline(&self) -> Instant {
        let usual = || self.next_sign_of_life().into_iter().fold(self.end_of_silence(), Instant::min);
        self.next_knock().unwrap_or_else(usual)
    }

    /// While a crowded node has told the app to wait: when it next has something to send.
    pub fn next_knock(&self) -> Option<Instant> {
        if let Phase::Dialling(.., knocker) = &self.phase { knocker.due } else { None }
    }

    fn next_sign_of_life(&self) -> Option<Instant> {
        (self.holds_pongs && !self.owes_sign_of_life).then(|| self.last_spoke + SIGN_OF_LIFE_EVERY)
    }

    fn end_of_silence(&self) -> Instant {
        match (&self.phase, self.window.waiting_since()) {
            (Phase::Open(_), Some(since)) if T::IS_TRUSTING => since.max(self.last_heard) + T::PATIENCE,
            (Phase::Open(_), Some(since)) => since + T::PATIENCE,
            (Phase::Open(_), None) => self.last_heard + T::QUIET,
            _ => self.last_heard + T::PATIENCE,
        }
    }

    /// Hand over the records that have come first: a device that slept has not been left in silence.
    pub fn handle_timeout(&mut self, now: Instant) -> Result<(), LinkError> {
        self.owes_sign_of_life |= self.next_sign_of_life().is_some_and(|due| due <= now);
        if now < self.end_of_silence() || self.next_knock().is_some() {
            return Ok(());
        }
        if !matches!(self.phase, Phase::Open(_)) || self.window.waiting_since().is_some() {
            return Err(LinkError::Silent);
        }
        // Counted from now, even if the driver can't write it.
        self.window.ping(now);
        self.owes_ping = true;
        Ok(())
    }

    pub fn handle_message(&mut self, now: Instant, record: &[u8]) -> Result<(), LinkError> {
        if record.len() > LARGEST_RECORD_BYTES {
            return Err(LinkError::Malformed);
        }
        self.last_heard = now;
        match &mut self.phase {
            Phase::Dialling(_, plan, knocker) if knock::is_wait(record) => {
                return knocker.hear(now, record, std::iter::once(&**plan).chain(self.host.as_deref()));
            }
            // One may have crossed the handshake's answer.
            Phase::Open(_) if std::mem::take(&mut self.may_hear_knock) && knock::is_knock(record) => {
                return Ok(());
            }
            _ => {}
        }
        self.phase = Phase::Open(match std::mem::replace(&mut self.phase, Phase::Failed) {
            Phase::Dialling(handshake, plan, _) => {
                let (keys, gateway) = noise::verify(*handshake, record, &plan, self.host.take().as_deref())?;
                match gateway {
                    Ok(gateway) => {
                        self.node = Some(NodeId::numbered(gateway.node.number()));
                        self.events.push_back(Event::Opened(gateway));
                    }
                    Err(stranger) => {
                        let question = self.for_stranger.take().ok_or(stranger.error)?;
                        (self.lanes, self.stranger) = (Lanes::default(), Some(stranger));
                        self.lanes.push(&question);
                    }
                }
                Box::new(keys)
            }
            Phase::Listening(handshake, gateway) => {
                // An app of another version can at least read ours.
                self.handshake = Some(vec![crate::VERSION]);
                let (keys, reply) = noise::answer(*handshake, record, &gateway)?;
                self.handshake = Some(reply);
                Box::new(keys)
            }
            Phase::Open(mut keys) => {
                let mut plain = vec![0; record.len()];
                let length = keys.read_message(record, &mut plain).map_err(|_| LinkError::Forged)?;
                let mut rest = &plain[..length];
                while !rest.is_empty() {
                    let (chunk, more) = postcard::take_from_bytes(rest).map_err(|_| LinkError::Malformed)?;
                    self.take_chunk(now, &chunk).ok_or(LinkError::Malformed)?;
                    rest = more;
                }
                keys
            }
            Phase::Failed => return Err(LinkError::Malformed),
        });
        Ok(())
    }

    /// `None` if it breaks the rules.
    fn take_chunk(&mut self, now: Instant, chunk: &Chunk<'_>) -> Option<()> {
        match *chunk {
            Chunk::Packet(bytes) => self.events.push_back(Event::Packet(self.decode(bytes)?)),
            Chunk::Ping => self.owed_pongs = self.owed_pongs.checked_add(1)?,
            Chunk::Pongs(count) => self.window.hear_pongs(now, count)?,
            Chunk::Announce(length) => {
                let total_bytes = length as usize;
                let is_long = (SHORT_PACKET_BYTES + 1..=LARGEST_PACKET_BYTES).contains(&total_bytes);
                (is_long && self.incoming.is_none()).then_some(())?;
                self.incoming = Some(Incoming { bytes: Vec::new(), total_bytes, is_granted: false });
                // An app has one link, and so always has room.
                match self.node.is_some() || self.stranger.is_some() {
                    true => self.grant_turn(),
                    false => self.events.push_back(Event::WantsTurn),
                }
            }
            Chunk::Go => {
                self.lanes.files.front_mut().filter(|file| file.turn == Turn::Asked)?.turn = Turn::Granted
            }
            Chunk::Recall => {
                let going = self.lanes.files.front_mut().filter(|file| file.turn == Turn::Granted);
                going.into_iter().for_each(|file| file.turn = Turn::Recalled);
            }
            Chunk::Abandon => {
                self.incoming.take_if(|incoming| incoming.is_granted)?;
                self.events.push_back(Event::Abandoned);
            }
            Chunk::Piece(piece) => {
                let incoming = self.incoming.as_mut().filter(|incoming| incoming.is_granted)?;
                let left = (incoming.total_bytes - incoming.bytes.len()).checked_sub(piece.len())?;
                incoming.bytes.extend(piece);
                if let Some(whole) = self.incoming.take_if(|_| left == 0) {
                    self.events.push_back(Event::File(self.decode(&whole.bytes)?));
                }
            }
        }
        Some(())
    }

    fn decode(&self, bytes: &[u8]) -> Option<Packet<T::Reply>> {
        let packet = Packet::<T::Reply>::decode(bytes).ok()?;
        // Or a captured node could pass on another's challenge, and get a proof and a note for that one.
        packet.body.claimed_node().is_none_or(|claimed| Some(claimed) == self.node).then_some(packet)
    }

    /// The next record to write. Poll only when it can be written, as nothing passes it after that.
    pub fn poll_message(&mut self, now: Instant) -> Option<Bytes> {
        if let Some(record) = self.handshake.take() {
            return Some(record.into());
        }
        if let Phase::Dialling(.., knocker) = &mut self.phase {
            // The node's silence counts from this.
            return knocker.poll(now, self.has_emergency).inspect(|_| self.last_heard = now).map(Bytes::from);
        }
        if !matches!(self.phase, Phase::Open(_)) {
            return None;
        }
        let plain = self.fill_record(now);
        let Phase::Open(keys) = &mut self.phase else { return None };
        (!plain.is_empty()).then(|| {
            self.last_spoke = now;
            let mut record = vec![0; plain.len() + TAG_BYTES];
            keys.write_message(&plain, &mut record).expect("a record is within Noise's limits");
            record.into()
        })
    }

    fn fill_record(&mut self, now: Instant) -> Vec<u8> {
        let mut plain = Vec::new();
        let pongs = if self.holds_pongs { 0 } else { std::mem::take(&mut self.owed_pongs) };
        if std::mem::take(&mut self.owes_sign_of_life) || pongs > 0 {
            put(&mut plain, &Chunk::Pongs(pongs));
        }
        // Ahead of any `Go`, which would be the next file's.
        if std::mem::take(&mut self.owes_recall) {
            put(&mut plain, &Chunk::Recall);
        }
        if std::mem::take(&mut self.owes_go) {
            put(&mut plain, &Chunk::Go);
        }
        if std::mem::take(&mut self.owes_ping) {
            put(&mut plain, &Chunk::Ping);
        }
        loop {
            let fits = |packet: &Bytes| plain.len() + CHUNK_HEADER_BYTES + packet.len() <= ROOM_BYTES;
            let Some(packet) = self.lanes.pop(&self.window, fits) else { break };
            put(&mut plain, &Chunk::Packet(&packet));
            self.window.spend(packet.len());
        }
        if !self.lanes.has_packets() {
            self.fill_with_file(&mut plain);
        }
        if self.window.wants_ping() {
            self.window.ping(now);
            put(&mut plain, &Chunk::Ping);
        }
        plain
    }

    fn fill_with_file(&mut self, plain: &mut Vec<u8>) {
        let Some(file) = self.lanes.files.front_mut() else { return };
        if file.turn == Turn::Unasked {
            put(plain, &Chunk::Announce(file.total_bytes as u32));
            file.turn = Turn::Asked;
        } else if file.turn != Turn::Asked && file.rest.is_empty() {
            put(plain, &Chunk::Abandon);
            self.lanes.files.pop_front();
        } else if file.turn == Turn::Recalled {
            put(plain, &Chunk::Abandon);
            file.rewind();
        } else if file.turn == Turn::Granted && self.window.has_room() && !self.holds_files {
            let room = ROOM_BYTES.saturating_sub(plain.len()).min(self.window.piece_bytes());
            let before = file.percent();
            let piece = file.rest.split_to(room.min(file.rest.len()));
            put(plain, &Chunk::Piece(&piece));
            self.window.spend(piece.len());
            if file.shows_progress && file.percent() > before {
                self.events.push_back(Event::Progress { percent: file.percent() });
            }
            self.lanes.files.pop_front_if(|file| file.rest.is_empty());
        }
    }
}

fn put(plain: &mut Vec<u8>, chunk: &Chunk<'_>) {
    *plain = postcard::to_extend(chunk, std::mem::take(plain)).expect("a vector always has room");
}
