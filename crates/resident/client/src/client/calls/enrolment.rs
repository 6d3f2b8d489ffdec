//! What goes ahead of any call, while bytes are cheap: the caller's name to [the nearest dispatchers](super::naming), and a ticket back.

use std::ops::DerefMut;
use std::time::Duration;

use harbor_bundle::app::{Outlook, ToNode};
use harbor_bundle::{Envelope, Instant, Kind, Lifetime, Mailbox, ResidentKey};
use harbor_region::NodeKind;

use super::{Arrived, Client, ENROLMENT, NAME, Stop, TO_CALLER};
use crate::seal::{Alias, Grant, Key, Secret, pair_secret};
use crate::state::{FORMER_ROW, REGISTRATION_ROW, Registration, Table};
use crate::wire::{self, CallHeader, Enrolled, Enrolment, Errand, OtherKeys, ReturnAddress};
use crate::{CallEvent, CallId, Discard, Error, LONGEST_CALLER_NAME_BYTES, Purpose, Storage};

/// Between looks for a cheap way to the desks, on average. A radio node's apps must not all choose one moment.
const LOOK_EVERY: Duration = Duration::from_secs(2 * 3600);
/// An unanswered enrolment waits in the dispatchers' mailboxes, so there is no hurry for another.
const REPEAT_AFTER: Duration = Duration::from_secs(24 * 3600);
/// With a longer wait than this the radios have better things to carry.
const CALM_WAIT: Duration = Duration::from_secs(10);
/// Anyone can send an app a letter that it can't open, so it asks about those no more often than this.
const ASKING_GAP: Duration = Duration::from_secs(600);
/// Two for each key for calls. Each costs a forged reply one decryption.
const MOST_FORMER: usize = 64;

pub(super) fn cut_short(name: &str) -> &str {
    let ends = (0..=LONGEST_CALLER_NAME_BYTES.min(name.len())).rev();
    ends.filter_map(|end| name.get(..end)).next().unwrap_or_default()
}

impl<S: Storage> Client<S> {
    /// The name that desks may hold for this resident's calls. An empty one takes it back.
    pub fn set_caller_name(&mut self, now: Instant, name: &str) -> Result<(), Error> {
        let registration = self.registration()?;
        if registration.name != cut_short(name) {
            let stamp_ms = self.fresh_stamp_ms(now, registration.stamp_ms);
            self.put_registration(&Registration {
                name: cut_short(name).to_owned(),
                stamp_ms,
                ..registration
            });
            self.review_enrolment(now)?;
        }
        Ok(())
    }

    /// Another copy of this app may have told the desks another name.
    pub(super) fn doubt_enrolment(&mut self, now: Instant) -> Result<(), Error> {
        let registration = self.registration()?;
        let stamp_ms = self.fresh_stamp_ms(now, registration.stamp_ms);
        self.put_registration(&Registration { stamp_ms, told: None, is_confirmed: false, ..registration });
        self.note_forgetting();
        self.review_enrolment(now)
    }

    pub(super) fn registration(&self) -> Result<Registration, Error> {
        self.records.get_or_default(Table::Dispatch, REGISTRATION_ROW)
    }

    fn put_registration(&mut self, registration: &Registration) {
        self.records.put(Table::Dispatch, REGISTRATION_ROW, registration);
    }

    /// It is the same for all desks, and tells them nothing of our key.
    pub(super) fn alias_for_desks(&self) -> Option<Alias> {
        self.alias_under(self.call_key()?)
    }

    fn alias_under(&self, call_key: [u8; 32]) -> Option<Alias> {
        let desks = ResidentKey(call_key);
        Some(Alias::between(&pair_secret(&self.identity, &desks)?, &self.card().key, &desks))
    }

    /// What calls were sealed with under earlier keys for calls, each with the counted time until which replies are heard.
    pub(super) fn former_secrets(&self, now: Instant) -> Result<Vec<(Instant, Secret)>, Error> {
        let former: Vec<(Instant, Secret)> = self.records.get_or_default(Table::Dispatch, FORMER_ROW)?;
        Ok(former.into_iter().filter(|&(until, _)| until > self.readings(now).counted).collect())
    }

