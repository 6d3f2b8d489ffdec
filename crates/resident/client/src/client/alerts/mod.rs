//! Alerts: checking and keeping those that come, and what each means for this resident.

mod afar;
mod ages;
mod incidents;
mod issuing;
mod lines;
mod places;
mod room;
mod saving;
mod sequels;
mod term;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_alert::{Alert, Area, Ledger, Nodes, Ruling, Signed, Warning};
use harbor_bundle::app::{Bulletin, BulletinId, BulletinRequest, ToNode};
use harbor_bundle::{Instant, ResidentKey};
use harbor_notice::{Notice, NoticeError, Signers};
use harbor_region::{NodeId, Plan};
use serde::{Deserialize, Serialize};

use self::ages::Hearing;
use self::saving::Unwritten;
pub use self::term::Term;
use super::Client;
use crate::clock::TOLERANCE;
use crate::{Event, Storage};

/// A node whose plan doesn't name this app's key may have the newer one by then.
const DECLINED_PAUSE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Alerts {
    plan: Option<Arc<Plan>>,
    ledger: Ledger<Note>,
    /// They follow from the ledger and the plan.
    rulings: Vec<Ruling>,
    /// When to offer this app's own alerts to the node again.
    pub retry_at: Option<Instant>,
    /// When a gateway last gave its Unix time in this run, and that time.
    gateway_clock: Option<(Instant, Instant)>,
    /// The same for the latest clock among that gateway's neighbours, if it is ahead.
    neighbours_clock: Option<(Instant, Instant)>,
    unwritten: Unwritten,
    /// Those from afar that have not been taken, each with when it came and its age then.
    aside: Vec<(Signed, Instant, Duration)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Note {
    /// The latest that it can have been issued, on the client's own time. That ends an alert whatever the wall clocks say.
    heard: Instant,
    is_read: bool,
    /// It is this app's own, and no node has it on disk yet.
    is_unsaved: bool,
    /// What a cancellation ended, or the warning for this resident that an update replaced.
    ended: Option<Box<Warning>>,
    /// It is this app's own, and must end at a given time, however wrong its date.
    #[serde(skip)]
    term: Option<Term>,
    /// It is this app's own, and was dated this much later than its clock read, so as to follow an earlier version.
    /// `term` and all that follows it end the record, unless an earlier release wrote it.
    #[serde(skip)]
    moved_s: u32,
    #[serde(skip)]
    hearing: Hearing,
    /// What was read is that it ended this resident's warning, and not what it says to others.
    #[serde(skip)]
    is_read_as_end: bool,
    /// It is this app's own. The boot in which it was issued, and what the device's steady clock then read.
    #[serde(skip)]
    issued_in: Option<(u64, Instant)>,
    /// It is this app's own, and waited for a gateway for a time that nothing counted. Only its alerter knows if it stands.
    #[serde(skip)]
    is_in_question: bool,
    /// It is this app's own, and the app has run ever since it was issued. This is not stored.
    #[serde(skip)]
    is_of_this_run: bool,
}

impl Note {
    fn own(heard: Instant) -> Self {
        Self { heard, is_read: true, is_unsaved: true, ..Self::default() }
    }
}

/// The latest alert of one line.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KnownAlert {
    pub signed: Signed,
    /// Alerters name it by this. It is the second in which its line began, unless it holds beside another version.
    pub number: u32,
    pub standing: AlertStanding,
    /// Its own, or the one that it cancels if this app had that.
    pub last_warning: Option<Warning>,
    /// Where it goes on, if it is cancelled only in a part of its area. `last_warning` then has just that part.
    pub stands: Nodes,
    /// It came expired by its date, and nodes have not counted so long. A slow clock's live alert looks the same.
    pub may_stand: bool,
    /// Its alerter should be asked whether it stands.
    pub is_in_question: bool,
    /// It is at least this old.
    pub age: Duration,
    /// Its area has the resident's home, or the node where they last attached.
    pub is_here: bool,
    /// The resident has yet to be told of it. An expired one counts if it replaced a warning that they had.
    pub is_news: bool,
    pub is_read: bool,
    pub is_unsaved: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AlertStanding {
    Current,
    /// It has expired by this device's clock, which no gateway's bears out, or by a date that its signer
    /// doubted, or by clocks that its age shows to be ahead of its signer's.
    Unsure,
    Expired,
    /// Also for a resident whom an update has left out of its area.
    Cancelled,
    /// Its key has been revoked.
    Withdrawn,
}

impl AlertStanding {
    pub fn is_in_force(self) -> bool {
        matches!(self, Self::Current | Self::Unsure)
    }
}

fn last_warning(signed: &Signed, note: &Note) -> Option<Warning> {
    signed.alert().warning.or_else(|| note.ended.as_deref().cloned())
}

fn may_stand(now: Instant, signed: &Signed, note: &Note) -> bool {
    let alert = signed.alert();
    let is_young = |it: Warning| now < note.heard + seconds(it.lifetime_s) && !it.details.is_all_clear();
    note.hearing.is_untold
        && !ages::outdates_signer(signed, Duration::ZERO)
        && alert.warning.is_some_and(is_young)
}

fn seconds(count: u32) -> Duration {
    Duration::from_secs(count.into())
}

fn unix(time_s: u32) -> Instant {
    Instant::ZERO + seconds(time_s)
}

impl Alerts {
    fn gateway_time(&self, now: Instant) -> Option<Instant> {
        self.gateway_clock.map(|(then, time)| time + (now - then))
    }

    fn keys(&self) -> impl Iterator<Item = ResidentKey> {
        self.plan.iter().flat_map(|plan| &plan.region.alerters).map(|alerter| ResidentKey(alerter.key))
    }

    fn signers(&self) -> impl Iterator<Item = ResidentKey> {
        self.plan.iter().flat_map(|plan| plan.alert_signers()).map(|alerter| ResidentKey(alerter.key))
    }
}

impl<S: Storage> Client<S> {
    /// Give it the plan after each start, and each new one. No alert is believed without it.
    pub fn set_alerters(&mut self, now: Instant, plan: Arc<Plan>) {
        let before = Vec::from_iter(self.alerts(now).filter(|alert| self.is_valid(&alert.signed)));
        let old = self.alerts.plan.replace(Arc::clone(&plan));
        self.review_incidents();
        // This plan, or one that the app has missed, may have had nodes drop its alerts for a while.
        if old.as_ref().is_some_and(|old| old.serial != plan.serial) {
            self.offer_alerts(now);
        }
        if old.is_none_or(|old| old.region.alerters != plan.region.alerters) {
            self.tell_node(ToNode::Bulletin(BulletinRequest::Alerts));
        }
        // Whoever has read a thief's alert must hear that it was one.
        for KnownAlert { signed, standing, .. } in before {
            if !self.is_valid(&signed) {
                // What it had replaced holds again.
                let head =
                    self.head(signed.line).filter(|(it, note)| self.standing(now, it, note).is_in_force());
                for id in
                    head.map(|(it, _)| it.id).into_iter().chain(standing.is_in_force().then_some(signed.id))
                {
                    self.edit_alert(id, |note| note.is_read = false);
                }
            }
        }
    }

    /// The notice board is the engine's, and needs only this of the resident's key.
    pub fn sign_notice(
        &self,
        notice: &Notice,
        signers: &Signers,
    ) -> Result<harbor_notice::Signed, NoticeError> {
        harbor_notice::Signed::new(&self.identity.signing, notice, signers)
    }

    pub fn is_alerter(&self) -> bool {
        self.alerts.keys().any(|key| key == self.card().key)
    }

    pub fn alerts(&self, now: Instant) -> impl Iterator<Item = KnownAlert> {
        let is_void = |signed: &Signed| {
            let is_undone = || self.head(signed.line).is_some_and(|(head, _)| head.id != signed.id);
            self.is_replaced(signed)
                || !self.is_valid(signed) && signed.alert().warning.is_none() && is_undone()
        };
        let latest = self.alerts.ledger.iter().filter(move |(signed, _)| !is_void(signed));
        let ruled =
            latest.filter_map(move |(it, note)| self.as_ruled(now, self.describe_alert(now, it, note), note));
        // One that stood beside its line's head is listed while it holds, or while the head doesn't tell of its end.
        let is_head_in_force =
            |it: &KnownAlert| self.head(it.signed.line).is_some_and(|(head, _)| self.warns_me(head));
        let listed = ruled.filter(move |it| {
            it.number == it.signed.line.begun_s
                || it.standing != AlertStanding::Cancelled
                || it.is_here && !self.is_alerter() && is_head_in_force(it)
        });
        listed.map(move |it| self.with_places(now, it))
    }

    pub fn mark_alert_read(&mut self, now: Instant, id: BulletinId) {
        let is_cancelled = |it: KnownAlert| it.signed.id == id && it.standing == AlertStanding::Cancelled;
        let is_end = self.alerts(now).any(is_cancelled)
            || self
                .alerts
                .ledger
                .iter()
                .any(|(it, note)| it.id == id && self.lost_warning(it, note).is_some());
        self.edit_alert(id, |note| {
            (note.is_read, note.is_read_as_end, note.is_in_question) = (true, is_end, false)
        });
    }

    pub(super) fn handle_bulletin(&mut self, now: Instant, bulletin: Bulletin) {
        match bulletin {
            Bulletin::Alert { signed, age, oldest } => self.hear_alert(now, signed, age, oldest),
            Bulletin::Saved(id) => self.edit_alert(id, |note| note.is_unsaved = false),
            Bulletin::Declined { retry_after, .. } => {
                self.alerts.retry_at = Some(now + retry_after.unwrap_or(DECLINED_PAUSE))
            }
            Bulletin::LaterClock(unix) => self.alerts.neighbours_clock = unix.map(|unix| (now, unix)),
            // Whoever gave this client its plan deals with these.
            Bulletin::PlanSerial(_)
            | Bulletin::Plan { .. }
            | Bulletin::Afar(..)
            | Bulletin::Notice(_)
            | Bulletin::NoMoreNotices => {}
        }
    }

    fn hear_alert(&mut self, now: Instant, bytes: Bytes, age: Duration, oldest: Option<Duration>) {
        let known = self.alerts.ledger.iter().find(|(signed, _)| *signed.bytes() == bytes);
        if let Some((signed, note)) = known {
            if let Some(better) = oldest.and_then(|oldest| self.no_older_than(now, signed, note, oldest)) {
                self.edit_alert(signed.id, |note| *note = better);
            }
            return;
        }
        let opened = Signed::open(bytes, self.alerts.signers()).ok();
        let Some(signed) = opened.filter(|signed| self.alerts.ledger.admits(signed)) else { return };
        let note = self.note_at_age(now, age);
        let mut note =
            oldest.and_then(|oldest| self.no_older_than(now, &signed, &note, oldest)).unwrap_or(note);
        if let Some(first) = self.first_signing(&signed).filter(|first| !first.hearing.is_untold) {
            (note.is_read, note.hearing.is_untold) = (first.is_read, false);
            note.is_read_as_end = first.is_read_as_end;
        }
        note.hearing.is_untold &= signed.alert().warning.is_some();
        let id = signed.id;
        self.keep_alert(now, signed, note);
        self.tell_of_alerts(now, |signed| signed.id == id);
        self.hand_warnings_on();
    }

    /// The note of a version that holds, if this one says nothing more to this resident. It is then only its signer's new
    /// date for that, or has the same file's words, from another alerter or for a smaller area.
    fn first_signing(&self, signed: &Signed) -> Option<&Note> {
        let gist = |it: Alert| (it.first_dated_s(), it.warning.map(|it| Warning { lifetime_s: 0, ..it }));
        let is_redated = |earlier: &Signed| {
            earlier.thread == signed.thread
                && signed.alert().extras.first_dated_s.is_some()
                && gist(signed.alert()) == gist(earlier.alert())
        };
        let mut holding = self.alerts.ledger.iter().filter(|(it, _)| !self.is_replaced(it));
        holding.find(|(it, _)| is_redated(it) || self.repeats_file(signed, it)).map(|(_, note)| note)
    }

    /// Tells of those among these alerts that are in force for the first time.
    fn tell_of_alerts(&mut self, now: Instant, which: impl Fn(&Signed) -> bool) -> Vec<BulletinId> {
        let due = self.alerts.ledger.iter().filter(|(signed, note)| {
            note.hearing.is_untold
                && which(signed)
                && now < note.heard + seconds(signed.kept_s)
                && self.standing(now, signed, note).is_in_force()
                && !self.is_replaced(signed)
                && (!self.is_narrowed(signed) || self.warns_me(signed))
        });
        let (ids, events): (Vec<_>, Vec<_>) = due.map(|(it, _)| (it.id, Event::Alert(it.clone()))).unzip();
        self.alerts.unwritten.events.extend(events);
        ids.iter().for_each(|&id| self.edit_alert(id, |note| note.hearing.is_untold = false));
        ids
    }

    /// One that seemed to have expired as it came is news once the clocks allow it, even if it has been read in the list.
    fn tell_of_revived_alerts(&mut self, now: Instant) {
        for id in self.tell_of_alerts(now, |_| true) {
            self.edit_alert(id, |note| note.is_read = false);
        }
    }

    fn keep_alert(&mut self, now: Instant, signed: Signed, mut note: Note) {
        let ended = self.alerts.ledger.iter().filter(|(it, _)| signed.replaces(it) && !self.is_replaced(it));
        // It holds if a revocation undoes what has replaced it.
        let hidden = || self.alerts.ledger.get(signed.thread).filter(|_| self.is_replaced(&signed));
        let is_listed = |(it, note): &&(Signed, Note)| {
            let alert = self.describe_alert(now, it, note);
            !self.is_narrowed(it) || self.is_alerter() || !alert.is_here || self.has_warned_me(it, note)
        };
        if let Some((earlier, earlier_note)) = self.foremost(ended).or_else(hidden).filter(is_listed) {
            let had = self.describe_alert(now, earlier, earlier_note);
            let was_told = had.is_here && had.standing != AlertStanding::Expired;
            note.ended =
                had.last_warning.filter(|_| was_told || signed.alert().warning.is_none()).map(Box::new);
            // Whoever has read that it is over for them needs no word of what is then said to others.
            let was_read = note.is_read;
            let is_over = self.describe_alert(now, &signed, &note).standing == AlertStanding::Cancelled;
            note.is_read |= is_over && had.standing == AlertStanding::Cancelled && had.is_read;
            note.is_read |= is_over
                && earlier_note.is_read_as_end
                && self.is_narrowed(earlier)
                && !self.warns_me(earlier);
            // Nor is it news that a warning stays as it is until its sequel comes.
            note.is_read |= had.is_read && self.sequel_for_me(&signed, &note).is_some();
            note.is_read_as_end |= note.is_read && !was_read;
        }
        self.alerts.unwritten.add(signed.id);
        if let Some((displaced, _)) = self.alerts.ledger.insert(signed, note) {
            self.alerts.unwritten.add(displaced.id);
        }
        self.review_incidents();
    }

    fn edit_alert(&mut self, id: BulletinId, edit: impl FnOnce(&mut Note)) {
        if let Some((_, note)) = self.alerts.ledger.iter_mut().find(|(signed, _)| signed.id == id) {
            edit(note);
            self.alerts.unwritten.add(id);
        }
    }

    /// The resident's home, and the node where they last attached.
    fn own_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.away_at().into_iter().chain([self.card().home])
    }

    fn is_in(&self, area: &Area) -> bool {
        self.own_nodes().any(|node| area.contains(node))
    }

    /// The warning that this resident had, if the thread now warns only others, or nobody.
    /// An alerter sees each alert as it stands, so as to revise it.
    fn lost_warning<'a>(&self, signed: &Signed, note: &'a Note) -> Option<&'a Warning> {
        let ended = note.ended.as_deref().filter(|ended| self.is_in(&ended.area))?;
        let is_warned = signed.alert().warning.is_some_and(|warning| self.is_in(&warning.area));
        (!is_warned && signed.thread.key != self.card().key && !self.is_alerter()).then_some(ended)
    }

    fn describe_alert(&self, now: Instant, signed: &Signed, note: &Note) -> KnownAlert {
        let (mut standing, mut last_warning) = (self.standing(now, signed, note), last_warning(signed, note));
        if let Some(lost) = self.lost_warning(signed, note).filter(|_| standing != AlertStanding::Withdrawn) {
            (standing, last_warning) = match self.sequel_for_me(signed, note) {
                Some(sequel) if self.held_sequel(signed, &sequel).is_some() => {
                    (standing, signed.alert().warning)
                }
                Some(sequel) => {
                    let lifetime_s = sequel.expires_s.saturating_sub(signed.alert().start_s());
                    (
                        self.standing_for(now, signed, note, lifetime_s),
                        Some(Warning { lifetime_s, ..lost.clone() }),
                    )
                }
                None => (AlertStanding::Cancelled, Some(lost.clone())),
            };
        }
        let is_here = last_warning.as_ref().is_some_and(|it| self.is_in(&it.area));
        let was_here = note.ended.as_ref().is_some_and(|it| self.is_alerter() && self.is_in(&it.area));
        let has_new_words = || signed.alert().warning.is_some_and(|warning| self.is_in(&warning.area));
        let is_read = note.is_read && !(note.is_read_as_end && standing.is_in_force() && has_new_words());
        KnownAlert {
            signed: signed.clone(),
            number: self.number_of(signed),
            may_stand: standing == AlertStanding::Expired && may_stand(now, signed, note),
            is_in_question: note.is_in_question && signed.alert().warning.is_some(),
            stands: Nodes::new(),
            standing,
            last_warning,
            age: now - note.heard,
            is_here,
            is_news: (is_here || was_here)
                && !is_read
                && (standing != AlertStanding::Expired || note.ended.is_some()),
            is_read,
            is_unsaved: note.is_unsaved,
        }
    }

    fn standing(&self, now: Instant, signed: &Signed, note: &Note) -> AlertStanding {
        let warning = signed.alert().warning;
        warning.map_or(AlertStanding::Cancelled, |it| self.standing_for(now, signed, note, it.lifetime_s))
    }

    /// This device's clock alone ends no alert.
    fn standing_for(&self, now: Instant, signed: &Signed, note: &Note, lifetime_s: u32) -> AlertStanding {
        let alert = signed.alert();
        let expires = unix(alert.start_s()) + seconds(lifetime_s);
        // A clock that has yet to reach the later date sides with the one that the alert has.
        let later_date = unix(alert.issued_s) + seconds(alert.extras.doubt_s);
        let doubt_s = |time| if later_date - time > TOLERANCE { 0 } else { alert.extras.doubt_s };
        match self.alerts.gateway_time(now).or(self.true_time(now)) {
            _ if !self.is_valid(signed) => AlertStanding::Withdrawn,
            _ if now >= note.heard + seconds(lifetime_s) => AlertStanding::Expired,
            _ if self.wall(now) < expires => AlertStanding::Current,
            // A gateway that is behind has probably lost power. One that is this far ahead bears nothing out.
            Some(time) if time - self.wall(now) > seconds(lifetime_s).max(TOLERANCE) => AlertStanding::Unsure,
            Some(time) if time >= expires + seconds(doubt_s(time).max(note.hearing.lead_s)) => {
                AlertStanding::Expired
            }
            _ => AlertStanding::Unsure,
        }
    }
}
