//! Turns a station's next errand into a frame, and keeps that frame in its slot until it has left.

use harbor_bundle::Instant;
use harbor_carrier::Shelf;
use rand::RngExt;

use super::duty::Need;
use harbor_modem::{Access, ModemCommand};

use super::errands::Errand;
use super::floor::{Claim, Sign};
use super::{Common, Loaded, STALL, Station};
use crate::track::Track;
use crate::wire::frame::{Answer, Label, Member, Piece, Section};

/// What an errand has to say. The default is a knock.
#[derive(Default)]
struct Draft {
    section: Option<Section>,
    /// As in [`Loaded`].
    polls: Option<(Member, Option<Track>)>,
    misses: u32,
}

impl Station {
    /// Runs what is due, loads the next frame if the modem is empty, and contends for the channel.
    pub fn drive(&mut self, now: Instant, common: &mut Common, shelf: &mut dyn Shelf) {
        if !std::mem::take(&mut self.is_stirred) && self.deadline.is_none_or(|deadline| now < deadline) {
            return;
        }
        self.deadline = None;
        if !self.is_attached {
            return;
        }
        self.duty.expire(now);
        self.review_accounts(now, common);
        self.run_timers(now, common);
        common.dispatch.survey();
        if self.awaited.is_some() {
            return;
        }
        let mut errand = self.errand(now, common);
        while self.loaded.is_none()
            && let Some((first, claim)) = errand
            && !self.run_errand(now, first, claim, common, shelf)
        {
            errand = self.errand(now, common);
        }
        if self.loaded.is_none() {
            self.lose_floor();
        }
        self.is_contending = errand.is_some() || self.loaded.is_some();
        self.contend(now, errand.map(|(_, claim)| claim), common);
    }

    /// Loads the errand's frame, or waits for its time. Gives false if it turned out to be void.
    fn run_errand(
        &mut self,
        now: Instant,
        errand: Errand,
        claim: Claim,
        common: &mut Common,
        shelf: &mut dyn Shelf,
    ) -> bool {
        if claim >= Claim::Ordinary && self.floor.is_hushed(now) {
            self.lose_floor();
        }
        if !self.has_floor && !self.is_time(now, self.floor.loads_at(claim, self.is_asked)) {
            return true;
        }
        let draft = match errand {
            Errand::Answer => {
                let Some(polled) = self.polled else { return false };
                let is_settling = self.inbound.is_settling(polled.by, polled.label);
                if is_settling && !self.is_time(now, polled.at + self.disk_patience(polled.label.track)) {
                    return true;
                }
                self.draft_answer(now, common)
            }
            Errand::Batch(track, _)
                if !track.is_urgent()
                    && !self.has_floor
                    && !self.floor.is_idle(now)
                    && !self.is_thrifty() =>
            {
                let misses = self.sending[track as usize].as_ref().map_or(0, |sending| sending.misses);
                Some(Draft { misses, ..Draft::default() })
            }
            Errand::Batch(track, pile) => {
                pile.into_iter().for_each(|pile| self.start_batch(now, pile, common, shelf));
                self.next_piece(track, common).map(|(piece, misses)| Draft {
                    polls: piece.polls.then_some((piece.to, Some(track))),
                    section: Some(Section::Piece(piece)),
                    misses,
                })
            }
            Errand::Probe(to) => {
                common.dispatch.wanted[self.modem] = None;
                self.pace_probes(now);
                let label = Label { track: Track::Long, number: 0 };
                let section = Some(Section::Piece(Piece { to, label, polls: true, part: None }));
                Some(Draft { section, polls: Some((to, None)), misses: 0 })
            }
            Errand::Notice => Some(Draft::default()),
        };
        let Some(draft) = draft else { return false };
        self.load(now, errand, claim, draft, common);
        true
    }

    fn draft_answer(&mut self, now: Instant, common: &Common) -> Option<Draft> {
        let polled = self.polled.take()?;
        let keys = self.keys(common, polled.by)?;
        let (progress, key) = self.inbound.answer(now, polled.by, polled.label);
        let answer = Answer {
            to: polled.by,
            is_emergency: polled.label.track == Track::Emergency,
            mood: self.mood(common),
            tag: progress.tag(&key.unwrap_or(keys.inbound)),
            progress,
        };
        Some(Draft { section: Some(Section::Answer(answer)), ..Draft::default() })
    }

