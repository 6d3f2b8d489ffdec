//! Asking over IP where somebody is whom gossip doesn't [cover](super::coverage).
//!
//! Her mail needs only her keeper. But a node that would send it by air may reach her by IP, and one that repeats it by IP
//! must know if it goes on by air. An answer is a node's word, and is soon forgotten.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::{Instant, Lane, Mailbox};
use harbor_region::NodeId;
use harbor_store::Disk;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::gossip::Message;
use super::{Note, Whereabouts};
use crate::context::Context;
use crate::custody::{Entry, Role, Sender};
use crate::post::Address;

/// No mailbox is asked about twice in a round.
const ROUND: Duration = Duration::from_secs(30);
const MEMORY: Duration = Duration::from_secs(4 * 3600);
/// Questions in a round, and answers that are remembered.
const MOST: usize = 8192;
/// Of the nodes on this one's own island that are asked, and of the claimants in an answer.
const FEW: usize = 8;

#[derive(Default)]
pub struct Inquiries {
    asked: FxHashSet<Mailbox>,
    round_ends: Instant,
    /// Those who are known only from an answer, and since when.
    learnt: VecDeque<(Instant, Sender)>,
}

#[derive(Serialize, Deserialize)]
pub enum Inquiry {
    Question {
        from: NodeId,
        about: Mailbox,
    },
    /// Each claimant who has moved, with their note's place and stamp.
    Answer {
        home: NodeId,
        notes: Vec<([u8; 8], NodeId, u64)>,
    },
}

/// The home, or else its first heir that IP reaches. Shelters tell that node too.
pub(super) fn informant<D>(cx: &Context<D>, home: NodeId) -> Option<NodeId> {
    cx.routes.graph().plan().heirs(home).iter().copied().find(|&node| cx.routes.reaches(node))
}

fn say<D>(cx: &mut Context<D>, node: NodeId, inquiry: Inquiry) {
    Address::of(node).send(cx, |to| Message::Inquiry(to, inquiry));
}

impl Whereabouts {
    /// Call it for a bundle that is about to leave.
    pub(super) fn inquire<D>(&mut self, cx: &mut Context<D>, entry: &Entry) {
        let (about, is_reached) = (entry.to, cx.routes.reaches(entry.course.target));
        let is_in_doubt = !is_reached || entry.is_own() && (entry.tries > 0 || entry.lane == Lane::Bulk);
        if cx.directory.coverage.covers_hint(about.hint) || entry.role == Role::Note || !is_in_doubt {
            return;
        }
        let Inquiries { asked, round_ends, .. } = &mut self.inquiries;
        if *round_ends <= cx.now {
            (*asked, *round_ends) = (FxHashSet::default(), cx.now + ROUND);
        }
        if asked.len() >= MOST || !asked.insert(about) {
            return;
        }
        let plan = cx.routes.graph().plan();
        let island = plan.islands()[plan.island_of(cx.me).index()].iter().copied();
        let mut nodes =
            Vec::from_iter(island.filter(|&node| !is_reached && cx.routes.reaches(node)).take(FEW));
        nodes.extend(informant(cx, about.home).filter(|node| !nodes.contains(node)));
        nodes.retain(|&node| node != cx.me);
        nodes.into_iter().for_each(|node| say(cx, node, Inquiry::Question { from: cx.me, about }));
    }

    pub(super) fn hear_inquiry<D: Disk>(&mut self, cx: &mut Context<D>, inquiry: Inquiry) {
        match inquiry {
            Inquiry::Question { from, about } => {
                let notes = cx.directory.claimants(about).filter_map(|it| {
                    let note = cx.directory.get(it.id)?.note.as_ref()?;
                    // Hearsay that was passed on would never be forgotten.
                    let is_witness = note.at == cx.me || informant(cx, about.home) == Some(cx.me);
                    is_witness.then_some((it.id.0, note.at, note.stamp_ms))
                });
                let notes = Vec::from_iter(notes.take(FEW));
                (!notes.is_empty()).then(|| say(cx, from, Inquiry::Answer { home: about.home, notes }));
            }
            Inquiry::Answer { home, notes } => {
                while let Some(&(since, id)) = self.inquiries.learnt.front()
                    && (cx.now - since > MEMORY || self.inquiries.learnt.len() > MOST)
                {
                    self.inquiries.learnt.pop_front();
                    cx.directory.forget_stranger(cx.custody.store_mut(), id);
                }
                for (id, at, stamp_ms) in notes.into_iter().take(FEW) {
                    let id = Sender(id);
                    self.inquiries.learnt.extend(cx.directory.get(id).is_none().then_some((cx.now, id)));
                    self.learn(cx, id, home, Note { at, stamp_ms, signed: None });
                }
            }
        }
    }
}
