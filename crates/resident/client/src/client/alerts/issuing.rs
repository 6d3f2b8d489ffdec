//! Signing this app's own alerts, and offering them to its node.

use std::cmp::Reverse;
use std::time::Duration;

use harbor_alert::{Alert, AlertError, Extras, LONGEST_LIFETIME, Line, Signed, Source, Warning};
use harbor_bundle::Instant;
use harbor_bundle::app::{BulletinId, BulletinRequest, GatewayClock, ToNode};

use super::{Note, Term, last_warning, seconds, sequels, unix};
use crate::client::Client;
use crate::clock::{LEAST_LEAP, Readings, TOLERANCE};
use crate::{Error, Storage};

fn unix_s(time: Instant) -> u32 {
    (time - Instant::ZERO).as_secs() as u32
}

fn redating(signed: &Signed) -> Extras {
    let alert = signed.alert();
    let (first_dated_s, Extras { source, is_time_unsure, .. }) = (Some(alert.first_dated_s()), alert.extras);
    Extras { first_dated_s, source, is_time_unsure, ..Extras::default() }
}

/// The version that a new one revises.
#[derive(Clone, Copy)]
struct Follows<'a> {
    earlier: &'a Signed,
    /// Otherwise the new one begins a line.
    is_in_line: bool,
}

impl<'a> Follows<'a> {
    fn own(earlier: &'a Signed) -> Option<Self> {
        Some(Self { earlier, is_in_line: true })
    }
}

impl<S: Storage> Client<S> {
    /// Begins a line, or revises any alerter's alert that has this number. With no warning, it cancels that alert.
    pub fn issue_alert(
        &mut self,
        now: Instant,
        number: Option<u32>,
        warning: Option<Warning>,
    ) -> Result<Signed, Error> {
        let revised = number.and_then(|number| Some((number, self.numbered(number)?.0.id)));
        if self.is_alerter() && number.is_some() && revised.is_none() {
            return Err(Error::UnknownAlert);
        }
        self.issue_alert_with(now, revised, warning, Extras::default(), None)
    }

    /// The same with sequels or a source, or for an alert whose lifetime was worked out from a `term`, so as to end at
    /// a certain time whichever clock is right. `revised` is an alert and the number that it had when it was chosen.
    pub fn issue_alert_with(
        &mut self,
        now: Instant,
        revised: Option<(u32, BulletinId)>,
        mut warning: Option<Warning>,
        mut extras: Extras,
        mut term: Option<Term>,
    ) -> Result<Signed, Error> {
        if !self.is_alerter() {
            return Err(Error::NotAlerter);
        }
        let (number, revised) = revised.unzip();
        self.make_room_for_thread(now, revised, warning.is_some())?;
        let earlier = self.alerts.ledger.iter().find(|(it, _)| Some(it.id) == revised);
        if earlier.is_none() && (revised.is_some() || warning.is_none()) {
            return Err(Error::UnknownAlert);
        }
        let was_test = earlier.and_then(|(signed, note)| last_warning(signed, note)).map(|it| it.is_test);
        if let Some(warning) = &warning {
            if was_test == Some(!warning.is_test) {
                return Err(if warning.is_test { Error::AlertIsReal } else { Error::AlertIsDrill });
            }
            warning.check()?;
        }
        // A key has one version of each line, and that is for the line's head.
        let follows =
            earlier.map(|(it, _)| Follows { earlier: it, is_in_line: number == Some(it.line.begun_s) });
        if let Some(Follows { earlier, is_in_line }) = follows {
            let is_test = was_test.or(earlier.dossier().map(|it| it.is_test)).unwrap_or(false);
            extras.source = self.source_after(earlier, is_in_line, extras.source, is_test);
        }
        extras.doubt_s = if term.is_some() { 0 } else { self.doubt_s(now) };
        let advanced = term.and_then(|term| term.advanced(unix_s(self.alert_date(now))));
        if let Some((warning, (later, lifetime_s))) = warning.as_mut().zip(advanced) {
            (term, warning.lifetime_s) = (Some(later), lifetime_s);
        }
        let start_s = term.map(|term| term.date_s);
        // It must outrank any version that this app has forgotten, which may be later than its start.
        let earlier_clock = self.gateway_time(now).map_or(self.wall(now), |time| time.min(self.wall(now)));
        let date = start_s.map_or(self.alert_date(now), |start_s| unix(start_s).max(earlier_clock));
        let term = match (term.filter(|_| warning.is_some()), earlier) {
            // The end that it keeps may yet be put right.
            (Some(Term { end_s: None, .. }), Some((_, note))) if note.is_unsaved => note.term,
            (term, _) => term,
        };
        let signed = self.sign_alert(date, start_s, follows, warning, extras)?;
        let moved_s = signed.issued_s - unix_s(date);
        self.keep_alert(
            now,
            signed.clone(),
            Note { term, moved_s, issued_in: self.time_in_boot(now), is_of_this_run: true, ..Note::own(now) },
        );
        self.put_alerts();
        self.tell_node(ToNode::Bulletin(self.offer_of(now, &signed, Duration::ZERO)));
        Ok(signed)
    }

