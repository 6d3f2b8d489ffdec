//! The live map: it follows a run's news, and serves a page on localhost that redraws itself.
//!
//! The page itself holds nothing of the run but its name. Its script posts to `/scene` with the
//! link's token, and shows the answer. Buttons post to `/fiber/cut` and `/fiber/restore`.

mod scene;
mod view;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Html;
use axum::routing::post;
use harbor_draw::frame;
use harbor_localweb::Server;
use harbor_region::{Medium, Region};
use harbor_run::{Controls, Watcher};
use harbor_scenario::{Action, Paths};
use maud::html;

use self::view::View;

const REDRAW_EVERY_MS: u32 = 500;
/// Long enough for an open page to ask again, even from a tab that its browser has slowed to once a second.
const FAREWELL: Duration = Duration::from_millis(1500);

/// It serves for as long as it lives.
pub struct LiveMap {
    server: Server,
    shared: Arc<Shared>,
}

#[derive(Clone)]
pub enum Ending {
    Played,
    Stopped,
    /// With the reason.
    Failed(String),
}

struct Shared {
    region: Region,
    view: Mutex<View>,
    controls: Option<Controls>,
    is_watched: AtomicBool,
}

impl LiveMap {
    /// Port 0 takes any that is free. With `controls`, the page can cut and restore the fiber.
    pub fn serve(region: &Region, port: u16, controls: Option<Controls>) -> anyhow::Result<Self> {
        let shared = Arc::new(Shared {
            region: region.clone(),
            view: Mutex::new(View::new(region)),
            controls,
            is_watched: false.into(),
        });
        let routes = Router::new()
            .route("/scene", post(scene))
            .route("/fiber/cut", post(|state| act(state, |paths| Action::Cut { paths, from: None })))
            .route("/fiber/restore", post(|state| act(state, Action::Restore)));
        let server = frame::serve(port, shell(&shared), routes.with_state(shared.clone()), None)?;
        Ok(Self { server, shared })
    }

    pub fn link(&self) -> &str {
        self.server.link()
    }

    /// What the last scene will say. Until this is called, that is that the run failed.
    pub fn end(&self, ending: Ending) {
        self.shared.view().ending = ending;
    }

    /// A watcher that tells the map, and then `next`.
    pub fn watching(&self, next: Watcher) -> Watcher {
        let shared = self.shared.clone();
        Arc::new(move |news| {
            shared.view().hear(news);
            next(news);
        })
    }
}

impl Drop for LiveMap {
    /// Open pages get a last scene, so that they don't take the end for a fault.
    fn drop(&mut self) {
        self.shared.view().is_over = true;
        if self.shared.is_watched.load(Ordering::Relaxed) {
            std::thread::sleep(FAREWELL);
        }
    }
}

impl Shared {
    fn view(&self) -> MutexGuard<'_, View> {
        self.view.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn shell(shared: &Shared) -> String {
    let buttons = html! {
        @if shared.controls.is_some() {
            button value="fiber/cut" { "Cut the fiber" }
            button value="fiber/restore" { "Restore the fiber" }
        }
    };
    frame::live(&shared.region.name, REDRAW_EVERY_MS, buttons)
}

async fn scene(State(shared): State<Arc<Shared>>) -> Html<String> {
    shared.is_watched.store(true, Ordering::Relaxed);
    // The radios' threads take this lock too, so the drawing is done on a copy.
    let view = shared.view().clone();
    Html(scene::draw(view, &shared.region))
}

async fn act(State(shared): State<Arc<Shared>>, action: fn(Paths) -> Action) -> StatusCode {
    let Some(controls) = &shared.controls else { return StatusCode::NOT_FOUND };
    controls.act(action(Paths::of_carrier(&shared.region, Some(Medium::Fiber))));
    StatusCode::NO_CONTENT
}
