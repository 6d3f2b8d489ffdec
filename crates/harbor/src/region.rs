//! `harbor region`: from a list of sites to the folders that its nodes run from.

mod convert;
mod recover;
mod signing;
mod treaty;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Context, bail};
use harbor_region::input::quoted;
use harbor_region::{Region, Survey};
use harbor_setup::{Audit, Deployment, Overruled, RegionFile, Replaced, Replacement, SignOptions, audit};

pub use self::convert::{kilometres, write_new};
use crate::output::{self, complain, say, warn};

pub const CATCH_UP: &str = "If the operator's folder is from a backup, copy DATA/spare/region.plan from a node into it, and sign again. \
    If a thief has signed that plan, run `harbor region replace-key` with --overrule instead. \
    If a deputy has added to it, give it to `harbor region recover` before you sign.";
pub const SIGN_AGAIN: &str = "It takes effect once you sign, and publish the new plan.";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Draft a region file from a list of sites, in CSV, a workbook or GeoJSON
    Import(convert::ImportArgs),
    /// Print the region as GeoJSON, for a mapping program
    Export(convert::ExportArgs),
    /// Write a copy of the region that runs on this one machine, to practise on
    Loopback(convert::LoopbackArgs),
    /// Play the radio channels of such a copy, until Ctrl-C
    Air {
        /// The region file that `loopback` wrote
        region: PathBuf,
    },
    /// Look for typing mistakes, settings that can't work, and single points of failure
    Validate {
        /// The region file, or a signed plan
        region: PathBuf,
        /// Fail on warnings too
        #[arg(long)]
        strict: bool,
        /// Print the file as it was understood, with every default filled in
        #[arg(long)]
        print: bool,
    },
    /// Make the operator's key, and a key for each node that has none
    Keys {
        #[command(flatten)]
        paths: Paths,
        /// Replace this node's key; may be repeated
        #[arg(long, value_name = "NODE")]
        renew: Vec<String>,
    },
    /// Sign the region, and write each node's plan, configuration and systemd unit
    Sign {
        #[command(flatten)]
        paths: Paths,
        #[command(flatten)]
        leave: signing::Leave,
    },
    /// Sign a treaty with other counties, so that you carry each other's mail, or bring one up to date
    Treaty(treaty::TreatyArgs),
    /// End the treaty with a county
    EndTreaty(treaty::EndArgs),
    /// List a dispatch desk in the region file, or give a listed one a new card
    Desk {
        /// The region file
        region: PathBuf,
        /// The name that residents see
        name: String,
        /// The desk's contact card, as `harbor app card` prints it
        card: String,
    },
    /// Let a resident's app issue alerts, or give a listed alerter a new card
    Alerter {
        /// The region file
        region: PathBuf,
        /// The name that residents see on its alerts
        name: String,
        /// Its contact card, as `harbor app card` prints it
        card: String,
    },
    /// Let a resident's app post notices for one place, such as her shelter
    NoticePoster {
        /// The region file
        region: PathBuf,
        /// The name that residents see on her notices
        name: String,
        /// Her contact card, as `harbor app card` prints it
        #[arg(required_unless_present = "remove", requires = "place")]
        card: Option<String>,
        /// The place, as residents know it
        #[arg(long)]
        place: Option<String>,
        /// Take her off the list. Her notices come down once the plan is published
        #[arg(long, conflicts_with_all = ["card", "place"])]
        remove: bool,
    },
    /// List an app that runs `harbor post`, so that residents can write to email addresses and phone numbers
    PostOffice {
        /// The region file
        region: PathBuf,
        name: String,
        /// Its contact card, as `harbor app card` prints it
        #[arg(required_unless_present = "remove")]
        card: Option<String>,
        /// Take it off the list
        #[arg(long, conflicts_with = "card")]
        remove: bool,
    },
    /// Make a spare key, which can replace the operator's if that is lost or stolen
    SpareKey {
        /// The operator's private folder
        folder: PathBuf,
        /// Where to write it. Keep it apart from the folder, and offline
        file: PathBuf,
        /// The present spare key, if there is one. The new one replaces it
        #[arg(long, value_name = "FILE")]
        spare: Option<PathBuf>,
    },
    /// Replace the operator's key. Nodes, apps and contact cards keep working
    ReplaceKey {
        /// The operator's private folder
        folder: PathBuf,
        /// The spare key, if the region has one; may be repeated, to join two lines of keys
        #[arg(long, value_name = "FILE")]
        spare: Vec<PathBuf>,
        /// Undo whatever a thief has revoked or listed, by going back to the last plan that this folder signed
        #[arg(long)]
        overrule: bool,
        /// A node, desk or alerter that you yourself have listed, renewed or revoked since; may be repeated
        #[arg(long, value_name = "NAME")]
        keep: Vec<String>,
    },
    /// Rebuild a lost region file and operator's folder from a node's plan, or take in what deputies have added
    Recover(recover::RecoverArgs),
    /// Make a key with which someone else may add nodes and links for a time
    Deputy(recover::DeputyArgs),
    /// Mark a lost or stolen node as revoked in the region file
    Revoke {
        /// The region file
        region: PathBuf,
        /// The node's name
        name: String,
        /// The name is a dispatch desk's, whose key is void for good once you sign
        #[arg(long)]
        desk: bool,
        /// The name is an alerter's, who is taken off the list. Their alerts are withdrawn
        #[arg(long, conflicts_with = "desk")]
        alerter: bool,
    },
}

