//! A move in the seconds before a cut is noticed.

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

#[test]
fn a_note_that_went_into_a_dead_link_goes_by_radio() {
    let ([ana, ben], [quay, hill]) = ([0, 1].map(ResidentId), [0, 1].map(NodeId));
    let (id, lifetime) = (MessageId::Number(0), Message::DEFAULT_LIFETIME);
    let message =
        Message { id, from: ben, to: ana, class: Class::Emergency, body: Body::Bytes(60), lifetime };
    let steps = [
        (100, Action::Cut { paths: Paths { links: vec![LinkId(0)], channels: Vec::new() }, from: None }),
        (100, Action::Move { resident: ana, node: Some(hill) }),
        (200, Action::Send(message)),
        (3600, Action::End),
    ];
    let steps = steps.map(|(at_s, action)| Step { at: Duration::from_secs(at_s), action });
    let residents = ["ana", "ben"].map(|name| Resident { name: name.into(), home: quay });
    let scenario =
        Scenario::new(Region::parse(REGION).unwrap(), residents.into(), vec![(ana, ben)], steps.into());
    let history = play_with(&scenario, &Options::default(), &mut (), false, &[]).0.history;
    let delivered = history.iter().find(|event| matches!(event.what, What::Delivered { .. })).unwrap();
    assert!(delivered.at.as_secs() < 260, "{delivered:?}");
}
