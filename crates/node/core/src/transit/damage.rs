//! A record that rots at a node with no mirror is gone, and to an origin beyond the air that looks like a closed app.
//! The node can't read whose it was, so it tells all.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_store::Disk;

use crate::context::Context;

/// Each word has all unsettled mail that came this way sent again, so a card that keeps rotting says it no more often.
const REST: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub struct Damage {
    /// The count of lost records at the last look. Those found at the start need no word, as the start is told of.
    counted: Option<u64>,
    is_untold: bool,
    rests_until: Instant,
}

impl Damage {
    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>) {
        let lost = cx.custody.lost_records();
        self.is_untold |=
            self.counted.replace(lost).is_some_and(|it| it < lost) && cx.ties.mirror().is_none();
        if self.deadline().is_some_and(|due| due <= cx.now) {
            (self.is_untold, self.rests_until) = (false, cx.now + REST);
            cx.routes.handle_damage(cx.now);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.is_untold.then_some(self.rests_until)
    }
}