#[derive(clap::Args)]
struct Paths {
    /// The region file
    region: PathBuf,
    /// The operator's private folder, for keys and each node's files
    folder: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let least_serial = least_serial();
    match args.command {
        Command::Import(args) => convert::import(args)?,
        Command::Export(args) => convert::export(args)?,
        Command::Loopback(args) => convert::loopback(args)?,
        Command::Air { region } => {
            // The nodes will follow the signed plan's side turns.
            let survey = Survey::load(&region)?;
            let mut region = survey.region.clone();
            harbor_setup::give_side_turns(&mut region, &survey);
            let channels = harbor_run::Channels::serve(&region);
            let _channels = channels.context("cannot play the radios of this region")?;
            say!("The radios are on the air. Ctrl-C ends them.")?;
            loop {
                std::thread::park();
            }
        }
        Command::Validate { region, strict, print } => {
            let survey = match harbor_setup::read_plan(&region) {
                Ok((_, plan)) => Survey::of_plan(&plan),
                Err(error) if region.extension().is_some_and(|it| it == "plan") => return Err(error),
                Err(_) => Survey::load(&region)?,
            };
            let audit = audit(&survey);
            audit.weak_spots.iter().for_each(warn);
            look_over(&audit, false)?;
            if strict && !(audit.warnings.is_empty() && audit.weak_spots.is_empty()) {
                bail!("--strict allows no warnings");
            }
            if print {
                output::print(survey.to_toml())?;
            } else {
                say!("Valid. {}", counts(&survey.region))?;
            }
        }
        Command::Keys { paths, renew } => {
            let region = Region::load(&paths.region)?;
            let made = Deployment::create(&paths.folder)?.make_keys(&region, &renew)?;
            say!("New node keys: {made}. Keep {} private, and back it up.", paths.folder.display())?;
        }
        Command::Sign { paths, leave } => {
            signing::sign(&paths, Deployment::open(&paths.folder), None, &leave)?
        }
        Command::Recover(args) => recover::recover(args)?,
        Command::Deputy(args) => recover::deputy(args)?,
        Command::Treaty(args) => treaty::treat(args)?,
        Command::EndTreaty(args) => treaty::end(args)?,
        Command::Desk { region, name, card } => {
            let (_, card) = harbor_desktop::parse_card(&card, None)?;
            let mut file = RegionFile::open(&region)?;
            let did = if file.set_desk(&name, card)? { "Listed" } else { "Changed" };
            file.save()?;
            // Not on standard output, which a script may be appending to the region file.
            complain(format_args!("{did} the desk {}. {SIGN_AGAIN}", quoted(&name)));
        }
        Command::Alerter { region, name, card } => {
            let mut file = RegionFile::open(&region)?;
            let did = if file.set_alerter(&name, harbor_desktop::parse_card(&card, None)?.1)? {
                "Listed"
            } else {
                "Changed"
            };
            file.save()?;
            say!("{did} the alerter {}. {SIGN_AGAIN}", quoted(&name))?;
        }
        Command::NoticePoster { region, name, card, place, .. } => {
            let mut file = RegionFile::open(&region)?;
            let did = match card.zip(place) {
                Some((card, place)) => {
                    let card = harbor_desktop::parse_card(&card, None)?.1;
                    if file.set_notice_poster(&name, card, &place)? { "Listed" } else { "Changed" }
                }
                None => file.remove_notice_poster(&name).map(|()| "Removed")?,
            };
            file.save()?;
            say!("{did} the notice poster {}. {SIGN_AGAIN}", quoted(&name))?;
        }
        Command::PostOffice { region, name, card, .. } => {
            let mut file = RegionFile::open(&region)?;
            let did = match card {
                Some(card) if file.set_post_office(&name, harbor_desktop::parse_card(&card, None)?.1)? => {
                    "Listed"
                }
                Some(_) => "Changed",
                None => file.remove_post_office(&name).map(|()| "Removed")?,
            };
            file.save()?;
            say!("{did} the post office {}. {SIGN_AGAIN}", quoted(&name))?;
        }
        Command::SpareKey { folder, file, spare } => {
            let serial = Deployment::open(&folder)?.name_spare(&file, spare.as_deref(), least_serial)?;
            say!("Plan {serial} names the spare key. Publish it, and keep {} offline.", file.display())?;
            if let Some(old) = spare {
                say!("The spare key in {} is void wherever that plan arrives.", old.display())?;
            }
        }
        Command::ReplaceKey { folder, spare, overrule, keep } => {
            let is_doubtful = !overrule && Deployment::has_only_doubtful_plan(&folder, &spare)?;
            let overrule = overrule || is_doubtful;
            anyhow::ensure!(
                overrule || keep.is_empty(),
                "--keep needs --overrule, as no key is left out without that"
            );
            let options = SignOptions { least_serial, renumber: false, overrule };
            let Replaced { serial, overruled, strangers, stranded_plan } =
                Deployment::replace_key(&folder, &Replacement { spares: spare, keep, options })?;
            say!("Signed plan {serial} with a new key. The old one is void wherever that plan arrives.")?;
            if overrule {
                say!(
                    "Before you publish, sign your own region file, as its links and addresses may differ too."
                )?;
            }
            if !strangers.is_empty() {
                warn(format_args!(
                    "it keeps the key of {}, which this folder never signed. If a thief may have, don't publish this plan, \
                     but revoke them first",
                    strangers.join(", ")
                ));
            }
            warn_of_overruling(&overruled, "copy that plan in again");
            if is_doubtful {
                warn(
                    "that guards against a thief. If your key was only destroyed, don't publish this plan: run \
                     `harbor region recover` with --destroyed and a new folder, which keeps everyone",
                );
            }
            warn_of_branch(stranded_plan);
        }
        Command::Revoke { region, name, desk, alerter } => {
            let mut file = RegionFile::open(&region)?;
            let twins = if desk {
                file.remove_desk(&name)?
            } else if alerter {
                file.remove_alerter(&name)?
            } else {
                file.revoke(&name).map(|()| Vec::new())?
            };
            file.save()?;
            say!("Revoked {}. {SIGN_AGAIN}", quoted(&name))?;
            if !twins.is_empty() {
                let twins = twins.join(", ");
                warn(format_args!(
                    "the same key is still trusted as {twins}. If it is stolen, revoke that too"
                ));
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

pub fn least_serial() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn warn_of_branch(stranded_plan: Option<u64>) {
    if let Some(serial) = stranded_plan {
        warn(format_args!(
            "this folder signed plan {serial} under keys that the network never had, so whoever took that plan refuses \
             this one. To mend that, run `harbor region replace-key` with --spare for the network's spare key and for this folder's"
        ));
    }
}

fn warn_of_overruling(Overruled { left_out, trusted_again }: &Overruled, first_step: &str) {
    let differences = [("leaves out the key of", left_out), ("trusts again a key of", trusted_again)];
    for (verb, holders) in differences.into_iter().filter(|(_, holders)| !holders.is_empty()) {
        warn(format_args!(
            "it {verb} {}. If the network's plan is right about any of them, {first_step}, and repeat this \
             with --keep NAME",
            holders.join(", ")
        ));
    }
}

fn counts(Region { nodes, links, channels, desks, .. }: &Region) -> String {
    let [nodes, links, channels, desks] = [nodes.len(), links.len(), channels.len(), desks.len()];
    format!("Nodes: {nodes}, links: {links}, channels: {channels}, desks: {desks}.")
}

/// Prints the audit's warnings, and fails on its errors.
fn look_over(audit: &Audit, allow_unreachable: bool) -> anyhow::Result<()> {
    audit.warnings.iter().for_each(warn);
    if !audit.errors.is_empty() {
        bail!("{}", audit.errors.join("\nerror: "));
    }
    match &audit.unreachable {
        Some(complaint) if allow_unreachable => warn(complaint),
        Some(complaint) => bail!("{complaint}; if that is meant, sign with --allow-unreachable"),
        None => {}
    }
    Ok(())
}
