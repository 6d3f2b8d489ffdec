//! Makes every resident's app, and plays what it has exchanged with its contacts and the desks before the run, and a restart.

use std::sync::{Arc, Mutex, PoisonError};

use harbor_bundle::Instant;
use harbor_client::{Client, Error, Identity, MemoryStorage, acquaint, enrol};
use harbor_region::{Division, Plan};
use harbor_scenario::{ResidentId, Scenario};
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::WORKERS;

type Pair = (ResidentId, ResidentId);

/// For each resident, their identity's secret and their app's first seed.
pub(crate) fn secrets(scenario: &Scenario, rng: &mut impl Rng) -> Vec<[[u8; 32]; 2]> {
    scenario.residents.iter().map(|_| rng.random()).collect()
}

pub(crate) fn clients(
    scenario: &Scenario,
    division: &Division,
    rng: &mut impl Rng,
    now: Instant,
) -> Result<Vec<Client>, Error> {
    let secrets = secrets(scenario, rng);
    let rounds = rounds(scenario, rng);
    let second_seeds: Vec<_> = secrets.iter().map(|[_, first]| first.map(|byte| !byte)).collect();
    let seat = |who: ResidentId| division.seat(scenario.residents[who.index()].home);
    let plan = |who| &division.parts[seat(who).part].plan;
    WORKERS.install(|| {
        let opened = scenario.residents.par_iter().zip(secrets).map(|(resident, [secret, seed])| {
            Client::open(
                Identity::new(secret, division.seat(resident.home).id),
                MemoryStorage::default(),
                seed,
                now,
            )
            .map(Mutex::new)
        });
        let clients: Vec<_> = opened.collect::<Result<_, _>>()?;
        let lock = |who: ResidentId| clients[who.index()].lock().unwrap_or_else(PoisonError::into_inner);

        let everyone = || (0..clients.len() as u32).into_par_iter().map(ResidentId);
        everyone().try_for_each(|who| lock(who).set_plan(now, Arc::clone(plan(who))))?;
        for round in rounds {
            round.into_par_iter().try_for_each(|(a, b)| acquaint(&mut lock(a), &mut lock(b), now))?;
        }
        if !scenario.desks.is_empty() {
            everyone().try_for_each(|who| {
                lock(who).set_caller_name(now, &scenario.residents[who.index()].name)?;
                lock(who).drive(now)
            })?;
            let by_key =
                FxHashMap::from_iter(scenario.desks.iter().map(|&desk| (lock(desk).card().key.0, desk)));
            let enrol = |who| {
                let mut app = lock(who);
                let near = app.near_desks().filter_map(|desk| by_key.get(&desk.key).copied());
                let near = Vec::from_iter(near.filter(|&desk| desk != who));
                enrol(&mut app, near.into_iter().map(lock), now)
            };
            // A desk's turn comes apart, as two that enrolled with each other at once would wait for ever.
            let apart = FxHashSet::from_iter(scenario.newcomers.iter().chain(&scenario.desks));
            everyone().filter(|who| !apart.contains(who)).try_for_each(enrol)?;
            scenario.desks.iter().try_for_each(|&who| enrol(who))?;
            scenario.desks.iter().try_for_each(|&who| lock(who).drive(now))?;
        }
        let stopped =
            clients.into_par_iter().map(|it| it.into_inner().unwrap_or_else(PoisonError::into_inner));
        let restart = |(who, (client, seed))| restarted(client, plan(ResidentId(who as u32)), seed, now);
        stopped.zip(second_seeds).enumerate().map(restart).collect()
    })
}

/// People's apps are not in their first run, in which an app knows that it is no copy and so sends less.
fn restarted(client: Client, plan: &Arc<Plan>, seed: [u8; 32], now: Instant) -> Result<Client, Error> {
    let (identity, storage) = client.into_parts();
    let mut client = Client::open(identity, storage, seed, now)?;
    client.set_plan(now, Arc::clone(plan))?;
    Ok(client)
}

/// Nobody is in two pairs of one round, so each app meets its contacts in the same order on any
/// number of threads. The shuffle keeps the rounds few when the file lists a chain.
fn rounds(scenario: &Scenario, rng: &mut impl Rng) -> Vec<Vec<Pair>> {
    let mut pairs: Vec<_> = scenario.contacts.iter().copied().filter(|(a, b)| a != b).collect();
    pairs.shuffle(rng);
    let mut free_from = vec![0; scenario.residents.len()];
    let mut rounds: Vec<Vec<Pair>> = Vec::new();
    for (a, b) in pairs {
        let round = usize::max(free_from[a.index()], free_from[b.index()]);
        (free_from[a.index()], free_from[b.index()]) = (round + 1, round + 1);
        rounds.resize_with(rounds.len().max(round + 1), Vec::new);
        rounds[round].push((a, b));
    }
    rounds
}
