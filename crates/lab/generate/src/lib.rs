//! Makes the project's scenarios. The same story, seed, map and size always give the same scenario.
//!
//! A story lays out a `Land`, settles `People` on it, and writes a `Script` of what happens.

mod land;
mod people;
mod register;
mod script;
mod stories;
mod texts;

use std::fmt;
use std::ops::RangeInclusive;

use clap::ValueEnum;
use harbor_scenario::Scenario;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use stories::own::{BURST, TooFewResidents, storm_on};
use stories::{alerts, calls, county, real, small, strains, weeks};

/// A hurricane takes cities too, so a region this large has more people for each node than Harbor Reach.
const DENSE_FROM_NODES: usize = 1000;
const DENSE_RESIDENTS_EACH_NODE: usize = 100;
/// From two districts, up to the size that the network is designed for.
const COUNTY_NODES: RangeInclusive<usize> = 2 * county::DISTRICT_NODES..=5000;
const COUNTY_RESIDENTS: RangeInclusive<usize> = 100..=1_000_000;

/// Three ways to lay out the same equipment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Map {
    /// Equal districts, each with its own channel, and eight bridges on each border
    #[default]
    Grid,
    /// One city and ever smaller towns, joined by Wi-Fi hops and narrow trunks. Each seed draws another
    Shore,
    /// The grid's sites with one modem each, all on one frequency and heard within 6 km
    Mesh,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Story {
    /// 27 nodes for about a minute: a cut, a crash, and the fiber's return
    Village,
    /// The village loses all power six times as senders leave, and clocks jump
    Blackouts,
    /// 300 texts over one radio hop, an emergency behind them, then five photos
    OneHop,
    /// Only the texts and the emergency of one-hop
    OneHopTexts,
    /// Ten photos over one radio hop
    OneHopBulk,
    /// Stores of 1 MiB fill up while a district is away, and then drain
    FullStores,
    /// A valley of radios that can't all hear each other, with bursts of loss and 1% duty
    HiddenTerminals,
    /// Islands with satellite passes, and lifetimes too short for some messages
    ShortLifetimes,
    /// A county: the fiber is cut for five minutes, with 2,000 messages a second for two
    Storm,
    /// The storm, while a node is killed, wiped, rolled back or frozen every 2 s
    StormCrashes,
    /// The storm with a 12-hour cut, an abuser of the emergency flag, and a second wave
    StormLong,
    /// The long storm with 250 nodes, for quick trials
    StormThird,
    /// The long storm, but in place of the burst's texts, 30,000 residents check in to four relatives each
    CheckIns,
    /// The storm with 1,000 nodes, 100,000 residents and 5,000 messages a second
    Thousand,
    /// storm-third, while one resident sends 8 MB as texts and another flags junk under 200 keys
    Pests,
    /// No burst, but three times the usual traffic for six hours with the fiber cut
    Siege,
    /// One desk gets two emergency texts a second for half an hour
    Hotline,
    /// A half-hour storm with the emergency button, newcomers, and two desks that fail
    Calls,
    /// The same, with dispatchers who are at their desks and take no call
    CallsUntaken,
    /// A two-hour storm with three alerts to everyone, and a revocation
    Alerts,
    /// One gateway in each district hears the radio but can't transmit
    MuteGateways,
    /// A tenth of the county flees to shelters, and its nodes are destroyed
    Evacuation,
    /// A front cuts the fiber link by link, from west to east in 15 minutes, under four times the usual traffic
    Front,
    /// A 6-hour cut, and an hourly ferry with a gateway aboard
    Ferry,
    /// An hour without messages, half of it with the fiber cut
    Quiet,
    /// Three days of ordinary traffic, with a 12-hour cut on the second
    ThreeDays,
    /// A 12-hour cut on a branching coast with a single dispatch desk
    Coast,
    /// After the burst, the phones at one gateway of each district die, and it is destroyed
    LostGateways,
    /// The same, but it is destroyed ten minutes later
    LostGatewaysLater,
    /// Those gateways are destroyed while their residents are away, and half of the other apps stay closed
    LostHomes,
    /// The busiest gateway is destroyed in the burst, and its people attach next door
    BusyGateway,
    /// A third of the radio nodes are destroyed in the burst
    LostRadios,
    /// On each of three nights, another third of the solar nodes goes dark
    Nights,
    /// 5,000 residents come to one gateway, and stay
    Shelter,
    /// The homes of 300 evacuees lose their disks, and then each evacuee is sent an emergency
    WipedHomes,
    /// Phones are on only to send, and for a minute in each 30 to 60
    Pockets,
    /// Phones in pockets, dark nights and destroyed gateways together
    RealStorm,
    /// Three weeks on batteries and panels, with two trucks to a valley that gets a satellite terminal on the tenth day
    Weeks,
}

