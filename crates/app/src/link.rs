//! Keeps the app attached: finds a gateway that answers, moves packets, and finds another when it is lost.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use harbor_applink::Event;
use harbor_bundle::app::{ToApp, ToNode};
use harbor_region::Plan;
use harbor_socket::AppConnection;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

/// A gateway on the same Wi-Fi answers in milliseconds, and one that is out of reach never does.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// Tries a county's 120 gateways in about 12 s, even if all are silent.
const DIALS_AT_ONCE: usize = 32;
const ATTACH_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause between rounds doubles from the first to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(5)];
/// Mail for a resident who is away takes a detour, which may cost airtime, so the app goes home when it can.
const HOMESICK_EVERY: Duration = Duration::from_secs(30);

pub enum Traffic {
    /// Dropping the sender closes the link, once all that was given to it is written.
    Opened(mpsc::UnboundedSender<ToNode>),
    Packet(ToApp),
    /// This much of a file has been written.
    Progress {
        percent: u8,
    },
    Closed,
}

/// `addresses` are in order of preference. Returns when the engine has gone.
pub async fn keep_attached(
    mut addresses: watch::Receiver<Vec<String>>,
    plan: watch::Receiver<Option<Arc<Plan>>>,
    traffic: mpsc::Sender<Traffic>,
) {
    // Those that answered and then would not have us. They are tried last.
    let mut unwilling = BTreeSet::new();
    let mut pause = PAUSES[0];
    while !traffic.is_closed() {
        let mut order = addresses.borrow_and_update().clone();
        order.sort_by_key(|address| unwilling.contains(address));
        let plan = &plan.borrow().clone();
        let found = tokio::select! {
            found = find(&order, plan) => found,
            () = traffic.closed() => None,
        };
        if let Some((address, socket)) = found {
            let better = order.first().filter(|&best| best != address);
            if converse(socket, better, plan, &traffic).await {
                unwilling.remove(address);
                pause = PAUSES[0];
            } else {
                unwilling.insert(address.clone());
            }
            let _ = traffic.send(Traffic::Closed).await;
        }
        let _ = timeout(pause, addresses.changed()).await;
        pause = (pause * 2).min(PAUSES[1]);
    }
}

/// The best that answers. The first is tried alone, as it is nearly always the one.
async fn find<'a>(order: &'a [String], plan: &Option<Arc<Plan>>) -> Option<(&'a String, AppConnection)> {
    let (first, rest) = order.split_first()?;
    if let Some(found) = dial(first, plan).await {
        return Some(found);
    }
    stream::iter(rest)
        .map(|address| dial(address, plan))
        .buffered(DIALS_AT_ONCE)
        .filter_map(ready)
        .next()
        .await
}

async fn dial<'a>(address: &'a String, plan: &Option<Arc<Plan>>) -> Option<(&'a String, AppConnection)> {
    Some((address, timeout(DIAL_TIMEOUT, harbor_socket::connect(address, plan.clone()?)).await.ok()?.ok()?.0))
}

/// Lasts until the link ends, or `better` answers. False if the node never took the app, or put it out.
async fn converse(
    connection: AppConnection,
    better: Option<&String>,
    plan: &Option<Arc<Plan>>,
    traffic: &mpsc::Sender<Traffic>,
) -> bool {
    let (writer, outgoing) = mpsc::unbounded_channel();
    let _ = traffic.send(Traffic::Opened(writer)).await;
    let mut is_welcome = false;
    tokio::select! {
        _ = talk(connection, outgoing, &mut is_welcome, traffic) => {}
        () = await_answer(better, plan) => {}
    }
    is_welcome
}

async fn await_answer(address: Option<&String>, plan: &Option<Arc<Plan>>) {
    let Some(address) = address else { return std::future::pending().await };
    sleep(HOMESICK_EVERY).await;
    while dial(address, plan).await.is_none() {
        sleep(HOMESICK_EVERY).await;
    }
}

async fn talk(
    mut connection: AppConnection,
    mut outgoing: mpsc::UnboundedReceiver<ToNode>,
    is_welcome: &mut bool,
    traffic: &mpsc::Sender<Traffic>,
) -> Option<()> {
    loop {
        let patience = if *is_welcome { Duration::MAX } else { ATTACH_TIMEOUT };
        let packet = match timeout(patience, connection.exchange(&mut outgoing)).await.ok()?.ok()? {
            Event::Packet(packet) | Event::File(packet) => packet.body,
            Event::Progress { percent } => {
                let _ = traffic.try_send(Traffic::Progress { percent });
                continue;
            }
            Event::Opened(_) | Event::WantsTurn => continue,
        };
        match packet {
            ToApp::Attached => *is_welcome = true,
            ToApp::Detached => {
                *is_welcome = false;
                return None;
            }
            _ => {}
        }
        // If the engine has gone, its last packets are still to be sent.
        let _ = traffic.send(Traffic::Packet(packet)).await;
    }
}
