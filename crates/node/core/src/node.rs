//! The state machine that a driver runs, and its inputs.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::{Packet, ToApp, ToNode};
use harbor_bundle::{Bundle, Instant, Lane};
use harbor_carrier::{Arrival, Ticket};
use harbor_region::NodeId;
use harbor_routing::{CarrierId, Graph, Reserve, Router};
use harbor_store::{Disk, Key, Store};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::apps::{Apps, Deposits, Desks, Unmailed, Unproven};
use crate::context::Context;
use crate::custody::{Ack, Books, Custody};
use crate::mirror::ties::Ties;
use crate::mirror::{Copies, Duplicates, Guardian, Mirroring};
use crate::remarks::{Bearer, Remarks};
use crate::safe::{self, Safe};
use crate::status::{Status, Tally};
use crate::stranded;
use crate::surrender;
use crate::transit::{Stuck, Transit};
use crate::truck::Truck;
use crate::upkeep::{Changes, Receipts, Sweep};
use crate::whereabouts::{Directory, Whereabouts};

/// The driver's name for one connection from apps. It is never used for another while the node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AppConnection(pub u64);

/// A relay, a gateway or a radio node. They differ only in their contacts.
pub struct Node<D> {
    id: NodeId,
    rng: ChaCha20Rng,
    custody: Custody<D>,
    router: Router,
    directory: Directory,
    changes: Changes,
    whereabouts: Whereabouts,
    apps: Apps,
    transit: Transit,
    sweep: Sweep,
    receipts: Receipts,
    ties: Ties,
    duplicates: Duplicates,
    mirroring: Mirroring,
    reserve: Reserve,
    guardian: Guardian,
    tally: Tally,
    remarks: Remarks,
    truck: Truck,
    bulletin_records: Vec<(Key, Vec<u8>)>,
    /// The last reading of the plan's clock, and when it was made.
    plan_time: Option<(Instant, Duration)>,
    next_tidy: Instant,
    wants_sync: bool,
    /// The last `drive` stopped before the carriers had seen all that it did.
    unfinished: bool,
    /// It has had input since the last `drive`.
    is_stirred: bool,
    naps: turn::Naps,
}

/// Borrows what the parts share, and leaves the parts themselves free. Whoever has that may give any of them work.
macro_rules! context {
    ($node:ident, $now:ident) => {
        &mut {
            $node.is_stirred = true;
            Context {
                now: $now,
                me: $node.id,
                custody: &mut $node.custody,
                directory: &mut $node.directory,
                changes: &mut $node.changes,
                routes: &mut $node.router,
                ties: &mut $node.ties,
                duplicates: &mut $node.duplicates,
                tally: &mut $node.tally,
            }
        }
    };
}

mod turn;

impl<D: Disk> Node<D> {
    /// Takes up whatever the disk holds. It fails only if the disk can't be read, or is not a node's. Challenges
    /// come from `seed`, so it must be secret and new at every boot.
    pub fn open(now: Instant, graph: Arc<Graph>, id: NodeId, seed: [u8; 32], disk: D) -> io::Result<Self> {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let quota_bytes = graph.plan().region.node(id).storage_bytes;
        let (mut directory, mut tally) = (Directory::new(id, quota_bytes), Tally::default());
        let (mut needless, mut bulletin_records) = (Vec::new(), Vec::new());
        let (mut deposits, mut desks) = (Deposits::new(quota_bytes), Desks::new(now));
        let (mut remarks, mut truck) = (Remarks::default(), Truck::default());
        let (mut safe, mut unproven) = (Safe::new(id), Unproven::default());
        let (mut copies, mut ties_rng) = (Copies::default(), rng.clone());
        ties_rng.set_stream(1);
        let store_config = harbor_store::Config { quota_bytes, seed: rng.random() };
        let mut custody = Custody::open(id, disk, store_config, now, |key, bytes| {
            match directory.replay(key, bytes) {
                Some(superseded) => needless.extend(superseded),
                None if bytes.first() == Some(&crate::BULLETIN_RECORD) => {
                    bulletin_records.push((key, bytes.to_vec()))
                }
                None if deposits.replay(key, bytes) || desks.replay(key, bytes) => {}
                None if safe::replay(&mut safe, key, bytes) => {}
                None if copies.replay(key, bytes) || remarks.replay(key, bytes) => {}
                None if unproven.replay(key, bytes) || truck.replay(key, bytes) => {}
                // It may be a later version's, so it stays.
                None => return tally.drop("unknown_record"),
            }
            debug_assert!(crate::RECORD_TYPES.contains(&bytes[0]), "RECORD_TYPES lacks {:02x}", bytes[0]);
        })
        .map_err(io::Error::other)?;
        needless.into_iter().for_each(|key| custody.store_mut().remove(key));
        custody.resume_draining();
        let unmailed = Unmailed::new(now, id, &directory, &deposits);
        let mut apps = Apps::new(graph.plan(), rng.random(), deposits, unmailed, desks, safe);
        apps.unproven = unproven;
        let mut router = Router::new(now, graph, id, rng.random());
        if !custody.clock.uptime_at_boot.is_zero() {
            router.handle_earlier_life(now);
        }
        Ok(Self {
            id,
            custody,
            directory,
            changes: Changes::default(),
            whereabouts: Whereabouts::new(now),
            apps,
            router,
            ties: Ties::new(ties_rng),
            duplicates: Duplicates::default(),
            mirroring: Mirroring::default(),
            reserve: Reserve::Ample,
            guardian: Guardian::new(copies),
            rng,
            transit: Transit::default(),
            sweep: Sweep::new(now),
            receipts: Receipts::default(),
            tally,
            remarks,
            truck,
            bulletin_records,
            plan_time: None,
            next_tidy: now,
            wants_sync: false,
            unfinished: true,
            is_stirred: true,
            naps: turn::Naps::default(),
        })
    }

