//! `harbor region treaty` and `end-treaty`. Each changes the region file, and signs it.

use std::path::PathBuf;

use anyhow::Context;
use harbor_region::input::{quoted, same_word};
use harbor_region::{Medium, NodeId, OperatorId, Region, Survey};
use harbor_setup::{Agreed, Deployment, RegionFile, Standing, Terms, Theirs, agree, crossings, end_treaty};

use super::Paths;
use super::signing::{Leave, sign};
use crate::output::{say, warn};

/// A forger would need a second preimage of this many bytes.
const FINGERPRINT_BYTES: usize = 16;

#[derive(clap::Args)]
pub struct TreatyArgs {
    #[command(flatten)]
    paths: Paths,
    /// The latest region.plan of each other county. Any border with you that it states is accepted
    #[arg(required = true, value_name = "THEIR_PLAN")]
    plans: Vec<PathBuf>,
    /// Add a link across the border; may be repeated
    #[arg(long, num_args = 2, value_names = ["OUR_NODE", "THEIR_NODE"])]
    link: Vec<String>,
    /// What carries those links: fiber, wifi or satellite
    #[arg(long, default_value = "fiber", value_parser = medium, requires = "link")]
    carrier: Medium,
    /// Put a node of theirs on one of our radio channels; may be repeated
    #[arg(long, num_args = 2, value_names = ["OUR_CHANNEL", "THEIR_NODE"])]
    share: Vec<String>,
    /// Put a node of ours on one of their radio channels; may be repeated
    #[arg(long, num_args = 2, value_names = ["THEIR_CHANNEL", "OUR_NODE"])]
    join: Vec<String>,
    /// A gateway of theirs that keeps our residents' mail if this whole county is gone; may be repeated
    #[arg(long, value_name = "THEIR_GATEWAY")]
    refuge: Vec<String>,
    /// Sign anew with a county whose treaty was ended
    #[arg(long)]
    renew: bool,
    #[command(flatten)]
    leave: Leave,
}

#[derive(clap::Args)]
pub struct EndArgs {
    #[command(flatten)]
    paths: Paths,
    /// The other county's name
    county: String,
    #[command(flatten)]
    leave: Leave,
}

fn medium(text: &str) -> Result<Medium, &'static str> {
    Medium::WORDS
        .iter()
        .find(|word| same_word(text, word.0))
        .map(|word| word.1)
        .ok_or("it must be fiber, wifi or satellite")
}

pub fn treat(args: TreatyArgs) -> anyhow::Result<()> {
    let TreatyArgs { paths, plans, link, carrier, share, join, refuge, renew, leave } = args;
    let (survey, mut deployment) = (Survey::load(&paths.region)?, Deployment::open(&paths.folder)?);
    let own = deployment.latest().context("nothing has been signed yet; `harbor region sign` does that")?;
    let pairs = |names: Vec<String>| names.as_chunks::<2>().0.to_vec();
    let links = pairs(link).into_iter().map(|ends| (ends, carrier)).collect();
    let terms = Terms { links, shared: pairs(share), joined: pairs(join), refuge, renews: renew };
    let given = deployment.read_their_plans(&plans)?;
    let (before, kept) = (survey.region.clone(), deployment.kept_plans(&survey.region, &given));
    let Agreed { mut region, standings, warnings } = agree(before.clone(), own, &given, &kept, &terms)?;
    warnings.iter().for_each(warn);
    deployment.vouch_for_hosts(&mut region);

    let (mut file, founder) = (RegionFile::open(&paths.region)?, deployment.founder());
    file.set_treaties(survey, region.clone())?;
    deployment.treat_with(&given);
    sign(&paths, Ok(deployment), Some(file), &leave)?;
    warn_of_lost_refuge(&before, &region);
    for (old, new) in before.nodes.iter().zip(&region.nodes) {
        for modem in new.site.modems.iter().skip(old.site.modems.len()) {
            let (node, channel) = (quoted(&new.name), quoted(&region.channels[modem.channel.index()].name));
            say!(
                "{node} needs a modem for the channel {channel}. Check the port of its new [[node.modem]]."
            )?;
        }
    }
    let plan = paths.folder.join("region.plan");
    let send = format!("Send them {}, to give to `harbor region treaty`.", plan.display());
    for (theirs, standing) in given.iter().zip(standings) {
        let name = quoted(&theirs.plan.region.name);
        match standing {
            Standing::Offered => {
                say!("Offered a treaty to {name}. {send} Then run this again with the plan that they sign.")?
            }
            Standing::Amended => say!("Signed the treaty with {name}, whose plan lacks some of it. {send}")?,
            Standing::Signed => say!("Signed the treaty with {name}, as they have.")?,
            Standing::Over => say!("The treaty with {name} was ended, and stays so. --renew signs it anew.")?,
            Standing::EndedByThem => say!("{name} has ended the treaty, and so does this plan.")?,
        };
        tell_terms(&region, theirs)?;
        if standing == Standing::Signed && theirs.lacks_voucher(&region, &founder) {
            say!("  They need this plan to take in apps that miss it. {send}")?;
        }
    }
    say!(
        "Your fingerprint is {}. Compare fingerprints by phone, and then publish the new plan.",
        fingerprint(&founder)
    )?;
    Ok(())
}

