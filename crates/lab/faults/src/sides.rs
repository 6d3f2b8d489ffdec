//! Draws side turns for a region's channels, and the fades and jammers that they meet.

use std::time::Duration;

use harbor_region::{Apart, Band, ChannelId, Region};
use harbor_scenario::{Action, Paths, Step};

use crate::dice::Dice;
use crate::mishaps::Episode;

/// A trial's districts all lie on one spot, so their side turns disturb each other as much as any could.
pub(crate) fn draw(dice: &mut Dice, region: &mut Region, storm: Duration) -> Vec<Episode> {
    region.give_sides(dice.pick(&[0, 1, 2, 5, 16]));
    let apart = dice.chance(0.3).then(|| Apart {
        band: Band::Other,
        power_dbm: dice.pick(&[6, 14, 20]),
        duty: dice.pick(&[0.001, 0.01, 0.1]),
    });
    let mut episodes = Vec::new();
    for (id, channel) in (0..).map(ChannelId).zip(&mut region.channels) {
        channel.radio.sides.take_if(|_| dice.chance(0.15));
        let Some(sides) = &mut channel.radio.sides else { continue };
        sides.quickest_factor = dice.pick(&[5, 5, 7, 8]);
        sides.apart = apart.filter(|_| !sides.frequencies_hz.is_empty());
        let paths = || Paths { links: Vec::new(), channels: vec![id] };
        for _ in 0..dice.pick(&[0, 1, 3]) {
            let [begins, ends] =
                [dice.pick(&[3.0, 6.0, 12.0, 30.0]), 0.0].map(|db| Action::Fade { paths: paths(), db });
            episodes.push(spell(dice, storm, begins, Some(ends)));
        }
        for _ in 0..dice.pick(&[0, 1, 2]).min(sides.frequencies_hz.len()) {
            let share = dice.pick(&[0.5, 1.0]);
            let jammed = (1..=sides.frequencies_hz.len() as u8).filter(|_| dice.chance(share)).collect();
            let [begins, ends] = [jammed, Vec::new()].map(|sides| Action::Jam { paths: paths(), sides });
            // Mail can always go at home, so a jammer may outlast the calm.
            let ends = dice.chance(0.5).then_some(ends);
            episodes.push(spell(dice, storm, begins, ends));
        }
    }
    episodes
}

fn spell(dice: &mut Dice, storm: Duration, begins: Action, ends: Option<Action>) -> Episode {
    let at = if dice.chance(0.3) { Duration::ZERO } else { dice.time(storm) };
    let end = ends.map(|action| Step { at: storm.min(at + dice.time(storm)), action });
    Episode { steps: [Step { at, action: begins }].into_iter().chain(end).collect(), ..Episode::default() }
}
