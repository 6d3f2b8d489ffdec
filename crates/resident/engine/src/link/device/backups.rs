//! A backup takes along each visit that has an open call, as a backup of its own in one of the resident's memos.

use serde_json::Value;

use super::Device;
use crate::Now;
use crate::api::{Command, Problem};
use crate::link::guest::Guest;
use crate::link::place::Place;

/// The network follows it. Its number is the format's version.
const PREFIX: &str = "packed visit.1 ";
/// It protects nothing, as the resident's own passphrase seals the whole.
const PASSPHRASE: &str = "a packed visit";

impl Device {
    pub(super) fn back_up(&mut self, now: Now, command: Command) -> Result<Value, Problem> {
        let mut keys = Vec::new();
        for (network, guest) in self.guests.iter_mut().filter(|(_, guest)| guest.is_open()) {
            let (key, pack) = (
                format!("{PREFIX}{network}"),
                Command::Backup { passphrase: PASSPHRASE.into(), with_files: false },
            );
            // A full device must still back up the resident's own identity.
            let packed = guest.app.handle_command(now, pack);
            keys.extend(
                packed.and_then(|it| self.home.engine.set_memo(&key, &it.to_string())).is_ok().then_some(key),
            );
        }
        let outcome = self.home.handle_command(now, command);
        keys.iter().for_each(|key| _ = self.home.engine.set_memo(key, ""));
        outcome
    }

    /// Call it at the start, and after a restore.
    pub(super) fn resume_visits(&mut self, now: Now) {
        self.place = Place::load(&mut self.home, now);
        self.place.networks().iter().for_each(|network| self.reopen(now, network));
        self.follow_host(now);
        self.bring_waiting_calls(now);
    }

    /// A driver that must be asked for a new store unpacks a visit only when the resident next takes it.
    pub(super) fn reopen(&mut self, now: Now, network: &str) {
        if self.guests.contains_key(network) {
            return;
        }
        let Some(mut guest) = Guest::open(&mut *self.lodging, network, self.dials_at_once, now) else {
            return;
        };
        let key = format!("{PREFIX}{network}");
        if let Some(backup) = self.home.engine.memo(&key).and_then(|it| serde_json::from_str(&it).ok()) {
            // It is refused if the device has that visit already.
            let _ = guest.app.handle_command(now, Command::Restore { backup, passphrase: PASSPHRASE.into() });
            guest.app.status().me.iter().for_each(|_| _ = self.home.engine.set_memo(&key, ""));
        }
        if guest.app.status().me.is_some() {
            self.guests.insert(network.to_owned(), guest);
        }
    }
}
