//! The outbox: admission, sizes, restarts and expiry.

use harbor_bundle::Class;
use harbor_client::{Client, Draft, Error, Event, Purpose, Stats, Storage, Writes};

use crate::version_4_series::friend_of_version_4;
use crate::world::*;

#[test]
fn a_first_contact_needs_only_a_card_and_90_bytes() {
    let mut world = World::strangers(2);
    let id = world.send_as(A, B, Class::Emergency, "water at the door", Draft::DEFAULT_LIFETIME);
    assert_eq!(world.air[0].overhead("water at the door"), 90);
    world.flush();
    assert_eq!(world.screen(B, A), ["water at the door"]);
    assert_eq!(world.fate(A, id), ["accepted 1", "delivered"]);
    assert!(world.kept.is_empty() && world.apps.iter().all(|app| app.deadline().is_none()));
}

#[test]
fn an_established_text_costs_21_bytes_on_the_radios_even_behind_others() {
    let mut world = World::friends();
    world.outlook = BUSY;
    for _ in 0..16 {
        world.send(A, B, "on my way");
        world.wait(secs(3));
    }
    assert!(world.air.iter().all(|parcel| parcel.overhead("on my way") == 21));
}

#[test]
fn the_purposes_add_up_to_every_sealed_byte() {
    let mut world = World::strangers(3);
    let mut total = 0;
    for round in 0..60 {
        world.outlook = if round % 20 < 10 { BUSY } else { harbor_bundle::app::Outlook::Fast };
        world.send_as(round % 3, round / 3 % 3, Class::Normal, "hello", secs(100_000 + round as u64 % 2));
        world.wait(secs(5));
        for parcel in world.take_air() {
            total += parcel.envelope.sealed.len() as u64;
            world.hand(world.recipient(&parcel), &parcel);
        }
    }
    total += world.air.iter().map(|parcel| parcel.envelope.sealed.len() as u64).sum::<u64>();
    let stats: Stats = world.apps.iter().map(Client::stats).sum();
    assert_eq!(Purpose::ALL.map(|purpose| stats.sealed_bytes(purpose)).iter().sum::<u64>(), total);
}

#[test]
fn any_bytes_up_to_the_limit_arrive_and_one_more_is_invalid() {
    let mut world = World::strangers(2);
    for class in [Class::Emergency, Class::Normal, Class::Bulk] {
        let mut plain = vec![0; class.largest_body_bytes() + 1];
        blake3::Hasher::new().finalize_xof().fill(&mut plain);
        let id = world.write(A, B, class, &plain, secs(99));
        world.pump(A);
        assert_eq!(world.fate(A, id), ["Invalid"]);
        for plain in [&plain[1..], &[]] {
            world.write(A, B, class, plain, secs(99));
            world.pump(A);
            let parcel = world.take_air().into_iter().find(Parcel::is_message).unwrap();
            world.hand(B, &parcel);
            let last = world.history(B).iter().rfind(|it| !matches!(it, Event::Family(_)));
            let Some(Event::Shown { body, .. }) = last else { panic!("nothing is shown") };
            assert!(body.class() == class && body.unpack().unwrap() == plain);
        }
    }
}

#[test]
fn a_refusal_leaves_no_gap() {
    let mut world = World::friends();
    world.refuses_bulk = true;
    world.move_to(A, None);
    world.send(A, B, "one");
    let photo = world.send_as(A, B, Class::Bulk, "photo", secs(999));
    world.send(A, B, "two");
    world.move_to(A, Some(HOME));
    world.flush();
    assert_eq!(world.fate(A, photo), ["Overload { retry_after: 9s }"]);
    assert_eq!(world.screen(B, A), ["one", "two"]);
}

