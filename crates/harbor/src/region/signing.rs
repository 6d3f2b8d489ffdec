//! `harbor region sign`, which the commands for treaties end with too.

use harbor_region::input::quoted;
use harbor_region::{Holder, Plan, Role, Survey};
use harbor_setup::{Deployment, RegionFile, SignOptions, audit, changed_borders, give_side_turns};

use super::{Paths, least_serial, look_over, warn_of_branch};
use crate::output::{complain, say, warn};

/// What the operator allows.
#[derive(clap::Args)]
pub struct Leave {
    /// Sign even though no link or channel reaches some nodes
    #[arg(long)]
    allow_unreachable: bool,
    /// Sign even though links, channels or members changed places
    #[arg(long)]
    renumber: bool,
    /// A node that you yourself have renewed or reinstated in a plan that you copied in; may be repeated
    #[arg(long, value_name = "NODE")]
    keep: Vec<String>,
}

/// An `edited` region file is saved once it has passed the audit.
pub fn sign(
    paths: &Paths,
    deployment: anyhow::Result<Deployment>,
    edited: Option<RegionFile>,
    leave: &Leave,
) -> anyhow::Result<()> {
    let survey = match &edited {
        Some(file) => file.survey()?,
        None => Survey::load(&paths.region)?,
    };
    let mut audit = audit(&survey);
    if let Some(running) = deployment.as_ref().ok().and_then(Deployment::latest) {
        audit.allow_for(&running.region, &survey);
    }
    if !audit.weak_spots.is_empty() {
        warn("there are single points of failure, which `harbor region validate` lists");
    }
    if !survey.counties.is_empty() {
        warn("a node's \"county\" counts only in scenarios, so this is signed as one region");
    }
    look_over(&audit, leave.allow_unreachable)?;
    let mut region = survey.region.clone();
    give_side_turns(&mut region, &survey);
    let (mut deployment, Survey { revoked, premises, .. }) = (deployment?, survey);
    RegionFile::open(&paths.region)?.check_cards(&deployment.founder())?;
    deployment.vouch_for(&region, &leave.keep)?;
    deployment.revoke(revoked);
    deployment.number_revocations(premises.iter().map(|site| site.revocation));
    let is_edited = edited.map(RegionFile::save).transpose()?.is_some();
    let before = deployment.latest().cloned();
    let serial = deployment.sign(
        region,
        SignOptions { least_serial: least_serial(), renumber: leave.renumber, overrule: false },
    )?;
    say!("Signed plan {serial}. Each node's folder is in {}.", paths.folder.join("nodes").display())?;
    if let Some((old, new)) = before.as_ref().zip(deployment.latest()) {
        tell_of_keys(old, new);
        let [days_before, days] = [old, new].map(|plan| plan.region.lifetime().as_secs() / 86_400);
        if days < days_before {
            warn(format_args!(
                "it cuts a message's life from {days_before} days to {days}. If that is a slip, put lifetime_days = {days_before} \
                 at the top of the region file"
            ));
        }
        for county in
            old.region.counties().iter().filter(|it| !is_edited && new.region.county(it.code).is_none())
        {
            warn(format_args!(
                "it ends the treaty with {}, which the region file lacks. If that is a slip, run `harbor region treaty` with --renew",
                quoted(&county.name)
            ));
        }
        for county in changed_borders(old, new)
            .into_iter()
            .filter(|county| !deployment.is_treating_with(county.founder))
        {
            warn(format_args!(
                "it changes the border with {}, so send them this plan, to give to `harbor region treaty`",
                quoted(&county.name)
            ));
        }
    }
    if let unknown @ [_, ..] = &deployment.unknown_to_spare()[..] {
        warn(format_args!(
            "the spare key doesn't list {}, so it couldn't tell them from a thief's. Make a new one with `harbor region spare-key` \
             and --spare, or name them when you recover",
            unknown.join(", ")
        ));
    }
    warn_of_branch(deployment.stranded_plan());
    Ok(())
}

/// A slip, such as an older copy of the region file, should show before the plan is published.
fn tell_of_keys(old: &Plan, new: &Plan) {
    let names =
        |holders: Vec<Holder>| holders.iter().map(Holder::to_string).reduce(|all, next| all + ", " + &next);
    let (void, absent): (_, Vec<_>) = old.trusted_beyond(new).partition(|holder| new.voids(holder));
    if let Some(names) = names(new.trusted_beyond(old).filter(|it| it.role != Role::Node).collect()) {
        complain(format_args!("Unlike the plan before, it trusts the key that is now listed for {names}."));
    }
    if let Some(names) = names(void) {
        complain(format_args!("It voids for good the key that the plan before had for {names}."));
    }
    for deputy in new.region.deputies.iter().filter(|it| !old.region.deputies.contains(it)) {
        complain(format_args!(
            "Unlike the plan before, it lets the deputy {} add nodes and links.",
            quoted(&deputy.name)
        ));
    }
    // `revoke` goes by the names in the file, where this one is gone or has another key.
    for holder in absent.into_iter().filter(|it| it.role != Role::Guest) {
        let list = if holder.role == Role::Desk { "revoked_desks" } else { "revoked_alerters" };
        warn(format_args!(
            "it leaves out the key that the plan before had for {holder}. If that is a slip, sign a file that has it. \
             To void it for good, add \"{}\" to {list} at the top of the region file",
            hex::encode(holder.key)
        ));
    }
}
