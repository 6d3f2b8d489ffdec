//! What the timeline asked for: one compact entry for each send.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::input::quoted;
use harbor_scenario::{
    Action, AppMessage, Body, CheckIn, Digest, FileError, Message, MessageId, Place, ResidentId, Scenario,
    Step,
};
use rustc_hash::FxHashMap;

use crate::groups::Groups;
use crate::notices::Notices;
use crate::past::Past;
use crate::presence::Presence;

/// From the start of the run. An entry holds eleven times, and there may be millions of entries.
pub(crate) type Micros = u64;

/// The time of what did not happen. It compares as later than anything that did.
pub(crate) const NEVER: Micros = Micros::MAX;
/// Two apps stamp their events separately, so cause and effect may seem this far out of order.
const STAMP_SLACK: Micros = 250_000;
/// How long an app may take to report an expiry.
pub(crate) const REPORT_WITHIN: Micros = 60_000_000;
/// A gap may stay pending for a fiftieth of its lifetime more, as expiries travel rounded.
const MISSING_GRACE_DIVISOR: Micros = 50;

pub(crate) fn micros(span: Duration) -> Micros {
    span.as_micros() as Micros
}

/// Whether one thing came before another by more than the stamps' slack.
pub(crate) fn clearly_before(a: Micros, b: Micros) -> bool {
    a.saturating_add(STAMP_SLACK) < b
}

pub(crate) struct Entry {
    pub id: MessageId,
    pub from: ResidentId,
    pub to: ResidentId,
    pub class: Class,
    pub is_oversize: bool,
    pub digest: Digest,
    pub pos: Option<u64>,
    pub sent: Micros,
    pub expiry: Micros,
    pub accepted: Micros,
    pub refused: Micros,
    pub delivered: Micros,
    pub expired: Micros,
    /// Since when it has been labelled so, unless that was taken back.
    pub overdue: Micros,
    /// If a clock that was put back has undone a timely label, when that clock comes to the expiry again.
    pub overdue_again: Micros,
    pub shown: Micros,
    /// When its sender went back to a backup from before it was sent.
    pub forgotten: Micros,
    pub withheld: Micros,
    /// When a later check-in was sent that may take its place, and when its sender was told that one had.
    pub replaceable: Micros,
    pub replaced: Micros,
    /// It then counts as replaced too, but its gap may turn missing at once.
    pub stopped: Micros,
    /// Its place in the order of sending. The timeline's are odd, and an app's own stand between them.
    pub rank: u32,
    /// When a restore first brought it back as a draft, after it had been refused.
    pub revived: Micros,
    /// An app that was not told of that restore has since given it a position.
    pub is_sent_anew: bool,
    /// It was refused as a draft that an untold restore had brought back.
    pub may_have_gone: bool,
    /// How many lives of its sender's app may have given it a position.
    pub lives: u8,
    pub memory: Memory,
}

/// What the sender's app knows of a message now. A restore takes this back, and not the entry's times.
#[derive(Clone, Copy, Default)]
pub(crate) struct Memory {
    pub is_accepted: bool,
    pub pos: Option<u64>,
    /// It was refused or withheld, so nothing more may come of it.
    pub is_given_up: bool,
    pub is_delivered: bool,
    /// It was refused, delivered, expired or withheld.
    pub is_settled: bool,
    /// It came unanswered out of a backup, and has had no answer since.
    pub may_withhold: bool,
}

impl Entry {
    fn of_timeline(sent: Micros, index: usize, message: Message) -> Self {
        let is_oversize = message.body_len() > message.class.largest_body_bytes();
        let digest = Digest::of(&message.body_bytes());
        let Message { id, from, to, class, lifetime, .. } = message;
        let plain = AppMessage { id, from, to, digest, lifetime, after: None, post: None };
        Self { class, is_oversize, ..Self::new(sent, 2 * index as u32 + 1, plain) }
    }

    fn new(sent: Micros, rank: u32, message: AppMessage) -> Self {
        Self {
            from: message.from,
            to: message.to,
            class: Class::Normal,
            is_oversize: false,
            digest: message.digest,
            pos: None,
            sent,
            expiry: sent + micros(message.lifetime),
            accepted: NEVER,
            refused: NEVER,
            delivered: NEVER,
            expired: NEVER,
            overdue: NEVER,
            overdue_again: 0,
            shown: NEVER,
            forgotten: NEVER,
            withheld: NEVER,
            replaceable: NEVER,
            replaced: NEVER,
            stopped: NEVER,
            rank,
            revived: NEVER,
            is_sent_anew: false,
            may_have_gone: false,
            lives: 1,
            memory: Memory::default(),
            id: message.id,
        }
    }

    pub fn is_refused(&self) -> bool {
        self.refused != NEVER
    }

    /// Whether its sender has been told how it ended.
    pub fn is_settled(&self) -> bool {
        self.refused.min(self.delivered).min(self.expired).min(self.replaced) != NEVER
    }

    /// A later check-in went in its place, so nobody waits for it.
    pub fn is_superseded(&self) -> bool {
        self.replaced != NEVER && self.shown == NEVER
    }

    pub fn is_answered(&self) -> bool {
        self.accepted.min(self.withheld) != NEVER || self.is_settled()
    }

    /// The latest that its expiry may seem to be to its recipient.
    pub fn missing_by(&self) -> Micros {
        self.expiry + (self.expiry - self.sent) / MISSING_GRACE_DIVISOR
    }

