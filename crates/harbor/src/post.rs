//! `harbor post`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use harbor_post::{Office, Settings};
use tracing::{error, info, warn};

/// After a round has failed, as on a full disk.
const PAUSE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The office's own app folder, which `harbor app --folder FOLDER init` has made
    folder: PathBuf,
    /// Its settings: the mail account, the SMS gateway and the quotas
    settings: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut office = Office::open(&args.folder, Settings::load(&args.settings)?)?;
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .with_target(false)
        .with_max_level(tracing::Level::INFO)
        .init();
    let mut was_listed = None;
    loop {
        match office.is_listed() {
            is_listed if was_listed.replace(is_listed) == Some(is_listed) => {}
            true => info!("the office is open"),
            false => {
                warn!("the plan does not list this office yet; its operator runs `harbor region post-office`")
            }
        }
        if let Err(cause) = office.make_round() {
            error!("{cause:#}");
            std::thread::sleep(PAUSE);
        }
    }
}
