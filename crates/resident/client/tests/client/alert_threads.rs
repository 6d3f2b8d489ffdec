//! Whoever was shown an alert hears of its update or its end, whatever the clocks say.

use std::time::Duration;

use harbor_alert::{Area, Extras, LONGEST_LIFETIME, Sequel, Signed, Source, THREADS_EACH, Warning};
use harbor_bundle::Instant;
use harbor_bundle::app::{Bulletin, BulletinRequest, Challenge, GatewayClock, ToApp, ToNode};
use harbor_client::AlertStanding::{Cancelled, Current, Expired, Unsure};
use harbor_client::{AlertStanding, Client, Error, Identity, MemoryStorage, Now};
use harbor_region::{Alerter, NodeId, Plan, Region};

use crate::alerts::{DESK, HOUR, START, app, hand, standings, warning};

const DAY: Duration = Duration::from_secs(86_400);

fn near(nodes: &[u16], text: &str) -> Option<Warning> {
    Some(Warning { area: Area::from_iter(nodes.iter().copied().map(NodeId::numbered)), ..warning(text)? })
}

fn news(client: &Client, now: Instant) -> Vec<(AlertStanding, String)> {
    let told = client.alerts(now).filter(|alert| alert.is_news);
    told.filter_map(|alert| Some((alert.standing, alert.last_warning?.wordings[0].text.clone()))).collect()
}

/// An app on a device whose wall clock reads this, and which has not attached.
fn device(secret: u8, storage: MemoryStorage, wall: Instant) -> (Client, Instant) {
    device_at(secret, storage, Now { wall, steady: Instant::ZERO })
}

fn device_at(secret: u8, storage: MemoryStorage, reading: Now) -> (Client, Instant) {
    let identity = |secret| Identity::new([secret; 32], NodeId(0));
    let mut client =
        Client::open_on_device(identity(secret), storage, [secret; 32], reading).expect("it opens");
    let alerters = vec![Alerter { name: "desk".into(), key: identity(DESK).card().key.0 }];
    let now = client.read_clocks(reading);
    client.set_alerters(now, Plan::unkeyed(Region { alerters, ..Region::default() }).into());
    (client, now)
}

/// Returns the app's time, and the alerts that it offers with their ages.
fn attach(client: &mut Client, now: Instant, node: u16, unix: Instant) -> (Instant, Vec<(Signed, Duration)>) {
    let uptime = Instant::ZERO + (unix - START);
    let now = client.handle_gateway_clock(now, GatewayClock { unix, uptime, run: Default::default() });
    client.handle_link_opened();
    for packet in
        [ToApp::Challenge(Challenge { node: NodeId::numbered(node), nonce: [0; 16] }), ToApp::Attached]
    {
        client.handle_packet(now, packet).expect("it attaches");
    }
    client.drive(now).expect("a sound store");
    let key = client.card().key;
    let offer = |packet| match packet {
        ToNode::Bulletin(BulletinRequest::Issue { alert, age, .. }) => {
            Some((Signed::open(alert, [key]).ok()?, age))
        }
        _ => None,
    };
    (now, std::iter::from_fn(|| client.poll_packet()).filter_map(offer).collect())
}

#[test]
fn a_fast_clock_dates_no_later_alert_and_shortens_no_cancellation() {
    let mut desk = app(DESK, Default::default(), &[DESK]);
    let first = desk.issue_alert(START, None, warning("Leave")).unwrap();
    desk.issue_alert(START + DAY, None, warning("Shelter")).unwrap();
    let cancellation = desk.issue_alert(START, Some(first.issued_s), None).unwrap();
    assert_eq!(
        (cancellation.issued_s, cancellation.kept_s.into()),
        (first.issued_s + 1, LONGEST_LIFETIME.as_secs())
    );
}

#[test]
fn only_alerts_in_force_count_against_the_limit() {
    let mut desk = app(DESK, Default::default(), &[DESK]);
    desk.issue_alert(START, None, warning("Boil your water")).unwrap();
    for _ in 0..40 {
        let road = desk.issue_alert(START, None, warning("A road is closed")).unwrap();
        desk.issue_alert(START, Some(road.issued_s), None).unwrap();
    }
    assert_eq!(standings(&desk, START).iter().filter(|&&it| it == Current).count(), 1);
}