#[test]
fn a_message_that_expires_offline_takes_no_position() {
    let mut world = World::friends();
    world.move_to(A, None);
    let stale = world.send_as(A, B, Class::Normal, "stale", secs(60));
    let fresh = world.send(A, B, "fresh");
    world.restart(A);
    world.wait(secs(59));
    assert!(world.fate(A, stale).is_empty());
    world.wait(secs(1));
    assert_eq!(world.fate(A, stale), ["expired"]);
    world.move_to(A, Some(HOME));
    world.flush();
    assert_eq!(world.fate(A, fresh), ["accepted 1", "delivered"]);
}

#[test]
fn a_cancelled_message_is_not_sent_again_and_is_not_awaited() {
    let mut world = World::friends();
    let sealed = world.send(A, B, "sealed");
    world.take_one();
    world.move_to(A, None);
    let draft = world.send(A, B, "draft");
    assert!(world.apps[A].cancel(world.now, draft).unwrap());
    world.move_to(A, Some(HOME));
    world.take_one();
    assert_eq!([sealed, draft].map(|id| world.apps[A].cancel(world.now, id).unwrap()), [true, false]);
    world.send(A, B, "next");
    world.calm(1);
    assert_eq!(
        (world.fate(A, sealed), world.fate(A, draft)),
        (vec!["accepted 1".into(), "cancelled".into()], vec!["cancelled".into()])
    );
    assert_eq!(world.screen(B, A), ["-", "next"]);
}

#[test]
fn without_word_from_the_node_a_position_is_still_reported() {
    let mut world = World::friends();
    world.saves = false;
    let lost = world.send_as(A, B, Class::Normal, "lost", secs(10));
    world.take_one();
    let carried = world.send(A, B, "carried");
    world.flush();
    world.wait(secs(10));
    assert_eq!(world.fate(A, lost), ["expired 1"]);
    assert_eq!(world.fate(A, carried), ["accepted 2", "delivered"]);
}

#[test]
fn every_attachment_submits_the_same_bytes_again() {
    let mut world = World::friends();
    let id = world.send(A, B, "once");
    let first = world.take_one();
    world.wait(secs(7));
    world.restart(A);
    let second = world.take_one();
    assert_eq!((first.envelope, first.written), (second.envelope, second.written));
    assert_eq!(world.fate(A, id), ["accepted 1"]);
}

#[test]
fn a_node_that_has_room_again_gets_only_what_it_did_not_save() {
    let mut world = World::friends();
    world.send(A, B, "saved");
    world.take_one();
    world.saves = false;
    world.send(A, B, "unsaved");
    let unsaved = world.take_one();
    world.tell(A, harbor_bundle::app::ToApp::Resubmit);
    world.pump(A);
    assert_eq!(world.take_one().envelope, unsaved.envelope);
}

#[test]
fn nothing_leaves_before_it_is_durable() {
    let mut world = World::friends();
    world.send(A, B, "hello");
    let parcel = world.take_one();
    world.tell(B, world.delivery(&parcel));
    world.apps[B].storage_mut().is_failing = true;
    assert!(matches!(world.apps[B].drive(world.now), Err(Error::Storage(_))));
    assert!(world.apps[B].poll_packet().is_none() && world.apps[B].poll_event().is_none());
    world.apps[B].storage_mut().is_failing = false;
    world.restart(B);
    assert!(world.hand(B, &parcel));
    assert_eq!(world.screen(B, A), ["hello"]);
}

#[test]
fn storage_that_is_foreign_newer_or_damaged_is_an_error() {
    let mut world = World::friends();
    world.send(A, B, "hello");
    let open = |who, key, value: Option<Vec<u8>>| {
        let mut phone = world.backup(A);
        phone.commit(value.map(|value| (key, Some(value))).into_iter().collect::<Writes>(), &[]).unwrap();
        Client::open(identity(who), phone, [0; 32], world.now).err()
    };
    assert!(matches!(open(B, 0, None), Some(Error::WrongIdentity)));
    assert!(matches!(open(A, 0, Some(vec![7])), Some(Error::Version(7))));
    for key in world.backup(A).keys().unwrap().into_iter().take(3) {
        let value = world.backup(A).get(key).unwrap().unwrap();
        for length in 0..value.len() {
            assert!(matches!(open(A, key, Some(value[..length].to_vec())), Some(Error::Damaged(_))));
        }
    }
}

