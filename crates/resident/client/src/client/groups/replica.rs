//! One app's copy of a group, and the rules by which the copies come to agree.
//!
//! Whoever changes the list tells every member, and usually that is all. Each word also has a digest of its sender's
//! list. Where those differ for longer than a moment, one member probes the other, who pulls what it lacks. An app that
//! learns anything in that way can't know who else has missed it, and so probes everyone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::{Instant, ResidentKey};
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::claims::Claims;
use super::early::Early;
use super::list::{Digest, Entry, List, MOST_ENTRIES, Piece, Summary, is_in, start_of};
use super::word::{Said, Word};
use crate::state::if_stored;
use crate::{Group, GroupChange, GroupId, MOST_MEMBERS, MessageId};

/// Over IP, changes that have crossed or overtaken each other have all come by then.
const SETTLE: Duration = Duration::from_secs(5);
/// The wait doubles after each member who is asked in vain, up to about a round trip by busy radios.
const LONGEST_WAIT: Duration = Duration::from_secs(1800);
/// Someone who still writes with another list this long after we told them of ours is told again.
const RETELL: Duration = Duration::from_secs(3600);
/// A change this old may be a node's repeat of one that its author has forgotten, so the author is probed.
const STALE: Duration = Duration::from_secs(3600);
/// A member who has blocked us pulls nothing, so one who confirms no probe for this long is sent the list unasked.
const PATIENCE_OVER_IP: Duration = Duration::from_secs(120);
/// More often their app is only closed, and a list is too long to put on a storm's radios for that.
const PATIENCE: Duration = Duration::from_secs(6 * 3600);
/// A removed member can make us probe those whom they claim to have removed only so often.
const MOST_DISPUTES: u32 = 16;

#[derive(Default, Serialize, Deserialize)]
pub struct Replica {
    pub list: List,
    /// The latest of the list's names that nobody who was blocked at the time has written.
    pub name: String,
    pub early: Early,
    peers: BTreeMap<ResidentKey, Peer>,
    due: Option<Instant>,
    /// How many times in a row a member has been left for later, as another was asked the same.
    rounds: u32,
    /// The latest restore of this app that it has made up for.
    pub restore: u64,
    /// No member has borne the list out since that.
    pub is_doubtful: bool,
    /// Who added us, unless they made the group with us. If they go, the others may never have taken their word.
    sponsor: Option<ResidentKey>,
    #[serde(deserialize_with = "if_stored")]
    claims: Claims,
}

#[derive(Default, Serialize, Deserialize)]
struct Peer {
    /// The position of their latest word, and its digest.
    heard: Option<(u64, Digest)>,
    /// That word was that we are not on their list.
    is_unaware: bool,
    is_warned: bool,
    /// We have told them that they are not on ours.
    is_denied: bool,
    told: Option<(Digest, Instant)>,
    owed: Owed,
    /// Our latest word to them.
    last: Option<MessageId>,
    /// When they get the list, unless they have confirmed that word.
    list_due: Option<Instant>,
    failures: u32,
    disputes: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Owed {
    /// Our digest, unless they have it.
    news: bool,
    /// Our digest, in any case.
    reply: bool,
    /// Our summary, unless our digest has become this one. It may be a reply to theirs.
    pull: Option<(Digest, bool)>,
    list: bool,
    warning: bool,
}

/// What comes of a word.
#[derive(Default)]
pub struct Heard {
    pub changes: Vec<GroupChange>,
    /// Its sender has made them.
    pub is_first_hand: bool,
    pub replies: Vec<Word>,
}

impl Replica {
    pub fn new(restore: u64) -> Self {
        Self { restore, ..Self::default() }
    }

    pub fn view(&self, id: GroupId, me: &ResidentKey) -> Group {
        let those = |are_in| {
            let entries = self.list.entries.values().filter(move |entry| is_in(entry.turn) == are_in);
            Vec::from_iter(entries.map(|entry| entry.member.clone()))
        };
        let is_unaware = |key: &ResidentKey| self.peers.get(key).is_some_and(|peer| peer.is_unaware);
        let (members, unaware) = (those(true), Vec::from_iter(self.list.members().filter(is_unaware)));
        // Whoever added her had been removed, and nobody took their word.
        let is_disowned = !unaware.is_empty() && unaware.len() + 1 == members.len();
        let is_joined = self.list.has(me) && !is_disowned;
        let is_from_backup = self.is_doubtful && is_joined && members.len() > 1;
        Group {
            id,
            me: *me,
            name: self.name.clone(),
            is_joined,
            is_from_backup,
            members,
            former: those(false),
            unaware,
            claimants: if is_joined { self.claims.claimants(&self.list) } else { Vec::new() },
        }
    }

