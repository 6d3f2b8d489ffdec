//! What a station says about itself and the region, in the room that its frames have to spare.

use std::time::Duration;

use harbor_bundle::Instant;

use super::duty::Need;
use super::{Common, Station};
use crate::dispatch::patience;
use crate::queue::Due;
use crate::track::Track;
use crate::wire::frame::{Answer, Mood, Piece, Room, Section};
use crate::wire::status::{BARE_STATUS_BYTES, Backlog, FACT_BYTES, MOST_FACTS, Span, Status};

/// A radio node with more than this waiting asks its neighbours to use a twin.
const CROWD: Duration = Duration::from_secs(180);
/// A gateway whose fiber or room keeps changing says so no more often than this.
const NOTICE_GAP: Duration = Duration::from_secs(5);
const ROOM_NOTICE_GAP: Duration = Duration::from_secs(30);
/// Each fact on an urgent frame delays it by about 10 ms.
const MOST_URGENT_FACTS: usize = 4;
/// With a bare status, so many about fill the room that a full batch leaves.
const MOST_REPORTS: usize = 6;

/// A backlog that hasn't changed much is told again after this long.
const STATUS_GAP: Duration = Duration::from_secs(30);

/// Room for any usual answer, or for a short one with word of an earlier batch.
pub const ANSWER_BYTES: usize = 16;

/// What the station last said of itself.
#[derive(Clone, Copy)]
pub struct Told {
    at: Instant,
    mood: Mood,
    has_backlog: bool,
    head: Option<Due>,
}

impl Station {
    pub(super) fn mood(&self, common: &Common) -> Mood {
        Mood { room: self.room, is_wide: common.dispatch.routes.is_wide() }
    }

    /// How much more this modem could take on.
    pub fn own_room(&self, common: &Common) -> Room {
        let (routes, work) = (&common.dispatch.routes, common.dispatch.work(self.modem));
        if !self.is_working() {
            return Room::Spent;
        }
        if let Some(room) = self.duty.shortage(self.frame_time) {
            return room;
        }
        let queued = self.airtime_for(work.text_bytes + work.all_bytes / 8);
        let mut room = self.duty.available(Need::Text);
        if routes.atlas.is_wired(routes.me) {
            return if queued + self.frame_time > room { Room::Tired } else { Room::Open };
        }
        // A whole turn must fit, and leave some for the node's own residents.
        room = room.saturating_sub((2 * self.frame_time * self.turn_pieces).min(self.duty.allowance() / 6));
        match queued + self.frame_time {
            needed if needed > room => Room::Crowded,
            needed if needed > self.duty.available(Need::Deferred).min(CROWD) => Room::Tired,
            _ => Room::Open,
        }
    }

    /// When the first bundle of any other member fell due.
    pub(super) fn oldest_rival(&self, common: &Common) -> Option<Due> {
        common.dispatch.routes.neighbours.rivals(self.modem).head
    }

    fn own_backlog(&self, common: &Common) -> (Duration, Duration) {
        let work = common.dispatch.work(self.modem);
        (
            self.airtime_for(work.text_bytes).min(self.duty.available(Need::Text)),
            self.airtime_for(work.all_bytes),
        )
    }

    /// Works out this channel's own entry among the region's backlogs.
    pub fn sum_backlogs(&self, now: Instant, common: &mut Common) {
        let (own, rivals) = (self.own_backlog(common), common.dispatch.routes.neighbours.rivals(self.modem));
        let (pressing, all) = (own.0 + rivals.pressing, own.1 + rivals.all);
        common.dispatch.routes.backlogs.set(
            now,
            self.id,
            Backlog { pressing: Span::of(pressing), all: Span::of(all) },
        );
    }

    /// When a status must go out, with or without a frame to ride on. Only gateways announce
    /// their mood, as their siblings and radio nodes can't find it out by asking.
    pub(super) fn notice_due(&self, now: Instant, common: &Common) -> Option<Instant> {
        let (routes, mood) = (&common.dispatch.routes, self.mood(common));
        let Some(told) = self.told.filter(|_| self.notice_at.is_none()) else { return self.notice_at };
        let is_wired = routes.atlas.is_wired(routes.me);
        // Others yield to what it last said that it had, until they hear that this is gone.
        let has_emptied = told.head.is_some()
            && self.sending.iter().all(Option::is_none)
            && self.head(now, common).is_none();
        let has_fiber_changed = is_wired && told.mood.is_wide != mood.is_wide;
        if self.is_thrifty() {
            has_fiber_changed.then(|| told.at + self.chore_gap(BARE_STATUS_BYTES))
        } else if has_fiber_changed || has_emptied {
            Some(told.at + NOTICE_GAP)
        } else {
            let gap = if mood.room == Room::Spent { Duration::ZERO } else { ROOM_NOTICE_GAP };
            (is_wired && told.mood.room != mood.room).then_some(told.at + gap)
        }
    }

