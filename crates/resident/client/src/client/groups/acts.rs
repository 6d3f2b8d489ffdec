//! Making a group, changing its list, and writing to it.

use std::collections::BTreeSet;

use harbor_bundle::{Class, Instant, ResidentKey};

use super::MOST_GROUPS;
use super::list::{Author, ENTRIES_A_PIECE, Entry, List, MOST_ENTRIES, Piece, Summary, Title, start_of};
use super::word::{Said, Word};
use crate::client::Client;
use crate::seal::{Secret, is_usable};
use crate::state::{Outgoing, Table};
use crate::{
    Body, Error, Event, GroupEdit, GroupError, GroupEvent, GroupId, InGroup, LONGEST_NAME_BYTES,
    MOST_MEMBERS, Member, MessageId, Post, Storage, Trust,
};

/// The rest of a list's room is for those whom others add meanwhile.
const MOST_EVER_ADDED: usize = MOST_ENTRIES - 4 * MOST_MEMBERS;
/// The app stores each copy until it is confirmed.
const LARGEST_COPIES_BYTES: usize = 32 << 20;

impl<S: Storage> Client<S> {
    /// An id that nobody else can guess, even from the label. Whoever knows it could write to the group.
    pub fn group_id_for(&self, label: MessageId) -> GroupId {
        let secret = Secret::seeded(b"harbor ids of groups, version 1.", self.identity.signing.as_bytes());
        GroupId(secret.tag(b"group", &label.0.to_le_bytes()))
    }

    /// The others know the resident by `own_name`. If there is such a group already, nothing happens.
    pub fn make_group(
        &mut self,
        now: Instant,
        id: GroupId,
        own_name: &str,
        mut edit: GroupEdit,
    ) -> Result<(), Error> {
        if self.group(id).is_some() {
            return Ok(());
        }
        if !self.make_room(MOST_GROUPS) {
            return Err(GroupError::TooManyGroups.into());
        }
        let is_walk_up = self.identity.is_walk_up;
        edit.add.insert(0, Member { card: self.card(), name: own_name.to_owned(), is_walk_up });
        self.change_list(now, id, &List::default(), edit)
    }

    /// Any member may. What is so already is left out, so to repeat an edit does nothing.
    pub fn edit_group(&mut self, now: Instant, id: GroupId, edit: GroupEdit) -> Result<(), Error> {
        let list = self.joined_list(now, id)?;
        self.change_list(now, id, &list, edit)
    }

    /// Sends a copy to each other member whom the resident has not blocked.
    pub fn send_to_group(
        &mut self,
        now: Instant,
        Post { id, group, body, lifetime, only }: Post,
    ) -> Result<(), Error> {
        let (me, list) = (self.card().key, self.joined_list(now, group)?);
        let mut copies = Vec::new();
        for key in list.members().filter(|key| *key != me && only.as_ref().is_none_or(|it| it.contains(key)))
        {
            let label = MessageId::of_group(blake3::hash(&crate::wire::encode(&(me, key, id))).as_bytes());
            copies.extend((self.trust_of(&key)? != Trust::Blocked).then_some((key, label)));
        }
        let body = Said { group, digest: list.digest(), word: Word::Post }.on(body);
        let obstacles = [
            (body.class() == Class::Emergency || body.check_in().is_some(), GroupError::Personal),
            (!body.fits(), GroupError::TooLong),
            (copies.is_empty(), GroupError::Nobody),
            (copies.len() >= 2 * MOST_MEMBERS, GroupError::TooManyMembers),
            (copies.len() * body.packed().len() > LARGEST_COPIES_BYTES, GroupError::TooLarge),
        ];
        if let Some((_, error)) = obstacles.into_iter().find(|&(applies, _)| applies) {
            return Err(error.into());
        }
        let posted = GroupEvent::Posted { id, group, body: body.clone(), copies: copies.clone() };
        self.events.push(Event::Group(posted));
        self.with_group(group, |client, replica| {
            let send = |(to, id)| client.send_to_member(now, replica, to, (id, body.clone(), lifetime));
            copies.into_iter().try_for_each(send)
        })
    }

