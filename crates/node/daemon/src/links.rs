//! The TCP connections of the stream carrier.

mod courier;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use harbor_region::{Link, LinkId};
use harbor_stack::Input;
use harbor_stream::{Connection, dial_timeout};
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};

pub(crate) use self::courier::{Courier, ask_neighbours};
pub use self::courier::{fetch_plan, offer_plan};
use crate::event::{self, Event, Events};
use crate::names::Names;
use crate::problems::{Concern, Problems};

/// Hundreds of texts a read, and yet a full event queue holds only 4 MiB.
const READ_BYTES: usize = 32 << 10;
const PIECES_A_WRITE: usize = 256;
/// A foreign relay may be slower than the plan says, so the first answer of a session or a window may be late.
const RELAY_PATIENCE: Duration = Duration::from_secs(30);

pub(crate) async fn serve(listener: TcpListener, events: Events) {
    while events
        .send(Event::LinkOpened { stream: event::accept(&listener).await, dialled: None })
        .await
        .is_ok()
    {}
}

struct Socket {
    writer: mpsc::UnboundedSender<Bytes>,
    /// Dropping it ends the task, even in a write that will never finish.
    _open: oneshot::Sender<()>,
}

/// Why a link that this node dials is down.
struct Outage {
    concern: Arc<Concern>,
    /// Whether the link should have been up at its last dial.
    is_due: bool,
    unheard_since: Option<Instant>,
}

pub(crate) struct Links {
    events: Events,
    sockets: FxHashMap<Connection, Socket>,
    opened: u64,
    names: Names,
    courier: Courier,
    /// Connections that were dialled, until their link comes up.
    unproven: FxHashMap<Connection, (LinkId, String, SocketAddr)>,
    problems: Problems,
    outages: FxHashMap<LinkId, Outage>,
}

impl Links {
    pub fn new(events: Events, names: Names, courier: Courier, problems: Problems) -> Self {
        Self {
            events,
            sockets: FxHashMap::default(),
            opened: 0,
            names,
            courier,
            unproven: FxHashMap::default(),
            problems,
            outages: FxHashMap::default(),
        }
    }

    /// A link is dialled outside its planned windows too, in case a clock is wrong, but a failure then is no problem.
    pub fn dial(&mut self, link: LinkId, spec: &Link, address: String, is_due: bool) {
        let (events, names) = (self.events.clone(), self.names.clone());
        let outage = self.outage(link, spec);
        (outage.is_due, outage.unheard_since) = (is_due, None);
        let concern = outage.concern.clone();
        let patience = dial_timeout(spec);
        tokio::spawn(async move {
            match tokio::time::timeout(patience, names.connect(&address)).await {
                Ok(Ok(stream)) => {
                    let _ = events.send(Event::LinkOpened { stream, dialled: Some((link, address)) }).await;
                }
                _ if !is_due => concern.clear(),
                Ok(Err(error)) => concern.raise(format_args!("cannot dial {address}: {error}")),
                Err(_) => concern.raise(format_args!("cannot dial {address}: no answer")),
            }
        });
    }

    fn outage(&mut self, link: LinkId, spec: &Link) -> &mut Outage {
        let concern = || Arc::new(self.problems.concern("link", &spec.name));
        self.outages.entry(link).or_insert_with(|| Outage {
            concern: concern(),
            is_due: false,
            unheard_since: None,
        })
    }

    /// Only a session ends a link's problem: the machine of a node that has hung still takes connections.
    /// `unheard` names a neighbour that should answer beyond a foreign relay, and does not.
    pub fn note_session(&mut self, link: LinkId, spec: &Link, unheard: Option<&str>) {
        let Outage { concern, unheard_since, .. } = self.outage(link, spec);
        *unheard_since = unheard.map(|_| unheard_since.unwrap_or_else(Instant::now));
        match unheard.filter(|_| unheard_since.is_some_and(|since| since.elapsed() >= RELAY_PATIENCE)) {
            Some(peer) => concern.raise(format_args!("its relay answers, but {peer} does not")),
            None => concern.clear(),
        }
    }

