//! `harbor terminal`: a deputy gives a node a link through a satellite terminal that nobody had planned.
//!
//! Every connection is made from here, so the terminal may be behind NAT.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use harbor_daemon::{Config, fetch_plan, offer_plan};
use harbor_region::input::{Names, quoted};
use harbor_region::{
    Addition, KeyFile, Link, Medium, NewGateway, NodeId, NodeKeys, NodeKind, OperatorId, OperatorKey, Plan,
    Position,
};
use harbor_setup::{fresh_secret, install_key, install_plan, read_plan};

use crate::output::{complain, say};

/// A node takes a plan up 15 s after it arrives, and a large one may take a minute to cross.
const PATIENCE: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The deputy's key, from `harbor region deputy`
    key: PathBuf,
    /// The folder of the running node on this machine, or with --new the folder to make
    folder: PathBuf,
    /// The node to dial, whose address the internet can reach [default: the first relay that answers]
    #[arg(long, value_name = "NODE")]
    to: Option<String>,
    /// What the terminal carries in its slower direction
    #[arg(long, default_value_t = usual().rate_bps)]
    rate_bps: u64,
    /// Its delay one way
    #[arg(long, default_value_t = usual().delay.as_millis() as u64)]
    delay_ms: u64,
    /// Add a new gateway of this name
    #[arg(long, value_name = "NAME", requires_all = ["region", "at"])]
    new: Option<String>,
    /// Any plan of the region that lists the node to dial
    #[arg(long, value_name = "FILE", requires = "new")]
    region: Option<PathBuf>,
    /// Where the new gateway is: "LATITUDE, LONGITUDE", or the name of a node beside it
    #[arg(long, value_name = "PLACE", requires = "new", allow_hyphen_values = true)]
    at: Option<String>,
    /// Where it listens for residents' apps
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:4557", requires = "new")]
    apps: SocketAddr,
    /// Where it listens for other nodes
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:4556", requires = "new")]
    listen: SocketAddr,
    /// Where it serves its status
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:4558", requires = "new")]
    status: SocketAddr,
}

fn usual() -> Link {
    Link::usual(String::new(), [NodeId(0); 2], Medium::Satellite)
}

/// The newest plan that has been seen.
struct Newest {
    signed: Vec<u8>,
    plan: Arc<Plan>,
    founder: OperatorId,
    /// They only prove that a node's gossip key is known here.
    keys: NodeKeys,
}

impl Newest {
    async fn catch_up_with(&mut self, address: &str) -> anyhow::Result<()> {
        let later = fetch_plan(address, &self.keys, self.plan.serial).await?;
        later.map_or(Ok(()), |signed| self.take(signed.into()))
    }

    fn take(&mut self, signed: Vec<u8>) -> anyhow::Result<()> {
        (self.plan, self.signed) = (Plan::open(&signed, &self.founder)?.into(), signed);
        Ok(())
    }

    fn find(&self, name: &str) -> Result<NodeId, String> {
        Names::of("node", self.plan.region.nodes.iter().map(|node| &*node.name)).find(name).map(NodeId::at)
    }

    /// Returns once the node runs it, or a later one that has the link too.
    async fn give_to(&self, name: &str, address: &str, link: &Link) -> anyhow::Result<()> {
        let (deadline, serial) = (Instant::now() + PATIENCE, self.plan.serial);
        let offered = offer_plan(address, &self.keys, self.signed.clone().into(), self.plan.clone()).await;
        offered.with_context(|| format!("cannot give {} the plan", quoted(name)))?;
        loop {
            if let Ok(Some(running)) = fetch_plan(address, &self.keys, serial - 1).await {
                let has_link = Plan::open(&running, &self.founder)?.region.links.contains(link);
                ensure!(has_link, "another plan has reached {} meanwhile; run this again", quoted(name));
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "{} has not taken up plan {serial}, and its status says why",
                quoted(name)
            );
            tokio::time::sleep(3 * LOOK_EVERY).await;
        }
    }

    /// The node to dial and its address, with whatever plan it runs.
    async fn reach_far_end(&mut self, name: Option<&str>) -> anyhow::Result<(NodeId, String)> {
        let (plan, named) =
            (self.plan.clone(), name.map(|it| self.find(it)).transpose().map_err(anyhow::Error::msg)?);
        let is_wanted =
            |&id: &NodeId| named.map_or(plan.region.node(id).kind == NodeKind::Relay, |named| id == named);
        for id in plan.region.node_ids().filter(is_wanted).filter(|&id| plan.key(id).is_some()) {
            let node = plan.region.node(id);
            let Some(address) = &node.site.address else { continue };
            match self.catch_up_with(address).await {
                Ok(()) => return Ok((id, address.clone())),
                Err(error) => {
                    complain(format_args!("{} does not answer at {address}: {error:#}", quoted(&node.name)))
                }
            }
        }
        bail!(
            "nothing was changed, as no node with an address answers. Check the terminal, or name another node with --to"
        )
    }

