//! What a plan keeps of earlier ones, so that what was signed under those can still be checked.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Holder, Plan, Role};
use crate::Alerter;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Former {
    /// Those who were left out, and not revoked.
    alerters: Vec<Alerter>,
    /// The region's other names since it has had treaties. A voucher is for one name.
    names: BTreeSet<String>,
}

impl Plan {
    /// Call after [`Self::follow`], with those of the same plans that no thief can have signed.
    pub fn keep_former<'a>(&mut self, earlier: impl IntoIterator<Item = &'a Self>) {
        self.former = Former::default();
        for earlier in earlier {
            for alerter @ Alerter { name, key } in earlier.alert_signers() {
                if !self.voids(&Holder { role: Role::Alerter, name, key })
                    && self.alert_signers().all(|it| it.key != *key)
                {
                    self.former.alerters.push(alerter.clone());
                }
            }
            if !self.region.counties().is_empty() {
                self.former.names.extend(earlier.names().filter(|&name| *name != self.region.name).cloned());
            }
        }
    }

    /// Those whose alerts hold. Only the region's present alerters may issue more.
    pub fn alert_signers(&self) -> impl Iterator<Item = &Alerter> {
        self.region.alerters.iter().chain(&self.former.alerters)
    }

    /// The present one comes first.
    pub(crate) fn names(&self) -> impl Iterator<Item = &String> {
        [&self.region.name].into_iter().chain(&self.former.names)
    }
}
