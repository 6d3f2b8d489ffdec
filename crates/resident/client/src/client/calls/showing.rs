//! What a dispatcher is shown: a function of a call and the plan, told as events wherever it differs from the last time.

use std::cmp::Reverse;
use std::time::Duration;

use harbor_bundle::{Instant, Kind, Mailbox, ResidentKey};
use harbor_calls::{Call, Marks, Name, Word};
use harbor_region::NodeId;

use super::desk::Opened;
use super::table::{Cause, Kept, Shown, Told, name_of};
use super::{Client, earlier_by};
use crate::clock::TOLERANCE;
use crate::wire::{Remark, ToCaller};
use crate::{CallEvent, CallId, Error, Mark, ShownCall, Storage};

/// Later words may overtake the first. If it has not come by then, another desk must have it.
const OVERTAKING_TIME: Duration = Duration::from_secs(30);

impl<S: Storage> Client<S> {
    /// Returns its caller, if she had asked for her forgotten calls before a word of those came here.
    pub(super) fn show(
        &mut self,
        now: Instant,
        kept: &mut Kept,
        cause: Cause,
    ) -> Result<Option<Mailbox>, Error> {
        self.read_earlier_letters(kept);
        self.read_dispatchers(kept);
        let (mut shown, mut unshown) = (Vec::new(), Vec::new());
        let twins = self.twins(&kept.call, &kept.call);
        for (&name, word) in &kept.call.words {
            if let Some(word) = self.shown_word(name)? {
                shown.push((name, word));
            } else if !self.calls.sync.is_hidden
                && !self.calls.sync.doubted.contains_key(&name)
                && twins.iter().all(|twins| name_of(twins.by_tag) != name)
                && let Some(opened) = self.open_word(name, word)
            {
                unshown.push((self.age_of_word(now, name, &kept.call, &opened, cause), name, opened));
            }
        }
        // Words from a clock that is faster than ours have no age yet.
        let later = Some(self.reckoned(now) + super::caller::MEMORY);
        unshown.sort_by_key(|(age, name, it)| {
            (*name != kept.name, Reverse((*age, it.text.age(later, *age))), kept.call.words[name].unix_s)
        });
        let known = shown.len();
        for (age, name, opened) in unshown {
            // All of a call's words are one caller's, under whichever key each came.
            let caller = shown.iter().find(|(_, it)| it.mailbox == opened.mailbox).map(|(_, it)| it.caller);
            if self.is_own_call(opened.id) && kept.call.words[&name].statements.is_empty() {
                kept.call.join(&self.declined(name));
            }
            self.sign_call(&mut kept.call, &opened);
            shown.push((name, self.show_word(now, &mut kept.call, &opened, (age, cause), caller)?));
        }
        if known > 0
            && (cause == Cause::Letter || self.plan.as_deref().is_some_and(|it| kept.call.is_open(it)))
        {
            self.name_call(&mut kept.call)?;
        }
        let (me, mut forgetful) = (self.card().key, None);
        let is_mine = kept
            .call
            .words
            .values()
            .map(Word::marks)
            .any(|marks| self.mark_of(&marks) == Mark::Taken && self.holders(&marks).contains(&me));
        for (place, (name, mut word)) in shown.into_iter().enumerate() {
            let (before, takers, is_new) = (word.told.clone(), word.takers.clone(), place >= known);
            self.tell_changes(&kept.call, name, &mut word, cause != Cause::Deed);
            self.tell_claims(kept, name, &word);
            // Her own call has reached no desk by reaching her.
            if !self.is_own_call(word.id) || word.told.mark != Mark::New {
                kept.call.shown_at.insert(self.own_desk());
            }
            if is_new && is_mine && word.told.mark == Mark::New {
                self.add_remark(kept, &Remark::Holds { word: word.id, unix_s: self.reckoned_s(now) });
            }
            let is_forgotten = self.forgetting_of(word.mailbox)?.is_some_and(|(at, _)| word.sent < at);
            if is_new && is_forgotten {
                forgetful = Some(word.mailbox);
            }
            // Whoever made these marks may have told only an earlier life of her app.
            let may_lack_marks = match cause {
                Cause::Delivery(delivered, ..) => is_new && delivered == name,
                Cause::Gateway => !is_new && is_forgotten,
                Cause::Deed | Cause::Letter => false,
            };
            if may_lack_marks && word.told.marks != before.marks {
                self.send_marks_to_caller(now, &word);
            }
            if is_new || word.told != before || word.takers != takers {
                self.put_word(name, kept.name, Some(word));
            }
        }
        let has_words = |word: &Word| !word.sealed.is_empty();
        if kept.call.words.values().any(has_words) && !kept.call.words.get(&kept.name).is_some_and(has_words)
        {
            self.calls.sync.headless.entry(kept.name).or_insert(now + OVERTAKING_TIME);
        } else {
            self.calls.sync.headless.remove(&kept.name);
        }
        self.read_remarks(now, kept, &twins).map(|()| forgetful)
    }

