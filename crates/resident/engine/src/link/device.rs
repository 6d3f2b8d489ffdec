//! All that a driver runs: the resident's own app, and a guest for each other network that they visit.
//!
//! A guest is a whole second app, with its own store, keys and sockets. So another network has no way to the
//! resident's own identity, unless it is a [host](super::host), and their own app goes on looking for its gateways meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::Value;

use super::guest::{Guest, Lodging, Offer};
use super::{Action, App, Socket, SocketEvent};
use crate::api::{Cause, Command, Detour, GuestCommand, Input, Problem, Status};
use crate::{Engine, Now};

/// The memo that names the network which the resident is visiting. Its number is the format's version.
const VISIT_KEY: &str = "visit.1";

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
    /// As in the memo. That guest starts with the app, so that its call goes on and its answers can be read.
    visiting: String,
    /// The host that was last visited unasked, and where it answered.
    met_host: Option<(String, String)>,
}

impl Device {
    /// `dials_at_once` is how many sockets the driver can afford for a search.
    pub fn new(engine: Engine, lodging: Box<dyn Lodging>, dials_at_once: usize, now: Now) -> Self {
        let mut home = App::new(engine, dials_at_once, now);
        let memos = home.handle_command(now, Command::Memos).unwrap_or_default();
        let visiting = memos[VISIT_KEY].as_str().unwrap_or_default().to_owned();
        let (guests, sockets, last_socket, to_close) = Default::default();
        let mut device = Self {
            home,
            guests,
            lodging,
            dials_at_once,
            sockets,
            last_socket,
            to_close,
            visiting,
            met_host: None,
        };
        let kept = Guest::reopen(&mut *device.lodging, &device.visiting, dials_at_once, now);
        device.guests.extend(kept.map(|guest| (device.visiting.clone(), guest)));
        device
    }

    pub fn handle_input(&mut self, now: Now, input: Input) -> Result<Value, Problem> {
        match input {
            Input::Own(Command::MarkAlertRead { id }) if let Some(network) = self.host_with_alert(&id) => {
                self.command_guest(now, &network, Command::MarkAlertRead { id })
            }
            Input::Own(command) => {
                // Nobody knows whose gateway is there until it has answered.
                if matches!(command, Command::AddGateway { .. }) {
                    for guest in self.guests.values_mut() {
                        let _ = guest.app.handle_command(now, command.clone());
                    }
                }
                self.home.handle_command(now, command)
            }
            Input::Guest(GuestCommand::Visit { network }) => self.visit(now, network).map(|()| Value::Null),
            Input::Guest(GuestCommand::AsGuest { network, command }) => {
                self.command_guest(now, &network, command)
            }
        }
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
        let is_home = self.home.status().gateway.is_some() && self.home.status().host.is_none();
        let is_over = |guest: &Guest| guest.app.status().gateway.is_none() && !guest.is_calling();
        if is_home && self.guests.get(&self.visiting).is_none_or(is_over) {
            self.remember(now, String::new());
        }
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
        let visits =
            Vec::from_iter(self.guests.iter().map(|(network, guest)| guest.describe(network, &self.home)));
        let mut alerts = Vec::new();
        if let Some(host) = visits.iter().find(|it| own.host.as_ref() == Some(&it.network)) {
            alerts.clone_from(&host.status.alerts);
            // A host may give its alerter the name of one of ours.
            alerts
                .iter_mut()
                .flat_map(|it| &mut it.from)
                .for_each(|from| *from = format!("{}: {from}", host.name));
        }
        alerts.extend_from_slice(&own.alerts);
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
        let host = self.guests.values().find_map(|guest| self.home.host_behind(&guest.app));
        self.home.set_host(now, host);
    }

    fn host_with_alert(&self, id: &str) -> Option<String> {
        let network = self.home.status().host.clone()?;
        self.guests.get(&network)?.app.status().alerts.iter().any(|it| it.id == id).then_some(network)
    }

    fn visit(&mut self, now: Now, network: String) -> Result<(), Problem> {
        let name = self.home.status().me.as_ref().ok_or_else(Problem::no_identity)?.name.clone();
        match (self.guests.get_mut(&network), Offer::of(&self.home, &network, name)) {
            (Some(guest), offer) => _ = offer.map(|offer| guest.take(now, &offer, false)),
            (None, Some(offer)) => {
                let guest = Guest::arrive(&mut *self.lodging, &network, &offer, self.dials_at_once, now)?;
                self.guests.insert(network.clone(), guest);
            }
            (None, None) => return Err(out_of_reach()),
        }
        self.remember(now, network);
        Ok(())
    }

    fn command_guest(&mut self, now: Now, network: &str, command: Command) -> Result<Value, Problem> {
        // The resident would take it for a backup of their own identity.
        if matches!(command, Command::Backup { .. } | Command::MoveOut { .. }) {
            return Err(Problem::invalid("a visit has no backup, so go back to your own network first"));
        }
        if !self.guests.contains_key(network) {
            let kept = Guest::reopen(&mut *self.lodging, network, self.dials_at_once, now);
            self.guests.extend(kept.map(|guest| (network.to_owned(), guest)));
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

    fn remember(&mut self, now: Now, network: String) {
        if self.visiting != network {
            self.visiting.clone_from(&network);
            // Without it, the resident only has to choose the network again.
            let _ = self.home.handle_command(now, Command::SetMemo { key: VISIT_KEY.into(), text: network });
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

fn out_of_reach() -> Problem {
    Problem::new(Cause::NotFound, "no gateway of that network is in reach")
}
