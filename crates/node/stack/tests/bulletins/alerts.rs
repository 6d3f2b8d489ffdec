//! What nodes do with alerts.

use std::time::Duration;

use harbor_alert::{Alert, Area, Line, Signed, Warning, Wording};
use harbor_bundle::Instant;
use harbor_bundle::app::{Bulletin, BulletinId, BulletinRequest};
use harbor_file::{Output, Request};
use harbor_modem::ModemEvent;
use harbor_region::ChannelId;
use harbor_region::NodeKind::{self, Gateway, Radio};
use harbor_stack::Input;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::net::{Net, app_key, chain, operator, plan, sign};

const HOUR_S: u64 = 3600;

/// It lasts for six hours. With no text, it cancels.
pub fn alert(signer: usize, [issued_s, revises_s]: [u32; 2], text: Option<&str>) -> Signed {
    let wordings = |text: &str| vec![Wording { language: "en".into(), text: text.into() }];
    let warning = |text| Warning {
        lifetime_s: 21_600,
        is_test: false,
        area: Area::default(),
        wordings: wordings(text),
        details: Default::default(),
    };
    let alert = Alert { issued_s, revises_s, kept_s: 21_600, warning: text.map(warning), ..Alert::default() };
    Signed::new(&app_key(signer), alert).expect("a sound alert")
}

pub fn issue(net: &mut Net, node: usize, alert: &Signed) {
    net.ask(
        node,
        BulletinRequest::Issue { alert: alert.bytes().clone(), age: Duration::ZERO, is_age_whole: true },
    );
}

/// What an app that attaches there now is given.
pub fn assert_holds(net: &mut Net, node: usize, alerts: &[&Signed]) {
    net.attach(node);
    assert_eq!(alerts_told(net, node), Vec::from_iter(alerts.iter().map(|it| it.bytes().clone())));
    assert_eq!(net.sites[node].told.len(), alerts.len());
}

fn alerts_told(net: &Net, node: usize) -> Vec<bytes::Bytes> {
    let signed =
        |told: &Bulletin| if let Bulletin::Alert { signed, .. } = told { Some(signed.clone()) } else { None };
    net.sites[node].told.iter().filter_map(signed).collect()
}

#[test]
fn an_alert_outlasts_a_power_cut_reaches_a_node_that_was_off_and_then_expires() {
    let (mut net, flood) = (Net::new(&chain(4)), alert(0, [1000, 0], Some("Leave the lower town")));
    net.kill(3);
    issue(&mut net, 0, &flood);
    assert!(net.sites[0].told.contains(&Bulletin::Saved(flood.id)));
    net.kill(0);
    net.start(0);
    net.run(2 * HOUR_S);
    (0..3).for_each(|node| net.kill(node));
    (2..4).for_each(|node| net.start(node));
    net.run(60);
    assert_holds(&mut net, 3, &[&flood]);

    net.run(5 * HOUR_S);
    assert_holds(&mut net, 3, &[]);
    // It was off, so by its count the alert is still live.
    net.start(1);
    net.run(5 * HOUR_S);
    assert_holds(&mut net, 2, &[]);
    let before = net.airtime;
    net.run(24 * HOUR_S);
    assert_eq!(net.airtime, before, "the region is quiet again");
}

#[test]
fn one_that_was_missed_whole_is_fetched_and_a_cancelled_one_never_returns() {
    let (mut net, flood) = (Net::new(&chain(3)), alert(0, [1000, 0], Some("Leave the lower town")));
    net.sites[1].is_deaf = true;
    issue(&mut net, 0, &flood);
    net.run(600);
    assert_holds(&mut net, 2, &[]);
    net.sites[1].is_deaf = false;
    net.run(HOUR_S);
    assert_holds(&mut net, 2, &[&flood]);

    let cancellation = alert(0, [1100, 100], None);
    net.kill(2);
    issue(&mut net, 0, &cancellation);
    net.run(600);
    net.start(2);
    issue(&mut net, 0, &flood);
    net.run(120);
    (0..3).for_each(|node| assert_holds(&mut net, node, &[&cancellation]));
}

