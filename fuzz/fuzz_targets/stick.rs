//! A file from a USB stick, as it is and under the right tag. It gives the node bundles with any route.

#![no_main]

use std::sync::LazyLock;

use harbor_file::Request;
use harbor_fuzz::{Rig, pair_key};
use harbor_stack::Input;

static KEY: LazyLock<[u8; 32]> = LazyLock::new(|| pair_key("harbor file 1"));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let version = b'1' + input.len() as u8 % 2;
    let mut tagged = [b"HARBORB", &[version][..], b"\0\0\0\x01", input].concat();
    tagged.extend(blake3::keyed_hash(&KEY, &tagged).as_bytes());
    let mut rig = Rig::empty();
    for file in [input.to_vec(), tagged] {
        rig.give(Input::File(Request::Here(harbor_file::Input::Import(file.into()))));
        rig.node.poll_file_answer();
    }
    rig.finish();
});
