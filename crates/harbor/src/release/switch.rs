//! `harbor release switch`: the second signed word, and the check of whom it would cut off.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, ensure};
use harbor_dashboard::Watch;
use harbor_draw::words;
use harbor_health::Stage;
use harbor_region::input::Names;
use harbor_region::{NodeId, NodeKind, Plan};
use harbor_release::{Release, ReleaseKey, Shelf, Switch, Word};
use harbor_setup::Deployment;

use crate::output::{say, warn};
use crate::region::{CATCH_UP, least_serial};

/// Where links reach every node that has the release, and where the word must go by radio.
const LEAD_S: [u32; 2] = [20, 1800];
/// A report takes up to a second for each link, so one gateway may not yet know what another has just shown.
const SETTLING: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const MOST_NAMED: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// The operator's private folder
    folder: PathBuf,
    /// The release key
    key: PathBuf,
    /// The release, which must have been published
    release: PathBuf,
    /// A node's port for links [default: the first in the plan that answers]
    #[arg(value_name = "HOST:PORT")]
    node: Option<String>,
    /// A node that lacks the release, and that you accept to lose until it gets it; may be repeated
    #[arg(long, value_name = "NODE")]
    give_up: Vec<String>,
    /// How long the word has to spread [default: 20, or 1800 if some node is heard only by radio]
    #[arg(long, value_parser = clap::value_parser!(u32).range(0..=604_800))]
    in_s: Option<u32>,
    /// A gateway's app port, to ask who has the release [default: the one in the plan that hears the most]
    #[arg(long, value_name = "HOST:PORT")]
    gateway: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let ((pass, plan, _), key) = (crate::watch::as_operator(&args.folder)?, ReleaseKey::load(&args.key)?);
    ensure!(
        key.public() == super::key_of(&plan)?,
        "{} is not the release key that the plan has",
        args.key.display()
    );
    let (release, keys, region) =
        (Release::load(&args.release, &key.public())?, pass.keys.clone(), &plan.region);
    let names = Names::of("node", region.nodes.iter().map(|node| &*node.name));
    let given_up =
        args.give_up.iter().map(|name| names.find(name).map(NodeId::at).map_err(anyhow::Error::msg));
    let (given_up, number) = (given_up.collect::<anyhow::Result<BTreeSet<_>>>()?, release.number());

    let runtime = harbor_daemon::runtime()?;
    let watch = runtime.block_on(Watch::start(pass, plan.clone(), args.gateway));
    let mut watch = watch.context("got no reports (--gateway may name a gateway's app port)")?;
    let began = Instant::now();
    while watch.survey().awaits(number) && began.elapsed() < SETTLING {
        std::thread::sleep(LOOK_EVERY);
        runtime.block_on(watch.refresh())?;
    }
    ensure!(watch.plan_serial() == plan.serial, "the network has a later plan than the folder. {CATCH_UP}");
    let survey = watch.survey();
    let at = |stages: &[Stage]| {
        let nodes = survey.updates().filter(|(_, it)| it.number == number && stages.contains(&it.stage));
        BTreeSet::from_iter(nodes.map(|it| it.0))
    };
    ensure!(
        !at(&[Stage::Staged]).is_empty(),
        "no node waits for a switch to release {number}; publish it first. One that keeps the wire formats needs no switch"
    );
    let ready = at(&[Stage::Staged, Stage::Starting, Stage::OnTrial, Stage::Running]);
    let lacking = BTreeSet::from_iter(survey.updates().map(|it| it.0).filter(|node| !ready.contains(node)));
    let list =
        |nodes: &BTreeSet<NodeId>| words::some(nodes.iter().map(|&node| &region.node(node).name), MOST_NAMED);
    if !lacking.is_empty() {
        say!("These nodes are not known to have release {number} ready: {}.", list(&lacking))?;
    }
    let blocked = cut_off(&plan, &(&lacking - &given_up));
    ensure!(
        blocked.is_empty(),
        "the switch would cut off {}. Bring the release to the nodes that lack it, or list each with --give-up",
        list(&blocked)
    );
    if let Some(lost) = Some(cut_off(&plan, &lacking)).filter(|lost| !lost.is_empty()) {
        warn(format_args!("until those get the release, it cuts off {}", list(&lost)));
    }

    let needs_air = survey.heard_by_radio().any(|node| ready.contains(&node));
    let lead_s = args.in_s.unwrap_or(LEAD_S[usize::from(needs_air)]);
    let (address, stream) = runtime.block_on(super::dial(&plan, args.node))?;
    let at_s = UNIX_EPOCH.elapsed()?.as_secs() + u64::from(lead_s);
    let word = Word::sign(&key, Switch { number, wire: release.mark().wire.clone(), at_s, lead_s });
    let shelf = Shelf::of(key.public(), None, Some(word.clone()));
    runtime
        .block_on(super::give(stream, &keys, shelf))
        .with_context(|| format!("{address} has not taken the word"))?;
    say!("The region switches to release {number} in {}.", words::span(lead_s.into()))?;

    if !region.channels.is_empty() {
        let mut deployment = Deployment::open(&args.folder)?;
        let signed =
            deployment.sign_switch(&word.signed, least_serial()).context("the word can't go by radio")?;
        let plan = deployment.watching()?.0;
        let serial = plan.serial;
        let offered =
            runtime.block_on(harbor_daemon::offer_plan(&address, &keys, signed.into(), plan.into()));
        offered
            .with_context(|| format!("publish plan {serial} at once, as it takes the word to the radios"))?;
        say!("Plan {serial} takes the word to the radios.")?;
    }
    let file = args.release.with_extension("switch");
    harbor_lasting::replace(&file, 0o644, &word.signed)
        .with_context(|| format!("cannot write {}", file.display()))?;
    say!(
        "A node that misses it catches up by link or truck, or from a stick with the release and {}.",
        file.display()
    )?;
    runtime.shutdown_background();
    Ok(())
}

