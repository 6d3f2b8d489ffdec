//! The project's small scenarios, each on three seeds.

use std::collections::HashSet;
use std::time::Duration;

use harbor_check::Figures;
use harbor_generate::Story;
use harbor_region::NodeKind;
use harbor_scenario::{Action, Body, Digest, Message, ResidentId, Scenario, Step, What};

use crate::valley::play_within;

const FULL_STORES_LIMITS: [&str; 4] =
    ["unshown=0", "unsettled=0", "emergency_refused=0", "peak_store_bytes=1048576"];

fn play(story: Story, limits: &[&str]) -> [Figures; 3] {
    [1, 2, 3].map(|seed| play_within(&story.generate(seed), seed, &mut (), false, limits).1.figures)
}

#[test]
fn full_stores_refuse_some_messages_but_no_emergency_and_lose_none() {
    for seed in 1..=3 {
        let scenario = Story::FullStores.generate(seed);
        let (outcome, report) = play_within(&scenario, seed, &mut (), true, &FULL_STORES_LIMITS);
        assert!(report.figures.get("refused") > Some(0.0));
        let is_large_by_radio = |message: &Message| {
            let kinds = [message.from, message.to]
                .map(|end| scenario.region.node(scenario.residents[end.index()].home).kind);
            kinds.contains(&NodeKind::Radio) && matches!(message.body, Body::Bytes(8000))
        };
        let may_wait: HashSet<_> = (scenario.timeline().unwrap())
            .filter_map(|step| match step.unwrap().action {
                Action::Send(message) if is_large_by_radio(&message) => {
                    Some(Digest::of(&message.body_bytes()))
                }
                _ => None,
            })
            .collect();
        for event in outcome.history.iter().filter(|event| event.at.as_secs() >= 900) {
            assert!(
                !matches!(event.what, What::Shown { digest, .. } if !may_wait.contains(&digest)),
                "{event:?}"
            );
        }
    }
}

/// A modem can't send 28 messages of 8,000 bytes in an hour, and one has that many in seed 3. So only the rest can be held to 900 s.
#[test]
fn without_large_messages_from_radio_nodes_full_stores_settle_within_900_s() {
    for seed in 1..=3 {
        let whole = Story::FullStores.generate(seed);
        let is_by_radio =
            |from: ResidentId| whole.region.node(whole.residents[from.index()].home).kind == NodeKind::Radio;
        let steps = whole.timeline().unwrap().map(Result::unwrap).filter_map(|step| match &step.action {
            Action::Send(Message { from, body: Body::Bytes(8000), .. }) if is_by_radio(*from) => None,
            Action::End => Some(Step { at: Duration::from_secs(900), ..step }),
            _ => Some(step),
        });
        let scenario = Scenario::new(
            whole.region.clone(),
            whole.residents.clone(),
            whole.contacts.clone(),
            steps.collect(),
        );
        let report = play_within(&scenario, seed, &mut (), true, &FULL_STORES_LIMITS).1;
        assert!(report.figures.get("refused") > Some(0.0));
    }
}

#[test]
fn hidden_terminals_with_bursty_loss_and_little_duty_deliver_everything() {
    play(Story::HiddenTerminals, &["unshown=0", "unsettled=0", "expired=0"]);
}

#[test]
fn short_lifetimes_over_windows_expire_some_messages_and_deliver_others() {
    for figures in play(Story::ShortLifetimes, &["unsettled=0"]) {
        assert!(figures.get("expired") > Some(0.0) && figures.get("delivered") > figures.get("expired"));
    }
}

#[test]
fn custody_alone_carries_mail_through_blackouts() {
    play(Story::Blackouts, &["accepted_unshown=0"]);
}

#[test]
fn a_storm_over_three_counties_is_saved_with_them_and_loses_nothing() {
    let variant = harbor_generate::Variant {
        nodes: Some(75),
        residents: Some(300),
        counties: Some(3),
        ..Default::default()
    };
    let folder = tempfile::tempdir().unwrap();
    Story::Storm.generate_as(variant).unwrap().save(folder.path()).unwrap();
    let scenario = Scenario::load(folder.path()).unwrap();
    assert_eq!(HashSet::<_>::from_iter(&scenario.counties).len(), 3);
    play_within(&scenario, 1, &mut (), false, &["unshown=0", "unsettled=0", "emergency_refused=0"]);
}
