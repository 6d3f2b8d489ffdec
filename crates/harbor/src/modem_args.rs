//! The choice of modem, for the commands that play a scenario.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use harbor_region::{Channel, ModemKind, Region};

use crate::output::warn;

#[derive(clap::Args)]
pub struct ModemArgs {
    /// Give every channel this kind of modem, with the lab's tuning [default: the channel's own, or else ideal]
    #[arg(long, value_name = "KIND", value_parser = one_of(&ModemKind::WORDS))]
    modem: Option<ModemKind>,
}

impl ModemArgs {
    pub fn apply(&self, region: &mut Region) {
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
