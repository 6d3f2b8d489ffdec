//! Plays a scenario's burst of emergencies over a collision-free schedule of its one channel.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::read_to_string;
use std::path::Path;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;

/// A frame's addresses, check and the acknowledgements that ride on it.
const FRAME_HEADER_BYTES: usize = 12;
const BURST_S: std::ops::Range<f64> = 30.0..150.0;

#[derive(Deserialize)]
struct Region {
    node: Vec<Node>,
    link: Vec<Link>,
    channel: Vec<Channel>,
}

#[derive(Deserialize)]
struct Node {
    name: String,
    x_km: f64,
    y_km: f64,
}

#[derive(Deserialize)]
struct Link {
    a: String,
    b: String,
    carrier: String,
}

#[derive(Deserialize)]
struct Channel {
    loss: f64,
    range_km: f64,
    members: Vec<String>,
}

#[derive(Deserialize)]
struct Send {
    t: f64,
    from: String,
    to: String,
    class: String,
    text: String,
}

#[derive(Clone, Copy)]
struct Text {
    sent_s: f64,
    at: usize,
    to: usize,
    bytes_left: usize,
    bytes: usize,
}

struct Mesh {
    hears: Vec<Vec<usize>>,
    /// The lowest member that Wi-Fi joins each to.
    island: Vec<usize>,
    /// From each member to each island, in radio hops.
    hops: BTreeMap<usize, Vec<usize>>,
    loss: f64,
}

impl Mesh {
    fn new(region: &Region, place: &BTreeMap<&str, usize>) -> Self {
        let channel = &region.channel[0];
        let site = |name: &String| region.node.iter().find(|node| node.name == *name).unwrap();
        let sites: Vec<_> = channel.members.iter().map(site).collect();
        let count = sites.len();
        let is_near = |a: usize, b: usize| {
            a != b && (sites[a].x_km - sites[b].x_km).hypot(sites[a].y_km - sites[b].y_km) <= channel.range_km
        };
        let hears: Vec<Vec<_>> =
            (0..count).map(|a| (0..count).filter(|&b| is_near(a, b)).collect()).collect();
        let mut island: Vec<_> = (0..count).collect();
        for link in region.link.iter().filter(|link| link.carrier == "wifi") {
            let (a, b) = (island[place[&*link.a]], island[place[&*link.b]]);
            island.iter_mut().filter(|of| **of == a.max(b)).for_each(|of| *of = a.min(b));
        }
        let hops_to = |to: usize| {
            let (mut hops, mut open) = (vec![usize::MAX; count], VecDeque::from([(to, 0)]));
            while let Some((member, distance)) = open.pop_front() {
                for sibling in (0..count).filter(|&other| island[other] == island[member]) {
                    if hops[sibling] == usize::MAX {
                        hops[sibling] = distance;
                        open.extend(hears[sibling].iter().map(|&next| (next, distance + 1)));
                    }
                }
            }
            (to, hops)
        };
        let hops = island.iter().copied().collect::<BTreeSet<_>>().into_iter().map(hops_to).collect();
        Self { hears, island, hops, loss: channel.loss }
    }

    /// The hearer that is a hop nearer, if any. Gateways are preferred, as their islands have several slots.
    fn next_hop(&self, sender: usize, to: usize) -> Option<usize> {
        let (hops, size) =
            (&self.hops[&to], |of: usize| self.island.iter().filter(|&&other| other == of).count());
        let nearer = self.hears[sender].iter().copied().filter(|&next| hops[next] < hops[sender]);
        nearer.max_by_key(|&next| size(self.island[next]))
    }

