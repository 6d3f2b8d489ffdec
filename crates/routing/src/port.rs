//! One of the node's own links, and what the node says of it.

use std::time::Duration;

use harbor_bundle::Instant;

use crate::graph::Edge;
use crate::wire::Report;

/// A link that drops twice within this time is shaky until it has not dropped for as long.
const FLAP_MEMORY: Duration = Duration::from_secs(30);

/// What the carrier sees of a link. A link that is only suspect is still up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    Down,
    Up,
    /// Up, to a bundle node that speaks no link state. Its other links are taken to be up.
    Foreign,
}

pub(crate) struct Port {
    pub edge: Edge,
    pub state: LinkState,
    /// The peer has spoken since the link came up. Until then, what we hold of the far side dates
    /// from before the cut, and would draw the whole backlog toward paths that may not be there.
    pub heard: bool,
    pub missed: bool,
    pub last_drop: Option<Instant>,
    pub shaky_until: Option<Instant>,
}

impl Port {
    pub fn new(edge: Edge) -> Self {
        Self { edge, state: LinkState::Down, heard: false, missed: false, last_drop: None, shaky_until: None }
    }

    pub fn set(&mut self, now: Instant, state: LinkState) {
        if state == LinkState::Down {
            if self.last_drop.replace(now).is_some_and(|last| now - last < FLAP_MEMORY) {
                self.shaky_until = Some(now + FLAP_MEMORY);
            }
        } else {
            self.missed = false;
        }
        self.state = state;
        self.heard = false;
    }

    pub fn report(&self, is_ailing: bool) -> Report {
        match self.state {
            LinkState::Foreign => Report::Foreign,
            LinkState::Up if self.heard && (is_ailing || self.shaky_until.is_some()) => Report::Shaky,
            LinkState::Up if self.heard => Report::Up,
            _ if self.missed => Report::Missed,
            _ => Report::Down,
        }
    }
}
