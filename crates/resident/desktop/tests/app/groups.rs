//! Groups on real nodes: what each app lists, shows and keeps.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use harbor_desktop::api::{Base64, Cause, Command, Consent, Conversation, Group, Label, Message, State};

use crate::town::{App, Town, cause, emergency, file, text};

const FAMILY: &str = "Family";

impl App {
    pub fn make_group(&mut self, name: &str, members: &[&str]) -> Result<Conversation> {
        let members = members.iter().map(|&member| member.into()).collect();
        self.0.call(&Command::MakeGroup { label: Label::random(), name: name.into(), members })
    }

    fn remove(&mut self, member: &str) -> Result<Conversation> {
        let (group, remove) = (FAMILY.into(), vec![member.into()]);
        self.0.call(&Command::EditGroup { group, name: None, add: Vec::new(), remove })
    }

    fn await_group(&mut self, holds: impl Fn(&Group) -> bool) -> Result<Group> {
        let deadline = Some(Instant::now() + Duration::from_secs(180));
        loop {
            let seen = self.0.status().revision;
            if let Some(group) = self.open(FAMILY).ok().and_then(|it| it.group).filter(&holds) {
                return Ok(group);
            }
            ensure!(self.0.wait_until(deadline, |status| status.revision > seen)?, "{:?}", self.open(FAMILY));
        }
    }
}

/// Ben and Cai know only Ana.
fn family(town: &mut Town) -> Result<[App; 3]> {
    let ((mut ana, mut ben), mut cai) = (town.friends()?, town.settle("Cai", "west")?);
    ana.add(&cai, "", false)?;
    ana.make_group(FAMILY, &["Ben", "Cai"])?;
    for app in [&mut ben, &mut cai] {
        app.await_group(|group| group.members.len() == 3)?;
    }
    Ok([ana, ben, cai])
}

fn copies(message: &Message) -> Vec<(&str, State)> {
    message.group.iter().flat_map(|line| &line.copies).map(|copy| (&*copy.to.name, copy.state)).collect()
}

#[test]
fn a_message_says_who_has_it_and_goes_again_only_to_those_who_lack_it() -> Result<()> {
    let mut town = Town::new()?;
    let [mut ana, mut ben, cai] = family(&mut town)?;
    drop(cai);
    let sent = ben.say(FAMILY, "We are at the school")?;
    ben.await_change(|it| {
        copies(it) == [("Ana", State::Delivered), ("Cai", State::Saved)] && it.state == State::Saved
    })?;
    let cancelled: Message = ben.0.call(&Command::Cancel { message: sent.id })?;
    assert_eq!(copies(&cancelled), [("Ana", State::Delivered), ("Cai", State::Cancelled)]);
    let again: Message = ben.0.call(&Command::SendAgain { message: sent.id })?;
    assert_eq!(ben.0.call::<Message>(&Command::SendAgain { message: sent.id })?.id, again.id);

    let mut cai = town.open("Cai")?;
    ben.await_change(|it| it.id == again.id && copies(it) == [("Cai", State::Delivered)])?;
    assert_eq!(ana.texts(FAMILY)?, ["We are at the school"]);
    assert_eq!((ana.open(FAMILY)?.unread, ana.open("Ben")?.unread, ana.messages("Ben")?), (1, 0, Vec::new()));
    let from = cai.open(FAMILY)?.last.and_then(|last| last.group?.from).context("it has an author")?;
    assert_eq!((&*from.name, from.is_contact, from.key), ("Ben", false, ben.0.me()?.key.clone()));
    assert_eq!(Vec::from_iter(cai.conversations()?.into_iter().map(|it| it.name)), [FAMILY]);

    cai.deliver(FAMILY, file("map.txt", b"north"))?;
    let got = ben.await_change(|it| it.file.is_some())?;
    assert_eq!(ben.0.call::<Base64>(&Command::File { message: got.id })?.0, b"north");
    assert_eq!(cause(cai.send(FAMILY, emergency("Help"))), Some(Cause::Invalid));
    ben.deliver(&cai.card()?, text("Only for you"))?;
    assert_eq!((cai.conversations()?.len(), cai.texts(&ben.card()?)?), (2, vec!["Only for you".into()]));
    ben.order(Command::Clear { contact: FAMILY.into(), revision: None })?;
    assert_eq!((ben.messages(FAMILY)?.len(), ben.texts(&cai.card()?)?.len()), (0, 1));
    Ok(())
}

#[test]
fn a_restored_app_has_its_groups_and_learns_who_was_removed_since() -> Result<()> {
    let (mut town, passphrase) = (Town::new()?, String::from("seven wet gulls"));
    let [mut ana, mut ben, mut cai] = family(&mut town)?;
    ben.deliver(FAMILY, text("Before"))?;
    let backup = ben.0.call(&Command::Backup { passphrase: passphrase.clone(), with_files: true })?;
    ana.remove("Cai")?;
    ben.await_group(|group| group.members.len() == 2)?;
    cai.await_group(|group| !group.is_joined)?;
    drop(ben);

    let mut ben = town.open("Ben's new laptop")?;
    ben.order(Command::Restore { backup, passphrase })?;
    ben.await_change(|it| copies(it) == [("Ana", State::Delivered), ("Cai", State::Delivered)])?;
    assert_eq!(ben.await_group(|group| !group.is_from_backup)?.members.len(), 2);
    ben.deliver(FAMILY, text("After"))?;
    assert_eq!(ana.texts(FAMILY)?, ["Before", "After"]);
    assert_eq!(cai.texts(FAMILY)?, ["Before"]);
    assert_eq!(cause(cai.say(FAMILY, "Hello?")), Some(Cause::Invalid));
    Ok(())
}

#[test]
fn the_first_private_message_to_a_fellow_member_has_its_senders_name() -> Result<()> {
    let mut town = Town::new()?;
    let [mut ana, mut ben, _cai] = family(&mut town)?;
    ana.deliver(FAMILY, text("For all"))?;
    ana.deliver("Ben", text("Only for you"))?;
    assert_eq!(ben.open(&ana.card()?)?.claimed_name.as_deref(), Some("Ana"));
    Ok(())
}

#[test]
fn a_group_that_takes_a_contacts_name_gets_none_of_their_mail() -> Result<()> {
    let mut town = Town::new()?;
    let ((mut ana, ben), mut cai) = (town.friends()?, town.settle("Cai", "west")?);
    cai.make_group("Ben", &[&ana.card()?])?;
    ana.await_change(|it| it.state == State::ListChanged)?;
    assert_eq!(ana.say("Ben", "A secret")?.contact, ben.0.me()?.key);
    Ok(())
}

#[test]
fn each_member_agrees_before_writing_to_a_group_with_a_walk_up_identity() -> Result<()> {
    let mut town = Town::new()?;
    let ((mut ana, mut ben), mut dee) = (town.friends()?, town.open("Dee")?);
    dee.order(town.update())?;
    dee.order(Command::CreateIdentity { name: "Dee".into(), home: "east".into(), is_walk_up: true })?;
    ana.make_group(FAMILY, &["Ben", &dee.card()?])?;
    ben.await_group(|group| group.is_joined)?;
    assert_eq!(
        (ben.open(FAMILY)?.consent, cause(ben.say(FAMILY, "Hello"))),
        (Consent::AwaitsUs, Some(Cause::Invalid))
    );
    ben.order(Command::Agree { contact: FAMILY.into() })?;
    ben.deliver(FAMILY, text("Hello"))?;
    assert_eq!(dee.texts(FAMILY)?, ["Hello"]);
    Ok(())
}
