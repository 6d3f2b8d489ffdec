//! A crew gets a call's words and place, and every dispatcher sees its answers.

use harbor_engine::api::{
    Act, CallerLog, Command, CrewStep, Degrees, Label, Mark, Message, Need, Rank, Section,
};

use crate::county::*;

/// Maria has the card of a crew, which has never heard of her.
fn with_crew() -> (County, [usize; 5]) {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    let crew = county.settle("Boat 4", HILL);
    county.start(crew);
    let card = county.engine(crew).status().me.clone().unwrap().card;
    county
        .ask::<serde_json::Value>(maria, Command::AddContact { card, name: "Boat 4".into(), replace: false })
        .unwrap();
    (county, [maria, dev, pat, ana, crew])
}

impl County {
    fn send_crew(&mut self, who: usize, call: &str, label: Label) {
        let message = self.shown(who, call).unwrap().id;
        self.ask::<Message>(who, Command::SendCrew { message, crew: "Boat 4".into(), label }).unwrap();
        self.run_s(2);
    }

    fn answer_job(&mut self, who: usize, is_done: bool) {
        let (message, words) = (self.log(who)[0].id, "Yes".into());
        self.ask::<Message>(who, Command::AnswerJob { message, is_done, words, label: Label::random() })
            .unwrap();
        self.run_s(2);
    }
}

#[test]
fn a_crew_gets_all_of_a_callers_words_once_with_her_place() {
    let (mut county, [maria, _, _, ana, crew]) = with_crew();
    let (at, long) = (Degrees { latitude: 44.31, longitude: -68.0 }, "The water is rising. ".repeat(9));
    county.call_with(ana, "On the roof", None, Some(at));
    [long.trim(), "Blue house"].into_iter().for_each(|words| _ = county.say(ana, DISPATCH, words));
    (0..2).for_each(|_| county.send_crew(maria, "On the roof", Label(7)));
    let lines = county.log(crew);
    let texts = Vec::from_iter(lines.iter().map(|it| it.text.as_deref().unwrap()));
    assert_eq!(
        texts.join("\n"),
        format!("Ana · quay · 44.3100, -68.0000\nOn the roof\n{}\nBlue house", long.trim())
    );
    assert_eq!(lines[0].job.unwrap().at, Some(at));
    assert!(lines[0].directions.is_some() && lines[1].job.is_none());
}

#[test]
fn a_desk_that_is_restored_from_before_a_job_logs_its_answers() {
    let (mut county, [maria, dev, _, ana, crew]) = with_crew();
    let backup = county.back_up(maria);
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    county.send_crew(maria, "help", Label::random());
    county.restore(maria, backup);
    county.start(maria);
    county.run_s(5);
    county.answer_job(crew, true);
    county.run_s(30);
    let last = county.facts(dev, "help").log.pop().unwrap().act;
    assert_eq!(last, Act::Crew { step: CrewStep::Done, name: "Boat 4".into() });
    assert!(county.queue(maria, Section::New).is_empty());
}

#[test]
fn a_later_shift_has_every_event_of_a_call_with_its_time_and_author() {
    let (mut county, [maria, dev, _, ana, crew]) = with_crew();
    county.stop(dev);
    county.call_with(ana, "help", Some(Need::Medicine), None);
    county.run_s(10);
    county.mark(maria, "help", Mark::Taken);
    county.rank(maria, "help", Rank::Life);
    county.note(maria, "help", "Gate code 12");
    county.reply(maria, "help", "A boat is coming");
    county.send_crew(maria, "help", Label::random());
    county.answer_job(crew, false);
    county.stop(maria);
    county.answer_job(crew, true);
    county.start(maria);
    county.run_s(5);
    assert!(county.queue(maria, Section::New).is_empty(), "an answer is no call");
    county.mark(maria, "help", Mark::Closed);
    county.stop(maria);
    county.start(dev);

    let [log]: [CallerLog; 1] = county.ask(dev, Command::CallLog { skip: 0 }).unwrap();
    let events = Vec::from_iter(log.events.iter().map(|it| [&*it.event, &it.author, &it.text, &it.detail]));
    let expected = [
        ["written", "Ana", "help", "medicine"],
        ["taken", "Maria", "", ""],
        ["rank", "Maria", "life", ""],
        ["note", "Maria", "Gate code 12", ""],
        ["reply", "Maria", "A boat is coming", "delivered"],
        ["crew_sent", "Maria", "Boat 4", ""],
        ["crew_on_the_way", "Boat 4", "", "Maria"],
        ["crew_done", "Boat 4", "", "Maria"],
        ["closed", "Maria", "", ""],
        ["arrived", "", "", "quay"],
    ];
    assert_eq!(events, expected);
    assert!((10_000..12_000).contains(&(log.events[1].at_ms - log.events[0].at_ms)));
}

