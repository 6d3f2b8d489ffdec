//! The body of a plan: a count, and then each section as a tag, a length and the postcard encoding of one field.
//!
//! A field that has its default is left out, and a section with an unknown tag is passed over. So a new one needs no new
//! version: give [`Region`] a field, and add a line to the list here. A released tag keeps its type.

use serde::Serialize;

use crate::plan::{Dispatch, Former, Past};
use crate::{Plan, PublicKey, Region, Sides};

/// What a plan's file holds. The fields are named as in [`Plan`].
#[derive(Default)]
pub(super) struct Contents {
    pub serial: u64,
    pub region: Region,
    pub keys: Vec<Option<PublicKey>>,
    pub past: Past,
    pub dispatch: Dispatch,
    pub former: Former,
}

pub(super) type Section<'a> = (u8, &'a [u8]);

macro_rules! sections {
    ($($tag:tt => $($field:ident).+,)*) => {
        /// `dispatch` stands in for the plan's own.
        pub(super) fn write(plan: &Plan, dispatch: Dispatch) -> Vec<(u8, Vec<u8>)> {
            let mut plan = plan.clone();
            plan.dispatch = dispatch;
            let blank = Contents::default();
            let sides = (SIDES, unless_blank(&sides_of(&plan.region), &Vec::new()));
            let sections = [$(($tag, unless_blank(&plan.$($field).+, &blank.$($field).+)),)* sides];
            sections.into_iter().filter_map(|(tag, bytes)| Some((tag, bytes?))).collect()
        }

        pub(super) fn read<'a>(sections: impl IntoIterator<Item = Section<'a>>) -> postcard::Result<Contents> {
            let mut contents = Contents::default();
            for (tag, bytes) in sections {
                match tag {
                    $($tag => contents.$($field).+ = postcard::from_bytes(bytes)?,)*
                    SIDES => give_sides(&mut contents.region, postcard::from_bytes(bytes)?),
                    _ => {}
                }
            }
            Ok(contents)
        }
    };
}

pub(super) const SERIAL: u8 = 1;
pub(super) const CHANNELS: u8 = 5;
/// A part of the channels that their released type lacks.
const SIDES: u8 = 56;

// A part of a field comes after the whole, which would overwrite it.
sections! {
    SERIAL => serial,
    2 => region.name,
    3 => region.nodes,
    4 => region.links,
    CHANNELS => region.channels,
    6 => region.desks,
    7 => region.alerters,
    8 => region.origin,
    9 => region.bars_walk_up_chat,
    10 => region.lifetime_days,
    11 => region.treaties,
    12 => keys,
    13 => past,
    14 => past.revocations,
    15 => dispatch,
    16 => dispatch.bridges,
    17 => former,
    18 => region.deputies,
    19 => past.last_added,
    20 => region.releases.key,
    21 => region.releases.switch,
    22 => region.vehicles,
    30 => region.supplies,
    32 => region.post_offices,
    40 => region.notice_posters,
}

/// Each kind once, with the places of the channels that have it.
fn sides_of(region: &Region) -> Vec<(Sides, Vec<usize>)> {
    let mut kinds: Vec<(Sides, Vec<usize>)> = Vec::new();
    for (place, sides) in region.channels.iter().enumerate().filter_map(|(at, it)| Some((at, it.sides()?))) {
        match kinds.iter_mut().find(|kind| kind.0 == *sides) {
            Some((_, places)) => places.push(place),
            None => kinds.push((sides.clone(), vec![place])),
        }
    }
    kinds
}

fn give_sides(region: &mut Region, kinds: Vec<(Sides, Vec<usize>)>) {
    for (sides, places) in
        kinds.into_iter().filter(|kind| kind.0.frequencies_hz.len() <= Sides::MOST_FREQUENCIES)
    {
        for place in places {
            region.channels.get_mut(place).into_iter().for_each(|it| it.radio.sides = Some(sides.clone()));
        }
    }
}

fn unless_blank<T: Serialize>(value: &T, blank: &T) -> Option<Vec<u8>> {
    Some(super::encode(value)).filter(|bytes| *bytes != super::encode(blank))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_channels_side_turns_are_signed_with_it() {
        let mut region = Region::parse(include_str!("../../tests/full.toml")).unwrap();
        region.equip(crate::ModemKind::Sx1262);
        region.give_sides(3);
        let sections = write(&Plan::unkeyed(region.clone()), Dispatch::default());
        let read = read(sections.iter().map(|(tag, bytes)| (*tag, &bytes[..]))).unwrap().region;
        assert_eq!(read.channels[0].sides().map(|sides| sides.frequencies_hz.len()), Some(3));
        assert_eq!(read, region);
    }

    #[test]
    fn a_section_of_a_later_release_is_passed_over() {
        let mut plan = Plan::unkeyed(Region::parse(include_str!("../../tests/full.toml")).unwrap());
        plan.serial = 7;
        let mut sections = write(&plan, Dispatch::default());
        sections.insert(1, (255, vec![0xff; 40]));
        let contents = read(sections.iter().map(|(tag, bytes)| (*tag, &bytes[..]))).unwrap();
        assert_eq!((contents.serial, contents.region, contents.keys), (7, plan.region, plan.keys));
    }
}
