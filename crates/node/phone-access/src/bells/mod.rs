//! ntfy's subscription protocol, as far as its Android app and its command line use it. Nobody can publish.
//!
//! A ring stands for something that is true now: an alert in force, or mail that waits. So a gateway stores none, and a
//! listener who comes back, even after a restart, is told of the same things under the same ids.

mod request;
mod rings;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{SinkExt, Stream, StreamExt, stream};
use harbor_bundle::bell::{PREFIX, TopicPrint, Waiting};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use self::request::{Form, Request};
use self::rings::Listener;
use crate::{Place, Seats};

pub const MOST_LISTENERS: usize = 2048;
/// ntfy's own, which its apps rely on.
const KEEPALIVE: Duration = Duration::from_secs(45);
const LOOK_GAP: Duration = Duration::from_secs(1);
/// A look goes through all of a node's bundles, so looks get this small a part of its time, up to the longest gap.
const LOOK_SHARE: u32 = 100;
const LONGEST_LOOK_GAP: Duration = Duration::from_secs(10);
const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
const HEAD_BYTES: usize = 8 << 10;
const HEAD_PAUSE: Duration = Duration::from_millis(20);
/// A phone that has left the Wi-Fi acknowledges no keepalive.
const STALL_TIMEOUT: Duration = Duration::from_secs(90);

/// It has each topic that was asked about.
pub type Mail = BTreeMap<TopicPrint, BTreeSet<Waiting>>;
pub type Look = (BTreeSet<TopicPrint>, oneshot::Sender<Mail>);

pub struct Bells {
    place: watch::Receiver<Place>,
    seats: Seats,
    /// How many listen to each topic.
    listeners: watch::Sender<BTreeMap<TopicPrint, usize>>,
    mail: watch::Sender<Mail>,
}

/// Counts a connection among its topics' listeners.
struct Listening<'a>(&'a Bells, Vec<TopicPrint>);

pub fn is_asked_for(start: &[u8]) -> bool {
    start.strip_prefix(b"GET /").is_some_and(|path| path.starts_with(PREFIX.as_bytes()))
}

impl Bells {
    pub fn new(place: watch::Receiver<Place>, most: usize) -> Arc<Self> {
        let (listeners, mail) = (watch::Sender::default(), watch::Sender::default());
        Arc::new(Self { place, seats: Seats::new(most), listeners, mail })
    }

    /// Keeps what is known of the listeners' mail fresh. It never returns.
    pub async fn follow(self: Arc<Self>, looks: mpsc::Sender<Look>) {
        let mut listeners = self.listeners.subscribe();
        while let Ok(topics) =
            listeners.wait_for(|it| !it.is_empty()).await.map(|it| it.keys().copied().collect())
        {
            let (began, (reply, answer)) = (Instant::now(), oneshot::channel());
            _ = looks.send((topics, reply)).await;
            if let Ok(mail) = answer.await {
                self.mail.send_if_modified(|old| std::mem::replace(old, mail) != *old);
            }
            sleep((began.elapsed() * LOOK_SHARE).clamp(LOOK_GAP, LONGEST_LOOK_GAP)).await;
        }
    }

    pub async fn serve(self: Arc<Self>, stream: std::net::TcpStream) {
        let Some(seat) = stream.peer_addr().ok().and_then(|peer| self.seats.take(peer.ip())) else { return };
        let work = async {
            socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
            let stream = TcpStream::from_std(stream)?;
            let (head_bytes, request) = timeout(HEAD_TIMEOUT, peek_request(&stream)).await??;
            seat.set_needed(true);
            match request {
                Ok(request) if request.form == Form::WebSocket => self.ring_socket(stream, request).await,
                request => self.ring_plainly(stream, head_bytes, request).await,
            }
        };
        if let Some(Err(error)) = seat.unless_evicted(Box::pin(work)).await {
            tracing::debug!(%error, "bell connection ended");
        }
    }

