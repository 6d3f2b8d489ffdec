//! The resident's app: keys and history on their own device, a chat page, and an interface for scripts.
//!
//! One process at a time is a folder's host. The page and every script talk to it through a socket
//! in that folder, in the commands and events of [`api`].
//!
//! | module | job |
//! | --- | --- |
//! | [`api`] | The one interface: commands in, answers and status out |
//! | `session`, `web` | Its two callers: scripts, and the page in `page/` |
//! | `folder`, `host` | The private folder, its lock and its socket |
//! | `driver` | Runs the `harbor_engine::Engine` on this machine's clocks |
//! | `link` | Its WebSockets to gateways, and look-ups of their names |

mod copies;
mod driver;
mod folder;
mod host;
mod link;
mod reserve;
mod session;
mod web;

pub use folder::Folder;
pub use harbor_engine::{api, parse_card};
pub use session::Session;
pub use web::Page;
