//! When a CAP file's warning ends, whichever clock is wrong.

use harbor_engine::api::Alert;

use super::*;

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(86_400);

/// It then has no gateway.
fn restart(app: &mut App) {
    app.engine = Engine::open(Database::open(&app.database.0).unwrap(), NOW).unwrap();
}

fn unix_s(time: Instant) -> u32 {
    (time - Instant::ZERO).as_secs() as u32
}

#[test]
fn an_alert_expires_when_its_file_says_whichever_clock_is_wrong() {
    let (hour, wall_s) = (Duration::from_secs(3600), unix_s(WALL));
    let file = include_str!("../../../../operator/cap/tests/flood.xml")
        .replace("2027-03-14T12:30:00-05:00", "2027-01-15T03:00:00-00:00");
    let earlier = Instant::ZERO + (WALL - Instant::ZERO - 3 * hour);
    // The file has an hour left, or expired an hour ago, by the device's clock.
    for (gateways, expires, expires_s) in [
        (earlier, "07", wall_s - 3600),
        (earlier, "09", wall_s + 3600),
        (WALL + 3 * hour, "09", wall_s + 3600),
    ] {
        let (mut desk, _) = coast();
        desk.attach(gateways);
        let file = file.replace("2027-03-14T18:30:00-05:00", &format!("2027-01-15T{expires}:00:00-00:00"));
        let mut file = Command::IssueCap { file: Base64(file.into()), everywhere: true, now_s: None };
        if expires_s < unix_s(gateways.max(WALL)) {
            assert_asks(&mut desk, file.clone());
            file = at_told_time(file, gateways.min(WALL));
        }
        desk.ask(file).unwrap();
        let alert = &desk.engine.status().alerts[0];
        let date_s = unix_s(gateways.min(WALL));
        assert_eq!((alert.issued_s, alert.expires_s), (date_s, Some(expires_s)));
    }
}

fn days_ago(days: u32) -> Instant {
    Instant::ZERO + (WALL - Instant::ZERO - days * DAY)
}

/// A file that was sent two days ago.
fn issue_old(desk: &mut App, expires: &str) -> Result<(), Problem> {
    desk.ask(old_file(expires))
}

fn at_told_time(file: Command, time: Instant) -> Command {
    let Command::IssueCap { file, everywhere, .. } = file else { panic!("it is a file") };
    Command::IssueCap { file, everywhere, now_s: Some(unix_s(time)) }
}

fn assert_asks(desk: &mut App, file: Command) {
    assert!(desk.ask(file).unwrap_err().to_string().contains("say what time it is"));
    assert!(desk.engine.status().alerts.is_empty());
}

fn old_file(expires: &str) -> Command {
    let file = format!(
        "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>1</identifier><sender>office</sender>\
         <sent>2027-01-13T08:00:00-00:00</sent><status>Actual</status><msgType>Alert</msgType><scope>Public</scope>\
         <info>{expires}<headline>Boil water</headline></info></alert>"
    );
    Command::IssueCap { file: Base64(file.into()), everywhere: true, now_s: None }
}

#[test]
fn a_file_with_no_end_lasts_a_day_from_its_issue_at_a_slow_gateway() {
    let (mut desk, mut ana) = coast();
    desk.attach(days_ago(3));
    issue_old(&mut desk, "").unwrap();
    ana.engine.handle_traffic(NOW, desk.issued());
    assert_eq!(ana.news(), [(AlertState::Current, "Boil water")]);
    assert_eq!(ana.engine.status().alerts[0].expires_s, Some(unix_s(WALL + DAY)));
}

#[test]
fn a_file_that_a_slow_device_opens_with_no_gateway_still_ends_when_it_says() {
    let wall_s = unix_s(WALL);
    for (expires, expires_s) in
        [("<expires>2027-01-15T09:00:00-00:00</expires>", wall_s + 3600), ("", wall_s + 2 * 86_400)]
    {
        let (mut desk, _) = coast();
        desk.engine.handle_traffic(NOW, [Traffic::Closed]);
        issue_old(&mut desk, expires).unwrap();
        restart(&mut desk);
        desk.attach(WALL + DAY);
        let alerts = &desk.engine.status().alerts;
        assert_eq!(Vec::from_iter(alerts.iter().map(|alert| alert.expires_s)), [Some(expires_s)]);
    }
}

