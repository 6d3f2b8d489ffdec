//! One shard's WebSocket to one node, opened again whenever the node is back.

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::app::{Packet, ToApp, ToNode};
use harbor_region::{NodeId, Plan};
use tokio::sync::mpsc::{self, UnboundedSender};

use crate::layout::Location;

/// About how soon a real app would try again.
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub(super) enum Traffic {
    Opened(NodeId, UnboundedSender<Packet<ToNode>>),
    Packet(Packet<ToApp>),
    Closed(NodeId),
}

pub(super) async fn keep_open(
    node: NodeId,
    mut location: Location,
    plan: Arc<Plan>,
    traffic: UnboundedSender<Traffic>,
) {
    while let Ok(Some(listen)) = location.wait_for(Option::is_some).await.map(|listen| *listen) {
        if let Ok((mut connection, _)) = harbor_socket::connect(&listen.apps.to_string(), plan.clone()).await
        {
            let (writer, mut outgoing) = mpsc::unbounded_channel();
            let _ = traffic.send(Traffic::Opened(node, writer));
            while let Ok(event) = connection.exchange(&mut outgoing).await {
                let _ = event.into_packet().map(|packet| traffic.send(Traffic::Packet(packet)));
            }
            let _ = traffic.send(Traffic::Closed(node));
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
