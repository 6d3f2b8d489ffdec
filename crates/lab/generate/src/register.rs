//! Adds the register's load to any story, and changes nothing else in it.

use std::time::Duration;

use harbor_scenario::{Action, ResidentId, Scenario, Step};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// For each resident. After Hurricane Helene one county had 12,000 requests to find people.
const RECORDS: f64 = 0.75;
const LOOK_UPS: f64 = 0.3;
/// A storm's fiber is cut by then.
const START: Duration = Duration::from_secs(60);

/// `None` unless those hours lie within the story.
pub(crate) fn add(scenario: Scenario, hours: f64, seed: u64) -> Option<Scenario> {
    let mut steps: Vec<Step> = scenario.timeline().ok()?.collect::<Result<_, _>>().ok()?;
    let (end, span) = (steps.pop()?, Duration::try_from_secs_f64(hours * 3600.0).ok()?);
    let span_ms =
        (!span.is_zero() && span < end.at.saturating_sub(START)).then_some(span.as_millis() as u64)?;
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    let mut people = Vec::from_iter((0..scenario.residents.len() as u32).map(ResidentId));
    people.shuffle(&mut rng);
    let count = people.len() as f64;
    let mut actions =
        Vec::from_iter(people[..(RECORDS * count) as usize].iter().copied().map(Action::Register));
    for _ in 0..(LOOK_UPS * count) as usize {
        // A few are sought by many, and some who are sought never post.
        let [from, to] = [1, 2].map(|power| people[(rng.random::<f64>().powi(power) * count) as usize]);
        actions.push(Action::LookUp(from, to));
    }
    let step = |action| Step { at: START + Duration::from_millis(rng.random_range(0..=span_ms)), action };
    steps.extend(actions.into_iter().map(step));
    steps.sort_by_key(|step| step.at);
    steps.push(end);
    Some(scenario.with_steps(steps))
}