    /// Takes the word of someone who is blocked. Nothing is said to anyone for it, as that would show that the app runs.
    pub fn overhear(&mut self, [me, from]: [ResidentKey; 2], word: &Word) -> Heard {
        let are_members = self.list.has(&me) && self.list.has(&from);
        let changes = if are_members { self.take(word, [me, from]) } else { Vec::new() };
        // So that they get a reply when the block ends.
        if self.has_room_for(&from) {
            self.peers.entry(from).or_default();
        }
        Heard { changes, is_first_hand: word.is_first_hand(), replies: Vec::new() }
    }

    /// `pos` is the word's place among its sender's messages.
    pub fn hear(
        &mut self,
        now: Instant,
        [me, from]: [ResidentKey; 2],
        (pos, age): (u64, Duration),
        said: Said,
    ) -> Heard {
        let Said { digest, word, .. } = said;
        let (was_in, before) = (self.list.has(&me), self.list.digest());
        let is_first_hand = word.is_first_hand();
        let mut heard = Heard { is_first_hand, ..Heard::default() };
        let is_among_members = was_in && self.list.has(&from);
        heard.changes = match is_among_members {
            true => self.take(&word, [me, from]),
            false => self.take_invitation(&word, [me, from]),
        };
        if !self.has_room_for(&from) {
            return heard;
        }
        if let (Word::Change(piece), true) = (&word, !was_in && self.list.has(&from)) {
            self.tell_newcomers_of_absence(me, piece);
        }
        match &word {
            Word::List(piece) if was_in && !self.list.has(&from) => self.hear_claim([me, from], piece),
            Word::Absent(_) => self.claims.withdraw(&from),
            _ => {}
        }

        let (ours, list) = (self.list.digest(), &self.list);
        let peer = self.peers.entry(from).or_default();
        let is_newly_denied = !peer.is_unaware;
        if peer.heard.is_none_or(|(latest, _)| latest < pos) {
            (peer.heard, peer.is_unaware) = (Some((pos, digest)), matches!(word, Word::Unlisted(_)));
        }
        peer.failures = 0;
        peer.owed.reply |= is_first_hand && age >= STALE;
        let is_a_persons = is_first_hand || word == Word::Post;
        // Whoever invites us has heeded nothing that we said before.
        let is_invited = matches!(word, Word::Invitation { .. });
        peer.told.take_if(|(_, at)| is_invited || is_a_persons && now - *at >= RETELL);
        let are_members = list.has(&me) && list.has(&from);
        match &word {
            Word::Absent(turn) => peer.owed.list |= are_members && *turn < list.turn_of(&from),
            // They may yet learn of us from someone whom they have blocked, and then say nothing until we do.
            Word::Unlisted(_) if are_members && is_newly_denied => {
                _ = peer.list_due.get_or_insert(now + PATIENCE)
            }
            Word::Unlisted(_) => {}
            Word::Query => peer.owed.reply = true,
            Word::Probe | Word::Warning | Word::Pull { .. } if !are_members => peer.owed.reply = true,
            Word::Probe | Word::Warning if digest != ours => peer.owed.pull = Some((digest, false)),
            Word::Pull { summary, is_reply } => {
                heard.replies.extend(list.beyond(summary, &[]).into_iter().map(Word::Answer));
                if !is_reply && list.lacks_any_of(summary) {
                    peer.owed.pull = Some((digest, true));
                }
                // They owe nothing once they have our answer, so a list from a backup has to ask if they agree.
                if self.is_doubtful {
                    (peer.told, peer.owed.news) = (None, true);
                }
            }
            // Whoever has just left needs no word of that.
            _ => peer.owed.news |= if are_members { digest != ours } else { !is_among_members },
        }
        self.is_doubtful &= !(are_members && digest == ours && !is_a_persons);

        let is_common = is_first_hand && (digest == ours || are_members);
        // Others may have taken the word of someone whom we know to be removed.
        let is_disputed =
            matches!(word, Word::Change(_)) && !is_among_members && self.list.turn_of(&from) > 0;
        // If one member doesn't list us, others may not.
        let is_unlisted = are_members && matches!(word, Word::Unlisted(_) | Word::Warning);
        let is_orphaned = self.sponsor.take_if(|key| !self.list.has(key)).is_some();
        let is_second_hand = ours != before && (if was_in { !is_common } else { !is_first_hand });
        if is_second_hand || was_in && (is_disputed || is_unlisted || is_orphaned) {
            self.owe_news(Vec::from_iter(self.list.members().filter(|key| *key != me)));
        }
        // Its author may know nothing of those whom we added, and won't tell them if she has blocked us.
        if is_first_hand && are_members && digest != ours {
            let is_ours = |key: &ResidentKey| *key != me && self.list.entries[key].by == start_of(&me);
            self.owe_news(Vec::from_iter(self.list.members().filter(is_ours)));
        }
        if let (Word::Change(piece), true) = (&word, was_in && is_disputed) {
            self.probe_subjects([me, from], piece);
        }
        for change in &heard.changes {
            match change {
                GroupChange::Added(key) if *key == me => {}
                GroupChange::Added(key) if digest != ours || self.peers.contains_key(key) => {
                    self.owe_news([*key])
                }
                // They may not have taken the word of whoever removed them.
                GroupChange::Removed(key) if !is_first_hand && ![me, from].contains(key) => {
                    self.owe_news([*key])
                }
                _ => {}
            }
        }
        self.review_denials(now, me);
        heard
    }

