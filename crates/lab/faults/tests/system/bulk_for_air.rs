//! A gateway that is past bulk's part of its store, on the only way to an isle.
//!
//! ```text
//! farm --wifi-- hall ))) isle
//! ```

use harbor_bundle::Class;
use harbor_scenario::{Action, ResidentId, What};

use crate::story::*;

const FARM: u16 = 0;
const HALL: u16 = 1;
const ISLE: u16 = 2;

/// Ann lives at the farm, and Bob is on the isle. Texts for absent people, which keep to their shares, fill the hall
/// to about two thirds.
fn with_a_filled_hall(bobs_home: u16) -> Story {
    let mut story = Story::new([FARM, bobs_home], &[(FARM, HALL, WIFI)], &[&[HALL, ISLE]]);
    story.region.nodes[usize::from(HALL)].storage_bytes = 2 << 20;
    story.go(1, BOB, ISLE);
    story.crowd = vec![HALL; 10];
    for resident in (3..13).map(ResidentId) {
        story.at(1, Action::Move { resident, node: None });
        (0..34).for_each(|_| _ = story.send(10, [ANN, resident], 4000));
    }
    story
}

/// The first is no longer than a text, and the others are files.
#[test]
fn bulk_passes_to_the_radio_of_a_store_that_is_two_thirds_full() {
    for bobs_home in [ISLE, HALL] {
        let mut story = with_a_filled_hall(bobs_home);
        for (at_s, bytes) in [(600, 1200), (2 * HOUR_S, 12_000), (2 * HOUR_S, 12_001)] {
            story.send_as(Class::Bulk, at_s, [ANN, BOB], bytes);
        }
        let history = story.play(6 * HOUR_S, &[]).history;
        let shown = history.iter().filter(|event| matches!(event.what, What::Shown { .. }));
        assert_eq!(shown.count(), 3, "with a home at {bobs_home}");
    }
}

#[test]
#[should_panic(expected = "it waits")]
fn known_issue_a_file_of_over_a_hundredth_of_such_a_store_passes_to_its_radio() {
    let mut story = with_a_filled_hall(ISLE);
    story.send_as(Class::Bulk, 600, [ANN, BOB], 22_000);
    let history = story.play(6 * HOUR_S, &[]).history;
    assert!(!history.iter().any(|event| matches!(event.what, What::Refused { .. })));
    assert!(history.iter().any(|event| matches!(event.what, What::Shown { .. })), "it waits");
}
