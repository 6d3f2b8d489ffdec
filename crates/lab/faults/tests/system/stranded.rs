//! Trials in which a message or its receipt was once stranded for a day. They are saved whole in
//! `tests/stranded`, as a seed draws another trial whenever the generator changes.

use std::path::Path;
use std::time::Duration;

use harbor_faults::{Target, replay};
use harbor_scenario::Scenario;
use harbor_sim::Options;

/// The seed, the sync time and the modems' jitter in milliseconds, and what was forged.
type Saved = (u64, u64, u64, Option<Target>);

const TRIALS: &[Saved] = &[
    (3_010_768, 1, 20, None),
    (3_023_893, 5, 3, None),
    (3_063_718, 60, 20, None),
    (3_073_283, 400, 0, None),
    (3_087_938, 60, 0, None),
    (3_092_002, 60, 20, Some(Target::Frames)),
];

/// Their modems can send under 1 B/s, and are busy for the whole day.
const SATURATED: &[Saved] = &[(3_030_740, 60, 3, None), (3_033_701, 1, 3, Some(Target::Frames))];

#[test]
fn the_trials_that_once_stranded_mail_pass() {
    all_pass(TRIALS);
}

#[test]
#[ignore = "known to fail"]
fn the_trials_on_saturated_channels_pass() {
    all_pass(SATURATED);
}

fn all_pass(trials: &[Saved]) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stranded");
    let failures = trials.iter().filter_map(|&(seed, sync_ms, jitter_ms, forged)| {
        let scenario = Scenario::load(&folder.join(seed.to_string())).expect("a saved trial");
        let (sync_time, modem_jitter) = (Duration::from_millis(sync_ms), Duration::from_millis(jitter_ms));
        let options = Options { seed, sync_time, modem_jitter, ..Options::default() };
        replay(&scenario, &options, forged).err().map(|failure| format!("{seed}: {failure}"))
    });
    assert_eq!(failures.collect::<Vec<_>>(), [""; 0]);
}
