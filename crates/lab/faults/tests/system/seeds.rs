//! The fault simulator's quick set.

use std::num::NonZeroUsize;

use harbor_faults::{Script, Trial, play_seeds};
use harbor_region::ModemKind;

/// Each of these once failed for a reason of its own, on the ideal modem. journal/fault-simulator.md says which.
const ONCE_FAILED: &[u64] = &[
    1, 7, 12, 29, 86, 114, 157, 192, 201, 342, 348, 353, 370, 380, 468, 492, 543, 569, 576, 726, 764, 1002,
    1215, 1261, 1365, 1421, 1629, 2214, 2610, 2614, 2916, 3292, 3494, 4144, 4217, 4434, 4864, 4947, 4986,
    5460, 6061, 6848, 7189, 7291, 7838, 8075, 8175, 8649, 9412, 18363, 18895, 22079, 52249, 54259, 59926,
    84305, 101_010, 221_209, 1_019_921, 1_038_300, 1_102_190, 1_113_079, 2_062_220,
];

#[test]
fn the_first_seeds_pass() {
    let threads = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let verdicts = play_seeds(1..61, &[], threads, |_, _| {});
    let failures: Vec<_> = verdicts.iter().filter(|(_, verdict)| verdict.is_err()).collect();
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn the_seeds_that_once_failed_pass() {
    for &seed in ONCE_FAILED {
        let trial = Trial::draw_on(seed, ModemKind::Ideal);
        trial.play().unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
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
    let ideal = ONCE_UNTRACED.iter().map(|&seed| (seed, Trial::draw_on(seed, ModemKind::Ideal)));
    for (seed, trial) in ideal.chain([7_306_474, 7_328_808, 7_334_035].map(|seed| (seed, Trial::draw(seed))))
    {
        trial.play().unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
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
