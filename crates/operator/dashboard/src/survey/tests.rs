use std::time::Instant;

use harbor_health::Record;
use harbor_region::{Desk, Region};

use super::*;

/// ```text
/// isle ··· hall --fiber-- mast --fiber-- farm
///           )) barn
/// ```
const REGION: &str = r#"
node = [
    { name = "hall", kind = "gateway", storage_mib = 64 },
    { name = "mast", kind = "gateway", storage_mib = 64 },
    { name = "farm", kind = "gateway", storage_mib = 64 },
    { name = "isle", kind = "gateway", storage_mib = 64 },
    { name = "barn", kind = "radio", storage_mib = 64 },
]
link = [
    { name = "sky", a = "hall", b = "isle", carrier = "satellite", rate_bps = 9600, every_s = 3600, for_s = 60 },
    { name = "near", a = "hall", b = "mast", carrier = "fiber", rate_bps = 1000000 },
    { name = "far", a = "mast", b = "farm", carrier = "fiber", rate_bps = 1000000 },
]
channel = [{ name = "bay", members = ["hall", "barn"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, duty = 0.1 }]
"#;
const BARN: u32 = 4;

fn plan() -> Plan {
    Plan::with_seeded_keys(Region::parse(REGION).expect("a sound region"), 1).0
}

/// Each node's report has an age in minutes, and its bits for links that are down.
fn answer(plan: &Plan, from: u32, reports: [(u64, u64); 5]) -> Answer {
    let heard = (0..).zip(reports).map(|(node, (minutes, links_down))| Heard {
        node: NodeId(node),
        age: Duration::from_secs(60 * minutes),
        overdue_after: Duration::from_secs(if node == BARN { 900 } else { 180 }),
        by_radio: node == BARN,
        is_far: false,
        record: Record { plan: plan.serial as u32, links_down, ..Record::default() }.encode().into(),
    });
    let key = *plan.key(NodeId(from)).expect("every node has a key");
    Answer {
        address: String::new(),
        key,
        heard: heard.collect(),
        held_serial: None,
        borders: Vec::new(),
        at: Instant::now(),
    }
}

/// In the plan's order.
fn states(survey: &Survey) -> Vec<&'static str> {
    let mut nodes = Vec::from_iter(&survey.nodes);
    nodes.sort_by_key(|it| it.node);
    nodes.into_iter().map(Sighting::state_words).collect()
}

#[test]
fn a_dead_node_differs_from_one_behind_it_and_the_cut_is_drawn() {
    let plan = plan();
    let hall = answer(&plan, 0, [(0, 0b11), (5, 0), (5, 0), (0, 0), (0, 0)]);
    let survey = Survey::of(&plan, &[], std::slice::from_ref(&hall));
    assert_eq!(states(&survey), ["up", "overdue", "cut off", "up", "up"]);
    assert_eq!(survey.cut_links, [LinkId(1)].into());
    let page = crate::page::draw(&survey, false);
    assert_eq!((page.matches("link fiber cut").count(), page.matches("class=\"unknown\"").count()), (1, 1));
    let place = |words| page.find(words).expect(words);
    assert!(place("its link to hall is cut") < place("Map of the region"));

    let farm = answer(&plan, 2, [(5, 0), (0, 0b01), (0, 0), (5, 0), (20, 0)]);
    let survey = Survey::of(&plan, &[], &[hall, farm]);
    assert_eq!(states(&survey), ["up", "cut off", "cut off", "up", "up"]);
    assert!(survey.to_string().contains("it is running, as farm knows"));
}

#[test]
fn a_silent_radio_node_is_not_called_up() {
    let plan = plan();
    for (minutes, state) in [(1, "up"), (4, "was up"), (11, "late"), (16, "overdue")] {
        let answers = [answer(&plan, 0, [(0, 0), (0, 0), (0, 0), (0, 0), (minutes, 0)])];
        assert_eq!(states(&Survey::of(&plan, &[], &answers))[BARN as usize], state);
    }
}

#[test]
fn a_closed_window_is_no_trouble_until_one_is_missed() {
    let plan = plan();
    for (minutes, state, is_well) in [(50, "no window", true), (70, "overdue", false)] {
        let survey =
            Survey::of(&plan, &[], &[answer(&plan, 0, [(0, 0b01), (0, 0), (0, 0), (minutes, 0), (0, 0)])]);
        assert_eq!((states(&survey)[3], survey.is_well()), (state, is_well));
    }
}

