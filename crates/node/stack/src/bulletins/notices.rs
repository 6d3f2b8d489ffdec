//! Notices, between their spreading and this node's store, apps and driver. Their records are written as bulletins' are.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bytes::Bytes;
use harbor_bundle::app::{Bulletin, BulletinId};
use harbor_bundle::{Instant, ResidentKey};
use harbor_node::BULLETIN_RECORD;
use harbor_notice::{Entry, MOST_SHOWN};
use harbor_notices::{Change, Posted};
use harbor_store::Disk;

use super::{App, Bulletins};

/// The start of a notice's record. No alert's or plan's has this second byte.
pub(super) const RECORD: [u8; 2] = [BULLETIN_RECORD, 0x4e];

impl Bulletins {
    /// The app is then also given each new one.
    pub(super) fn send_notices(&mut self, app: App, has: &[BulletinId]) {
        let (board, has) = (self.notices.get_mut().board(), BTreeSet::from_iter(has));
        let mut newest = Vec::from_iter(board.iter());
        newest.sort_by_key(|it| Reverse(it.rank()));
        let lacking = newest.into_iter().take(MOST_SHOWN).filter(|it| !has.contains(&it.id));
        let all = lacking.map(|it| Bulletin::Notice(it.bytes().clone())).chain([Bulletin::NoMoreNotices]);
        self.outputs.extend(all.map(|it| (app, it)));
        self.notice_readers.insert(app);
    }

    pub(super) fn post_notice(&mut self, now: Instant, app: App, key: &ResidentKey, signed: &Bytes) {
        let id = BulletinId::of(signed);
        let declined = |retry_after| (app, Bulletin::Declined { id, retry_after });
        match self.notices.get_mut().post(now, key, signed.clone()) {
            Posted::Taken => _ = self.unconfirmed.insert((id, app)),
            Posted::Early(wait) => self.outputs.push_back(declined(Some(wait))),
            Posted::Refused => self.outputs.push_back(declined(None)),
        }
    }

    /// Call it before [`Self::drive`], which writes. True if it may have something new for a carrier or the store.
    pub fn drive_notices(&mut self, now: Instant) -> bool {
        let has_news = self.notices.get_mut().drive(now);
        while let Some(change) = self.notices.get_mut().poll_change() {
            self.have_notices_changed = true;
            match change {
                Change::Keep(id, signed) => {
                    self.keep(now, id, [&RECORD[..], &signed].concat());
                    self.outputs.extend(
                        self.notice_readers.iter().map(|&app| (app, Bulletin::Notice(signed.clone()))),
                    );
                }
                Change::Forget(id) => self.forget(id),
            }
        }
        has_news
    }
}

impl<D: Disk> crate::Stack<D> {
    /// The notices for a newcomer's page, if they have changed. Her own clock leaves out those that have expired.
    pub fn poll_notices(&mut self) -> Option<Vec<Entry>> {
        std::mem::take(&mut self.bulletins.have_notices_changed).then_some(())?;
        Some(self.bulletins.notices.get_mut().board().entries(&self.config.plan.region, self.config.id, 0))
    }
}
