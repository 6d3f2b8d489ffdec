//! Check-ins, the names in first messages, cards that are passed on, and positions.

use anyhow::Result;
use harbor_desktop::api::{Cause, Command, Content, Degrees, Item, Message, Relative, State, Trust};
use harbor_region::Position;

use crate::town::{App, EAST, Town, WEST, cause, emergency, file, text};

fn item(item: Item, words: &str) -> Content {
    Content::Item { item, words: words.into() }
}

fn check_in(needs_supplies: bool, replaces_need: bool, people: u8) -> Item {
    Item::CheckIn { needs_supplies, replaces_need, people: Some(people), repeats: None }
}

fn family(app: &mut App) -> Result<Vec<Relative>> {
    app.0.call(&Command::Family)
}

fn item_of(message: Option<Message>) -> Option<Item> {
    message?.item
}

#[test]
fn a_reader_who_was_cut_off_gets_the_need_and_the_last_check_in_with_no_gap() -> Result<()> {
    let mut town = Town::dark()?;
    let (mut ana, _) = town.friends()?;
    town.start(EAST)?;
    ana.order(town.update())?;
    for sent in [check_in(true, false, 1), check_in(false, false, 2), check_in(false, false, 3)] {
        let id = ana.send("Ben", item(sent, ""))?.id;
        ana.await_change(|it| it.id == id && it.state == State::Saved)?;
    }
    let states = |lines: Vec<Message>| Vec::from_iter(lines.into_iter().map(|it| it.state));
    assert_eq!(states(ana.messages("Ben")?), [State::Saved, State::Replaced, State::Saved]);
    // The node saves this only after it has heard that the other is released.
    let last = ana.say("Ben", "the end")?.id;
    ana.await_change(|it| it.id == last && it.state == State::Saved)?;

    town.start(WEST)?;
    let mut ben = town.open("Ben")?;
    ben.order(town.update())?;
    for line in ana.messages("Ben")?.into_iter().filter(|it| it.state != State::Replaced) {
        ben.await_change(|it| (&it.item, &it.text) == (&line.item, &line.text))?;
    }
    assert_eq!(states(ben.messages("Ana")?), [State::Received; 3]);
    Ok(())
}

#[test]
fn the_family_has_each_ones_latest_word_and_a_need_stands_until_it_is_ended() -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, mut ben) = town.friends()?;
    ben.order(Command::SetFamily { contact: "Ana".into(), is_family: true })?;
    assert!(family(&mut ana)?.is_empty() && family(&mut ben)?[0].is_worth_asking);
    ben.deliver("Ana", item(Item::Ask, ""))?;
    let silent = family(&mut ben)?.remove(0);
    assert!(silent.is_silent && silent.asked.is_some() && !silent.is_worth_asking);
    assert!(family(&mut ana)?[0].is_asking);

    let (need, safe, over) = (check_in(true, false, 4), check_in(false, false, 31), check_in(false, true, 1));
    for (sent, standing) in [(&need, Some(&need)), (&safe, Some(&need)), (&over, None), (&safe, None)] {
        ana.deliver("Ben", item(sent.clone(), ""))?;
        let (hers, his) = (family(&mut ana)?.remove(0), family(&mut ben)?.remove(0));
        assert!(!hers.is_asking && !his.is_silent && his.asked.is_none());
        assert_eq!((item_of(his.check_in).as_ref(), item_of(his.need).as_ref()), (Some(sent), standing));
        assert_eq!(item_of(hers.our_need).as_ref(), standing);
    }
    for people in [0, 32] {
        assert_eq!(cause(ana.send("Ben", item(check_in(false, false, people), ""))), Some(Cause::Invalid));
    }

    for line in ben.messages("Ana")? {
        ben.order(Command::Erase { message: line.id })?;
    }
    let changes: Vec<Message> = ben.0.call(&Command::Changes { contact: None, after: 0 })?;
    assert!(changes.iter().all(|line| line.item.is_none()));
    Ok(())
}