    async fn ring_plainly(
        &self,
        mut stream: TcpStream,
        head_bytes: usize,
        request: Result<Request, &str>,
    ) -> io::Result<()> {
        stream.read_exact(&mut vec![0; head_bytes]).await?;
        let head = |status, kind| {
            format!(
                "HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nCache-Control: no-store\r\nConnection: close\r\n\r\n"
            )
        };
        let request = match request {
            Ok(request) if request.form != Form::Auth => request,
            Ok(_) => {
                return stream
                    .write_all((head("200 OK", "application/json") + r#"{"success":true}"#).as_bytes())
                    .await;
            }
            Err(cause) => {
                let body = serde_json::json!({ "code": 40001, "http": 400, "error": cause });
                return stream
                    .write_all(format!("{}{body}", head("400 Bad Request", "application/json")).as_bytes())
                    .await;
            }
        };
        let form = request.form;
        stream.write_all(head("200 OK", form.media_type()).as_bytes()).await?;
        let (mut events, mut byte) = (pin!(self.events(request)), [0]);
        loop {
            tokio::select! {
                event = events.next() => match event {
                    Some(event) => stream.write_all(form.line(&event).as_bytes()).await?,
                    None => return Ok(()),
                },
                // It has nothing more to say, so it has gone.
                _ = stream.read(&mut byte) => return Ok(()),
            }
        }
    }

    async fn ring_socket(&self, stream: TcpStream, request: Request) -> io::Result<()> {
        let limits = WebSocketConfig::default()
            .read_buffer_size(256)
            .max_message_size(Some(256))
            .max_frame_size(Some(256));
        let opening = tokio_tungstenite::accept_async_with_config(stream, Some(limits));
        let mut socket = timeout(HEAD_TIMEOUT, opening).await?.map_err(io::Error::other)?;
        let mut events = pin!(self.events(request));
        loop {
            tokio::select! {
                event = events.next() => match event {
                    Some(event) => socket.send(Message::text(event.to_string())).await.map_err(io::Error::other)?,
                    None => return socket.close(None).await.map_err(io::Error::other),
                },
                // Reading answers its pings.
                heard = socket.next() => if !matches!(heard, Some(Ok(_))) { return Ok(()) },
            }
        }
    }

    /// It ends only for a poll.
    fn events(&self, request: Request) -> impl Stream<Item = Value> + '_ {
        let listening = Listening::begin(self, request.topics.iter().map(|it| it.print()).collect());
        let (is_poll, listener) = (request.is_poll, Listener::new(request));
        let open = (!is_poll).then(|| listener.event("open"));
        let state = (listener, self.place.clone(), self.mail.subscribe(), listening, Instant::now());
        let batches =
            stream::unfold(state, |(mut listener, mut place, mut mail, listening, said_at)| async move {
                loop {
                    let is_known = |mail: &Mail| listening.1.iter().all(|topic| mail.contains_key(topic));
                    let mut events = {
                        let mail = mail.wait_for(is_known).await.ok()?;
                        listener.rings(&place.borrow_and_update(), &mail)?
                    };
                    if events.is_empty() && said_at.elapsed() >= KEEPALIVE {
                        events.push(listener.event("keepalive"));
                    }
                    if !events.is_empty() {
                        return Some((
                            stream::iter(events),
                            (listener, place, mail, listening, Instant::now()),
                        ));
                    }
                    tokio::select! {
                        changed = place.changed() => changed.ok()?,
                        changed = mail.changed() => changed.ok()?,
                        () = sleep(listener.patience().min(KEEPALIVE.saturating_sub(said_at.elapsed()))) => {}
                    }
                }
            });
        stream::iter(open).chain(batches.flatten())
    }
}

impl<'a> Listening<'a> {
    fn begin(bells: &'a Bells, topics: Vec<TopicPrint>) -> Self {
        bells
            .listeners
            .send_modify(|all| topics.iter().for_each(|&topic| *all.entry(topic).or_default() += 1));
        Self(bells, topics)
    }
}

impl Drop for Listening<'_> {
    fn drop(&mut self) {
        self.0.listeners.send_modify(|all| {
            for topic in &self.1 {
                if let Some(count) = all.remove(topic).filter(|&count| count > 1) {
                    all.insert(*topic, count - 1);
                } else {
                    // The next listener must wait for a fresh look.
                    self.0.mail.send_if_modified(|mail| {
                        mail.remove(topic);
                        false
                    });
                }
            }
        });
    }
}

/// Also returns the length of its head, which is left unread for a WebSocket's handshake.
async fn peek_request(stream: &TcpStream) -> io::Result<(usize, Result<Request, &'static str>)> {
    let mut bytes = vec![0; HEAD_BYTES];
    loop {
        let count = stream.peek(&mut bytes).await?;
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut head = httparse::Request::new(&mut headers);
        match head.parse(&bytes[..count]).map_err(io::Error::other)? {
            httparse::Status::Complete(length) => return Ok((length, head.path.unwrap_or_default().parse())),
            httparse::Status::Partial if count == HEAD_BYTES => return Err(io::ErrorKind::InvalidData.into()),
            httparse::Status::Partial => sleep(HEAD_PAUSE).await,
        }
    }
}
