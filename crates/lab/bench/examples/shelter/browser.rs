//! Fetches the walk-up page as a browser does, and runs none of it.

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use harbor_page::{INDEX, MODEL, PLAN};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

/// What a browser opens to one server.
const CONNECTIONS: usize = 6;
pub const ENGINE: &str = harbor_page::PACKED_ENGINE;

/// The engine comes first, as the page asks for it first.
static FILES: LazyLock<Vec<&str>> = LazyLock::new(|| {
    let names = harbor_page::walk_up().into_iter().map(|(name, _)| name);
    [ENGINE, PLAN].into_iter().chain(names.filter(|name| ![ENGINE, INDEX, MODEL].contains(name))).collect()
});

pub struct Connection(BufReader<TcpStream>);

impl Connection {
    pub async fn open(gateway: SocketAddr) -> Result<Self> {
        Ok(Self(BufReader::new(TcpStream::connect(gateway).await?)))
    }

    pub async fn ask(&mut self, name: &str) -> Result<()> {
        let host = self.0.get_ref().peer_addr()?;
        let request = format!("GET /{name} HTTP/1.1\r\nHost: {host}\r\nAccept-Encoding: gzip\r\n\r\n");
        Ok(self.0.write_all(request.as_bytes()).await?)
    }

    /// Returns the length of the body.
    pub async fn get(&mut self, name: &str) -> Result<u64> {
        self.ask(name).await?;
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            ensure!(self.0.read_line(&mut head).await? > 0, "the gateway hung up before {name}");
        }
        ensure!(head.starts_with("HTTP/1.1 200"), "{name}: {head}");
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let length = length.context("no length")?.parse()?;
        let read = tokio::io::copy_buf(&mut (&mut self.0).take(length), &mut tokio::io::sink()).await?;
        ensure!(read == length, "{name} was cut short");
        Ok(length)
    }
}

/// Fetches every file but the text model, and returns their bytes.
pub async fn load_page(gateway: SocketAddr) -> Result<u64> {
    let mut first = Connection::open(gateway).await?;
    let index_bytes = first.get(INDEX).await?;
    let (next, mut first) = (&AtomicUsize::new(0), Some(first));
    let fetch = |open: Option<Connection>| async move {
        let (mut bytes, mut connection) = match open {
            Some(open) => (0, open),
            None => (0, Connection::open(gateway).await?),
        };
        while let Some(name) = FILES.get(next.fetch_add(1, Ordering::Relaxed)) {
            bytes += connection.get(name).await?;
        }
        anyhow::Ok(bytes)
    };
    Ok(index_bytes + try_join_all((0..CONNECTIONS).map(|_| fetch(first.take()))).await?.iter().sum::<u64>())
}

pub async fn load_model(gateway: SocketAddr) -> Result<u64> {
    Connection::open(gateway).await?.get(MODEL).await
}
