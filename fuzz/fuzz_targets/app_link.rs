//! The link between an app and its node: records as they are, and chunks under the right key.

#![no_main]

use std::time::Duration;

use harbor_applink::{AppEnd, Doorstep, Gateway, Link, NodeEnd, Speech, VERSION};
use harbor_bundle::Instant;
use harbor_bundle::app::{GatewayClock, Packet, ToApp};
use harbor_fuzz::{ME, pieces};
use harbor_region::{Plan, Region};

const REGION: &str = "name = 'fuzz'
node = [
    { name = 'a', kind = 'gateway', x_km = 0, y_km = 0, storage_mib = 64 },
    { name = 'b', kind = 'gateway', x_km = 0, y_km = 0, storage_mib = 64 },
]";

/// Returns how many events came of the records.
fn feed<T: Speech>(mut end: Link<T>, records: impl Iterator<Item = Vec<u8>>) -> usize {
    let mut events = 0;
    for (step, record) in (0..).zip(records) {
        let now = Instant::ZERO + Duration::from_secs(step);
        if end.handle_message(now, &record).and_then(|()| end.handle_timeout(now)).is_err() {
            break;
        }
        end.grant_turn();
        while end.poll_message(now).is_some() {}
        events += std::iter::from_fn(|| end.poll_event()).count();
    }
    events
}

fn play(input: &[u8]) -> Result<(), Box<dyn std::error::Error>> {
    let (plan, keys) = Plan::with_seeded_keys(Region::parse(REGION)?, 1);
    let clock = GatewayClock { unix: Instant::ZERO, run: 0, uptime: Instant::ZERO };
    let node = || {
        NodeEnd::answer(
            Instant::ZERO,
            [1; 32],
            &keys[ME.index()],
            Gateway { node: ME, plan_serial: 0, clock },
        )
    };
    let raw = || pieces(input).map(<[u8]>::to_vec);
    assert_eq!(feed(AppEnd::dial(Instant::ZERO, [2; 32], plan.into()), raw()), 0, "a forgery passed");
    feed(node(), raw());
    let (own, mut records) = (&keys[ME.index()], raw());
    if let Some(mut doorstep) =
        records.next().and_then(|first| Doorstep::new([3; 32], ME, &own.public(), &first))
    {
        records.for_each(|knock| _ = doorstep.hear(own, &knock));
    }

    // Anyone can complete a handshake with a node.
    let builder = snow::Builder::new("Noise_NX_25519_ChaChaPoly_BLAKE2s".parse()?);
    let mut handshake = builder.prologue(b"harbor app link 2")?.build_initiator()?;
    let (mut node, mut buffer) = (node(), vec![0; 1 << 16]);
    let length = handshake.write_message(&[], &mut buffer)?;
    node.handle_message(Instant::ZERO, &[&[VERSION], &buffer[..length]].concat())?;
    handshake.read_message(&node.poll_message(Instant::ZERO).ok_or("no answer")?[1..], &mut buffer)?;
    let mut keys = handshake.into_transport_mode()?;
    node.send(&Packet { slot: 0, body: ToApp::Attached });
    let seal = |plain| keys.write_message(plain, &mut buffer).ok().map(|length| buffer[..length].to_vec());
    feed(node, pieces(input).filter_map(seal));
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| play(input).expect("a sound handshake succeeds"));
