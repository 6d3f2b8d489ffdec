//! The person at a desk, who touches its page now and then, and takes its calls one by one.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_client::{CallId, Client, Error};
use harbor_scenario::{ResidentId, Scenario};

const TOUCH_GAP: Duration = Duration::from_secs(30);
/// To read a call and take it.
const TAKING_TIME: Duration = Duration::from_secs(5);

pub(crate) struct Dispatcher {
    takes_calls: bool,
    queue: VecDeque<CallId>,
    next_take: Instant,
    /// It sets no timer until there has been a call.
    next_touch: Option<Instant>,
}

impl Dispatcher {
    /// `None` if this resident is no desk, or nobody is at it.
    pub(crate) fn of(scenario: &Scenario, who: ResidentId) -> Option<Box<Self>> {
        (scenario.desks.contains(&who) && !scenario.unattended.contains(&who)).then(|| {
            let takes_calls = !scenario.onlookers.contains(&who);
            Box::new(Self { takes_calls, queue: VecDeque::new(), next_take: Instant::ZERO, next_touch: None })
        })
    }

    pub(crate) fn see(&mut self, now: Instant, call: CallId) {
        if self.queue.is_empty() {
            self.next_take = now + TAKING_TIME;
        }
        self.queue.extend(self.takes_calls.then_some(call));
        self.next_touch.get_or_insert(now + TOUCH_GAP);
    }

    /// `own` is the time as the app reckons it.
    pub(crate) fn work(&mut self, now: Instant, own: Instant, client: &mut Client) -> Result<(), Error> {
        client.attend(own);
        self.next_touch = self.next_touch.map(|_| now + TOUCH_GAP);
        if let Some(call) = self.queue.pop_front_if(|_| self.next_take <= now) {
            self.next_take = now + TAKING_TIME;
            client.take_if_unmarked(own, call)?;
        }
        Ok(())
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.queue.front().map(|_| self.next_take).into_iter().chain(self.next_touch).min()
    }
}