    fn hear_claim(&mut self, [me, from]: [ResidentKey; 2], theirs: &Piece) {
        if self.claims.hear(&self.list, [me, from], theirs) {
            for key in self.list.members().filter(|key| *key != me) {
                self.peers.entry(key).or_default().owed.reply = true;
            }
        }
    }

    /// The member who got this word, if a claim waits for them to confirm it.
    pub fn silent_reader_of(&self, id: MessageId) -> Option<ResidentKey> {
        let reader = self.peers.iter().find(|(_, peer)| peer.last == Some(id) && !peer.owed.reply);
        reader.map(|(&key, _)| key).filter(|key| self.claims.awaits(key))
    }

    /// True if that has ended some claim.
    pub fn note_confirmation(&mut self, id: MessageId) -> bool {
        let before = self.claims.claimants(&self.list);
        self.silent_reader_of(id).inspect(|key| self.claims.note_confirmation(key));
        self.claims.claimants(&self.list) != before
    }

    fn knows(&self, key: &ResidentKey) -> bool {
        self.peers.contains_key(key) || self.list.entries.contains_key(key)
    }

    fn has_room_for(&self, key: &ResidentKey) -> bool {
        self.knows(key) || self.peers.len() < MOST_ENTRIES + MOST_MEMBERS
    }

    /// Call after any change. A denial is taken back, and while some member denies us, each other is told so once.
    pub fn review_denials(&mut self, now: Instant, me: ResidentKey) {
        for (_, peer) in self.peers.iter_mut().filter(|(key, _)| self.list.has(key)) {
            peer.owed.reply |= std::mem::take(&mut peer.is_denied);
        }
        if self.list.has(&me) && self.peers.iter().any(|(key, peer)| peer.is_unaware && self.list.has(key)) {
            for key in self.list.members().filter(|key| *key != me) {
                let peer = self.peers.entry(key).or_default();
                peer.owed.warning |= !peer.is_unaware && !std::mem::replace(&mut peer.is_warned, true);
            }
        }
        self.wake_by(now + SETTLE);
    }

    /// Only a member's word changes the list.
    fn take(&mut self, word: &Word, [me, from]: [ResidentKey; 2]) -> Vec<GroupChange> {
        let mut piece = match *word {
            Word::Change(ref piece)
            | Word::Invitation { ref piece, .. }
            | Word::Answer(ref piece)
            | Word::List(ref piece) => piece.clone(),
            Word::Unlisted(turn) if !is_in(turn) => self.list.turning(&me, turn),
            Word::Absent(turn) if !is_in(turn) => self.list.turning(&from, turn),
            _ => return Vec::new(),
        };
        // Or a member could outbid a removal that has yet to reach us.
        piece.entries.retain(|entry| entry.key() != from || !is_in(entry.turn));
        if matches!(word, Word::Change(_)) {
            piece.entries.iter_mut().for_each(|entry| entry.by = start_of(&from));
        }
        self.list.join(piece)
    }

