//! Who lives where, who knows whom, and who writes to whom.

use std::collections::BTreeSet;

use harbor_region::{NodeId, Region};
use harbor_scenario::{Resident, ResidentId};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::land::Land;
use crate::texts::pick;

/// Each resident chooses this many contacts, and is chosen by as many on average.
const CONTACTS_CHOSEN: usize = 4;
/// Of a resident's acquaintances. The rest live anywhere.
const SAME_DISTRICT_SHARE: f64 = 0.55;
const NEXT_DISTRICT_SHARE: f64 = 0.30;
/// Messages to someone who has never heard from the sender.
const STRANGER_SHARE: f64 = 0.03;

pub struct People {
    /// The townsfolk, then the dispatch desks, and then any whom a story adds.
    pub residents: Vec<Resident>,
    pub contacts: BTreeSet<(ResidentId, ResidentId)>,
    pub desks: Vec<ResidentId>,
    district_of: Vec<usize>,
    locals: Vec<Vec<ResidentId>>,
    known: Vec<Vec<ResidentId>>,
}

impl People {
    /// There are at least two residents, and at least one in each district if there are enough.
    pub fn settle(land: &Land, count: usize, desks: usize, rng: &mut ChaCha8Rng) -> Self {
        let districts = land.districts.len();
        // Unless the map decides, the largest district has about three times the people of the smallest.
        let mut size = |index: usize| land.districts[index].lots.unwrap_or_else(|| rng.random_range(4..=12));
        let lots: Vec<_> = (0..districts).flat_map(|index| vec![index; size(index)]).collect();
        let home = |number| {
            let index = if number < districts { number } else { pick(&lots, rng) };
            let district = &land.districts[index];
            let outlying =
                district.radios.choose(rng).copied().filter(|_| rng.random_bool(land.outlying_share));
            (index, outlying.unwrap_or(pick(&district.gateways, rng)))
        };
        let homes: Vec<_> = (0..count).map(home).collect();
        let mut people = Self::living_at(land, &homes, rng);
        for desk in 0..desks {
            let index = (2 * desk + 1) * districts / (2 * desks);
            people.add_desk(index, land.districts[index].gateways[0]);
        }
        people
    }

    /// A resident for each of at least two homes, which are each given with their district.
    pub fn living_at(land: &Land, homes: &[(usize, NodeId)], rng: &mut ChaCha8Rng) -> Self {
        let count = homes.len();
        let mut people = Self {
            residents: Vec::new(),
            contacts: BTreeSet::new(),
            desks: Vec::new(),
            district_of: Vec::new(),
            locals: vec![Vec::new(); land.districts.len()],
            known: vec![Vec::new(); count],
        };
        for (number, &(index, home)) in homes.iter().enumerate() {
            let id = people.add(format!("r{number:05}"), home);
            people.district_of.push(index);
            people.locals[index].push(id);
        }
        for who in (0..CONTACTS_CHOSEN).flat_map(|_| 0..count as u32).map(ResidentId) {
            let other = people.acquaintance(land, who, rng);
            if people.contacts.insert((who.min(other), who.max(other))) {
                people.known[who.index()].push(other);
                people.known[other.index()].push(who);
            }
        }
        people
    }

    pub fn add_desk(&mut self, number: usize, home: NodeId) {
        let id = self.add(format!("dispatch-{number:02}"), home);
        self.desks.push(id);
    }

    /// Someone who knows nobody, and is in no draw.
    pub fn add(&mut self, name: String, home: NodeId) -> ResidentId {
        self.residents.push(Resident { name, home });
        ResidentId(self.residents.len() as u32 - 1)
    }

    /// How many townsfolk there are.
    pub fn count(&self) -> usize {
        self.known.len()
    }

    pub fn of_district(&self, district: usize) -> &[ResidentId] {
        &self.locals[district]
    }

    pub fn home(&self, who: ResidentId) -> NodeId {
        self.residents[who.index()].home
    }

    pub fn anyone(&self, rng: &mut ChaCha8Rng) -> ResidentId {
        ResidentId(rng.random_range(0..self.count() as u32))
    }

    pub fn writer(&self, rng: &mut ChaCha8Rng) -> ResidentId {
        ResidentId(skewed(self.count(), rng) as u32)
    }

    /// Mostly a contact, and some contacts far more often than others.
    pub fn reader_for(&self, land: &Land, who: ResidentId, rng: &mut ChaCha8Rng) -> ResidentId {
        let known = &self.known[who.index()];
        if rng.random_bool(STRANGER_SHARE) {
            self.acquaintance(land, who, rng)
        } else {
            known[skewed(known.len(), rng)]
        }
    }

    pub fn contacts_of(&self, who: ResidentId) -> &[ResidentId] {
        &self.known[who.index()]
    }

    pub fn nearest_desk(&self, region: &Region, who: ResidentId) -> Option<ResidentId> {
        let km = |desk: &ResidentId| region.distance_km(self.home(who), self.home(*desk));
        self.desks.iter().copied().min_by(|a, b| km(a).total_cmp(&km(b)))
    }

    fn acquaintance(&self, land: &Land, who: ResidentId, rng: &mut ChaCha8Rng) -> ResidentId {
        let here = self.district_of[who.index()];
        loop {
            let district = match rng.random::<f64>() {
                draw if draw < SAME_DISTRICT_SHARE => Some(&here),
                draw if draw < SAME_DISTRICT_SHARE + NEXT_DISTRICT_SHARE => {
                    land.districts[here].neighbours.choose(rng)
                }
                _ => None,
            };
            let local = district.and_then(|&district| self.locals[district].choose(rng)).copied();
            let other = local.unwrap_or_else(|| self.anyone(rng));
            if other != who {
                return other;
            }
        }
    }
}

/// An index below `count`, of which the first hundredth are drawn a tenth of the time.
fn skewed(count: usize, rng: &mut ChaCha8Rng) -> usize {
    let draw: f64 = rng.random();
    (draw * draw * count as f64) as usize
}
