//! Health reaches every gateway over the radios, within its share of their time.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_generate::Story;
use harbor_region::{Medium, NodeId, NodeKind, Region};
use harbor_scenario::{Action, Paths, Scenario, Step, Summary};
use harbor_sim::{Options, Tap, play};
use harbor_stack::{HealthStatus, Status};

const LENGTH: Duration = Duration::from_secs(6 * 3600);

#[derive(Default)]
struct Latest(BTreeMap<NodeId, HealthStatus>);

impl Tap for Latest {
    fn status(&mut self, _: Duration, node: NodeId, status: &Status) {
        self.0.insert(node, status.health);
    }
}

/// The village with no mail, and what each of its gateways knows at the end.
fn calm(is_cut: bool, killed: &[NodeId], health: bool) -> (Summary, Vec<HealthStatus>) {
    let Scenario { region, residents, .. } = Story::Village.generate(1);
    let paths = if is_cut { Paths::of_carrier(&region, Some(Medium::Fiber)) } else { Paths::default() };
    let steps = vec![
        Step { at: Duration::ZERO, action: Action::Cut { paths, from: None } },
        Step { at: LENGTH / 4, action: Action::Kill(killed.into()) },
        Step { at: LENGTH, action: Action::Restore(Paths::default()) },
        Step { at: LENGTH, action: Action::End },
    ];
    let (scenario, mut latest) = (Scenario::new(region, residents, Vec::new(), steps), Latest::default());
    let summary =
        play(&scenario, &Options { health, ..Options::default() }, &mut latest).expect("it plays").summary;
    latest.0.retain(|&id, _| scenario.region.node(id).kind == NodeKind::Gateway && !killed.contains(&id));
    (summary, latest.0.into_values().collect())
}

#[test]
fn every_gateway_hears_of_every_node_in_under_half_a_percent_of_the_air() {
    let region = Story::Village.generate(1).region;
    let relays = region.nodes.iter().filter(|node| node.kind == NodeKind::Relay).count();
    for is_cut in [false, true] {
        let ((with, gateways), (without, _)) = (calm(is_cut, &[], true), calm(is_cut, &[], false));
        // A relay has only fiber.
        let reachable = (region.nodes.len() - if is_cut { relays } else { 0 }) as u64;
        assert!(
            gateways.iter().all(|known| known.heard >= reachable && known.median_age_s < 3600),
            "{gateways:?}"
        );
        assert!(is_cut || gateways.iter().all(|known| known.overdue == 0), "{gateways:?}");
        for (name, channel) in &with.channels {
            let share = (channel.airtime_s - without.channels[name].airtime_s) / with.ended_s;
            assert!(0.0 < share && share < 0.005, "{name}: {share}");
        }
    }
}

#[test]
fn a_dead_node_of_either_kind_becomes_overdue() {
    let region = Story::Village.generate(1).region;
    let last =
        |kind| region.node_ids().filter(|&id| region.node(id).kind == kind).last().expect("there is one");
    let (_, gateways) = calm(false, &[last(NodeKind::Radio), last(NodeKind::Gateway)], true);
    assert!(gateways.iter().all(|known| known.overdue == 2), "{gateways:?}");
}

#[test]
fn on_a_fast_channel_a_dead_radio_node_is_overdue_within_eight_minutes() {
    let region = "node = [{ name = 'hall', kind = 'gateway', storage_mib = 8 }, { name = 'farm', kind = 'radio', storage_mib = 8 }]
        [[channel]]
        name = 'air'
        rate_bps = 20000
        overhead_ms = 10
        frame_bytes = 200
        loss = 0.0
        burst = 1.0
        duty = 1.0
        duty_window_s = 3600
        members = ['hall', 'farm']";
    let overdue = |killed: &[NodeId]| {
        let (dies, ends) = (Duration::from_mins(30), Duration::from_mins(38));
        let steps = [
            (dies, Action::Kill(killed.into())),
            (ends, Action::Restore(Paths::default())),
            (ends, Action::End),
        ];
        let steps = steps.map(|(at, action)| Step { at, action }).into();
        let scenario =
            Scenario::new(Region::parse(region).expect("a sound region"), Vec::new(), Vec::new(), steps);
        let mut latest = Latest::default();
        play(&scenario, &Options::default(), &mut latest).expect("it plays");
        (latest.0[&NodeId(0)].heard, latest.0[&NodeId(0)].overdue)
    };
    assert_eq!([overdue(&[]), overdue(&[NodeId(1)])], [(2, 0), (2, 1)]);
}
