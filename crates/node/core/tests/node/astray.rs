//! No node sits on mail whose recipient is attached within reach, however the mail came there.

use std::time::Duration;

use harbor_bundle::{Bundle, Class, Envelope, Kind, Route};
use harbor_region::NodeId;

use crate::rig::Rig;

const HOUR_S: u64 = 3600;

fn has_all(rig: &Rig, app: usize, mail: &[Envelope]) -> bool {
    mail.iter().all(|envelope| rig.apps[app].copies_of(envelope) > 0)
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
