//! Random stories in which nodes restart, hang and are cut off while people move, and one disk is lost. No sender stays.
//! After them come the known cases in which saved mail has no second copy.

use std::collections::BTreeMap;
use std::sync::Arc;

use harbor_bundle::{Class, Envelope, Kind};
use harbor_region::{NodeId, Plan};
use harbor_stack::{Atlas, Input};
use harbor_store::MemoryDisk;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::rig::*;

const RECIPIENTS: usize = 3;

struct Story {
    rig: Rig,
    dice: ChaCha20Rng,
    /// Those that have not been destroyed.
    nodes: Vec<usize>,
    off: BTreeMap<usize, MemoryDisk>,
    mail: Vec<(usize, usize, Envelope)>,
}

impl Story {
    /// A ring, so that the loss of a node parts no others.
    fn new(seed: u64) -> Self {
        let mut dice = ChaCha20Rng::seed_from_u64(seed);
        let count = dice.random_range(2..=5);
        let links = Vec::from_iter((usize::from(count == 2)..count).map(|n| (n, (n + 1) % count, WIFI)));
        let mut rig = Rig::new(region(&vec![64; count], &links));
        for _ in 0..RECIPIENTS {
            let recipient = rig.resident(dice.random_range(0..count));
            rig.detach(recipient);
        }
        Self { rig, dice, nodes: (0..count).collect(), off: BTreeMap::new(), mail: Vec::new() }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.dice.random_range(0..choices.len())]
    }

    fn any_node(&mut self) -> usize {
        self.pick(&self.nodes.clone())
    }

    fn links(&self) -> std::ops::Range<u16> {
        0..self.rig.plan.region.links.len() as u16
    }

    fn step(&mut self) {
        let (node, link) = (self.any_node(), self.dice.random_range(self.links()));
        let (recipient, draw) = (self.dice.random_range(0..RECIPIENTS), self.dice.random_range(0..13));
        println!("{:?}: draw {draw}, node {node}, link {link}, recipient {recipient}", self.rig.now);
        match (self.off.remove(&node), draw) {
            (Some(disk), _) => self.rig.start(node, disk),
            (_, 0) => _ = self.off.insert(node, self.rig.kill(node)),
            (_, 1) => self.rig.restart(node),
            (_, 2) => self.rig.cut(link),
            (_, 3) => self.rig.restore(link),
            (_, 4) => {
                self.rig.stall_disk(node);
                self.wait();
                self.rig.free_disk(node);
            }
            (_, 5 | 6) => {
                self.rig.attach(recipient, node);
                self.rig.detach(recipient);
            }
            (_, 7 | 8) if !self.mail.is_empty() => self.pass_by(node),
            _ => self.write(node, recipient),
        }
        self.wait();
    }

    fn wait(&mut self) {
        let millis = self.pick(&[3, 30, 300, 3000, 12_000, 70_000]);
        self.rig.run_ms(millis);
    }

    fn write(&mut self, node: usize, recipient: usize) {
        let (kind, bytes) = self.pick(&[
            (Kind::Emergency, 100),
            (Kind::Normal, 100),
            (Kind::Normal, 8000),
            (Kind::Bulk, 90_000),
        ]);
        let sender = self.rig.resident(node);
        let envelope = self.rig.seal(sender, recipient, kind, bytes);
        self.rig.submit(sender, &envelope, None, false);
        self.rig.run_ms(300);
        self.rig.detach(sender);
        self.mail.push((sender, recipient, envelope));
    }

    /// A sender submits her message again, and may be gone before the answer.
    fn pass_by(&mut self, node: usize) {
        let (sender, _, envelope) = &self.mail[self.dice.random_range(0..self.mail.len())];
        self.rig.attach(*sender, node);
        self.rig.submit(*sender, envelope, None, true);
        self.rig.run_ms(self.dice.random_range(1..30));
        self.rig.detach(*sender);
    }

    fn heal(&mut self, seconds: u64) {
        self.links().for_each(|link| self.rig.restore(link));
        std::mem::take(&mut self.off).into_iter().for_each(|(node, disk)| self.rig.start(node, disk));
        self.rig.run_s(seconds);
    }

    /// The places in the story of the saved messages that never came.
    fn play(mut self) -> Vec<usize> {
        let lost = self.any_node();
        (0..5).for_each(|_| self.step());
        self.heal(0);
        let old = self.rig.node(lost).disk_mut().as_written();
        (0..25).for_each(|_| self.step());
        self.heal(20);
        self.rig.kill(lost);
        let fate = self.dice.random_range(0..3);
        println!("{:?}: fate {fate} of node {lost}", self.rig.now);
        match fate {
            0 => self.nodes.retain(|&node| node != lost),
            1 => _ = self.off.insert(lost, old),
            _ => _ = self.off.insert(lost, MemoryDisk::default()),
        }
        (0..15).for_each(|_| self.step());
        self.heal(40);
        for recipient in 0..RECIPIENTS {
            let node = self.any_node();
            self.rig.attach(recipient, node);
        }
        // A file for a home that has gone may wait 4 h for its repair.
        for _ in 0..600 {
            if !self.unshown().is_empty() {
                self.rig.run_s(30);
            }
        }
        self.unshown()
    }

    fn unshown(&self) -> Vec<usize> {
        let is_unshown = |&place: &usize| {
            let (sender, recipient, envelope) = &self.mail[place];
            self.rig.apps[*sender].has_saved(envelope) && self.rig.apps[*recipient].copies_of(envelope) == 0
        };
        (0..self.mail.len()).filter(is_unshown).collect()
    }
}

