//! The dialling rules: which addresses to try and when, which answer to take, and when to move.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::NodeId;

use super::roaming::{Connectivity, Roaming};
use super::{Candidate, Socket};

/// To connect and prove a key. A gateway on the same Wi-Fi takes well under a second, and one that is out of
/// reach never answers.
const TRY_TIMEOUT: Duration = Duration::from_secs(5);
/// The likely addresses are tried alone for this long, as one of them is nearly always the one.
const HEAD_START: Duration = Duration::from_secs(1);
/// How long a gateway that has answered waits for a better one.
const GRACE: Duration = Duration::from_millis(500);
/// The pause between tries of one address doubles from the first to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(5)];
/// Mail for a resident who is away takes a detour, which may cost airtime, so the app goes home when it can.
const HOMESICK_EVERY: Duration = Duration::from_secs(30);
const MOST_DOUBLINGS: u32 = 5;

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Dial(Socket, Candidate),
    Abandon(Socket),
    /// It replaces the link in use, if there is one.
    Choose(Socket),
}

#[derive(Clone, Copy, Default)]
struct History {
    due: Instant,
    failures: u32,
    /// Times in a row that it answered, and then would not have us or fell silent.
    letdowns: u32,
}

struct Try {
    address: String,
    ends: Instant,
    proved: Option<NodeId>,
    /// Another was chosen, which says nothing against this address.
    is_outrun: bool,
}

pub struct Dialler {
    at_once: usize,
    home: NodeId,
    /// Best first.
    candidates: Vec<Candidate>,
    histories: BTreeMap<String, History>,
    tries: BTreeMap<Socket, Try>,
    chosen: Option<(String, NodeId)>,
    /// When the head start ends.
    widens: Instant,
    last_socket: u32,
    roaming: Roaming,
}

impl Dialler {
    /// `at_once` bounds the tries of unlikely addresses.
    pub fn new(at_once: usize) -> Self {
        let (candidates, histories, tries, chosen, widens, last_socket, roaming) = Default::default();
        Self { at_once, home: NodeId(0), candidates, histories, tries, chosen, widens, last_socket, roaming }
    }

    pub fn aim(&mut self, now: Instant, home: NodeId, candidates: &[Candidate]) {
        if self.candidates != candidates {
            (self.home, self.candidates) = (home, candidates.to_vec());
            self.histories.retain(|address, _| candidates.iter().any(|each| each.address == *address));
            self.start_afresh(now);
        }
    }

    /// Failures so far say nothing of the network that the device is on now.
    pub fn start_afresh(&mut self, now: Instant) {
        if self.chosen.is_none() {
            self.widens = now + HEAD_START;
            self.histories.values_mut().for_each(|history| (history.due, history.failures) = (now, 0));
        }
    }

    pub fn address(&self) -> Option<&str> {
        self.chosen.as_ref().map(|(address, _)| &**address)
    }

    pub fn handle_connectivity(&mut self, now: Instant, connectivity: Connectivity) {
        self.roaming.observe(now, self.chosen.as_ref().map(|(address, _)| &**address), connectivity);
    }

    pub fn set_transferring(&mut self, is_transferring: bool) {
        self.roaming.is_transferring = is_transferring;
    }

    pub fn set_emergency_waited(&mut self, waited: Option<Duration>) {
        self.roaming.emergency_waited = waited;
    }

    pub fn is_trying(&self, socket: Socket) -> bool {
        self.tries.contains_key(&socket)
    }

    pub fn handle_proved(&mut self, now: Instant, socket: Socket, node: NodeId) {
        if let Some(each) = self.tries.get_mut(&socket) {
            (each.proved, each.ends) = (Some(node), now + GRACE);
        }
    }

    /// Something that has proved no key yet has opened the socket, or is sending a plan. A crowded gateway has
    /// until after the app's next knock.
    pub fn handle_progress(&mut self, now: Instant, socket: Socket) {
        self.tries.entry(socket).and_modify(|each| each.ends = now + TRY_TIMEOUT);
    }

    pub fn handle_failed(&mut self, now: Instant, socket: Socket) {
        let Some(Try { address, is_outrun: false, .. }) = self.tries.remove(&socket) else { return };
        // A county's worth of absent gateways is tried at a rate that doesn't grow with it.
        let is_likely = self.candidates.iter().any(|each| each.address == address && each.is_likely);
        let longest =
            PAUSES[1].max(if is_likely { Duration::ZERO } else { PAUSES[0] * self.candidates.len() as u32 });
        let history = self.histories.entry(address).or_default();
        history.due = now
            + match self.chosen {
                Some(_) => doubled(HOMESICK_EVERY, history.letdowns),
                None if history.failures >= MOST_DOUBLINGS => longest,
                None => doubled(PAUSES[0], history.failures),
            };
        history.failures += 1;
    }

