//! Serves the page, and joins each of its WebSockets to the folder's socket, line for line.

mod assets;

use std::sync::Arc;

use axum::Router;
use axum::extract::ws::{Message, WebSocket};
use axum::extract::{State, WebSocketUpgrade};
use axum::http::header::SEC_WEBSOCKET_PROTOCOL;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures_util::{SinkExt, StreamExt};
use harbor_localweb::{Guard, Server};
use tokio::net::UnixStream;

use crate::api::LONGEST_LINE_BYTES;
use crate::{Folder, host};

/// The page offers two WebSocket protocols: this, with the interface's version, and then the token.
const PROTOCOL: &str = "harbor.1";

/// The page is served for as long as this lives. The folder needs a host too, such as a [`crate::Session`].
pub struct Page(Server);

impl Page {
    /// Port 0 takes any that is free.
    pub fn serve(folder: &Folder, port: u16) -> anyhow::Result<Self> {
        let routes = Router::new()
            .route("/socket", get(upgrade))
            .merge(harbor_road_map::routes(&folder.road_map()))
            .fallback(get(assets::serve));
        Server::start(port, |guard| routes.with_state((guard, folder.clone()))).map(Self)
    }

    /// Whoever has it can read and send the resident's mail, until the page stops.
    pub fn link(&self) -> &str {
        self.0.link()
    }
}

async fn upgrade(
    State((guard, folder)): State<(Arc<Guard>, Folder)>,
    headers: HeaderMap,
    upgrade: WebSocketUpgrade,
) -> Response {
    if !guard.admits(&headers, SEC_WEBSOCKET_PROTOCOL) {
        return StatusCode::FORBIDDEN.into_response();
    }
    let Ok(stream) = UnixStream::connect(folder.socket()).await else {
        return StatusCode::SERVICE_UNAVAILABLE.into_response();
    };
    let upgrade =
        upgrade.protocols([PROTOCOL]).max_message_size(LONGEST_LINE_BYTES).max_frame_size(LONGEST_LINE_BYTES);
    upgrade.on_upgrade(|socket| join(socket, stream))
}

async fn join(socket: WebSocket, stream: UnixStream) {
    let ((mut to_page, mut from_page), (mut to_host, mut from_host)) =
        (socket.split(), host::lines(stream).split());
    let commands = async {
        while let Some(Ok(message)) = from_page.next().await {
            if let Message::Text(line) = message {
                to_host.send(line.as_str().to_owned()).await.ok()?;
            }
        }
        Some(())
    };
    let outputs = async {
        while let Some(Ok(line)) = from_host.next().await {
            to_page.send(Message::text(line)).await.ok()?;
        }
        Some(())
    };
    tokio::select! {
        _ = commands => {}
        _ = outputs => {}
    }
}
