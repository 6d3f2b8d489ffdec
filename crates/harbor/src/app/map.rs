//! `harbor app map`: the road map beneath a desk's plot.

use std::fs::File;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::Context;
use harbor_desktop::api::{Command, Degrees, Plot};
use harbor_desktop::{Folder, Session};
use harbor_region::Position;

use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    /// A PMTiles file of vector tiles
    #[arg(required_unless_present = "remove")]
    file: Option<PathBuf>,
    /// Go back to a plot with no roads
    #[arg(long, conflicts_with = "file")]
    remove: bool,
}

pub fn run(session: &mut Session, folder: &Folder, args: Args) -> anyhow::Result<()> {
    let kept = folder.road_map();
    let Some(file) = args.file else {
        return match std::fs::remove_file(&kept) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        };
    };
    let gateways =
        session.call::<Plot>(&Command::Plot)?.gateways.into_iter().filter_map(|(_, it)| it.degrees);
    let places =
        Vec::from_iter(gateways.map(|Degrees { latitude, longitude }| Position { latitude, longitude }));
    harbor_road_map::check(&file, &places)?;
    // The map that is there stays until the whole of this one is on the disk.
    let copy = || {
        let mut new = tempfile::NamedTempFile::new_in(kept.parent().unwrap_or(&kept))?;
        std::io::copy(&mut File::open(&file)?, new.as_file_mut())?;
        new.as_file().sync_all()?;
        anyhow::Ok(new.persist(&kept)?)
    };
    copy().with_context(|| format!("cannot copy the map to {}", kept.display()))?;
    say!("The plot has this map once its page is loaded again.")?;
    Ok(())
}
