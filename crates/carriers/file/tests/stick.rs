//! One carrier writes files, and another reads them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Bundle, Envelope, Instant, Kind, Lane, Lifetime, Mailbox, Route};
use harbor_carrier::{Carrier, Contact, Event, Ticket, Verdict};
use harbor_file::{Files, Input, LARGEST_FILE_BYTES, Output, Refusal};
use harbor_region::{NodeId, NodeKeys, Plan, Region};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const NOW: Instant = Instant::ZERO;
/// From west to east. The stick goes from the second to the third.
const NAMES: [&str; 4] = ["west", "here", "there", "east"];
const HERE: NodeId = NodeId(1);
const THERE: NodeId = NodeId(2);
const SAMPLES: [&[u8]; 2] = [include_bytes!("stick-2.bundles"), include_bytes!("stick-3.bundles")];

fn plan() -> (Plan, Vec<NodeKeys>) {
    let node = |(x_km, name)| {
        format!("[[node]]\nname = '{name}'\nkind = 'gateway'\nx_km = {x_km}\ny_km = 0\nstorage_mib = 64\n")
    };
    let nodes: String = NAMES.into_iter().enumerate().map(node).collect();
    Plan::with_seeded_keys(Region::parse(&format!("name = 'row'\n{nodes}")).expect("the region is valid"), 1)
}

fn carrier(id: NodeId) -> Files {
    let (plan, keys) = plan();
    Files::new(Arc::new(plan), id, keys[id.index()].clone())
}

fn bundle(target: u16, kind: Kind, sealed_bytes: usize) -> Bundle {
    let (to, sealed) = (Mailbox { home: NodeId::numbered(target), hint: 1 }, vec![7; sealed_bytes].into());
    let envelope = Envelope { to, kind, lifetime: Lifetime::DEFAULT, sealed };
    Bundle { envelope, route: Route::to(to.home), age: Duration::from_secs(5) }
}

fn answer(files: &mut Files, bundles: &[Bundle]) -> Option<Output> {
    files.answer(|ticket| Ok(bundles.get(ticket.0 as usize).cloned()));
    files.poll_output()
}

/// The first answer, the files, and any word of custody.
fn export(bundles: &[Bundle], all: bool) -> (Option<Output>, Vec<Bytes>, Vec<Event>) {
    let mut files = carrier(HERE);
    files.handle(Input::Export { to: "there".into(), all });
    assert!(files.wants_offers());
    for (ticket, bundle) in (0..).map(Ticket).zip(bundles) {
        files.offer(bundle.lane(), files.suits(bundle.route.target).then_some(ticket).as_slice());
    }
    let started = answer(&mut files, bundles);
    let next = || {
        files.handle(Input::Next(Lane::Bulk));
        let Some(Output::File { contents, .. }) = answer(&mut files, bundles) else { return None };
        Some(contents)
    };
    let stick = std::iter::from_fn(next).collect();
    (started, stick, std::iter::from_fn(|| files.poll_event()).collect())
}

fn refusal(files: &mut Files, input: Input) -> Option<Refusal> {
    files.handle(input);
    let Some(Output::Refused(refusal)) = answer(files, &[]) else { return None };
    files.poll_event().is_none().then_some(refusal)
}

#[test]
fn bundles_cross_most_urgent_first_and_custody_stays() {
    let mut sent = vec![bundle(2, Kind::Bulk, Kind::Bulk.largest_sealed_bytes())];
    sent.extend((0..600).map(|size| bundle(3, Kind::Normal, 500 + size)));
    sent.push(bundle(2, Kind::Emergency, 90));
    let (_, stick, fates) = export(&sent, false);
    assert!(stick.len() > 1 && stick.iter().all(|file| file.len() <= LARGEST_FILE_BYTES));
    assert!(fates.is_empty());

    let (mut files, mut arrived) = (carrier(THERE), Vec::new());
    for contents in stick {
        files.handle(Input::Import(contents));
        while let Some(Event::Arrived { from: Contact { peer: HERE, .. }, bundle, .. }) = files.poll_event() {
            arrived.push(bundle);
        }
    }
    sent.sort_by_key(Bundle::lane);
    assert!(arrived == sent);
}

#[test]
fn an_import_is_answered_only_once_every_bundle_is_settled() {
    let (_, stick, _) = export(&[bundle(2, Kind::Normal, 1), bundle(2, Kind::Normal, 2)], false);
    let mut files = carrier(THERE);
    files.handle(Input::Import(stick[0].clone()));
    for verdict in [Verdict::Kept, Verdict::Full] {
        assert_eq!((answer(&mut files, &[]), files.deadline()), (None, None));
        let Some(Event::Arrived { arrival, .. }) = files.poll_event() else { panic!("no arrival") };
        files.settle(NOW, arrival, verdict);
    }
    assert_eq!(answer(&mut files, &[]), Some(Output::Imported { kept: 1, left: vec![1], is_failing: false }));
}