    fn time_in_boot(&self, now: Instant) -> Option<(u64, Instant)> {
        self.clock.as_ref()?.time_in_boot(now)
    }

    /// The latest that a waiting alert can have been issued, once the app is known to have `missed` some time. That may
    /// have been before it, unless the device has not been booted since.
    fn latest_issue(&self, now: Instant, note: &Note, missed: Duration) -> Instant {
        let age = match (self.time_in_boot(now), note.issued_in) {
            (Some((boot, steady)), Some((its_boot, then))) if boot == its_boot => steady - then,
            _ => Duration::ZERO,
        };
        (note.heard + missed).min(Instant::ZERO + (now - Instant::ZERO).saturating_sub(age))
    }

    /// A whole age overrules the readers' clocks, so no clock here may say that it is later. A CAP file has a fixed end,
    /// and for that a neighbour's word counts too.
    fn offer_of(&self, now: Instant, signed: &Signed, age: Duration) -> BulletinRequest {
        let neighbours = self.neighbours_time(now).filter(|_| signed.alert().extras.source.is_some());
        let latest = Some(self.wall(now)).max(self.gateway_time(now)).max(neighbours);
        let is_age_whole = latest <= Some(unix(signed.issued_s) + age + TOLERANCE + LEAST_LEAP)
            && !signed.alert().extras.is_time_unsure;
        BulletinRequest::Issue { alert: signed.bytes().clone(), age, is_age_whole }
    }

    /// The Unix time by the clock of the last gateway in this run.
    pub fn gateway_time(&self, now: Instant) -> Option<Instant> {
        self.alerts.gateway_time(now)
    }

    /// The same by the latest clock among that gateway's neighbours, if it is ahead.
    pub fn neighbours_time(&self, now: Instant) -> Option<Instant> {
        self.alerts.neighbours_clock.map(|(then, time)| time + (now - then))
    }

    /// That of an alert which is issued now, in Unix time.
    fn alert_date(&self, now: Instant) -> Instant {
        self.wall(now) + self.lag_behind_gateway(now)
    }

    /// How far that date is behind a clock that may be the right one. It is as likely to be fast, so it dates nothing.
    fn doubt_s(&self, now: Instant) -> u32 {
        let plans = self.alerts.plan.as_ref().map(|plan| Instant::ZERO + plan.signed_at());
        let lag = self.neighbours_time(now).max(plans).map(|time| time - self.alert_date(now));
        lag.filter(|&lag| lag > TOLERANCE).map_or(0, |lag| lag.as_secs().try_into().unwrap_or(u32::MAX))
    }

