//! Signatures, limits, and the ledger's answer to replays.

use ed25519_dalek::SigningKey;
use harbor_alert::{
    Alert, AlertError, Area, Details, Dossier, Ending, Extras, Flag, Ledger, Message, Messages, Name, Nodes,
    Sequel, Signed, Source, THREADS_EACH, Version, Warning, Wording, Zones,
};
use harbor_bundle::ResidentKey;
use harbor_region::NodeId;

fn key(number: u8) -> SigningKey {
    SigningKey::from_bytes(&[number; 32])
}

fn alert(issued_s: u32, revises_s: u32, texts: &[(&str, &str)]) -> Alert {
    let wordings =
        texts.iter().map(|&(language, text)| Wording { language: language.into(), text: text.into() });
    let area = Area::from_iter([7, 3, 4, 5].map(NodeId));
    let warning = Warning {
        lifetime_s: 600,
        is_test: false,
        area,
        wordings: wordings.collect(),
        details: Default::default(),
    };
    Alert { issued_s, revises_s, kept_s: 600, warning: Some(warning), ..Alert::default() }
}

fn signed(issued_s: u32, revises_s: u32) -> Signed {
    Signed::new(&key(1), alert(issued_s, revises_s, &[("en", "Leave now")])).expect("a sound alert")
}

#[test]
fn only_an_unaltered_alert_of_a_named_key_opens() {
    let (alert, named) = (signed(1000, 0), [2, 1].map(|number| ResidentKey::of(&key(number))));
    assert_eq!(Signed::open(alert.bytes().clone(), named).as_ref(), Ok(&alert));
    assert_eq!(Signed::open(alert.bytes().clone(), [named[0]]), Err(AlertError::Signature));
    for place in 0..alert.bytes().len() {
        let mut altered = alert.bytes().to_vec();
        altered[place] ^= 1;
        assert!(Signed::open(altered.into(), named).is_err());
        assert!(Signed::open(alert.bytes().slice(..place), named).is_err());
    }
    let area = alert.alert().warning.unwrap().area;
    assert_eq!(Vec::from_iter((0..9).filter(|&node| area.contains(NodeId(node)))), [3, 4, 5, 7]);
}

#[test]
fn an_unsound_alert_is_not_signed() {
    for (alert, error) in [
        (alert(9, 0, &[]), AlertError::NoText),
        (alert(9, 0, &[("en", " \n")]), AlertError::NoText),
        (alert(9, 0, &[("en", "a"), ("EN", "b")]), AlertError::Language),
        (alert(9, 0, &[("<b>", "a")]), AlertError::Language),
        (alert(9, 0, &[("en", &"a".repeat(8000))]), AlertError::TooLarge),
        (Alert { kept_s: 8 * 86_400, ..alert(9, 0, &[("en", "a")]) }, AlertError::Lifetime),
    ] {
        assert_eq!(Signed::new(&key(1), alert), Err(error));
    }
}

#[test]
fn any_order_leaves_the_same_alerts_and_refuses_every_replay() {
    let firsts = (0..280).map(|thread| signed(1000 + 10 * thread, 0));
    let updates = (0..280).step_by(3).map(|thread| signed(1205 + 10 * thread, 205));
    let all = Vec::from_iter(firsts.chain(updates));
    let kept = |stride: usize| {
        let mut ledger = Ledger::default();
        for alert in (0..all.len()).map(|place| &all[place * stride % all.len()]) {
            if ledger.admits(alert) {
                ledger.insert(alert.clone(), ());
            }
        }
        assert!(!all.iter().any(|alert| ledger.admits(alert)));
        std::collections::BTreeSet::from_iter(ledger.iter().map(|(alert, ())| alert.issued_s))
    };
    assert_eq!((all.len(), kept(1).len()), (374, THREADS_EACH));
    assert!([5, 7, 25, 53].into_iter().all(|stride| kept(stride) == kept(1)));
}

#[test]
fn short_alerts_never_displace_a_cancellation_that_is_still_needed() {
    let cancellation = Alert { kept_s: 86_400, warning: None, ..alert(1000, 10, &[]) };
    let (mut ledger, cancellation) = (Ledger::default(), Signed::new(&key(1), cancellation).unwrap());
    ledger.insert(cancellation.clone(), ());
    (0..2 * THREADS_EACH as u32).for_each(|later_s| _ = ledger.insert(signed(2000 + later_s, 0), ()));
    assert!(ledger.get(cancellation.thread).is_some());
}

/// The samples never change.
#[test]
fn an_alert_of_each_version_opens_and_only_one_with_extras_has_the_second() {
    let sequel =
        Sequel { area: Area::from_iter([NodeId(9)]), begun_s: 1010, issued_s: 1010, expires_s: 1610 };
    let (places, references) = (Some([3; 8]), vec![[2; 6]]);
    let source =
        Source { name: [1; 6], references, sent_s: 900, places, shapes: None, texts: None, early_blocks: 1 };
    let samples = [
        (&include_bytes!("version-1.alert")[..], Extras::default()),
        (
            include_bytes!("version-2.alert"),
            Extras {
                doubt_s: 7200,
                lead_s: 111,
                sequels: vec![sequel],
                source: Some(source),
                ..Extras::default()
            },
        ),
    ];
    for (version, (sample, extras)) in (1..).zip(samples) {
        let signed =
            Signed::new(&key(1), Alert { extras, ..alert(1011, 11, &[("en", "Leave now")]) }).unwrap();
        assert_eq!(
            (Signed::open(sample.into(), [ResidentKey::of(&key(1))]), sample[0]),
            (Ok(signed), version)
        );
    }
}

