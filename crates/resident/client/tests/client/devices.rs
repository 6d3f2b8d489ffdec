//! One identity on two devices.

use harbor_bundle::Whereabouts;
use harbor_bundle::app::ToApp;
use harbor_client::Event;
use harbor_region::NodeId;

use crate::world::*;

#[test]
fn a_displaced_device_stays_away_until_its_resident_writes_and_then_misses_nothing() {
    let mut world = World::friends();
    let backup = world.backup(A);
    world.tell(A, ToApp::Displaced);
    world.pump(A);
    let (displaced, attaches) = (world.backup(A), world.attaches.len());
    world.restart(A);
    world.wait(secs(3600));
    assert!(world.history(A).contains(&Event::Displaced) && world.apps[A].is_displaced());
    assert_eq!(world.attaches.len(), attaches);

    world.restore(A, backup, true);
    world.send(A, B, "from the second");
    world.send(B, A, "to the second");
    world.calm(2);

    world.restore(A, displaced, false);
    let ids = [(A, world.send(A, B, "from the first")), (B, world.send(B, A, "to the first"))];
    world.move_to(A, Some(HOME));
    world.calm(2);
    assert!(ids.into_iter().all(|(who, id)| world.is_delivered(who, id)));
    assert_eq!(world.screen(B, A), ["from the second", "from the first"]);
    assert!(
        world.screen(A, B).ends_with(&["to the first".into()]) && !world.screen(A, B).contains(&"?".into())
    );
}

/// Ana's phone at node 8, and another world in which her spare has been restored at node 7.
fn phone_and_spare(spare_wrong_s: i64) -> (World, World) {
    let (mut phone, mut spare) = (World::on_devices(0), World::on_devices(spare_wrong_s));
    let backup = phone.backup(A);
    phone.wait(secs(100));
    phone.move_to(A, Some(NodeId(8)));
    spare.wait(secs(110));
    spare.at[A] = Some(NodeId(7));
    spare.restore(A, backup, true);
    (phone, spare)
}

fn note(world: &World) -> Whereabouts {
    world.attaches.iter().rev().find(|it| it.key == world.card(A).key).and_then(|it| it.note).unwrap()
}

/// As a node does when a later note reaches it, with its signature or by radio.
fn supersede(world: &mut World, note: Whereabouts, is_signed: bool) {
    let word = ToApp::WordOfNote { at: note.at, stamp_ms: note.stamp_ms };
    world.tell(A, if is_signed { ToApp::LaterNote(Box::new(note)) } else { word });
    world.tell(A, ToApp::Detached);
    world.pump(A);
}

/// Whichever has the lower note hears of the other's, until one steps back.
fn contend(a: &mut World, b: &mut World, is_signed: bool) {
    for _ in 0..5 {
        if a.apps[A].is_displaced() || b.apps[A].is_displaced() {
            return;
        }
        let (low, high) = if note(a).stamp_ms < note(b).stamp_ms { (&mut *a, &*b) } else { (&mut *b, &*a) };
        supersede(low, note(high), is_signed);
    }
    panic!("neither steps back");
}

#[test]
fn the_first_device_steps_back_whatever_the_clock_of_the_second_says() {
    for (wrong_s, is_signed) in
        [-86_400_000, -40, 0, 86_400].into_iter().flat_map(|s| [(s, true), (s, false)])
    {
        let (mut phone, mut spare) = phone_and_spare(wrong_s);
        assert!(note(&spare).stamp_ms > note(&phone).stamp_ms);
        contend(&mut phone, &mut spare, is_signed);
        assert!(phone.apps[A].is_displaced() && !spare.apps[A].is_displaced());
    }
}

#[test]
fn a_spare_that_has_been_in_touch_with_home_gives_way_to_a_later_one_with_an_older_backup() {
    for is_signed in [true, false] {
        let ((_, mut first), (_, mut second)) = (phone_and_spare(86_400), phone_and_spare(-86_400));
        first.apps[A].ask_outlook(HOME);
        first.pump(A);
        contend(&mut first, &mut second, is_signed);
        assert!(first.apps[A].is_displaced() && !second.apps[A].is_displaced());
    }
}

#[test]
fn a_false_or_older_note_displaces_nobody() {
    let (mut phone, mut spare) = phone_and_spare(0);
    spare.restore(B, spare.backup(B), true);
    let anothers = spare.attaches.last().and_then(|attach| attach.note).unwrap();
    let (own, altered) = (note(&phone), Whereabouts { at: NodeId(9), ..note(&spare) });
    let older = Whereabouts::sign(&ed25519_dalek::SigningKey::from_bytes(&secret(A)), HOME, NodeId(9), 1);
    assert_eq!(older.key, own.key);
    for note in [older, anothers, altered] {
        phone.tell(A, ToApp::LaterNote(Box::new(note)));
    }
    phone.tell(A, ToApp::WordOfNote { at: NodeId(9), stamp_ms: u64::MAX });
    phone.pump(A);
    assert!(!phone.apps[A].is_displaced() && note(&phone) == own);
}