    /// Links may have new numbers and addresses, or be gone.
    pub fn forget_problems(&mut self) {
        self.outages.clear();
        self.unproven.clear();
        self.names.forget_problems();
    }

    pub fn open(&mut self, mut stream: TcpStream, dialled: Option<(LinkId, String)>) -> Connection {
        self.opened += 1;
        let connection = Connection(self.opened);
        let (writer, outgoing) = mpsc::unbounded_channel();
        let (open, mut closed) = oneshot::channel();
        self.sockets.insert(connection, Socket { writer, _open: open });
        let (events, courier, is_accepted) = (self.events.clone(), self.courier.clone(), dialled.is_none());
        let dialled = dialled.zip(stream.peer_addr().ok());
        self.unproven.extend(dialled.map(|((link, name), peer)| (connection, (link, name, peer))));
        tokio::spawn(async move {
            // The node says nothing on a connection that it has accepted until it has heard something.
            let is_visit = tokio::select! {
                is_visit = async { is_accepted && courier::is_visit(&stream).await } => Some(is_visit),
                _ = &mut closed, if is_accepted => None,
            };
            if is_visit == Some(true) {
                tokio::spawn(async move { courier.receive(stream).await });
            } else {
                if is_visit.is_some() && stream.set_nodelay(true).is_ok() {
                    let (reader, writer) = stream.split();
                    tokio::select! {
                        biased;
                        _ = write(writer, outgoing) => {}
                        _ = closed => {}
                        _ = read(reader, connection, &events) => {}
                    }
                }
                drop(stream);
            }
            let _ =
                events.send(Event::Input(Input::Stream(harbor_stream::Input::Closed { connection }))).await;
        });
        connection
    }

    pub fn write(&self, connection: Connection, bytes: Bytes) {
        if let Some(socket) = self.sockets.get(&connection) {
            let _ = socket.writer.send(bytes);
        }
    }

    /// A dialled connection that ends unproven is a failed dial, unless its link `is_answered` all the same.
    pub fn close(&mut self, connection: Connection, is_answered: impl Fn(LinkId) -> bool) {
        self.sockets.remove(&connection);
        let Some((link, address, _)) = self.unproven.remove(&connection) else { return };
        let Some(Outage { concern, is_due, .. }) = self.outages.get(&link) else { return };
        if !is_due || is_answered(link) {
            concern.clear();
        } else {
            concern.raise(format_args!("{address} takes connections, but the link does not come up on them"));
        }
    }

    /// Where links have just come up. Once one has, the node closes its other connections, so call this after those outputs.
    pub fn take_proven(&mut self, is_up: impl Fn(LinkId) -> bool) -> Vec<(LinkId, String)> {
        let proven = self.unproven.extract_if(|_, (link, ..)| is_up(*link));
        let remember = |(_, (link, name, peer)): (_, (_, String, _))| {
            self.names.remember(&name, peer);
            (link, name)
        };
        proven.map(remember).collect()
    }
}

async fn read(mut socket: ReadHalf<'_>, connection: Connection, events: &Events) -> Option<()> {
    let mut buffer = Vec::with_capacity(READ_BYTES);
    loop {
        buffer.clear();
        socket.read_buf(&mut buffer).await.ok().filter(|&count| count > 0)?;
        let received = harbor_stream::Input::Received { connection, bytes: Bytes::copy_from_slice(&buffer) };
        events.send(Event::Input(Input::Stream(received))).await.ok()?;
    }
}

async fn write(mut socket: WriteHalf<'_>, mut outgoing: mpsc::UnboundedReceiver<Bytes>) -> Option<()> {
    let mut pieces = Vec::new();
    while outgoing.recv_many(&mut pieces, PIECES_A_WRITE).await > 0 {
        match &pieces[..] {
            [only] => socket.write_all(only).await.ok()?,
            several => socket.write_all(&several.concat()).await.ok()?,
        }
        pieces.clear();
    }
    Some(())
}