    /// Desks go on replying under the old key, also to a call that this app has erased, or lost in a restore.
    pub(super) fn keep_former_secrets(
        &mut self,
        now: Instant,
        former_key: Option<[u8; 32]>,
    ) -> Result<(), Error> {
        let grant = self.registration()?.grant;
        let is_former = |key: &[u8; 32]| Some(*key) != self.call_key();
        let keys = former_key.into_iter().chain(grant.map(|(key, _)| key)).filter(is_former);
        let aliases = keys.filter_map(|key| self.alias_under(key)).map(|alias| alias.secret);
        let ticket = grant.filter(|(key, _)| is_former(key)).map(|(_, grant)| grant.secret());
        self.add_former_secrets(now, aliases.chain(ticket).collect()).map(drop)
    }

    /// True if they have changed.
    fn add_former_secrets(&mut self, now: Instant, secrets: Vec<Secret>) -> Result<bool, Error> {
        let mut former = self.former_secrets(now)?;
        for secret in secrets {
            let print = |secret: &Secret| -> [u8; 16] { secret.tag(b"print", &[]) };
            if former.iter().all(|(_, it)| print(it) != print(&secret)) {
                former.push((self.readings(now).counted + super::caller::MEMORY, secret));
            }
        }
        former.drain(..former.len().saturating_sub(MOST_FORMER));
        let stored: Vec<(Instant, Secret)> = self.records.get_or_default(Table::Dispatch, FORMER_ROW)?;
        let has_changed = wire::encode(&former) != wire::encode(&stored);
        if has_changed {
            self.records.put(Table::Dispatch, FORMER_ROW, &former);
        }
        Ok(has_changed)
    }

    pub(super) fn return_address(&self) -> Vec<u8> {
        let mailbox = self.card().mailbox();
        ReturnAddress { mailbox, is_walk_up: false, handle: 0, series: 0, number: 1, extras: 0 }.encode()
    }

