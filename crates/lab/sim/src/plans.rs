//! The plans of a run. Every node runs the same ones, so each is opened and worked out once.

use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use harbor_region::{OperatorId, Plan};
use harbor_stack::{Adoption, Atlas};

#[derive(Clone)]
pub(crate) struct Edition {
    pub signed: Bytes,
    pub plan: Arc<Plan>,
    pub atlas: Arc<Atlas>,
}

impl Edition {
    pub fn new(signed: Bytes, plan: Arc<Plan>) -> Self {
        Self { signed, atlas: Arc::new(Atlas::new(&plan)), plan }
    }
}

#[derive(Default)]
pub(crate) struct Editions(Mutex<Vec<Edition>>);

impl Editions {
    /// A timeline can't retune a channel, so there are never fallbacks.
    pub fn of(&self, Adoption { signed, .. }: Adoption) -> Edition {
        let mut editions = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = editions.iter().find(|known| known.signed == signed) {
            return known.clone();
        }
        let plan = OperatorId::claimed_by(&signed).and_then(|founder| Plan::open(&signed, &founder));
        editions.push(Edition::new(signed, Arc::new(plan.expect("a node adopts only a plan that opens"))));
        editions[editions.len() - 1].clone()
    }
}