pub fn end(EndArgs { paths, county, leave }: EndArgs) -> anyhow::Result<()> {
    let (survey, mut file) = (Survey::load(&paths.region)?, RegionFile::open(&paths.region)?);
    let mut region = survey.region.clone();
    let name = quoted(&end_treaty(&mut region, &county)?.name);
    let before = survey.region.clone();
    file.set_treaties(survey, region.clone())?;
    sign(&paths, Deployment::open(&paths.folder), Some(file), &leave)?;
    say!("Ended the treaty with {name}. The border closes wherever the new plan arrives, so publish it.")?;
    warn_of_lost_refuge(&before, &region);
    Ok(())
}

fn warn_of_lost_refuge(before: &Region, after: &Region) {
    if [before, after].map(|it| it.refuge_of(NodeId(0)).is_empty()) == [false, true] {
        warn("this county no longer has a refuge; `harbor region treaty --refuge` names another");
    }
}

fn tell_terms(region: &Region, theirs: &Theirs) -> anyhow::Result<()> {
    let Some(county) = region.counties().iter().find(|county| county.founder == theirs.founder.0) else {
        return Ok(());
    };
    let names = |map: &Region, nodes: &[NodeId]| {
        Vec::from_iter(nodes.iter().filter_map(|node| Some(quoted(&map.nodes.get(node.index())?.name))))
            .join(", ")
    };
    say!("  Their fingerprint: {}", fingerprint(&theirs.founder))?;
    let (links, channels) = crossings(region, county.code);
    let links = links.map(|link| format!("Link: {}", names(region, &[link.a, link.b])));
    let channels = channels.map(|it| format!("Channel {}: {}", quoted(&it.name), names(region, &it.members)));
    let border = Vec::from_iter(links.chain(channels));
    border.iter().try_for_each(|line| say!("  {line}").map(drop))?;
    if border.is_empty() {
        say!("  No border: mail goes through the counties between.")?;
    }
    let ours =
        Vec::from_iter(region.refuge_of(NodeId(0)).iter().map(|gateway| gateway.seen_from(county.code)));
    let hosted = region.refuge_of(NodeId(0).in_county(county.code));
    for (whose, gateways) in [("Your", names(&theirs.plan.region, &ours)), ("Their", names(region, &hosted))]
    {
        if !gateways.is_empty() {
            say!("  {whose} refuge: {gateways}")?;
        }
    }
    Ok(())
}

fn fingerprint(founder: &OperatorId) -> String {
    Vec::from_iter(founder.0[..FINGERPRINT_BYTES].chunks(2).map(hex::encode)).join(" ")
}
