//! Files take turns, both ways: uploads for the node's memory, and downloads for the Wi-Fi that apps share.
//!
//! No turn's end throws work away, unless the app has stopped sending, or is too slow for the quick turn.

use std::future::pending;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, select_all};
use harbor_applink::{NodeEnd, SHORT_PACKET_BYTES};
use harbor_bundle::app::{LARGEST_PACKET_BYTES, ToApp};
use harbor_socket::SocketError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, Sleep, sleep};

/// Uploads up to this size have turns of their own, so that no video keeps them waiting.
/// They take a larger one's turn if that comes first.
const SMALL_BYTES: usize = 1 << 20;
const SMALL_UPLOADS: usize = 4;
/// Larger ones share this much memory, and so many turns at most.
const UPLOAD_BYTES: usize = 3 * LARGEST_PACKET_BYTES;
const LARGE_UPLOADS: usize = 8;
/// One more turn is kept for a file that finds all others taken, so that no number of slow uploads holds up a quick one.
/// At each look it must be on course to end within so many more. If not, it starts again in an ordinary turn.
const QUICK_LOOK: Duration = Duration::from_secs(4);
const QUICK_LOOKS: usize = 15;
/// An upload that brings less than this in so long has stalled. An app gives up on a link about that slow by itself.
const LEAST_PROGRESS_BYTES: usize = 1 << 10;
const STALL: Duration = Duration::from_secs(20);
/// Each keeps at least 512 bytes in the Wi-Fi's queue, behind which every app's answers wait.
const DOWNLOADS: usize = 8;
/// After this a download goes to the back of the queue, and later goes on from where it was.
const DOWNLOAD_TURN: Duration = Duration::from_secs(20);

/// What all connections share.
pub(crate) struct Turns {
    small_uploads: Arc<Semaphore>,
    large_uploads: Arc<Semaphore>,
    quick_upload: Arc<Semaphore>,
    downloads: Arc<Semaphore>,
    unsent_bytes: Arc<AtomicUsize>,
}

/// A file that its connection has yet to take up.
struct Handed {
    sealed: Bytes,
    unsent_bytes: Arc<AtomicUsize>,
}

impl AsRef<[u8]> for Handed {
    fn as_ref(&self) -> &[u8] {
        &self.sealed
    }
}

impl Drop for Handed {
    fn drop(&mut self) {
        self.unsent_bytes.fetch_sub(self.sealed.len(), Ordering::Relaxed);
    }
}

impl Turns {
    pub fn new() -> Self {
        let [small_uploads, large_uploads, quick_upload, downloads] =
            [SMALL_UPLOADS, UPLOAD_BYTES, 1, DOWNLOADS].map(|permits| Arc::new(Semaphore::new(permits)));
        Self { small_uploads, large_uploads, quick_upload, downloads, unsent_bytes: Arc::default() }
    }

    fn is_quick(&self, permit: &OwnedSemaphorePermit) -> bool {
        Arc::ptr_eq(permit.semaphore(), &self.quick_upload)
    }

    /// The memory that files take on their way to apps.
    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes.load(Ordering::Relaxed)
    }

    /// Counts a file from now on. The node may have more turns before its connection has one.
    pub fn hand_over(&self, packet: &mut ToApp) {
        if let ToApp::Deliver(delivery) = packet
            && delivery.envelope.sealed.len() > SHORT_PACKET_BYTES
        {
            let (sealed, unsent_bytes) = (delivery.envelope.sealed.clone(), self.unsent_bytes.clone());
            unsent_bytes.fetch_add(sealed.len(), Ordering::Relaxed);
            delivery.envelope.sealed = Bytes::from_owner(Handed { sealed, unsent_bytes });
        }
    }
}

#[derive(Default)]
enum Turn {
    #[default]
    Unwanted,
    Queued(BoxFuture<'static, OwnedSemaphorePermit>),
    Held(OwnedSemaphorePermit, Pin<Box<Sleep>>),
}

impl Turn {
    /// It waits in each queue, for so many permits, and takes the turn that comes first.
    fn queue(queues: &[(&Arc<Semaphore>, usize)]) -> Self {
        let asked = select_all(
            queues
                .iter()
                .map(|&(semaphore, permits)| Box::pin(semaphore.clone().acquire_many_owned(permits as u32))),
        );
        Self::Queued(Box::pin(async { asked.await.0.expect("no semaphore is closed") }))
    }

