//! One identity on two devices that are both in use.

use std::time::Duration;

use harbor_engine::api::{Command, Pace};

use crate::county::{County, HILL, QUAY};
use crate::street::{ANA, street};

fn is_displaced(street: &mut County, who: usize) -> bool {
    street.engine(who).status().network.pace == Pace::Displaced
}

/// Ana's spare is restored on the hill, and she then takes her identity back at home. The hill sends the spare away. It
/// dials again after the dialler's pause, and then counts as the later device.
#[test]
#[should_panic(expected = "the spare has taken the identity again")]
fn known_issue_one_press_takes_an_identity_back_from_a_spare_at_another_gateway() {
    let mut street = street();
    let (backup, spare) = (street.back_up(ANA), street.settle("Spare", QUAY));
    street.restore(spare, backup);
    street.go(spare, HILL);
    street.run_s(5);
    assert!(is_displaced(&mut street, ANA) && !is_displaced(&mut street, spare));

    street.order(ANA, Command::UseHere);
    street.connect(ANA, QUAY);
    let is_sent_away = (0..5000).any(|_| {
        street.run(Duration::from_millis(1));
        street.engine(spare).status().gateway.is_none()
    });
    assert!(is_sent_away);
    street.leave(spare);
    street.run(Duration::from_millis(250));
    street.go(spare, HILL);
    street.run_s(60);
    assert!(!is_displaced(&mut street, ANA), "the spare has taken the identity again");
    assert!(is_displaced(&mut street, spare));
}