#[test]
fn only_an_alerters_own_app_can_issue_its_alerts() {
    let mut net = Net::new(&chain(3));
    for alert in
        [alert(2, [1000, 0], Some("By no alerter")), alert(0, [1000, 0], Some("Replayed by another"))]
    {
        issue(&mut net, 2, &alert);
        assert_eq!(net.sites[2].told, [Bulletin::Declined { id: alert.id, retry_after: None }]);
        assert_holds(&mut net, 2, &[]);
    }
}

#[test]
fn only_an_alerter_can_bring_a_colleagues_revision() {
    let (mut net, update) = (Net::new(&chain(3)), alert(0, [1060, 60], Some("Stay indoors")));
    issue(&mut net, 2, &update);
    assert_holds(&mut net, 2, &[]);
    issue(&mut net, 1, &update);
    assert_holds(&mut net, 1, &[&update]);
}

/// By the second alerter.
fn cancellation_of(warning: &Signed) -> Signed {
    let mut cancellation = alert(1, [warning.issued_s + 60, 60], None).alert();
    cancellation.extras.origin = Some(Line::origin_of(&warning.thread.key));
    Signed::new(&app_key(1), cancellation).expect("a sound alert")
}

#[test]
fn a_warning_that_a_colleague_has_cancelled_follows_its_cancellation_and_holds_only_if_they_are_revoked() {
    let (mut region, flood) = (chain(3), alert(0, [1000, 0], Some("Leave the lower town")));
    let (mut net, cancellation) = (Net::new(&region), cancellation_of(&flood));
    net.sites[2].is_deaf = true;
    issue(&mut net, 0, &flood);
    issue(&mut net, 1, &cancellation);
    net.run(120);

    let before = plan(&region, 1);
    region.alerters.pop();
    let mut left_out = plan(&region, 2);
    left_out.keep_former([&before]);
    net.ask(0, BulletinRequest::Publish(operator().sign(&left_out).into()));
    net.sites[2].is_deaf = false;
    net.run(HOUR_S);
    let late = alert(1, [2000, 0], Some("From the old laptop"));
    issue(&mut net, 1, &late);
    assert!(net.sites[1].told.contains(&Bulletin::Declined { id: late.id, retry_after: None }));
    assert_eq!(alerts_told(&net, 2).first(), Some(cancellation.bytes()));
    assert_holds(&mut net, 2, &[&cancellation, &flood]);

    net.ask(0, BulletinRequest::Publish(sign(&region, 3)));
    net.run(HOUR_S);
    assert_holds(&mut net, 2, &[&flood]);
}

#[test]
fn a_radio_node_that_first_heard_of_an_order_after_a_thief_cancelled_it_has_it_when_he_is_revoked() {
    let (mut region, flood) = (chain(3), alert(0, [1000, 0], Some("Leave the lower town")));
    let mut net = Net::new(&region);
    net.sites[2].is_deaf = true;
    issue(&mut net, 0, &flood);
    issue(&mut net, 1, &cancellation_of(&flood));
    for is_deaf in [false, true] {
        net.run(HOUR_S);
        net.sites[2].is_deaf = is_deaf;
    }
    region.alerters.pop();
    net.ask(2, BulletinRequest::Publish(sign(&region, 2)));
    net.run(120);
    assert!(alerts_told(&net, 2).contains(flood.bytes()), "the order is missing");
}

#[test]
fn a_stolen_key_gets_little_air_delays_no_other_key_and_can_be_revoked() {
    let (mut region, mut rng) = (chain(3), ChaCha8Rng::seed_from_u64(1));
    let mut net = Net::new(&region);
    let before = net.airtime;
    for step in 0..720 {
        let junk = String::from_iter((0..2000).map(|_| rng.random_range('!'..='~')));
        issue(&mut net, 1, &alert(1, [1000 + step, 0], Some(&junk)));
        net.run(20);
    }
    let share = (net.airtime - before).as_secs_f64() / 2.0 / (720.0 * 20.0);
    assert!(share < 0.02, "{share}");

    let flood = alert(0, [1000, 0], Some("Leave the lower town"));
    issue(&mut net, 0, &flood);
    net.run(30);
    assert!(alerts_told(&net, 2).contains(flood.bytes()));
    region.alerters.pop();
    net.ask(0, BulletinRequest::Publish(sign(&region, 2)));
    net.run(120);
    (0..3).for_each(|node| assert_holds(&mut net, node, &[&flood]));
}

