//! An evacuee's whole device among real nodes of several counties, in a time that the test controls.
#![allow(clippy::unwrap_used, reason = "the helpers are test code too")]

mod alerts;
mod coast;
mod dispatchers;
mod notices;
mod random;

use harbor_engine::api::{
    Alert, AlertDraft, AlertState, CallDetails, Command, Content, Degrees, Detour, Label, Mark, Message,
    Placed, Stage, Wording,
};
use harbor_region::{Desk, NodeId, Role};

use crate::coast::{BAY, Coast, DISPATCH, HILL, MOOR};

impl Coast {
    /// The network in which the page and the commands make a call.
    fn desks(&self, who: usize) -> String {
        self.status(who).visits.into_iter().find(|it| it.takes_calls).map(|it| it.network).unwrap_or_default()
    }

    fn call(&mut self, who: usize, words: &str) -> Message {
        let call = Command::Call {
            label: Label::random(),
            words: words.into(),
            with_name: true,
            position: None,
            details: Default::default(),
        };
        self.ask(who, &self.desks(who), call)
    }

    fn write_in_thread(&mut self, who: usize, network: &str, label: Label, words: &str) -> Placed {
        self.ask(
            who,
            network,
            Command::Send { contact: DISPATCH.into(), label, content: Content::Text(words.into()) },
        )
    }

    fn warn(&mut self, county: usize, words: &str) -> Alert {
        let wordings = vec![Wording { language: "en".into(), text: words.into() }];
        let draft = AlertDraft {
            thread: None,
            wordings,
            lifetime_s: 86_400,
            is_test: false,
            area: Vec::new(),
            ..Default::default()
        };
        let alert = self.ask(county, "", Command::IssueAlert { draft });
        self.run_s(2);
        alert
    }

    fn warnings(&self, who: usize) -> Vec<String> {
        let in_force = self.status(who).alerts.into_iter().filter(|it| it.state == AlertState::Current);
        in_force.map(|it| it.wordings[0].text.clone()).collect()
    }
}

#[test]
fn neither_a_lost_link_nor_a_restart_changes_her_desks_or_her_alerts() {
    let (mut coast, ana) = Coast::new();
    coast.warn(HILL, "Leave the lower town");
    coast.go(ana, Some(HILL));
    coast.go(ana, None);
    assert_eq!(coast.warnings(ana), ["Leave the lower town"]);
    coast.restart(ana);
    assert_eq!(coast.warnings(ana), ["Leave the lower town"]);
    coast.call(ana, "Chest pain");
    coast.go(ana, Some(HILL));
    assert_eq!(coast.texts(HILL, ""), ["Chest pain"]);
    assert!(coast.texts(ana, "").is_empty());
}

#[test]
fn the_id_of_a_call_to_a_host_names_none_of_her_own_messages() {
    let (mut coast, ana) = Coast::new();
    coast.go(ana, Some(BAY));
    let own = coast.call(ana, "On the roof");
    coast.run_s(2);
    coast.go(ana, Some(HILL));
    assert_ne!(coast.call(ana, "Chest pain").id, own.id);
}

#[test]
fn a_host_with_no_desk_leaves_calls_to_her_own() {
    let (mut coast, ana) = Coast::new();
    coast.go(ana, Some(HILL));
    coast.go(ana, Some(MOOR));
    assert_eq!((coast.status(ana).host, coast.desks(ana)), (Some(coast.network(MOOR)), coast.network(BAY)));
}

#[test]
fn a_call_that_was_made_on_the_road_goes_to_the_desks_where_she_arrives() {
    for [from, to] in [[BAY, HILL], [HILL, BAY]] {
        let (mut coast, ana) = Coast::new();
        coast.go(ana, Some(from));
        coast.go(ana, None);
        coast.call(ana, "The car is in the water");
        coast.restart(ana);
        coast.go(ana, Some(to));
        assert_eq!(coast.texts(to, ""), ["The car is in the water"]);
        coast.go(ana, Some(HILL));
        assert_eq!(coast.texts(HILL, "").is_empty(), to == BAY);
    }
}

