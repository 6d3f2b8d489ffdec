//! Data channels on real sockets. The browsers' tests, in `app/phones`, show that browsers agree.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt, TryStreamExt, stream};
use harbor_phone_access::channels::{self, CERTIFICATE, ICE_PASSWORD};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha256};
use tokio::net::UdpSocket;

fn echo() -> Result<SocketAddr> {
    let (address, mut channels) = channels::listen("127.0.0.1:0".parse()?)?;
    tokio::spawn(async move {
        while let Some((writer, reader)) = channels.recv().await.map(StreamExt::split) {
            tokio::spawn(reader.forward(writer));
        }
    });
    Ok(address)
}

async fn expect_echo(address: SocketAddr, count: u8) -> Result<()> {
    let messages: Vec<Bytes> =
        (1..=count).map(|n| vec![n; if n % 2 == 0 { 16 << 10 } else { n.into() }].into()).collect();
    let (mut writer, reader) = channels::dial(address).await?.split();
    let mut sent = stream::iter(messages.clone()).map(Ok);
    let ((), heard) =
        tokio::try_join!(writer.send_all(&mut sent), reader.take(count.into()).try_collect::<Vec<_>>())?;
    assert!(heard == messages);
    Ok(())
}

#[tokio::test]
async fn messages_stay_whole_and_in_order_on_a_wifi_that_loses_and_repeats() -> Result<()> {
    let (gateway, wifi) = (echo()?, UdpSocket::bind("127.0.0.1:0").await?);
    let address = wifi.local_addr()?;
    tokio::spawn(async move {
        let (mut rng, mut buffer, mut phone) = (ChaCha8Rng::seed_from_u64(1), [0; 2048], gateway);
        while let Ok((length, from)) = wifi.recv_from(&mut buffer).await {
            let to = if from == gateway {
                phone
            } else {
                phone = from;
                gateway
            };
            for _ in 0..[0, 2].get(rng.random_range(0..30)).copied().unwrap_or(1) {
                let _ = wifi.send_to(&buffer[..length], to).await;
            }
        }
    });
    expect_echo(address, 40).await
}

#[tokio::test]
async fn stray_datagrams_disturb_nobody() -> Result<()> {
    let (gateway, stray, mut rng) =
        (echo()?, UdpSocket::bind("127.0.0.1:0").await?, ChaCha8Rng::seed_from_u64(1));
    for first in (0..=u8::MAX).cycle().take(2000) {
        let length = rng.random_range(0..3000);
        let datagram: Vec<u8> = [first].into_iter().chain((&mut rng).random_iter()).take(length).collect();
        stray.send_to(&datagram, gateway).await?;
    }
    expect_echo(gateway, 4).await?;
    assert!(stray.try_recv(&mut [0; 1]).is_err());
    Ok(())
}

#[tokio::test]
async fn a_crowd_behind_one_address_all_get_in() -> Result<()> {
    let gateway = echo()?;
    futures_util::future::try_join_all((0..40).map(|_| expect_echo(gateway, 1))).await.map(drop)
}

#[tokio::test]
async fn a_phone_learns_at_once_that_the_node_has_closed_its_channel() -> Result<()> {
    let (address, mut channels) = channels::listen("127.0.0.1:0".parse()?)?;
    let mut phone = channels::dial(address).await?;
    drop(channels.recv().await.context("a channel")?);
    assert!(phone.next().await.is_none());
    Ok(())
}

#[test]
fn the_page_names_the_gateways_certificate_and_password() -> Result<()> {
    let is_app = |name: &str| name.starts_with("app-") && name.ends_with(".js");
    let (_, script) =
        harbor_page::walk_up().into_iter().find(|(name, _)| is_app(name)).context("a script")?;
    let fingerprint =
        Vec::from_iter(Sha256::digest(CERTIFICATE).iter().map(|byte| format!("{byte:02X}"))).join(":");
    let script = String::from_utf8_lossy(&script);
    assert!(script.contains(&fingerprint) && script.contains(ICE_PASSWORD));
    Ok(())
}
