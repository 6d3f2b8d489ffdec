//! A caller's unanswered calls and awaited replies are [overdue](crate::expiry) by the same rule as any message or gap.

use harbor_bundle::Instant;

use super::Client;
use crate::clock::Readings;
use crate::expiry::{Expiry, TimeLeft};
use crate::state::{Heard, OwnCall};
use crate::{CallEvent, CallState, Error, Lateness, Storage};

pub(super) fn expiry_of(call: &OwnCall, now: &Readings) -> Option<Expiry> {
    call.sealed.as_ref().map(|it| ending_at(it.at + it.lifetime(), now))
}

fn ending_at(end: Instant, now: &Readings) -> Expiry {
    Expiry::new(now, TimeLeft::exactly(end - now.steady))
}

fn unanswered_until(call: &OwnCall) -> Option<Expiry> {
    call.on_its_way().and(call.timing.expiry)
}

impl<S: Storage> Client<S> {
    /// Once in each run. What an earlier release stored is timed from when a gateway last spoke.
    pub(super) fn load_expiries_of_calls(&mut self, now: Instant) -> Result<(), Error> {
        if self.calls.gap_expiries.is_some() {
            return Ok(());
        }
        let then = self.clock.as_ref().map_or(Readings::true_at(now), |clock| clock.witnessed_readings());
        self.edit_calls(
            |call| call.state.is_some() && call.timing.expiry.is_none(),
            |_, call| call.timing.expiry = expiry_of(call, &then),
        );
        let (mut heard, mut has_changed) = (self.heard()?, false);
        for gap in &mut heard {
            if let Heard::PendingUntil(pos, end) = *gap {
                (*gap, has_changed) = (Heard::Pending(pos, ending_at(end, &then)), true);
            }
        }
        self.calls.gap_expiries = Some(heard.iter().filter_map(Heard::expiry).collect());
        if has_changed {
            self.put_heard(heard);
        }
        Ok(())
    }

    pub(super) fn label_calls(&mut self, now: Instant) -> Result<(), Error> {
        let readings = self.readings(now);
        let has_changed = |expiry: &Expiry| expiry.lateness(&readings) != expiry.told;
        self.edit_calls(
            |call| unanswered_until(call).as_ref().is_some_and(has_changed),
            |client, call| client.label_call(&readings, call),
        );
        if self.calls.gap_expiries.iter().flatten().any(has_changed) {
            self.label_reply_gaps(&readings)?;
        }
        let gaps = self.calls.gap_expiries.iter().flatten().copied();
        let expiries = self.calls.own.values().filter_map(unanswered_until).chain(gaps);
        self.calls.next_label = expiries.filter_map(|expiry| expiry.next_change(&readings)).min();
        Ok(())
    }

    fn label_call(&mut self, now: &Readings, call: &mut OwnCall) {
        let Some(expiry) = call.timing.expiry else { return };
        let (id, lateness) = (call.draft.id, expiry.lateness(now));
        if lateness == Lateness::Ended {
            return self.advance(now.steady, call, CallState::Expired);
        }
        call.timing.expiry = Some(expiry.with_told(lateness));
        if lateness.is_reported() != expiry.told.is_reported() {
            let state = if lateness.is_reported() { CallState::Expired } else { CallState::NobodyYet };
            self.tell(CallEvent::Progress { id, state, desk: call.desk });
        }
        self.tell(CallEvent::Overdue { id, lateness });
    }

    fn label_reply_gaps(&mut self, now: &Readings) -> Result<(), Error> {
        let mut heard = self.heard()?;
        for gap in &mut heard {
            let Heard::Pending(pos, expiry) = *gap else { continue };
            let lateness = expiry.lateness(now);
            if lateness.is_reported() && !expiry.told.is_reported() {
                self.tell(CallEvent::ReplyMissing { pos });
            }
            if lateness != expiry.told && lateness.overdue_by().or(expiry.told.overdue_by()).is_some() {
                self.tell(CallEvent::ReplyOverdue { pos, lateness });
            }
            *gap = match lateness {
                Lateness::Ended => Heard::Missing(pos),
                _ => Heard::Pending(pos, expiry.with_told(lateness)),
            };
        }
        self.put_heard(heard);
        Ok(())
    }
}
