//! Stories of delays that are known, and lose nothing. Each has a line in the README.

use harbor_region::{LinkId, NodeId};
use harbor_scenario::{Action, Paths, ResidentId};

use crate::fairness::shown_s;
use crate::story::*;
use crate::stranded::load_open;

/// Two districts, n0 and n1, share a radio. Each has a truck, n3 and n4, that goes to the valley, n2. Only one of them runs.
/// Returns the second at which Bob, in the valley, is shown the text that Ann writes in the third hour.
fn text_for_the_valley(district: u16, running_truck: u16) -> u64 {
    let links = [(3, 0, WIFI), (3, 2, WIFI), (4, 1, WIFI), (4, 2, WIFI)];
    let mut story = Story::new([district, 2], &links, &[&[0, 1]]);
    story.region.vehicles = vec![NodeId(3), NodeId(4)];
    (0..4).for_each(|link| story.sever(link));
    for stop in 1..24 {
        let paths = Paths { links: vec![LinkId(2 * running_truck + stop % 2)], channels: Vec::new() };
        story.at(u64::from(stop) * 1800, Action::Restore(paths.clone()));
        story.at(u64::from(stop) * 1800 + 120, Action::Cut { paths, from: None });
    }
    story.send(2 * HOUR_S + 600, [ANN, BOB], 20);
    shown_s(&story.play(12 * HOUR_S, &[]), ANN)
}

/// One of the districts is the valley's heir, and keeps the text although its own truck has stopped.
#[test]
#[should_panic(expected = "it never met the other district's truck")]
fn known_issue_a_text_crosses_the_radio_to_meet_a_truck() {
    for district in [0, 1] {
        assert!(text_for_the_valley(district, district) < 4 * HOUR_S, "its own district's truck left it");
    }
    for district in [0, 1] {
        let shown_s = text_for_the_valley(district, 1 - district);
        assert!(shown_s < 12 * HOUR_S, "it never met the other district's truck");
    }
}

/// Forty residents of one gateway write enough to fill the satellite link from n1 to n2 for a quarter of an hour.
fn handshake_bytes_behind_backlog(home: u16) -> u64 {
    let slow = "carrier = 'satellite', rate_bps = 2400, delay_ms = 300";
    let mut story = Story::new([home, 2], &[(0, 1, WIFI), (1, 2, slow)], &[]);
    story.crowd = [home, 2].repeat(40);
    for pair in 0..40 {
        for second in 0..6 {
            story.send(60 + second, [3, 4].map(|first| ResidentId(first + 2 * pair)), 1000);
        }
    }
    story.play(2 * HOUR_S, &["unshown=0", "unsettled=0"]).summary.sealed_bytes["handshake"]
}

/// A gateway knows only of its own queues, so one that is a hop from the backlog tells its apps that the way is fast.
#[test]
#[should_panic(expected = "needless handshakes")]
fn known_issue_apps_send_no_more_handshakes_for_a_backlog_that_is_a_hop_away() {
    let [near_bytes, far_bytes] = [1, 0].map(handshake_bytes_behind_backlog);
    assert!(far_bytes <= 2 * near_bytes, "needless handshakes: {far_bytes} bytes against {near_bytes}");
}

/// Her node may send about 17 frames in ten minutes, on a channel that loses them in runs. Its tries for one call leave only what
/// it keeps for acknowledgements and alerts. The dice decide how long her emergency then waits, so several throws are played.
#[test]
#[should_panic(expected = "after a way opened")]
fn known_issue_an_emergency_soon_leaves_a_modem_whose_duty_is_a_few_frames() {
    for dice in 1..=4 {
        let mut script = load_open("69102");
        script.settings.seed = dice;
        script.play().unwrap_or_else(|failure| panic!("{failure}"));
    }
}
