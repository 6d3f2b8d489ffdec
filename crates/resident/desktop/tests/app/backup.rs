//! Backing up, and carrying on from an old backup.

use anyhow::Result;
use harbor_desktop::api::{Base64, Cause, Command, Pace, State};
use harbor_desktop::{Folder, Session};

use crate::town::{App, Town, cause, file, text};

const PASSPHRASE: &str = "seven wet gulls";

fn restore(backup: &[u8], passphrase: &str) -> Command {
    Command::Restore { backup: Base64(backup.into()), passphrase: passphrase.into() }
}

#[test]
fn a_conversation_goes_on_from_a_backup_that_is_behind() -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, mut ben) = town.friends()?;
    ana.deliver("Ben", text("before the backup"))?;
    ana.deliver("Ben", file("note.txt", b"attached"))?;
    let Base64(backup) = ana.0.call(&Command::Backup { passphrase: PASSPHRASE.into(), with_files: true })?;
    assert!(!String::from_utf8_lossy(&backup).contains("before the backup"));
    ana.deliver("Ben", text("after the backup"))?;
    drop(ana);

    let mut ana = town.open("new phone")?;
    ana.order(restore(&backup, PASSPHRASE))?;
    let message = ana.messages("Ben")?[1].id;
    assert_eq!(ana.0.call::<Base64>(&Command::File { message })?.0, b"attached");
    ana.deliver("Ben", text("restored"))?;
    ben.deliver("Ana", text("good"))?;
    assert_eq!(ben.texts("Ana")?, ["before the backup", "after the backup", "restored", "good"]);
    assert_eq!(ana.texts("Ben")?, ["before the backup", "restored", "good"]);
    Ok(())
}

#[test]
fn a_message_that_was_waiting_in_the_backup_is_left_to_the_resident() -> Result<()> {
    let mut town = Town::dark()?;
    let (mut ana, _) = town.friends()?;
    ana.send("Ben", text("on my way"))?;
    let Base64(backup) = ana.0.call(&Command::Backup { passphrase: PASSPHRASE.into(), with_files: true })?;
    let mut new = town.open("new phone")?;
    new.order(restore(&backup, PASSPHRASE))?;
    assert_eq!(new.messages("Ben")?[0].state, State::Withheld);
    Ok(())
}

#[test]
fn a_restore_that_fails_changes_nothing() -> Result<()> {
    let mut town = Town::dark()?;
    let (mut ana, mut ben) = town.friends()?;
    ana.send("Ben", file("note.txt", b"attached"))?;
    let Base64(backup) = ana.0.call(&Command::Backup { passphrase: PASSPHRASE.into(), with_files: false })?;
    assert_eq!(cause(ben.order(restore(&backup, PASSPHRASE))), Some(Cause::Invalid));
    assert_eq!(ben.0.me()?.name, "Ben");

    let mut new = town.open("new phone")?;
    for (bytes, passphrase) in
        [(&backup[..], "another"), (&backup[..backup.len() - 1], PASSPHRASE), (&backup[..12], "")]
    {
        assert_eq!(cause(new.order(restore(bytes, passphrase))), Some(Cause::Invalid));
    }
    new.order(restore(&backup, PASSPHRASE))?;
    let message = new.messages("Ben")?[0].id;
    assert_eq!(cause(new.order(Command::File { message })), Some(Cause::NotFound));
    Ok(())
}

#[test]
fn a_restore_keeps_the_later_of_two_plans() -> Result<()> {
    let mut town = Town::dark()?;
    let (older, mut ana) = (town.update(), town.settle("Ana", "east")?);
    let Base64(backup) = ana.0.call(&Command::Backup { passphrase: PASSPHRASE.into(), with_files: true })?;
    town.staff("Dispatch")?;
    let mut new = town.open("new phone")?;
    new.order(town.update())?;
    new.order(restore(&backup, PASSPHRASE))?;
    assert_eq!(new.0.status().desks.len(), 1);

    let Base64(backup) = new.0.call(&Command::Backup { passphrase: PASSPHRASE.into(), with_files: true })?;
    let mut newest = town.open("newest phone")?;
    newest.order(older)?;
    newest.order(restore(&backup, PASSPHRASE))?;
    assert_eq!(newest.0.status().desks.len(), 1);
    Ok(())
}

#[test]
fn what_went_to_the_old_device_is_not_said_to_be_on_its_way() -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, mut ben) = town.friends()?;
    // Once they have agreed on keys, the backup can open what Ben sends later.
    for _ in 0..3 {
        ana.deliver("Ben", text("before the backup"))?;
        ben.deliver("Ana", text("before the backup"))?;
    }
    let Base64(backup) = ana.0.call(&Command::Backup { passphrase: PASSPHRASE.into(), with_files: true })?;
    ben.deliver("Ana", text("to the old device"))?;
    drop(ana);
    ben.say("Ana", "to the new device")?;

    let mut ana = town.open("new phone")?;
    ana.order(restore(&backup, PASSPHRASE))?;
    ana.await_change(|message| message.text.as_deref() == Some("to the new device"))?;
    let states: Vec<_> = ana.messages("Ben")?.iter().map(|message| message.state).collect();
    assert!(states.contains(&State::Elsewhere) && !states.contains(&State::Pending), "{states:?}");
    Ok(())
}