    /// Gives the modem the draft's frame, and a slot for it.
    fn load(&mut self, now: Instant, errand: Errand, claim: Claim, draft: Draft, common: &mut Common) {
        let Draft { section, polls, misses } = draft;
        let frame = self.compose(now, section.as_ref(), errand == Errand::Notice, common);
        let sign = section.as_ref().map_or(Sign::None, Section::sign);
        let is_answer = matches!(errand, Errand::Answer | Errand::Notice);
        let follows = self.has_floor || claim == Claim::Following;
        // This is its claim if another cuts in first.
        let claim = match claim {
            Claim::Following if sign == Sign::Emergency => Claim::LateAnswer,
            Claim::Following => Claim::Chore,
            claim => claim,
        };
        let (luck, airtime) = (common.rng.random(), self.channel.airtime(frame.len()));
        self.loaded = Some(Loaded {
            claim,
            follows,
            has_yielded: false,
            is_interrupted: false,
            sign,
            polls,
            is_answer,
            misses,
            luck,
            airtime,
            free_since: now,
        });

        // On an idle channel this goes at once. On a busy one its own slot applies straight after.
        let is_urgent = matches!(claim, Claim::Emergency | Claim::Prompt) && !follows && misses < 2;
        if is_urgent && self.floor.is_past_slots(now, claim) {
            self.set_access(Access::after(std::time::Duration::ZERO), common);
        } else {
            self.contend(now, None, common);
        }
        common.commands.push_back((self.id, ModemCommand::Transmit(frame.into())));
    }

    /// Gives the piece, and how many polls its batch has missed.
    fn next_piece(&mut self, track: Track, common: &mut Common) -> Option<(Piece, u32)> {
        let sending = self.sending[track as usize].as_mut()?;
        let mut is_turn_over = false;
        if !track.is_urgent() {
            // Two knocks may have collided, and each sender would take the channel for won.
            let is_resumed = self.turn.is_none() && sending.batch.pieces() > 1 && self.thrift.is_none();
            // A turn has a little to spare for resends.
            let pieces_left = self.turn.get_or_insert(self.turn_pieces * 5 / 4 + 4);
            *pieces_left = pieces_left.saturating_sub(1);
            is_turn_over = *pieces_left == 0
                || self.duty.available(Need::Upkeep) < 2 * self.channel.airtime(self.channel.frame_bytes);
            sending.needs_poll |= is_resumed;
        }
        if sending.needs_poll {
            return Some((sending.batch.poll(), sending.misses));
        }
        let (piece, is_resent) = sending.batch.next_piece(is_turn_over);
        let bytes = piece.part.as_ref().map_or(0, |part| part.bytes.len());
        if is_resent {
            common.air_bytes.add("resent", bytes);
        } else {
            sending.count_first_sent(bytes, &mut common.air_bytes);
        }
        Some((piece, sending.misses))
    }

    /// Gives the waiting frame its slot. It inherits the claim of anything more urgent behind it.
    fn contend(&mut self, now: Instant, behind: Option<Claim>, common: &mut Common) {
        let Some(loaded) = &mut self.loaded else { return };
        let claim = match behind {
            _ if loaded.follows => Claim::Following,
            Some(behind) if loaded.claim >= Claim::Ordinary => behind,
            behind => behind.map_or(loaded.claim, |behind| behind.min(loaded.claim)),
        };
        let (access, held_until) = self.floor.access(now, claim, loaded.misses, loaded.luck);
        loaded.has_yielded = claim >= Claim::Yielding;
        loaded.free_since = held_until.unwrap_or(loaded.free_since);
        let stalls_at = loaded.free_since + STALL + 4 * self.frame_time;
        self.set_access(access, common);
        if let Some(until) = held_until {
            self.wake(until);
        } else if !self.is_stalled && self.is_time(now, stalls_at) {
            self.set_stalled(now, true, common);
        }
    }
}
