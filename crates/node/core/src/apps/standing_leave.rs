//! Leave to send without asking, which makes a text one exchange with its gateway.
//!
//! An app asks first for two reasons: it may be refused, and it seals a text more tightly for the air. Neither holds while the
//! store has ample room and IP reaches the recipient's home. The leave is taken back as soon as either may.

use std::collections::BTreeMap;

use harbor_bundle::Kind;
use harbor_bundle::app::{StandingLeave, ToApp};
use harbor_store::{Disk, Mark};

use super::{AppId, Apps};
use crate::context::Context;
use crate::custody::Claim;

/// No share binds a sender until the store is far fuller than one part in so many.
const AMPLE_DIVISOR: u64 = 4;

#[derive(Default)]
pub struct StandingLeaves {
    /// Each with the edition that it has.
    holders: BTreeMap<AppId, u64>,
    edition: u64,
    leave: Option<StandingLeave>,
    reach: Vec<bool>,
    /// The router's epoch, and the store's state, at the last look.
    seen: Option<(u64, Mark, bool)>,
}

impl StandingLeaves {
    pub fn forget(&mut self, app: AppId) {
        self.holders.remove(&app);
    }

    /// A new router counts its epochs afresh.
    pub fn note_plan(&mut self) {
        self.seen = None;
    }
}

impl Apps {
    /// As an app attaches, and whenever it has had to ask.
    pub(super) fn give_leave<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId) {
        // Her mail may have to go by way of her own county.
        if self.sessions.get(app).is_none_or(|session| session.mailbox.home.is_abroad()) {
            return;
        }
        self.look_at_leave(cx);
        let StandingLeaves { holders, edition, leave, .. } = &mut self.standing_leaves;
        if leave.is_some() && holders.insert(app, *edition) != Some(*edition) {
            self.tell(app, ToApp::Leave(self.standing_leaves.leave.clone()));
        }
    }

    pub(super) fn review_leave<D: Disk>(&mut self, cx: &mut Context<D>) {
        if !self.standing_leaves.holders.is_empty() {
            self.look_at_leave(cx);
        }
    }

    fn look_at_leave<D: Disk>(&mut self, cx: &mut Context<D>) {
        let (leaves, store) = (&mut self.standing_leaves, cx.custody.store_stats());
        let seen = (cx.routes.epoch(), cx.custody.store_mut().durable(), store.failing);
        let last = leaves.seen.replace(seen);
        if last == Some(seen) {
            return;
        }
        let sealed_bytes = u64::from(StandingLeave::LARGEST_BODY_BYTES) + Kind::SEALING_BYTES as u64;
        let is_ample = !store.failing
            && store.live_bytes < cx.custody.quota_bytes() / AMPLE_DIVISOR
            && cx.custody.has_room(Claim::Text, sealed_bytes);
        let has_other_reach = last.is_none_or(|it| it.0 != seen.0) && leaves.reach != cx.routes.reach();
        if !has_other_reach && is_ample == leaves.leave.is_some() {
            return;
        }
        let had = std::mem::replace(&mut leaves.reach, cx.routes.reach().to_vec());
        let has_lost_any = had.iter().zip(&leaves.reach).any(|(&had, &has)| had && !has);
        (leaves.leave, leaves.edition) =
            (is_ample.then(|| StandingLeave::new(&leaves.reach)), leaves.edition + 1);
        // One who asks gets it again, so links that flap cost an idle app one word.
        if has_lost_any || !is_ample {
            std::mem::take(&mut leaves.holders)
                .into_keys()
                .for_each(|app| self.tell(app, ToApp::Leave(None)));
        }
    }
}
