//! Labelling the messages and gaps that are [overdue](crate::expiry).

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use harbor_bundle::{Counting, Instant, Lifetime, ResidentKey};

use super::Client;
use super::receive::Incoming;
use crate::clock::Readings;
use crate::expiry::{Expiry, TimeLeft};
use crate::state::Outgoing;
use crate::wire::{GapExpiry, Written};
use crate::{Draft, Error, Event, Lateness, OverdueBy, Storage};

/// A date that needs nodes to have been down for longer is more likely from a wrong clock.
const LONGEST_OUTAGE: Duration = Draft::DEFAULT_LIFETIME;
/// Whatever a message's lifetime, its sender hears by then that nothing has been confirmed.
const UNCONFIRMED_AFTER: Duration = Draft::DEFAULT_LIFETIME;
/// An app that has a gateway in reach has heard its clock by then.
const DIALLING: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Message { serial: u64 },
    Gaps { handle: u32 },
}

/// When to look at each label again. None is stored, so a clock that changes no label costs no write.
#[derive(Default)]
pub struct Looks {
    due: BTreeSet<(Instant, Subject)>,
    /// Until then, a gateway may be about to say how long the app was away.
    patient_until: Instant,
}

impl Looks {
    /// For a conversation whose gaps may have changed.
    pub fn at_gaps(&mut self, handle: u32) {
        self.due.insert((Instant::ZERO, Subject::Gaps { handle }));
    }

    pub fn at_new_message(&mut self, serial: u64, message: &Outgoing) {
        let at = message.sent + UNCONFIRMED_AFTER;
        self.due.extend((at < message.expiry).then_some((at, Subject::Message { serial })));
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.due.first().map(|&(at, _)| at)
    }

    fn judge(&self, expiry: &Expiry, now: &Readings) -> Lateness {
        let is_early = now.is_adrift && now.steady < self.patient_until && expiry.told == Lateness::InTime;
        match expiry.lateness(now) {
            Lateness::InTime if expiry.is_untimed(now) && !is_early => Lateness::Untimed,
            lateness => lateness,
        }
    }

    fn next_for(&self, expiry: &Expiry, now: &Readings) -> Option<Instant> {
        let patience = Some(self.patient_until).filter(|&it| now.steady < it && expiry.is_untimed(now));
        expiry.next_change(now).into_iter().chain(patience).min()
    }

    fn take_due(&mut self, now: Instant) -> Option<Subject> {
        self.deadline().filter(|&at| at <= now)?;
        self.due.pop_first().map(|(_, subject)| subject)
    }
}

impl<S: Storage> Client<S> {
    /// Of the gap that a message may reveal. One of version 1 has no date.
    pub(super) fn expiry_of_gap(
        &self,
        &Incoming { now, delivery, .. }: &Incoming<'_>,
        code: Option<GapExpiry>,
        written: Option<Written>,
    ) -> Expiry {
        let (lifetime, unix) = (delivery.envelope.lifetime, self.true_time(now));
        let left_at = |age| {
            let left = match code.zip(unix) {
                Some((code, unix)) if written.is_none() => code.left_in_version_1(unix, lifetime),
                _ => GapExpiry::after_writing(written.and(code), lifetime).saturating_sub(age),
            };
            left.min(Lifetime::LONGEST.duration())
        };
        let date = written.unwrap_or(Written::Unknown);
        // Nothing vouches for the nodes' count. A date with no round comes again soon after the default lifetime.
        let is_short = matches!(date, Written::Slot(_, None) | Written::Second(_, None));
        let most_age =
            unix.filter(|_| lifetime <= Lifetime::DEFAULT || !is_short).and_then(|unix| date.most_age(unix));
        let dated = date.age(unix, delivery.age).min(most_age.unwrap_or(Duration::MAX));
        let counted = delivery.age.min(dated);
        let is_plausible = |age: &Duration| age.saturating_sub(counted) < LONGEST_OUTAGE;
        let is_believed = match date {
            Written::Whole(_) => true,
            Written::Disputed(_) => false,
            _ => is_plausible(&dated),
        };
        // A fast clock and a node that was off each make it look younger, so neither times it unless the other agrees.
        let is_timed = match most_age {
            Some(_) => dated.abs_diff(delivery.age) <= Written::UNCOUNTED,
            None => delivery.counting == Counting::Whole && !matches!(date, Written::Whole(_)),
        };
        let likely = match (dated > counted && is_believed, is_timed) {
            (true, true) => (left_at(dated), OverdueBy::Date),
            (true, false) => (left_at(dated), OverdueBy::LeastDate),
            (false, true) => (left_at(counted), OverdueBy::Age),
            (false, false) => (left_at(counted), OverdueBy::LeastAge),
        };
        let is_in_doubt = unix.is_none() || matches!(date, Written::Guessed(_));
        let doubted = [self.wall(now), self.gateways_wall(now)].into_iter().filter(|_| is_in_doubt);
        let oldest = doubted
            .map(|wall| date.believed().age(Some(wall), counted))
            .filter(is_plausible)
            .fold(dated, Ord::max);
        Expiry::new(
            &self.readings(now),
            TimeLeft { most: left_at(Duration::ZERO), likely, least: left_at(oldest) },
        )
    }

