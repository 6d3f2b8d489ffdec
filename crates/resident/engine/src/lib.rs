//! The resident's app, with no sockets, files or clock. `harbor app` and a phone's worker both drive it.
//!
//! | module | job |
//! | --- | --- |
//! | [`api`] | The one interface: commands in, answers and status out |
//! | `engine` | Runs the `harbor_client::Client`, and carries out commands |
//! | [`link`] | Finds a gateway and keeps the engine attached, through a driver's sockets |
//! | `store` | SQLite: the client's records, the history, and backups |
//! | `agreement`, `attachment`, `card`, `item` | What a consent, a file, a shared card and a check-in or position look like in transit |
//! | `heic` | Decodes the photos that browsers can't |
//! | `party`, `places` | The conversations that hold calls, and where callers are |
//! | `words` | What a search finds |

mod agreement;
pub mod api;
mod attachment;
mod card;
mod engine;
#[cfg(feature = "heic")]
mod heic;
mod item;
mod job;
pub mod link;
mod party;
mod places;
mod store;
mod triage;
mod words;

pub use card::parse_other as parse_card;
pub use engine::{Engine, Now, Order, Traffic};
pub use rusqlite::Connection as Database;
pub use store::Reserve;
pub use store::Run;

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has randomness");
    bytes
}
