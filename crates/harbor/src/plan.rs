//! `harbor design`: plays a storm on the operator's own region, and designs a network that carries it.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use harbor_planner::{Ground, Options, Prices, Progress};
use harbor_region::{Band, ModemKind, NodeKind, Region, Survey};
use harbor_setup::{Spectrum, tune, unlawful};
use indicatif::{ProgressBar, ProgressStyle};

use crate::files;
use crate::modem_args::one_of;
use crate::output::{complain, say, warn};
use crate::region::{kilometres, write_new};

/// Twice the population that the network is designed for.
const MOST_RESIDENTS: u64 = 1_000_000;
/// Harbor Reach's means, for a region that doesn't say.
const GUESSED_AT_A_GATEWAY: u32 = 300;
const GUESSED_AT_A_RADIO: u32 = 5;
const BAR_STEPS: u64 = 100;
/// A drill is played in real time, so its cut is short. The rest lets the mail settle.
const DRILL_CUT: Duration = Duration::from_secs(180);
const DRILL_AFTER: Duration = Duration::from_secs(600);
const PLANNED_HEADER: &str = "# Written by `harbor design`, which knows no terrain. Check each link's line of sight, each radio hop,\n\
    # the addresses and the modems' ports on site.\n";

#[derive(clap::Args)]
pub struct Args {
    /// The region file
    region: PathBuf,
    /// Write the designed network as a new region file, with every modem and address
    #[arg(long, value_name = "FILE")]
    write: Option<PathBuf>,
    /// The page to write [default: plan.html beside the region file]
    #[arg(long, value_name = "FILE")]
    to: Option<PathBuf>,
    /// How long the fiber stays cut
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..=48))]
    hours: u64,
    /// The most additions to a built network; 0 only judges the region [default: 12, or 3 in a large region]
    #[arg(long, value_parser = clap::value_parser!(u8).range(0..=20))]
    steps: Option<u8>,
    /// Add up to this many redundant Wi-Fi links, which keep people connected when a site is lost
    // In four counties, five spares cut the residents whom the worst loss of one site strands by 79% or more, for 14% to
    // 35% on the price. It is off as no number is right for every county. Turn it on where the page's worst loss is more
    // than the county can accept. See journal/network-design.md, "A valley and islands".
    #[arg(
        long = "redundant-links",
        alias = "spares",
        value_name = "LINKS",
        default_value_t = 0,
        conflicts_with = "budget"
    )]
    spares: u8,
    /// For how many days after the mains fails the clouds stay, at sites that state a battery
    #[arg(long, value_name = "DAYS", default_value_t = 5, value_parser = clap::value_parser!(u8).range(..=30))]
    dark_days: u8,
    /// Lay out the radio channels anew, as is done for a draft that has one channel for all
    // It frees the search from the channels that the region has. That gain was not measured. It is off as a built region
    // would have to retune its modems. Turn it on before anything is built, or when additions can't mend the layout. See
    // journal/network-design.md, "Construct, and then simulate a few".
    #[arg(long, conflicts_with = "steps")]
    afresh: bool,
    /// Split and speed up the busy channels of a built network, even if it passes the test
    // A network that fails gets this anyway. It is off for one that passes, as every modem on a changed channel must be
    // retuned. Turn it on for shorter waits than the test asks for. See journal/retuning.md for what it gains.
    #[arg(long, conflicts_with_all = ["afresh", "keep_channels"])]
    retune: bool,
    /// Leave every channel as it is tuned, and only add to the network
    #[arg(long, conflicts_with = "afresh")]
    keep_channels: bool,
    /// Tune each channel that states no tuning in this band
    #[arg(long, value_parser = one_of(&Band::WORDS))]
    band: Option<Band>,
    /// The longest Wi-Fi link to add; 0 adds none
    #[arg(long, value_name = "KM", default_value_t = 15.0, value_parser = kilometres)]
    wifi_km: f64,
    /// The longest radio hop to add; 0 adds none [default: the slowest tuning's range, or 20 if untuned]
    #[arg(long, value_name = "KM", value_parser = kilometres)]
    radio_km: Option<f64>,
    /// The frequencies that new channels may use, the best first [default: the band's]
    #[arg(long, value_name = "MHZ,MHZ", value_delimiter = ',', value_parser = megahertz)]
    frequencies: Vec<u32>,
    /// Let a channel run to the very edges of its sub-band, as 250 kHz at 869.525 MHz does
    // In the one county measured it saved 3% of the price, which is within the search's roughness, and texts were slower.
    // It is off as such a channel may spill over the band's edges. Turn it on only for modems that are certified for it,
    // on hops of under 60% of their range. See journal/network-design.md, "250 kHz in Europe's 10% band".
    #[arg(long)]
    fill_band: bool,
    /// Give every channel this kind of modem [default: the channel's own, or else ideal]
    #[arg(long, value_name = "KIND", value_parser = one_of(&ModemKind::WORDS))]
    modem: Option<ModemKind>,
    /// Another seed tells the same storm with other people and messages
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Compare additions in a storm this many times shorter; 1 plays each whole [default: by the region's size]
    #[arg(long, value_name = "TIMES", value_parser = clap::value_parser!(u32).range(1..=12))]
    shorten: Option<u32>,
    /// How many simulations run at once, each with up to 1 GB for 40,000 residents [default: one a core]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    /// Design nothing, but write the storm into this folder with a short cut, for `harbor run`
    #[arg(long, value_name = "FOLDER", conflicts_with_all = [
        "write", "to", "hours", "steps", "spares", "afresh", "retune", "keep_channels", "wifi_km", "radio_km", "frequencies", "fill_band", "budget", "shorten", "jobs"
    ])]
    drill: Option<PathBuf>,
    #[command(flatten)]
    money: MoneyArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Money, in any one currency")]
