//! Databases that each version wrote must open in every later one. Their identities exist only here.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use harbor_desktop::Folder;
use harbor_desktop::api::{Base64, Cause, Command, Conversation, Mark, Section, Stage, Trust};
use harbor_region::{Desk, NodeId};

use crate::town::{App, Town, cause, file, text};

/// The version that this app writes.
const LATEST: u32 = 10;
const FIRST_WITH_CALLS: u32 = 5;

fn sample(version: u32, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/stores/v{version}-{}.db", name.to_lowercase()))
}

pub fn install(town: &Town, version: u32, name: &str) -> Result<PathBuf> {
    Folder::open(&town.path(name))?;
    let database = town.path(name).join("app.db");
    let mut bytes = fs::read(sample(version, name))?;
    // It remembers the ports of its first gateways, and any node of a test beside this one may have those now.
    while let Some(place) = bytes.windows(10).position(|ten| ten == b"127.0.0.1:") {
        bytes[place + 8] = b'2';
    }
    fs::write(&database, bytes)?;
    Ok(database)
}

fn reopen(town: &mut Town, version: u32, name: &str) -> Result<App> {
    install(town, version, name)?;
    let mut app = town.open(name)?;
    town.plan.serial += 100;
    app.order(town.update())?;
    Ok(app)
}

#[test]
fn two_old_stores_keep_their_history_and_their_conversation() -> Result<()> {
    (1..=LATEST).try_for_each(carry_on_from)
}

fn carry_on_from(version: u32) -> Result<()> {
    let mut town = Town::new()?;
    let (mut ana, mut ben) = (reopen(&mut town, version, "Ana")?, reopen(&mut town, version, "Ben")?);
    assert!(ben.messages("Ana")?.iter().all(|it| (0..5000).contains(&(it.at_ms - it.written_at_ms))));
    let contacts = ana.conversations()?;
    assert_eq!((&*contacts[0].name, contacts[0].trust), ("Ben", Trust::Verified));
    assert_eq!(ana.texts("Ben")?, ["Hello", "Hei på deg"]);
    let message = ben.messages("Ana")?[2].id;
    assert_eq!(ben.0.call::<Base64>(&Command::File { message })?.0, b"attached");
    assert_eq!(ana.texts("Cai")?, ["Never collected"]);

    ana.deliver("Ben", text("Years later"))?;
    ben.deliver("Ana", text("Still here"))?;
    assert_eq!(ben.texts("Ana")?, ["Hello", "Hei på deg", "Years later", "Still here"]);
    Ok(())
}

#[test]
fn a_desk_and_its_caller_keep_their_calls() -> Result<()> {
    for version in FIRST_WITH_CALLS..=LATEST {
        let mut town = Town::dark()?;
        install(&town, version, "Desk")?;
        let key = hex::FromHex::from_hex(&town.open("Desk")?.0.me()?.key)?;
        town.plan.region.desks.push(Desk { name: "Desk".into(), key, home: NodeId(0) });
        town.start_with_desks()?;
        let (mut desk, mut caller) =
            (reopen(&mut town, version, "Desk")?, reopen(&mut town, version, "Caller")?);
        let (row, own) = (desk.queue(Section::Mine)?.remove(0), caller.messages("Emergency call")?.remove(0));
        assert_eq!((&*row.name, own.call.map(|call| call.stage)), ("Caller", Some(Stage::Taken)));
        assert_eq!(caller.texts("Emergency call")?, ["Fire", "On our way"]);
        desk.mark(row.calls[0].id, Mark::Closed, false)?;
        // The caller's app stops listening for an old call, but its ticket lasts.
        caller.call_for_help("Years later")?;
        assert_eq!(desk.await_text("Years later")?.contact, row.key);
    }
    Ok(())
}

#[test]
fn a_store_from_a_later_version_is_left_alone() -> Result<()> {
    let town = Town::dark()?;
    let database = install(&town, 1, "Ana")?;
    harbor_engine::Database::open(&database)?.pragma_update(None, "user_version", 99)?;
    let before = fs::read(&database)?;
    assert_eq!(cause(town.open("Ana")), Some(Cause::Storage));
    assert!(fs::read(&database)? == before);
    Ok(())
}

#[test]
#[ignore = "writes the samples; a released version's samples must never change"]
fn write_samples() -> Result<()> {
    let mut town = Town::dark()?;
    let mut desk = town.staff("Desk")?;
    town.start_with_desks()?;
    desk.order(town.update())?;
    let mut caller = town.settle("Caller", "west")?;
    let (own, shown) = (caller.call_for_help("Fire")?, desk.await_text("Fire")?);
    desk.mark(shown.id, Mark::Taken, false)?;
    caller.await_stage(own.id, Stage::Taken)?;
    desk.deliver(&shown.contact, text("On our way"))?;

    let ((mut ana, mut ben), cai) = (town.friends()?, town.settle("Cai", "west")?);
    ana.add(&cai, "", false)?;
    drop(cai);
    ana.say("Cai", "Never collected")?;
    ana.order(Command::SetTrust { contact: "Ben".into(), trust: Trust::Verified })?;
    ana.deliver("Ben", text("Hello"))?;
    ben.deliver("Ana", text("Hei på deg"))?;
    ana.deliver("Ben", file("note.txt", b"attached"))?;
    // Its plan then has no addresses, and it has only those that it remembers.
    town.plan.region.nodes.iter_mut().for_each(|node| node.site.apps = None);
    for (name, mut app) in [("Ana", ana), ("Ben", ben), ("Desk", desk), ("Caller", caller)] {
        app.order(town.update())?;
        drop(app);
        fs::write(sample(LATEST, name), fs::read(town.path(name).join("app.db"))?)?;
    }
    Ok(())
}

#[test]
fn a_card_that_version_1_printed_still_reaches_its_owner() -> Result<()> {
    const CARD: &str = "Ben HARBOR1:PUCWUMTQNSEKRFMSJQTWFWZ36W4SDAIWBFFOGH6RT3C5DUVLPCBQAAPE5A7Q";
    let mut town = Town::new()?;
    let (mut ben, mut dee) = (reopen(&mut town, 1, "Ben")?, town.settle("Dee", "east")?);
    let add = Command::AddContact { card: CARD.into(), name: String::new(), replace: false };
    assert_eq!(dee.0.call::<Conversation>(&add)?.name, "Ben");
    dee.deliver("Ben", text("I found your card"))?;
    assert_eq!(ben.texts(&dee.card()?)?, ["I found your card"]);
    Ok(())
}
