//! What has come of the bundles that a neighbour sends in pieces. It outlasts the session, so that a
//! bundle goes on from where a cut or a closing window stopped it.
//!
//! It promises nothing. The sender keeps custody until the whole bundle is on
//! our disk, so losing a remnant costs only time.

use bytes::Bytes;
use harbor_bundle::{BundleId, Envelope, Instant, Kind, Lifetime};

use crate::Fault;

/// A text and a photo under way, and room for those that they overtook or that went another way.
pub const MOST_REMNANTS: usize = 8;
pub const MOST_BYTES: usize = 2 * Kind::Bulk.largest_sealed_bytes();

pub struct Remnant {
    pub id: BundleId,
    /// The start of the bundle's sealed bytes.
    pub sealed: Bytes,
    pub expires: Instant,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Partial,
    /// It is still kept, as the node may have no room, or the window may close on the custody mark.
    Whole,
    /// This transfer of the current session tells the sender that it may let go.
    Marked(u64),
}

/// Those of one link. The one that grew longest ago comes first.
#[derive(Default)]
pub struct Remnants(Vec<Remnant>);

impl Remnants {
    /// How many bytes are held of each bundle.
    pub fn list(&self) -> Vec<(BundleId, u32)> {
        self.0.iter().map(|remnant| (remnant.id, remnant.sealed.len() as u32)).collect()
    }

    /// A piece that would leave a gap is ignored, and its bundle then fails to [`Self::complete`].
    pub fn add(
        &mut self,
        now: Instant,
        id: BundleId,
        lifetime: Lifetime,
        offset: u32,
        piece: &[u8],
    ) -> Result<(), Fault> {
        if offset as usize + piece.len() > Kind::Bulk.largest_sealed_bytes() {
            return Err(Fault::TooLong);
        }
        let mut sealed = self.take(id).map_or_else(Vec::new, Vec::from);
        if let Some(overlap) = sealed.len().checked_sub(offset as usize) {
            sealed.extend_from_slice(piece.get(overlap..).unwrap_or_default());
        }
        self.put(id, sealed.into(), now + lifetime.duration());
        Ok(())
    }

    pub fn put(&mut self, id: BundleId, sealed: Bytes, expires: Instant) {
        if (1..=MOST_BYTES).contains(&sealed.len()) {
            self.make_room(sealed.len());
            self.0.push(Remnant { id, sealed, expires, stage: Stage::Partial });
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Remnant> {
        self.0.iter()
    }

    /// Gives the envelope its sealed bytes. False unless it is then the very one that `id` names.
    pub fn complete(&mut self, id: BundleId, envelope: &mut Envelope) -> bool {
        let Some(remnant) = self.find(id) else { return false };
        (envelope.sealed, remnant.stage) = (remnant.sealed.clone(), Stage::Whole);
        let is_true = envelope.id() == id;
        if !is_true {
            self.take(id);
        }
        is_true
    }

    pub fn note_mark(&mut self, id: BundleId, transfer: u64) {
        if let Some(remnant) = self.find(id).filter(|remnant| remnant.stage == Stage::Whole) {
            remnant.stage = Stage::Marked(transfer);
        }
    }

    /// The neighbour has read our transfers up to this one.
    pub fn note_read(&mut self, transfer: u64) {
        self.0.retain(|remnant| !matches!(remnant.stage, Stage::Marked(mark) if mark <= transfer));
    }

    pub fn forget(&mut self, id: BundleId) {
        self.take(id);
    }

    /// The marks that are not known to have been read went with the session.
    pub fn end_session(&mut self) {
        self.0.iter_mut().for_each(|remnant| remnant.stage = Stage::Partial);
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|remnant| now < remnant.expires);
    }

    fn find(&mut self, id: BundleId) -> Option<&mut Remnant> {
        self.0.iter_mut().find(|remnant| remnant.id == id)
    }

    fn take(&mut self, id: BundleId) -> Option<Bytes> {
        let place = self.0.iter().position(|remnant| remnant.id == id)?;
        Some(self.0.remove(place).sealed)
    }

    /// Whole ones go first, as they will most likely never be needed.
    fn make_room(&mut self, bytes: usize) {
        while self.0.len() >= MOST_REMNANTS
            || self.0.iter().map(|remnant| remnant.sealed.len()).sum::<usize>() + bytes > MOST_BYTES
        {
            self.0.remove(self.0.iter().position(|remnant| remnant.stage != Stage::Partial).unwrap_or(0));
        }
    }
}

#[cfg(test)]
mod tests {
    use harbor_bundle::Mailbox;
    use harbor_region::NodeId;

    use super::*;

    fn envelope(sealed: &[u8]) -> Envelope {
        let (to, sealed) = (Mailbox { home: NodeId(1), hint: 7 }, Bytes::copy_from_slice(sealed));
        Envelope { to, kind: Kind::Bulk, lifetime: Lifetime::DEFAULT, sealed }
    }

    fn add(remnants: &mut Remnants, id: BundleId, offset: u32, piece: &[u8]) {
        remnants.add(Instant::ZERO, id, Lifetime::DEFAULT, offset, piece).unwrap();
    }

    #[test]
    fn false_or_missing_pieces_make_no_bundle_and_do_not_keep_out_the_true_one() {
        let (remnants, id) = (&mut Remnants::default(), envelope(b"abcdef").id());
        for pieces in [[(0, "abX"), (3, "def")], [(0, "ab"), (3, "def")], [(3, "def"), (0, "abc")]] {
            pieces.iter().for_each(|(offset, piece)| add(remnants, id, *offset, piece.as_bytes()));
            assert!(!remnants.complete(id, &mut envelope(b"")));
        }
        for (offset, piece) in [(0, "abcd"), (0, "ab"), (2, "cdef")] {
            add(remnants, id, offset, piece.as_bytes());
        }
        assert!(remnants.complete(id, &mut envelope(b"")));
    }

    #[test]
    fn a_neighbour_that_finishes_nothing_takes_bounded_memory_for_a_bounded_time() {
        let (remnants, largest) = (&mut Remnants::default(), vec![0; Kind::Bulk.largest_sealed_bytes()]);
        (0..100).for_each(|number| add(remnants, BundleId([number; 16]), 0, b"start"));
        assert_eq!(remnants.list().len(), MOST_REMNANTS);
        (0..5).for_each(|number| add(remnants, BundleId([number; 16]), 0, &largest));
        assert_eq!(remnants.list().len(), 2);
        let beyond = remnants.add(Instant::ZERO, BundleId([4; 16]), Lifetime::DEFAULT, 1, &largest);
        assert_eq!(beyond, Err(Fault::TooLong));
        remnants.expire(Instant::ZERO + Lifetime::DEFAULT.duration());
        assert_eq!(remnants.list(), []);
    }
}
