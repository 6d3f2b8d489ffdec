//! Alerts and plans: as a neighbour's messages, as a stick's file, as an app's, and as CAP.

#![no_main]

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::BulletinId;
use harbor_bundle::{Instant, ResidentKey};
use harbor_carrier::{ContactState, SegmentId};
use harbor_fuzz::{MAP, ME, NEIGHBOUR, pieces};
use harbor_region::OperatorKey;
use harbor_region::delta::{self, Base};
use harbor_spread::{Record, Spread, TOPIC};
use harbor_stack::{Atlas, STREAMS};
use harbor_tap::Rider;

const ROOM_BYTES: usize = 185;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let signed = Bytes::from(OperatorKey::new([1; 32]).sign(&MAP.plan));
    let keys = OperatorKey::new([1; 32]).node_keys([2; 32]);
    let (graph, mut now) = (Atlas::new(&MAP.plan).graph, Instant::ZERO);
    let ways = Vec::from_iter(graph.ports_of(ME).iter().map(|&port| graph.owner(port)));
    let mut spread = Spread::new(now, graph, ME, [1; 32], |_| ROOM_BYTES);
    spread.handle_running_plan(now, signed.clone());
    spread.handle_contact(now, (STREAMS, SegmentId(0)), ContactState::Up);
    for (&form, body) in pieces(input).filter_map(<[u8]>::split_first) {
        let (way, message) = (ways[usize::from(form >> 7) % ways.len()], [&[TOPIC], body].concat());
        // A plan's difference under its right id, which a fuzzer can't guess.
        let entry = (BulletinId::of(body), 0u32, [&[2], body].concat());
        match form % 8 {
            0..3 => _ = spread.handle_message(now, way, NEIGHBOUR, &message),
            3 => spread.handle_express(now, NEIGHBOUR, &message),
            4 => spread.handle_hearsay(now, way, NEIGHBOUR, &message),
            5 => _ = spread.import(now, &keys, &[b"HARBORN2", body].concat()),
            6 => {
                _ = spread.import(
                    now,
                    &keys,
                    &postcard::to_extend(&vec![entry], b"HARBORN1".to_vec()).expect("it fits"),
                )
            }
            _ => _ = postcard::from_bytes::<Record>(body).map(|record| spread.restore(now, [record])),
        }
        now += Duration::from_secs(1 << (form >> 3 & 7));
        spread.drive(now);
        ways.iter().for_each(|&way| _ = spread.message(now, way, ROOM_BYTES, true));
    }
    assert_eq!((spread.newest_plan(), spread.alerts(now).count()), (Some(0), 0), "nothing here was signed");

    let base = Base { serial: 0, signed: &signed };
    assert_eq!(delta::apply(base, &delta::between(Some(base), input)).as_deref(), Some(input));
    assert!(harbor_alert::Signed::open(Bytes::copy_from_slice(input), [ResidentKey([1; 32])]).is_err());
    _ = harbor_cap::Message::read(input, harbor_cap::Outlines::Needed);
});