    fn show_word(
        &mut self,
        now: Instant,
        call: &mut Call,
        opened: &Opened,
        (age, cause): (Duration, Cause),
        caller: Option<u64>,
    ) -> Result<Shown, Error> {
        let (Opened { id, mailbox, secret, text, .. }, (name, answer)) =
            (opened, self.name_word(call, opened)?);
        let is_unanswered = call.shown_at.is_empty() && !self.is_own_call(*id);
        match cause {
            Cause::Delivery(word, sent, kind) if word == name_of(*id) => {
                self.answer_call(opened, &answer, kind, now - sent)
            }
            _ if is_unanswered || answer == ToCaller::ShownUnnamed => {
                self.answer_call(opened, &answer, Kind::UrgentReceipt, age)
            }
            // She has had her answer from the desk that showed it first.
            _ => {}
        }
        let caller = caller.unwrap_or_else(|| self.number_caller(opened, name.as_deref() == Some("")));
        let (gateway, may_be_elsewhere) = (text.gateway.unwrap_or(mailbox.home), self.may_be_elsewhere(call));
        self.note_call_of(*mailbox, *id)?;
        self.tell(CallEvent::Shown(Box::new(ShownCall {
            call: *id,
            follows: text.follows,
            sender: text.signer(*mailbox),
            caller,
            name: name.filter(|name| !name.is_empty()),
            position: text.position.and_then(|fix| fix.spot(self.origin(), self.node(gateway))),
            gateway,
            words: text.words.clone(),
            need: text.need,
            has_waited: text.has_waited,
            age,
            may_be_older: !matches!(cause, Cause::Delivery(..)) && self.may_be_older(now, call, opened, age),
            is_walk_up: text.is_walk_up,
            may_be_elsewhere,
        })));
        let unplaced = self.node(gateway).is_none().then_some((gateway, text.position));
        let told = Told {
            marks: Marks::default(),
            mark: Mark::New,
            may_be_elsewhere,
            is_elsewhere: false,
            unplaced,
        };
        Ok(Shown {
            id: *id,
            mailbox: *mailbox,
            secret: secret.clone(),
            told,
            caller,
            sent: earlier_by(now, age),
            takers: Vec::new(),
        })
    }

    fn tell_changes(&mut self, whole: &Call, name: Name, word: &mut Shown, is_by_others: bool) {
        let (call, told, marks) = (word.id, &mut word.told, whole.words[&name].marks());
        if let Some((gateway, fix)) = told.unplaced.take_if(|(gateway, _)| self.node(*gateway).is_some()) {
            let position = fix.and_then(|fix| fix.spot(self.origin(), self.node(gateway)));
            self.tell(CallEvent::Placed { call, gateway, position });
        }
        if !told.may_be_elsewhere && self.may_be_elsewhere(whole) {
            told.may_be_elsewhere = true;
            self.tell(CallEvent::MayBeElsewhere { call });
        }
        let (here, mut desks) = (self.own_desk(), self.desks().iter().filter(|_| !told.is_elsewhere));
        if let Some(other) = desks.find(|desk| desk.home != here && whole.shown_at.contains(&desk.home)) {
            told.is_elsewhere = true;
            self.tell(CallEvent::Elsewhere { call, desk: ResidentKey(other.key) });
        }
        let mark = self.mark_of(&marks);
        let takers = if mark == Mark::Taken { self.holders(&marks) } else { Vec::new() };
        if (mark, &marks, &takers) != (told.mark, &told.marks, &word.takers) {
            let by = match mark {
                Mark::Closed => {
                    let closers = marks.holders().filter(|&by| marks.only(by).mark() == mark);
                    closers.map(|by| self.any_dispatcher(by)).collect()
                }
                Mark::New | Mark::Taken => takers.clone(),
            };
            self.tell(CallEvent::Marked { call, mark, by, unix_s: marks.unix_s() });
            self.tell_marks(call, &marks);
            if is_by_others && mark == Mark::New && told.mark != Mark::New {
                self.tell(CallEvent::PutBack { call });
            }
            (told.mark, told.marks, word.takers) = (mark, marks, takers);
        }
    }

    /// A claim is told once, while its word needs a person and no mark of its dispatcher's is known.
    fn tell_claims(&mut self, Kept { call, read, .. }: &mut Kept, name: Name, word: &Shown) {
        for (_, by, mark) in call.claims().filter(|&(claimed, ..)| claimed == name) {
            let (marks, mut print) = (&word.told.marks, name);
            let claimant = match mark {
                Mark::Closed if word.told.mark == Mark::New && marks.only(by).is_empty() => {
                    print.reverse();
                    Some(self.any_dispatcher(by))
                }
                Mark::Taken if marks.is_empty() => self.dispatcher(by),
                _ => None,
            };
            if let Some(by) = claimant.filter(|_| read.insert(print)) {
                self.tell(CallEvent::Claimed { call: word.id, mark, by });
            }
        }
    }

    fn may_be_elsewhere(&self, call: &Call) -> bool {
        let mut desks = call.stops.keys().map(|stop| stop.desk).chain(call.shown_at.iter().copied());
        desks.any(|desk| desk != self.own_desk())
            || self.is_last_resort() && call.stops.is_empty()
            || self.has_remark(call, &Remark::Late)
    }

