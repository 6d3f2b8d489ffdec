//! The node's side of the apps' links, within a fixed amount of memory.
//!
//! Anyone may connect, and a file may be 8 MiB long. So each connection may buffer only one record beyond its line in the
//! `inbox`, and files take turns.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use futures_util::StreamExt;
use harbor_applink::{Doorstep, Event as Heard, Gateway, LinkError, NodeEnd};
use harbor_bundle::Instant;
use harbor_bundle::app::{GatewayClock, Packet, ToApp, ToNode};
use harbor_phone_access::{Pages, Place, Seat, Seats};
use harbor_socket::{Connection, HANDSHAKE_TIMEOUT, Pipe, SocketError, WebSocket, fresh_seed};
use harbor_stack::{AppConnection, Input};
use harbor_status::overview;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep_until, timeout};

use crate::arrivals::Arrivals;
use crate::clock::Uptime;
use crate::descriptors::Descriptors;
use crate::event::{self, Event, Events};
use crate::inbox::{Hold, Inbox, Lag};
use crate::phones::app::{AppGiver, asked_after};
use crate::problems::Concern;
use crate::setup::Setup;
use crate::turns::{Taker, Turns};
use crate::{Remote, phones};

const NO_SEAT: &str = "app_connection_limit";
/// A phone that takes longer than this to answer the node loses its pass to the next, and attaches without.
const PASS_TIME: Duration = Duration::from_secs(1);
/// Once there are so many connections, new ones are served on other threads than the node's. Below that, waking a second thread
/// for each packet would cost more than it saves.
const CROWD: usize = 256;
/// With the node's own, they are a Pi's four cores.
const MOST_USHERS: usize = 3;

/// What all of the apps' connections share, whatever carries them.
pub(crate) struct Door {
    keys: harbor_region::NodeKeys,
    key: harbor_region::PublicKey,
    node: harbor_region::NodeId,
    pub plan_serial: AtomicU64,
    pub place: watch::Sender<Place>,
    pages: Pages,
    app: AppGiver,
    run: u64,
    uptime: Uptime,
    events: Events,
    seats: Seats,
    /// For those who find all seats taken, and may want only a page.
    porch: Seats,
    pub turns: Turns,
    pub inbox: Inbox,
    arrivals: Arrivals,
    /// The threads for a crowd, once there has been one.
    ushers: OnceLock<Handle>,
    connections: AtomicU64,
}

impl Door {
    pub fn new(setup: &Setup, events: Events) -> anyhow::Result<Arc<Self>> {
        let place = watch::Sender::new(phones::place(setup));
        let descriptors = Descriptors::claim();
        Ok(Arc::new(Self {
            keys: setup.keys.clone(),
            key: setup.keys.public(),
            node: setup.id,
            plan_serial: setup.plan.serial.into(),
            pages: Pages::start(place.subscribe(), descriptors.pages, phones::pass_looks(events.clone()))?,
            place,
            app: AppGiver::new(harbor_release::Slots::of(setup.config_file())),
            run: getrandom::u64()?,
            uptime: Uptime::start(),
            events,
            seats: Seats::new(descriptors.apps),
            porch: Seats::new(descriptors.porch()),
            turns: Turns::new(),
            inbox: Inbox::default(),
            arrivals: Arrivals::default(),
            ushers: OnceLock::new(),
            connections: 0.into(),
        }))
    }

    /// A seat for one more connection. It can be lost to another until the app has spoken.
    pub async fn admit(&self, host: IpAddr) -> Option<Seat> {
        let seat = self.seats.take(host);
        if seat.is_none() {
            self.tell(Input::Malformed(NO_SEAT)).await;
        }
        seat
    }

    /// Where to serve a new connection.
    pub fn usher(&self) -> Handle {
        self.ushers.get().cloned().unwrap_or_else(Handle::current)
    }