#[test]
fn saved_mail_outlives_any_one_disk() {
    // In the last, a copy for a visitor comes to stand for its message after the mirror has it.
    for seed in (0..40).chain([3524]) {
        assert_eq!(Story::new(seed).play(), [0; 0], "seed {seed}");
    }
}

/// Each of `senders` leaves ten long texts at node 0 for a neighbour. Returns how many were saved, and are lost by `faults`.
fn lost(mut rig: Rig, senders: usize, faults: impl FnOnce(&mut Rig)) -> usize {
    let mut mail = Vec::new();
    for _ in 0..senders {
        let (from, to) = (rig.resident(0), rig.resident(0));
        rig.detach(to);
        let texts = [(); 10].map(|()| rig.seal(from, to, Kind::Normal, 8000));
        texts.iter().for_each(|text| rig.submit(from, text, None, false));
        rig.run_ms(500);
        mail.extend(texts.into_iter().filter(|text| rig.apps[from].has_saved(text)).map(|text| (to, text)));
        rig.detach(from);
    }
    faults(&mut rig);
    rig.run_s(80);
    mail.iter().for_each(|&(to, _)| rig.attach(to, 0));
    rig.run_s(3600);
    mail.iter().filter(|(to, text)| rig.apps[*to].copies_of(text) == 0).count()
}

#[test]
fn a_text_that_is_saved_just_after_an_unnoticed_cut_is_at_the_node_that_another_link_reaches() {
    for link in 0..2 {
        let mut rig = Rig::new(region(&[64; 3], &[(0, 1, WIFI), (0, 2, WIFI), (1, 2, WIFI)]));
        rig.cut(link);
        let faults = |rig: &mut Rig| {
            rig.wipe(0);
            rig.restore(link);
        };
        assert_eq!(lost(rig, 1, faults), 0, "with link {link} cut");
    }
}

#[test]
fn mail_outlives_a_gateway_that_is_wiped_while_its_mirror_is_being_revoked() {
    let [in_time, too_late] = [0, 2].map(|first_to_hear| {
        let rig = Rig::new(region(&[64; 3], &[(0, 1, WIFI), (0, 2, WIFI), (1, 2, WIFI)]));
        lost(rig, 1, |rig| {
            let old = rig.plan.clone();
            let keys = old.region.node_ids().map(|node| old.key(node).copied().filter(|_| node != NodeId(1)));
            rig.plan = Arc::new(Plan::new(old.region.clone(), keys.collect()));
            for node in (first_to_hear..3).step_by(2) {
                rig.give(node, Input::Plan(rig.plan.clone(), Arc::new(Atlas::new(&rig.plan)), Vec::new()));
            }
            rig.run_s(10);
            rig.wipe(0);
        })
    });
    assert_eq!(in_time, 0, "the control");
    assert_eq!(too_late, 0, "saved texts are lost");
}

