//! Each benchmark runs, at a small size, and passes its own checks. No speed is asserted.

use std::process::Command;

/// The exit status, and all that it printed.
fn bench(arguments: &str) -> (bool, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
    command.arg("bench").args(arguments.split(' ')).arg("--dir").arg(std::env::temp_dir());
    let output = command.output().expect("harbor starts");
    (output.status.success(), String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into())
}

/// The number with which the last line starts.
fn figure(arguments: &str, unit: &str) -> f64 {
    let (is_success, said) = bench(arguments);
    let figure = said.lines().last().and_then(|line| line.strip_suffix(unit)?.parse().ok());
    figure.filter(|_| is_success).unwrap_or_else(|| panic!("{said}"))
}

#[test]
fn the_relay_benchmark_ends_with_its_rate() {
    assert!(figure("relay --bundles 5000", " bundles/s") > 0.0);
}

#[test]
fn a_killed_gateway_hands_over_all_that_it_held() {
    figure("hold --bundles 5000", " s from SIGKILL to serving again");
}

#[test]
fn a_restarted_gateway_serves_its_whole_crowd_again() {
    figure(
        "shelter --apps 300 --texts 10",
        " s until every app had heard that its texts are on two machines",
    );
}

#[test]
fn no_message_is_accepted_before_the_slow_disk_has_synced_it() {
    // Both messages are due within a millisecond, so 2 in under a second would mean an early answer.
    assert!(figure("apps --apps 2 --rounds 1 --sync-ms 1000", " messages/s") <= 2.0);
}

#[test]
fn a_crowd_of_apps_gets_every_message_and_receipt() {
    assert!(figure("apps --apps 50 --rounds 4", " messages/s") > 0.0);
    assert!(figure("apps --apps 50 --rounds 4 --channels", " messages/s") > 0.0);
}

#[test]
fn an_idle_node_writes_nothing() {
    let (is_success, said) = bench("idle --seconds 2");
    assert!(is_success && said.contains("It wrote 0 B, and changed 0 files"), "{said}");
}

#[test]
fn a_payload_that_no_bundle_can_hold_is_refused() {
    let (is_success, said) = bench("hold --payload-bytes 4");
    assert!(!is_success && said.contains("a payload has 8 to"), "{said}");
}
