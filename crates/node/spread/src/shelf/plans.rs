//! The newest signed plan that this node knows, and the steps that led to it.
//!
//! It need not be the plan that the node runs. One that revokes the node is still passed on, and is still the base
//! from which the next one is a small difference. One that would undo a revocation, or move a node, goes no further.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_bundle::app::BulletinId;
use harbor_region::delta::{self, Base};
use harbor_region::{OperatorId, Plan, PlanError};

use super::{Change, Record, Rejection};
use crate::bulletin::{Bulletin, is_large};

/// A neighbour that has missed more plans than this is sent the whole of the newest.
const MOST_STEPS: usize = 16;
/// For so long, neighbours are reminded of a new plan even on a silent channel.
const FRESH_FOR: Duration = Duration::from_secs(86_400);

#[derive(Default)]
pub struct Plans {
    /// `None` until the driver has given its own.
    newest: Option<Newest>,
    /// By the serial of their base.
    steps: BTreeMap<u64, Bulletin>,
    /// The record that holds the newest plan whole, unless the node started on that plan.
    recorded: Option<BulletinId>,
    fresh_until: Instant,
    /// The last plan that was signed and newer, and yet could not follow the newest.
    barred: Option<(u64, PlanError)>,
}

struct Newest {
    signed: Bytes,
    founder: OperatorId,
    serial: u64,
    renumbered_at: u64,
    whole_id: BulletinId,
    /// Made when it is first asked for.
    whole: Option<Bulletin>,
}

impl Newest {
    fn base(&self) -> Base<'_> {
        Base { serial: self.serial, signed: &self.signed }
    }
}

impl Plans {
    /// `plan` is what `signed` opens to, which the driver has checked.
    pub fn begin(&mut self, signed: Bytes, plan: &Plan) {
        let (serial, renumbered_at) = (plan.serial, plan.renumbered_at());
        let founder = OperatorId::claimed_by(&signed).ok();
        let whole_id = BulletinId::of(&delta::between(None, &signed));
        self.newest =
            founder.map(|founder| Newest { signed, founder, serial, renumbered_at, whole_id, whole: None });
        self.barred = None;
    }

    pub fn serial(&self) -> Option<u64> {
        self.newest.as_ref().map(|newest| newest.serial)
    }

    pub fn signed(&self) -> Option<Bytes> {
        self.newest.as_ref().map(|newest| newest.signed.clone())
    }

    pub fn is_newest(&self, signed: &[u8]) -> bool {
        self.newest.as_ref().is_some_and(|newest| newest.signed == signed)
    }

    pub fn is_recorded_as(&self, id: BulletinId) -> bool {
        self.recorded == Some(id)
    }

    pub fn is_barred(&self, serial: u64) -> bool {
        self.barred.as_ref().is_some_and(|barred| barred.0 == serial)
    }

    /// Why a newer plan has been refused, until another has been taken.
    pub fn refusal(&self) -> Option<String> {
        self.barred.as_ref().map(|(serial, error)| format!("plan {serial} has come, and is refused: {error}"))
    }

    /// Whether the holder of this serial may mistake who is who on a channel.
    pub fn is_before_renumbering(&self, serial: u64) -> bool {
        self.newest.as_ref().is_some_and(|newest| serial < newest.renumbered_at)
    }

    pub fn is_fresh(&self, now: Instant) -> bool {
        now < self.fresh_until
    }

    /// Whether it is a step that has been taken, or the whole of the newest plan.
    pub fn knows(&self, id: BulletinId) -> bool {
        self.get(id).is_some() || self.newest.as_ref().is_some_and(|newest| newest.whole_id == id)
    }

    pub fn get(&self, id: BulletinId) -> Option<&Bulletin> {
        let whole = self.newest.as_ref().and_then(|newest| newest.whole.as_ref());
        // A restart may have left the node on an older plan than its steps lead to.
        let taken = self.steps.range(..self.serial().unwrap_or(0)).map(|(_, step)| step);
        taken.chain(whole).find(|bulletin| bulletin.id == id)
    }