    /// Serves the apps at the other end of a pipe, until it fails. Returns why it did.
    pub async fn attend(&self, pipe: &mut impl Pipe, seat: &Seat) -> SocketError {
        let connection = AppConnection(self.connections.fetch_add(1, Ordering::Relaxed));
        let (answers, eased) = self.inbox.open(connection);
        // This is dropped before anything else waits for the driver, so an evicted app holds no place in any queue.
        let talk = async {
            let Err(error) = self.converse(connection, pipe, seat, (answers, &eased)).await;
            // What it said before it left is still heard, and keeps its seat until then.
            loop {
                let easing = eased.notified();
                if self.inbox.lag(connection) == Lag::None {
                    return error;
                }
                easing.await;
            }
        };
        let error = seat.unless_evicted(Box::pin(talk)).await.unwrap_or(SocketError::TimedOut);
        self.inbox.close(connection);
        self.count(&error).await;
        self.tell(Input::AppClosed(connection)).await;
        error
    }

    /// Gives back a connection that is an app's, once it is a WebSocket. Any other is dealt with.
    async fn sort(&self, stream: TcpStream) -> Option<WebSocket> {
        match upgrade(self.serve_unless_app(stream).await?).await {
            Ok(socket) => return Some(socket),
            Err(error) => self.count(&error).await,
        }
        None
    }

    async fn serve_unless_app(&self, stream: TcpStream) -> Option<TcpStream> {
        let stream = self.pages.divert(stream).await?;
        if overview::is_asking(&stream).await {
            let remote = Remote(self.events.clone());
            let said =
                async { Ok((remote.ask(Event::Overview).await?, remote.ask(Event::Setup).await?.plan)) };
            if overview::answer(stream, &self.keys, said).await.is_err() {
                self.tell(Input::Malformed("watch_refused")).await;
            }
            return None;
        }
        Some(stream)
    }

    async fn converse(
        &self,
        id: AppConnection,
        pipe: &mut impl Pipe,
        seat: &Seat,
        (mut outgoing, eased): (UnboundedReceiver<Packet<ToApp>>, &Notify),
    ) -> Result<Infallible, SocketError> {
        let pipe = &mut pipe.peekable();
        let first = timeout(HANDSHAKE_TIMEOUT, std::pin::Pin::new(&mut *pipe).peek()).await?;
        let first = first.and_then(|record| record.as_ref().ok()).cloned().unwrap_or_default();
        if let Some(number) = asked_after(&first) {
            Box::pin(self.app.give(pipe, number)).await?;
            return Err(SocketError::Closed);
        }
        let (mut pass, mut has_waited) = (self.arrivals.pass(), false);
        if pass.is_none()
            && let Some(doorstep) = Doorstep::new(fresh_seed()?, self.node, &self.key, &first)
        {
            pipe.next().await;
            (pass, has_waited) =
                (Some(Box::pin(self.arrivals.await_pass(pipe, &self.keys, doorstep)).await?), true);
        }
        let clock = GatewayClock {
            unix: Instant::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default(),
            run: self.run,
            uptime: self.uptime.now(),
        };
        let gateway =
            Gateway { node: self.node, plan_serial: self.plan_serial.load(Ordering::Relaxed), clock };
        let mut connection =
            Connection::new(NodeEnd::answer(Instant::ZERO, fresh_seed()?, &self.keys, gateway), pipe);
        if has_waited {
            connection.link.handle_message(Instant::ZERO, &first)?;
        }
        connection.pushes_back = true;
        let (mut turns, mut pass_ends) = (Taker::new(&self.turns), tokio::time::Instant::now() + PASS_TIME);
        loop {
            turns.review(&mut connection.link);
            let (easing, lag) = (eased.notified(), self.inbox.lag(id));
            (connection.link.holds_pongs, connection.is_full) = (lag >= Lag::Long, lag == Lag::Full);
            let heard = tokio::select! {
                heard = connection.exchange_files(&mut outgoing) => heard?,
                () = easing, if lag >= Lag::Long => continue,
                () = async { sleep_until(pass_ends).await }, if pass.is_some() => {
                    // If it waits for the node, so must the others.
                    pass.take_if(|_| self.inbox.lag(id) == Lag::None);
                    pass_ends += PASS_TIME;
                    continue;
                }
                change = turns.change() => {
                    turns.handle(&change, &mut connection.link)?;
                    continue;
                }
            };
            match heard {
                Some(Heard::Packet(packet)) => {
                    seat.set_needed(true);
                    let proof = pass.take_if(|_| matches!(packet.body, ToNode::Attach(_)));
                    self.inbox.push(id, packet, proof.map_or(Hold::Nothing, Hold::Proof));
                }
                Some(Heard::File(packet)) => {
                    let turn = turns.end_upload().expect("a file's pieces are taken only in its turn");
                    self.inbox.push(id, packet, Hold::File(turn));
                }
                Some(Heard::WantsTurn) => turns.ask_to_upload(connection.link.incoming_file_bytes().0),
                Some(Heard::Abandoned) => turns.abandon_upload(),
                Some(Heard::Opened(_) | Heard::Progress { .. }) | None => {}
            }
        }
    }

