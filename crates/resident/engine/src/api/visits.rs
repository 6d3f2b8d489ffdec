//! Gateways that the app can't use as its own, and the other networks that it is a guest of.

use serde::{Deserialize, Serialize};

use super::{Command, Message, Problem, Status};

/// One line of the interface, on its way in.
pub enum Input {
    Own(Command),
    Guest(GuestCommand),
}

impl std::str::FromStr for Input {
    type Err = Problem;

    fn from_str(line: &str) -> Result<Self, Problem> {
        line.parse()
            .map(Self::Own)
            .or_else(|problem| serde_json::from_str(line).map(Self::Guest).or(Err(problem)))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
pub enum GuestCommand {
    /// Takes the status's [`Detour`] to another network. It is among the status's visits from then on.
    Visit { network: String },
    /// Carries out a command as the resident's identity in that network, and gives its answer.
    AsGuest { network: String, command: Command },
}

/// The answer to [`Command::Send`] and [`Command::SendAgain`], which make a call where the resident is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placed {
    /// The network that has the message, if the command was for another. It is empty for the resident's own.
    pub network: Option<String>,
    #[serde(flatten)]
    pub message: Message,
}

/// A way to call for help through a gateway in reach that the app's plan doesn't vouch for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(tag = "by", rename_all = "snake_case")]
pub enum Detour {
    /// It is of another network, which [`GuestCommand::Visit`] takes. The name is that network's own claim,
    /// unless the app's plan has a treaty with it.
    Visit {
        network: String,
        name: String,
        #[serde(default)]
        has_treaty: bool,
    },
    /// It speaks another version, and serves a page of that version at this `HOST:PORT`.
    Page {
        address: String,
        /// Otherwise a call must be written again there.
        takes_calls: bool,
    },
}

/// A second identity, in another network. It shares no key, contact or message with the resident's own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Visit {
    /// The network's founding key, in hex.
    pub network: String,
    pub name: String,
    /// Its gateways also take the resident's own identity.
    #[serde(default)]
    pub has_treaty: bool,
    /// The resident was last in this network. Neither a lost link nor a restart changes that.
    #[serde(default)]
    pub is_here: bool,
    /// A call should be made here, as the resident is in this host and it has desks.
    #[serde(default)]
    pub takes_calls: bool,
    /// The device could not store it, so it ends with the app.
    pub is_temporary: bool,
    pub status: Status,
}
