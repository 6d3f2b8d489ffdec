//! One modem on one channel.
//!
//! The modem holds at most one frame, so that nothing urgent queues behind others there. `hearing`
//! takes frames in, `errands` chooses what to say next, `speaking` loads it, `batches` follows what was
//! sent until it is in custody, and `telling` says how things stand. `floor` gives the waiting frame
//! its slot, `lag` widens the slots for sloppy timing, and `duty` says what may be spent.
//! `thrift` says what to do without where that is little.

mod batches;
mod duty;
mod errands;
mod floor;
mod hearing;
mod lag;
mod speaking;
mod telling;
mod thrift;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_modem::{Access, ModemCommand, ModemEvent};
use harbor_region::{Channel, ChannelId, NodeKeys};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use self::batches::Sending;
use self::duty::Duty;
use self::floor::{Claim, Floor, SLOT, Sign};
use self::telling::Told;
use self::thrift::Thrift;
use crate::atlas::{Layout, share_heard};
use crate::dispatch::Dispatch;
use crate::link::inbound::Inbound;
use crate::stats::Tally;
use crate::track::Track;
use crate::wire::frame::{Label, Member, Room};
use crate::wire::seal::{Key, Keys};
use crate::wire::status::Port;

/// A longer turn spreads its knock, poll and answer over more frames, and keeps others waiting.
const TURN_PIECES: u32 = 32;
/// Where members can't all hear each other, a long turn would jam those who can't cut in.
const HIDDEN_TURN_PIECES: u32 = 6;
/// A modem that keeps a frame this long on a silent channel is out of duty, or broken.
const STALL: Duration = Duration::from_secs(15);
/// A modem announces itself this long after it is attached: at random, as many may start at once.
const FIRST_NOTICE_MS: Range<u64> = 500..2500;

/// What all of a node's modems share.
pub struct Common {
    pub dispatch: Dispatch,
    pub keys: NodeKeys,
    pub gossip_key: Key,
    pub rng: ChaCha8Rng,
    pub commands: VecDeque<(ChannelId, ModemCommand)>,
    pub air_bytes: Tally,
    pub drops: Tally,
}

pub struct Station {
    /// Its place among the node's modems.
    modem: usize,
    pub id: ChannelId,
    pub channel: Channel,
    member: Member,
    is_mesh: bool,
    turn_pieces: u32,
    /// A full frame and the slot before it.
    frame_time: Duration,
    is_attached: bool,
    is_stalled: bool,
    access: Option<Access>,
    loaded: Option<Loaded>,
    floor: Floor,
    pub duty: Duty,
    /// Only on a scarce channel.
    thrift: Option<Thrift>,
    /// The last frame on the channel was this modem's, or an answer that asked it for more.
    has_floor: bool,
    /// How many more frames the ordinary turn under way may send.
    turn: Option<u32>,
    awaited: Option<Awaited>,
    /// Whose answer should be the next frame on the channel, and since when.
    answer_expected: Option<(Member, Instant)>,
    polled: Option<Polled>,
    /// The last piece on the channel was for this modem, which should stay empty for its answer.
    is_asked: bool,
    /// By track.
    sending: [Option<Sending>; 4],
    /// Batches that were heard whole, and are not yet known to be on disk.
    landed: Vec<Sending>,
    batch_numbers: BTreeMap<(Member, Track), u8>,
    pub inbound: Inbound,
    keys: BTreeMap<Member, Keys>,

    /// Set by the node, which sees all of its modems.
    pub room: Room,
    told: Option<Told>,
    /// When a status must go out, whether or not anything has changed.
    notice_at: Option<Instant>,
    deadline: Option<Instant>,
    /// Something has happened that may change what it should do. Most frames that it hears don't.
    pub is_stirred: bool,
    /// It has something to say, and waits for the floor.
    is_contending: bool,
}