#[test]
fn an_old_call_from_the_road_keeps_its_words_its_position_and_its_time() {
    for words in ["Trapped".to_owned(), "Trapped! ".repeat(22)] {
        let (mut coast, ana) = Coast::new();
        let position = Some(Degrees { latitude: 44.31, longitude: -68.01 });
        let call = Command::Call {
            label: Label::random(),
            words,
            with_name: false,
            position,
            details: Default::default(),
        };
        let written: Message = coast.ask(ana, "", call);
        coast.run_s(900);
        coast.go(ana, Some(HILL));
        for (who, network) in [(HILL, String::new()), (ana, coast.network(HILL))] {
            let line = coast.lines(who, &network).remove(0);
            assert!(line.call.unwrap().position.is_some());
            assert_eq!(line.text, written.text);
            assert!(line.written_at_ms.abs_diff(written.written_at_ms) < 1000);
        }
    }
}

#[test]
fn the_words_of_a_call_from_the_road_keep_their_order() {
    let (mut coast, ana) = Coast::new();
    for number in 0..6 {
        coast.call(ana, &format!("Word {number}"));
        coast.run_s(1);
    }
    coast.go(ana, Some(HILL));
    let lines = coast.lines(HILL, "");
    assert_eq!(lines.len(), 6);
    assert!(lines.is_sorted_by(|a, b| a.text < b.text && a.written_at_ms + 900 < b.written_at_ms));
}

#[test]
fn a_dispatcher_who_is_abroad_gets_a_call_that_no_other_desk_can_take() {
    for has_colleague in [false, true] {
        let (mut coast, ana) = Coast::new();
        if has_colleague {
            let colleague = coast.settle(BAY);
            let key = hex::FromHex::from_hex(coast.status(colleague).me.unwrap().key).unwrap();
            coast.sign(BAY, |plan| plan.region.desks.push(Desk { name: "Bob".into(), key, home: NodeId(0) }));
            [BAY, ana].into_iter().for_each(|who| coast.hand_plan(who, BAY));
        }
        [BAY, ana].into_iter().for_each(|who| coast.go(who, Some(MOOR)));
        coast.call(ana, "No breath");
        coast.run_s(10);
        let stage = |coast: &mut Coast| coast.lines(ana, "").remove(0).call.unwrap().stage;
        assert_eq!(coast.texts(BAY, ""), ["No breath"]);
        assert_eq!(stage(&mut coast), if has_colleague { Stage::Saved } else { Stage::Shown });
        let messages = vec![coast.lines(BAY, "")[0].id];
        coast.ask::<()>(
            BAY,
            "",
            Command::MarkCalls { messages, mark: Mark::Taken, take_over: false, seen: None },
        );
        coast.run_s(10);
        assert_eq!(stage(&mut coast), Stage::Taken);
    }
}

/// As release 0.5.0 left one that was made while the link was down.
#[test]
fn a_call_that_waits_for_her_own_desks_at_a_start_is_made_at_her_host_too() {
    let (mut coast, ana) = Coast::new();
    coast.go(ana, Some(HILL));
    coast.go(ana, None);
    coast.ask::<Message>(
        ana,
        "",
        Command::Call {
            label: Label::random(),
            words: "Trapped".into(),
            with_name: false,
            position: None,
            details: Default::default(),
        },
    );
    coast.restart(ana);
    coast.go(ana, Some(HILL));
    assert_eq!(coast.texts(HILL, ""), ["Trapped"]);
}

#[test]
fn a_failed_call_is_sent_again_where_she_is_once_and_without_her_name() {
    let (mut coast, ana) = Coast::new();
    let message = coast.call(ana, "No insulin").id;
    coast.restore(ana);
    coast.go(ana, Some(HILL));
    for county in [HILL, BAY, BAY] {
        let copy: Placed = coast.ask(ana, "", Command::SendAgain { message });
        assert_eq!((copy.network, copy.message.call.unwrap().name), (Some(coast.network(HILL)), None));
        coast.go(ana, Some(county));
    }
    assert_eq!(coast.texts(HILL, ""), ["No insulin"]);
    assert!(coast.texts(BAY, "").is_empty());
}

