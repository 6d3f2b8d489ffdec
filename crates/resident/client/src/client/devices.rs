//! One identity on two devices. A node gives each message to only one of them, so the device that came
//! first steps back, and stays away until its resident asks for the identity again.
//!
//! At one node, the node says which came first. Otherwise a device learns of another by a note of whereabouts that it
//! didn't sign. A device that takes over signs its notes in a new era, so a clock decides only between two restores of one backup.

use harbor_bundle::{Instant, Pass, SealedStamp, Whereabouts};
use harbor_region::NodeId;

use super::Client;
use crate::clock::TOLERANCE;
use crate::state::Table;
use crate::{Error, Event, Storage};

const ERA_MS: u64 = Whereabouts::ERA_MS;
/// Set in the stamp with which a device takes over.
const TAKES_OVER: u64 = 1;
/// A node's word is not believed past this, or a false one could use up all eras.
const MOST_ERAS_BY_WORD: u64 = 64;

/// What has passed between this run of the app and other copies of it.
#[derive(Default)]
pub struct Rivalry {
    /// The stamp of our last note before the latest proof. No higher one is ours, but that proof's own.
    earlier_ms: u64,
    /// The latest proof was the first since a restore, or since the identity was taken back.
    is_taking_over: bool,
    /// So was one of this run, and a note that comes late is probably of the device before us. It holds once.
    has_claim: bool,
    /// We have outbid a late note to see whether its device is still in use.
    has_tested: bool,
    /// The least stamp for the next proof.
    outbid_ms: Option<u64>,
    /// Where the note that it beats was signed.
    outbid_node: Option<NodeId>,
    machine: Option<Box<[u8]>>,
}

impl Rivalry {
    pub fn is_outbidding(&self) -> bool {
        self.outbid_ms.is_some()
    }

    /// It must hear of our note, which by radio goes only to the keeper and to the node that we name.
    pub fn take_outbid_node(&mut self) -> Option<NodeId> {
        self.outbid_node.take()
    }

    /// IP joins our node to our home, so it had the notes of any device before us.
    pub fn settle_claim(&mut self) {
        self.has_claim = false;
    }
}

impl<S: Storage> Client<S> {
    /// While this holds, the client attaches nowhere. It lasts through restarts.
    pub fn is_displaced(&self) -> bool {
        self.profile.is_displaced
    }

    /// Whether this attachment is the first since a restore, or since the identity was taken back.
    pub fn is_taking_over(&self) -> bool {
        self.link.rivalry.is_taking_over
    }

    /// Uses the identity here again, in place of the other device, which has gone on without us as if this
    /// were its backup. Sending does it too. It attaches on the next link that opens.
    pub fn take_back_identity(&mut self, now: Instant) -> Result<(), Error> {
        if std::mem::take(&mut self.profile.is_displaced) { self.start_afresh(now) } else { Ok(()) }
    }

    /// Leaves the identity to another device. What comes from now on waits with the nodes.
    pub fn step_back(&mut self) {
        self.handle_link_closed();
        self.profile.is_displaced = true;
        self.records.put_profile(&self.profile);
        self.events.push(Event::Displaced);
    }

    /// Gives a name for the place where this copy runs, which no other copy has and which outlasts putting it back.
    /// Nobody else learns it. Without one, the app may step back for a life of its own that it has forgotten.
    pub fn set_machine(&mut self, machine: Option<&[u8]>) {
        self.link.rivalry.machine = machine.map(Box::from);
    }

    pub(super) fn signed_here(&self, note: &Whereabouts) -> Option<Whereabouts> {
        Some(note.signed_on(&self.identity.signing, self.link.rivalry.machine.as_ref()?))
    }

    fn own_stamp_ms(&self) -> u64 {
        self.profile.note.as_ref().map_or(0, |note| note.stamp_ms)
    }

    /// Call once for each proof. `None` if the last note still holds.
    pub(super) fn stamp_for_new_note(&mut self, now: Instant, has_moved: bool) -> Option<u64> {
        let (last_ms, is_taking_over) = (self.own_stamp_ms(), self.profile.note_is_doubtful);
        let wall_ms = (now.max(self.wall(now)).as_micros() / 1000).min(ERA_MS / 2);
        let wall_ms = wall_ms & !TAKES_OVER | if is_taking_over { TAKES_OVER } else { 0 };
        let rivalry = &mut self.link.rivalry;
        (rivalry.earlier_ms, rivalry.is_taking_over) = (last_ms, is_taking_over);
        if is_taking_over {
            (rivalry.has_claim, rivalry.has_tested) = (true, false);
        } else if !has_moved || rivalry.is_outbidding() {
            return rivalry.outbid_ms.take();
        }
        let era = Whereabouts::era_of(last_ms) + u64::from(is_taking_over);
        let least_ms = rivalry.outbid_ms.take().unwrap_or(last_ms.saturating_add(1));
        Some(era.saturating_mul(ERA_MS).saturating_add(wall_ms).max(least_ms))
    }

