//! Checks that mail doesn't wait while lasting links of one county join its holder to its attached recipient.
//!
//! Over idle links it may wait a minute and its own crossing. Over busy ones it may wait as long again as they need for all the mail that is under
//! way, if news and retries take their most. And those must have drained from every link some hours into the calm.
//! The disks, the timeline and the bytes on each link are the evidence. No node is asked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Call;
use harbor_bundle::app::{ToApp, ToNode};
use harbor_region::{Link, LinkId, NodeId};
use harbor_scenario::{Action, Scenario, Step};
use harbor_sim::Tap;
use harbor_store::MemoryDisk;

use crate::audit::{Name, name};
use crate::spells::{Part, Spells};
use crate::{Failure, Script};

/// A minute, and the time in which a mended link is dialled again.
const PATIENCE: Duration = Duration::from_secs(70);
/// First copies get at least one part in so many of a busy link.
const LINK_PARTS: u64 = 4;
/// About what a link adds to a bundle, with its answer.
const WRAPPING_BYTES: u64 = 200;
/// A link is idle while neither end uses this share of it.
const IDLE_SHARE: f64 = 0.25;
/// After the timeline's last step.
const DRAINED: Range<Duration> = Duration::from_secs(7200)..Duration::from_secs(7800);

struct Waits<'a> {
    scenario: &'a Scenario,
    spells: Spells,
    /// By link, writer and second.
    written: BTreeMap<(LinkId, NodeId, u64), u64>,
    /// When an app with this hint last attached there.
    attached: BTreeMap<(NodeId, u16), Duration>,
    mail: BTreeMap<Name, Mail>,
    disks: BTreeMap<NodeId, Disk>,
    long_stays: Vec<(Name, NodeId, Range<Duration>)>,
}

struct Mail {
    bytes: u64,
    submitted: Duration,
    /// Where it was first handed to an app, and for what time that had then been attached.
    delivery: Option<(NodeId, Range<Duration>)>,
}

#[derive(Default)]
struct Disk {
    counts: [u64; 3],
    held_since: BTreeMap<Name, Duration>,
    crowded_since: Option<Duration>,
}

impl Script {
    /// Plays it for this check alone, with no forger. Returns the bytes that links carried at the end of the calm.
    pub fn check_waits(&self) -> Result<u64, Failure> {
        let mut steps = self.scenario.timeline()?.collect::<Result<Vec<_>, _>>()?;
        steps.retain(|step| step.action != Action::End);
        let last = steps.last().map_or(Duration::ZERO, |step| step.at);
        let calm = last + DRAINED.start..last + DRAINED.end;
        // A run with no step left would end once its mail had settled.
        steps.extend([Action::Resume(Vec::new()), Action::End].map(|action| Step { at: calm.end, action }));
        let spells = Spells::of(&self.scenario.region, &steps);
        let (written, attached, mail, disks, long_stays) = Default::default();
        let mut waits =
            Waits { scenario: &self.scenario, spells, written, attached, mail, disks, long_stays };
        harbor_sim::play(&self.scenario.with_steps(steps), &self.settings.options(), &mut waits)?;
        let bytes = waits
            .written
            .iter()
            .filter(|((.., second), _)| *second >= calm.start.as_secs())
            .map(|it| it.1)
            .sum();
        waits.judge(&calm).map(|()| bytes)
    }
}

