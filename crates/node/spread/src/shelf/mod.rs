//! The bulletins that this node holds, and what its driver must do as they change.

mod alerts;
mod allowance;
mod departures;
mod plans;
mod witnessing;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use harbor_alert::Signed;
use harbor_bundle::app::BulletinId;
use harbor_bundle::{Instant, ResidentKey};
use harbor_region::Plan;
use harbor_region::delta::{self, Base};
use serde::{Deserialize, Serialize};

pub use self::alerts::{Ages, Alerts};
use self::departures::{Departures, Heard};
use self::plans::Plans;
use crate::bulletin::{Bulletin, Content};
use crate::clocks::Clocks;
use crate::timeline::{Moments, Timeline};

/// So many that it has no more use for are remembered, so as not to ask for them again.
const MOST_DECLINED: usize = 256;

/// What must outlast a restart. A plan's record is a step, or the whole of the newest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Alert {
        signed: Bytes,
        age_s: u32,
    },
    Plan {
        delta: Bytes,
    },
    /// This node's wall clock was so far ahead of the alert's date and age.
    AlertAndLead {
        signed: Bytes,
        age_s: u32,
        lead_s: u32,
    },
    /// What this node's wall clock read when it first had a plan that left this alerter out.
    Departure {
        key: [u8; 32],
        unix_s: u32,
    },
    /// That clock was so far ahead of its neighbours'.
    DepartureAndLead {
        key: [u8; 32],
        unix_s: u32,
        lead_s: u32,
    },
    /// What a neighbour that outlasts this run could place in time.
    Moments(Moments),
}

#[derive(Debug)]
pub enum Change {
    /// In place of any record with that id.
    Keep(BulletinId, Record),
    Forget(BulletinId),
    /// A live alert is new here, or more is known of its age.
    Alert(Signed, Ages),
    /// A neighbour's clock has come to be ahead of this node's, or has ceased to be.
    Clock,
    /// A plan outranks all that this node had.
    Plan(Bytes, Box<Plan>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// Its bytes are not those that its id names.
    Damaged,
    /// The plan doesn't vouch for it.
    Forged,
    /// This node has it, or a later one.
    Stale,
    /// Its key has too many threads that outlast it.
    CrowdedOut,
    /// It is a difference from a plan that this node doesn't hold.
    OtherBase,
    /// It is the operator's plan, and newer, but can't follow this node's.
    Barred,
}

pub struct Shelf {
    pub alerts: Alerts,
    pub departures: Departures,
    pub plans: Plans,
    pub clocks: Clocks,
    pub timeline: Timeline,
    /// It has come to want marks that it hasn't asked for.
    pub has_new_questions: bool,
    /// Former alerters' alerts that wait for a witness, each until some time.
    doubted: VecDeque<(Instant, BulletinId, Bulletin)>,
    declined: VecDeque<BulletinId>,
    /// Replaced alerts that have come by air ahead of what replaced them.
    early: VecDeque<(Signed, Bulletin)>,
    /// An alert has come since none of those had passed.
    may_have_passed: bool,
    /// Records that can't be judged until the driver has given its plan.
    undecided: Vec<Record>,
    pub changes: VecDeque<Change>,
}

impl Shelf {
    pub fn new(plan: &Plan, timeline: Timeline) -> Self {
        let (plans, clocks, declined, early, may_have_passed, undecided, changes) = Default::default();
        let mut departures = Departures::default();
        departures.follow(plan, &mut VecDeque::new());
        Self {
            alerts: Alerts::new(plan),
            departures,
            plans,
            clocks,
            timeline,
            has_new_questions: false,
            doubted: VecDeque::new(),
            declined,
            early,
            may_have_passed,
            undecided,
            changes,
        }
    }

    /// Whether it is no use to hear of it.
    pub fn knows(&self, id: BulletinId) -> bool {
        self.alerts.get(id).is_some()
            || self.plans.knows(id)
            || self.declined.contains(&id)
            || self.early.iter().any(|(it, _)| it.id == id)
            || self.doubted.iter().any(|(.., it)| it.id == id)
    }

    pub fn is_replaced(&self, id: BulletinId) -> bool {
        self.alerts.get(id).is_some_and(|held| held.is_replaced)
    }

    /// Keeps back an alert that is said to be replaced, and returns anything else.
    pub fn put_by(&mut self, bulletin: Bulletin) -> Option<Bulletin> {
        let Some(Content::Alert(bytes)) = bulletin.unpack() else { return Some(bulletin) };
        let Ok(signed) = self.alerts.open(bytes) else { return Some(bulletin) };
        self.early.truncate(MOST_DECLINED - 1);
        self.early.push_front((signed, bulletin));
        self.may_have_passed = true;
        None
    }