#[test]
fn word_of_a_device_that_is_gone_is_outbid() {
    let (mut phone, spare) = phone_and_spare(86_400);
    supersede(&mut phone, note(&spare), false);
    assert!(!phone.apps[A].is_displaced() && note(&phone).stamp_ms > note(&spare).stamp_ms);
    assert_eq!(phone.attaches.last().unwrap().previous, Some(note(&spare).at), "that node is told");
    let id = phone.send(A, B, "still here");
    phone.calm(2);
    assert!(phone.is_delivered(A, id));
}

#[test]
fn a_device_that_was_closed_while_another_was_used_catches_up_at_once() {
    let mut world = World::friends();
    let (phone, backup) = (world.backup(A), world.backup(A));
    world.restore(A, backup, true);
    let laptops = note(&world);
    world.send(A, B, "from the laptop");
    world.calm(2);
    world.send(B, A, "to the laptop");
    world.calm(2);

    world.at[A] = None;
    world.restore(A, phone, false);
    world.at[A] = Some(HOME);
    world.apps[A].handle_link_opened();
    world.step(A).into_iter().for_each(|challenge| world.tell(A, challenge));
    let attached = world.step(A);
    world.tell(A, ToApp::LaterNote(Box::new(laptops)));
    attached.into_iter().for_each(|stale| world.tell(A, stale));
    world.pump(A);
    assert!(world.history(A).contains(&Event::Returned) && note(&world).stamp_ms > laptops.stamp_ms);
    let id = world.send(B, A, "to the phone");
    world.wait(secs(1));
    (0..6).for_each(|_| world.flush());
    assert!(world.is_delivered(B, id));
}

fn secret(who: usize) -> [u8; 32] {
    blake3::hash(&(who as u64).to_le_bytes()).into()
}

/// One backup is restored at a shelter that is cut off, and an hour later in touch with home. Says which steps back.
fn restored_twice(later_wrong_s: i64, is_signed: bool) -> [bool; 2] {
    let ((_, mut first), mut second) = (phone_and_spare(0), World::on_devices(later_wrong_s));
    let backup = second.backup(A);
    second.wait(secs(3600));
    second.restore(A, backup, true);
    second.apps[A].ask_outlook(HOME);
    second.pump(A);
    first.wait(secs(7200));
    contend(&mut first, &mut second, is_signed);
    [first, second].map(|world| world.apps[A].is_displaced())
}

#[test]
fn of_two_restores_of_one_backup_the_earlier_steps_back() {
    [true, false].into_iter().for_each(|is_signed| assert_eq!(restored_twice(0, is_signed), [true, false]));
}

#[test]
fn where_a_wrong_clock_hides_which_restore_was_later_exactly_one_steps_back() {
    assert_eq!(restored_twice(86_400, true).iter().filter(|&&is_displaced| is_displaced).count(), 1);
}

/// Each of the two lives runs on its machine.
fn after_a_forgotten_lifes_note(machines: [Option<&'static [u8]>; 2]) -> World {
    let mut world = World::on_devices(0);
    world.machine = machines[0];
    let copy = world.backup(A);
    world.wait(secs(100));
    world.at[A] = Some(NodeId(7));
    world.restore(A, copy.clone(), true);
    let forgotten = note(&world);
    world.wait(secs(100));
    (world.at[A], world.machine) = (Some(NodeId(8)), machines[1]);
    world.restore(A, copy, false);
    supersede(&mut world, forgotten, true);
    world
}

/// With no name for its machine that is older than the restore, it gets just what a second device would send it.
#[test]
fn an_app_that_steps_back_for_a_life_that_it_has_forgotten_says_so_and_loses_no_mail() {
    let mut world = after_a_forgotten_lifes_note([None; 2]);
    assert!(world.history(A).contains(&Event::Displaced));
    let id = world.send(B, A, "meanwhile");
    world.send(A, B, "here");
    world.move_to(A, Some(NodeId(8)));
    world.calm(2);
    assert!(world.is_delivered(B, id) && world.screen(A, B) == ["meanwhile"]);
}

#[test]
fn an_app_does_not_step_back_for_a_life_of_its_own_that_it_has_forgotten() {
    let mut world = after_a_forgotten_lifes_note([Some(b"laptop"); 2]);
    assert!(!world.apps[A].is_displaced(), "the only device has stepped back");
    assert!(note(&world).is_authentic() && world.history(A).contains(&Event::Returned));
    let id = world.send(B, A, "meanwhile");
    world.calm(2);
    assert!(world.is_delivered(B, id));
}

#[test]
fn it_steps_back_for_the_same_note_from_another_machine() {
    for other in [Some(&b"spare"[..]), None] {
        assert!(after_a_forgotten_lifes_note([other, Some(b"laptop")]).apps[A].is_displaced());
    }
}

#[test]
fn of_two_clones_of_a_machine_that_are_both_in_use_the_earlier_steps_back() {
    let mut worlds = [(); 2].map(|()| World::on_devices(0));
    for (world, node) in worlds.iter_mut().zip([8, 7]) {
        (world.machine, world.at[A]) = (Some(&b"laptop"[..]), Some(NodeId(node)));
        world.wait(secs(200 - u64::from(node)));
        world.restore(A, world.backup(A), node == 7);
    }
    let [first, second] = &mut worlds;
    contend(first, second, true);
    assert_eq!(worlds.map(|world| world.apps[A].is_displaced()), [true, false]);
}