    /// Cancels every unconfirmed copy of a post for this key.
    pub fn stop_all_posts_to(&mut self, now: Instant, key: &ResidentKey) -> Result<(), Error> {
        self.stop_posts_to(now, key, |_, _| true)
    }

    /// Whether this draft is a copy for someone who is no longer in its group.
    pub(in crate::client) fn is_for_former_member(&self, serial: u64, handle: u32) -> Result<bool, Error> {
        let Some(replica) = self.posted_to(serial)?.and_then(|id| self.groups.replicas.get(&id)) else {
            return Ok(false);
        };
        let key = self.book.read(&self.records, handle, |known| known.contact.card.key)?;
        Ok(replica.list.turn_of(&key) > 0 && !replica.list.has(&key))
    }

    pub(in crate::client) fn stop_posts_to(
        &mut self,
        now: Instant,
        key: &ResidentKey,
        which: impl Fn(GroupId, &Outgoing) -> bool,
    ) -> Result<(), Error> {
        let Some(handle) = self.book.handle_of(key) else { return Ok(()) };
        for (serial, message) in self.outbox.unexpired(now).into_iter().filter(|(_, it)| it.handle == handle)
        {
            if self.posted_to(serial)?.is_some_and(|group| which(group, &message)) {
                self.cancel(now, message.id)?;
            }
        }
        Ok(())
    }

    /// Whether a copy of a post has yet to be sealed: any, or else this draft or one that must go before it.
    pub fn has_unsealed_post(&self, up_to: Option<u64>) -> Result<bool, Error> {
        let serials = match up_to.map(|serial| (serial, self.outbox.get(serial))) {
            Some((serial, Some(draft))) => {
                let mut serials =
                    Vec::from_iter(self.outbox.drafts_for(draft.handle).filter(|&it| it <= serial));
                if draft.class == Class::Emergency {
                    // It passes posts, but must not get its number before an earlier text of its own conversation.
                    while let Some(&last) = serials.last()
                        && (self.outbox.get(last).is_some_and(|it| it.class == Class::Emergency)
                            || self.in_group(last)?.is_some())
                    {
                        serials.pop();
                    }
                }
                serials
            }
            Some(_) => Vec::new(),
            None => self.outbox.drafts().collect(),
        };
        serials.into_iter().try_fold(false, |has, serial| Ok(has || self.posted_to(serial)?.is_some()))
    }

    /// The resident's own labels may be of any size, so a label can only rule a group out.
    pub(in crate::client) fn in_group(&self, serial: u64) -> Result<Option<InGroup>, Error> {
        if self.outbox.get(serial).is_none_or(|it| it.id < MessageId::FIRST_OF_GROUPS) {
            return Ok(None);
        }
        Ok(self.records.get::<Body>(Table::Body, serial)?.in_group())
    }

    fn posted_to(&self, serial: u64) -> Result<Option<GroupId>, Error> {
        Ok(if let Some(InGroup::Post(group)) = self.in_group(serial)? { Some(group) } else { None })
    }

    /// No word of hers counts once she has left, and the word that she has may overtake the others. So it repeats them.
    fn add_unconfirmed_changes(
        &self,
        (id, list): (GroupId, &List),
        to: &ResidentKey,
        piece: &mut Piece,
    ) -> Result<(), Error> {
        let Some(handle) = self.book.handle_of(to) else { return Ok(()) };
        let mut keys = BTreeSet::new();
        for serial in
            self.outbox.all_of(handle).map(|(serial, ..)| serial).chain(self.outbox.drafts_for(handle))
        {
            if self.outbox.get(serial).is_some_and(|it| it.class == Class::Normal && !it.is_expired)
                && let Some(Said { group, word: Word::Change(earlier), .. }) =
                    Said::of(&self.records.get(Table::Body, serial)?)
                && group == id
            {
                keys.extend(earlier.entries.iter().map(Entry::key));
                piece.title = earlier.title.map(|_| list.title.clone()).or(piece.title.take());
            }
        }
        keys.retain(|&key| piece.entries.iter().all(|it| it.key() != key));
        let room = ENTRIES_A_PIECE.saturating_sub(piece.entries.len());
        piece
            .entries
            .extend(keys.iter().flat_map(|key| list.turning(key, list.turn_of(key)).entries).take(room));
        Ok(())
    }

