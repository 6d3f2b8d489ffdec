//! The plan as the radios see it: who hears whom, and what each channel can carry.

use harbor_bundle::Kind;
use harbor_carrier::{Capacity, Duty, Segment};
use harbor_modem::{Ledger, Spec};
use harbor_region::{Channel, ChannelId, Plan, Region};

use crate::station::timing;
use crate::wire::Member;
use crate::wire::frame::{Body, Frame, NEWS_BYTES};

/// Of a full frame's bytes, the share that is left for sealed ones after all headers and answers.
const SEALED_SHARE: f64 = 0.85;
/// A channel that is planned to lose everything still has a finite cost.
const LEAST_HEARD: f64 = 0.01;

/// It is costly to make, so nodes in one process share one.
pub struct Atlas {
    /// For each channel, who hears each member. `None` where everyone hears everyone.
    hearers: Vec<Option<Vec<Vec<Member>>>>,
}

impl Atlas {
    pub fn new(plan: &Plan) -> Self {
        Self { hearers: plan.region.channels.iter().map(|channel| hearers(&plan.region, channel)).collect() }
    }

    /// A member counts as hearing itself.
    pub(crate) fn hears(&self, channel: ChannelId, a: Member, b: Member) -> bool {
        let all = self.hearers[channel.index()].as_ref();
        a == b || all.is_none_or(|all| all[usize::from(a)].binary_search(&b).is_ok())
    }

    /// How many a member hears, unless that is everyone.
    pub(crate) fn neighbours(&self, channel: ChannelId, member: Member) -> Option<usize> {
        self.hearers[channel.index()].as_ref().map(|all| all[usize::from(member)].len())
    }

    /// Whether the receiver hears anyone who can't sense the sender.
    pub(crate) fn has_hidden_terminals(&self, channel: ChannelId, sender: Member, receiver: Member) -> bool {
        let all = self.hearers[channel.index()].as_ref();
        all.is_some_and(|all| {
            all[usize::from(receiver)].iter().any(|&other| !self.hears(channel, sender, other))
        })
    }
}

/// The most news that one frame holds, whoever sends it.
pub fn news_room_bytes(channel: &Channel) -> usize {
    let frame = Frame::new(channel.members.len().saturating_sub(1) as Member, 0, Body::Empty);
    Spec::of(channel).most_bytes.saturating_sub(frame.encoded_bytes() + NEWS_BYTES)
}

/// One for each channel, in the plan's order.
pub fn segments(plan: &Plan) -> Vec<Segment> {
    let segment = |channel: &Channel| {
        let (timing, ledger) = (timing(&Spec::of(channel)), Ledger::new(channel));
        let heard = (1.0 - channel.loss).max(LEAST_HEARD);
        let duty = ledger.allowance().map(|allowance| Duty { allowance, window: ledger.window() });
        Segment {
            name: channel.name.clone(),
            members: channel.members.clone(),
            hearers: hearers(&plan.region, channel),
            delay: timing.exchange.div_f64(heard),
            bytes_per_s: channel.frame_bytes as f64 * SEALED_SHARE * heard / timing.frame.as_secs_f64(),
            framing: timing.control,
            largest_sealed_bytes: Kind::Bulk.largest_sealed_bytes() as u32,
            capacity: Capacity::Metered { duty },
        }
    };
    plan.region.channels.iter().map(segment).collect()
}

fn hearers(region: &Region, channel: &Channel) -> Option<Vec<Vec<Member>>> {
    channel.range_km?;
    let members = || (0..).zip(channel.members.iter().copied());
    let hearers_of = |(_, a)| {
        members().filter(|&(_, b)| a != b && region.in_range(channel, a, b)).map(|(b, _)| b).collect()
    };
    let all: Vec<Vec<Member>> = members().map(hearers_of).collect();
    all.iter().any(|hearers| hearers.len() + 1 < all.len()).then_some(all)
}
