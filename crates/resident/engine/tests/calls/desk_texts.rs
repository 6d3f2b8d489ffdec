//! An emergency text to the desks is a call, and so follows a plan that changes before they have it.

use harbor_engine::api::{Command, Content, Label, Mark, Message, State};

use crate::county::*;

/// Ana has written, and Pat has replaced Maria while her app was closed.
fn replaced(write: impl FnOnce(&mut County, [usize; 2])) -> (County, [usize; 3]) {
    let mut county = County::new(REGION);
    let people = [("Maria", HALL), ("Pat", HILL), ("Ana", QUAY)].map(|it| county.settle(it.0, it.1));
    let [maria, pat, ana] = people;
    county.list(maria);
    county.begin();
    county.leave(ana);
    write(&mut county, [maria, ana]);
    county.stop(ana);
    county.list(pat);
    county.revoke(maria);
    county.run_s(5);
    county.start(ana);
    county.run_s(5);
    (county, people)
}

fn text_desks(county: &mut County, who: usize) -> Vec<Message> {
    county.ask(who, Command::TextDesks { label: Label(1), words: "help".into() }).unwrap()
}

#[test]
fn one_that_waited_goes_to_the_dispatchers_of_the_new_plan_and_not_to_a_removed_one() {
    let (mut county, [maria, pat, ana]) = replaced(|county, [_, ana]| _ = text_desks(county, ana));
    assert!(county.shown(pat, "help").is_some() && county.log(maria).is_empty());
    let [message] = &text_desks(&mut county, ana)[..] else { panic!("it has one dispatcher") };
    assert_eq!((message.state, county.log(pat).len()), (State::Delivered, 1));
    assert!(county.log(pat)[0].travelled_s >= 4, "it keeps its time of writing");
}

#[test]
fn one_that_a_node_holds_for_a_dispatcher_goes_to_her_successor_and_one_that_she_has_closed_does_not() {
    for has_closed in [false, true] {
        let (mut county, [_, pat, _]) = replaced(|county, [maria, ana]| {
            (!has_closed).then(|| county.stop(maria));
            county.start(ana);
            text_desks(county, ana);
            county.run_s(5);
            has_closed.then(|| county.mark(maria, "help", Mark::Closed));
        });
        assert_eq!(county.shown(pat, "help").is_none(), has_closed);
    }
}

#[test]
fn one_that_was_written_to_her_by_name_stays_hers() {
    let (mut county, [maria, pat, _]) = replaced(|county, [_, ana]| {
        let content = Content::Emergency("help".into());
        county
            .ask::<Message>(ana, Command::Send { contact: "Maria".into(), label: Label(1), content })
            .unwrap();
    });
    assert!(county.shown(maria, "help").is_some() && county.log(pat).is_empty());
}

#[test]
fn one_that_waited_in_a_backup_goes_to_no_new_dispatcher() {
    let mut backup = None;
    let (mut county, [_, pat, ana]) = replaced(|county, [_, ana]| {
        text_desks(county, ana);
        backup = Some(county.back_up(ana));
    });
    for has_plan_first in [false, true] {
        county.restore_with_plan(ana, backup.clone().unwrap(), has_plan_first);
        county.start(ana);
        county.run_s(5);
        assert_eq!(county.log(pat).len(), 1);
    }
}

#[test]
fn a_removed_dispatcher_reads_no_emergency_text_that_a_node_held() {
    let (mut county, [maria, ..]) = replaced(|county, [maria, ana]| {
        county.stop(maria);
        county.start(ana);
        text_desks(county, ana);
        county.run_s(5);
    });
    county.start(maria);
    county.run_s(5);
    assert!(county.shown(maria, "help").is_none(), "a removed dispatcher has read it");
}

#[test]
fn a_desk_finds_one_in_its_senders_conversation_unless_she_keeps_her_name_back() {
    let mut county = County::new(REGION);
    let [maria, ana] = [("Maria", HALL), ("Ana", QUAY)].map(|it| county.settle(it.0, it.1));
    county.list(maria);
    county.begin();
    let to_desks = |label, words: &str| Command::TextDesks { label: Label(label), words: words.into() };
    county.ask::<Vec<Message>>(ana, to_desks(-1, "by script")).unwrap();
    county.run_s(5);
    let content = Content::Emergency("by name".into());
    county.ask::<Message>(ana, Command::Send { contact: "Maria".into(), label: Label(-2), content }).unwrap();
    county.call_as(ana, "by the button", true);
    county.call_as(ana, "secret", false);
    county.ask::<Vec<Message>>(ana, to_desks(-3, "secret too")).unwrap();
    county.run_s(5);
    assert_eq!(county.log(maria).len(), 5);

    let contact = county.shown(maria, "by name").unwrap().contact;
    let list = Command::Messages { contact: contact.clone(), before: None };
    for command in [list, Command::Changes { contact: Some(contact), after: 0 }] {
        let lines: Vec<Message> = county.ask(maria, command).unwrap();
        assert_eq!(Vec::from_iter(lines.into_iter().filter_map(|it| it.text)), ["by script", "by name"]);
    }
}
