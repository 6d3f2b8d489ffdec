//! Trials that still fail. They are saved in `tests/late`, and each has a line in the README.

use harbor_faults::{Harsh, Trial};

use crate::stranded::{pass_of, play_open};

#[test]
#[should_panic(expected = "only late")]
fn known_issue_a_text_arrives_within_a_calm_day() {
    play_open("99001985");
}

/// Its backlog has gone after four hours. The repairs of what the faults destroyed take 15 to 26, as the dice fall.
#[test]
#[should_panic(expected = "only late")]
fn known_issue_trial_214004122_settles_soon_after_its_backlog() {
    let settled = pass_of("214004122").settled;
    assert!(settled.as_secs() < 8 * 3600, "only late: all settled after {settled:?}");
}

/// Its reader has come to the other part of her own county. The cause is not traced.
#[test]
#[should_panic(expected = "was never shown")]
fn known_issue_mail_follows_a_resident_to_the_other_part_of_her_county_after_many_faults() {
    play_open("301582");
}

/// None of them is traced.
#[test]
#[should_panic(expected = "while links led to its recipient")]
fn known_issue_no_mail_waits_beside_its_links_among_full_stores_and_large_files() {
    let kinds =
        "clocks restores callers disks pockets crowds check-ins groups waits full-stores large-files quotas";
    let kinds = Vec::from_iter(kinds.split(' ').map(|word| word.parse::<Harsh>().unwrap()));
    for seed in [700_786, 700_898, 701_013, 700_261] {
        Trial::draw(seed).with(&kinds).script().play().unwrap_or_else(|failure| panic!("{failure}"));
    }
}
