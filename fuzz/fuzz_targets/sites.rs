//! A list of sites, as CSV and as GeoJSON.

#![no_main]

use harbor_region::{Band, ModemKind};
use harbor_setup::{ImportOptions, import};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let folder = tempfile::tempdir().expect("a folder");
    let path = folder.path().join(if input.starts_with(b"{") { "sites.geojson" } else { "sites.csv" });
    std::fs::write(&path, input).expect("room for a file");
    let (band, modem) = (Band::Eu868, ModemKind::Sx1262);
    _ = import(
        &path,
        &ImportOptions {
            band,
            modem,
            other: None,
            antenna: harbor_region::Antenna::USUAL,
            range_km: 6.0,
            wifi_km: 1.0,
            encoding: None,
        },
    );
});