#[test]
fn an_order_after_many_lesser_alerts_sounds_at_once_where_it_needs_no_air_and_is_the_next_on_it() {
    let (mut net, mut rng) = (Net::new(&chain(2)), ChaCha8Rng::seed_from_u64(1));
    for step in 0..40 {
        let notice = String::from_iter((0..500).map(|_| rng.random_range('!'..='~')));
        issue(&mut net, 0, &alert(0, [1000 + step, 0], Some(&notice)));
    }
    let order = alert(0, [2000, 0], Some("Leave now"));
    issue(&mut net, 0, &order);
    assert!(alerts_told(&net, 0).contains(order.bytes()));
    net.run(360);
    assert!(alerts_told(&net, 1).contains(order.bytes()) && alerts_told(&net, 1).len() < 20);
    net.run(4 * HOUR_S);
    assert_eq!(alerts_told(&net, 1).len(), 41);
}

#[test]
fn a_stick_carries_alerts_and_the_plan_that_names_their_signer() {
    let (mut region, flood) = (chain(2), alert(0, [1000, 0], Some("Leave the lower town")));
    let alerters = std::mem::take(&mut region.alerters);
    let mut net = Net::new(&region);
    (net.sites[1].is_deaf, region.alerters) = (true, alerters);
    net.ask(0, BulletinRequest::Publish(sign(&region, 2)));
    issue(&mut net, 0, &flood);
    let Output::Bulletins(file) = net.stick(0, Request::ExportBulletins) else { panic!("no file") };
    assert!(matches!(net.stick(1, Request::ImportBulletins(file.slice(..50))), Output::Refused(_)));
    for new in [2, 0] {
        assert_eq!(net.stick(1, Request::ImportBulletins(file.clone())), Output::ImportedBulletins { new });
    }
    net.run(60);
    assert_eq!(net.serials(), [2, 2]);
    assert_holds(&mut net, 1, &[&flood]);
}

#[test]
fn a_node_that_has_just_caught_up_passes_a_new_alert_on_at_once() {
    let (mut net, mut rng) = (Net::new(&chain(3)), ChaCha8Rng::seed_from_u64(1));
    (1..3).for_each(|node| net.kill(node));
    for step in 0..6 {
        let long = String::from_iter((0..4000).map(|_| rng.random_range('!'..='~')));
        issue(&mut net, 0, &alert(0, [1000 + step, 0], Some(&long)));
        net.run(HOUR_S / 2);
    }
    (1..3).for_each(|node| net.start(node));
    net.run(900);
    assert_eq!(net.status(1).bulletins.live_alerts, 6);
    let flood = alert(0, [2000, 0], Some("Leave the lower town"));
    issue(&mut net, 0, &flood);
    net.run(30);
    assert!(alerts_told(&net, 2).contains(flood.bytes()));
}

/// The first node wrote both, when it had a second plan and one alert. They never change.
#[test]
fn records_and_a_sticks_file_of_the_first_version_open() {
    let (mut net, flood) = (Net::new(&chain(2)), alert(0, [1000, 0], Some("Leave the lower town")));
    net.sites[1].is_deaf = true;
    net.kill(0);
    let config = harbor_store::Config { quota_bytes: 16 << 20, seed: 1 };
    let mut store =
        harbor_store::Store::open(std::mem::take(&mut net.sites[0].disk), config, |_, _| {}).unwrap();
    let records: Vec<Vec<u8>> = postcard::from_bytes(include_bytes!("records-1.bin")).unwrap();
    records.iter().for_each(|record| _ = store.put(record).unwrap());
    assert!(store.drive(0));
    net.sites[0].disk = store.into_disk();
    net.start(0);
    assert_holds(&mut net, 0, &[&flood]);

    let file = bytes::Bytes::from_static(include_bytes!("stick-1.bulletins"));
    assert_eq!(net.stick(1, Request::ImportBulletins(file)), Output::ImportedBulletins { new: 2 });
}

