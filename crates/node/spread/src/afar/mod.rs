//! Alerts for those who have crossed a county line. docs/internals/counties.md has the rules.
//!
//! A gateway *follows* each county whose alerts one of its apps wants. It asks a node of that county, which answers, and
//! then tells it of each change. So a change crosses the border once for each such gateway, however many people are there.
//! The gateway has no plan to check them by, and leaves that to the apps.

mod following;
mod serving;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_alert::SignersDigest;
use harbor_bundle::Instant;
use harbor_bundle::app::{Bulletin, BulletinId};
use harbor_region::{CountyCode, NodeId, Plan};
use rand::Rng;
use serde::{Deserialize, Serialize};

use self::following::Following;
use self::serving::Serving;
use crate::shelf::Alerts;

/// Of one county's alerts. Those that others have replaced are the first to be left out.
const MOST_LISTED: usize = 1024;

#[derive(Serialize, Deserialize)]
enum Letter {
    Ask(Ask),
    Answer(Answer),
}

#[derive(Serialize, Deserialize)]
struct Ask {
    /// The gateway's full name.
    from: NodeId,
    /// Random, so that only a node on the way could forge an answer.
    token: [u8; 8],
    /// On the gateway's own clock.
    asked_ms: u64,
    /// Of the list that it has, if any.
    digest: Option<[u8; 8]>,
    lacks: Vec<BulletinId>,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    token: [u8; 8],
    /// The gateway's clock read at least this when it was written, so no delay makes old word look new.
    as_of_ms: u64,
    digest: [u8; 8],
    /// Unless the gateway has it.
    list: Option<List>,
    /// Each in the form that nodes pass on.
    alerts: Vec<(BulletinId, Bytes)>,
}

/// All of a county's alerts, with their ages in seconds, in the order in which an app must get them.
#[derive(Clone, Serialize, Deserialize)]
struct List {
    signers: SignersDigest,
    alerts: Vec<(BulletinId, u32)>,
}

/// A letter for a node of another county.
pub struct Mail {
    pub to: NodeId,
    /// Whoever stands in for that node will do.
    pub is_for_heirs: bool,
    pub letter: Bytes,
}

#[derive(Default)]
pub struct Afar {
    followed: BTreeMap<CountyCode, Following>,
    serving: Serving,
    mail: VecDeque<Mail>,
    news: VecDeque<(CountyCode, Bulletin)>,
}

fn milliseconds(time: Instant) -> u64 {
    (time - Instant::ZERO).as_millis() as u64
}

impl Letter {
    fn mail(self, to: NodeId) -> Mail {
        let letter = postcard::to_extend(&self, Vec::new()).expect("a vector always has room").into();
        Mail { to, is_for_heirs: matches!(self, Self::Ask(_)), letter }
    }
}

impl List {
    fn ids(&self) -> impl Iterator<Item = BulletinId> {
        self.alerts.iter().map(|&(id, _)| id)
    }
}

impl Afar {
    /// An app wants the alerts of the county of this node, which it gives by its full name. Returns what is known so far.
    pub fn follow(&mut self, now: Instant, plan: &Plan, node: NodeId, rng: &mut impl Rng) -> Vec<Bulletin> {
        let Some(county) = node.county().filter(|&it| plan.region.county(it).is_some()) else {
            return Vec::new();
        };
        let following = self.followed.entry(county).or_insert_with(|| Following::new(now, county, rng));
        following.want(now, node);
        following.for_apps(now, 0)
    }

    /// False if it is malformed.
    pub fn handle_letter(&mut self, now: Instant, plan: &Plan, letter: &[u8]) -> bool {
        match postcard::from_bytes(letter) {
            Ok(Letter::Ask(ask)) if ask.from.county().is_some_and(|it| plan.region.county(it).is_some()) => {
                self.serving.hear(now, ask)
            }
            Ok(Letter::Answer(answer)) => {
                if let Some((&county, following)) = self.followed.iter_mut().find(|it| it.1.awaits(&answer)) {
                    self.news.extend(following.hear(now, answer).into_iter().map(|it| (county, it)));
                }
            }
            _ => return false,
        }
        true
    }

    /// This node's own alerts, or their signers, may have changed.
    pub fn handle_change(&mut self, now: Instant) {
        self.serving.handle_change(now);
    }

    pub fn drive(&mut self, now: Instant, plan: &Plan, me: NodeId, alerts: &Alerts) {
        if self.deadline().is_none_or(|at| now < at) {
            return;
        }
        let Some(code) = plan.code() else { return *self = Self::default() };
        self.followed.retain(|&county, it| it.is_wanted(now) && plan.region.county(county).is_some());
        let asks = self.followed.values_mut().filter_map(|it| it.poll_ask(now, me.in_county(code)));
        self.mail.extend(asks.map(|(to, ask)| Letter::Ask(ask).mail(to)));
        let answers = self.serving.poll_answers(now, alerts).into_iter();
        self.mail.extend(answers.map(|(to, answer)| Letter::Answer(answer).mail(to)));
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.followed.values().map(Following::deadline).chain(self.serving.deadline()).min()
    }

    pub fn poll_mail(&mut self) -> Option<Mail> {
        self.mail.pop_front()
    }

    /// For the apps that follow that county.
    pub fn poll_news(&mut self) -> Option<(CountyCode, Bulletin)> {
        self.news.pop_front()
    }
}

/// A time that [`milliseconds`] gave.
fn instant(time_ms: u64) -> Instant {
    Instant::ZERO + Duration::from_millis(time_ms)
}
