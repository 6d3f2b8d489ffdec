//! What apps have said, and the node has yet to hear.
//!
//! A crowd can say far more than a node deals with in a second, as when it is back after a restart. So each connection has a
//! line of its own, which keeps its order, and the lines take turns. One with an emergency goes first, and then one whose app is
//! attaching, as it may have one. A long line holds back its own app alone, and links never wait behind any.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use harbor_applink::Speech;
use harbor_bundle::app::{Packet, ToApp, ToNode};
use harbor_bundle::{Class, Kind};
use harbor_stack::AppConnection;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::sync::{Notify, OwnedSemaphorePermit};

use crate::arrivals::Pass;

/// Past the first of these in a line, its app's pings get no answer, so that it sends only what can't wait. Past the second,
/// nothing more of it is read.
const LINE_BYTES: [usize; 2] = [2 << 10, 16 << 10];
/// What a packet takes in a line, besides its own bytes.
const PACKET_BYTES: usize = size_of::<Said>();
/// Anyone can say what looks urgent, so each lower rank has one in so many turns.
const TURNS_A_ROUND: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Emergency,
    Attaching,
    Usual,
}

impl Rank {
    fn of(packet: &ToNode) -> Self {
        match packet {
            ToNode::Submit(it) if matches!(it.envelope.kind, Kind::Emergency | Kind::UrgentReceipt) => {
                Self::Emergency
            }
            ToNode::Admit { class: Class::Emergency, .. } | ToNode::AskDesk | ToNode::Calls(_) => {
                Self::Emergency
            }
            ToNode::Hello | ToNode::Attach(_) => Self::Attaching,
            _ => Self::Usual,
        }
    }
}

/// What a packet keeps from others until the node has dealt with it.
#[expect(dead_code, reason = "they act as they are dropped")]
pub(crate) enum Hold {
    Nothing,
    /// It lets the next file be read.
    File(OwnedSemaphorePermit),
    Proof(Pass),
}

pub(crate) struct Said {
    pub packet: Packet<ToNode>,
    _hold: Hold,
    bytes: usize,
}

/// How far behind the node is with one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lag {
    None,
    Slight,
    Long,
    Full,
}

struct Line {
    /// Its emergencies, behind all that they may depend on.
    ahead: VecDeque<Said>,
    rest: VecDeque<Said>,
    bytes: usize,
    /// The number of its one valid place among the turns.
    place: Option<(Rank, u64)>,
    eased: Arc<Notify>,
    writer: UnboundedSender<Packet<ToApp>>,
}

impl Line {
    fn lag(&self) -> Lag {
        match self.bytes {
            0 => Lag::None,
            bytes if bytes <= LINE_BYTES[0] => Lag::Slight,
            bytes if bytes <= LINE_BYTES[1] => Lag::Long,
            _ => Lag::Full,
        }
    }

    fn rank(&self) -> Option<Rank> {
        let of_rest = || self.rest.front().map(|said| Rank::of(&said.packet.body));
        self.ahead.front().map(|_| Rank::Emergency).or_else(of_rest)
    }

    /// An emergency passes what it would have passed in its app's own link, unless that ends its slot.
    fn push(&mut self, said: Said) {
        self.bytes += said.bytes;
        if Rank::of(&said.packet.body) != Rank::Emergency {
            return self.rest.push_back(said);
        }
        let slot = said.packet.slot;
        let ended = self.rest.iter().rposition(|it| it.packet == Packet { slot, body: ToNode::Detach });
        for (place, earlier) in std::mem::take(&mut self.rest).into_iter().enumerate() {
            let is_needed =
                earlier.packet.slot == slot && (Some(place) <= ended || !earlier.packet.body.can_wait());
            if is_needed { &mut self.ahead } else { &mut self.rest }.push_back(earlier);
        }
        self.ahead.push_back(said);
    }
}

#[derive(Default)]
struct Lines {
    lines: FxHashMap<AppConnection, Line>,
    /// By rank.
    turns: [VecDeque<(AppConnection, u64)>; 3],
    places: u64,
    taken: u64,
}

impl Lines {
    /// Gives a line a place in its rank, unless it has as good a one.
    fn enter(&mut self, connection: AppConnection) {
        if let Some(line) = self.lines.get_mut(&connection)
            && let Some(rank) = line.rank().filter(|&rank| line.place.is_none_or(|(had, _)| rank < had))
        {
            self.places += 1;
            line.place = Some((rank, self.places));
            self.turns[rank as usize].push_back((connection, self.places));
        }
    }

    fn pop_from(&mut self, rank: Rank) -> Option<(AppConnection, Said)> {
        loop {
            let (connection, place) = self.turns[rank as usize].pop_front()?;
            let Some(line) = self.lines.get_mut(&connection).filter(|it| it.place == Some((rank, place)))
            else {
                continue;
            };
            let (said, before) = (line.ahead.pop_front().or_else(|| line.rest.pop_front())?, line.lag());
            (line.bytes, line.place) = (line.bytes - said.bytes, None);
            if line.lag() != before {
                line.eased.notify_waiters();
            }
            if line.bytes == 0 {
                (line.ahead, line.rest) = Default::default();
            }
            self.enter(connection);
            return Some((connection, said));
        }
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    lines: Mutex<Lines>,
    stirred: Notify,
}

impl Inbox {
    /// Gives the node's answers, and a notice whenever the connection's lag has fallen.
    pub fn open(&self, connection: AppConnection) -> (UnboundedReceiver<Packet<ToApp>>, Arc<Notify>) {
        let ((writer, answers), eased) = (mpsc::unbounded_channel(), Arc::<Notify>::default());
        let (ahead, rest, bytes, place) = Default::default();
        self.lock()
            .lines
            .insert(connection, Line { ahead, rest, bytes, place, eased: eased.clone(), writer });
        (answers, eased)
    }

