//! All that a town keeps of one resident. It goes with them if they move to another shard.

use std::ops::{Index, IndexMut};

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_client::{Client, MemoryStorage, MessageId as Label};
use harbor_region::NodeId;
use harbor_scenario::{MessageId, ResidentId, Scenario};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::dispatcher::Dispatcher;

/// A timeline's id is its own label if it is a number below this. Others are numbered from here.
const FIRST_LISTED_LABEL: u64 = 1 << 63;

pub struct App {
    pub(crate) resident: ResidentId,
    pub(crate) client: Client,
    pub(crate) at: Option<NodeId>,
    /// Set while its link is open. Each opening takes a new one, so that stale packets find nobody.
    pub(crate) slot: Option<u32>,
    pub(crate) timer: Option<Instant>,
    pub(crate) awaits_drive: bool,
    /// They are off shift while the app is at no node.
    pub(crate) dispatcher: Option<Box<Dispatcher>>,
    pub(crate) unsettled: FxHashSet<Label>,
    pub(crate) backup: Option<Box<Backup>>,
    /// The plan that the operator has given it, which it offers wherever it attaches.
    pub(crate) published: Option<Bytes>,
    /// The calls that desks have given back to it after a restore, under labels that no timeline has.
    pub(crate) recalled: Vec<Label>,
    /// The latest of the timeline's sends that it was given.
    pub(crate) last_send: Option<Label>,
    /// The post whose copies it is telling of.
    pub(crate) last_post: Option<Label>,
    pub(crate) rows: crate::register::Rows,
    listed_ids: Vec<MessageId>,
}

#[derive(Clone)]
pub(crate) struct Backup {
    pub storage: MemoryStorage,
    pub unsettled: FxHashSet<Label>,
}

impl App {
    pub(crate) fn new(scenario: &Scenario, resident: ResidentId, client: Client, at: Option<NodeId>) -> Self {
        Self {
            resident,
            client,
            at,
            slot: None,
            timer: None,
            awaits_drive: false,
            dispatcher: Dispatcher::of(scenario, resident),
            unsettled: FxHashSet::default(),
            backup: None,
            published: None,
            recalled: Vec::new(),
            last_send: None,
            last_post: None,
            rows: Default::default(),
            listed_ids: Vec::new(),
        }
    }

    /// The label of a new message or call, which is unsettled from now on.
    pub(crate) fn begin(&mut self, id: MessageId) -> Label {
        let label = self.label(id);
        self.unsettled.insert(label);
        label
    }

    pub(crate) fn label(&mut self, id: MessageId) -> Label {
        match id {
            MessageId::Number(number) if number < FIRST_LISTED_LABEL => Label(number),
            other => {
                self.listed_ids.push(other);
                Label(FIRST_LISTED_LABEL + self.listed_ids.len() as u64 - 1)
            }
        }
    }

    pub(crate) fn id(&self, Label(label): Label) -> MessageId {
        match label.checked_sub(FIRST_LISTED_LABEL) {
            _ if let Some(id) = crate::groups::own_id(Label(label)) => id,
            Some(place) => self.listed_ids[place as usize].clone(),
            None => MessageId::Number(label),
        }
    }
}

/// One shard's apps, by their residents' numbers.
#[derive(Default)]
pub(crate) struct Apps(pub FxHashMap<usize, Box<App>>);

const IS_HERE: &str = "a shard is asked only about its own residents";

impl Apps {
    pub fn take(&mut self, app: usize) -> Box<App> {
        self.0.remove(&app).expect(IS_HERE)
    }
}

impl Index<usize> for Apps {
    type Output = App;

    fn index(&self, app: usize) -> &App {
        self.0.get(&app).expect(IS_HERE)
    }
}

impl IndexMut<usize> for Apps {
    fn index_mut(&mut self, app: usize) -> &mut App {
        self.0.get_mut(&app).expect(IS_HERE)
    }
}
