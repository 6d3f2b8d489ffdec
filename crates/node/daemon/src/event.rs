//! What the tasks around the sockets tell the driver.

use std::time::Duration;

use harbor_bundle::Bundle;
use harbor_region::LinkId;
use harbor_stack::Input;
use harbor_status::overview::Overview;
use harbor_store::Mark;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};

use crate::Report;
use crate::setup::Setup;

/// The tasks wait when the driver is this far behind, and TCP then holds back their peers.
pub(crate) const QUEUED_EVENTS: usize = 128;
/// Accepting fails when descriptors run out, and trying again at once would spin.
pub(crate) const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(crate) type Events = mpsc::Sender<Event>;

pub(crate) enum Event {
    Input(Input),
    LinkOpened {
        stream: TcpStream,
        /// The link, and the address that answered.
        dialled: Option<(LinkId, String)>,
    },
    File(harbor_file::Request, oneshot::Sender<harbor_file::Output>),
    Orphans(Vec<Bundle>, oneshot::Sender<(Vec<bool>, Mark)>),
    OrphanRecords(Vec<Vec<u8>>, oneshot::Sender<Mark>),
    Durable(oneshot::Sender<Option<Mark>>),
    Bells(harbor_phone_access::Look),
    Report(oneshot::Sender<Report>),
    Overview(oneshot::Sender<Overview>),
    Setup(oneshot::Sender<Setup>),
    HeldPlans(oneshot::Sender<Vec<bytes::Bytes>>),
    Reloaded(Box<Setup>, oneshot::Sender<()>),
}

pub(crate) async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}
