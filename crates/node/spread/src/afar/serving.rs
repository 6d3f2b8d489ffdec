//! Telling other counties' gateways of this county's alerts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use harbor_alert::LARGEST_BYTES;
use harbor_bundle::app::BulletinId;
use harbor_bundle::{Allowance, Instant};
use harbor_region::NodeId;

use super::{Answer, Ask, List, MOST_LISTED, milliseconds};
use crate::shelf::Alerts;

/// Past this, the one that asked longest ago is forgotten until it asks again.
const MOST_FOLLOWERS: usize = 2048;
/// One that has not asked for so long is told no more.
const TERM: Duration = Duration::from_secs(2 * 3600);
/// Of the alerts that a gateway says it lacks. It asks again for the rest.
const MOST_LACKED: usize = 64;
/// The alerts of one CAP file come together, and share a letter.
const GATHERING: Duration = Duration::from_millis(500);
/// Anyone in another county can ask, so answers keep to 50 bytes a second, after a burst that tells 400 gateways of a change.
const BYTE_TIME: Duration = Duration::from_millis(20);
const MOST_LEAD: Duration = Duration::from_secs(5000);
/// About what an answer takes with no list and no alerts, and what each entry of a list adds.
const ANSWER_BYTES: usize = 30;
const ENTRY_BYTES: usize = 9;

#[derive(Default)]
pub(super) struct Serving {
    /// A gateway has a new token after each start.
    followers: BTreeMap<(NodeId, [u8; 8]), Follower>,
    looks_at: Option<Instant>,
    answers: Allowance,
}

struct Follower {
    heard_at: Instant,
    /// The least that its clock read then.
    its_ms: u64,
    /// Of the list that it has, or that is on its way.
    digest: Option<[u8; 8]>,
    /// The alerts that it has, or that are on their way. `None` until it is known which those are.
    has: Option<Arc<[BulletinId]>>,
    lacks: Vec<BulletinId>,
    is_asking: bool,
}

impl Follower {
    fn clock_ms(&self, now: Instant) -> u64 {
        self.its_ms.saturating_add(milliseconds(now) - milliseconds(self.heard_at))
    }
}

impl Serving {
    pub fn hear(&mut self, now: Instant, Ask { from, token, asked_ms, digest, lacks }: Ask) {
        let before = self.followers.remove(&(from, token));
        if self.followers.len() >= MOST_FOLLOWERS
            && let Some((&oldest, _)) = self.followers.iter().min_by_key(|(_, it)| it.heard_at)
        {
            self.followers.remove(&oldest);
        }
        let its_ms = before.as_ref().map_or(0, |it| it.clock_ms(now)).max(asked_ms);
        // Questions that have waited at a border come together, and must not each draw every alert.
        let has = before.and_then(|it| it.has).or(digest.is_none().then(Arc::default));
        let lacks = lacks[..lacks.len().min(MOST_LACKED)].to_vec();
        let follower = Follower { heard_at: now, its_ms, digest, has, lacks, is_asking: true };
        self.followers.insert((from, token), follower);
        self.handle_change(now);
    }

    pub fn handle_change(&mut self, now: Instant) {
        if !self.followers.is_empty() {
            self.looks_at.get_or_insert(now + GATHERING);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.looks_at
    }

    pub fn poll_answers(&mut self, now: Instant, alerts: &Alerts) -> Vec<(NodeId, Answer)> {
        if self.looks_at.take_if(|at| *at <= now).is_none() {
            return Vec::new();
        }
        self.followers.retain(|_, it| now < it.heard_at + TERM);
        let held = Vec::from_iter(alerts.for_apps(now).take(MOST_LISTED).map(|(_, held)| &held.bulletin));
        let ages = held.iter().map(|it| (it.id, it.age(now).as_secs() as u32));
        let list = List { signers: alerts.signers_digest(), alerts: ages.collect() };
        let (digest, ids) = (digest_of(&list), Arc::<[BulletinId]>::from_iter(list.ids()));
        let mut due = Vec::from_iter(
            self.followers.iter_mut().filter(|(_, it)| it.is_asking || it.digest != Some(digest)),
        );
        // Changes go ahead of answers that nothing has changed.
        due.sort_by_key(|(_, it)| (it.digest == Some(digest), it.heard_at));
        let mut answers = Vec::new();
        for (&(node, token), follower) in due {
            if self.answers.owed(now) > MOST_LEAD {
                self.looks_at = Some(now + (self.answers.allows_at(MOST_LEAD) - now).max(GATHERING));
                break;
            }
            let (lacks, has) = (std::mem::take(&mut follower.lacks), follower.has.replace(ids.clone()));
            let is_lacking = |id| lacks.contains(id) || has.as_ref().is_some_and(|it| !it.contains(id));
            let (mut alerts, mut bytes) = (Vec::new(), 0);
            // It asks for any that are left over.
            for bulletin in held.iter().filter(|it| is_lacking(&it.id)) {
                if bytes < LARGEST_BYTES {
                    bytes += bulletin.packed.len();
                    alerts.push((bulletin.id, bulletin.packed.clone()));
                }
            }
            let list = (follower.digest.replace(digest) != Some(digest)).then(|| list.clone());
            bytes += ANSWER_BYTES + ENTRY_BYTES * list.as_ref().map_or(0, |it| it.alerts.len());
            self.answers.spend(now, BYTE_TIME * bytes as u32);
            follower.is_asking = false;
            answers.push((node, Answer { token, as_of_ms: follower.clock_ms(now), digest, list, alerts }));
        }
        answers
    }
}

/// It is the same at every node that has the same alerts.
fn digest_of(list: &List) -> [u8; 8] {
    let mut ids = Vec::from_iter(list.ids().map(|id| id.0));
    ids.sort_unstable();
    let hash = blake3::Hasher::new().update(&list.signers).update(ids.as_flattened()).finalize();
    std::array::from_fn(|place| hash.as_bytes()[place])
}