    async fn count(&self, error: &SocketError) {
        tracing::debug!(%error, "app connection ended");
        let reason = match error {
            SocketError::Closed | SocketError::Rebuffed | SocketError::Io(_) => return,
            SocketError::TimedOut | SocketError::Link(LinkError::Silent) => "app_stalled",
            SocketError::Protocol(_) => "app_websocket",
            SocketError::Link(LinkError::Version { .. }) => "app_of_another_version",
            SocketError::Link(_) => "app_packet",
        };
        self.tell(Input::Malformed(reason)).await;
    }

    async fn tell(&self, input: Input) {
        let _ = self.events.send(Event::Input(input)).await;
    }
}

pub(crate) async fn serve(listener: TcpListener, door: Arc<Door>, channels: Concern) {
    if let Ok(address) = listener.local_addr() {
        tokio::spawn(phones::serve(address, door.clone(), channels));
    }
    let_in(&listener, &door, CROWD).await;
    let count =
        std::thread::available_parallelism().map_or(1, |cores| (cores.get() - 1).clamp(1, MOST_USHERS));
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let ushers =
        builder.worker_threads(count).thread_name("apps").enable_all().build().map(|it| Ushers(Some(it)));
    let moved = ushers.and_then(|ushers| {
        let socket = std::net::TcpListener::from(socket2::SockRef::from(&listener).try_clone()?);
        let handle = ushers.0.iter().map(Runtime::handle).next().ok_or(std::io::ErrorKind::NotFound)?.clone();
        let _entered = handle.enter();
        Ok((TcpListener::from_std(socket)?, handle.clone(), ushers))
    });
    match moved {
        Ok((moved, handle, _ushers)) => {
            drop(listener);
            door.ushers.get_or_init(|| handle.clone());
            let _ = handle.spawn(async move { let_in(&moved, &door, usize::MAX).await }).await;
        }
        Err(error) => {
            tracing::warn!(%error, "a crowd of apps is served on the node's own thread");
            let_in(&listener, &door, usize::MAX).await;
        }
    }
}

/// They end with the task that has started them.
struct Ushers(Option<Runtime>);

impl Drop for Ushers {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Ends once so many seats are taken.
async fn let_in(listener: &TcpListener, door: &Arc<Door>, most: usize) {
    while door.seats.taken() < most {
        let stream = event::accept(listener).await;
        let Ok(peer) = stream.peer_addr() else { continue };
        let door = door.clone();
        let Some(seat) = door.seats.take(peer.ip()) else {
            let Some(step) = door.porch.take(peer.ip()) else { continue };
            tokio::spawn(async move {
                if let Some(Some(_)) = step.unless_evicted(Box::pin(door.serve_unless_app(stream))).await {
                    door.tell(Input::Malformed(NO_SEAT)).await;
                }
            });
            continue;
        };
        tokio::spawn(async move {
            // Boxed, so that the handshake's state is not a part of the task for all its life.
            if let Some(Some(mut socket)) = seat.unless_evicted(Box::pin(door.sort(stream))).await
                && let SocketError::Link(error @ LinkError::Version { .. }) =
                    door.attend(&mut socket, &seat).await
            {
                socket.refuse(error).await;
            }
        });
    }
}

async fn upgrade(stream: TcpStream) -> Result<WebSocket, SocketError> {
    harbor_socket::tune(&stream)?;
    let handshake = tokio_tungstenite::accept_async_with_config(stream, Some(harbor_socket::limits()));
    Ok(WebSocket(timeout(HANDSHAKE_TIMEOUT, handshake).await??))
}
