//! Long rows of bulk go one way in slices, among short rows.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_sync::{Pace, Peer, Table, Turn};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Default, PartialEq)]
struct Rows(BTreeMap<u32, Bytes>);

impl Table<u32> for Rows {
    fn prints(&self) -> Vec<(u32, u64)> {
        self.0.iter().map(|(&name, value)| (name, harbor_sync::print(value))).collect()
    }

    fn value(&mut self, name: u32) -> Option<Bytes> {
        self.0.get(&name).cloned()
    }
}

fn is_bulk(name: &u32) -> bool {
    *name < 4
}

#[test]
fn a_sliced_row_comes_whole_and_unmixed_through_losses_repeats_and_changes() {
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let pace = Pace { message_bytes: 200, ..Pace::LINK };
        let mut peers = [0, 1].map(|run| Peer::new(run, pace).with_bulk(is_bulk));
        let (mut tables, mut wire, mut now) = ([Rows::default(), Rows::default()], Vec::new(), Instant::ZERO);
        for step in 0..2000 {
            let place = if step < 600 { rng.random_range(0..wire.len().max(1)) } else { 0 };
            let letter = match if step < 600 { rng.random_range(0..20) } else { 19 } {
                0 | 1 => {
                    let name = rng.random_range(0..8);
                    tables[0].0.insert(name, vec![rng.random(); if is_bulk(&name) { 450 } else { 9 }].into());
                    peers[0].note_change(name);
                    None
                }
                _ if wire.is_empty() => {
                    now += Duration::from_secs(60);
                    None
                }
                2 => {
                    wire.remove(place);
                    None
                }
                3 => wire.get(place).cloned(),
                _ => Some(wire.remove(place)),
            };
            if let Some::<(usize, _)>((side, message)) = letter {
                let heard = peers[side].handle(now, message, &tables[side]);
                for (name, value) in heard.rows {
                    let value = value.unwrap();
                    assert_eq!(value, vec![value[0]; tables[0].0[&name].len()], "seed {seed}");
                    tables[side].0.insert(name, value);
                }
                wire.extend(heard.acknowledgement.map(|message| (1 - side, message)));
            }
            wire.extend(std::iter::from_fn(|| Some((1, peers[0].poll_message(now, &mut tables[0])?))));
        }
        assert!(tables[0] == tables[1] && peers[0].is_idle(), "seed {seed}");
    }
}

#[test]
fn an_urgent_row_waits_for_no_answer_and_no_comparison() {
    let pace = Pace { message_bytes: 20, most_under_way: 2, ..Pace::LINK };
    let (mut peer, now) = (Peer::new(0, pace), Instant::ZERO);
    let mut rows = Rows((0..10).map(|name| (name, vec![0; 15].into())).collect());
    (0..9).for_each(|name| peer.note_change(name));
    assert_eq!(std::iter::from_fn(|| peer.poll_message(now, &mut rows)).count(), 2);
    peer.meet();
    peer.note_change_in(Turn::Urgent, 9);
    let message = peer.poll_message(now, &mut rows).expect("it waits");
    assert_eq!(Peer::new(1, pace).handle(now, message, &Rows::default()).rows, [(9, rows.value(9))]);
    assert!(peer.poll_message(now, &mut rows).is_none());
}
