//! A modem's [`Budget`] for each sub-band that it sends in, and the one record that covers them.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::Channel;

use crate::budget::Budget;
use crate::{Dial, ModemEvent, Past, Record, SideRecord};

pub(crate) struct Allowances {
    home: Budget,
    /// With the first side frequency, where those lie in another sub-band.
    side: Option<(u32, Budget)>,
}

impl Allowances {
    pub fn new(now: Instant, channel: &Channel, past: Past) -> Self {
        let aside = channel.aside().and_then(|aside| Some((aside.lora()?.frequency_hz, aside)));
        let (home, side) = match past {
            Past::Recorded(mut home) => match (home.aside.take(), &aside) {
                (Some(side), Some((hz, _))) if side.frequency_hz == *hz => {
                    (Past::Recorded(home), Past::Recorded(side.record))
                }
                // The plan has changed, so either sub-band may be one in which the modem has sent.
                (side, _) => {
                    let both = side.map_or_else(|| home.clone(), |side| home.covering(&side.record));
                    let unknown = both.doubt.map(|_| Past::Unknown { at_most: Duration::MAX });
                    (Past::Recorded(both.clone()), unknown.unwrap_or(Past::Recorded(both)))
                }
            },
            unknown => (unknown.clone(), unknown),
        };
        let side = aside.map(|(hz, aside)| (hz, Budget::new(now, &aside, side)));
        Self { home: Budget::new(now, channel, home), side }
    }

    pub fn of(&mut self, dial: Dial) -> &mut Budget {
        self.side.as_mut().filter(|_| dial.side > 0).map_or(&mut self.home, |side| &mut side.1)
    }

    pub fn each(&mut self) -> impl Iterator<Item = &mut Budget> {
        [&mut self.home].into_iter().chain(self.side.as_mut().map(|side| &mut side.1))
    }

    pub fn is_in_doubt(&self) -> bool {
        self.home.is_in_doubt()
    }

    pub fn statements(&self, now: Instant) -> impl Iterator<Item = ModemEvent> {
        let side = self.side.as_ref().map(|side| ModemEvent::SideDuty(side.1.statement(now)));
        [ModemEvent::Duty(self.home.statement(now))].into_iter().chain(side)
    }

    /// `wanted` is the dial and airtime of a frame that waits.
    pub fn deadline(&self, now: Instant, wanted: Option<(Dial, Duration)>) -> Option<Instant> {
        let [home, side] = self.split(wanted);
        let side = self.side.as_ref().and_then(|(_, budget)| budget.deadline(now, side));
        self.home.deadline(now, home).into_iter().chain(side).min()
    }

    /// When either budget needs a record, the other is in it too.
    pub fn poll_record(&mut self, now: Instant, wanted: Option<(Dial, Duration)>) -> Option<Record> {
        let [at_home, aside] = self.split(wanted);
        let home = self.home.poll_record(now, at_home);
        let Some((hz, budget)) = &mut self.side else { return home };
        let side = budget.poll_record(now, aside);
        if home.is_none() && side.is_none() {
            return None;
        }
        let side = side.unwrap_or_else(|| budget.renew_record(now));
        Some(joined(home.unwrap_or_else(|| self.home.renew_record(now)), *hz, side))
    }

    /// It doesn't run ahead.
    pub fn last_record(&self, now: Instant) -> Record {
        let home = self.home.record(now, Duration::ZERO);
        self.side.iter().fold(home, |home, (hz, side)| joined(home, *hz, side.record(now, Duration::ZERO)))
    }

    fn split(&self, wanted: Option<(Dial, Duration)>) -> [Option<Duration>; 2] {
        let is_aside = |dial: Dial| dial.side > 0 && self.side.is_some();
        [false, true].map(|aside| wanted.filter(|it| is_aside(it.0) == aside).map(|it| it.1))
    }
}

fn joined(home: Record, frequency_hz: u32, record: Record) -> Record {
    Record { aside: Some(Box::new(SideRecord { frequency_hz, record })), ..home }
}