#[test]
fn an_age_on_a_stick_ends_no_alert() {
    let (mut net, flood) = (Net::new(&chain(2)), alert(0, [1000, 0], Some("Leave the lower town")));
    let file = include_bytes!("stick-1.bulletins");
    let mut entries: Vec<(BulletinId, u32, Vec<u8>)> = postcard::from_bytes(&file[8..]).unwrap();
    entries.iter_mut().for_each(|entry| entry.1 = 1 << 20);
    net.stick(1, Request::ImportBulletins(postcard::to_extend(&entries, file[..8].to_vec()).unwrap().into()));
    assert_holds(&mut net, 1, &[&flood]);
}

#[test]
fn a_neighbour_who_is_heard_again_after_an_outage_soon_has_the_alert() {
    for outage_s in [280, 700, 1500, 2000] {
        let (mut net, flood) = (Net::new(&chain(2)), alert(0, [1000, 0], Some("Leave the lower town")));
        net.sites.iter_mut().for_each(|site| site.is_deaf = true);
        issue(&mut net, 0, &flood);
        net.run(outage_s);
        net.sites.iter_mut().for_each(|site| site.is_deaf = false);
        net.send_mail(1, 0);
        net.run(45);
        assert_holds(&mut net, 1, &[&flood]);
    }
}

#[test]
fn an_app_is_told_an_alerts_age() {
    let (mut net, flood) = (Net::new(&chain(2)), alert(0, [1000, 0], Some("Leave the lower town")));
    issue(&mut net, 0, &flood);
    net.run(HOUR_S);
    net.attach(1);
    let [Bulletin::Alert { age, .. }] = net.sites[1].told[..] else { panic!("{:?}", net.sites[1].told) };
    assert!((HOUR_S - 120..=HOUR_S).contains(&age.as_secs()), "{age:?}");
}

fn ages_told(net: &mut Net, node: usize) -> Vec<Duration> {
    net.attach(node);
    let age = |told: &Bulletin| if let Bulletin::Alert { age, .. } = told { Some(*age) } else { None };
    net.sites[node].told.iter().filter_map(age).collect()
}

#[test]
fn an_update_keeps_its_age_on_a_stick_unless_that_has_been_altered() {
    for is_altered in [false, true] {
        let (mut net, flood) = (Net::new(&chain(2)), alert(0, [1000, 0], Some("Flood watch")));
        issue(&mut net, 0, &flood);
        net.run(30);
        net.sites[1].is_deaf = true;
        let update = Alert { kept_s: 86_400, ..alert(0, [1100, 100], Some("Leave now")).alert() };
        issue(&mut net, 0, &Signed::new(&app_key(0), update).unwrap());
        net.run(7 * HOUR_S);
        let Output::Bulletins(file) = net.stick(0, Request::ExportBulletins) else { panic!("no file") };
        let mut file = file.to_vec();
        *file.last_mut().unwrap() ^= u8::from(is_altered);
        let answer = net.stick(1, Request::ImportBulletins(file.into()));
        assert_eq!(matches!(answer, Output::Refused(_)), is_altered);
        assert_eq!(ages_told(&mut net, 1), [Duration::from_secs(if is_altered { 0 } else { 7 * HOUR_S })]);
    }
}

/// The first node wrote it, when its one alert was an hour old. It never changes.
#[test]
fn a_sticks_file_of_the_second_version_opens() {
    let (mut net, file) =
        (Net::new(&chain(2)), bytes::Bytes::from_static(include_bytes!("stick-2.bulletins")));
    assert_eq!(net.stick(1, Request::ImportBulletins(file)), Output::ImportedBulletins { new: 1 });
    assert_eq!(ages_told(&mut net, 1), [Duration::from_secs(HOUR_S)]);
}