    pub(super) fn handle_note(&mut self, now: Instant, note: &Whereabouts) -> Result<(), Error> {
        let is_another = note.key == self.card().key && self.profile.note.as_deref() != Some(note);
        if is_another && note.is_authentic() {
            // One that was made here is of a life that we have forgotten, or else of a clone of this machine.
            let is_from_here = self.signed_here(note).as_ref() == Some(note);
            self.meet_rival(now, note.at, note.stamp_ms, !is_from_here)
        } else {
            Ok(())
        }
    }

    pub(super) fn handle_word_of_note(
        &mut self,
        now: Instant,
        at: NodeId,
        stamp_ms: u64,
    ) -> Result<(), Error> {
        let own_ms = self.own_stamp_ms();
        // A forgotten life may have had a faster clock. No clock's stamp is in the upper half of an era, and staying in
        // ours takes nothing from a device that has taken over.
        if stamp_ms == own_ms && self.link.is_attached() && own_ms % ERA_MS <= ERA_MS / 2 {
            let wall_ms = (self.wall(now).as_micros() / 1000).min(ERA_MS / 2);
            let raised_ms = own_ms - own_ms % ERA_MS + ERA_MS / 2 + ERA_MS / 8 + wall_ms / 2;
            self.link.rivalry.outbid_ms = Some(raised_ms & !TAKES_OVER);
            self.handle_link_opened();
        }
        let is_likely = Whereabouts::era_of(stamp_ms) <= Whereabouts::era_of(own_ms) + MOST_ERAS_BY_WORD;
        if is_likely && stamp_ms != own_ms { self.meet_rival(now, at, stamp_ms, false) } else { Ok(()) }
    }

    /// Our keeper has a note from a later era. Its word counts for no more than a node's would at home.
    pub(super) fn handle_sealed_stamp(&mut self, now: Instant, sealed: SealedStamp) -> Result<(), Error> {
        let pass = self.records.find::<Pass>(Table::Pass, 0)?;
        match pass.and_then(|pass| pass.open_stamp(self.own_stamp_ms(), sealed)) {
            Some(stamp_ms) => self.handle_word_of_note(now, self.card().home, stamp_ms),
            None => Ok(()),
        }
    }

    /// Another copy of the app may have signed a note with this stamp. `is_signed` if one has, on another machine.
    fn meet_rival(&mut self, now: Instant, at: NodeId, their_ms: u64, is_signed: bool) -> Result<(), Error> {
        let (own_ms, is_attached) = (self.own_stamp_ms(), self.link.is_attached());
        let (own_era, their_era) = (Whereabouts::era_of(own_ms), Whereabouts::era_of(their_ms));
        // A test adds exactly one era, by which the other device knows it.
        let test_ms = their_ms.saturating_add(ERA_MS);
        // It has the later of the two times, so that a third device doesn't take it for an old one.
        let later_ms = ((their_ms % ERA_MS).max(own_ms % ERA_MS) | TAKES_OVER) + 1;
        let above_ms = (their_era.max(own_era) + 1).saturating_mul(ERA_MS).saturating_add(later_ms);
        // Another restore of our backup, at a time when we already had the identity.
        let is_after_us = their_era == own_era
            && their_ms & TAKES_OVER != 0
            && self
                .true_time(now)
                .is_some_and(|unix| their_ms % ERA_MS <= (unix + TOLERANCE).as_micros() / 1000);
        // Otherwise it has outbid some other note than ours, and may be of a life before this one.
        let may_follow_us = their_ms & TAKES_OVER != 0 || their_ms > own_ms.saturating_add(ERA_MS);
        let rivalry = &mut self.link.rivalry;
        let (outbid_ms, has_missed) = if !is_attached {
            // The node knew it before we came, so we are the later device.
            if (their_ms <= rivalry.earlier_ms && their_ms != own_ms) || their_era < own_era {
                return Ok(());
            }
            (above_ms, !rivalry.is_taking_over)
        } else if their_ms < own_ms {
            return Ok(());
        } else if their_ms == own_ms.saturating_add(ERA_MS) {
            (above_ms, true)
        } else if std::mem::take(&mut rivalry.has_claim) && !is_after_us {
            (above_ms, false)
        } else if (rivalry.has_tested || is_signed && may_follow_us) && their_era > own_era {
            self.step_back();
            return Ok(());
        } else {
            // It may be days old, of a lost phone or a forgotten life. A device that is in use will outbid us again.
            rivalry.has_tested = true;
            (test_ms, true)
        };
        (rivalry.outbid_ms, rivalry.outbid_node) = (Some(outbid_ms), Some(at));
        self.handle_link_opened();
        if has_missed {
            self.events.push(Event::Returned);
            self.start_afresh(now)?;
            self.profile.note_is_doubtful = false;
            self.records.put_profile(&self.profile);
        }
        Ok(())
    }
}
