//! Alerts of a county whose gateways are out of reach, and how old this app's word of them is.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::{Afar, BulletinRequest, ToNode};
use harbor_region::{CountyCode, NodeId};

use super::{Engine, Now, Order};

/// A memo of [`Checked::at_s`].
const CHECKED_KEY: &str = "alerts checked.1";
/// An app that is killed takes its word for older than it is by at most this.
const SAVE_EVERY_S: u32 = 300;
/// A gateway follows a county for a day after it was last asked to.
const ASK_EVERY: Duration = Duration::from_secs(6 * 3600);

/// On this attachment.
#[derive(Default)]
pub(super) struct Followed {
    nodes: Vec<NodeId>,
    asked_at: Instant,
    words: Vec<(CountyCode, Afar)>,
    /// The gateway has given all that it has of this app's own county.
    pub is_whole: bool,
}

/// When this app last had all of its network's alerts. The times are by this device's clock, and only label a card.
#[derive(Clone, Copy)]
pub(super) struct Checked {
    at_s: u32,
    saved_s: u32,
}

impl Followed {
    pub fn hear(&mut self, county: CountyCode, word: Afar) {
        if self.nodes.iter().any(|node| node.county() == Some(county)) {
            self.words.push((county, word));
        }
    }
}

impl Engine {
    /// The full name of the resident's home, unless a gateway of its county is in reach.
    pub(crate) fn distant_home(&self) -> Option<NodeId> {
        Some(self.me?.home.in_county(self.plan()?.code()?)).filter(|_| !self.hears_own_alerts())
    }

    pub(crate) fn has_alert_in_force(&self) -> bool {
        self.status.alerts.iter().any(|it| it.is_here && it.state.is_in_force())
    }

    /// Has the gateway bring the alerts of these nodes' counties. True if there is an order for that.
    pub(crate) fn follow_alerts(&mut self, nodes: Vec<NodeId>) -> bool {
        let followed = &mut self.held.followed;
        let is_due =
            followed.nodes != nodes || !nodes.is_empty() && self.now >= followed.asked_at + ASK_EVERY;
        if !is_due || self.network.gateway().is_none() {
            return false;
        }
        (followed.nodes, followed.asked_at) = (nodes.clone(), self.now);
        self.orders.push_back(Order::Send(ToNode::Bulletin(BulletinRequest::Follow(nodes))));
        true
    }

    /// What it has brought, for the app of each county.
    pub(crate) fn take_words_from_afar(&mut self) -> Vec<(CountyCode, Afar)> {
        std::mem::take(&mut self.held.followed.words)
    }

    /// A guest takes only the changes to the alerts that it has.
    pub(crate) fn hear_from_afar(&mut self, now: Now, words: Vec<Afar>, is_guest: bool) {
        let _ = self.step(now, |engine| {
            let (now, wall_s, mut checked) = (engine.now, engine.wall_s(), engine.checked());
            engine.held.followed.is_whole |= words.iter().any(|it| matches!(it, Afar::Whole { .. }));
            let (client, _) = engine.resident()?;
            for word in words {
                match word {
                    Afar::Alert { signed, age } => client.hear_alert_from_afar(now, signed, age, is_guest),
                    Afar::Whole { signers, age } if client.has_signers(signers) => {
                        let at_s = u64::from(wall_s).saturating_sub(age.as_secs()) as u32;
                        checked.at_s = at_s.max(checked.at_s.min(wall_s));
                    }
                    Afar::Whole { .. } => {}
                }
            }
            engine.checked = Some(checked);
            Ok(())
        });
    }

    fn hears_own_alerts(&self) -> bool {
        self.network.gateway().is_some() && !self.is_at_host()
    }

    pub(super) fn wall_s(&self) -> u32 {
        (self.reading.wall - Instant::ZERO).as_secs().try_into().unwrap_or(u32::MAX)
    }

    fn checked(&self) -> Checked {
        self.checked.unwrap_or_else(|| {
            let at_s = self.memo(CHECKED_KEY).and_then(|it| it.parse().ok()).unwrap_or(0);
            Checked { at_s, saved_s: at_s }
        })
    }

    /// `None` while changes come as they are made.
    pub(super) fn alerts_checked_s(&self) -> Option<u32> {
        (!self.hears_own_alerts()).then(|| self.checked().at_s)
    }

    pub(super) fn note_alerts_checked(&mut self) {
        let (mut checked, is_live) = (self.checked(), self.hears_own_alerts());
        if is_live {
            checked.at_s = self.wall_s();
        }
        if checked.at_s.abs_diff(checked.saved_s) > if is_live { SAVE_EVERY_S } else { 0 }
            && self.status.alerts.iter().any(|it| it.state.is_in_force())
        {
            // A full device tries again with the next word, and until then would give an earlier time after a restart.
            _ = self.set_memo(CHECKED_KEY, &checked.at_s.to_string());
            checked.saved_s = checked.at_s;
        }
        self.checked = Some(checked);
    }
}
