//! A few residents, on a region that a test draws in a line or two.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{LinkId, NodeId, Region};
use harbor_scenario::{
    Action, Body, Message, MessageId, Paths, Resident, ResidentId, Scenario, StartDisk, Step,
};
use harbor_sim::{Devices, Options, Outcome, Tap};

use crate::valley::play_with;

pub const ANN: ResidentId = ResidentId(0);
pub const BOB: ResidentId = ResidentId(1);
pub const CAI: ResidentId = ResidentId(2);
pub const HOUR_S: u64 = 3600;

pub const FIBER: &str = "carrier = 'fiber', rate_bps = 100000000, delay_ms = 2";
pub const WIFI: &str = "carrier = 'wifi', rate_bps = 10000000, delay_ms = 5";
pub const WINDOW: &str = "carrier = 'wifi', rate_bps = 10000000, delay_ms = 5, every_s = 300, for_s = 30";

pub struct Story {
    pub region: Region,
    /// Ann's, and then Bob's. Cai lives at the last node.
    homes: [u16; 2],
    /// The homes of any further residents.
    pub crowd: Vec<u16>,
    pub desks: Vec<ResidentId>,
    pub unattended: Vec<ResidentId>,
    pub takers: Vec<ResidentId>,
    /// Those whose apps aren't told of their restores.
    pub untold: Vec<ResidentId>,
    /// Each node's, if there are several.
    pub counties: Vec<String>,
    pub steps: Vec<Step>,
    pub seed: u64,
}

impl Story {
    /// Nodes stand in a row, and those with a link are gateways.
    pub fn new(homes: [u16; 2], links: &[(u16, u16, &str)], channels: &[&[u16]]) -> Self {
        let wired: Vec<_> = links.iter().flat_map(|&(a, b, _)| [a, b]).collect();
        let last = channels.concat().into_iter().chain(wired.clone()).max().unwrap_or(0);
        let node = |n| {
            let kind = if wired.contains(&n) { "gateway" } else { "radio" };
            format!("{{ name = 'n{n}', kind = '{kind}', x_km = {n}.0, y_km = 0.0, storage_mib = 16 }},")
        };
        let link = |(l, (a, b, carrier))| format!("{{ name = 'l{l}', a = 'n{a}', b = 'n{b}', {carrier} }},");
        let channel = |(c, members): (usize, &&[u16])| {
            let members: Vec<_> = members.iter().map(|n| format!("n{n}")).collect();
            let radio = "rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, loss = 0.0, duty = 0.1";
            format!("{{ name = 'c{c}', members = {members:?}, {radio} }},")
        };
        let text = format!(
            "node = [{}]\nlink = [{}]\nchannel = [{}]",
            (0..=last).map(node).collect::<String>(),
            links.iter().copied().enumerate().map(link).collect::<String>(),
            channels.iter().enumerate().map(channel).collect::<String>(),
        );
        Self {
            region: Region::parse(&text).expect("a sound region"),
            homes,
            crowd: Vec::new(),
            desks: Vec::new(),
            unattended: Vec::new(),
            takers: Vec::new(),
            untold: Vec::new(),
            counties: Vec::new(),
            steps: Vec::new(),
            seed: 1,
        }
    }

    /// With one letter for each node's county.
    pub fn of_counties(
        letters: &str,
        homes: [u16; 2],
        links: &[(u16, u16, &str)],
        channels: &[&[u16]],
    ) -> Self {
        Self { counties: letters.chars().map(String::from).collect(), ..Self::new(homes, links, channels) }
    }

    pub fn at(&mut self, at_s: u64, action: Action) {
        self.steps.push(Step { at: Duration::from_secs(at_s), action });
    }

    pub fn sever(&mut self, link: u16) {
        let paths = Paths { links: vec![LinkId(link)], channels: Vec::new() };
        self.at(10, Action::Cut { paths, from: None });
    }

    pub fn outage(&mut self, node: u16, [from_s, until_s]: [u64; 2]) {
        self.at(from_s, Action::Kill(vec![NodeId::numbered(node)]));
        self.at(until_s, Action::Start { nodes: vec![NodeId::numbered(node)], disk: StartDisk::Kept });
    }

    pub fn go(&mut self, at_s: u64, resident: ResidentId, node: u16) {
        self.at(at_s, Action::Move { resident, node: Some(NodeId::numbered(node)) });
    }

    pub fn send(&mut self, at_s: u64, pair: [ResidentId; 2], bytes: usize) -> MessageId {
        self.send_as(Class::Normal, at_s, pair, bytes)
    }

    pub fn send_as(
        &mut self,
        class: Class,
        at_s: u64,
        [from, to]: [ResidentId; 2],
        bytes: usize,
    ) -> MessageId {
        let (id, lifetime) = (MessageId::Number(self.steps.len() as u64), self.region.lifetime());
        self.at(
            at_s,
            Action::Send(Message { id: id.clone(), from, to, class, body: Body::Bytes(bytes), lifetime }),
        );
        id
    }

    /// Every message must be shown, and have its receipt, by then.
    pub fn settles_by(self, end_s: u64) {
        self.play(end_s, &["unshown=0", "unsettled=0"]);
    }

    pub fn play(self, end_s: u64, limits: &[&str]) -> Outcome {
        self.play_through(&mut (), end_s, limits)
    }

    pub fn play_through(mut self, tap: &mut dyn Tap, end_s: u64, limits: &[&str]) -> Outcome {
        self.at(end_s, Action::End);
        self.steps.sort_by_key(|step| step.at);
        let resident = |(name, home): (String, _)| Resident { name, home: NodeId::numbered(home) };
        let homes = self.homes.into_iter().chain([self.region.nodes.len() as u16 - 1]).chain(self.crowd);
        let residents = ["ann", "bob", "cai"]
            .map(String::from)
            .into_iter()
            .chain((3..).map(|n| format!("r{n}")))
            .zip(homes)
            .map(resident)
            .collect();
        let mut scenario = Scenario::new(self.region, residents, vec![(ANN, BOB)], self.steps);
        scenario.onlookers = self.desks.iter().copied().filter(|desk| !self.takers.contains(desk)).collect();
        (scenario.desks, scenario.unattended) = (self.desks, self.unattended);
        scenario.counties = self.counties;
        let devices = Devices { untold: self.untold, ..Devices::default() };
        play_with(&scenario, &Options { seed: self.seed, devices, ..Options::default() }, tap, true, limits).0
    }
}