    pub fn writer(&self, connection: AppConnection) -> Option<UnboundedSender<Packet<ToApp>>> {
        self.lock().lines.get(&connection).map(|line| line.writer.clone())
    }

    pub fn connections(&self) -> usize {
        self.lock().lines.len()
    }

    /// Whatever is still in its line is dropped.
    pub fn close(&self, connection: AppConnection) {
        self.lock().lines.remove(&connection);
    }

    pub fn push(&self, connection: AppConnection, packet: Packet<ToNode>, hold: Hold) {
        // Files are limited by their turns.
        let bytes = PACKET_BYTES + if matches!(hold, Hold::File(_)) { 0 } else { packet.encoded_bytes() };
        let mut lines = self.lock();
        if let Some(line) = lines.lines.get_mut(&connection) {
            line.push(Said { packet, _hold: hold, bytes });
            lines.enter(connection);
            self.stirred.notify_one();
        }
    }

    pub fn lag(&self, connection: AppConnection) -> Lag {
        self.lock().lines.get(&connection).map_or(Lag::None, Line::lag)
    }

    pub fn pop(&self) -> Option<(AppConnection, Said)> {
        let mut lines = self.lock();
        lines.taken += 1;
        let first = match lines.taken % TURNS_A_ROUND {
            0 => Rank::Usual,
            turn if turn == TURNS_A_ROUND / 2 => Rank::Attaching,
            _ => Rank::Emergency,
        };
        [first, Rank::Emergency, Rank::Attaching, Rank::Usual]
            .into_iter()
            .find_map(|rank| lines.pop_from(rank))
    }

    /// Ends once the node has something to do here. Safe to cancel.
    pub async fn stirred(&self) {
        while self.is_idle() {
            self.stirred.notified().await;
        }
    }

    pub fn is_idle(&self) -> bool {
        self.lock().turns.iter().all(VecDeque::is_empty)
    }

    fn lock(&self) -> MutexGuard<'_, Lines> {
        self.lines.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use harbor_bundle::app::Submit;
    use harbor_bundle::{Envelope, Lifetime, Mailbox};
    use harbor_region::NodeId;

    use super::*;

    fn submit(kind: Kind) -> ToNode {
        let (to, sealed) = (Mailbox { home: NodeId(0), hint: 1 }, vec![0; 100].into());
        let envelope = Envelope { to, kind, lifetime: Lifetime::DEFAULT, sealed };
        let (request, age, again, seen_at, train) = Default::default();
        ToNode::Submit(Submit { request, envelope, age, again, seen_at, train, reader: None })
    }

    fn say(inbox: &Inbox, phone: u64, packets: impl IntoIterator<Item = ToNode>) {
        if inbox.writer(AppConnection(phone)).is_none() {
            inbox.open(AppConnection(phone));
        }
        packets.into_iter().for_each(|packet| inbox.push(AppConnection(phone), packet.into(), Hold::Nothing));
    }

    fn hear(inbox: &Inbox) -> impl Iterator<Item = (u64, ToNode)> {
        std::iter::from_fn(|| inbox.pop()).map(|(phone, said)| (phone.0, said.packet.body))
    }

    #[test]
    fn an_emergency_passes_a_crowds_backlog_and_its_own_phones() {
        let inbox = Inbox::default();
        (0..4000).for_each(|phone| say(&inbox, phone, vec![submit(Kind::Normal); 25]));
        say(&inbox, 4000, [ToNode::Hello]);
        say(&inbox, 3999, [ToNode::AskBacklog, submit(Kind::Emergency)]);
        let first = [(3999, ToNode::AskBacklog), (3999, submit(Kind::Emergency)), (4000, ToNode::Hello)];
        assert_eq!(Vec::from_iter(hear(&inbox).take(3)), first);
        assert!(hear(&inbox).map(|it| it.0).take(3999).eq(0..3999));
        assert_eq!(hear(&inbox).count(), 100_000 - 3999);
    }

    #[test]
    fn an_emergency_passes_nothing_from_before_its_slot_was_closed() {
        let inbox = Inbox::default();
        let packets = [submit(Kind::Normal), ToNode::Detach, ToNode::Hello, submit(Kind::Emergency)];
        say(&inbox, 0, packets.clone());
        assert!(hear(&inbox).map(|it| it.1).eq(packets));
    }

    #[test]
    fn a_flood_that_looks_urgent_starves_nobody() {
        let inbox = Inbox::default();
        (0..100).for_each(|phone| say(&inbox, phone, vec![ToNode::AskDesk; 50]));
        say(&inbox, 100, [ToNode::Hello]);
        say(&inbox, 101, [submit(Kind::Normal)]);
        assert_eq!(hear(&inbox).take(TURNS_A_ROUND as usize).filter(|it| it.0 >= 100).count(), 2);
    }

    #[test]
    fn a_long_line_holds_back_only_its_own_app_which_is_told_when_that_ends() {
        let inbox = Inbox::default();
        let (_, eased) = inbox.open(AppConnection(0));
        say(&inbox, 0, vec![submit(Kind::Normal); 200]);
        say(&inbox, 1, [submit(Kind::Normal)]);
        assert_eq!([0, 1].map(|phone| inbox.lag(AppConnection(phone))), [Lag::Full, Lag::Slight]);
        let eased = eased.notified();
        hear(&inbox).for_each(drop);
        assert!(eased.now_or_never().is_some() && inbox.lag(AppConnection(0)) == Lag::None);
    }
}
