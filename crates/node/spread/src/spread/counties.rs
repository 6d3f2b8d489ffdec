//! The driver's part in [following another county's alerts](crate::afar).

use harbor_bundle::Instant;
use harbor_bundle::app::Bulletin;
use harbor_region::{CountyCode, NodeId};

use super::Spread;
use crate::Mail;

impl Spread {
    /// An app wants the alerts of this node's county. Returns what to tell it at once.
    pub fn follow(&mut self, now: Instant, node: NodeId) -> Vec<Bulletin> {
        self.afar.follow(now, self.graph.plan(), node, &mut self.rng)
    }

    /// One of another county's node's [`Mail`]. False if it is malformed.
    pub fn handle_letter(&mut self, now: Instant, letter: &[u8]) -> bool {
        self.afar.handle_letter(now, self.graph.plan(), letter)
    }

    pub fn poll_mail(&mut self) -> Option<Mail> {
        self.afar.poll_mail()
    }

    /// For the apps that follow that county.
    pub fn poll_news_from_afar(&mut self) -> Option<(CountyCode, Bulletin)> {
        self.afar.poll_news()
    }
}
