//! The node's side of the apps' links, within a fixed amount of memory.
//!
//! Anyone may connect, and a file may be 8 MiB long. So each connection may buffer only one record,
//! and files take turns.

use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::UNIX_EPOCH;

use harbor_applink::{Event as Heard, Gateway, LinkError, NodeEnd};
use harbor_bundle::Instant;
use harbor_bundle::app::GatewayClock;
use harbor_phone_access::{Pages, Place, Seat, Seats};
use harbor_socket::{Connection, HANDSHAKE_TIMEOUT, Pipe, SocketError, WebSocket, fresh_seed};
use harbor_stack::{AppConnection, Input};
use harbor_status::overview;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use crate::clock::Uptime;
use crate::descriptors::Descriptors;
use crate::event::{self, Event, Events};
use crate::problems::Concern;
use crate::setup::Setup;
use crate::turns::{Taker, Turns};
use crate::{Remote, phones};

const NO_SEAT: &str = "app_connection_limit";

/// What all of the apps' connections share, whatever carries them.
pub(crate) struct Door {
    keys: harbor_region::NodeKeys,
    node: harbor_region::NodeId,
    pub plan_serial: AtomicU64,
    pub place: watch::Sender<Place>,
    pages: Pages,
    run: u64,
    uptime: Uptime,
    events: Events,
    seats: Seats,
    /// For those who find all seats taken, and may want only a page.
    porch: Seats,
    pub turns: Turns,
    connections: AtomicU64,
}

impl Door {
    pub fn new(setup: &Setup, events: Events) -> anyhow::Result<Arc<Self>> {
        let place = watch::Sender::new(phones::place(setup));
        let descriptors = Descriptors::claim();
        Ok(Arc::new(Self {
            keys: setup.keys.clone(),
            node: setup.id,
            plan_serial: setup.plan.serial.into(),
            pages: Pages::start(place.subscribe(), descriptors.pages)?,
            place,
            run: getrandom::u64()?,
            uptime: Uptime::start(),
            events,
            seats: Seats::new(descriptors.apps),
            porch: Seats::new(descriptors.porch()),
            turns: Turns::new(),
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

    /// Serves the apps at the other end of a pipe, until it fails. Returns why it did.
    pub async fn attend(&self, pipe: &mut impl Pipe, seat: &Seat) -> SocketError {
        let connection = AppConnection(self.connections.fetch_add(1, Ordering::Relaxed));
        let talk = pin!(self.converse(connection, pipe, seat));
        let Err(error) = seat.unless_evicted(talk).await.unwrap_or(Err(SocketError::TimedOut));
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
    ) -> Result<Infallible, SocketError> {
        let clock = GatewayClock {
            unix: Instant::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default(),
            run: self.run,
            uptime: self.uptime.now(),
        };
        let gateway =
            Gateway { node: self.node, plan_serial: self.plan_serial.load(Ordering::Relaxed), clock };
        let mut connection =
            Connection::new(NodeEnd::answer(Instant::ZERO, fresh_seed()?, &self.keys, gateway), pipe);
        connection.pushes_back = true;
        let (writer, mut outgoing) = mpsc::unbounded_channel();
        self.events
            .send(Event::AppOpened { connection: id, writer })
            .await
            .map_err(|_| SocketError::Closed)?;

        let mut turns = Taker::new(&self.turns);
        loop {
            turns.review(&mut connection.link);
            let heard = tokio::select! {
                heard = connection.exchange_files(&mut outgoing) => heard?,
                change = turns.change() => {
                    turns.handle(&change, &mut connection.link)?;
                    continue;
                }
            };
            let Some(heard) = heard else { continue };
            let event = match heard {
                Heard::Packet(packet) => {
                    seat.set_needed(true);
                    Event::Input(Input::App(id, packet))
                }
                Heard::File(packet) => {
                    let turn = turns.end_upload().expect("a file's pieces are taken only in its turn");
                    Event::LongPacket { connection: id, packet, turn }
                }
                Heard::WantsTurn => {
                    turns.ask_to_upload(connection.link.incoming_file_bytes().0);
                    continue;
                }
                Heard::Abandoned => {
                    turns.abandon_upload();
                    continue;
                }
                Heard::Opened(_) | Heard::Progress { .. } => continue,
            };
            self.events.send(event).await.map_err(|_| SocketError::Closed)?;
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
    loop {
        let stream = event::accept(&listener).await;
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
