//! The status port, which only ever reads: `/status` is a [`Report`] as JSON, and `/metrics` is
//! the same for Prometheus.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use harbor_phone_access::Seats;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;

use crate::{Remote, Report, event, metrics};

/// Past this many, the oldest makes way.
const MOST_CONNECTIONS: usize = 64;
/// For a request's head, and so also for an idle connection.
const HEAD_TIMEOUT: Duration = Duration::from_secs(30);
const LONGEST_HEAD_BYTES: usize = 32 << 10;

pub(crate) async fn serve(listener: TcpListener, remote: Remote) {
    let routes = Router::new().route("/status", get(status)).route("/metrics", get(metrics));
    let (service, seats) =
        (TowerToHyperService::new(routes.with_state(remote)), Seats::new(MOST_CONNECTIONS));
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT).max_buf_size(LONGEST_HEAD_BYTES);
    loop {
        let stream = event::accept(&listener).await;
        let Some(seat) = stream.peer_addr().ok().and_then(|peer| seats.take(peer.ip())) else { continue };
        let connection = builder.serve_connection(TokioIo::new(stream), service.clone());
        tokio::spawn(async move { seat.unless_evicted(connection).await });
    }
}

async fn status(State(remote): State<Remote>) -> Result<Json<Report>, StatusCode> {
    remote.report().await.map(Json).map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
}

async fn metrics(remote: State<Remote>) -> Result<impl IntoResponse, StatusCode> {
    let text = metrics::render(&status(remote).await?.0).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}
