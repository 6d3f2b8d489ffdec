//! Runs the engine on this machine's clocks, between the sessions and the link.

use std::time::UNIX_EPOCH;

use harbor_bundle::Instant;
use harbor_bundle::app::ToNode;
use harbor_engine::{Database, Engine, Now, Order};
use serde_json::Value;
use tokio::sync::{mpsc, oneshot, watch};

use crate::Folder;
use crate::api::{Command, Problem, Status};
use crate::link::Traffic;

/// Packets that share a commit. Each may be a whole file, so this bounds memory too.
pub const BATCH_PACKETS: usize = 32;

pub struct Request {
    pub command: Command,
    pub answer: oneshot::Sender<Result<Value, Problem>>,
}

pub struct Driver {
    engine: Engine,
    started: std::time::Instant,
    link: Option<mpsc::UnboundedSender<ToNode>>,
    pub status: watch::Sender<Status>,
    pub addresses: watch::Sender<Vec<String>>,
    pub plan: watch::Sender<Option<std::sync::Arc<harbor_region::Plan>>>,
}

impl Driver {
    pub fn open(folder: &Folder) -> Result<Self, Problem> {
        folder.remove_old_copies();
        let (database, started) =
            (Database::open(folder.database().map_err(Problem::storage)?)?, std::time::Instant::now());
        let engine = Engine::open(database, now(started))?;
        let (status, addresses, plan) = Default::default();
        let mut driver = Self { engine, started, link: None, status, addresses, plan };
        driver.flush();
        Ok(driver)
    }

    pub async fn run(mut self, mut requests: mpsc::Receiver<Request>, mut traffic: mpsc::Receiver<Traffic>) {
        let mut batch = Vec::new();
        loop {
            tokio::select! {
                Some(Request { command, answer }) = requests.recv() => {
                    let outcome = self.engine.handle_command(now(self.started), command);
                    self.flush();
                    let _ = answer.send(outcome);
                }
                (1..) = traffic.recv_many(&mut batch, BATCH_PACKETS) => self.take(batch.drain(..)),
                () = tokio::time::sleep(self.engine.patience(now(self.started))) => {
                    self.engine.handle_timeout(now(self.started));
                }
            }
            self.flush();
        }
    }

    fn take(&mut self, batch: impl Iterator<Item = Traffic>) {
        let mut heard = Vec::new();
        for traffic in batch {
            let next = match traffic {
                Traffic::Opened(link) => {
                    // What the engine has to say about the last link must not go to this one.
                    self.engine.handle_traffic(now(self.started), heard.drain(..));
                    self.flush();
                    self.link = Some(link);
                    harbor_engine::Traffic::Opened
                }
                Traffic::Packet(packet) => harbor_engine::Traffic::Packet(packet),
                Traffic::Progress { percent } => harbor_engine::Traffic::Progress { percent },
                Traffic::Closed => harbor_engine::Traffic::Closed,
            };
            heard.push(next);
        }
        self.engine.handle_traffic(now(self.started), heard);
    }

    fn flush(&mut self) {
        while let Some(order) = self.engine.poll_order() {
            match order {
                Order::Send(packet) => _ = self.link.as_ref().map(|link| link.send(packet)),
                Order::Close => self.link = None,
            }
        }
        if *self.status.borrow() != *self.engine.status() {
            self.status.send_replace(self.engine.status().clone());
        }
        self.plan.send_replace(self.engine.plan().cloned());
        if *self.addresses.borrow() != self.engine.addresses() {
            self.addresses.send_replace(self.engine.addresses().to_vec());
        }
    }
}

fn now(started: std::time::Instant) -> Now {
    Now {
        wall: Instant::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default(),
        steady: Instant::ZERO + started.elapsed(),
    }
}
