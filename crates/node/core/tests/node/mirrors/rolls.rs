//! A ward that has restarted names its texts, and sends only those that its mirror lacks.

use harbor_bundle::{Envelope, Kind};

use crate::rig::*;

const TEXTS: usize = 2000;

/// Ann, Bob who is away, and her texts for him.
fn backlog(rig: &mut Rig) -> (usize, usize, Vec<Envelope>) {
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    let texts = Vec::from_iter((0..TEXTS).map(|_| rig.seal(ann, bob, Kind::Normal, 200)));
    texts.iter().for_each(|text| rig.submit(ann, text, None, false));
    rig.run_s(30);
    (ann, bob, texts)
}

fn outliving_a_wipe(rig: &mut Rig) -> usize {
    rig.wipe(0);
    rig.run_s(30);
    rig.status(0).in_mailboxes as usize
}

#[test]
fn a_restart_sends_the_mirror_no_text_again_and_what_is_released_then_stays_gone() {
    let mut rig = Rig::line(&[256; 2]);
    let (ann, _, texts) = backlog(&mut rig);
    let before_bytes = rig.link_bytes;
    rig.restart(0);
    rig.run_s(30);
    let bytes = rig.link_bytes - before_bytes;
    assert!(bytes < 20 * TEXTS, "{bytes}");
    rig.attach(ann, 0);
    rig.apps[ann].heard.clear();
    rig.submit(ann, &texts[0], None, true);
    texts[1..].iter().step_by(2).for_each(|text| rig.release(ann, text.id()));
    rig.run_s(30);
    assert_eq!((rig.apps[ann].counts_of(&texts[0]), rig.tally(0, "back_from_mirror")), (vec![2], 0));
    assert_eq!(outliving_a_wipe(&mut rig), TEXTS / 2);
}

#[test]
fn a_mirror_that_was_wiped_meanwhile_gets_every_text() {
    let mut rig = Rig::line(&[256; 2]);
    backlog(&mut rig);
    let disk = rig.kill(0);
    rig.wipe(1);
    rig.start(0, disk);
    rig.run_s(30);
    assert_eq!(outliving_a_wipe(&mut rig), TEXTS);
}

#[test]
fn a_ward_with_an_old_disk_gets_back_what_its_rolls_lack() {
    let mut rig = Rig::line(&[256; 2]);
    backlog(&mut rig);
    let old = rig.kill(0);
    rig.start(0, old.clone());
    backlog(&mut rig);
    rig.kill(0);
    rig.start(0, old);
    rig.run_s(30);
    assert_eq!(rig.status(0).in_mailboxes as usize, 2 * TEXTS);
}

#[test]
fn a_text_that_is_released_while_its_roll_is_under_way_stays_gone_through_a_cut_and_a_restart() {
    for released_after_ms in (0..6000).step_by(200) {
        let link = "carrier = 'satellite'\nrate_bps = 10_000_000\ndelay_ms = 300";
        let mut rig = Rig::new(region(&[64; 2], &[(0, 1, link)]));
        let (ann, bob) = (rig.resident(0), rig.resident(0));
        rig.detach(bob);
        let texts = Vec::from_iter((0..300).map(|_| rig.post(ann, bob, Kind::Normal)));
        rig.run_s(60);
        rig.restart(0);
        rig.attach(ann, 0);
        rig.run_ms(released_after_ms);
        rig.release(ann, texts[0].id());
        rig.run_ms(280);
        rig.cut(0);
        rig.run_s(30);
        rig.restart(0);
        rig.restore(0);
        rig.run_s(90);
        assert_eq!(rig.status(0).in_mailboxes as usize, texts.len() - 1, "{released_after_ms}");
    }
}
