//! The register of who is safe, between apps that have never met.

use harbor_engine::api::{
    Command, Content, LookUp, MissingPerson, Problem, Progress, RegisterChange, RegisterView,
};

use crate::county::{County, HALL, HILL, QUAY};
use crate::street::{ANA, BEN, CAI, EVE, street};

const NUMBER: &str = "(828) 555-0134";

impl County {
    fn change(&mut self, who: usize, change: RegisterChange) -> Result<(), Problem> {
        let outcome = self.ask(who, Command::ChangeRegister { change });
        self.run_s(2);
        outcome
    }

    fn post_safe(&mut self, who: usize, number: &str, word: &str, words: &str) {
        let (number, word, words, name) = (number.into(), word.into(), words.into(), "Ana".into());
        let post =
            RegisterChange::Post { who: number, word, name, needs_supplies: false, people: None, words };
        self.change(who, post).unwrap();
    }

    fn register(&mut self, who: usize) -> RegisterView {
        self.ask(who, Command::ShowRegister).unwrap()
    }

    fn look_up(&mut self, who: usize, number: &str, word: &str) -> LookUp {
        self.change(who, RegisterChange::LookUp { who: number.into(), word: word.into() }).unwrap();
        self.register(who).look_ups.remove(0)
    }

    fn found(&mut self, who: usize) -> Vec<String> {
        self.register(who).look_ups.remove(0).records.into_iter().map(|it| it.words).collect()
    }
}

#[test]
fn strangers_find_each_other_by_number_and_then_chat() {
    let mut county = street();
    let early = county.look_up(BEN, "+1 828 555 0134", "");
    assert_eq!((early.progress, early.records), (Progress::Done, vec![]));
    county
        .change(BEN, RegisterChange::LeaveMessage { who: NUMBER.into(), words: "It's Ben".into() })
        .unwrap();
    county.post_safe(ANA, NUMBER, "", "dry");
    assert_eq!(county.found(BEN), ["dry"]);
    assert_eq!(county.engine(BEN).status().register.unread, 1);
    let record = county.look_up(CAI, "8285550134", "").records.remove(0);
    assert_eq!((&*record.name, record.has_word, record.signed_by), ("Ana", false, None));

    let mut posting = county.register(ANA).postings.remove(0);
    assert_eq!((posting.progress, posting.asked_at_ms.len()), (Progress::Done, 2));
    let left = posting.messages.remove(0);
    assert_eq!((&*left.name, &*left.words), ("Ben", "It's Ben"));
    county.try_send(ANA, &left.card, Content::Text("Here I am".into())).unwrap();
    assert_eq!(county.has_read(BEN), ["Here I am"]);

    county.change(BEN, RegisterChange::StopLooking { who: NUMBER.into() }).unwrap();
    let posting = county.register(ANA).postings.remove(0);
    assert_eq!((posting.messages.len(), posting.asked_at_ms.len()), (0, 2));
}

#[test]
fn a_false_record_hides_none_and_only_a_card_or_the_word_vouches_for_one() {
    let mut county = street();
    county.know(BEN, &[ANA]);
    county.post_safe(ANA, NUMBER, "", "true");
    county.run_s(120);
    county.post_safe(EVE, NUMBER, "", "false");
    let records = county.look_up(BEN, NUMBER, "").records;
    let vouchers = Vec::from_iter(records.iter().map(|it| (&*it.words, it.signed_by.as_deref())));
    assert_eq!(vouchers, [("true", Some("Ana")), ("false", None)]);

    county.post_safe(ANA, NUMBER, "Blue Heron", "secret");
    assert_eq!(county.found(BEN), ["false"]);
    assert_eq!(county.look_up(CAI, NUMBER, "red heron").records.len(), 1);
    let record = county.look_up(CAI, NUMBER, "blueheron").records.remove(0);
    assert_eq!((&*record.words, record.has_word), ("secret", true));
    county.change(CAI, RegisterChange::LeaveMessage { who: NUMBER.into(), words: "Hi".into() }).unwrap();
    assert_eq!([ANA, EVE].map(|who| county.register(who).postings[0].messages.len()), [1, 0]);
}

#[test]
fn a_record_outlives_any_one_gateway_while_its_writer_is_away() {
    for (lost, comes_back) in [HALL, QUAY, HILL].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut county = street();
        let numbers = Vec::from_iter((0..9).map(|it| format!("828 555 010{it}")));
        numbers.iter().for_each(|it| county.post_safe(ANA, it, "", it));
        county.stop(ANA);
        if comes_back {
            county.wipe_node(lost)
        } else {
            county.kill_node(lost)
        }
        county.run_s(90);
        let asker = if lost == HILL { CAI } else { BEN };
        for number in &numbers {
            assert_eq!(county.look_up(asker, number, "").records.len(), 1, "{lost} {comes_back} {number}");
        }
    }
}