fn hash_of(phone: &Phone) -> String {
    let mut hasher = blake3::Hasher::new();
    for key in phone.keys().unwrap() {
        hasher.update(&key.to_be_bytes()).update(&phone.get(key).unwrap().unwrap());
    }
    hasher.finalize().to_hex()[..16].into()
}

/// The records hold the pair secret and the ratchets' roots, so this pins their derivation too.
#[test]
fn the_records_of_versions_2_and_3_open() {
    // As the releases that wrote them pinned them.
    for (version, hash) in [(2, "a4f2f01ccd6886a4"), (3, "0e4709d454d5efeb")] {
        let (mut world, mut phone) = (World::friends(), friend_of_version_4());
        let [mut profile, mut conversation] = [0, 1 << 56].map(|key| phone.get(key).unwrap().unwrap());
        profile[0] = version;
        conversation.pop_if(|_| version == 2);
        phone.commit([(0, Some(profile)), (1 << 56, Some(conversation))].into(), &[]).unwrap();
        assert_eq!(hash_of(&phone), hash);
        world.restore(A, phone, false);
        let id = world.send(A, B, "hello");
        world.flush();
        assert!(world.is_delivered(A, id));
    }
}

#[test]
fn a_saved_that_crosses_a_cancel_or_an_expiry_changes_nothing() {
    for is_cancelled in [true, false] {
        let mut world = World::friends();
        world.saves = false;
        let id = world.send_as(A, B, Class::Normal, "never mind", secs(30));
        let bundle = world.take_one().envelope.id();
        if is_cancelled {
            assert!(world.apps[A].cancel(world.now, id).unwrap());
        }
        world.wait(secs(30));
        world.tell(A, harbor_bundle::app::ToApp::Saved { id: bundle, machines: 2 });
        world.pump(A);
        assert_eq!(world.fate(A, id), [if is_cancelled { "cancelled" } else { "expired 1" }]);
    }
}

#[test]
fn saved_files_go_up_again_only_if_the_node_lacks_them_and_behind_any_new_one() {
    for is_wiped in [false, true] {
        let mut world = World::friends();
        let send = |world: &mut World, text| world.send_as(A, B, Class::Bulk, text, Draft::DEFAULT_LIFETIME);
        ["one", "two", "three"].into_iter().for_each(|text| _ = send(&mut world, text));
        let saved = Vec::from_iter(world.take_air().iter().map(|parcel| parcel.envelope.id()));
        world.move_to(A, None);
        world.kept.retain(|_, _| !is_wiped);
        send(&mut world, "new");
        world.saves = false;
        world.move_to(A, Some(HOME));
        let mut last = world.take_one().envelope.id();
        assert!(!saved.contains(&last));
        for next in saved.into_iter().filter(|_| is_wiped).map(Some).chain([None]) {
            world.tell(A, harbor_bundle::app::ToApp::Saved { id: last, machines: 2 });
            world.pump(A);
            assert!(world.take_air().iter().map(|parcel| parcel.envelope.id()).eq(next));
            last = next.unwrap_or(last);
        }
    }
}

#[test]
fn no_gap_stays_pending_after_more_cancellations_than_one_message_can_name() {
    let mut world = World::friends();
    let ids = Vec::from_iter((0..16).map(|_| world.send(A, B, "text")));
    world.take_air();
    for &id in ids.iter().step_by(2) {
        world.apps[A].cancel(world.now, id).unwrap();
    }
    world.send(A, B, "last");
    world.calm(5);
    assert_eq!(world.screen(B, A), [&["-", "text"].repeat(8)[..], &["last"]].concat());
}
