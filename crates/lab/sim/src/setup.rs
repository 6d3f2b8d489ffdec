//! Makes a scenario's apps, hosts, links and channels from the seed, and deals them out to the shards.

use std::sync::Arc;

use harbor_bundle::Instant;
use harbor_physics::Spectrum;
use harbor_region::{ChannelId, LinkId};
use harbor_scenario::{Action, ResidentId, Scenario, StartDisk};
use harbor_town::Town;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::apps::unix_time;
use crate::host::Host;
use crate::links::TcpLink;
use crate::partition::Partition;
use crate::plans::Edition;
use crate::radios::{Radios, profile};
use crate::shard::{Order, Parts, Shard};
use crate::{Error, Options, ZERO};

/// Nodes boot at random within this, so that their timers are out of step as real ones are.
const BOOT_SPREAD_US: u64 = 1_000_000;

/// The shards have their orders up to time zero.
pub(crate) fn shards(scenario: &Scenario, options: &Options) -> Result<(Partition, Vec<Shard>), Error> {
    let (region, mut rng) = (Arc::new(scenario.region.in_lab()), ChaCha8Rng::seed_from_u64(options.seed));
    let slacks = region.channels.iter().map(|channel| profile(channel, options).slack(&region, channel));
    let spectrum = Spectrum::if_needed(&region, options.paths, options.seed);
    let partition = Partition::new(&scenario.region, &Vec::from_iter(slacks), spectrum.is_some());

    let apps_seed = rng.random();
    let division = Arc::new(harbor_town::lab_plans(scenario, apps_seed, rng.random()));
    let shard_of = |who: ResidentId| Some(partition.shard_of(scenario.residents[who.index()].home));
    let mut towns =
        Town::found(scenario, &division, apps_seed, partition.shards, shard_of, unix_time(Instant::ZERO))?;
    towns.iter_mut().try_for_each(|town| town.set_devices(options.devices.clone(), unix_time(ZERO)))?;

    let mut parts = Vec::from_iter(towns.iter().map(|_| Parts::default()));
    let installed =
        Vec::from_iter(division.parts.iter().map(|it| Edition::new(it.signed().into(), it.plan.clone())));
    for node in region.node_ids() {
        let host = Host::new(&division, node, &installed, rng.random(), options);
        parts[partition.shard_of(node)].hosts.push(node.index(), host);
    }
    for (index, (link, shards)) in scenario.region.links.iter().zip(&partition.links).enumerate() {
        for &shard in shards {
            let mut link = TcpLink::new(LinkId(index as u16), link, rng.random());
            link.is_shared = shards.len() > 1;
            parts[shard].links.push(index, link);
        }
    }
    for (index, shards) in partition.channels.iter().enumerate() {
        for &shard in shards {
            let mut radios = Radios::new(&region, ChannelId(index as u16), options, rng.random());
            spectrum.iter().for_each(|spectrum| radios.join(spectrum));
            if shards.len() > 1 {
                radios.share(shard == shards[0]);
            }
            parts[shard].channels.push(index, radios);
        }
    }

    parts[0].spectrum = spectrum;
    let editions = Arc::default();
    let shard = |(parts, town)| Shard::new(Arc::clone(&region), parts, town, Arc::clone(&editions));
    let mut shards = Vec::from_iter(parts.into_iter().zip(towns).map(shard));
    let boot = |node| (Instant::from_micros(rng.random_range(0..BOOT_SPREAD_US)), node);
    let mut boots: Vec<_> = region.node_ids().map(boot).collect();
    boots.sort_unstable();
    for (at, node) in boots {
        let start = Action::Start { nodes: vec![node], disk: StartDisk::Kept };
        shards[partition.shard_of(node)].orders.push_back((at, Order::Action(start.into())));
    }
    shards.iter_mut().for_each(|shard| shard.orders.push_back((ZERO, Order::SetClocks)));
    Ok((partition, shards))
}
