//! Listening sockets, which wait for an address that is taken or not there yet.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::net::TcpListener;

use crate::problems::Problems;

/// A whole shelter's apps come back at once after a restart.
const BACKLOG: i32 = 8192;
pub(crate) const REBIND_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Listener {
    wanted: SocketAddr,
    bound: Arc<OnceLock<SocketAddr>>,
}

impl Listener {
    /// Runs `serve` as soon as the address can be had, which is usually before this returns.
    pub fn spawn<F: Future<Output = ()> + Send>(
        problems: &Problems,
        name: &str,
        wanted: SocketAddr,
        serve: impl FnOnce(TcpListener) -> F + Send + 'static,
    ) -> Self {
        let (concern, bound) = (problems.concern("listener", name), Arc::new(OnceLock::new()));
        let listener = Self { wanted, bound: bound.clone() };
        let attempt = move || {
            let outcome = bind(wanted).and_then(|socket| Ok((socket.local_addr()?, socket)));
            let (address, socket) = outcome
                .inspect_err(|error| concern.raise(format_args!("cannot listen on {wanted}: {error}")))
                .ok()?;
            bound.get_or_init(|| address);
            concern.clear();
            Some(socket)
        };
        let mut outcome = attempt();
        tokio::spawn(async move {
            loop {
                if let Some(socket) = outcome {
                    return serve(socket).await;
                }
                tokio::time::sleep(REBIND_PAUSE).await;
                outcome = attempt();
            }
        });
        listener
    }

    /// With the port that was really taken, once there is one.
    pub fn address(&self) -> SocketAddr {
        *self.bound.get().unwrap_or(&self.wanted)
    }
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = harbor_phone_access::bound_socket(address, socket2::Type::STREAM)?;
    socket.listen(BACKLOG)?;
    TcpListener::from_std(socket.into())
}
