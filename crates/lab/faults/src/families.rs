//! Draws what families do: they check in, and keep groups whose lists they change in the thick of the faults.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::Region;
use harbor_scenario::{Action, Body, CheckIn, Deed, GroupStep, Message, MessageId, ResidentId, Step};

use crate::dice::Dice;
use crate::traffic;

/// No more is done than the slowest modem could carry in an hour, at so many bytes for each message.
const BYTES_EACH: usize = 300;
/// Phones have stopped coming and going by then.
const LAST_WORD: Duration = Duration::from_secs(4 * 3600);

/// Each resident who checks in does so a few times, so that some replace others.
pub(crate) fn check_ins(dice: &mut Dice, region: &Region, residents: usize, storm: Duration) -> Vec<Step> {
    let mut steps = Vec::new();
    for _ in 0..dice.within(1..6) {
        let (from, mut at) = (ResidentId(dice.within(0..residents) as u32), dice.time(storm));
        let relatives = some_of(dice, residents, 0.4);
        for _ in 0..dice.pick(&[1, 2, 3, 6]) {
            let (needs_supplies, replaces_need) = (dice.chance(0.3), dice.chance(0.3));
            let body =
                Body::CheckIn(CheckIn { needs_supplies, replaces_need, people: dice.within(0..32) as u8 });
            for &to in relatives.iter().filter(|&&to| to != from) {
                let (id, body) = (MessageId::Text(format!("check-in-{}", steps.len()).into()), body.clone());
                let (class, lifetime) = (Class::Normal, Message::DEFAULT_LIFETIME);
                steps
                    .push(Step { at, action: Action::Send(Message { id, from, to, class, body, lifetime }) });
            }
            at += dice.span(storm);
        }
    }
    steps.truncate(traffic::bytes_an_hour(region) / BYTES_EACH);
    steps
}

pub(crate) fn groups(dice: &mut Dice, region: &Region, residents: usize, storm: Duration) -> Vec<Step> {
    let affordable = traffic::bytes_an_hour(region) / BYTES_EACH;
    let residents = residents.min(affordable.isqrt()).max(2);
    let mut steps = Vec::new();
    for group in 1..=dice.pick(&[1, 1, 2]) {
        let anyone = |dice: &mut Dice| ResidentId(dice.within(0..residents) as u32);
        let post = |number: usize| {
            let text = format!("post-{group}-{number}");
            Deed::Post { id: MessageId::Text(text.as_str().into()), text }
        };
        let made = dice.span(storm);
        let make = Deed::Make { name: "Family".into(), members: some_of(dice, residents, 0.7) };
        let mut deeds = vec![(made, anyone(dice), make)];
        for number in 0..dice.pick(&[4, 12, 30]).min(affordable / residents) {
            let name = dice.chance(0.2).then(|| format!("Family {number}"));
            let (add, remove) = (some_of(dice, residents, 0.25), some_of(dice, residents, 0.12));
            let deed = if dice.chance(0.5) { post(deeds.len()) } else { Deed::Edit { name, add, remove } };
            deeds.push((made + dice.time(storm), anyone(dice), deed));
        }
        // An app that was put back unnoticed learns that its list is old only when somebody writes.
        for from in (0..residents as u32).map(ResidentId) {
            deeds.push((storm + LAST_WORD, from, post(deeds.len())));
        }
        let step =
            |(at, from, deed)| Step { at, action: Action::Group(Box::new(GroupStep { group, from, deed })) };
        steps.extend(deeds.into_iter().map(step));
    }
    steps
}

fn some_of(dice: &mut Dice, residents: usize, share: f64) -> Vec<ResidentId> {
    (0..residents as u32).map(ResidentId).filter(|_| dice.chance(share)).collect()
}
