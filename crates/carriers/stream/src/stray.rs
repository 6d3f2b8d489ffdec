//! A bundle that a foreign relay has given to the session of a link whose key doesn't open it. It is shared among the
//! other links to its source, each of which tries it when it has a session.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

#[derive(Clone)]
pub struct Stray(Arc<(Vec<u8>, AtomicBool)>);

impl Stray {
    pub fn new(bundle: Vec<u8>) -> Self {
        Self(Arc::new((bundle, AtomicBool::new(false))))
    }

    pub fn bundle(&self) -> &[u8] {
        &self.0.0
    }

    pub fn note_opened(&self) {
        self.0.1.store(true, Ordering::Relaxed);
    }

    /// Whether another link has opened it, or has yet to try.
    pub fn may_be_anothers(&self) -> bool {
        self.0.1.load(Ordering::Relaxed) || Arc::strong_count(&self.0) > 1
    }
}
