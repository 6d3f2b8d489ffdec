//! A neighbouring county that lies, or a thief with all its keys. Each forgery is also tried from inside the county,
//! where it works, so it is the border that stops it.

mod net;

use std::time::Duration;

use bytes::Bytes;
use harbor_alert::{Alert, Area, Signed, Warning, Wording};
use harbor_bundle::app::{Bulletin, ToApp};
use harbor_bundle::{Bundle, Envelope, Instant, Kind, Lifetime, Mailbox, ResidentKey, Route, Standing};
use harbor_carrier::{Contact, ContactState, Event, SegmentId};
use harbor_region::NodeId;
use harbor_routing::{CarrierId, Hop, Router};
use harbor_spread::Spread;
use harbor_tap::Rider;
use net::{ANN, BOB, LIAR, Net, app_key};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SEEDS: std::ops::Range<u64> = 0..6;
const RADIO: CarrierId = CarrierId(1);
const HOUR_S: u64 = 3600;

fn bobs() -> Mailbox {
    ResidentKey::of(&app_key(BOB)).mailbox(NodeId::at(BOB))
}

fn envelope(rng: &mut ChaCha8Rng, to: Mailbox, kind: Kind) -> Envelope {
    let sealed = [0].into_iter().chain(rng.random_iter().take(100)).collect();
    Envelope { to, kind, lifetime: Lifetime::DEFAULT, sealed }
}

fn note(home: usize, sealed: Bytes) -> Bundle {
    let to = Mailbox { home: NodeId::at(home), hint: 0 };
    let envelope = Envelope { to, kind: Kind::Note, lifetime: Lifetime::DEFAULT, sealed };
    Bundle { envelope, route: Route::to(to.home), age: Duration::ZERO }
}

/// When Bob's app was handed it.
fn delivery(net: &Net, envelope: &Envelope) -> Option<Instant> {
    let is_it = |told: &ToApp| matches!(told, ToApp::Deliver(delivery) if delivery.envelope == *envelope);
    net.told[BOB].iter().find(|(_, told)| is_it(told)).map(|&(at, _)| at)
}

/// In the name of the gateway between Ann and Bob: its modem is dead.
fn false_fact(net: &Net) -> Option<Bytes> {
    let (graph, between) = (&net.atlas.graph, NodeId(1));
    let port = graph.hop(between, RADIO, Contact { segment: SegmentId(0), peer: NodeId::at(ANN) })?.from;
    let mut router = Router::new(net.now, graph.clone(), between, [0; 32]);
    for state in [ContactState::Up, ContactState::Down].repeat(100) {
        router.handle_contact(net.now, Hop { from: port, to: port }, state);
    }
    router.drive(net.now, |_| 0.0);
    router.news(net.now + Duration::from_secs(600), port, 150)
}

/// The frames of an alert that has our own alerter's signature, which is more than a neighbour could get.
fn replayed_alert(net: &Net) -> Vec<Bytes> {
    let wordings = vec![Wording { language: "en".into(), text: "Leave now".into() }];
    let warning = Some(Warning {
        lifetime_s: 21_600,
        is_test: false,
        area: Area::default(),
        wordings,
        details: Default::default(),
    });
    let alert = Alert { issued_s: 1000, kept_s: 21_600, warning, ..Alert::default() };
    let signed = Signed::new(&app_key(BOB), alert).expect("a sound alert");
    let mut spread = Spread::new(net.now, net.atlas.graph.clone(), NodeId(1), [0; 32], |_| 150);
    let issued =
        spread.issue(net.now, &ResidentKey::of(&app_key(BOB)), signed.bytes().clone(), Duration::ZERO, true);
    assert!(matches!(issued, Ok(None)));
    let frame = |second| {
        let now = net.now + Duration::from_secs(second);
        spread.drive(now);
        spread.message(now, (RADIO, SegmentId(0)), 150, true)
    };
    (0..30).filter_map(frame).collect()
}

/// A node's word that Bob has moved to the gateway next to his.
fn false_move() -> Bundle {
    let id: [u8; 8] = std::array::from_fn(|place| ResidentKey::of(&app_key(BOB)).0[place]);
    note(BOB, postcard::to_allocvec(&(2_u8, NodeId(1), vec![(id, 1_u64 << 60)])).expect("it encodes").into())
}

