//! The frames of the protocol that spreads releases, from a neighbour who has the gossip key and a later release.

#![no_main]

use std::sync::{Arc, LazyLock};

use harbor_fuzz::pieces;
use harbor_release::exchange::{self, GREETING, Party};
use harbor_release::{Release, ReleaseKey, Shelf};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

const GOSSIP: [u8; 32] = [7; 32];
const HEAD: u8 = 3;
const CHUNK: u8 = 5;

static KEY: LazyLock<ReleaseKey> = LazyLock::new(|| ReleaseKey::new([1; 32]));
/// The node's own, and the neighbour's.
static RELEASES: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    let program = [("it".into(), b"#!/bin/sh\n# harbor-program 1.2.3 wire 07.07;\n".to_vec())];
    [1, 2].map(|number| Release::make(&KEY, number, 5, &program, &[]).expect("a release"))
});

/// Nothing could guess a signed head or its chunk, so the input may ask for them.
fn body(form: u8, rest: &[u8]) -> Vec<u8> {
    // A mark, a length, that many bytes and a signature.
    let head = || 12 + u32::from_be_bytes(*RELEASES[1][8..].first_chunk().expect("a length")) as usize + 64;
    let message = |kind: u8, bytes: &[u8]| postcard::to_allocvec(&(kind, bytes)).expect("a vector has room");
    match form % 8 {
        0 => message(HEAD, &RELEASES[1][..head()]),
        1 => message(CHUNK, &RELEASES[1][head()..]),
        _ => rest.to_vec(),
    }
}

async fn speak(mut line: DuplexStream, input: &[u8]) -> std::io::Result<u64> {
    let (ours, mut theirs) = ([&GREETING[..], &[0; 16]].concat(), [0; 24]);
    line.write_all(&ours).await?;
    line.read_exact(&mut theirs).await?;
    let key = blake3::derive_key("harbor releases 1", &[&GOSSIP[..], &ours, &theirs].concat());
    for (count, (&form, rest)) in (1u64..).zip(pieces(input).filter_map(<[u8]>::split_first)) {
        let body = body(form, rest);
        let tag = blake3::keyed_hash(&key, &[&count.to_be_bytes()[..], &body].concat());
        let frame = [&(body.len() as u32).to_be_bytes()[..], &body, tag.as_bytes()].concat();
        line.write_all(if form == u8::MAX { rest } else { &frame }).await?;
    }
    line.shutdown().await?;
    tokio::io::copy(&mut line, &mut tokio::io::sink()).await
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let folder = tempfile::tempdir().expect("a folder");
    std::fs::write(folder.path().join("1.release"), &RELEASES[0]).expect("room");
    let (shelf, (near, far)) =
        (Arc::new(Shelf::own(folder.path(), KEY.public())), tokio::io::duplex(1 << 24));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let node = exchange::run(near, &GOSSIP, &shelf, Party::default, |_, _| false);
    let _ = runtime.expect("a runtime").block_on(async { tokio::join!(node, speak(far, input)) });
    assert!([1, 2].contains(&shelf.held().number()));
});