/// It updates the one before it, if it says when that was sent. Times are a day of January and an hour.
fn dated_file(number: u32, earlier: Option<&str>, [sent, expires]: [&str; 2]) -> Command {
    let kind = if earlier.is_some() { "Update" } else { "Alert" };
    let references =
        earlier.map_or(String::new(), |at| format!("office,{},2027-01-{at}:00:00-00:00", number - 1));
    let file = format!(
        "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>{number}</identifier><sender>office</sender>\
         <sent>2027-01-{sent}:00:00-00:00</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>\
         <references>{references}</references>\
         <info><expires>2027-01-{expires}:00:00-00:00</expires><headline>Leave {number}</headline></info></alert>"
    );
    Command::IssueCap { file: Base64(file.into()), everywhere: true, now_s: None }
}

/// The lifetime and the end of its only alert, in hours, of which the end counts from this device's time.
fn term_hours(desk: &App) -> (u32, u32) {
    let [alert] = &desk.engine.status().alerts[..] else { panic!("it has one alert") };
    let (end_s, wall_s) = (alert.expires_s.unwrap(), unix_s(WALL));
    ((end_s - alert.issued_s) / 3600, (end_s - wall_s) / 3600)
}

#[test]
fn a_file_keeps_its_end_on_a_device_that_is_slower_than_an_alert_can_last() {
    for (sent, lifetime) in [("23T07", 4), ("15T07", 7 * 24)] {
        for is_attached in [false, true] {
            let (mut desk, _) = coast();
            match is_attached {
                true => desk.attach(WALL + 8 * DAY),
                false => desk.engine.handle_traffic(NOW, [Traffic::Closed]),
            }
            desk.ask(dated_file(1, None, [sent, "23T11"])).unwrap();
            restart(&mut desk);
            desk.attach(WALL + 8 * DAY);
            assert_eq!(term_hours(&desk), (lifetime, 8 * 24 + 3));
        }
    }
}

#[test]
fn an_update_that_a_slow_device_opens_with_no_gateway_ends_when_it_says() {
    let ((mut desk, _), true_time) = (coast(), WALL + Duration::from_secs(5 * 3600));
    desk.attach(true_time);
    desk.ask(dated_file(1, None, ["15T12", "15T16"])).unwrap();
    restart(&mut desk);
    desk.ask(dated_file(2, Some("15T12"), ["15T13", "15T14"])).unwrap();
    desk.attach(true_time);
    assert_eq!(term_hours(&desk), (1, 6));
}

#[test]
fn a_fast_device_with_no_gateway_takes_no_update_for_a_cancellation() {
    let ((mut desk, _), true_time) = (coast(), days_ago(1));
    desk.attach(true_time);
    desk.ask(dated_file(1, None, ["14T07", "16T11"])).unwrap();
    restart(&mut desk);
    assert!(desk.ask(dated_file(2, Some("14T07"), ["14T08", "14T11"])).is_err());
    assert_eq!(desk.engine.status().alerts[0].state, AlertState::Current);
    desk.attach(true_time);
    desk.ask(dated_file(2, Some("14T07"), ["14T08", "14T11"])).unwrap();
    assert_eq!(desk.engine.status().alerts[0].wordings[0].text, "Leave 2");
}

#[test]
fn an_update_that_ends_as_it_is_sent_is_an_all_clear_with_no_gateway_too() {
    let (mut desk, _) = coast();
    desk.ask(dated_file(1, None, ["15T06", "16T11"])).unwrap();
    restart(&mut desk);
    desk.ask(dated_file(2, Some("15T06"), ["15T07", "15T07"])).unwrap();
    assert_eq!(desk.engine.status().alerts[0].state, AlertState::Cancelled);
}

/// Each block has the kilometres north of its circle's centre, and its end. It refers to a file of 14T07.
fn zoned_file(kind: &str, sent: &str, blocks: &[(f64, Option<&str>)]) -> Command {
    let block = |&(north, end): &(f64, Option<&str>)| {
        let Position { latitude, longitude } = ORIGIN.at([0.0, north]);
        let expires =
            end.map_or(String::new(), |end| format!("<expires>2027-01-{end}:00:00-00:00</expires>"));
        format!(
            "<info>{expires}<headline>{kind}</headline><area><circle>{latitude},{longitude} 9</circle></area></info>"
        )
    };
    let file = format!(
        "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>{kind}</identifier><sender>office</sender>\
         <sent>2027-01-{sent}:00:00-00:00</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>\
         <references>office,Alert,2027-01-14T07:00:00-00:00</references>{}</alert>",
        String::from_iter(blocks.iter().map(block))
    );
    Command::IssueCap { file: Base64(file.into()), everywhere: false, now_s: None }
}

