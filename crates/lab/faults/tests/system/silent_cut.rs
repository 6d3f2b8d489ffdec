//! Mail for someone who moves just as a link is cut, or among nodes that are cut off.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{LinkId, NodeId, Region};
use harbor_scenario::{Action, Body, Message, MessageId, Paths, Resident, ResidentId, Scenario, Step, What};
use harbor_sim::Options;

use crate::valley::play_with;

/// A link that loses much is given long to answer.
const REGION: &str = r#"
node = [{ name = "quay", kind = "gateway", storage_mib = 64 }, { name = "hill", kind = "gateway", storage_mib = 64 }]
link = [{ name = "wifi", a = "quay", b = "hill", carrier = "wifi", rate_bps = 10000000, delay_ms = 5, loss = 0.05 }]
channel = [{ name = "bay", members = ["quay", "hill"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, duty = 0.1 }]
"#;

const ANA: ResidentId = ResidentId(0);
const BEN: ResidentId = ResidentId(1);

/// How long an emergency from Ben to Ana takes to be delivered, if these steps come at 100 s.
fn delivered_in_s(region: &str, homes: [u16; 2], steps: [Action; 2], sent_s: u64) -> Option<u64> {
    let (id, lifetime) = (MessageId::Number(0), Message::DEFAULT_LIFETIME);
    let message =
        Message { id, from: BEN, to: ANA, class: Class::Emergency, body: Body::Bytes(60), lifetime };
    let steps = steps
        .map(|step| (100, step))
        .into_iter()
        .chain([(sent_s, Action::Send(message)), (3600, Action::End)]);
    let steps = steps.map(|(at_s, action)| Step { at: Duration::from_secs(at_s), action }).collect();
    let residents =
        [0, 1].map(|n| Resident { name: format!("resident-{n}"), home: NodeId::numbered(homes[n]) });
    let region = Region::parse(region).expect("a sound region");
    let scenario = Scenario::new(region, residents.into(), vec![(ANA, BEN)], steps);
    let history = play_with(&scenario, &Options::default(), &mut (), false, &[]).0.history;
    history
        .iter()
        .find(|event| matches!(event.what, What::Delivered { .. }))
        .map(|event| event.at.as_secs() - sent_s)
}

#[test]
fn a_note_that_went_into_a_dead_link_goes_by_radio() {
    let cut = Action::Cut { paths: Paths { links: vec![LinkId(0)], channels: Vec::new() }, from: None };
    let took_s =
        delivered_in_s(REGION, [0, 0], [cut, Action::Move { resident: ANA, node: Some(NodeId(1)) }], 200);
    assert!(took_s.is_some_and(|took_s| took_s < 60), "{took_s:?}");
}

#[test]
fn a_valley_that_is_cut_off_from_every_listed_heir_has_one_of_its_own() {
    let towns = Vec::from_iter((0..20).map(|number| format!("town-{number}")));
    let node = |name: &str, kind| format!("[[node]]\nname = '{name}'\nkind = '{kind}'\nstorage_mib = 16\n");
    let channel = |name, members: Vec<&str>| {
        format!(
            "[[channel]]\nname = '{name}'\nmembers = {members:?}\nrate_bps = 3000\nframe_bytes = 200\noverhead_ms = 40\nduty = 0.1\n"
        )
    };
    let valley = vec!["mast", "farm", "mill"];
    let nodes =
        valley.iter().map(|name| node(name, "radio")).chain(towns.iter().map(|name| node(name, "gateway")));
    let trunk = ["mast"].into_iter().chain(towns.iter().map(String::as_str)).collect();
    let region = String::from_iter(nodes) + &channel("valley", valley.clone()) + &channel("trunk", trunk);
    let steps = [Action::Kill(vec![NodeId(0)]), Action::Move { resident: ANA, node: Some(NodeId(1)) }];
    let took_s = delivered_in_s(&region, [0, 2], steps, 1000);
    assert!(took_s.is_some_and(|took_s| took_s < 300), "{took_s:?}");
}
