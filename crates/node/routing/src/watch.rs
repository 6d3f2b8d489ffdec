//! This node's own unmetered links, and what it says of each.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_carrier::ContactState;
use harbor_region::NodeId;

use crate::calendar::Call;
use crate::clock::PlanClock;
use crate::graph::{Graph, Hop};
use crate::links::State;
use crate::reserve::Reserve;

/// A link that drops twice within this time is unstable until it has not dropped for as long.
const FLAP_MEMORY: Duration = Duration::from_secs(30);
/// After a start, links have this long to come up before the air is told that they are down.
const START_UP: Duration = Duration::from_secs(10);

/// The least that a node has had no room to pass on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Crowded {
    Files,
    Texts,
}

#[derive(Default)]
struct Link {
    is_up: bool,
    /// What to say of it while it is up to a foreign bundle node.
    foreign: Option<State>,
    /// The peer has spoken since the link came up. Until then, what we hold of the far side dates
    /// from before the cut, and would draw the whole backlog toward paths that may not be there.
    is_heard: bool,
    last_drop: Option<Instant>,
    unstable_until: Instant,
}

pub(crate) struct Watch {
    links: BTreeMap<Hop, Link>,
    started: Instant,
    pub is_disk_failing: bool,
    /// It lacks room for what would pass.
    pub crowded: Option<Crowded>,
    pub reserve: Reserve,
    /// When time alone may change a state.
    pub deadline: Option<Instant>,
}

impl Watch {
    pub fn new(now: Instant, graph: &Graph, me: NodeId) -> Self {
        let ports = graph.ports_of(me).iter().filter(|&&port| !graph.is_metered(port));
        let hops = ports.flat_map(|&from| graph.neighbours(from).map(move |to| Hop { from, to }));
        let links = hops.map(|hop| (hop, Link::default())).collect();
        Self {
            links,
            started: now,
            is_disk_failing: false,
            crowded: None,
            reserve: Reserve::Ample,
            deadline: None,
        }
    }

    /// This node can't keep custody, so others should go round it where they can.
    pub fn is_ailing(&self) -> bool {
        self.is_disk_failing || self.reserve == Reserve::Last
    }

    /// True if a session has begun or ended, also one beyond a foreign bundle node.
    pub fn set(&mut self, now: Instant, hop: Hop, state: ContactState) -> bool {
        let is_up = state != ContactState::Down;
        let Some(link) = self.links.get_mut(&hop) else { return false };
        let foreign = match state {
            ContactState::Foreign => Some(State::Foreign),
            ContactState::Unheard => Some(State::Unheard),
            _ => None,
        };
        let was_foreign = std::mem::replace(&mut link.foreign, foreign);
        if std::mem::replace(&mut link.is_up, is_up) == is_up {
            return was_foreign != foreign;
        }
        if !is_up && link.last_drop.replace(now).is_some_and(|last| now - last < FLAP_MEMORY) {
            link.unstable_until = now + FLAP_MEMORY;
        }
        link.is_heard = false;
        true
    }

    /// True if these are the peer's first words in the session.
    pub fn hear(&mut self, hop: Hop) -> bool {
        self.links.get_mut(&hop).is_some_and(|link| !std::mem::replace(&mut link.is_heard, true))
    }

    /// What to say of each link now. `word` is what to say of fiber that is up.
    pub fn review(
        &mut self,
        now: Instant,
        graph: &Graph,
        clock: &PlanClock,
        word: Option<State>,
    ) -> Vec<(Hop, State)> {
        let (mut timers, time) = (vec![self.started + START_UP], clock.read(now));
        let is_shunned = self.crowded == Some(Crowded::Texts) || self.reserve == Reserve::Low;
        let states = self.links.iter().map(|(&hop, link)| {
            let (layout, window) = (graph.layout(hop.from), graph.layout(hop.from).window());
            let check = window
                .map(|window| now + Duration::from_micros(Call::next_check(&window, time).abs_diff(time)));
            timers.extend(check.into_iter().chain([link.unstable_until]));
            let is_expected = match window {
                Some(window) => {
                    let down_since = clock.read(link.last_drop.unwrap_or(self.started));
                    !link.is_up && Call::is_missed(&window, down_since, time)
                }
                None => link.last_drop.is_some() || now - self.started >= START_UP,
            };
            let state = match link.is_up && (link.is_heard || graph.crosses_border(hop)) {
                true if self.is_ailing() => State::Ailing,
                true if now < link.unstable_until || is_shunned => State::Unstable,
                true => word
                    .filter(|_| layout.is_fragile())
                    .or(self.crowded.map(|_| State::Crowded))
                    .unwrap_or(State::Up),
                false if is_expected => State::Down,
                false => State::Closed,
            };
            (hop, link.foreign.unwrap_or(state))
        });
        let states = states.collect();
        self.deadline = timers.into_iter().filter(|&at| at > now).min();
        states
    }
}
