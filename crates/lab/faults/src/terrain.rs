//! Draws a small region: a tree of districts with a few extra joins, of every carrier.

use std::time::Duration;

use harbor_region::{Channel, Link, LinkId, Medium, ModemKind, Node, NodeId, NodeKind, Region, Site, Window};

use crate::dice::Dice;

pub(crate) const MODEMS: [ModemKind; 6] = {
    use ModemKind::{Ideal, MeshCore, RNode, Sx1262};
    [Ideal, Ideal, Sx1262, Sx1262, MeshCore, RNode]
};

/// A district's nodes stand in a row this far apart, so a range of 4 or 7 km hides some from others.
const SPACING_KM: f64 = 3.0;
const KIB: u64 = 1 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Join {
    Fiber,
    Satellite,
    Window,
    Radio,
}

struct District {
    gateways: Vec<NodeId>,
    members: Vec<NodeId>,
    channel: Option<usize>,
}

struct Surveyor<'a> {
    dice: &'a mut Dice,
    region: Region,
    has_tiny_stores: bool,
    has_odd_radios: bool,
}

/// Every node of it can reach every other, if only by radio or through windows.
pub(crate) fn draw(dice: &mut Dice) -> Region {
    loop {
        let (has_tiny_stores, has_odd_radios) = (dice.chance(0.25), dice.chance(0.5));
        let region = Region { name: "trial".into(), ..Region::default() };
        let region = Surveyor { dice, region, has_tiny_stores, has_odd_radios }.survey();
        if region.nodes.len() > 1 && is_connected(&region, &[], &[]) {
            return region;
        }
    }
}

/// Whether all other nodes reach each other without these nodes and links.
pub(crate) fn is_connected(region: &Region, dead: &[NodeId], cut: &[LinkId]) -> bool {
    let is_wired = |a, b| {
        let mut links = (0..).map(LinkId).zip(&region.links).filter(|(id, _)| !cut.contains(id));
        links.any(|(_, link)| (link.a, link.b) == (a, b) || (link.a, link.b) == (b, a))
    };
    let is_heard = |a, b| {
        let joins =
            |on: &Channel| on.members.contains(&a) && on.members.contains(&b) && region.in_range(on, a, b);
        region.channels.iter().any(joins)
    };
    let mut unreached: Vec<_> = region.node_ids().filter(|node| !dead.contains(node)).collect();
    let Some(first) = unreached.pop() else { return false };
    let mut open = vec![first];
    while let Some(a) = open.pop() {
        open.extend(unreached.extract_if(.., |&mut b| is_wired(a, b) || is_heard(a, b)));
    }
    unreached.is_empty()
}

