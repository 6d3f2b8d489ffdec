//! What a plan keeps of earlier ones, so that what was signed under those can still be checked.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Holder, Plan, Role};
use crate::Alerter;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Former {
    /// Those who were left out, and not revoked, each with the Unix time of the plan that left them out.
    alerters: Vec<(Alerter, u64)>,
    /// The region's other names since it has had treaties. A voucher is for one name.
    names: BTreeSet<String>,
}

impl Plan {
    /// Call after [`Self::follow`], with the same plans.
    pub fn keep_former<'a>(&mut self, earlier: impl IntoIterator<Item = &'a Self>) {
        self.former = Former::default();
        for earlier in earlier {
            let is_void =
                |Alerter { name, key }: &Alerter| self.voids(&Holder { role: Role::Alerter, name, key });
            // Revoking an alerter goes for their earlier cards too.
            let is_revoked = |it: &Alerter| {
                is_void(it)
                    || earlier.region.alerters.iter().any(|card| card.name == it.name && is_void(card))
            };
            for alerter in Vec::from_iter(earlier.alert_signers().filter(|it| !is_revoked(it))) {
                if self.alert_signers().all(|it| it.key != alerter.key) {
                    let left_s = earlier.alerter_left_s(&alerter.key).unwrap_or(self.signed_at().as_secs());
                    self.former.alerters.push((alerter.clone(), left_s));
                }
            }
            if !self.region.counties().is_empty() {
                self.former.names.extend(earlier.names().filter(|&name| *name != self.region.name).cloned());
            }
        }
    }

    /// Those whose alerts hold. Only the region's present alerters may issue more.
    pub fn alert_signers(&self) -> impl Iterator<Item = &Alerter> {
        self.region.alerters.iter().chain(self.former.alerters.iter().map(|(it, _)| it))
    }

    /// `None` unless the key is a former alerter's.
    pub fn alerter_left_s(&self, key: &[u8; 32]) -> Option<u64> {
        self.former.alerters.iter().find(|(it, _)| it.key == *key).map(|&(_, left_s)| left_s)
    }

    pub fn retain_former_alerters(&mut self, is_kept: impl Fn(&Alerter) -> bool) {
        self.former.alerters.retain(|(it, _)| is_kept(it));
    }

    /// The present one comes first.
    pub(crate) fn names(&self) -> impl Iterator<Item = &String> {
        [&self.region.name].into_iter().chain(&self.former.names)
    }
}
