//! `harbor export` and `harbor import`, between two nodes that have no other way to each other.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use harbor_bench::NodeProcess;
use harbor_bundle::Class;
use harbor_region::NodeId;

use crate::{HARBOR, attach, card, photo, rig};

/// The exit code, and all that it printed.
fn harbor(verb: &str, config: &Path, stick: &Path, options: &[&str]) -> Result<(Option<i32>, String)> {
    let output = Command::new(HARBOR).arg(verb).args([config, stick]).args(options).output()?;
    Ok((output.status.code(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

#[tokio::test]
async fn a_stick_carries_a_message_there_and_its_receipt_back() -> Result<()> {
    let [here_id, there_id] = [0, 1].map(NodeId);
    let (rig, stick) = (rig(&["here", "there"], &[]), tempfile::tempdir()?);
    let (here, there) = (rig.start(here_id, |_| {})?, rig.start(there_id, |_| {})?);
    let ([at_here, at_there], stick) = ([here_id, there_id].map(|id| rig.config_path(id)), stick.path());
    let mut sender = attach(here_id, &here).await?;
    sender.send(card(there_id), Class::Emergency, b"We need insulin").await?;

    // An emergency to a stranger is followed by its sender's identity.
    let (code, said) = harbor("export", &at_here, stick, &["--to", "there"])?;
    ensure!(code == Some(0) && said.contains("Exported 2 bundles"), "{said}");
    ensure!(here.report()?.node.store.bundles == 2, "the exporter keeps its copy");
    for _ in 0..2 {
        let (code, said) = harbor("import", &at_there, stick, &[])?;
        ensure!(code == Some(0) && said.contains("Imported 2 bundles"), "{said}");
    }

    // What an import has reported is on disk.
    drop(there);
    let there = rig.start(there_id, |_| {})?;
    ensure!(there.report()?.node.store.bundles == 2);
    let mut recipient = attach(there_id, &there).await?;
    ensure!(recipient.read().await? == b"We need insulin");
    recipient.send(card(here_id), Class::Normal, b"On our way").await?;

    ensure!(harbor("export", &at_there, stick, &["--to", "here"])?.0 == Some(0));
    let (code, said) = harbor("import", &at_here, stick, &[])?;
    ensure!(code == Some(0) && said.contains("meant for node \"there\""), "{said}");
    sender.await_receipt().await
}

#[tokio::test]
async fn a_damaged_file_is_named_and_the_rest_are_imported() -> Result<()> {
    let [here_id, there_id] = [0, 1].map(NodeId);
    let (rig, stick) = (rig(&["here", "there"], &[]), tempfile::tempdir()?);
    let (here, there) = (rig.start(here_id, |_| {})?, rig.start(there_id, |_| {})?);
    let ([at_here, at_there], stick) = ([here_id, there_id].map(|id| rig.config_path(id)), stick.path());
    attach(here_id, &here).await?.send(card(there_id), Class::Normal, b"All well").await?;
    for _ in 0..2 {
        ensure!(harbor("export", &at_here, stick, &["--to", "there"])?.0 == Some(0));
    }
    let first = stick.join("00000001.bundles");
    fs::write(&first, &fs::read(&first)?[..60])?;
    fs::write(stick.join("._00000002.bundles"), "left by another system")?;

    let (code, said) = harbor("import", &at_there, stick, &[])?;
    ensure!(code == Some(1) && said.contains("00000001.bundles\": it is damaged"), "{said}");
    ensure!(said.contains("Imported 1 bundles from 1 files") && !said.contains("._"), "{said}");

    let (code, said) = harbor("export", &at_here, stick, &["--to", "nowhere"])?;
    ensure!(code != Some(0) && said.contains("no other node named \"nowhere\""), "{said}");
    drop(there);
    let (code, said) = harbor("import", &at_there, stick, &[])?;
    ensure!(code != Some(0) && said.contains("is it running"), "{said}");
    Ok(())
}

#[tokio::test]
async fn a_stick_takes_the_mail_of_every_node_that_its_own_reaches() -> Result<()> {
    let [here_id, hall_id, pier_id, there_id] = [0, 1, 2, 3].map(NodeId);
    let rig = rig(&["here", "hall", "pier", "there"], &[["here", "hall"], ["hall", "pier"]]);
    let dialling = |id, link: &str, peer: &NodeProcess| {
        rig.start(id, |config| drop(config.dial.insert(link.into(), peer.listen.links.to_string())))
    };
    let (pier, there) = (rig.start(pier_id, |_| {})?, rig.start(there_id, |_| {})?);
    let hall = dialling(hall_id, "hall-pier", &pier)?;
    let (here, stick) = (dialling(here_id, "here-hall", &hall)?, tempfile::tempdir()?);
    here.await_reach(3).await?;
    // The photo's file crosses the links in several pieces.
    let mut sent = vec![photo(200_000), b"The hall is full".to_vec()];
    attach(pier_id, &pier).await?.send(card(there_id), Class::Bulk, &sent[0]).await?;
    attach(hall_id, &hall).await?.send(card(there_id), Class::Emergency, &sent[1]).await?;

    let (code, said) = harbor("export", &rig.config_path(here_id), stick.path(), &["--to", "there"])?;
    ensure!(code == Some(0) && !said.contains("Exported 0"), "{said}");
    // One node's photo is behind every other's emergencies.
    let sizes =
        (1..).map_while(|number| fs::metadata(stick.path().join(format!("{number:08}.bundles"))).ok());
    let are_large = Vec::from_iter(sizes.map(|file| file.len() > 100_000));
    ensure!(are_large.is_sorted() && !are_large[0], "{are_large:?}");
    let (code, said) = harbor("import", &rig.config_path(there_id), stick.path(), &[])?;
    ensure!(code == Some(0), "{said}");
    let mut recipient = attach(there_id, &there).await?;
    let mut shown = vec![recipient.read().await?, recipient.read().await?];
    shown.sort();
    sent.sort();
    ensure!(shown == sent);
    Ok(())
}
