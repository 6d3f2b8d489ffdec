//! One thread's share of the apps, and its connections to the nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use harbor_bundle::app::{Packet, ToNode};
use harbor_region::NodeId;
use harbor_town::{Error, Town, UserAction};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use super::connection::{self, Traffic};
use super::record::Notebook;
use crate::clock::Clock;
use crate::layout::Location;

/// Small enough that a flood of deliveries holds up a send by only a few milliseconds.
const INPUTS_A_BATCH: usize = 64;

pub(super) struct Shard {
    pub clock: Clock,
    pub town: Town,

    /// The nodes to which no app of this shard has yet wanted a connection.
    pub unvisited: Vec<(NodeId, Location)>,
    /// By node.
    pub writers: Vec<Option<UnboundedSender<Packet<ToNode>>>>,
    pub notebook: Arc<Notebook>,
    pub unattached: Arc<AtomicUsize>,
}

impl Shard {
    /// Runs until `user_actions` is closed.
    pub async fn run(mut self, mut user_actions: UnboundedReceiver<UserAction>) -> Result<Town, Error> {
        let (from_nodes, mut traffic) = mpsc::unbounded_channel();
        let (mut user_action_batch, mut traffic_batch) = (Vec::new(), Vec::new());
        self.connect(&from_nodes);
        loop {
            tokio::select! {
                count = user_actions.recv_many(&mut user_action_batch, INPUTS_A_BATCH) => {
                    if count == 0 {
                        return Ok(self.town);
                    }
                    user_action_batch.drain(..).try_for_each(|user_action| self.town.act(self.clock.now(), user_action))?;
                    self.connect(&from_nodes);
                }
                _ = traffic.recv_many(&mut traffic_batch, INPUTS_A_BATCH) => {
                    traffic_batch.drain(..).try_for_each(|traffic| self.handle(traffic))?;
                }
                () = self.clock.sleep_until(self.town.deadline()) => {}
            }
            self.drive()?;
            // Lets the connections' tasks write.
            tokio::task::yield_now().await;
        }
    }

    fn connect(&mut self, traffic: &UnboundedSender<Traffic>) {
        for (node, location) in self.unvisited.extract_if(.., |(node, _)| self.town.has_apps_at(*node)) {
            let plan = self.town.division().part_of(node).plan.clone();
            tokio::spawn(connection::keep_open(node, location, plan, traffic.clone()));
        }
    }

    fn handle(&mut self, traffic: Traffic) -> Result<(), Error> {
        let (node, writer) = match traffic {
            Traffic::Packet(packet) => return self.town.handle_packet(self.clock.now(), packet),
            Traffic::Opened(node, writer) => (node, Some(writer)),
            Traffic::Closed(node) => (node, None),
        };
        self.town.handle_link(node, writer.is_some());
        self.writers[node.index()] = writer;
        Ok(())
    }

    fn drive(&mut self) -> Result<(), Error> {
        self.town.drive(self.clock.now())?;
        // Before the packets, so that no receipt can be on record ahead of its message.
        self.notebook.write(std::iter::from_fn(|| self.town.poll_note()).collect());
        while let Some((node, packet)) = self.town.poll_packet() {
            if let Some(writer) = &self.writers[node.index()] {
                let _ = writer.send(packet);
            }
        }
        self.unattached.store(self.town.unattached(), Ordering::Relaxed);
        Ok(())
    }
}