/// The frame in the modem.
struct Loaded {
    claim: Claim,
    /// It was next in line when it was loaded, and nobody has cut in.
    follows: bool,
    /// Its slot comes after those of all who claim older traffic.
    has_yielded: bool,
    /// Another frame has been heard since it was loaded.
    is_interrupted: bool,
    sign: Sign,
    /// Whom it polls, and about which track's batch. A probe is about none.
    polls: Option<(Member, Option<Track>)>,
    /// It is an answer or a notice, and so no part of a turn of this modem's.
    is_answer: bool,
    /// Its batch's unanswered polls in a row.
    misses: u32,
    /// Random bits that choose among shared slots, drawn again after each frame that is heard.
    luck: u32,
    airtime: Duration,
    /// Since when the modem has been free to send it.
    free_since: Instant,
}

/// The answer that this modem's last poll asked for.
#[derive(Clone, Copy)]
struct Awaited {
    from: Member,
    track: Option<Track>,
    since: Instant,
}

/// The poll that this modem has yet to answer.
#[derive(Clone, Copy)]
struct Polled {
    by: Member,
    label: Label,
    at: Instant,
    /// Nobody else has spoken since.
    is_fresh: bool,
}

impl Station {
    pub fn new(now: Instant, modem: usize, common: &mut Common) -> Self {
        let routes = &common.dispatch.routes;
        let (id, member) = routes.atlas.modems(routes.me)[modem];
        let (channel, layout) = (routes.plan.region.channels[id.index()].clone(), routes.atlas.layout(id));
        let turn_pieces = if layout.is_mesh() { TURN_PIECES } else { HIDDEN_TURN_PIECES };
        let station = Self {
            modem,
            id,
            member,
            is_mesh: layout.is_mesh(),
            turn_pieces,
            frame_time: channel.airtime(channel.frame_bytes) + SLOT,
            is_attached: false,
            is_stalled: false,
            access: None,
            loaded: None,
            floor: Floor::new(now, &channel, layout, member, turn_pieces),
            duty: Duty::new(&channel),
            thrift: layout.is_scarce.then(Thrift::default),
            has_floor: false,
            turn: None,
            awaited: None,
            answer_expected: None,
            polled: None,
            is_asked: false,
            sending: Default::default(),
            landed: Vec::new(),
            batch_numbers: BTreeMap::new(),
            inbound: Inbound::default(),
            keys: BTreeMap::new(),
            is_stirred: true,
            is_contending: false,
            room: Room::Open,
            told: None,
            notice_at: None,
            deadline: None,
            channel,
        };
        let port = station.port(common, member);
        common.dispatch.routes.outages.own_modem_failed(now, port);
        station
    }

