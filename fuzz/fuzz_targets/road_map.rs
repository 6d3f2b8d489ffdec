//! The header of a road map's file.

#![no_main]

use harbor_region::Position;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let file = tempfile::NamedTempFile::new().expect("a file");
    std::fs::write(&file, [b"PMTiles\x03", input].concat()).expect("room for it");
    _ = harbor_road_map::check(file.path(), &[Position { latitude: 0.0, longitude: 0.0 }]);
});
