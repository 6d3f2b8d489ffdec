//! What a node's word on an alert's age shows about the wall clocks.
//!
//! A device and its gateway may be wrong together. Where the node can say that an alert is no older than some age, the
//! alert lasts for the rest of its lifetime whatever those two read.

use std::time::Duration;

use harbor_alert::{LONGEST_LIFETIME, Signed};
use harbor_bundle::Instant;
use serde::{Deserialize, Serialize};

use super::{Note, unix};
use crate::Storage;
use crate::client::Client;
use crate::clock::TOLERANCE;

/// The clocks of the tool that wrote a CAP file and of its signer may differ by this much.
const SOURCE_SLACK: Duration = Duration::from_secs(300);

/// What is noted of an alert that came from a node.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Hearing {
    /// It has not yet been in force here.
    pub is_untold: bool,
    /// How far the gateway's clock was ahead of its date and its greatest age.
    pub lead_s: u32,
    /// How much of the client's time then rested on wall clocks alone.
    guessed: Duration,
}

fn before(now: Instant, age: Duration) -> Instant {
    Instant::ZERO + (now - Instant::ZERO).saturating_sub(age)
}

/// A CAP file that was sent later than this age allows shows its signer to be slow, and must end when it says.
pub(super) fn outdates_signer(signed: &Signed, age: Duration) -> bool {
    let signers_time = unix(signed.issued_s) + age.min(LONGEST_LIFETIME);
    signed.alert().extras.source.is_some_and(|source| unix(source.sent_s) > signers_time + SOURCE_SLACK)
}

impl<S: Storage> Client<S> {
    pub(super) fn note_at_age(&self, now: Instant, age: Duration) -> Note {
        let hearing = Hearing { is_untold: true, lead_s: 0, guessed: now - self.readings(now).counted };
        Note { heard: before(now, age), hearing, ..Note::default() }
    }

    /// A better note, if that age changes anything. It takes back no time that this app has counted, so no node can
    /// bring an alert back that has had its lifetime here.
    pub(super) fn no_older_than(
        &self,
        now: Instant,
        signed: &Signed,
        note: &Note,
        oldest: Duration,
    ) -> Option<Note> {
        let signers_time = unix(signed.issued_s) + oldest.min(LONGEST_LIFETIME);
        if outdates_signer(signed, oldest) {
            return None;
        }
        let lead = self.alerts.gateway_time(now).unwrap_or(self.wall(now)) - signers_time;
        let lead_s = if lead > TOLERANCE { lead.as_secs().try_into().unwrap_or(u32::MAX) } else { 0 };
        let guessed_since = (now - self.readings(now).counted).saturating_sub(note.hearing.guessed);
        let refuted = (before(now, oldest) - note.heard).min(guessed_since);
        let is_news =
            refuted > TOLERANCE || u64::from(lead_s.abs_diff(note.hearing.lead_s)) > TOLERANCE.as_secs() / 2;
        let hearing = Hearing { lead_s, guessed: note.hearing.guessed + refuted, ..note.hearing };
        is_news.then(|| Note { heard: note.heard + refuted, hearing, ..note.clone() })
    }
}
