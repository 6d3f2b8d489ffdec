//! Deposits that leave this node as mail to their resident: when she is restored elsewhere, or when others need their room.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::app::{MAILED_DEPOSIT, may_list_any};
use harbor_bundle::{Bundle, Deferral, Envelope, Instant, Kind, Lifetime, Mailbox, Route, Whereabouts};
use harbor_region::NodeId;
use harbor_store::Disk;

use super::Apps;
use crate::context::Context;
use crate::custody::Sender;
use crate::whereabouts::addressing;

/// Of the rosters that must stay, only so many are passed over for one new piece.
const MOST_PASSED: usize = 8;
/// Between tries to mail pages that have found no room.
const RETRY: Duration = Duration::from_secs(30);

/// Residents who were restored elsewhere, and whose pages have yet to be mailed to them.
#[derive(Default)]
pub(super) struct Unmailed {
    residents: BTreeMap<Sender, Mailbox>,
    pub due: Option<Instant>,
    /// The directory says who they were before the start.
    has_read_directory: bool,
}

impl Apps {
    /// Each piece goes only once, or one who took their identity over again and again could fill the air from afar.
    pub(super) fn mail_deposits<D: Disk>(&mut self, cx: &mut Context<D>) {
        let mut restored = std::mem::take(&mut cx.changes.taken_over);
        if !std::mem::replace(&mut self.unmailed.has_read_directory, true) {
            for (resident, _) in self.deposits.pages() {
                let known = cx.directory.get(resident).filter(|_| restored_at(cx, resident).is_some());
                self.unmailed.residents.extend(known.map(|it| (resident, resident.mailbox(it.home))));
                self.unmailed.due = Some(cx.now + RETRY).filter(|_| !self.unmailed.residents.is_empty());
            }
        }
        if self.unmailed.due.take_if(|due| *due <= cx.now).is_some() {
            let waiting = std::mem::take(&mut self.unmailed.residents).into_iter();
            restored.extend(waiting.filter_map(|(who, to)| Some((who, to, restored_at(cx, who)?))));
        }
        for (resident, to, at) in restored {
            for (id, piece) in self.deposits.of(resident) {
                if self.mail_piece(cx, (resident, to, Some(at)), &piece, Lifetime::DEFAULT)
                    || !may_list_any(&piece)
                {
                    self.deposits.forget(cx.custody.store_mut(), id);
                } else {
                    self.unmailed.residents.insert(resident, to);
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

/// Where a resident is, if that is not here and her identity has ever been taken over.
fn restored_at<D: Disk>(cx: &Context<D>, resident: Sender) -> Option<NodeId> {
    let note = cx.directory.get(resident)?.note.as_ref()?;
    (note.at != cx.me && Whereabouts::era_of(note.stamp_ms) > 0).then_some(note.at)
}
