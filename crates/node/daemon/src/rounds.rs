//! Looks over the node and its machine every few seconds, for what no event announces.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use harbor_health::Trouble;
use harbor_modem::ReceiverFault;
use harbor_stack::{Input, LINK_VERSION, Machine, Status};
use harbor_status::{Problem, Stuck};

use crate::Remote;
use crate::battery::Watcher;
use crate::event::Event;
use crate::problems::{Concern, Problems};
use crate::updates::Updates;

const ROUND_EVERY: Duration = Duration::from_secs(5);

pub(crate) async fn make(remote: Remote, problems: Problems, data: PathBuf, updates: Updates) -> Option<()> {
    let (mut found, mut told) = (BTreeMap::new(), None);
    let rollout = problems.concern("plan", "rollout");
    let mut notes = updates.notes();
    let mut watcher = Watcher::new(&problems);
    loop {
        let report = remote.report().await.ok()?;
        if let Some(bytes) = report.node.drops.get("store_damaged_bytes").filter(|_| told.is_none()) {
            tracing::warn!(
                bytes,
                "skipped damage in the store; a power cut leaves a little, and a dying card more"
            );
        }
        let stuck = report.stuck_emergency.as_ref();
        let unsent = stuck.map(|Stuck { target, reason, .. }| {
            (("emergency", format!("for {target}")), format!("it can't leave, because {reason}"))
        });
        let hung = report.node.store.hung.then(|| {
            let cause = "the disk does not answer, so only emergencies pass, unsaved";
            (("store", data.display().to_string()), cause.into())
        });
        let full = report.node.store.refuses_texts.then(|| {
            let cause = "it is too full to save texts; raise its `storage_mib`, or wait for its mail to leave or expire";
            (("room", "store".into()), cause.into())
        });
        let troubles = strangers(&report.node).chain(shared_keys(&report.node));
        list(troubles.chain(unsent).chain(hung).chain(full), &problems, &mut found);
        match report.node.plan_problems.join("; ") {
            causes if causes.is_empty() => rollout.clear(),
            causes => rollout.raise(causes),
        }

        let troubles =
            problems.list().iter().fold(0, |bits, problem| bits | trouble(problem).map_or(0, Trouble::bit));
        let (data, (plan, node)) = (data.clone(), updates.seat());
        let is_handing_over = report.node.is_handing_over;
        let read =
            move || (disk_percent(&data).unwrap_or(0), watcher.read(&plan, node, is_handing_over), watcher);
        let (disk_percent, (battery, reserve), back) = tokio::task::spawn_blocking(read).await.ok()?;
        watcher = back;
        let machine = Machine {
            replies: report.waiting_replies,
            notes: *notes.borrow_and_update(),
            troubles,
            disk_percent,
            battery,
            reserve,
            hindrance: stuck.map_or(0, |it| it.hindrance as u8),
        };
        // The node makes a new report whenever it is told of the machine, so a cut link or a waiting emergency
        // is told at once too.
        let state =
            (machine, Vec::from_iter(report.node.links.iter().map(|link| link.up)), report.node.waiting[0]);
        if told.replace(state.clone()) != Some(state) {
            remote.0.send(Event::Input(Input::Machine(machine))).await.ok()?;
        }
        // Nodes take turns at a release by their reports.
        tokio::select! {
            () = tokio::time::sleep(ROUND_EVERY) => {}
            Ok(()) = notes.changed() => {}
        }
    }
}

/// A problem's part and name.
type Subject = (&'static str, String);

/// Raises each of these problems, and clears those that were known and are no longer found.
fn list(
    found: impl Iterator<Item = (Subject, String)>,
    problems: &Problems,
    known: &mut BTreeMap<Subject, Concern>,
) {
    let found = BTreeMap::from_iter(found);
    known.extract_if(.., |subject, _| !found.contains_key(subject)).for_each(|(_, concern)| concern.clear());
    for (subject, cause) in found {
        known.entry(subject).or_insert_with_key(|(part, name)| problems.concern(part, name)).raise(cause);
    }
}

fn shared_keys(status: &Status) -> impl Iterator<Item = (Subject, String)> {
    let cause =
        "two machines with this node's key take its link from each other; stop one, or revoke the key";
    let by_link = status.links.iter().filter(|link| link.rival_peers);
    let on_air = "another machine sends with this node's key; stop one, or revoke the key";
    let by_radio = status.radio.has_rival.then(|| (("key", "on the air".into()), on_air.into()));
    by_link.map(|link| (("key", link.peer.clone()), cause.into())).chain(by_radio)
}

/// Neighbours of another release, with which this node can exchange nothing.
fn strangers(status: &Status) -> impl Iterator<Item = (Subject, String)> {
    let by_link = status.links.iter().filter_map(|link| {
        Some((
            &link.peer,
            format!("its links have wire version {}, and ours {LINK_VERSION}", link.peer_version?),
        ))
    });
    let by_radio = status.radio.other_versions.iter();
    let by_radio =
        by_radio.map(|(name, version)| (name, format!("its radio has another wire version, {version}")));
    let problem = |(name, words): (&String, String)| {
        (("neighbour", name.clone()), format!("{words}; give both nodes the same release"))
    };
    by_radio.chain(by_link).map(problem)
}

fn trouble(problem: &Problem) -> Option<Trouble> {
    Some(match &*problem.part {
        // A report has fields of their own for these.
        "emergency" | "battery" | "release" => return None,
        "store" | "store_files" => Trouble::Store,
        "modem" if problem.cause == ReceiverFault::Deaf.to_string() => Trouble::Silence,
        "modem" | "duty" | "allowance" => Trouble::Modem,
        "link" | "name" => Trouble::Link,
        "listener" => Trouble::Listener,
        "plan" => Trouble::Plan,
        "neighbour" => Trouble::OtherVersion,
        "key" => Trouble::SharedKey,
        _ => Trouble::Other,
    })
}

/// As `df` counts it: blocks that only root may use are left out.
fn disk_percent(folder: &Path) -> Option<u8> {
    let disk = rustix::fs::statvfs(folder).ok()?;
    let used = disk.f_blocks.saturating_sub(disk.f_bfree);
    (100 * used).checked_div(used + disk.f_bavail).map(|percent| percent as u8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_of_another_release_is_named_for_as_long_as_it_is_one() {
        let (problems, mut known, mut status) = (Problems::default(), BTreeMap::new(), Status::default());
        let link =
            harbor_stack::LinkStatus { peer: "hill".into(), peer_version: Some(1), ..Default::default() };
        (status.links, status.radio.other_versions) = (vec![link], [("farm".into(), 2)].into());
        list(strangers(&status), &problems, &mut known);
        let said = Vec::from_iter(problems.list().into_iter().map(|it| format!("{}: {}", it.name, it.cause)));
        assert!(
            said[0].starts_with("farm: its radio")
                && said[1].starts_with("hill: its links have wire version 1")
        );
        list(strangers(&Status::default()), &problems, &mut known);
        assert_eq!(problems.list(), []);
    }

    #[test]
    fn a_modem_that_hears_nobody_is_not_called_broken() {
        let of = |fault: ReceiverFault| {
            trouble(&Problem {
                part: "modem".into(),
                name: "bay".into(),
                cause: fault.to_string(),
                for_s: 0.0,
            })
        };
        assert_eq!(
            [ReceiverFault::Deaf, ReceiverFault::NeverClear].map(of),
            [Trouble::Silence, Trouble::Modem].map(Some)
        );
    }
}