    pub fn describe(&self) -> String {
        format!("message {}, sent at {} s", quoted(&self.id.to_string()), self.sent as f64 / 1e6)
    }
}

pub(crate) struct Ledger {
    /// The timeline's in send order, and then the apps' own.
    pub entries: Vec<Entry>,
    pub by_id: FxHashMap<MessageId, usize>,
    pub calls: Notices,
    pub alerts: Notices,
    pub register: crate::register::Register,
    pub groups: Groups,
    pub plans: crate::plans::Plans,
    pub presence: Presence,
    /// When each app that was restored from a backup first was, and last was.
    pub restored: FxHashMap<ResidentId, (Micros, Micros)>,
    /// By conversation, each check-in with the index of its entry.
    check_ins: FxHashMap<(ResidentId, ResidentId), Vec<(usize, CheckIn)>>,
    pub first_cut: Micros,
    /// When a node's clock was first set wrong.
    pub first_clock_step: Micros,
    pub last_step: Micros,
    pub end: Micros,
}

impl Ledger {
    /// `past` is told of every step but the sends, of which there may be millions.
    pub fn read(scenario: &Scenario, past: &mut Past) -> Result<Self, FileError> {
        let (by_id, restored, calls, alerts) = Default::default();
        let mut ledger = Self {
            entries: Vec::new(),
            by_id,
            calls,
            alerts,
            register: Default::default(),
            groups: Groups::default(),
            plans: Default::default(),
            presence: Presence::default(),
            restored,
            check_ins: Default::default(),
            first_cut: NEVER,
            first_clock_step: NEVER,
            last_step: 0,
            end: 0,
        };
        let (mut timeline, mut backups) = (scenario.timeline()?, FxHashMap::default());
        while let Some(Step { at, action }) = timeline.next().transpose()? {
            if !matches!(action, Action::Send(_)) {
                past.follow(at.as_secs_f64(), &action);
            }
            let at = micros(at);
            (ledger.last_step, ledger.end) = (ledger.end, at);
            ledger.plans.observe(&action);
            ledger.register.plan(at, &action);
            match action {
                Action::Send(message) => {
                    if ledger.by_id.insert(message.id.clone(), ledger.entries.len()).is_some() {
                        return Err(timeline.repeated(&message.id));
                    }
                    let index = ledger.entries.len();
                    if let Body::CheckIn(new) = message.body {
                        let earlier = ledger.check_ins.entry((message.from, message.to)).or_default();
                        for &(old, _) in earlier.iter().filter(|&&(_, old)| replaces(new, old)) {
                            ledger.entries[old].replaceable = ledger.entries[old].replaceable.min(at);
                        }
                        earlier.push((index, new));
                    }
                    ledger.entries.push(Entry::of_timeline(at, index, message));
                }
                Action::Group(step) => ledger.groups.plan(at, *step),
                Action::Call(call) => ledger.calls.add(at, call),
                Action::Alert(alert) => ledger.alerts.add(at, alert),
                Action::Move { resident, node } => ledger.presence.note_move(at, resident, node.is_some()),
                Action::Clock { .. } => ledger.first_clock_step = ledger.first_clock_step.min(at),
                Action::Cut { .. } => ledger.first_cut = ledger.first_cut.min(at),
                Action::BackupApp(resident) => backups.extend([(resident, ledger.entries.len())]),
                Action::RestoreApp(resident) => {
                    let Some(&kept) = backups.get(&resident) else { continue };
                    ledger.restored.entry(resident).or_insert((at, at)).1 = at;
                    for entry in ledger.entries[kept..].iter_mut().filter(|entry| entry.from == resident) {
                        entry.forgotten = entry.forgotten.min(at);
                    }
                }
                _ => {}
            }
        }
        Ok(ledger)
    }

    /// The later check-ins that may take this entry's place.
    pub fn replacements_of(&self, index: usize) -> impl Iterator<Item = &Entry> {
        let Entry { from, to, .. } = self.entries[index];
        let mut all = self.check_ins.get(&(from, to)).into_iter().flatten();
        let old = all.find(|&&(it, _)| it == index).map(|&(_, old)| old);
        all.filter(move |&&(_, new)| old.is_some_and(|old| replaces(new, old)))
            .map(|&(it, _)| &self.entries[it])
    }

    /// From when the app is neither closed nor restored.
    pub fn running_since(&self, who: ResidentId) -> Micros {
        self.presence.attached_since(who).max(self.restored.get(&who).map_or(0, |&(_, last)| last))
    }

    /// False if its id is taken.
    pub fn add(&mut self, at: Micros, message: AppMessage) -> bool {
        let before = message.after.as_ref().and_then(|id| self.by_id.get(id));
        let rank = before.map_or(0, |&index| self.entries[index].rank + 1);
        let is_new = self.by_id.insert(message.id.clone(), self.entries.len()).is_none();
        self.entries.push(Entry::new(at, rank, message));
        is_new
    }
}

/// It takes the sender's word to replace a call for supplies, or the word that ends one.
fn replaces(new: CheckIn, old: CheckIn) -> bool {
    new.replaces_need || !(old.needs_supplies || old.replaces_need)
}

pub(crate) fn describe_place(scenario: &Scenario, place: Place) -> String {
    let [from, to] = [place.from, place.to].map(|who| quoted(&scenario.residents[who.index()].name));
    format!("position {} from {from} to {to}", place.pos)
}
