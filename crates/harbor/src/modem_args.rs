//! The choice of modem, for the commands that play a scenario.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use harbor_region::{Band, Channel, ModemKind, Region, Sides, Tuning};
use harbor_sim::Propagation;

use crate::output::warn;

#[derive(clap::Args)]
pub struct ModemArgs {
    /// Give every channel this kind of modem, with the lab's tuning [default: the channel's own, or else ideal, or sx1262 with --paths or --side]
    #[arg(long, value_name = "KIND", value_parser = one_of(&ModemKind::WORDS))]
    modem: Option<ModemKind>,
    /// Give each pair of modems a signal strength that fades, and let those that can retune use quicker rates
    #[arg(long, value_name = "MODEL", value_parser = one_of(&Propagation::WORDS))]
    paths: Option<Propagation>,
    /// Also give them so many side frequencies, which the whole map shares. Paths are then usual unless stated
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=Sides::MOST_FREQUENCIES as i64))]
    side: Option<u8>,
    /// Keep every modem on its channel's own frequency and rate, to see what side turns gain
    #[arg(long, conflicts_with = "side")]
    at_home: bool,
}

impl ModemArgs {
    /// Gives the paths to play the region with.
    pub fn apply(&self, region: &mut Region) -> Option<Propagation> {
        self.equip(region);
        let has_sides = region.channels.iter().any(|channel| channel.sides().is_some());
        let paths = self.paths.or((has_sides || self.side.is_some()).then_some(Propagation::Usual))?;
        // The ideal modem has no spreading factor, so it has no signal to speak of.
        for channel in region.channels.iter_mut().filter(|channel| channel.radio.modem.is_none()) {
            channel.radio.band = Some(Band::Other);
            channel.equip(ModemKind::Sx1262, Some(Tuning::LAB));
        }
        if self.at_home {
            region.clear_sides();
        } else if self.side.is_some() || !has_sides {
            region.give_sides(self.side.unwrap_or(0).into());
            if region.channels.iter().all(|channel| channel.sides().is_none()) {
                warn("only sx1262 and meshcore modems retune, so every modem stays at home");
            }
        }
        Some(paths)
    }

    fn equip(&self, region: &mut Region) {
        let Some(kind) = self.modem else { return };
        let own = Vec::from_iter(region.channels.iter().map(Channel::lora));
        region.equip(kind);
        if own.iter().zip(&region.channels).any(|(own, channel)| own.is_some() && *own != channel.lora()) {
            warn(
                "--modem replaces the channels' own tunings with the lab's; leave it out to play the region as designed",
            );
        }
    }
}

/// Reads an argument as one of these words.
pub fn one_of<T: Copy + Send + Sync>(words: &'static [(&str, T)]) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(words.iter().map(|word| word.0))
        .try_map(|given| words.iter().find(|word| word.0 == given).map(|word| word.1).ok_or("no such word"))
}
