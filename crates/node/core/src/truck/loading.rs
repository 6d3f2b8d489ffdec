//! A truck's questions to one node: first for its list, and then for what it lacks of that, the most urgent first.
//!
//! One question is out at a time, so a slow link beyond the stop is never flooded.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Kind, Lane};
use harbor_region::NodeId;
use harbor_store::Disk;

use super::cargo::{Cargo, MOST_COPIES};
use super::dock::{Answer, ITEM_BYTES, Item, Question};
use super::stops::Nodes;
use crate::context::Context;
use crate::post::{self, Topic};

const MOST_TRIES: u8 = 3;

pub struct Loading {
    pub node: NodeId,
    pub listing_time: Duration,
    began: Instant,
    /// See [`super::Stops::ways`].
    ways: Vec<Option<NodeId>>,
    /// `None` once the list is whole.
    next_key: Option<u32>,
    wanted: VecDeque<Item>,
    /// What has come of the first of those.
    sealed: Vec<u8>,
    /// The question that is out, and when to ask again.
    asked: Option<(u32, Instant)>,
    tries: u8,
}

impl Loading {
    pub fn new(now: Instant, node: NodeId, ways: Vec<Option<NodeId>>) -> Self {
        let (listing_time, wanted, sealed) = Default::default();
        Self {
            node,
            listing_time,
            began: now,
            ways,
            next_key: Some(0),
            wanted,
            sealed,
            asked: None,
            tries: 0,
        }
    }

    pub fn is_pointless(&self) -> bool {
        self.ways.iter().all(Option::is_none)
    }

    pub fn awaits(&self, node: NodeId, serial: u32) -> bool {
        node == self.node && self.asked.is_some_and(|it| it.0 == serial)
    }

    pub fn deadline(&self) -> Instant {
        self.asked.map_or(Instant::ZERO, |it| it.1)
    }

    /// False once it has finished, or given up.
    pub fn drive<D: Disk>(&mut self, cx: &mut Context<D>, cargo: &Cargo, serial: &mut u32) -> bool {
        if self.deadline() > cx.now {
            return true;
        }
        let pace = post::pace(cx, self.node);
        let question = if let Some(from_key) = self.next_key {
            let mut targets = Nodes::default();
            (0..)
                .zip(&self.ways)
                .filter(|it| it.1.is_some())
                .for_each(|(node, _)| targets.add(NodeId::at(node)));
            Question::List { targets, from_key }
        } else {
            while self.sealed.is_empty() && self.wanted.pop_front_if(|item| !cargo.wants(cx, item)).is_some()
            {
            }
            let mut room = Some(pace.message_bytes);
            let fits = |item: &&Item| {
                let had_room = room.is_some();
                room = room.and_then(|it| it.checked_sub(item.sealed_bytes as usize + ITEM_BYTES));
                had_room
            };
            let items = self.wanted.iter().take_while(fits).copied().collect();
            Question::Fetch { items, offset: self.sealed.len() as u32 }
        };
        if self.next_key.is_none() && self.wanted.is_empty() || self.tries == MOST_TRIES {
            return false;
        }
        (*serial, self.tries) = (serial.wrapping_add(1), self.tries + 1);
        self.asked = Some((*serial, cx.now + pace.first_wait * self.tries.into()));
        post::send(cx, self.node, Topic::ToDock, &(*serial, question));
        true
    }

    pub fn hear<D: Disk>(&mut self, cx: &mut Context<D>, cargo: &mut Cargo, answer: Answer) {
        match (answer, self.next_key) {
            (Answer::Page { items, next_key }, Some(asked)) if next_key.is_none_or(|next| next > asked) => {
                let is_sound = |item: &Item| item.sealed_bytes as usize <= Kind::Bulk.largest_sealed_bytes();
                self.wanted.extend(items.into_iter().filter(|item| is_sound(item) && cargo.wants(cx, item)));
                self.next_key = next_key.filter(|_| self.wanted.len() < MOST_COPIES);
                if self.next_key.is_none() {
                    self.wanted.make_contiguous().sort_by_key(|item| {
                        (item.lane, if item.lane == Lane::Bulk { item.sealed_bytes } else { 0 })
                    });
                    self.listing_time = cx.now - self.began;
                }
            }
            (Answer::Pieces(pieces), None) if !pieces.is_empty() => {
                pieces.into_iter().for_each(|piece| self.take(cx, cargo, piece))
            }
            _ => return,
        }
        (self.asked, self.tries) = (None, 0);
    }

    fn take<D: Disk>(&mut self, cx: &mut Context<D>, cargo: &mut Cargo, piece: Option<Bundle>) {
        let Some(&item) = self.wanted.front() else { return };
        let piece = piece.filter(|it| !it.envelope.sealed.is_empty());
        self.sealed.extend_from_slice(piece.as_ref().map_or(&[], |it| &it.envelope.sealed));
        if piece.is_some() && self.sealed.len() < item.sealed_bytes as usize {
            return;
        }
        self.wanted.pop_front();
        let sealed = std::mem::take(&mut self.sealed).into();
        if let Some((mut bundle, &Some(stop))) = piece.zip(self.ways.get(item.name.1.index())) {
            bundle.envelope.sealed = sealed;
            cargo.stow(cx, &item, bundle, stop);
        }
    }
}
