//! The latest alert of each thread. Whatever order alerts come in, a ledger ends up with the same ones, and it
//! never again takes one that it has let go. So it needs no clock to refuse a replay.

use harbor_bundle::ResidentKey;

use crate::Signed;

/// The most threads of one key that anybody keeps. One more displaces the one whose time at the nodes ends first. Those
/// that are updated or cancelled are kept for a week, and this is room for 36 of them a day.
pub const THREADS_EACH: usize = 256;

/// What one key has signed of a [`Line`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Thread {
    pub key: ResidentKey,
    /// When its first alert was issued.
    pub begun_s: u32,
}

/// An alert with its updates and its cancellation, whoever has signed them. Each signer's latest is kept, so revoking a
/// key undoes what it did to another's alert.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line {
    /// The start of the key that began it.
    pub origin: [u8; 8],
    pub begun_s: u32,
}

impl Line {
    pub fn origin_of(key: &ResidentKey) -> [u8; 8] {
        std::array::from_fn(|place| key.0[place])
    }
}

/// `T` is whatever its owner notes beside each alert.
#[derive(Clone, Debug)]
pub struct Ledger<T>(Vec<(Signed, T)>);

impl<T> Default for Ledger<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Ledger<T> {
    /// The alert whose place a new one of this thread would take.
    fn rival(&self, thread: Thread) -> Option<&(Signed, T)> {
        self.get(thread).or_else(|| self.next_to_go(thread.key))
    }

    /// The alert that this key's next thread would displace, if there is no room for one more.
    pub fn next_to_go(&self, key: ResidentKey) -> Option<&(Signed, T)> {
        let own = self.iter().filter(|(held, _)| held.thread.key == key);
        own.clone().min_by_key(|(held, _)| worth(held)).filter(|_| own.count() >= THREADS_EACH)
    }

    pub fn admits(&self, alert: &Signed) -> bool {
        self.rival(alert.thread).is_none_or(|(rival, _)| match rival.thread == alert.thread {
            true => rival.rank() < alert.rank(),
            false => worth(rival) < worth(alert),
        })
    }

    /// Takes an alert that it [admits](Self::admits), and returns the one that this displaces.
    pub fn insert(&mut self, alert: Signed, note: T) -> Option<(Signed, T)> {
        assert!(self.admits(&alert));
        let rival = self.rival(alert.thread).map(|(rival, _)| rival.thread);
        let displaced = self.remove(|held| Some(held.thread) == rival).pop();
        self.0.reserve_exact(1);
        self.0.push((alert, note));
        displaced
    }

    pub fn remove(&mut self, which: impl Fn(&Signed) -> bool) -> Vec<(Signed, T)> {
        self.0.extract_if(.., |(held, _)| which(held)).collect()
    }

    pub fn get(&self, thread: Thread) -> Option<&(Signed, T)> {
        self.iter().find(|(held, _)| held.thread == thread)
    }

    pub fn iter(&self) -> impl Iterator<Item = &(Signed, T)> + Clone {
        self.0.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&Signed, &mut T)> {
        self.0.iter_mut().map(|(alert, note)| (&*alert, note))
    }
}

/// Among threads. A revision is kept for at least as long as what it replaces, so that is never worth more.
fn worth(alert: &Signed) -> (u32, (u32, [u8; 6])) {
    (alert.issued_s.saturating_add(alert.kept_s), alert.rank())
}
