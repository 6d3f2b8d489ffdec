//! A way out that leads only to a page on loopback, where a newcomer plays the world outside.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::extract::State;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use harbor_localweb::{Guard, Server};
use serde::{Deserialize, Serialize};

use crate::way::{Arrival, Failure, Kind, Letter, Way};
use crate::{now_s, number_of};

const MOST_KEPT: usize = 1000;

#[derive(Clone, Serialize)]
struct Sent {
    token: String,
    to: String,
    subject: String,
    body: String,
}

#[derive(Deserialize)]
struct Written {
    from: String,
    words: String,
    token: Option<String>,
}

#[derive(Default)]
struct Trays {
    sent: Vec<Sent>,
    arrivals: Vec<Arrival>,
    written: u64,
}

#[derive(Clone, Default)]
struct Shared(Arc<Mutex<Trays>>);

impl Shared {
    fn trays(&self) -> MutexGuard<'_, Trays> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Its page is served for as long as it lives.
pub struct Outbox {
    shared: Shared,
    server: Server,
}

impl Outbox {
    pub fn serve() -> anyhow::Result<Self> {
        let (shared, routes) =
            (Shared::default(), Router::new().route("/letters", post(exchange)).fallback(get(file)));
        let server = Server::start(0, |guard| routes.with_state((guard, shared.clone())))?;
        Ok(Self { shared, server })
    }

    pub fn link(&self) -> &str {
        self.server.link()
    }

    pub(crate) fn way(&self, kind: Kind) -> Box<dyn Way> {
        Box::new((kind, self.shared.clone()))
    }
}

async fn file(uri: Uri) -> Response {
    let name = Some(&uri.path()[1..]).filter(|it| !it.is_empty()).unwrap_or("outbox/index.html");
    let served = |bytes| ([(CONTENT_TYPE, harbor_page::media_type(name))], bytes).into_response();
    harbor_page::on_laptop(name).map_or(StatusCode::NOT_FOUND.into_response(), served)
}

/// Takes any letter that the page has written, and answers with those that were sent.
async fn exchange(
    State((guard, shared)): State<(Arc<Guard>, Shared)>,
    headers: HeaderMap,
    Json(written): Json<Option<Written>>,
) -> Result<Json<Vec<Sent>>, StatusCode> {
    if !guard.admits(&headers, AUTHORIZATION) {
        return Err(StatusCode::FORBIDDEN);
    }
    let mut trays = shared.trays();
    if let Some(Written { from, words, token }) = written {
        trays.written += 1;
        let (number, tokens) = (number_of(&[&trays.written.to_string()]), Vec::from_iter(token));
        let surplus = trays.arrivals.len().saturating_sub(MOST_KEPT);
        trays.arrivals.drain(..surplus);
        trays.arrivals.push(Arrival { number, from, words, tokens, at_s: now_s(), ..Arrival::default() });
    }
    Ok(Json(trays.sent.clone()))
}

impl Way for (Kind, Shared) {
    fn send(&mut self, Letter { token, to, subject, body, .. }: &Letter) -> Result<(), Failure> {
        let subject = if self.0 == Kind::Email { subject.clone() } else { String::new() };
        let sent = &mut self.1.trays().sent;
        sent.insert(0, Sent { token: token.clone(), to: to.clone(), subject, body: body.clone() });
        sent.truncate(MOST_KEPT);
        Ok(())
    }

    fn arrivals(&mut self) -> anyhow::Result<Vec<Arrival>> {
        Ok(self.1.trays().arrivals.iter().filter(|it| Kind::of(&it.from) == self.0).cloned().collect())
    }

    fn finish(&mut self, number: u64) -> anyhow::Result<()> {
        self.1.trays().arrivals.retain(|it| it.number != number);
        Ok(())
    }
}
