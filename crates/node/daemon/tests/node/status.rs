//! The status port under clients that never finish.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::site::{PATIENCE, Site};

#[tokio::test]
async fn half_sent_requests_make_way_for_whole_ones() -> anyhow::Result<()> {
    let site = Site::new()?;
    let address = site.start("east", "")?.report().await?.listen.status;
    let mut halves = Vec::new();
    for _ in 0..100 {
        let mut half = TcpStream::connect(address).await?;
        half.write_all(b"GET /status HTTP/1.1\r\n").await?;
        halves.push(half);
    }
    assert!(!matches!(timeout(PATIENCE, halves[0].read(&mut [0])).await?, Ok(1)));

    let (mut whole, mut answer) = (TcpStream::connect(address).await?, String::new());
    whole.write_all(b"GET /status HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n").await?;
    timeout(PATIENCE, whole.read_to_string(&mut answer)).await??;
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
    Ok(())
}