/// The state, words and end of Ana's news after so long.
fn news_after(ana: &mut App, time: Duration) -> Vec<(AlertState, &str, Option<u32>)> {
    ana.engine.handle_timeout(Now { wall: WALL + time, steady: Instant::ZERO + time });
    let news = ana.engine.status().alerts.iter().filter(|alert| alert.is_news);
    news.map(|alert| (alert.state, &*alert.wordings[0].text, alert.expires_s)).collect()
}

#[test]
fn a_fast_device_ends_no_block_of_an_update_early() {
    for has_gateway in [true, false] {
        let ((mut desk, mut ana), true_time) = (coast_at(days_ago(1)), days_ago(1));
        desk.ask(zoned_file("Alert", "14T07", &[(0.0, Some("16T07")), (30.0, Some("16T07"))])).unwrap();
        ana.engine.handle_traffic(NOW, desk.issued());
        assert_eq!(ana.news(), [(AlertState::Current, "Alert")]);
        restart(&mut desk);
        has_gateway.then(|| desk.attach(true_time));
        desk.ask(zoned_file("Update", "14T08", &[(0.0, Some("14T11")), (30.0, Some("16T08"))])).unwrap();
        desk.attach(true_time);
        ana.engine.handle_traffic(NOW, desk.issued());
        let end_s = Some(unix_s(true_time + 3 * HOUR));
        assert_eq!(news_after(&mut ana, 3 * HOUR - MINUTE), [(AlertState::Unsure, "Update", end_s)]);
    }
}

#[test]
fn a_warning_that_a_fast_device_opens_with_no_gateway_lasts_until_its_file_ends() {
    let (mut desk, mut ana) = coast_at(days_ago(1));
    restart(&mut desk);
    desk.ask(zoned_file("Alert", "14T07", &[(0.0, Some("15T09"))])).unwrap();
    desk.attach(days_ago(1));
    ana.engine.handle_traffic(NOW, desk.issued());
    let end_s = Some(unix_s(WALL + HOUR));
    assert_eq!(news_after(&mut ana, DAY + HOUR - MINUTE), [(AlertState::Unsure, "Alert", end_s)]);
    assert_eq!(news_after(&mut ana, DAY + HOUR + MINUTE), []);
}

#[test]
fn a_cancellation_that_a_fast_device_opens_with_no_gateway_takes_nothing_off_the_area_that_it_leaves() {
    let (mut desk, mut ana) = coast_at(days_ago(1));
    desk.ask(zoned_file("Alert", "14T07", &[(0.0, Some("14T11")), (30.0, Some("14T11"))])).unwrap();
    ana.engine.handle_traffic(NOW, desk.issued());
    restart(&mut desk);
    desk.ask(zoned_file("Cancel", "14T08", &[(30.0, None)])).unwrap();
    desk.attach(days_ago(1));
    ana.engine.handle_traffic(NOW, desk.issued());
    assert_eq!(ana.engine.status().alerts[0].nodes, ["south"]);
    let end_s = Some(unix_s(days_ago(1) + 3 * HOUR));
    assert_eq!(news_after(&mut ana, 3 * HOUR - MINUTE), [(AlertState::Unsure, "Alert", end_s)]);
}

#[test]
fn each_block_that_a_right_clock_opens_with_no_gateway_keeps_its_own_end() {
    let in_hours = |hours| (AlertState::Current, Some(unix_s(WALL + hours * HOUR)));
    for (sent, blocks, news) in [
        ("13T06", [(0.0, Some("13T07")), (30.0, Some("15T11"))], None),
        ("15T06", [(0.0, Some("15T07")), (0.0, Some("15T11"))], Some(in_hours(3))),
        ("13T06", [(0.0, Some("15T07")), (0.0, None)], Some(in_hours(24))),
        ("15T06", [(0.0, Some("15T09")), (0.0, None)], Some(in_hours(24))),
        ("07T08", [(0.0, Some("15T11")), (30.0, Some("19T08"))], Some(in_hours(3))),
        ("07T08", [(0.0, Some("29T08")), (30.0, Some("19T08"))], Some(in_hours(7 * 24))),
    ] {
        let (mut desk, mut ana) = coast();
        restart(&mut desk);
        desk.ask(zoned_file("Alert", sent, &blocks)).unwrap();
        desk.attach(WALL);
        ana.engine.handle_traffic(NOW, desk.issued());
        let had = news_after(&mut ana, Duration::ZERO).into_iter().map(|(state, _, end_s)| (state, end_s));
        assert_eq!(Vec::from_iter(had), Vec::from_iter(news), "{blocks:?}");
        let is_dated_now = |alert: &Alert| alert.issued_s.abs_diff(unix_s(WALL)) <= 1;
        assert!(desk.engine.status().alerts.iter().all(is_dated_now));
    }
}