    fn look_again_in(&mut self, span: Duration) {
        if let Self::Held(_, timer) = self {
            timer.as_mut().reset(Instant::now() + span);
        }
    }

    /// True when it has begun, and false each time that its `span` has passed since. Safe to cancel.
    async fn change(&mut self, span: impl Fn(&OwnedSemaphorePermit) -> Duration) -> bool {
        match self {
            Self::Unwanted => pending().await,
            Self::Queued(asked) => {
                let permit = asked.await;
                let timer = Box::pin(sleep(span(&permit)));
                *self = Self::Held(permit, timer);
                true
            }
            Self::Held(permit, timer) => {
                timer.as_mut().await;
                timer.as_mut().reset(Instant::now() + span(permit));
                false
            }
        }
    }
}

pub(crate) enum Change {
    Upload { has_begun: bool },
    Download { has_begun: bool },
}

/// One connection's turns.
pub(crate) struct Taker<'a> {
    turns: &'a Turns,
    upload: Turn,
    /// How much of the upload had come at the last look.
    uploaded_bytes: usize,
    /// It has been too slow for the quick turn, and has ended no upload since.
    is_slow: bool,
    download: Turn,
    unsent_bytes: usize,
}

impl<'a> Taker<'a> {
    pub fn new(turns: &'a Turns) -> Self {
        Self {
            turns,
            upload: Turn::Unwanted,
            uploaded_bytes: 0,
            is_slow: false,
            download: Turn::Unwanted,
            unsent_bytes: 0,
        }
    }

    pub fn ask_to_upload(&mut self, bytes: usize) {
        let large = (&self.turns.large_uploads, bytes.max(UPLOAD_BYTES / LARGE_UPLOADS));
        let small = (bytes <= SMALL_BYTES).then_some((&self.turns.small_uploads, 1));
        let quick = (!self.is_slow).then_some((&self.turns.quick_upload, 1));
        self.upload = Turn::queue(&Vec::from_iter([small, Some(large), quick].into_iter().flatten()));
    }

    pub fn abandon_upload(&mut self) {
        self.upload = Turn::Unwanted;
    }

    /// The upload's memory counts as taken until the permit is dropped.
    pub fn end_upload(&mut self) -> Option<OwnedSemaphorePermit> {
        self.is_slow = false;
        if let Turn::Held(permit, _) = std::mem::take(&mut self.upload) { Some(permit) } else { None }
    }

    /// Call it whenever the link has gained or finished a file.
    pub fn review(&mut self, link: &mut NodeEnd) {
        self.count(link.unsent_file_bytes());
        if self.unsent_bytes == 0 {
            self.download = Turn::Unwanted;
        } else if matches!(self.download, Turn::Unwanted) {
            self.download = Turn::queue(&[(&self.turns.downloads, 1)]);
        }
        link.holds_files = !matches!(self.download, Turn::Held(..));
    }

    /// Safe to cancel.
    pub async fn change(&mut self) -> Change {
        let look = |permit: &_| if self.turns.is_quick(permit) { QUICK_LOOK } else { STALL };
        tokio::select! {
            has_begun = self.upload.change(look) => Change::Upload { has_begun },
            has_begun = self.download.change(|_| DOWNLOAD_TURN) => Change::Download { has_begun },
        }
    }