    /// Without them, the node gives its residents no passes, takes only their signatures from abroad, and has no letters with
    /// dispatchers there.
    pub fn set_keys(&mut self, keys: &harbor_region::NodeKeys) {
        self.is_stirred = true;
        self.whereabouts.passes.keys = Some(keys.clone());
        self.apps.desks.set_keys(keys);
    }

    /// Keeps the plans of dispatchers in other counties up with the newest that the driver knows. Call it between drives.
    /// `step_after` gives the [`harbor_region::delta`] that takes the holder of a serial further. True if there is new mail.
    pub fn mail_plans(
        &mut self,
        now: Instant,
        newest: u64,
        step_after: impl FnMut(u64) -> Option<Bytes>,
    ) -> bool {
        let was_stirred = self.is_stirred;
        let has_mail = self.apps.desks.mail_plans(context!(self, now), newest, step_after);
        self.is_stirred = was_stirred || has_mail;
        has_mail
    }

    /// Sends the driver's letter about alerts to a node of another county, or to its heir. Call it between drives.
    pub fn mail_alerts(&mut self, now: Instant, to: NodeId, for_heirs: bool, letter: &[u8]) {
        crate::whereabouts::alerts::write(context!(self, now), to, for_heirs, letter);
    }

    /// Those that have come.
    pub fn take_alert_letters(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.changes.alert_letters)
    }

    /// A connection's first packet opens it.
    pub fn handle_app(&mut self, now: Instant, connection: AppConnection, packet: Packet<ToNode>) {
        self.apps.handle(context!(self, now), &mut self.whereabouts, connection, packet);
    }

    /// How much memory the driver holds of files that have yet to reach their apps.
    pub fn handle_unsent_bytes(&mut self, bytes: usize) {
        self.is_stirred |= self.apps.hear_unsent_bytes(bytes);
    }

    pub fn handle_app_closed(&mut self, connection: AppConnection) {
        self.is_stirred = true;
        self.apps.handle_closed(&mut self.directory, connection);
    }

    /// Takes custody of one of the [`crate::Orphans`], unless there is no room. It is safe once the store's mark is durable.
    pub fn handle_orphan(&mut self, now: Instant, bundle: Bundle) -> bool {
        self.is_stirred = true;
        let is_taken = self.custody.take_in_for_good(now, bundle.clone()).is_some();
        if !is_taken {
            let cx = context!(self, now);
            cx.show_unstored(bundle);
        }
        is_taken
    }

    /// The same for all the records of one log that are no bundles.
    pub fn handle_orphan_records(&mut self, now: Instant, records: &[Vec<u8>]) {
        records.iter().for_each(|record| self.whereabouts.take_in(context!(self, now), record));
        self.apps.take_in(context!(self, now), records);
    }

    /// A letter from the [`crate::SecondFolder`]. The first says that there is one.
    pub fn handle_second_folder(&mut self, letter: Bytes) {
        self.is_stirred = true;
        self.mirroring.folder.get_or_insert_default().incoming.push(letter);
    }

    pub fn poll_second_folder(&mut self) -> Option<Bytes> {
        self.mirroring.folder.as_mut()?.outgoing.pop_front()
    }

    /// Counts input that the driver could not decode.
    pub fn handle_malformed(&mut self, reason: &'static str) {
        self.tally.drop(reason);
    }

    /// Answers the sync that [`Node::poll_sync`] asked for.
    pub fn handle_synced(&mut self, now: Instant, ok: bool) {
        self.is_stirred = true;
        self.custody.handle_synced(now, ok);
    }

    /// The wall clock's reading as time since the plan's zero. Give it at the start and whenever the clock steps.
    /// It only times planned windows, and it may be wrong.
    pub fn handle_plan_time(&mut self, now: Instant, reading: Duration) {
        self.is_stirred = true;
        self.plan_time = Some((now, reading));
        self.router.handle_plan_time(now, reading.as_micros().try_into().unwrap_or(i64::MAX));
    }

    /// How much is left in the battery.
    pub fn handle_reserve(&mut self, reserve: Reserve) {
        self.reserve = reserve;
    }

    /// A node that has handed its mail over gets no texts, so one with an app attached serves to the last.
    fn follow_reserve(&mut self, now: Instant) {
        let is_needed = self.reserve == Reserve::Last && self.apps.attached() > 0;
        let reserve = if is_needed { Reserve::Low } else { self.reserve };
        if reserve != self.router.reserve() {
            self.is_stirred = true;
            self.router.handle_reserve(now, reserve);
        }
    }

    /// Whether the node is trying a release, or is about to.
    pub fn handle_trial(&mut self, is_on_trial: bool) {
        self.is_stirred = true;
        self.ties.note_trial(is_on_trial);
    }

    /// Takes up a new plan. Every handover is void, and carriers must report their contacts afresh. One that has
    /// been `replaced` gets no verdict on what the old one received, whose senders still hold it.
    pub fn handle_graph(&mut self, now: Instant, graph: Arc<Graph>, replaced: &[CarrierId]) {
        self.apps.set_plan(graph.plan());
        let quotas = [self.custody.planned_quota_bytes(), graph.plan().region.node(self.id).storage_bytes];
        self.custody.plan_quota(quotas[1]);
        self.directory.set_quota(self.custody.store_mut(), quotas);
        self.apps.deposits.set_quota(self.custody.store_mut(), quotas);
        self.transit.begin_anew(self.id, self.router.graph(), &graph);
        let reserve = self.router.reserve();
        self.router = Router::new(now, graph, self.id, self.rng.random());
        self.router.handle_reserve(now, reserve);
        self.router.handle_earlier_life(now);
        if let Some((read_at, reading)) = self.plan_time {
            self.handle_plan_time(now, reading + (now - read_at));
        }
        self.sweep.recall_handovers();
        self.ties.forget_routes();
        self.apps.turn_away_those_with_no_treaty(context!(self, now));
        self.custody.retain_acks(|ack| !matches!(ack, Ack::ToNode(carrier, _) if replaced.contains(carrier)));
    }

    pub fn poll_app(&mut self) -> Option<(AppConnection, Packet<ToApp>)> {
        self.apps.poll_output()
    }

    /// True if the driver must make every write so far durable, off the loop. Only one sync is under way at a time.
    pub fn poll_sync(&mut self) -> bool {
        std::mem::take(&mut self.wants_sync)
    }

    pub fn status(&self) -> Status {
        Status {
            mirror: self.ties.mirror().map(|node| self.router.graph().plan().region.node(node).name.clone()),
            partners: self.ties.partners(self.router.graph(), self.id),
            riding: self.truck.riding(),
            ..Status::gather(self.id, &self.custody, &self.router, &self.apps, &self.tally)
        }
    }

    /// For the fault simulator. From now on, the node also checks that no part sleeps through its work.
    pub fn read_books(&mut self) -> Books {
        self.naps.are_checked = true;
        let others = self.transit.tickets().chain(self.apps.tickets()).chain(self.duplicates.tickets());
        self.custody
            .read_books(self.sweep.is_at_rest().then(|| self.router.tickets().chain(others).collect()))
    }

    pub fn stuck_emergency(&mut self, now: Instant) -> Option<Stuck> {
        let both = [
            self.transit.stuck(context!(self, now), &self.remarks),
            self.apps.stuck_call(context!(self, now)),
        ];
        let count = both.iter().flatten().map(|stuck| stuck.count).sum();
        both.into_iter().flatten().max_by_key(|stuck| stuck.age_s).map(|oldest| Stuck { count, ..oldest })
    }

    /// Of the emergencies in [`Status::waiting`], how many are only desks' words to their callers.
    pub fn waiting_replies(&mut self, now: Instant) -> u64 {
        self.remarks.count_replies(now, &mut self.custody)
    }

    /// What waits here for these residents, but for receipts. `sorted` is kept from one look to the next.
    pub fn waiting_mail(
        &mut self,
        now: Instant,
        readers: &std::collections::BTreeMap<harbor_bundle::Mailbox, Vec<harbor_bundle::ResidentKey>>,
        sorted: &mut crate::SortedMail,
    ) -> Vec<(harbor_bundle::ResidentKey, harbor_bundle::bell::Waiting)> {
        sorted.look(context!(self, now), readers)
    }

    /// Whether a path of unmetered links to the node is up.
    pub fn reaches(&self, node: NodeId) -> bool {
        self.router.reaches(node)
    }

    /// Such paths may go on behind these nodes, unknown to this one.
    pub fn foreign_ends(&self) -> Vec<NodeId> {
        self.router.foreign_ends()
    }

    /// Sends the driver's own message one link along such a path, at the next drive. It may be lost.
    pub fn send_datagram(&mut self, now: Instant, target: NodeId, message: &[u8]) {
        self.is_stirred = true;
        self.router.send_datagram(now, target, message);
    }

    /// A message that a neighbour's driver has sent in that way.
    pub fn poll_datagram(&mut self) -> Option<Bytes> {
        self.transit.datagrams.pop_front()
    }

    /// The bundles that may be wanted where no IP path leads, for copying by hand. Each comes with its lane, and a
    /// ticket for each such place that `suits`.
    pub fn stranded(&mut self, suits: impl Fn(NodeId) -> bool) -> impl Iterator<Item = (Lane, Vec<Ticket>)> {
        self.is_stirred = true;
        (0..self.custody.index.end() as u32).map(Key).filter_map(move |key| {
            let entry = self.custody.index.get(key)?;
            Some((
                entry.lane,
                stranded::copies((key, &entry), self.id, &mut self.router, &self.directory, &suits)?,
            ))
        })
    }

    /// The copy for one of those tickets, unless the bundle has left meanwhile. It fails if the disk does.
    pub fn copy(&mut self, now: Instant, ticket: Ticket) -> io::Result<Option<Bundle>> {
        self.is_stirred = true;
        stranded::copy(now, &mut self.custody, &mut self.remarks, ticket, Bearer::Stick)
    }

    /// Bundles that tell the homes which no IP path reaches who is staying here, and the gateways that `suits`
    /// of shown calls, for carrying by hand.
    pub fn notes_by_hand(&mut self, now: Instant, suits: impl Fn(NodeId) -> bool) -> Vec<Bundle> {
        let cx = context!(self, now);
        [Whereabouts::notes_by_hand(cx), self.apps.calls_by_hand(cx, suits)].concat()
    }

    /// All the mail that is here, for a node that has been revoked.
    pub fn mail_to_surrender(&self) -> Vec<Ticket> {
        surrender::held(&self.custody)
    }

    /// The copy for one of those tickets, unless the bundle has left meanwhile.
    pub fn copy_to_surrender(&mut self, now: Instant, ticket: Ticket) -> Option<Bundle> {
        self.is_stirred = true;
        surrender::copy(now, &mut self.custody, ticket)
    }

    /// Takes a bundle from a revoked neighbour, and settles its arrival once that is durable. False if there is no room.
    pub fn handle_surrendered(
        &mut self,
        now: Instant,
        (carrier, arrival): (CarrierId, Arrival),
        bundle: Bundle,
    ) -> bool {
        let is_taken = surrender::take(context!(self, now), bundle);
        is_taken.then(|| self.custody.acknowledge(Ack::ToNode(carrier, arrival))).is_some()
    }

    /// The records that began with [`crate::BULLETIN_RECORD`] when the store was opened.
    pub fn take_bulletin_records(&mut self) -> Vec<(Key, Vec<u8>)> {
        std::mem::take(&mut self.bulletin_records)
    }

    /// For those records alone. The next drive commits them.
    pub fn store_mut(&mut self) -> &mut Store<D> {
        self.custody.store_mut()
    }

    /// For the driver's syncs and faults. The files must be left to the node.
    pub fn disk_mut(&mut self) -> &mut D {
        self.custody.store_mut().disk_mut()
    }

    /// Stops the node as a crash would.
    pub fn into_disk(self) -> D {
        self.custody.into_disk()
    }
}
