//! A release's head and a switch's word, as they come and as if the key had signed them, and the other texts of an update.

#![no_main]

use ed25519_dalek::{Signer, SigningKey};
use harbor_release::launcher::Line;
use harbor_release::{Mark, Release, Word};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let key = SigningKey::from_bytes(&[1; 32]);
    let signed = |start: &[u8]| {
        let statement = [start, bytes].concat();
        [&statement[..], &key.sign(&statement).to_bytes()].concat()
    };
    let head = [&b"HARBORU1"[..], &(bytes.len() as u32).to_be_bytes()].concat();
    for file in [bytes.to_vec(), signed(&head), signed(b"HARBORV1")] {
        let _ = Release::read(&file[..], key.verifying_key().as_bytes());
        let _ = Word::open(&file, key.verifying_key().as_bytes());
    }
    let _ = (Mark::find(bytes), Line::parse(&String::from_utf8_lossy(bytes)));
});