    pub fn handle(&mut self, change: &Change, link: &mut NodeEnd) -> Result<(), SocketError> {
        let (total_bytes, uploaded_bytes) = link.incoming_file_bytes();
        let is_quick = matches!(&self.upload, Turn::Held(permit, _) if self.turns.is_quick(permit));
        match change {
            Change::Upload { has_begun: true } => link.grant_turn(),
            Change::Upload { .. } if is_quick && self.is_slow => return Err(SocketError::TimedOut),
            Change::Upload { .. } if is_quick => {
                let brought_bytes = uploaded_bytes.saturating_sub(self.uploaded_bytes);
                if brought_bytes * QUICK_LOOKS < total_bytes - uploaded_bytes {
                    self.is_slow = true;
                    link.recall_turn();
                    self.upload.look_again_in(STALL);
                }
            }
            Change::Upload { .. } if uploaded_bytes < self.uploaded_bytes + LEAST_PROGRESS_BYTES => {
                return Err(SocketError::TimedOut);
            }
            Change::Download { has_begun: false } => self.download = Turn::Unwanted,
            _ => {}
        }
        if let Change::Upload { .. } = change {
            self.uploaded_bytes = uploaded_bytes;
        }
        Ok(())
    }

    fn count(&mut self, bytes: usize) {
        self.turns.unsent_bytes.fetch_add(bytes, Ordering::Relaxed);
        self.turns
            .unsent_bytes
            .fetch_sub(std::mem::replace(&mut self.unsent_bytes, bytes), Ordering::Relaxed);
    }
}

