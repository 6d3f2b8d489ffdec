//! `harbor sim`, as a user runs it.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

fn harbor(folder: &Path, threads: &str, args: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
    command.current_dir(folder).env("RAYON_NUM_THREADS", threads).args(args).output().expect("harbor starts")
}

#[test]
fn the_record_is_the_same_on_any_number_of_threads() {
    let folder = tempfile::tempdir().unwrap();
    assert!(harbor(folder.path(), "1", &["scenario", "village", "village"]).status.success());
    let [one, many] = ["1", "7"].map(|threads| {
        let played = harbor(folder.path(), threads, &["sim", "village", "--out", threads]);
        assert!(played.status.success(), "{played:?}");
        ["history.jsonl", "summary.json"]
            .map(|name| std::fs::read(folder.path().join(threads).join(name)).unwrap())
    });
    assert!(one == many);
    assert!(harbor(folder.path(), "1", &["check", "village", "7", "--max", "unshown=0"]).status.success());

    let refused = harbor(folder.path(), "1", &["sim", "village", "--out", "x", "--trace-channel", "none"]);
    assert!(!refused.status.success());
    assert!(String::from_utf8_lossy(&refused.stderr).contains("no channel named \"none\""));
}

#[test]
fn a_record_of_another_scenario_is_refused_and_a_short_one_is_unfinished() {
    let folder = tempfile::tempdir().unwrap();
    let said = |args: &str| {
        let output = harbor(folder.path(), "1", &Vec::from_iter(args.split(' ')));
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    assert!(said("scenario village ours").0 && said("scenario village theirs --seed 2").0);
    assert!(said("sim ours --out out --until-s 20").0);
    for command in ["check", "report"] {
        let (succeeded, words) = said(&format!("{command} theirs out"));
        assert!(!succeeded && words.contains("another scenario"), "{words}");
        let (succeeded, words) = said(&format!("{command} ours out"));
        assert!(words.contains("UNFINISHED") && !words.contains("BROKEN"), "{words}");
        assert_eq!(succeeded, command == "report");
    }
}

#[test]
fn a_modem_profile_says_when_it_replaces_a_planned_tuning() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("sites.csv"), "name,lat,lon,residents\na,40,-80,5\nb,40.02,-80,5\n")
        .unwrap();
    let warns = |args: &str| {
        let output = harbor(folder.path(), "1", &Vec::from_iter(args.split(' ')));
        assert!(output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("replaces the channels' own tunings")
    };
    let setup = [
        "region import sites.csv r.toml --band us915",
        "plan r.toml --drill drill",
        "scenario village village",
    ];
    assert!(!setup.into_iter().any(warns));
    assert!(warns("sim drill --out out --until-s 1 --modem sx1262"));
    assert!(
        !warns("sim drill --out out --until-s 1")
            && !warns("sim village --out out --until-s 1 --modem sx1262")
    );
}

#[test]
fn a_run_that_gets_one_interruption_twice_leaves_its_summary() {
    let folder = tempfile::tempdir().unwrap();
    assert!(harbor(folder.path(), "1", &["scenario", "village", "village"]).status.success());
    let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
    command.current_dir(folder.path()).args(["sim", "village", "--out", "out"]).env("RAYON_NUM_THREADS", "1");
    let mut run = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    while !folder.path().join("out/history.jsonl").exists() && run.try_wait().unwrap().is_none() {
        std::thread::sleep(Duration::from_millis(1));
    }
    kill_process(Pid::from_child(&run), Signal::TERM).unwrap();
    let mut said = BufReader::new(run.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("Stopping")));
    kill_process(Pid::from_child(&run), Signal::TERM).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(130));
    harbor_scenario::Summary::load(&folder.path().join("out")).unwrap();
}
