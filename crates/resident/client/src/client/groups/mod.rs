//! Groups. There is no key for a group: a member sends each other member a copy, in their own conversation. So each copy
//! has that conversation's seal, order, receipt and repair, and goes only to those whom its sender lists.
//!
//! | module | job |
//! | --- | --- |
//! | `list` | The name and the members, as a value that only grows |
//! | `word` | What apps say about it |
//! | `replica` | When they say it, so that all come to agree |
//! | `early` | Changes that came before they could be taken |
//! | `claims` | Those who say that they are members, on nobody else's word |
//! | `acts` | What the resident does |

mod acts;
mod claims;
mod early;
mod list;
mod replica;
mod word;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use early::Arrival;
use harbor_bundle::app::Outlook;
use harbor_bundle::{Instant, ResidentKey};
use list::{Author, Entry, List, start_of};
use replica::Replica;
use word::{Said, Word};

use super::Client;
use crate::state::{Outgoing, Records, Table};
use crate::{
    Body, Card, Draft, Error, Event, Group, GroupChange, GroupEvent, GroupId, MessageId, RecordKey, Storage,
    Trust,
};

const MOST_GROUPS: usize = 1024;
/// Keys are free, so strangers can't take the room that the resident and her contacts may need.
const MOST_GROUPS_FOR_STRANGERS: usize = 256;
/// A word about this is a *blank*: every app that knows of groups confirms it, shows nothing and answers nothing.
const NO_GROUP: GroupId = GroupId([0xff; 6]);

#[derive(Default)]
pub struct Groups {
    replicas: BTreeMap<GroupId, Replica>,
    /// What blocked people have said since the last commit.
    overheard: Vec<(ResidentKey, Said)>,
    /// Those who are owed a message only for what each one says of replaced and cancelled ones.
    pub owed_blanks: BTreeSet<ResidentKey>,
    is_device_full: bool,
}

impl Groups {
    pub fn load<S: Storage>(records: &Records<S>, keys: &[RecordKey]) -> Result<Self, Error> {
        let read = |row| Ok((GroupId::numbered(row), records.get(Table::Group, row)?));
        let replicas = Table::Group.rows(keys).map(read).collect::<Result<_, Error>>()?;
        Ok(Self { replicas, ..Self::default() })
    }

    /// A block discards this message, but who is in a group is the same for all its members.
    pub fn overhear(&mut self, from: ResidentKey, body: &Body) {
        self.overheard.extend(Said::of(body).map(|said| (from, said)));
    }

    fn those(&self, holds: impl Fn(&Replica) -> bool) -> Vec<GroupId> {
        self.replicas.iter().filter(|(_, replica)| holds(replica)).map(|(&id, _)| id).collect()
    }
}

impl MessageId {
    /// The labels that the client gives to a group's messages are all this or higher.
    pub const FIRST_OF_GROUPS: Self = Self(3 << 62);

    pub(in crate::client) fn of_group(random: &[u8]) -> Self {
        Self(u64::from_le_bytes(std::array::from_fn(|index| random[index])) | Self::FIRST_OF_GROUPS.0)
    }
}

impl<S: Storage> Client<S> {
    /// `None` unless the resident is or was a member.
    pub fn group(&self, id: GroupId) -> Option<Group> {
        let replica = self.groups.replicas.get(&id).filter(|replica| !replica.list.entries.is_empty())?;
        Some(self.localized(replica.view(id, &self.card().key)))
    }

    /// A list names each home as any county can read it.
    fn localized(&self, mut group: Group) -> Group {
        for member in group.members.iter_mut().chain(&mut group.former).chain(&mut group.claimants) {
            member.card.home = self.local_name(member.card.home);
        }
        group
    }

    fn changed(&self, group: Group, by: Option<ResidentKey>, changes: Vec<GroupChange>) -> Event {
        Event::Group(GroupEvent::Changed { group: Box::new(self.localized(group)), by, changes })
    }

    /// Whether no node has yet saved some word about this group's list.
    pub fn has_unsaved_upkeep(&self, id: GroupId) -> bool {
        let words =
            BTreeSet::from_iter(self.groups.replicas.get(&id).into_iter().flat_map(Replica::latest_words));
        self.outbox.unexpired(Instant::ZERO).iter().any(|(_, it)| !it.is_accepted && words.contains(&it.id))
    }

    /// While it is, the words that the app owes its groups wait, so that they take no room from an emergency.
    pub fn set_device_full(&mut self, is_full: bool) {
        self.groups.is_device_full = is_full;
    }

