//! Backing up, and carrying on from an old backup.

use anyhow::Result;
use harbor_app::api::{Base64, Cause, Command, State};

use crate::town::{Town, cause, file, text};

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
