//! The choice of modem, for the commands that play a scenario.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use harbor_region::{ModemKind, Region};

#[derive(clap::Args)]
pub struct ModemArgs {
    /// Give every channel this kind of modem [default: the channel's own, or else ideal]
    #[arg(long, value_name = "KIND", value_parser = one_of(&ModemKind::WORDS))]
    modem: Option<ModemKind>,
}

impl ModemArgs {
    pub fn apply(&self, region: &mut Region) {
        self.modem.into_iter().for_each(|kind| region.equip(kind));
    }
}

/// Reads an argument as one of these words.
pub fn one_of<T: Copy + Send + Sync>(words: &'static [(&str, T)]) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(words.iter().map(|word| word.0))
        .try_map(|given| words.iter().find(|word| word.0 == given).map(|word| word.1).ok_or("no such word"))
}
