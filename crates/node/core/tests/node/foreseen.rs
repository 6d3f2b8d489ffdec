//! Only the very receipt that a sender foresaw releases anything, and only what is that sender's.

use harbor_bundle::app::{Foresight, ReceiptPrint, ToNode};
use harbor_bundle::{Envelope, Kind};

use crate::rig::{Rig, key_number};

#[test]
fn a_foreseen_receipt_releases_what_it_covers_and_still_reaches_its_app() {
    let mut rig = Rig::line(&[64; 2]);
    let [ana, eve, ben] = [0, 0, 1].map(|home| rig.resident(home));
    rig.run_s(10);
    let texts = [(); 2].map(|_| rig.post(ana, ben, Kind::Normal));
    let [receipt, eves, wide] = [ana, eve, ana].map(|to| rig.seal(ben, to, Kind::Receipt, 17));
    let foresee = |receipts: &[(&Envelope, u8)]| {
        let receipts = receipts.iter().map(|&(it, end)| (ReceiptPrint::of(it.id()), 0..end)).collect();
        ToNode::Foresee(Foresight {
            to: texts[0].to,
            messages: texts.iter().map(Envelope::id).collect(),
            receipts,
        })
    };
    rig.say(ana, foresee(&[(&receipt, 1), (&wide, 200)]));
    rig.say(eve, foresee(&[(&eves, 2)]));
    rig.run_s(1);
    [ana, eve].into_iter().for_each(|who| rig.detach(who));

    rig.post(ben, ana, Kind::Receipt);
    [&eves, &wide].into_iter().for_each(|it| rig.submit(ben, it, None, false));
    rig.run_s(1);
    assert_eq!(rig.tally(0, "released_by_receipt"), 0);

    rig.submit(ben, &receipt, None, false);
    rig.run_s(60);
    assert_eq!(texts.each_ref().map(|text| rig.apps[ben].copies_of(text) > 1), [false, true]);
    rig.attach(ana, 0);
    rig.run_s(1);
    assert_eq!(rig.apps[ana].copies_of(&receipt), 1);
}

#[test]
fn a_key_that_names_two_homes_sets_no_release_circling() {
    let mut rig = Rig::line(&[64; 2]);
    let [first, second] = [0, 1].map(|home| rig.absent_resident(key_number(7), home));
    for (app, node) in [(first, 1), (second, 0), (second, 1)] {
        rig.attach(app, node);
        rig.run_s(1);
    }
    let again = rig.absent_resident(key_number(7), 0);
    rig.attach(again, 0);
    let bytes_of_a_minute = |rig: &mut Rig| {
        rig.link_bytes = 0;
        rig.run_s(60);
        rig.link_bytes
    };
    let (idle, text) = (bytes_of_a_minute(&mut rig), rig.seal(second, first, Kind::Normal, 20));
    rig.release(second, text.id());
    let after = bytes_of_a_minute(&mut rig);
    assert!(after < idle + 10_000, "{after} B, and {idle} B before");
}

#[test]
fn a_home_is_not_told_which_texts_its_resident_wrote_on_a_visit() {
    let mut rig = Rig::line(&[64; 2]);
    let [ana, ben] = [0, 1].map(|home| rig.resident(home));
    rig.attach(ana, 1);
    let texts = Vec::from_iter((0..60).map(|_| rig.post(ana, ben, Kind::Normal)));
    let receipt = rig.seal(ben, ana, Kind::Receipt, 17);
    let (messages, receipts) =
        (texts.iter().map(Envelope::id).collect(), vec![(ReceiptPrint::of(receipt.id()), 0..60)]);
    rig.say(ana, ToNode::Foresee(Foresight { to: texts[0].to, messages, receipts }));
    rig.run_s(3);
    rig.detach(ana);
    rig.link_bytes = 0;
    rig.submit(ben, &receipt, None, false);
    rig.run_s(1);
    assert_eq!(rig.tally(1, "released_by_receipt"), 60);
    assert!(rig.link_bytes < 60 * 24, "{} B", rig.link_bytes);
}

#[test]
fn a_gateway_whose_disk_is_full_gets_the_foreseen_receipt_of_a_sender_who_has_left() {
    let mut rig = Rig::line(&[64; 2]);
    let (ana, ben) = (rig.resident(0), rig.resident(1));
    let (photo, receipt) = (rig.post(ana, ben, Kind::Bulk), rig.seal(ben, ana, Kind::Receipt, 17));
    let (messages, receipts) = (vec![photo.id()], vec![(ReceiptPrint::of(receipt.id()), 0..1)]);
    rig.say(ana, ToNode::Foresee(Foresight { to: photo.to, messages, receipts }));
    rig.run_s(1);
    rig.detach(ana);
    rig.node(0).disk_mut().set_capacity(Some(0));
    rig.resident(0);
    rig.run_s(30);
    assert!(rig.status(0).store.failing);
    rig.submit(ben, &receipt, None, false);
    rig.run_s(120);
    assert_eq!(rig.tally(0, "released_by_receipt"), 1);
}

#[test]
fn a_foresight_for_more_messages_keeps_the_receipts_of_the_last() {
    let mut rig = Rig::line(&[64; 2]);
    let [ana, ben] = [0, 1].map(|home| rig.resident(home));
    let texts = [(); 2].map(|_| rig.post(ana, ben, Kind::Normal));
    let receipts = [1, 2].map(|count| {
        let receipt = rig.seal(ben, ana, Kind::Receipt, 17);
        let messages = texts[..count].iter().map(Envelope::id).collect();
        let receipts = vec![(ReceiptPrint::of(receipt.id()), 0..count as u8)];
        rig.say(ana, ToNode::Foresee(Foresight { to: texts[0].to, messages, receipts }));
        receipt
    });
    rig.run_s(1);
    rig.detach(ana);
    rig.submit(ben, &receipts[0], None, false);
    rig.run_s(1);
    assert_eq!(rig.tally(0, "released_by_receipt"), 1);
}
