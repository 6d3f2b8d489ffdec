//! `harbor radio`: tries modems without a region.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, anyhow};
use harbor_radio_test::{RealPair, survey};
use harbor_region::{Band, Channel, ModemKind, Port, Region, Sides, SubBand, Tuning, word_for};

use crate::modem_args::one_of;
use crate::output::say;

const BAUD: u32 = 115_200;
const SIDES_HZ: [u32; 2] = [868_300_000, 917_000_000];
const HOUR: Duration = Duration::from_secs(3600);

#[derive(clap::Subcommand)]
pub enum Args {
    /// Measure two modems on this computer, and say whether slots and side turns suit them
    Test(TestArgs),
}

#[derive(clap::Args)]
pub struct TestArgs {
    /// A serial device (DEVICE or DEVICE@BAUD), HOST:PORT, hat:NAME, or an SX1262's wiring as
    /// 'spi:{ reset = 18, busy = 20, dio1 = 16 }'
    #[arg(value_parser = port)]
    a: Port,
    /// The other modem, likewise
    #[arg(value_parser = port)]
    b: Port,
    /// The kind of both modems
    #[arg(long, value_name = "KIND", value_parser = one_of(&ModemKind::WORDS))]
    modem: ModemKind,
    /// Whose rules the test keeps to. It also sets the default tuning
    #[arg(long, value_parser = one_of(&Band::WORDS))]
    band: Band,
    /// [default: 869525000 in eu868, 915000000 in us915]
    #[arg(long)]
    frequency_hz: Option<u32>,
    /// [default: 125000, or 500000 in us915]
    #[arg(long)]
    bandwidth_hz: Option<u32>,
    /// [default: 8, or 10 in us915]
    #[arg(long)]
    spreading_factor: Option<u8>,
    #[arg(long, default_value_t = Tuning::LAB.coding_rate)]
    coding_rate: u8,
    /// Where modems that can retune go for a turn [default: 868300000 in eu868, 917000000 in us915]
    #[arg(long)]
    side_frequency_hz: Option<u32>,
    /// Low, as the modems are close together
    #[arg(long, default_value_t = 2)]
    power_dbm: u8,
    /// For a KISS TNC, which is not tuned: its rate
    #[arg(long, default_value_t = 1200)]
    rate_bps: u32,
    /// For a KISS TNC: its TXDELAY and TXTAIL
    #[arg(long, default_value_t = 400)]
    overhead_ms: u32,
    /// Try this slot, in place of the one that follows from the modem
    #[arg(long)]
    slot_ms: Option<f64>,
    /// How many frames each modem sends alone
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(4..=1000))]
    frames: u16,
}

fn port(text: &str) -> anyhow::Result<Port> {
    Ok(match text.split_once(':') {
        Some(("hat", name)) => Port::Hat(name.into()),
        Some(("spi", wiring)) => Port::Spi(wiring.parse::<toml::Value>()?.try_into()?),
        Some(_) if !text.starts_with(['/', '.']) => Port::Tcp(text.into()),
        _ => match text.rsplit_once('@') {
            Some((device, baud)) => Port::Serial { device: device.into(), baud: baud.parse()? },
            None => Port::Serial { device: text.into(), baud: BAUD },
        },
    })
}

impl TestArgs {
    fn tuning(&self) -> anyhow::Result<Tuning> {
        let (frequency_hz, bandwidth_hz, spreading_factor) = match self.band {
            Band::Eu868 => (Some(Tuning::LAB.frequency_hz), 125_000, 8),
            Band::Us915 => (Some(915_000_000), 500_000, 10),
            Band::Eu866 => {
                anyhow::bail!("eu866 needs a power that adapts, so test its frequencies under eu868")
            }
            Band::Other => (None, 125_000, 8),
        };
        Ok(Tuning {
            frequency_hz: self.frequency_hz.or(frequency_hz).context("this band needs --frequency-hz")?,
            bandwidth_hz: self.bandwidth_hz.unwrap_or(bandwidth_hz),
            spreading_factor: self.spreading_factor.unwrap_or(spreading_factor),
            coding_rate: self.coding_rate,
            power_dbm: self.power_dbm,
        })
    }

    /// The region file's lines for every quicker rate, on one side frequency if there is a place for it.
    fn sides(&self, home: &Tuning) -> String {
        if !self.modem.retunes() {
            return String::new();
        }
        let at = |frequency_hz| Tuning { frequency_hz, ..*home };
        let part = |tuning: Tuning| self.band.part_for(&tuning).map(SubBand::whole);
        let is_lawful = |&hz: &u32| {
            hz.abs_diff(home.frequency_hz) >= home.bandwidth_hz
                && part(at(hz)).is_some_and(|it| self.band.check(&at(hz), it.most_duty, HOUR).is_ok())
        };
        let mut lines = format!("quickest_spreading_factor = {}\n", Sides::QUICKEST_FACTOR);
        if let Some(hz) = self.side_frequency_hz.or(SIDES_HZ.into_iter().find(is_lawful)) {
            lines += &format!("side_frequencies_hz = [{hz}]\n");
            if let Some(other) = part(at(hz)).filter(|&it| Some(it) != part(*home)) {
                lines += &format!("side_duty = {}\n", other.most_duty);
            }
        }
        lines
    }

    /// Read as a region's channel is, so that the same limits hold.
    fn channel(&self) -> anyhow::Result<Channel> {
        let settings = if self.modem.is_lora() {
            let tuning = self.tuning()?;
            let duty = self.band.most_duty(&tuning).unwrap_or(1.0);
            format!("{}duty = {duty}\n{}", toml::to_string(&tuning)?, self.sides(&tuning))
        } else {
            format!(
                "rate_bps = {}\noverhead_ms = {}\nframe_bytes = 200\nduty = 1",
                self.rate_bps, self.overhead_ms
            )
        };
        let (kind, band) = (self.modem.word(), word_for(&Band::WORDS, self.band));
        let slot = self.slot_ms.map(|ms| format!("slot_ms = {ms}")).unwrap_or_default();
        let region = Region::parse(&format!(
            "node = [{{ name = 'bench', kind = 'radio', storage_mib = 1 }}]\n\
             [[channel]]\nname = 'test'\nmembers = ['bench']\nmodem = '{kind}'\nband = '{band}'\n{settings}\n{slot}"
        ));
        Ok(region.map_err(|error| anyhow!(error.cause))?.channels.remove(0))
    }
}

pub fn run(Args::Test(args): Args) -> anyhow::Result<ExitCode> {
    let channel = args.channel()?;
    let tuned = channel.lora().map(|tuning| format!(" on {} MHz", f64::from(tuning.frequency_hz) / 1e6));
    say!("Sending{} at {} bit/s. This takes about a minute.\n", tuned.unwrap_or_default(), channel.rate_bps)?;
    let report = survey(&mut RealPair::open(&channel, [args.a, args.b])?, &channel, args.frames.into())?;
    say!("{report}")?;
    Ok(if report.is_linked() && report.slots_fit() != Some(false) {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
