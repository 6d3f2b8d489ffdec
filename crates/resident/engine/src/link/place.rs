//! Where the resident is, and which other visits still matter to them. Both outlast a lost link and a restart.

use std::collections::BTreeSet;
use std::time::Duration;

use super::App;
use crate::Now;
use crate::api::{Command, Degrees, Label, Need};

/// Two memos of the resident's own app. The numbers are their formats' versions.
const KEYS: [&str; 2] = ["visit.1", "open visits.1"];

/// The resident's own network, where a founding key names any other.
pub(super) const OWN: &str = "";

/// A call that any of the resident's identities can make.
pub(crate) struct Plea {
    /// It is the same under every identity, so each makes the call at most once.
    pub label: Label,
    pub words: String,
    pub with_name: bool,
    pub position: Option<Degrees>,
    pub need: Option<Need>,
    pub age: Duration,
}

#[derive(Default)]
pub(super) struct Place {
    /// Only an attachment or the resident's choice changes it.
    pub network: String,
    /// The visits that have an open call, an unread answer or an alert in force.
    pub open: BTreeSet<String>,
    stored: [String; 2],
}

impl Place {
    pub fn load(home: &mut App, now: Now) -> Self {
        let memos = home.handle_command(now, Command::Memos).unwrap_or_default();
        let stored = KEYS.map(|key| memos[key].as_str().unwrap_or_default().to_owned());
        let open = stored[1].split_whitespace().map(String::from).collect();
        Self { network: stored[0].clone(), open, stored }
    }

    /// Those whose guests start with the app.
    pub fn networks(&self) -> BTreeSet<String> {
        self.open.iter().chain([&self.network]).cloned().collect()
    }

    /// What a full device can't store is left for the next time.
    pub fn save(&mut self, home: &mut App, now: Now) {
        let texts = [self.network.clone(), Vec::from_iter(self.open.iter().cloned()).join(" ")];
        // A visit that is being left must be among the open ones first.
        for ((key, text), stored) in KEYS.into_iter().zip(texts).zip(&mut self.stored).rev() {
            let command = || Command::SetMemo { key: key.into(), text: text.clone() };
            if *stored != text && home.handle_command(now, command()).is_ok() {
                *stored = text;
            }
        }
    }
}
