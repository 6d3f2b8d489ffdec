//! Between an [`Item`] or a name as the interface has it, and the part of a body that carries it.

use harbor_client::{CheckIn, Part, PassedCard, Position};

use crate::api::{Degrees, Item, Problem};
use crate::{card, words};

/// A name costs air on each message that has it.
const LONGEST_NAME_BYTES: usize = 60;
/// What follows this much can only be a link's label.
const LONGEST_POSITION_BYTES: usize = 1000;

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
        Item::NeedEnded => Part::NeedEnded,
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
        Part::NeedEnded => Item::NeedEnded,
        Part::Position(position) => {
            let [latitude, longitude] = position.degrees()?;
            Item::Position { at: Degrees { latitude, longitude } }
        }
        Part::Card(passed) => {
            Item::Card { name: short_name(&passed.name), card: passed.printed().ok()?.to_string() }
        }
        Part::Name(_) | Part::Group(_) => return None,
    })
}

/// As it is sent, and as it is shown whatever was sent.
pub fn short_name(name: &str) -> String {
    let name = words::without_padding(name);
    name[..name.floor_char_boundary(LONGEST_NAME_BYTES)].trim_end().to_owned()
}
