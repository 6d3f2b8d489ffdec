//! Two tables of sets of bits, whose join is their union.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_sync::{Message, Pace, Peer, Table};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Debug, Default, PartialEq)]
struct Bits(BTreeMap<u32, u8>);

impl Table<u32> for Bits {
    fn prints(&self) -> Vec<(u32, u64)> {
        self.0.iter().map(|(&name, &bits)| (name, bits.into())).collect()
    }

    fn value(&mut self, name: u32) -> Option<Bytes> {
        self.0.get(&name).map(|&bits| vec![bits].into())
    }
}

struct Pair {
    now: Instant,
    tables: [Bits; 2],
    peers: [Peer<u32>; 2],
    /// Each with the side that it is for.
    wire: Vec<(usize, Message<u32>)>,
    rows_sent: usize,
}

const PACE: Pace = Pace { message_bytes: 200, ..Pace::LINK };

impl Pair {
    fn meeting(tables: [Bits; 2]) -> Self {
        let mut peers = [0, 1].map(|run| Peer::new(run, PACE));
        peers[0].meet();
        Self { now: Instant::ZERO, tables, peers, wire: Vec::new(), rows_sent: 0 }
    }

    fn set(&mut self, side: usize, name: u32, bits: u8) {
        *self.tables[side].0.entry(name).or_default() |= bits;
        self.peers[side].note_change(name);
    }

    fn send(&mut self) {
        for side in 0..2 {
            while let Some(message) = self.peers[side].poll_message(self.now, &mut self.tables[side]) {
                self.wire.push((1 - side, message));
            }
        }
    }

    fn deliver(&mut self, (side, message): (usize, Message<u32>)) -> Vec<u32> {
        let heard = self.peers[side].handle(self.now, message, &self.tables[side]);
        for (name, bits) in heard.rows.into_iter().filter_map(|(name, value)| Some((name, value?[0]))) {
            *self.tables[side].0.entry(name).or_default() |= bits;
            self.rows_sent += 1;
        }
        self.wire.extend(heard.acknowledgement.map(|message| (1 - side, message)));
        heard.confirmed
    }

    fn settle(&mut self) {
        loop {
            self.send();
            if self.wire.is_empty() {
                let Some(next) = self.peers.iter().filter_map(Peer::deadline).min() else { return };
                self.now = next;
            }
            std::mem::take(&mut self.wire).into_iter().for_each(|letter| _ = self.deliver(letter));
        }
    }
}

#[test]
fn a_meeting_sends_only_the_rows_that_differ() {
    let mut tables = [0, 1].map(|_| Bits((0..20_000).map(|name| (3 * name + 1, 1)).collect()));
    tables[0].0.extend([(0, 1), (301, 2)]);
    tables[1].0.insert(u32::MAX, 1);
    let mut pair = Pair::meeting(tables);
    pair.settle();
    assert_eq!(pair.tables[0], pair.tables[1]);
    assert_eq!(pair.rows_sent, 4);
    assert!(pair.peers.iter().all(Peer::is_idle));
}

#[test]
fn a_row_that_changes_on_its_way_is_confirmed_only_as_it_stands() {
    let mut pair = Pair::meeting(Default::default());
    pair.settle();
    for bits in [1, 2] {
        pair.set(0, 7, bits);
        pair.send();
    }
    let confirmed = [0; 4].map(|_| {
        assert!(pair.peers[0].owes(7));
        let letter = pair.wire.remove(0);
        pair.deliver(letter)
    });
    assert_eq!(confirmed, [vec![], vec![], vec![], vec![7]]);
    assert!(!pair.peers[0].owes(7));
}

#[test]
fn tables_converge_after_losses_repeats_overtaking_and_wipes() {
    for seed in 0..500 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut pair = Pair::meeting(Default::default());
        for _ in 0..600 {
            let (side, place) = (rng.random_range(0..2), rng.random_range(0..pair.wire.len().max(1)));
            match rng.random_range(0..100) {
                0 => {
                    pair.tables[side].0.retain(|_, _| rng.random());
                    pair.peers[side] = Peer::new(rng.random(), PACE);
                    pair.peers[side].meet();
                }
                1..30 => pair.set(side, rng.random_range(0..200), 1 << rng.random_range(0..8)),
                30..35 => pair.now += Duration::from_secs(1),
                _ if pair.wire.is_empty() => {}
                35..45 => _ = pair.wire.remove(place),
                45..50 => _ = pair.deliver(pair.wire[place].clone()),
                _ => {
                    let letter = pair.wire.remove(place);
                    pair.deliver(letter);
                }
            }
            pair.send();
        }
        pair.settle();
        assert_eq!(pair.tables[0], pair.tables[1], "seed {seed}");
    }
}

#[test]
fn a_way_that_is_slower_than_the_longest_wait_confirms_rows_in_the_end() {
    let (mut pair, mut queue) = (Pair::meeting(Default::default()), std::collections::VecDeque::new());
    pair.set(0, 7, 1);
    for _ in 0..3600 {
        pair.now += Duration::from_secs(1);
        while let Some((_, letter)) = queue.pop_front_if(|(due, _)| *due <= pair.now) {
            pair.deliver(letter);
        }
        pair.send();
        queue.extend(pair.wire.drain(..).map(|letter| (pair.now + 2 * PACE.longest_wait, letter)));
    }
    assert!(pair.peers.iter().all(Peer::is_idle) && queue.is_empty());
}