#[test]
fn no_number_of_earlier_alerts_blocks_an_order_or_is_pushed_out_while_in_force() {
    let (mut desk, mut ana) = (app(DESK, Default::default(), &[DESK]), app(2, Default::default(), &[DESK]));
    let day = |text| warning(text).map(|it| Warning { lifetime_s: 86_400, ..it });
    let mut all =
        Vec::from_iter((0..20).map(|_| desk.issue_alert(START, None, day("Boil your water")).unwrap()));
    for _ in 20..THREADS_EACH {
        let road = desk.issue_alert(START, None, warning("A road is closed")).unwrap();
        all.push(desk.issue_alert(START, Some(road.issued_s), None).unwrap());
    }
    hand(&mut ana, START, &Vec::from_iter(&all));
    let now = START + HOUR;
    desk.issue_alert(now, None, warning("Leave")).unwrap();
    let all = Vec::from_iter(desk.alerts(now).map(|it| it.signed));
    assert_eq!(hand(&mut ana, now, &Vec::from_iter(&all)), 1);
    assert_eq!([&desk, &ana].map(|it| in_force(it, now).len()), [21; 2]);
    assert_eq!(in_force(&ana, START + DAY + HOUR), [""; 0]);
}

#[test]
fn while_a_key_is_over_its_allowance_its_latest_alert_is_offered_first() {
    let (mut desk, now) = device(DESK, Default::default(), START);
    let [.., order] = ["Boil your water", "A road is closed", "Leave"]
        .map(|it| desk.issue_alert(now, None, warning(it)).unwrap());
    assert_eq!(attach(&mut desk, now, 0, START).1[0].0, order);
}

#[test]
fn a_drill_and_a_real_alert_never_take_each_others_place() {
    let mut desk = app(DESK, Default::default(), &[DESK]);
    let drill = || Some(Warning { is_test: true, ..warning("Practise")? });
    let [real, test] =
        [warning("Leave"), drill()].map(|it| desk.issue_alert(START, None, it).unwrap().issued_s);
    assert!(matches!(desk.issue_alert(START, Some(real), drill()), Err(Error::AlertIsReal)));
    assert!(matches!(desk.issue_alert(START, Some(test), warning("Run")), Err(Error::AlertIsDrill)));
}

#[test]
fn one_who_is_dropped_from_the_area_is_told_once_that_it_is_over() {
    let (mut desk, mut ana) = (app(DESK, Default::default(), &[DESK]), app(2, Default::default(), &[DESK]));
    let first = desk.issue_alert(START, None, near(&[0, 1], "Leave both towns")).unwrap();
    let revisions = [near(&[1], "Leave the other town"), near(&[1], "Keep away"), None];
    let [update, further, end] =
        revisions.map(|it| desk.issue_alert(START, Some(first.issued_s), it).unwrap());
    hand(&mut ana, START, &[&first]);
    ana.mark_alert_read(START, first.id);
    hand(&mut ana, START, &[&update, &further]);
    assert_eq!(news(&ana, START), [(Cancelled, "Leave both towns".into())]);
    ana.mark_alert_read(START, further.id);
    hand(&mut ana, START, &[&end]);
    assert_eq!(news(&ana, START), []);
}

#[test]
fn an_update_that_expired_on_its_way_is_told_to_one_who_had_the_alert() {
    let (mut desk, mut ana) = (app(DESK, Default::default(), &[DESK]), app(2, Default::default(), &[DESK]));
    let first = desk.issue_alert(START, None, warning("Leave")).unwrap();
    let brief = warning("All clear").map(|it| Warning { lifetime_s: 60, ..it });
    let update = desk.issue_alert(START, Some(first.issued_s), brief).unwrap();
    hand(&mut ana, START, &[&first]);
    hand(&mut ana, START + HOUR / 2, &[&update]);
    assert_eq!(news(&ana, START + HOUR / 2), [(Expired, "All clear".into())]);
}

