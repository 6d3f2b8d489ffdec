//! The order in which a channel's members take slots. Each works it out alike from the plan.

use harbor_region::{Channel, Region};

use super::Timing;
use crate::wire::Member;

/// An answer is sensed within so many slots of its request's end.
const ANSWER_SLOTS: u32 = 3;

pub struct Ring {
    /// Each member's slot.
    places: Vec<u32>,
    /// The slots of one lap.
    pub slots: u32,
    /// Any two members with fewer slots than this between them can sense each other.
    pub earshot: u32,
}

impl Ring {
    /// Members stand by their bearing from the middle, so those who follow each other can sense each other. Two who
    /// can't are kept so far apart that the later hears the answer to the earlier's request.
    pub fn new(region: &Region, channel: &Channel, timing: &Timing) -> Self {
        let count = channel.members.len();
        let site = |member: usize| region.node(channel.members[member]);
        let x_km = (0..count).map(|it| site(it).x_km).sum::<f64>() / count as f64;
        let y_km = (0..count).map(|it| site(it).y_km).sum::<f64>() / count as f64;
        let bearing = |member| (site(member).y_km - y_km).atan2(site(member).x_km - x_km);
        let mut order = Vec::from_iter(0..count);
        order.sort_by(|&a, &b| bearing(a).total_cmp(&bearing(b)));

        let guard = timing.control.div_duration_f64(timing.slot) as u32 + ANSWER_SLOTS;
        let is_hidden =
            |a: usize, b: usize| a != b && !region.in_range(channel, channel.members[a], channel.members[b]);
        let mut places = vec![0; count];
        // The first slot that a member could have after these.
        let after = |earlier: &[usize], member: usize, places: &[u32]| {
            let near = earlier.iter().rev().take(guard as usize);
            near.map(|&it| places[it] + if is_hidden(it, member) { guard } else { 1 }).max().unwrap_or(0)
        };
        for (rank, &member) in order.iter().enumerate() {
            places[member] = after(&order[..rank], member, &places);
        }
        let laps = order.iter().map(|&member| after(&order, member, &places) - places[member]);
        let ring = Self { slots: laps.max().unwrap_or(1), places, earshot: u32::MAX };
        let hidden =
            (0..count).flat_map(|a| (0..count).map(move |b| (a, b))).filter(|&(a, b)| is_hidden(a, b));
        let earshot = hidden.map(|(a, b)| ring.between(a as Member, b as Member)).min().unwrap_or(u32::MAX);
        Self { earshot, ..ring }
    }

    pub fn has(&self, member: Member) -> bool {
        usize::from(member) < self.places.len()
    }

    /// The slots that lie between two members. From one to itself, that is all the others.
    pub fn between(&self, from: Member, to: Member) -> u32 {
        let [from, to] = [from, to].map(|member| self.places[usize::from(member)]);
        (to + self.slots - from - 1) % self.slots
    }
}
