//! Who is let in next, when more phones dial than the node can attach.
//!
//! Were all let in at once, each would give up before its answer, and begin again. So a phone needs a *pass* from its handshake
//! until the node has heard its proof, and the rest wait and knock. The latest to knock gets the next pass. It is certainly
//! still there, and to a listener an emergency that is let in at its knock looks like any phone that has been lucky.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use harbor_applink::Doorstep;
use harbor_region::NodeKeys;
use harbor_socket::{Pipe, SocketError};
use tokio::sync::oneshot;
use tokio::time::timeout;

/// For any phone, and for those with emergencies. Anyone can claim one, so neither kind takes the other's.
const PASSES: [usize; 2] = [128, 32];
/// An app knocks well within this.
const SILENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
pub(crate) struct Arrivals(Arc<Mutex<[Pool; 2]>>);

#[derive(Default)]
struct Pool {
    taken: usize,
    knocks: u64,
    waiting: BTreeMap<u64, oneshot::Sender<Pass>>,
}

/// Dropping it lets the next in.
pub(crate) struct Pass {
    arrivals: Arrivals,
    pool: usize,
}

/// Dropping it leaves the queue.
struct Place {
    arrivals: Arrivals,
    pool: usize,
    knock: u64,
    pass: oneshot::Receiver<Pass>,
}

impl Arrivals {
    /// `None` if there is a crowd.
    pub fn pass(&self) -> Option<Pass> {
        self.join(false).pass.try_recv().ok()
    }

    /// Keeps an app waiting until it has a pass.
    pub async fn await_pass(
        &self,
        pipe: &mut impl Pipe,
        keys: &NodeKeys,
        mut doorstep: Doorstep,
    ) -> Result<Pass, SocketError> {
        let mut place: Option<Place> = None;
        loop {
            timeout(SILENCE, pipe.send(doorstep.wait().into())).await??;
            let turn = async { (&mut place.as_mut()?.pass).await.ok() };
            let knock = tokio::select! {
                // No handshake is spent on one who has left.
                biased;
                knock = timeout(SILENCE, pipe.next()) => knock?.ok_or(SocketError::Closed)??,
                Some(pass) = turn => return Ok(pass),
            };
            // Even one who has a pass at once is told to wait, or a listener would know it for an emergency.
            place = Some(self.join(doorstep.hear(keys, &knock)?));
        }
    }

    fn join(&self, has_emergency: bool) -> Place {
        let (index, (sender, pass)) = (usize::from(has_emergency), oneshot::channel());
        let mut pools = self.lock();
        let pool = &mut pools[index];
        pool.knocks += 1;
        if pool.taken < PASSES[index] {
            pool.taken += 1;
            let _ = sender.send(Pass { arrivals: self.clone(), pool: index });
        } else {
            pool.waiting.insert(pool.knocks, sender);
        }
        Place { arrivals: self.clone(), pool: index, knock: pool.knocks, pass }
    }

    fn lock(&self) -> MutexGuard<'_, [Pool; 2]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let mut pools = self.arrivals.lock();
        let next = pools[self.pool].waiting.pop_last();
        pools[self.pool].taken -= usize::from(next.is_none());
        drop(pools);
        // If that one has just left, this is dropped in its turn.
        let _ = next.map(|(_, next)| next.send(Pass { arrivals: self.arrivals.clone(), pool: self.pool }));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.arrivals.lock()[self.pool].waiting.remove(&self.knock);
    }
}

#[cfg(test)]
mod tests;
