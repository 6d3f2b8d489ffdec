//! A gateway's copy of another county's alerts. It is only in memory, and is asked for again after a restart.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_bundle::app::{Afar, Bulletin as ForApps, BulletinId};
use harbor_region::{CountyCode, NodeId};
use rand::{Rng, RngExt};

use super::{Answer, Ask, List, MOST_LISTED, instant, milliseconds};
use crate::bulletin::{Bulletin, Content};

/// Phones are on for a minute at a time, so the answer must be here before they are.
const WANTED_FOR: Duration = Duration::from_secs(86_400);
/// The first is for a county that answers within [`QUICK`], and so needs no air. Changes come unasked in between,
/// unless the node that answers has restarted.
const ASK_EVERY: [Duration; 2] = [Duration::from_secs(300), Duration::from_secs(1800)];
const QUICK: Duration = Duration::from_secs(3);
/// The pause after a question that has no answer. It doubles, up to the longer of those.
const FIRST_PAUSE: Duration = Duration::from_secs(30);
/// Between an answer that leaves some out and the question for those.
const BREATH: Duration = Duration::from_secs(1);
/// Questions that have no answer go to so many of the apps' homes in turn.
const MOST_NODES: usize = 8;

pub(super) struct Following {
    county: CountyCode,
    token: [u8; 8],
    nodes: VecDeque<NodeId>,
    wanted_at: Instant,
    asks_at: Instant,
    /// When it first asked since the last answer, and how often it has.
    unanswered: Option<(Instant, u32)>,
    word: Option<Word>,
    /// As they were signed. All are on the list.
    alerts: BTreeMap<BulletinId, Bytes>,
}

struct Word {
    list: List,
    digest: [u8; 8],
    /// When the list came, which its ages count from.
    came_at: Instant,
    /// It was right at this time or later.
    as_of: Instant,
}

impl Following {
    pub fn new(now: Instant, county: CountyCode, rng: &mut impl Rng) -> Self {
        let (nodes, unanswered, word, alerts) = Default::default();
        Self { county, token: rng.random(), nodes, wanted_at: now, asks_at: now, unanswered, word, alerts }
    }

    pub fn want(&mut self, now: Instant, node: NodeId) {
        self.wanted_at = now;
        if !self.nodes.contains(&node) {
            self.nodes.truncate(MOST_NODES - 1);
            self.nodes.push_back(node);
        }
    }

    pub fn is_wanted(&self, now: Instant) -> bool {
        now < self.wanted_at + WANTED_FOR
    }

    pub fn deadline(&self) -> Instant {
        self.asks_at
    }

    pub fn poll_ask(&mut self, now: Instant, from: NodeId) -> Option<(NodeId, Ask)> {
        (self.asks_at <= now).then_some(())?;
        let (since, tries) = self.unanswered.unwrap_or((now, 0));
        self.nodes.rotate_left(usize::from(tries > 0));
        self.unanswered = Some((since, tries + 1));
        self.asks_at = now + FIRST_PAUSE.saturating_mul(2_u32.saturating_pow(tries)).min(ASK_EVERY[1]);
        let lacks = self.ids().filter(|id| !self.alerts.contains_key(id)).collect();
        let digest = self.word.as_ref().map(|it| it.digest);
        Some((
            *self.nodes.front()?,
            Ask { from, token: self.token, asked_ms: milliseconds(now), digest, lacks },
        ))
    }

    pub fn awaits(&self, answer: &Answer) -> bool {
        answer.token == self.token
    }

    /// Returns what is new for the apps.
    pub fn hear(
        &mut self,
        now: Instant,
        Answer { as_of_ms, digest, list, alerts, .. }: Answer,
    ) -> Vec<ForApps> {
        let given = Vec::from_iter(self.whole_start().map(|(id, ..)| id));
        let as_of = instant(as_of_ms.min(milliseconds(now)));
        let is_latest = self.word.as_ref().is_none_or(|it| it.as_of <= as_of);
        match (list.filter(|it| it.alerts.len() <= MOST_LISTED), &mut self.word) {
            _ if !is_latest => {}
            (Some(list), word) => *word = Some(Word { list, digest, came_at: now, as_of }),
            (None, Some(word)) if word.digest == digest => word.as_of = as_of,
            (None, _) => {}
        }
        let mut held = std::mem::take(&mut self.alerts);
        for (id, packed) in alerts {
            if let Some(Content::Alert(signed)) = Bulletin::new(now, id, packed, Duration::ZERO).unpack() {
                held.insert(id, signed);
            }
        }
        self.alerts = self.ids().filter_map(|id| held.remove_entry(&id)).collect();
        if is_latest {
            self.plan_next_ask(now, as_of, digest);
        }
        let known = self.whole_start().zip(given).take_while(|((id, ..), given)| id == given).count();
        self.for_apps(now, known)
    }

    fn plan_next_ask(&mut self, now: Instant, as_of: Instant, digest: [u8; 8]) {
        // What comes unasked may have crossed a question, whose answer is then still to come.
        let asked = self.unanswered.take_if(|(at, _)| milliseconds(*at) <= milliseconds(as_of));
        let is_even = self.is_whole() && self.word.as_ref().is_some_and(|it| it.digest == digest);
        match asked {
            _ if self.unanswered.is_some() => {}
            _ if !is_even => self.asks_at = self.asks_at.min(now + BREATH),
            // One that has waited at a border makes this word old, which the next puts right.
            Some((at, _)) => {
                self.asks_at = (at + ASK_EVERY[usize::from(now - at > QUICK)]).max(now + FIRST_PAUSE)
            }
            None => {}
        }
    }

    fn ids(&self) -> impl Iterator<Item = BulletinId> {
        self.word.iter().flat_map(|it| it.list.ids())
    }

    fn is_whole(&self) -> bool {
        self.ids().all(|id| self.alerts.contains_key(&id))
    }

    /// An alert that an app got ahead of its turn might sound although it has been replaced.
    fn whole_start(&self) -> impl Iterator<Item = (BulletinId, u32, &Bytes)> {
        let listed = self.word.iter().flat_map(|it| &it.list.alerts);
        listed.map_while(|&(id, age_s)| Some((id, age_s, self.alerts.get(&id)?)))
    }

    /// The alerts but for the first so many, and then how old this word is, if that was all of them.
    pub fn for_apps(&self, now: Instant, skipped: usize) -> Vec<ForApps> {
        let Some(Word { list, came_at, as_of, .. }) = &self.word else { return Vec::new() };
        let alerts = self.whole_start().skip(skipped).map(|(_, age_s, signed)| Afar::Alert {
            signed: signed.clone(),
            age: Duration::from_secs(age_s.into()) + (now - *came_at),
        });
        let end = self.is_whole().then(|| Afar::Whole { signers: list.signers, age: now - *as_of });
        alerts.chain(end).map(|word| ForApps::Afar(self.county, word)).collect()
    }
}