#[test]
fn a_neighbour_who_comes_back_from_an_outage_and_says_nothing_has_the_alert_in_two_minutes() {
    for outage_s in [280, 700, 1500, 2000, 2600, 20_000] {
        let (mut net, flood) = (Net::new(&chain(2)), alert(0, [1000, 0], Some("Leave the lower town")));
        net.sites.iter_mut().for_each(|site| site.is_deaf = true);
        issue(&mut net, 0, &flood);
        net.run(outage_s);
        net.sites.iter_mut().for_each(|site| site.is_deaf = false);
        net.run(120);
        assert_holds(&mut net, 1, &[&flood]);
    }
}

#[test]
fn an_app_is_told_of_a_neighbours_clock_for_as_long_as_that_is_ahead() {
    let mut region = chain(2);
    region.nodes[0].kind = Gateway;
    let (mut net, day) = (Net::new(&region), Duration::from_secs(24 * HOUR_S));
    let set_clock =
        |net: &mut Net, node, lead| net.give(node, Input::WallClock(net.now + lead - Instant::ZERO));
    set_clock(&mut net, 1, 10 * day);
    net.run(HOUR_S);
    set_clock(&mut net, 0, 9 * day);
    net.run(30);
    net.attach(0);
    let [Bulletin::LaterClock(Some(later))] = net.sites[0].told[..] else {
        panic!("{:?}", net.sites[0].told)
    };
    assert!(net.now + 10 * day - later < Duration::from_secs(5));
    assert_eq!(net.sites[1].told, []);
    set_clock(&mut net, 0, 10 * day);
    assert_eq!(net.sites[0].told[1..], [Bulletin::LaterClock(None)]);
}

#[test]
fn a_fast_node_bounds_an_age_by_its_count_then_by_what_that_showed_and_else_by_its_neighbours() {
    let mut region = chain(3);
    region.nodes[2].kind = Gateway;
    let mut net = Net::new(&region);
    let set_clock = |net: &mut Net, node, lead_h: u64| {
        net.give(node, Input::WallClock(net.now + Duration::from_secs(lead_h * HOUR_S) - Instant::ZERO));
    };
    let oldest_h = |net: &Net, node: usize| {
        let oldest =
            |told: &Bulletin| if let Bulletin::Alert { oldest, .. } = told { Some(*oldest) } else { None };
        net.sites[node]
            .told
            .iter()
            .rev()
            .find_map(oldest)
            .expect("an alert")
            .map(|age| age.as_secs() / HOUR_S)
    };
    // All of them, so that none is a witness.
    let restart = |net: &mut Net, leads_h: &[u64]| {
        (0..3).for_each(|node| net.kill(node));
        net.run(HOUR_S);
        (0..3).for_each(|node| net.start(node));
        (1..).zip(leads_h).for_each(|(node, &lead_h)| set_clock(net, node, lead_h));
    };
    set_clock(&mut net, 1, 96);
    issue(&mut net, 0, &alert(0, [120, 0], Some("Leave the lower town")));
    net.run(HOUR_S + 60);
    (1..3).for_each(|node| net.attach(node));
    assert_eq!([1, 2].map(|node| oldest_h(&net, node)), [Some(1); 2]);
    restart(&mut net, &[96]);
    assert_eq!(oldest_h(&net, 1), Some(2));

    // Nothing tells this from four days with the power off, until a neighbour's clock is right.
    restart(&mut net, &[96, 96]);
    net.run(60);
    assert_eq!(oldest_h(&net, 2), None);
    restart(&mut net, &[0, 96]);
    net.run(60);
    assert_eq!(oldest_h(&net, 2), Some(4));
}

#[test]
fn an_order_that_came_as_replaced_is_fetched_again_once_the_neighbour_has_the_plan_that_revokes_the_thief() {
    let (mut region, flood) = (chain(2), alert(0, [1000, 0], Some("Leave the lower town")));
    let mut net = Net::new(&region);
    (net.sites[0].longest_bytes, net.sites[1].is_deaf) = (60, true);
    [flood.clone(), cancellation_of(&flood)].iter().for_each(|alert| issue(&mut net, 0, alert));
    region.alerters.pop();
    net.ask(1, BulletinRequest::Publish(sign(&region, 2)));
    net.run(120);
    net.sites[1].is_deaf = false;
    net.run(600);
    assert_eq!(net.serials(), [1, 2]);
    assert_holds(&mut net, 1, &[]);
    net.sites[0].longest_bytes = usize::MAX;
    net.run(HOUR_S);
    assert_holds(&mut net, 1, &[&flood]);
}

