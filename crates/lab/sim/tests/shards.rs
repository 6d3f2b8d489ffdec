//! A region that is large enough to be cut into shards.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_check::check;
use harbor_generate::{Map, Story, Variant};
use harbor_region::{ChannelId, Medium, NodeId};
use harbor_scenario::{Action, Paths, ResidentId, Scenario, StartDisk, Step};
use harbor_sim::{Options, Tap, Transmission, play};

/// A short cut, in which nodes lose power, people move across the region, and some are restored there.
fn storm(map: Map) -> Scenario {
    let variant = Variant { seed: 1, map, nodes: Some(400), residents: Some(400), ..Variant::default() };
    let long = Story::Storm.generate_as(variant).expect("a county may have that size");
    let timeline = long.timeline().expect("it is in memory").flatten();
    let mut steps = Vec::from_iter(timeline.take_while(|step| step.at.as_secs() < 60));
    let mut at = |at_s: f64, action| steps.push(Step { at: Duration::from_secs_f64(at_s), action });
    for n in 0..20 {
        let (resident, nodes, at_s) = (ResidentId(n), vec![NodeId(19 * n + 1)], 31.0 + 1.37 * f64::from(n));
        at(at_s, Action::BackupApp(resident));
        at(at_s, Action::Move { resident, node: Some(long.residents[399 - n as usize].home) });
        at(at_s, Action::RestoreApp(resident));
        at(at_s, Action::Kill(nodes.clone()));
        at(at_s + 3.0, Action::Start { nodes, disk: StartDisk::Kept });
    }
    at(70.0, Action::Restore(Paths::of_carrier(&long.region, Some(Medium::Fiber))));
    at(7200.0, Action::End);
    steps.sort_by_key(|step| step.at);
    Scenario::new(long.region, long.residents, long.contacts, steps)
}

#[test]
fn any_number_of_threads_gives_one_history_which_keeps_every_promise() {
    for map in [Map::Grid, Map::Shore] {
        let scenario = storm(map);
        let [alone, shared] = [1, 3]
            .map(|threads| play(&scenario, &Options { threads, ..Options::default() }, &mut ()).unwrap());
        assert!(alone.history == shared.history && alone.summary == shared.summary);
        let limits = vec!["accepted_unshown=0".parse().unwrap()];
        let options = harbor_check::Options { limits, ..Default::default() };
        let report = check(&scenario, &shared.history, &shared.summary, options).unwrap();
        assert!(report.holds(), "{report}");
    }
}

/// Notes every frame, and stops the run in its 66th second.
#[derive(Default)]
struct Frames(BTreeMap<ChannelId, Vec<Transmission>>);

impl Tap for Frames {
    fn goes_on(&mut self, at: Duration) -> bool {
        at.as_secs() < 65
    }

    fn transmitted(&mut self, channel: ChannelId, _: NodeId, sent: &Transmission) {
        self.0.entry(channel).or_default().push(sent.clone());
    }
}

#[test]
fn frames_collide_exactly_if_they_overlap_though_shards_learn_of_them_late() {
    let mut frames = Frames::default();
    let outcome = play(&storm(Map::Grid), &Options::default(), &mut frames).unwrap();
    assert!((65.0..66.0).contains(&outcome.summary.ended_s));
    let mut collisions = 0;
    for all in frames.0.values() {
        for sent in all.iter().filter(|sent| sent.end < harbor_sim::ZERO + Duration::from_secs(64)) {
            let overlaps = all.iter().any(|it| it != sent && it.start < sent.end && sent.start < it.end);
            assert_eq!(sent.collided, overlaps, "{sent:?}");
            collisions += u32::from(overlaps);
        }
    }
    assert!(collisions > 0);
}