    /// Who sends in each slot. No two within two hops share one. With `reuse`, gateways get more.
    fn schedule(&self, reuse: bool) -> Vec<Vec<usize>> {
        let count = self.hears.len();
        let near = |a: usize| -> BTreeSet<_> {
            self.hears[a].iter().flat_map(|&b| self.hears[b].iter().copied().chain([b])).chain([a]).collect()
        };
        let conflicts: Vec<_> = (0..count).map(near).collect();
        let free = |slots: &[Vec<usize>], member: usize| {
            slots.iter().position(|slot| slot.iter().all(|other| !conflicts[member].contains(other)))
        };
        let mut order: Vec<_> = (0..count).collect();
        order.sort_by_key(|&member| std::cmp::Reverse(conflicts[member].len()));
        let mut slots: Vec<Vec<usize>> = Vec::new();
        for member in order {
            match free(&slots, member) {
                Some(slot) => slots[slot].push(member),
                None => slots.push(vec![member]),
            }
        }
        if !reuse {
            return slots;
        }
        // As many slots again go to the gateways, which most routes run through, spread among the others.
        let gateways: Vec<_> =
            (0..count).filter(|&a| (0..count).any(|b| a != b && self.island[a] == self.island[b])).collect();
        let mut slots: Vec<_> = slots.into_iter().flat_map(|slot| [slot, Vec::new()]).collect();
        let mut owned = vec![0; count];
        for slot in &mut slots {
            let mut hungry = gateways.clone();
            hungry.sort_by_key(|&member| owned[member]);
            for member in hungry {
                if slot.iter().all(|other| !conflicts[member].contains(other)) {
                    slot.push(member);
                    owned[member] += 1;
                }
            }
        }
        slots
    }

    /// The waits, sorted. A frame that is lost goes again in its sender's next slot.
    fn play(&self, slots: &[Vec<usize>], frame_bytes: usize, mut texts: Vec<Text>) -> Vec<f64> {
        let (mut rng, mut waits, slot_s) = (ChaCha8Rng::seed_from_u64(1), Vec::new(), slot_s(frame_bytes));
        for tick in 0.. {
            let now = tick as f64 * slot_s;
            for &sender in &slots[tick % slots.len()] {
                let mut room = frame_bytes - FRAME_HEADER_BYTES;
                for text in
                    texts.iter_mut().filter(|text| text.sent_s <= now && text.at == self.island[sender])
                {
                    let Some(next) = self.next_hop(sender, text.to).filter(|_| room > 0) else { continue };
                    let bytes = text.bytes_left.min(room);
                    room -= bytes;
                    text.bytes_left -= if rng.random_bool(self.loss) { 0 } else { bytes };
                    if text.bytes_left == 0 {
                        (text.at, text.bytes_left) = (self.island[next], text.bytes);
                    }
                }
            }
            waits.extend(
                texts.extract_if(.., |text| text.at == text.to).map(|text| now + slot_s - text.sent_s),
            );
            if texts.is_empty() {
                break;
            }
        }
        waits.sort_by(f64::total_cmp);
        waits
    }
}

/// An SX1262's airtime at SF8 and 125 kHz, and 5 ms to key up.
fn slot_s(bytes: usize) -> f64 {
    (20.25 + 5.0 * (8 * bytes + 12).div_ceil(32) as f64) * 0.002048 + 0.005
}

fn main() {
    let folder = std::env::args().nth(1).expect("a scenario's folder");
    let read = |name| read_to_string(Path::new(&folder).join(name)).expect("a scenario's file");
    let region: Region = toml::from_str(&read("region.toml")).expect("a region");
    let place: BTreeMap<_, _> = region.channel[0].members.iter().map(String::as_str).zip(0..).collect();
    let (mesh, residents, timeline) =
        (Mesh::new(&region, &place), read("residents.csv"), read("timeline.jsonl"));
    let homes: BTreeMap<_, _> = residents.lines().filter_map(|line| line.split_once(',')).collect();
    let island = |resident: &str| mesh.island[place[homes[resident]]];
    let sends = timeline.lines().filter_map(|line| serde_json::from_str::<Send>(line).ok());
    let texts: Vec<_> = sends
        .filter(|send| send.class == "emergency" && BURST_S.contains(&send.t))
        .map(|send| {
            // Packed to three bits a character, sealed, and addressed.
            let bytes = send.text.len() * 3 / 8 + 17 + 5;
            Text { sent_s: send.t, at: island(&send.from), to: island(&send.to), bytes_left: bytes, bytes }
        })
        .filter(|text| text.at != text.to)
        .collect();
    println!("{} emergencies\n\n| slots | frame, B | cycle, s | median, s | p99, s |", texts.len());
    for (reuse, frame_bytes) in
        [(false, 64), (false, 100), (false, 200), (true, 64), (true, 100), (true, 200)]
    {
        let slots = mesh.schedule(reuse);
        let waits = mesh.play(&slots, frame_bytes, texts.clone());
        let (median, p99) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
        let (name, cycle_s) =
            (if reuse { "more for gateways" } else { "one each" }, slots.len() as f64 * slot_s(frame_bytes));
        println!("| {name}: {} | {frame_bytes} | {cycle_s:.0} | {median:.0} | {p99:.0} |", slots.len());
    }
}
