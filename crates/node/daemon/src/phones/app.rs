//! Gives a prepared phone the signed app of the release that this node runs. The exchange is frozen.
//!
//! The phone's first record is [`QUESTION`] and the number of its release, in two bytes. The answer is a record with the app's length
//! in four bytes, which is 0 if there is no later one, and then its pieces. The phone hangs up.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use harbor_release::Slots;
use harbor_socket::{Pipe, SocketError};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// No version of the apps' link begins with its first byte.
const QUESTION: [u8; 2] = [0xff, b'A'];
const PIECE_BYTES: usize = 8 << 10;
/// A shelter's phones all ask at once after a switch, and calls must still cross its Wi-Fi.
const PHONES_AT_ONCE: usize = 4;
/// For the whole of one phone's turn.
const PATIENCE: Duration = Duration::from_secs(90);

pub(crate) struct AppGiver {
    slots: Slots,
    turns: Semaphore,
}

/// The number that a first record names, if it is the question.
pub(crate) fn asked_after(record: &[u8]) -> Option<u16> {
    Some(u16::from_be_bytes(record.strip_prefix(&QUESTION)?.try_into().ok()?))
}

impl AppGiver {
    pub fn new(slots: Slots) -> Self {
        Self { slots, turns: Semaphore::new(PHONES_AT_ONCE) }
    }

    pub async fn give(&self, pipe: &mut impl Pipe, number: u16) -> Result<(), SocketError> {
        let (turn, slots) = (timeout(PATIENCE, self.turns.acquire()).await?, self.slots.clone());
        // The turn also keeps a disk that has hung from taking every thread.
        let app = Bytes::from(
            spawn_blocking(move || slots.app_after(number)).await.ok().flatten().unwrap_or_default(),
        );
        let give = async {
            pipe.send(Bytes::copy_from_slice(&(app.len() as u32).to_be_bytes())).await?;
            for piece in app.chunks(PIECE_BYTES) {
                pipe.send(app.slice_ref(piece)).await?;
            }
            drop((turn, app));
            // A data channel that is closed drops what it has yet to send.
            while let Some(Ok(_)) = pipe.next().await {}
            Ok(())
        };
        timeout(PATIENCE, give).await?
    }
}