#[test]
fn a_visitors_alert_is_still_theirs_after_a_restart_with_no_gateway() {
    let local = app(DESK, Default::default(), &[DESK]).issue_alert(START, None, near(&[5], "Leave")).unwrap();
    let (mut ana, now) = device(2, Default::default(), START);
    let (now, _) = attach(&mut ana, now, 5, START);
    hand(&mut ana, now, &[&local]);
    let (ana, now) = device(2, ana.into_parts().1, START);
    assert_eq!(news(&ana, now), [(Current, "Leave".into())]);
}

#[test]
fn a_readers_fast_clock_ends_no_alert_but_its_age_does() {
    let alert = app(DESK, Default::default(), &[DESK]).issue_alert(START, None, warning("Leave")).unwrap();
    for (age, later) in [(Duration::ZERO, Unsure), (HOUR * 3 / 4, Expired)] {
        let (mut ana, now) = device(2, Default::default(), START + HOUR * 9 / 10);
        let (now, _) = attach(&mut ana, now, 0, START);
        ana.handle_packet(
            now,
            ToApp::Bulletin(Bulletin::Alert { signed: alert.bytes().clone(), age, oldest: None }),
        )
        .unwrap();
        assert_eq!([now, now + HOUR / 2].map(|now| standings(&ana, now)), [[Current], [later]]);
    }
}

#[test]
fn a_gateway_that_is_far_ahead_of_a_fast_device_ends_no_alert() {
    let alert = app(DESK, Default::default(), &[DESK]).issue_alert(START, None, warning("Leave")).unwrap();
    for (gateway_days, standing) in [(6, Unsure), (4, Expired), (2, Expired)] {
        let (mut ana, now) = device(2, Default::default(), START + 4 * DAY);
        let (now, _) = attach(&mut ana, now, 0, START + gateway_days * DAY);
        hand(&mut ana, now, &[&alert]);
        assert_eq!([now, now + HOUR].map(|now| standings(&ana, now)), [[standing], [Expired]]);
    }
}

/// Its signer dates it again at a gateway that is two hours ahead. Each copy comes with the age that nodes counted.
fn is_news_again(ages: [Duration; 2]) -> bool {
    let (mut desk, now) = device(DESK, Default::default(), START);
    let first = desk.issue_alert(now, None, warning("Leave")).expect("a sound alert");
    let (again, _) = attach(&mut desk, now, 0, START + 2 * HOUR).1.remove(0);
    assert_ne!(first.id, again.id);
    let (mut ana, now) = (app(2, Default::default(), &[DESK]), START + HOUR / 4);
    for (alert, age) in [&first, &again].into_iter().zip(ages) {
        let bulletin = Bulletin::Alert { signed: alert.bytes().clone(), age, oldest: None };
        ana.handle_packet(now, ToApp::Bulletin(bulletin)).expect("it is attached");
        ana.mark_alert_read(START, first.id);
    }
    !news(&ana, now).is_empty()
}

#[test]
fn an_alert_that_is_dated_again_sounds_once_although_its_first_copy_lay_on_a_dark_node() {
    assert!(!is_news_again([Duration::ZERO, HOUR / 4]));
}

#[test]
fn an_alert_that_is_dated_again_sounds_once_although_its_second_copy_lay_on_a_dark_node() {
    assert!(!is_news_again([HOUR / 4, Duration::ZERO]), "it sounds twice");
}

#[test]
fn an_issuers_slow_clock_is_made_good_by_the_gateways() {
    let (mut desk, now) = device(DESK, Default::default(), START);
    desk.issue_alert(now, None, warning("Before it attached")).unwrap();
    let (now, offers) = attach(&mut desk, now, 0, START + DAY);
    let later = desk.issue_alert(now, None, warning("Afterwards")).unwrap();
    assert_eq!(hand(&mut app(2, Default::default(), &[DESK]), START + DAY, &[&offers[0].0, &later]), 2);
}