impl Waits<'_> {
    fn judge(mut self, calm: &Range<Duration>) -> Result<(), Failure> {
        for (&node, disk) in &self.disks {
            disk.crowded_since.inspect(|&since| self.spells.add(Part::Node(node), since..Duration::MAX));
            self.long_stays
                .extend(disk.held_since.iter().map(|(&name, &since)| (name, node, since..calm.end)));
        }
        for (name, holder, stay) in &self.long_stays {
            let Some((place, attached)) = self.mail.get(name).and_then(|it| it.delivery.as_ref()) else {
                continue;
            };
            let (since, at) = (stay.start.max(attached.start), stay.end.min(attached.end));
            let is_under_way =
                |it: &&Mail| it.submitted <= at && it.delivery.as_ref().is_none_or(|it| it.1.end >= since);
            let bytes: u64 =
                self.mail.values().filter(is_under_way).map(|it| it.bytes + WRAPPING_BYTES).sum();
            // While it is idle, and while it is busy.
            let patience = |link: &Link| {
                [self.mail[name].bytes, bytes * LINK_PARTS]
                    .map(|it| PATIENCE + Duration::from_secs(8 * it / link.rate_bps))
            };
            let waits = self.scenario.region.links.iter().flat_map(patience).chain([PATIENCE]);
            let has_had_way = |&wait: &Duration| {
                let span = at - wait..at;
                self.joins([*holder, *place], &span, |id, link| {
                    patience(link)[usize::from(!self.is_idle(id, &span))] <= wait
                })
            };
            if let Some(wait) = waits.filter(|&wait| since + wait <= at).find(has_had_way) {
                let (node, bundle) =
                    (self.scenario.region.node(*holder).name.clone(), u32::from_be_bytes(*name));
                return Err(Failure::Waited { at, node, bundle, wait });
            }
        }
        let mut links = (0..).map(LinkId).zip(&self.scenario.region.links);
        links
            .find(|&(id, _)| !self.is_idle(id, calm))
            .map_or(Ok(()), |it| Err(Failure::Undrained(it.1.name.clone())))
    }

    fn is_idle(&self, id: LinkId, span: &Range<Duration>) -> bool {
        let link = &self.scenario.region.links[id.index()];
        [link.a, link.b].into_iter().all(|end| {
            let written = self.written.range((id, end, span.start.as_secs())..=(id, end, span.end.as_secs()));
            let bits = 8 * written.map(|(_, bytes)| bytes).sum::<u64>();
            (bits as f64) < IDLE_SHARE * link.rate_bps as f64 * (span.end - span.start).as_secs_f64()
        })
    }

    /// Whether sound nodes and links that suit joined the two for all that time.
    fn joins(
        &self,
        [from, to]: [NodeId; 2],
        span: &Range<Duration>,
        suits: impl Fn(LinkId, &Link) -> bool,
    ) -> bool {
        let (mut open, mut reached) = (vec![from], BTreeSet::new());
        while let Some(node) = open.pop() {
            if self.spells.is_sound(Part::Node(node), span)
                && self.scenario.is_one_county(from, node)
                && reached.insert(node)
            {
                let links = (0..).map(LinkId).zip(&self.scenario.region.links).filter(|&(id, link)| {
                    [link.a, link.b].contains(&node)
                        && link.window.is_none()
                        && self.spells.is_sound(Part::Link(id), span)
                        && suits(id, link)
                });
                open.extend(links.flat_map(|(_, link)| [link.a, link.b]));
            }
        }
        reached.contains(&to)
    }
}

impl Tap for Waits<'_> {
    fn written(&mut self, at: Duration, link: LinkId, from: NodeId, bytes: &mut Bytes) {
        *self.written.entry((link, from, at.as_secs())).or_default() += bytes.len() as u64;
    }

    fn to_node(&mut self, at: Duration, node: NodeId, packet: &mut ToNode) {
        match packet {
            ToNode::Attach(it) => _ = self.attached.insert((node, it.key.mailbox(it.home).hint), at),
            // A call waits for a person.
            ToNode::Submit(it) if Call::of(&it.envelope).is_none() => {
                let mail = Mail { bytes: it.envelope.sealed.len() as u64, submitted: at, delivery: None };
                self.mail.entry(name(it.envelope.id())).or_insert(mail);
            }
            _ => {}
        }
    }

    fn to_app(&mut self, at: Duration, node: NodeId, packet: &mut ToApp) {
        if let ToApp::Deliver(it) = packet
            && let Some(mail) = self.mail.get_mut(&name(it.envelope.id()))
        {
            let since = self.attached.get(&(node, it.envelope.to.hint)).copied().unwrap_or(at);
            mail.delivery.get_or_insert((node, since..at));
        }
    }

    fn driven(&mut self, at: Duration, node: NodeId, disk: &MemoryDisk) {
        let (known, counts) = (
            self.disks.entry(node).or_default(),
            [disk.written_bytes(), disk.size_bytes(), disk.power_losses()],
        );
        if std::mem::replace(&mut known.counts, counts) == counts {
            return;
        }
        let held = harbor_node::bundles_on(disk.as_written()).expect("a node's disk opens");
        let names = held.into_iter().filter(|&(.., is_kept)| !is_kept).map(|(_, name, _)| name);
        let held_since =
            names.map(|name| (name, known.held_since.get(&name).copied().unwrap_or(at))).collect();
        for (name, since) in std::mem::replace(&mut known.held_since, held_since) {
            if since + PATIENCE <= at && !known.held_since.contains_key(&name) {
                self.long_stays.push((name, node, since..at));
            }
        }
        // From there on a store may refuse a mailbox or a neighbour that is over its share.
        if disk.size_bytes() * 5 >= self.scenario.region.node(node).storage_bytes * 2 {
            known.crowded_since.get_or_insert(at);
        } else if let Some(since) = known.crowded_since.take() {
            self.spells.add(Part::Node(node), since..at);
        }
    }
}