#[test]
fn a_job_and_its_answers_are_logged_in_a_call_that_has_48_notes() {
    let [with_room, full] = [40, 48].map(|notes| {
        let (mut county, [maria, _, _, ana, crew]) = with_crew();
        county.call(ana, "help");
        county.mark(maria, "help", Mark::Taken);
        (0..notes).for_each(|number| assert!(county.note(maria, "help", &format!("Note {number}"))));
        county.send_crew(maria, "help", Label(7));
        [false, true].into_iter().for_each(|is_done| county.answer_job(crew, is_done));
        county.facts(maria, "help").log.iter().filter(|it| matches!(it.act, Act::Crew { .. })).count()
    });
    assert_eq!(with_room, 3, "the control");
    assert_eq!(full, 3, "the log lacks a job that was sent and answered");
}

/// The crew answers, and finds the place, by what the job has besides its words.
#[test]
fn a_job_that_is_sent_again_is_still_a_job() {
    let (mut county, [maria, _, _, ana, crew]) = with_crew();
    county.call(ana, "help");
    county.leave(maria);
    let message = county.shown(maria, "help").unwrap().id;
    let job = Command::SendCrew { message, crew: "Boat 4".into(), label: Label(7) };
    let message = county.ask::<Message>(maria, job).unwrap().id;
    county.ask::<Message>(maria, Command::Cancel { message }).unwrap();
    county.start(maria);
    county.ask::<Message>(maria, Command::SendAgain { message }).unwrap();
    county.run_s(30);
    let [copy]: [Message; 1] = county.log(crew).try_into().unwrap();
    assert_eq!(copy.text.as_deref(), Some("Ana · quay\nhelp"));
    assert!(copy.job.is_some(), "the copy is not a job");
}

#[test]
fn an_answer_that_is_sent_again_is_still_an_answer() {
    let (mut county, [maria, _, _, ana, crew]) = with_crew();
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    county.send_crew(maria, "help", Label(7));
    county.leave(crew);
    let (message, words) = (county.log(crew)[0].id, "Done".into());
    let answer = Command::AnswerJob { message, is_done: true, words, label: Label(8) };
    let message = county.ask::<Message>(crew, answer).unwrap().id;
    county.ask::<Message>(crew, Command::Cancel { message }).unwrap();
    county.start(crew);
    county.ask::<Message>(crew, Command::SendAgain { message }).unwrap();
    county.run_s(30);
    let last = county.facts(maria, "help").log.pop().unwrap().act;
    assert_eq!(last, Act::Crew { step: CrewStep::Done, name: "Boat 4".into() });
}

#[test]
fn a_job_that_its_call_has_no_room_for_is_logged_as_only_at_its_desk() {
    let (mut county, [maria, dev, _, ana, _]) = with_crew();
    county.call(ana, "help");
    (1..=25).for_each(|number| county.send_crew(maria, "help", Label(number << 8)));
    let [hers, his] = [maria, dev]
        .map(|who| Vec::from_iter(county.facts(who, "help").log.iter().map(|it| it.is_only_here)));
    assert_eq!(his, [false; 24]);
    assert_eq!(hers, [his, vec![true]].concat());
}
