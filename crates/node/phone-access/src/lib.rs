//! A gateway's ways in for phones. Both share the number of the node's app port.
//!
//! | module | job |
//! | --- | --- |
//! | `pages` | Over TCP: the walk-up page, the poster, the handout, and what a captive-portal window shows |
//! | `bells` | Over TCP too: ntfy's subscription protocol, which rings a phone whose page is closed |
//! | [`channels`] | Over UDP: WebRTC data channels, for pages from https, which may not open `ws://` |
//! | `seats` | Which connection makes way when a gateway can take no more |
//!
//! Pages and channels each run on a thread of their own, so that no download or handshake takes the node's time.

mod bells;
pub mod channels;
mod pages;
mod seats;
mod socket;

use std::io;

pub use bells::{Look, Mail};
pub use pages::{Pages, Place, PublicAlert, handout, poster};
pub use seats::{Seat, Seats};
pub use socket::bound_socket;

fn on_own_thread<F: Future>(name: &str, work: impl FnOnce() -> F + Send + 'static) -> io::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(2).build()?;
    let run = move || drop(runtime.block_on(async { work().await }));
    std::thread::Builder::new().name(name.into()).spawn(run).map(drop)
}
