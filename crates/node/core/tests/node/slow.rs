//! Apps that are slow to collect their files, and links with little time to catch up in.

use harbor_bundle::Class;
use harbor_stack::Input;

use crate::rig::*;

#[test]
fn videos_wait_while_the_driver_still_holds_others_and_a_photo_does_not() {
    let mut rig = Rig::line(&[512]);
    let [ana, ben, cy] = [0; 3].map(|home| rig.resident(home));
    rig.give(0, Input::UnsentBytes(24_000_000));
    let video = rig.send(ana, ben, Class::Bulk, 8_000_000).unwrap();
    let photo = rig.send(ana, cy, Class::Bulk, 100_000).unwrap();
    rig.run_s(100);
    assert_eq!((rig.apps[ben].copies_of(&video), rig.apps[cy].copies_of(&photo)), (0, 1));
    rig.give(0, Input::UnsentBytes(16_000_000));
    rig.run_s(1);
    assert_eq!(rig.apps[ben].copies_of(&video), 1);
}

#[test]
fn one_move_during_a_cut_does_not_send_every_note_again() {
    let mut rig = Rig::line(&[64; 3]);
    let evacuate = |rig: &mut Rig| {
        let app = rig.resident(0);
        rig.attach(app, 1);
    };
    (0..300).for_each(|_| evacuate(&mut rig));
    rig.cut(1);
    rig.run_s(20);
    evacuate(&mut rig);
    rig.run_s(20);
    rig.link_bytes = 0;
    rig.restore(1);
    rig.run_s(10);
    // All notes, both ways, are over 60 kB.
    assert!((1000..15_000).contains(&rig.link_bytes), "{}", rig.link_bytes);
}