/// Whether an emergency from Ann, sent now, reaches Bob at once.
fn reaches_bob(net: &mut Net, rng: &mut ChaCha8Rng) -> bool {
    let sent = envelope(rng, bobs(), Kind::Emergency);
    net.submit(ANN, sent.clone());
    net.run(3);
    delivery(net, &sent).is_some()
}

/// Plays each seed with the liar abroad and at home, by link for the even ones and by radio for the odd.
fn works_only_from_inside(lie: impl Fn(&mut Net, usize, &mut ChaCha8Rng) -> bool) {
    for (seed, is_abroad) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut net, mut rng) = (Net::new(seed, is_abroad), ChaCha8Rng::seed_from_u64(seed));
        net.run(rng.random_range(0..600));
        assert_eq!(
            lie(&mut net, seed as usize % 2, &mut rng),
            !is_abroad,
            "seed {seed}, abroad: {is_abroad}"
        );
    }
}

#[test]
fn a_neighbour_cannot_forge_our_routes() {
    works_only_from_inside(|net, carrier, rng| {
        let fact = false_fact(net).expect("a router tells of its dead modem");
        net.mouths[carrier].say(fact);
        net.run(1);
        reaches_bob(net, rng);
        net.nodes[ANN].status(net.now).node.counts.contains_key("sent_to_heir")
    });
}

#[test]
fn a_neighbour_cannot_say_where_our_residents_are() {
    works_only_from_inside(|net, carrier, rng| {
        net.mouths[carrier].send(false_move());
        net.run(120);
        !reaches_bob(net, rng)
    });
}

#[test]
fn only_a_residents_own_signature_sends_her_mail_to_a_neighbour() {
    for (seed, signer, signs_counties) in [(0, BOB, true), (1, LIAR, true), (2, BOB, false)] {
        let (mut net, mut rng) = (Net::new(seed, true), ChaCha8Rng::seed_from_u64(seed));
        let [home, shelter] =
            [(1, BOB), (0, LIAR)].map(|(part, node)| net.division.seen_from(part, NodeId::at(node)));
        let signed =
            [home, shelter].map(|node| if signs_counties { node } else { NodeId::numbered(node.number()) });
        let (key, stamp_ms) = (ResidentKey::of(&app_key(BOB)), 1_u64 << 60);
        let signature =
            harbor_bundle::Whereabouts::sign(&app_key(signer), signed[0], signed[1], stamp_ms).signature;
        let proof = postcard::to_allocvec(&(32_u8, shelter, vec![(key, stamp_ms, signature)]));
        let roll = postcard::to_allocvec(&(
            34_u8,
            shelter,
            vec![(key.0.first_chunk::<8>().expect("a key"), stamp_ms)],
            vec![Some(
                harbor_bundle::Pass::issue(
                    net.division.keys[LIAR].gossip(),
                    std::array::from_fn(|at| key.0[at]),
                    home,
                )
                .tag(shelter, stamp_ms),
            )],
        ));
        for sealed in [roll, proof] {
            net.mouths[0].send(note(BOB, sealed.expect("it encodes").into()));
        }
        net.run(120);
        assert_eq!(reaches_bob(&mut net, &mut rng), signer != BOB || !signs_counties, "seed {seed}");
    }
}

#[test]
fn no_alert_crosses_a_border_as_news_or_as_a_note() {
    for is_note in [false, true] {
        works_only_from_inside(|net, carrier, _| {
            for frame in replayed_alert(net) {
                if is_note {
                    net.mouths[carrier].send(note(ANN, frame))
                } else {
                    net.mouths[carrier].say(frame)
                }
            }
            net.run(120);
            net.told[ANN].iter().any(|(_, told)| matches!(told, ToApp::Bulletin(Bulletin::Alert { .. })))
        });
    }
}

#[test]
fn a_neighbours_operator_cannot_sign_our_plan_or_open_our_calls() {
    let mut net = Net::new(0, true);
    let [ours, theirs] = [0, 1].map(|part| &net.division.parts[part]);
    let mut forged = (*ours.plan).clone();
    (forged.serial, forged.region.desks) = (forged.serial + 1, theirs.plan.region.desks.clone());
    let secrets = Vec::from_iter(ours.plan.call_secrets(&app_key(BOB)));
    theirs.operator.entrust(&mut forged);
    let stolen =
        [&*ours.plan, &theirs.plan, &forged].map(|it| Vec::from_iter(it.call_secrets(&app_key(LIAR))));
    assert!(!secrets.is_empty() && stolen.concat().iter().all(|secret| !secrets.contains(secret)));

    // No border would pass it, so it is handed to the node itself. The net panics if any node takes it up.
    net.nodes[ANN].handle(net.now, harbor_stack::Input::OfferedPlan(theirs.operator.sign(&forged).into()));
    net.run(HOUR_S);
    assert_eq!(net.nodes[ANN].status(net.now).bulletins.forged, 1);
}

