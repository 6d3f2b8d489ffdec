//! The board's place in the carriers' news.

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_carrier::{ContactState, SegmentId};
use harbor_region::NodeId;
use harbor_routing::CarrierId;
use harbor_tap::{Precedence, Rider, Way};

use crate::{Board, wire};

impl Rider for Board {
    fn topic(&self) -> u8 {
        wire::TOPIC
    }

    fn revision(&self) -> u64 {
        self.revision
    }

    fn announce(&self, carrier: CarrierId, add: &mut dyn FnMut(SegmentId, Precedence)) {
        for (segment, is_metered) in self.segments_due(carrier) {
            add(segment, if is_metered { Precedence::WhenIdle } else { Precedence::InTurn });
        }
    }

    fn message(&mut self, now: Instant, way: Way, most_bytes: usize, has_turn: bool) -> Option<Bytes> {
        let port = has_turn.then(|| self.port(way.0, way.1))??;
        self.message(now, port, most_bytes)
    }

    fn handle_message(&mut self, now: Instant, way: Way, from: NodeId, message: &[u8]) -> bool {
        self.port(way.0, way.1).is_some_and(|port| self.handle_message(now, port, from, message))
    }

    fn handle_contact(&mut self, _: Instant, way: Way, state: ContactState) {
        if let Some(port) = self.port(way.0, way.1) {
            self.handle_contact(port, state);
        }
    }
}