struct MoneyArgs {
    /// The most to spend on new links and modems, beyond connecting everyone
    #[arg(long, value_name = "SUM", value_parser = sum)]
    budget: Option<f64>,
    /// A modem, with its antenna
    #[arg(long, value_name = "SUM", default_value_t = Prices::GUESSED.modem, value_parser = sum)]
    modem_price: f64,
    /// Both ends of a Wi-Fi link
    #[arg(long, value_name = "SUM", default_value_t = Prices::GUESSED.wifi, value_parser = sum)]
    wifi_price: f64,
    /// What each kilometre adds to a Wi-Fi link
    #[arg(long, value_name = "SUM", default_value_t = Prices::GUESSED.wifi_km, value_parser = sum)]
    wifi_km_price: f64,
    /// A node's computer, for the list of parts
    #[arg(long, value_name = "SUM", default_value_t = Prices::GUESSED.node, value_parser = sum)]
    node_price: f64,
    /// A watt-hour of battery
    #[arg(long, value_name = "SUM", default_value_t = Prices::GUESSED.battery_wh, value_parser = sum)]
    battery_wh_price: f64,
    /// A watt of solar panel
    #[arg(long, value_name = "SUM", default_value_t = Prices::GUESSED.panel_w, value_parser = sum)]
    panel_w_price: f64,
}

fn sum(text: &str) -> Result<f64, &'static str> {
    let sum = text.parse().ok().filter(|sum| (0.0..=1e12).contains(sum));
    sum.ok_or("it must be a plain number, such as 12500, with no sign of a currency or of thousands")
}

