//! What a node says to an app, envelopes included, and contact cards.

#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use harbor_bundle::app::{Challenge, Packet, ToApp};
use harbor_bundle::{Class, Instant};
use harbor_client::{Body, Client, Draft, Error, Event, Identity, MemoryStorage, MessageId, PrintedCard, acquaint};
use harbor_fuzz::{ME, pieces};

const NOW: Instant = Instant::from_micros(1_800_000_000_000_000);

fn open(who: u8, storage: MemoryStorage) -> Result<Client, Error> {
    Client::open(Identity::new([who; 32], ME), storage, [who; 32], NOW)
}

/// An app with one contact, and a message to them in its outbox.
fn acquainted() -> Result<MemoryStorage, Error> {
    let (mut app, mut friend) = (open(1, MemoryStorage::default())?, open(2, MemoryStorage::default())?);
    acquaint(&mut app, &mut friend, NOW)?;
    let (body, lifetime) = (Body::pack(Class::Normal, b"Are you safe?"), Draft::DEFAULT_LIFETIME);
    app.send(NOW, Draft { id: MessageId(1), to: friend.card(), body, lifetime })?;
    app.drive(NOW)?;
    Ok(app.into_parts().1)
}

fn play(input: &[u8]) -> Result<(), Error> {
    static STORAGE: LazyLock<MemoryStorage> = LazyLock::new(|| acquainted().expect("two sound apps"));
    let mut app = open(1, STORAGE.clone())?;
    app.handle_link_opened();
    let greeting = [ToApp::Challenge(Challenge { node: ME, nonce: [0; 16] }), ToApp::Attached];
    let packets = pieces(input).filter_map(|piece| Packet::decode(piece).ok()).map(|packet| packet.body);
    for (step, packet) in (0..).zip(greeting.into_iter().chain(packets)) {
        let now = NOW + Duration::from_secs(40 * step);
        app.handle_packet(now, packet)?;
        app.drive(now)?;
        while let Some(event) = app.poll_event() {
            assert!(!matches!(event, Event::Shown { .. } | Event::Delivered { .. }), "a forgery passed");
        }
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(card) = String::from_utf8_lossy(input).parse::<PrintedCard>() {
        assert_eq!(card.to_string().parse(), Ok(card));
    }
    play(input).expect("no packet is the app's failure");
});
