//! The fault simulator's quick set.

use std::num::NonZeroUsize;

use harbor_faults::{Script, Trial, play_seeds, side_by_side};
use harbor_region::ModemKind;

/// Each of these once failed for a reason of its own, on the ideal modem. journal/fault-simulator.md says which.
const ONCE_FAILED: &[u64] = &[
    1, 7, 12, 29, 86, 114, 157, 192, 201, 342, 348, 353, 370, 380, 468, 492, 543, 569, 576, 726, 764, 1002,
    1215, 1261, 1365, 1421, 1629, 2214, 2610, 2614, 2916, 3292, 3494, 4144, 4217, 4434, 4864, 4947, 4986,
    5460, 6061, 6848, 7189, 7291, 7838, 8075, 8175, 8649, 9412, 18363, 18895, 22079, 52249, 54259, 59926,
    84305, 101_010, 221_209, 1_019_921, 1_038_300, 1_102_190, 1_113_079, 2_062_220,
];

fn on_ideal(&seed: &u64) -> (u64, Trial) {
    (seed, Trial::draw_on(seed, ModemKind::Ideal))
}

fn all_pass(trials: Vec<(u64, Trial)>) {
    let failure_of = |(seed, trial): (u64, Trial)| Some(format!("seed {seed}: {}", trial.play().err()?));
    let threads = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let failures: Vec<_> =
        side_by_side(trials.into_iter(), threads, failure_of).into_iter().flatten().collect();
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn the_first_seeds_pass() {
    let threads = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let verdicts = play_seeds(1..61, &[], threads, |_, _| {});
    let failures: Vec<_> = verdicts.iter().filter(|(_, verdict)| verdict.is_err()).collect();
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn the_seeds_that_once_failed_pass() {
    all_pass(ONCE_FAILED.iter().map(on_ideal).collect());
}

#[test]
fn a_saved_trial_plays_the_same_history() {
    for trial in [2, 3, 4].map(Trial::draw) {
        let (folder, drawn) = (tempfile::tempdir().unwrap(), trial.script());
        drawn.save(folder.path()).unwrap();
        let [drawn, saved] = [drawn, Script::load(folder.path()).unwrap()]
            .map(|it| harbor_sim::play(&it.scenario, &it.settings.options(), &mut ()).unwrap().history);
        assert!(drawn == saved);
    }
}

/// These failed at some time, on the ideal modem, and were never traced.
const ONCE_UNTRACED: &[u64] = &[
    51, 929, 1774, 2513, 2825, 3387, 4960, 5243, 8022, 9444, 304_530, 1_036_346, 1_057_025, 1_062_880,
    1_085_811, 2_015_412, 2_047_030, 2_083_462,
];

#[test]
fn the_seeds_that_once_failed_untraced_pass() {
    let drawn = [7_306_474, 7_328_808, 7_334_035].map(|seed| (seed, Trial::draw(seed)));
    all_pass(ONCE_UNTRACED.iter().map(on_ideal).chain(drawn).collect());
}

#[test]
#[should_panic(expected = "only late")]
fn known_issue_a_megabyte_crosses_its_windows_within_a_day() {
    Trial::draw_on(2_049_995, ModemKind::Ideal).play().unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn the_first_seeds_pass_with_their_regions_dealt_out_among_counties() {
    let (seeds, borders) = (1..31, [harbor_faults::Harsh::Borders]);
    let counties = seeds.clone().map(|seed| Trial::draw(seed).with(&borders).script().scenario.counties);
    assert!(counties.filter(|names| names.iter().any(|name| *name != names[0])).count() > 25);
    let threads = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let verdicts = play_seeds(seeds, &borders, threads, |_, _| {});
    let failures: Vec<_> = verdicts.iter().filter(|(_, verdict)| verdict.is_err()).collect();
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn the_first_seeds_pass_with_split_counties_or_travellers_and_let_no_mail_wait() {
    use harbor_faults::Harsh::{Pockets, Splits, Travellers, Waits};
    let threads = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    for kinds in [&[Splits][..], &[Travellers], &[Pockets, Waits]] {
        let verdicts = play_seeds(1..5, kinds, threads, |_, _| {});
        let failures: Vec<_> = verdicts.iter().filter(|(_, verdict)| verdict.is_err()).collect();
        assert!(failures.is_empty(), "{kinds:?}: {failures:?}");
    }
}

#[test]
fn accounts_equal_their_recounts_under_pressure() {
    use harbor_faults::Harsh::{Accounts, FullStores, LargeFiles, Quotas};
    for seed in 1..=4 {
        let trial = Trial::draw(seed).with(&[Accounts, FullStores, LargeFiles, Quotas]);
        trial.play().unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

#[test]
fn the_first_seeds_pass_with_side_turns_fades_and_jammers() {
    let has_sides =
        |trial: &Trial| trial.script().scenario.region.channels.iter().any(|it| it.sides().is_some());
    let trials = (1..).map(|seed| (seed, Trial::draw(seed).with(&[harbor_faults::Harsh::Sides])));
    let trials = Vec::from_iter(trials.filter(|(_, trial)| has_sides(trial)).take(20));
    for (_, trial) in &trials {
        let (folder, drawn) = (tempfile::tempdir().unwrap(), trial.script());
        drawn.save(folder.path()).unwrap();
        let saved = Script::load(folder.path()).unwrap().scenario;
        assert_eq!(saved.region.channels, drawn.scenario.region.channels);
        assert!(saved.timeline().unwrap().all(|step| step.is_ok()));
    }
    all_pass(trials);
}

/// A release in the first, and an overdue answer in the second, came after their parts had had their turns.
#[test]
fn no_part_sleeps_through_what_a_later_one_has_left_it() {
    let kinds =
        ["clocks", "restores", "callers", "disks", "pockets", "crowds", "check-ins", "groups", "accounts"];
    let kinds = kinds.map(|kind| kind.parse().unwrap());
    all_pass([350_000_034, 350_000_404].map(|seed| (seed, Trial::draw(seed).with(&kinds))).into());
}

fn with_text_stalls(seed: u64) -> (u64, Trial) {
    (seed, Trial::draw(seed).with(&[harbor_faults::Harsh::TextStalls]))
}

/// A relay dies with fifteen texts, and word that another's backlog has ended never reaches their origin.
#[test]
fn stale_news_of_a_backlog_holds_no_repair_up_for_two_hours() {
    all_pass(vec![with_text_stalls(500_015)]);
}

/// A turn waits for half of the duty that texts may spend, and a text of 5 KB leaves a little less than that.
#[test]
#[should_panic(expected = "waited for two hours")]
fn known_issue_long_texts_use_all_the_duty_that_they_may() {
    // About every other throw of the dice is that late.
    for dice in 1..=16 {
        let mut script = with_text_stalls(500_161).1.script();
        script.settings.seed = dice;
        script.play().unwrap_or_else(|failure| panic!("{failure}"));
    }
}

/// Their reader has just come to the next node, but only her home is told, and that lies beyond a channel with no duty left.
#[test]
#[should_panic(expected = "waited for two hours")]
fn known_issue_a_text_for_a_visitor_next_door_does_not_wait_for_the_way_to_her_home() {
    all_pass(vec![with_text_stalls(500_127)]);
}