    /// A desk goes by the home that the plan gives its dispatchers.
    pub(super) fn own_desk(&self) -> NodeId {
        let me = self.card();
        self.listed(&me.key).map_or(me.home, |mailbox| mailbox.home)
    }

    /// Unix time as colleagues can agree on it, though one's own clock be wrong, or one's gateway's. Unless the first is
    /// known to be right, it is the middle one of those two and the latest among that gateway's neighbours.
    pub(super) fn reckoned(&self, now: Instant) -> Instant {
        // What the last gateway's clock read misses any time that the app has been closed since.
        match self.link.is_attached() {
            true => self.true_time(now).unwrap_or_else(|| {
                let gateways = self.gateways_wall(now);
                self.wall(now).min(self.neighbours_time(now).unwrap_or(gateways)).max(gateways)
            }),
            false => self.wall(now),
        }
    }

    pub(super) fn reckoned_s(&self, now: Instant) -> u32 {
        (self.reckoned(now) - Instant::ZERO).as_secs().try_into().unwrap_or(u32::MAX)
    }

    pub(super) fn reckoned_s_before(&self, now: Instant, age: Duration) -> u32 {
        self.reckoned_s(now).saturating_sub(age.as_secs().try_into().unwrap_or(u32::MAX))
    }

    fn gateways_uptime_s(&self, now: Instant) -> Option<(u64, i64)> {
        let (run, uptime) = self.clock.as_ref().filter(|_| self.link.is_attached())?.gateways_uptime(now)?;
        Some((run, (uptime - Instant::ZERO).as_secs().cast_signed()))
    }

    /// The ages that a word with no date of its own can have, by what desks have reckoned. The least is the likeliest.
    fn reckoned_ages(&self, now: Instant, call: &Call, name: Name) -> Vec<Duration> {
        let Some(first) = call.words.get(&name).and_then(|word| word.unix_s) else { return Vec::new() };
        let (mut dates, uptime) = (vec![first], self.gateways_uptime_s(now));
        for remark in call.replies.iter().filter_map(|sealed| self.open_remark(sealed)) {
            let Remark::MayDate { word, unix_s, counted } = remark else { continue };
            match counted.zip(uptime) {
                _ if name_of(word) != name => {}
                Some(((run, then_s), (this_run, now_s))) if run == this_run => {
                    return vec![Duration::from_secs(now_s.saturating_sub(then_s).try_into().unwrap_or(0))];
                }
                _ => dates.push(unix_s),
            }
        }
        let clocks = [self.reckoned(now), self.wall(now)];
        Vec::from_iter(dates.into_iter().filter_map(|unix_s| {
            let at = Instant::ZERO + Duration::from_secs(unix_s.into());
            Some(clocks.into_iter().find(|&unix| at <= unix + TOLERANCE)? - at)
        }))
    }

    /// A gateway that was slow and has been put right looks just like one that was off while the first desk was fast.
    fn may_be_older(&self, now: Instant, call: &Call, opened: &Opened, age: Duration) -> bool {
        let ages = self.reckoned_ages(now, call, name_of(opened.id));
        let is_older = |&other: &Duration| opened.text.age(Some(self.reckoned(now)), other) > age + TOLERANCE;
        ages.len() > 1 && ages.iter().any(is_older)
    }

    /// This device's own date for a word of this age, if it is later than its gateway's and no third clock says which is right.
    pub(super) fn other_date(&self, now: Instant, word: CallId, age: Duration) -> Option<Remark> {
        let own = Some(self.wall(now)).filter(|&own| own > self.reckoned(now) + TOLERANCE)?;
        let unix_s = (earlier_by(own, age) - Instant::ZERO).as_secs().try_into().ok()?;
        let is_unjudged = self.true_time(now).is_none() && self.neighbours_time(now).is_none();
        let counted = self.gateways_uptime_s(now);
        let counted = counted.map(|(run, now_s)| (run, now_s.saturating_sub_unsigned(age.as_secs())));
        is_unjudged.then_some(Remark::MayDate { word, unix_s, counted })
    }

    pub(super) fn age_of_word(
        &self,
        now: Instant,
        name: Name,
        call: &Call,
        opened: &Opened,
        cause: Cause,
    ) -> Duration {
        let (counted, clocks) = match cause {
            Cause::Delivery(delivered, sent, _) if delivered == name => {
                (now - sent, [self.true_time(now), None])
            }
            _ => {
                let clocks = [self.reckoned(now), self.wall(now)];
                let counted = self.reckoned_ages(now, call, name).into_iter().min();
                (Duration::from_secs(counted.unwrap_or_default().as_secs()), clocks.map(Some))
            }
        };
        // A date that is yet to come is from a clock that was fast, or is read by one that is slow.
        let mut ages = clocks.into_iter().map(|unix| opened.text.age(unix, counted));
        ages.find(|age| !age.is_zero()).unwrap_or(counted)
    }
}
