//! The messages of a node's other parts that wait for one link.
//!
//! Each kind has its own share of the link's news, by bytes, so a flood of one delays no other. And a link holds only what it
//! can soon carry: a sender that has more asks for room first, or says it again when no answer comes.

use std::collections::VecDeque;

use bytes::Bytes;
use harbor_carrier::Urgency;
use harbor_region::NodeId;

/// A kind has room while what waits of it would take the whole link less than this.
const ROOM_S: f64 = 2.0;
/// A kind that is sent again if it is lost is dropped past this. The least is above any one message.
const LONGEST_S: f64 = 15.0;
const LEAST_BYTES: usize = 64 << 10;
/// Of any kind, on any link.
const MOST_BYTES: usize = 8 << 20;
/// Somebody stands waiting with a stick for the driver's messages, so they have this many shares. Any other kind has one.
const DATAGRAM_SHARES: u64 = 16;

/// What a message is for. Those of one value keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    /// A few bytes that are said once.
    Word,
    /// What floods from neighbour to neighbour.
    Gossip,
    /// The driver's own.
    Datagram,
    /// The rest keep a table alike at two nodes, and are repeated until they are acknowledged.
    Registers,
    Calls([NodeId; 2]),
    Copies([NodeId; 2]),
}

impl Errand {
    const KINDS: usize = 6;

    fn kind(self) -> usize {
        match self {
            Self::Word => 0,
            Self::Calls(_) => 1,
            Self::Copies(_) => 2,
            Self::Gossip => 3,
            Self::Datagram => 4,
            Self::Registers => 5,
        }
    }

    pub(crate) fn is_repeated(self) -> bool {
        matches!(self, Self::Registers | Self::Calls(_) | Self::Copies(_))
    }
}

#[derive(Default)]
pub(crate) struct Errands {
    bytes_per_s: f64,
    urgent: Line,
    kinds: [Line; Errand::KINDS],
    /// The turn of the last message that left.
    turn: u64,
}

#[derive(Default)]
struct Line {
    messages: VecDeque<(Errand, Bytes)>,
    bytes: usize,
    /// The least goes next. It grows by each byte that is sent, and an idle line saves nothing up.
    turn: u64,
}

impl Line {
    fn push(&mut self, errand: Errand, message: Bytes) {
        self.bytes += message.len();
        self.messages.push_back((errand, message));
    }

    fn pop(&mut self) -> Option<Bytes> {
        let (errand, message) = self.messages.pop_front()?;
        self.bytes -= message.len();
        self.turn += message.len() as u64 * if errand == Errand::Datagram { 1 } else { DATAGRAM_SHARES };
        Some(message)
    }
}

impl Errands {
    pub fn new(bytes_per_s: f64) -> Self {
        Self { bytes_per_s, ..Self::default() }
    }

    /// `None` if nothing waits.
    pub fn urgency(&self) -> Option<Urgency> {
        if !self.urgent.messages.is_empty() {
            return Some(Urgency::Flash);
        }
        if !self.kinds[Errand::Datagram.kind()].messages.is_empty() {
            return Some(Urgency::Prompt);
        }
        self.kinds.iter().any(|line| !line.messages.is_empty()).then_some(Urgency::Routine)
    }

    fn bytes_in(&self, seconds: f64) -> usize {
        (self.bytes_per_s * seconds) as usize
    }

    pub fn has_room(&self, errand: Errand) -> bool {
        self.kinds[errand.kind()].bytes <= self.bytes_in(ROOM_S).min(MOST_BYTES / 2)
    }

    /// False if too much waits. An urgent message takes the earlier ones of its errand along, as it must not overtake them.
    pub fn push(&mut self, errand: Errand, is_urgent: bool, message: Bytes) -> bool {
        let soon_bytes = self.bytes_in(LONGEST_S).clamp(LEAST_BYTES, MOST_BYTES);
        let line = &mut self.kinds[errand.kind()];
        if is_urgent && self.urgent.bytes < soon_bytes {
            line.messages.retain(|(other, earlier)| {
                if *other == errand {
                    line.bytes -= earlier.len();
                    self.urgent.push(errand, earlier.clone());
                }
                *other != errand
            });
            self.urgent.push(errand, message);
            return true;
        }
        let fits = line.bytes < if errand.is_repeated() { soon_bytes } else { MOST_BYTES };
        if fits {
            line.turn = line.turn.max(self.turn);
            line.push(errand, message);
        }
        fits
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        self.urgent.pop().or_else(|| {
            let line = self.kinds.iter_mut().filter(|it| !it.messages.is_empty()).min_by_key(|it| it.turn)?;
            self.turn = line.turn;
            line.pop()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn copies(to: u16) -> Errand {
        Errand::Copies([NodeId::numbered(0), NodeId::numbered(to)])
    }

    fn drain(errands: &mut Errands) -> Vec<u8> {
        std::iter::from_fn(|| errands.pop()).map(|message| message[0]).collect()
    }

    #[test]
    fn a_flood_of_one_kind_is_cut_short_and_delays_no_other() {
        let mut errands = Errands::new(1200.0);
        let taken =
            (0..1000).filter(|_| errands.push(Errand::Registers, false, vec![0; 1024].into())).count();
        assert_eq!(taken, 64);
        assert!(!errands.has_room(Errand::Registers) && errands.has_room(Errand::Gossip));
        errands.pop();
        assert!(errands.push(copies(1), false, vec![1; 100].into()));
        assert_eq!(drain(&mut errands)[..2], [1, 0]);
    }

    #[test]
    fn an_urgent_message_passes_all_but_those_of_its_own_errand() {
        let mut errands = Errands::new(1200.0);
        for (number, errand) in (0..).zip([Errand::Word, copies(1), copies(2), copies(2)]) {
            errands.push(errand, number == 3, vec![number].into());
        }
        assert_eq!(errands.urgency(), Some(Urgency::Flash));
        assert_eq!(drain(&mut errands), [2, 3, 0, 1]);
    }
}
