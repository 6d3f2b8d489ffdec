//! What all shards know of the residents, and the names by which the history knows their keys, calls and alerts.

use std::sync::{OnceLock, PoisonError, RwLock, RwLockReadGuard};

use harbor_alert::Thread;
use harbor_bundle::ResidentKey;
use harbor_client::{CallId, Card};
use harbor_scenario::{MessageId, ResidentId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::bulletins::Bulletins;

/// What at first only its own app knows.
#[derive(Clone, Serialize, Deserialize)]
pub enum Announcement {
    StandIn(ResidentKey, ResidentId),
    Call(CallId, MessageId),
    /// By its thread's key and start, as an app whose clock proves slow signs its alert again.
    Alert((ResidentKey, u32), MessageId),
}

type Herald = Box<dyn Fn(&Announcement) + Send + Sync>;

pub struct Directory {
    /// With their homes on the whole map.
    pub(crate) cards: Vec<Card>,
    /// Only where there are desks, whom a call tells its caller's name.
    pub(crate) names: Vec<String>,
    pub(crate) bulletins: Bulletins,
    by_key: FxHashMap<ResidentKey, ResidentId>,
    announced: RwLock<Announced>,
    herald: OnceLock<Herald>,
}

#[derive(Default)]
struct Announced {
    stand_ins: FxHashMap<ResidentKey, ResidentId>,
    calls: FxHashMap<CallId, MessageId>,
    alerts: FxHashMap<(ResidentKey, u32), MessageId>,
}

impl Directory {
    pub(crate) fn new(cards: Vec<Card>, names: Vec<String>, bulletins: Bulletins) -> Self {
        let by_key = cards.iter().map(|card| card.key).zip((0..).map(ResidentId)).collect();
        Self { cards, names, bulletins, by_key, announced: RwLock::default(), herald: OnceLock::new() }
    }

    /// It is given what the apps here announce, before their packets can be polled, to tell other machines.
    pub fn set_herald(&self, herald: impl Fn(&Announcement) + Send + Sync + 'static) {
        self.herald.get_or_init(|| Box::new(herald));
    }

    pub fn learn(&self, announcement: Announcement) {
        let mut announced = self.announced.write().unwrap_or_else(PoisonError::into_inner);
        match announcement {
            Announcement::StandIn(key, who) => _ = announced.stand_ins.insert(key, who),
            Announcement::Call(call, id) => _ = announced.calls.insert(call, id),
            Announcement::Alert(thread, id) => _ = announced.alerts.insert(thread, id),
        }
    }

    pub(crate) fn announce(&self, announcement: Announcement) {
        self.herald.get().inspect(|herald| herald(&announcement));
        self.learn(announcement);
    }

    pub(crate) fn owner(&self, key: &ResidentKey) -> Option<ResidentId> {
        self.by_key.get(key).copied().or_else(|| self.announced().stand_ins.get(key).copied())
    }

    pub(crate) fn call_id(&self, call: CallId) -> Option<MessageId> {
        self.announced().calls.get(&call).cloned()
    }

    pub(crate) fn alert_id(&self, Thread { key, begun_s }: Thread) -> Option<MessageId> {
        self.announced().alerts.get(&(key, begun_s)).cloned()
    }

    fn announced(&self) -> RwLockReadGuard<'_, Announced> {
        self.announced.read().unwrap_or_else(PoisonError::into_inner)
    }
}
