//! Releases from their signing to a slot, by way of other shelves.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use harbor_release::exchange::{self, Party};
use harbor_release::{Release, ReleaseKey, Shelf, Slots, Switch, Word};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

const GOSSIP: [u8; 32] = [9; 32];

fn key() -> ReleaseKey {
    ReleaseKey::new([1; 32])
}

/// It packs to about `bytes`.
fn program(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    [b"#!/bin/sh\n# harbor-program 1.2.3 wire 07.07;\n", &noise[..]].concat()
}

fn shelf_with(folder: &Path, key: &ReleaseKey, number: u16) -> Result<Arc<Shelf>> {
    fs::write(
        folder.join(format!("{number}.release")),
        Release::make(key, number, 5, &[("it".into(), program(1 << 20))], &[])?,
    )?;
    Ok(Arc::new(Shelf::own(folder, key.public())))
}

/// Until both hold the same, or an end gives up. The line breaks once it has carried so many bytes from the first.
async fn meet(giver: &Arc<Shelf>, taker: &Arc<Shelf>, gossip: [u8; 32], most_bytes: u64) -> Result<u64> {
    let ((near, middle), (beyond, far)) = (duplex(1 << 16), duplex(1 << 16));
    let ((from_near, mut to_near), (mut from_far, mut to_far)) =
        (tokio::io::split(middle), tokio::io::split(beyond));
    let out = async move {
        let carried = tokio::io::copy(&mut from_near.take(most_bytes), &mut to_far).await;
        to_far.shutdown().await.and(carried)
    };
    let back = async move {
        let _ = tokio::io::copy(&mut from_far, &mut to_near).await;
        to_near.shutdown().await
    };
    let is_level = |held: &harbor_release::Held, theirs: &exchange::Standing| {
        theirs.release >= held.number() && theirs.switch >= held.switch_number()
    };
    let (given, _, carried, _) = tokio::join!(
        exchange::run(near, &gossip, giver, Party::default, is_level),
        exchange::run(far, &GOSSIP, taker, Party::default, |_, _| false),
        out,
        back
    );
    given.map(|_| carried.unwrap_or(0))
}

#[test]
fn any_damage_or_another_key_refuses_a_release() -> Result<()> {
    let (folder, whole) =
        (tempfile::tempdir()?, Release::make(&key(), 3, 5, &[("it".into(), program(300))], &[])?);
    let load = |bytes: &[u8], key: ReleaseKey| {
        fs::write(folder.path().join("it"), bytes)?;
        Release::load(&folder.path().join("it"), &key.public())
    };
    assert_eq!(load(&whole, key())?.mark().version.to_string(), "1.2.3");
    assert!(load(&whole, ReleaseKey::new([2; 32])).is_err() && load(&program(300), key()).is_err());
    for place in 0..whole.len() {
        let mut damaged = whole.clone();
        damaged[place] ^= 1;
        assert!(load(&damaged, key()).is_err() && load(&whole[..place], key()).is_err(), "{place}");
    }
    Ok(())
}

#[test]
fn the_first_formats_still_open() -> Result<()> {
    let (samples, folder) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples"), tempfile::tempdir()?);
    let (shelf, refusals) = Shelf::of_stick(&samples, key().public(), false);
    let (Some((release, file)), Some((word, _))) = (shelf.held().release, shelf.held().word) else {
        panic!("{refusals:?}")
    };
    assert!(word.covers(&release));
    let slots = Slots { folder: folder.path().into() };
    slots.unpack(&release, &file)?;
    assert_eq!(fs::read(slots.program(&slots.slot(7)?)?)?, program(0));
    assert_eq!(Slots { folder: samples }.state().running, Some(slots.slot(7)?));
    Ok(())
}

#[tokio::test]
async fn a_release_goes_on_from_where_its_line_broke_and_mends_a_damaged_copy() -> Result<()> {
    let folders = [tempfile::tempdir()?, tempfile::tempdir()?];
    let (giver, taker) =
        (shelf_with(folders[0].path(), &key(), 2)?, shelf_with(folders[1].path(), &key(), 1)?);
    assert!(meet(&giver, &taker, GOSSIP, 600_000).await.is_err());
    assert_eq!((taker.held().number(), taker.held().coming), (1, 2));
    assert!(meet(&giver, &taker, GOSSIP, u64::MAX).await? < 600_000);
    let copy = folders[1].path().join("2.release");
    assert_eq!(fs::read_dir(folders[1].path())?.count(), 1);
    let mut bytes = fs::read(&copy)?;
    bytes[900_000] ^= 1;
    fs::write(&copy, bytes)?;
    taker.look_for_damage();
    assert!(meet(&giver, &taker, GOSSIP, u64::MAX).await? < 300_000);
    assert_eq!(fs::read(copy)?, fs::read(folders[0].path().join("2.release"))?);
    Ok(())
}

#[tokio::test]
async fn a_shelf_takes_nothing_older_nor_from_another_key_or_region() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let taker = shelf_with(folder.path(), &key(), 5)?;
    for (secret, number, gossip, complaint) in
        [(1, 4, 9, None), (2, 6, 9, Some("not signed with this region's")), (1, 6, 8, Some("another region"))]
    {
        let folder = tempfile::tempdir()?;
        let (key, path) = (ReleaseKey::new([secret; 32]), folder.path());
        let giver = Arc::new(Shelf::of(key.public(), shelf_with(path, &key, number)?.held().release, None));
        let said = meet(&giver, &taker, [gossip; 32], u64::MAX).await.err().map(|it| format!("{it:#}"));
        assert!(
            said.is_some() == complaint.is_some()
                && said.iter().zip(complaint).all(|(said, it)| said.contains(it)),
            "{said:?}"
        );
        assert_eq!((taker.held().number(), taker.held().coming), (5, 0));
    }
    Ok(())
}

#[tokio::test]
async fn a_word_keeps_its_moment_whatever_the_clock_says_and_outlasts_a_restart() -> Result<()> {
    let folders = [tempfile::tempdir()?, tempfile::tempdir()?];
    let [giver, taker] = folders.each_ref().map(|it| Arc::new(Shelf::own(it.path(), key().public())));
    let word = Word::sign(&key(), Switch { number: 2, wire: "08".into(), at_s: 0, lead_s: 900 });
    assert!(
        giver.take_word(&Word::sign(&ReleaseKey::new([2; 32]), word.switch.clone()).signed, None).is_err()
    );
    giver.take_word(&word.signed, Some(Duration::from_secs(800)))?;
    meet(&giver, &taker, GOSSIP, u64::MAX).await?;
    assert!(taker.held().word.is_some_and(|it| it.1 > Instant::now() + Duration::from_secs(600)));
    assert_eq!(Shelf::own(folders[1].path(), key().public()).held().word.map(|it| it.0), Some(word));
    Ok(())
}
