//! Mail that a full device leaves with its gateway, unanswered. It holds up what is behind it until the app attaches
//! anew, and then comes again. A file is costly to fetch, so the app first asks whether anything new is behind it.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::ToNode;

use super::{Engine, Order};
use crate::api::Room;

const PAUSE: Duration = Duration::from_secs(30);
/// A text may have come as a file expired, which leaves the count as it was.
const LONGEST_PAUSE: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub(super) struct Left {
    on_this_link: Option<OnLink>,
    /// The backlog for which the app last attached anew, unless that let some mail in.
    fruitless_backlog: Option<u32>,
}

struct OnLink {
    since: Instant,
    next_look: Instant,
    has_only_files: bool,
    is_asking: bool,
}

impl Left {
    pub fn is_any(&self) -> bool {
        self.on_this_link.is_some()
    }

    pub fn note(&mut self, now: Instant, is_file: bool) {
        let first = OnLink { since: now, next_look: now + PAUSE, has_only_files: true, is_asking: false };
        self.on_this_link.get_or_insert(first).has_only_files &= is_file;
    }

    pub fn note_taken(&mut self) {
        self.fruitless_backlog = None;
    }

    pub fn forget_link(&mut self) {
        self.on_this_link = None;
    }

    /// True if the app should attach anew.
    pub fn hear_backlog(&mut self, now: Instant, unanswered: u32, waiting: u32) -> bool {
        let Some(link) = &mut self.on_this_link else { return false };
        std::mem::take(&mut link.is_asking) && waiting > 0 && {
            let backlog = unanswered.saturating_add(waiting);
            self.fruitless_backlog.replace(backlog) != Some(backlog) || now - link.since >= LONGEST_PAUSE
        }
    }
}

impl Engine {
    pub(super) fn review_left_mail(&mut self) {
        let Some(link) = &mut self.left.on_this_link else { return };
        let is_due = self.now >= link.next_look;
        if self.store.room() == Room::Ample || is_due && !link.has_only_files {
            self.close_link();
        } else if is_due {
            (link.next_look, link.is_asking) = (self.now + PAUSE, true);
            self.orders.push_back(Order::Send(ToNode::AskBacklog));
        }
    }
}
