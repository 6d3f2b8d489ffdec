//! The village's post office, whose letters go only to a page.

use std::path::Path;
use std::sync::mpsc::{self, TryRecvError};
use std::thread::JoinHandle;

use harbor_post::Outbox;

pub(super) struct Office {
    outbox: Outbox,
    stop: Option<mpsc::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Office {
    pub fn start(folder: &Path) -> anyhow::Result<Self> {
        let (outbox, (stop, stopped)) = (Outbox::serve()?, mpsc::channel());
        let mut office = harbor_post::Office::for_practice(folder, &outbox)?;
        let thread = std::thread::spawn(move || {
            while stopped.try_recv() == Err(TryRecvError::Empty) {
                if let Err(error) = office.make_round() {
                    return crate::output::warn(format_args!("the post office has closed: {error:#}"));
                }
            }
        });
        Ok(Self { outbox, stop: Some(stop), thread: Some(thread) })
    }

    pub fn link(&self) -> &str {
        self.outbox.link()
    }
}

impl Drop for Office {
    fn drop(&mut self) {
        self.stop = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}
