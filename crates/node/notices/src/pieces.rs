//! The pieces of notices that are not yet whole. One that is lost comes when the whole is next sent.

use std::collections::VecDeque;

use bytes::Bytes;
use harbor_notice::LARGEST_BYTES;

use crate::wire::Piece;

const MOST_NOTICES: usize = 16;

/// The one that was added to last is at the back.
#[derive(Default)]
pub struct Pieces(VecDeque<Vec<Piece>>);

impl Pieces {
    /// Returns the notice, if this completes one.
    pub fn add(&mut self, piece: Piece) -> Option<Bytes> {
        let (id, count) = (piece.id, piece.count);
        let place = self.0.iter().position(|pieces| (pieces[0].id, pieces[0].count) == (id, count));
        let mut pieces = place.and_then(|place| self.0.remove(place)).unwrap_or_default();
        pieces.retain(|it| it.index != piece.index);
        pieces.push(piece);
        let is_sound = pieces.iter().all(|it| it.index < count && !it.bytes.is_empty())
            && pieces.iter().map(|it| it.bytes.len()).sum::<usize>() <= LARGEST_BYTES;
        if is_sound && pieces.len() == usize::from(count) {
            pieces.sort_by_key(|it| it.index);
            return Some(pieces.into_iter().flat_map(|it| it.bytes).collect());
        }
        self.0.extend(is_sound.then_some(pieces));
        self.0.drain(..self.0.len().saturating_sub(MOST_NOTICES));
        None
    }
}
