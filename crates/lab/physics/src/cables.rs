//! The cables between a channel's modems and their nodes, each of which keeps its order each way.

use std::collections::BTreeMap;

use harbor_bundle::Instant;
use harbor_modem::Delay;
use rand::Rng;

use crate::draw;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Toward {
    Modem,
    Node,
}

pub struct Cables<T> {
    delay: Delay,
    /// When the last message arrives, by member and direction. The next one's bytes start then.
    busy_until: Vec<[Instant; 2]>,
    /// By time of arrival and then of sending, with the member.
    under_way: BTreeMap<(Instant, u64), (usize, T)>,
    sent: u64,
}

impl<T> Cables<T> {
    pub fn new(members: usize, delay: Delay) -> Self {
        Self { delay, busy_until: vec![[Instant::ZERO; 2]; members], under_way: BTreeMap::new(), sent: 0 }
    }

    pub fn is_instant(&self) -> bool {
        self.delay == Delay::default()
    }

    pub fn send(
        &mut self,
        now: Instant,
        member: usize,
        toward: Toward,
        bytes: usize,
        message: T,
        rng: &mut impl Rng,
    ) {
        let busy_until = &mut self.busy_until[member][toward as usize];
        *busy_until = (now + draw(self.delay, 0, rng)).max(*busy_until) + self.delay.each_byte * bytes as u32;
        self.sent += 1;
        self.under_way.insert((*busy_until, self.sent), (member, message));
    }

    /// Loses all that is on one member's cable.
    pub fn unplug(&mut self, member: usize) {
        self.under_way.retain(|_, (of, _)| *of != member);
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.under_way.first_key_value().map(|(&(due, _), _)| due)
    }

    pub fn poll(&mut self, now: Instant) -> Option<(usize, T)> {
        Some(self.under_way.first_entry().filter(|first| first.key().0 <= now)?.remove())
    }
}
