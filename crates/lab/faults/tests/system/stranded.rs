//! Trials that once lost a message, stranded it or its receipt for a day, or gave a wrong answer. They are saved whole
//! in `tests/stranded`, as a seed draws another trial whenever the generator changes.

use std::fs;
use std::path::{Path, PathBuf};

use harbor_faults::{Failure, Pass, Script, side_by_side};

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stranded")
}

#[test]
fn the_trials_that_once_stranded_mail_pass() {
    let trials: Vec<_> = fs::read_dir(folder()).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(trials.len() >= 40);
    let failure_of = |trial: &PathBuf| {
        let script = Script::load(trial).unwrap();
        script.play().err().map(|failure| format!("{}: {failure}", script.settings.seed))
    };
    let threads = std::thread::available_parallelism().unwrap();
    let failures: Vec<_> = side_by_side(trials.iter(), threads, failure_of).into_iter().flatten().collect();
    assert_eq!(failures, [""; 0]);
}

/// It needs about three hours of an RNode's duty, and took 18 when it began again at each overrun.
#[test]
fn a_text_that_needs_many_allowances_is_sent_once() {
    let pass = Script::load(&folder().join("12000382")).unwrap().play().unwrap();
    assert!(pass.settled.as_secs() < 6 * 3600, "{pass:?}");
}

pub fn play_open(trial: &str) {
    pass_of(trial);
}

pub fn load_open(trial: &str) -> Script {
    Script::load(&folder().with_file_name("late").join(trial)).expect("a saved trial")
}

pub fn pass_of(trial: &str) -> Pass {
    load_open(trial).play().unwrap_or_else(|failure| panic!("{failure}"))
}

#[test]
#[should_panic(expected = "only late")]
fn known_issue_a_trial_with_many_restores_settles_in_half_a_day() {
    let play = |dice| {
        let mut script = load_open("21051351");
        script.settings.seed = dice;
        match script.play() {
            Ok(Pass { settled, .. }) | Err(Failure::Late { settled, .. }) => settled,
            Err(worse) => panic!("{worse}"),
        }
    };
    // It takes 21 to 26 hours, as the dice fall.
    let plays = [1, 2, 3, 4, 5, 6].map(|dice| std::thread::spawn(move || play(dice)));
    let times = plays.map(|play| play.join().expect("no dice lose a message"));
    assert!(times.iter().all(|it| it.as_secs() < 12 * 3600), "only late: all settled after {times:?}");
}

#[test]
fn a_long_text_crosses_a_lossy_channel_of_short_frames() {
    play_open("55100241");
}

#[test]
fn questions_after_an_untaken_call_leave_a_scarce_channel_to_bulk() {
    play_open("99002339");
}

#[test]
fn calls_that_nobody_takes_hold_no_receipt_up_until_it_expires() {
    play_open("56000977");
}

#[test]
fn a_bundle_keeps_a_custodian_after_its_senders_home_is_rolled_back() {
    play_open("57002587");
}

fn untaken_calls_settle(throw: u64) -> std::time::Duration {
    let mut script = load_open("51007570");
    script.settings.seed += throw;
    match script.play() {
        Ok(Pass { settled, .. }) | Err(Failure::Late { settled, .. }) => settled,
        Err(worse) => panic!("{worse}"),
    }
}

/// Any change to the air throws other dice, so it is played with several.
#[test]
fn calls_that_nobody_takes_hold_no_text_up_for_sixteen_hours() {
    let settled = side_by_side(0..24, std::thread::available_parallelism().unwrap(), untaken_calls_settle);
    assert!(settled.iter().all(|it| it.as_secs() < 16 * 3600), "they hold it up for {settled:?}");
}

#[test]
fn a_forger_brings_no_brief_line_after_both_apps_are_restored() {
    play_open("54009887");
}

