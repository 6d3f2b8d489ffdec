//! All that a driver runs: the resident's own app, and a guest for each other network that they visit.
//!
//! A guest is a whole second app, with its own store, keys and sockets. So another network has no way to the
//! resident's own identity, unless it is a [host](super::host), and their own app goes on looking for its gateways meanwhile.

mod alerts;
mod backups;
mod calling;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde_json::Value;

use super::guest::{Guest, Lodging, Offer};
use super::place::{OWN, Place};
use super::{Action, App, Socket, SocketEvent};
use crate::api::{Cause, Command, Detour, GuestCommand, Input, Pace, Problem, Status, Visit};
use crate::{Engine, Now};

pub struct Device {
    home: App,
    guests: BTreeMap<String, Guest>,
    lodging: Box<dyn Lodging>,
    dials_at_once: usize,
    /// Each app numbers its own sockets. This has whose each of the driver's is, with no network for the resident's own.
    sockets: BTreeMap<Socket, (Option<String>, Socket)>,
    last_socket: u32,
    /// Those of a guest that has been replaced.
    to_close: Vec<Socket>,
    place: Place,
    /// As of the last input: the guests that had a gateway, and the network whose desks took calls.
    attached: BTreeSet<String>,
    last_desks: String,
    /// The host that was last visited unasked, and where it answered.
    met_host: Option<(String, String)>,
    /// The last other network that was in reach. The resident may have chosen its desk, and its Wi-Fi dropped while they typed.
    last_offer: Option<Offer>,
}

impl Device {
    /// `dials_at_once` is how many sockets the driver can afford for a search.
    pub fn new(engine: Engine, lodging: Box<dyn Lodging>, dials_at_once: usize, now: Now) -> Self {
        let home = App::new(engine, dials_at_once, now);
        let (guests, sockets, last_socket, to_close, place, attached, last_desks) = Default::default();
        let mut device = Self {
            home,
            guests,
            lodging,
            dials_at_once,
            sockets,
            last_socket,
            to_close,
            place,
            attached,
            last_desks,
            met_host: None,
            last_offer: None,
        };
        device.resume_visits(now);
        device
    }

    pub fn handle_input(&mut self, now: Now, input: Input) -> Result<Value, Problem> {
        let outcome = match input {
            Input::Own(Command::MarkAlertRead { id }) if self.is_hosts_alert(&id) => {
                self.command(now, &self.place.network.clone(), Command::MarkAlertRead { id })
            }
            Input::Own(command @ (Command::Backup { .. } | Command::MoveOut { .. })) => {
                self.back_up(now, command)
            }
            Input::Own(command @ Command::Restore { .. }) => {
                self.home.handle_command(now, command).inspect(|_| self.resume_visits(now))
            }
            Input::Own(command) => {
                // Nobody knows whose gateway is there until it has answered.
                if matches!(command, Command::AddGateway { .. }) {
                    for guest in self.guests.values_mut() {
                        let _ = guest.app.handle_command(now, command.clone());
                    }
                }
                self.route(now, OWN, command)
            }
            Input::Guest(GuestCommand::Visit { network }) => self.visit(now, network).map(|()| Value::Null),
            Input::Guest(GuestCommand::AsGuest { network, command }) => {
                self.reopen(now, &network);
                self.route(now, &network, command)
            }
        };
        self.follow_host(now);
        self.review_place(now);
        outcome
    }

    /// The resident's own.
    pub fn engine_mut(&mut self) -> &mut Engine {
        &mut self.home.engine
    }

    /// As [`Engine::hide_calls`].
    pub fn hide_calls(&mut self) {
        self.home.hide_calls();
    }

    /// Each app's part of the batch shares a commit.
    pub fn handle_socket_events(&mut self, now: Now, batch: impl IntoIterator<Item = SocketEvent>) {
        let batch = Vec::from_iter(batch);
        for (network, app) in apps(&mut self.home, &mut self.guests) {
            let own = |socket| self.sockets.get(&socket).filter(|it| it.0.as_ref() == network).map(|it| it.1);
            app.handle_socket_events(now, batch.iter().filter_map(|event| event.renumbered(own)));
        }
        self.follow_host(now);
        self.review_place(now);
    }

    /// Hand over the news that has come first: a device that slept has not been left in silence.
    pub fn handle_timeout(&mut self, now: Now) {
        apps(&mut self.home, &mut self.guests).for_each(|(_, app)| app.handle_timeout(now));
    }

    /// How long after the last input, which came at `now`, [`Self::handle_timeout`] is due.
    pub fn patience(&self, now: Now) -> Duration {
        self.guests.values().map(|guest| guest.app.patience(now)).fold(self.home.patience(now), Duration::min)
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        for (network, app) in apps(&mut self.home, &mut self.guests) {
            while let Some(mut action) = app.poll_action() {
                let Some(&mut own) = action.socket_mut() else { return Some(action) };
                if matches!(action, Action::Dial(..)) {
                    self.last_socket += 1;
                    self.sockets.insert(Socket(self.last_socket), (network.cloned(), own));
                }
                let found = self.sockets.iter().find(|(_, it)| (it.0.as_ref(), it.1) == (network, own));
                let Some((&drivers, _)) = found else { continue };
                if matches!(action, Action::Close(_)) {
                    self.sockets.remove(&drivers);
                }
                *action.socket_mut()? = drivers;
                return Some(action);
            }
        }
        self.to_close.pop().map(Action::Close)
    }

