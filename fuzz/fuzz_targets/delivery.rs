//! What a node says to an app, envelopes and calls included, what is inside them, and contact cards.

#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use harbor_bundle::app::{Challenge, Packet, ToApp};
use harbor_bundle::{Class, Instant};
use harbor_client::{
    Body, CallDraft, CallEvent, CallState, Client, Draft, Error, Event, Identity, MemoryStorage, MessageId,
    PrintedCard, acquaint, check_parsers,
};
use harbor_fuzz::{MAP, ME, pieces};
use harbor_region::{Desk, OperatorKey, Plan};

const NOW: Instant = Instant::from_micros(1_800_000_000_000_000);

/// Both apps are dispatchers, so that every envelope about calls has a key to try.
static PLAN: LazyLock<Arc<Plan>> = LazyLock::new(|| {
    let desk =
        |who| Desk { name: format!("{who}"), key: Identity::new([who; 32], ME).card().key.0, home: ME };
    let mut plan = Plan::unkeyed(MAP.plan.region.clone());
    plan.region.desks = vec![desk(1), desk(2)];
    OperatorKey::new([3; 32]).entrust(&mut plan);
    Arc::new(plan)
});

fn open(who: u8, storage: MemoryStorage) -> Result<Client, Error> {
    let mut app = Client::open(Identity::new([who; 32], ME), storage, [who; 32], NOW)?;
    app.set_plan(NOW, PLAN.clone())?;
    Ok(app)
}

/// An app with one contact, a message to them in its outbox, and a call to make.
fn acquainted() -> Result<MemoryStorage, Error> {
    let (mut app, mut friend) = (open(1, MemoryStorage::default())?, open(2, MemoryStorage::default())?);
    acquaint(&mut app, &mut friend, NOW)?;
    let (body, lifetime) = (Body::pack(Class::Normal, b"Are you safe?"), Draft::DEFAULT_LIFETIME);
    app.send(NOW, Draft { id: MessageId(1), to: friend.card(), body, lifetime })?;
    let (id, words) = (MessageId(2), Body::pack(Class::Emergency, b"Help"));
    app.call(NOW, CallDraft { id, words, name: String::new(), position: None, follows: None })?;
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
            let is_believed = matches!(
                event,
                Event::Shown { .. }
                    | Event::Delivered { .. }
                    | Event::Call(CallEvent::Shown(_) | CallEvent::Progress { state: CallState::Shown, .. })
            );
            assert!(!is_believed, "a forgery passed");
        }
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(card) = String::from_utf8_lossy(input).parse::<PrintedCard>() {
        assert_eq!(card.to_string().parse(), Ok(card));
    }
    check_parsers(input);
    play(input).expect("no packet is the app's failure");
});
