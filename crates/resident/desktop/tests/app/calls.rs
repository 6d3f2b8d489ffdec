//! Both ends of a call, through the interface that the page and scripts use.

use anyhow::{Context, Result};
use harbor_desktop::api::{
    Call, Cause, Command, Conversation, Degrees, Found, Label, Mark, Message, Party, Plot, Section, Stage,
    State,
};
use harbor_desktop::{Folder, Session};
use harbor_region::Position;

use crate::town::{App, Town, cause, emergency, file, text};

const ORIGIN: Position = Position { latitude: 41.5, longitude: -71.3 };

/// Two dispatchers at one desk, and nodes that know of them.
fn staffed() -> Result<(Town, App, App)> {
    let mut town = Town::dark()?;
    town.plan.region.origin = Some(ORIGIN);
    let (mut maria, mut dev) = (town.staff("Maria")?, town.staff("Dev")?);
    town.start_with_desks()?;
    let update = town.update();
    maria.order(update.clone())?;
    dev.order(update)?;
    Ok((town, maria, dev))
}

impl App {
    pub fn call_for_help(&mut self, words: &str) -> Result<Message> {
        self.0.call(&Command::Call {
            label: Label::random(),
            words: words.into(),
            with_name: true,
            position: None,
            details: Default::default(),
        })
    }

    pub fn await_text(&mut self, text: &str) -> Result<Message> {
        self.await_change(|message| message.text.as_deref() == Some(text))
    }

    pub fn await_stage(&mut self, id: i64, stage: Stage) -> Result<Call> {
        let has_it = |message: &Message| {
            message.id == id && message.call.as_ref().is_some_and(|call| call.stage == stage)
        };
        self.await_change(has_it)?.call.context("a call")
    }

    pub fn mark(&mut self, message: i64, mark: Mark, take_over: bool) -> Result<()> {
        self.order(Command::MarkCalls { messages: vec![message], mark, take_over, seen: None })
    }

    pub fn queue(&mut self, section: Section) -> Result<Vec<Conversation>> {
        self.0.call(&Command::Queue { section, skip: 0, only: None })
    }
}

#[test]
fn a_call_carries_only_what_its_caller_allows_and_a_repeated_command_is_one_call() -> Result<()> {
    let (mut town, mut maria, _dev) = staffed()?;
    let (mut ana, mut ben) = (town.settle("Ana", "west")?, town.settle("Ben", "west")?);
    let Position { latitude, longitude } = ORIGIN.at([1.5, -0.25]);
    let call = |words: &str, with_name, position| Command::Call {
        label: Label(7),
        words: words.into(),
        with_name,
        position,
        details: Default::default(),
    };
    for _ in 0..2 {
        ana.0.call::<Message>(&call("fire", true, Some(Degrees { latitude, longitude })))?;
    }
    let fire = maria.await_text("fire")?;
    // A position on the other side of the Earth must not stop a call.
    ben.0.call::<Message>(&call("flood", false, Some(Degrees { latitude: -latitude, longitude: 100.0 })))?;
    let flood = maria.await_text("flood")?.call.context("a call")?;

    assert_eq!((ana.messages("Emergency call")?.len(), &*fire.name), (1, "Ana"));
    assert_eq!((flood.name, flood.position, flood.gateway.as_deref()), (None, None, Some("west")));
    // A position is rounded to a ten-thousandth of a degree.
    let pins = maria.0.call::<Plot>(&Command::Plot)?.callers;
    assert_eq!(
        Vec::from_iter(pins.iter().map(|pin| (pin.east_km, pin.north_km, pin.is_exact))),
        [(1.503, -0.255, true), (1.0, 0.0, false)]
    );
    Ok(())
}

#[test]
fn a_colleagues_call_is_marked_only_on_purpose_and_its_caller_hears_who_has_it() -> Result<()> {
    let (mut town, mut maria, mut dev) = staffed()?;
    let mut ana = town.settle("Ana", "west")?;
    let own = ana.call_for_help("fire")?.id;
    let (marias, devs) = (maria.await_text("fire")?, dev.await_text("fire")?.id);
    maria.mark(marias.id, Mark::Taken, false)?;
    assert_eq!(ana.await_stage(own, Stage::Taken)?.by, ["Maria"]);
    dev.await_status(|status| {
        status.attention.taken_callers == 1 && status.attention.unseen_emergencies == 0
    })?;
    for mark in [Mark::New, Mark::Taken, Mark::Closed] {
        assert_eq!(cause(dev.mark(devs, mark, false)), Some(Cause::CallHeld));
    }
    dev.mark(devs, Mark::Taken, true)?;
    dev.mark(devs, Mark::Closed, false)?;
    assert_eq!(ana.await_stage(own, Stage::Closed)?.by, ["Dev"]);
    maria.await_status(|status| status.attention.open_emergencies == 0)?;
    // A script that follows the desk is told of a call once.
    assert_eq!(maria.messages(&marias.contact)?[0].revision, marias.revision);
    Ok(())
}

