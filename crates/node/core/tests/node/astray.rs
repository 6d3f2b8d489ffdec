//! No node sits on mail whose recipient is attached within reach, however the mail came there.

use std::time::Duration;

use harbor_bundle::{Bundle, Class, Envelope, Kind, Route};
use harbor_region::NodeId;
use harbor_store::MemoryDisk;

use crate::rig::{FIBER, Rig, WIFI, region};

const HOUR_S: u64 = 3600;

fn has_all(rig: &Rig, app: usize, mail: &[Envelope]) -> bool {
    mail.iter().all(|envelope| rig.apps[app].copies_of(envelope) > 0)
}

/// Ben lives at node 0 and shelters at node 3, whose mirror is node 2. Ana has left him a text and an emergency there,
/// five hours ago.
fn old_mail_at_a_shelter() -> (Rig, usize, [Envelope; 2]) {
    let mut rig = Rig::new(region(&[64; 4], &[(0, 3, FIBER), (0, 1, WIFI), (3, 2, WIFI), (0, 2, FIBER)]));
    let (ana, ben) = (rig.resident(3), rig.resident(0));
    rig.attach(ben, 3);
    rig.detach(ben);
    rig.run_s(2);
    let mail = [Kind::Normal, Kind::Emergency].map(|kind| rig.post(ana, ben, kind));
    rig.run_s(2);
    rig.detach(ana);
    rig.run_s(5 * HOUR_S);
    assert_eq!(rig.status(3).mirror.as_deref(), Some("n2"));
    (rig, ben, mail)
}

#[test]
fn old_mail_that_a_mirror_sends_or_hands_back_follows_one_who_has_moved_meanwhile() {
    for shelter_returns in [false, true] {
        let (mut rig, ben, mail) = old_mail_at_a_shelter();
        let (_, mirror) = (rig.kill(3), rig.kill(2));
        rig.run_s(40);
        rig.attach(ben, 1);
        shelter_returns.then(|| rig.start(3, MemoryDisk::default()));
        rig.run_s(HOUR_S / 2);
        rig.start(2, mirror);
        rig.run_s(90);
        assert!(has_all(&rig, ben, &mail), "the shelter returns: {shelter_returns}");
    }
}

/// Gives a node an emergency that a keeper forwarded to it five hours ago.
fn strand(rig: &mut Rig, node: usize, to: usize) -> Envelope {
    let (envelope, now) = (rig.seal(to, to, Kind::Emergency, 100), rig.now);
    let route = Route { redirects: 2, ..Route::to(NodeId::at(node)) };
    let bundle = Bundle { envelope: envelope.clone(), route, age: Duration::from_secs(5 * HOUR_S) };
    assert_eq!(rig.node(node).take_orphans(now, vec![bundle]).0, [true]);
    envelope
}

#[test]
fn old_mail_that_comes_to_a_home_or_a_shelter_after_its_recipient_has_left_follows_at_once() {
    for node in [0, 1] {
        let mut rig = Rig::line(&[64; 3]);
        let ben = rig.resident(0);
        [1, 2].into_iter().for_each(|place| rig.attach(ben, place));
        rig.run_s(HOUR_S / 2);
        let emergency = strand(&mut rig, node, ben);
        rig.run_s(10);
        assert!(has_all(&rig, ben, &[emergency]), "from node {node}");
    }
}

#[test]
fn forwarded_mail_that_is_cut_off_from_its_recipient_is_listed_and_goes_once_the_link_is_back() {
    for node in [0, 1] {
        let mut rig = Rig::line(&[64; 3]);
        let ben = rig.resident(0);
        rig.attach(ben, 2);
        rig.run_s(HOUR_S / 2);
        rig.cut(1);
        rig.run_s(120);
        let emergency = strand(&mut rig, node, ben);
        rig.run_s(60);
        let now = rig.now;
        assert!(rig.node(node).stuck_emergency(now).is_some(), "at node {node}");
        rig.restore(1);
        rig.run_s(60);
        assert!(has_all(&rig, ben, &[emergency]), "from node {node}");
    }
}

#[test]
fn a_full_mirror_sends_on_a_photo_that_can_leave_although_an_earlier_one_must_wait() {
    for bens_place in [1, 2] {
        let mut rig = Rig::line(&[16; 3]);
        let [ana, ben, zoe, away] = [0, 0, 0, 1].map(|home| rig.resident(home));
        [ben, zoe, away].into_iter().for_each(|app| rig.detach(app));
        let neighbours = [(); 9].map(|()| rig.resident(1));
        neighbours.iter().for_each(|&from| _ = rig.send(from, away, Class::Bulk, 1_000_000).unwrap());
        for &from in neighbours.iter().cycle() {
            if rig.status(1).store.live_bytes > (16 << 20) / 100 * 60 {
                break;
            }
            rig.send(from, away, Class::Normal, 8000).unwrap();
        }
        let photos = [(zoe, 400_000), (ben, 500_000)]
            .map(|(to, bytes)| rig.send(ana, to, Class::Bulk, bytes).unwrap());
        rig.run_s(30);
        rig.kill(0);
        rig.attach(ben, bens_place);
        rig.run_s(90);
        assert!(has_all(&rig, ben, &photos[1..]), "at node {bens_place}");
        rig.attach(zoe, 2);
        rig.run_s(30);
        assert!(has_all(&rig, zoe, &photos[..1]));
    }
}