#[test]
fn bundles_for_the_other_way_stay_unless_all_are_asked_for() {
    let waiting = [bundle(0, Kind::Normal, 1), bundle(3, Kind::Normal, 1)];
    let (started, ..) = export(&waiting, false);
    assert_eq!(started, Some(Output::Started { bundles: 1, passed_over: 1 }));
    assert_eq!(export(&waiting, true).0, Some(Output::Started { bundles: 2, passed_over: 0 }));
}

#[test]
fn the_wrong_node_is_named_and_a_revoked_one_is_refused() {
    let import = Input::Import(export(&[bundle(2, Kind::Normal, 1)], false).1.remove(0));
    assert_eq!(refusal(&mut carrier(HERE), import.clone()), Some(Refusal::ForAnother("there".into())));

    let (plan, keys) = plan();
    let publics = plan.region.node_ids().map(|id| (id != HERE).then(|| keys[id.index()].public())).collect();
    let mut files = carrier(THERE);
    files.set_plan(Arc::new(Plan::new(plan.region, publics)));
    assert_eq!(refusal(&mut files, import), Some(Refusal::Stranger(HERE)));
    for to in ["here", "there", "nowhere"] {
        let export = Input::Export { to: to.into(), all: false };
        assert_eq!(refusal(&mut files, export), Some(Refusal::NoSuchNode(to.into())));
    }
}

#[test]
fn altered_cut_and_arbitrary_files_are_refused() {
    let file = export(&[bundle(2, Kind::Normal, 40)], false).1.remove(0);
    let (mut files, mut rng) = (carrier(THERE), ChaCha8Rng::seed_from_u64(1));
    for place in 0..file.len() {
        let mut altered = file.to_vec();
        altered[place] ^= rng.random_range(1..=255);
        let arbitrary = (0..place).map(|_| rng.random::<u8>()).collect();
        for contents in [altered.into(), file.slice(..place), arbitrary] {
            assert!(refusal(&mut files, Input::Import(contents)).is_some());
        }
    }
    assert_eq!(files.faults().map(|fault| fault.1).sum::<u64>(), 3 * file.len() as u64);
}

#[test]
fn no_damage_to_the_header_passes_for_another_nodes_file() {
    let newest = export(&[bundle(2, Kind::Normal, 40)], false).1.remove(0).to_vec();
    let cut = newest[..newest.len() - 1].to_vec();
    for mut file in [newest, cut, SAMPLES[0].to_vec()] {
        file[11] ^= 1;
        assert_eq!(refusal(&mut carrier(THERE), Input::Import(file.into())), Some(Refusal::Forged));
    }
}

#[test]
fn files_of_the_second_and_third_versions_are_read() {
    for sample in SAMPLES {
        let (import, mut files) = (Input::Import(Bytes::from_static(sample)), carrier(THERE));
        assert_eq!(refusal(&mut carrier(HERE), import.clone()), Some(Refusal::ForAnother("there".into())));
        files.handle(import);
        let Some(Event::Arrived { bundle: read, .. }) = files.poll_event() else { panic!("no arrival") };
        assert_eq!(read, bundle(2, Kind::Normal, 40));
    }
}

#[test]
fn a_file_of_the_first_version_is_still_read() {
    // Mailbox, kind, lifetime and sealed bytes. Then a route by way of an heir and an exit, and an age.
    let (envelope, route) = ([2, 1, 1, 120, 2, 7, 7], [3, 1, 2, 0, 3, 1, 4, 1, 2]);
    let body = [&b"HARBORB1"[..], &[0, 1, 0, 2], &envelope, &route, &[5, 0]].concat();
    let (plan, keys) = plan();
    let key = keys[1].pair_with(plan.key(THERE).unwrap()).derive("harbor file 1");
    let mut files = carrier(THERE);
    files.handle(Input::Import([&body[..], blake3::keyed_hash(&key, &body).as_bytes()].concat().into()));
    let Some(Event::Arrived { bundle: read, .. }) = files.poll_event() else { panic!("no arrival") };
    let route = Route { redirects: 2, ..Route::to(NodeId(3)) };
    assert_eq!(read, Bundle { route, ..bundle(2, Kind::Normal, 2) });
}