#[test]
fn a_video_outlives_its_gateway_though_its_mirrors_disk_has_filled() {
    let [photo, video] = [900_000, 3_000_000].map(|bytes| {
        let mut rig = Rig::line(&[256; 2]);
        let (ann, bob) = (rig.resident(0), rig.resident(0));
        rig.detach(bob);
        let file = rig.send(ann, bob, Class::Bulk, bytes).unwrap();
        rig.run_s(30);
        assert!(rig.apps[ann].has_saved(&file));
        rig.detach(ann);
        rig.node(1).disk_mut().set_capacity(Some(0));
        rig.resident(1);
        rig.run_s(25);
        rig.wipe(0);
        rig.run_s(40);
        rig.node(1).disk_mut().set_capacity(None);
        rig.run_s(80);
        rig.attach(bob, 0);
        rig.run_s(5 * 3600);
        rig.apps[bob].copies_of(&file) > 0
    });
    assert!(photo, "the control");
    assert!(video, "the saved video is lost");
}

/// Another program has filled the mirror's disk.
#[test]
fn mail_outlives_its_gateways_disk_though_its_mirrors_disk_is_really_full() {
    for others in [0, 1] {
        let links = [(0, 1, WIFI), (0, 2, WIFI)];
        let rig = Rig::new(region(&[64; 3][..2 + others], &links[..1 + others]));
        let faults = |rig: &mut Rig| {
            assert!(rig.status(1).mirrored_bytes > 400_000);
            rig.node(1).disk_mut().set_capacity(Some(0));
            rig.resident(1);
            rig.run_s(300);
            assert!(others == 0 || rig.status(1).mirrored_bytes == 0, "they move if they can");
            rig.restart(1);
            rig.run_s(60);
            rig.wipe(0);
        };
        assert_eq!(lost(rig, 5, faults), 0, "with {others} other neighbours");
    }
}

#[test]
fn mail_outlives_its_gateways_disk_though_emergencies_have_filled_its_mirror() {
    let faults = |rig: &mut Rig| {
        let (cai, dan) = (rig.resident(1), rig.resident(1));
        rig.detach(dan);
        for _ in 0..4000 {
            let call = rig.seal(cai, dan, Kind::Emergency, 200);
            rig.submit(cai, &call, None, false);
            rig.run_ms(10);
        }
        rig.wipe(0);
    };
    assert_eq!(lost(Rig::line(&[64, 1]), 5, faults), 0);
}

#[test]
fn mail_outlives_its_gateways_disk_though_its_only_mirror_has_filled() {
    let [with_room, filled] = [0, 60].map(|senders| {
        lost(Rig::line(&[64, 1]), 1, |rig| {
            for _ in 0..senders {
                let (cai, dan) = (rig.resident(1), rig.resident(1));
                rig.detach(dan);
                (0..2).for_each(|_| _ = rig.send(cai, dan, Class::Normal, 8000));
            }
            rig.run_s(10);
            rig.wipe(0);
        })
    });
    assert_eq!(with_room, 0, "the control");
    assert_eq!(filled, 0, "saved texts are lost");
}

/// Residents of node 1 leave texts there until it refuses one. Returns how many it took.
fn fill_mirror(rig: &mut Rig) -> usize {
    let send = |_: &usize| {
        let (cai, dan) = (rig.resident(1), rig.resident(1));
        rig.detach(dan);
        rig.run_ms(200);
        rig.send(cai, dan, Class::Normal, 8000).is_ok()
    };
    (0..).take_while(send).count()
}

#[test]
fn a_mirror_that_is_over_half_full_of_copies_keeps_them_and_still_takes_its_own_mail() {
    let faults = |rig: &mut Rig| {
        assert!(fill_mirror(rig) > 15);
        rig.wipe(0);
    };
    assert_eq!(lost(Rig::line(&[64, 1]), 7, faults), 0);
}