#[test]
fn an_update_that_was_sent_before_its_warning_was_issued_ends_when_it_says() {
    for has_gateway in [false, true] {
        let ((mut desk, _), true_time) = (coast(), WALL + 5 * HOUR);
        let clock = Now { wall: true_time, ..NOW };
        desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), clock).unwrap();
        desk.engine.handle_command(clock, dated_file(1, None, ["15T10", "15T18"])).unwrap();
        // The device starts again, five hours slow.
        restart(&mut desk);
        has_gateway.then(|| desk.attach(true_time));
        desk.ask(dated_file(2, Some("15T10"), ["15T11", "15T14"])).unwrap();
        desk.attach(true_time);
        assert_eq!(desk.engine.status().alerts[0].expires_s, Some(unix_s(WALL + 6 * HOUR)));
    }
}

/// The device is a day fast. Its gateway's clock reads `first`, and is right from that gateway's next start.
fn all_clear_on_a_fast_device_with_no_gateway(first: Instant) -> Result<(), Problem> {
    let (mut desk, _) = coast_at(first);
    desk.engine.handle_traffic(NOW, [Traffic::Closed]);
    desk.attach_to(GatewayClock { unix: days_ago(1), run: 2, uptime: Instant::ZERO });
    desk.ask(dated_file(1, None, ["14T07", "14T11"])).unwrap();
    assert_eq!(desk.engine.status().alerts[0].state, AlertState::Unsure);
    restart(&mut desk);
    desk.ask(dated_file(2, Some("14T07"), ["14T08", "14T08"]))?;
    assert_eq!(desk.engine.status().alerts[0].state, AlertState::Cancelled);
    Ok(())
}

#[test]
fn a_fast_device_with_no_gateway_issues_an_all_clear_for_a_short_warning() {
    all_clear_on_a_fast_device_with_no_gateway(days_ago(1)).unwrap();
}

#[test]
fn a_fast_device_that_a_fast_gateway_once_bore_out_issues_an_all_clear_with_no_gateway() {
    all_clear_on_a_fast_device_with_no_gateway(WALL).unwrap();
}

#[test]
fn a_clock_that_was_right_and_is_set_days_ahead_unseen_keeps_no_file_from_its_alert() {
    for (ends, state) in [("15T08", AlertState::Cancelled), ("20T08", AlertState::Current)] {
        let (mut desk, mut ana) = coast();
        desk.ask(dated_file(1, None, ["15T07", "15T11"])).unwrap();
        ana.engine.handle_traffic(NOW, desk.issued());
        let fast = Now { wall: WALL + 3 * DAY, ..NOW };
        desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), fast).unwrap();
        desk.engine.handle_command(fast, dated_file(2, Some("15T07"), ["15T08", ends])).unwrap();
        restart(&mut desk);
        desk.attach(WALL);
        ana.engine.handle_traffic(NOW, desk.issued());
        assert_eq!(Vec::from_iter(ana.engine.status().alerts.iter().map(|alert| alert.state)), [state]);
    }
}

#[test]
fn a_fast_gateway_takes_nothing_off_a_file_that_waited_for_it() {
    let (mut desk, _) = coast();
    desk.engine.handle_traffic(NOW, [Traffic::Closed]);
    desk.ask(dated_file(1, None, ["15T08", "15T11"])).unwrap();
    desk.attach(WALL + Duration::from_secs(2 * 3600));
    assert_eq!(term_hours(&desk), (3, 3));
}

/// The gateway's clock reads a time at which the file was in force.
fn is_issued_at_slow_gateway(neighbours: Option<Instant>) -> bool {
    let (mut desk, _) = coast();
    desk.attach(days_ago(2) + DAY / 2);
    desk.engine.handle_traffic(NOW, [Traffic::Packet(ToApp::Bulletin(Bulletin::LaterClock(neighbours)))]);
    issue_old(&mut desk, "<expires>2027-01-14T08:00:00-00:00</expires>").is_ok()
}