/// How to tell a story. The default is on the grid, at the story's usual size.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Variant {
    /// The same seed gives the same files
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How the nodes are laid out
    #[arg(long, value_enum, default_value_t)]
    pub map: Map,
    /// The size of a county, from 50 to 5000 nodes; residents and traffic grow with it
    #[arg(long)]
    pub nodes: Option<usize>,
    /// A county's residents, in place of the story's number; traffic grows with it
    #[arg(long)]
    pub residents: Option<usize>,
    /// Give this share of the districts a satellite terminal, such as 0.1
    #[arg(long, value_name = "SHARE")]
    pub satellites: Option<f64>,
    /// Deal the districts out to this many operators, who have treaties with their neighbours
    #[arg(long)]
    pub counties: Option<usize>,
    /// For this many hours, residents post in the register and look others up: 30,000 and 12,000 times in a county of 40,000
    #[arg(long, value_name = "HOURS")]
    pub register: Option<f64>,
    /// The length of the story `weeks`, in place of 21
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=90))]
    pub days: Option<u32>,
    /// Leave the fault out of a real storm's story, and send the same messages
    #[arg(long = "control")]
    pub is_control: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum VariantError {
    #[error("the scenario {0} has a fixed size")]
    Fixed(Story),
    #[error("a county has from {} to {} nodes", COUNTY_NODES.start(), COUNTY_NODES.end())]
    Nodes,
    #[error("a county has from {} to {} residents", COUNTY_RESIDENTS.start(), COUNTY_RESIDENTS.end())]
    Residents,
    #[error("--counties may be from 1 to {0}, as each needs a district")]
    Counties(usize),
    #[error("--satellites is a share of the districts, from 0 to 1")]
    Satellites,
    #[error("--register is more than no hours, and at most the story's length")]
    Register,
    #[error("only the scenario weeks takes --days, and it has a satellite terminal of its own")]
    Weeks,
    #[error("the scenario {0} has no control; only those of a real storm do")]
    NoControl(Story),
}

impl Story {
    /// The story on the grid, at its usual size.
    pub fn generate(self, seed: u64) -> Scenario {
        self.generate_on(Map::Grid, seed)
    }

    /// The story at its usual size.
    pub fn generate_on(self, map: Map, seed: u64) -> Scenario {
        self.tell(Variant { map, seed, ..Variant::default() })
    }

    /// A county's nodes are rounded up to whole districts.
    pub fn generate_as(self, variant: Variant) -> Result<Scenario, VariantError> {
        let Variant { nodes, residents, counties, satellites, is_control, .. } = variant;
        if (nodes.or(residents).or(counties).is_some() || satellites.is_some())
            && self.usual_nodes().is_none()
        {
            Err(VariantError::Fixed(self))
        } else if nodes.is_some_and(|nodes| !COUNTY_NODES.contains(&nodes)) {
            Err(VariantError::Nodes)
        } else if residents.is_some_and(|residents| !COUNTY_RESIDENTS.contains(&residents)) {
            Err(VariantError::Residents)
        } else if satellites.is_some_and(|share| !(0.0..=1.0).contains(&share)) {
            Err(VariantError::Satellites)
        } else if if self == Self::Weeks { satellites.is_some() } else { variant.days.is_some() } {
            Err(VariantError::Weeks)
        } else if is_control && !self.has_control() {
            Err(VariantError::NoControl(self))
        } else {
            let mut scenario = self.tell(variant);
            if let Some(hours) = variant.register {
                scenario = register::add(scenario, hours, variant.seed).ok_or(VariantError::Register)?;
            }
            if let Some(count) = counties {
                scenario.counties =
                    land::counties(&scenario.region, count).map_err(VariantError::Counties)?;
            }
            Ok(scenario)
        }
    }

    fn has_control(self) -> bool {
        use Story::*;
        let loses_nodes =
            matches!(self, LostGateways | LostGatewaysLater | LostHomes | BusyGateway | LostRadios);
        loses_nodes || matches!(self, Nights | Shelter | WipedHomes | Pockets | RealStorm)
    }

