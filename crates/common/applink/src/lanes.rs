//! The order in which packets leave. Each lane keeps its own order, and passes those below it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::{Packet, ToApp, ToNode, URGENT_PAGES, list_page};
use harbor_bundle::{BundleId, Kind};
use harbor_region::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::window::Window;

/// The longest ordinary text fits, so that only files go in pieces.
pub const SHORT_PACKET_BYTES: usize = 10 << 10;

/// One direction's packets, and the ways of the end that sends them.
pub trait Speech: Serialize + DeserializeOwned {
    type Reply: Speech;
    /// A silence this long is broken with a ping.
    const QUIET: Duration;
    /// A ping that has no answer for this long ends the link.
    const PATIENCE: Duration;

    /// Whether any record puts that end off. On a crowded Wi-Fi the answer queues behind them.
    const IS_TRUSTING: bool;

    /// False for emergencies, and for every packet on which one may depend.
    fn can_wait(&self) -> bool;

    /// Of the packets that have this alike, only the latest is worth sending. Such a packet is a *list*.
    fn subject(&self) -> Option<u16> {
        None
    }

    /// Whether its slot's lists must go before it.
    fn follows_lists(&self) -> bool {
        false
    }

    /// Whether a person is watching it go.
    fn shows_progress(&self) -> bool {
        false
    }

    /// The envelope that it hands over.
    fn submits(&self) -> Option<BundleId> {
        None
    }

    /// The envelope that it takes back.
    fn releases(&self) -> Option<BundleId> {
        None
    }

    /// The node that it says it is from.
    fn claimed_node(&self) -> Option<NodeId> {
        None
    }
}

/// An emergency may wait behind these, which are about a kilobyte.
const MOST_PROMPT_RELEASES: usize = 64;

fn is_urgent(kind: Kind) -> bool {
    matches!(kind, Kind::Emergency | Kind::UrgentReceipt)
}

impl Speech for ToNode {
    type Reply = ToApp;
    const QUIET: Duration = Duration::from_secs(3);
    const PATIENCE: Duration = Duration::from_secs(8);
    const IS_TRUSTING: bool = true;

    /// What undoes a submission stays behind it.
    fn can_wait(&self) -> bool {
        match self {
            Self::Submit(submit) => !is_urgent(submit.envelope.kind),
            Self::Deposit { sealed, .. } => list_page(sealed).is_none_or(|it| !URGENT_PAGES.contains(&it)),
            other => {
                matches!(other, Self::Release(_) | Self::Detach | Self::Foresee(_) | Self::Digest(_))
            }
        }
    }

    fn subject(&self) -> Option<u16> {
        let Self::Deposit { sealed, .. } = self else { return None };
        list_page(sealed)
    }

    /// Nothing may follow a slot's end, and a message is saved together with the page that lists it.
    fn follows_lists(&self) -> bool {
        match self {
            Self::Submit(submit) => !matches!(submit.envelope.kind, Kind::Receipt | Kind::UrgentReceipt),
            other => matches!(other, Self::Detach | Self::Digest(_) | Self::AskSaved(_)),
        }
    }

    fn shows_progress(&self) -> bool {
        matches!(self, Self::Submit(submit) if !submit.again)
    }

    fn submits(&self) -> Option<BundleId> {
        if let Self::Submit(submit) = self { Some(submit.envelope.id()) } else { None }
    }

    fn releases(&self) -> Option<BundleId> {
        if let Self::Release(bundle) = self { Some(*bundle) } else { None }
    }
}

impl Speech for ToApp {
    type Reply = ToNode;
    const QUIET: Duration = Duration::from_secs(15);
    /// A phone may be slow to commit, and a node loses little by waiting.
    const PATIENCE: Duration = Duration::from_secs(30);
    /// Anyone may connect, and one that never reads must not keep its answers in memory.
    const IS_TRUSTING: bool = false;

    fn can_wait(&self) -> bool {
        matches!(self, Self::Deliver(delivery) if !is_urgent(delivery.envelope.kind))
    }

    fn claimed_node(&self) -> Option<NodeId> {
        if let Self::Challenge(challenge) = self { Some(challenge.node) } else { None }
    }
}

