//! Trials that still fail. They are saved in `tests/late`, and each has a line in the README.

use crate::stranded::play_open;

#[test]
#[should_panic(expected = "only late")]
fn known_issue_a_text_arrives_within_a_calm_day() {
    play_open("99001985");
}

#[test]
#[should_panic(expected = "only late")]
fn known_issue_trial_214004122_settles_within_a_day() {
    play_open("214004122");
}

#[test]
#[should_panic(expected = "only late")]
fn known_issue_trial_215000460_settles_within_a_day() {
    play_open("215000460");
}
