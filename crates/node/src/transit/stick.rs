//! What goes on a USB stick: copies of the bundles that no IP path can take.
//!
//! The bundles themselves go on waiting, as the stick may never arrive.

use harbor_bundle::{Bundle, Instant, Route};
use harbor_carrier::{Carrier, Parcel, Shelf, Ticket};
use harbor_store::{Disk, Key};

use crate::custody::{Custody, Place};
use crate::transit::Turn;

/// A copy's ticket is its bare key. If the key has passed to another bundle, that one is copied.
struct Copies<'a, D>(&'a mut Custody<D>);

impl<D: Disk> Shelf for Copies<'_, D> {
    fn load(&mut self, now: Instant, Ticket(key): Ticket) -> Option<Bundle> {
        let bundle = self.0.bundle(now, Key(key as u32))?;
        Some(Bundle { route: Route { exit: None, overland: false, ..bundle.route }, ..bundle })
    }
}

impl<D: Disk> Turn<'_, D> {
    pub(crate) fn drive_files(&mut self, now: Instant) {
        if self.network.files.wants_offers() {
            self.offer_copies(now);
        }
        self.network.files.drive(now, &mut Copies(self.custody));
    }

    fn offer_copies(&mut self, now: Instant) {
        for key in (0..self.custody.index.end() as u32).map(Key) {
            if let Some(entry) = self.custody.index.get(key)
                && entry.place != Place::Mailbox
                && !self.network.reaches(entry.course.target)
            {
                let parcel = Parcel {
                    ticket: Ticket(key.0.into()),
                    lane: entry.lane,
                    sealed_bytes: self.custody.sealed_bytes(key, &entry),
                    age: entry.age(self.custody.clock.second(now)),
                    lifetime: entry.lifetime,
                    standing: entry.standing(),
                    overland: false,
                };
                self.network.files.offer(now, entry.course.target, parcel);
            }
        }
    }
}
