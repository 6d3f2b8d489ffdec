//! The plans of a run, which its nodes and apps share.

use std::sync::Arc;

use harbor_client::Identity;
use harbor_region::{Alerter, Desk, Division, OperatorKey};
use harbor_scenario::{ResidentId, Scenario};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::founding;

/// Who signs the plan of a run whose apps have this seed, or that of its first county.
pub fn operator(seed: u64) -> OperatorKey {
    OperatorKey::new(ChaCha8Rng::seed_from_u64(seed.rotate_left(32) ^ 1).random())
}

/// They list the scenario's desks, as alerters too, with the keys that [`crate::Town::found`] gives them for `seed`.
pub fn lab_plans(scenario: &Scenario, seed: u64, nodes_seed: u64) -> Division {
    let mut region = scenario.region.in_lab();
    if !scenario.desks.is_empty() {
        let secrets = founding::secrets(scenario, &mut ChaCha8Rng::seed_from_u64(seed));
        let desk = |who: &ResidentId| {
            let (resident, [secret, _]) = (&scenario.residents[who.index()], secrets[who.index()]);
            let key = Identity::new(secret, resident.home).card().key.0;
            Desk { name: resident.name.clone(), key, home: resident.home }
        };
        let desks = Vec::from_iter(scenario.desks.iter().map(desk));
        region.alerters.extend(desks.iter().map(|desk| Alerter { name: desk.name.clone(), key: desk.key }));
        // Of colleagues, nodes choose the first, and the region file's have no apps here.
        region.desks.splice(..0, desks);
    }
    let mut division = Division::new(region, &scenario.counties, nodes_seed, |part| {
        operator(seed.wrapping_add(part as u64))
    });
    // The desks of a region file have no apps here, so nobody could answer them.
    for part in division.parts.iter_mut().filter(|_| !scenario.desks.is_empty()) {
        part.operator.entrust(Arc::make_mut(&mut part.plan));
    }
    division
}
