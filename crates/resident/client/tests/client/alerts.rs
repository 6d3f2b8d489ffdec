//! What an app believes of the alerts that a node, honest or not, hands it.

use std::sync::Arc;
use std::time::Duration;

use harbor_alert::{Area, Signed, THREADS_EACH, Warning, Wording};
use harbor_bundle::Instant;
use harbor_bundle::app::{Bulletin, BulletinRequest, Challenge, ToApp, ToNode};
use harbor_client::{AlertStanding, Client, Error, Event, Identity, MemoryStorage, Storage};
use harbor_region::{Alerter, NodeId, Plan, Region};

pub const START: Instant = Instant::from_micros(1_800_000_000_000_000);
pub const HOUR: Duration = Duration::from_secs(3600);
pub const DESK: u8 = 1;

/// An app that is attached, with a plan that names these keys.
pub fn app(secret: u8, storage: MemoryStorage, alerters: &[u8]) -> Client {
    let identity = |secret| Identity::new([secret; 32], NodeId(0));
    let alerters =
        alerters.iter().map(|&it| Alerter { name: "desk".into(), key: identity(it).card().key.0 }).collect();
    let mut client = Client::open(identity(secret), storage, [secret; 32], START).unwrap();
    client.set_alerters(START, Arc::new(Plan::unkeyed(Region { alerters, ..Region::default() })));
    client.handle_link_opened();
    for packet in [ToApp::Challenge(Challenge { node: NodeId(0), nonce: [0; 16] }), ToApp::Attached] {
        client.handle_packet(START, packet).unwrap();
    }
    client
}

pub fn warning(text: &str) -> Option<Warning> {
    let wordings = vec![Wording { language: "en".into(), text: text.into() }];
    Some(Warning {
        lifetime_s: 3600,
        is_test: false,
        area: Area::default(),
        wordings,
        details: Default::default(),
    })
}

/// How many it shows.
pub fn hand(client: &mut Client, now: Instant, alerts: &[&Signed]) -> usize {
    for alert in alerts {
        client
            .handle_packet(
                now,
                ToApp::Bulletin(Bulletin::Alert {
                    signed: alert.bytes().clone(),
                    age: Duration::ZERO,
                    oldest: None,
                }),
            )
            .unwrap();
    }
    client.drive(now).unwrap();
    std::iter::from_fn(|| client.poll_event()).filter(|event| matches!(event, Event::Alert(_))).count()
}

pub fn standings(client: &Client, now: Instant) -> Vec<AlertStanding> {
    client.alerts(now).map(|alert| alert.standing).collect()
}

pub fn offers(client: &mut Client, now: Instant) -> usize {
    client.drive(now).unwrap();
    let is_offer = |packet: &ToNode| matches!(packet, ToNode::Bulletin(BulletinRequest::Issue { .. }));
    std::iter::from_fn(|| client.poll_packet()).filter(is_offer).count()
}

#[test]
fn no_forged_replayed_expired_or_cancelled_alert_is_current() {
    let (mut desk, mut forger) = (app(DESK, Default::default(), &[DESK]), app(3, Default::default(), &[3]));
    let forged = forger.issue_alert(START, None, warning("Stay")).unwrap();
    let first = desk.issue_alert(START, None, warning("Leave")).unwrap();
    let update = desk.issue_alert(START, Some(first.issued_s), warning("Leave north")).unwrap();
    let cancellation = desk.issue_alert(START, Some(first.issued_s), None).unwrap();

    let mut ana = app(2, Default::default(), &[DESK]);
    assert_eq!(hand(&mut ana, START, &[&forged, &first, &first]), 1);
    let mut ana = app(2, ana.into_parts().1, &[DESK]);
    assert_eq!(hand(&mut ana, START, &[&first, &update, &first]), 1);
    assert_eq!(standings(&ana, START + 2 * HOUR), [AlertStanding::Expired]);
    assert_eq!(hand(&mut ana, START, &[&cancellation, &update, &first]), 0);
    assert_eq!(standings(&ana, START), [AlertStanding::Cancelled]);

    assert_eq!(hand(&mut app(2, Default::default(), &[DESK]), START, &[&cancellation, &first]), 0);
    assert_eq!(hand(&mut app(2, Default::default(), &[DESK]), START + HOUR, &[&first]), 0);
    assert!(matches!(ana.issue_alert(START, None, warning("Hello")), Err(Error::NotAlerter)));
}

#[test]
fn an_alert_is_offered_until_it_ends_and_never_displaces_a_current_one() {
    let mut desk = app(DESK, Default::default(), &[DESK]);
    let first = desk.issue_alert(START, None, warning("Leave")).unwrap();
    assert_eq!(offers(&mut desk, START), 1);
    let declined = Bulletin::Declined { id: first.id, retry_after: Some(HOUR / 6) };
    desk.handle_packet(START, ToApp::Bulletin(declined)).unwrap();
    assert_eq!([HOUR / 7, HOUR / 6].map(|wait| offers(&mut desk, START + wait)), [0, 1]);
    let mut desk = app(DESK, desk.into_parts().1, &[DESK]);
    assert_eq!(offers(&mut desk, START), 1);

    (1..THREADS_EACH).for_each(|_| _ = desk.issue_alert(START, None, warning("More")).unwrap());
    assert!(matches!(desk.issue_alert(START, None, warning("Too many")), Err(Error::TooManyAlerts)));
    desk.issue_alert(START + HOUR, None, warning("Later")).unwrap();
}

/// `alerts_1.bin` has the alerts' records of an app that was handed an alert, and then another's cancellation.
#[test]
fn records_of_the_first_version_open() {
    let mut storage = MemoryStorage::default();
    storage.commit(postcard::from_bytes(include_bytes!("alerts_1.bin")).unwrap(), &[]).unwrap();
    let mut alerts =
        Vec::from_iter(app(2, storage, &[DESK]).alerts(START).map(|it| (it.standing, it.last_warning)));
    alerts.sort_by_key(|alert| alert.0 != AlertStanding::Current);
    assert_eq!(
        alerts,
        [(AlertStanding::Current, warning("Leave")), (AlertStanding::Cancelled, warning("Boil water"))]
    );
}

#[test]
fn an_alert_is_offered_again_with_each_new_plan() {
    let mut desk = app(DESK, Default::default(), &[DESK]);
    desk.issue_alert(START, None, warning("Leave")).unwrap();
    assert_eq!([(); 2].map(|()| offers(&mut desk, START)), [1, 0]);
    let alerters = vec![Alerter { name: "desk".into(), key: desk.card().key.0 }];
    let mut plan = Plan::unkeyed(Region { alerters, ..Region::default() });
    plan.serial = 2;
    desk.set_alerters(START, plan.into());
    assert_eq!(offers(&mut desk, START), 1);
}
