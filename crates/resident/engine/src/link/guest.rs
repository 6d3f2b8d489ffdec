//! A resident's second identity, in a network that they visit.

use std::sync::Arc;

use harbor_region::{NodeId, Plan};

use super::App;
use super::strangers::{Foreign, Met};
use crate::api::{Base64, Command, Detour, Problem, Status, Visit};
use crate::words::looks_like;
use crate::{Database, Engine, Now};

/// A host chooses its own name, which must not fill the screen.
const LONGEST_NAME_CHARS: usize = 40;

/// Where a driver keeps guests.
pub trait Lodging {
    /// An engine on the store for this network, which is new at first. `network` is 64 hex digits.
    fn open(&mut self, network: &str, now: Now) -> Result<Engine, Problem>;

    /// The driver's own code came from a gateway.
    fn is_walk_up(&self) -> bool {
        false
    }

    /// A new store can be opened only in answer to [`crate::api::GuestCommand::Visit`], so the page sends that for a host.
    fn must_be_asked(&self) -> bool {
        false
    }
}

/// All that a guest starts from.
pub(super) struct Offer {
    foreign: Arc<Foreign>,
    node: NodeId,
    address: String,
    name: String,
}

impl Offer {
    /// `None` unless the resident's own app is hearing from a gateway of that network.
    pub fn of(home: &App, network: &str, name: String) -> Option<Self> {
        Self::latest(home).filter(|offer| offer.is_of(network)).map(|offer| Self { name, ..offer })
    }

    /// That of whichever other network is in reach.
    pub fn latest(home: &App) -> Option<Self> {
        let (address, Met::Foreign(foreign, node)) = home.lines.strangers.best()? else { return None };
        let name = home.status().me.as_ref().map(|me| me.name.clone()).unwrap_or_default();
        Some(Self { foreign: foreign.clone(), node: *node, address: address.into(), name })
    }

    pub fn is_of(&self, network: &str) -> bool {
        hex::encode(self.foreign.founder.0) == network
    }
}

pub(super) struct Guest {
    pub app: App,
    is_temporary: bool,
}

impl Guest {
    /// A device that can't store a guest must still call.
    pub fn arrive(
        lodging: &mut dyn Lodging,
        network: &str,
        offer: &Offer,
        dials_at_once: usize,
        now: Now,
    ) -> Result<Self, Problem> {
        if let Some(mut guest) = Self::open(lodging, network, dials_at_once, now)
            && guest.take(now, offer, lodging.is_walk_up()).is_ok()
        {
            return Ok(guest);
        }
        Self::in_memory(offer, lodging.is_walk_up(), dials_at_once, now)
    }

    pub fn in_memory(
        offer: &Offer,
        is_walk_up: bool,
        dials_at_once: usize,
        now: Now,
    ) -> Result<Self, Problem> {
        let app = App::new(Engine::open(Database::open_in_memory()?, now)?, dials_at_once, now);
        app.engine.number_lines_as_guest(&offer.foreign.founder.0);
        let mut guest = Self { app, is_temporary: true };
        guest.take(now, offer, is_walk_up).map(|()| guest)
    }

    /// It has no identity if the device has not been in that network.
    pub fn open(lodging: &mut dyn Lodging, network: &str, dials_at_once: usize, now: Now) -> Option<Self> {
        let key: [u8; 32] = hex::FromHex::from_hex(network).ok().filter(|key| hex::encode(key) == network)?;
        let engine = lodging.open(network, now).ok()?;
        engine.number_lines_as_guest(&key);
        Some(Self { app: App::new(engine, dials_at_once, now), is_temporary: false })
    }

    /// The name stays on the device until the resident sends it with a call or a card.
    pub fn take(&mut self, now: Now, offer: &Offer, is_walk_up: bool) -> Result<(), Problem> {
        let is_new = self.app.status().me.is_none();
        let has_chosen = self.app.status().me.as_ref().is_some_and(|me| me.shares_name.is_some());
        let mut run = |command| self.app.handle_command(now, command);
        // One who has been here before may have a later plan than this gateway.
        let planned = run(Command::SetRegion { plan: Base64(offer.foreign.signed.clone()) });
        if is_new {
            planned?;
            let homes: Vec<String> = serde_json::from_value(run(Command::Homes)?).unwrap_or_default();
            let here = &offer.foreign.plan.region.node(offer.node).name;
            let home = homes.into_iter().min_by_key(|home| home != here).unwrap_or_default();
            run(Command::CreateIdentity { name: offer.name.clone(), home, is_walk_up })?;
        }
        if !has_chosen {
            run(Command::GiveName { is_given: false })?;
            run(Command::ShareName { is_shared: false })?;
        }
        run(Command::AddGateway { address: offer.address.clone() }).map(drop)
    }

    pub fn is_open(&self) -> bool {
        let engine = &self.app.engine;
        engine.status().attention.unread > 0 || engine.has_open_call() || engine.emergency_waited().is_some()
    }

    pub fn describe(&self, network: &str, home: &App) -> Visit {
        let status = self.app.status().clone();
        let (name, has_treaty) =
            self.app.engine.plan().map(|plan| home.introduce(plan, network)).unwrap_or_default();
        Visit {
            network: network.into(),
            name,
            has_treaty,
            is_here: false,
            takes_calls: false,
            is_temporary: self.is_temporary,
            status,
        }
    }
}

impl App {
    /// A network's name, and whether it is a host. A host has the name that our own plan gives it.
    fn introduce(&self, plan: &Plan, network: &str) -> (String, bool) {
        let row = self.treaty_with(plan);
        (shown_name(row.map_or(&plan.region.name, |row| &row.name), network, self.status()), row.is_some())
    }

    pub(super) fn detour(&self) -> Option<Detour> {
        Some(match self.lines.strangers.best()? {
            (_, Met::Foreign(foreign, _)) => {
                let network = hex::encode(foreign.founder.0);
                let (name, has_treaty) = self.introduce(&foreign.plan, &network);
                Detour::Visit { network, name, has_treaty }
            }
            (address, &Met::OtherVersion { takes_calls }) => {
                Detour::Page { address: address.into(), takes_calls }
            }
        })
    }
}

/// A network that has taken the name of the resident's own gets the start of its key too.
fn shown_name(claimed: &str, network: &str, own: &Status) -> String {
    let name: String = claimed.chars().filter(|c| !c.is_control()).take(LONGEST_NAME_CHARS).collect();
    match own.region.as_ref().is_some_and(|own| looks_like(own, &name)) {
        true => format!("{name} ({:.6})", network.to_uppercase()),
        false => name,
    }
}
