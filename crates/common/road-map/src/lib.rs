//! A county's road map, as a PMTiles file of vector tiles. The page reads its tiles, and draws them with `web/roads.js`.

mod sketch;

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, ensure};
use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use harbor_region::Position;
use pmtiles::{Compression, Header, TileType};
use tower_http::services::ServeFile;

pub use sketch::sketch;

/// Beside the page, and in an app's folder.
pub const FILE_NAME: &str = "map.pmtiles";
const HEADER_BYTES: usize = 127;

/// Serves the file, for as long as there is one at this path, and the script that draws it.
pub fn routes<S: Clone + Send + Sync + 'static>(path: &Path) -> Router<S> {
    let script = ([(CONTENT_TYPE, harbor_page::media_type(harbor_page::ROADS))], harbor_page::roads());
    Router::new()
        .route_service(&format!("/{FILE_NAME}"), ServeFile::new(path))
        .route(&format!("/{}", harbor_page::ROADS), get(script))
}

/// Says why a page could not draw this file beneath `places`, which are a region's gateways. They have none if its plan
/// has no place on Earth.
pub fn check(path: &Path, places: &[Position]) -> anyhow::Result<()> {
    let judge = || {
        let (file, mut start) = (File::open(path)?, Vec::new());
        (&file).take(HEADER_BYTES as u64).read_to_end(&mut start)?;
        ensure!(
            !start.starts_with(b"SQLite"),
            "it is an MBTiles file; `pmtiles convert` makes a PMTiles file of one"
        );
        let is_pmtiles = start.len() == HEADER_BYTES && start.starts_with(b"PMTiles\x03");
        ensure!(is_pmtiles, "it is not a PMTiles file of version 3");
        let header = Header::try_from_bytes(start.into())?;
        ensure!(
            header.tile_type == TileType::Mvt,
            "its tiles are pictures, and only vector tiles (MVT) can be drawn"
        );
        let is_readable = |it| matches!(it, Compression::None | Compression::Gzip);
        ensure!(
            is_readable(header.tile_compression) && is_readable(header.internal_compression()),
            "browsers can't unpack its tiles; make it with gzip"
        );
        let parts = [
            (header.root_offset(), header.root_length(), header.internal_compression()),
            (header.leaf_offset(), header.leaf_length(), header.internal_compression()),
            (header.data_offset(), header.data_length(), header.tile_compression),
        ];
        for (start, bytes, packing) in parts.into_iter().filter(|it| it.1 > 0) {
            // A download may make the whole file first. Gzip ends with a length, and no other part with so many zeros.
            let mut tail = vec![0; bytes.min(if packing == Compression::Gzip { 8 } else { 256 }) as usize];
            let at = start.saturating_add(bytes) - tail.len() as u64;
            let is_read = file.read_exact_at(&mut tail, at).is_ok();
            ensure!(
                is_read && tail.iter().any(|&byte| byte != 0),
                "it is cut short, as by a download that did not finish"
            );
        }
        ensure!(
            !places.is_empty(),
            "the region's plan gives no latitudes and longitudes, so it has no place on a map"
        );
        let Header {
            min_latitude: south, max_latitude: north, min_longitude: west, max_longitude: east, ..
        } = header;
        let is_inside =
            |it: &Position| (south..=north).contains(&it.latitude) && (west..=east).contains(&it.longitude);
        ensure!(
            places.iter().any(is_inside),
            "it covers latitudes {south:.2} to {north:.2} and longitudes {west:.2} to {east:.2}, where the region has no gateway"
        );
        Ok(())
    };
    judge().with_context(|| format!("cannot use {} as a map", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_could_not_be_drawn_is_refused_with_its_cause() -> anyhow::Result<()> {
        let (here, folder) = (Position { latitude: 44.3, longitude: -68.2 }, tempfile::tempdir()?);
        let (good, path) =
            (sketch(here, &[("quay", [0.0, 0.0]), ("hill", [2.0, 1.0])])?, folder.path().join("map"));
        let verdict = |bytes: &[u8], places: &[Position]| {
            std::fs::write(&path, bytes).expect("it is written");
            check(&path, places).map_or_else(|error| format!("{error:#}"), |()| "fine".into())
        };
        let with = |at: usize, byte| [&good[..at], &[byte], &good[at + 1..]].concat();
        assert_eq!(verdict(&good, &[here]), "fine");
        for (bytes, places, cause) in [
            (&good[..100], &[here][..], "not a PMTiles file"),
            (b"SQLite format 3", &[here], "MBTiles"),
            (&good[..good.len() - 1], &[here], "cut short"),
            (&[&good[..good.len() - 99], &[0; 99]].concat(), &[here], "cut short"),
            (&with(99, 2), &[here], "pictures"),
            (&with(98, 4), &[here], "gzip"),
            (&good, &[], "no place on a map"),
            (&good, &[Position { latitude: 35.6, longitude: -82.5 }], "has no gateway"),
        ] {
            assert!(verdict(bytes, places).contains(cause), "{}", verdict(bytes, places));
        }
        Ok(())
    }
}