    /// The gateway in use has taken the app.
    pub fn handle_welcome(&mut self) {
        if let Some((address, _)) = &self.chosen {
            self.histories.remove(address);
        }
    }

    pub fn handle_lost(&mut self, now: Instant, is_letdown: bool) {
        let Some((address, _)) = self.chosen.take() else { return };
        for each in &self.candidates {
            self.histories.entry(each.address.clone()).or_default();
        }
        self.start_afresh(now + PAUSES[0]);
        let history = self.histories.entry(address).or_default();
        history.letdowns += u32::from(is_letdown);
        history.due = now + doubled(PAUSES[0], history.letdowns).min(PAUSES[1]);
    }

    /// `may_move` is false while a change of gateway would undo something.
    pub fn poll(&mut self, now: Instant, may_move: bool) -> Option<Step> {
        if let Some(socket) = self.winner(now, may_move) {
            let Try { address, proved, .. } = self.tries.remove(&socket)?;
            self.chosen = proved.map(|node| (address, node));
            self.handle_connectivity(now, Connectivity::Unknown);
            self.tries
                .values_mut()
                .for_each(|each| (each.ends, each.proved, each.is_outrun) = (now, None, true));
            for each in self.candidates.iter().filter(|each| each.is_home) {
                let history = self.histories.entry(each.address.clone()).or_default();
                history.due = now + doubled(HOMESICK_EVERY, history.letdowns);
            }
            return Some(Step::Choose(socket));
        }
        if let Some((&socket, _)) = self.tries.iter().find(|(_, each)| each.ends <= now) {
            self.handle_failed(now, socket);
            return Some(Step::Abandon(socket));
        }
        let candidate = self.next_dial().filter(|&(due, _)| due <= now)?.1.clone();
        self.last_socket += 1;
        let socket = Socket(self.last_socket);
        self.tries.insert(
            socket,
            Try {
                address: candidate.address.clone(),
                ends: now + TRY_TIMEOUT,
                proved: None,
                is_outrun: false,
            },
        );
        Some(Step::Dial(socket, candidate))
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.tries.values().map(|each| each.ends).chain(self.next_dial().map(|(due, _)| due)).min()
    }

    fn history(&self, address: &str) -> History {
        self.histories.get(address).copied().unwrap_or_default()
    }

    /// Gateways may share an address, so only a proof tells whether one is home.
    fn winner(&self, now: Instant, may_move: bool) -> Option<Socket> {
        let is_home = |each: &Try| each.proved == Some(self.home);
        if let Some((_, node)) = self.chosen {
            let is_better = |each: &Try| {
                each.proved.is_some_and(|proved| proved != node)
                    && self.roaming.prefers(&each.address, is_home(each)).is_some()
            };
            let found =
                self.tries.iter().find(|(_, each)| is_better(each) && may_move && self.roaming.may_leave());
            return found.map(|(&socket, _)| socket);
        }
        let rank = |each: &Try| {
            let place = self.candidates.iter().position(|candidate| candidate.address == each.address);
            (self.history(&each.address).letdowns, !is_home(each), place)
        };
        let proved = || self.tries.iter().filter(|(_, each)| each.proved.is_some());
        let (&socket, best) = proved().min_by_key(|(_, each)| rank(each))?;
        let is_unbeatable = self.tries.values().all(|other| rank(other) >= rank(best));
        (is_unbeatable || proved().any(|(_, each)| each.ends <= now)).then_some(socket)
    }

    fn next_dial(&self) -> Option<(Instant, &Candidate)> {
        let is_tried =
            |candidate: &Candidate| self.tries.values().any(|each| each.address == candidate.address);
        let is_hoped_for =
            |each: &Candidate| each.is_likely && self.history(&each.address).letdowns == 0 && is_tried(each);
        let widens = if self.candidates.iter().any(is_hoped_for) { self.widens } else { Instant::ZERO };
        let due = |each: &Candidate| {
            let due = self.history(&each.address).due;
            match &self.chosen {
                Some((address, _)) if each.address == *address || self.tries.len() >= self.at_once => None,
                Some((_, node)) if each.is_home && *node == self.home => None,
                Some(_) => self.roaming.prefers(&each.address, each.is_home).map(|from| from.max(due)),
                None if each.is_likely => Some(due),
                None => (self.tries.len() < self.at_once).then_some(due.max(widens)),
            }
        };
        let untried = self.candidates.iter().filter(|each| !is_tried(each));
        untried.filter_map(|each| Some((due(each)?, each))).min_by_key(|&(due, _)| due)
    }
}

fn doubled(pause: Duration, times: u32) -> Duration {
    pause * (1 << times.min(MOST_DOUBLINGS))
}

#[cfg(test)]
mod tests;