    /// It commits first, so that a removal counts as soon as it has come.
    fn joined_list(&mut self, now: Instant, id: GroupId) -> Result<List, Error> {
        self.drive(now)?;
        let is_joined = self.group(id).is_some_and(|group| group.is_joined);
        Ok(self.groups.replicas.get(&id).filter(|_| is_joined).ok_or(GroupError::NotJoined)?.list.clone())
    }

    fn change_list(
        &mut self,
        now: Instant,
        id: GroupId,
        before: &List,
        mut edit: GroupEdit,
    ) -> Result<(), Error> {
        edit.add.iter_mut().for_each(|member| member.card.home = self.full_name(member.card.home));
        let me = self.card().key;
        let (piece, mut after) = (piece_for(before, edit, start_of(&me))?, before.clone());
        let changes = after.join(piece.clone());
        let newcomers = Vec::from_iter(after.members().filter(|key| !before.has(key) && *key != me));
        if !newcomers.is_empty() && after.members().count() > MOST_MEMBERS {
            return Err(GroupError::TooManyMembers.into());
        }
        if changes.is_empty() {
            return Ok(());
        }
        self.with_group(id, |client, replica| {
            if after.title != before.title {
                replica.name.clone_from(&after.title.text);
            }
            replica.list = after;
            newcomers.iter().for_each(|key| replica.forget_peer(key));
            replica.review_denials(now, me);
            client.events.push(client.changed(replica.view(id, &me), Some(me), changes));
            for to in before.members().filter(|key| *key != me) {
                // Whoever is removed learns nothing else.
                let own = || replica.list.turning(&to, replica.list.turn_of(&to));
                let mut piece = if replica.list.has(&to) { piece.clone() } else { own() };
                // It may overtake the word that she was added again.
                if before.turn_of(&me) > 1 && replica.list.has(&me) {
                    piece.entries.extend(before.turning(&me, before.turn_of(&me)).entries);
                }
                if !replica.list.has(&me) && replica.list.has(&to) {
                    client.add_unconfirmed_changes((id, &replica.list), &to, &mut piece)?;
                }
                client.say(now, (id, replica), to, Word::Change(piece))?;
            }
            for to in newcomers {
                for piece in replica.list.beyond(&Summary::default(), &[me, to]) {
                    client.say(
                        now,
                        (id, replica),
                        to,
                        Word::Invitation { piece, is_new: before.entries.is_empty() },
                    )?;
                }
            }
            Ok(())
        })
    }
}

fn piece_for(
    list: &List,
    GroupEdit { name, mut add, remove }: GroupEdit,
    by: Author,
) -> Result<Piece, Error> {
    add.retain(|member| !list.has(&member.card.key));
    if name.as_ref().is_some_and(|name| name.len() > LONGEST_NAME_BYTES) {
        return Err(Error::NameTooLong);
    }
    if add.iter().any(|member| !is_usable(&member.card.key) || member.card.key.is_stand_in()) {
        return Err(Error::UnusableKey);
    }
    if list.entries.len() >= MOST_EVER_ADDED && add.iter().any(|it| list.turn_of(&it.card.key) == 0) {
        return Err(GroupError::WornOut.into());
    }
    let removed = remove.iter().filter(|key| list.has(key)).map(|key| &list.entries[key].member);
    let entries =
        add.iter().chain(removed).map(|it| Entry::new(it, list.turn_of(&it.card.key) + 1, by)).collect();
    let title = name.filter(|name| *name != list.title.text).map(|text| Title {
        turn: list.title.turn + 1,
        text,
        by,
    });
    Ok(Piece { title, entries })
}
