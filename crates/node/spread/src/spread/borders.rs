//! Handing an alert from island to island, on a channel whose members are hidden from each other.
//!
//! There most broadcasts are spoiled somewhere, and a border may have only one pair of modems to hear them. So the
//! router's pairs hand a new alert over as they would an emergency, along a tree that joins the islands. The broadcasts
//! still serve lone nodes, and go round a pair that is dead.

use harbor_bundle::Instant;
use harbor_bundle::app::BulletinId;
use harbor_region::NodeId;
use harbor_tap::Express;

use super::Spread;
use crate::bulletin::Bulletin;
use crate::fountain::Fountain;
use crate::wire::Message;

/// A longer alert would hold up emergencies for seconds at every border. This is 360 characters in four languages.
const LARGEST_BYTES: usize = 1000;

impl Spread {
    pub(super) fn send_over_borders(&mut self, now: Instant, bulletin: &Bulletin) {
        let may_air = self.shelf.airable(now, bulletin.id).is_some_and(|(_, at)| at <= now)
            && !self.shelf.is_replaced(bulletin.id);
        if !may_air || !bulletin.is_alert() || bulletin.packed.len() > LARGEST_BYTES {
            return;
        }
        for (&way, (port, air)) in &self.airs {
            for partner in self.graph.partners(*port) {
                let room_bytes = air.room_bytes().min(Express::LARGEST_BYTES);
                let Some(mut fountain) = Fountain::new(bulletin.clone(), room_bytes) else { continue };
                for _ in 0..fountain.count() {
                    self.express.post(
                        now,
                        way,
                        partner,
                        bulletin.id,
                        Message::Symbol(fountain.next(now)).encode(),
                    );
                }
            }
        }
    }

    /// A neighbour has shown that it holds a bulletin, so its whole island does.
    pub(super) fn hear_holder(&mut self, holder: NodeId, id: BulletinId) {
        let plan = self.graph.plan();
        self.express
            .retain(|partner, about| about != id || plan.island_of(partner) != plan.island_of(holder));
    }
}