#[test]
fn an_update_that_a_slow_device_issues_with_no_gateway_is_dated_anew_although_it_follows_a_later_date() {
    let (mut desk, now) = device(DESK, Default::default(), START);
    let (now, _) = attach(&mut desk, now, 0, START + 5 * HOUR);
    let first = desk.issue_alert(now, None, warning("Stay indoors")).unwrap();
    desk.drive(now).unwrap();
    let (mut desk, now) = device(DESK, desk.into_parts().1, START + 2 * HOUR);
    desk.issue_alert(now, Some(first.issued_s), warning("Leave")).unwrap();
    desk.drive(now).unwrap();
    let (mut desk, now) = device(DESK, desk.into_parts().1, START + 2 * HOUR);
    let (_, offers) = attach(&mut desk, now, 0, START + 7 * HOUR);
    assert_eq!(offers[0].0.issued_s, first.issued_s + 2 * 3600);
}

/// The app attaches at `START`, issues an alert with no gateway a day later, and attaches again a day after that, with its
/// clock right. `lags` is how slow that was the first two times. Returns the app, its time, and what it offers.
fn corrected(lags: [Duration; 2]) -> (Client, Instant, (Signed, Duration)) {
    let slow = |time: Instant, lag| Instant::ZERO + (time - Instant::ZERO).saturating_sub(lag);
    let (mut desk, now) = device(DESK, Default::default(), slow(START, lags[0]));
    attach(&mut desk, now, 0, START);
    let (mut desk, now) = device(DESK, desk.into_parts().1, slow(START + DAY, lags[1]));
    desk.issue_alert(now, None, warning("Leave")).expect("a sound alert");
    desk.drive(now).expect("a sound store");
    let (mut desk, now) = device(DESK, desk.into_parts().1, START + 2 * DAY);
    let (now, mut offers) = attach(&mut desk, now, 0, START + 2 * DAY);
    (desk, now, offers.remove(0))
}

fn date_after_correction(lags: [Duration; 2]) -> Instant {
    Instant::ZERO + Duration::from_secs(corrected(lags).2.0.issued_s.into())
}

fn is_asked(desk: &Client, now: Instant) -> bool {
    desk.alerts(now).any(|it| it.is_in_question)
}

#[test]
fn an_alert_with_an_impossible_date_is_dated_anew_although_its_clock_has_been_put_right() {
    assert_eq!(date_after_correction([Duration::ZERO, 9 * DAY]), START + 2 * DAY);
}

#[test]
fn a_lag_that_the_last_gateway_saw_is_made_good_although_the_clock_has_been_put_right() {
    assert_eq!(date_after_correction([5 * HOUR; 2]), START + DAY);
}

#[test]
fn an_alert_with_an_impossible_date_is_as_old_as_its_device_has_counted_unless_that_has_been_booted() {
    for (boot, age) in [(1, DAY), (2, Duration::ZERO)] {
        let (mut desk, now) = device(DESK, Default::default(), START);
        attach(&mut desk, now, 0, START);
        let reset = Instant::ZERO + DAY;
        let (mut desk, now) = device(DESK, desk.into_parts().1, reset);
        let now = desk.set_boot(now, 1);
        desk.issue_alert(now, None, warning("Leave")).unwrap();
        desk.drive(now).unwrap();
        let reading = Now { wall: START + 2 * DAY, steady: Instant::ZERO + DAY };
        let (mut desk, now) = device_at(DESK, desk.into_parts().1, reading);
        let now = desk.set_boot(now, boot);
        let (_, offers) = attach(&mut desk, now, 0, reading.wall);
        let issued = Instant::ZERO + Duration::from_secs(offers[0].0.issued_s.into());
        assert_eq!([reading.wall - issued, offers[0].1], [age; 2]);
        assert_eq!(offers[0].0.alert().extras.is_time_unsure, boot == 2);
    }
}

/// On a phone, or after a boot.
#[test]
fn an_alert_with_an_impossible_date_says_that_its_time_is_unknown_until_its_alerter_stands_by_it() {
    let (desk, _, (alert, _)) = corrected([Duration::ZERO, 9 * DAY]);
    assert!(alert.alert().extras.is_time_unsure);
    let (mut desk, now) = device(DESK, desk.into_parts().1, START + 2 * DAY);
    assert!(is_asked(&desk, now));
    let again = desk.issue_alert(now, Some(alert.line.begun_s), warning("Leave")).unwrap();
    assert!(!again.alert().extras.is_time_unsure && !is_asked(&desk, now));
}

