//! What a station does with a frame that it hears.

use std::time::Duration;

use bytes::{Buf, Bytes};
use harbor_bundle::{Bundle, Instant};
use harbor_carrier::{Arrival, Event};
use rand::RngExt;

use super::floor::{HELD, SLOT, Sign};
use super::{Awaited, Common, Polled, Station};
use crate::atlas::uplink;
use crate::queue::{Due, Flow};
use crate::track::Track;
use crate::wire::frame::{Label, Member, Mood, Piece, Progress, Section};
use crate::wire::packing::MOST_DETOURS;
use crate::wire::status::Status;

/// A neighbour heard this lately is up, whatever others say.
const FIRST_HAND: Duration = Duration::from_secs(20);
/// An arrival's number has sixteen bits for its place in the batch.
const MOST_BUNDLES: usize = 1 << 16;

impl Section {
    /// What those who hear it should expect next.
    pub(super) fn sign(&self) -> Sign {
        match self {
            Self::Piece(piece) if piece.label.track == Track::Emergency => Sign::Emergency,
            Self::Piece(piece) if piece.label.track == Track::Prompt => Sign::Urgent,
            Self::Piece(Piece { polls: true, .. }) => Sign::Poll,
            Self::Piece(_) => Sign::Turn,
            Self::Answer(answer) => match answer.progress {
                _ if answer.is_emergency => Sign::Emergency,
                Progress::Partial { label, .. } if label.track.is_urgent() => Sign::Urgent,
                Progress::Partial { .. } => Sign::Turn,
                Progress::Heard | Progress::Stored { .. } => Sign::Done,
            },
            Self::Status(..) => Sign::None,
        }
    }
}

impl Station {
    fn arrival(&self, serial: u32, place: u64) -> Arrival {
        Arrival((self.modem as u64) << 48 | u64::from(serial) << 16 | place)
    }

    /// The modem, the batch's serial and the bundle's place that an arrival stands for.
    pub fn name_of(Arrival(number): Arrival) -> (usize, u32, usize) {
        ((number >> 48) as usize, (number >> 16) as u32, number as usize % MOST_BUNDLES)
    }

    pub(super) fn hear(&mut self, now: Instant, mut frame: Bytes, common: &mut Common) {
        let is_member =
            |&from: &Member| usize::from(from) < self.channel.members.len() && from != self.member;
        let Some(from) = frame.try_get_u8().ok().filter(is_member) else {
            return common.drops.add("unknown sender", 1);
        };
        let turn = self.turn;
        self.note_speaker(now, from, common);
        self.charge(now, from, 1 + frame.len());
        let expected = self.answer_expected.take().filter(|&(member, _)| member == from);
        let late = expected
            .map(|(_, since)| (now - since).saturating_sub(SLOT + self.channel.airtime(1 + frame.len())));
        let mut sign = Sign::None;
        while frame.has_remaining() {
            let Ok(section) = Section::take(&mut frame) else {
                common.drops.add("malformed frame", 1);
                break;
            };
            sign = section.sign();
            self.overhear(now, from, &section, late, common);
            match section {
                Section::Answer(answer) => {
                    self.hear_mood(now, from, answer.mood, common);
                    if answer.to == self.member
                        && self.handle_answer(now, from, &answer, frame.is_empty(), common)
                    {
                        (self.has_floor, self.turn) = (true, turn);
                    }
                    if answer.to == self.member && sign == Sign::Turn {
                        sign = Sign::Done;
                    }
                }
                Section::Status(mood, status, tag) if status.tag(&common.gossip_key, from, mood) == tag => {
                    self.hear_mood(now, from, mood, common);
                    self.hear_status(now, from, status, common);
                }
                Section::Status(..) => common.drops.add("forged status", 1),
                Section::Piece(piece) if piece.to == self.member => self.hear_piece(now, from, piece, common),
                Section::Piece(_) => {}
            }
        }
        self.floor.note(now, sign);
        let stays_out = sign == Sign::Turn && (self.loaded.is_none() || self.access == Some(HELD));
        self.is_stirred |= self.is_contending && !stays_out || self.awaited.is_some();
        // Any frame from a probed neighbour shows that it is up, also its own probe.
        self.awaited.take_if(|awaited| awaited.from == from && awaited.track.is_none());
        // It had to empty its modem first, and the answer comes next.
        if let Some(awaited) = self.awaited.as_mut().filter(|awaited| awaited.from == from) {
            awaited.since = now;
            self.turn = turn;
        }
    }

    /// Any frame shows that its sender is up, and ends this modem's hold on the channel.
    fn note_speaker(&mut self, now: Instant, from: Member, common: &mut Common) {
        let port = self.port(common, from);
        common.dispatch.routes.neighbours.heard(now, self.modem, from);
        common.dispatch.routes.outages.clear(port);
        self.lose_floor();
        if let Some(loaded) = &mut self.loaded {
            (loaded.follows, loaded.free_since, loaded.luck) = (false, now, common.rng.random());
            loaded.is_interrupted = true;
        }
        if let Some(polled) = &mut self.polled {
            polled.is_fresh = false;
        }
    }

