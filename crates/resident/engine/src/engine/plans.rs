//! Takes newer plans from the app's node. It gives it one for the whole network when the operator says so, or when that plan
//! has spread already and this node has missed or lost it.

use harbor_bundle::app::{BulletinId, BulletinRequest, ToNode};
use harbor_region::Plan;
use harbor_region::delta::{self, Base, LARGEST_SPREAD_PLAN_BYTES};

use super::{Engine, Order};
use crate::api::{Cause, Problem, Room};

/// The serial of the app's last plan that a gateway had too. Any other may be one that the operator is holding back.
const SPREAD_KEY: &str = "spread plan.1";

impl Engine {
    /// The node answers with a step towards its newest plan, or else with that plan's serial.
    pub(super) fn ask_for_plan(&mut self) {
        if let Some(region) = self.region.as_ref().filter(|_| self.is_at_host()) {
            self.hear_of_plan(region.plan.serial);
        } else if let Some(region) = self.region.as_ref().filter(|_| self.network.gateway().is_some()) {
            self.orders
                .push_back(Order::Send(ToNode::Bulletin(BulletinRequest::PlanAfter(region.plan.serial))));
        }
    }

    pub(super) fn publish_plan(&mut self) -> Result<(), Problem> {
        let signed = self.signed_plan()?.filter(|signed| signed.len() <= LARGEST_SPREAD_PLAN_BYTES);
        let signed = signed
            .ok_or_else(|| Problem::new(Cause::Invalid, "this plan is too large to spread by itself"))?;
        self.network
            .gateway()
            .filter(|_| !self.is_at_host())
            .ok_or_else(|| Problem::new(Cause::Invalid, "no gateway is in reach"))?;
        (self.publishing, self.status.is_published) = (Some(BulletinId::of(&signed)), None);
        self.orders.push_back(Order::Send(ToNode::Bulletin(BulletinRequest::Publish(signed.into()))));
        Ok(())
    }

    pub(super) fn hear_of_plan(&mut self, serial: u64) {
        let is_news = self.status.gateway_plan.replace(serial) != Some(serial);
        let own = self.region.as_ref().map(|region| region.plan.serial);
        if is_news && own.is_some_and(|own| own < serial) {
            self.held.await_plan(self.now);
            return self.ask_for_plan();
        }
        self.held.end_wait();
        let Some(own) = own.filter(|_| !self.is_at_host()) else { return };
        let name = own.to_string();
        let has_spread = self.memo(SPREAD_KEY).as_ref() == Some(&name);
        if serial == own && !has_spread {
            _ = self.set_memo(SPREAD_KEY, &name);
        } else if serial < own
            && is_news
            && has_spread
            && let Ok(Some(signed)) = self.signed_plan()
            && signed.len() <= LARGEST_SPREAD_PLAN_BYTES
        {
            self.orders.push_back(Order::Send(ToNode::Bulletin(BulletinRequest::Publish(signed.into()))));
        }
    }

    pub(super) fn take_plan(&mut self, delta: &[u8], newest: u64) -> Result<(), Problem> {
        self.status.gateway_plan = Some(newest);
        match self.apply_delta(delta)? {
            // The app has asked for the next, and the answer comes behind the alerts that this plan lets it believe.
            Outcome::Taken => self.status.gateway_plan = None,
            // The newest may do, where a plan on the way to it won't.
            Outcome::Refused if delta::base_of(delta).is_some() => {
                self.orders.push_back(Order::Send(ToNode::Bulletin(BulletinRequest::PlanAfter(0))))
            }
            Outcome::Refused | Outcome::Needless => {}
        }
        Ok(())
    }

    /// The same for a dispatcher abroad, whose home's gateway gives each step by letter.
    pub(super) fn take_mailed_plans(&mut self) -> Result<(), Problem> {
        for step in self.client.as_mut().map(|client| client.take_plan_steps()).unwrap_or_default() {
            let (outcome, base) = (self.apply_delta(&step.delta)?, delta::base_of(&step.delta));
            let own = self.plan().map(|plan| plan.serial).filter(|&own| own < step.newest);
            // No answer draws the question that led to it, so this ends.
            let after = match outcome {
                Outcome::Taken => own,
                _ if base.is_none() => None,
                _ => own.map(|own| if base == Some(own) { 0 } else { own }),
            };
            if let Some((client, after)) = self.client.as_mut().zip(after) {
                client.ask_home_for_plan(self.now, after);
            }
        }
        Ok(())
    }

    pub(super) fn apply_delta(&mut self, delta: &[u8]) -> Result<Outcome, Problem> {
        let Some((region, old)) = self.region.as_ref().zip(self.signed_plan()?) else {
            return Ok(Outcome::Needless);
        };
        let new =
            delta::apply(Base { serial: region.plan.serial, signed: &old }, delta).filter(|new| *new != old);
        let Some(new) = new else { return Ok(Outcome::Needless) };
        let Ok(mut region) = region.successor(&new) else { return Ok(Outcome::Refused) };
        // The gateway gives it again after a restart, so a device with no room runs it from memory.
        region.unsaved = self.store.set_plan(&new).is_err().then_some(new);
        self.run_in(region).map(|()| Outcome::Taken)
    }

    /// Only memory has the new row. The guest keeps the host's plan, and so brings it again after a restart.
    pub(crate) fn hear_of_host(&mut self, host: &Plan) -> Result<(), Problem> {
        self.store.note_foreign_desks(host);
        if self.region.as_mut().is_some_and(|region| region.take_voucher(host)) {
            self.adopt_plan()
        } else {
            Ok(())
        }
    }

    pub fn signed_plan(&self) -> Result<Option<Vec<u8>>, Problem> {
        match self.region.as_ref().and_then(|region| region.unsaved.clone()) {
            None => Ok(self.store.profile()?.plan),
            unsaved => Ok(unsaved),
        }
    }

    /// Once the device has room again.
    pub(super) fn save_plan(&mut self) {
        if let Some(region) = self.region.as_mut().filter(|_| self.store.room() != Room::OnlyEmergencies) {
            region.unsaved.take_if(|signed| self.store.set_plan(signed).is_ok());
        }
    }
}

pub(super) enum Outcome {
    Taken,
    /// It is forged, or can't follow the app's own.
    Refused,
    /// It is the app's own, or a step from another.
    Needless,
}
