//! Lets phones in by their data channels, as other apps come by WebSocket.

pub(crate) mod app;

use std::net::SocketAddr;
use std::sync::Arc;

use harbor_phone_access::{Look, Place, PublicAlert, channels};
use tokio::sync::mpsc;

use crate::apps::Door;
use crate::event::{Event, Events};
use crate::listener::REBIND_PAUSE;
use crate::problems::Concern;
use crate::setup::Setup;

pub(crate) fn place(setup: &Setup) -> Place {
    Place {
        node_name: setup.name().into(),
        signed_plan: setup.keepsake.signed.clone(),
        notices: "[]".into(),
        alerts: [].into(),
        can_call: !setup.plan.region.desks.is_empty(),
    }
}

pub(crate) fn renew(old: &mut Place, setup: &Setup) {
    *old = Place { notices: old.notices.clone(), alerts: old.alerts.clone(), ..place(setup) };
}

pub(crate) fn public(alerts: Vec<harbor_stack::PublicAlert>) -> Arc<[PublicAlert]> {
    let now = std::time::Instant::now();
    alerts.iter().map(|it| PublicAlert { ends_at: now + it.left, card: serde_json::json!(it) }).collect()
}

pub(crate) async fn serve(address: SocketAddr, door: Arc<Door>, concern: Concern) {
    let mut channels = loop {
        match channels::listen(address) {
            Ok((_, channels)) => break channels,
            Err(error) => concern.raise(format_args!("cannot listen on UDP {address}: {error}")),
        }
        tokio::time::sleep(REBIND_PAUSE).await;
    };
    concern.clear();
    while let Some(mut channel) = channels.recv().await {
        let Some(seat) = door.admit(channel.host).await else { continue };
        let door = door.clone();
        door.usher().spawn(async move { door.attend(&mut channel, &seat).await });
    }
}

/// Takes the bells' questions to the driver.
pub(crate) fn pass_looks(events: Events) -> mpsc::Sender<Look> {
    let (sender, mut looks) = mpsc::channel(1);
    tokio::spawn(async move {
        while let Some(look) = looks.recv().await {
            _ = events.send(Event::Bells(look)).await;
        }
    });
    sender
}
