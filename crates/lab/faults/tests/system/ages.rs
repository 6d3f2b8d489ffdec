//! An age that nodes call whole has missed no outage, whatever has failed on its way.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::app::{ToApp, ToNode};
use harbor_bundle::{BundleId, Counting};
use harbor_faults::Trial;
use harbor_region::NodeId;
use harbor_sim::Tap;

/// Half of what an app allows for.
const UNCOUNTED: Duration = Duration::from_secs(180);

#[derive(Default)]
struct Stopwatch {
    /// When each bundle was last sealed, and its age then. An app that is put back may seal the same bytes again.
    submitted: BTreeMap<BundleId, (Duration, Duration)>,
    whole: usize,
    short: usize,
    wrongly_whole: Vec<[Duration; 2]>,
}

impl Tap for Stopwatch {
    fn to_node(&mut self, at: Duration, _: NodeId, packet: &mut ToNode) {
        if let ToNode::Submit(submit) = packet
            && submit.request.is_some()
        {
            self.submitted.insert(submit.envelope.id(), (at, submit.age));
        }
    }

    fn to_app(&mut self, at: Duration, _: NodeId, packet: &mut ToApp) {
        let ToApp::Deliver(delivery) = packet else { return };
        let Some(&(since, first_age)) = self.submitted.get(&delivery.envelope.id()) else { return };
        let (age, truth) = (delivery.age, first_age + (at - since));
        let (is_whole, is_short) = (delivery.counting == Counting::Whole, truth > age + UNCOUNTED);
        self.whole += usize::from(is_whole);
        self.short += usize::from(is_short);
        self.wrongly_whole.extend((is_short && is_whole).then_some([age, truth]));
    }
}

#[test]
fn no_age_that_has_missed_an_outage_is_called_whole() {
    let (mut whole, mut short) = (0, 0);
    // In seed 6 a radio sends a batch again after ten minutes, and in 38 a node starts from a snapshot.
    for seed in [38].into_iter().chain(0..12) {
        let (script, mut watch) = (Trial::draw(seed).script(), Stopwatch::default());
        harbor_sim::play(&script.scenario, &script.settings.options(), &mut watch).expect("it plays");
        assert_eq!(watch.wrongly_whole, [[Duration::ZERO; 2]; 0], "seed {seed}");
        (whole, short) = (whole + watch.whole, short + watch.short);
    }
    assert!(whole > 100 && short > 0, "the trials had {whole} whole ages and {short} short ones");
}
