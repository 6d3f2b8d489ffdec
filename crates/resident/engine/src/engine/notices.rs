//! Reading the notice board, and posting to it.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::app::{Bulletin, BulletinId, BulletinRequest, ToNode};
use harbor_bundle::{Instant, ResidentKey};
use harbor_notice::{Board, LONGEST_LIFETIME_S, MOST_EACH, MOST_SHOWN, NoticeError, Signed, Signers};
use harbor_region::Plan;

use super::{Engine, Order};
use crate::api::{Cause, Notice, NoticeBoard, NoticeDraft, Problem};

/// A gateway takes a new poster's notices only once it runs the plan that names her, some seconds after that has come.
const DECLINED_PAUSE: Duration = Duration::from_secs(3);
/// A device that had no room may have some by then.
const WRITE_PAUSE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Notices {
    /// The plan and the identity that they were loaded for.
    loaded_for: Option<(Arc<Plan>, ResidentKey)>,
    board: Board,
    /// The resident's own that no gateway has yet.
    waiting: BTreeSet<BulletinId>,
    /// Those that have come, changed or gone since the last write, and when a write that failed is tried again.
    unwritten: BTreeSet<BulletinId>,
    writes_at: Instant,
    revision: u32,
    /// How many were up, at this revision and in this minute.
    counted: Option<((u32, u32), usize)>,
}

/// On this attachment.
#[derive(Default)]
pub(super) struct Exchange {
    has_asked: bool,
    is_whole: bool,
    offers_at: Option<Instant>,
}

impl Notices {
    fn insert(&mut self, signed: Signed) {
        let id = signed.id;
        if let Ok(displaced) = self.board.insert(signed) {
            displaced.iter().for_each(|it| _ = self.waiting.remove(&it.id));
            self.unwritten.extend(displaced.map(|it| it.id).into_iter().chain([id]));
            self.revision += 1;
        }
    }
}

impl Engine {
    /// Neither this device's clock nor its gateway's ends a notice alone.
    fn notice_time_s(&self) -> u32 {
        self.gateways_time_s().map_or(self.wall_s(), |it| it.min(self.wall_s()))
    }

    fn gateways_time_s(&self) -> Option<u32> {
        (self.client.as_ref()?.gateway_time(self.now)? - Instant::ZERO).as_secs().try_into().ok()
    }

    pub(super) fn list_notices(&self) -> Result<Vec<Notice>, Problem> {
        let (me, region) = self.viewer()?;
        let here = self.network.gateway().filter(|node| !node.is_abroad()).unwrap_or(me.home);
        Ok(self.notices.board.entries(&region.plan.region, here, self.notice_time_s()))
    }

    pub(super) fn post_notice(&mut self, draft: NoticeDraft) -> Result<(), Problem> {
        let (NoticeDraft { kind, place, near, hours, text, lifetime_s }, (me, region)) =
            (draft, self.viewer()?);
        let board = &self.notices.board;
        let place = match (place.trim(), board.signers().places(&me.key)) {
            (_, None) => return Err(Problem::invalid(NoticeError::Signature)),
            ("", Some([only])) => only.clone(),
            (place, _) => place.to_owned(),
        };
        let near = near.map(|name| region.warnable_named(&name)).transpose()?.map(|node| node.number());
        // Readers would take one that is dated too early for expired.
        let posted_s = self.gateways_time_s().unwrap_or(0).max(self.wall_s());
        let (hours, text) = (hours.trim().into(), text.trim().into());
        let mut notice =
            harbor_notice::Notice { posted_s, lead_s: 0, lifetime_s, kind, place, near, hours, text };
        match board.latest().get(&notice.topic()) {
            Some(last) => notice.lead_s = last.rank().0.saturating_add(1).saturating_sub(posted_s),
            None if lifetime_s == 0 => return Err(Problem::new(Cause::NotFound, "there is no such notice")),
            None => {}
        }
        let client = self.client.as_ref().ok_or_else(Problem::no_identity)?;
        let signed = client.sign_notice(&notice, board.signers()).map_err(Problem::invalid)?;
        // What it would push out may be up, or may be all that keeps another down.
        let is_needed = |it: &Signed| {
            it.slot != signed.slot && posted_s < it.notice.posted_s.saturating_add(LONGEST_LIFETIME_S)
        };
        if board.rival(&signed).is_some_and(is_needed) {
            return Err(Problem::invalid(format_args!(
                "an app may post {MOST_EACH} different notices in a week; update one of those"
            )));
        }
        self.take_back_identity()?;
        self.store.set_notices(&[(signed.id, Some((signed.bytes().to_vec(), true)))])?;
        self.notices.waiting.insert(signed.id);
        self.notices.insert(signed);
        self.held.notices.offers_at = Some(self.now);
        Ok(())
    }