#[test]
fn a_backup_of_version_1_is_restored_whole() -> Result<()> {
    let town = Town::dark()?;
    let mut new = town.open("new phone")?;
    new.order(restore(include_bytes!("../stores/v1.backup"), PASSPHRASE))?;
    assert_eq!(new.texts("Ben")?, ["Hello", "Hei på deg"]);
    let message = new.messages("Ben")?[2].id;
    assert_eq!(new.0.call::<Base64>(&Command::File { message })?.0, b"attached");
    Ok(())
}

#[test]
fn of_two_devices_the_first_is_told_and_stays_away_until_it_is_used_again() -> Result<()> {
    let mut town = Town::new()?;
    let (mut first, mut ben) = town.friends()?;
    first.deliver("Ben", text("hello"))?;
    let Base64(backup) =
        first.0.call(&Command::Backup { passphrase: PASSPHRASE.into(), with_files: true })?;
    let mut second = town.open("new phone")?;
    second.order(restore(&backup, PASSPHRASE))?;
    first.await_status(|status| status.network.pace == Pace::Displaced)?;
    ben.deliver("Ana", text("to the second"))?;

    // This is the story at one gateway, and a slow home sends an app next door for a while. The engine's tests have that one.
    second.await_status(|status| status.gateway.as_deref() == Some("east"))?;
    first.order(Command::UseHere)?;
    second.await_status(|status| status.network.pace == Pace::Displaced)?;
    ben.deliver("Ana", text("to the first"))?;
    assert_eq!(first.texts("Ben")?, ["hello", "to the first"]);
    assert_eq!(second.texts("Ben")?, ["hello", "to the second"]);
    Ok(())
}

/// Ana, restored from a backup that is older than all that Cai wrote to her, and Cai.
fn restored_and_newcomer(town: &mut Town) -> Result<(App, App)> {
    let (mut ana, mut cai) = (town.settle("Ana", "east")?, town.settle("Cai", "west")?);
    let passphrase = String::from("correct horse");
    let backup = ana.0.call(&Command::Backup { passphrase: passphrase.clone(), with_files: true })?;
    for words in ["one", "two", "three"] {
        cai.deliver(&ana.card()?, text(words))?;
    }
    drop(ana);
    let mut ana = town.open("Ana's new laptop")?;
    ana.order(Command::Restore { backup, passphrase })?;
    Ok((ana, cai))
}

#[test]
fn what_a_newcomer_wrote_to_the_old_device_is_not_said_to_be_on_its_way() -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, mut cai) = restored_and_newcomer(&mut town)?;
    cai.deliver(&ana.card()?, text("four"))?;
    assert!(ana.messages(&cai.card()?)?.iter().all(|message| message.state != State::Pending));
    Ok(())
}

#[test]
fn a_newcomer_whose_card_is_added_again_after_a_restore_can_still_write() -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, mut cai) = restored_and_newcomer(&mut town)?;
    ana.add(&cai, "", false)?;
    ana.deliver("Cai", text("I am back"))?;
    cai.deliver(&ana.card()?, text("four"))
}

#[test]
fn a_backup_without_files_has_none_from_the_outbox_and_stops_none_that_is_saved() -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, ben) = town.friends()?;
    drop(ben);
    let bytes: Vec<_> =
        (0..100_000_u64).flat_map(|n| n.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes()).collect();
    let photo = ana.send("Ben", crate::town::file("photo.jpg", &bytes))?.id;
    ana.await_change(|message| message.id == photo && message.state == State::Saved)?;
    let passphrase = String::from("seven wet gulls");
    let backup: Base64 =
        ana.0.call(&Command::Backup { passphrase: passphrase.clone(), with_files: false })?;
    assert!(backup.0.len() < bytes.len() / 2);
    drop(ana);

    let mut ana = town.open("new phone")?;
    ana.order(Command::Restore { backup, passphrase })?;
    assert_eq!(ana.messages("Ben")?[0].state, State::Withheld);
    let mut ben = town.open("Ben")?;
    ana.deliver("Ben", text("From my new phone"))?;
    ben.await_change(|message| message.file.is_some()).map(drop)
}

#[test]
fn an_app_that_is_started_for_a_backup_takes_no_mail_until_another_session_joins() -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, ben) = town.friends()?;
    drop(ben);
    ana.say("Ben", "The road is open")?;
    let mut offline = App(Session::open_offline(&Folder::open(&town.path("Ben"))?)?);
    let _second_backup = Session::open_offline(&Folder::open(&town.path("Ben"))?)?;
    let limit = std::time::Instant::now() + std::time::Duration::from_secs(3);
    assert!(!offline.0.wait_until(Some(limit), |status| status.gateway.is_some())?);
    assert!(offline.texts("Ana")?.is_empty());
    let socket_date = || town.path("Ben").join("app.sock").metadata()?.modified();
    let started = socket_date()?;
    let mut joined = Session::open(&Folder::open(&town.path("Ben"))?).map(App)?;
    assert!(socket_date()? > started, "its uptime counts from its first dial");
    joined.await_text("The road is open").map(drop)
}
