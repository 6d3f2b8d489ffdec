//! The commands that make a region file out of something else, or something else out of one.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use harbor_region::{Antenna, Band, ModemKind, Position, Survey};
use harbor_setup::{Encoding, ImportOptions, audit, on_loopback, to_geojson};

use super::counts;
use crate::modem_args::one_of;
use crate::output::{self, say, warn};

const TUNED_MODEMS: [(&str, ModemKind); 3] =
    [("sx1262", ModemKind::Sx1262), ("meshcore", ModemKind::MeshCore), ("rnode", ModemKind::RNode)];
const IMPORT_HEADER: &str = "# Drafted by `harbor region import`. This file is now the one to edit.\n\
    # Storage, rates, losses, antennas, radio range and the modems' ports are assumed, so check them on site.\n";
const LOOPBACK_HEADER: &str =
    "# A copy to practise on, from `harbor region loopback`. Everything is on this machine.\n";

#[derive(clap::Args)]
pub struct ImportArgs {
    /// The list of sites: .csv, .xlsx, .xls, .ods or .geojson, with name, latitude and longitude
    sites: PathBuf,
    /// The region file to write, which must not exist [default: print it]
    region: Option<PathBuf>,
    /// Whose radio rules hold there
    #[arg(long, value_parser = one_of(&Band::WORDS))]
    band: Band,
    /// With --band other: the first channel's frequency
    #[arg(long, value_name = "HZ", required_if_eq("band", "other"), requires = "duty")]
    frequency_hz: Option<u32>,
    /// With --band other: the share of an hour for which one modem may transmit
    #[arg(long, value_name = "SHARE", required_if_eq("band", "other"), requires = "frequency_hz")]
    duty: Option<f64>,
    /// The kind of modem at each site
    #[arg(long, value_name = "KIND", default_value = "sx1262", value_parser = one_of(&TUNED_MODEMS))]
    modem: ModemKind,
    /// How far one radio hears another, at the band's default tuning
    #[arg(long, value_name = "KM", default_value_t = 6.0, value_parser = kilometres)]
    range_km: f64,
    /// The gain of each antenna that the list doesn't state. The channels' power is lawful with it
    #[arg(long, value_name = "DBI", default_value_t = Antenna::USUAL.gain_dbi, allow_hyphen_values = true)]
    antenna_dbi: f64,
    /// What its cable loses
    #[arg(long, value_name = "DB", default_value_t = Antenna::USUAL.cable_loss_db)]
    cable_loss_db: f64,
    /// If the list states no Wi-Fi links, join gateways that are this near; 0 joins none
    #[arg(long, value_name = "KM", default_value_t = 1.0, value_parser = kilometres)]
    wifi_km: f64,
    /// The encoding of a CSV file that is not Unicode, such as windows-1252 or windows-1250
    #[arg(long, value_name = "NAME", value_parser = encoding)]
    encoding: Option<&'static Encoding>,
}

#[derive(clap::Args)]
pub struct ExportArgs {
    /// The region file
    region: PathBuf,
    /// For a region in x_km and y_km: where on Earth its (0, 0) is
    #[arg(long, value_name = "LAT,LON", value_parser = Position::parse, allow_hyphen_values = true)]
    origin: Option<Position>,
}

#[derive(clap::Args)]
pub struct LoopbackArgs {
    /// The region file
    region: PathBuf,
    /// The copy to write, which must not exist
    copy: PathBuf,
    /// The first port to use. Each node takes three, and each modem one
    #[arg(long, default_value_t = 24000, value_parser = clap::value_parser!(u16).range(1024..))]
    port: u16,
}

pub fn kilometres(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|km| (0.0..=1000.0).contains(km))
        .ok_or("it must be a number from 0 to 1000, such as 2.5")
}

fn encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(name.as_bytes())
        .ok_or("it must be an encoding's name, such as windows-1252")
}

pub fn import(args: ImportArgs) -> anyhow::Result<()> {
    let ImportArgs { band, modem, range_km, wifi_km, encoding, .. } = args;
    let other = args.frequency_hz.zip(args.duty);
    ensure!(other.is_none() || band == Band::Other, "--frequency-hz and --duty are only for --band other");
    let antenna = Antenna { gain_dbi: args.antenna_dbi, cable_loss_db: args.cable_loss_db };
    let is_real =
        Antenna::GAINS_DBI.contains(&antenna.gain_dbi) && Antenna::LOSSES_DB.contains(&antenna.cable_loss_db);
    ensure!(is_real, "no real antenna has {antenna}");
    let imported = harbor_setup::import(
        &args.sites,
        &ImportOptions { band, modem, other, antenna, range_km, wifi_km, encoding },
    )?;
    imported.notes.iter().for_each(warn);
    if let Some(complaint) = audit(&imported.survey).unreachable {
        warn(format_args!(
            "with radios that carry {range_km} km, {complaint}; `harbor design --write` designs a network that does"
        ));
    }
    let text = IMPORT_HEADER.to_owned() + &imported.survey.to_toml();
    match args.region {
        Some(path) => write_new(&path, &text, &imported.survey),
        None => Ok(output::print(text).map(drop)?),
    }
}

pub fn export(args: ExportArgs) -> anyhow::Result<()> {
    let survey = Survey::load(&args.region)?;
    ensure!(
        args.origin.is_none() || survey.positions.is_empty(),
        "this region has latitudes, so it takes no --origin"
    );
    let text = to_geojson(&survey, args.origin);
    output::print(
        text.context("this region is on a flat grid, so say where its (0, 0) is with --origin LAT,LON")?,
    )?;
    Ok(())
}

pub fn loopback(args: LoopbackArgs) -> anyhow::Result<()> {
    let mut survey = Survey::load(&args.region)?;
    survey.region = on_loopback(survey.region, args.port).context("there are too few ports above --port")?;
    // The copy is signed with another key, to which they would be another region's.
    survey.cards.clear();
    survey.revoked.clear();
    write_new(&args.copy, &(LOOPBACK_HEADER.to_owned() + &survey.to_toml()), &survey)
}

/// A region file that exists may hold hours of typing, and the order of nodes that are running.
pub fn write_new(path: &Path, text: &str, survey: &Survey) -> anyhow::Result<()> {
    ensure!(
        !path.exists(),
        "{} exists, and is never overwritten; remove it or choose another name",
        path.display()
    );
    let written = harbor_lasting::write_new(path, harbor_lasting::ORDINARY, text.as_bytes());
    written.with_context(|| format!("cannot write a new {}", path.display()))?;
    say!("Wrote {}. {}", path.display(), counts(&survey.region))?;
    Ok(())
}
