//! Leaving each open call with this dispatcher's gateway, so that none rests on their device alone.
//!
//! The gateway sends an untaken call on once no app that has it is attached. It gives a taken one back to an app that has
//! forgotten it, and sends that on if its dispatcher is revoked. Every gateway that has had a call is told what became of it,
//! and tells an app that has forgotten that.

use std::collections::BTreeSet;

use harbor_bundle::app::{CallName, Errand, OpenCall, Settled, Standby, ToNode};
use harbor_bundle::{Instant, Kind};
use harbor_region::NodeId;

use super::Client;
use super::dispatchers::Audience;
use crate::state::{CallCopy, Table};
use crate::wire::ToDispatcher;
use crate::{CallId, Error, Mark, Storage};

/// A call's id is a secret of those who can read it.
fn name_of(call: CallId) -> CallName {
    let hash = blake3::derive_key("harbor call name 1", &call.0.to_be_bytes());
    std::array::from_fn(|place| hash[place])
}

impl<S: Storage> Client<S> {
    /// While no calls are shown to anybody, the gateway sends untaken ones on as if this app had stopped.
    pub fn set_shows_calls(&mut self, shows: bool) {
        self.calls.are_hidden = !shows;
    }

    /// The call has come, or its marks have changed.
    pub(super) fn note_for_gateway(&mut self, call: CallId) {
        if self.calls.standbys.insert(call) {
            self.records.put(Table::Standby, call.0, &None::<NodeId>);
        }
        self.calls.untold.insert(call);
    }

    /// When all are told again: on a new attachment, once the marks that waited have been read.
    pub(super) fn standbys_deadline(&self) -> Option<Instant> {
        let is_due = self.calls.must_tell_all && self.is_dispatcher() && self.link.is_attached();
        is_due.then(|| self.calls.collects_until.unwrap_or(Instant::ZERO))
    }

    pub(super) fn tell_gateway(&mut self, now: Instant) -> Result<(), Error> {
        if !self.link.is_attached() {
            return Ok(());
        }
        if self.is_dispatcher() && self.calls.are_said_hidden != self.calls.are_hidden {
            self.calls.are_said_hidden = self.calls.are_hidden;
            self.tell_node(ToNode::Standby(Standby::Shows(!self.calls.are_hidden)));
        }
        let tells_all = self.standbys_deadline().is_some_and(|due| due <= now);
        let untold = std::mem::take(&mut self.calls.untold);
        let is_back = self.calls.must_tell_all;
        for call in if tells_all { self.calls.standbys.clone() } else { untold.clone() } {
            let word = self.standby_of(now, call)?;
            let is_open = matches!(word, Some(Standby::Open(_)));
            let (left_at, here): (Option<NodeId>, _) =
                (self.records.get(Table::Standby, call.0)?, self.away_at().unwrap_or(self.card().home));
            // A gateway that this app has left hears no more of it, and one that it is back at may have sent it on.
            let is_still_mine = matches!(word, Some(Standby::Open(OpenCall { letter: Some(_), .. })))
                && !untold.contains(&call);
            let was_left = left_at.is_some_and(|node| node != here || is_back && !is_still_mine);
            // Nor does a gateway hear of marks that colleagues make at another.
            let is_visiting = is_open && left_at != Some(here) && self.away_at().is_some();
            if (was_left || is_visiting) && self.is_dispatcher() {
                self.announce_marks(now, call)?;
                if is_visiting {
                    let word = ToDispatcher::Marks(call, self.shown_call(call)?.marks);
                    self.tell_dispatchers(now, Audience::Colleagues, Kind::Normal, &word);
                }
            }
            if let Some(word) = &word {
                self.tell_other_gateways(call, word, left_at, here)?;
            }
            // That it is over is said on two attachments, as a link or a node may lose the first.
            if !is_open && !untold.contains(&call) {
                self.calls.standbys.remove(&call);
                self.records.remove(Table::Standby, call.0);
            } else if left_at != is_open.then_some(here) {
                self.records.put(Table::Standby, call.0, &is_open.then_some(here));
            }
            word.into_iter().for_each(|word| self.tell_node(ToNode::Standby(word)));
        }
        if tells_all {
            self.calls.must_tell_all = false;
            self.tell_node(ToNode::Standby(Standby::NoMore));
            self.resubmit_onward(now)?;
        }
        Ok(())
    }

    fn tell_other_gateways(
        &mut self,
        call: CallId,
        word: &Standby,
        left_at: Option<NodeId>,
        here: NodeId,
    ) -> Result<(), Error> {
        let stored: BTreeSet<NodeId> = self.records.get_or_default(Table::LeftWith, call.0)?;
        let (mut all, last) = (stored.clone(), left_at.filter(|&node| node != here));
        let (me, marks) = (self.card(), self.stored_desk_call(call)?.unwrap_or_default().marks);
        all.extend(last);
        let (errand, others) = match word {
            // Any of them may keep a close or a take that these marks have undone.
            Standby::Open(open) => (
                Errand::Ask { name: open.name, version: open.version, marks: open.marks.clone() },
                if marks.is_empty() { last.into_iter().collect() } else { all.clone() },
            ),
            Standby::Settled(settled) => {
                // A colleague may have left it at the desk's home.
                all.extend(
                    [here].into_iter().chain(self.holders(&marks).contains(&me.key).then_some(me.home)),
                );
                (Errand::Settle(settled.clone()), all.clone())
            }
            _ => return Ok(()),
        };
        if all != stored {
            self.records.put(Table::LeftWith, call.0, &all);
        }
        for node in others.into_iter().filter(|&node| node != here) {
            self.tell_node(ToNode::Standby(Standby::For(node, errand.clone())));
        }
        Ok(())
    }

    /// `None` for one that an earlier release showed, and kept no copy of.
    fn standby_of(&self, now: Instant, call: CallId) -> Result<Option<Standby>, Error> {
        let Some(CallCopy { sealed, sent, .. }) = self.records.find(Table::CallCopy, call.0)? else {
            return Ok(None);
        };
        let (name, me, marks) =
            (name_of(call), self.card().key, self.stored_desk_call(call)?.unwrap_or_default().marks);
        let (mark, version) = (self.mark_of(&marks), marks.unix_s());
        let seal = |word| self.seal_to_dispatcher(&me, &word).map(|(letter, _)| letter);
        let told = if marks.is_empty() { None } else { seal(ToDispatcher::Marks(call, marks.clone())) };
        let letter = match mark {
            Mark::New => None,
            Mark::Taken if self.holders(&marks).contains(&me) => {
                seal(ToDispatcher::Mine { sealed: sealed.clone(), marks })
            }
            Mark::Taken | Mark::Closed => {
                let is_closed = mark == Mark::Closed;
                return Ok(Some(Standby::Settled(Settled { name, is_closed, version, letter: told })));
            }
        };
        Ok(Some(Standby::Open(OpenCall { name, sealed, age: now - sent, letter, version, marks: told })))
    }
}
