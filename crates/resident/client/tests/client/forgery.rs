//! Altered, truncated, replayed and invented envelopes change nothing, and the true ones still arrive.

use harbor_bundle::{Class, Kind, Lifetime};
use harbor_client::{Draft, Storage};
use harbor_region::NodeId;
use rand::{RngExt, SeedableRng};

use crate::world::*;

fn alterations(parcel: &Parcel) -> Vec<Parcel> {
    let sealed = &parcel.envelope.sealed;
    let mut all = Vec::new();
    let mut alter = |change: &dyn Fn(&mut harbor_bundle::Envelope)| {
        let mut copy = parcel.clone();
        change(&mut copy.envelope);
        all.extend((copy.envelope != parcel.envelope).then_some(copy));
    };
    for bit in 0..sealed.len() * 8 {
        alter(&|envelope| {
            let mut bytes = sealed.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            envelope.sealed = bytes.into();
        });
    }
    (0..sealed.len()).for_each(|length| alter(&|envelope| envelope.sealed.truncate(length)));
    Kind::ALL.into_iter().for_each(|kind| alter(&|envelope| envelope.kind = kind));
    alter(&|envelope| envelope.sealed = [&sealed[..], &[0]].concat().into());
    alter(&|envelope| envelope.lifetime = Lifetime(3));
    alter(&|envelope| envelope.to.home = NodeId(1));
    all
}

fn records(world: &World, who: usize) -> Vec<Option<Vec<u8>>> {
    let phone = world.apps[who].storage();
    phone.keys().unwrap().into_iter().map(|key| phone.get(key).unwrap()).collect()
}

#[test]
fn no_alteration_of_a_message_a_receipt_or_a_handshake_has_any_effect() {
    let mut world = World::strangers(2);
    let mut kinds = 0;
    for (from, to) in [(A, B), (B, A), (A, B), (B, A)] {
        let id = world.send(from, to, "hello");
        while let Some(parcel) = world.air.pop() {
            let who = world.recipient(&parcel);
            let before = (records(&world, who), world.history(who).len(), world.air.len());
            for forged in alterations(&parcel) {
                world.hand(who, &forged);
            }
            assert_eq!((records(&world, who), world.history(who).len(), world.air.len()), before);
            assert!(world.hand(who, &parcel));
            kinds += 1;
        }
        assert!(world.is_delivered(from, id));
    }
    assert_eq!(kinds, 4 + 4 + 4, "messages, receipts, and a handshake each way");
    assert_eq!(world.screen(B, A), ["hello", "hello"]);
}

#[test]
fn replaying_everything_to_everyone_shows_and_settles_nothing() {
    let mut world = World::strangers(3);
    let mut heard = Vec::new();
    for (from, to) in [(A, B), (B, A), (A, C), (A, B), (C, B), (B, A)] {
        world.send(from, to, "hello");
        while let Some(parcel) = world.air.pop() {
            world.hand(world.recipient(&parcel), &parcel);
            heard.push(parcel);
        }
    }
    let id = world.send(A, B, "held back");
    let held = world.take_one();
    let lengths = |world: &World| [A, B, C].map(|who| world.history(who).len());
    let before = lengths(&world);
    for parcel in &heard {
        for who in [A, B, C] {
            world.hand(who, parcel);
        }
    }
    world.flush();
    assert_eq!(lengths(&world), before);
    world.air.push(held);
    world.flush();
    assert!(world.is_delivered(A, id));
}

