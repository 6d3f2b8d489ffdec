//! The secrets with which a dispatcher opens calls: those that the plan gives, and those of a lost operator's key.

use harbor_bundle::app::ToNode;
use harbor_bundle::{Instant, Kind};
use harbor_region::Plan;

use super::Client;
use super::dispatchers::Audience;
use crate::seal::Role;
use crate::state::{ROLES_ROW, Table};
use crate::wire::ToDispatcher;
use crate::{Error, Storage};

/// The generations of the dispatchers' secret that still open a call. Each costs a forgery one key agreement.
const MOST_ROLES: usize = 32;

impl<S: Storage> Client<S> {
    /// True if they have changed. `heard` come last, so no other dispatcher's word can displace one.
    pub(super) fn take_up_secrets(&mut self, plan: &Plan, heard: Vec<[u8; 32]>) -> Result<bool, Error> {
        let mut secrets = Vec::from_iter(plan.call_secrets(&self.identity.signing).take(MOST_ROLES));
        let mut has_changed = false;
        if !secrets.is_empty() {
            let stored: Vec<[u8; 32]> = self.records.get_or_default(Table::Dispatch, ROLES_ROW)?;
            for old in stored.iter().chain(&heard) {
                if secrets.len() < MOST_ROLES && !secrets.contains(old) {
                    secrets.push(*old);
                }
            }
            has_changed = secrets != stored;
            if has_changed {
                self.records.put(Table::Dispatch, ROLES_ROW, &secrets);
            }
        }
        self.calls.roles = secrets.into_iter().map(Role::new).collect();
        Ok(has_changed)
    }

    /// Tells a dispatcher those that the plan doesn't.
    pub(super) fn pass_secrets_on(&mut self, now: Instant, to: Audience<'_>) -> Result<(), Error> {
        let Some(plan) = &self.plan else { return Ok(()) };
        let given = Vec::from_iter(plan.call_secrets(&self.identity.signing).take(MOST_ROLES));
        let mut secrets: Vec<[u8; 32]> = self.records.get_or_default(Table::Dispatch, ROLES_ROW)?;
        secrets.retain(|secret| !given.contains(secret));
        if !secrets.is_empty() {
            self.tell_dispatchers(now, to, Kind::Normal, &ToDispatcher::Secrets(secrets));
        }
        Ok(())
    }

    pub(super) fn hear_secrets(&mut self, heard: Vec<[u8; 32]>) -> Result<(), Error> {
        if let Some(plan) = self.plan.clone()
            && self.take_up_secrets(&plan, heard)?
        {
            self.tell_node(ToNode::Reconsider);
        }
        Ok(())
    }
}