    fn fingerprint(&self, name: &str) -> [u8; 16] {
        let desks = Vec::from_iter(self.near_desks().map(|desk| desk.key));
        let hash = blake3::hash(&wire::encode(&(self.call_key(), desks, name)));
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    pub(super) fn is_enrolled(&self, registration: &Registration) -> bool {
        registration.is_confirmed && registration.told == Some(self.fingerprint(&registration.name))
    }

    pub(super) fn review_enrolment(&mut self, now: Instant) -> Result<(), Error> {
        let is_due = self.can_call() && !self.is_enrolled(&self.registration()?);
        self.calls.enrol_at = (is_due && self.link.is_attached()).then_some(now);
        Ok(())
    }

    pub(super) fn wake_enrolment(&mut self, now: Instant) {
        if self.calls.enrol_at.take_if(|at| *at <= now).is_some() && self.link.is_attached() {
            let share =
                f64::from(u16::from_be_bytes(self.random.draw().tag(b"look", &[]))) / f64::from(u16::MAX);
            self.calls.enrol_at = Some(now + LOOK_EVERY.mul_f64(0.5 + share));
            self.tell_node(ToNode::AskDesk);
        }
    }

    /// An app at a gateway waits for the fiber. One at a radio node would wait for ever, so it settles for calm.
    pub(super) fn enrol_if_cheap(&mut self, now: Instant, outlook: Outlook) -> Result<(), Error> {
        let node = self.node(self.away_at().unwrap_or(self.card().home));
        let has_only_radio = node.is_some_and(|node| node.kind == NodeKind::Radio);
        let is_cheap = match outlook {
            Outlook::Fast => true,
            Outlook::Slow { wait, .. } => {
                has_only_radio && wait < CALM_WAIT && self.link.attached_for(now) >= LOOK_EVERY / 2
            }
            Outlook::NoPath => false,
        };
        // A restored app may have an open call, which only this brings back.
        let is_pressing = self.was_restored() && !self.registration()?.is_confirmed;
        if (is_cheap || is_pressing) && self.calls.enrol_at.is_some_and(|at| at - now <= 2 * LOOK_EVERY) {
            self.calls.enrol_at = Some(now + REPEAT_AFTER);
            let desks = self.desks_to_tell()?;
            self.note_told()?;
            self.enrol_with(desks, Kind::Receipt, self.was_restored().then_some(Errand::Forgot))?;
        }
        Ok(())
    }

    /// A desk has written under a secret that this app lacks. It may have lost that with a call, by going back in time.
    pub(super) fn ask_for_lost_secrets(&mut self, now: Instant) -> Result<(), Error> {
        let registration = self.registration()?;
        let is_due = self.calls.asked_for_calls.is_none_or(|at| now - at >= ASKING_GAP);
        if !is_due || !self.can_call() || !self.was_restored() && self.is_enrolled(&registration) {
            return Ok(());
        }
        self.calls.asked_for_calls = Some(now);
        // Nodes would take the same question, and its answer, for repeats.
        let stamp_ms = self.fresh_stamp_ms(now, registration.stamp_ms);
        self.put_registration(&Registration { stamp_ms, ..registration });
        self.enrol_with(self.desks_to_tell()?, Kind::UrgentReceipt, Some(Errand::Forgot))
    }

    fn note_told(&mut self) -> Result<Registration, Error> {
        self.note_holders(&Vec::from_iter(self.near_desks().map(Mailbox::of)))?;
        let registration = self.registration()?;
        let registration = Registration {
            told: Some(self.fingerprint(&registration.name)),
            is_confirmed: false,
            ..registration
        };
        self.put_registration(&registration);
        Ok(registration)
    }

    pub(super) fn enrol_with(
        &mut self,
        desks: impl IntoIterator<Item = Mailbox>,
        kind: Kind,
        errand: Option<Errand>,
    ) -> Result<(), Error> {
        let Some(alias) = self.alias_for_desks() else { return Ok(()) };
        self.enrol_as((&alias, self.registration()?.name), Vec::from_iter(desks), kind, errand)
    }

    /// For a desk that lacks the name which went ahead of a word. Her name or the key for calls may have changed since, and
    /// the desk then gets just that word's.
    pub(super) fn repeat_name(
        &mut self,
        desk: Option<Mailbox>,
        (word, call_key): (CallId, Option<[u8; 32]>),
        secret: &Secret,
    ) -> Result<(), Error> {
        let (present, call) =
            (self.registration()?.name, self.calls.own.values().find(|it| it.is_known_as(word)));
        // One that a desk has given back has lost both.
        let own = call.map(|it| it.draft.name.clone()).filter(|name| !name.is_empty());
        let is_current = own.as_ref() == Some(&present) && call_key == self.call_key();
        let name = own.unwrap_or(present);
        match self.alias_for_desks().filter(|_| !is_current && !name.is_empty()) {
            Some(alias) => {
                let errand = Errand::Name(word, secret.tag(NAME, name.as_bytes()));
                self.enrol_as((&alias, name), Vec::from_iter(desk), Kind::UrgentReceipt, Some(errand))
            }
            None => self.enrol_with(desk, Kind::UrgentReceipt, None),
        }
    }

    fn enrol_as(
        &mut self,
        (alias, name): (&Alias, String),
        desks: Vec<Mailbox>,
        kind: Kind,
        errand: Option<Errand>,
    ) -> Result<(), Error> {
        let enrolment = Enrolment { stamp_ms: self.registration()?.stamp_ms, name };
        let plain =
            [self.return_address(), wire::encode(&enrolment), errand.iter().flat_map(wire::encode).collect()]
                .concat();
        let header = CallHeader::Enrolment(alias.public).encode();
        let sealed = Key::derive(&alias.secret, ENROLMENT).seal_loose(&header, 0, &plain);
        self.note_holders(&desks)?;
        for to in desks {
            self.stats.spend(Purpose::Enrolment, sealed.len());
            self.post(Envelope { to, kind, lifetime: Lifetime::DEFAULT, sealed: sealed.clone() }, None);
        }
        Ok(())
    }

    pub(super) fn receive_enrolment(&mut self, arrived: Arrived<'_>, public: [u8; 32]) -> Result<(), Stop> {
        let opened = self.calls.roles.iter().enumerate().find_map(|(role, it)| {
            let secret = it.hear(public)?;
            let plain = Key::derive(&secret, ENROLMENT).open_loose(arrived.header, 0, arrived.sealed)?;
            Some((role, secret, plain))
        });
        let (role, secret, plain) = opened.ok_or(Discard::Unopened)?;
        let mut rest = &plain[..];
        let to = ReturnAddress::take(&mut rest)?.mailbox;
        let enrolment: Enrolment = wire::decode(rest)?;
        let errand = rest.get(wire::encode(&enrolment).len()..).and_then(|it| wire::decode(it).ok());
        if let Some(Errand::Name(word, tag)) = errand {
            return Ok(self.take_name(arrived.now, word, cut_short(&enrolment.name), tag)?);
        }
        // Nodes take an answer that they have carried before for a repeat, so it has the stamp, which a restore changes.
        let stamp_ms = enrolment.stamp_ms;
        let enrolment = Some(enrolment).filter(|_| errand != Some(Errand::Ticket));
        let mut answer =
            wire::encode(&(self.note_enrolment(arrived.now, role, &secret, to, enrolment)?, stamp_ms as u16));
        if errand == Some(Errand::Forgot) {
            let (desk, keys) = (self.card().mailbox(), self.other_keys_of(to, role)?);
            if !keys.is_empty() {
                answer.extend(wire::encode(&OtherKeys { desk, keys }));
            }
            self.note_forgetful(to, super::earlier_by(arrived.now, arrived.delivery.age), stamp_ms)?;
        }
        self.repeat_marks(arrived.now, to, errand == Some(Errand::Forgot))?;
        let sealed = Key::derive(&secret, TO_CALLER).seal_loose(&CallHeader::Enrolled.encode(), 0, &answer);
        self.stats.spend(Purpose::Enrolment, sealed.len());
        let kind = match arrived.delivery.urgent && errand.is_some() {
            _ if sealed.len() > Kind::Receipt.largest_sealed_bytes() => Kind::Emergency,
            true => Kind::UrgentReceipt,
            false => Kind::Receipt,
        };
        self.post(Envelope { to, kind, lifetime: Lifetime::DEFAULT, sealed }, None);
        Ok(())
    }

    fn note_enrolment(
        &mut self,
        now: Instant,
        role: usize,
        secret: &Secret,
        mailbox: Mailbox,
        enrolment: Option<Enrolment>,
    ) -> Result<Enrolled, Error> {
        let name = enrolment.as_ref().map_or("", |it| cut_short(&it.name)).to_owned();
        let (ticket, mut was_awaited) = (self.calls.roles[role].ticket_for(secret, mailbox), false);
        let mut is_told = false;
        let is_theirs = self.edit_caller(role, mailbox, ticket.0, Some(secret), |caller| {
            is_told = enrolment.as_ref().is_some_and(|it| it.stamp_ms >= caller.stamp_ms);
            if let Some(enrolment) =
                enrolment.filter(|it| caller.name.is_none() || it.stamp_ms > caller.stamp_ms)
            {
                (caller.name, caller.stamp_ms) = (Some(name.clone()), enrolment.stamp_ms);
                was_awaited = std::mem::take(&mut caller.is_awaited);
            }
        })?;
        let was_doubted = is_told && self.may_have_old_name(mailbox)?;
        if was_doubted {
            self.note_enrolled_since_restore(mailbox);
        }
        if was_awaited && !name.is_empty() {
            self.tell(CallEvent::Named { caller: ticket.0.number(), word: None, name: name.clone() });
        }
        if (was_awaited || was_doubted) && !name.is_empty() {
            self.name_calls_from(now, mailbox)?;
        }
        Ok(Enrolled {
            grant: (is_theirs && ticket.1).then(|| self.calls.roles[role].grant(ticket.0, mailbox.home)),
            name,
        })
    }

    pub(super) fn receive_enrolled(&mut self, arrived: Arrived<'_>) -> Result<(), Stop> {
        let open =
            |secret: &Secret| Key::derive(secret, TO_CALLER).open_loose(arrived.header, 0, arrived.sealed);
        let mut regained = Vec::new();
        if let Some(plain) = self.alias_for_desks().and_then(|alias| open(&alias.secret)) {
            self.note_enrolled(wire::decode(&plain)?)?;
            if let Ok((.., OtherKeys { desk, keys })) = wire::decode::<(Enrolled, u16, _)>(&plain) {
                for alias in Vec::from_iter(keys.into_iter().filter_map(|key| self.alias_under(key))) {
                    self.enrol_as(
                        (&alias, String::new()),
                        vec![desk],
                        Kind::UrgentReceipt,
                        Some(Errand::Ticket),
                    )?;
                    regained.push(alias.secret);
                }
            }
        } else {
            let plain = self.former_secrets(arrived.now)?.iter().find_map(|(_, secret)| open(secret));
            let Enrolled { grant, .. } = wire::decode(&plain.ok_or(Discard::Unopened)?)?;
            regained.extend(grant.map(|grant| grant.secret()));
        }
        if self.add_former_secrets(arrived.now, regained)? {
            self.tell_node(ToNode::Reconsider);
        }
        Ok(())
    }

    fn note_enrolled(&mut self, Enrolled { grant, name }: Enrolled) -> Result<(), Error> {
        let mut registration = self.registration()?;
        self.note_grant(&mut registration, self.call_key().zip(grant));
        registration.is_confirmed |= name == registration.name;
        self.calls.enrol_at = self.calls.enrol_at.filter(|_| !self.is_enrolled(&registration));
        self.put_registration(&registration);
        Ok(())
    }

    pub(super) fn take_grant(&mut self, call_key: [u8; 32], grant: Grant) -> Result<(), Error> {
        if self.call_key() == Some(call_key) {
            let mut registration = self.registration()?;
            self.note_grant(&mut registration, Some((call_key, grant)));
            self.put_registration(&registration);
        }
        Ok(())
    }

    fn note_grant(&mut self, registration: &mut Registration, grant: Option<([u8; 32], Grant)>) {
        if grant.is_some()
            && std::mem::replace(&mut registration.grant, grant) != grant
            && (self.was_restored() || self.calls.asked_for_calls.is_some())
        {
            // A restored app may have declined the replies to a call that it had made with this ticket.
            self.tell_node(ToNode::Reconsider);
        }
    }
}

/// Leaves an app and its [near dispatchers](Client::near_desks) as a day with the fiber up would. It is for setting up the lab: all must have
/// the plan, and none a link. The dispatchers commit at their next `drive`.
pub fn enrol<S: Storage>(
    app: &mut Client<S>,
    desks: impl IntoIterator<Item = impl DerefMut<Target = Client<S>>>,
    now: Instant,
) -> Result<(), Error> {
    let Some(alias) = app.alias_for_desks() else { return Ok(()) };
    let Registration { name, stamp_ms, .. } = app.note_told()?;
    let enrolment = Enrolment { stamp_ms, name };
    for mut desk in desks.into_iter().filter(|desk| desk.is_dispatcher()) {
        app.note_enrolled(desk.note_enrolment(
            now,
            0,
            &alias.secret,
            app.card().mailbox(),
            Some(enrolment.clone()),
        )?)?;
    }
    app.drive(now)
}