#[test]
fn words_in_an_earlier_calls_thread_reach_the_desks_where_she_is_and_follow_that_call_too() {
    for [from, to] in [[BAY, HILL], [HILL, BAY]] {
        let (mut coast, ana) = Coast::new();
        coast.go(ana, Some(from));
        coast.call(ana, "On the roof");
        coast.run_s(2);
        coast.go(ana, Some(to));
        let (thread, label) = (coast.network(from), Label::random());
        for _ in 0..2 {
            assert_eq!(
                coast.write_in_thread(ana, &thread, label, "He has fainted").network,
                Some(coast.network(to))
            );
        }
        coast.run_s(2);
        assert_eq!(coast.texts(to, ""), ["He has fainted"]);
        assert_eq!(coast.texts(ana, &thread).len(), 2);
    }
}

#[test]
fn a_visit_with_an_open_call_outlasts_later_visits_and_restarts() {
    let (mut coast, ana) = Coast::new();
    coast.go(ana, Some(HILL));
    coast.call(ana, "Chest pain");
    coast.run_s(2);
    for county in [MOOR, BAY] {
        coast.go(ana, Some(county));
        coast.restart(ana);
        assert!(coast.status(ana).visits.iter().any(|it| it.network == coast.network(HILL)));
    }
}

#[test]
fn a_running_app_follows_the_start_of_a_treaty() {
    let (mut coast, ana) = Coast::new();
    let mut founder = [9; 32];
    let mut swap = |plan: &mut harbor_region::Plan| {
        std::mem::swap(&mut plan.region.treaties.as_mut().unwrap().counties[0].founder, &mut founder)
    };
    coast.sign(HILL, &mut swap);
    coast.go(ana, Some(HILL));
    assert!(matches!(coast.status(ana).detour, Some(Detour::Visit { has_treaty: false, .. })));
    coast.sign(HILL, &mut swap);
    coast.run_s(60);
    assert_eq!(coast.status(ana).host, Some(coast.network(HILL)));
}

#[test]
fn no_identity_of_hers_uses_a_hosts_gateway_that_her_own_plan_revokes() {
    for is_there_already in [false, true] {
        let (mut coast, ana) = Coast::new();
        coast.go(ana, is_there_already.then_some(HILL));
        coast.sign(BAY, |plan| {
            let depot = plan.region.guests()[0].clone();
            plan.region.nodes[depot.node.index()].revoked = true;
            plan.retire(Role::Guest, &depot.key.0);
        });
        coast.hand_plan(ana, BAY);
        coast.go(ana, Some(HILL));
        let status = coast.status(ana);
        assert_eq!((status.gateway, status.detour), (None, None));
        assert!(status.visits.iter().all(|it| it.status.gateway.is_none()));
    }
}

#[test]
fn a_backup_has_a_visits_open_call() {
    let (mut coast, ana) = Coast::new();
    coast.go(ana, Some(HILL));
    coast.call(ana, "Chest pain");
    coast.run_s(2);
    coast.restore(ana);
    coast.go(ana, Some(HILL));
    assert_eq!(coast.texts(ana, &coast.network(HILL)), ["Chest pain"]);
    let contact =
        coast.ask::<Vec<Message>>(HILL, "", Command::Changes { contact: None, after: 0 }).remove(0).contact;
    let content = Content::Text("A nurse is coming".into());
    coast.ask::<Message>(HILL, "", Command::Send { contact, label: Label::random(), content });
    coast.run_s(10);
    assert_eq!(coast.texts(ana, &coast.network(HILL)), ["Chest pain", "A nurse is coming"]);
}

