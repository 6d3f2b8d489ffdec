//! Mail for someone who is near, while the node that keeps it for them is behind a daily link.
//!
//! ```text
//! home --fiber-- quay ··· isle
//!                 )))
//!                croft
//! ```

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{ChannelId, NodeId, Region};
use harbor_scenario::{Action, Body, Message, MessageId, Paths, Resident, ResidentId, Scenario, Step, What};
use harbor_sim::Options;

use crate::valley::play_with;

/// The link is open from 600 s to 900 s. The isle is the home's first heir.
const REGION: &str = r#"
node = [
    { name = "home", kind = "gateway", storage_mib = 64, x_km = 0 },
    { name = "isle", kind = "gateway", storage_mib = 64, x_km = 1 },
    { name = "quay", kind = "gateway", storage_mib = 64, x_km = 2 },
    { name = "croft", kind = "gateway", storage_mib = 64, x_km = 3 },
]
link = [
    { name = "fiber", a = "home", b = "quay", carrier = "fiber", rate_bps = 100000000, delay_ms = 2 },
    { name = "daily", a = "quay", b = "isle", carrier = "satellite", rate_bps = 1000000, delay_ms = 300, every_s = 86400, for_s = 300, offset_s = 600 },
]
channel = [{ name = "bay", members = ["quay", "croft"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, loss = 0.05, duty = 0.1 }]
"#;

const HOME: NodeId = NodeId(0);
const ISLE: NodeId = NodeId(1);
const QUAY: NodeId = NodeId(2);
const CROFT: NodeId = NodeId(3);
const ANA: ResidentId = ResidentId(0);
const BEN: ResidentId = ResidentId(1);

fn send(class: Class) -> Action {
    let (id, lifetime) = (MessageId::Number(0), Message::DEFAULT_LIFETIME);
    Action::Send(Message { id, from: BEN, to: ANA, class, body: Body::Bytes(60), lifetime })
}

fn go(node: impl Into<Option<NodeId>>) -> Action {
    Action::Move { resident: ANA, node: node.into() }
}

/// When Ben, who lives at the quay, has his receipt.
fn delivered_s(anas_home: NodeId, steps: impl IntoIterator<Item = (u64, Action)>) -> Option<u64> {
    delivered_s_in(REGION, anas_home, steps)
}

fn delivered_s_in(
    region: &str,
    anas_home: NodeId,
    steps: impl IntoIterator<Item = (u64, Action)>,
) -> Option<u64> {
    let steps = steps.into_iter().chain([(6 * 3600, Action::End)]);
    let steps = steps.map(|(at_s, action)| Step { at: Duration::from_secs(at_s), action }).collect();
    let residents =
        [("ana", anas_home), ("ben", QUAY)].map(|(name, home)| Resident { name: name.into(), home });
    let region = Region::parse(region).expect("a sound region");
    let scenario = Scenario::new(region, residents.into(), vec![(ANA, BEN)], steps);
    let history = play_with(&scenario, &Options::default(), &mut (), false, &[]).0.history;
    history.iter().find(|event| matches!(event.what, What::Delivered { .. })).map(|event| event.at.as_secs())
}

#[test]
fn mail_that_waits_for_a_window_reaches_one_who_comes_ashore() {
    for class in [Class::Emergency, Class::Normal] {
        for (shelter, within_s) in [(QUAY, 5), (HOME, 5), (CROFT, 300)] {
            let steps = [(1, go(None)), (1000, send(class)), (2000, go(shelter))];
            let at_s = delivered_s(ISLE, steps);
            assert!(at_s.is_some_and(|at_s| at_s < 2000 + within_s), "{class:?} at {shelter:?}: {at_s:?}");
        }
    }
}

#[test]
fn the_origins_copy_serves_one_whose_mail_has_already_crossed() {
    for (shelter, within_s) in [(QUAY, 5), (CROFT, 300)] {
        let at_s = delivered_s(ISLE, [(1, go(None)), (890, send(Class::Normal)), (2000, go(shelter))]);
        assert!(at_s.is_some_and(|at_s| at_s < 2000 + within_s), "{shelter:?}: {at_s:?}");
    }
}

#[test]
fn an_heir_behind_a_window_holds_up_nothing_for_one_whom_the_radio_reaches() {
    for class in [Class::Emergency, Class::Normal] {
        let at_s =
            delivered_s(HOME, [(1000, Action::Kill(vec![HOME])), (1001, go(CROFT)), (2000, send(class))]);
        assert!(at_s.is_some_and(|at_s| at_s < 2300), "{class:?}: {at_s:?}");
    }
}

#[test]
fn news_of_a_move_that_waits_at_one_window_reaches_mail_that_waits_at_another() {
    let daily = REGION.lines().find(|line| line.contains("daily")).expect("the link is there");
    let second = daily.replace("daily", "second").replace("quay", "croft");
    let region = REGION.replace(daily, &format!("{daily}\n{second}"));
    for class in [Class::Emergency, Class::Normal] {
        for [sent_s, moved_s] in [[1000, 2000], [2000, 1000]] {
            let mut steps = [(1, go(None)), (sent_s, send(class)), (moved_s, go(CROFT))];
            steps.sort_by_key(|step| step.0);
            let at_s = delivered_s_in(&region, ISLE, steps);
            assert!(at_s.is_some_and(|at_s| at_s < 2300), "{class:?} at {sent_s} s: {at_s:?}");
        }
    }
}

/// Her home is two radio hops from Ben, and the second is cut once it knows where she is.
#[test]
fn mail_that_passes_her_shelter_on_its_way_home_is_shown_there() {
    let region = r#"
node = [
    { name = "home", kind = "gateway", storage_mib = 64, x_km = 0 },
    { name = "isle", kind = "gateway", storage_mib = 64, x_km = 1 },
    { name = "quay", kind = "gateway", storage_mib = 64, x_km = 2 },
]
channel = [
    { name = "west", members = ["home", "isle"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, duty = 0.1 },
    { name = "east", members = ["isle", "quay"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, duty = 0.1 },
]
"#;
    let paths = Paths { channels: vec![ChannelId(0)], ..Paths::default() };
    let steps = [(10, go(ISLE)), (599, Action::Cut { paths, from: None }), (600, send(Class::Emergency))];
    let delivered_s = delivered_s_in(region, HOME, steps);
    assert!(
        delivered_s.is_some_and(|at_s| at_s < 630),
        "it waited until her home was given up: {delivered_s:?}"
    );
}
