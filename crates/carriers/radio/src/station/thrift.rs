//! What a station does without on a scarce channel, where modems often run out of duty.
//!
//! Every poll spends the neighbour's allowance too, and a neighbour with none left looks dead. But a
//! station hears what its neighbours send, so it keeps their accounts as well as its own, and waits.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;
use rand::RngExt;

use super::duty::{Duty, Need};
use super::telling::ANSWER_BYTES;
use super::{Common, Station};
use crate::atlas::share_heard;
use crate::wire::frame::{Member, PIECE_HEADER_BYTES};

/// Some of a neighbour's frames go unheard, so past this share of its allowance it may have none left.
const MAYBE_MUTE_SHARE: f64 = 0.5;
/// The wait before asking such a neighbour again grows fourfold with each miss, up to this part of the window.
const RETRIES_A_WINDOW: u32 = 4;
/// A turn begins only if it could finish, or use this part of the allowance. Duty comes back a frame at a
/// time, and turns of one frame would be mostly polls and answers.
const TURNS_AN_ALLOWANCE: u32 = 4;
/// After a miss, duty is taken to come back later by up to so many frames' time: several turns.
const MOST_DELAY_FRAMES: u32 = 64;
/// Probes take at most this part of the duty, and so do notices.
const CHORE_PART: f64 = 16.0;

#[derive(Default)]
pub struct Thrift {
    /// What each neighbour has been heard to spend.
    accounts: BTreeMap<Member, Duty>,
    pub next_probe: Instant,
}

impl Station {
    pub(super) fn is_thrifty(&self) -> bool {
        self.thrift.is_some()
    }

    pub(super) fn charge(&mut self, now: Instant, member: Member, frame_bytes: usize) {
        if let Some(thrift) = &mut self.thrift {
            let airtime = self.channel.airtime(frame_bytes).div_f64(share_heard(&self.channel));
            let account = thrift.accounts.entry(member).or_insert_with(|| Duty::new(&self.channel));
            account.expire(now);
            account.spend(now, airtime);
        }
    }

    /// Credits what has lapsed, and has routes avoid the neighbours that have little left.
    pub(super) fn review_accounts(&mut self, now: Instant, common: &mut Common) {
        let Some(thrift) = &mut self.thrift else { return };
        for (&member, account) in &mut thrift.accounts {
            account.expire(now);
            if let Some(room) = account.shortage(self.frame_time) {
                common.dispatch.routes.neighbours.set_room(now, self.modem, member, room, false);
            }
        }
    }

    fn account(&self, member: Member) -> Option<&Duty> {
        self.thrift.as_ref()?.accounts.get(&member)
    }

    fn could_answer(&self, member: Member) -> bool {
        let answer = self.channel.airtime(ANSWER_BYTES);
        self.account(member).is_none_or(|account| account.available(Need::Emergency) >= answer)
    }

    /// The longest wait before asking again, if a neighbour's silence may be for want of duty.
    pub(super) fn mute_wait(&self, now: Instant, member: Member, misses: u32) -> Option<Duration> {
        let is_low = self.account(member)?.share_used(now) > MAYBE_MUTE_SHARE;
        let wait = self.frame_time * 4u32.pow(misses.saturating_sub(1).min(10));
        is_low.then_some(wait.min(self.channel.duty_window / RETRIES_A_WINDOW))
    }

    /// Whether both ends have the duty for a turn that has about so many bytes to send. Emergencies try anyway.
    pub(super) fn is_worth_a_turn(&self, need: Need, to: Member, bytes: usize) -> bool {
        let least = || self.airtime_for(bytes).min(self.duty.allowance() / TURNS_AN_ALLOWANCE);
        !self.is_thrifty()
            || need == Need::Emergency
            || self.could_answer(to) && (self.turn.is_some() || self.duty.available(need) >= least())
    }

    /// Hidden senders that ran out of duty together would get it back together, and collide again.
    pub(super) fn fall_out_of_step(&mut self, common: &mut Common) {
        if self.is_thrifty() && !self.is_mesh {
            let delay = (self.frame_time * MOST_DELAY_FRAMES).mul_f64(common.rng.random());
            self.duty.set_window(self.channel.duty_window + delay);
        }
    }

    /// The least time between two probes, or two notices, of this size.
    pub(super) fn chore_gap(&self, bytes: usize) -> Duration {
        self.channel.airtime(bytes).mul_f64(CHORE_PART / self.channel.duty)
    }

    pub(super) fn pace_probes(&mut self, now: Instant) {
        if self.is_thrifty() {
            let next_probe = now + self.chore_gap(PIECE_HEADER_BYTES);
            self.thrift.iter_mut().for_each(|thrift| thrift.next_probe = next_probe);
        }
    }
}