/// The caller's device and her second gateway are both a year fast, and her first is destroyed.
#[test]
fn a_call_goes_again_although_two_clocks_leap_a_year() {
    play_open("61000522");
}

#[test]
fn an_alert_sounds_although_a_device_and_its_gateway_are_days_fast() {
    play_open("74000457");
}

/// The saved trial of this number, with other dice. The file is a tenth of the store that it must pass.
#[test]
fn a_file_passes_a_small_store_that_a_visitors_copies_fill() {
    play_open("54005077");
}

#[test]
fn a_bundle_keeps_a_custodian_when_a_disk_fills_after_two_were_corrupted() {
    play_open("92000390");
}

#[test]
fn a_file_that_its_sender_left_behind_does_not_wait_for_a_full_heir() {
    play_open("92000610");
}

/// All of its clocks are true. The sender's app is restored to before its first text.
#[test]
fn texts_keep_their_order_when_their_sender_is_restored() {
    play_open("93400179");
}

/// The same cause in eight messages. A file from before the restore is still on the air.
#[test]
fn a_restored_apps_first_text_after_a_restart_follows_its_last() {
    play_open("96002081");
}

/// The sender's clock is 90 s fast, and the nodes count none of a blackout of ten minutes.
#[test]
fn a_gap_is_overdue_on_time_behind_a_text_from_a_doubted_clock() {
    play_open("99001680");
}

#[test]
fn replaced_check_ins_hide_no_restore_of_their_sender() {
    ["99002783", "99002077", "99003084"].into_iter().for_each(play_open);
}

/// The restart loses half a second, and the next gateway's disk hangs.
#[test]
fn a_brief_restart_makes_no_text_overdue_early() {
    play_open("96001773");
}

/// Its number fits a gap of the life before the restore.
#[test]
fn a_restored_apps_text_by_radio_stays_below_its_confirmed_parent() {
    play_open("97004356");
}

#[test]
fn a_gateway_goes_back_to_an_old_disk_while_its_mirrors_is_full() {
    play_open("99001483");
}

#[test]
fn an_emergency_finds_an_evacuee_whose_county_had_only_the_node_that_died() {
    play_open("101100607");
}

#[test]
fn overlapping_runs_of_replaced_check_ins_are_no_sign_of_a_restore() {
    ["103000534", "103001116"].into_iter().for_each(play_open);
}

#[test]
fn no_mail_of_trial_303034_waits_beside_its_links() {
    Script::load(&folder().with_file_name("late").join("303034")).unwrap().check_waits().unwrap();
}

/// Its spare for the other part of its county was handed back to the part that sent it, and not across a window.
#[test]
fn mail_passes_a_split_county_whose_parts_only_a_window_joins() {
    play_open("301114");
}

#[test]
fn mail_for_a_visitor_finds_her_shelter_from_another_part_of_a_split_county() {
    ["301186", "301254"].into_iter().for_each(play_open);
}

#[test]
fn mail_enters_the_other_part_of_a_split_county_far_from_its_target() {
    play_open("301137");
}

#[test]
fn mail_follows_a_resident_to_the_other_part_of_her_county_after_many_faults() {
    play_open("301582");
}

#[test]
fn no_mail_waits_beside_its_links_for_a_relay_that_is_over_its_quota() {
    play_open("700261");
}

#[test]
fn a_label_may_be_taken_back_by_a_clock_that_is_put_back() {
    play_open("710502");
}

#[test]
fn mail_leaves_the_part_of_a_county_where_its_reader_was_last_seen() {
    play_open("301405");
}

#[test]
fn mail_follows_an_app_abroad_whose_forgotten_life_had_a_faster_clock() {
    play_open("811056");
}

#[test]
fn a_post_that_one_life_stopped_and_another_sent_is_no_ancestor_of_the_first_lifes_texts() {
    play_open("811435");
}

#[test]
fn no_text_expires_behind_a_mirrors_copies_of_what_has_been_delivered() {
    play_open("700789");
}
