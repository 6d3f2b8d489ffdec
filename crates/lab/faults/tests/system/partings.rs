//! One gateway is destroyed, and that parts the rest for good. Seeds never draw this, as they keep the survivors joined.

use harbor_region::NodeId;
use harbor_scenario::{Action, What};

use crate::story::{ANN, BOB, Story, WIFI};

const WRITTEN_S: u64 = 600;

/// Bob calls at a shelter and closes his app. Ann writes to him and leaves for good. He comes home after the loss.
fn reaches_bob(home: u16, [origin, shelter, lost]: [u16; 3], knows_shelter: bool, lost_after_s: u64) -> bool {
    let mut story = Story::new([origin, home], &[(0, 1, WIFI), (1, 2, WIFI), (2, 3, WIFI)], &[]);
    story.go(5, BOB, shelter);
    if knows_shelter {
        story.send(10, [BOB, ANN], 20);
    }
    story.at(30, Action::Move { resident: BOB, node: None });
    story.send(WRITTEN_S, [ANN, BOB], 20);
    story.at(WRITTEN_S + 2, Action::Move { resident: ANN, node: None });
    story.at(WRITTEN_S + lost_after_s, Action::Kill(vec![NodeId::numbered(lost)]));
    story.go(WRITTEN_S + lost_after_s + 10, BOB, home);
    let history = story.play(WRITTEN_S + lost_after_s + 300, &[]).history;
    history.iter().any(|event| matches!(&event.what, What::Shown { place, .. } if place.to == BOB))
}

#[test]
fn no_one_gateway_cuts_a_reader_at_home_off_from_a_saved_text() {
    let mut stranded = Vec::new();
    for (home, lost_after_s) in [(0, 3), (1, 400)] {
        let others = || (0..4).filter(move |&node| node != home);
        let cases = (0..4).flat_map(|origin| {
            others().flat_map(move |shelter| others().map(move |lost| [origin, shelter, lost]))
        });
        for (nodes, knows_shelter) in cases.flat_map(|nodes| [(nodes, false), (nodes, true)]) {
            if !reaches_bob(home, nodes, knows_shelter, lost_after_s) {
                stranded.push((home, nodes, knows_shelter));
            }
        }
    }
    assert_eq!(stranded, []);
}
