//! A Hardy bundle node stands in the middle of a link.

use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use harbor_bench::NodeProcess;
use harbor_bundle::Class;
use harbor_daemon::Config;
use harbor_region::NodeId;
use hardy_bpa::bpa::Bpa;

use crate::wireshark::Tap;
use crate::{attach, card, photo, rig};

/// Hardy with its default settings and stores, but on loopback.
async fn start_hardy() -> Result<(Bpa, SocketAddr)> {
    // Hardy doesn't say which port it took, so it is given one.
    let address = crate::ports::free_port()?;
    let config = hardy_tcpclv4::config::Config { address: Some(address), ..Default::default() };
    let adapter = Arc::new(hardy_tcpclv4::Cla::new(&config)?);
    let bpa = Bpa::builder().cla("tcpcl", adapter, None).build().await.map_err(|error| anyhow!(error))?;
    bpa.start(false);
    for _ in 0..500 {
        if TcpStream::connect(address).is_ok() {
            return Ok((bpa, address));
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Err(anyhow!("Hardy does not listen"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hardy_relays_messages_and_receipts_and_only_the_far_end_releases_our_copies() -> Result<()> {
    let [origin_id, near_id, far_id] = [0, 1, 2].map(NodeId);
    let rig = rig(&["origin", "near", "far"], &[["origin", "near"], ["near", "far"]]);
    let (_hardy, address) = start_hardy().await?;
    let tap = Tap::before(address)?;
    let through = |address: SocketAddr| {
        move |config: &mut Config| {
            config.foreign.push("near-far".into());
            config.dial.insert("near-far".into(), address.to_string());
        }
    };
    let (near, far) = (rig.start(near_id, through(tap.address))?, rig.start(far_id, through(address))?);
    let origin = rig.start(origin_id, |config| {
        config.dial.insert("origin-near".into(), near.listen.links.to_string());
    })?;
    origin.await_reach(3).await?;

    let (mut sender, mut recipient) = (attach(origin_id, &origin).await?, attach(far_id, &far).await?);
    // The photo is larger than Hardy's segments.
    for (class, plain) in [(Class::Emergency, b"The dyke has gone".to_vec()), (Class::Bulk, photo(100_000))] {
        sender.send(card(far_id), class, &plain).await?;
        ensure!(recipient.read().await? == plain);
        tokio::select! {
            receipt = sender.await_receipt() => receipt?,
            again = recipient.read() => panic!("the recipient got {again:?}"),
        }
    }

    // `near` only carried them, and lets go on the word of `far`.
    until_photo_is_held(&near, false).await?;
    tap.check_with_tshark()?;

    // Hardy's word alone releases nothing.
    signal(&far, "-STOP")?;
    sender.send(card(far_id), Class::Bulk, &photo(100_001)).await?;
    until_photo_is_held(&near, true).await?;
    for _ in 0..50 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        ensure!(holds_photo(&near)?, "the photo was let go while `far` was stopped");
    }
    Ok(())
}

fn signal(node: &NodeProcess, signal: &str) -> Result<()> {
    let status = Command::new("sh").args(["-c", &format!("kill {signal} {}", node.pid())]).status()?;
    ensure!(status.success());
    Ok(())
}

fn holds_photo(node: &NodeProcess) -> Result<bool> {
    Ok(node.report()?.node.store.live_bytes > 100_000)
}

async fn until_photo_is_held(node: &NodeProcess, is_held: bool) -> Result<()> {
    for _ in 0..3000 {
        if holds_photo(node)? == is_held {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Err(anyhow!("held should be {is_held}: {:?}", node.report()?.node))
}
