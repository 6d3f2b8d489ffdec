//! Receipts for the senders at a node whose disk is full.
//!
//! Such a node takes no mail, so their keepers hold it. But only those receipts release what fills the disk.
//! So the node asks to be shown them. The keepers keep them, and deliver them as usual once it has recovered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Kind, Lane, Mailbox};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::post::{self, Topic};

const ASK_EVERY: Duration = Duration::from_secs(20);
/// Of one question. They take turns.
const MOST_MAILBOXES: usize = 64;
/// Of a home and its heirs, the first so many in reach are asked.
const KEEPERS_ASKED: usize = 2;
/// About what a letter adds to a receipt.
const WRAPPING_BYTES: usize = 24;

#[derive(Serialize, Deserialize)]
enum Letter {
    Wanted(BTreeSet<Mailbox>),
    Shown(Vec<Bundle>),
}

/// It sets no deadline, as a node with a link has a turn in each second.
#[derive(Default)]
pub struct Receipts {
    next_question: Instant,
}

impl Receipts {
    pub fn drive<D: Disk>(&mut self, cx: &mut Context<D>) {
        for (from, letter) in post::take(cx, Topic::Receipts) {
            match letter {
                Letter::Wanted(mailboxes) => show(cx, from, &mailboxes),
                Letter::Shown(mut receipts) => {
                    receipts.retain(|it| it.envelope.kind == Kind::Receipt && it.envelope.is_within_limits());
                    cx.changes
                        .shown_receipts
                        .extend(receipts.iter().map(|it| (it.envelope.to, it.envelope.id())));
                    receipts.into_iter().for_each(|receipt| _ = cx.show_unstored(receipt));
                }
            }
        }
        if self.next_question <= cx.now && cx.custody.store_mut().is_out_of_room() {
            self.next_question = cx.now + ASK_EVERY;
            ask(cx);
        }
    }
}

fn ask<D: Disk>(cx: &mut Context<D>) {
    let mailbox = |sender| cx.directory.get(sender).map(|it| sender.mailbox(it.home));
    let mut mailboxes = Vec::from_iter(cx.custody.senders().filter_map(mailbox));
    take_turns(cx, &mut mailboxes);
    // One who is away may have foreseen no receipt.
    mailboxes.sort_by_key(|&it| !cx.directory.is_attended(it));
    let mut wanted = BTreeMap::<NodeId, BTreeSet<_>>::new();
    for mailbox in mailboxes.into_iter().filter(|it| !it.home.is_abroad()).take(MOST_MAILBOXES) {
        let keepers = [&mailbox.home].into_iter().chain(cx.routes.graph().plan().heirs(mailbox.home));
        for &keeper in keepers.filter(|&&it| it != cx.me && cx.routes.reaches(it)).take(KEEPERS_ASKED) {
            wanted.entry(keeper).or_default().insert(mailbox);
        }
    }
    wanted.into_iter().for_each(|(keeper, it)| post::send(cx, keeper, Topic::Receipts, &Letter::Wanted(it)));
}

fn show<D: Disk>(cx: &mut Context<D>, to: NodeId, mailboxes: &BTreeSet<Mailbox>) {
    let is_wanted = |&key: &Key| {
        cx.custody
            .index
            .get(key)
            .is_some_and(|it| it.first_lane() == Lane::Receipt && mailboxes.contains(&it.to))
    };
    let mut keys = Vec::from_iter((0..cx.custody.index.end() as u32).map(Key).filter(is_wanted));
    take_turns(cx, &mut keys);
    let (most_bytes, mut bytes) = (post::pace(cx, to).message_bytes, 0);
    let receipts = keys.into_iter().filter_map(|key| cx.custody.peek(cx.now, key));
    let receipts = Vec::from_iter(receipts.filter(|it| it.envelope.kind == Kind::Receipt).take_while(|it| {
        bytes += it.envelope.sealed.len() + WRAPPING_BYTES;
        bytes <= most_bytes
    }));
    if !receipts.is_empty() {
        post::send(cx, to, Topic::Receipts, &Letter::Shown(receipts));
    }
}

fn take_turns<D, T>(cx: &mut Context<D>, all: &mut [T]) {
    all.rotate_left((cx.ties.draw() % all.len().max(1) as u64) as usize);
}