    /// Whether it has less room than it last said.
    pub(super) fn has_bad_news(&self) -> bool {
        self.told.is_some_and(|told| self.room > told.mood.room)
    }

    /// When the oldest text that it could send fell due. A frame or so isn't worth anyone's yielding to.
    fn head(&self, now: Instant, common: &Common) -> Option<Due> {
        let work = common.dispatch.work(self.modem);
        let ordinary = work.piles.iter().filter(|pile| !pile.track.is_urgent()).map(|pile| pile.due);
        let is_notable = work.all_bytes > 2 * self.channel.frame_bytes && self.can_afford(Need::Text);
        ordinary.min().filter(|&due| is_notable && due <= Due::at(now))
    }

    /// The frame for this section, with whatever else is owed and fits put before it.
    pub(super) fn compose(
        &mut self,
        now: Instant,
        section: Option<&Section>,
        is_notice: bool,
        common: &mut Common,
    ) -> Vec<u8> {
        let mut tail = Vec::new();
        section.into_iter().for_each(|section| section.put(&mut tail));
        let (purpose, payload_bytes, last_of) = match section {
            Some(Section::Piece(Piece { part: Some(part), label, polls, .. })) => {
                ("frame headers", part.bytes.len(), polls.then_some(label.track))
            }
            Some(Section::Answer(_)) => ("answers", 0, None),
            _ if is_notice => ("status", 0, None),
            _ => ("knocks and polls", 0, None),
        };
        common.air_bytes.add(purpose, 1 + tail.len() - payload_bytes);
        let mut frame = vec![self.member];
        let frame_bytes = match section {
            // Its asker waits for a frame of no more than this.
            Some(Section::Answer(_)) => ANSWER_BYTES,
            _ if is_notice || last_of.is_some() => self.channel.frame_bytes,
            _ => 0,
        };
        let (room, mood) = (frame_bytes.saturating_sub(tail.len()), self.mood(common));
        self.inbound.give_owed(|record| {
            let (progress, before) = (record.progress(), frame.len());
            let tag = progress.tag(&record.key);
            Section::Answer(Answer { to: record.from, is_emergency: false, mood, progress, tag })
                .put(&mut frame);
            let fits = frame.len() <= room;
            frame.truncate(if fits { room } else { before });
            fits
        });
        common.air_bytes.add("answers", frame.len() - 1);
        let before = frame.len();
        let is_due = is_notice && self.notice_due(now, common).is_some_and(|at| at <= now);
        if let Some(spare) = room.checked_sub(before + BARE_STATUS_BYTES)
            && let Some(status) = self.status(now, spare / FACT_BYTES, last_of, is_due, common)
        {
            let tag = status.tag(&common.gossip_key, self.member, mood);
            Section::Status(mood, status, tag).put(&mut frame);
        }
        common.air_bytes.add("status", frame.len() - before);
        frame.extend(tail);
        frame
    }

    /// A status with up to so many facts, if one is due or is worth its bytes at the end of this batch.
    fn status(
        &mut self,
        now: Instant,
        facts: usize,
        ending: Option<Track>,
        is_due: bool,
        common: &mut Common,
    ) -> Option<Status> {
        let ((pressing, all), head) = (self.own_backlog(common), self.head(now, common));
        let has_backlog = all > 2 * self.frame_time;
        let is_ordinary = ending.is_some_and(|track| !track.is_urgent());
        let is_stale = is_ordinary && self.told.is_none_or(|told| now - told.at >= STATUS_GAP);
        let (had_backlog, told_head) = self.told.map_or((false, None), |told| (told.has_backlog, told.head));
        let has_moved = match told_head.zip(head) {
            Some((old, new)) => old.max(new) > patience(now, old.min(new)),
            None => told_head != head,
        };
        let is_wanted =
            is_due || is_ordinary && (has_moved || has_backlog != had_backlog) || is_stale && has_backlog;

        let outages = common.dispatch.routes.outages.tell(
            now,
            self.modem,
            facts.min(if ending.is_some_and(Track::is_urgent) { MOST_URGENT_FACTS } else { MOST_FACTS }),
        );
        let mut reports = Vec::new();
        if is_stale || is_ordinary && is_wanted {
            self.sum_backlogs(now, common);
            let most = (facts - outages.len()).min(MOST_REPORTS);
            reports = common.dispatch.routes.backlogs.tell(now, self.modem, self.id, most);
        }
        if !is_wanted && outages.is_empty() && reports.is_empty() {
            return None;
        }
        (self.told, self.notice_at) =
            (Some(Told { at: now, mood: self.mood(common), has_backlog, head }), None);
        let backlog = has_backlog.then(|| Backlog { pressing: Span::of(pressing), all: Span::of(all) });
        let overdue_s = head.map(|due| ((Due::at(now).0 - due.0) / 1000).try_into().unwrap_or(i16::MAX));
        Some(Status { backlog: backlog.unwrap_or_default(), overdue_s, reports, outages })
    }
}