    /// Readers take an alert that is dated too early for expired, while one that is dated too late ends by its age.
    fn lag_behind_gateway(&self, now: Instant) -> Duration {
        let lag = self.alerts.gateway_time(now).map(|time| time - self.wall(now));
        lag.filter(|&lag| lag > TOLERANCE).unwrap_or_default()
    }

    /// Only a thread's own alerts are ranked by their dates, so one that a fast clock dated moves no other.
    /// Its lifetime counts from `start_s`, or else from the date that it gets.
    fn sign_alert(
        &self,
        date: Instant,
        start_s: Option<u32>,
        follows: Option<Follows>,
        warning: Option<Warning>,
        mut extras: Extras,
    ) -> Result<Signed, Error> {
        let (key, ledger) = (self.card().key, &self.alerts.ledger);
        let earlier = follows.filter(|it| it.is_in_line).map(|it| it.earlier);
        let begun_s = earlier.map(|it| it.line.begun_s);
        // The version that holds may not be the last that was signed.
        let is_version = |it: &&Signed| {
            follows.is_some_and(|Follows { earlier, .. }| {
                earlier.id == it.id || earlier.line == it.line && self.is_valid(it)
            })
        };
        let versions = ledger.iter().map(|(it, _)| it).filter(is_version);
        let mut issued_s = versions.map(|it| it.issued_s.saturating_add(1)).fold(unix_s(date), u32::max);
        let is_taken = |at_s| {
            ledger
                .iter()
                .any(|(it, _)| it.thread.begun_s == at_s || (it.thread.key, it.issued_s) == (key, at_s))
        };
        let is_free = |at_s| !is_taken(at_s) && (begun_s.is_some() || self.may_begin_at(at_s));
        while issued_s < u32::MAX && !is_free(issued_s) {
            issued_s += 1;
        }
        // This app may have forgotten a version that lasts longer, and its clock can't prove that any has ended.
        let may_end_others =
            extras.source.as_ref().and_then(Source::dossier).is_some_and(|it| it.may_end_others());
        let kept_s = match (&warning, begun_s) {
            (Some(warning), None) if !may_end_others => warning.lifetime_s,
            _ => LONGEST_LIFETIME.as_secs() as u32,
        };
        let revises_s = begun_s.map_or(0, |begun_s| issued_s - begun_s);
        let inherited = earlier.map(|earlier| earlier.alert().extras.sequels).unwrap_or_default();
        extras.lead_s = start_s.map_or(0, |start_s| issued_s.saturating_sub(start_s));
        extras.origin = earlier.map(|it| it.line.origin).filter(|&it| it != Line::origin_of(&key));
        extras.sequels = sequels::merge(inherited, extras.sequels, warning.as_ref().map(|it| &it.area));
        // Otherwise it might be the first to go itself.
        let kept_s = match ledger.next_to_go(key).map(|(it, _)| it.issued_s.saturating_add(it.kept_s)) {
            Some(end_s) if issued_s.saturating_add(kept_s) <= end_s => LONGEST_LIFETIME.as_secs() as u32,
            _ => kept_s,
        };
        let alert = Alert { signer: [0; 2], issued_s, revises_s, kept_s, warning, extras: Extras::default() };
        let sign = |extras| Signed::new(&self.identity.signing, Alert { extras, ..alert.clone() });
        let bare = Extras { origin: extras.origin, ..Extras::default() };
        let least = Extras { lead_s: extras.lead_s, first_dated_s: extras.first_dated_s, ..bare.clone() };
        let brief = Extras { source: extras.source.clone().map(Source::without_dossier), ..extras.clone() };
        let signed = match sign(extras) {
            // Its words come first, then its end, and then the name of its file.
            Err(AlertError::TooLarge) => sign(brief).or_else(|_| sign(least)).or_else(|_| sign(bare))?,
            signed => signed?,
        };
        if ledger.admits(&signed) { Ok(signed) } else { Err(Error::TooManyThreads) }
    }

