//! Whose mail each topic rings for. Its records are written as bulletins' are.

use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::app::BulletinId;
use harbor_bundle::bell::{TopicPrint, Waiting};
use harbor_bundle::{Instant, ResidentKey};
use harbor_node::{BULLETIN_RECORD, SortedMail};
use harbor_region::NodeId;
use harbor_store::Disk;
use serde::{Deserialize, Serialize};

use super::Bulletins;

/// The start of a bell's record. No alert's, plan's or notice's has this second byte.
pub(super) const RECORD: [u8; 2] = [BULLETIN_RECORD, 0x42];
/// Past it the oldest goes, until its app next attaches.
const MOST_BELLS: usize = 4096;

#[derive(Default)]
pub(super) struct Bells {
    by_key: BTreeMap<ResidentKey, Bell>,
    sorted: SortedMail,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Bell {
    key: ResidentKey,
    home: NodeId,
    topic: TopicPrint,
    /// A later one's is higher.
    number: u64,
}

fn record_id(key: &ResidentKey) -> BulletinId {
    BulletinId::of(&[&RECORD[..], &key.0].concat())
}

impl Bells {
    /// Returns the id of its record.
    pub fn restore(&mut self, bytes: &[u8]) -> Option<BulletinId> {
        let bell: Bell = postcard::from_bytes(bytes).ok()?;
        self.by_key.entry(bell.key).or_insert(bell);
        Some(record_id(&bell.key))
    }
}

impl Bulletins {
    pub(super) fn set_bell(
        &mut self,
        now: Instant,
        key: ResidentKey,
        home: NodeId,
        topic: Option<TopicPrint>,
    ) {
        let bells = &mut self.bells.by_key;
        if bells.get(&key).map(|it| (it.home, it.topic)) == topic.map(|topic| (home, topic)) {
            return;
        }
        let number = bells.values().map(|it| it.number + 1).max().unwrap_or(0);
        let gone = match topic {
            Some(topic) => {
                let bell = Bell { key, home, topic, number };
                bells.insert(key, bell);
                let oldest = bells
                    .values()
                    .min_by_key(|it| it.number)
                    .filter(|_| bells.len() > MOST_BELLS)
                    .map(|it| it.key);
                let record = postcard::to_extend(&bell, RECORD.to_vec()).expect("a vector always has room");
                self.keep(now, record_id(&key), record);
                oldest
            }
            None => Some(key),
        };
        if let Some(key) = gone {
            self.bells.by_key.remove(&key);
            self.forget(record_id(&key));
        }
    }
}

impl<D: Disk> crate::Stack<D> {
    /// What waits here for the owner of each topic, in an order that a restart doesn't change.
    pub fn waiting_for_bells(
        &mut self,
        now: Instant,
        topics: &BTreeSet<TopicPrint>,
    ) -> BTreeMap<TopicPrint, BTreeSet<Waiting>> {
        let Bells { by_key, sorted } = &mut self.bulletins.bells;
        let mut readers = BTreeMap::<_, Vec<_>>::new();
        for bell in by_key.values().filter(|it| topics.contains(&it.topic)) {
            readers.entry(bell.key.mailbox(bell.home)).or_default().push(bell.key);
        }
        let mut mail = BTreeMap::from_iter(topics.iter().map(|&topic| (topic, BTreeSet::new())));
        if !readers.is_empty() {
            for (key, waiting) in self.node.waiting_mail(now, &readers, sorted) {
                mail.entry(by_key[&key].topic).or_default().insert(waiting);
            }
        }
        mail
    }
}