#[test]
fn an_alert_that_may_end_early_by_a_lag_that_no_gateway_saw_may_stand_until_its_alerter_dates_it_anew() {
    let (mut desk, now, (alert, age)) = corrected([Duration::ZERO, 5 * HOUR]);
    assert!(is_asked(&desk, now) && age < HOUR, "nodes would drop it");
    let mut ana = app(2, Default::default(), &[DESK]);
    assert_eq!(hand(&mut ana, START + 2 * DAY, &[&alert]), 0);
    assert!(ana.alerts(START + 2 * DAY).all(|it| it.may_stand));
    let again = desk.issue_alert(now, Some(alert.line.begun_s), warning("Leave")).unwrap();
    assert_eq!((hand(&mut ana, START + 2 * DAY, &[&again]), is_asked(&desk, now)), (1, false));
}

#[test]
fn an_alerter_whose_app_ran_all_the_while_is_asked_nothing() {
    let (mut desk, now) = device(DESK, Default::default(), START);
    attach(&mut desk, now, 0, START);
    let (mut desk, now) = device(DESK, desk.into_parts().1, Instant::ZERO + DAY);
    desk.issue_alert(now, None, warning("Leave")).unwrap();
    let (now, offers) = attach(&mut desk, now, 0, START + DAY);
    assert!(!is_asked(&desk, now) && !offers[0].0.alert().extras.is_time_unsure);
}

#[test]
fn an_alert_that_waited_in_a_closed_app_keeps_a_date_that_nothing_speaks_against() {
    assert_eq!(date_after_correction([Duration::ZERO; 2]), START + DAY);
}

#[test]
fn an_alert_that_is_only_dated_anew_sounds_no_second_time() {
    let (mut desk, now) = device(DESK, Default::default(), START);
    let first = desk.issue_alert(now, None, warning("Leave")).unwrap();
    let (now, offers) = attach(&mut desk, now, 0, START + DAY);
    let (again, mut ana) = (&offers[0].0, app(2, Default::default(), &[DESK]));
    assert_eq!(hand(&mut ana, START, &[&first]), 1);
    ana.mark_alert_read(START, first.id);
    assert_eq!((hand(&mut ana, START, &[again]), news(&ana, START)), (0, vec![]));
    assert_eq!(Vec::from_iter(ana.alerts(START).map(|it| it.signed.id)), [again.id]);

    // One who has yet to read it still has to, and one who took the first for expired is told.
    for (wall, shown) in [(START, [1, 0]), (START + DAY, [0, 1])] {
        let mut ben = app(3, Default::default(), &[DESK]);
        assert_eq!([&first, again].map(|alert| hand(&mut ben, wall, &[alert])), shown);
        assert_eq!(news(&ben, wall), [(Current, "Leave".into())]);
    }

    // The alerter may repeat it on purpose.
    let reminder = desk.issue_alert(now + HOUR / 2, Some(first.issued_s), warning("Leave")).unwrap();
    assert_eq!((hand(&mut ana, START + HOUR / 2, &[&reminder]), news(&ana, START + HOUR / 2).len()), (1, 1));
}

#[test]
fn the_time_for_which_an_app_was_closed_ages_no_alert_that_it_issues_afterwards() {
    let (mut desk, now) = device(DESK, Default::default(), START);
    attach(&mut desk, now, 0, START);
    let (mut desk, now) = device(DESK, desk.into_parts().1, START + DAY);
    desk.issue_alert(now, None, warning("Leave")).unwrap();
    let (now, offers) = attach(&mut desk, now, 0, START + DAY);
    assert_eq!((offers[0].1, standings(&desk, now)), (Duration::ZERO, vec![Current]));
}

/// A warning for both shores, its update for the other shore alone, and the new thread for Ana's.
fn split(desk: &mut Client) -> [Signed; 3] {
    let both = desk.issue_alert(START, None, near(&[0, 1], "Leave")).unwrap();
    let ours = desk.issue_alert(START, None, near(&[0], "Go north")).unwrap();
    let (begun_s, area) = (ours.issued_s, Area::from_iter([NodeId(0)]));
    let sequel = Sequel { area, begun_s, issued_s: begun_s, expires_s: begun_s + 3600 };
    let theirs = desk.issue_alert_with(
        START,
        Some((both.issued_s, both.id)),
        near(&[1], "Go south"),
        Extras { sequels: vec![sequel], ..Extras::default() },
        None,
    );
    [both, theirs.unwrap(), ours]
}

