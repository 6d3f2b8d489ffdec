//! A resident of another network at this town's gateways.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use harbor_desktop::api::{Base64, Cause, Command, Detour, Label, Message, State};
use harbor_region::{OperatorKey, Plan};

use crate::town::{App, Town, cause};

fn host() -> Result<(Town, App)> {
    let mut town = Town::dark()?;
    let mut desk = town.staff("Maria")?;
    town.start_with_desks()?;
    desk.order(town.update())?;
    Ok((town, desk))
}

/// Her network has the host's name and addresses, and other keys. It returns the host's key too.
fn evacuee(town: &Town) -> Result<(App, String)> {
    let mut eve = town.open("Eve")?;
    let plan = Plan::with_seeded_keys(town.plan.region.clone(), 2).0;
    eve.order(Command::SetRegion { plan: Base64(OperatorKey::new([8; 32]).sign(&plan)) })?;
    eve.order(Command::CreateIdentity { name: "Evelyn".into(), home: "east".into(), is_walk_up: false })?;
    eve.await_status(|status| status.detour.is_some())?;
    let Some(Detour::Visit { network, .. }) = eve.0.status().detour.clone() else {
        bail!("no visit is offered")
    };
    Ok((eve, network))
}

fn visit(app: &mut App) -> Result<String> {
    app.0.visit(Instant::now() + Duration::from_secs(60)).map(|(name, _)| name)
}

fn call(app: &mut App, words: &str) -> Result<Message> {
    app.0.call(&Command::Call {
        label: Label::random(),
        words: words.into(),
        with_name: false,
        position: None,
        details: Default::default(),
    })
}

#[test]
fn a_network_with_her_own_networks_name_gets_only_what_she_sends_as_a_visitor() -> Result<()> {
    let (town, mut desk) = host()?;
    let (mut eve, network) = evacuee(&town)?;
    let own = eve.0.me()?.key.clone();
    let waiting = call(&mut eve, "For my own desk")?;
    assert_eq!(eve.0.status().visits, [], "nothing is visited unasked");

    let mut guest = town.open("Eve")?;
    assert_eq!(visit(&mut guest)?, format!("town ({:.6})", network.to_uppercase()));
    call(&mut guest, "Chest pain")?;
    desk.await_change(|message| message.text.as_deref() == Some("Chest pain"))?;
    assert_eq!(desk.conversations()?.len(), 1);
    assert_eq!(eve.messages(&waiting.contact)?[0].state, State::Waiting);
    assert_eq!(eve.0.status().gateway, None);
    assert_ne!(guest.0.me()?.key, own);
    Ok(())
}

#[test]
fn a_visit_outlasts_a_restart_and_has_no_backup() -> Result<()> {
    let (town, _desk) = host()?;
    let (mut eve, _) = evacuee(&town)?;
    visit(&mut eve)?;
    let made = call(&mut eve, "In the gym")?;
    assert_eq!(
        cause(eve.order(Command::MoveOut { passphrase: "a long phrase".into() })),
        Some(Cause::Invalid)
    );
    drop(eve);

    let mut eve = town.open("Eve")?;
    assert_eq!(eve.0.status().visits.len(), 1);
    visit(&mut eve)?;
    assert_eq!(eve.texts(&made.contact)?, ["In the gym"]);
    Ok(())
}

#[test]
fn a_device_that_cannot_store_a_visit_calls_all_the_same() -> Result<()> {
    let (town, mut desk) = host()?;
    let (mut eve, network) = evacuee(&town)?;
    fs::write(town.path(&format!("Eve/visit-{network}")), "")?;
    let mut guest = town.open("Eve")?;
    visit(&mut guest)?;
    call(&mut guest, "No room")?;
    desk.await_change(|message| message.text.as_deref() == Some("No room"))?;
    eve.await_status(|status| status.visits.iter().any(|visit| visit.is_temporary))
}

#[test]
fn a_gateway_whose_key_her_own_network_has_replaced_is_not_offered() -> Result<()> {
    let (mut town, _desk) = host()?;
    let serial = town.plan.serial;
    town.plan = Plan::with_seeded_keys(town.plan.region.clone(), 2).0;
    town.plan.serial = serial;
    let mut ana = town.settle("Ana", "east")?;
    ana.await_status(|status| status.turned_away.is_some())?;
    assert_eq!(ana.0.status().detour, None);
    Ok(())
}
