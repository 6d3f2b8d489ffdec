//! The rules for what a recipient sees of one sender's messages, if either app went back to a backup.
//!
//! The two apps' positions then part ways, so messages are matched by their bodies. Each restore of the
//! recipient ends one life of their screen, and the next life goes on from what the backup held. No
//! life may show a message twice.

use std::collections::{BTreeSet, VecDeque};

use harbor_scenario::Digest;
use rustc_hash::FxHashMap;

use crate::fault::Fault;
use crate::ledger::{Entry, Micros, NEVER, REPORT_WITHIN, clearly_before};
use crate::recipient::{Conversation, Mark, Sight};

/// What one position came to.
#[derive(Clone, Copy)]
struct Slot {
    first_marked: Micros,
    sight: Sight,
}

/// The indexes of the sends with each body, in send order.
type Bodies = FxHashMap<Digest, Vec<usize>>;

impl Conversation<'_> {
    pub fn judge_by_content(mut self, ended: Micros) {
        let mut bodies = Bodies::default();
        for (index, send) in self.sends.iter().enumerate() {
            bodies.entry(send.digest).or_default().push(index);
        }
        self.note_showings(&bodies);
        let (mut screen, mut began) = (Vec::new(), 0);
        for mark in self.marks {
            if let Sight::Undone { marks } = mark.sight {
                self.judge_life(&screen, &bodies, began..mark.at);
                screen.truncate(screen.len() - marks);
                began = mark.at;
            } else {
                screen.push(*mark);
            }
        }
        self.judge_life(&screen, &bodies, began..ended);
    }

    /// Of several sends with one body, the first to be reported delivered counts as the first shown.
    fn note_showings(&mut self, bodies: &Bodies) {
        let mut unshown = FxHashMap::<Digest, VecDeque<usize>>::default();
        for (&digest, indexes) in bodies {
            let mut indexes = indexes.clone();
            indexes.sort_by_key(|&index| (self.sends[index].is_refused(), self.sends[index].delivered));
            unshown.insert(digest, indexes.into());
        }
        for mark in self.marks {
            let Sight::Shown(digest) = mark.sight else { continue };
            let Some(waiting) = unshown.get_mut(&digest) else {
                self.fault(Fault::Altered, mark.place.pos);
                continue;
            };
            let is_sent = |&index: &usize| !clearly_before(mark.at, self.sends[index].sent);
            if let Some(index) = waiting.iter().position(is_sent).and_then(|place| waiting.remove(place)) {
                self.sends[index].shown = mark.at;
            }
        }
    }

    fn judge_life(&mut self, screen: &[Mark], bodies: &Bodies, life: std::ops::Range<Micros>) {
        let (mut slots, mut counts) = (Vec::<Slot>::new(), FxHashMap::<Digest, usize>::default());
        // The slots from the top of the screen.
        let (mut order, mut last_notice) = (Vec::new(), None);
        for &Mark { place, at, sight } in screen {
            match sight {
                Sight::Notice => {
                    last_notice = Some(at);
                    continue;
                }
                Sight::Shown(digest) if bodies.contains_key(&digest) => {
                    let earlier = counts.entry(digest).or_default();
                    match bodies[&digest].get(std::mem::replace(earlier, *earlier + 1)) {
                        Some(&index) if !clearly_before(at, self.sends[index].sent) => {}
                        _ if *earlier == 1 => self.fault(Fault::BeforeItsSend, place.pos),
                        _ => self.fault(Fault::ShownTwice, place.pos),
                    }
                }
                Sight::Forked => last_notice = Some(at),
                Sight::Vacant if counts.is_empty() => self.fault(Fault::FalseRestore, place.pos),
                Sight::Skipped if self.sends.iter().all(|send| clearly_before(at, send.replaceable)) => {
                    self.fault(Fault::SkippedWithoutCause, place.pos)
                }
                Sight::Above(below) => {
                    let is_new = slots
                        .get((place.pos as usize).wrapping_sub(1))
                        .is_some_and(|it| it.first_marked == at);
                    // Only a guess that was announced may be put right.
                    let may_move = is_new || last_notice.is_some();
                    match [below, place.pos].map(|pos| order.iter().position(|&it| it == pos)) {
                        [Some(to), Some(from)] if may_move && to < from => order[to..=from].rotate_right(1),
                        _ => self.fault(Fault::OutOfOrder, place.pos),
                    }
                    continue;
                }
                _ => {}
            }
            let Some(index) = (place.pos as usize).checked_sub(1) else {
                self.fault(Fault::Invented, place.pos);
                continue;
            };
            let is_next = index == slots.len();
            match (slots.get_mut(index), sight) {
                (None, _) if is_next => {
                    slots.push(Slot { first_marked: at, sight });
                    order.push(place.pos);
                }
                (None, _) => self.fault(Fault::GapUnmarked, place.pos),
                (Some(Slot { sight: Sight::Shown(_), .. }), Sight::Shown(_)) => {
                    self.fault(Fault::ShownTwice, place.pos)
                }
                (Some(Slot { sight: Sight::Shown(_), .. }), _) => {
                    self.fault(Fault::GapOverMessage, place.pos)
                }
                (Some(slot), _) => slot.sight = sight,
            }
            if matches!(sight, Sight::Missing)
                && let Some(slot) = slots.get(index)
                && self
                    .sent_by(slot.first_marked)
                    .all(|send| clearly_before(at, send.expiry.min(send.stopped)))
            {
                self.fault(Fault::MissingEarly, place.pos);
            }
        }
        self.judge_order(order.iter().map(|&pos| (pos, &slots[pos as usize - 1])), bodies, last_notice);
        self.judge_lives(order.iter().map(|&pos| (pos, &slots[pos as usize - 1])), bodies, &counts);
        self.judge_hidden_gaps(&slots, life.end);
        self.judge_open_gaps(&slots, life);
    }

    /// A message may stand below a later one only if a restore or a fork has been announced since it was sent, or if
    /// the later one has taken a place in a gap whose rest never came, and so could not show the fork.
    fn judge_order<'a>(
        &mut self,
        slots: impl Iterator<Item = (u64, &'a Slot)>,
        bodies: &Bodies,
        last_notice: Option<Micros>,
    ) {
        let (mut latest, mut latest_above_gap) = (0, 0);
        for (pos, slot) in slots {
            if matches!(slot.sight, Sight::Pending | Sight::Overdue | Sight::Missing) {
                latest_above_gap = latest_above_gap.max(std::mem::take(&mut latest));
            }
            let Sight::Shown(digest) = slot.sight else { continue };
            let Some(&[index]) = bodies.get(&digest).map(Vec::as_slice) else { continue };
            let is_of_its_life =
                clearly_before(self.sends[latest_above_gap].sent, self.sends[index].forgotten);
            let is_overtaken = index < latest || index < latest_above_gap && is_of_its_life;
            if is_overtaken && last_notice.is_none_or(|at| clearly_before(at, self.sends[index].sent)) {
                self.fault(Fault::OutOfOrder, pos);
            }
            latest = latest.max(index);
        }
    }

    /// No divider excuses a message that stands above its own ancestor, once all between them have come.
    fn judge_lives<'a>(
        &mut self,
        slots: impl Iterator<Item = (u64, &'a Slot)>,
        bodies: &Bodies,
        shown: &FxHashMap<Digest, usize>,
    ) {
        // A draft that one life dropped may have come from another.
        let is_link = |send: &Entry| {
            send.shown != NEVER
                && shown.contains_key(&send.digest)
                && send.withheld.min(send.expired).min(send.stopped) == NEVER
                && !send.may_have_gone
        };
        let mut above = BTreeSet::new();
        for (pos, slot) in slots {
            let Sight::Shown(digest) = slot.sight else { continue };
            let Some(&[index]) = bodies.get(&digest).map(Vec::as_slice) else { continue };
            let descends = |&later: &usize| {
                clearly_before(self.sends[later].sent, self.sends[index].forgotten)
                    && self.sends[index..=later].iter().all(is_link)
            };
            if above.range(index..).next().is_some_and(descends) {
                self.fault(Fault::OutOfOrder, pos);
            }
            above.insert(index);
        }
    }

    /// Each hidden gap needs a check-in of its own that could be replaced.
    fn judge_hidden_gaps(&mut self, slots: &[Slot], at: Micros) {
        let replaceable = self.sends.iter().filter(|send| !clearly_before(at, send.replaceable));
        let most = replaceable.map(|send| usize::from(send.lives)).sum();
        if let Some((pos, _)) =
            (1..).zip(slots).filter(|(_, it)| matches!(it.sight, Sight::Skipped)).nth(most)
        {
            self.fault(Fault::SkippedWithoutCause, pos);
        }
    }

    /// Nobody knows which message a gap stands for, so it has as long as any that was sent before it.
    fn judge_open_gaps(&mut self, slots: &[Slot], life: std::ops::Range<Micros>) {
        for (pos, slot) in (1..).zip(slots).filter(|(_, slot)| matches!(slot.sight, Sight::Pending)) {
            let expired = self.sent_by(slot.first_marked).map(Entry::missing_by).max().unwrap_or(NEVER);
            if expired == NEVER {
                self.fault(Fault::Invented, pos);
            } else if expired.max(slot.first_marked).max(life.start) + REPORT_WITHIN <= life.end {
                self.fault(Fault::MissingLate, pos);
            }
        }
    }

    fn sent_by(&self, at: Micros) -> impl Iterator<Item = &Entry> {
        self.sends.iter().take_while(move |send| !clearly_before(at, send.sent))
    }
}