#[test]
fn a_node_takes_a_warning_that_was_begun_before_it_heard_that_its_alerter_had_left() {
    let mut region = chain(2);
    let (mut net, before) = (Net::new(&region), plan(&region, 1));
    let set_clock = |net: &mut Net, unix_s| net.give(1, Input::WallClock(Duration::from_secs(unix_s)));
    region.alerters.remove(0);
    let mut left_out = plan(&region, 1000);
    left_out.keep_former([&before]);
    net.sites[0].is_deaf = true;
    set_clock(&mut net, 2000);
    net.ask(1, BulletinRequest::Publish(operator().sign(&left_out).into()));
    net.run(600);
    net.kill(1);
    let [early, late] = [1500, 2500].map(|date_s| alert(0, [date_s, 0], Some("Leave")));
    for alert in [&early, &late] {
        let age = Duration::from_secs(2600 - u64::from(alert.issued_s));
        net.ask(0, BulletinRequest::Issue { alert: alert.bytes().clone(), age, is_age_whole: true });
    }
    net.start(1);
    set_clock(&mut net, 3000);
    net.sites[0].is_deaf = false;
    net.run(HOUR_S);
    assert_holds(&mut net, 1, &[&early]);
    net.kill(0);
    net.wipe(1);
    assert_holds(&mut net, 1, &[&early]);
}

/// Node 1 takes a plan that leaves an alerter out, and node 0, of this `kind`, misses it. Her alerts there are from ten
/// minutes before and after. Node 1's clock has one lead until `meanwhile`, and then the other. Returns which it takes.
fn taken_from_a_former_alerter(kind: NodeKind, lead_s: [i64; 2], meanwhile: fn(&mut Net)) -> [bool; 2] {
    let unix_s = |net: &Net| 100_000 + (net.now - Instant::ZERO).as_secs();
    let set_clock = |net: &mut Net, node, lead_s| {
        net.give(node, Input::WallClock(Duration::from_secs(unix_s(net).saturating_add_signed(lead_s))))
    };
    let mut region = chain(2);
    region.nodes[0].kind = kind;
    let (mut net, before) = (Net::new(&region), plan(&region, 1));
    region.alerters.remove(0);
    let mut left_out = plan(&region, 1000);
    left_out.keep_former([&before]);
    set_clock(&mut net, 0, lead_s[0].min(0));
    set_clock(&mut net, 1, lead_s[0].max(0));
    net.run(600);
    (0..2).for_each(|node| net.sites[node].is_deaf = true);
    let warn = |net: &mut Net| {
        let alert = alert(0, [unix_s(net) as u32, 0], Some("Leave"));
        issue(net, 0, &alert);
        net.run(600);
        alert
    };
    let early = warn(&mut net);
    net.ask(1, BulletinRequest::Publish(operator().sign(&left_out).into()));
    net.run(600);
    let late = warn(&mut net);
    meanwhile(&mut net);
    set_clock(&mut net, 1, lead_s[1]);
    net.sites[1].is_deaf = false;
    net.run(600);
    net.sites[0].is_deaf = false;
    net.run(HOUR_S);
    net.attach(1);
    [early, late].map(|it| alerts_told(&net, 1).contains(it.bytes()))
}

fn restart(net: &mut Net) {
    net.kill(1);
    net.start(1);
}

#[test]
fn a_wiped_node_knows_when_it_heard_that_an_alerter_had_left() {
    assert_eq!(taken_from_a_former_alerter(Gateway, [0, 0], |net| net.wipe(1)), [true, false]);
}

#[test]
fn a_fast_clock_lets_no_former_alerter_warn() {
    for lead_s in [[3600, 3600], [3600, 0]] {
        for meanwhile in [|_: &mut Net| {}, restart] {
            assert_eq!(taken_from_a_former_alerter(Gateway, lead_s, meanwhile), [true, false], "{lead_s:?}");
        }
        // A radio that serves no apps doesn't tell its clock to one that is ahead.
        assert_eq!(taken_from_a_former_alerter(Radio, lead_s, |_| {}), [true, false]);
    }
}

