//! The alerts that this node holds, and each key's allowance of the air.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_alert::{Ledger, Nodes, Ruling, Signed, SignersDigest, signers_digest, warnable};
use harbor_bundle::app::BulletinId;
use harbor_bundle::{Instant, ResidentKey};
use harbor_region::Plan;

use super::allowance::AlertShare;
use super::{Change, Record, Rejection};
use crate::bulletin::Bulletin;
use crate::clocks::{Clocks, excess_s};

/// Alerts that are older than this when they come have an allowance of their own, so that a node which is catching up
/// still passes a new one on at once.
const OLD: Duration = Duration::from_secs(600);
/// A live alert's age is written down this often, so a restart lengthens its life by little more than the time off.
const SAVE_EVERY: Duration = Duration::from_secs(1800);

/// An expired alert stays, so that it is never fetched or spread again.
pub struct Held {
    pub bulletin: Bulletin,
    pub expires_at: Instant,
    /// When its key's allowance lets it on the air.
    pub airs_at: Instant,
    /// Until that has been charged: which of its key's two allowances it waits for, and its place among arrivals.
    awaits: Option<(usize, u64)>,
    /// How far this node's wall clock was ahead of the alert's date and age, when that age was last whole.
    lead_s: Option<u32>,
    /// Its age at some time by a witness, where its own has a break. A witness may lie, so this ends no alert.
    witnessed: Option<(Instant, Duration)>,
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
        let witnessed = self.witnessed.map(|(then, age)| least.max(age + (now - then)));
        Ages { least, most: self.bulletin.is_age_whole.then_some(least).or(witnessed).or_else(by_clocks) }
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

#[derive(Clone, Copy)]
struct Allowances {
    /// For new alerts, and for old ones.
    air: [AlertShare; 2],
    intake: AlertShare,
}

const FRESH: Allowances = Allowances { air: [AlertShare::AIR; 2], intake: AlertShare::INTAKE };

pub struct Alerts {
    ledger: Ledger<Held>,
    /// The keys whose alerts hold, each with its allowances.
    keys: BTreeMap<ResidentKey, Allowances>,
    arrivals: u64,
    warnable: Nodes,
    /// When the live ones' ages were last written down.
    saved_at: Instant,
}

impl Alerts {
    pub fn new(plan: &Plan) -> Self {
        let mut alerts = Self {
            ledger: Ledger::default(),
            keys: BTreeMap::new(),
            arrivals: 0,
            warnable: Nodes::new(),
            saved_at: Instant::ZERO,
        };
        alerts.follow(plan, &mut VecDeque::new());
        alerts
    }

    pub fn follow(&mut self, plan: &Plan, changes: &mut VecDeque<Change>) {
        let keys = plan.alert_signers().map(|alerter| ResidentKey(alerter.key));
        self.keys = keys.map(|key| (key, self.keys.get(&key).copied().unwrap_or(FRESH))).collect();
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

    /// Each comes after any alert or CAP message that has replaced it, so that it sounds in no app.
    pub fn for_apps(&self, now: Instant) -> impl Iterator<Item = &(Signed, Held)> {
        let mut live = Vec::from_iter(self.ledger.iter().filter(|(_, held)| now < held.expires_at));
        live.sort_by_cached_key(|(signed, held)| {
            let alert = signed.alert();
            let source = alert.extras.source.filter(|_| alert.warning.is_some());
            (held.is_replaced, source.map(|it| Reverse((it.sent_s, signed.issued_s - signed.thread.begun_s))))
        });
        live.into_iter()
    }

    /// The same with their ages.
    pub fn live_signed(&self, now: Instant, clocks: &Clocks) -> impl Iterator<Item = (&Signed, Ages)> {
        self.for_apps(now).map(move |(alert, held)| (alert, held.ages(now, alert, clocks)))
    }

    pub fn signers_digest(&self) -> SignersDigest {
        signers_digest(self.keys.keys().copied())
    }

    pub fn ages(&self, now: Instant, alert: &Signed, clocks: &Clocks) -> Option<Ages> {
        self.get(alert.id).filter(|held| now < held.expires_at).map(|held| held.ages(now, alert, clocks))
    }

    /// The live ones whose age has a break that no witness has bridged.
    pub fn uncounted(&self, now: Instant) -> impl Iterator<Item = BulletinId> {
        self.live(now)
            .filter(|held| !held.bulletin.is_age_whole && held.witnessed.is_none())
            .map(|held| held.bulletin.id)
    }

    pub fn witness(
        &mut self,
        now: Instant,
        id: BulletinId,
        age: Duration,
        clocks: &Clocks,
    ) -> Option<Change> {
        let (alert, held) = self.ledger.iter_mut().find(|(alert, _)| alert.id == id)?;
        held.witnessed = Some((now, age));
        Some(Change::Alert(alert.clone(), held.ages(now, alert, clocks)))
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
        let held = Held {
            bulletin,
            expires_at,
            airs_at: now,
            awaits: None,
            lead_s,
            witnessed: None,
            is_replaced: false,
        };
        self.charge_aired(now);
        let displaced = self.ledger.insert(alert, held);
        changes.extend(displaced.map(|(alert, _)| Change::Forget(alert.id)));
        Ok(())
    }

    /// How long a key's next alert must wait before this node takes it from an app.
    pub fn wait(&self, now: Instant, key: &ResidentKey) -> Duration {
        self.keys.get(key).map_or(Duration::ZERO, |it| it.intake.allows_at(now) - now)
    }

    /// Every alert counts, by whatever carrier it came, so a channel's members together keep to one allowance. Of those
    /// that must wait for it, the latest goes first.
    pub fn charge(&mut self, now: Instant, alert: &Signed, age: Duration) {
        let (key, which) = (alert.thread.key, usize::from(age > OLD));
        let Some(allowances) = self.keys.get_mut(&key) else { return };
        let Some((_, held)) = self.ledger.iter_mut().find(|(held, _)| held.id == alert.id) else { return };
        self.arrivals += 1;
        held.awaits = Some((which, self.arrivals));
        allowances.intake.spend(now, held.bulletin.packed.len());
        let own = self.ledger.iter_mut().filter(|(it, _)| it.thread.key == key).map(|(_, held)| held);
        let mut waiting = Vec::from_iter(own.filter(|held| held.awaits.is_some_and(|it| it.0 == which)));
        waiting.sort_by_key(|held| Reverse(held.awaits));
        let mut foreseen = allowances.air[which];
        for held in waiting {
            held.airs_at = foreseen.allows_at(now);
            foreseen.spend(held.airs_at, held.bulletin.packed.len());
        }
    }

    /// So one that is replaced while it waits costs nothing.
    fn charge_aired(&mut self, now: Instant) {
        for (alert, held) in self.ledger.iter_mut().filter(|(_, held)| held.airs_at <= now) {
            if let Some(((which, _), allowances)) =
                held.awaits.take().zip(self.keys.get_mut(&alert.thread.key))
            {
                allowances.air[which].spend(held.airs_at, held.bulletin.packed.len());
            }
        }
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
