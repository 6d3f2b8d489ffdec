//! A command whose output nobody reads, as after `| head`, still does its work and gives its own status.

use std::fs;
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use harbor_region::{KeyFile, OperatorKey, Plan, Region};
use rustix::process::{Pid, Signal, kill_process};

fn unread(folder: &Path, line: &str) -> std::io::Result<Child> {
    let (_, closed) = std::io::pipe()?;
    let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
    command.current_dir(folder).args(line.split(' ')).stdout(closed.try_clone()?).stderr(closed).spawn()
}

#[test]
fn a_closed_pipe_changes_no_exit_status() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    for (line, status) in [
        ("--help", 0),
        ("scenario village village", 0),
        ("region validate village/region.toml", 0),
        ("region validate village/region.toml --print", 0),
        ("sim village --out out", 0),
        ("check village out", 0),
        ("check village out --max sent=0", 1),
        ("report village out", 0),
        ("faults --count 1", 0),
        ("faults --save trial", 0),
        ("sim nowhere --out out", 1),
        ("app --folder phone card", 3),
    ] {
        assert_eq!(unread(folder.path(), line)?.wait()?.code(), Some(status), "harbor {line}");
    }
    Ok(())
}

#[test]
fn a_node_outlives_the_reader_of_its_log() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let region =
        Region::parse("name = 'hamlet'\nnode = [{ name = 'quay', kind = 'gateway', storage_mib = 64 }]")?;
    let ((plan, mut keys), operator) = (Plan::with_seeded_keys(region, 1), OperatorKey::new([7; 32]));
    let key = KeyFile { node: "quay".into(), keys: keys.remove(0), operator: operator.id() };
    let listen = "{ links = '127.0.0.1:0', apps = '127.0.0.1:0', status = '127.0.0.1:0' }";
    let config = format!("region = 'plan'\nkey = 'key'\ndata = 'data'\nlisten = {listen}");
    fs::write(folder.path().join("key"), key.to_toml())?;
    fs::write(folder.path().join("plan"), operator.sign(&plan))?;
    fs::write(folder.path().join("node.toml"), config)?;

    let mut node = unread(folder.path(), "node node.toml")?;
    while !folder.path().join("data").exists() && node.try_wait()?.is_none() {
        std::thread::sleep(Duration::from_millis(20));
    }
    assert_eq!(node.try_wait()?, None);
    kill_process(Pid::from_child(&node), Signal::TERM)?;
    assert!(node.wait()?.success());
    Ok(())
}
