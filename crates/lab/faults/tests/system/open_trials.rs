//! Trials that still fail. They are saved in `tests/late`, and each has a line in the README.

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

/// Its sender's app is put back, and then its own clock and its restarted gateway's are both set back by years.
#[test]
#[should_panic(expected = "nor reported expired in time")]
fn known_issue_an_expiry_is_on_time_though_a_restore_and_two_wrong_clocks_have_hidden_part_of_its_age() {
    play_open("700519");
}

/// A node doesn't read a disk that hangs, so it can't find that its mirror now has the only copy.
#[test]
#[should_panic(expected = "with a second disk in reach")]
fn known_issue_a_text_that_is_damaged_on_a_hung_disk_soon_has_two_copies_again() {
    play_open("700509");
}

/// A slow link serves texts before receipts, even a mirror's copies of texts that have been delivered.
#[test]
#[should_panic(expected = "while links led to its recipient")]
fn known_issue_no_mail_waits_beside_its_links_among_full_stores_and_large_files() {
    ["700786", "700898"].into_iter().for_each(play_open);
}