#[test]
fn a_stuck_emergency_comes_first_with_its_reason() {
    let plan = plan();
    let mut hall = answer(&plan, 0, [(0, 0), (5, 0), (5, 0), (0, 0), (0, 0)]);
    hall.heard[4].record =
        Record { plan: plan.serial as u32, hindrance: 3, ..Record::default() }.encode().into();
    let said = Survey::of(&plan, &[], &[hall]).to_string();
    let lines = Vec::from_iter(said.lines());
    assert!(lines[0].starts_with("1 node with a stuck emergency"), "{said}");
    assert!(
        lines[1].starts_with("barn") && lines[1].ends_with("because a modem has used up its duty"),
        "{said}"
    );
}

#[test]
fn a_node_whose_first_report_has_yet_to_come_is_not_called_cut_off() {
    let plan = plan();
    let [mut hall, farm] = [0, 2].map(|from| answer(&plan, from, [(0, 0); 5]));
    hall.heard.retain(|heard| heard.node != NodeId(BARN));
    let survey = Survey::of(&plan, &[], &[hall, farm]);
    assert_eq!(states(&survey)[BARN as usize], "running");
    let said = survey.to_string();
    assert!(said.contains("it is running, as farm knows") && !said.contains("not heard"), "{said}");
}

#[test]
fn the_lines_for_a_terminal_keep_apostrophes_and_their_columns() {
    let region = REGION.replace("\"barn\"", "\"St Mary's Barn on the Upper Road\"");
    let plan = Plan::with_seeded_keys(Region::parse(&region).expect("a sound region"), 1).0;
    let lines = Survey::of(&plan, &[], &[answer(&plan, 0, [(0, 0); 5])]).to_string();
    assert!(lines.contains("St Mary's Barn"), "{lines}");
    let columns = BTreeSet::from_iter(lines.lines().skip(1).map(|line| line.find(" up ")));
    assert_eq!(columns.len(), 1, "{lines}");
}

#[test]
fn a_plan_whose_serial_ends_like_the_running_ones_is_not_taken_to_have_come() {
    let mut plan = plan();
    let hall = [answer(&plan, 0, [(0, 0); 5])];
    assert!(Survey::of(&plan, &[], &hall).is_well());
    plan.serial += 1 << 16;
    let survey = Survey::of(&plan, &[], &hall);
    assert!(!survey.is_well() && survey.nodes.iter().all(|node| !node.has_latest_plan));

    let mut alone = answer(&plan, 0, [(0, 0); 5]);
    alone.heard[3] = hall[0].heard[3].clone();
    let behind = Survey::of(&plan, &[], &[alone]).nodes.into_iter().filter(|node| !node.has_latest_plan);
    assert_eq!(Vec::from_iter(behind.map(|it| it.node)), [NodeId(3)]);
}

#[test]
fn a_dead_node_and_its_link_are_named_as_soon_as_its_neighbour_has_lost_it() {
    let plan = plan();
    let mut hall = answer(&plan, 0, [(0, 0b11), (0, 0), (0, 0), (0, 0), (0, 0)]);
    // In its first seconds, the hall may only have yet to say that the link is up.
    assert_eq!(states(&Survey::of(&plan, &[], std::slice::from_ref(&hall))), ["up"; 5]);
    let uptime = Duration::from_secs(60);
    hall.heard[0].record =
        Record { plan: plan.serial as u32, uptime, links_down: 0b11, ..Record::default() }.encode().into();
    let survey = Survey::of(&plan, &[], std::slice::from_ref(&hall));
    assert_eq!(states(&survey), ["up", "unreachable", "cut off", "up", "up"]);
    assert!(survey.headline().starts_with("1 node unreachable (mast), 1 node cut off"), "{survey}");
    assert!(crate::page::draw(&survey, false).contains("Links down: near."));

    // The farm has the mast's last report too, which is no sign of life.
    let farm = answer(&plan, 2, [(0, 0), (1, 0), (0, 0b1), (0, 0), (0, 0)]);
    let survey = Survey::of(&plan, &[], &[hall, farm]);
    assert_eq!(states(&survey), ["up", "unreachable", "cut off", "up", "up"]);
    assert_eq!(survey.to_string().matches("it is running").count(), 1);
    assert_eq!(survey.cut_links, [LinkId(1), LinkId(2)].into());
}