#[test]
fn what_is_taken_back_stays_so_though_an_old_disk_brings_it_again() {
    let mut county = street();
    county.change(ANA, RegisterChange::PostFor { who: NUMBER.into(), name: "Dee".into() }).unwrap();
    assert!(county.look_up(BEN, NUMBER, "").records[0].is_second_hand);
    assert_eq!(county.register(ANA).postings[0].asked_at_ms, [0; 0]);
    let disk = county.copy_disk(QUAY);
    county.change(ANA, RegisterChange::TakeBack { who: NUMBER.into() }).unwrap();
    assert_eq!((county.found(BEN).len(), county.register(ANA).postings.len()), (0, 0));
    county.restore_node(QUAY, disk);
    county.run_s(90);
    county.start(CAI);
    let late = county.look_up(CAI, NUMBER, "");
    assert_eq!((late.progress, late.records), (Progress::Done, vec![]));
}

#[test]
fn look_ups_past_the_limit_wait_and_then_go_by_themselves() {
    let mut county = street();
    for it in 0..31 {
        county.order(
            EVE,
            Command::ChangeRegister {
                change: RegisterChange::LookUp { who: format!("82855501{it:02}"), word: String::new() },
            },
        );
    }
    county.run_s(2);
    let progress =
        |county: &mut County| Vec::from_iter(county.register(EVE).look_ups[..2].iter().map(|it| it.progress));
    assert_eq!(progress(&mut county), [Progress::Limited, Progress::Done]);
    assert_eq!(county.look_up(CAI, NUMBER, "").progress, Progress::Done);
    county.run_s(150);
    assert_eq!(progress(&mut county), [Progress::Done; 2]);
    assert!(county.change(EVE, RegisterChange::LookUp { who: "Ana".into(), word: String::new() }).is_err());
}

#[test]
fn a_desk_has_one_row_for_each_missing_person_which_a_record_marks_and_only_people_close() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    let [ben, eve] = [("Ben", HILL), ("Eve", QUAY)].map(|(name, home)| county.settle(name, home));
    [ben, eve].into_iter().for_each(|who| county.start(who));
    let missing =
        |county: &mut County, who| county.ask::<Vec<MissingPerson>>(who, Command::MissingPeople).unwrap();
    let report = |county: &mut County, who, number: &str, name: &str| {
        let report = RegisterChange::ReportMissing {
            who: number.into(),
            name: name.into(),
            words: "Creek Road".into(),
        };
        county.change(who, report).unwrap();
    };
    report(&mut county, ben, NUMBER, "Ana");
    report(&mut county, ben, "828.555.0134", "ana");
    report(&mut county, eve, "+18285550134", "Ana Ruiz");
    // More than a resident's key could look up.
    (0..40).for_each(|it| report(&mut county, eve, &format!("82855502{it:02}"), "Lee"));
    county.stop(ben);
    county.run_s(10);
    for desk in [maria, dev, pat] {
        let all = missing(&mut county, desk);
        assert!(
            all.len() == 41
                && all.iter().all(|it| it.is_open && it.records.is_empty() && it.look_up == Progress::Done)
        );
        assert_eq!(Vec::from_iter(all[0].reports.iter().map(|it| &*it.contact_name)), ["Ben", "Eve"]);
    }

    county.post_safe(ana, NUMBER, "", "dry");
    let hers = missing(&mut county, maria).remove(0);
    assert_eq!((hers.is_open, hers.records.len()), (true, 1));
    assert!(county.change(ana, RegisterChange::CloseReports { who: NUMBER.into() }).is_err());
    county.change(eve, RegisterChange::CloseReports { who: NUMBER.into() }).unwrap();
    let hers = missing(&mut county, maria).remove(0);
    assert_eq!(Vec::from_iter(hers.reports.iter().map(|it| it.is_closed)), [false, true]);

    county.change(maria, RegisterChange::CloseReports { who: NUMBER.into() }).unwrap();
    assert!(!missing(&mut county, maria).pop().unwrap().is_open);
    county.start(ben);
    county.run_s(5);
    let closers = missing(&mut county, ben).remove(0).reports.into_iter().filter(|it| it.is_closed);
    assert_eq!(Vec::from_iter(closers.map(|it| it.contact_name)), ["Maria"]);
}

#[test]
fn a_crowd_of_false_records_keeps_hers_neither_out_of_the_register_nor_from_a_reader() {
    let mut county = street();
    county.know(BEN, &[ANA]);
    county.look_up(BEN, NUMBER, "");
    // A key may list many people under one number, which is the quickest way to a crowd of one kind.
    for it in 0..300 {
        let change = RegisterChange::PostFor { who: NUMBER.into(), name: format!("Ana {it}") };
        county.order(EVE, Command::ChangeRegister { change });
    }
    county.run_s(5);
    county.change(ANA, RegisterChange::PostFor { who: NUMBER.into(), name: "Dee".into() }).unwrap();
    county.post_safe(ANA, NUMBER, "", "true");
    let records = county.look_up(BEN, NUMBER, "").records;
    assert_eq!((records.len(), &*records[0].words), (302, "true"));
    assert!(records.iter().any(|it| it.name == "Dee"));
}
