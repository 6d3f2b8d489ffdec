//! A bundle that a cut or a closing window interrupts goes on from where it stopped.

use harbor_bundle::{Bundle, Kind, Lifetime};
use harbor_carrier::ContactState;
use harbor_carrier::{Event, Verdict};
use harbor_physics::End;

use crate::pair::*;

const PHOTO_BYTES: usize = 100_000;

fn photo() -> Bundle {
    bundle(Kind::Bulk, PHOTO_BYTES)
}

fn written(pair: &Pair) -> usize {
    pair.writes.iter().filter(|(end, ..)| *end == End::A).map(|(.., bytes)| bytes.len()).sum()
}

fn is_handed(pair: &Pair) -> bool {
    pair.a.fates.iter().any(|fate| matches!(fate, Event::Handed(_)))
}

/// Cuts the link for a minute, and returns once it is up again.
fn interrupt(pair: &mut Pair, meanwhile: impl FnOnce(&mut Pair)) {
    pair.set_cut(true);
    pair.run(seconds(60));
    assert_eq!(pair.a.state(), ContactState::Down);
    meanwhile(pair);
    pair.set_cut(false);
    pair.run_until(seconds(20), Pair::is_up).expect("a new session");
}

fn restart(pair: &mut Pair, end: End) {
    let side = Side::new(&pair.plan, end, &pair.keys[end as usize], 1, pair.now);
    *(if end == End::A { &mut pair.a } else { &mut pair.b }) = side;
}

/// A pair that has carried about two thirds of the photo.
fn partway() -> Pair {
    let mut pair = Pair::up(SLOW);
    pair.a.offer(pair.now, photo());
    pair.run(seconds(65));
    pair
}

/// Offers the photo again, and says how many bytes it took to hand it over.
fn finish(pair: &mut Pair) -> usize {
    let before = written(pair);
    pair.a.offer(pair.now, photo());
    pair.run_until(seconds(200), is_handed).expect("a handover");
    assert_eq!(pair.b.arrived.last().expect("an arrival").1, photo());
    written(pair) - before
}

#[test]
fn a_photo_and_a_long_text_cross_in_calls_that_neither_fits() {
    for sent in [photo(), bundle(Kind::Normal, 8000)] {
        let (mut pair, mut calls) = (Pair::up(SLOW), 0);
        while !is_handed(&pair) {
            pair.a.offer(pair.now, sent.clone());
            pair.run(seconds(5));
            interrupt(&mut pair, |_| {});
            calls += 1;
            assert!(calls <= sent.envelope.sealed.len() / 2000 + 1);
        }
        assert_eq!(pair.b.arrived.last().unwrap().1, sent);
    }
}

#[test]
fn pieces_release_no_custody_and_outlast_the_senders_restart() {
    let mut pair = partway();
    interrupt(&mut pair, |pair| {
        assert!(matches!(pair.a.fates[..], [Event::Returned(_)]) && pair.b.arrived.is_empty());
        restart(pair, End::A);
    });
    assert!(finish(&mut pair) < PHOTO_BYTES / 2);
}

#[test]
fn a_receiver_that_restarts_is_sent_all_of_it_again() {
    let mut pair = partway();
    interrupt(&mut pair, |pair| restart(pair, End::B));
    assert!(finish(&mut pair) > PHOTO_BYTES);
    assert_eq!(pair.b.faults("bad_pieces"), 0);
}

#[test]
fn another_bundle_that_goes_first_neither_uses_nor_spoils_the_remnant() {
    let mut pair = partway();
    interrupt(&mut pair, |_| {});
    let mut other = photo();
    other.envelope.sealed = vec![9; PHOTO_BYTES].into();
    pair.a.offer(pair.now, other.clone());
    pair.run_until(seconds(200), is_handed).unwrap();
    assert_eq!(pair.b.arrived[0].1, other);
    pair.a.fates.clear();
    assert!(finish(&mut pair) < PHOTO_BYTES / 2);
}

#[test]
fn emergencies_and_texts_pass_a_resumed_photo() {
    let mut pair = partway();
    interrupt(&mut pair, |_| {});
    pair.a.offer(pair.now, photo());
    pair.run(seconds(3));
    pair.send(Kind::Normal, 100);
    pair.send(Kind::Emergency, 100);
    pair.run_until(seconds(3), |pair| pair.b.arrived.len() == 2).unwrap();
    assert_eq!(pair.b.arrived[0].1.envelope.kind, Kind::Emergency);
}

#[test]
fn a_lost_mark_or_a_full_store_does_not_cost_the_whole_photo_again() {
    for verdict in [|_: &Bundle| Some(Verdict::Kept), |_: &Bundle| Some(Verdict::Full)] {
        let mut pair = partway();
        pair.b.verdict = verdict;
        pair.run_until(seconds(60), |pair| !pair.b.arrived.is_empty()).unwrap();
        match verdict(&photo()) {
            Some(Verdict::Kept) => interrupt(&mut pair, |_| {}),
            _ => pair.run(seconds(3)),
        }
        assert!(matches!(
            (verdict(&photo()), &pair.a.fates[..]),
            (Some(Verdict::Kept), [Event::Returned(_)]) | (Some(Verdict::Full), [Event::Refused(_)])
        ));
        pair.b.verdict = |_| Some(Verdict::Kept);
        assert!(finish(&mut pair) < PHOTO_BYTES / 20);
        assert_eq!(pair.b.arrived.len(), 2, "only the node can say that it still has it");
    }
}

