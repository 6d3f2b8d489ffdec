//! WebRTC data channels with no signalling: the page writes the gateway's answer itself.
//!
//! The gateway is ICE-lite on one UDP port. It answers each STUN request that has the fixed password, and
//! learns from its user name which session the source address belongs to.

mod dial;
mod port;
mod session;
mod tunnel;

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use is::stun::StunMessage;
use is::{DefaultSha1HmacProvider, Sha1HmacProvider};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

pub use self::dial::dial;
use self::port::{Path, Port};
pub use self::session::Channel;
pub use self::tunnel::CERTIFICATE;
use self::tunnel::Tunnel;

/// No secret. ICE demands one, of at least 22 characters.
pub const ICE_PASSWORD: &str = "harborreachdatachannel1";
/// As many as a gateway has seats for apps.
const MOST_SESSIONS: usize = 8192;
/// More phones wait their turn, as a browser asks again.
const HANDSHAKES_AT_ONCE: usize = 128;
/// So that one broken phone can't take all of those.
const HANDSHAKES_A_HOST: usize = 16;
/// A phone tries from each of its interfaces.
const PATHS_A_SESSION: usize = 8;
/// A whole window's datagrams.
const QUEUED_DATAGRAMS: usize = 64;

/// Serves until the receiver is dropped.
pub fn listen(address: SocketAddr) -> io::Result<(SocketAddr, mpsc::Receiver<Channel>)> {
    let socket = std::net::UdpSocket::from(crate::bound_socket(address, socket2::Type::DGRAM)?);
    let (opened, channels) = mpsc::channel(1);
    let bound = socket.local_addr()?;
    crate::on_own_thread("channels", || async {
        match Port::new(socket) {
            Ok(port) => Switch::new(port, opened).run().await,
            Err(error) => tracing::error!(%error, "phones cannot open data channels"),
        }
    })?;
    Ok((bound, channels))
}

/// STUN's message integrity.
fn sign(key: &[u8], parts: &[&[u8]]) -> [u8; 20] {
    DefaultSha1HmacProvider.sha1_hmac(key, parts)
}

/// A queue keeps room for 64 items even when it is idle, so they are boxed.
type Datagram = Box<(Path, Box<[u8]>)>;
type Inbox = mpsc::Sender<Datagram>;

/// Sorts datagrams into sessions.
struct Switch {
    port: Arc<Port>,
    opened: mpsc::Sender<Channel>,
    /// Each is shared with a session until its channel opens.
    handshakes: Vec<Arc<IpAddr>>,
    /// By ICE user name.
    sessions: HashMap<String, (Inbox, Vec<SocketAddr>)>,
    inboxes: HashMap<SocketAddr, Inbox>,
    tasks: JoinSet<()>,
}

impl Switch {
    fn new(port: Port, opened: mpsc::Sender<Channel>) -> Self {
        let (handshakes, sessions, inboxes, tasks) = Default::default();
        Self { port: Arc::new(port), opened, handshakes, sessions, inboxes, tasks }
    }

    async fn run(mut self) {
        let mut buffer = vec![0; port::BUFFER_BYTES];
        loop {
            tokio::select! {
                (path, datagrams) = self.port.receive(&mut buffer) => datagrams.for_each(|each| self.sort(path, each)),
                Some(_) = self.tasks.join_next() => self.forget_ended(),
                () = self.opened.closed() => return,
            }
            // Sessions take each datagram before the next is read, so a burst waits in the kernel.
            tokio::task::yield_now().await;
        }
    }

    /// The first byte tells STUN from DTLS, as in RFC 7983.
    fn sort(&mut self, path: Path, datagram: &[u8]) {
        match (datagram.first(), self.inboxes.get(&path.remote)) {
            _ if datagram.len() > tunnel::LARGEST_DATAGRAM_BYTES => {}
            (Some(0..=3), _) => _ = self.answer_stun(path, datagram),
            (Some(20..=63), Some(inbox)) => _ = inbox.try_send(Box::new((path, datagram.into()))),
            _ => {}
        }
    }

    fn answer_stun(&mut self, path: Path, datagram: &[u8]) -> Option<()> {
        let password = ICE_PASSWORD.as_bytes();
        let request = StunMessage::parse(datagram)
            .ok()
            .filter(|it| it.is_binding_request() && it.verify(password, sign))?;
        let name = request.username()?;
        if !self.sessions.contains_key(name) {
            self.start(name, path)?;
        }
        let (inbox, remotes) = self.sessions.get_mut(name)?;
        if !remotes.contains(&path.remote) {
            (remotes.len() < PATHS_A_SESSION).then(|| remotes.push(path.remote))?;
            self.inboxes.insert(path.remote, inbox.clone());
        }
        let mut reply = [0; 128];
        let seen = SocketAddr::new(path.remote.ip().to_canonical(), path.remote.port());
        let length = StunMessage::binding_reply(request.trans_id(), seen)
            .to_bytes(Some(password), &mut reply, sign)
            .ok()?;
        self.port.send(path, &reply[..length]);
        Some(())
    }

    fn start(&mut self, name: &str, path: Path) -> Option<()> {
        let host = Arc::new(path.remote.ip());
        self.handshakes.retain(|turn| Arc::strong_count(turn) > 1);
        if self.sessions.len() >= MOST_SESSIONS
            || self.handshakes.len() >= HANDSHAKES_AT_ONCE
            || self.handshakes.iter().filter(|&other| *other == host).count() >= HANDSHAKES_A_HOST
        {
            return None;
        }
        let tunnel = Tunnel::new(std::time::Instant::now(), false).ok()?;
        let (inbox, datagrams) = mpsc::channel(QUEUED_DATAGRAMS);
        self.handshakes.push(host.clone());
        self.sessions.insert(name.to_owned(), (inbox, Vec::new()));
        self.tasks.spawn(session::run(
            tunnel.into(),
            self.port.clone(),
            path,
            datagrams,
            self.opened.clone(),
            host,
        ));
        Some(())
    }

    fn forget_ended(&mut self) {
        while self.tasks.try_join_next().is_some() {}
        self.sessions.retain(|_, (inbox, _)| !inbox.is_closed());
        self.inboxes.retain(|_, inbox| !inbox.is_closed());
    }
}