    /// A list that brings us in takes the place of our own, which may have changes that nobody took.
    fn take_invitation(&mut self, word: &Word, [me, from]: [ResidentKey; 2]) -> Vec<GroupChange> {
        let (Word::Invitation { piece, .. } | Word::List(piece)) = word else { return Vec::new() };
        let mut list = List::default();
        list.join(piece.clone());
        let is_later = !self.list.has(&me) && list.turn_of(&me) > self.list.turn_of(&me);
        if !(is_later && list.has(&me) && list.has(&from)) {
            return Vec::new();
        }
        (self.list, self.is_doubtful) = (list, false);
        self.sponsor = (!matches!(word, Word::Invitation { is_new: true, .. })).then_some(from);
        for (key, peer) in &mut self.peers {
            (peer.is_unaware, peer.is_warned) = (false, false);
            peer.owed.news |= self.list.has(key);
        }
        vec![GroupChange::Added(me)]
    }

    /// Leaves at once, as the one who added us is blocked.
    pub fn decline(&mut self, now: Instant, me: ResidentKey) {
        self.list.join(self.list.turning(&me, self.list.turn_of(&me) + 1));
        self.owe_news(Vec::from_iter(self.list.members()));
        self.wake_by(now);
    }

    /// Whoever added them still listed us, and won't put that right if she has blocked us. The list keeps their cards.
    fn tell_newcomers_of_absence(&mut self, me: ResidentKey, piece: &Piece) {
        let entries = piece.entries.iter().filter(|it| is_in(it.turn) && it.key() != me).cloned().collect();
        for change in self.list.join(Piece { title: None, entries }) {
            if let GroupChange::Added(key) = change {
                self.owe_news([key]);
            }
        }
    }

    /// They may have left on the word of someone whose word we don't take.
    fn probe_subjects(&mut self, [me, from]: [ResidentKey; 2], piece: &Piece) {
        let peer = self.peers.entry(from).or_default();
        if peer.disputes < MOST_DISPUTES {
            peer.disputes += 1;
            for key in piece.entries.iter().map(Entry::key).filter(|key| *key != me && self.list.has(key)) {
                self.peers.entry(key).or_default().owed.reply = true;
            }
        }
    }

    fn owe_news(&mut self, keys: impl IntoIterator<Item = ResidentKey>) {
        keys.into_iter().for_each(|key| self.peers.entry(key).or_default().owed.news = true);
    }

    fn wake_by(&mut self, at: Instant) {
        if self.peers.values().any(|peer| peer.owed != Owed::default()) {
            self.due = Some(self.due.map_or(at, |due| due.min(at)));
        }
    }

    pub fn note_own_restore(&mut self, now: Instant, me: ResidentKey, restore: u64) {
        (self.restore, self.is_doubtful) = (restore, true);
        self.peers.values_mut().for_each(|peer| (peer.heard, peer.told) = (None, None));
        if self.list.has(&me) {
            self.owe_news(Vec::from_iter(self.list.members().filter(|key| *key != me)));
        }
        self.wake_by(now);
    }

    /// False if they are no member.
    pub fn note_restore_of(&mut self, now: Instant, key: ResidentKey) -> bool {
        if self.list.entries.contains_key(&key) {
            let peer = self.peers.entry(key).or_default();
            (peer.heard, peer.told) = (None, None);
            peer.owed.news |= self.list.has(&key);
            self.wake_by(now + SETTLE);
        }
        self.list.entries.contains_key(&key)
    }

    /// Makes up for all that went unsaid. False if they have nothing to do with the group.
    pub fn note_unblocking(&mut self, now: Instant, [me, key]: [ResidentKey; 2]) -> bool {
        if self.knows(&key) {
            let peer = self.peers.entry(key).or_default();
            (peer.heard, peer.told, peer.owed.reply) = (None, None, true);
            if self.list.has(&me) {
                self.owe_news(Vec::from_iter(self.list.members().filter(|key| *key != me)));
            }
            self.wake_by(now + SETTLE);
        }
        self.knows(&key)
    }

    /// They are probed later, and then ask again.
    pub fn note_unanswered(&mut self, now: Instant, key: ResidentKey) {
        self.peers.entry(key).or_default().owed.reply = true;
        self.wake_by(now);
    }

    pub fn note_sent(&mut self, to: ResidentKey, id: MessageId) {
        self.peers.entry(to).or_default().last = Some(id);
    }

