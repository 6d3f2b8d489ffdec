//! However `harbor run` ends, its nodes end with it.

use std::fs;
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::hamlet::{HARBOR, Hamlet};

/// The live processes that were given a file in this hamlet's `nodes` folder.
fn nodes(hamlet: &Hamlet) -> Vec<Pid> {
    let folder = hamlet.out("out/nodes").display().to_string();
    let is_ours = |entry: &fs::DirEntry| {
        fs::read_to_string(entry.path().join("cmdline")).is_ok_and(|line| line.contains(&folder))
    };
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten().filter(is_ours);
    processes.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)).collect()
}

fn wait_until(holds: impl Fn() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < Duration::from_secs(60));
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// One of the nodes is frozen, and so can notice nothing by itself.
fn end_with(signal: Signal) -> anyhow::Result<(Hamlet, ExitStatus)> {
    let hamlet =
        Hamlet::new("{\"t\": 100, \"do\": \"cut\", \"carrier\": \"fiber\"}\n{\"t\": 101, \"do\": \"end\"}")?;
    let mut command = Command::new(HARBOR);
    let mut runner = command
        .arg("run")
        .arg(hamlet.path())
        .arg("--out")
        .arg(hamlet.out("out"))
        .stdout(Stdio::null())
        .spawn()?;
    let has_started = |node| {
        fs::read_to_string(hamlet.out("out/nodes").join(node).join("log"))
            .is_ok_and(|log| log.contains("started"))
    };
    wait_until(|| ["0000-east", "0001-west", "0002-farm"].into_iter().all(has_started));
    assert_eq!(nodes(&hamlet).len(), 3);

    kill_process(nodes(&hamlet)[0], Signal::STOP)?;
    kill_process(Pid::from_child(&runner), signal)?;
    let status = runner.wait()?;
    wait_until(|| nodes(&hamlet).is_empty());
    Ok((hamlet, status))
}

#[test]
fn ctrl_c_stops_every_node_and_leaves_a_summary() -> anyhow::Result<()> {
    let (hamlet, status) = end_with(Signal::INT)?;
    assert_eq!(status.code(), Some(130));
    assert_eq!(harbor_scenario::Summary::load(&hamlet.out("out"))?.nodes.len(), 3);
    Ok(())
}

#[test]
fn a_run_whose_output_nobody_reads_plays_to_its_end() -> anyhow::Result<()> {
    let send =
        r#"{"t": 0, "do": "send", "id": 1, "from": "ana", "to": "ben", "class": "normal", "text": "hi"}"#;
    let hamlet = Hamlet::new(&format!("{send}\n{{\"t\": 2, \"do\": \"end\"}}"))?;
    let (_, closed) = std::io::pipe()?;
    let mut command = Command::new(HARBOR);
    command.arg("run").arg(hamlet.path()).arg("--map").arg("--out").arg(hamlet.out("out"));
    assert!(command.stdout(closed.try_clone()?).stderr(closed).status()?.success());
    assert!(nodes(&hamlet).is_empty());
    harbor_scenario::Summary::load(&hamlet.out("out"))?;
    Ok(())
}

#[test]
fn no_node_outlives_a_killed_runner() -> anyhow::Result<()> {
    end_with(Signal::KILL).map(drop)
}
