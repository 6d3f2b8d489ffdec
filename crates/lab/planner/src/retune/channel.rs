//! Speeds up or splits one channel, so that each member still hears two of its *exits*.
//!
//! An exit is a member that has some other way on: a link that outlasts the fiber, a second modem, or a desk.

use std::collections::BTreeMap;

use harbor_region::{Channel, ChannelId, Dialect, Medium, NodeId, Region, Tuning};
use harbor_setup::{Spectrum, range_scale};

use crate::ground::{Ground, INTERFERENCE_REACH};

/// With fewer, one loss would cut a house off.
const WAYS_OUT: usize = 2;

pub struct Tuner<'a> {
    ground: &'a Ground,
    spectrum: &'a Spectrum,
    /// By node, in the region as it was given: its island, if it has a link or a desk, and its channels.
    ways_on: Vec<(Option<usize>, Vec<ChannelId>)>,
}

impl<'a> Tuner<'a> {
    pub fn new(ground: &'a Ground, spectrum: &'a Spectrum) -> Self {
        let region = ground.region();
        let ((island_of, _), mut ways_on) =
            (region.components(|link| region.is_lasting(link)), vec![(None, Vec::new()); region.nodes.len()]);
        let linked =
            region.links.iter().filter(|link| link.medium != Medium::Fiber).flat_map(|link| [link.a, link.b]);
        for site in linked.chain(ground.survey.dispatch_sites()) {
            ways_on[site.index()].0 = Some(island_of[site.index()]);
        }
        for (id, channel) in (0..).map(ChannelId).zip(&region.channels) {
            channel.members.iter().for_each(|site| ways_on[site.index()].1.push(id));
        }
        Self { ground, spectrum, ways_on }
    }

    /// Lowers its spreading factor by as much of `factors` as leaves each member its ways out.
    pub fn quicken(&self, region: &mut Region, id: ChannelId, factors: u8) {
        let (old, Some(tuning)) = (&region.channels[id.index()], self.tuning(region, id)) else { return };
        let (fastest, sure_km) = (tuning.spreading_factor.saturating_sub(factors), self.sure_range_km(old));
        let faster =
            (fastest.max(self.spectrum.fastest_factor())..tuning.spreading_factor).map(|spreading_factor| {
                let faster = Tuning { spreading_factor, ..tuning };
                let range_km = Some((100.0 * sure_km * range_scale(&faster, &tuning)).floor() / 100.0);
                let mut channel = Channel { range_km, ..old.clone() };
                channel.equip(old.radio.kind(), Some(faster));
                channel
            });
        if let Some(channel) = faster.into_iter().find(|new| self.keeps_ways_out(old, new)) {
            region.channels[id.index()] = channel;
        }
    }

    /// Deals its members over as many of `parts` frequencies as are free, and leave each member its ways out. The first
    /// part keeps the channel's name and frequency.
    pub fn split(&self, region: &mut Region, id: ChannelId, parts: usize) {
        let (old, count) = (region.channels[id.index()].clone(), region.channels.len());
        let Some(tuning) = self.tuning(region, id) else { return };
        for mut parts in (2..=parts).rev().filter_map(|parts| self.deal(&old, parts)) {
            region.channels[id.index()] = parts.remove(0);
            if parts
                .into_iter()
                .try_for_each(|part| self.add_on_free_frequency(region, part, &tuning))
                .is_some()
            {
                for (new, channel) in (0..).map(ChannelId).zip(&region.channels).skip(count) {
                    for site in &channel.members {
                        let modems = region.nodes[site.index()].site.modems.iter_mut();
                        modems.filter(|modem| modem.channel == id).for_each(|modem| modem.channel = new);
                    }
                }
                return;
            }
            region.channels.truncate(count);
        }
        region.channels[id.index()] = old;
    }

    /// `None` for a channel that the plan can't retune as a whole.
    fn tuning(&self, region: &Region, id: ChannelId) -> Option<Tuning> {
        let (channel, like) = (&region.channels[id.index()], &self.spectrum.like().radio);
        let mut modems = channel.members.iter().flat_map(|&site| &region.node(site).site.modems);
        let is_whole = modems.all(|modem| modem.channel != id || modem.dialect == Dialect::OfChannel);
        channel
            .lora()
            .filter(|_| is_whole && (channel.radio.modem, channel.radio.band) == (like.modem, like.band))
    }