    /// What takes the holder of this serial further, if anything does.
    pub fn after(&mut self, serial: u64) -> Option<Bulletin> {
        self.newest.as_ref().filter(|newest| serial < newest.serial)?;
        self.steps.get(&serial).cloned().or_else(|| self.whole())
    }

    /// A step that was kept, if the node restarted before its driver had kept the plan that it leads to.
    pub fn untaken(&self) -> Option<Bulletin> {
        self.steps.get(&self.serial()?).cloned()
    }

    pub fn whole(&mut self) -> Option<Bulletin> {
        let Newest { signed, whole, .. } = self.newest.as_mut()?;
        Some(whole.get_or_insert_with(|| Bulletin::of_plan(&delta::between(None, signed))).clone())
    }

    pub fn apply(&self, delta: &[u8]) -> Result<Bytes, Rejection> {
        let newest = self.newest.as_ref().ok_or(Rejection::OtherBase)?;
        if delta::base_of(delta).is_some_and(|serial| serial != newest.serial) {
            return Err(Rejection::OtherBase);
        }
        delta::apply(newest.base(), delta).map(Bytes::from).ok_or(Rejection::Forged)
    }

    /// Only where a plan enters the network. What a neighbour has taken in time still reaches a node that was off.
    pub fn bar_if_lapsed(&mut self, signed: &[u8], now_s: u32) -> Result<(), Rejection> {
        let newest = self.newest.as_ref().filter(|newest| newest.signed != signed);
        let newer =
            newest.and_then(|it| Plan::open(signed, &it.founder).ok().filter(|plan| plan.serial > it.serial));
        let Some((serial, Err(error))) = newer.map(|plan| (plan.serial, plan.is_in_time(now_s.into())))
        else {
            return Ok(());
        };
        self.barred = Some((serial, error));
        Err(Rejection::Barred)
    }

    /// Returns the plan, and the step to it.
    pub fn advance(
        &mut self,
        now: Instant,
        signed: Bytes,
        changes: &mut VecDeque<Change>,
    ) -> Result<(Plan, Bulletin), Rejection> {
        let newest = self.newest.as_ref().filter(|newest| newest.signed != signed).ok_or(Rejection::Stale)?;
        let plan = Plan::open(&signed, &newest.founder).map_err(|_| Rejection::Forged)?;
        if plan.serial <= newest.serial {
            return Err(Rejection::Stale);
        }
        // Opened again for this, as a small node has no memory to spare for a second plan.
        if let Err(error) = Plan::open(&newest.signed, &newest.founder).and_then(|held| plan.succeeds(&held))
        {
            self.barred = Some((plan.serial, error));
            return Err(Rejection::Barred);
        }
        let delta = delta::between(Some(newest.base()), &signed);
        let step = Bulletin::of_plan(&delta);
        if self.keep(&delta, changes) && !is_large(step.packed.len()) {
            changes.push_back(Change::Keep(step.id, Record::Plan { delta: delta.into() }));
        }
        // The driver keeps a plan only once it runs, and the steps to this one may be too large or too many to keep.
        let whole = Record::Plan { delta: delta::between(None, &signed).into() };
        let replaced = self.recorded.replace(whole.id());
        changes.push_back(Change::Keep(whole.id(), whole));
        changes.extend(replaced.map(Change::Forget));
        self.begin(signed, &plan);
        self.fresh_until = now + FRESH_FOR;
        Ok((plan, step))
    }

    /// False if it is no step.
    pub fn keep(&mut self, delta: &[u8], changes: &mut VecDeque<Change>) -> bool {
        let (Some(base), step) = (delta::base_of(delta), Bulletin::of_plan(delta)) else { return false };
        let replaced = self.steps.insert(base, step.clone()).filter(|old| old.id != step.id);
        let oldest = (self.steps.len() > MOST_STEPS).then(|| self.steps.pop_first()).flatten();
        changes.extend(replaced.or(oldest.map(|(_, step)| step)).map(|step| Change::Forget(step.id)));
        true
    }
}