    /// Lets those of these that were kept back be fetched again, as a neighbour may now hold them to be live.
    pub fn reconsider(&mut self, ids: &[BulletinId]) {
        self.early.retain(|(it, _)| !ids.contains(&it.id));
    }

    /// One of those that can no longer sound.
    pub fn poll_passed(&mut self) -> Option<Bulletin> {
        let place = self.early.iter().position(|(it, _)| self.may_have_passed && self.alerts.has_passed(it));
        self.may_have_passed = place.is_some();
        self.early.remove(place?).map(|(_, bulletin)| bulletin)
    }

    /// Whether it is an update that has expired at this age, and would replace nothing here.
    pub fn is_needless_at(&self, bulletin: &Bulletin, age_s: u32) -> bool {
        let Some(Content::Alert(bytes)) = bulletin.unpack() else { return false };
        self.alerts.open(bytes).is_ok_and(|signed| {
            signed.issued_s > signed.thread.begun_s
                && !self.alerts.has_line_of(&signed)
                && signed.alert().warning.is_some_and(|warning| warning.lifetime_s <= age_s)
        })
    }

    /// A bulletin to send on the air, and from when that is allowed.
    pub fn airable(&self, now: Instant, id: BulletinId) -> Option<(Bulletin, Instant)> {
        let alert = self.alerts.in_order(now).find(|held| held.bulletin.id == id);
        alert
            .map(|held| (held.bulletin.clone(), held.airs_at))
            .or_else(|| Some((self.plans.get(id)?.clone(), now)))
    }

    /// Whether it holds anything that a neighbour who lacks it should not wait for.
    pub fn has_news(&self, now: Instant) -> bool {
        self.alerts.live(now).next().is_some() || self.plans.is_fresh(now)
    }

    /// Returns what to pass on, which for a plan is its difference from this node's last.
    pub fn take(&mut self, now: Instant, bulletin: Bulletin) -> Result<Bulletin, Rejection> {
        if self.waits_for_witness(now, &bulletin) { Err(Rejection::Stale) } else { self.judge(now, bulletin) }
    }

    /// The same, on what is known now.
    pub fn judge(&mut self, now: Instant, bulletin: Bulletin) -> Result<Bulletin, Rejection> {
        let id = bulletin.id;
        let taken = match bulletin.unpack().ok_or(Rejection::Damaged)? {
            Content::Alert(bytes) => {
                self.date_departures(now);
                let whole_age = bulletin.is_age_whole.then(|| bulletin.age(now));
                self.alerts.open(bytes).and_then(|signed| match self.bars(now, &signed, whole_age) {
                    true => Err(Rejection::Stale),
                    false => self.take_alert(now, signed, bulletin),
                })
            }
            Content::Plan(delta) => self.plans.apply(&delta).and_then(|signed| self.take_plan(now, signed)),
        };
        // A plan that came whole is kept in another form, and its spare symbols must not begin it again.
        if !self.knows(id) {
            self.declined.truncate(MOST_DECLINED - 1);
            self.declined.push_front(id);
        }
        taken
    }

    pub fn take_alert(
        &mut self,
        now: Instant,
        signed: Signed,
        bulletin: Bulletin,
    ) -> Result<Bulletin, Rejection> {
        self.alerts.insert(now, signed.clone(), bulletin.clone(), None, &mut self.changes)?;
        self.alerts.review();
        self.may_have_passed = true;
        match bulletin.is_age_whole {
            true => self.timeline.note(now, signed.id, bulletin.age(now).as_secs() as u32),
            false => self.has_new_questions = true,
        }
        self.alerts.charge(now, &signed, bulletin.age(now));
        self.alerts.save(now, signed.id, &mut self.changes);
        self.alerts.measure_clock(now, &self.clocks, &mut self.changes);
        let ages = self.alerts.ages(now, &signed, &self.clocks).ok_or(Rejection::Stale)?;
        self.changes.push_back(Change::Alert(signed, ages));
        Ok(bulletin)
    }

    pub fn take_plan(&mut self, now: Instant, signed: Bytes) -> Result<Bulletin, Rejection> {
        let (plan, step) = self.plans.advance(now, signed.clone(), &mut self.changes)?;
        self.follow(&plan);
        self.changes.push_back(Change::Plan(signed, plan.into()));
        Ok(step)
    }

