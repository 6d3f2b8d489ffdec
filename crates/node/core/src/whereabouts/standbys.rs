//! The copies that a home keeps of the mail that it forwards by IP.
//!
//! Such mail may wait for days where its reader was last seen. That shelter, its mirror and the origin may all lie behind one
//! gateway, and she may come home after that is lost. So her home sets a *standby* aside until the shelter says that the mail
//! was taken. No such word takes the air, so what is forwarded by radio leaves none.

use harbor_bundle::{Call, Lane, Mailbox};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};
use serde::{Deserialize, Serialize};

use super::gossip::Message;
use crate::context::Context;
use crate::custody::{Course, Entry, Fingerprint, Move, Purpose, Reason, Role, Stage};
use crate::post::Address;

/// A shelter's word that it has finished with a bundle. Any node could forge it, so it ends no custody.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Taken {
    shelter: NodeId,
    hint: u16,
    fingerprint: [u8; 4],
}

/// Whether a home would keep a standby of this, if it waited at that shelter. A receipt that is lost is made again, and a call
/// moves on to another desk.
pub fn is_worth_one<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry, other_end: NodeId) -> bool {
    is_message(entry)
        && cx.routes.reaches_lastingly(other_end)
        && !(entry.marks.is_emergency()
            && cx.custody.peek(cx.now, key).is_none_or(|it| Call::of(&it.envelope).is_some()))
}

fn is_message(entry: &Entry) -> bool {
    entry.role != Role::Note && !matches!(entry.first_lane(), Lane::Receipt | Lane::UrgentReceipt)
}

fn is_forwarded(entry: &Entry) -> bool {
    matches!(entry.course.stage, Stage::Forwarded | Stage::Copy) && entry.purpose() == Purpose::Carry
}

/// For a bundle that the next node has taken.
pub fn is_wanted<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    entry.to.home == cx.me
        && is_forwarded(entry)
        && !cx.custody.offers().round(key).is_some_and(|round| round.placed)
        && is_worth_one(cx, key, entry, entry.course.target)
}

/// For a bundle that has had its answer here.
pub fn tell_home<D>(cx: &mut Context<D>, entry: &Entry) {
    let Mailbox { home, hint } = entry.to;
    if home != cx.me && is_forwarded(entry) && is_message(entry) && cx.routes.reaches(home) {
        let taken = Taken { shelter: cx.me, hint, fingerprint: entry.fingerprint.0.to_be_bytes() };
        Address::of(home).send(cx, |to| Message::Taken(to, taken));
    }
}

impl Taken {
    pub(super) fn hear<D: Disk>(self, cx: &mut Context<D>) {
        let to = Mailbox { home: cx.me, hint: self.hint };
        let copies = cx.custody.index.with_fingerprint(Fingerprint(u32::from_be_bytes(self.fingerprint)));
        for (key, entry) in Vec::from_iter(copies.filter(|(_, it)| it.to == to)) {
            if entry.purpose() == Purpose::Aside && [self.shelter, cx.me].contains(&entry.course.target) {
                cx.custody.apply(entry.tag(key), Move::End(Reason::Answered));
            } else if is_forwarded(&entry) && entry.course.target == self.shelter {
                // The word has overtaken the next node's, which waits for a disk.
                cx.custody.offers_mut().note_placed(key);
            }
        }
    }
}

/// For a bundle that has come to its home, which is its custodian again.
pub fn end<D: Disk>(cx: &mut Context<D>, entry: &Entry) {
    let copies = cx.custody.index.with_fingerprint(entry.fingerprint);
    for (key, standby) in Vec::from_iter(copies.filter(|(_, it)| it.purpose() == Purpose::Aside)) {
        if standby.to == entry.to && entry.to.home == cx.me {
            cx.custody.apply(standby.tag(key), Move::End(Reason::GaveWay));
        }
    }
}

/// The sweep's look at a standby. A shelter that can be told of her move sends the mail back itself.
pub fn review<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry, has_news: bool) {
    let shelter = entry.course.target;
    let is_needed = Vec::from_iter(cx.directory.claimants(entry.to)).into_iter().any(|it| {
        if shelter == cx.me {
            // A restart has forgotten where it went.
            cx.routes.reaches(it.at) || has_news && cx.routes.has_route(cx.now, it.at)
        } else {
            it.at != shelter
                && !cx.routes.reaches(shelter)
                && (it.app.is_some() || !cx.routes.has_route(cx.now, shelter))
        }
    });
    if is_needed {
        cx.tally.count("standbys_sent");
        cx.custody.send_on(key, Course::to(cx.me, Stage::Open));
    }
}
