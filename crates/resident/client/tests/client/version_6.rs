//! `version_6.bin` has three apps' records and envelopes on their way to B, as release 0.7.0 wrote them. They are
//! a first text from C, and three texts from A and their train. It never changes.

use harbor_client::Storage;

use crate::version_1::{Sample, load};
use crate::world::*;

const FIRST: &str = "It is your neighbour";
const TEXTS: [&str; 3] = ["We are at the school", "Bring water", ""];

#[test]
fn its_envelopes_open_alone_or_as_a_train_and_are_shown_once() {
    for order in [&[0, 1, 2, 3][..], &[4, 0], &[3, 4, 2, 1, 0, 0]] {
        let mut world = load(World::friends(), include_bytes!("version_6.bin"));
        let parcels = world.take_air();
        world.move_to(B, Some(HOME));
        for &place in order {
            world.hand(B, &parcels[place]);
        }
        assert_eq!(world.screen(B, C), [FIRST]);
        assert_eq!(world.screen(B, A), TEXTS);
    }
}

#[test]
#[ignore = "writes the sample; a released version's sample must never change"]
fn write_sample() {
    let mut world = World::friends();
    world.send(C, B, FIRST);
    world.outlook = BUSY;
    TEXTS.iter().for_each(|text| _ = world.send(A, B, text));
    let parcels = world.take_air().into_iter().chain(world.trains.pop());
    let air = Vec::from_iter(parcels.map(|it| (it.envelope, it.written)));
    assert_eq!(air.len(), 5);
    let records = |phone: Phone| {
        Vec::from_iter(phone.keys().unwrap().into_iter().map(|key| (key, phone.get(key).unwrap().unwrap())))
    };
    let sample: Sample = (world.now, [A, B, C].map(|who| records(world.backup(who))).into(), air);
    std::fs::write("tests/client/version_6.bin", postcard::to_allocvec(&sample).unwrap()).unwrap();
}