/// The nodes with residents from which a desk can be reached now, and none without the `lost` nodes.
/// In a region with no desk, those that are lost themselves.
fn cut_off(plan: &Plan, lost: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let region = &plan.region;
    let has_residents = |node: &NodeId| {
        let node = region.node(*node);
        node.kind == NodeKind::Gateway || node.kind == NodeKind::Radio && node.site.apps.is_some()
    };
    let reach = |lost: &BTreeSet<NodeId>| {
        let (mut reached, mut open) =
            (BTreeSet::new(), Vec::from_iter(region.desks.iter().map(|desk| desk.home)));
        while let Some(node) = open.pop() {
            if plan.key(node).is_none() || lost.contains(&node) || !reached.insert(node) {
                continue;
            }
            let links = region.links.iter().filter(|link| [link.a, link.b].contains(&node));
            open.extend(links.flat_map(|link| [link.a, link.b]));
            for channel in region.channels.iter().filter(|channel| channel.members.contains(&node)) {
                open.extend(channel.members.iter().filter(|&&other| region.in_range(channel, node, other)));
            }
        }
        reached
    };
    let parted = if region.desks.is_empty() { lost.clone() } else { &reach(&BTreeSet::new()) - &reach(lost) };
    parted.into_iter().filter(has_residents).collect()
}

#[cfg(test)]
mod tests {
    use harbor_region::{Desk, Region};

    use super::*;

    #[test]
    fn a_node_that_lacks_the_release_cuts_off_its_residents_and_those_with_no_other_way() -> anyhow::Result<()>
    {
        let mut region = Region::parse(
            r#"
            node = [
                { name = "hall", kind = "gateway", storage_mib = 64 },
                { name = "north", kind = "relay", storage_mib = 64 },
                { name = "south", kind = "radio", storage_mib = 64 },
                { name = "farm", kind = "gateway", storage_mib = 64 },
            ]
            link = [
                { name = "a", a = "hall", b = "north", carrier = "fiber", rate_bps = 1000000 },
                { name = "b", a = "north", b = "farm", carrier = "fiber", rate_bps = 1000000 },
                { name = "c", a = "hall", b = "south", carrier = "wifi", rate_bps = 1000000 },
            ]
            channel = [{ name = "bay", members = ["south", "farm"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, duty = 0.1 }]
            "#,
        )?;
        region.desks.push(Desk { name: "desk".into(), key: [1; 32], home: NodeId(0) });
        let plan = Plan::unkeyed(region);
        for (lost, cut) in [(&[1][..], &[][..]), (&[2], &[]), (&[1, 2], &[3]), (&[3], &[3]), (&[0], &[0, 3])]
        {
            let [lost, cut] = [lost, cut].map(|nodes| BTreeSet::from_iter(nodes.iter().copied().map(NodeId)));
            assert_eq!(cut_off(&plan, &lost), cut);
        }
        Ok(())
    }
}