    pub fn handle(&mut self, now: Instant, event: ModemEvent, common: &mut Common) {
        self.is_stirred |= !matches!(event, ModemEvent::Heard(_));
        match event {
            ModemEvent::Attached | ModemEvent::Detached => {
                self.is_attached = event == ModemEvent::Attached;
                (self.access, self.loaded, self.awaited, self.polled) = (None, None, None, None);
                self.lose_floor();
                self.set_stalled(now, false, common);
                // Neighbours that gave up on this modem hear that it is back.
                let delay = Duration::from_millis(common.rng.random_range(FIRST_NOTICE_MS));
                self.notice_at = Some(now + delay);
            }
            ModemEvent::Heard(frame) => self.hear(now, frame, common),
            ModemEvent::Left => self.handle_left(now, common),
            ModemEvent::Withdrawn(_) | ModemEvent::Replaced(_) | ModemEvent::Duty(_) => {}
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Whether it has a batch under way, or may have a change of room to announce.
    pub fn is_busy(&self) -> bool {
        self.room != Room::Open && self.is_attached || self.sending.iter().any(Option::is_some)
    }

    pub fn is_working(&self) -> bool {
        self.is_attached && !self.is_stalled
    }

    fn handle_left(&mut self, now: Instant, common: &mut Common) {
        let Some(frame) = self.loaded.take() else { return };
        self.duty.spend(now, frame.airtime);
        if self.is_stalled {
            self.set_stalled(now, false, common);
        }
        // Its own turn doesn't keep a modem off the channel.
        let is_own_turn = !frame.is_answer && matches!(frame.sign, Sign::Turn | Sign::Poll);
        self.floor.note(now, if is_own_turn { Sign::Done } else { frame.sign });
        if !frame.is_answer {
            self.floor.note_sender(frame.sign, self.layout(common).role(self.member));
        }
        self.awaited = frame.polls.map(|(from, track)| Awaited { from, track, since: now });
        self.has_floor = true;
        // The polls have crossed, so the other end no longer waits. An answer would only end this turn.
        self.polled.take_if(|polled| {
            !polled.label.track.is_urgent() && frame.polls.is_some_and(|(to, _)| to == polled.by)
        });
        let delay = (now - frame.free_since)
            .saturating_sub(frame.airtime + self.access.map_or(Duration::ZERO, |access| access.wait));
        if !frame.is_interrupted && frame.claim >= Claim::Chore {
            self.floor.lag.sample(delay);
        }
        if frame.has_yielded {
            // Whoever was thought to have older traffic has let its slot pass.
            common.dispatch.routes.neighbours.forget_oldest_head(self.modem);
        }
        self.answer_expected = self.awaited.map(|awaited| (awaited.from, now));
        if is_own_turn
            && frame.follows
            && delay > self.channel.airtime(20) + self.floor.lag.margin().max(3 * SLOT)
        {
            // Somebody cut in unheard, and will need to try again.
            self.floor.note(now, Sign::Urgent);
            self.lose_floor();
        } else if frame.is_answer {
            self.lose_floor();
        }
    }

    fn lose_floor(&mut self) {
        (self.has_floor, self.turn) = (false, None);
    }

    fn set_stalled(&mut self, now: Instant, is_stalled: bool, common: &mut Common) {
        self.is_stalled = is_stalled;
        let port = self.port(common, self.member);
        if self.is_working() {
            common.dispatch.routes.outages.clear(port);
        } else {
            common.dispatch.routes.outages.own_modem_failed(now, port);
            self.abandon_all(common);
        }
    }

    fn wake(&mut self, at: Instant) {
        self.deadline = Some(self.deadline.map_or(at, |deadline| deadline.min(at)));
    }

    /// Whether the time has come. If not, the station is driven again when it does.
    fn is_time(&mut self, now: Instant, at: Instant) -> bool {
        if now < at {
            self.wake(at);
        }
        now >= at
    }

    fn set_access(&mut self, access: Access, common: &mut Common) {
        if self.access.replace(access) != Some(access) {
            common.commands.push_back((self.id, ModemCommand::Access(access)));
        }
    }

    fn layout<'a>(&self, common: &'a Common) -> &'a Layout {
        common.dispatch.routes.atlas.layout(self.id)
    }

    fn port(&self, common: &Common, member: Member) -> Port {
        let routes = &common.dispatch.routes;
        routes.atlas.port(&routes.plan, self.id, member)
    }

    /// `None` for a revoked member.
    fn keys(&mut self, common: &Common, member: Member) -> Option<Keys> {
        let (routes, peer) = (&common.dispatch.routes, self.channel.members[usize::from(member)]);
        let public = routes.plan.key(peer)?;
        Some(*self.keys.entry(member).or_insert_with(|| Keys::between(routes.me, &common.keys, peer, public)))
    }

    /// About how long until so many bytes of texts have left. No backlog is told during a hush.
    pub fn wait_for(&self, now: Instant, bytes: usize) -> Duration {
        self.floor.expected_hush(now) + self.duty.time_for(self.airtime_for(bytes))
    }

    /// About the airtime that so many bytes of bundles take, with headers and resends.
    pub fn airtime_for(&self, bytes: usize) -> Duration {
        let frames = bytes as f64 / (self.channel.frame_bytes - 4) as f64;
        self.frame_time.mul_f64(frames / share_heard(&self.channel))
    }
}
