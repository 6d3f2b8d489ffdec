//! What release 0.6.0 sealed still opens, although a stamp now chooses another key.

use harbor_bundle::Envelope;
use harbor_client::Storage;

use crate::world::*;

/// B's records as a friend of A's. The envelopes are A's: a first text, and from another life three texts and their train.
pub fn sample(world: &World) -> (Phone, [Parcel; 5]) {
    type Sample = (Vec<(u64, Option<Vec<u8>>)>, [Envelope; 5]);
    let (records, envelopes): Sample = postcard::from_bytes(include_bytes!("version_5.bin")).unwrap();
    let mut phone = Phone::default();
    phone.commit(records.into_iter().collect(), &[]).unwrap();
    let parcel = |envelope| Parcel {
        envelope,
        written: world.now,
        seen_at: None,
        again: false,
        sender: None,
        counted_from: None,
    };
    (phone, envelopes.map(parcel))
}

#[test]
fn its_texts_and_their_train_are_shown_once_in_any_order() {
    for order in [&[4, 1, 2, 3][..], &[1, 4, 2, 3], &[3, 2, 1, 4]] {
        let mut world = World::friends();
        let (phone, parcels) = sample(&world);
        world.restore(B, phone, false);
        for &place in order {
            world.hand(B, &parcels[place]);
            world.restart(B);
        }
        assert_eq!(world.screen(B, A), ["We are at the school", "Bring water", ""]);
    }
}