fn reader_of(alert: &Signed) -> Client {
    let mut ana = app(2, Default::default(), &[DESK]);
    hand(&mut ana, START, &[alert]);
    ana.mark_alert_read(START, alert.id);
    ana
}

fn in_force(client: &Client, now: Instant) -> Vec<String> {
    let here = client.alerts(now).filter(|alert| alert.is_here && alert.standing.is_in_force());
    here.filter_map(|alert| Some(alert.last_warning?.wordings[0].text.clone())).collect()
}

#[test]
fn a_warning_that_goes_on_in_another_thread_holds_until_that_comes_and_is_never_called_cancelled() {
    let mut desk = app(DESK, Default::default(), &[DESK]);
    let [both, theirs, ours] = split(&mut desk);
    let their_end = desk.issue_alert(START, Some(both.issued_s), None).unwrap();
    for revision in [&theirs, &their_end] {
        let mut ana = reader_of(&both);
        hand(&mut ana, START, &[revision]);
        let mut ana = app(2, ana.into_parts().1, &[DESK]);
        assert_eq!((news(&ana, START), in_force(&ana, START)), (vec![], vec!["Leave".into()]));
        assert_eq!(in_force(&ana, START + 2 * HOUR), [""; 0]);
        hand(&mut ana, START, &[&ours]);

        let mut ben = reader_of(&both);
        hand(&mut ben, START, &[&ours, revision]);
        for reader in [ana, ben] {
            assert_eq!(news(&reader, START), [(Current, "Go north".into())]);
            assert_eq!(in_force(&reader, START), ["Go north"]);
        }
    }
}

#[test]
fn one_who_missed_a_warnings_sequel_is_told_that_it_has_been_cancelled() {
    let mut desk = app(DESK, Default::default(), &[DESK]);
    let [both, theirs, ours] = split(&mut desk);
    let our_end = desk.issue_alert(START, Some(ours.issued_s), None).unwrap();
    for order in [[&theirs, &our_end], [&our_end, &theirs]] {
        let mut ana = reader_of(&both);
        hand(&mut ana, START, &order);
        assert_eq!(news(&ana, START), [(Cancelled, "Leave".into())]);
    }
}

#[test]
fn one_whom_a_thread_takes_back_and_then_drops_is_told_that_it_is_over() {
    let mut desk = app(DESK, Default::default(), &[DESK]);
    let [both, ..] = split(&mut desk);
    let [back, dropped] = [near(&[0, 1], "Leave again"), near(&[1], "Go south")]
        .map(|it| desk.issue_alert(START, Some(both.issued_s), it).unwrap());
    let mut ana = reader_of(&back);
    hand(&mut ana, START, &[&dropped]);
    assert_eq!(news(&ana, START), [(Cancelled, "Leave again".into())]);
}

/// What a reader whose clocks are right makes of an alert of an hour, if its signer and their gateway are a day slow.
fn standings_if_both_are_slow(later_clock: Option<Instant>) -> [Vec<AlertStanding>; 2] {
    let (mut desk, now) = device(DESK, Default::default(), START);
    let (now, _) = attach(&mut desk, now, 0, START);
    desk.handle_packet(now, ToApp::Bulletin(Bulletin::LaterClock(later_clock))).expect("it is attached");
    let alert = desk.issue_alert(now, None, warning("Leave")).expect("a sound alert");
    [START + DAY, START + DAY + 2 * HOUR].map(|now| {
        let mut ana = app(2, Default::default(), &[DESK]);
        hand(&mut ana, now, &[&alert]);
        standings(&ana, now)
    })
}

#[test]
fn a_neighbours_clock_keeps_in_force_an_alert_that_two_slow_ones_have_dated_but_not_its_replay() {
    assert_eq!(standings_if_both_are_slow(Some(START + DAY)), [[Unsure], [Expired]]);
}

