//! Newer plans for dispatchers in other counties, whose hosts have none to give them.
//!
//! Each of her letters names her plan under her signature. So a gateway can answer one that it can't open, and one from a
//! dispatcher who has yet to hear that she is no longer listed. Nothing is repeated, since she asks for whatever she still lacks.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::Outlook;
use harbor_bundle::{Instant, Kind};
use harbor_calls::letter::{PlanStep, heading};
use harbor_region::{Desk, NodeId};
use harbor_store::Disk;

use super::abroad::{is_keeper, post_letter};
use super::{Desks, place_of};
use crate::context::Context;

/// Letters that she wrote before a step could reach her draw no second one.
const SAME_STEP_GAP: Duration = Duration::from_secs(60);
/// A thief may have a former dispatcher's key, so each key draws only so many steps in an hour.
const MOST_STEPS: usize = 16;
const HOUR: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Plans {
    /// The serial of the newest plan that this node knew when it last looked.
    newest: Option<u64>,
    /// The serials that dispatchers have named since then, by their keys, with their homes.
    named: BTreeMap<[u8; 32], (NodeId, u64)>,
    /// When each was sent a step in the last hour, and after which serial.
    sent: BTreeMap<[u8; 32], Vec<(Instant, Option<u64>)>>,
}

impl Plans {
    pub fn note_named(&mut self, key: [u8; 32], home: NodeId, serial: u64) {
        self.named.insert(key, (home, serial));
    }

    /// She has asked outright, so she may have lost a step that has only just gone.
    pub fn note_asked(&mut self, key: [u8; 32]) {
        self.sent.get_mut(&key).into_iter().flatten().for_each(|(_, after)| *after = None);
    }
}

impl Desks {
    /// Sends one step to each dispatcher who has named an older plan, and to each one abroad when a new plan comes. True if
    /// any has gone.
    pub fn mail_plans<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        newest: u64,
        mut step_after: impl FnMut(u64) -> Option<Bytes>,
    ) -> bool {
        let (plans, graph) = (&mut self.plans, cx.routes.graph().clone());
        if let Some(former) = plans.newest.replace(newest).filter(|&former| former < newest) {
            for desk in &graph.plan().region.desks {
                if place_of(cx, desk).gateway.is_abroad() && is_keeper(cx, desk) {
                    plans.named.entry(desk.key).or_insert((desk.home, former));
                }
            }
            plans.sent.clear();
        }
        let named = std::mem::take(&mut plans.named);
        let mut mail = |(key, (home, after))| {
            let sent = plans.sent.entry(key).or_default();
            sent.retain(|&(at, _)| cx.now - at < HOUR);
            let is_repeat =
                sent.iter().any(|&(at, serial)| serial == Some(after) && cx.now - at < SAME_STEP_GAP);
            let delta = step_after(after).filter(|_| !is_repeat && sent.len() < MOST_STEPS)?;
            sent.push((cx.now, Some(after)));
            let (desk, [a, b, c, d, ..]) =
                (Desk { name: String::new(), key, home }, cx.ties.draw().to_le_bytes());
            let step = PlanStep { nonce: [a, b, c, d], newest, delta };
            let sealed =
                step.close(self.abroad.keys.as_ref()?, heading(PlanStep::FORM, cx.me.number()), &key)?;
            // A radio carries no more of a plan than it would of a text.
            let place = place_of(cx, &desk).gateway;
            let is_cheap = place.is_abroad() && cx.routes.outlook(cx.now, place) == Outlook::Fast;
            let mut kinds = [Kind::Normal].into_iter().chain(is_cheap.then_some(Kind::Bulk));
            let kind = kinds.find(|kind| sealed.len() <= kind.largest_sealed_bytes());
            let id = kind.and_then(|kind| post_letter(cx, &desk, kind, sealed));
            cx.tally.count(if id.is_some() { "plans_sent_abroad" } else { "plans_unsent_abroad" });
            id
        };
        named.into_iter().filter_map(&mut mail).count() > 0
    }
}
