//! An app that is back asks which of its texts are here. After a restart thousands do, so they are answered a few at a turn.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::app::{MOST_IN_DIGEST, ToApp};
use harbor_bundle::{BundleId, Instant};
use harbor_store::Disk;

use super::{AppId, Apps};
use crate::context::Context;

/// The ids that one turn answers, at least. An emergency may have to wait for that.
const IDS_A_TURN: usize = 128;
/// Past so many that wait, a digest is answered at once. They take 4 MiB.
const MOST_IDS: usize = 1 << 18;
/// The longest that one waits for the mirror's answers to its rolls. Not much later, an unclaimed text seems settled.
const ROLLS_WAIT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Digests {
    waiting: VecDeque<Digest>,
    ids: usize,
    /// Until that ends, each text would be counted as on one machine, and then again.
    pub is_calling_rolls: bool,
}

struct Digest {
    app: AppId,
    attachment: Option<u64>,
    came: Instant,
    ids: Vec<BundleId>,
}

impl Digests {
    pub fn deadline(&self) -> Option<Instant> {
        Some(self.waiting.front()?.came + ROLLS_WAIT * u32::from(self.is_calling_rolls))
    }
}

impl Apps {
    pub(super) fn hear_digest<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId, ids: Vec<BundleId>) {
        if ids.is_empty() || ids.len() > MOST_IN_DIGEST {
            return cx.tally.drop("bad_submission");
        }
        if self.digests.ids + ids.len() > MOST_IDS {
            return self.answer_digest(cx, app, &ids);
        }
        self.digests.ids += ids.len();
        self.digests.waiting.push_back(Digest { app, attachment: self.attachment(app), came: cx.now, ids });
    }

    pub(super) fn review_digests<D: Disk>(&mut self, cx: &mut Context<D>) {
        let last = self.digests.ids.saturating_sub(IDS_A_TURN);
        while self.digests.ids > last
            && self.digests.deadline().is_some_and(|due| due <= cx.now)
            && let Some(Digest { app, attachment, ids, .. }) = self.digests.waiting.pop_front()
        {
            self.digests.ids -= ids.len();
            if self.attachment(app) == attachment {
                self.answer_digest(cx, app, &ids);
            }
        }
    }

    pub(super) fn answer_digest<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId, ids: &[BundleId]) {
        for &id in ids {
            if !self.save_again(cx, app, id) {
                self.tell(app, ToApp::Lacks(id));
            }
        }
    }
}
