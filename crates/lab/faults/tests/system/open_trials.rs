//! Trials that still fail. They are saved in `tests/late`, and each has a line in the README.

use crate::stranded::play_open;

#[test]
#[should_panic(expected = "only late")]
fn known_issue_a_text_arrives_within_a_calm_day() {
    play_open("99001985");
}
