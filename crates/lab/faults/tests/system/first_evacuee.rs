//! An emergency for someone who has just fled to a shelter whose radio is full of texts.
//!
//! ```text
//! home --fiber-- quay ))) mast ))) croft
//! ```

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{NodeId, Region};
use harbor_scenario::{Action, Body, Message, MessageId, Resident, ResidentId, Scenario, Step, What};
use harbor_sim::Options;

use crate::valley::play_with;

const REGION: &str = r#"
node = [
    { name = "home", kind = "gateway", storage_mib = 64, x_km = 0 },
    { name = "quay", kind = "gateway", storage_mib = 64, x_km = 1 },
    { name = "mast", kind = "radio", storage_mib = 64, x_km = 5 },
    { name = "croft", kind = "gateway", storage_mib = 64, x_km = 9 },
]
link = [{ name = "fiber", a = "home", b = "quay", carrier = "fiber", rate_bps = 100000000, delay_ms = 2 }]
channel = [
    { name = "bay", members = ["quay", "mast"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, loss = 0.05, duty = 0.1 },
    { name = "hill", members = ["mast", "croft"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, loss = 0.05, duty = 0.1 },
]
"#;

const HOME: NodeId = NodeId(0);
const QUAY: NodeId = NodeId(1);
const CROFT: NodeId = NodeId(3);
const BEN: ResidentId = ResidentId(0);
const ANA: ResidentId = ResidentId(1);
const ZOE: ResidentId = ResidentId(2);
const CROFTERS: u32 = 40;
const SENT_S: u64 = 1500;

/// How long after she has come to the croft, at `SENT_S`, Ben's emergency is shown to this evacuee.
fn wait_s(evacuee: ResidentId, more: &[(u64, Action)]) -> Option<u64> {
    let message = |number: u32, from, to, class, bytes| {
        let (id, lifetime) = (MessageId::Number(number.into()), Message::DEFAULT_LIFETIME);
        Action::Send(Message { id, from, to, class, body: Body::Bytes(bytes), lifetime })
    };
    let crofter = |number| ResidentId(3 + number % CROFTERS);
    let text = |n: u32| (200 + u64::from(n / 4), message(n + 1, crofter(n), BEN, Class::Normal, 150));
    let mut steps = Vec::from_iter((0..2000).map(text).chain(more.iter().cloned()));
    steps.extend([
        (1, Action::Move { resident: evacuee, node: None }),
        (SENT_S, message(0, BEN, evacuee, Class::Emergency, 60)),
        (SENT_S, Action::Move { resident: evacuee, node: Some(CROFT) }),
        (SENT_S + 3600, Action::End),
    ]);
    steps.sort_by_key(|step| step.0);
    let steps =
        steps.into_iter().map(|(at_s, action)| Step { at: Duration::from_secs(at_s), action }).collect();
    let homes = [QUAY, HOME, HOME].into_iter().chain((0..CROFTERS).map(|_| CROFT));
    let residents = homes.enumerate().map(|(n, home)| Resident { name: format!("r{n}"), home }).collect();
    let contacts =
        [ANA, ZOE].into_iter().chain((0..CROFTERS).map(crofter)).map(|other| (BEN, other)).collect();
    let scenario = Scenario::new(Region::parse(REGION).expect("a sound region"), residents, contacts, steps);
    let history = play_with(&scenario, &Options::default(), &mut (), false, &[]).0.history;
    let shown = history.iter().find(|it| matches!(it.what, What::Shown { place, .. } if place.to == evacuee));
    shown.map(|event| event.at.as_secs() - SENT_S)
}

#[test]
fn an_emergency_for_the_first_at_a_shelter_waits_for_no_text() {
    for fate in [&[][..], &[(100, Action::Kill(vec![HOME]))]] {
        let wait_s = wait_s(ANA, fate);
        assert!(wait_s.is_some_and(|wait_s| wait_s < 60), "{fate:?}: {wait_s:?}");
    }
}

#[test]
fn nor_does_one_for_the_next() {
    let first = (1000, Action::Move { resident: ANA, node: Some(CROFT) });
    for fate in [vec![first.clone()], vec![first, (100, Action::Kill(vec![HOME]))]] {
        let wait_s = wait_s(ZOE, &fate);
        assert!(wait_s.is_some_and(|wait_s| wait_s < 60), "{fate:?}: {wait_s:?}");
    }
}
