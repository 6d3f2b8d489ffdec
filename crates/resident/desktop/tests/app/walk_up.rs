//! Private texts with a walk-up identity need their sender's word, and a move to a safer app loses nothing.

use anyhow::Result;
use harbor_desktop::api::{Base64, Cause, Command, Consent, State, Trust};

use crate::town::{App, Town, cause, emergency, file, text};

const PASSPHRASE: &str = "correct horse";

fn walk_up(town: &mut Town, name: &str) -> Result<App> {
    let mut app = town.open(name)?;
    app.order(town.update())?;
    app.order(Command::CreateIdentity { name: name.into(), home: "west".into(), is_walk_up: true })?;
    Ok(app)
}

fn agree(app: &mut App, contact: &str) -> Result<()> {
    app.order(Command::Agree { contact: contact.into() })
}

#[test]
fn no_private_text_goes_either_way_until_its_sender_has_agreed() -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, mut wu) = (town.settle("Ana", "east")?, walk_up(&mut town, "Wu")?);
    let (to_ana, to_wu) = (ana.card()?, wu.card()?);
    let is_refused = |app: &mut App, to: &str| {
        [text("secret"), file("a", b"secret")].map(|it| cause(app.send(to, it))) == [Some(Cause::Invalid); 2]
    };
    assert!(is_refused(&mut ana, &to_wu) && is_refused(&mut wu, &to_ana));
    wu.deliver(&to_ana, emergency("help"))?;
    ana.deliver(&to_wu, emergency("coming"))?;

    agree(&mut wu, &to_ana)?;
    drop(wu);
    let mut wu = town.open("Wu")?;
    wu.deliver(&to_ana, text("thanks"))?;
    assert!(ana.messages(&to_wu)?.iter().all(|message| message.is_walk_up && !message.is_agreement));
    assert!(is_refused(&mut ana, &to_wu));
    assert_eq!((ana.open(&to_wu)?.consent, wu.open(&to_ana)?.consent), (Consent::AwaitsUs, Consent::Given));

    agree(&mut ana, &to_wu)?;
    ana.deliver(&to_wu, text("welcome"))?;
    assert_eq!(wu.texts(&to_ana)?, ["help", "coming", "thanks", "welcome"]);
    Ok(())
}

#[test]
fn someone_whose_backup_is_older_than_the_agreement_need_only_agree_again() -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, mut wu) = (town.settle("Ana", "east")?, walk_up(&mut town, "Wu")?);
    let (to_ana, to_wu) = (ana.card()?, wu.card()?);
    ana.deliver(&to_wu, emergency("they have met"))?;
    let backup: Base64 = ana.0.call(&Command::Backup { passphrase: PASSPHRASE.into(), with_files: true })?;
    agree(&mut wu, &to_ana)?;
    agree(&mut ana, &to_wu)?;
    ana.deliver(&to_wu, text("before"))?;
    drop(ana);

    let mut ana = town.open("Ana's new laptop")?;
    ana.order(Command::Restore { backup, passphrase: PASSPHRASE.into() })?;
    assert_eq!(cause(ana.say(&to_wu, "too soon")), Some(Cause::Invalid));
    agree(&mut ana, &to_wu)?;
    ana.deliver(&to_wu, text("after"))
}

#[test]
fn the_plan_can_turn_walk_up_chat_off_but_not_emergencies() -> Result<()> {
    let mut town = Town::new()?;
    town.plan.region.bars_walk_up_chat = true;
    let (ana, mut wu) = (town.settle("Ana", "east")?, walk_up(&mut town, "Wu")?);
    assert_eq!(cause(agree(&mut wu, &ana.card()?)), Some(Cause::Invalid));
    assert_eq!(cause(wu.say(&ana.card()?, "hello")), Some(Cause::Invalid));
    wu.deliver(&ana.card()?, emergency("help"))
}

#[test]
fn a_desk_needs_no_agreement_once_there_is_an_emergency() -> Result<()> {
    let mut town = Town::new()?;
    let (mut desk, mut wu) = (town.staff("Dispatch")?, walk_up(&mut town, "Wu")?);
    assert_eq!(cause(wu.say("Dispatch", "my door code is 1234")), Some(Cause::Invalid));
    assert_eq!(cause(desk.say(&wu.card()?, "your test came back")), Some(Cause::Invalid));
    wu.deliver("Dispatch", emergency("help"))?;
    desk.deliver(&wu.card()?, text("which floor?"))?;
    wu.deliver("Dispatch", text("the second"))?;
    assert_eq!(desk.open(&wu.card()?)?.consent, Consent::Needless);
    Ok(())
}

#[test]
fn what_comes_after_the_backup_for_a_move_waits_for_the_new_app() -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, mut wu) = (town.settle("Ana", "east")?, walk_up(&mut town, "Wu")?);
    let (to_ana, to_wu) = (ana.card()?, wu.card()?);
    ana.deliver(&to_wu, emergency("before"))?;
    wu.0.call::<Base64>(&Command::MoveOut { passphrase: PASSPHRASE.into() })?;
    wu.deliver(&to_ana, emergency("a call for help takes the identity back"))?;
    assert!(!wu.0.status().is_moved_out);

    let backup = wu.0.call(&Command::MoveOut { passphrase: PASSPHRASE.into() })?;
    let sent = ana.send(&to_wu, emergency("between"))?;
    ana.await_change(|message| message.id == sent.id && message.state == State::Saved)?;
    drop(wu);
    let old = town.open("Wu")?;
    assert!(old.0.status().is_moved_out && old.0.status().gateway.is_none());

    let mut wu = town.open("Wu's laptop")?;
    wu.order(Command::Restore { backup, passphrase: PASSPHRASE.into() })?;
    wu.await_change(|message| message.text == sent.text)?;
    assert!(!wu.0.status().is_moved_out && wu.texts(&to_ana)?.contains(&"before".into()));
    Ok(())
}

#[test]
fn a_change_after_the_move_needs_a_new_backup_before_this_copy_is_erased() -> Result<()> {
    let mut town = Town::dark()?;
    let (ana, mut wu) = (town.settle("Ana", "east")?, walk_up(&mut town, "Wu")?);
    for change in [
        Command::AddContact { card: ana.card()?, name: String::new(), replace: false },
        Command::SetTrust { contact: "Ana".into(), trust: Trust::Blocked },
        Command::Rename { name: "Wu Lan".into() },
    ] {
        wu.0.call::<Base64>(&Command::MoveOut { passphrase: PASSPHRASE.into() })?;
        assert!(wu.0.status().is_moved_out);
        wu.0.call::<serde_json::Value>(&change)?;
        assert!(!wu.0.status().is_moved_out, "{change:?}");
    }
    Ok(())
}

#[test]
fn a_stranger_learns_from_the_first_text_that_it_is_from_a_walk_up_identity() -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, mut wu) = (town.settle("Ana", "east")?, walk_up(&mut town, "Wu")?);
    agree(&mut wu, &ana.card()?)?;
    wu.deliver(&ana.card()?, text("my phone is lost"))?;
    let from_wu = ana.conversations()?.remove(0);
    assert_eq!((from_wu.is_walk_up, from_wu.consent, from_wu.unread), (true, Consent::AwaitsUs, 1));
    assert_eq!(cause(ana.say(&from_wu.key, "secret")), Some(Cause::Invalid));
    Ok(())
}
