//! Keeps the [place](crate::link::place) up to date, and sends calls to its desks.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::Value;

use super::{Device, Offer};
use crate::Now;
use crate::api::{Command, Label, Placed, Problem, State};
use crate::link::App;
use crate::link::place::{OWN, Plea};

impl Device {
    /// The network whose desks take a call: the host where the resident is, if it has any, and otherwise their own. One
    /// that no treaty vouches for gets a call only at their word.
    pub(super) fn desks(&self) -> &str {
        let has_desks = self.host_here().is_some_and(|guest| guest.app.status().can_call);
        if has_desks { &self.place.network } else { OWN }
    }

    /// Call it after each input.
    pub(super) fn review_place(&mut self, now: Now) {
        self.last_offer = Offer::latest(&self.home).or(self.last_offer.take());
        let own = self.home.status();
        let own = own.gateway.as_ref().map(|_| own.host.clone().unwrap_or_default());
        let attached = self.guests.iter().filter(|(_, guest)| guest.app.status().gateway.is_some());
        let attached = BTreeSet::from_iter(attached.map(|(network, _)| network.clone()));
        if let Some(network) = own.or_else(|| attached.difference(&self.attached).next().cloned()) {
            self.place.network = network;
        }
        self.attached = attached;
        if self.desks() != self.last_desks {
            self.bring_waiting_calls(now);
        }
        self.end_calls_left_behind(now);
        self.follow_alerts(now);
        for (network, guest) in &self.guests {
            match guest.is_open() || guest.app.engine.has_alert_in_force() {
                true => self.place.open.insert(network.clone()),
                false => self.place.open.remove(network),
            };
        }
        self.place.save(&mut self.home, now);
    }

    /// A call that was made on the way here waits for desks that the resident has left behind.
    pub(super) fn bring_waiting_calls(&mut self, now: Now) {
        let hosts = self.guests.values().map(|guest| &guest.app).filter(|app| self.home.has_treaty_with(app));
        let pleas = Vec::from_iter(hosts.chain([&self.home]).flat_map(|app| app.engine.waiting_pleas()));
        let here = self.desks().to_owned();
        // It still waits where it was made, and the page offers it from there.
        for plea in &pleas {
            _ = self.take_plea(now, &here, plea);
            self.note_if_shared(plea);
        }
        self.last_desks = here;
    }

    /// Two counties' desks don't hear each other's marks, so each is told that another may have these words.
    fn note_if_shared(&mut self, plea: &Plea) {
        let apps = super::apps(&mut self.home, &mut self.guests).map(|(_, app)| &mut app.engine);
        let holders = Vec::from_iter(apps.filter(|engine| engine.call_for(plea).is_some()));
        if holders.len() > 1 {
            holders.into_iter().for_each(|engine| engine.note_shared(plea));
        }
    }

    /// Whoever has the resident's open call at home may be on their way to them, and so gets a call to a host too.
    fn tell_own_desks(&mut self, now: Now, network: &str, plea: &Plea, is_wanted: Option<bool>) {
        let host = self.guests.get(network).filter(|guest| self.home.has_treaty_with(&guest.app));
        if let Some(open) =
            host.and_then(|host| self.home.engine.open_call_for(plea, &host.app.engine, is_wanted))
        {
            // The call has been made, whatever becomes of this.
            _ = self.home.with_engine(now, |it| it.add_plea_to(now, plea, open));
            self.note_if_shared(plea);
        }
    }

    /// Once a desk here shows a call, a county that the resident has left must not get it as a new one on their return.
    fn end_calls_left_behind(&mut self, now: Now) {
        let is_left = |app: &App| app.status().gateway.is_none() && app.engine.emergency_waited().is_some();
        let left = self.guests.iter().filter(|(_, guest)| is_left(&guest.app));
        for (network, pleas) in
            Vec::from_iter(left.map(|(network, it)| (network.clone(), it.app.engine.waiting_pleas())))
        {
            for plea in pleas {
                let copy = self.app(self.desks()).and_then(|app| app.engine.call_for(&plea));
                if copy.is_some_and(|copy| copy.state == State::Delivered) {
                    self.app_mut(&network).map(|app| app.with_engine(now, |it| it.give_up_plea(now, &plea)));
                }
            }
        }
    }

    /// Stops those of these calls that still wait, as another identity has made them since and a desk has closed them.
    pub fn give_up_calls(&mut self, now: Now, labels: &[Label]) {
        for plea in self.home.engine.waiting_pleas().iter().filter(|plea| labels.contains(&plea.label)) {
            // If the store is still full, the next start tries again.
            _ = self.home.with_engine(now, |it| it.give_up_plea(now, plea));
        }
    }

    /// Carries out a command in a network. If it amounts to a call, that is made where the resident is.
    pub(super) fn route(&mut self, now: Now, network: &str, command: Command) -> Result<Value, Problem> {
        if let &Command::Call { label, ref words, with_name, position, details } = &command {
            let (need, age) = (details.need, Duration::from_secs(details.age_s.into()));
            let plea = Plea { label, words: words.clone(), with_name, position, need, age };
            let outcome = self.command(now, network, command);
            return outcome.inspect(|_| self.tell_own_desks(now, network, &plea, details.tells_own_desk));
        }
        let app = self.app(network).filter(|_| !self.guests.is_empty());
        let Some((plea, app)) = app.and_then(|app| app.engine.plea_in(&command)).zip(app) else {
            return self.command(now, network, command);
        };
        let follows = matches!(command, Command::Send { .. }) && app.engine.has_open_call();
        let has_it = |network: &&str| self.app(network).is_some_and(|it| it.engine.call_for(&plea).is_some());
        let others = self.guests.keys().map(String::as_str).chain([OWN]).filter(|&it| it != network);
        let made_in = others.chain([network]).find(has_it);
        let here =
            if network == self.place.network && app.status().can_call { network } else { self.desks() };
        let (is_repeat, here) = (made_in.is_some(), made_in.unwrap_or(here).to_owned());
        if here == network || self.take_plea(now, &here, &plea).is_err() {
            return self.command(now, network, command);
        }
        // The call has been made, whatever becomes of these.
        if let Command::SendAgain { message } = command {
            self.app_mut(network).map(|app| app.with_engine(now, |it| it.note_sent_again(now, message)));
        } else if follows && !is_repeat {
            // Whoever has the earlier call may be on their way to the resident.
            _ = self.command(now, network, command);
            self.note_if_shared(&plea);
        }
        let message = self.app(&here).and_then(|app| app.engine.call_for(&plea));
        serde_json::to_value(message.map(|message| Placed { network: Some(here), message }))
            .map_err(Problem::invalid)
    }

    fn take_plea(&mut self, now: Now, network: &str, plea: &Plea) -> Result<(), Problem> {
        self.app_mut(network).ok_or_else(super::out_of_reach)?.with_engine(now, |it| it.take_plea(now, plea))
    }
}
