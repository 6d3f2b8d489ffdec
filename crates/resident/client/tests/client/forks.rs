//! Where the texts of a phone stand among those of a laptop that was restored from it, when clocks are wrong.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_client::Draft;

use crate::world::*;

const IN_ORDER: [&str; 2] = ["first", "second"];
const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;

fn set_clock(world: &mut World, who: usize, wrong_s: i64) {
    world.wrong_s[who] = wrong_s;
    world.restart(who);
}

/// The phone's text lies on a node that is down, and the laptop's overtakes it.
fn with_a_forgotten_text(mut world: World, [phone_s, laptop_s, reader_s]: [i64; 3]) -> Vec<String> {
    set_clock(&mut world, B, reader_s);
    set_clock(&mut world, A, phone_s);
    let backup = world.backup(A);
    world.send(A, B, "first");
    let held_up = world.take_air();
    world.wait(secs(10));
    world.wrong_s[A] = laptop_s;
    world.restore(A, backup, true);
    world.send(A, B, "second");
    world.flush();
    world.wait(secs(15));
    held_up.into_iter().for_each(|parcel| _ = world.hand(B, &Parcel { written: world.now, ..parcel }));
    assert_eq!(world.dividers(B), 1);
    world.screen(B, A)
}

/// Both texts are `counted` on their way, and then lie on a node that is down. The reader's clock is set between them.
fn back_on_the_phone(
    mut world: World,
    [phone_s, laptop_s]: [i64; 2],
    reader_s: [i64; 2],
    [counted, down]: [Duration; 2],
) -> Vec<String> {
    let (phone, mut parcels) = (world.backup(A), Vec::new());
    for (wrong_s, is_told, class, text) in
        [(laptop_s, true, Class::Normal, "first"), (phone_s, false, Class::Emergency, "second")]
    {
        world.wrong_s[A] = wrong_s;
        world.restore(A, phone.clone(), is_told);
        world.send_as(A, B, class, text, Draft::DEFAULT_LIFETIME);
        parcels.extend(world.take_air().into_iter().filter(Parcel::is_message));
        world.wait(secs(5));
    }
    world.wait(counted + down);
    for (parcel, wrong_s) in parcels.into_iter().zip(reader_s) {
        set_clock(&mut world, B, wrong_s);
        world.hand(B, &Parcel { written: parcel.written + down, ..parcel });
    }
    assert_eq!(world.dividers(B), 1);
    world.screen(B, A)
}

#[test]
fn a_forgotten_text_stands_above_a_newer_one_though_their_readers_clock_is_wrong() {
    for reader_s in [0, 50, 300, -300, 5 * HOUR_S, -5 * HOUR_S, 3 * DAY_S, -400 * DAY_S] {
        assert_eq!(with_a_forgotten_text(World::on_devices(0), [0, 0, reader_s]), IN_ORDER, "{reader_s}");
    }
}

#[test]
fn a_forgotten_text_stands_above_a_newer_one_from_a_laptop_that_is_a_little_slow() {
    assert_eq!(with_a_forgotten_text(World::on_devices(0), [0, -50, 0]), IN_ORDER);
}

#[test]
fn a_forgotten_text_stands_above_one_of_seconds_later_for_a_reader_who_is_a_little_slow() {
    assert_eq!(with_a_forgotten_text(World::on_devices(0), [0, 0, -50]), IN_ORDER);
}

#[test]
fn a_new_text_from_an_old_phone_stays_at_the_end_whichever_devices_clocks_are_wrong() {
    let errors_s = [0, 60, -60, 300, -300, 9 * DAY_S, 400 * DAY_S];
    let pairs = || errors_s.into_iter().flat_map(|first| errors_s.map(|second| [first, second]));
    for (senders_s, reader_s) in pairs().flat_map(|senders| pairs().map(move |reader| (senders, reader))) {
        for (is_slow, counted) in [(false, secs(0)), (false, secs(200)), (true, secs(200))] {
            let mut world = World::on_devices(0);
            world.outlook = if is_slow { BUSY } else { world.outlook };
            let screen = back_on_the_phone(world, senders_s, reader_s, [counted, secs(0)]);
            assert_eq!(screen, IN_ORDER, "{senders_s:?} {reader_s:?} {is_slow} {counted:?}");
        }
    }
}