#[derive(Default)]
pub struct Lanes {
    pub prompt: VecDeque<Bytes>,
    pub ordinary: VecDeque<Ordinary>,
    /// By slot and subject.
    pub lists: BTreeMap<(u32, u16), Bytes>,
    pub files: VecDeque<File>,
}

pub struct Ordinary {
    pub bytes: Bytes,
    is_submission: bool,
}

pub struct File {
    /// Empty if it has been taken back.
    pub rest: Bytes,
    whole: Bytes,
    bundle: Option<BundleId>,
    pub total_bytes: usize,
    pub shows_progress: bool,
    pub turn: Turn,
}

/// A file's first piece waits until the other side has room for all of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Turn {
    Unasked,
    Asked,
    Granted,
    /// The other side wants it back, and has yet to be told that it has it.
    Recalled,
}

impl Lanes {
    pub fn push<T: Speech>(&mut self, packet: &Packet<T>) {
        if let Some(released) = packet.body.releases() {
            self.files.retain(|file| file.bundle != Some(released) || file.turn != Turn::Unasked);
            self.files
                .front_mut()
                .filter(|file| file.bundle == Some(released))
                .into_iter()
                .for_each(|file| file.rest.clear());
        }
        // A request that passed a release could be refused for the room that it gives back.
        let keeps_place = packet.body.releases().is_some()
            && self.prompt.len() < MOST_PROMPT_RELEASES
            && !self.ordinary.iter().any(|it| it.is_submission);
        if packet.body.follows_lists() {
            self.send_lists(packet.slot, packet.body.can_wait());
        }
        let bytes = packet.encode();
        if bytes.len() > SHORT_PACKET_BYTES {
            let (total_bytes, shows_progress) = (bytes.len(), packet.body.shows_progress());
            self.files.push_back(File {
                rest: bytes.clone(),
                whole: bytes,
                bundle: packet.body.submits(),
                total_bytes,
                shows_progress,
                turn: Turn::Unasked,
            });
        } else if let Some(subject) = packet.body.subject() {
            self.lists.insert((packet.slot, subject), bytes);
        } else if packet.body.can_wait() && !keeps_place {
            self.ordinary.push_back(Ordinary { bytes, is_submission: packet.body.submits().is_some() });
        } else {
            self.prompt.push_back(bytes);
        }
    }

    /// Each page always takes the same lane, so that no version passes another.
    fn send_lists(&mut self, slot: u32, can_wait: bool) {
        let urgent = (slot, URGENT_PAGES.start)..(slot, URGENT_PAGES.end);
        self.prompt.extend(self.lists.extract_if(urgent, |_, _| true).map(|(_, bytes)| bytes));
        if can_wait {
            let others = self.lists.extract_if((slot, u16::MIN)..=(slot, u16::MAX), |_, _| true);
            self.ordinary.extend(others.map(|(_, bytes)| Ordinary { bytes, is_submission: false }));
        }
    }

    pub fn is_empty(&self) -> bool {
        !self.has_packets() && self.files.is_empty()
    }

    pub fn has_packets(&self) -> bool {
        !(self.prompt.is_empty() && self.ordinary.is_empty() && self.lists.is_empty())
    }

    /// The next packet that may leave, if it `fits`.
    pub fn pop(&mut self, window: &Window, fits: impl Fn(&Bytes) -> bool) -> Option<Bytes> {
        if !self.prompt.is_empty() || !window.has_room() {
            self.prompt.pop_front_if(|it| fits(it))
        } else if !self.ordinary.is_empty() || !window.has_little_under_way() {
            self.ordinary.pop_front_if(|it| fits(&it.bytes)).map(|it| it.bytes)
        } else {
            self.lists.first_entry().filter(|it| fits(it.get())).map(|it| it.remove())
        }
    }
}

impl File {
    /// It asks for another turn, from its start.
    pub fn rewind(&mut self) {
        (self.rest, self.turn) = (self.whole.clone(), Turn::Unasked);
    }

    pub fn percent(&self) -> u8 {
        (100 - (self.rest.len() * 100).div_ceil(self.total_bytes)) as u8
    }
}
