//! The copies of apps' lists of unconfirmed messages.
//!
//! Only such a list tells a restored app of a message that it has forgotten. So a message counts as on two machines only once
//! its sender's list, as it was then or later, is on both. A page's earlier version stays at the holder until a later one is there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::URGENT_PAGES;
use harbor_region::NodeId;
use harbor_store::Disk;
use harbor_sync::Pace;

use super::Mirroring;
use super::holders::Original;
use crate::apps::{Apps, DepositId, Page};
use crate::context::Context;
use crate::custody::Sender;
use crate::post;

/// Pages go with the next message's copy. Otherwise they go after the first of these if "saved" waits for them, and after the
/// second if not. Each gathers several in one letter.
const RESPITES: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(2)];
/// On a slow way a text's copy would wait behind pages. So there they wait for the first of these after the last text, and at
/// most for the second.
pub const SLOW_WAITS: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(60)];
/// There they also wait after a page's own copy, so that one app's changes take about 1 kbit/s.
const TIME_A_BYTE: Duration = Duration::from_millis(8);
/// Of one page: the one that is safe, and those under way. The next waits for an answer.
const MOST_VERSIONS: usize = 3;

/// A resident's pages for emergencies, or the others.
pub type List = (Sender, bool);

#[derive(Default)]
pub struct Lists {
    /// The pages whose latest version is not known to be on a second disk.
    lagging: BTreeMap<Page, Lag>,
    by_age: BTreeSet<(List, u64, u16)>,
    /// Numbers the changes, so that a message doesn't wait for those that came after it.
    round: u64,
    is_round_taken: bool,
    /// The pages that have yet to be given, and when they are.
    ungiven: BTreeSet<Page>,
    due: Option<Instant>,
    /// On a slow way: until when they wait, and at the latest.
    wait: Option<[Instant; 2]>,
    /// The holders have changed, so every page is looked at.
    pub is_in_doubt: bool,
    had_mirror: bool,
}

/// A page's versions, oldest first. Each has the round of the first change that only it and later ones have, if any.
#[derive(Default)]
struct Lag(Vec<(DepositId, Option<u64>)>);

impl Lag {
    fn since(&self) -> Option<u64> {
        self.0.iter().find_map(|it| it.1)
    }
}

fn list_of((resident, number): Page) -> List {
    (resident, URGENT_PAGES.contains(&number))
}

impl Lists {
    /// The round that has all changes so far.
    pub fn take_round(&mut self) -> u64 {
        self.is_round_taken = true;
        self.round
    }

    /// The first round of which a change to this list is not yet on a second disk.
    pub fn lags_from(&self, list: List) -> u64 {
        let first = self.by_age.range((list, 0, 0)..).next();
        first.filter(|it| it.0 == list).map_or(u64::MAX, |it| it.1)
    }

    pub fn hurry(&mut self, now: Instant) {
        self.give_by(now + RESPITES[0]);
    }

