//! Messages that are larger than the windows on their way.
//!
//! ```text
//! inland --wifi-- port ··· isle ··· reef
//! ```

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{LinkId, NodeId, Region};
use harbor_scenario::{Action, Body, Message, MessageId, Paths, Resident, ResidentId, Scenario, Step, What};
use harbor_sim::{Options, Outcome};

use crate::story::{ANN, BOB, Story, WIFI};
use crate::valley::play_with;

/// Each call carries about 9 kB, and the two are never open together.
const REGION: &str = r#"
node = [
    { name = "inland", kind = "gateway", storage_mib = 64 },
    { name = "port", kind = "gateway", storage_mib = 64 },
    { name = "isle", kind = "gateway", storage_mib = 64 },
    { name = "reef", kind = "gateway", storage_mib = 64 },
]
link = [
    { name = "wifi", a = "inland", b = "port", carrier = "wifi", rate_bps = 10000000, delay_ms = 5 },
    { name = "near", a = "port", b = "isle", carrier = "satellite", rate_bps = 9600, delay_ms = 300, every_s = 300, for_s = 15, offset_s = 100 },
    { name = "far", a = "isle", b = "reef", carrier = "satellite", rate_bps = 9600, delay_ms = 300, every_s = 300, for_s = 15, offset_s = 200 },
]
"#;

/// One resident lives at each node.
const INLAND: u32 = 0;
const PORT: u32 = 1;
const ISLE: u32 = 2;
const REEF: u32 = 3;

#[derive(Default)]
struct Coast {
    steps: Vec<Step>,
}

impl Coast {
    fn send(&mut self, at_s: u64, pair: [u32; 2], class: Class, bytes: usize, life_s: u64) -> MessageId {
        let (id, [from, to]) = (MessageId::Number(self.steps.len() as u64), pair.map(ResidentId));
        let (body, lifetime) = (Body::Bytes(bytes), Duration::from_secs(life_s));
        let message = Message { id: id.clone(), from, to, class, body, lifetime };
        self.steps.push(Step { at: Duration::from_secs(at_s), action: Action::Send(message) });
        id
    }

    fn play(self) -> Outcome {
        self.play_with(&Options::default())
    }

    fn play_with(mut self, options: &Options) -> Outcome {
        self.steps.push(Step { at: Duration::from_secs(6 * 3600), action: Action::End });
        let region = Region::parse(REGION).expect("a sound region");
        let resident = |home: NodeId| Resident { name: format!("resident-{}", home.0), home };
        let residents = region.node_ids().map(resident).collect();
        let scenario = Scenario::new(region, residents, Vec::new(), self.steps);
        play_with(&scenario, options, &mut (), false, &["unsettled=0"]).0
    }
}

const DAY_S: u64 = 24 * 3600;

fn delivered_s(outcome: &Outcome, id: MessageId) -> Option<u64> {
    let what = What::Delivered { id };
    outcome.history.iter().find(|event| event.what == what).map(|event| event.at.as_secs())
}

#[test]
fn a_photo_crosses_two_small_windows_and_holds_up_no_text() {
    // 12 calls on each link, and the receipt's way.
    for health in [false, true] {
        let mut coast = Coast::default();
        let photo = coast.send(10, [INLAND, REEF], Class::Bulk, 100_000, DAY_S);
        // In the middle of a call that the photo fills. A receipt leaves the reef a call after its message came.
        let texts =
            [Class::Emergency, Class::Normal].map(|class| coast.send(706, [PORT, REEF], class, 100, DAY_S));
        let outcome = coast.play_with(&Options { health, ..Options::default() });
        let took_s = delivered_s(&outcome, photo).unwrap();
        assert!(took_s < 28 * 300, "{took_s}");
        for text in texts {
            assert!(delivered_s(&outcome, text).unwrap() < 1320);
        }
    }
}

#[test]
fn bulk_that_the_calls_cannot_carry_in_time_is_refused_even_while_one_is_open() {
    let mut coast = Coast::default();
    let hopeless = [(10, 80_000), (108, 50_000)]
        .map(|(at_s, bytes)| coast.send(at_s, [INLAND, ISLE], Class::Bulk, bytes, 600));
    let timely = coast.send(109, [INLAND, ISLE], Class::Bulk, 50_000, 2400);
    let outcome = coast.play();
    let is_refused = |id| {
        outcome
            .history
            .iter()
            .any(|event| matches!(&event.what, What::Refused { id: refused, .. } if *refused == id))
    };
    assert!(hopeless.into_iter().all(is_refused));
    assert!(delivered_s(&outcome, timely).is_some());
}

#[test]
fn receipts_are_not_kept_out_of_the_window_by_copies_of_the_texts_that_they_answer() {
    let mut coast = Coast::default();
    let pairs = [[INLAND, ISLE], [ISLE, PORT]].into_iter().cycle().take(40);
    let texts: Vec<_> = pairs.map(|pair| coast.send(10, pair, Class::Normal, 4000, DAY_S)).collect();
    let outcome = coast.play();
    for text in texts {
        assert!(
            delivered_s(&outcome, text).unwrap() < 15 * 300,
            "two or three texts a call, and then the receipts"
        );
    }
}

#[test]
fn a_photo_that_went_to_an_heir_keeps_to_a_window_that_takes_many_calls() {
    let mut coast = Coast::default();
    let near = || Paths { links: vec![LinkId(1)], channels: Vec::new() };
    let photo = coast.send(10, [INLAND, ISLE], Class::Bulk, 100_000, DAY_S);
    coast.steps.push(Step { at: Duration::from_secs(20), action: Action::Cut { paths: near(), from: None } });
    coast.steps.push(Step { at: Duration::from_secs(3700), action: Action::Restore(near()) });
    let outcome = coast.play();
    assert!(delivered_s(&outcome, photo).is_some());
    assert_eq!(
        outcome.summary.counts["sent_to_heir"], 1,
        "it goes to an heir during the cut, and then stays"
    );
}

#[test]
fn a_text_takes_a_boat_on_its_first_round_and_not_a_later_satellite() {
    let [quay, north, south] =
        [5, 25, 45].map(|at_s| format!("{WIFI}, every_s = 60, for_s = 12, offset_s = {at_s}"));
    let satellite =
        "carrier = 'satellite', rate_bps = 256000, delay_ms = 300, every_s = 75, for_s = 12, offset_s = 12";
    let mut story =
        Story::new([2, 3], &[(1, 0, &quay), (1, 2, &north), (1, 3, &south), (0, 3, satellite)], &[]);
    story.send(10, [ANN, BOB], 20);
    story.play(60, &["unshown=0"]);
}
