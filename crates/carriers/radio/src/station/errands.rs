//! What a station should say next, and with what claim on the channel.

use std::time::Duration;

use harbor_bundle::Instant;

use super::batches::{MOST_LANDED, Sending};
use super::duty::Need;
use super::floor::Claim;
use super::telling::ANSWER_BYTES;
use super::{Common, Station};
use crate::dispatch::{Pile, patience};
use crate::queue::Due;
use crate::track::Track;
use crate::wire::frame::Member;

/// A poll this old has been given up on, and its sender will ask again.
const POLL_LIFE: Duration = Duration::from_secs(2);
/// Word of custody waits this long for a frame to ride on, and longer while emergencies need the channel.
const OWED_WAIT: Duration = Duration::from_secs(3);
const OWED_WAIT_IN_ALERT: Duration = Duration::from_secs(15);
/// In a wave of emergencies, their receipts wait up to this long at a hop, and share frames.
const PROMPT_GATHERING: Duration = Duration::from_millis(2000);
/// One that is this overdue takes its turn among the emergencies.
const PROMPT_PATIENCE: Duration = Duration::from_secs(10);
/// A pile of texts that fills fewer frames than this waits for more: so long when all duty is spent,
/// and this share of the channel's backlog on top.
const GATHERED_PIECES: usize = 6;
const GATHERING_WHEN_SPENT: Duration = Duration::from_secs(20);
const GATHERING_SHARE: f64 = 0.03;
/// Nobody waits for receipts and bulk, so they gather this many times as long, and a little more.
const DEFERRED_GATHERING_TIMES: u32 = 3;
const LEAST_DEFERRED_GATHERING: Duration = Duration::from_secs(2);
/// Duty comes back slowly, so a chore that can't be afforded is looked at again only after this.
const CHORE_RETRY: Duration = Duration::from_secs(10);

/// What a station has to say, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    Answer,
    /// The batch under way on a track, or else a new one from this pile.
    Batch(Track, Option<Pile>),
    Probe(Member),
    /// A status, or word of custody, that has found no frame to ride on.
    Notice,
}

impl Station {
    pub(super) fn errand(&mut self, now: Instant, common: &mut Common) -> Option<(Errand, Claim)> {
        if let Some(polled) = self.polled {
            let need = if polled.label.track == Track::Emergency { Need::Emergency } else { Need::Answer };
            let claim = match polled.label.track {
                _ if polled.is_fresh => Claim::Following,
                Track::Emergency => Claim::LateAnswer,
                _ => Claim::Chore,
            };
            if now - polled.at < POLL_LIFE && self.duty.available(need) >= self.channel.airtime(ANSWER_BYTES)
            {
                return Some((Errand::Answer, claim));
            }
            self.polled = None;
        }
        let [emergency, prompt, short, long] = self.ready(now, common);
        if let Some((_, errand)) = emergency {
            return Some((errand, Claim::Emergency));
        }
        if let Some((due, errand)) = prompt {
            let is_overdue = due.plus(PROMPT_PATIENCE) <= Due::at(now);
            return Some((errand, if is_overdue { Claim::Emergency } else { Claim::Prompt }));
        }
        let oldest = [short, long].into_iter().flatten().min_by_key(|&(due, _)| due);
        let ordinary = oldest.map(|(due, errand)| (errand, self.ordinary_claim(now, due, errand, common)));
        if let Some(frames_left) = self.turn {
            let goes_on = |&(errand, claim): &(Errand, Claim)| match errand {
                Errand::Batch(_, None) => frames_left > 0,
                _ => frames_left > self.turn_pieces / 2 && claim == Claim::Ordinary,
            };
            if let Some(next) = ordinary.filter(goes_on).filter(|_| self.has_floor) {
                return Some(next);
            }
            self.lose_floor();
        }
        self.chore(now, common).map(|chore| (chore, Claim::Chore)).or(ordinary)
    }

    fn ordinary_claim(&self, now: Instant, due: Due, errand: Errand, common: &Common) -> Claim {
        // A long turn of receipts or bulk lets in even those who have too little to announce.
        let is_brief = matches!(errand, Errand::Batch(Track::Short, Some(pile)) if pile.all_bytes < self.gathered_bytes());
        let has_older_rival = || self.oldest_rival(common).is_some_and(|rival| due > patience(now, rival));
        if due.is_last(now) {
            Claim::Last
        } else if due > Due::at(now) && !is_brief || has_older_rival() {
            Claim::Yielding
        } else {
            Claim::Ordinary
        }
    }

