//! Trials that still fail. They are saved in `tests/late`, and each has a line in `docs/known-issues.md`.

use crate::stranded::play_open;

#[test]
fn a_gateway_goes_back_to_an_old_disk_while_its_mirrors_is_full() {
    play_open("99001483");
}

#[test]
fn an_emergency_finds_an_evacuee_whose_county_had_only_the_node_that_died() {
    play_open("101100607");
}

#[test]
#[should_panic(expected = "only late")]
fn known_issue_a_text_arrives_within_a_calm_day() {
    play_open("99001985");
}