impl Drop for Taker<'_> {
    fn drop(&mut self) {
        self.count(0);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use harbor_applink::{AppEnd, Event, Gateway};
    use harbor_bundle::app::{Delivery, GatewayClock, Packet, Submit, ToApp, ToNode};
    use harbor_bundle::{Envelope, Instant, Kind, Lifetime, Mailbox};
    use harbor_region::{NodeId, Plan, Region};

    use super::*;

    fn link() -> (AppEnd, NodeEnd) {
        let region = Region::parse("node = [{ name = 'quay', kind = 'gateway', storage_mib = 64 }]").unwrap();
        let (plan, keys) = Plan::with_seeded_keys(region, 1);
        let clock = GatewayClock { unix: Instant::ZERO, run: 0, uptime: Instant::ZERO };
        let gateway = Gateway { node: NodeId(0), plan_serial: 0, clock };
        (
            AppEnd::dial(Instant::ZERO, [1; 32], plan.into()),
            NodeEnd::answer(Instant::ZERO, [2; 32], &keys[0], gateway),
        )
    }

    fn file(bytes: usize) -> Envelope {
        let to = Mailbox { home: NodeId(0), hint: 0 };
        Envelope { to, kind: Kind::Bulk, lifetime: Lifetime::DEFAULT, sealed: vec![0; bytes].into() }
    }

    /// One record each way.
    fn exchange(app: &mut AppEnd, node: &mut NodeEnd) {
        let now = Instant::ZERO;
        app.poll_message(now).inspect(|record| node.handle_message(now, record).unwrap());
        node.poll_message(now).inspect(|record| app.handle_message(now, record).unwrap());
    }

    fn take_changes(taker: &mut Taker, node: &mut NodeEnd) -> Result<(), SocketError> {
        taker.review(node);
        while let Some(change) = taker.change().now_or_never() {
            taker.handle(&change, node)?;
            taker.review(node);
        }
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_lasts_as_long_as_it_makes_progress() {
        let (turns, (mut app, mut node)) = (Turns::new(), link());
        let (envelope, age) = (file(8_000_000), Duration::ZERO);
        let submit =
            Submit { request: None, envelope, age, again: false, seen_at: None, train: None, reader: None };
        app.send(&ToNode::Submit(submit).into());
        while node.poll_event() != Some(Event::WantsTurn) {
            exchange(&mut app, &mut node);
        }
        let mut taker = Taker::new(&turns);
        taker.ask_to_upload(node.incoming_file_bytes().0);
        for _ in 0..200 {
            take_changes(&mut taker, &mut node).unwrap();
            exchange(&mut app, &mut node);
            sleep(Duration::from_secs(5)).await;
        }
        let mut outcome = Ok(());
        for _ in 0..2 {
            sleep(STALL).await;
            outcome = outcome.and(take_changes(&mut taker, &mut node));
        }
        assert!(matches!(outcome, Err(SocketError::TimedOut)));
    }

    #[tokio::test(start_paused = true)]
    async fn photos_take_the_turns_that_no_video_wants() {
        let turns = Turns::new();
        let mut crowd = Vec::from_iter((0..20).map(|_| Taker::new(&turns)));
        crowd.iter_mut().for_each(|taker| taker.ask_to_upload(SMALL_BYTES));
        let going = crowd.iter_mut().filter_map(|taker| taker.change().now_or_never()).count();
        assert_eq!(going, SMALL_UPLOADS + LARGE_UPLOADS + 1);
    }

    struct Upload<'a> {
        app: AppEnd,
        node: NodeEnd,
        taker: Taker<'a>,
        has_come: bool,
    }

    impl<'a> Upload<'a> {
        fn new(turns: &'a Turns, bytes: usize) -> Self {
            let ((mut app, node), envelope, age) = (link(), file(bytes), Duration::ZERO);
            let submit = Submit {
                request: None,
                envelope,
                age,
                again: false,
                seen_at: None,
                train: None,
                reader: None,
            };
            app.send(&ToNode::Submit(submit).into());
            Self { app, node, taker: Taker::new(turns), has_come: false }
        }

        /// A record each way, whose pings take so long that the window stays small.
        fn step(&mut self, now: Instant) {
            let later = now + Duration::from_secs(5);
            self.app.poll_message(now).inspect(|record| self.node.handle_message(now, record).unwrap());
            while let Some(event) = self.node.poll_event() {
                match event {
                    Event::WantsTurn => self.taker.ask_to_upload(self.node.incoming_file_bytes().0),
                    Event::Abandoned => self.taker.abandon_upload(),
                    Event::File(_) => self.has_come = self.taker.end_upload().is_some(),
                    _ => {}
                }
            }
            take_changes(&mut self.taker, &mut self.node).unwrap();
            self.node.poll_message(now).inspect(|record| self.app.handle_message(later, record).unwrap());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_number_of_slow_uploads_holds_up_a_quick_one_and_all_of_them_end() {
        let turns = Turns::new();
        let mut slow = Vec::from_iter((0..16).map(|_| Upload::new(&turns, 50_000)));
        let mut quick = Upload::new(&turns, 2_000_000);
        for second in 0..600 {
            slow.iter_mut().for_each(|upload| upload.step(Instant::ZERO));
            (0..if second > 5 { 500 } else { 0 }).for_each(|_| quick.step(Instant::ZERO));
            assert!(quick.has_come || second < 60, "the quick upload still waits");
            sleep(Duration::from_secs(1)).await;
        }
        assert!(slow.iter().all(|upload| upload.has_come));
    }

    #[test]
    fn a_file_counts_before_its_connection_has_taken_it_up() {
        let (turns, envelope) = (Turns::new(), file(100_000));
        let mut packet = ToApp::Deliver(Delivery {
            number: 0,
            envelope,
            age: Duration::ZERO,
            counting: harbor_bundle::Counting::Broken,
            urgent: false,
        });
        turns.hand_over(&mut packet);
        assert_eq!(turns.unsent_bytes(), 100_000);
        drop(packet);
        assert_eq!(turns.unsent_bytes(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_few_download_at_once_and_each_has_a_turn() {
        let turns = Turns::new();
        let delivery = Delivery {
            number: 0,
            envelope: file(100_000),
            age: Duration::ZERO,
            counting: harbor_bundle::Counting::Broken,
            urgent: false,
        };
        let mut crowd = Vec::from_iter((0..2 * DOWNLOADS).map(|_| (Taker::new(&turns), link().1)));
        crowd
            .iter_mut()
            .for_each(|(_, node)| node.send(&Packet { slot: 0, body: ToApp::Deliver(delivery.clone()) }));
        for first in [0, DOWNLOADS] {
            crowd.iter_mut().for_each(|(taker, node)| take_changes(taker, node).unwrap());
            let going = Vec::from_iter((0..crowd.len()).filter(|&at| !crowd[at].1.holds_files));
            assert_eq!(going, Vec::from_iter(first..first + DOWNLOADS));
            sleep(DOWNLOAD_TURN + Duration::from_secs(1)).await;
        }
        assert!(turns.unsent_bytes() > 2 * DOWNLOADS * 100_000);
        drop(crowd);
        assert_eq!(turns.unsent_bytes(), 0);
    }
}