fn megahertz(text: &str) -> Result<u32, &'static str> {
    let mhz = text.trim().parse().ok().filter(|mhz| (137.0..=3000.0).contains(mhz));
    mhz.map(|mhz: f64| (mhz * 1e6).round() as u32)
        .ok_or("each must be in MHz from 137 to 3000, such as 869.525")
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    crate::sim::restart_on_huge_pages();
    let (began, mut survey) = (Instant::now(), Survey::load(&args.region)?);
    // A county must carry its own storm, and can build nothing at its neighbours' sites.
    let region = &mut survey.region;
    let guests =
        Vec::from_iter(region.node_ids().filter(|&node| region.is_guest(node) && !region.node(node).revoked));
    guests.iter().for_each(|guest| region.nodes[guest.index()].revoked = true);
    let shares_air = region.channels.iter().any(|it| it.members.iter().any(|member| guests.contains(member)));
    ensure!(
        !(shares_air && (args.afresh || args.retune)),
        "another county shares a channel, so the design may only add, and can't use --afresh or --retune"
    );
    let residents = residents(&survey, &args.region)?;
    survey.region.infer_modems();
    if let Some(band) = args.band {
        tune(&mut survey, band, args.modem.unwrap_or(ModemKind::Sx1262)).map_err(anyhow::Error::msg)?;
    }
    let is_tuned = survey.region.channels.iter().any(|channel| channel.lora().is_some());
    args.modem.into_iter().for_each(|kind| change_modems(&mut survey.region, kind));
    if let Some(folder) = &args.drill {
        let (desks, mut region) = (survey.dispatch_sites(), survey.region.clone());
        harbor_setup::give_side_turns(&mut region, &survey);
        let drill = harbor_generate::storm_on(region, &residents, &desks, DRILL_CUT, DRILL_AFTER, args.seed)?;
        ensure!(
            !folder.join(harbor_scenario::REGION_FILE).exists(),
            "{} holds a region; choose an empty folder",
            folder.display()
        );
        drill.save(folder).with_context(|| format!("cannot write into {}", folder.display()))?;
        say!("Wrote the drill into {}. `harbor run` plays it.", folder.display())?;
        return Ok(ExitCode::SUCCESS);
    }

    ensure!(
        args.spares == 0 && !args.retune || args.steps != Some(0),
        "--steps 0 only judges the region, so it can't add --redundant-links, or --retune"
    );
    // A mistake in the path should not come to light after ten minutes.
    let path = args.to.unwrap_or_else(|| args.region.with_file_name("plan.html"));
    ensure!(
        path.extension().is_some_and(|it| it == "html" || it == "htm"),
        "the page's name must end in .html"
    );
    check_writable(&path)?;
    files::spare_all_but_pages(&path)?;
    if let Some(planned) = &args.write {
        ensure!(!planned.exists(), "{} exists, and a region file is never overwritten", planned.display());
        check_writable(planned)?;
    }
    let breaches = if args.afresh { Vec::new() } else { unlawful(&survey) };
    ensure!(
        breaches.is_empty() || args.write.is_none(),
        "{}\nCorrect that, or lay the channels out anew with --afresh",
        breaches.join("\nerror: ")
    );
    breaches.iter().for_each(warn);
    // The lab's tuning, which --modem gives to untuned channels, says nothing of the region's band.
    let spectrum = Spectrum::of(&survey, &args.frequencies, args.fill_band).map_err(anyhow::Error::msg)?;
    let spectrum = spectrum.filter(|_| is_tuned);
    ensure!(
        spectrum.is_some() || !args.afresh && args.frequencies.is_empty(),
        "--afresh and --frequencies need a channel that states its band and tuning, as `harbor region import` writes"
    );
    if survey.dispatch_sites().is_empty() {
        warn("no node has \"dispatch = true\" or a desk, so the design can't say who reaches one");
    }

    let MoneyArgs {
        budget,
        modem_price,
        wifi_price,
        wifi_km_price,
        node_price,
        battery_wh_price,
        panel_w_price,
    } = args.money;
    let options = Options {
        seed: args.seed,
        cut: Duration::from_hours(args.hours),
        steps: args.steps.map(usize::from),
        spares: args.spares.into(),
        afresh: args.afresh,
        retune: (args.retune || args.keep_channels || shares_air).then_some(args.retune),
        wifi_km: args.wifi_km,
        radio_km: args.radio_km,
        prices: Prices {
            node: node_price,
            modem: modem_price,
            wifi: wifi_price,
            wifi_km: wifi_km_price,
            battery_wh: battery_wh_price,
            panel_w: panel_w_price,
        },
        dark_days: args.dark_days.into(),
        budget,
        shortening: args.shorten.and_then(NonZero::new),
        jobs: args.jobs.or(std::thread::available_parallelism().ok()).unwrap_or(NonZero::<usize>::MIN),
    };
    let bar = ProgressBar::new(BAR_STEPS)
        .with_style(ProgressStyle::with_template("{elapsed_precise} {bar:30} {pos}%")?);
    bar.enable_steady_tick(Duration::from_millis(500));
    let periods_told = AtomicU64::new(0);
    let watcher = |progress| match progress {
        Progress::Stage(stage) => {
            bar.set_position(0);
            bar.suspend(|| complain(format_args!("{:4} s  {stage}", began.elapsed().as_secs())));
        }
        Progress::Share(share) => {
            bar.set_position((share * BAR_STEPS as f64) as u64);
            let took_s = began.elapsed().as_secs();
            let periods = took_s / crate::sim::LINE_EVERY.as_secs();
            if periods_told.fetch_max(periods, Ordering::Relaxed) < periods && bar.is_hidden() {
                complain(format_args!("{took_s:4} s  {:.0}% of that is done", 100.0 * share));
            }
        }
    };
    let findings = harbor_planner::plan(Ground { survey, residents, spectrum, options }, &watcher);
    bar.finish_and_clear();
    let findings = findings?;
    std::fs::write(&path, harbor_planner::page(&findings))
        .with_context(|| format!("cannot write {}", path.display()))?;
    say!("{}", harbor_planner::verdict(&findings).join("\n"))?;
    say!("That took {} s. The page is {}", began.elapsed().as_secs(), path.display())?;
    match &args.write {
        Some(path) => {
            let mut planned = findings.survey();
            guests.iter().for_each(|guest| planned.region.nodes[guest.index()].revoked = false);
            let pairs = planned.region.nodes.iter().zip(&findings.ground.survey.region.nodes);
            let addressed = pairs.filter(|(new, old)| new.site.address != old.site.address).count();
            if addressed > 0 {
                say!(
                    "It made up an address in 10.20.0.0/16 for {addressed} of the nodes, as their links need one."
                )?;
            }
            write_new(path, &(PLANNED_HEADER.to_owned() + &planned.to_toml()), &planned)?;
        }
        None if findings.planned.is_some() => {
            _ = say!("With --write FILE, it also writes the design as a region file.")?
        }
        None => {}
    }
    Ok(if findings.carries_the_storm() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn check_writable(path: &Path) -> anyhow::Result<()> {
    let draft = tempfile::tempfile_in(path.parent().filter(|folder| *folder != "").unwrap_or(Path::new(".")));
    draft.map(drop).with_context(|| format!("cannot write {}", path.display()))
}

/// Channels that are all tuned keep their tunings, if this kind of modem has any.
fn change_modems(region: &mut Region, kind: ModemKind) {
    if kind.is_lora() && region.channels.iter().all(|channel| channel.lora().is_some()) {
        region.nodes.iter_mut().for_each(|node| node.site.modems.clear());
        region.channels.iter_mut().for_each(|channel| channel.equip(kind, channel.lora()));
    } else {
        region.equip(kind);
    }
}

/// As the region file gives them, or else as a scenario's list beside it does, or else a guess.
fn residents(survey: &Survey, path: &Path) -> anyhow::Result<Vec<u32>> {
    let (nodes, list) = (&survey.region.nodes, path.with_file_name(harbor_scenario::RESIDENTS_FILE));
    let mut counts: Vec<_> = survey.residents.iter().map(|count| count.unwrap_or(0)).collect();
    if survey.residents.iter().all(Option::is_none) {
        if list.exists() {
            harbor_scenario::read_residents(&list, &survey.region)?
                .0
                .iter()
                .for_each(|who| counts[who.home.index()] += 1);
        } else {
            warn(format_args!(
                "no node has \"residents\", so each gateway gets {GUESSED_AT_A_GATEWAY} and each radio node {GUESSED_AT_A_RADIO}"
            ));
            let guess = |kind| match kind {
                NodeKind::Gateway => GUESSED_AT_A_GATEWAY,
                NodeKind::Radio => GUESSED_AT_A_RADIO,
                NodeKind::Relay => 0,
            };
            counts = nodes.iter().map(|node| if node.revoked { 0 } else { guess(node.kind) }).collect();
        }
    }
    for (node, count) in nodes.iter().zip(&mut counts) {
        if *count > 0 && (node.revoked || node.kind == NodeKind::Relay) {
            warn(format_args!(
                "{:?} serves nobody, so its {} residents are left out",
                node.name,
                std::mem::take(count)
            ));
        }
    }
    let total: u64 = counts.iter().copied().map(u64::from).sum();
    ensure!(
        total <= MOST_RESIDENTS,
        "the region has {total} residents, and a design can have {MOST_RESIDENTS} at most"
    );
    Ok(counts)
}