    /// Sees each bulletin from the gateway. True if it was about notices alone.
    pub(super) fn hear_of_notices(&mut self, bulletin: &Bulletin) -> bool {
        let notices = &mut self.notices;
        match *bulletin {
            Bulletin::Notice(ref bytes) => Signed::open(bytes.clone(), notices.board.signers())
                .into_iter()
                .for_each(|it| notices.insert(it)),
            Bulletin::NoMoreNotices => self.held.notices.is_whole = true,
            Bulletin::Saved(id) if notices.waiting.remove(&id) => _ = notices.unwritten.insert(id),
            Bulletin::Declined { id, retry_after } if notices.waiting.contains(&id) => {
                self.held.notices.offers_at = Some(self.now + retry_after.unwrap_or(DECLINED_PAUSE))
            }
            _ => return false,
        }
        true
    }

    /// Call it after each input. A device with no room shows notices all the same.
    pub(super) fn drive_notices(&mut self) {
        let Some((plan, key)) = self.plan().cloned().zip(self.me.map(|it| it.key)) else { return };
        if self.notices.loaded_for.as_ref().is_none_or(|it| !Arc::ptr_eq(&it.0, &plan) || it.1 != key) {
            self.load_notices(plan, key);
        }
        // The gateway's plan may name more signers, and its word on that comes ahead of what calls wait for.
        if self.status.gateway_plan.is_some() && !self.is_at_host() {
            self.exchange_notices(key);
        }
        let Notices { board, waiting, unwritten, writes_at, .. } = &mut self.notices;
        if !unwritten.is_empty() && *writes_at <= self.now {
            let held = board.iter().filter(|it| unwritten.contains(&it.id));
            let held = held.map(|it| (it.id, Some((it.bytes().to_vec(), waiting.contains(&it.id)))));
            match self.store.set_notices(&Vec::from_iter(unwritten.iter().map(|&id| (id, None)).chain(held)))
            {
                Ok(()) => unwritten.clear(),
                Err(_) => *writes_at = self.now + WRITE_PAUSE,
            }
        }
        let at = (self.notices.revision, self.notice_time_s() / 60);
        if self.notices.counted.is_none_or(|(then, _)| then != at) {
            self.notices.counted = Some((at, self.list_notices().map_or(0, |it| it.len())));
        }
    }

    fn load_notices(&mut self, plan: Arc<Plan>, key: ResidentKey) {
        let (signers, notices) = (Signers::of(&plan.region), &mut self.notices);
        let is_same_identity = notices.loaded_for.as_ref().is_some_and(|it| it.1 == key);
        if !is_same_identity {
            // A store that can't be read is tried again with the next input.
            let Ok(stored) = self.store.notices() else { return };
            *notices = Notices { revision: notices.revision + 1, ..Notices::default() };
            notices.board.set_signers(signers);
            for (bytes, is_waiting) in stored {
                let id = BulletinId::of(&bytes);
                let kept = Signed::open(bytes.into(), notices.board.signers()).ok();
                let kept = kept.and_then(|it| notices.board.insert(it).ok());
                notices.waiting.extend(is_waiting.then_some(id));
                notices.unwritten.extend(kept.map_or(Some(id), |displaced| Some(displaced?.id)));
            }
        } else if *notices.board.signers() != signers {
            notices.unwritten.extend(notices.board.set_signers(signers).into_iter().map(|it| it.id));
            (notices.revision, self.held.notices) = (notices.revision + 1, Exchange::default());
        }
        notices.waiting.retain(|&id| notices.board.iter().any(|it| it.id == id));
        notices.loaded_for = Some((plan, key));
    }

    fn exchange_notices(&mut self, key: ResidentKey) {
        let (now_s, Notices { board, waiting, .. }, exchange) =
            (self.notice_time_s(), &self.notices, &mut self.held.notices);
        let mut send = |request| self.orders.push_back(Order::Send(ToNode::Bulletin(request)));
        let is_first = !std::mem::replace(&mut exchange.has_asked, true);
        if exchange.offers_at.take_if(|at| *at <= self.now).is_some() || is_first {
            // The network may have lost those that it once had.
            let is_recent =
                |it: &Signed| is_first && now_s < it.notice.posted_s.saturating_add(LONGEST_LIFETIME_S);
            let own =
                board.iter().filter(|it| it.signer == key && (waiting.contains(&it.id) || is_recent(it)));
            own.for_each(|it| send(BulletinRequest::Post(it.bytes().clone())));
        }
        if is_first && board.signers().keys().next().is_none() {
            exchange.is_whole = true;
        } else if is_first {
            let mut newest = Vec::from_iter(board.iter());
            newest.sort_by_key(|it| Reverse(it.rank()));
            send(BulletinRequest::Notices(newest.iter().take(MOST_SHOWN).map(|it| it.id).collect()));
        }
    }

    pub(super) fn notice_board(&self) -> NoticeBoard {
        let Notices { board, waiting, revision, counted, .. } = &self.notices;
        NoticeBoard {
            count: counted.map_or(0, |(_, count)| count),
            revision: *revision,
            is_whole: self.held.notices.is_whole,
            places: self.me.and_then(|me| board.signers().places(&me.key)).map(Vec::from),
            waiting: waiting.len(),
        }
    }
}