    /// For a sender whose clock no gateway bears out. The nodes' age misses their outages, so with no date at all a gap
    /// would stay pending for that much longer. The slower clock errs towards an early label, which gives nothing up.
    pub(super) fn guess_date(&self, now: Instant, since_writing: Duration) -> Written {
        let (device, gateways) = (self.wall(now), self.gateways_wall(now));
        let slower = if gateways - device < LONGEST_OUTAGE { device.min(gateways) } else { gateways };
        Written::guessed(Instant::ZERO + (slower - Instant::ZERO).saturating_sub(since_writing))
    }

    /// The time that wall clocks alone have told of is taken off the age of each saved message. Its record implies that.
    pub(super) fn discount_guessed_time(&mut self, now: Instant) {
        let readings = self.readings(now);
        for (serial, message) in self.outbox.unexpired(Instant::ZERO) {
            let end = message.by_clocks.map(|expiry| expiry.ends_at(&readings));
            if let Some(expiry) = end.filter(|&end| end > message.expiry) {
                let sent = message.sent + (expiry - message.expiry);
                self.outbox.index(serial, Outgoing { sent, expiry, ..message });
            }
        }
    }

    pub(super) fn label_overdue(&mut self, now: Instant) -> Result<(), Error> {
        if self.clock.as_mut().is_some_and(|clock| clock.take_change()) {
            self.looks.patient_until = now + DIALLING;
            let ours = self.outbox.unexpired(now).into_iter().map(|(serial, _)| Subject::Message { serial });
            let all = self.looks.due.iter().map(|&(_, subject)| subject).chain(ours);
            self.looks.due = all.map(|subject| (now, subject)).collect();
        }
        while let Some(subject) = self.looks.take_due(now) {
            let readings = self.readings(now);
            let next = match subject {
                Subject::Message { serial } => self.label_message(&readings, serial),
                Subject::Gaps { handle } => self.label_gaps(&readings, handle)?,
            };
            self.looks.due.extend(next.map(|at| (at, subject)));
        }
        Ok(())
    }

    /// Returns when to look again, as does the next.
    fn label_message(&mut self, now: &Readings, serial: u64) -> Option<Instant> {
        let message = self.outbox.get(serial).filter(|message| !message.is_expired)?;
        let expiry = message.by_clocks?;
        let patience = expiry.earlier_by((message.expiry - message.sent).saturating_sub(UNCONFIRMED_AFTER));
        let told = match expiry.lateness(now) {
            Lateness::InTime if patience.lateness(now) != Lateness::InTime => Lateness::Unconfirmed,
            _ => self.looks.judge(&expiry, now),
        };
        if told != expiry.told {
            self.tell_of_message(&message, told);
            let by_clocks = Some(expiry.with_told(told));
            self.outbox.put(&mut self.records, serial, Outgoing { by_clocks, ..message });
        }
        [expiry, patience]
            .iter()
            .filter_map(|it| self.looks.next_for(it, now))
            .min()
            .filter(|&at| at < message.expiry)
    }

    fn label_gaps(&mut self, now: &Readings, handle: u32) -> Result<Option<Instant>, Error> {
        let mut loan = self.book.lend(&self.records, handle)?;
        let (from, log) = (loan.conversation.contact.card.key, &mut loan.conversation.inbox.log);
        let changes = log.relabel(|it| self.looks.judge(it, now));
        let next = log.expiries().filter_map(|it| self.looks.next_for(&it, now)).min();
        self.book.take_back(loan, !changes.is_empty());
        self.tell_of_gaps(from, changes);
        Ok(next)
    }

    pub(super) fn tell_of_message(&mut self, message: &Outgoing, lateness: Lateness) {
        let (id, was) = (message.id, message.by_clocks.map_or(Lateness::InTime, |expiry| expiry.told));
        let pos = message.sealed.filter(|_| !message.is_accepted).map(|sealed| sealed.pos);
        self.tell_of_change([was, lateness], Event::Expired { id, pos }, Event::Overdue { id, lateness });
    }

    pub(super) fn tell_of_gaps(&mut self, from: ResidentKey, changes: Vec<(Range<u64>, [Lateness; 2])>) {
        for (positions, change @ [_, lateness]) in changes {
            let missing = Event::Missing { from, positions: positions.clone() };
            self.tell_of_change(change, missing, Event::GapOverdue { from, positions, lateness });
        }
    }

    fn tell_of_change(&mut self, [old, new]: [Lateness; 2], report: Event, label: Event) {
        self.events.staged.extend((new.is_reported() && !old.is_reported()).then_some(report));
        self.events.staged.extend((old.is_label() || new.is_label()).then_some(label));
    }
}
