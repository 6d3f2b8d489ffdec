//! `harbor region recover` and `harbor region deputy`: carrying on without the office.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use harbor_region::input::quoted;
use harbor_region::{Deputy, Survey};
use harbor_setup::{Deployment, RegionFile, Replacement, SignOptions, read_plan};

use super::{Paths, SIGN_AGAIN, least_serial, warn_of_overruling, write_new};
use crate::output::{say, warn};

#[derive(clap::Args)]
pub struct RecoverArgs {
    /// The newest plan, which is DATA/spare/region.plan on any node
    plan: PathBuf,
    #[command(flatten)]
    paths: Paths,
    /// The spare key, if the operator's key is lost too
    #[arg(long, value_name = "FILE")]
    spare: Option<PathBuf>,
    /// Nobody else can have had the lost key, so keep everyone whom the plan lists
    #[arg(long, requires = "spare")]
    destroyed: bool,
    /// Someone may have had it, so keep only those who were listed when the spare key was made
    #[arg(long, requires = "spare", conflicts_with = "destroyed")]
    stolen: bool,
    /// With --stolen: a node, desk or alerter that you yourself have listed since; may be repeated
    #[arg(long, value_name = "NAME", requires = "stolen")]
    keep: Vec<String>,
}

#[derive(clap::Args)]
pub struct DeputyArgs {
    #[command(flatten)]
    paths: Paths,
    /// The deputy's name. One who is listed already gets a new key
    name: String,
    /// Where to write the key, which you give to the deputy
    file: PathBuf,
    /// For how many days from now the key is valid
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=366))]
    days: u16,
}

pub fn recover(
    RecoverArgs { plan, paths, spare, destroyed, stolen, keep }: RecoverArgs,
) -> anyhow::Result<()> {
    let ((signed, plan), folder) = (read_plan(&plan)?, &paths.folder);
    match &spare {
        None => ensure!(
            Deployment::has_key(folder),
            "{} has no operator's key; give the spare key with --spare",
            folder.display()
        ),
        Some(spare) => {
            ensure!(
                !Deployment::has_key(folder),
                "{} has an operator's key, so leave out --spare. `harbor region replace-key` replaces that key",
                folder.display()
            );
            let unknown = Deployment::listed_since(spare, &plan)?;
            if !(destroyed || stolen || unknown.is_empty()) {
                bail!(
                    "the spare key can't vouch for {}. If nobody else can have had your key, add --destroyed to keep them. \
                     Otherwise add --stolen, and --keep NAME for each of your own",
                    unknown.join(", ")
                );
            }
        }
    }
    Deployment::copy_in(folder, &signed, &plan)?;
    if let Some(spare) = spare {
        let options = SignOptions { least_serial: least_serial(), renumber: false, overrule: stolen };
        let replaced = Deployment::recover(folder, &Replacement { spares: vec![spare], keep, options })?;
        say!(
            "Signed plan {} with a new key, which is in {}. Publish it.",
            replaced.serial,
            folder.display()
        )?;
        if !replaced.strangers.is_empty() {
            say!("It keeps {}.", replaced.strangers.join(", "))?;
        }
        warn_of_overruling(&replaced.overruled, "don't publish: delete what this command has written");
    }
    let deployment = Deployment::open(folder)?;
    if let unvouched @ [_, ..] = &deployment.unvouched()[..] {
        warn(format_args!(
            "the plan trusts {}, which this folder never signed. If you didn't list them, run \
             `harbor region replace-key` with --overrule",
            unvouched.join(", ")
        ));
    }
    if paths.region.exists() {
        let mut file = RegionFile::open(&paths.region)?;
        let links = if stolen { Vec::new() } else { file.take_in_additions(&plan)? };
        if links.is_empty() {
            say!("{} is unchanged.", paths.region.display())?;
            return Ok(());
        }
        file.save()?;
        let links = Vec::from_iter(links.iter().map(|name| quoted(name).to_string())).join(", ");
        say!("{} now has what deputies have added: {links}. {SIGN_AGAIN}", paths.region.display())?;
        return Ok(());
    }
    let survey = Survey::of_plan(deployment.latest().context("the folder has no plan")?);
    write_new(&paths.region, &survey.to_toml(), &survey)?;
    warn(
        "a plan holds no residents, heights, antennas or permits, so state those again before you design or retune",
    );
    Ok(())
}

pub fn deputy(DeputyArgs { paths, name, file, days }: DeputyArgs) -> anyhow::Result<()> {
    let mut region = RegionFile::open(&paths.region)?;
    let key = Deployment::open(&paths.folder)?.make_deputy_key(&file)?.0;
    let until_s = least_serial() + 86_400 * u64::from(days);
    region.set_deputy(&Deputy { name: name.trim().into(), key, until_s })?;
    region.save().inspect_err(|_| _ = harbor_lasting::remove(&file))?;
    say!(
        "{} may add nodes and links for {days} days from now, with the key in {}. {SIGN_AGAIN}",
        quoted(&name),
        file.display()
    )?;
    Ok(())
}
