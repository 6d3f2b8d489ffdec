//! A tap that checks custody itself, since a sender's repair would hide a lapse from the history.
//!
//! From the moment that a node says `Saved`, some disk must hold the bundle as its custodian, however the power
//! might fail, until its recipient's app has answered for it, its sender has released it or its lifetime is over.
//! That is checked after every turn of every node, so at every acknowledgement, and also when the node that was acknowledged lets go.
//!
//! A lost disk excuses only what no mirror had. The mirror's copy then counts, until a custodian has the bundle again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::{ReceiptPrint, Submit, ToApp, ToNode};
use harbor_bundle::{BundleId, Call, Envelope, Kind, Mailbox};
use harbor_node::{Books, bundles_on, mirrored_bundles};
use harbor_region::{ChannelId, LinkId, NodeId, Region};
use harbor_scenario::MessageId;
use harbor_sim::{Status, Tap};
use harbor_store::{Key, MemoryDisk};

use crate::accounts::Accounts;
use crate::second_disk::SecondDisks;
use crate::trail::Trail;

/// The start of a bundle's id, which is enough among the few thousand of a trial.
pub(crate) type Name = [u8; 4];

/// Words that a node sent in its last turn have arrived by then, and no mirror has yet acted on its silence.
const LAST_WORDS: Duration = Duration::from_millis(2500);

/// It stands in front of another tap, which may be a forger.
pub struct Audit<'a> {
    inner: &'a mut dyn Tap,
    owed: BTreeSet<Name>,
    /// Answered, released, expired, or once on a disk that was damaged and had no mirror.
    excused: BTreeSet<Name>,
    /// Once on such a disk that had one.
    left_to_mirrors: BTreeSet<Name>,
    /// When a sound mirror last let go of a ward's bundle.
    mirrored_until: BTreeMap<(NodeId, Name), Duration>,
    expiries: BTreeSet<(Duration, Name)>,
    trail: Trail,
    /// The bundles that each foreseen receipt releases, and the receipts that apps have made.
    foreseen: BTreeMap<ReceiptPrint, BTreeSet<Name>>,
    receipts: BTreeSet<ReceiptPrint>,
    deliveries: BTreeMap<(NodeId, u64), Name>,
    mailboxes: BTreeSet<Mailbox>,
    /// A node may readdress a call to a colleague of its dispatcher, shed it to another desk, or send a train for some texts.
    /// Each such form, with each bundle that it stands for.
    forms: BTreeSet<(Name, Name)>,
    disks: BTreeMap<NodeId, Holdings>,
    has_changed: bool,
    lapse: Option<Lapse>,
    pub(crate) second_disks: SecondDisks<'a>,
    pub(crate) accounts: Accounts,
}

/// The first moment at which no disk was sure to hold a bundle.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lapse {
    pub at: Duration,
    /// The node whose turn it was.
    pub node: NodeId,
    pub bundle: Name,
}

/// What one disk holds. Each set is read again only when the counts beside it have changed.
#[derive(Default)]
struct Holdings {
    written: ([u64; 3], BTreeSet<(Name, Form)>),
    synced: (u64, BTreeSet<(Name, Form)>),
    /// In both, and so there after any power loss.
    sure: BTreeSet<Name>,
    /// The same for its inert copies, each with its ward.
    copies: BTreeSet<(NodeId, Name)>,
    /// All that it is sure to have, in any form.
    any: BTreeSet<Name>,
    last_turn: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Form {
    Custody(Key),
    ForRepair,
    CopyFor(NodeId),
}

impl<'a> Audit<'a> {
    pub fn new(inner: &'a mut dyn Tap, region: &'a Region) -> Self {
        let (owed, excused, deliveries, mailboxes, forms, disks) = Default::default();
        let (expiries, trail) = Default::default();
        Self {
            inner,
            owed,
            excused,
            left_to_mirrors: BTreeSet::new(),
            mirrored_until: BTreeMap::new(),
            expiries,
            trail,
            foreseen: BTreeMap::new(),
            receipts: BTreeSet::new(),
            deliveries,
            mailboxes,
            forms,
            disks,
            has_changed: false,
            lapse: None,
            second_disks: SecondDisks::new(region),
            accounts: Accounts::default(),
        }
    }

    pub fn lapse(&self) -> Option<Lapse> {
        self.lapse
    }

    /// The `destroyed` nodes never started again.
    pub(crate) fn into_trail(mut self, destroyed: &[NodeId]) -> Trail {
        let lost = Vec::from_iter(destroyed.iter().filter_map(|node| self.disks.remove_entry(node)));
        for (node, held) in lost {
            for &(bundle, form) in held.written.1.union(&held.synced.1) {
                let until = self.mirrored_until.get(&(node, bundle)).copied().unwrap_or_default();
                let is_lost = match form {
                    Form::Custody(_) => {
                        until < held.last_turn + LAST_WORDS && !self.is_mirrored(node, bundle)
                    }
                    Form::CopyFor(_) => self.left_to_mirrors.contains(&bundle),
                    Form::ForRepair => false,
                };
                if is_lost {
                    self.harm(bundle);
                }
            }
        }
        self.trail
    }

