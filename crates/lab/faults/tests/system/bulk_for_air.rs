//! A gateway that is past bulk's part of its store, on the only way to an isle.
//!
//! ```text
//! farm --wifi-- hall ))) isle
//! ```

use harbor_bundle::Class;
use harbor_region::NodeKind;
use harbor_scenario::{Action, ResidentId, What};

use crate::story::*;

const FARM: u16 = 0;
const HALL: u16 = 1;
const ISLE: u16 = 2;

/// Ann lives at the farm, and Bob is on the isle. Texts for absent people, which keep to their shares, fill the hall.
/// Ten of them take about two thirds of it.
fn with_a_filled_hall(bobs_home: u16, absent: u32) -> Story {
    let mut story = Story::new([FARM, bobs_home], &[(FARM, HALL, WIFI)], &[&[HALL, ISLE]]);
    story.region.nodes[usize::from(HALL)].storage_bytes = 2 << 20;
    story.go(1, BOB, ISLE);
    story.crowd = vec![HALL; absent as usize];
    for resident in (3..3 + absent).map(ResidentId) {
        story.at(1, Action::Move { resident, node: None });
        (0..34).for_each(|_| _ = story.send(10, [ANN, resident], 4000));
    }
    story
}

/// The first is no longer than a text, and the others are files.
#[test]
fn bulk_passes_to_the_radio_of_a_store_that_is_two_thirds_full() {
    for bobs_home in [ISLE, HALL] {
        let mut story = with_a_filled_hall(bobs_home, 10);
        for (at_s, bytes) in [(600, 1200), (2 * HOUR_S, 12_000), (2 * HOUR_S, 12_001)] {
            story.send_as(Class::Bulk, at_s, [ANN, BOB], bytes);
        }
        assert_eq!(shown(story, 6 * HOUR_S), 3, "with a home at {bobs_home}");
    }
}

#[test]
fn a_restart_does_not_count_bulk_for_the_radio_against_texts() {
    let accepted = [false, true].map(|restarts| {
        let mut story = with_a_filled_hall(ISLE, 11);
        story.crowd.push(HALL);
        story.send_as(Class::Bulk, 600, [ANN, BOB], 90_000);
        restarts.then(|| story.outage(HALL, [700, 705]));
        let text = story.send(800, [ResidentId(14), CAI], 100);
        let history = story.play(900, &[]).history;
        history.iter().any(|it| matches!(&it.what, What::Accepted { id, .. } if *id == text))
    });
    assert_eq!(accepted, [true; 2]);
}

fn shown(story: Story, end_s: u64) -> usize {
    let history = story.play(end_s, &[]).history;
    history.iter().filter(|event| matches!(event.what, What::Shown { .. })).count()
}

/// The second is a tenth of the store, and so must first wait for an hour.
#[test]
fn a_file_of_over_a_hundredth_of_such_a_store_passes_to_its_radio() {
    for (bytes, end_s) in [(22_000, HOUR_S), (200_000, 12 * HOUR_S)] {
        let mut story = with_a_filled_hall(ISLE, 10);
        story.send_as(Class::Bulk, 600, [ANN, BOB], bytes);
        assert_eq!(shown(story, end_s), 1, "of {bytes} B");
    }
}

#[test]
fn bulk_passes_to_the_radio_of_a_store_that_has_no_room_for_texts() {
    let mut story = with_a_filled_hall(ISLE, 13);
    story.send_as(Class::Bulk, 600, [ANN, BOB], 22_000);
    assert_eq!(shown(story, HOUR_S), 1);
}

/// Cai is away, and the isle has no room to keep her file.
#[test]
fn a_file_that_the_next_node_refuses_holds_up_no_other_residents() {
    let mut story = with_a_filled_hall(ISLE, 10);
    story.region.nodes[usize::from(ISLE)].storage_bytes = 32 << 10;
    story.at(1, Action::Move { resident: CAI, node: None });
    story.send_as(Class::Bulk, 600, [ANN, CAI], 19_000);
    story.send_as(Class::Bulk, 600, [ANN, BOB], 9000);
    assert_eq!(shown(story, 6 * HOUR_S), 1);
}

/// The farm has only the radio here. It takes the full hall for Bob's keeper while his home is down.
#[test]
fn mail_that_a_full_heir_refuses_goes_to_its_home_once_that_is_back() {
    let mut story = Story::new([FARM, ISLE], &[], &[&[FARM, HALL], &[FARM, ISLE]]);
    story.region.nodes[usize::from(HALL)].kind = NodeKind::Gateway;
    story.region.nodes[usize::from(HALL)].storage_bytes = 64 << 10;
    story.crowd = vec![HALL; 24];
    for pair in (3..27).step_by(2).map(|first| [first, first + 1].map(ResidentId)) {
        story.at(1, Action::Move { resident: pair[1], node: None });
        story.send(10, pair, 3500);
    }
    story.at(1, Action::Move { resident: BOB, node: None });
    story.outage(ISLE, [20, 2 * HOUR_S]);
    story.send_as(Class::Bulk, 600, [ANN, BOB], 3000);
    story.go(2 * HOUR_S + 10, BOB, ISLE);
    assert_eq!(shown(story, 6 * HOUR_S), 1);
}

/// The hall is Bob's home. The same text passes it if it is only a relay.
#[test]
fn a_text_passes_a_full_home_that_must_send_it_on_by_radio() {
    let [by_relay, by_home] = [ISLE, HALL].map(|bobs_home| {
        let mut story = with_a_filled_hall(bobs_home, 13);
        story.send(600, [ANN, BOB], 4000);
        shown(story, 6 * HOUR_S)
    });
    assert_eq!(by_relay, 1);
    assert_eq!(by_home, 1, "his home refuses it");
}

#[test]
fn a_large_file_passes_to_the_radio_of_a_store_that_has_no_room_for_texts() {
    let [control, crowded] = [10, 13].map(|absent| {
        let mut story = with_a_filled_hall(ISLE, absent);
        story.send_as(Class::Bulk, 600, [ANN, BOB], 300_000);
        shown(story, 48 * HOUR_S)
    });
    assert_eq!(control, 1, "the control");
    assert_eq!(crowded, 1, "it waits behind the full store");
}
