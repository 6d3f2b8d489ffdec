//! Serves the walk-up page on the app port, to whatever asks for no WebSocket.

mod board;
mod handout;
mod notices;
mod pacing;
mod portal;
mod routes;
mod window;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, watch};

pub use self::board::PublicAlert;
pub use self::handout::handout;
pub use self::notices::poster;
use self::pacing::{Downloads, Pacer};
use self::routes::{Ends, Routes};
use crate::Seats;
use crate::bells::{self, Bells, Look};

/// A browser opens six for the page and then one for the model, so this is 400 phones loading at once.
const MOST_CONNECTIONS: usize = 2400;
/// Connections on their way to the pages' thread: all that a listener's backlog can bring in one burst.
const HANDED_OVER: usize = 4096;
/// For a request's head, and so also for an idle connection.
const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
/// The least that hyper allows.
const BUFFER_BYTES: usize = 8 << 10;
/// A browser names its `Upgrade` within the first few hundred bytes.
const PEEKED_BYTES: usize = 2 << 10;
const PEEK_PAUSE: Duration = Duration::from_millis(20);
/// How soon the memory that a crowd needed, for its pages or its mail, goes back to the system.
const RELEASE_EVERY: Duration = Duration::from_secs(10);

/// What differs from one gateway to the next.
#[derive(Clone)]
pub struct Place {
    pub node_name: String,
    pub signed_plan: Bytes,
    /// The notice board in JSON, for those who have no identity yet.
    pub notices: Bytes,
    /// For them too.
    pub alerts: Arc<[PublicAlert]>,
    pub can_call: bool,
}

#[derive(Clone, Copy)]
enum Wish {
    Page,
    Bell,
}

/// Pages are served until its last clone is dropped.
#[derive(Clone)]
pub struct Pages(mpsc::Sender<(Wish, std::net::TcpStream)>);

impl Pages {
    /// A connection that is being served has two.
    pub const MOST_DESCRIPTORS: usize = 2 * MOST_CONNECTIONS + HANDED_OVER + bells::MOST_LISTENERS;

    /// It keeps no more than `descriptors` open. While any bell is listening, it asks `looks` what mail waits.
    pub fn start(
        place: watch::Receiver<Place>,
        descriptors: usize,
        looks: mpsc::Sender<Look>,
    ) -> io::Result<Self> {
        let share =
            |most: usize| (most * descriptors.min(Self::MOST_DESCRIPTORS) / Self::MOST_DESCRIPTORS).max(1);
        let ((sender, streams), seats) =
            (mpsc::channel(share(HANDED_OVER)), Seats::new(share(MOST_CONNECTIONS)));
        let bells = Bells::new(place.clone(), share(bells::MOST_LISTENERS));
        crate::on_own_thread("pages", || {
            let serving = serve(streams, seats, Arc::new(Routes::new(place)), bells.clone());
            async {
                tokio::select! { () = serving => {}, () = bells.follow(looks) => {} }
            }
        })?;
        Ok(Self(sender))
    }

    /// Gives the connection back, unread, unless it asks for a page or a bell, or says nothing.
    pub async fn divert(&self, stream: TcpStream) -> Option<TcpStream> {
        let Some(wish) = tokio::time::timeout(HEAD_TIMEOUT, wish_of(&stream)).await.ok()?.ok()? else {
            return Some(stream);
        };
        let _ = self.0.try_send((wish, stream.into_std().ok()?));
        None
    }
}

async fn wish_of(stream: &TcpStream) -> io::Result<Option<Wish>> {
    loop {
        stream.readable().await?;
        let mut bytes = vec![0; PEEKED_BYTES];
        let count = stream.peek(&mut bytes).await?;
        if bells::is_asked_for(&bytes[..count]) {
            return Ok(Some(Wish::Bell));
        }
        let mut headers = vec![httparse::EMPTY_HEADER; 64];
        let Ok(parsed) = httparse::Request::new(&mut headers).parse(&bytes[..count]) else {
            return Ok(None);
        };
        if count == 0 || headers.iter().any(|header| header.name.eq_ignore_ascii_case("upgrade")) {
            return Ok(None);
        }
        if parsed.is_complete() || count == PEEKED_BYTES {
            return Ok(Some(Wish::Page));
        }
        tokio::time::sleep(PEEK_PAUSE).await;
    }
}

async fn serve(
    mut streams: mpsc::Receiver<(Wish, std::net::TcpStream)>,
    seats: Seats,
    routes: Arc<Routes>,
    bells: Arc<Bells>,
) {
    let pacer = Pacer::new();
    tokio::spawn(pacer.clone().run());
    tokio::spawn(async {
        loop {
            tokio::time::sleep(RELEASE_EVERY).await;
            harbor_system::release_freed_memory();
        }
    });
    while let Some((wish, stream)) = streams.recv().await {
        if let Wish::Bell = wish {
            tokio::spawn(bells.clone().serve(stream));
            continue;
        }
        let Some(seat) = stream.peer_addr().ok().and_then(|peer| seats.take(peer.ip())) else { continue };
        let (seat, routes, pacer) = (Arc::new(seat), routes.clone(), pacer.clone());
        tokio::spawn(async move {
            let work = async { converse(&pacer.join(&stream, seat.clone())?, stream, &routes).await };
            if let Some(Err(error)) = seat.unless_evicted(Box::pin(work)).await {
                tracing::debug!(%error, "page connection ended");
            }
        });
    }
}

async fn converse(
    downloads: &Arc<Downloads>,
    stream: std::net::TcpStream,
    routes: &Routes,
) -> io::Result<()> {
    let ends = Ends { local: stream.local_addr()?, phone: stream.peer_addr()?.ip() };
    let answer = |request| async move { Ok::<_, Infallible>(routes.answer(request, ends, downloads).await) };
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT).max_buf_size(BUFFER_BYTES);
    let stream = TokioIo::new(TcpStream::from_std(stream)?);
    builder.serve_connection(stream, service_fn(answer)).await.map_err(io::Error::other)?;
    downloads.drain().await;
    Ok(())
}
