//! What the copies of large files may cost: each crosses a link once, and keeps nobody's mail out.

use harbor_bundle::Class;

use super::second_copies::{is_shown, leave_file};
use crate::rig::*;

/// A pair, a triangle, and a line in which the gateway has two neighbours.
fn layouts() -> [Rig; 3] {
    [Rig::line(&[64; 2]), super::triangle([64; 3]), Rig::new(region(&[64; 3], &[(0, 2, WIFI), (0, 1, WIFI)]))]
}

#[test]
fn no_file_crosses_a_link_again_for_a_gateway_that_comes_back_with_its_disk() {
    for off_s in [1, 20, 70, 4000] {
        for (layout, mut rig) in layouts().into_iter().enumerate() {
            let videos = [(); 4].map(|()| leave_file(&mut rig, 2_000_000));
            rig.run_s(30);
            let disk = rig.kill(0);
            rig.run_s(off_s);
            let before = rig.link_bytes;
            rig.start(0, disk);
            rig.run_s(40);
            assert!(
                rig.link_bytes - before < 1_000_000,
                "{} B, {off_s} s, {layout}",
                rig.link_bytes - before
            );
            let others = 1..rig.plan.region.nodes.len();
            assert_eq!(others.clone().map(|node| rig.held(node)).sum::<u64>(), 0);
            assert_eq!(others.map(|node| rig.status(node).mirrored_bytes / 2_000_000).sum::<u64>(), 4);
            rig.wipe(0);
            rig.run_s(30);
            assert!(videos.iter().all(|(bob, video)| is_shown(&mut rig, *bob, 0, video)));
        }
    }
}

#[test]
fn a_file_that_is_handed_back_is_not_copied_across_again() {
    for off_s in [1, 70] {
        let mut rig = Rig::line(&[64; 2]);
        let videos = [(); 3].map(|()| leave_file(&mut rig, 1_000_000));
        rig.run_s(30);
        for _ in 0..2 {
            rig.kill(0);
            rig.run_s(off_s);
            let before = rig.link_bytes;
            rig.start(0, Default::default());
            rig.run_s(40);
            assert!(rig.link_bytes - before < 4_500_000, "{} B, {off_s} s", rig.link_bytes - before);
        }
        assert!(videos.iter().all(|(bob, video)| is_shown(&mut rig, *bob, 0, video)));
    }
}

#[test]
fn a_lost_gateways_videos_leave_its_mirror_room_for_its_own_residents() {
    let mut rig = Rig::line(&[256, 16]);
    (0..14).for_each(|_| _ = leave_file(&mut rig, 750_000));
    rig.run_s(30);
    assert!(rig.status(1).mirrored_bytes > 9_000_000);
    rig.kill(0);
    for (wait_s, restarts) in [(15, false), (75, false), (10, true)] {
        restarts.then(|| rig.restart(1));
        rig.run_s(wait_s);
        let (ana, ben) = (rig.resident(1), rig.resident(1));
        let mail = [(Class::Normal, 100), (Class::Bulk, 2_000_000)]
            .map(|(class, bytes)| rig.send(ana, ben, class, bytes).unwrap());
        rig.run_s(1);
        assert!(mail.iter().all(|it| rig.apps[ana].has_saved(it)));
        mail.iter().for_each(|it| rig.release(ana, it.id()));
    }
}

#[test]
fn a_file_that_is_handed_back_goes_on_from_where_its_link_dropped() {
    let mut rig = Rig::line(&[64; 2]);
    let (bob, video) = leave_file(&mut rig, 4_000_000);
    rig.run_s(30);
    rig.wipe(0);
    for _ in 0..4 {
        let (before, began) = (rig.link_bytes, rig.now);
        while rig.link_bytes < before + 1_500_000 && (rig.now - began).as_secs() < 30 {
            rig.run_ms(10);
        }
        rig.cut(0);
        rig.run_s(20);
        rig.restore(0);
    }
    rig.kill(1);
    assert!(is_shown(&mut rig, bob, 0, &video));
}

#[test]
fn a_mirror_keeps_the_files_that_it_has_no_room_to_copy_for_a_gateway_that_is_back() {
    for is_wiped in [false, true] {
        let mut rig = Rig::line(&[16; 2]);
        let videos = [(); 7].map(|()| leave_file(&mut rig, 1_250_000));
        rig.run_s(30);
        let disk = rig.kill(0);
        rig.run_s(75);
        rig.start(0, disk);
        rig.run_s(45);
        if is_wiped {
            rig.wipe(0)
        } else {
            drop(rig.kill(0))
        }
        rig.run_s(80);
        assert!(
            videos.iter().all(|(bob, video)| is_shown(&mut rig, *bob, usize::from(!is_wiped), video)),
            "{is_wiped}"
        );
    }
}
