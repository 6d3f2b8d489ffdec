//! Deposits that leave this node as mail to their resident: when she is restored elsewhere, or when others need their room.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::app::{MAILED_DEPOSIT, may_list_any};
use harbor_bundle::{Bundle, Deferral, Envelope, Instant, Kind, Lifetime, Mailbox, Route, Whereabouts};
use harbor_region::NodeId;
use harbor_store::Disk;

use super::{Apps, Deposits};
use crate::context::Context;
use crate::custody::Sender;
use crate::whereabouts::{Directory, addressing};

/// Of the rosters that must stay, only so many are passed over for one new piece.
const MOST_PASSED: usize = 8;
/// Between tries to mail pages that have found no room.
const RETRY: Duration = Duration::from_secs(30);

/// Residents who were restored elsewhere, and whose pages have yet to be mailed to them.
pub struct Unmailed {
    residents: BTreeSet<Sender>,
    pub due: Option<Instant>,
}

impl Unmailed {
    /// The directory says who they were before the start.
    pub fn new(now: Instant, me: NodeId, directory: &Directory, deposits: &Deposits) -> Self {
        let owners = deposits.pages().map(|(resident, _)| resident);
        let residents =
            BTreeSet::from_iter(owners.filter(|&it| restored_elsewhere(me, directory, it).is_some()));
        Self { due: (!residents.is_empty()).then_some(now + RETRY), residents }
    }
}

impl Apps {
    /// Each piece goes only once, or one who took their identity over again and again could fill the air from afar.
    pub(super) fn mail_deposits<D: Disk>(&mut self, cx: &mut Context<D>) {
        let mut restored = std::mem::take(&mut cx.changes.taken_over);
        if self.unmailed.due.take_if(|due| *due <= cx.now).is_some() {
            let waiting = std::mem::take(&mut self.unmailed.residents).into_iter();
            restored.extend(waiting.filter_map(|resident| restored_elsewhere(cx.me, cx.directory, resident)));
        }
        for (resident, to, at) in restored {
            for (id, piece) in self.deposits.of(resident) {
                if self.mail_piece(cx, (resident, to, Some(at)), &piece, Lifetime::DEFAULT)
                    || !may_list_any(&piece)
                {
                    self.deposits.forget(cx.custody.store_mut(), id);
                } else {
                    self.unmailed.residents.insert(resident);
                    self.unmailed.due.get_or_insert(cx.now + RETRY);
                }
            }
        }
    }

    /// The longest silent lose their rosters. But a page that lists a message goes to her as mail that outlives it, or stays.
    pub(super) fn make_room_for_deposits<D: Disk>(&mut self, cx: &mut Context<D>) {
        let mut passed = 0;
        while let Some((resident, home)) = self.deposits.surplus().filter(|_| passed < MOST_PASSED) {
            let known = cx.directory.get(resident).map(|known| (known.home, known.app.is_some()));
            // Only a record of 0.6.0 lacks the home.
            let to = home.or(known.map(|it| it.0)).map(|home| resident.mailbox(home));
            let is_attached = known.is_some_and(|it| it.1);
            for (id, piece) in self.deposits.of(resident) {
                let may_go = match to.filter(|_| may_list_any(&piece)) {
                    // An app that is here would only take that mail.
                    Some(to) => {
                        !is_attached && self.mail_piece(cx, (resident, to, None), &piece, Lifetime::LONGEST)
                    }
                    None => true,
                };
                if may_go {
                    self.deposits.forget(cx.custody.store_mut(), id);
                }
            }
            passed += usize::from(self.deposits.renew(resident));
        }
    }

    /// It goes as a text of the resident's own would, within their share of the air. False if there is no room.
    fn mail_piece<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        (resident, to, at): (Sender, Mailbox, Option<NodeId>),
        piece: &[u8],
        lifetime: Lifetime,
    ) -> bool {
        let sealed = [&MAILED_DEPOSIT, piece].concat().into();
        let envelope = Envelope { to, kind: Kind::Normal, lifetime, sealed };
        // No app's piece is that long.
        if !envelope.is_within_limits() {
            return true;
        }
        let course = addressing::address_new(cx, to, at);
        let mut ledger = self.ledger(cx, resident, to, course.target);
        let (standing, wait) = ledger.charge(envelope.kind, envelope.sealed.len() as u64);
        let route = Route { standing, deferral: Deferral::of(wait), ..course.route() };
        let is_taken = cx.take_in(Bundle { envelope, route, age: Default::default() }).is_some();
        if is_taken {
            self.shares.commit(&ledger);
            cx.tally.count("deposits_mailed");
        }
        is_taken
    }
}

/// A resident with her mailbox and her node, if that is not this one and her identity has ever been taken over.
fn restored_elsewhere(
    me: NodeId,
    directory: &Directory,
    resident: Sender,
) -> Option<(Sender, Mailbox, NodeId)> {
    let known = directory.get(resident)?;
    let note = known.note.as_ref().filter(|note| note.at != me && Whereabouts::era_of(note.stamp_ms) > 0)?;
    Some((resident, resident.mailbox(known.home), note.at))
}