#[test]
fn words_after_a_call_join_its_row_until_it_is_closed() -> Result<()> {
    let (mut town, mut maria, _dev) = staffed()?;
    let mut ana = town.settle("Ana", "west")?;
    let own = ana.call_for_help("fire")?;
    let fire = maria.await_text("fire")?;
    maria.mark(fire.id, Mark::Taken, false)?;
    maria.deliver(&fire.contact, text("which floor?"))?;
    assert_eq!(ana.await_text("which floor?")?.author.as_deref(), Some("Maria"));
    assert_eq!(cause(ana.send(&own.contact, file("photo", b"x"))), Some(Cause::Invalid));
    ana.deliver(&own.contact, text("the second"))?;
    maria.await_text("the second")?;
    let mine = maria.queue(Section::Mine)?;
    assert!(
        maria.queue(Section::New)?.is_empty() && mine[0].party == Party::Caller && mine[0].calls.len() == 2
    );

    maria.order(Command::MarkHandled { contact: fire.contact, revision: i64::MAX })?;
    ana.await_stage(own.id, Stage::Closed)?;
    ana.deliver(&own.contact, text("it has started again"))?;
    assert!(maria.await_text("it has started again")?.call.is_some_and(|call| !call.is_follow_up));
    assert_eq!(maria.queue(Section::New)?.len(), 1);
    Ok(())
}

#[test]
fn clearing_and_erasing_leave_a_desks_log_whole() -> Result<()> {
    let (mut town, mut maria, _dev) = staffed()?;
    let mut ana = town.settle("Ana", "west")?;
    ana.call_for_help("a call")?;
    ana.deliver("Maria", emergency("a text"))?;
    for words in ["a call", "a text"] {
        let Message { id: message, contact, .. } = maria.await_text(words)?;
        maria.order(Command::SetHandled { message, is_handled: true })?;
        maria.order(Command::Erase { message })?;
        maria.order(Command::Clear { contact, revision: None })?;
    }
    let log: Vec<Found> = maria.0.call(&Command::Emergencies { only_handled: true, skip: 0 })?;
    assert_eq!(log.len(), 2);
    Ok(())
}

#[test]
fn a_desk_that_its_plan_does_not_list_yet_loses_no_emergency_by_reading_it() -> Result<()> {
    let mut town = Town::new()?;
    let ((mut desk, mut friend), mut stranger) = (town.friends()?, town.settle("Cai", "west")?);
    friend.deliver("Ana", emergency("from a contact"))?;
    stranger.deliver(&desk.card()?, emergency("from a stranger"))?;
    for conversation in desk.conversations()? {
        desk.order(Command::MarkRead { contact: conversation.key, revision: i64::MAX, in_sight: None })?;
    }
    assert_eq!(desk.0.status().attention.open_emergencies, 1);
    town.list_desk("Dispatch", &mut desk)?;
    assert_eq!(desk.queue(Section::New)?.len(), 2);
    Ok(())
}

#[test]
fn a_call_that_is_written_offline_survives_a_restart_and_is_never_cancelled() -> Result<()> {
    let mut town = Town::dark()?;
    let mut maria = town.staff("Maria")?;
    let own = town.settle("Ana", "west")?.call_for_help("fire")?;
    assert_eq!(own.state, State::Waiting);
    town.start_with_desks()?;
    let mut ana = town.open("Ana")?;
    assert_eq!(cause(ana.0.call::<Message>(&Command::Cancel { message: own.id })), Some(Cause::Invalid));
    [&mut ana, &mut maria].into_iter().try_for_each(|app| app.order(town.update()))?;
    ana.await_stage(own.id, Stage::Shown).map(drop)
}

#[test]
fn a_call_that_the_nearest_dispatcher_cannot_open_goes_on_to_the_next() -> Result<()> {
    let (mut town, mut maria, mut dev) = staffed()?;
    let mut ana = town.settle("Ana", "east")?;
    // The apps have heard that Maria is revoked, and the nodes have not.
    let before = town.plan.clone();
    town.plan.region.desks.remove(0);
    town.plan.follow_desks_of(&before);
    let update = town.update();
    [&mut maria, &mut dev, &mut ana].into_iter().try_for_each(|app| app.order(update.clone()))?;
    maria.await_status(|status| status.gateway.is_some())?;
    let own = ana.call_for_help("fire")?;
    dev.await_text("fire")?;
    ana.await_stage(own.id, Stage::Shown).map(drop)
}

#[test]
fn an_app_takes_calls_only_while_a_session_that_shows_them_lasts() -> Result<()> {
    let (mut town, maria, _dev) = staffed()?;
    drop(maria);
    let mut ana = town.settle("Ana", "west")?;
    let mut quiet = App(Session::open_for(&Folder::open(&town.path("Maria"))?, false)?);
    quiet.0.wait_until(None, |status| status.gateway.is_some())?;
    let mut showing = town.open("Maria")?;
    let first = ana.call_for_help("first")?;
    showing.await_text("first")?;
    ana.await_stage(first.id, Stage::Shown)?;
    drop(showing);
    // The app has seen that session end by the time that it has answered these.
    (0..3).try_for_each(|_| quiet.queue(Section::New).map(drop))?;
    let second = town.settle("Ben", "west").and_then(|mut ben| {
        let call = ben.call_for_help("second")?;
        ben.await_stage(call.id, Stage::Shown)
    })?;
    assert_eq!(second.by, ["Dev"]);
    Ok(())
}