#[test]
fn old_news_of_a_far_node_is_no_trouble_until_no_journey_could_explain_it() {
    let plan = plan();
    for (hours, state, mood) in [(3, "old news", Mood::Good), (13, "overdue", Mood::Bad)] {
        let mut hall = answer(&plan, 0, [(0, 0), (0, 0), (0, 0), (0, 0), (60 * hours, 0)]);
        hall.heard[4].is_far = true;
        let survey = Survey::of(&plan, &[], &[hall]);
        assert_eq!((states(&survey)[4], survey.mood()), (state, mood));
    }
    for (hours, mood) in [(1, Mood::Doubtful), (13, Mood::Bad)] {
        let (mut hall, uptime) = (answer(&plan, 0, [(0, 0); 5]), Duration::from_secs(3600 * hours));
        hall.heard[0].record =
            Record { plan: plan.serial as u32, uptime, ..Record::default() }.encode().into();
        hall.heard.pop();
        assert_eq!(Survey::of(&plan, &[], &[hall]).mood(), mood);
    }
}

#[test]
fn a_stuck_call_that_only_another_gateway_has_heard_of_is_shown() {
    let plan = plan();
    let hall = answer(&plan, 0, [(0, 0), (0, 0), (0, 0), (0, 0), (5, 0)]);
    let mut farm = answer(&plan, 2, [(0, 0); 5]);
    farm.heard[4].record =
        Record { plan: plan.serial as u32, hindrance: 1, ..Record::default() }.encode().into();
    assert!(
        Survey::of(&plan, &[], &[hall, farm]).headline().starts_with("1 node with a stuck emergency (barn)")
    );
}

#[test]
fn a_key_is_not_called_revoked_while_a_node_trusts_it() {
    let (mut old, mut new) = (plan(), plan());
    old.region.desks.push(Desk { name: "Maria".into(), key: [1; 32], home: NodeId(0) });
    (new.serial, new.region.nodes[2].revoked) = (old.serial + 1, true);
    // The hall's first bit is still that of the planned link, which this plan lacks.
    new.region.links.remove(0);
    let (mut hall, taken) =
        (answer(&old, 0, [(0, 0b01), (0, 0), (0, 0), (0, 0), (0, 0)]), answer(&new, 0, [(0, 0); 5]));
    let said =
        |hall: &Answer| Survey::of(&new, std::slice::from_ref(&old), std::slice::from_ref(hall)).to_string();

    let signed = said(&hall);
    assert!(signed.contains("not yet published") && !signed.contains("link near is down"), "{signed}");
    assert!(signed.contains("hall, mast and barn still trust farm and the dispatcher Maria."), "{signed}");
    assert!(signed.contains("\nfarm up") && !signed.ends_with("revoked\n"), "{signed}");

    let page = crate::page::draw(&Survey::of(&new, std::slice::from_ref(&old), &[hall.clone()]), false);
    assert!(page.contains(">farm</a>") && page.contains("<title>farm") && !page.contains("Revoked"));

    let published = said(&Answer { held_serial: Some(new.serial), ..hall.clone() });
    assert!(!published.contains("published") && published.contains("still trust farm"), "{published}");

    for node in [0, 3, 4] {
        hall.heard[node] = taken.heard[node].clone();
    }
    let spreading = said(&hall);
    assert!(
        !spreading.contains("published") && spreading.contains(", mast still trusts farm"),
        "{spreading}"
    );

    hall.heard[1] = taken.heard[1].clone();
    assert!(said(&hall).ends_with("farm revoked\n") && !said(&hall).contains("trust"), "{}", said(&hall));
}

fn bay_and_hill() -> harbor_region::Division {
    let counties = ["bay", "bay", "hill", "bay", "bay"].map(String::from);
    let operator = |part| harbor_region::OperatorKey::new([part as u8; 32]);
    harbor_region::Division::new(plan().region, &counties, 1, operator)
}

#[test]
fn a_border_shows_its_state_and_backlog_and_no_guest_is_missed() {
    let division = bay_and_hill();
    let (plan, hill) = (&division.parts[0].plan, division.parts[1].code().expect("it has treaties"));
    for (state, line, is_well) in [
        (harbor_status::BorderState::Ip, "border with hill: open by link, 12 waiting", true),
        (harbor_status::BorderState::Down, "border with hill: down, 12 waiting", false),
    ] {
        let mut hall = Answer { borders: vec![(hill, state)], ..answer(plan, 0, [(0, 0); 5]) };
        hall.heard.pop();
        hall.heard[division.seat(NodeId(BARN)).id.index()].by_radio = true;
        for (heard, count) in hall.heard.iter_mut().zip([5, 7]) {
            heard.record =
                Record { backlogs: Record::largest_backlogs([(0, count)].into_iter()), ..Record::default() }
                    .encode()
                    .into();
        }
        let survey = Survey::of(plan, &[], &[hall]);
        assert!(survey.to_string().contains(line) && survey.is_well() == is_well, "{survey}");
        assert!(crate::page::draw(&survey, false).contains("<th scope=\"row\">hill</th>"));
    }
}