    /// A link has opened, and `missed` is the time for which that shows the app to have been closed. `last` is what the
    /// clocks read as the link before it opened.
    pub(in crate::client) fn date_alerts(
        &mut self,
        now: Instant,
        gateway: GatewayClock,
        missed: Duration,
        last: &Readings,
    ) {
        (self.alerts.gateway_clock, self.alerts.neighbours_clock) = (Some((now, gateway.unix)), None);
        let unsaved = self.alerts.ledger.iter().filter(|(it, note)| note.is_unsaved && !self.is_replaced(it));
        for (signed, note) in Vec::from_iter(unsaved.cloned()) {
            let heard = self.latest_issue(now, &note, missed);
            let (date, is_guess) = self.mended_date(now, &signed, &note, heard, last);
            // Its age is at least what was counted, and at most what its date makes it, unless that is a guess.
            let is_counted = note.is_of_this_run || self.is_of_this_boot(now, &note);
            let is_time_unsure = is_guess && !is_counted;
            let may_be_newer = date + TOLERANCE < self.date_by_age(now, heard);
            let is_in_question =
                note.is_in_question || note.term.is_none() && (is_time_unsure || may_be_newer);
            let shift_s = unix_s(date).saturating_sub(signed.issued_s);
            self.edit_alert(signed.id, |note| (note.heard, note.is_in_question) = (heard, is_in_question));
            if let Some(term) = note.term {
                self.advance_term(now, &signed, heard, term);
            } else if shift_s > 0 {
                let Alert { warning, extras: Extras { mut sequels, .. }, .. } = signed.alert();
                sequels.iter_mut().for_each(|it| it.expires_s = it.expires_s.saturating_add(shift_s));
                let mut extras = Extras { doubt_s: self.doubt_s(now), sequels, ..redating(&signed) };
                extras.is_time_unsure |= is_time_unsure;
                if let Ok(again) = self.sign_alert(date, None, Follows::own(&signed), warning, extras) {
                    let Note { issued_in, is_of_this_run, .. } = note;
                    self.keep_alert(
                        now,
                        again,
                        Note { is_in_question, issued_in, is_of_this_run, ..Note::own(heard) },
                    );
                }
            }
            self.put_alerts();
        }
    }

    fn is_of_this_boot(&self, now: Instant, note: &Note) -> bool {
        note.issued_in.zip(self.time_in_boot(now)).is_some_and(|((its, _), (ours, _))| its == ours)
    }

    /// The latest date that an alert can have.
    fn date_by_age(&self, now: Instant, heard: Instant) -> Instant {
        Instant::ZERO + (self.alert_date(now) - Instant::ZERO).saturating_sub(now - heard)
    }

    /// The date that a waiting alert's clock gave it, plus as much as that clock was slow. It may have been put right
    /// since. The alert's age leaves out time for which the app was closed, so it overrules only a date in doubt.
    /// True if it has.
    fn mended_date(
        &self,
        now: Instant,
        signed: &Signed,
        note: &Note,
        heard: Instant,
        last: &Readings,
    ) -> (Instant, bool) {
        let issued = unix(signed.issued_s.saturating_sub(note.moved_s));
        let lag = self.lag_behind_gateway(now);
        let by_lag = if issued <= self.wall(now) + TOLERANCE { issued + lag } else { issued };
        let by_age = self.date_by_age(now, heard);
        // Times that had passed when it was issued, unless this gateway shows their clocks to be fast.
        let is_possible = |time: &Instant| *time <= by_age + TOLERANCE;
        let by_last = (note.heard >= last.steady)
            .then(|| last.gateway + (note.heard - last.steady))
            .filter(is_possible);
        let by_doubt = Some(issued + seconds(signed.alert().extras.doubt_s)).filter(is_possible);
        let is_impossible = by_last.max(by_doubt) > Some(by_lag + TOLERANCE);
        let latest = if is_impossible {
            by_age
        } else {
            let made_good =
                by_last.map_or(Duration::ZERO, |_| (last.gateway - last.device).saturating_sub(lag));
            by_age.min(by_lag + made_good)
        };
        if latest > by_lag + TOLERANCE { (latest, is_impossible) } else { (by_lag, false) }
    }

