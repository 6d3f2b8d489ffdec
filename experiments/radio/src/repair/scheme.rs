//! One message over one hop, by selective resend, by a Reed-Solomon code, or by both.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_physics::{Air, AirEvent};
use harbor_radio::{Access, ModemCommand, ModemEvent};
use reed_solomon_erasure::galois_8::ReedSolomon;

use crate::bench::{SINK, ms};

pub const SENDER: usize = 1;
/// A third member, which only moves the receivers' runs of losses on between messages.
const BYSTANDER: usize = 2;
/// The product's sizes: a frame's header, what sealing and packing add, a poll and the shortest answer.
const HEADER_BYTES: usize = 4;
pub const BATCH_BYTES: usize = 10;
const POLL_BYTES: usize = 3;
const ANSWER_BYTES: usize = 7;
/// All that a code over bytes allows. A sender that runs through them starts again.
const CODED_PIECES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Repair {
    /// The answer is a bitmap, and the missing pieces go again.
    Resend,
    /// The answer is only yes or no. Each round after the first has so many fresh coded pieces.
    Code { round: usize },
    /// The answer counts what is lacking, and that many fresh coded pieces go, with their share of spares.
    Both,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Scheme {
    pub repair: Repair,
    pub pieces: usize,
    /// Coded pieces that go with the first round. For a message of one piece they are just copies.
    pub spare: usize,
}

/// Until the receiver has the message, and the airtime until the sender knows that.
pub struct Cost {
    pub time_s: f64,
    pub airtime_s: f64,
}

/// Ends at the given time. Without it, every message would start just after a frame that was heard.
pub fn stir(air: &mut Air, now: Instant) -> Instant {
    (0..30).fold(now, |now, _| transmit(air, now, BYSTANDER, vec![BYSTANDER as u8]).0)
}

/// Sends one slot from now. Gives when the frame ended, and whether the other end heard it.
fn transmit(air: &mut Air, mut now: Instant, from: usize, frame: Vec<u8>) -> (Instant, bool) {
    air.handle(now, from, ModemCommand::Access(Access { persistence: u8::MAX, slot_10ms: 1 }));
    air.handle(now, from, ModemCommand::Transmit(frame.into()));
    let mut is_heard = false;
    while let Some(next) = air.deadline() {
        now = next;
        while let Some(event) = air.poll(now) {
            is_heard |=
                matches!(event, AirEvent::Modem { member: SINK | SENDER, event: ModemEvent::Heard(..) });
        }
    }
    (now, is_heard)
}

pub struct Transfer {
    scheme: Scheme,
    code: ReedSolomon,
    message_bytes: usize,
    /// The message's own pieces come first.
    pieces: Vec<Vec<u8>>,
    /// An urgent sender follows a missed answer with a piece, and any other with a bare poll.
    is_urgent: bool,
}

impl Transfer {
    pub fn new(scheme: Scheme, message: &[u8], piece_bytes: usize, is_urgent: bool) -> Self {
        let code = ReedSolomon::new(scheme.pieces, CODED_PIECES - scheme.pieces).expect("a valid shape");
        let mut pieces: Vec<_> = message.chunks(piece_bytes).map(<[u8]>::to_vec).collect();
        pieces.resize(CODED_PIECES, Vec::new());
        pieces.iter_mut().for_each(|piece| piece.resize(piece_bytes, 0));
        code.encode(&mut pieces).expect("pieces of one size");
        Self { scheme, code, message_bytes: message.len(), pieces, is_urgent }
    }

    pub fn run(&self, air: &mut Air, now: &mut Instant) -> Cost {
        let Scheme { repair, pieces, spare } = self.scheme;
        let (start, airtime) = (*now, air.totals().airtime);
        let (mut held, mut whole_at) = (BTreeSet::new(), None);
        let mut fresh = (0..CODED_PIECES).cycle();
        let mut round: Vec<_> = fresh.by_ref().take(pieces + spare).collect();
        loop {
            let mut is_polled = false;
            for &index in &round {
                (*now, is_polled) = transmit(air, *now, SENDER, self.frame(index));
                held.extend(is_polled.then_some(index));
                whole_at = whole_at.or((held.len() >= pieces).then_some(*now));
            }
            if round.is_empty() {
                (*now, is_polled) = transmit(air, *now, SENDER, vec![0; POLL_BYTES]);
            }
            let lacking = pieces.saturating_sub(held.len());
            if !self.answer(air, now, is_polled, lacking) {
                round = match repair {
                    _ if !self.is_urgent => Vec::new(),
                    Repair::Resend => round.last().copied().into_iter().collect(),
                    Repair::Code { .. } | Repair::Both => fresh.by_ref().take(1).collect(),
                };
            } else if let Some(whole_at) = whole_at {
                self.check_decoding(&held);
                let airtime_s = (air.totals().airtime - airtime).as_secs_f64();
                return Cost { time_s: (whole_at - start).as_secs_f64(), airtime_s };
            } else {
                round = match repair {
                    Repair::Resend => (0..pieces).filter(|index| !held.contains(index)).collect(),
                    Repair::Code { round } => fresh.by_ref().take(round).collect(),
                    Repair::Both => fresh.by_ref().take(lacking + lacking * spare / pieces).collect(),
                };
            }
        }
    }

    /// The message's last piece goes without its padding.
    fn frame(&self, index: usize) -> Vec<u8> {
        let piece = &self.pieces[index];
        let length = if index + 1 == self.scheme.pieces {
            self.message_bytes - index * piece.len()
        } else {
            piece.len()
        };
        [&[0; HEADER_BYTES], &piece[..length]].concat()
    }

    /// Gives whether the sender heard one. If not, it has waited for a disk and the longest answer.
    fn answer(&self, air: &mut Air, now: &mut Instant, is_polled: bool, lacking: usize) -> bool {
        let gives_up_at = *now + if self.is_urgent { ms(94) } else { Duration::from_micros(142_667) };
        let detail_bytes = match self.scheme.repair {
            Repair::Resend if lacking > 0 => 2 + self.scheme.pieces.div_ceil(8),
            Repair::Both if lacking > 0 => 2,
            _ => 0,
        };
        let mut is_heard = false;
        if is_polled {
            (*now, is_heard) = transmit(air, *now, SINK, vec![0; ANSWER_BYTES + detail_bytes]);
        }
        if !is_heard {
            *now = gives_up_at.max(*now);
        }
        is_heard
    }

    fn check_decoding(&self, held: &BTreeSet<usize>) {
        let piece = |index| held.contains(&index).then(|| self.pieces[index].clone());
        let mut pieces: Vec<_> = (0..CODED_PIECES).map(piece).collect();
        self.code.reconstruct_data(&mut pieces).expect("enough pieces");
        assert!(
            pieces
                .iter()
                .zip(&self.pieces)
                .take(self.scheme.pieces)
                .all(|(got, sent)| got.as_ref() == Some(sent))
        );
    }
}