#[test]
fn an_invented_envelope_costs_two_decryptions_or_four_as_an_alias_and_leaves_nothing() {
    let mut world = World::friends();
    let id = world.send(A, B, "true");
    let mut parcel = world.take_one();
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let before = [A, B].map(|who| records(&world, who));
    for round in 0..20_000 {
        let (who, length) = (round % 2, rng.random_range(0..120));
        let mut bytes: Vec<u8> = (0..length).map(|_| rng.random()).collect();
        // The furthest number of a real conversation, or a real sender's key.
        let start = match round % 7 {
            0 => vec![0xF0, 0, 0xFE, 0xFF, 0xFF, 0xFF, 0x0F],
            1 => [&[rng.random_range(0xF2..=0xF5)], &world.card(1 - who).key.0[..]].concat(),
            2 => vec![0xE0, rng.random_range(0xF0..=0xF5)],
            _ => Vec::new(),
        };
        bytes.splice(..0, start);
        (parcel.envelope.sealed, parcel.envelope.kind) = (bytes.into(), Kind::ALL[rng.random_range(0..6)]);
        let decryptions = world.apps[who].stats().decryptions;
        assert!(!world.hand(who, &parcel));
        // An alias has no header, so a long emergency that begins as one might is tried as one too, of either version.
        let sealed = &parcel.envelope.sealed;
        let may_be_aliased =
            parcel.envelope.kind == Kind::Emergency && sealed.len() >= 53 && sealed[0] < 0xE0;
        assert!(world.apps[who].stats().decryptions - decryptions <= 2 + 2 * u64::from(may_be_aliased));
    }
    assert!(world.air.is_empty() && !world.is_delivered(A, id));
    assert_eq!([A, B].map(|who| records(&world, who)), before);
}

#[test]
fn a_receipt_for_other_bytes_at_the_same_position_is_not_believed() {
    let mut world = World::friends();
    let backup = world.backup(A);
    world.send(A, B, "first life");
    let parcel = world.take_one();
    world.hand(B, &parcel);
    let receipt = world.take_one();
    world.restore(A, backup, false);
    let id = world.send(A, B, "second life");
    assert!(!world.hand(A, &receipt) && !world.is_delivered(A, id));
}

#[test]
fn after_a_handshake_the_identity_alone_opens_nothing() {
    let mut world = World::strangers(2);
    world.send(A, B, "hello");
    world.flush();
    world.send(A, B, "unread");
    let unread = world.take_one();
    world.send(A, B, "read");
    let read = world.take_one();
    // The thief holds the identity, and an app from before the handshake.
    let mut thief = World::strangers(2);
    thief.send(A, B, "hello");
    let hello = thief.take_one();
    thief.hand(B, &hello);
    assert!(!thief.hand(B, &read) && world.hand(B, &read) && world.hand(B, &unread));
}

#[test]
fn no_envelope_holds_its_plaintext() {
    let mut world = World::friends();
    let mut plain = [0; 64];
    blake3::Hasher::new().finalize_xof().fill(&mut plain);
    for to in [B, C] {
        world.write(A, to, Class::Normal, &plain, Draft::DEFAULT_LIFETIME);
        world.pump(A);
        let sealed = world.take_one().envelope.sealed;
        assert!(!sealed.windows(4).any(|window| plain.windows(4).any(|part| part == window)));
    }
}

#[test]
fn no_alteration_of_an_old_message_earns_a_receipt_or_is_claimed() {
    for later in [0, 1100] {
        let mut world = World::friends();
        world.send(A, B, "old");
        let old = world.take_one();
        world.air.push(old.clone());
        for _ in 0..later {
            world.send(A, B, "later");
            world.flush();
        }
        world.flush();
        assert!(alterations(&old).iter().all(|forged| !world.hand(B, forged)) && world.air.is_empty());
    }
}

#[test]
fn a_receipt_for_someone_with_the_same_hint_is_never_claimed() {
    let (mut ours, mut theirs) = (World::friends(), World::strangers(2));
    for _ in 0..3 {
        ours.send(A, B, "ours");
        ours.flush();
    }
    for _ in 0..5 {
        theirs.send(A, B, "theirs");
        let text = theirs.air.pop().unwrap();
        theirs.hand(B, &text);
        assert!(!ours.hand(A, theirs.air.last().unwrap()));
        theirs.flush();
    }
}

#[test]
fn no_envelope_names_its_sender() {
    let mut world = World::strangers(2);
    let keys = [A, B].map(|who| world.card(who).key.0);
    let mut count = 0;
    for round in 0..3 {
        world.send(A, B, "hello");
        if round == 1 {
            world.restore(B, world.backup(B), true);
        }
        while let Some(parcel) = world.air.pop() {
            let is_of_a_key = |bytes: &[u8]| keys.iter().any(|key| key.windows(4).any(|part| part == bytes));
            assert!(!parcel.envelope.sealed.windows(4).any(is_of_a_key));
            world.hand(world.recipient(&parcel), &parcel);
            count += 1;
        }
    }
    assert!(count >= 10, "introductions, a second envelope, handshakes and receipts");
}