#[test]
fn nothing_is_kept_of_a_bundle_once_the_sender_has_let_go() {
    let mut pair = Pair::up(SLOW);
    finish(&mut pair);
    pair.run(seconds(2));
    interrupt(&mut pair, |pair| pair.a.fates.clear());
    assert!(finish(&mut pair) > PHOTO_BYTES);
}

#[test]
fn a_ticket_that_is_replaced_on_the_way_costs_no_second_copy() {
    let mut pair = partway();
    let new = pair.a.offer(pair.now, photo());
    pair.a.held.bundles.pop_first();
    pair.run(seconds(50));
    assert_eq!((&pair.a.fates[..], pair.b.arrived.len()), (&[Event::Handed(new)][..], 1));
}

#[test]
fn a_remnant_that_expires_after_it_was_announced_spoils_one_try() {
    let mut brief = photo();
    brief.envelope.lifetime = Lifetime::at_least(seconds(120));
    let mut pair = Pair::up(SLOW);
    pair.a.offer(pair.now, brief.clone());
    pair.run(seconds(65));
    interrupt(&mut pair, |pair| pair.a.fates.clear());
    pair.run(seconds(120));
    let tickets = [(); 2].map(|()| pair.a.offer(pair.now, brief.clone()));
    pair.run(seconds(200));
    assert_eq!(pair.a.fates, [Event::Refused(tickets[0]), Event::Handed(tickets[1])]);
    assert_eq!((pair.b.faults("bad_pieces"), pair.b.arrived.len()), (1, 1));
}

#[test]
fn a_receiver_that_restarts_goes_on_from_its_file_and_is_not_misled_by_a_damaged_one() {
    for is_damaged in [false, true] {
        let mut pair = partway();
        assert_eq!(pair.b.streams.poll_remnants(pair.now), None, "the link is still up");
        interrupt(&mut pair, |pair| {
            let mut file = pair.b.streams.poll_remnants(pair.now).unwrap();
            assert_eq!(pair.b.streams.poll_remnants(pair.now), None);
            file[1000] ^= u8::from(is_damaged);
            restart(pair, End::B);
            pair.b.streams.restore_remnants(pair.now, &file);
        });
        pair.a.offer(pair.now, photo());
        pair.run(seconds(50));
        assert_eq!(is_handed(&pair), !is_damaged);
        if is_damaged {
            pair.a.offer(pair.now, photo());
            pair.run(seconds(200));
        }
        assert_eq!(pair.b.arrived[0].1.envelope, photo().envelope);
        assert_eq!(pair.b.streams.poll_remnants(pair.now).unwrap(), b"HARBORR1\0");
    }
}

#[test]
fn a_file_of_remnants_of_version_1_is_read() {
    let mut pair = Pair::new(SLOW);
    let (link, photo) = (blake3::hash(b"a-b"), photo().envelope);
    // One remnant, with 100 s left and 2^16 bytes.
    let head = [b"HARBORR1\x01", &link.as_bytes()[..8], &photo.id().0, b"\x64\x80\x80\x04"].concat();
    pair.b.streams.restore_remnants(pair.now, &[&head, &photo.sealed[..1 << 16]].concat());
    pair.send(Kind::Bulk, PHOTO_BYTES);
    pair.run_until(seconds(200), is_handed).unwrap();
    assert!(written(&pair) < PHOTO_BYTES / 2);
}

#[test]
fn a_photo_that_is_cancelled_on_the_way_gives_up_the_link() {
    let mut pair = Pair::up(SLOW);
    let video = pair.send(Kind::Bulk, 10 * PHOTO_BYTES);
    pair.run(seconds(10));
    let (small, before) = (pair.send(Kind::Bulk, 5000), written(&pair));
    pair.a.held.bundles.remove(&video);
    pair.run(seconds(30));
    assert_eq!(pair.a.fates, [Event::Handed(small)]);
    assert!(written(&pair) - before < 10_000 && pair.b.faults("bad_pieces") == 0);
}

#[test]
fn one_links_remnants_leave_anothers_their_place_in_the_file() {
    let ((plan, keys), now) = (fork(2), harbor_bundle::Instant::ZERO);
    let mut side = Side::new(&plan, End::A, &keys[0], 0, now);
    let kept = |link: &str, id: u8, bytes| {
        let tag: [u8; 8] = blake3::hash(link.as_bytes()).as_bytes()[..8].try_into().unwrap();
        (tag, [id; 16], 1000_u32, vec![id; bytes])
    };
    let largest = Kind::Bulk.largest_sealed_bytes();
    let file =
        postcard::to_extend(&vec![kept("a-c", 1, largest), kept("a-c", 2, largest)], b"HARBORR1".to_vec());
    let mut pair = Pair::new(SLOW);
    side.streams.restore_remnants(pair.now, &file.unwrap());
    let mut slow = plan.region.clone();
    slow.links[0] = pair.plan.region.links[0].clone();
    let plan = std::sync::Arc::new(harbor_region::Plan::with_seeded_keys(slow, 1).0);
    side.streams.set_plan(pair.now, &plan, harbor_stream::Foreign::NONE);
    (pair.a, pair.b) = (side, Side::new(&plan, End::B, &keys[1], 0, pair.now));
    pair.b.offer(pair.now, photo());
    pair.run(seconds(40));
    pair.set_cut(true);
    pair.run(seconds(60));
    assert!(pair.a.streams.poll_remnants(pair.now).unwrap().len() > 2 * largest + 10_000);
}
