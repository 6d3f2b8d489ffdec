//! Relays with little room, and files that cross between them.

use harbor_bundle::app::ToNode;
use harbor_bundle::{Class, Kind};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::Rig;

#[test]
fn relays_with_small_disks_pass_emergencies_and_clear_by_themselves() {
    for seed in 0..16 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let last = 3 + seed as usize % 4 / 3;
        let mut rig = Rig::line(&vec![64; last + 1]);
        for relay in 1..last {
            rig.node(relay).disk_mut().set_capacity(Some(rng.random_range(2..=4) << 20));
        }
        let people = [0, last].map(|home| [rig.resident(home), rig.resident(home)]);
        let mut sent = Vec::new();
        if seed % 2 == 0 {
            rig.cut(1);
        }
        for number in 0..24 {
            let [from, to] = [number % 2, 1 - number % 2].map(|side| people[side][rng.random_range(0..2)]);
            let (kind, most) =
                if rng.random_bool(0.6) { (Kind::Bulk, 1_700_000) } else { (Kind::Normal, 4000) };
            let envelope = rig.seal(from, to, kind, rng.random_range(100..most));
            rig.submit(from, &envelope, None, false);
            sent.push((from, to, envelope));
            rig.run_ms(rng.random_range(0..1000));
        }
        rig.restore(1);
        rig.run_s(20);
        let [ana, ben] = people.map(|side| side[0]);
        let emergency = rig.post(ana, ben, Kind::Emergency);
        rig.run_s(5);
        assert!(rig.apps[ben].copies_of(&emergency) > 0, "seed {seed}: the emergency waits");
        rig.say(ana, ToNode::Release(emergency.id()));
        let mut failing_s = 0;
        for _ in 0..360 {
            rig.run_s(1);
            let shown = sent.extract_if(.., |(_, to, it)| rig.apps[*to].copies_of(it) > 0);
            for (from, _, envelope) in Vec::from_iter(shown) {
                rig.say(from, ToNode::Release(envelope.id()));
            }
            failing_s += u32::from((1..last).any(|relay| rig.status(relay).store.failing));
        }
        assert_eq!(sent.len(), 0, "seed {seed}: mail waits");
        assert!(failing_s <= 60, "seed {seed}: a relay failed for {failing_s} s");
    }
}

#[test]
fn the_other_relay_backs_off_where_the_first_has_too_little_room_even_then() {
    let mut rig = Rig::line(&[64, 4, 4, 64]);
    for (relay, bytes) in [(1, 2_100_000), (2, 1_500_000)] {
        let (dee, eve) = (rig.resident(relay), rig.resident(relay));
        rig.detach(dee);
        rig.send(eve, dee, Class::Bulk, bytes).unwrap();
    }
    let [ana, ben] = [0, 3].map(|home| rig.resident(home));
    let [photo, _] = [(ana, ben, 900_000), (ben, ana, 1_700_000)].map(|(from, to, bytes)| {
        let envelope = rig.seal(from, to, Kind::Bulk, bytes);
        rig.submit(from, &envelope, None, false);
        envelope
    });
    rig.run_s(180);
    assert!(rig.apps[ben].copies_of(&photo) > 0);
    rig.release(ana, photo.id());
    let [soon, later] = [600, 3600].map(|seconds| {
        rig.run_s(seconds);
        [1, 2].map(|relay| rig.tally(relay, "backed_off"))
    });
    assert!(soon[1] > 0 && soon == later, "{soon:?}, and then {later:?}");
}

#[test]
fn two_neighbours_own_videos_pass_each_other() {
    let mut rig = Rig::line(&[4; 4]);
    let [cai, ana, ben, dee] = [0, 1, 2, 3].map(|home| rig.resident(home));
    let videos = [(ana, dee), (ben, cai)].map(|(from, to)| {
        let video = rig.seal(from, to, harbor_bundle::Kind::Bulk, 2_000_000);
        rig.submit(from, &video, None, false);
        (to, video)
    });
    rig.run_s(300);
    assert_eq!(videos.map(|(to, video)| rig.apps[to].copies_of(&video)), [1; 2]);
    assert_eq!([1, 2].map(|node| rig.tally(node, "received")), [0; 2], "one took custody with no room");
}
