//! Notices: a neighbour's messages about them, and whatever an alerter's key may sign.

#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use ed25519_dalek::{Signer, SigningKey};
use harbor_bundle::{Instant, ResidentKey};
use harbor_carrier::{ContactState, SegmentId};
use harbor_fuzz::{MAP, ME, NEIGHBOUR, pieces};
use harbor_notices::Notices;
use harbor_region::{Alerter, Plan};
use harbor_stack::{Atlas, STREAMS};
use harbor_tap::Rider;

const ROOM_BYTES: usize = 185;

static KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_bytes(&[1; 32]));
static PLAN: LazyLock<Arc<Plan>> = LazyLock::new(|| {
    let mut region = MAP.plan.region.clone();
    region.alerters.push(Alerter { name: "Maria".into(), key: ResidentKey::of(&KEY).0 });
    Plan::with_seeded_keys(region, 1).0.into()
});

fn signed(notice: &[u8]) -> Vec<u8> {
    let body = [&[1], &ResidentKey::of(&KEY).0[..2], notice].concat();
    [&body[..], &KEY.sign(&[b"harbor notice", &body[..]].concat()).to_bytes()].concat()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (graph, mut now) = (Atlas::new(&PLAN).graph, Instant::ZERO);
    let ways = Vec::from_iter(graph.ports_of(ME).iter().map(|&port| graph.owner(port)));
    let mut notices = Notices::new(now, (graph, ME), [1; 32], |_| ROOM_BYTES, Vec::new());
    notices.handle_contact(now, (STREAMS, SegmentId(0)), ContactState::Up);
    for piece in pieces(input) {
        let [form, way, body @ ..] = piece else { continue };
        let (way, topic) = (ways[usize::from(*way) % ways.len()], notices.topic());
        let [first, second] = notices.board().signers().digest();
        match form % 4 {
            0 => _ = notices.post(now, &ResidentKey::of(&KEY), signed(body).into()),
            1 => _ = notices.handle_message(now, way, NEIGHBOUR, &[&[topic], body].concat()),
            // A branch or a leaf, from a node that believes the same signers.
            form => {
                let message = [&[topic, form - 2, first, second], body].concat();
                notices.handle_message(now, way, NEIGHBOUR, &message);
            }
        }
        now += Duration::from_secs(1 << (form >> 4));
        notices.drive(now);
        for &way in &ways {
            assert!(notices.message(now, way, ROOM_BYTES, true).is_none_or(|it| it.len() <= ROOM_BYTES));
        }
    }
    notices.board().entries(&PLAN.region, ME, 0);
});
