//! Sending again, unblocking, erasing, searching, and what the page keeps in the store.

use std::collections::BTreeMap;

use anyhow::Result;
use harbor_desktop::api::{Base64, Cause, Command, Conversation, Found, Label, Message, State, Trust};

use crate::town::{Town, cause, file, text};

#[test]
fn a_failed_message_is_sent_again_once() -> Result<()> {
    let mut town = Town::dark()?;
    let (mut ana, _) = town.friends()?;
    let message = ana.send("Ben", file("note.txt", b"attached"))?.id;
    assert_eq!(cause(ana.order(Command::SendAgain { message })), Some(Cause::Invalid));
    let passphrase = String::from("seven wet gulls");
    let backup: Base64 = ana.0.call(&Command::Backup { passphrase: passphrase.clone(), with_files: true })?;
    let mut ana = town.open("new phone")?;
    ana.order(Command::Restore { backup, passphrase })?;
    assert_eq!(ana.open("Ben")?.failed, 1);

    let again = Command::SendAgain { message };
    assert_eq!(ana.0.call::<Message>(&again)?, ana.0.call::<Message>(&again)?);
    let lines: Vec<_> = ana
        .messages("Ben")?
        .iter()
        .filter(|it| it.file.is_some())
        .map(|it| (it.state, it.is_resent))
        .collect();
    assert_eq!(lines, [(State::Withheld, true), (State::Waiting, false)]);
    assert_eq!(ana.open("Ben")?.failed, 0);
    Ok(())
}

#[test]
fn unblocking_goes_back_to_the_trust_before() -> Result<()> {
    let mut town = Town::new()?;
    let ((mut ana, _), mut cai) = (town.friends()?, town.settle("Cai", "west")?);
    cai.deliver(&ana.card()?, text("hello"))?;
    ana.trust("Ben", Trust::Verified)?;
    for (contact, before) in [(cai.card()?, Trust::Stranger), ("Ben".into(), Trust::Verified)] {
        ana.trust(&contact, Trust::Blocked)?;
        ana.order(Command::Unblock { contact: contact.clone() })?;
        assert_eq!(ana.open(&contact)?.trust, before);
    }
    Ok(())
}

#[test]
fn clearing_spares_what_came_after_the_resident_looked() -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, mut ben) = town.friends()?;
    ben.deliver("Ana", text("seen"))?;
    let revision = Some(ana.messages("Ben")?[0].revision);
    ben.deliver("Ana", text("unseen"))?;
    ana.order(Command::Clear { contact: "Ben".into(), revision })?;
    assert_eq!(ana.texts("Ben")?, ["unseen"]);
    Ok(())
}

#[test]
fn a_search_finds_every_name_and_word_but_nothing_erased() -> Result<()> {
    let mut town = Town::new()?;
    town.staff("County Dispatch")?;
    let ((mut ana, mut ben), mut cai) = (town.friends()?, town.settle("Cai", "west")?);
    cai.deliver(&ana.card()?, text("Se cayó el puente"))?;
    ben.deliver("Ana", file("Puente.txt", b""))?;
    let stranger = ana.open(&cai.card()?)?.name;
    for (search, name) in
        [("dispatch", "County Dispatch"), (&stranger, &stranger), (&stranger[8..], &stranger), ("BEN", "Ben")]
    {
        let command =
            Command::Conversations { search: search.into(), skip: Some(0), without_emergencies: false };
        let names: Vec<_> =
            ana.0.call::<Vec<Conversation>>(&command)?.into_iter().map(|it| it.name).collect();
        assert_eq!(names, [name]);
    }
    let search = |words: &str| Command::Search { words: words.into(), skip: 0 };
    assert_eq!(ana.0.call::<Vec<Found>>(&search("puente cayo"))?[0].conversation.name, stranger);
    let found: Vec<Found> = ana.0.call(&search("puente"))?;
    assert_eq!(found.len(), 2);
    let message = found[0].message.id;
    ana.order(Command::Erase { message })?;
    assert_eq!(ana.0.call::<Vec<Found>>(&search("puente"))?.len(), 1);
    assert_eq!(cause(ana.order(Command::File { message })), Some(Cause::NotFound));
    Ok(())
}

#[test]
fn a_draft_outlasts_the_app() -> Result<()> {
    let town = Town::dark()?;
    let memo = |text: &str| Command::SetMemo { key: "draft".into(), text: text.into() };
    town.open("Ana")?.order(memo("We need insulin for"))?;
    let mut ana = town.open("Ana")?;
    assert_eq!(cause(ana.order(memo(&"a".repeat(70_000)))), Some(Cause::Invalid));
    assert_eq!(ana.0.call::<BTreeMap<String, String>>(&Command::Memos)?["draft"], "We need insulin for");
    Ok(())
}

#[test]
fn a_label_is_one_message_also_after_an_erasure_and_a_restore() -> Result<()> {
    let mut town = Town::dark()?;
    let (mut ana, _) = town.friends()?;
    let send = |label| Command::Send { contact: "Ben".into(), label: Label(label), content: text("once") };
    let mut ids = Vec::new();
    for label in [1, 2] {
        let message = ana.0.call::<Message>(&send(label))?.id;
        ana.0.call::<Message>(&Command::Cancel { message })?;
        ana.order(match label {
            1 => Command::Erase { message },
            _ => Command::Clear { contact: "Ben".into(), revision: None },
        })?;
        assert_eq!(ana.0.call::<Message>(&send(label))?.state, State::Vacant);
        ids.push((label, message));
    }
    let passphrase = String::from("seven wet gulls");
    let backup: Base64 = ana.0.call(&Command::Backup { passphrase: passphrase.clone(), with_files: true })?;
    let mut ana = town.open("new phone")?;
    ana.order(Command::Restore { backup, passphrase })?;
    for (label, id) in ids {
        assert_eq!(ana.0.call::<Message>(&send(label))?.id, id);
    }
    assert!(ana.texts("Ben")?.is_empty());
    Ok(())
}
