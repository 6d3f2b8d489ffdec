//! Trials that still fail. They are saved in `tests/late`, and each has a line in `docs/known-issues.md`.

use crate::stranded::play_open;

#[test]
#[should_panic(expected = "could have arrived, and was never shown")]
fn known_issue_a_message_that_could_arrive_is_shown() {
    play_open("103001097");
}

#[test]
#[should_panic(expected = "before its sender left or forgot it, and was never shown")]
fn known_issue_a_saved_message_is_shown_in_a_trial_with_borders() {
    play_open("103100184");
}

#[test]
#[should_panic(expected = "only late")]
fn known_issue_a_trial_with_borders_settles_within_a_day() {
    play_open("103100080");
}

#[test]
#[should_panic(expected = "only late")]
fn known_issue_a_text_arrives_within_a_calm_day() {
    play_open("99001985");
}

#[test]
#[should_panic(expected = "left pending for too long")]
fn known_issue_a_gap_before_a_replaced_check_in_is_settled_soon_after_its_expiry() {
    play_open("104001930");
}
