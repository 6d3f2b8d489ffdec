//! The alerts that this node holds, and each key's allowance of the air.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_alert::{Ledger, Nodes, Ruling, Signed, warnable};
use harbor_bundle::app::BulletinId;
use harbor_bundle::{Instant, ResidentKey};
use harbor_region::Plan;

use super::{Change, Record, Rejection};
use crate::bulletin::Bulletin;
use crate::clocks::{Clocks, excess_s};

/// A key may put this much on the air in a period, and as much again at once after a quiet one. That is 30 alerts of
/// 360 characters, and about 1% of a channel of 3 kbit/s.
const ALLOWANCE_BYTES: u32 = 8000;
const PERIOD: Duration = Duration::from_secs(3600);
/// Alerts that are older than this when they come have an allowance of their own, so that a node which is catching up
/// still passes a new one on at once.
const OLD: Duration = Duration::from_secs(600);
/// What the headers of its frames add to an alert.
const FRAMING_BYTES: u32 = 60;
/// A live alert's age is written down this often, so a restart lengthens its life by little more than the time off.
const SAVE_EVERY: Duration = Duration::from_secs(1800);

/// An expired alert stays, so that it is never fetched or spread again.
pub struct Held {
    pub bulletin: Bulletin,
    pub expires_at: Instant,
    /// When its key's allowance lets it on the air.
    pub airs_at: Instant,
    /// How far this node's wall clock was ahead of the alert's date and age, when that age was last whole.
    lead_s: Option<u32>,
    /// Another key's version holds, or its file has ended this. This one is kept for its dossier and for that key's revocation, but would sound if it spread first.
    pub is_replaced: bool,
}

/// The least that an alert's age can be, and the most if there is any telling.
#[derive(Clone, Copy, Debug)]
pub struct Ages {
    pub least: Duration,
    pub most: Option<Duration>,
}

impl Held {
    fn ages(&self, now: Instant, alert: &Signed, clocks: &Clocks) -> Ages {
        let least = self.bulletin.age(now);
        // A time that falls short of the counted age is surely wrong.
        let by_clock = |lead_s: u32| {
            let age_s = i64::from(clocks.own_s(now)?) - i64::from(lead_s) - i64::from(alert.issued_s);
            let is_possible = excess_s(least.as_secs().cast_signed() - age_s).is_none();
            is_possible.then(|| least.max(Duration::from_secs(age_s.max(0).cast_unsigned())))
        };
        let by_clocks = || self.lead_s.into_iter().chain(clocks.lead_s()).filter_map(by_clock).min();
        Ages { least, most: self.bulletin.is_age_whole.then_some(least).or_else(by_clocks) }
    }
}

fn keep(now: Instant, alert: &Signed, held: &Held) -> Change {
    let (signed, age_s) = (alert.bytes().clone(), held.bulletin.age(now).as_secs() as u32);
    let record = match held.lead_s {
        Some(lead_s) => Record::AlertAndLead { signed, age_s, lead_s },
        None => Record::Alert { signed, age_s },
    };
    Change::Keep(alert.id, record)
}

pub struct Alerts {
    ledger: Ledger<Held>,
    /// The keys whose alerts hold, each with how much of its two allowances was in use at some time.
    keys: BTreeMap<ResidentKey, [(Instant, Duration); 2]>,
    warnable: Nodes,
    /// When the live ones' ages were last written down.
    saved_at: Instant,
}

impl Alerts {
    pub fn new(plan: &Plan) -> Self {
        let mut alerts = Self {
            ledger: Ledger::default(),
            keys: BTreeMap::new(),
            warnable: Nodes::new(),
            saved_at: Instant::ZERO,
        };
        alerts.follow(plan, &mut VecDeque::new());
        alerts
    }

    pub fn follow(&mut self, plan: &Plan, changes: &mut VecDeque<Change>) {
        let keys = plan.alert_signers().map(|alerter| ResidentKey(alerter.key));
        self.keys = keys.map(|key| (key, self.keys.get(&key).copied().unwrap_or_default())).collect();
        self.warnable = warnable(&plan.region).collect();
        let revoked = self.ledger.remove(|alert| !self.keys.contains_key(&alert.thread.key));
        changes.extend(revoked.iter().map(|(alert, _)| Change::Forget(alert.id)));
        self.review();
    }

    /// Call it after any inserts.
    pub fn review(&mut self) {
        let passed = self.passed_beside(None);
        self.ledger.iter_mut().for_each(|(alert, held)| held.is_replaced = passed.contains(&alert.id));
    }

    /// The alerts that a later version has replaced, or that their incidents leave nowhere, if this one is held too.
    fn passed_beside(&self, further: Option<&Signed>) -> Vec<BulletinId> {
        let all = Vec::from_iter(self.ledger.iter().map(|(it, _)| it).chain(further));
        let is_over =
            |it: &Ruling| it.left.as_ref().is_some_and(Nodes::is_empty) && it.lingering.0.is_empty();
        let ended = Ruling::of(&all, &self.warnable).into_iter().filter(is_over).map(|it| it.alert);
        all.iter()
            .filter(|old| all.iter().any(|new| new.replaces(old)))
            .map(|it| it.id)
            .chain(ended)
            .collect()
    }

    pub fn believes(&self, alerter: &ResidentKey) -> bool {
        self.keys.contains_key(alerter)
    }

    pub fn open(&self, bytes: Bytes) -> Result<Signed, Rejection> {
        Signed::open(bytes, self.keys.keys().copied()).map_err(|_| Rejection::Forged)
    }

    pub fn admits(&self, alert: &Signed) -> bool {
        self.ledger.admits(alert)
    }