#[test]
fn a_new_text_from_a_slow_phone_stays_at_the_end_after_an_outage() {
    for reader_s in [0, 50, -50, 300, -300] {
        let screen = back_on_the_phone(World::on_devices(0), [-60, 0], [reader_s; 2], [secs(0), secs(600)]);
        assert_eq!(screen, IN_ORDER, "{reader_s}");
    }
}

#[test]
fn a_new_text_from_an_old_phone_stays_at_the_end_however_wrong_the_gateways_clock() {
    for gateway_s in [50, -50, 300, -300, 9 * DAY_S, -400 * DAY_S] {
        for (reader_s, down) in [(0, secs(0)), (-HOUR_S, secs(0)), (-HOUR_S, secs(600))] {
            let mut world = World::on_devices(0);
            world.gateway_wrong_s = gateway_s;
            let screen = back_on_the_phone(world, [0, 0], [reader_s; 2], [secs(0), down]);
            assert_eq!(screen, IN_ORDER, "{gateway_s} {reader_s} {down:?}");
        }
    }
}

/// Nothing says how long an undated text has lain on a node that was down.
#[test]
fn where_no_clock_orders_two_lives_both_texts_are_shown_with_a_divider_between() {
    let forgotten = with_a_forgotten_text(World::on_devices(0), [-300, 0, 0]);
    let back = back_on_the_phone(World::on_devices(0), [0, -300], [0, 0], [secs(0), secs(600)]);
    for mut screen in [forgotten, back] {
        screen.sort();
        assert_eq!(screen, IN_ORDER);
    }
}

/// Both stories give the reader the same bytes at the same times.
#[test]
fn a_restored_reader_is_told_that_an_undated_text_may_be_out_of_order_and_of_no_fork() {
    for is_new in [false, true] {
        let mut world = World::on_devices(0);
        set_clock(&mut world, A, -4 * DAY_S);
        let [sender, reader] = [A, B].map(|who| world.backup(who));
        world.send(A, B, "read before");
        let copy = world.air[0].clone();
        world.flush();
        world.restore(B, reader, true);
        world.flush();
        for text in ["expired", "second"] {
            world.restart(A);
            world.send_as(A, B, Class::Normal, text, secs(60));
            if text == "expired" {
                world.wait(secs(120));
                world.take_air();
            }
        }
        world.flush();
        world.wait(secs(60));
        let told = world.history(B).len();
        if is_new {
            world.restore(A, sender, false);
            world.send(A, B, "read before");
            world.flush();
        } else {
            world.hand(B, &Parcel { written: world.now, ..copy });
        }
        assert_eq!(world.screen(B, A), ["second", "read before"]);
        assert!(matches!(world.history(B)[told], harbor_client::Event::Restored { .. }));
        assert_eq!(world.dividers(B), 0);
    }
}

/// The reader is restored and gets a new text. Then come copies of two that it had read, from the start before the
/// last but one. From `first_held` on, they have lain on a node that was down.
fn with_copies_of_read_texts(mut world: World, reader_s: i64, first_held: usize) -> (Vec<String>, usize) {
    let reader = world.backup(B);
    world.restart(A);
    ["one", "two"].into_iter().for_each(|text| _ = world.send(A, B, text));
    let copies = Vec::from_iter(world.air.iter().filter(|it| it.is_message()).cloned());
    world.calm(5);
    world.restart(A);
    world.send(A, B, "three");
    world.calm(5);
    world.restore(B, reader, true);
    world.flush();
    set_clock(&mut world, B, reader_s);
    world.restart(A);
    world.send(A, B, "four");
    world.calm(5);
    for (index, copy) in copies.into_iter().enumerate() {
        world.hand(B, &Parcel { written: if index < first_held { copy.written } else { world.now }, ..copy });
    }
    (world.screen(B, A), world.dividers(B))
}