    /// A foreseen receipt is its sender's release. It may answer another envelope of the same message.
    fn match_receipts(&mut self, packet: &ToNode) {
        let mut prints = Vec::new();
        match packet {
            ToNode::Submit(it) if matches!(it.envelope.kind, Kind::Receipt | Kind::UrgentReceipt) => {
                prints.push(ReceiptPrint::of(it.envelope.id()));
                self.receipts.extend(&prints);
            }
            ToNode::Foresee(foresight) => {
                for (print, places) in &foresight.receipts {
                    let covered = &foresight.messages[places.start.into()..places.end.into()];
                    self.foreseen.entry(*print).or_default().extend(covered.iter().map(|&id| name(id)));
                    prints.extend(self.receipts.get(print));
                }
            }
            _ => {}
        }
        for print in prints {
            self.foreseen.remove(&print).into_iter().flatten().for_each(|bundle| self.excuse(bundle));
        }
    }

    fn is_mirrored(&self, ward: NodeId, bundle: Name) -> bool {
        self.disks.values().any(|disk| disk.copies.contains(&(ward, bundle)))
    }

    /// It, and all that it is a form of.
    fn meant_by(&self, bundle: Name) -> Vec<Name> {
        let sent = self.forms.range((bundle, [0; 4])..=(bundle, [u8::MAX; 4])).map(|&(_, sent)| sent);
        sent.chain([bundle]).collect()
    }

    fn harm(&mut self, bundle: Name) {
        self.trail.harmed.extend(self.meant_by(bundle));
    }

    fn excuse(&mut self, bundle: Name) {
        for bundle in self.meant_by(bundle) {
            self.owed.remove(&bundle);
            self.excused.insert(bundle);
        }
    }
}

impl Holdings {
    /// If they may have changed, it returns the copies that it had.
    fn update(&mut self, disk: &MemoryDisk) -> Option<BTreeSet<(NodeId, Name)>> {
        let written = [disk.written_bytes(), disk.size_bytes(), disk.power_losses()];
        let syncs = disk.syncs() + disk.power_losses();
        if (written, syncs) == (self.written.0, self.synced.0) {
            return None;
        }
        if written != self.written.0 {
            self.written = (written, read(disk.as_written()));
        }
        if syncs != self.synced.0 {
            self.synced =
                (syncs, if disk.is_synced() { self.written.1.clone() } else { read(disk.as_synced()) });
        }
        let before = std::mem::take(&mut self.copies);
        self.sure.clear();
        self.any.clear();
        for &(name, form) in self.written.1.intersection(&self.synced.1) {
            self.any.insert(name);
            match form {
                Form::ForRepair => false,
                Form::Custody(_) => self.sure.insert(name),
                Form::CopyFor(ward) => self.copies.insert((ward, name)),
            };
        }
        Some(before)
    }
}

fn read(disk: MemoryDisk) -> BTreeSet<(Name, Form)> {
    let copies = mirrored_bundles(disk.as_written()).expect("a node's disk opens").into_iter();
    let custody = bundles_on(disk).expect("a node's disk opens").into_iter();
    let copies = copies.map(|(ward, name)| (name, Form::CopyFor(ward)));
    custody
        .map(|(key, name, is_kept)| (name, if is_kept { Form::ForRepair } else { Form::Custody(key) }))
        .chain(copies)
        .collect()
}

pub(crate) fn name(BundleId([a, b, c, d, ..]): BundleId) -> Name {
    [a, b, c, d]
}

impl Tap for Audit<'_> {
    fn written(&mut self, at: Duration, link: LinkId, from: NodeId, bytes: &mut Bytes) {
        self.inner.written(at, link, from, bytes);
    }

    fn heard(&mut self, at: Duration, channel: ChannelId, by: NodeId, frames: &mut Vec<Bytes>) {
        self.inner.heard(at, channel, by, frames);
    }

