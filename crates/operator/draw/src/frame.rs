//! What goes round a page's content.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::middleware::{self, Next};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use harbor_localweb::{Guard, Server};
use maud::{DOCTYPE, Markup, PreEscaped, html};

pub const STYLE: &str = concat!(include_str!("page.css"), include_str!("drawings.css"));
/// It posts to `scene` with the token in the link's fragment, and takes over each element of the
/// answer by its id. A button posts to its `value`.
const SCRIPT: &str = include_str!("live.js");
const UNDERLAY: &str = include_str!("underlay.js");

/// A second line of defence behind the templates' escaping: nothing runs, and nothing is fetched.
const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";

/// One file that needs no other, no script and no network.
pub fn standalone(title: &str, content: Markup) -> String {
    let head = html! {
        meta http-equiv="Content-Security-Policy" content=(POLICY);
        style { (PreEscaped(STYLE)) }
    };
    page(title, head, content)
}

/// Whether a file that starts like this came from [`standalone`].
pub fn is_standalone(start: &str) -> bool {
    start.starts_with(DOCTYPE.0) && start.contains(POLICY)
}

/// The page for [`serve`]. It holds nothing of the network but its name.
pub fn live(title: &str, redraw_every_ms: u32, buttons: Markup) -> String {
    let head = html! {
        link rel="stylesheet" href="style.css";
        script type="module" src="live.js" {}
    };
    let content = html! {
        header data-redraw-ms=(redraw_every_ms) {
            h1 #title { (title) }
            p #state .badge role="status" { "Connecting" }
            div.buttons { (buttons) }
        }
        div #scene {}
    };
    page(title, head, content)
}

/// Serves a [`live`] page on localhost, and `guarded` only to that page, opened by its link. Among those routes,
/// `/scene` must answer a POST with a [`scene`]. `road_map` serves `map.pmtiles` and `roads.js`, for beneath its map.
pub fn serve(port: u16, page: String, guarded: Router, road_map: Option<Router>) -> anyhow::Result<Server> {
    let script = [SCRIPT, if road_map.is_some() { UNDERLAY } else { "" }].concat();
    Server::start(port, |guard| {
        guarded
            .route_layer(middleware::from_fn_with_state(guard, admit))
            .merge(road_map.unwrap_or_default())
            .route("/", get(Html(page)))
            .route("/favicon.ico", get(StatusCode::NO_CONTENT))
            .route("/style.css", get(([(CONTENT_TYPE, "text/css")], STYLE)))
            .route("/live.js", get(([(CONTENT_TYPE, "text/javascript")], script)))
    })
}

async fn admit(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    if guard.admits(request.headers(), AUTHORIZATION) {
        next.run(request).await
    } else {
        StatusCode::FORBIDDEN.into_response()
    }
}

/// The colour of a page's badge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mood {
    Good,
    Doubtful,
    Bad,
}

impl Mood {
    pub fn class(self) -> &'static str {
        match self {
            Self::Good => "good",
            Self::Doubtful => "warning",
            Self::Bad => "bad",
        }
    }
}

/// What a [`live`] page shows now. `state` sums it up.
pub fn scene(title: &str, mood: Mood, state: &str, content: Markup) -> String {
    let scene = html! {
        h1 #title { (title) }
        p #state .badge.(mood.class()) role="status" { (state) }
        div #scene { (content) }
    };
    scene.into_string()
}

fn page(title: &str, head: Markup, content: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) }
                (head)
            }
            body { main { (content) } }
        }
    };
    page.into_string()
}