    pub fn date_departures(&mut self, now: Instant) {
        // A record that waits for the driver's plan may have the date.
        if self.undecided.is_empty() {
            self.departures.date(now, &self.clocks, &mut self.timeline, &mut self.changes);
        }
    }

    /// Takes its alerters from this plan.
    pub fn follow(&mut self, plan: &Plan) {
        self.alerts.follow(plan, &mut self.changes);
        self.departures.follow(plan, &mut self.changes);
        self.clocks.retain(|node| plan.key(node).is_some());
        self.declined.clear();
        self.early.clear();
    }

    /// Takes up the records at the start.
    pub fn restore(&mut self, now: Instant, records: impl IntoIterator<Item = Record>) {
        for record in records {
            if !self.take_record(now, &record) {
                self.undecided.push(record);
            }
        }
        self.has_new_questions = true;
        self.alerts.review();
    }

    fn take_record(&mut self, now: Instant, record: &Record) -> bool {
        let (signed, age_s, lead_s) = match record {
            Record::Alert { signed, age_s } => (signed, *age_s, None),
            Record::AlertAndLead { signed, age_s, lead_s } => (signed, *age_s, Some(*lead_s)),
            Record::Moments(moments) => return self.timeline.recall(moments),
            Record::Plan { delta } => return self.plans.keep(delta, &mut self.changes),
            Record::Departure { .. } | Record::DepartureAndLead { .. } => {
                return record
                    .departure()
                    .is_some_and(|(key, heard)| self.departures.recall(key, heard, &mut self.timeline));
            }
        };
        self.alerts.open(signed.clone()).is_ok_and(|signed| {
            let bulletin = Bulletin::of_alert(now, &signed, Duration::from_secs(age_s.into()));
            self.alerts.insert(now, signed, bulletin, lead_s, &mut self.changes).is_ok()
        })
    }

    /// The newest plan, or before [`Self::begin`] those in the records, which nothing has checked yet.
    pub fn held_plans(&self) -> Vec<Bytes> {
        let recorded = self.undecided.iter().filter_map(|record| match record {
            Record::Plan { delta } => delta::apply(Base { serial: 0, signed: &[] }, delta),
            _ => None,
        });
        recorded.map(Bytes::from).chain(self.plans.signed()).collect()
    }

    /// Goes from the plan that the node starts on to the newest in its records, which may name more alerters.
    pub fn begin(&mut self, now: Instant, signed: Bytes, plan: &Plan) {
        self.plans.begin(signed, plan);
        while self.plans.untaken().is_some_and(|step| self.take(now, step).is_ok()) {}
        let undecided = std::mem::take(&mut self.undecided);
        for record in &undecided {
            if let Record::Plan { delta } = record {
                _ = self.take(now, Bulletin::of_plan(delta));
            }
        }
        for record in undecided {
            if !self.plans.is_recorded_as(record.id()) && !self.take_record(now, &record) {
                self.changes.push_back(Change::Forget(record.id()));
            }
        }
        self.has_new_questions = true;
        self.alerts.review();
    }
}

impl Record {
    pub(crate) fn departure(&self) -> Option<(ResidentKey, Heard)> {
        match *self {
            Self::Departure { key, unix_s } => Some((ResidentKey(key), Heard { unix_s, lead_s: 0 })),
            Self::DepartureAndLead { key, unix_s, lead_s } => {
                Some((ResidentKey(key), Heard { unix_s, lead_s }))
            }
            _ => None,
        }
    }

    pub fn id(&self) -> BulletinId {
        match self {
            Self::Alert { signed: bytes, .. }
            | Self::AlertAndLead { signed: bytes, .. }
            | Self::Plan { delta: bytes } => BulletinId::of(bytes),
            Self::Departure { key, .. } | Self::DepartureAndLead { key, .. } => BulletinId::of(key),
            Self::Moments(moments) => moments.id(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Record;

    #[test]
    fn the_record_of_a_departure_is_read() {
        let sample = [&[3][..], &[7; 32], &[0xd0, 0x0f]].concat();
        assert_eq!(postcard::from_bytes(&sample), Ok(Record::Departure { key: [7; 32], unix_s: 2000 }));
        let sample = [&[4][..], &[7; 32], &[0xd0, 0x0f, 99]].concat();
        assert_eq!(
            postcard::from_bytes(&sample),
            Ok(Record::DepartureAndLead { key: [7; 32], unix_s: 2000, lead_s: 99 })
        );
    }
}
