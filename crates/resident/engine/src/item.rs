//! Between an [`Item`] or a name as the interface has it, and the part of a body that carries it.

use harbor_client::{CheckIn, Part, PassedCard, Position};
use harbor_register::Address;

use crate::api::{Degrees, Fate, Item, MOST_POSTCARDS_RESTATED, OpenPostcard, Problem};
use crate::{card, words};

/// A name costs air on each message that has it.
const LONGEST_NAME_BYTES: usize = 60;
/// What follows this much can only be a link's label.
const LONGEST_POSITION_BYTES: usize = 1000;

#[derive(serde::Serialize, serde::Deserialize)]
struct Missing(String, String, bool);

impl harbor_client::Tagged for Missing {
    const TAG: u8 = 0x30;
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Postcard(String, String, u64, u32, String);

impl harbor_client::Tagged for Postcard {
    const TAG: u8 = 0x31;
}

#[derive(serde::Serialize, serde::Deserialize)]
struct PostFate(u64, Fate);

impl harbor_client::Tagged for PostFate {
    const TAG: u8 = 0x32;
}

#[derive(serde::Serialize, serde::Deserialize)]
struct PostAnswer(String, u64, bool);

impl harbor_client::Tagged for PostAnswer {
    const TAG: u8 = 0x33;
}

#[derive(serde::Serialize, serde::Deserialize)]
struct OpenPostcards(String, Vec<OpenPostcard>, String);

impl harbor_client::Tagged for OpenPostcards {
    const TAG: u8 = 0x34;
}

pub fn to_part(item: &Item) -> Result<Part, Problem> {
    let most = CheckIn::MOST_PEOPLE;
    Ok(match *item {
        Item::CheckIn { people: Some(people), .. } if !(1..=most).contains(&people) => {
            return Err(Problem::invalid(format_args!("a check-in is for 1 to {most} people")));
        }
        Item::CheckIn { needs_supplies, people, replaces_need, .. } => {
            Part::CheckIn(CheckIn { needs_supplies, replaces_need, people: people.unwrap_or(0) })
        }
        Item::Ask => Part::Ask,
        Item::Missing { ref who, ref name, is_closed } => {
            Part::tagged(&Missing(who.clone(), short_name(name), is_closed))
        }
        Item::Postcard { ref to, ref name, ref language, number, age_s, .. } => {
            Part::tagged(&Postcard(to.clone(), short_name(name), number, age_s, language.clone()))
        }
        Item::OpenPostcards { ref name, ref language, ref postcards } => {
            Part::tagged(&OpenPostcards(short_name(name), postcards.clone(), language.clone()))
        }
        Item::PostFate { number, fate } => Part::tagged(&PostFate(number, fate)),
        Item::PostAnswer { ref from, number, is_partial } => {
            Part::tagged(&PostAnswer(from.clone(), number, is_partial))
        }
        Item::NeedEnded => Part::NeedEnded,
        Item::EarlierEmergency => return Err(Problem::invalid("only the app repeats an emergency")),
        Item::Position { at } => Part::Position(position(at)?),
        Item::Card { ref name, ref card } => {
            Part::Card(PassedCard::new(short_name(name), &card::parse_other(card, None)?.1))
        }
    })
}

pub fn position(Degrees { latitude, longitude }: Degrees) -> Result<Position, Problem> {
    Position::new([latitude, longitude]).ok_or_else(|| Problem::invalid("there is no such place on Earth"))
}

pub fn typed_position(text: &str) -> Result<Degrees, Problem> {
    let read =
        harbor_region::Position::parse_typed(&text[..text.floor_char_boundary(LONGEST_POSITION_BYTES)]);
    read.map(|it| Degrees { latitude: it.latitude, longitude: it.longitude }).map_err(Problem::invalid)
}

/// `None` for any other part, and for one that no sound app would send.
pub fn of_part(part: &Part) -> Option<Item> {
    Some(match part {
        &Part::CheckIn(CheckIn { needs_supplies, replaces_need, people }) => Item::CheckIn {
            needs_supplies,
            replaces_need,
            people: (people > 0).then_some(people),
            repeats: None,
        },
        Part::Ask => Item::Ask,
        _ if let Some(Missing(who, name, is_closed)) = part.read() => {
            who.parse::<Address>().ok()?;
            Item::Missing { who, name: short_name(&name), is_closed }
        }
        _ if let Some(Postcard(to, name, number, age_s, language)) = part.read() => {
            let (to, name) = (Address::to_dial(&to).ok()?, short_name(&name));
            Item::Postcard { to, name, language, number, age_s, offices: Vec::new(), fate: None }
        }
        _ if let Some(OpenPostcards(name, postcards, language)) = part.read() => {
            let sound = |it: OpenPostcard| Some(OpenPostcard { to: Address::to_dial(&it.to).ok()?, ..it });
            let postcards = postcards.into_iter().take(MOST_POSTCARDS_RESTATED).filter_map(sound).collect();
            Item::OpenPostcards { name: short_name(&name), language, postcards }
        }
        _ if let Some(PostFate(number, fate)) = part.read() => Item::PostFate { number, fate },
        _ if let Some(PostAnswer(from, number, is_partial)) = part.read() => {
            Item::PostAnswer { from: Address::to_dial(&from).ok()?, number, is_partial }
        }
        Part::NeedEnded => Item::NeedEnded,
        Part::Position(position) => {
            let [latitude, longitude] = position.degrees()?;
            Item::Position { at: Degrees { latitude, longitude } }
        }
        Part::Card(passed) => {
            Item::Card { name: short_name(&passed.name), card: passed.printed().ok()?.to_string() }
        }
        Part::Name(_) | Part::Group(_) | Part::Tagged { .. } => return None,
    })
}

/// As it is sent, and as it is shown whatever was sent.
pub fn short_name(name: &str) -> String {
    let name = words::without_padding(name);
    name[..name.floor_char_boundary(LONGEST_NAME_BYTES)].trim_end().to_owned()
}