    /// A high site stretches its channel's range, so the lowest pair has less.
    fn sure_range_km(&self, channel: &Channel) -> f64 {
        let mut sites = channel.members.clone();
        sites.sort_by(|&a, &b| self.ground.advantage([a; 2]).total_cmp(&self.ground.advantage([b; 2])));
        let ends = sites.first_chunk().zip(sites.last_chunk());
        let share =
            ends.map_or(1.0, |(&low, &high)| self.ground.advantage(low) / self.ground.advantage(high));
        share * self.ground.region().reach_km(channel)
    }

    fn is_exit(&self, site: NodeId) -> bool {
        let (island, channels) = &self.ways_on[site.index()];
        !self.ground.region().node(site).revoked && (island.is_some() || channels.len() > 1)
    }

    /// Up to as many as a site needs. Its own other way is one.
    fn ways_out(&self, channel: &Channel, site: NodeId) -> usize {
        let is_way =
            |&&exit: &&NodeId| self.is_exit(exit) && self.ground.region().in_range(channel, site, exit);
        channel.members.iter().filter(is_way).take(WAYS_OUT).count()
    }

    fn keeps_ways_out(&self, old: &Channel, new: &Channel) -> bool {
        let region = self.ground.region();
        let is_live = |site: &&NodeId| !region.node(**site).revoked;
        let is_heard = |channel: &Channel, site| {
            channel
                .members
                .iter()
                .filter(is_live)
                .any(|&other| other != site && region.in_range(channel, site, other))
        };
        new.members.iter().filter(is_live).all(|&site| {
            self.ways_out(new, site) >= self.ways_out(old, site)
                && (is_heard(new, site) || !is_heard(old, site))
        })
    }

    /// Exits that lead the same way go to different parts, so that each part still leads everywhere. Each house then
    /// joins the emptiest of the parts on which it has the most ways out.
    fn deal(&self, old: &Channel, count: usize) -> Option<Vec<Channel>> {
        // A part carries as far as the whole did, however near its own members are.
        let range_km = old.range_km.or(Some((100.0 * self.ground.region().reach_km(old)).ceil() / 100.0));
        let (mut parts, mut alike) = (
            vec![Channel { members: Vec::new(), range_km, ..old.clone() }; count],
            BTreeMap::<_, Vec<_>>::new(),
        );
        let (exits, houses): (Vec<NodeId>, Vec<NodeId>) =
            old.members.iter().partition(|&&site| self.is_exit(site));
        for exit in exits {
            let (island, channels) = &self.ways_on[exit.index()];
            alike.entry(island.ok_or(channels)).or_default().push(exit);
        }
        for (turn, exit) in alike.into_values().flatten().enumerate() {
            parts[turn % count].members.push(exit);
        }
        for house in houses {
            let merit = |part: &&mut Channel| (WAYS_OUT - self.ways_out(part, house), part.members.len());
            parts.iter_mut().min_by_key(merit)?.members.push(house);
        }
        for part in &mut parts {
            part.members = old.members.iter().copied().filter(|site| part.members.contains(site)).collect();
        }
        parts.iter().all(|part| part.members.len() > 1 && self.keeps_ways_out(old, part)).then_some(parts)
    }

    /// It gets a setting that carries as far as `tuning` does.
    fn add_on_free_frequency(&self, region: &mut Region, mut part: Channel, tuning: &Tuning) -> Option<()> {
        let (antenna, permit) = (self.ground.antenna_of(&part.members), self.ground.permit_of(&part.members));
        part.name = region.unused_name(*part.members.first_chunk()?);
        let range_km = part.range_km;
        part.range_km = range_km.map(|km| INTERFERENCE_REACH * km);
        let on = |frequency: &harbor_setup::Frequency| {
            Some(frequency.in_place_of(tuning, antenna)?.applied_to(part.clone()))
        };
        region.channels.push(Channel { range_km, ..self.spectrum.first_free(region, permit, on)? });
        Some(())
    }
}