impl Surveyor<'_> {
    fn survey(mut self) -> Region {
        use Join::{Fiber, Radio, Satellite, Window};
        let joins = self.dice.pick(&[
            &[Fiber, Radio][..],
            &[Fiber, Radio],
            &[Radio],
            &[Fiber],
            &[Fiber, Satellite, Window],
            &[Fiber, Satellite, Window, Radio, Radio],
        ]);
        let count = self.dice.within(1..6);
        let mut districts: Vec<_> = (0..count).map(|_| self.district(joins.contains(&Radio))).collect();
        let is_chain = self.dice.chance(0.5);
        for later in 1..count {
            let parent = if is_chain { later - 1 } else { self.dice.within(0..later) };
            let other = self.dice.within(0..later);
            for (earlier, chance) in [(parent, 1.0), (parent, 0.7), (other, 0.2)] {
                if self.dice.chance(chance) {
                    let (join, pair) = (self.dice.pick(joins), districts.get_disjoint_mut([earlier, later]));
                    self.join(join, pair.expect("two districts"));
                }
            }
        }
        self.region
    }

    fn district(&mut self, has_radios: bool) -> District {
        let gateways = self.dice.pick(if has_radios { &[0, 1, 1, 2, 2, 3] } else { &[1, 1, 2] });
        let radios = if has_radios { self.dice.within(usize::from(gateways == 0)..4) } else { 0 };
        let kind = |place| if place < gateways { NodeKind::Gateway } else { NodeKind::Radio };
        let members: Vec<_> = (0..gateways + radios).map(|place| self.node(kind(place), place)).collect();
        let mut district = District { gateways: members[..gateways].to_vec(), members, channel: None };
        for pair in district.gateways.windows(2) {
            self.link(Medium::Wifi, [pair[0], pair[1]], None);
        }
        if radios > 0 && district.members.len() > 1 {
            self.channel_of(&mut district);
        }
        district
    }

    fn join(&mut self, join: Join, [a, b]: [&mut District; 2]) {
        if join == Join::Radio || a.gateways.is_empty() || b.gateways.is_empty() {
            return if self.dice.chance(0.5) { self.bridge(a, b) } else { self.bridge(b, a) };
        }
        let [a, b] = [a, b].map(|district| self.dice.pick(&district.gateways));
        match join {
            Join::Fiber if self.dice.chance(0.3) => {
                let relay = self.node(NodeKind::Relay, 0);
                self.link(Medium::Fiber, [a, relay], None);
                self.link(Medium::Fiber, [b, relay], None);
            }
            Join::Window => {
                let every = Duration::from_secs(self.dice.pick(&[120, 300, 900]));
                let open = Duration::from_secs(self.dice.pick(&[15, 30, 60]));
                let window = Window { every, open, offset: self.dice.time(every - open) };
                let medium = self.dice.pick(&[Medium::Satellite, Medium::Wifi]);
                self.link(medium, [a, b], Some(window));
            }
            Join::Satellite => self.link(Medium::Satellite, [a, b], None),
            Join::Fiber | Join::Radio => self.link(Medium::Fiber, [a, b], None),
        }
    }

    /// Gives the last few members of one district a modem on the other's channel.
    fn bridge(&mut self, from: &District, to: &mut District) {
        let channel = self.channel_of(to);
        let members = &mut self.region.channels[channel].members;
        for node in from.members.iter().rev().take(self.dice.pick(&[1, 1, 2, 3])) {
            if !members.contains(node) {
                members.push(*node);
            }
        }
    }

    fn node(&mut self, kind: NodeKind, place: usize) -> NodeId {
        let id = NodeId::at(self.region.nodes.len());
        let is_tiny = self.has_tiny_stores && self.dice.chance(0.6);
        self.region.nodes.push(Node {
            name: format!("{kind:?}-{}", id.0).to_lowercase(),
            kind,
            x_km: SPACING_KM * place as f64,
            y_km: 0.0,
            storage_bytes: KIB * if is_tiny { self.dice.pick(&[32, 64, 256]) } else { 16 * KIB },
            revoked: false,
            site: Site::default(),
        });
        id
    }

    fn link(&mut self, medium: Medium, mut ends: [NodeId; 2], window: Option<Window>) {
        let (rate_bps, delay_ms, loss) = match medium {
            Medium::Fiber => (1_000_000_000, 2, 0.0),
            Medium::Wifi => (10_000_000, 5, self.dice.pick(&[0.0, 0.01, 0.05])),
            Medium::Satellite => (self.dice.pick(&[9600, 256_000]), 300, 0.01),
        };
        ends.rotate_left(self.dice.within(0..2));
        let ([a, b], delay) = (ends, Duration::from_millis(delay_ms));
        let name = format!("link-{}", self.region.links.len());
        self.region.links.push(Link { name, a, b, medium, rate_bps, delay, loss, window });
    }

    fn channel_of(&mut self, district: &mut District) -> usize {
        let (dice, channels) = (&mut *self.dice, &mut self.region.channels);
        *district.channel.get_or_insert_with(|| {
            let mut channel = Channel {
                name: format!("channel-{}", channels.len()),
                rate_bps: 3000,
                frame_bytes: 200,
                overhead: Duration::from_millis(40),
                loss: dice.pick(&[0.0, 0.05, 0.05, 0.2]),
                burst: dice.pick(&[1.0, 1.0, 4.0]),
                duty: dice.pick(&[0.01, 0.1, 0.1, 1.0]),
                duty_window: Duration::from_secs(3600),
                range_km: dice.pick(&[None, None, Some(4.0), Some(7.0)]),
                members: district.members.clone(),
                radio: Default::default(),
            };
            if self.has_odd_radios {
                channel.rate_bps = dice.pick(&[1200, 3000, 9600, 50_000]);
                channel.frame_bytes = dice.pick(&[32, 51, 127, 200, 255, 1500]);
                channel.overhead = Duration::from_millis(dice.pick(&[5, 40, 300]));
                channel.duty_window = Duration::from_secs(dice.pick(&[600, 3600]));
                lift_tiny_duty(&mut channel);
            }
            channels.push(channel);
            channels.len() - 1
        })
    }
}

/// The region with this kind of modem on every channel.
pub(crate) fn equipped(mut region: Region, kind: ModemKind) -> Region {
    region.equip(kind);
    region.channels.iter_mut().for_each(lift_tiny_duty);
    region
}

/// A modem must be able to send a few full frames within its allowance.
fn lift_tiny_duty(channel: &mut Channel) {
    if channel.duty_window.mul_f64(channel.duty) < 8 * channel.airtime(channel.frame_bytes) {
        channel.duty = 1.0;
    }
}