#[test]
fn a_neighbour_hears_none_of_our_news_and_draws_none_of_our_mail_whatever_it_says() {
    for seed in SEEDS {
        let (mut net, mut rng) = (Net::new(seed, true), ChaCha8Rng::seed_from_u64(seed));
        let mut lies =
            [replayed_alert(&net), Vec::from_iter(false_fact(&net)), vec![false_move().envelope.sealed]]
                .concat();
        lies.extend(
            (0..=u8::MAX).map(|topic| [topic].into_iter().chain((&mut rng).random_iter().take(20)).collect()),
        );
        lies.shuffle(&mut rng);
        for lies in lies.chunks(32) {
            for lie in lies {
                net.mouths[rng.random_range(0..2)].say(lie.clone());
                net.mouths[rng.random_range(0..2)].send(note(rng.random_range(0..=LIAR), lie.clone()));
            }
            net.run(600);
            assert!(reaches_bob(&mut net, &mut rng), "seed {seed}");
        }
        let is_ours = |event: &&Event| {
            matches!(event, Event::Arrived { .. } | Event::News { .. } | Event::Hearsay { .. })
        };
        assert_eq!(net.overheard.iter().find(is_ours), None, "seed {seed}");
    }
}

#[test]
fn a_neighbours_flood_leaves_our_own_mail_its_share_of_the_air_and_the_stores() {
    // These may want more duty than the flood leaves, and go first when that comes back.
    write_through_a_flood(5, HOUR_S);
}

#[test]
fn a_neighbours_flood_holds_up_no_text_of_ours_for_half_an_hour() {
    write_through_a_flood(2, HOUR_S / 2);
}

/// Every two minutes Ann sends an emergency and so many texts.
fn write_through_a_flood(texts: usize, text_limit_s: u64) {
    for seed in SEEDS {
        let (mut net, mut rng) = (Net::new(seed, true), ChaCha8Rng::seed_from_u64(seed));
        let kinds = [&[Kind::Emergency][..], &[Kind::Normal], &Kind::ALL[..5]][seed as usize % 3];
        let (mut own, mut flood) = (Vec::new(), 0);
        // Several times what the channel carries, for nobody, and each claiming to be a day older than any of ours.
        for _ in 0..2 * HOUR_S / 120 {
            for _ in 0..200 {
                let (to, kind) =
                    (Mailbox { hint: rng.random(), ..bobs() }, *kinds.choose(&mut rng).expect("a kind"));
                let standing =
                    *[Standing::Fresh, Standing::Fresh, Standing::Repair].choose(&mut rng).expect("one");
                let target = NodeId::at(rng.random_range(0..=LIAR));
                let route = Route {
                    redirects: rng.random_range(0..4),
                    standing,
                    overland: true,
                    ..Route::to(target)
                };
                let age = Duration::from_secs(24 * HOUR_S);
                net.mouths[0].send(Bundle { envelope: envelope(&mut rng, to, kind), route, age });
                flood += 1;
            }
            net.run(120);
            for kind in [Kind::Emergency].into_iter().chain(vec![Kind::Normal; texts]) {
                let sent = envelope(&mut rng, bobs(), kind);
                net.submit(ANN, sent.clone());
                own.push((net.now, sent));
            }
            for store in net.nodes.iter().map(|node| node.status(net.now).node.store) {
                assert!(
                    store.live_bytes < store.quota_bytes * 6 / 10 && !store.refuses_texts,
                    "seed {seed}: {store:?}"
                );
            }
        }
        net.run(HOUR_S);
        let taken = net.overheard.iter().filter(|event| matches!(event, Event::Handed(_))).count();
        assert!((flood / 4..flood).contains(&taken), "seed {seed}: {taken}");
        for (sent_at, sent) in own {
            let limit = Duration::from_secs(if sent.kind == Kind::Emergency { 30 } else { text_limit_s });
            let wait = delivery(&net, &sent).map(|at| at - sent_at);
            assert!(
                wait.is_some_and(|wait| wait < limit),
                "seed {seed}: {:?} of {sent_at:?} took {wait:?}",
                sent.kind
            );
        }
    }
}