    /// Sending would take the identity back from another device, which only the resident may do.
    fn may_keep_up(&self) -> bool {
        self.link.is_attached() && !self.is_displaced() && !self.groups.is_device_full
    }

    pub(super) fn groups_deadline(&self) -> Option<Instant> {
        self.groups.replicas.values().filter_map(Replica::deadline).min().filter(|_| self.may_keep_up())
    }

    /// Acts on the events that are about to be committed, and says what is due.
    pub(super) fn drive_groups(&mut self, now: Instant) -> Result<(), Error> {
        let (me, restore) = (self.card().key, self.restore);
        for id in self.groups.those(|replica| replica.restore != restore) {
            self.with_group(id, |client, replica| {
                replica.note_own_restore(now, me, restore);
                if replica.list.has(&me) {
                    client.events.push(client.changed(replica.view(id, &me), None, Vec::new()));
                }
                Ok(())
            })?;
        }
        let mut news = Vec::new();
        for index in 0..self.events.staged.len() {
            match self.events.staged[index] {
                Event::Shown { from, pos, age, ref body, .. } if let Some(said) = Said::of(body) => {
                    let events = self.hear_of_group(now, Arrival { from, shown: Some((pos, age)), said })?;
                    news.extend(events.into_iter().map(|event| (index + 1, event)));
                }
                Event::Restored { contact } | Event::Forked { from: contact, .. } => {
                    self.note_in_groups(|replica| replica.note_restore_of(now, contact))
                }
                Event::Expired { id, .. } | Event::Refused { id, .. } | Event::Withheld { id }
                    if id >= MessageId::FIRST_OF_GROUPS =>
                {
                    self.note_in_groups(|replica| replica.note_failure(now, id))
                }
                Event::Delivered { id } if id >= MessageId::FIRST_OF_GROUPS => {
                    self.note_in_groups(|replica| replica.note_delivery(id));
                    for group in self.groups.those(|replica| replica.silent_reader_of(id).is_some()) {
                        self.with_group(group, |client, replica| {
                            if replica.note_confirmation(id) {
                                news.push((
                                    index + 1,
                                    client.changed(replica.view(group, &me), None, Vec::new()),
                                ));
                            }
                            Ok(())
                        })?;
                    }
                }
                Event::Outlook { to_home: home, outlook: Outlook::Fast } => {
                    let names = [home, self.full_name(home)];
                    self.note_in_groups(|replica| replica.note_fast_path(now, |it| names.contains(&it)))
                }
                _ => {}
            }
        }
        // A change stands before the posts that came after it.
        news.into_iter().rev().for_each(|(index, event)| self.events.staged.insert(index, event));
        for (from, said) in std::mem::take(&mut self.groups.overheard) {
            // They can't bring her into a group, but their change may have overtaken her invitation.
            if matches!(said.word, Word::Change(_))
                || self.groups.replicas.get(&said.group).is_some_and(|replica| replica.list.has(&me))
            {
                let events = self.hear_of_group(now, Arrival { from, shown: None, said })?;
                self.events.staged.extend(events);
            }
        }
        for index in 0..self.events.staged.len() {
            if let Event::Group(GroupEvent::Changed { group, by, .. }) = &self.events.staged[index] {
                let (id, is_ours) = (group.id, *by == Some(me));
                // A draft is judged again as it is sealed, since the next word may undo another's removal.
                let is_stopped = |group, copy: &Outgoing| {
                    group == id && !copy.is_accepted && (is_ours || copy.sealed.is_some())
                };
                for gone in self.group(id).map(|it| it.former).unwrap_or_default() {
                    self.stop_posts_to(now, &gone.card.key, is_stopped)?;
                }
            }
        }
        while self.may_keep_up()
            && let Some(key) = self.groups.owed_blanks.pop_first()
        {
            if self.trust_of(&key)? != Trust::Blocked {
                self.say(now, (NO_GROUP, &mut Replica::default()), key, Word::Unlisted(0))?;
            }
        }
        let is_due = |replica: &Replica| replica.deadline().is_some_and(|at| at <= now) && self.may_keep_up();
        for id in self.groups.those(is_due) {
            self.with_group(id, |client, replica| {
                for (to, word) in replica.settle(now, me) {
                    // Someone who is blocked hears only of what the resident herself does to the list.
                    if client.trust_of(&to)? != Trust::Blocked {
                        client.say(now, (id, replica), to, word)?;
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    pub(super) fn unblock_in_groups(&mut self, now: Instant, key: ResidentKey) {
        let me = self.card().key;
        self.note_in_groups(|replica| replica.note_unblocking(now, [me, key]));
    }

    /// She was in these before she blocked whoever had added her, so a restored app must not decline them.
    pub(super) fn note_kept_groups(&mut self) -> Result<(), Error> {
        let me = self.card().key;
        for id in self.groups.those(|replica| replica.list.has(&me)) {
            let entries = &self.groups.replicas[&id].list.entries;
            let Entry { turn, by, .. } = entries[&me];
            if let Some(author) = entries.keys().find(|key| start_of(key) == by)
                && self.trust_of(author)? == Trust::Blocked
            {
                self.keep_group((id, turn as u8));
            }
        }
        Ok(())
    }

    /// Stores each group for which `note` returns true.
    fn note_in_groups(&mut self, mut note: impl FnMut(&mut Replica) -> bool) {
        for (id, replica) in &mut self.groups.replicas {
            if note(replica) {
                self.records.put(Table::Group, id.number(), replica);
            }
        }
    }

    /// Hears a word, and then any earlier ones that had to wait for it.
    fn hear_of_group(&mut self, now: Instant, arrival: Arrival) -> Result<Vec<Event>, Error> {
        let (mut ripe, mut events) = (VecDeque::from([arrival]), Vec::new());
        while let Some(arrival) = ripe.pop_front() {
            events.extend(self.hear_word(now, arrival, &mut ripe)?);
        }
        Ok(events)
    }

    fn hear_word(
        &mut self,
        now: Instant,
        mut arrival: Arrival,
        ripe: &mut VecDeque<Arrival>,
    ) -> Result<Option<Event>, Error> {
        let (me, id) = (self.card().key, arrival.said.group);
        if arrival.from.is_stand_in() {
            // A member's card is in the list, and that of whoever invites us is in the invitation.
            let listed = self.groups.replicas.get(&id).into_iter().flat_map(|it| it.list.entries.values());
            let brought = arrival.said.piece_mut().into_iter().flat_map(|piece| &piece.entries);
            let cards = Vec::from_iter(listed.chain(brought).map(|entry| entry.member.card));
            arrival.from = self.identify_among(arrival.from, cards.into_iter())?;
        }
        let from = arrival.from;
        let trust = self.trust_of(&from)?;
        let most = if matches!(trust, Trust::Stranger | Trust::Blocked) {
            MOST_GROUPS_FOR_STRANGERS
        } else {
            MOST_GROUPS
        };
        if from == me || id == NO_GROUP || !self.groups.replicas.contains_key(&id) && !self.make_room(most) {
            return Ok(None);
        }
        if let Some(handle) = self.book.handle_of(&from)
            && let Some(county) = self.book.read(&self.records, handle, |it| it.contact.card.home.county())?
        {
            arrival.said.name_homes_in(county);
        }
        self.with_group(id, |client, replica| {
            replica.early.keep_if_early(&replica.list, &me, &arrival);
            if from.is_stand_in() {
                return Ok(None);
            }
            let (shown, mut said) = (arrival.shown.filter(|_| trust != Trust::Blocked), arrival.said);
            let before = replica.view(id, &me);
            let blocked = client.blocked_authors(&replica.list, from, &mut said)?;
            let (title, hides_title) = (replica.list.title.clone(), hide_names(&blocked, from, &mut said));
            let was_in = replica.list.has(&me);
            let mut heard = match shown {
                Some(shown) => replica.hear(now, [me, from], shown, said),
                None => replica.overhear([me, from], &said.word),
            };
            if !was_in
                && replica.list.has(&me)
                && blocked.contains(&replica.list.entries[&me].by)
                && !client.traces.kept_groups.contains(&(id, replica.list.turn_of(&me) as u8))
            {
                replica.decline(now, me);
                heard.changes.clear();
            }
            if replica.list.title != title && !hides_title {
                replica.name.clone_from(&replica.list.title.text);
            }
            heard.changes.retain(|it| !matches!(it, GroupChange::Named(_)) || replica.name != before.name);
            let after = replica.view(id, &me);
            if !client.is_displaced() && !client.groups.is_device_full {
                heard.replies.into_iter().try_for_each(|word| client.say(now, (id, replica), from, word))?;
            } else if !heard.replies.is_empty() {
                replica.note_unanswered(now, from);
            }
            for author in replica.early.authors_mut() {
                let cards = replica.list.entries.values().map(|entry| entry.member.card);
                *author = client.identify_among(*author, cards)?;
            }
            ripe.extend(replica.early.take_ripe(&replica.list, &me));
            let by = heard.is_first_hand.then_some(from);
            Ok((after != before).then(|| client.changed(after, by, heard.changes)))
        })
    }

    /// Those who are blocked, of all who may have written something in this word.
    fn blocked_authors(
        &self,
        list: &List,
        from: ResidentKey,
        said: &mut Said,
    ) -> Result<BTreeSet<Author>, Error> {
        let mut blocked = BTreeSet::new();
        let Some(piece) = said.piece_mut() else { return Ok(blocked) };
        for key in list.entries.keys().copied().chain(piece.entries.iter().map(Entry::key)).chain([from]) {
            blocked.extend((self.trust_of(&key)? == Trust::Blocked).then(|| start_of(&key)));
        }
        Ok(blocked)
    }

    /// Whether there are fewer groups than this, if need be without one that the resident is not in.
    fn make_room(&mut self, most: usize) -> bool {
        let me = self.card().key;
        if self.groups.replicas.len() >= most
            && let Some((&id, _)) = self.groups.replicas.iter().find(|(_, replica)| !replica.list.has(&me))
        {
            self.groups.replicas.remove(&id);
            self.records.remove(Table::Group, id.number());
        }
        self.groups.replicas.len() < most
    }

    /// Changes one group, which is begun if need be.
    fn with_group<T>(
        &mut self,
        id: GroupId,
        change: impl FnOnce(&mut Self, &mut Replica) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut replica = self.groups.replicas.remove(&id).unwrap_or_else(|| Replica::new(self.restore));
        let result = change(self, &mut replica);
        self.records.put(Table::Group, id.number(), &replica);
        self.groups.replicas.insert(id, replica);
        result
    }

    fn trust_of(&self, key: &ResidentKey) -> Result<Trust, Error> {
        let trust = |handle| self.book.read(&self.records, handle, |known| known.contact.trust);
        self.book.handle_of(key).map_or(Ok(Trust::Stranger), trust)
    }

    fn say(
        &mut self,
        now: Instant,
        (group, replica): (GroupId, &mut Replica),
        to: ResidentKey,
        word: Word,
    ) -> Result<(), Error> {
        let id = MessageId::of_group(&self.random.draw().tag::<8>(b"group", &[]));
        replica.note_sent(to, id);
        let lifetime = self.plan.as_ref().map_or(Draft::DEFAULT_LIFETIME, |plan| plan.region.lifetime());
        let body = Said { group, digest: replica.list.digest(), word }.on(Body::wordless());
        self.send_to_member(now, replica, to, (id, body, lifetime))
    }

    /// To share a group with someone doesn't make them a contact.
    fn send_to_member(
        &mut self,
        now: Instant,
        replica: &Replica,
        key: ResidentKey,
        (id, body, lifetime): (MessageId, Body, Duration),
    ) -> Result<(), Error> {
        if let Some(member) = replica.list.entries.get(&key).map(|entry| &entry.member)
            && let card = (Card { key, home: self.local_name(member.card.home) })
            && let Some(handle) = self.meet_stranger(card)?
        {
            // They may have written to the device that the backup is from.
            self.with(handle, |_, conversation| {
                conversation.inbox.is_of_this_life = !replica.is_doubtful;
                Ok(())
            })?;
            self.hear_of_walk_up(&key, member.is_walk_up)?;
        }
        // Their card was only in a list that an invitation has replaced, and we never wrote to them.
        let Some(handle) = self.book.handle_of(&key) else { return Ok(()) };
        let to = self.book.read(&self.records, handle, |known| known.contact.card)?;
        self.send(now, Draft { id, to, body, lifetime })
    }
}

/// Clears each member's name that someone blocked has written or sent. True if the group's name is such a one,
/// which the list must keep for its digest.
fn hide_names(blocked: &BTreeSet<Author>, from: ResidentKey, said: &mut Said) -> bool {
    let Some(piece) = said.piece_mut() else { return false };
    let is_hidden = |by: Author| blocked.contains(&by) || blocked.contains(&start_of(&from));
    piece.entries.iter_mut().filter(|it| is_hidden(it.by)).for_each(|it| it.member.name.clear());
    piece.title.as_ref().is_some_and(|it| is_hidden(it.by))
}