#[test]
fn check_ins_follow_a_name_to_its_new_key_and_leave_out_the_blocked() -> Result<()> {
    let mut town = Town::dark()?;
    let ((mut ana, _), new) = (town.friends()?, town.settle("New phone", "west")?);
    ana.order(Command::SetFamily { contact: "Ben".into(), is_family: true })?;
    let key = ana.add(&new, "Ben", true)?.key;
    assert!(family(&mut ana)?.into_iter().map(|it| it.conversation.key).eq([key]));
    ana.trust("Ben", Trust::Blocked)?;
    assert!(family(&mut ana)?.is_empty());
    Ok(())
}

#[test]
fn a_first_message_gives_a_name_that_passes_for_no_contact_or_desk() -> Result<()> {
    let mut town = Town::new()?;
    let _desk = town.staff("Town Hall")?;
    let mut ben = town.settle("Ben", "west")?;
    let cases = [
        ("Ana", true, text("hello"), Some("Ana")),
        ("Cai", true, file("a", b"photo"), Some("Cai")),
        ("Dee", true, emergency("help"), Some("Dee")),
        ("Mum\u{202e}\u{2800}  \u{3164} X", true, text("hello"), Some("Mum X")),
        ("Shy", false, text("hello"), None),
        ("T0WN HALL", true, text("leave now"), None),
    ];
    for (name, is_given, content, claimed) in cases {
        let mut sender = town.settle(name, "east")?;
        sender.order(Command::GiveName { is_given })?;
        sender.deliver(&ben.card()?, content)?;
        let seen = ben.open(&sender.0.me()?.key)?;
        assert_eq!(
            (seen.claimed_name.as_deref(), seen.is_named, seen.trust),
            (claimed, false, Trust::Stranger)
        );
        assert_eq!(seen.name.ends_with(" (unconfirmed)"), claimed.is_some());
        assert!(ben.open(name).is_err(), "{name}");
    }
    Ok(())
}

#[test]
fn a_desk_gets_no_name_that_was_kept_from_it() -> Result<()> {
    let mut town = Town::new()?;
    let (mut desk, mut ana) = (town.staff("Town Hall")?, town.settle("Ana", "east")?);
    ana.order(Command::ShareName { is_shared: false })?;
    ana.deliver("Town Hall", text("a question"))?;
    assert_eq!(desk.conversations()?[0].claimed_name, None);
    Ok(())
}

#[test]
fn a_card_that_is_passed_on_reaches_its_owner_and_adds_nobody_by_itself() -> Result<()> {
    let mut town = Town::new()?;
    let ((mut ana, mut ben), cai) = (town.friends()?, town.settle("Cai", "east")?);
    ana.deliver("Ben", item(Item::Card { name: "Aunt Cai".into(), card: cai.card()? }, ""))?;
    let Some(Item::Card { name, card }) = item_of(ben.messages("Ana")?.pop()) else { panic!("no card came") };
    assert_eq!((&*name, ben.conversations()?.len()), ("Aunt Cai", 1));
    ben.deliver(&card, text("Ana gave me your card"))
}

#[test]
fn a_position_is_measured_from_its_readers_gateway() -> Result<()> {
    let mut town = Town::new()?;
    town.plan.region.origin = Some(Position { latitude: -33.9, longitude: 18.4 });
    let (mut ana, mut ben) = town.friends()?;
    let at = |latitude| item(Item::Position { at: Degrees { latitude, longitude: 18.4 } }, "the well");
    assert_eq!(cause(ana.send("Ben", at(91.0))), Some(Cause::Invalid));
    // That is 1 km north of the grid's origin, and Ben's gateway is 1 km east of it.
    ana.deliver("Ben", at(-33.890_984))?;
    let line = ben.messages("Ana")?.remove(0);
    let way = line.directions.expect("it has a position");
    assert_eq!((line.text.as_deref(), &*way.link), (Some("the well"), "geo:-33.89098,18.4"));
    assert_eq!(way.gateway.as_deref(), Some("west"));
    assert!(way.bearing.is_some_and(|it| it.degrees == 315 && (it.km - 1.414).abs() < 0.003), "{way:?}");
    Ok(())
}
