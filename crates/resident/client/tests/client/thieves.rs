//! What a device still tells of a text once its history is erased, and what that secrecy must not cost.

use std::collections::BTreeSet;

use harbor_client::Storage;

use crate::world::*;

/// Every four bytes in an app's records, once a text has been delivered under these keys.
fn traces(who: usize, keys: u64, text: &str, waits: bool) -> BTreeSet<Vec<u8>> {
    let mut world = World::friends_with_keys(keys);
    if waits {
        world.write(A, B, harbor_bundle::Class::Normal, b"first", secs(3600));
    }
    let id = world.send(A, B, text);
    world.flush();
    assert!(world.is_delivered(A, id));
    let phone = world.backup(who);
    let records = phone.keys().unwrap().into_iter().map(|key| phone.get(key).unwrap().unwrap());
    records.flat_map(|record| Vec::from_iter(record.windows(4).map(Vec::from))).collect()
}

/// A thief has the identity and not the deleted key. So nothing may be left that follows from the words whatever that key was.
#[test]
fn a_stolen_device_confirms_no_guess_at_an_erased_text() {
    for (who, waits) in [(A, false), (A, true), (B, false), (B, true)] {
        let under_each = |text| (0..4).map(move |keys| traces(who, keys, text, waits));
        let under_all = |text| under_each(text).reduce(|a, b| &a & &b);
        assert_eq!(under_all("We are safe"), under_all("We are lost"));
    }
}

#[test]
fn the_key_that_a_draft_was_written_for_is_deleted_though_a_newer_one_seals_it() {
    let mut world = World::friends();
    world.wait(secs(8 * 86_400));
    world.send(A, B, "a week later");
    // The text, its receipt and the weekly offer.
    for _ in 0..3 {
        let parcel = world.take_one();
        world.hand(world.recipient(&parcel), &parcel);
    }
    let answer = world.take_one();
    let id = world.write(A, B, harbor_bundle::Class::Normal, b"We are safe", secs(3600));
    let admission = world.step(A);
    let backup = world.backup(A);
    world.hand(A, &answer);
    admission.into_iter().for_each(|packet| world.tell(A, packet));
    world.pump(A);
    world.flush();
    assert!(world.is_delivered(A, id));

    world.restore(A, backup, false);
    let under_old_key = world.air.iter().find(|it| it.is_message()).unwrap().clone();
    assert!(!world.hand(B, &under_old_key));
    world.calm(10);
    assert!(world.is_delivered(A, id));
    assert_eq!(world.screen(B, A), ["a week later", "We are safe"]);
}

#[test]
fn an_app_that_goes_on_from_a_snapshot_of_its_memory_loses_no_text() {
    for (make, waits) in
        [World::friends, || World::strangers(2)].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let [mut world, mut snapshot] = [make(), make()];
        for world in [&mut world, &mut snapshot].into_iter().filter(|_| waits) {
            world.write(A, B, harbor_bundle::Class::Normal, b"draft", secs(3600));
        }
        world.send(A, B, "forgotten");
        world.flush();
        world.wait(secs(1));
        std::mem::swap(&mut world.apps[A], &mut snapshot.apps[A]);
        let id = world.write(A, B, harbor_bundle::Class::Normal, b"new", secs(3600));
        world.move_to(A, Some(HOME));
        world.calm(10);
        assert!(world.is_delivered(A, id));
        assert_eq!(world.screen(B, A), ["draft", "forgotten", "new"][usize::from(!waits)..]);
    }
}