#[test]
fn copies_leave_a_crowded_mirror_only_once_another_node_has_them() {
    for is_other_hung in [false, true] {
        let rig = Rig::new(region(&[64, 1, 64], &[(0, 1, WIFI), (0, 2, WIFI), (1, 2, WIFI)]));
        let faults = |rig: &mut Rig| {
            assert!(rig.status(1).mirrored_bytes > 400_000);
            is_other_hung.then(|| rig.stall_disk(2));
            let taken = fill_mirror(rig);
            assert!(is_other_hung || taken > 80 && rig.status(1).mirrored_bytes == 0, "{taken}");
            rig.restart(2);
            rig.wipe(0);
        };
        assert_eq!(lost(rig, 5, faults), 0);
    }
}

#[test]
fn copies_that_keep_a_file_out_of_their_mirror_move_to_a_node_with_room() {
    for sender_at in [1, 2] {
        let rig = Rig::new(region(&[64, 1, 64], &[(0, 1, WIFI), (0, 2, WIFI), (1, 2, WIFI)]));
        let faults = |rig: &mut Rig| {
            let (cai, dan) = (rig.resident(sender_at), rig.resident(1));
            rig.detach(dan);
            if rig.send(cai, dan, Class::Bulk, 400_000).is_err() {
                rig.run_s(300);
                rig.send(cai, dan, Class::Bulk, 400_000).unwrap();
            }
            rig.run_s(60);
            assert_eq!(rig.status(1).in_mailboxes, 1, "from node {sender_at}");
            rig.wipe(0);
        };
        assert_eq!(lost(rig, 5, faults), 0);
    }
}

fn fill_mirror_and_set_its_quota(rig: &mut Rig, mib: u32) {
    fill_mirror(rig);
    rig.plan = Arc::new(Plan::with_seeded_keys(region(&[64, mib], &[(0, 1, WIFI)]), 1).0);
    for node in 0..2 {
        rig.give(node, Input::Plan(rig.plan.clone(), Arc::new(Atlas::new(&rig.plan)), Vec::new()));
    }
    rig.run_s(30);
}

#[test]
fn mail_outlives_its_gateways_disk_though_its_full_mirrors_quota_is_cut() {
    for (mib, restarts) in [(2, false), (1, false), (1, true)] {
        let faults = |rig: &mut Rig| {
            fill_mirror_and_set_its_quota(rig, mib);
            if restarts {
                rig.restart(1);
                rig.run_s(30);
            }
            rig.wipe(0);
        };
        assert_eq!(lost(Rig::line(&[64, 2]), 14, faults), 0, "{mib} {restarts}");
    }
}

#[test]
fn a_mirror_comes_within_its_lower_quota_as_its_copies_end() {
    let mut rig = Rig::line(&[64, 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    (0..130).for_each(|_| _ = rig.send(ann, bob, Class::Normal, 8000).unwrap());
    fill_mirror_and_set_its_quota(&mut rig, 1);
    assert!(rig.status(1).mirrored_bytes > 1 << 20 && fill_mirror(&mut rig) == 0);
    rig.attach(bob, 0);
    rig.run_s(60);
    assert!(fill_mirror(&mut rig) > 0 && rig.status(1).store.disk_bytes <= 1 << 20);
}

#[test]
fn copies_make_room_for_an_emergency_at_a_mirror_whose_quota_is_cut() {
    let faults = |rig: &mut Rig| {
        fill_mirror_and_set_its_quota(rig, 1);
        let (cai, dan) = (rig.resident(1), rig.resident(1));
        rig.detach(dan);
        let call = rig.send(cai, dan, Class::Emergency, 200).unwrap();
        rig.run_s(1);
        assert!(rig.apps[cai].has_saved(&call) && rig.status(1).mirrored_bytes > 0);
    };
    assert_eq!(lost(Rig::line(&[64, 2]), 14, faults), 0);
}