/// Their bytes are the same.
#[test]
fn an_alert_from_where_every_clock_is_slow_is_listed_as_its_replay_would_be() {
    assert_eq!(standings_if_both_are_slow(None), [[Expired], [Expired]]);
}

/// How often it sounds, from a node that has counted its whole age.
fn hand_aged(client: &mut Client, now: Instant, alert: &Signed, age: Duration) -> usize {
    let bulletin = Bulletin::Alert { signed: alert.bytes().clone(), age, oldest: Some(age) };
    client.handle_packet(now, ToApp::Bulletin(bulletin)).expect("it is attached");
    hand(client, now, &[])
}

#[test]
fn a_whole_age_keeps_an_alert_in_force_for_its_lifetime_where_a_device_and_its_gateway_are_days_fast() {
    let alert = app(DESK, Default::default(), &[DESK]).issue_alert(START, None, warning("Leave")).unwrap();
    let (mut ana, now) = device(2, Default::default(), START + 4 * DAY);
    let (now, _) = attach(&mut ana, now, 0, START + 4 * DAY);
    assert_eq!(hand(&mut ana, now, &[&alert]), 0);
    ana.mark_alert_read(START, alert.id);
    assert_eq!([(); 2].map(|()| hand_aged(&mut ana, now, &alert, HOUR / 2)), [1, 0]);

    let (ana, now) = device(2, ana.into_parts().1, START + 4 * DAY + HOUR / 4);
    assert_eq!(news(&ana, now), [(Unsure, "Leave".into())]);
    let (mut ana, now) = device(2, ana.into_parts().1, START + 4 * DAY + HOUR);
    assert_eq!(standings(&ana, now), [Expired]);
    let (now, _) = attach(&mut ana, now, 0, START + 4 * DAY + HOUR);
    assert_eq!((hand_aged(&mut ana, now, &alert, Duration::ZERO), standings(&ana, now)), (0, vec![Expired]));
}

#[test]
fn two_clocks_that_leap_while_the_app_is_closed_end_no_alert_whose_age_is_whole() {
    let alert = app(DESK, Default::default(), &[DESK]).issue_alert(START, None, warning("Leave")).unwrap();
    let (mut ana, now) = device(2, Default::default(), START);
    let (now, _) = attach(&mut ana, now, 0, START);
    assert_eq!(hand_aged(&mut ana, now, &alert, Duration::ZERO), 1);
    let (mut ana, now) = device(2, ana.into_parts().1, START + 4 * DAY);
    let now =
        ana.handle_gateway_clock(now, GatewayClock { unix: START + 4 * DAY, uptime: Instant::ZERO, run: 1 });
    let (now, _) = attach(&mut ana, now, 0, START + 4 * DAY);
    assert_eq!(hand_aged(&mut ana, now, &alert, HOUR / 4), 0);
    assert_eq!([now, now + HOUR * 3 / 4].map(|now| standings(&ana, now)), [[Unsure], [Expired]]);
}

#[test]
fn an_alert_that_two_fast_clocks_ended_sounds_at_a_gateway_that_is_right() {
    let alert = app(DESK, Default::default(), &[DESK]).issue_alert(START, None, warning("Leave")).unwrap();
    let (mut ana, now) = device(2, Default::default(), START + 4 * DAY);
    let sounds = [START + 4 * DAY, START, START].map(|gateways| {
        let (now, _) = attach(&mut ana, now, 0, gateways);
        hand(&mut ana, now, &[&alert])
    });
    assert_eq!(sounds, [0, 1, 0]);
}

#[test]
fn a_reminder_sounds_although_the_first_alert_lay_on_a_dark_node_until_then() {
    let (mut desk, mut ana) = (app(DESK, Default::default(), &[DESK]), app(2, Default::default(), &[DESK]));
    let first = desk.issue_alert(START, None, warning("Leave")).unwrap();
    let reminder = desk.issue_alert(START + HOUR / 2, Some(first.issued_s), warning("Leave")).unwrap();
    assert_eq!(hand(&mut ana, START + HOUR / 2, &[&first, &reminder]), 2);
}