#[test]
fn an_expired_file_is_refused_where_a_neighbour_shows_the_gateway_to_be_slow() {
    assert_eq!([WALL, WALL + DAY].map(Some).map(is_issued_at_slow_gateway), [false, false]);
}

#[test]
fn an_expired_file_is_refused_where_its_own_date_shows_the_gateway_to_be_slow() {
    for (day, is_issued) in [(14, false), (16, true)] {
        let (mut desk, _) = coast();
        desk.attach(days_ago(3));
        let expires = format!("<expires>2027-01-{day}T08:00:00-00:00</expires>");
        assert_eq!(issue_old(&mut desk, &expires).is_ok(), is_issued);
    }
}

/// A slow gateway and a fast laptop, which may have signed the plan, give the same readings.
#[test]
fn the_alerter_is_asked_the_time_for_a_file_that_has_expired_by_one_of_two_clocks() {
    for (is_plan_new, is_gateway_slow) in [(false, false), (false, true), (true, false), (true, true)] {
        let ((mut desk, _), gateways) = (coast(), days_ago(2) + DAY / 2);
        let mut plan = desk.plan.clone();
        plan.serial = if is_plan_new { unix_s(WALL).into() } else { plan.serial + 1 };
        desk.take(&plan);
        desk.attach(gateways);
        let file = old_file("<expires>2027-01-14T08:00:00-00:00</expires>");
        assert_asks(&mut desk, file.clone());
        let outcome = desk.ask(at_told_time(file, if is_gateway_slow { WALL } else { gateways }));
        assert_eq!(outcome.is_err(), is_gateway_slow);
    }
}

#[test]
fn of_two_blocks_in_a_row_only_the_one_for_the_alerters_time_sounds() {
    let file = "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>1</identifier><sender>office</sender>\
        <sent>2027-01-14T08:00:00-00:00</sent><status>Actual</status><msgType>Alert</msgType><scope>Public</scope>\
        <info><expires>2027-01-15T07:00:00-00:00</expires><headline>Leave</headline></info>\
        <info><effective>2027-01-15T07:00:00-00:00</effective><headline>Return</headline></info></alert>";
    let file = Command::IssueCap { file: Base64(file.into()), everywhere: true, now_s: None };
    for (time, words) in [(days_ago(1), "Leave"), (WALL, "Return")] {
        for has_gateway in [false, true] {
            let (mut desk, _) = coast();
            restart(&mut desk);
            has_gateway.then(|| desk.attach(days_ago(1)));
            assert_asks(&mut desk, file.clone());
            desk.ask(at_told_time(file.clone(), time)).unwrap();
            assert_eq!(desk.engine.status().alerts[0].wordings[0].text, words);
        }
    }
}

#[test]
fn a_long_warning_stays_cancelled_for_as_long_as_its_file_runs() {
    let file = |name, sent, kind| {
        let file = format!(
            "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>{name}</identifier><sender>office</sender>\
             <sent>2027-01-15T07:{sent}:00-00:00</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>\
             <references>office,boil,2027-01-15T07:10:00-00:00</references>\
             <info><expires>2027-06-01T08:00:00-00:00</expires><headline>Boil water</headline></info></alert>"
        );
        Command::IssueCap { file: Base64(file.into()), everywhere: true, now_s: None }
    };
    for (days, is_cancelled) in [(16, true), (100, true), (100, false)] {
        let (mut desk, _) = coast();
        if is_cancelled {
            desk.ask(file("end", 20, "Cancel")).unwrap_err();
        }
        let later = Now { wall: WALL + days * DAY, steady: Instant::ZERO + days * DAY };
        assert_eq!(desk.engine.handle_command(later, file("boil", 10, "Alert")).is_err(), is_cancelled);
    }
}

/// A slow gateway that is alone and a fast laptop give the app the same readings.
#[test]
fn a_fresh_file_that_has_expired_by_one_of_two_clocks_says_that_it_may_be_out_of_date() {
    for (expires, is_unsure) in [("15T06", true), ("15T09", false)] {
        let (mut desk, mut ana) =
            coast_at(Instant::ZERO + (WALL - Instant::ZERO - Duration::from_secs(4 * 3600)));
        desk.ask(dated_file(1, None, ["15T04", expires])).unwrap();
        ana.engine.handle_traffic(NOW, desk.issued());
        assert_eq!(ana.engine.status().alerts[0].is_time_unsure, is_unsure);
    }
}
