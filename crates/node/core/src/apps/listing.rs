//! A message is called saved only together with the pages of [`deposits`](super::deposits) that list it.
//!
//! A text whose page has no room waits in its app. An emergency is stored and sent at once all the same, and brings room for
//! its page that lists alone can't take. Only the word "saved" waits, until its app has left the page again.

use std::time::Duration;

use harbor_bundle::app::{Obstacle, ToApp, URGENT_PAGES, list_page};
use harbor_bundle::{BundleId, Kind, Mailbox};
use harbor_store::Disk;

use super::deposits::Depositor;
use super::postponed::Need;
use super::{AppId, Apps};
use crate::context::Context;
use crate::custody::{Ack, Claim};

/// The bit that all later pages for emergencies share. Those before it list a thousand.
const LAST_BIT: u16 = 63;
/// The second wait before an app is asked again for a page that may never fit. It doubles up to the longest.
const PAGE_WAITS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(256)];

/// What has become of the list of an app that is attached.
#[derive(Default)]
pub struct Listing {
    /// A page has found no room, so its texts are put off until it is asked to submit all again.
    lacks_page: bool,
    /// A bit for each page for emergencies whose latest version has found no room.
    lacking_urgent: u64,
    /// One of its emergencies has been stored here.
    has_emergency: bool,
    /// The next wait before it is asked for such a page.
    page_wait: Duration,
}

impl Listing {
    fn note_piece(&mut self, sealed: &[u8], is_kept: bool) {
        self.lacks_page |= !is_kept;
        let Some(number) = list_page(sealed).filter(|it| URGENT_PAGES.contains(it)) else { return };
        let bit = (number - URGENT_PAGES.start).min(LAST_BIT);
        if !is_kept {
            self.lacking_urgent |= 1 << bit;
        } else if bit < LAST_BIT {
            self.lacking_urgent &= !(1 << bit);
        }
    }

    /// The app has been asked to submit all again, and leaves every page first.
    pub(super) fn note_recall(&mut self) {
        self.lacks_page = false;
        self.lacking_urgent &= !(1 << LAST_BIT);
    }
}

impl Apps {
    /// They go before any mail, which the app may need them for.
    pub(super) fn hand_back(&mut self, app: AppId) {
        for (_, sealed) in
            self.sessions.resident(app).map(|resident| self.deposits.of(resident)).unwrap_or_default()
        {
            self.tell(app, ToApp::Deposit(sealed));
        }
    }

    pub(super) fn deposit<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        app: AppId,
        sealed: &[u8],
        replaces: bool,
    ) {
        self.make_room_for_deposits(cx);
        let Some(session) = self.sessions.get_mut(app) else { return };
        let whose = Depositor {
            resident: session.resident,
            home: session.mailbox.home,
            has_emergency: session.listing.has_emergency,
        };
        session
            .listing
            .note_piece(sealed, self.deposits.add(cx.custody.store_mut(), whose, sealed, replaces));
    }

    /// Whether a message of this app's may be stored. For a text, its list must be on the way to the disk.
    pub(super) fn has_listed<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId, kind: Kind) -> bool {
        let Some(session) = self.sessions.get(app) else { return false };
        matches!(kind, Kind::Receipt | Kind::UrgentReceipt | Kind::Emergency)
            || self.deposits.write_list(cx.custody.store_mut(), session.resident, false)
                && !session.listing.lacks_page
    }

    /// For an emergency that is stored. Its pages are written after it, so that they never take its room.
    pub(super) fn acknowledge_emergency<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        app: AppId,
        id: BundleId,
        to: Mailbox,
    ) {
        let Some(session) = self.sessions.get_mut(app) else { return };
        let sender = session.resident;
        let listing = &mut session.listing;
        let is_first = !std::mem::replace(&mut listing.has_emergency, true);
        if self.deposits.write_list(cx.custody.store_mut(), sender, true) && listing.lacking_urgent == 0 {
            listing.page_wait = Duration::ZERO;
            return cx.custody.acknowledge(Ack::ToApp(app, id));
        }
        cx.tally.count("emergency_unlisted");
        let has_new_room = is_first && listing.lacking_urgent != 0;
        let need = Need { sender, claim: Claim::FirstEmergency, bytes: 0, to };
        if self.postponed.await_page(cx.now, app, need, listing.page_wait) {
            listing.page_wait = (2 * listing.page_wait).clamp(PAGE_WAITS[0], PAGE_WAITS[1]);
        }
        self.tell(app, ToApp::Postponed { id, cause: Obstacle::Room });
        // The listing notes no recall, as texts whose pages were refused may be just behind this emergency.
        if has_new_room {
            self.tell(app, ToApp::Resubmit);
        }
    }
}