    /// Signs one of this app's own again with the same words and end, so that nodes keep it for longer.
    pub(super) fn renew_alert(&mut self, now: Instant, signed: &Signed, note: Note) -> Result<(), Error> {
        let alert = signed.alert();
        let (start_s, extras) =
            (alert.start_s(), Extras { doubt_s: alert.extras.doubt_s, ..redating(signed) });
        let again = self.sign_alert(
            self.alert_date(now),
            Some(start_s),
            Follows::own(signed),
            alert.warning,
            extras,
        )?;
        self.tell_node(ToNode::Bulletin(self.offer_of(now, &again, now - note.heard)));
        self.keep_alert(now, again, Note { is_unsaved: true, ..note });
        Ok(())
    }

    /// Signs a waiting alert again with the date that it would have had at this gateway, and with the same end.
    fn advance_term(&mut self, now: Instant, signed: &Signed, heard: Instant, term: Term) {
        let clock_s = unix_s(self.alert_date(now)).saturating_sub((now - heard).as_secs() as u32);
        let Some((term, lifetime_s)) = term.advanced(clock_s) else { return };
        let warning = signed.alert().warning.map(|warning| Warning { lifetime_s, ..warning });
        let (date, follows) = (unix(term.date_s), Follows::own(signed));
        if let Ok(again) = self.sign_alert(date, Some(term.date_s), follows, warning, redating(signed)) {
            self.keep_alert(now, again, Note { term: Some(term), ..Note::own(heard) });
        }
    }

    /// The node may have lost its disk, or be on an island that has never had them. Where a colleague has replaced or
    /// narrowed this app's version, theirs goes first, as the old one alone would sound again.
    pub(in crate::client) fn offer_alerts(&mut self, now: Instant) {
        self.alerts.retry_at = None;
        let own =
            Vec::from_iter(self.alerts.ledger.iter().filter(|(it, _)| it.thread.key == self.card().key));
        let is_wanted = |(it, _): &&(Signed, Note)| {
            let bears_on = |(own, _): &&(Signed, Note)| {
                own.line == it.line
                    || it.replaces(own)
                    || self.is_narrowed(own) && self.are_of_one_incident(own, it)
            };
            // A dossier counts although its alert has been replaced.
            own.iter().any(bears_on)
                && (it.thread.key == self.card().key || it.may_end_others())
                && self.is_valid(it)
                && (!self.is_replaced(it) || it.dossier().is_some())
        };
        let offer = |(signed, note): &(Signed, Note)| {
            let by_date = self.true_time(now).map_or(Duration::ZERO, |time| time - unix(signed.issued_s));
            // Nodes would drop one that a wrong date makes too old.
            let age = if note.is_in_question && note.is_unsaved {
                now - note.heard
            } else {
                (now - note.heard).max(by_date)
            };
            let is_due = self.is_alerter() && (age < seconds(signed.kept_s) || note.is_unsaved);
            is_due.then(|| self.offer_of(now, signed, age))
        };
        let (ended, mut whole): (Vec<_>, Vec<_>) = (self.alerts.ledger.iter().filter(is_wanted))
            .partition(|(it, _)| self.is_replaced(it) || self.is_narrowed(it));
        // While the key is over its allowance, the latest word waits behind no earlier one.
        whole.sort_by_key(|(it, note)| note.is_unsaved.then_some(Reverse(it.issued_s)));
        for request in Vec::from_iter(whole.into_iter().chain(ended.into_iter().rev()).filter_map(offer)) {
            self.tell_node(ToNode::Bulletin(request));
        }
    }
}
