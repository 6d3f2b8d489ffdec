//! Messages that an app has taken while their home was away.
//!
//! Only a home is sure to know all who share a mailbox, and anyone can make a key with another's hint and take its mail. So any
//! other node sets such a message aside, for a claimant whom it hears of later, and for the home once IP reaches that.
//! Nearly all are needless, so they give way long before the store is crowded. So do a home's `standbys`.

use std::collections::BTreeSet;

use harbor_bundle::{Call, Lane, Mailbox, Standing};
use harbor_store::{Disk, Key};

use super::Apps;
use crate::context::Context;
use crate::custody::{Course, Entry, Move, Place, Reason, Role, Second, Stage, Tag};
use crate::whereabouts::standbys;

/// A file may fill 55% beside this before any of it has to go.
const FULLEST_PERCENT: u64 = 25;
/// About 10 MiB of memory.
const MOST_BUNDLES: usize = 1 << 16;

/// Oldest first. Some may have gone since.
#[derive(Default)]
pub struct Aside(BTreeSet<(Second, Key)>);

impl Apps {
    /// False if it should be let go: the home has chosen its claimants, or its origin makes up for its loss.
    pub(super) fn set_aside<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
        if is_vouched(cx, entry.to, entry.course)
            || entry.role != Role::Transit
            || matches!(entry.lane, Lane::Receipt | Lane::UrgentReceipt)
        {
            return false;
        }
        // The plan says who may take a call.
        if entry.lane != Lane::Bulk
            && cx.custody.bundle(cx.now, key).is_none_or(|it| Call::of(&it.envelope).is_some())
        {
            return false;
        }
        cx.tally.count("set_aside");
        self.keep_aside(cx, entry.tag(key));
        true
    }

    pub fn keep_aside<D: Disk>(&mut self, cx: &mut Context<D>, tag: Tag) {
        let second = cx.custody.clock.second(cx.now);
        cx.custody.keep(tag, second);
        self.aside.0.insert((second, tag.key()));
    }

    /// The sweep's look at one that has been aside since this second.
    pub fn review_aside<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        key: Key,
        entry: &Entry,
        since: Second,
        has_news: bool,
    ) {
        self.aside.0.insert((since, key));
        if entry.to.home == cx.me {
            return standbys::review(cx, key, entry, has_news);
        }
        // One who is alone there is the one who took it.
        let has_twin = has_news
            && cx.directory.claimants(entry.to).count() > 1
            && cx.directory.claimants(entry.to).any(|it| !cx.custody.offers().has_served(key, it.id));
        if has_twin {
            cx.custody.send_on(key, Course::to(entry.to.home, Stage::Open));
        } else if cx.routes.reaches(entry.to.home) && is_home_in_service(cx, entry.to) {
            // It yields to first copies on any radio beyond the home.
            let Some(kind) = cx.custody.bundle(cx.now, key).map(|bundle| bundle.envelope.kind) else {
                return;
            };
            cx.custody.apply(entry.tag(key), Move::Defer(entry.deferral.unmarked()));
            cx.custody.apply(entry.tag(key), Move::Stand(Standing::Repair));
            cx.custody.apply(entry.tag(key), Move::Lane(Standing::Repair.lane(kind)));
            cx.custody.send_on(key, Course::to(entry.to.home, Stage::Open));
        }
    }

    pub(super) fn trim_aside<D: Disk>(&mut self, cx: &mut Context<D>) {
        while let Some(&(since, key)) = self.aside.0.first() {
            let is_there = (cx.custody.index.get(key))
                .is_some_and(|entry| (entry.role, entry.place) == (Role::Transit, Place::Kept(since)));
            let (live_bytes, most_bytes) =
                (cx.custody.store_stats().live_bytes, cx.custody.quota_bytes() / 100 * FULLEST_PERCENT);
            // Mirrors' copies give way too, so as much again of those doesn't count.
            let has_room = !cx.custody.needs_room_of_aside()
                && live_bytes < most_bytes + cx.custody.copy_bytes().min(most_bytes);
            if is_there && has_room && self.aside.0.len() <= MOST_BUNDLES {
                return;
            }
            self.aside.0.pop_first();
            if is_there {
                cx.custody.apply_at(key, Move::End(Reason::GaveWay));
            }
        }
    }
}

/// Whether the claimants who are known here are all that a bundle on this course is owed to.
pub(super) fn is_vouched<D>(cx: &mut Context<D>, to: Mailbox, course: Course) -> bool {
    to.home == cx.me || course.stage != Stage::Open && is_home_in_service(cx, to)
}

fn is_home_in_service<D>(cx: &mut Context<D>, to: Mailbox) -> bool {
    cx.routes.takes(cx.now, to.home, true)
}
