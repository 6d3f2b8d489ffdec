//! Cards from elsewhere, and taking a message back.

use anyhow::Result;
use harbor_desktop::api::{Base64, Cause, Command, Message, State};
use harbor_region::OperatorKey;

use crate::town::{Town, cause, text};

#[test]
fn a_card_from_another_region_is_refused_though_its_nodes_have_the_same_names() -> Result<()> {
    let mut town = Town::dark()?;
    let (mut ana, mut foreigner) = (town.settle("Ana", "east")?, town.open("Ben")?);
    foreigner.order(Command::SetRegion { plan: Base64(OperatorKey::new([8; 32]).sign(&town.plan)) })?;
    foreigner.order(Command::CreateIdentity {
        name: "Ben".into(),
        home: "west".into(),
        is_walk_up: false,
    })?;
    assert_eq!(cause(ana.add(&foreigner, "", false)), Some(Cause::Invalid));
    assert_eq!(cause(ana.say(&foreigner.card()?, "hello")), Some(Cause::Invalid));
    assert!(ana.conversations()?.is_empty());
    Ok(())
}

#[test]
fn a_card_tells_of_a_walk_up_identity() -> Result<()> {
    let mut town = Town::dark()?;
    let (mut ana, mut ben) = (town.settle("Ana", "east")?, town.open("Ben")?);
    ben.order(town.update())?;
    ben.order(Command::CreateIdentity { name: "Ben".into(), home: "west".into(), is_walk_up: true })?;
    assert!(ana.add(&ben, "", false)?.is_walk_up && !ben.add(&ana, "", false)?.is_walk_up);
    Ok(())
}

#[test]
fn a_cancelled_message_is_never_sent() -> Result<()> {
    let mut town = Town::dark()?;
    let (mut ana, mut ben) = town.friends()?;
    let message = ana.say("Ben", "a mistake")?.id;
    assert_eq!(ana.0.call::<Message>(&Command::Cancel { message })?.state, State::Cancelled);
    (0..2).try_for_each(|node| town.start(node))?;
    [&mut ana, &mut ben].into_iter().try_for_each(|app| app.order(town.update()))?;
    ana.deliver("Ben", text("what I meant"))?;
    assert_eq!(ben.messages("Ana")?.len(), 1);
    Ok(())
}

#[test]
fn a_name_that_a_new_desk_shares_with_a_contact_means_neither() -> Result<()> {
    let mut town = Town::dark()?;
    let (mut ana, maria) = (town.settle("Ana", "east")?, town.settle("Maria", "west")?);
    let contact = ana.add(&maria, "", false)?.key;
    let mut desk = town.settle("desk", "east")?;
    town.list_desk("maria", &mut desk)?;
    ana.order(town.update())?;
    for name in ["Maria", "maria"] {
        assert_eq!(cause(ana.say(name, "The key is under the mat")), Some(Cause::Invalid));
    }
    assert_eq!(ana.say(&contact, "By her key")?.contact, contact);
    ana.add(&maria, "Aunt Maria", false)?;
    assert!(ana.open("Maria")?.is_desk);
    Ok(())
}

#[test]
fn a_name_with_other_accents_is_another_name() -> Result<()> {
    let mut town = Town::dark()?;
    town.staff("Lê")?;
    let (mut ana, hung) = (town.settle("Ana", "east")?, town.settle("Hùng", "west")?);
    let key = ana.add(&hung, "", false)?.key;
    for other in ["Hưng", "Hung", "Lệ"] {
        assert_eq!(cause(ana.say(other, "Your results are in")), Some(Cause::NotFound), "{other}");
    }
    for same in ["HÙNG", "Hu\u{300}ng", " hùng "] {
        assert_eq!(ana.open(same)?.key, key, "{same}");
    }
    Ok(())
}