    /// False unless this saves sending someone the list.
    pub fn note_delivery(&mut self, id: MessageId) -> bool {
        self.peers.values_mut().any(|peer| peer.last == Some(id) && peer.list_due.take().is_some())
    }

    /// IP reaches the homes for which `is_reached` holds. False if that changes nothing.
    pub fn note_fast_path(&mut self, now: Instant, is_reached: impl Fn(NodeId) -> bool) -> bool {
        let (soon, mut has_changed) = (Some(now + PATIENCE_OVER_IP), false);
        for (key, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.list_due > soon) {
            if self.list.entries.get(key).is_some_and(|entry| is_reached(entry.member.card.home)) {
                (peer.list_due, has_changed) = (soon, true);
            }
        }
        has_changed
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.peers.values().filter_map(|peer| peer.list_due).chain(self.due).min()
    }

    pub fn latest_words(&self) -> impl Iterator<Item = MessageId> {
        self.peers.values().filter_map(|peer| peer.last)
    }

    /// Someone whom we add gets our list, whatever they said of an earlier one.
    pub fn forget_peer(&mut self, key: &ResidentKey) {
        self.peers.remove(key);
    }

    /// False unless this was our latest word to someone. A later one has a digest, which shows what they lack.
    pub fn note_failure(&mut self, now: Instant, id: MessageId) -> bool {
        let Some(peer) = self.peers.values_mut().find(|peer| peer.last == Some(id)) else { return false };
        (peer.last, peer.told, peer.failures) = (None, None, peer.failures.saturating_add(1));
        peer.owed.reply = true;
        let wait = wait_after(peer.failures);
        self.wake_by(now + wait);
        true
    }

    /// What is to be said now, and to whom.
    pub fn settle(&mut self, now: Instant, me: ResidentKey) -> Vec<(ResidentKey, Word)> {
        let (list, ours) = (&self.list, self.list.digest());
        let (mut words, mut asked) = (Vec::new(), BTreeSet::new());
        let whole_list = |key| list.beyond(&Summary::default(), &[me, key]).into_iter().map(Word::List);
        for (&key, peer) in &mut self.peers {
            if peer.list_due.take_if(|due| *due <= now).is_some() && list.has(&me) && list.has(&key) {
                words.extend(whole_list(key).map(|word| (key, word)));
            }
        }
        for (&key, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.owed != Owed::default()) {
            let are_members = list.has(&me) && list.has(&key);
            let pull = peer.owed.pull.filter(|&(theirs, _)| are_members && theirs != ours);
            // The answer is long, so of those who would give the same one, we ask one at a time.
            let question = if list.entries.is_empty() { Some(ours) } else { pull.map(|(theirs, _)| theirs) };
            if question.is_some_and(|question| !asked.insert(question)) {
                continue;
            }
            let mut owed = std::mem::take(&mut peer.owed);
            owed.reply |= !are_members && owed.pull.is_some();
            words.extend((owed.warning && are_members).then_some((key, Word::Warning)));
            let has_ours = peer.told.is_some_and(|(told, _)| told == ours)
                || are_members && !self.is_doubtful && peer.heard.is_some_and(|(_, theirs)| theirs == ours);
            let said = match pull {
                _ if owed.list && are_members => whole_list(key).collect(),
                Some((_, is_reply)) => {
                    vec![Word::Pull {
                        summary: list.summary(),
                        is_reply: is_reply && !owed.news && !owed.reply,
                    }]
                }
                None if !owed.reply && (!owed.news || has_ours) => continue,
                None if !list.has(&me) => vec![Word::Absent(list.turn_of(&me))],
                None if !list.has(&key) => {
                    peer.is_denied = true;
                    vec![Word::Unlisted(list.turn_of(&key))]
                }
                None if self.is_doubtful && !owed.reply => vec![Word::Query],
                None => vec![Word::Probe],
            };
            peer.told = Some((ours, now));
            if said == [Word::Probe] {
                peer.list_due.get_or_insert(now + PATIENCE);
            }
            words.extend(said.into_iter().map(|word| (key, word)));
        }
        self.due = None;
        self.wake_by(now + wait_after(self.rounds + 1));
        self.rounds = if self.due.is_some() { self.rounds + 1 } else { 0 };
        words
    }
}

fn wait_after(tries: u32) -> Duration {
    SETTLE.saturating_mul(2u32.saturating_pow(tries)).min(LONGEST_WAIT)
}
