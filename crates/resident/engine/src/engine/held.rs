//! Holds back what the gateway says about calls, until the app can deal with it rightly.
//!
//! The plan has the key for calls, the dispatchers and the gateways' places, so an app that has just attached takes its
//! gateway's newer one first. And a desk's app must not answer a call that it will show to nobody.
//!
//! A post that was written with no gateway waits in the same way for the texts that are there, which may remove a member.
//! After a restore, messages and drafts wait for the roster, which says whom the lost device had blocked.

use std::time::Duration;

use harbor_bundle::app::{Bulletin, MAILED_DEPOSIT, ToApp};
use harbor_bundle::{Call, Instant, Kind};

use super::Engine;
use super::afar::Followed;
use super::collecting::Collection;
use crate::api::{PLAN_WAIT, Problem};

/// Texts that keep coming hold a post up for no longer than this.
const MAIL_WAIT: Duration = Duration::from_secs(10);
/// A gateway hands over texts before files. Of its answers about the backlog since the latest text, the first may be
/// from before our word on that text, and the second may go ahead of the next texts. After the third, only files are left.
const QUIET_ANSWERS: u8 = 3;
/// Over IP, the resident's last gateway has mailed its roster by then.
const ROSTER_WAIT: Duration = Duration::from_secs(2);

/// On this attachment. The gateway keeps whatever goes unanswered, and its window bounds the packets.
#[derive(Default)]
pub(super) struct Held {
    awaits_plan_until: Option<Instant>,
    awaits_mail_until: Option<Instant>,
    awaits_roster_until: Option<Instant>,
    answers_since_text: u8,
    packets: Vec<ToApp>,
    /// CAP files are applied to these once the gateway has given them all.
    has_new_alerts: bool,
    pub collection: Collection,
    pub followed: Followed,
    pub has_told_bell: bool,
    pub notices: super::notices::Exchange,
}

impl Held {
    pub fn await_plan(&mut self, now: Instant) {
        self.awaits_plan_until = Some(now + PLAN_WAIT);
    }

    /// The gateway has no newer plan to give.
    pub fn end_wait(&mut self) {
        self.awaits_plan_until = None;
    }

    pub fn deliveries(&self) -> usize {
        self.packets.iter().filter(|packet| matches!(packet, ToApp::Deliver(_))).count()
    }

    pub fn awaits_plan(&self) -> bool {
        self.awaits_plan_until.is_some()
    }

    pub fn awaits_roster(&self) -> bool {
        self.awaits_roster_until.is_some() && self.deliveries() > 0
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.awaits_plan_until.into_iter().chain(self.awaits_mail_until).chain(self.awaits_roster_until).min()
    }
}

impl Engine {
    /// Until [`crate::api::Command::ShowCalls`], a desk's app leaves calls with its gateway, which sends them on.
    pub fn hide_calls(&mut self) {
        self.shows_calls = false;
    }

    pub(super) fn show_calls(&mut self) -> Result<(), Problem> {
        self.shows_calls = true;
        self.client.iter_mut().for_each(|client| client.set_shows_calls(true));
        self.release_held()
    }

    /// Gives a packet to the client, now or when its time has come.
    pub(super) fn pass_to_client(&mut self, packet: ToApp) -> Result<(), Problem> {
        if matches!(&packet, ToApp::Bulletin(bulletin) if self.hear_of_notices(bulletin)) {
            return Ok(());
        }
        // It may have to outbid a note of the lost device before it is attached, which takes a second proof.
        if matches!(packet, ToApp::Attached | ToApp::LaterNote(_) | ToApp::WordOfNote { .. })
            && self.client.as_ref().is_some_and(|client| client.is_taking_over())
        {
            self.held.awaits_roster_until = Some(self.now + ROSTER_WAIT);
        }
        if packet == ToApp::Attached {
            self.held.await_plan(self.now);
            self.held.awaits_mail_until = self.has_unsealed_post(None).then(|| self.now + MAIL_WAIT);
        }
        match &packet {
            &ToApp::Backlog { unanswered, waiting } => {
                self.held.answers_since_text = self.held.answers_since_text.saturating_add(1);
                self.hear_backlog(unanswered, waiting);
            }
            ToApp::Leave(_) => self.held.packets.retain(|it| !matches!(it, ToApp::Leave(_))),
            ToApp::Deliver(delivery) if delivery.envelope.kind != Kind::Bulk => {
                self.held.answers_since_text = 0
            }
            _ => {}
        }
        self.held.has_new_alerts |= matches!(packet, ToApp::Bulletin(Bulletin::Alert { .. }));
        if let ToApp::Bulletin(Bulletin::Afar(county, word)) = packet {
            self.held.followed.hear(county, word);
        } else if self.must_hold(&packet) {
            self.held.packets.push(packet);
        } else if let Some(client) = &mut self.client {
            client.handle_packet(self.now, packet)?;
        }
        Ok(())
    }

    pub(super) fn release_held(&mut self) -> Result<(), Problem> {
        if self.status.gateway_plan.is_some() && std::mem::take(&mut self.held.has_new_alerts) {
            #[cfg(feature = "cap")]
            self.apply_cap_to_latecomers()?;
        }
        self.held.awaits_plan_until.take_if(|until| *until <= self.now);
        self.held.awaits_roster_until.take_if(|until| *until <= self.now);
        let has_texts = self.held.answers_since_text >= QUIET_ANSWERS && !self.held.awaits_plan();
        if self.held.awaits_mail_until.is_some_and(|until| until <= self.now || has_texts || self.collect()) {
            (self.held.awaits_mail_until, self.held.collection) = (None, Collection::Open);
        }
        std::mem::take(&mut self.held.packets).into_iter().try_for_each(|packet| self.pass_to_client(packet))
    }

    /// A store that fails is reported by its next use.
    fn has_unsealed_post(&self, up_to: Option<u64>) -> bool {
        self.client.as_ref().is_some_and(|client| client.has_unsealed_post(up_to).unwrap_or(false))
    }

    fn must_hold(&self, packet: &ToApp) -> bool {
        let awaits_plan = self.held.awaits_plan();
        match packet {
            ToApp::Desk { .. } | ToApp::Calls(_) => awaits_plan,
            ToApp::Leave(Some(_)) => self.held.awaits_mail_until.or(self.held.awaits_roster_until).is_some(),
            &ToApp::Admitted { request } => {
                let is_urgent = || self.client.as_ref().is_some_and(|client| client.has_unsealed_emergency());
                self.held.awaits_mail_until.is_some() && self.has_unsealed_post(Some(request))
                    || self.held.awaits_roster_until.is_some() && !is_urgent()
            }
            ToApp::Deliver(delivery) => {
                let envelope = &delivery.envelope;
                let is_about_calls = harbor_client::is_about_calls(envelope);
                let is_message = matches!(envelope.kind, Kind::Emergency | Kind::Normal | Kind::Bulk)
                    && !is_about_calls
                    && !envelope.sealed.starts_with(&MAILED_DEPOSIT);
                awaits_plan && is_about_calls
                    || is_message && self.held.awaits_roster_until.is_some()
                    || !self.shows_calls && Call::is_call(envelope.kind, &envelope.sealed)
            }
            _ => false,
        }
    }
}
