//! TCP connections over one IP link: the handshake, closing, and resets.
//!
//! A power loss is silent. The peer learns of it from the silence, or from the reset that its next
//! bytes earn once the machine is back.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_physics::{End, Packet, Wire};
use harbor_region::{Link, LinkId, NodeId};
use harbor_stream::{Connection, Input, Output, dial_timeout};

use crate::ZERO;
use crate::shard::Crossing;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Segment {
    Dial,
    Answer,
    Data,
    Close,
}

/// What an end does to the packets that it sends. If the ends are in two shards, the receiver's has those.
#[derive(Clone)]
pub(crate) enum Handover {
    Send { at: Instant, from: End, tag: (Connection, Segment), bytes: Bytes },
    Abandon(End, Connection),
}

#[derive(Default)]
struct Endpoint {
    is_on: bool,
    /// Dials under way, and when each is given up.
    dials: Vec<(Connection, Instant)>,
    open: Vec<Connection>,
}

pub(crate) struct TcpLink {
    id: LinkId,
    nodes: [NodeId; 2],
    endpoints: [Endpoint; 2],
    wire: Wire<(Connection, Segment)>,
    dials: u64,
    dial_timeout: Duration,
    delay: Duration,
    /// Another shard plays one of its ends, and must be given the `crossings`.
    pub is_shared: bool,
    pub crossings: Vec<(Instant, Crossing)>,
}

/// A connection's number holds its link's in the low 16 bits.
pub(crate) fn link_of(output: &Output) -> LinkId {
    match output {
        Output::Dial(link) => *link,
        Output::Write { connection, .. } | Output::Close { connection } => LinkId(connection.0 as u16),
    }
}

impl TcpLink {
    pub(crate) fn new(id: LinkId, link: &Link, seed: u64) -> Self {
        let mut wire = Wire::new(link, seed);
        wire.set_zero(ZERO);
        Self {
            id,
            nodes: [link.a, link.b],
            endpoints: Default::default(),
            wire,
            dials: 0,
            dial_timeout: dial_timeout(link),
            delay: link.delay,
            is_shared: false,
            crossings: Vec::new(),
        }
    }

    /// Does nothing if the node is at neither end.
    pub(crate) fn set_power(&mut self, now: Instant, node: NodeId, is_on: bool) {
        let Some(end) = self.end_of(node) else { return };
        self.endpoints[end as usize] = Endpoint { is_on, ..Endpoint::default() };
        if !is_on {
            self.wire.power_off(now, end);
        }
    }

    /// With `from`, only what that node sends.
    pub(crate) fn set_cut(&mut self, now: Instant, from: Option<NodeId>, cut: bool) {
        for end in End::BOTH {
            if from.is_none_or(|node| node == self.nodes[end as usize]) {
                self.wire.set_cut(now, end, cut);
            }
        }
    }

    pub(crate) fn set_loss(&mut self, loss: f64) {
        self.wire.set_loss(loss);
    }

    pub(crate) fn handle(&mut self, now: Instant, node: NodeId, output: Output) {
        let Some(end) = self.end_of(node) else { return };
        let endpoint = &mut self.endpoints[end as usize];
        match output {
            Output::Dial(_) => {
                self.dials += 1;
                let connection = Connection(self.dials << 16 | u64::from(self.id.0));
                endpoint.dials.retain(|&(_, given_up)| given_up > now);
                endpoint.dials.push((connection, now + self.dial_timeout));
                self.signal(now, end, connection, Segment::Dial);
            }
            Output::Write { connection, bytes } => {
                if endpoint.open.contains(&connection) {
                    self.hand_over(
                        now,
                        Handover::Send { at: now, from: end, tag: (connection, Segment::Data), bytes },
                    );
                }
            }
            Output::Close { connection } => {
                self.close(now, end, connection);
                self.signal(now, end, connection, Segment::Close);
            }
        }
    }

    /// The next thing that a node's socket has to tell it by `now`.
    pub(crate) fn poll(&mut self, now: Instant) -> Option<(NodeId, Input)> {
        loop {
            let packet = self.wire.poll(now)?;
            let node = self.nodes[packet.to as usize];
            if let Some(input) = self.receive(now, packet) {
                return Some((node, input));
            }
        }
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.wire.deadline()
    }

    pub(crate) fn take_over(&mut self, handover: Handover) {
        match handover {
            Handover::Send { at, from, tag, bytes } => self.wire.send(at, from, tag, bytes),
            Handover::Abandon(from, connection) => self.wire.abandon(from, |&(of, _)| of == connection),
        }
    }

    fn hand_over(&mut self, now: Instant, handover: Handover) {
        if self.is_shared {
            self.crossings.push((now + self.delay, Crossing::Link(self.id, handover)));
        } else {
            self.take_over(handover);
        }
    }

    fn end_of(&self, node: NodeId) -> Option<End> {
        End::BOTH.into_iter().find(|&end| self.nodes[end as usize] == node)
    }

