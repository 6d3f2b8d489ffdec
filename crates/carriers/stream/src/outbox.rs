//! Everything that waits for the node or the driver to poll it.

use std::collections::{BTreeMap, VecDeque};

use harbor_carrier::Event;
use harbor_region::LinkId;

use crate::wire::tcpcl::Message;
use crate::{Connection, Fault, Output};

/// Gives back the memory that a burst made it take.
pub fn shrink_if_empty<T>(queue: &mut VecDeque<T>) {
    if queue.is_empty() {
        queue.shrink_to_fit();
    }
}

#[derive(Default)]
pub struct Outbox {
    pub outputs: VecDeque<Output>,
    pub events: VecDeque<Event>,
    /// Those of [outlets](crate::outlet), which the node's routing never hears.
    pub outlet_events: VecDeque<Event>,
    /// A signed plan from across a foreign relay.
    pub plan: Option<bytes::Bytes>,
    /// Bundles that a foreign relay has given to one link's session, and that may be another's.
    pub strays: Vec<(LinkId, Vec<u8>)>,
    /// The wire version of each neighbour whose last handshake named another than ours.
    pub other_versions: BTreeMap<LinkId, u8>,
    pub faults: BTreeMap<&'static str, u64>,
}

impl Outbox {
    /// Runs a step of a session, and keeps its events apart if it is an outlet.
    pub fn of_session<T>(&mut self, is_outlet: bool, step: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.events.len();
        let result = step(self);
        if is_outlet {
            self.outlet_events.extend(self.events.drain(before..));
        }
        result
    }

    pub fn write(&mut self, connection: Connection, bytes: impl Into<bytes::Bytes>) {
        self.outputs.push_back(Output::Write { connection, bytes: bytes.into() });
    }

    pub fn send(&mut self, connection: Connection, message: Message) {
        let mut bytes = Vec::new();
        message.write(&mut bytes);
        self.write(connection, bytes);
    }

    pub fn count(&mut self, fault: Fault) {
        *self.faults.entry(fault.name()).or_default() += 1;
    }

    /// `greeted` says whether contact headers were exchanged, before which nothing else may be said.
    pub fn close(&mut self, connection: Connection, fault: Fault, greeted: bool) {
        self.count(fault);
        if let Some(message) = Message::farewell(fault).filter(|_| greeted) {
            self.send(connection, message);
        }
        if fault != Fault::Closed {
            self.outputs.push_back(Output::Close { connection });
        }
    }
}