    /// Whether the lie of the land is the story itself, so that it is the same on every map.
    pub fn has_own_ground(self) -> bool {
        use Story::*;
        matches!(self, OneHop | OneHopTexts | OneHopBulk | HiddenTerminals | ShortLifetimes | Coast)
    }

    /// `None` if the size is fixed.
    fn usual_nodes(self) -> Option<usize> {
        use Story::*;
        match self {
            Village | Blackouts | FullStores | HiddenTerminals | ShortLifetimes => None,
            OneHop | OneHopTexts | OneHopBulk => None,
            StormThird | Pests | Siege | Hotline | MuteGateways => Some(250),
            LostGateways | LostGatewaysLater | LostHomes | BusyGateway | LostRadios => Some(250),
            Nights | Shelter | Pockets => Some(250),
            WipedHomes | RealStorm | Weeks => Some(100),
            Coast => Some(300),
            Storm | StormCrashes | StormLong | Calls | CallsUntaken | Alerts | Evacuation | Ferry | Quiet
            | ThreeDays | Front | CheckIns => Some(county::NODES),
            Thousand => Some(1000),
        }
    }

    fn tell(
        self,
        Variant { seed, map, nodes, residents, satellites, days, is_control, .. }: Variant,
    ) -> Scenario {
        let nodes = nodes.or(self.usual_nodes()).unwrap_or_default();
        let is_dense = self == Self::Thousand || nodes >= DENSE_FROM_NODES && self != Self::Coast;
        let residents = residents.or(is_dense.then_some(DENSE_RESIDENTS_EACH_NODE * nodes));
        let rng = || ChaCha8Rng::seed_from_u64(seed);
        let village = || small::in_village(map, rng());
        let varied = |mut script: script::Script| {
            script.is_control = is_control;
            if let Some(share) = satellites.filter(|&share| share > 0.0) {
                script.land.add_satellites(share);
            }
            script
        };
        let county = || varied(county::on(map, nodes, residents, rng()));
        let mut scenario = match self {
            Self::Village => small::village(village()),
            Self::Blackouts => small::blackouts(village()),
            Self::OneHop => small::one_hop(small::texts().chain(small::photos(300.0, 30.0, 5)), rng()),
            Self::OneHopTexts => small::one_hop(small::texts(), rng()),
            Self::OneHopBulk => small::one_hop(small::photos(5.0, 20.0, 10), rng()),
            Self::FullStores => small::full_stores(village()),
            Self::HiddenTerminals => small::hidden_terminals(rng()),
            Self::ShortLifetimes => small::short_lifetimes(rng()),
            Self::Storm => county::storm(county(), 900.0),
            Self::StormCrashes => county::storm_crashes(county()),
            Self::StormLong | Self::StormThird => county::storm_long(county()),
            Self::CheckIns => county::check_ins(county()),
            Self::Thousand => county::storm(county(), 1200.0),
            Self::Pests => strains::pests(county()),
            Self::Siege => strains::siege(county()),
            Self::Hotline => strains::hotline(county()),
            Self::Alerts => alerts::alerts(county()),
            Self::Calls => calls::calls(county()),
            Self::CallsUntaken => calls::untaken(county()),
            Self::MuteGateways => strains::mute_gateways(county()),
            Self::Evacuation => county::evacuation(county()),
            Self::Front => county::front(county()),
            Self::Ferry => county::ferry(county()),
            Self::Quiet => county::quiet(county()),
            Self::ThreeDays => county::three_days(county()),
            Self::Coast => county::coast(varied(county::on_coast(nodes, residents, rng()))),
            Self::LostGateways => real::lost_gateways(county(), 10.0),
            Self::LostGatewaysLater => real::lost_gateways(county(), 600.0),
            Self::LostHomes => real::lost_homes(county()),
            Self::BusyGateway => real::busy_gateway(county()),
            Self::LostRadios => real::lost_radios(county()),
            Self::Nights => real::nights(county()),
            Self::Shelter => real::shelter(county()),
            Self::WipedHomes => real::wiped_homes(county()),
            Self::Pockets => real::pockets(county()),
            Self::RealStorm => real::real_storm(county()),
            Self::Weeks => weeks::weeks(map, nodes, residents, days.unwrap_or(weeks::DAYS), rng()),
        };
        scenario.region.name = self.to_string();
        scenario
    }
}

impl fmt::Display for Story {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_possible_value().map_or(Ok(()), |value| f.write_str(value.get_name()))
    }
}
