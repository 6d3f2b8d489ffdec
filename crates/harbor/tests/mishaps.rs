//! A node with anything left that works starts, uses it, says what is wrong, and takes up what returns.

mod ports;

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use harbor_bench::{NodeProcess, Resident, Rig};
use harbor_bundle::Class;
use harbor_client::{Event, Identity};
use harbor_daemon::Report;
use harbor_daemon::config::Listen;
use harbor_region::NodeId;
use ports::free_port;

const HARBOR: &str = env!("CARGO_BIN_EXE_harbor");
const PATIENCE: Duration = Duration::from_secs(60);
const QUAY: NodeId = NodeId(0);

fn rig_of(program: &Path) -> Result<Rig> {
    Rig::new(program, &std::env::temp_dir(), &["quay"], &[])
}

fn beside_config(rig: &Rig, name: &str) -> PathBuf {
    rig.config_path(QUAY).with_file_name(name)
}

fn resident(number: u8) -> Identity {
    Identity::new([number; 32], QUAY)
}

/// Asks again while the node restarts.
async fn until(node: &NodeProcess, holds: impl Fn(&Report) -> bool) -> Result<Report> {
    let ends = Instant::now() + PATIENCE;
    loop {
        match node.report() {
            Ok(report) if holds(&report) => return Ok(report),
            last if Instant::now() > ends => bail!("it never came to that: {last:?}"),
            _ => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}

fn ails(report: &Report, part: &str) -> bool {
    report.problems.iter().any(|problem| problem.part == part)
}

/// On ports that stay the same when the node starts itself again.
fn start(rig: &Rig) -> Result<NodeProcess> {
    let listen = Listen { links: free_port()?, apps: free_port()?, status: free_port()? };
    rig.start(QUAY, |config| config.listen = listen)
}

async fn leave(node: &NodeProcess, from: u8, text: &[u8]) -> Result<()> {
    let mut sender = Resident::attach(resident(from), node).await?;
    sender.send(resident(9).card(), Class::Normal, text).await
}

async fn leave_a_text(node: &NodeProcess, from: u8) -> Result<()> {
    leave(node, from, b"All well").await
}

async fn collect_the_text(node: &NodeProcess) -> Result<()> {
    ensure!(Resident::attach(resident(9), node).await?.read().await? == b"All well");
    Ok(())
}

/// The emergency is shown, and its sender is never told that it is saved.
async fn pass_an_emergency_unsaved(node: &NodeProcess) -> Result<()> {
    let mut sender = Resident::attach(resident(2), node).await?;
    let mut desk = Resident::attach(resident(3), node).await?;
    sender.write(desk.card(), Class::Emergency, b"The roof is off")?;
    let ends = Instant::now() + Duration::from_secs(2);
    while let Some(event) = sender.next_event(ends).await? {
        ensure!(!matches!(event, Event::Accepted { .. }), "it was called saved");
    }
    ensure!(desk.read().await? == b"The roof is off");
    Ok(())
}

fn sticks_work(rig: &Rig) -> Result<()> {
    let stick = tempfile::tempdir()?;
    let output = Command::new(HARBOR).arg("import").args([&rig.config_path(QUAY), stick.path()]).output()?;
    let said = String::from_utf8(output.stderr)?;
    ensure!(!said.contains("cannot reach"), "{said}");
    Ok(())
}

fn segments(data: &Path) -> Result<Vec<PathBuf>> {
    let files = fs::read_dir(data)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    Ok(files.into_iter().filter(|file| file.extension().is_some_and(|ending| ending == "log")).collect())
}

#[tokio::test]
async fn a_port_that_is_taken_is_named_and_used_once_it_is_free() -> Result<()> {
    let (rig, squatter) = (rig_of(HARBOR.as_ref())?, TcpListener::bind(free_port()?)?);
    let taken = squatter.local_addr()?;
    let node = rig.start(QUAY, |config| config.listen.apps = taken)?;
    let said = until(&node, |report| ails(report, "listener")).await?.to_string();
    ensure!(said.contains(&format!("cannot listen on {taken}")), "{said}");
    drop(squatter);
    until(&node, |report| report.problems.is_empty()).await?;
    leave_a_text(&node, 1).await
}

#[tokio::test]
async fn a_folder_that_is_away_at_the_start_is_taken_up_with_its_mail() -> Result<()> {
    let rig = rig_of(HARBOR.as_ref())?;
    leave_a_text(&start(&rig)?, 1).await?;
    let (data, card) = (beside_config(&rig, "0"), beside_config(&rig, "card"));
    fs::rename(&data, beside_config(&rig, "unplugged"))?;
    std::os::unix::fs::symlink(&card, &data)?;

    let node = start(&rig)?;
    until(&node, |report| ails(report, "store") && report.node.store.failing).await?;
    pass_an_emergency_unsaved(&node).await?;
    sticks_work(&rig)?;

    fs::rename(beside_config(&rig, "unplugged"), card)?;
    until(&node, |report| report.problems.is_empty()).await?;
    collect_the_text(&node).await
}

#[tokio::test]
async fn nothing_is_called_saved_in_files_that_someone_has_deleted() -> Result<()> {
    let whole: fn(&Path) -> Result<()> = |data| Ok(fs::remove_dir_all(data)?);
    let only_the_log: fn(&Path) -> Result<()> =
        |data| Ok(segments(data)?.iter().try_for_each(fs::remove_file)?);
    for delete in [whole, only_the_log] {
        let rig = rig_of(HARBOR.as_ref())?;
        let node = start(&rig)?;
        leave_a_text(&node, 1).await?;
        delete(&beside_config(&rig, "0"))?;
        // The node starts again instead of saving it, unless it has noticed by itself and done so already.
        if leave(&node, 2, b"Later").await.is_err() {
            until(&node, |report| report.problems.is_empty()).await?;
            leave(&node, 3, b"Later").await?;
        }
        drop(node);
        let node = start(&rig)?;
        let mut reader = Resident::attach(resident(9), &node).await?;
        while reader.read().await? != b"Later" {}
    }
    Ok(())
}

#[tokio::test]
async fn files_that_can_be_rebuilt_are() -> Result<()> {
    let rig = rig_of(HARBOR.as_ref())?;
    leave_a_text(&start(&rig)?, 1).await?;
    let data = beside_config(&rig, "0");
    let serial = fs::read(data.join("plan-serial"))?;
    for (name, bytes) in
        [("plan-serial", &b"\xff\0"[..]), ("plan-serial", b"77\n"), ("spare/region.plan", b"?")]
    {
        fs::write(data.join(name), bytes)?;
        ensure!(start(&rig)?.report()?.problems.is_empty(), "{name}");
        ensure!(fs::read(data.join("plan-serial"))? == serial);
    }

    fs::remove_file(data.join("files.sock"))?;
    fs::create_dir(data.join("files.sock"))?;
    fs::write(data.join(format!("{:032x}.log", 1_u128 << 96)), "not the store's")?;
    fs::write(beside_config(&rig, "region.plan"), "cut sho")?;
    let node = rig.start(QUAY, |_| {})?;
    until(&node, |report| ails(report, "plan") && ails(report, "store_files")).await?;
    sticks_work(&rig)?;
    collect_the_text(&node).await?;
    leave_a_text(&node, 2).await
}

#[tokio::test]
async fn a_later_versions_store_is_left_alone() -> Result<()> {
    let rig = rig_of(HARBOR.as_ref())?;
    let data = beside_config(&rig, "0");
    let file = data.join(format!("{:032x}.log", 99_u128 << 96 | 1 << 64));
    fs::create_dir(&data)?;
    fs::write(&file, "from the future")?;
    let node = start(&rig)?;
    ensure!(node.report()?.to_string().contains("format version 99"));
    pass_an_emergency_unsaved(&node).await?;
    ensure!(segments(&data)? == [file]);
    Ok(())
}

#[tokio::test]
async fn a_folder_too_deep_for_a_socket_still_takes_sticks() -> Result<()> {
    let rig = rig_of(HARBOR.as_ref())?;
    let node = rig.start(QUAY, |config| config.data = "deep".repeat(40).into())?;
    ensure!(node.report()?.problems.is_empty());
    sticks_work(&rig)
}

/// Each node runs in a mount table of its own, in which `spoil` has been done to its folder `$D`.
async fn on_a_card_that_fails(spoil: &str, cure: &str) -> Result<()> {
    if !Command::new("unshare").args(["-rm", "true"]).status().is_ok_and(|status| status.success()) {
        eprintln!("skipped: this system allows no mount namespaces");
        return Ok(());
    }
    let scripts = tempfile::tempdir()?;
    let (program, pid) = (scripts.path().join("harbor"), scripts.path().join("pid"));
    let rig = rig_of(&program)?;
    let data = beside_config(&rig, "0");
    fs::create_dir(&data)?;
    let script = format!(
        "#!/bin/sh\necho $$ > {pid:?}\nD={data:?} exec unshare -rm sh -c '{spoil}; exec \"$@\"' - {HARBOR:?} \"$@\"\n"
    );
    // Written by another process, as one that this one forks meanwhile would keep the file busy.
    Command::new("sh").args(["-c", "printf %s \"$1\" > \"$2\"", "-", &script]).arg(&program).status()?;
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755))?;

    let node = rig.start(QUAY, |_| {})?;
    until(&node, |report| ails(report, "store") && report.node.store.failing).await?;
    pass_an_emergency_unsaved(&node).await?;
    sticks_work(&rig)?;

    let pid = fs::read_to_string(pid)?;
    let enter = ["-t", pid.trim(), "-U", "-m", "--preserve-credentials", "sh", "-c", cure];
    ensure!(Command::new("nsenter").args(enter).env("D", &data).status().context("nsenter")?.success());
    until(&node, |report| report.problems.is_empty() && !report.node.store.failing).await?;
    leave_a_text(&node, 1).await
}

#[tokio::test]
async fn a_read_only_card_passes_emergencies_and_is_used_once_it_takes_writes() -> Result<()> {
    on_a_card_that_fails("mount --bind $D $D; mount -o remount,bind,ro $D", "mount -o remount,bind,rw $D")
        .await
}

#[tokio::test]
async fn a_full_card_passes_emergencies_and_is_used_once_it_has_room() -> Result<()> {
    let fill = "mount -t tmpfs -o size=1m card $D; cat /dev/zero > $D/photos 2> /dev/null";
    on_a_card_that_fails(fill, "rm $D/photos").await
}
