//! `version_1.bin` has three apps' records and the envelopes that were on their way between them, as the first
//! release wrote them. It never changes.

use harbor_bundle::{Envelope, Instant};
use harbor_client::{Event, PrintedCard, RecordKey, Storage, Writes};
use harbor_region::NodeId;

use crate::world::*;

pub type Sample = (Instant, Vec<Vec<(RecordKey, Vec<u8>)>>, Vec<(Envelope, Instant)>);

fn upgraded(wrong_s: i64) -> World {
    load(World::on_devices(wrong_s), include_bytes!("version_1.bin"))
}

pub fn load(mut world: World, sample: &[u8]) -> World {
    let (now, apps, air): Sample = postcard::from_bytes(sample).expect("a sound sample");
    world.now = now;
    for (who, records) in apps.into_iter().enumerate() {
        let mut phone = Phone::default();
        let writes: Writes = records.into_iter().map(|(key, value)| (key, Some(value))).collect();
        phone.commit(writes, &[]).expect("memory doesn't fail");
        world.at[who] = None;
        world.restore(who, phone, false);
    }
    world.air = Vec::from_iter(air.into_iter().map(|(envelope, written)| Parcel {
        sender: None,
        counted_from: None,
        envelope,
        written,
        seen_at: None,
        again: false,
    }));
    world
}

fn shown(world: &World, who: usize) -> Vec<String> {
    let text = |event: &Event| match event {
        Event::Shown { body, .. } => String::from_utf8(body.unpack().ok()?).ok(),
        _ => None,
    };
    let mut texts: Vec<_> = world.history(who).iter().filter_map(text).collect();
    texts.sort();
    texts
}

#[test]
fn envelopes_in_nodes_stores_open_and_their_gaps_expire_on_time() {
    let mut world = upgraded(0);
    world.move_to(B, Some(HOME));
    let for_b: Vec<_> = world.take_air().into_iter().filter(|parcel| world.recipient(parcel) == B).collect();
    assert!(for_b.len() >= 4 && for_b.iter().all(|parcel| world.hand(B, parcel)));
    assert_eq!(shown(&world, B), ["a first contact", "and a second", "behind a gap"]);
    let is_missing =
        |world: &World| world.history(B).iter().any(|event| matches!(event, Event::Missing { .. }));
    // The latest expiry before it is that of a text with the default lifetime, sent 70 s ago.
    world.wait(secs(72 * 3600 - 71));
    assert!(!is_missing(&world));
    world.wait(secs(60));
    assert!(is_missing(&world));
}

#[test]
fn every_message_of_an_old_outbox_is_shown_once_and_settled_even_if_its_clock_was_ahead() {
    for wrong_s in [0, -5 * 86_400] {
        let mut world = upgraded(wrong_s);
        [A, B, C].into_iter().for_each(|who| world.move_to(who, Some(HOME)));
        world.calm(5);
        assert_eq!(shown(&world, B), ["a draft", "a first contact", "and a second", "behind a gap", "lost"]);
        assert_eq!(shown(&world, A), ["only in the outbox"]);
        assert!(world.kept.is_empty() && [A, B, C].iter().all(|&who| !world.was_warned(who)));
        world.restart(A);
        let id = world.send(A, B, "new");
        world.flush();
        assert!(world.is_delivered(A, id));
    }
}

#[test]
fn an_old_card_still_reads() {
    let text = "HARBOR1:WJD343HSI7JEZULTMG5EOST5ZXOU4G5EXNZCJWKSNJ7JOSBDCGIQCLDWBFRQ";
    let printed: PrintedCard = text.parse().unwrap();
    assert_eq!(
        (printed.card, printed.card.home, printed.to_string()),
        (identity(A).card(), NodeId(300), text.into())
    );
}