    pub fn has_thread_of(&self, alert: &Signed) -> bool {
        self.ledger.get(alert.thread).is_some()
    }

    pub fn has_line_of(&self, alert: &Signed) -> bool {
        self.ledger.iter().any(|(held, _)| held.line == alert.line)
    }

    pub fn has_passed(&self, alert: &Signed) -> bool {
        self.passed_beside(Some(alert)).contains(&alert.id)
    }

    pub fn get(&self, id: BulletinId) -> Option<&Held> {
        self.ledger.iter().find(|(alert, _)| alert.id == id).map(|(_, held)| held)
    }

    /// Those that nothing has replaced.
    pub fn live(&self, now: Instant) -> impl Iterator<Item = &Held> {
        self.unexpired(now).filter(|held| !held.is_replaced)
    }

    /// With each replaced one after what replaced it.
    pub fn in_order(&self, now: Instant) -> impl Iterator<Item = &Held> {
        self.live(now).chain(self.unexpired(now).filter(|held| held.is_replaced))
    }

    fn unexpired(&self, now: Instant) -> impl Iterator<Item = &Held> {
        self.ledger.iter().map(|(_, held)| held).filter(move |held| now < held.expires_at)
    }

    /// With their ages. Each comes after any alert or CAP message that has replaced it, so that it sounds in no app.
    pub fn live_signed(&self, now: Instant, clocks: &Clocks) -> impl Iterator<Item = (&Signed, Ages)> {
        let mut live = Vec::from_iter(self.ledger.iter().filter(|(_, held)| now < held.expires_at));
        live.sort_by_cached_key(|(signed, held)| {
            let alert = signed.alert();
            let source = alert.extras.source.filter(|_| alert.warning.is_some());
            (held.is_replaced, source.map(|it| Reverse((it.sent_s, signed.issued_s - signed.thread.begun_s))))
        });
        live.into_iter().map(move |(alert, held)| (alert, held.ages(now, alert, clocks)))
    }

    pub fn ages(&self, now: Instant, alert: &Signed, clocks: &Clocks) -> Option<Ages> {
        self.get(alert.id).filter(|held| now < held.expires_at).map(|held| held.ages(now, alert, clocks))
    }

    /// A restart breaks every age, so what the whole ones show of this node's clock is written down.
    pub fn measure_clock(&mut self, now: Instant, clocks: &Clocks, changes: &mut VecDeque<Change>) {
        let Some(own_s) = clocks.own_s(now) else { return };
        for (alert, held) in self.ledger.iter_mut() {
            let age_s = held.bulletin.age(now).as_secs().cast_signed();
            let lead_s = excess_s(i64::from(own_s) - i64::from(alert.issued_s) - age_s);
            let step_s = lead_s.unwrap_or(0).abs_diff(held.lead_s.unwrap_or(0));
            if held.bulletin.is_age_whole && now < held.expires_at && excess_s(step_s.into()).is_some() {
                held.lead_s = lead_s;
                changes.push_back(keep(now, alert, held));
            }
        }
    }

    pub fn insert(
        &mut self,
        now: Instant,
        alert: Signed,
        bulletin: Bulletin,
        lead_s: Option<u32>,
        changes: &mut VecDeque<Change>,
    ) -> Result<(), Rejection> {
        self.admits(&alert).then_some(()).ok_or(Rejection::Stale)?;
        if self.deadline().is_none() {
            self.saved_at = now;
        }
        let expires_at = bulletin.reaches(Duration::from_secs(alert.kept_s.into()));
        let held = Held { bulletin, expires_at, airs_at: now, lead_s, is_replaced: false };
        let displaced = self.ledger.insert(alert, held);
        changes.extend(displaced.map(|(alert, _)| Change::Forget(alert.id)));
        Ok(())
    }

    /// How long a key's next alert of this age would wait for the air.
    pub fn wait(&self, now: Instant, key: &ResidentKey, age: Duration) -> Duration {
        self.in_use(now, key, age).saturating_sub(PERIOD)
    }

    fn in_use(&self, now: Instant, key: &ResidentKey, age: Duration) -> Duration {
        let (at, used) = self.keys.get(key).map(|both| both[usize::from(age > OLD)]).unwrap_or_default();
        used.saturating_sub(now - at)
    }

    /// Every alert counts, by whatever carrier it came, so a channel's members together keep to one allowance.
    pub fn charge(&mut self, now: Instant, alert: &Signed, age: Duration) {
        let key = alert.thread.key;
        let (airs_at, used) = (now + self.wait(now, &key, age), self.in_use(now, &key, age));
        let Some((_, held)) = self.ledger.iter_mut().find(|(held, _)| held.id == alert.id) else { return };
        held.airs_at = airs_at;
        let cost = PERIOD * (held.bulletin.packed.len() as u32 + FRAMING_BYTES) / ALLOWANCE_BYTES;
        self.keys.entry(key).and_modify(|both| both[usize::from(age > OLD)] = (now, used + cost));
    }

    pub fn save(&self, now: Instant, id: BulletinId, changes: &mut VecDeque<Change>) {
        let found = self.ledger.iter().find(|(alert, _)| alert.id == id);
        changes.extend(found.map(|(alert, held)| keep(now, alert, held)));
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.unexpired(self.saved_at).next().map(|_| self.saved_at + SAVE_EVERY)
    }

    pub fn drive(&mut self, now: Instant, changes: &mut VecDeque<Change>) {
        if self.deadline().is_some_and(|at| at <= now) {
            self.unexpired(self.saved_at).for_each(|held| self.save(now, held.bulletin.id, changes));
            self.saved_at = now;
        }
    }
}