/// Ana calls with no gateway, and then comes to this county.
fn call_from_the_road(to: usize) -> (Coast, usize) {
    let (mut coast, ana) = Coast::joined();
    coast.call(ana, "On the roof");
    coast.go(ana, Some(to));
    (coast, ana)
}

#[test]
fn each_of_two_counties_desks_is_told_that_another_may_have_a_call() {
    for (to, desks) in [(HILL, &[BAY, HILL][..]), (MOOR, &[BAY]), (BAY, &[BAY])] {
        let (mut coast, _) = call_from_the_road(to);
        for &desk in desks {
            assert_eq!(coast.lines(desk, "").remove(0).call.unwrap().may_be_elsewhere, to == HILL, "{desk}");
        }
    }
}

#[test]
fn a_further_call_at_a_host_reaches_her_own_desk_while_that_has_her_open_call() {
    for mark in [Mark::Taken, Mark::Closed] {
        let (mut coast, ana) = call_from_the_road(HILL);
        let messages = vec![coast.lines(BAY, "")[0].id];
        coast.ask::<()>(BAY, "", Command::MarkCalls { messages, mark, take_over: false, seen: None });
        coast.run_s(5);
        coast.call(ana, "We have left");
        coast.run_s(5);
        let words = ["On the roof", "We have left"];
        assert_eq!(coast.texts(HILL, ""), words);
        assert_eq!(coast.texts(BAY, ""), words[..if mark == Mark::Taken { 2 } else { 1 }]);
    }
}

#[test]
fn a_call_to_a_county_with_no_treaty_waits_for_its_wifi_if_that_drops_while_she_types() {
    let (mut coast, ana) = Coast::new();
    [BAY, HILL].into_iter().for_each(|county| coast.sign(county, |plan| plan.region.treaties = None));
    coast.hand_plan(ana, BAY);
    coast.go(ana, Some(HILL));
    assert!(coast.status(ana).visits.is_empty());
    coast.go(ana, None);
    coast.run_s(60);
    coast.visit(ana, HILL);
    let (label, details) = (Label::random(), CallDetails::default());
    let call = Command::Call { label, words: "A fire".into(), with_name: false, position: None, details };
    coast.ask::<Message>(ana, &coast.network(HILL), call);
    coast.go(ana, Some(HILL));
    coast.run_s(30);
    assert_eq!(coast.texts(HILL, ""), ["A fire"]);
}

#[test]
fn a_call_to_a_host_joins_her_open_call_at_home_as_she_chooses() {
    for (with_name, is_wanted) in [(false, true), (true, false)] {
        let (mut coast, ana) = Coast::joined();
        coast.go(ana, Some(BAY));
        coast.call(ana, "On the roof");
        coast.run_s(2);
        coast.go(ana, Some(HILL));
        let details = CallDetails { tells_own_desk: Some(is_wanted), ..CallDetails::default() };
        let call = Command::Call {
            label: Label::random(),
            words: "A fire".into(),
            with_name,
            position: None,
            details,
        };
        coast.ask::<Message>(ana, &coast.network(HILL), call);
        coast.run_s(5);
        assert_eq!(coast.texts(BAY, "").len(), 1 + usize::from(is_wanted));
        assert_eq!(coast.lines(HILL, "").remove(0).call.unwrap().name.is_some(), with_name);
    }
}

#[test]
fn a_call_to_a_host_that_has_no_name_joins_no_other_call_that_has_hers() {
    for with_name in [true, false] {
        let (mut coast, ana) = Coast::joined();
        coast.go(ana, Some(BAY));
        coast.call(ana, "On the roof");
        coast.run_s(2);
        coast.go(ana, Some(HILL));
        let call = Command::Call {
            label: Label::random(),
            words: "A fire".into(),
            with_name,
            position: None,
            details: Default::default(),
        };
        coast.ask::<Message>(ana, &coast.network(HILL), call);
        coast.run_s(5);
        assert_eq!(coast.texts(BAY, "").len(), 1 + usize::from(with_name));
    }
}
