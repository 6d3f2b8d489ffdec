//! Seeded journeys, checked after each step against where she last attached. `SEEDS=100..2100` plays others.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const STEPS: usize = 25;

#[test]
fn her_calls_and_alerts_are_those_of_the_county_where_she_last_attached() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..20".into());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(journey);
}

fn journey(seed: u64) {
    let (mut rng, (mut coast, ana)) = (ChaCha8Rng::seed_from_u64(seed), Coast::new());
    let mut order = Some(coast.warn(HILL, "Leave"));
    let (mut wifi, mut place, mut threads) = (None, BAY, Vec::new());
    // What she has said since she last had a gateway, and what she was warned of then.
    let (mut unheard, mut warnings) = (Vec::new(), Vec::new());
    let mut made = Vec::new();
    for step in 0..STEPS {
        let (words, deed) = (format!("Words {step}"), rng.random_range(0..10));
        let context = format!("seed {seed}, step {step}, deed {deed}");
        match deed {
            0..3 => {
                wifi = [None, None, Some(BAY), Some(HILL), Some(MOOR)][rng.random_range(0..5)];
                place = wifi.unwrap_or(place);
                coast.go(ana, wifi);
            }
            3 => coast.restart(ana),
            4 | 5 => {
                threads.push(coast.desks(ana));
                coast.call(ana, &words);
                made.push((coast.desks(ana), words.clone()));
                unheard.push(words);
            }
            6 if !threads.is_empty() => {
                coast.write_in_thread(
                    ana,
                    &threads[rng.random_range(0..threads.len())],
                    Label::random(),
                    &words,
                );
                unheard.push(words);
            }
            7 => match order.take() {
                Some(Alert { thread, .. }) => {
                    drop(coast.ask::<Alert>(HILL, "", Command::CancelAlert { thread }))
                }
                None => order = Some(coast.warn(HILL, &words)),
            },
            // Only a visit with an open call is in a backup, and a call that waits there is withheld.
            8 if unheard.is_empty() && (place != HILL || !coast.texts(HILL, "").is_empty()) => {
                coast.restore(ana);
                threads.clear();
                made.clear();
                coast.go(ana, wifi);
            }
            _ => coast.sign(rng.random_range(0..3), |_| {}),
        }
        let desks = if place == HILL { HILL } else { BAY };
        assert_eq!(coast.desks(ana), coast.network(desks), "{context}");
        let visits = Vec::from_iter(coast.status(ana).visits.into_iter().map(|it| it.network));
        assert!(
            coast.texts(HILL, "").is_empty() || visits.contains(&coast.network(HILL)),
            "an open call is hidden: {context}"
        );
        for (network, words) in made.iter().filter(|(network, _)| !network.is_empty()) {
            assert!(
                visits.contains(network) || coast.texts(BAY, "").contains(words),
                "{words} is hidden: {context}"
            );
        }
        coast.run_s(10);
        warnings = match (place, wifi) {
            (HILL, Some(_)) => Vec::from_iter(order.iter().map(|it| it.wordings[0].text.clone())),
            (HILL, None) => warnings,
            _ => Vec::new(),
        };
        assert_eq!(coast.warnings(ana), warnings, "{context}");
        let shown = coast.texts(desks, "");
        // Moor saves a call for Bay's desk, and has no way there.
        for words in unheard.extract_if(.., |_| wifi.is_some()).filter(|_| place != MOOR) {
            assert_eq!(shown.iter().filter(|it| **it == words).count(), 1, "{words}: {context}");
        }
    }
}
