//! The operator's page of the whole real network. It asks a gateway, and serves the page on localhost.
//!
//! | module | job |
//! | --- | --- |
//! | `watch` | Whom to ask and believe, and which plan is the newest |
//! | `survey` | What the answers say of each node and link of that plan |
//! | `page` | That, as a map and a table |

mod page;
mod survey;
mod watch;

use std::path::Path;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::response::Html;
use axum::routing::post;
use harbor_draw::frame;
use harbor_localweb::Server;
use tokio::sync::Mutex;

pub use survey::Survey;
pub use watch::{Pass, Watch};

const REDRAW_EVERY_MS: u32 = 2000;

/// Port 0 takes any that is free. `road_map` is a PMTiles file to draw the network on.
pub fn serve(watch: Watch, port: u16, road_map: Option<&Path>) -> anyhow::Result<Server> {
    let region = &watch.plan.region;
    let places = region.nodes.iter().filter_map(|node| Some(region.origin?.at([node.x_km, node.y_km])));
    road_map.map(|path| harbor_road_map::check(path, &Vec::from_iter(places))).transpose()?;
    let shell = frame::live(&watch.plan.region.name, REDRAW_EVERY_MS, maud::html! {});
    frame::serve(
        port,
        shell,
        Router::new().route("/scene", post(scene)).with_state(Arc::new(Mutex::new(watch))),
        road_map.map(harbor_road_map::routes),
    )
}

/// If no gateway answers, the last answer is shown, with every age grown.
async fn scene(State(watch): State<Arc<Mutex<Watch>>>) -> Html<String> {
    let mut watch = watch.lock().await;
    let is_lost = watch.refresh().await.is_err();
    Html(page::draw(&watch.survey(), is_lost))
}