#[test]
fn a_cancellation_that_is_dated_anew_twice_is_news_once() {
    let (mut desk, now) = device(DESK, Default::default(), START);
    let first = desk.issue_alert(now, None, warning("Leave")).unwrap();
    let end = desk.issue_alert(now, Some(first.issued_s), None).unwrap();
    let mut ana = reader_of(&first);
    hand(&mut ana, START, &[&end]);
    ana.mark_alert_read(START, end.id);
    let (now, _) = attach(&mut desk, now, 0, START + HOUR);
    let (_, offers) = attach(&mut desk, now, 0, START + DAY);
    hand(&mut ana, START, &[&offers[0].0]);
    assert_eq!(
        Vec::from_iter(ana.alerts(START).map(|it| (it.signed.id, it.is_news))),
        [(offers[0].0.id, false)]
    );
}

/// Nodes give that age through a restart too, if a neighbour has stayed up.
#[test]
fn a_live_alert_sounds_though_every_clock_near_its_issuer_is_slow() {
    let alert = app(DESK, Default::default(), &[DESK]).issue_alert(START, None, warning("Leave")).unwrap();
    let mut ana = app(2, Default::default(), &[DESK]);
    assert_eq!(hand(&mut ana, START + DAY, &[&alert]), 0);
    assert_eq!(hand_aged(&mut ana, START + DAY, &alert, HOUR / 6), 1);
    assert_eq!(standings(&ana, START + DAY), [Unsure]);
}

/// A replay looks the same, so it does not sound.
#[test]
fn a_live_alert_may_stand_for_its_lifetime_though_every_clock_near_its_issuer_is_slow() {
    let alert = app(DESK, Default::default(), &[DESK]).issue_alert(START, None, warning("Leave")).unwrap();
    let may_stand = |ana: &Client, now| ana.alerts(now).all(|it| it.standing == Expired && it.may_stand);
    let mut ana = app(2, Default::default(), &[DESK]);
    assert_eq!(hand(&mut ana, START + DAY, &[&alert]), 0);
    assert_eq!([HOUR / 2, HOUR].map(|it| may_stand(&ana, START + DAY + it)), [true, false]);

    // One who had it in force has seen its date borne out.
    let mut ben = app(3, Default::default(), &[DESK]);
    hand(&mut ben, START + HOUR / 2, &[&alert]);
    assert!(!may_stand(&ben, START + HOUR));
}

#[test]
fn so_may_one_from_a_cap_file_unless_that_shows_its_signer_to_be_slow() {
    for (sent, may_stand) in [(START, true), (START + HOUR / 2, false)] {
        let (sent_s, references) = ((sent - Instant::ZERO).as_secs() as u32, Vec::new());
        let (places, shapes, texts) = (None, None, Some([1; 8]));
        let source = Source { name: [1; 6], references, sent_s, places, shapes, texts, early_blocks: 0 };
        let extras = Extras { source: Some(source), ..Extras::default() };
        let mut desk = app(DESK, Default::default(), &[DESK]);
        let alert = desk.issue_alert_with(START, None, warning("Leave"), extras, None).unwrap();
        let mut ana = app(2, Default::default(), &[DESK]);
        assert_eq!(hand(&mut ana, START + DAY, &[&alert]), 0);
        assert_eq!(Vec::from_iter(ana.alerts(START + DAY).map(|it| it.may_stand)), [may_stand]);
    }
}

#[test]
fn a_plan_that_a_fast_clock_has_dated_keeps_no_expired_alert_in_force() {
    let (mut desk, now) = device(DESK, Default::default(), START);
    let alerters = vec![Alerter { name: "desk".into(), key: desk.card().key.0 }];
    let mut plan = Plan::unkeyed(Region { alerters, ..Region::default() });
    plan.serial = (START + 365 * DAY - Instant::ZERO).as_secs();
    desk.set_alerters(now, plan.into());
    let (now, _) = attach(&mut desk, now, 0, START);
    let alert = desk.issue_alert(now, None, warning("Leave")).unwrap();
    for (later, standing) in [(2 * DAY, Expired), (365 * DAY, Unsure)] {
        let (mut ana, now) = device(2, Default::default(), START + later);
        let (now, _) = attach(&mut ana, now, 0, START + later);
        hand(&mut ana, now, &[&alert]);
        assert_eq!(standings(&ana, now), [standing]);
    }
}
