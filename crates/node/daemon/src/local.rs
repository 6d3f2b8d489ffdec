//! The socket by which commands on the same machine reach a node. Only the node's user and root may use it.
//!
//! It has two names. One is a file in the data folder. The other is in Linux's abstract namespace,
//! for when that folder is missing, read-only or too deep for a socket's name.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use tokio::net::{UnixListener, UnixStream};

use crate::Config;
use crate::event::ACCEPT_PAUSE;
use crate::listener::REBIND_PAUSE;
use crate::problems::Concern;

/// On a disk that has hung, the abstract name must do.
const BIND_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct LocalSocket {
    file: PathBuf,
    key: PathBuf,
    listeners: [Option<UnixListener>; 2],
}

impl LocalSocket {
    pub fn of(config: &Config) -> Self {
        Self { file: config.data.join("files.sock"), key: config.key.clone(), listeners: [None, None] }
    }

    /// Waits until the node has at least one of the names.
    pub async fn bind(&mut self, concern: Concern) {
        loop {
            let (by_file, by_name) =
                (bind_file(&self.file), self.abstract_name().and_then(UnixListener::bind));
            if let (Err(error), Err(_)) = (&by_file, &by_name) {
                concern.raise(format_args!("export and import are not available: {error}"));
                tokio::time::sleep(REBIND_PAUSE).await;
            } else {
                self.listeners = [by_file.ok(), by_name.ok()];
                return concern.clear();
            }
        }
    }

    pub async fn accept(&self) -> UnixStream {
        async fn on(listener: &Option<UnixListener>) -> io::Result<UnixStream> {
            match listener {
                Some(listener) => Ok(listener.accept().await?.0),
                None => std::future::pending().await,
            }
        }
        loop {
            let accepted = tokio::select! {
                stream = on(&self.listeners[0]) => stream,
                stream = on(&self.listeners[1]) => stream,
            };
            match accepted.and_then(|stream| self.vet(stream)) {
                Ok(stream) => return stream,
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            }
        }
    }

    pub async fn connect(&self) -> anyhow::Result<UnixStream> {
        let by_name = async { self.vet(UnixStream::connect(self.abstract_name()?).await?) };
        let stream = match UnixStream::connect(&self.file).await {
            Ok(stream) => Ok(stream),
            Err(error) => by_name.await.map_err(|_| error),
        };
        let file = self.file.display();
        stream.with_context(|| {
            format!("cannot reach the node at {file}: is it running, and are you its user or root?")
        })
    }

    fn abstract_name(&self) -> io::Result<PathBuf> {
        let key = fs::canonicalize(&self.key)?;
        Ok(format!("\0harbor/{}", blake3::hash(key.as_os_str().as_encoded_bytes())).into())
    }

    /// An abstract name has no permissions, so each end looks at who the other is.
    fn vet(&self, stream: UnixStream) -> io::Result<UnixStream> {
        let peer = stream.peer_cred()?.uid();
        let holds_key = fs::metadata(&self.key).is_ok_and(|key| key.uid() == peer);
        let is_trusted = holds_key || [0, rustix::process::geteuid().as_raw()].contains(&peer);
        if is_trusted { Ok(stream) } else { Err(io::ErrorKind::PermissionDenied.into()) }
    }
}

fn bind_file(path: &Path) -> io::Result<UnixListener> {
    let path = path.to_owned();
    let listener = crate::data::within(BIND_PATIENCE, move || {
        // The store's lock says that no other node is using it.
        let _ = fs::remove_file(&path);
        let listener = std::os::unix::net::UnixListener::bind(&path)?;
        fs::set_permissions(path, Permissions::from_mode(0o600))?;
        Ok(listener)
    })?;
    listener.set_nonblocking(true)?;
    UnixListener::from_std(listener)
}