    pub fn status(&self) -> Status {
        let own = self.home.status();
        let describe = |(network, guest): (&String, &Guest)| Visit {
            is_here: *network == self.place.network,
            takes_calls: network == self.desks(),
            ..guest.describe(network, &self.home)
        };
        let visits = Vec::from_iter(self.guests.iter().map(describe));
        let alerts = self.alerts(&visits);
        let is_by_host = self.met_host.is_some() || self.home.lines.host.is_some();
        let turned_away = own.turned_away.clone().filter(|_| !is_by_host);
        Status { detour: self.home.detour(), turned_away, visits, alerts, ..own.clone() }
    }

    /// Every packet has been given to the driver.
    pub fn is_drained(&self) -> bool {
        self.home.is_drained() && self.guests.values().all(|guest| guest.app.is_drained())
    }

    fn follow_host(&mut self, now: Now) {
        self.home.hear_of_hosts(self.guests.values().map(|guest| &guest.app));
        let met = match self.home.detour().zip(self.home.lines.strangers.best()) {
            Some((Detour::Visit { network, has_treaty: true, .. }, (address, _))) => {
                Some((network, address.to_owned()))
            }
            _ => None,
        };
        if std::mem::replace(&mut self.met_host, met.clone()) != met
            && let Some((network, _)) = met.filter(|_| !self.lodging.must_be_asked())
        {
            // The status still offers it.
            let _ = self.visit(now, network);
        }
        let own = self.home.engine.plan().cloned();
        apps(&mut self.home, &mut self.guests).for_each(|(_, app)| app.heed(now, own.as_ref()));
        let is_looking = self.home.status().gateway.is_none() && !is_displaced(&self.home);
        for (network, guest) in &mut self.guests {
            // Only by way of the guest can the resident's own identity attach, or learn that another device has it.
            let is_in_reach = self.met_host.as_ref().is_some_and(|(host, _)| host == network);
            if is_looking && is_in_reach && is_displaced(&guest.app) {
                let _ = guest.app.handle_command(now, Command::UseHere);
            }
        }
        let host = self.guests.values().find_map(|guest| self.home.host_behind(&guest.app));
        self.home.set_host(now, host);
    }

    /// The guest where the resident is, if that is a host.
    fn host_here(&self) -> Option<&Guest> {
        self.guests.get(&self.place.network).filter(|guest| self.home.has_treaty_with(&guest.app))
    }

    fn is_hosts_alert(&self, id: &str) -> bool {
        self.host_here().is_some_and(|guest| guest.app.status().alerts.iter().any(|it| it.id == id))
    }

    fn app(&self, network: &str) -> Option<&App> {
        if network == OWN { Some(&self.home) } else { self.guests.get(network).map(|guest| &guest.app) }
    }

    fn app_mut(&mut self, network: &str) -> Option<&mut App> {
        if network == OWN {
            Some(&mut self.home)
        } else {
            self.guests.get_mut(network).map(|guest| &mut guest.app)
        }
    }

    fn visit(&mut self, now: Now, network: String) -> Result<(), Problem> {
        let name = self.home.status().me.as_ref().ok_or_else(Problem::no_identity)?.name.clone();
        self.reopen(now, &network);
        let offer = Offer::of(&self.home, &network, name);
        let (is_in_reach, is_new) = (offer.is_some(), !self.guests.contains_key(&network));
        let offer = offer.or_else(|| self.last_offer.take_if(|it| is_new && it.is_of(&network)));
        match (self.guests.get_mut(&network), offer) {
            (Some(guest), offer) => _ = offer.map(|offer| guest.take(now, &offer, false)),
            (None, Some(offer)) => {
                let guest = Guest::arrive(&mut *self.lodging, &network, &offer, self.dials_at_once, now)?;
                self.guests.insert(network.clone(), guest);
            }
            (None, None) => return Err(out_of_reach()),
        }
        // To read an earlier visit is not to be there.
        if is_in_reach {
            self.place.network = network;
        }
        Ok(())
    }

    fn command(&mut self, now: Now, network: &str, command: Command) -> Result<Value, Problem> {
        if network == OWN {
            return self.home.handle_command(now, command);
        }
        // The resident would take it for a backup of their own identity.
        if matches!(command, Command::Backup { .. } | Command::MoveOut { .. } | Command::Passkey { .. }) {
            return Err(Problem::invalid("a visit has no backup, so go back to your own network first"));
        }
        let guest = self.guests.get_mut(network).ok_or_else(out_of_reach)?;
        let call = matches!(command, Command::Call { .. }).then(|| command.clone());
        match (guest.app.handle_command(now, command), call) {
            (Err(problem), Some(call)) if problem.cause == Cause::Storage => {
                let me = guest.app.status().me.clone().ok_or_else(|| problem.clone())?;
                let offer = Offer::of(&self.home, network, me.name).ok_or(problem)?;
                *guest = Guest::in_memory(&offer, me.is_walk_up, self.dials_at_once, now)?;
                let theirs = self.sockets.extract_if(.., |_, it| it.0.as_deref() == Some(network));
                self.to_close.extend(theirs.map(|(socket, _)| socket));
                guest.app.handle_command(now, call)
            }
            (outcome, _) => outcome,
        }
    }
}

fn apps<'a>(
    home: &'a mut App,
    guests: &'a mut BTreeMap<String, Guest>,
) -> impl Iterator<Item = (Option<&'a String>, &'a mut App)> {
    let guests = guests.iter_mut().map(|(network, guest)| (Some(network), &mut guest.app));
    [(None, home)].into_iter().chain(guests)
}

fn is_displaced(app: &App) -> bool {
    app.status().network.pace == Pace::Displaced
}

fn out_of_reach() -> Problem {
    Problem::new(Cause::NotFound, "no gateway of that network is in reach")
}
