//! Joins the register of who is safe to this node. Its rows are records in the store, and its letters travel as notes.

use std::time::Duration;

use harbor_bundle::app::{Outlook, ToApp};
use harbor_bundle::{Deferral, Mailbox};
use harbor_region::{NodeId, Plan};
use harbor_register::{Register, Surroundings};
use harbor_store::{Disk, Key};

use crate::apps::{AppId, Apps};
use crate::context::Context;
use crate::whereabouts::batches;

/// The first byte of a row's record, and of a letter's note.
pub const SAFE_V1: u8 = 0x30;

pub type Safe = Register<AppId>;

pub fn replay(register: &mut Safe, key: Key, record: &[u8]) -> bool {
    record.strip_prefix(&[SAFE_V1]).is_some_and(|row| register.replay(key.0, row))
}

pub fn take_in<D: Disk>(cx: &mut Context<D>, register: &mut Safe, records: &[Vec<u8>]) {
    records.iter().filter_map(|it| it.strip_prefix(&[SAFE_V1])).for_each(|row| register.take_in(cx, row));
}

pub fn drive<D: Disk>(cx: &mut Context<D>, apps: &mut Apps) {
    for (age, letter) in std::mem::take(&mut cx.changes.safe_notes) {
        if !apps.safe.handle_letter(cx, &letter, age) {
            cx.tally.drop("malformed_note");
        }
    }
    apps.safe.drive(cx);
    while let Some((app, packet)) = apps.safe.poll_app() {
        apps.tell(app, ToApp::Register(packet));
    }
}

impl<D: Disk> Surroundings for Context<'_, D> {
    fn now(&self) -> Duration {
        self.custody.clock.uptime(self.now)
    }

    fn plan(&self) -> &Plan {
        self.routes.graph().plan()
    }

    fn epoch(&self) -> u64 {
        self.routes.epoch()
    }

    fn first_heir(&mut self, home: NodeId, except: Option<NodeId>) -> Option<NodeId> {
        let graph = self.routes.graph().clone();
        graph.plan().first_heir(home, |node| Some(node) != except && self.routes.takes(self.now, node, true))
    }

    fn outlook(&mut self, node: NodeId) -> Outlook {
        self.routes.outlook(self.now, node)
    }

    fn last_loss(&self, node: NodeId) -> Option<i64> {
        self.routes.last_loss_of(node).map(|loss| loss.at.0.into())
    }

    fn send(&mut self, to: NodeId, letter: Vec<u8>, yields_for: Duration) {
        let mut note = batches::bundle(Mailbox { home: to, hint: 1 }, to, [&[SAFE_V1], &letter[..]].concat());
        note.route.deferral = Deferral::at_least(yields_for);
        self.take_in(note).inspect(|_| self.tally.count("register_letters"));
    }

    fn write(&mut self, key: Option<u32>, record: &[u8]) -> Option<u32> {
        let (store, record) = (self.custody.store_mut(), [&[SAFE_V1], record].concat());
        match key {
            Some(key) => store.replace(Key(key), &record).ok().and(Some(key)),
            None => store.put(&record).ok().map(|key| key.0),
        }
    }

    fn erase(&mut self, key: u32) {
        self.custody.store_mut().remove(Key(key));
    }
}