    fn to_node(&mut self, at: Duration, node: NodeId, packet: &mut ToNode) {
        if let ToNode::Submit(Submit { envelope, age, .. }) = packet {
            self.expiries
                .insert((at + envelope.lifetime.duration().saturating_sub(*age), name(envelope.id())));
            if matches!(envelope.kind, Kind::Emergency | Kind::Normal | Kind::Bulk) {
                self.second_disks.messages.insert(name(envelope.id()), envelope.sealed.len() as u64);
            }
        }
        self.match_receipts(packet);
        match packet {
            ToNode::Attach(attach) => _ = self.mailboxes.insert(attach.key.mailbox(attach.home)),
            ToNode::Submit(Submit { envelope, train: Some(train), .. }) => {
                let form = name(Envelope { sealed: train.sealed.clone(), ..*envelope }.id());
                self.forms.extend(train.earlier.iter().chain([&envelope.id()]).map(|&id| (form, name(id))));
            }
            ToNode::Submit(Submit { envelope, .. }) => {
                if let Some(call) = Call::of(envelope) {
                    let mut shed = call.clone();
                    shed.note_shed();
                    let colleagues = self.mailboxes.iter().filter(|it| it.home == envelope.to.home);
                    let forms = colleagues.map(|&to| call.readdress(envelope, to));
                    let forms = forms.chain(self.mailboxes.iter().map(|&to| shed.readdress(envelope, to)));
                    self.forms.extend(forms.map(|form| (name(form.id()), name(envelope.id()))));
                }
            }
            ToNode::Release(id) => {
                self.trail.released.insert(name(*id));
                self.excuse(name(*id))
            }
            ToNode::Taken(number) | ToNode::NotMine(number) | ToNode::Stale(number) => {
                self.deliveries.remove(&(node, *number)).into_iter().for_each(|bundle| self.excuse(bundle))
            }
            _ => {}
        }
    }

    fn to_app(&mut self, at: Duration, node: NodeId, packet: &mut ToApp) {
        match packet {
            ToApp::Saved { id, .. } => {
                self.trail.released.remove(&name(*id));
                self.has_changed |= !self.excused.contains(&name(*id)) && self.owed.insert(name(*id));
            }
            ToApp::Deliver(delivery) => {
                let bundle = name(delivery.envelope.id());
                self.deliveries.insert((node, delivery.number), bundle);
                self.trail.delivered.extend(self.meant_by(bundle).into_iter().map(|meant| (meant, at)));
                let honest = packet.clone();
                self.inner.to_app(at, node, packet);
                if *packet != honest {
                    self.harm(bundle);
                }
                return;
            }
            _ => {}
        }
        self.inner.to_app(at, node, packet);
    }

    fn saved(&mut self, at: Duration, id: &MessageId, bundle: BundleId) {
        self.trail.saved.entry(id.clone()).or_default().entry(name(bundle)).or_insert(at);
    }

    fn driven(&mut self, at: Duration, node: NodeId, disk: &MemoryDisk) {
        while let Some(&(_, bundle)) = self.expiries.first().filter(|(expiry, _)| *expiry <= at) {
            self.expiries.pop_first();
            self.owed.remove(&bundle);
            self.excused.insert(bundle);
        }
        let held = self.disks.entry(node).or_default();
        held.last_turn = at;
        if let Some(copies) = held.update(disk) {
            self.mirrored_until.extend(copies.difference(&held.copies).map(|&copy| (copy, at)));
            self.has_changed = true;
        }
        if std::mem::take(&mut self.has_changed) && self.lapse.is_none() {
            let is_held = |bundle: &Name| {
                self.disks.values().any(|disk| disk.sure.contains(bundle))
                    || self.left_to_mirrors.contains(bundle)
                        && self.disks.values().flat_map(|disk| &disk.copies).any(|copy| copy.1 == *bundle)
            };
            let is_lost = |bundle: &&Name| {
                !is_held(bundle) && !self.forms.iter().any(|(form, sent)| sent == *bundle && is_held(form))
            };
            self.lapse = self.owed.iter().find(is_lost).map(|&bundle| Lapse { at, node, bundle });
            let only_disk = |&bundle: &Name| {
                let forms = self.forms.iter().filter(|it| it.1 == bundle).map(|it| it.0).chain([bundle]);
                let forms = Vec::from_iter(forms);
                let mut disks =
                    self.disks.iter().filter(|(_, disk)| forms.iter().any(|it| disk.any.contains(it)));
                disks.next().filter(|_| disks.next().is_none()).map(|(&node, _)| (bundle, node))
            };
            self.second_disks.set_alone(at, self.owed.iter().filter_map(only_disk));
        }
        if disk.is_synced() {
            self.second_disks.note_synced(at, node);
        }
    }

    fn wants_status(&self, at: Duration, node: NodeId) -> bool {
        self.second_disks.wants_look(at, node)
    }

    fn status(&mut self, at: Duration, node: NodeId, status: &Status) {
        self.second_disks.look(at, node, status);
    }

    fn wants_books(&self, at: Duration, node: NodeId) -> bool {
        self.accounts.wants_look(at, node)
    }

    fn books(&mut self, at: Duration, node: NodeId, books: &Books) {
        self.accounts.look(at, node, books);
    }

    fn damaging(&mut self, node: NodeId, disk: &MemoryDisk) {
        self.disks.remove(&node);
        for (bundle, form) in read(disk.as_written()) {
            match form {
                Form::Custody(_) if self.is_mirrored(node, bundle) => _ = self.left_to_mirrors.insert(bundle),
                Form::ForRepair => {}
                Form::CopyFor(_) if !self.left_to_mirrors.contains(&bundle) => {}
                _ => {
                    self.harm(bundle);
                    self.excuse(bundle);
                }
            }
        }
    }
}
