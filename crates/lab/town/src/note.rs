//! What an app saw, before it is a line of the history.

use harbor_bundle::Instant;
use harbor_client::{Body, InGroup};
use harbor_scenario::{CheckIn, Digest, Event, MessageId, Place, ResidentId, What};
use rayon::prelude::*;

use crate::WORKERS;
use crate::memo::Memo;

static DIGESTS: Memo<Digest> = Memo::new();

pub struct Note {
    pub at: Instant,
    /// It is the first word that one send was refused, delivered or expired, or one call answered.
    pub(crate) settles: bool,
    /// How many settled sends a restore has made unsettled again, or one for a message that an app has made.
    pub(crate) unsettles: u64,
    pub(crate) sight: Sight,
}

pub(crate) enum Sight {
    Shown(Place, Body),
    Called(MessageId, ResidentId, Body),
    Other(What),
}

pub(crate) fn digest_of(body: &Body) -> Digest {
    let work_out = || match (body.unpack(), body.check_in(), body.in_group()) {
        (Err(_), ..) => Digest([0; 8]),
        (_, Some(harbor_client::CheckIn { needs_supplies, replaces_need, people }), _) => {
            Digest::of(CheckIn { needs_supplies, replaces_need, people }.text().as_bytes())
        }
        (Ok(plain), _, Some(InGroup::Post(group))) => Digest::of_post(group.number(), &plain),
        (_, _, Some(InGroup::Upkeep(_))) => Digest::of(body.packed()),
        (Ok(plain), None, None) => Digest::of(&plain),
    };
    DIGESTS.get(body.class(), body.packed(), work_out)
}

impl Note {
    /// Unpacks and hashes a shown body, which is slow: keep it off the thread that runs the apps.
    /// A body that doesn't unpack gets a digest of zeros, which the checker reports as altered.
    pub fn into_event(self, zero: Instant) -> Event {
        let what = match self.sight {
            Sight::Shown(place, body) => What::Shown { place, digest: digest_of(&body) },
            Sight::Called(id, desk, words) => What::Called { id, desk, digest: digest_of(&words) },
            Sight::Other(what) => what,
        };
        Event { at: self.at - zero, what }
    }

    /// [`Note::into_event`] for many, on all cores and in order.
    pub fn into_events(notes: Vec<Self>, zero: Instant) -> Vec<Event> {
        WORKERS.install(|| notes.into_par_iter().map(|note| note.into_event(zero)).collect())
    }
}
