//! Asking over IP where somebody is whom gossip doesn't [cover](super::coverage).
//!
//! Her mail needs only her keeper. But a node that would send it by air may reach her by IP, and one that repeats it by IP
//! must know if it goes on by air. An answer is a node's word, and is soon forgotten.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Instant, Lane, Mailbox};
use harbor_region::NodeId;
use harbor_routing::Errand;
use harbor_store::Disk;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::gossip::Message;
use super::{Note, Whereabouts};
use crate::context::Context;
use crate::custody::{Entry, Role, Sender};
use crate::post::Address;

/// No node asks about a mailbox twice in a round.
const ROUND: Duration = Duration::from_secs(30);
const MEMORY: Duration = Duration::from_secs(4 * 3600);
/// Questions in a round, and answers that are remembered.
const MOST: usize = 8192;
/// Of the claimants in an answer.
const FEW: usize = 8;

#[derive(Default)]
pub struct Inquiries {
    asked: FxHashSet<(NodeId, Mailbox)>,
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
    /// A question that floods, as no node in reach is sure to have been told.
    Search {
        from: NodeId,
        about: Mailbox,
    },
}

impl Inquiries {
    fn is_new(&mut self, now: Instant, from: NodeId, about: Mailbox) -> bool {
        if self.round_ends <= now {
            (self.asked, self.round_ends) = (FxHashSet::default(), now + ROUND);
        }
        self.asked.len() < MOST && self.asked.insert((from, about))
    }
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
    pub(super) fn inquire<D: Disk>(&mut self, cx: &mut Context<D>, entry: &Entry) {
        let (about, is_reached) = (entry.to, cx.routes.reaches(entry.course.target));
        let is_in_doubt = !is_reached || entry.is_own() && (entry.tries > 0 || entry.lane == Lane::Bulk);
        if cx.directory.coverage.covers_hint(about.hint) || entry.role == Role::Note || !is_in_doubt {
            return;
        }
        match informant(cx, about.home) {
            Some(node) if node != cx.me && self.inquiries.is_new(cx.now, cx.me, about) => {
                say(cx, node, Inquiry::Question { from: cx.me, about })
            }
            None if cx.routes.outlook(cx.now, about.home) != Outlook::Fast => self.search(cx, cx.me, about),
            _ => {}
        }
    }

    /// Call it for a bundle that has come to its target. Its keeper and all the heirs may have lost what they knew.
    pub fn inquire_as_keeper<D: Disk>(&mut self, cx: &mut Context<D>, entry: &Entry) {
        if !cx.directory.coverage.covers_hint(entry.to.hint)
            && entry.role != Role::Note
            && cx.directory.claimants(entry.to).next().is_none()
        {
            self.search(cx, cx.me, entry.to);
        }
    }

    /// Puts a node's question to every node that links with room lead to.
    fn search<D: Disk>(&mut self, cx: &mut Context<D>, from: NodeId, about: Mailbox) {
        if self.inquiries.is_new(cx.now, from, about) {
            (from != cx.me).then(|| self.hear_inquiry(cx, Inquiry::Question { from, about }));
            for neighbour in self.gossip.neighbours() {
                if !cx.routes.is_backed_up(neighbour, Errand::Word) {
                    say(cx, neighbour, Inquiry::Search { from, about });
                }
            }
        }
    }

    pub(super) fn hear_inquiry<D: Disk>(&mut self, cx: &mut Context<D>, inquiry: Inquiry) {
        match inquiry {
            Inquiry::Search { from, about } => self.search(cx, from, about),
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