/// A first lead that is below zero is node 0's.
#[test]
fn a_slow_neighbour_costs_no_warning_from_before_its_alerter_left() {
    assert_eq!(taken_from_a_former_alerter(Gateway, [-3600, 0], restart), [true, false]);
}

fn long_outage(net: &mut Net) {
    net.kill(1);
    net.run(HOUR_S);
    net.start(1);
}

#[test]
fn a_former_alerter_cannot_warn_at_a_fast_node_that_was_put_right_in_a_long_outage() {
    for kind in [Gateway, Radio] {
        assert_eq!(taken_from_a_former_alerter(kind, [3600, 0], long_outage), [true, false]);
        let outage_and_wipe = |net: &mut Net| {
            net.wipe(1);
            net.run(1);
            long_outage(net);
        };
        assert_eq!(taken_from_a_former_alerter(kind, [3600, 0], outage_and_wipe), [true, false]);
    }
}

/// Apps say that it is from a former alerter.
#[test]
fn with_no_witness_such_a_node_bars_no_warning_from_before_its_alerter_left() {
    let outage_of_both = |net: &mut Net| {
        net.kill(0);
        long_outage(net);
        net.start(0);
    };
    assert!(taken_from_a_former_alerter(Gateway, [3600, 0], outage_of_both)[0]);
}

/// The most that its apps have last been told that an alert's age can be.
fn oldest(net: &Net, node: usize) -> Option<Duration> {
    let oldest =
        |told: &Bulletin| if let Bulletin::Alert { oldest, .. } = told { Some(*oldest) } else { None };
    net.sites[node].told.iter().rev().find_map(oldest).expect("an alert")
}

/// Node 0 takes an alert that a slow clock has dated, and is off for ten minutes before it passes that on. These others
/// are off with it. Returns the bound on its age at the far end.
fn oldest_after_an_outage(others: &[usize], meanwhile: fn(&mut Net)) -> Option<Duration> {
    let mut net = Net::new(&chain(4));
    net.sites[1].is_deaf = true;
    issue(&mut net, 0, &alert(0, [1000, 0], Some("Leave")));
    net.run(60);
    [0].iter().chain(others).for_each(|&node| net.kill(node));
    net.run(600);
    net.sites[1].is_deaf = false;
    [0].iter().chain(others).for_each(|&node| net.start(node));
    meanwhile(&mut net);
    net.run(600);
    net.attach(3);
    let told = oldest(&net, 3);
    net.run(6 * HOUR_S);
    let before = net.airtime;
    net.run(24 * HOUR_S);
    assert_eq!(net.airtime, before, "nobody asks for ever");
    told
}

/// With that bound an app sounds it whatever its date, as the client's tests of whole ages show.
#[test]
fn a_neighbour_that_stayed_up_bounds_the_age_of_an_alert_whose_node_restarted_before_passing_it_on() {
    let restart_again = |net: &mut Net| {
        net.kill(0);
        net.start(0);
    };
    for meanwhile in [|_: &mut Net| {}, restart_again] {
        let told = oldest_after_an_outage(&[2, 3], meanwhile).expect("a bound");
        assert!(told.abs_diff(Duration::from_secs(1260)) < Duration::from_secs(10), "{told:?}");
    }
    assert_eq!(oldest_after_an_outage(&[1], |_| {}), None);
}

#[test]
fn an_order_that_was_cancelled_while_a_modem_hung_is_not_sent_after_its_reset() {
    let (mut net, flood) = (Net::new(&chain(2)), alert(0, [1000, 0], Some("Leave")));
    let cancellation = cancellation_of(&flood);
    net.sites[0].is_hung = true;
    for alert in [&flood, &cancellation] {
        issue(&mut net, 0, alert);
        net.run(15);
    }
    net.sites[0].is_hung = false;
    for event in [ModemEvent::Detached, ModemEvent::Attached] {
        net.give(0, Input::Modem(ChannelId(0), event));
    }
    net.run(HOUR_S);
    assert_eq!(alerts_told(&net, 1).first(), Some(cancellation.bytes()));
}