    pub fn give_by(&mut self, due: Instant) {
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    pub fn deadline(&self) -> Option<Instant> {
        let usual = self.wait.map(|[until, latest]| until.min(latest)).or(self.due);
        if self.is_in_doubt { Some(Instant::ZERO) } else { usual }
    }

    pub fn hold_back<D>(&mut self, cx: &mut Context<D>, holder: NodeId, wait: Duration) {
        if holder != cx.me && post::pace(cx, holder) != Pace::LINK {
            let [until, latest] = self.wait.unwrap_or([cx.now, cx.now + SLOW_WAITS[1]]);
            self.wait = Some([until.max(cx.now + wait), latest]);
        }
    }

    pub fn note_given<D>(&mut self, cx: &mut Context<D>, holder: NodeId, bytes: u32) {
        self.hold_back(cx, holder, TIME_A_BYTE * bytes);
    }

    fn take(&mut self, page: Page) -> Lag {
        let lag = self.lagging.remove(&page).unwrap_or_default();
        lag.since().inspect(|&since| _ = self.by_age.remove(&(list_of(page), since, page.1)));
        lag
    }

    fn put(&mut self, page: Page, lag: Lag) {
        if let Some(since) = lag.since() {
            self.by_age.insert((list_of(page), since, page.1));
            self.lagging.insert(page, lag);
        }
    }
}

impl Mirroring {
    pub(super) fn drive_lists<D: Disk>(&mut self, cx: &mut Context<D>, apps: &mut Apps) {
        for (page, replaced) in apps.deposits.take_changed_pages() {
            self.review_page(cx, apps, page, &replaced, self.lists.round);
        }
        let has_mirror = cx.ties.mirror().is_some();
        if std::mem::take(&mut self.lists.is_in_doubt)
            | (std::mem::replace(&mut self.lists.had_mirror, has_mirror) != has_mirror)
        {
            for page in Vec::from_iter(apps.deposits.pages()) {
                self.review_page(cx, apps, page, &[], 0);
            }
        }
        let lists = &mut self.lists;
        lists.round += u64::from(std::mem::take(&mut lists.is_round_taken));
        lists.wait.take_if(|&mut [until, latest]| until.min(latest) <= cx.now);
        if lists.due.take_if(|due| *due <= cx.now && lists.wait.is_none()).is_some() {
            for page in std::mem::take(&mut lists.ungiven) {
                if let Some(Lag(versions)) = self.lists.lagging.get(&page)
                    && let Some(&(latest, _)) = versions.last().filter(|_| versions.len() <= MOST_VERSIONS)
                {
                    self.place(cx, apps, Original::Roster(latest));
                }
            }
        }
    }

    /// A holder has acknowledged this piece.
    pub(super) fn note_piece_copied<D: Disk>(&mut self, cx: &mut Context<D>, apps: &mut Apps, id: DepositId) {
        if let Some(page) = apps.deposits.page_of(id).filter(|page| self.lists.lagging.contains_key(page)) {
            self.review_page(cx, apps, page, &[], self.lists.round);
        }
    }

    fn review_page<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        apps: &mut Apps,
        page: Page,
        replaced: &[DepositId],
        round: u64,
    ) {
        let (Lag(mut versions), latest) = (self.lists.take(page), apps.deposits.latest(page));
        for &id in replaced {
            if versions.iter().all(|it| it.0 != id) {
                versions.insert(0, (id, None));
            }
        }
        versions.extend(
            latest.filter(|&id| versions.last().is_none_or(|it| it.0 != id)).map(|id| (id, Some(round))),
        );
        let safe = versions.iter().rposition(|it| self.is_safe(cx, it.0));
        let (mut kept, mut since) = (Vec::new(), None);
        for (place, &(id, its_round)) in versions.iter().enumerate() {
            since = since.or(its_round).filter(|_| Some(place) > safe);
            let is_given = self.holders.values().any(|it| it.given.contains_key(&Original::Roster(id)));
            if latest.is_some() && (place + 1 == versions.len() || Some(place) >= safe && is_given) {
                kept.push((id, since.take()));
            } else if apps.deposits.drop_former(id) {
                self.place(cx, apps, Original::Roster(id));
            }
        }
        if latest.is_some() && safe != Some(versions.len() - 1) {
            // With no safe version at all, every message waits.
            if round == 0 && safe.is_none() {
                kept[0].1 = Some(0);
            }
            self.lists.ungiven.insert(page);
            self.lists.give_by(cx.now + RESPITES[1] * u32::from(!self.sound.is_empty()));
            if self.saved.waits_for(list_of(page)) {
                self.lists.hurry(cx.now);
            }
        }
        self.lists.put(page, Lag(kept));
        self.saved.stir_listed(list_of(page), self.lists.lags_from(list_of(page)));
    }

    /// The second folder is lost with this machine, so it counts only where there is no mirror.
    fn is_safe<D>(&self, cx: &Context<D>, id: DepositId) -> bool {
        let counts = |node| node != cx.me || cx.ties.mirror().is_none();
        self.holders.iter().any(|(&node, it)| counts(node) && it.is_known_to_have(Original::Roster(id)))
    }
}