    fn place_km(&self, place: &str) -> anyhow::Result<[f64; 2]> {
        let region = &self.plan.region;
        let (position, origin) = match (self.find(place), Position::parse(place), region.origin) {
            (Ok(id), ..) => return Ok([region.node(id).x_km, region.node(id).y_km]),
            (_, Ok(position), Some(origin)) => (position, origin),
            (Err(cause), ..) => {
                bail!("--at takes a node's name, or a latitude and longitude if the plan has those: {cause}")
            }
        };
        position
            .check_near(origin, &region.name)
            .map_err(|cause| anyhow::anyhow!("--at is not in the region: {cause}"))?;
        Ok(position.on_grid(origin))
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    harbor_daemon::runtime()?.block_on(connect(&args))?;
    Ok(ExitCode::SUCCESS)
}

async fn connect(args: &Args) -> anyhow::Result<()> {
    let deputy = OperatorKey::load(&args.key)?;
    let config = args.new.is_none().then(|| Config::load(&args.folder.join("node.toml"))).transpose()?;
    let file =
        args.region.as_ref().or(config.as_ref().map(|it| &it.region)).context("--new needs --region")?;
    let (signed, plan) = read_plan(file)?;
    let (founder, keys) = (OperatorId::claimed_by(&signed)?, deputy.watching_keys());
    let mut newest = Newest { signed, plan: plan.into(), founder, keys };
    let near = config.as_ref().map(|config| on_this_machine(config.listen.links));
    if let Some(address) = &near {
        let answered = newest.catch_up_with(address).await;
        answered.with_context(|| {
            format!("the node of {} is not running, or the key is another region's", args.folder.display())
        })?;
    }
    let (far, far_address) = newest.reach_far_end(args.to.as_deref()).await?;

    let key_path = config.as_ref().map_or_else(|| args.folder.join("node.key"), |config| config.key.clone());
    let key = match &args.new {
        Some(name) if !key_path.exists() => {
            KeyFile { node: name.trim().into(), keys: deputy.node_keys(fresh_secret()?), operator: founder }
        }
        _ => KeyFile::load(&key_path)?,
    };
    let is_meant = key.operator == founder && args.new.as_ref().is_none_or(|name| name.trim() == key.node);
    ensure!(is_meant, "{} is the folder of {}; choose another", args.folder.display(), quoted(&key.node));
    let link = add_link(args, &deputy, &key, far, &mut newest)?;

    // Before the network trusts the key, so that no failure loses it.
    if config.is_none() {
        install_key(&args.folder, &key)?;
    }
    let far_name = &newest.plan.region.node(far).name;
    let Some((config, near)) = config.zip(near) else {
        newest.give_to(far_name, &far_address, &link).await?;
        install_plan(&args.folder, &newest.signed, &newest.plan, link.a)?;
        let (name, far, folder) = (quoted(&key.node), quoted(far_name), args.folder.display());
        say!(
            "{far} awaits {name}. Start it with `harbor launch {folder}/node.toml`, or make its kit with `harbor pi`."
        )?;
        return Ok(());
    };
    // The far end first, as only it can tell the rest of the network.
    newest.give_to(far_name, &far_address, &link).await?;
    newest.give_to(&key.node, &near, &link).await?;
    let (status, deadline) = (on_this_machine(config.listen.status), Instant::now() + PATIENCE);
    while !harbor_daemon::fetch_report(&status)?.node.links.iter().any(|it| it.name == link.name && it.up) {
        ensure!(
            Instant::now() < deadline,
            "the link is in the plan, but is not up; `harbor status` says why"
        );
        tokio::time::sleep(LOOK_EVERY).await;
    }
    say!("The link {} is up, and carries mail.", quoted(&link.name))?;
    Ok(())
}

/// A second run finds what the first has added.
fn add_link(
    args: &Args,
    deputy: &OperatorKey,
    key: &KeyFile,
    far: NodeId,
    newest: &mut Newest,
) -> anyhow::Result<Link> {
    let plan = newest.plan.clone();
    let listed = plan.node_with(&key.keys);
    let is_it = |link: &&Link| Some(link.a) == listed && link.b == far && link.is_metered();
    if let Some(link) = plan.region.links.iter().find(is_it) {
        return Ok(link.clone());
    }
    ensure!(
        plan.region.deputies.iter().any(|it| it.key == deputy.id().0),
        "plan {} lists no deputy with this key; the operator must sign and publish after `harbor region deputy`",
        plan.serial
    );
    let node = match (listed, &args.at) {
        (Some(_), _) => None,
        (None, None) => bail!(
            "plan {} doesn't trust {}; if a deputy added it, stop it and run this with --new again",
            plan.serial,
            quoted(&key.node)
        ),
        (None, Some(place)) => {
            let (listen, apps, status, place_km) =
                (args.listen, args.apps, args.status, newest.place_km(place)?);
            Some(NewGateway {
                name: key.node.clone(),
                key: key.keys.public(),
                place_km,
                listen,
                apps,
                status,
            })
        }
    };
    let ends = [listed.unwrap_or(NodeId::at(plan.region.nodes.len())), far];
    let (rate_bps, delay) = (args.rate_bps, Duration::from_millis(args.delay_ms));
    newest.take(
        deputy.add_to(&newest.signed, Addition { node, ends, medium: Medium::Satellite, rate_bps, delay }),
    )?;
    newest.plan.is_in_time(UNIX_EPOCH.elapsed()?.as_secs())?;
    newest.plan.region.links.last().cloned().context("the plan lacks the link")
}

fn on_this_machine(mut listener: SocketAddr) -> String {
    if listener.ip().is_unspecified() {
        listener.set_ip(if listener.is_ipv4() {
            Ipv4Addr::LOCALHOST.into()
        } else {
            Ipv6Addr::LOCALHOST.into()
        });
    }
    listener.to_string()
}
