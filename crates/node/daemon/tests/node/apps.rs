//! The WebSocket for apps.

use futures_util::{SinkExt, StreamExt};
use harbor_applink::{Event, LinkError};
use harbor_bundle::app::{Packet, Submit, ToApp, ToNode};
use harbor_bundle::{Envelope, Kind, Lifetime, Mailbox};
use harbor_region::{NodeId, Plan, Region};
use harbor_socket::{AppConnection, SocketError};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;

use crate::site::{PATIENCE, REGION, Site, wait_until};

async fn connect(address: &str) -> anyhow::Result<AppConnection> {
    let plan = Plan::with_seeded_keys(Region::parse(REGION)?, 1).0;
    Ok(harbor_socket::connect(address, plan.into()).await?.0)
}

async fn greet(address: &str, slots: &[u32]) -> anyhow::Result<()> {
    let mut connection = connect(address).await?;
    slots.iter().for_each(|&slot| connection.link.send(&Packet { slot, body: ToNode::Hello }));
    for &slot in slots {
        let answer = timeout(PATIENCE, connection.next()).await??.into_packet();
        assert!(
            answer.is_some_and(|answer| answer.slot == slot && matches!(answer.body, ToApp::Challenge(_)))
        );
    }
    Ok(())
}

async fn raw_socket(address: &str) -> anyhow::Result<WebSocketStream<TcpStream>> {
    let stream = TcpStream::connect(address).await?;
    Ok(tokio_tungstenite::client_async(format!("ws://{address}/"), stream).await?.0)
}

#[tokio::test]
async fn many_apps_share_a_connection() -> anyhow::Result<()> {
    let site = Site::new()?;
    let address = site.start("east", "")?.report().await?.listen.apps.to_string();
    greet(&address, &Vec::from_iter(0..200)).await
}

#[tokio::test]
async fn bad_connections_are_counted_and_the_node_carries_on() -> anyhow::Result<()> {
    let site = Site::new()?;
    let node = site.start("east", "")?;
    let address = node.report().await?.listen.apps.to_string();
    TcpStream::connect(&address)
        .await?
        .write_all(b"GET / HTTP/1.1\r\nHost: node\r\nUpgrade: other\r\n\r\n")
        .await?;
    raw_socket(&address).await?.send(Message::text("hello")).await?;
    raw_socket(&address).await?.send(Message::binary(vec![harbor_applink::VERSION; 9])).await?;
    let drops = |report: &harbor_daemon::Report, reason| report.node.drops.get(reason).copied();
    wait_until(&node, |report| {
        (drops(report, "app_websocket"), drops(report, "app_packet")) == (Some(1), Some(2))
    })
    .await?;

    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..100 {
        let noise: Vec<u8> = (0..rng.random_range(1..200)).map(|_| rng.random()).collect();
        raw_socket(&address).await?.get_mut().write_all(&noise).await?;
    }
    wait_until(&node, |report| report.app_connections == 0).await?;
    greet(&address, &[1]).await
}

#[tokio::test]
async fn long_packets_that_never_finish_hold_up_no_short_one() -> anyhow::Result<()> {
    let site = Site::new()?;
    let address = site.start("east", "")?.report().await?.listen.apps.to_string();
    let envelope = Envelope {
        to: Mailbox { home: NodeId(0), hint: 0 },
        kind: Kind::Bulk,
        lifetime: Lifetime::DEFAULT,
        sealed: vec![0; 1 << 20].into(),
    };
    let file = Submit {
        request: None,
        envelope,
        age: Default::default(),
        again: false,
        seen_at: None,
        train: None,
        reader: None,
    };
    let mut stalled = Vec::new();
    for turn in 0..8 {
        let mut connection = connect(&address).await?;
        connection.link.send(&ToNode::Submit(file.clone()).into());
        connection.link.send(&ToNode::Hello.into());
        timeout(PATIENCE, connection.next()).await??;
        // The first two have the turns, and stop once they have begun.
        while turn < 2 && !matches!(timeout(PATIENCE, connection.next()).await??, Event::Progress { .. }) {}
        stalled.push(connection);
    }
    greet(&address, &[1]).await?;

    let mut last = stalled.pop().expect("there are eight");
    drop(stalled);
    Ok(timeout(PATIENCE, last.drain()).await??)
}

#[tokio::test]
async fn a_node_of_another_region_is_refused() -> anyhow::Result<()> {
    let site = Site::new()?;
    let address = site.start("east", "")?.report().await?.listen.apps.to_string();
    let (mut plan, _) = Plan::with_seeded_keys(Region::parse(REGION)?, 2);
    plan.serial = 1;
    let error = harbor_socket::connect(&address, plan.into()).await.err();
    assert!(matches!(error, Some(SocketError::Link(LinkError::Impostor))), "{error:?}");
    Ok(())
}

#[tokio::test]
async fn an_app_of_the_first_release_is_told_to_update_and_is_counted() -> anyhow::Result<()> {
    let site = Site::new()?;
    let node = site.start("east", "")?;
    let mut socket = raw_socket(&node.report().await?.listen.apps.to_string()).await?;
    socket.send(Message::binary(vec![1, 0, 0])).await?;
    assert_eq!(socket.next().await.transpose()?, Some(Message::binary(vec![harbor_applink::VERSION])));
    let closing = socket.next().await.transpose()?;
    assert!(
        matches!(&closing, Some(Message::Close(Some(frame))) if frame.reason.ends_with("update the app"))
    );
    wait_until(&node, |report| report.node.drops.contains_key("app_of_another_version")).await
}
