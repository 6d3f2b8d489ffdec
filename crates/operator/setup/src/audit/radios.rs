//! Channels whose members can't hear each other, or that the law or a neighbour rules out.

use std::time::Duration;

use harbor_region::input::quoted;
use harbor_region::{Band, Channel, ChannelId, Dialect, ModemKind, Port, Tuning};

use super::Auditor;
use super::ground::{FARTHEST_HOP_KM, MOST_LOSS};
use crate::spectrum::{in_earshot, overlap, own_tunings, tuning_of};

/// LoRa's slowest common setting takes 9 s for its largest frame.
const LONGEST_FRAME: Duration = Duration::from_secs(20);
/// How far a stated rate may be from the tuning's, as a ratio.
const RATE_TOLERANCE: f64 = 1.25;
/// A frame's header and tag, and the least room in which nodes send a bulletin.
const LEAST_BULLETIN_FRAME_BYTES: usize = 48;
const MOST_CLASHES: usize = 20;

impl Auditor<'_> {
    pub(super) fn radios(&mut self) {
        let (region, mut modemless) = (self.region, Vec::new());
        for (id, channel) in (0..).map(ChannelId).zip(&region.channels) {
            let on = format!("on channel {},", quoted(&channel.name));
            self.members(channel, &on);
            self.timing(channel, &on);
            self.dialects(id, channel, &on);
            self.unseen_duty(id, channel, &on);
            let has_modem = |node| region.node(node).site.modems.iter().any(|modem| modem.channel == id);
            modemless
                .extend(channel.members.iter().filter(|&&node| !has_modem(node) && !region.is_guest(node)));
        }
        self.warn_of(&self.live(modemless), "a channel has no [[node.modem]] at");
        let shares_a_port = |node| {
            let modems = &region.node(node).site.modems;
            modems
                .iter()
                .enumerate()
                .any(|(index, a)| modems[..index].iter().any(|b| is_same_port(&a.port, &b.port)))
        };
        self.refuse(&self.those(shares_a_port), "one modem is given for two channels at");
        self.clashes();
    }

    fn members(&mut self, channel: &Channel, on: &str) {
        let (region, members) = (self.region, self.live(channel.members.iter().copied()));
        let nearest_km = |a| {
            let heard = members.iter().filter(|&&b| a != b && region.in_range(channel, a, b));
            heard.map(|&b| region.distance_km(a, b)).reduce(f64::min)
        };
        let those = |test: fn(Option<f64>) -> bool| {
            Vec::from_iter(members.iter().copied().filter(|&node| test(nearest_km(node))))
        };
        self.warn_of(&those(|km| km.is_none()), &format!("{on} nobody is in range of"));
        let beyond = those(|km| km.is_some_and(|km| km > FARTHEST_HOP_KM));
        self.warn_of(&beyond, &format!("{on} nobody is within {FARTHEST_HOP_KM} km of"));
    }

    fn timing(&mut self, channel: &Channel, on: &str) {
        let frame = channel.airtime(channel.frame_bytes);
        let takes =
            format!("{on} a full frame takes {:.1} s at {} bit/s", frame.as_secs_f64(), channel.rate_bps);
        let allowance = channel.allowance();
        if frame > allowance {
            self.found.errors.push(format!(
                "{takes}, and \"duty\" allows only {:.1} s in each window",
                allowance.as_secs_f64()
            ));
        } else if frame > LONGEST_FRAME {
            self.found.warnings.push(format!("{takes}; three thousand is written 3000 or 3_000"));
        }
        if channel.frame_bytes < LEAST_BULLETIN_FRAME_BYTES {
            self.found.warnings.push(format!(
                "{on} no alert or plan can spread, as frames are under {LEAST_BULLETIN_FRAME_BYTES} bytes"
            ));
        }
        if channel.loss >= MOST_LOSS {
            self.found
                .warnings
                .push(format!("{on} nearly every frame is lost; \"loss\" is a share, so 1% is 0.01"));
        }
    }

    /// The parser has checked a channel that is tuned as a whole. These are tuned modem by modem.
    fn dialects(&mut self, id: ChannelId, channel: &Channel, on: &str) {
        let tunings = own_tunings(self.region, id);
        let Some(&(first, tuning)) = tunings.first() else { return };
        type Setting = (&'static str, fn(&Tuning) -> u32);
        let settings: [Setting; 3] = [
            ("frequency_hz", |tuning| tuning.frequency_hz),
            ("bandwidth_hz", |tuning| tuning.bandwidth_hz),
            ("spreading_factor", |tuning| tuning.spreading_factor.into()),
        ];
        for (key, of) in settings {
            let others = self.live(tunings.iter().filter(|(_, own)| of(own) != of(&tuning)).map(|own| own.0));
            self.refuse(
                &others,
                &format!("{on} {} has {key} = {}, and can't hear", self.name(first), of(&tuning)),
            );
        }
        let is_plain = |node| {
            let mut modems = self.region.node(node).site.modems.iter();
            modems.any(|modem| modem.channel == id && !matches!(modem.dialect, Dialect::RNode(_)))
        };
        let plain = self.live(channel.members.iter().copied().filter(|&node| is_plain(node)));
        self.warn_of(
            &plain,
            &format!("{on} {} has an RNode, whose framing is not spoken by", self.name(first)),
        );

        let (stated, tuned) = (f64::from(channel.rate_bps), f64::from(tuning.rate_bps()));
        if (stated / tuned).max(tuned / stated) > RATE_TOLERANCE {
            self.found
                .warnings
                .push(format!("{on} \"rate_bps\" is {stated}, but the modems' tuning gives {tuned}"));
        }
        let breach = |(_, own): &(_, Tuning)| {
            Band::around(own.frequency_hz)?.check(own, channel.duty, channel.duty_window).err()
        };
        if let Some(breach) = tunings.iter().find_map(breach).filter(|_| channel.radio.band.is_none()) {
            self.found
                .warnings
                .push(format!("{on} {}; under other rules, write band = \"other\"", breach.cause));
        }
    }

    /// A plain KISS modem may keep frames while the channel is busy and send them all later, so no node can hold it to a duty.
    fn unseen_duty(&mut self, id: ChannelId, channel: &Channel, on: &str) {
        let is_plain = |&node: &_| {
            let mut modems = self.region.node(node).site.modems.iter();
            channel.radio.modem == Some(ModemKind::Kiss) && !self.region.is_guest(node)
                || modems.any(|modem| modem.channel == id && matches!(modem.dialect, Dialect::Kiss))
        };
        let plain = self.live(channel.members.iter().copied().filter(is_plain));
        let words = format!(
            "{on} a plain KISS modem can pass its duty, as it never says when a frame has left. Use \"kiss-ackmode\" or \"direwolf\", or \
             write band = \"other\" in the [[channel]] to accept that. There is one at"
        );
        match channel.radio.band {
            Some(Band::Eu868 | Band::Eu866) => self.refuse(&plain, &words),
            None if channel.duty < 1.0 => self.warn_of(&plain, &words),
            None | Some(Band::Us915 | Band::Other) => {}
        }
    }

    fn clashes(&mut self) {
        let region = self.region;
        let tuned = (0..)
            .map(ChannelId)
            .zip(&region.channels)
            .filter_map(|(id, one)| Some((one, tuning_of(region, id)?)));
        let tuned: Vec<_> = tuned.collect();
        let pairs =
            tuned.iter().enumerate().flat_map(|(index, a)| tuned[index + 1..].iter().map(move |b| (a, b)));
        let clashes = pairs.filter(|(a, b)| overlap(&a.1, &b.1)).filter_map(|(a, b)| {
            let [here, there] = in_earshot(region, [a.0, b.0])?;
            let place = match here == there {
                true => format!("{} is on both", self.name(here)),
                false => format!("{} is in range of {}", self.name(here), self.name(there)),
            };
            let (names, mhz) = ([a.0, b.0].map(|one| quoted(&one.name)), f64::from(a.1.frequency_hz) / 1e6);
            Some(format!(
                "channels {} share the frequency {mhz} MHz, and {place}, so they jam each other",
                names.join(" and ")
            ))
        });
        let clashes: Vec<_> = clashes.take(MOST_CLASHES).collect();
        self.found.warnings.extend(clashes);
    }
}

fn is_same_port(a: &Port, b: &Port) -> bool {
    match (a, b) {
        (Port::Serial { device: a, .. }, Port::Serial { device: b, .. }) => a == b,
        _ => a == b,
    }
}