#[test]
fn an_origin_and_a_first_date_are_read_back_alone_and_together() {
    for (origin, first_dated_s) in [(Some([5; 8]), None), (None, Some(1000)), (Some([5; 8]), Some(1000))] {
        let extras = Extras { origin, first_dated_s, ..Extras::default() };
        let whole = Alert { extras: extras.clone(), ..alert(1011, 11, &[("en", "Leave now")]) };
        let signed = Signed::new(&key(1), whole).unwrap();
        assert_eq!((signed.bytes()[0], signed.alert().extras), (3, extras));
    }
}

/// The sample never changes.
#[test]
fn the_dossier_of_an_alert_of_the_third_version_is_read_whole() {
    let [first, update] = [(1, 800), (2, 900)].map(|(id, sent_s)| Name { id: [id; 6], sent_s: Some(sent_s) });
    let nodes = Nodes::from([3, 4, 5].map(NodeId));
    let messages = [Message {
        name: update,
        references: vec![first],
        places: Some([3; 8]),
        shapes: Some([4; 8]),
        nodes: Some(nodes.clone()),
        spared: Nodes::from([NodeId(5)]),
        worded_until_s: 1611,
        ..Message::default()
    }];
    let dossier = Dossier {
        is_test: false,
        is_by_hand: true,
        replaced: vec![Version::of(&signed(1005, 5))],
        endings: vec![Ending { name: first, early_blocks: 1, area: Area::from_iter([NodeId(4)]) }],
        messages: Messages::pack(&messages),
        is_overruled: false,
    };
    let sample = &include_bytes!("version-3.alert")[..];
    let opened = Signed::open(sample.into(), [ResidentKey::of(&key(1))]).unwrap();
    let Extras { origin, first_dated_s, source, .. } = opened.alert().extras;
    assert_eq!((sample[0], origin, first_dated_s), (3, Some([5; 8]), Some(1000)));
    assert_eq!(source.unwrap().ancestors(), [first.id]);
    assert_eq!(opened.dossier().unwrap().messages(&nodes), messages);
    assert_eq!(opened.dossier(), Some(dossier));
}

/// The sample never changes. It has the fields that follow a dossier's messages.
#[test]
fn a_dossier_with_zones_and_an_overruled_outline_is_read_whole() {
    let zones = Some(Zones::new([&"MEZ029".to_owned()], [&"North Shore".to_owned()]));
    let messages = [Message { zones, ..Message::default() }];
    let dossier = Dossier { messages: Messages::pack(&messages), is_overruled: true, ..Dossier::default() };
    let sample = [
        &[0, 0, 0, 0, 1][..],
        &[0; 7],
        &[1, 0, 0, 0, 1],
        &[0; 6],
        &[1, 0, 1, 249, 129, 23, 1, 250, 247, 26, 1],
    ];
    assert_eq!(postcard::from_bytes(&sample.concat()).as_ref(), Ok(&dossier));
    assert_eq!(dossier.messages(&Nodes::new()), messages);
}

/// The sample never changes once it is released.
#[test]
fn an_alert_of_the_fourth_version_is_read_whole_with_a_section_that_this_release_lacks() {
    let mut whole = alert(1011, 11, &[("en", "Leave now")]);
    let details = Details {
        onset_s: Some(1200),
        flags: [Flag::Evacuate, Flag::Unlikely].into(),
        events: vec!["Surge".into()],
    };
    whole.warning.as_mut().unwrap().details = details;
    let (origin, first_dated_s, unread) = (Some([5; 8]), Some(1000), [(99, vec![1, 2, 3])].into());
    whole.extras = Extras { origin, first_dated_s, is_time_unsure: true, unread, ..Extras::default() };
    let signed = Signed::new(&key(1), whole.clone()).unwrap();
    let sample = &include_bytes!("version-4.alert")[..];
    assert_eq!((sample[0], signed.alert()), (4, Alert { signer: signed.alert().signer, ..whole }));
    assert_eq!(Signed::open(sample.into(), [ResidentKey::of(&key(1))]), Ok(signed));
}

#[test]
fn a_cancellation_ends_a_warning_whose_names_it_joins_in_another_way_and_no_other() {
    let message = |place: u8, names: &str| {
        let names = Vec::from_iter(names.split(';').map(|it| it.trim().to_owned()));
        let zones = Some(Zones::new(&Vec::new(), &names).with_wording(&names));
        Message { places: Some([place; 8]), zones, ..Message::default() }
    };
    for (warned, cancelled, ends) in [
        ("North Shore; South Shore", "North Shore and South Shore", true),
        ("North Shore and South Shore", "south shore; the North Shore.", true),
        ("A; B; C", "A, B, and C", true),
        ("Zona E; Zona F", "Zona E y Zona F", true),
        ("Zona E; Zona F", "Zona; Zona F", false),
        ("North Shore; South Shore; Pier", "North Shore and South Shore", false),
        ("Portland", "Main Street, Portland", false),
    ] {
        assert_eq!(!message(1, warned).has_zone_beyond(&[&message(2, cancelled)]), ends, "{cancelled}");
    }
}