    /// Notes what a section says about who speaks next, whoever it is for. `late` is how long after
    /// its slot the frame began, if its sender had just been polled.
    fn overhear(
        &mut self,
        now: Instant,
        from: Member,
        section: &Section,
        late: Option<Duration>,
        common: &Common,
    ) {
        let sign = section.sign();
        let batch_sender = match section {
            Section::Piece(piece) => {
                if piece.polls {
                    self.answer_expected = Some((piece.to, now));
                }
                self.is_asked = piece.to == self.member;
                self.is_stirred |= self.is_asked;
                from
            }
            Section::Answer(answer) => {
                // The answer to an ordinary batch waits for the disk, which is no fault of the modem's.
                if let Some(late) = late.filter(|_| sign != Sign::Done) {
                    self.floor.lag.sample(late);
                }
                self.is_stirred |= answer.to == self.member;
                answer.to
            }
            Section::Status(..) => from,
        };
        if let Some(&role) = self.layout(common).roles.get(usize::from(batch_sender)) {
            self.floor.note_sender(sign, role);
        }
    }

    fn hear_mood(&mut self, now: Instant, from: Member, mood: Mood, common: &mut Common) {
        let (routes, node) = (&mut common.dispatch.routes, self.channel.members[usize::from(from)]);
        let is_wired = routes.atlas.is_wired(node);
        routes.neighbours.set_room(now, self.modem, from, mood.room, is_wired && !self.is_thrifty());
        let is_fiber_back = is_wired && routes.neighbours.set_wide(routes.plan.island_of(node), mood.is_wide);
        if is_fiber_back && !routes.atlas.is_wired(routes.me) {
            // The gateways that sent these kept copies, which are now arriving by fiber.
            let is_redundant =
                |flow: Flow| flow.overland && !flow.track.is_urgent() && routes.atlas.is_wired(flow.target);
            common.dispatch.queues.put_last(is_redundant);
        }
        if is_wired && mood.is_wide {
            routes.outages.clear(uplink(&routes.plan, node));
        }
    }

    fn hear_status(&mut self, now: Instant, from: Member, status: Status, common: &mut Common) {
        let routes = &mut common.dispatch.routes;
        let head = status.overdue_s.map(|seconds| Due(Due::at(now).0 - 1000 * i64::from(seconds)));
        routes.neighbours.set_status(now, self.modem, from, status.backlog, head);
        for report in
            status.reports.into_iter().filter(|r| r.channel.index() < routes.plan.region.channels.len())
        {
            routes.backlogs.hear(now, self.modem, report);
        }
        for (port, lasts) in
            status.outages.into_iter().filter(|(port, _)| routes.plan.key(port.node).is_some())
        {
            let there = routes.atlas.modems(port.node).get(usize::from(port.modem));
            let is_heard = |(modem, (channel, _)): (usize, &(_, _))| {
                let member = there.filter(|(on, _)| on == channel).map(|&(_, member)| member);
                let heard_at = member.and_then(|member| routes.neighbours.get(modem, member).heard_at);
                heard_at.is_some_and(|at| now - at < FIRST_HAND)
            };
            if port.node != routes.me && !routes.atlas.modems(routes.me).iter().enumerate().any(is_heard) {
                routes.outages.hear(now, self.modem, port, lasts);
            }
        }
    }

    fn hear_piece(&mut self, now: Instant, from: Member, piece: Piece, common: &mut Common) {
        let Some(keys) = self.keys(common, from) else { return common.drops.add("revoked sender", 1) };
        let Piece { label, polls, part, .. } = piece;
        if polls {
            self.polled = Some(Polled { by: from, label, at: now, is_fresh: true });
            // The polls have crossed. If both ends waited, they would give up and answer at the same instant.
            if let Some(Awaited { track: Some(track), .. }) =
                self.awaited.take_if(|awaited| awaited.from == from)
                && let Some(sending) = &mut self.sending[track as usize]
            {
                sending.needs_poll = true;
            }
        }
        let Some((sealed, first_heard)) = part.and_then(|part| self.inbound.add(now, from, label, part))
        else {
            return;
        };
        let Some((packed, key)) = keys.inbound.open(label.track, &sealed) else {
            return common.drops.add("forged batch", 1);
        };
        let bundles = common.dispatch.routes.atlas.packer.unpack(label.track, packed);
        let Some(bundles) = bundles.ok().filter(|bundles| bundles.len() <= MOST_BUNDLES) else {
            return common.drops.add("malformed batch", 1);
        };
        let Some(serial) = self.inbound.record(from, label, key, bundles.len()) else {
            return common.drops.add("repeated batch", 1);
        };
        for (place, mut bundle) in (0..).zip(bundles) {
            bundle.age += now - first_heard;
            if self.turns_back(from, label, &bundle, common) {
                // Its last holder may know of a cut that this node doesn't.
                bundle.route.overland = true;
                bundle.route.detours = (bundle.route.detours + 1).min(MOST_DETOURS);
            }
            let arrival = self.arrival(serial, place);
            let from = self.channel.members[usize::from(from)];
            common.dispatch.events.push_back(Event::Arrived { arrival, from, bundle });
        }
    }

    /// Whether the bundle is no nearer its target: its next hop is the neighbour that it came from or a
    /// twin of that one, or an IP path joins the two.
    fn turns_back(&self, from: Member, label: Label, bundle: &Bundle, common: &mut Common) -> bool {
        let (routes, target) = (&mut common.dispatch.routes, bundle.route.target);
        let flow = Flow { track: label.track, target, overland: bundle.route.overland, is_direct: false };
        if routes.reaches(target) {
            return false;
        }
        // Its sender counts on links of this node's, which lead nowhere that its own don't.
        if routes.reaches(self.channel.members[usize::from(from)]) {
            return true;
        }
        let step = routes.step_of(flow);
        let group = |member| self.layout(common).role(member).group;
        step.filter(|step| usize::from(step.exit.modem) == self.modem).is_some_and(|step| {
            step.to == from || self.is_mesh && group(from).is_some() && group(from) == group(step.to)
        })
    }
}