#[test]
fn a_restored_reader_puts_a_held_up_copy_by_its_date_or_by_the_text_that_it_follows() {
    for (sender_s, reader_s, first_held) in [(0, 90, 0), (-4 * DAY_S, 0, 1)] {
        let mut world = World::on_devices(0);
        set_clock(&mut world, A, sender_s);
        let (screen, dividers) = with_copies_of_read_texts(world, reader_s, first_held);
        assert_eq!((screen, dividers), (["one", "two", "four"].map(String::from).into(), 0), "{sender_s}");
    }
}

/// Takes the text off the air.
fn send_and_hold(world: &mut World, text: &str) -> Parcel {
    world.send(A, B, text);
    world.take_air().into_iter().rfind(Parcel::is_message).expect("the text has left")
}

/// The texts lie on a node that is down, while a draft of the next start waits for room. It goes once they are confirmed.
fn follow_once_confirmed(world: &mut World, texts: &[Parcel], draft: &str) {
    world.restart(A);
    world.write(A, B, Class::Normal, draft.as_bytes(), Draft::DEFAULT_LIFETIME);
    let calm = std::mem::replace(&mut world.outlook, BUSY);
    let admission = world.step(A);
    world.outlook = calm;
    world.wait(secs(10));
    texts.iter().for_each(|text| _ = world.hand(B, &Parcel { written: world.now, ..text.clone() }));
    world.wait(secs(60));
    world.air.retain(|parcel| !parcel.is_message());
    world.flush();
    assert!(world.history(A).iter().any(|event| matches!(event, harbor_client::Event::Delivered { .. })));
    admission.into_iter().for_each(|answer| world.tell(A, answer));
    world.pump(A);
    world.flush();
}

fn texts_on_screen(world: &World) -> Vec<String> {
    world.screen(B, A).into_iter().filter(|line| line != "?").collect()
}

/// The phone's fifth text has a gap above it that would fit the laptop's third, whose parent is confirmed.
#[test]
fn a_text_by_radio_takes_no_place_in_another_lifes_gap_above_its_confirmed_parent() {
    for is_told in [true, false] {
        let mut world = World::on_devices(0);
        let backup = world.backup(A);
        let [first, second] = ["1", "2"].map(|text| send_and_hold(&mut world, text));
        world.restart(A);
        let [.., fifth] = ["3", "4", "5"].map(|text| send_and_hold(&mut world, text));
        world.wait(secs(10));
        world.restore(A, backup, is_told);
        let texts = ["one", "two"].map(|text| send_and_hold(&mut world, text));
        [first, second, fifth].iter().for_each(|parcel| _ = world.hand(B, parcel));
        follow_once_confirmed(&mut world, &texts, "three");
        assert_eq!(texts_on_screen(&world), ["1", "2", "5", "one", "two", "three"], "{is_told}");
    }
}

#[test]
fn a_draft_that_waited_stays_below_a_parent_that_was_held_up_after_a_restore() {
    let mut world = World::on_devices(0);
    set_clock(&mut world, A, -4 * DAY_S);
    world.restore(A, world.backup(A), true);
    let first = send_and_hold(&mut world, "first");
    follow_once_confirmed(&mut world, &[first], "second");
    assert_eq!((world.screen(B, A), world.dividers(B)), (IN_ORDER.map(String::from).into(), 0));
}

#[test]
fn a_forgotten_text_does_not_come_between_a_later_life_and_its_gap() {
    let mut world = World::on_devices(0);
    let backup = world.backup(A);
    let [first, .., fifth] = ["1", "2", "3", "4", "5"].map(|text| send_and_hold(&mut world, text));
    world.wait(secs(10));
    world.restore(A, backup, true);
    let [one, two, three] = ["one", "two", "three"].map(|text| send_and_hold(&mut world, text));
    [first, one, three, fifth, two].iter().for_each(|parcel| _ = world.hand(B, parcel));
    assert_eq!(texts_on_screen(&world), ["1", "5", "one", "two", "three"]);
}