    /// The notice or probe that is due, if there is duty for it.
    fn chore(&mut self, now: Instant, common: &mut Common) -> Option<Errand> {
        let calm_at = self.floor.alert_until();
        let owed_at = self
            .inbound
            .owed_since()
            .map(|since| calm_at.clamp(since + OWED_WAIT, since + OWED_WAIT_IN_ALERT));
        let notice =
            owed_at.into_iter().chain(self.notice_due(now, common)).min().map(|at| (at, Errand::Notice));
        let probe = common.dispatch.wanted[self.modem].and_then(|(member, port)| {
            let paced = self.thrift.as_ref().map_or(Instant::ZERO, |thrift| thrift.next_probe);
            Some((common.dispatch.routes.outages.next_probe(port)?.max(paced), Errand::Probe(member)))
        });
        let (at, errand) = notice.into_iter().chain(probe).min_by_key(|&(at, _)| at)?;
        let is_bad_news = errand == Errand::Notice && self.has_bad_news();
        if !self.can_afford(if is_bad_news { Need::Emergency } else { Need::Upkeep }) {
            self.wake(now + CHORE_RETRY);
            return None;
        }
        self.is_time(now, at).then_some(errand)
    }

    /// For each track, the oldest work that may start now, and when it fell due.
    fn ready(&mut self, now: Instant, common: &Common) -> [Option<(Due, Errand)>; 4] {
        let mut ready = [None; 4];
        for track in Track::ALL {
            if let Some(&Sending { due, not_before, ref batch, .. }) = self.sending[track as usize].as_ref() {
                // A short batch that was affordable is finished, resends and all.
                let need = Need::of(now, track, due).min(if track == Track::Short {
                    Need::Upkeep
                } else {
                    Need::Last
                });
                let may_go =
                    self.can_send(need, batch.to, batch.unsent_bytes()) && self.is_time(now, not_before);
                ready[track as usize] = may_go.then_some((due, Errand::Batch(track, None)));
            }
        }
        let has_room = self.landed.len() < MOST_LANDED;
        for &pile in common.dispatch.work(self.modem).piles.iter().filter(|_| has_room) {
            let best = &mut ready[pile.track as usize];
            if self.sending[pile.track as usize].is_none()
                && best.is_none_or(|(due, _)| pile.due < due)
                && self.can_send(Need::of(now, pile.track, pile.due), pile.to, pile.all_bytes)
                && self.is_time(now, self.gathered_at(now, pile, common))
            {
                *best = Some((pile.due, Errand::Batch(pile.track, Some(pile))));
            }
        }
        ready
    }

    fn can_send(&self, need: Need, to: Member, bytes: usize) -> bool {
        self.can_afford(need) && self.is_worth_a_turn(need, to, bytes)
    }

    pub(super) fn can_afford(&self, need: Need) -> bool {
        self.duty.available(need) >= self.frame_time
    }

    fn gathered_bytes(&self) -> usize {
        GATHERED_PIECES * self.channel.frame_bytes
    }

    /// Until when a small pile waits for company. A short batch spends much of its airtime on
    /// overhead, which matters more as duty runs low and as the channel's backlog grows.
    fn gathered_at(&self, now: Instant, pile: Pile, common: &Common) -> Instant {
        let is_deferred = pile.due > Due::at(now);
        let bytes = if is_deferred { pile.all_bytes } else { pile.text_bytes };
        let wait = match pile.track {
            // Those with far to go are overdue from the start, and so don't wait.
            Track::Prompt if self.floor.is_alert(now) => PROMPT_GATHERING.saturating_sub(
                Duration::from_millis((Due::at(pile.queued_at).0 - pile.due.0).max(0) as u64),
            ),
            Track::Short if bytes < self.gathered_bytes() => {
                let backlog = common.dispatch.routes.backlogs.pressing(self.id).duration();
                let wait = GATHERING_WHEN_SPENT.mul_f64(self.duty.share_used(now))
                    + backlog.mul_f64(GATHERING_SHARE);
                if is_deferred { DEFERRED_GATHERING_TIMES * wait + LEAST_DEFERRED_GATHERING } else { wait }
            }
            _ => Duration::ZERO,
        };
        pile.queued_at + wait
    }
}