    fn receive(&mut self, now: Instant, packet: Packet<(Connection, Segment)>) -> Option<Input> {
        let Packet { to, tag: (connection, segment), bytes } = packet;
        let endpoint = &mut self.endpoints[to as usize];
        match segment {
            _ if !endpoint.is_on => None,
            Segment::Data if endpoint.open.contains(&connection) => {
                Some(Input::Received { connection, bytes })
            }
            Segment::Dial => {
                endpoint.open.push(connection);
                self.signal(now, to, connection, Segment::Answer);
                Some(Input::Opened { connection, dialled: None })
            }
            Segment::Answer
                if endpoint.dials.iter().any(|&(dial, given_up)| dial == connection && now < given_up) =>
            {
                endpoint.open.push(connection);
                Some(Input::Opened { connection, dialled: Some(self.id) })
            }
            Segment::Data | Segment::Answer => {
                self.signal(now, to, connection, Segment::Close);
                None
            }
            Segment::Close => self.close(now, to, connection).then_some(Input::Closed { connection }),
        }
    }

    /// Says whether it was open. What a cut holds up is then never sent.
    fn close(&mut self, now: Instant, end: End, connection: Connection) -> bool {
        if !self.wire.is_flowing(now, end) {
            self.hand_over(now, Handover::Abandon(end, connection));
        }
        self.endpoints[end as usize].open.extract_if(.., |open| *open == connection).count() > 0
    }

    /// A cut swallows it. The node dials again, and a lost close ends in a reset.
    fn signal(&mut self, now: Instant, from: End, connection: Connection, segment: Segment) {
        if self.wire.is_flowing(now, from) {
            self.hand_over(
                now,
                Handover::Send { at: now, from, tag: (connection, segment), bytes: Bytes::new() },
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use harbor_region::Medium;

    use super::*;

    const A: NodeId = NodeId(0);
    const B: NodeId = NodeId(1);
    const LINK: LinkId = LinkId(3);

    fn ms(millis: u64) -> Instant {
        Instant::from_micros(millis * 1000)
    }

    /// All that the nodes are told, until the link is quiet.
    fn inputs(link: &mut TcpLink) -> Vec<(Instant, NodeId, Input)> {
        let mut inputs = Vec::new();
        while let Some(now) = link.deadline() {
            inputs.extend(std::iter::from_fn(|| link.poll(now)).map(|(node, input)| (now, node, input)));
        }
        inputs
    }

    /// A link with 5 ms of delay, on which a dial takes a round trip.
    fn connected() -> (TcpLink, Connection) {
        let (name, medium, delay) = ("link".into(), Medium::Wifi, Duration::from_millis(5));
        let link = Link { name, a: A, b: B, medium, rate_bps: 8000, delay, loss: 0.0, window: None };
        let mut link = TcpLink::new(LINK, &link, 1);
        [A, B].into_iter().for_each(|node| link.set_power(ms(0), node, true));
        link.handle(ms(0), A, Output::Dial(LINK));
        let opened = inputs(&mut link);
        let Input::Opened { connection, .. } = opened[0].2 else { panic!("{opened:?}") };
        let told = |dialled| Input::Opened { connection, dialled };
        assert_eq!(opened, [(ms(5), B, told(None)), (ms(10), A, told(Some(LINK)))]);
        assert_eq!(link_of(&Output::Close { connection }), LINK);
        (link, connection)
    }

    #[test]
    fn a_close_follows_the_bytes_before_it() {
        let ((mut link, connection), bytes) = (connected(), Bytes::from_static(b"hello"));
        link.handle(ms(100), B, Output::Write { connection, bytes: bytes.clone() });
        link.handle(ms(100), B, Output::Close { connection });
        let (received, closed) = (Input::Received { connection, bytes }, Input::Closed { connection });
        assert_eq!(inputs(&mut link), [(ms(110), A, received), (ms(110), A, closed)]);
    }

    #[test]
    fn a_power_loss_is_silent_until_the_machine_is_back() {
        let ((mut link, connection), bytes) = (connected(), Bytes::from_static(b"1"));
        link.handle(ms(98), B, Output::Write { connection, bytes: bytes.clone() });
        link.handle(ms(98), B, Output::Write { connection, bytes: Bytes::from_static(b"not yet sent") });
        link.set_power(ms(100), B, false);
        link.handle(ms(100), A, Output::Write { connection, bytes: bytes.clone() });
        assert_eq!(inputs(&mut link), [(ms(104), A, Input::Received { connection, bytes: bytes.clone() })]);
        link.set_power(ms(200), B, true);
        link.handle(ms(200), A, Output::Write { connection, bytes });
        assert_eq!(inputs(&mut link), [(ms(211), A, Input::Closed { connection })]);
    }

    #[test]
    fn what_was_given_up_during_a_cut_never_arrives() {
        let (mut link, connection) = connected();
        link.set_cut(ms(100), None, true);
        link.handle(ms(200), A, Output::Write { connection, bytes: Bytes::from_static(b"1") });
        link.handle(ms(300), A, Output::Close { connection });
        link.handle(ms(300), A, Output::Dial(LINK));
        link.set_cut(ms(400), None, false);
        assert_eq!(inputs(&mut link), []);
    }
}
