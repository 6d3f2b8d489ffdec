//! Real ends of links on pipes in memory, at a node that takes 10 ms for each phone, in virtual time.

use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::{Sink, Stream};
use harbor_applink::{AppEnd, Gateway, NodeEnd};
use harbor_bundle::app::GatewayClock;
use harbor_region::{NodeId, Plan, Region};
use harbor_socket::{Connection, fresh_seed};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::*;

const EACH: Duration = Duration::from_millis(10);
const ZERO: harbor_bundle::Instant = harbor_bundle::Instant::ZERO;

type Task<T> = JoinHandle<Result<T, SocketError>>;

/// It notes what a listener would hear: for each record, whether this end sent it.
struct End(mpsc::UnboundedSender<Bytes>, mpsc::UnboundedReceiver<Bytes>, Vec<bool>);

impl Stream for End {
    type Item = Result<Bytes, SocketError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        self.1.poll_recv(context).map(|record| record.inspect(|_| self.2.push(false)).map(Ok))
    }
}

impl Sink<Bytes> for End {
    type Error = SocketError;

    fn poll_ready(self: Pin<&mut Self>, _: &mut Context) -> Poll<Result<(), SocketError>> {
        Poll::Ready(Ok(()))
    }

    fn start_send(mut self: Pin<&mut Self>, record: Bytes) -> Result<(), SocketError> {
        self.2.push(true);
        self.0.send(record).map_err(|_| SocketError::Closed)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<(), SocketError>> {
        self.poll_ready(context)
    }

    fn poll_close(self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<(), SocketError>> {
        self.poll_ready(context)
    }
}

#[derive(Clone)]
struct Shelter {
    plan: Arc<Plan>,
    keys: NodeKeys,
    arrivals: Arrivals,
    /// How many handshakes the node has spent its time on.
    handshakes: Arc<tokio::sync::Mutex<u32>>,
}

impl Shelter {
    fn new() -> Self {
        let region = "name = 'test'\nnode = [{ name = 'quay', kind = 'gateway', x_km = 0, y_km = 0, storage_mib = 64 }]";
        let (plan, mut keys) = Plan::with_seeded_keys(Region::parse(region).unwrap(), 1);
        Self {
            plan: plan.into(),
            keys: keys.remove(0),
            arrivals: Arrivals::default(),
            handshakes: Arc::default(),
        }
    }

    async fn attend(self, mut pipe: End) -> Result<Vec<bool>, SocketError> {
        let first = pipe.next().await.ok_or(SocketError::Closed)??;
        let doorstep = Doorstep::new(fresh_seed()?, NodeId(0), &self.keys.public(), &first).unwrap();
        let _pass = match self.arrivals.pass() {
            Some(pass) => pass,
            None => self.arrivals.await_pass(&mut pipe, &self.keys, doorstep).await?,
        };
        let mut handshakes = self.handshakes.lock().await;
        *handshakes += 1;
        sleep(EACH).await;
        let clock = GatewayClock { unix: ZERO, run: 0, uptime: ZERO };
        let mut link = NodeEnd::answer(
            ZERO,
            fresh_seed()?,
            &self.keys,
            Gateway { node: NodeId(0), plan_serial: 0, clock },
        );
        link.handle_message(ZERO, &first)?;
        pipe.send(link.poll_message(ZERO).unwrap()).await.map(|()| pipe.2)
    }

    /// It ends with how long the phone has waited.
    fn dial(&self, has_emergency: bool) -> Task<Duration> {
        self.overhear(has_emergency).0
    }

    /// As `dial`, with the order of the records at the node's end.
    fn overhear(&self, has_emergency: bool) -> (Task<Duration>, Task<Vec<bool>>) {
        let (up, down) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let heard = tokio::spawn(self.clone().attend(End(down.0, up.1, Vec::new())));
        let mut link = AppEnd::dial(ZERO, fresh_seed().unwrap(), self.plan.clone());
        link.has_emergency = has_emergency;
        let (mut connection, began) = (Connection::new(link, End(up.0, down.1, Vec::new())), Instant::now());
        (tokio::spawn(async move { connection.next().await.map(|_| began.elapsed()) }), heard)
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_is_let_in_at_the_nodes_pace_and_nobody_has_to_dial_again() {
    let shelter = Shelter::new();
    for phone in Vec::from_iter((0..5000).map(|_| shelter.dial(false))) {
        assert!(phone.await.unwrap().unwrap() <= 5000 * EACH * 11 / 10);
    }
    assert_eq!(*shelter.handshakes.lock().await, 5000);
}

#[tokio::test(start_paused = true)]
async fn no_handshake_is_spent_on_a_phone_that_has_given_up() {
    let shelter = Shelter::new();
    let crowd = Vec::from_iter((0..2000).map(|_| shelter.dial(false)));
    sleep(EACH / 2).await;
    crowd.iter().for_each(JoinHandle::abort);
    sleep(2000 * EACH).await;
    assert_eq!(*shelter.handshakes.lock().await as usize, PASSES[0]);
    assert!(shelter.dial(false).await.unwrap().unwrap() <= 2 * EACH);
}

#[tokio::test(start_paused = true)]
async fn a_phone_with_an_emergency_passes_a_crowd_at_the_door() {
    let shelter = Shelter::new();
    let phones = Vec::from_iter((0..5000).map(|place| shelter.dial(place % 500 == 499)));
    for phone in phones.into_iter().skip(499).step_by(500) {
        let waited = phone.await.unwrap().unwrap();
        // Only those who were let in before it dialled go first, and the other emergencies.
        assert!(waited <= (PASSES[0] as u32 + 10) * EACH, "it waits behind the crowd, for {waited:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_listener_hears_the_same_records_of_an_emergency_and_of_a_lucky_phone() {
    let mut heard = Vec::new();
    for has_emergency in [false, true] {
        let shelter = Shelter::new();
        let mut crowd = Vec::from_iter(std::iter::from_fn(|| shelter.arrivals.pass()));
        let (_phone, records) = shelter.overhear(has_emergency);
        sleep(EACH).await;
        crowd.pop();
        heard.push(records.await.unwrap().unwrap());
    }
    assert_eq!(heard[0], heard[1]);
}