#[test]
fn a_node_on_a_plan_that_no_gateway_has_may_still_trust_a_dropped_key() {
    for has_dropped_one in [false, true] {
        let (old, mut new) = (plan(), plan());
        new.serial += 1;
        has_dropped_one.then(|| new.retire(harbor_region::Role::Alerter, &[1; 32]));
        let mut hall = answer(&new, 0, [(0, 0); 5]);
        hall.heard[3] = answer(&old, 0, [(30, 0); 5]).heard.remove(3);
        let survey = Survey::of(&new, &[], &[hall]);
        assert_eq!(survey.to_string().contains("isle may still trust"), has_dropped_one, "{survey}");
        assert_eq!(survey.is_well(), !has_dropped_one, "{survey}");
    }
}

#[test]
fn a_border_whose_only_guest_is_revoked_is_down() {
    let division = bay_and_hill();
    let (mut plan, hill) =
        (Plan::clone(&division.parts[0].plan), division.parts[1].code().expect("it has treaties"));
    let guest = plan.region.guests()[0].node;
    plan.region.nodes[guest.index()].revoked = true;
    let mut hall =
        Answer { borders: vec![(hill, harbor_status::BorderState::Radio)], ..answer(&plan, 0, [(0, 0); 5]) };
    hall.heard.pop();
    let survey = Survey::of(&plan, &[], &[hall]);
    assert!(survey.to_string().contains("border with hill: down") && !survey.is_well(), "{survey}");
}

#[test]
fn a_radio_border_says_when_it_was_last_heard() {
    let division = bay_and_hill();
    let (plan, hill) = (&division.parts[0].plan, division.parts[1].code().expect("it has treaties"));
    for (ago_s, line, is_silent) in [
        (Some(12), "hill: open by radio, last heard 12 s ago", false),
        (Some(1440), "hill: last heard by radio 24.8 min ago", true),
        (None, "but not yet heard", true),
    ] {
        let mut hall = Answer {
            borders: vec![(hill, harbor_status::BorderState::Radio)],
            ..answer(plan, 0, [(0, 0); 5])
        };
        hall.heard.pop();
        let silences = Record::silences(ago_s.into_iter().map(|it| (0, it)));
        hall.heard[1].record = Record { silences, ..Record::default() }.encode().into();
        let said = Survey::of(plan, &[], &[hall]).to_string();
        assert!(said.contains(line) && said.contains("1 border not heard lately") == is_silent, "{said}");
    }
}

#[test]
fn the_watch_says_what_a_truck_carries_and_calls_that_no_trouble() {
    let plan = plan();
    let mut hall = answer(&plan, 0, [(0, 0); 5]);
    let mut record = Record { plan: plan.serial as u32, ..Record::default() };
    record.notes.riding = [12, 1].map(harbor_health::Rounded::of);
    hall.heard[2].record = record.encode().into();
    let survey = Survey::of(&plan, &[], &[hall]);
    for shown in [survey.to_string(), crate::page::draw(&survey, false)] {
        assert!(shown.contains("it is carrying 12 bundles, 1 for emergencies"), "{shown}");
    }
    assert!(survey.is_well());
}

#[test]
fn a_vehicle_between_its_stops_is_away_for_a_day_and_has_no_link_down() {
    let region = Region { vehicles: vec![NodeId(2)], ..plan().region };
    let plan = Plan::with_seeded_keys(region, 1).0;
    let survey = |minutes| {
        let hall = answer(&plan, 0, [(0, 0), (0, 0b10), (minutes, 0), (0, 0), (0, 0)]);
        let survey = Survey::of(&plan, &[], &[hall]);
        (survey.is_well(), survey.count(State::Away), survey.cut_links.len())
    };
    assert_eq!([0, 120, 2000].map(survey), [(true, 0, 0), (true, 1, 0), (false, 0, 0)]);
}
