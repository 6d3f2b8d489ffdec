//! Making, changing, finding and writing to groups.

use harbor_bundle::{Class, ResidentKey};
use harbor_client::{Card, GroupEdit, GroupError, GroupId, Post};
use harbor_region::NodeId;

use super::Engine;
use super::sending::pack;
use super::setup::checked_name;
use crate::api::{Cause, Consent, Content, Conversation, Group, Label, Member, Message, Party, Problem};
use crate::store::{GroupNames, Known};
use crate::words::is_same_name;
use crate::{card, party};

impl Engine {
    pub(super) fn make_group(
        &mut self,
        label: Label,
        name: &str,
        members: &[String],
    ) -> Result<Conversation, Problem> {
        let edit = self.edit_of(Some(name), members)?;
        self.take_back_identity()?;
        let own_name = if self.gives_name { self.name.clone() } else { String::new() };
        let (now, (client, _)) = (self.now, self.resident()?);
        let id = client.group_id_for(label.into());
        client.make_group(now, id, &own_name, edit)?;
        self.after_change(id, true)
    }

    pub(super) fn edit_group(
        &mut self,
        group: &str,
        name: Option<&str>,
        add: &[String],
        remove: &[String],
    ) -> Result<Conversation, Problem> {
        let id = self.find_group(group)?;
        let members = self.store.group(&party::group(id))?.members;
        let remove = remove.iter().map(|who| self.find_member(&members, who)).collect::<Result<_, _>>()?;
        let edit = GroupEdit { remove, ..self.edit_of(name, add)? };
        self.take_back_identity()?;
        let (now, (client, _)) = (self.now, self.resident()?);
        client.edit_group(now, id, edit)?;
        self.after_change(id, name.is_some())
    }

    pub(super) fn leave_group(&mut self, group: &str) -> Result<Conversation, Problem> {
        self.edit_group(group, None, &[], &[hex::encode(self.viewer()?.0.key.0)])
    }

    fn after_change(&mut self, id: GroupId, is_named: bool) -> Result<Conversation, Problem> {
        let (now, (client, _)) = (self.now, self.resident()?);
        client.drive(now)?;
        let key = party::group(id);
        let is_joined = self.store.group(&key)?.is_joined;
        if is_named || !is_joined {
            self.store.note_used_name(&key, is_joined)?;
        }
        self.describe(self.known(&hex::encode(key.0))?)
    }

    fn edit_of(&self, name: Option<&str>, add: &[String]) -> Result<GroupEdit, Problem> {
        let newcomer = |who: &String| {
            let known = self.known(who)?;
            if party::of(&known.card.key) != Party::Person {
                return Err(Problem::invalid("only someone whose card you have can be in a group"));
            }
            if self.consent(&known)? == Consent::Forbidden {
                self.ensure_consent(&known)?;
            }
            let on_card = || self.read_card(who).map(|offer| offer.name).unwrap_or_default();
            let name = if known.name.is_empty() { on_card() } else { known.name };
            Ok(harbor_client::Member { card: known.card, name, is_walk_up: known.is_walk_up })
        };
        let name = name.map(checked_name).transpose()?.map(str::to_owned);
        Ok(GroupEdit { name, add: add.iter().map(newcomer).collect::<Result<_, _>>()?, remove: Vec::new() })
    }

    fn find_group(&self, which: &str) -> Result<GroupId, Problem> {
        let card = if party::key(which).is_some() { self.find(which).ok() } else { self.group_named(which)? };
        let absent = || Problem::new(Cause::NotFound, format_args!("{which:?} is not a group"));
        card.and_then(|card| party::group_id(&card.key)).ok_or_else(absent)
    }

    /// Any member can rename a group, and anyone can make one. So a name is refused if another group has it too, or had
    /// it when the resident last wrote there.
    pub(super) fn group_named(&self, name: &str) -> Result<Option<Card>, Problem> {
        let mut found = self.store.group_names()?;
        let has_it = |it: &GroupNames| is_same_name(&it.present, name);
        if !found.iter().any(has_it) {
            return Ok(None);
        }
        let is_any_joined = found.iter().any(|it| has_it(it) && it.is_joined);
        found.retain(|it| has_it(it) && it.is_joined == is_any_joined || it.was_known_as(name));
        only(name, found.into_iter().map(|it| it.key))?.map(|key| self.find(&key)).transpose()
    }

    /// The resident's own word for someone comes before any that another member chose.
    fn find_member(&self, members: &[Member], who: &str) -> Result<ResidentKey, Problem> {
        let listed = |key: ResidentKey| members.iter().filter_map(key_of).find(|it| *it == key);
        let own = party::key(who).or_else(|| card::parse_other(who, None).ok().map(|(_, it)| it.card.key));
        let key = match own.or_else(|| listed(self.find(who).ok()?.key)) {
            Some(key) => listed(key),
            None => {
                let alike = members.iter().filter(|it| is_same_name(&it.name, who));
                only(who, alike.map(|member| member.key.clone()))?.as_deref().and_then(party::key)
            }
        };
        key.ok_or_else(|| Problem::new(Cause::NotFound, format_args!("{who:?} is not in this group")))
    }

    pub(super) fn describe_group(&self, key: &ResidentKey) -> Result<Option<Group>, Problem> {
        let Some(id) = party::group_id(key) else { return Ok(None) };
        let (mut group, region) = (self.store.group(key)?, self.viewer()?.1);
        for member in group.members.iter_mut().chain(&mut group.claimants) {
            let card = key_of(member).zip(self.store.home_of_member(key, member)?);
            member.lacks_treaty =
                card.is_some_and(|(_, home)| home.is_abroad() && region.county_of(home).is_none());
            member.card =
                card.map(|(key, home)| region.print(Card { key, home }, member.is_walk_up).to_string());
        }
        group.is_unsaved = self.client.as_ref().is_some_and(|client| client.has_unsaved_upkeep(id));
        Ok(Some(group))
    }

    /// What to ask the gateway about a file. For a group it is all the copies, as if they took one member's way.
    pub(super) fn load_of(&self, to: Card, bytes: u32) -> Result<(NodeId, u32), Problem> {
        let mut others = self.store.group(&to.key)?.members;
        others.retain(|member| !member.is_me);
        let homes = others.iter().filter_map(|member| self.store.home_of_member(&to.key, member).transpose());
        let (mut homes, own) = (homes.collect::<Result<Vec<_>, _>>()?, self.viewer()?.0.home);
        homes.retain(|&home| home != own);
        let near = if others.is_empty() { to.home } else { own };
        Ok(homes.first().map_or((near, bytes), |&home| (home, bytes.saturating_mul(homes.len() as u32))))
    }

    pub(super) fn has_walk_up_member(&self, key: &ResidentKey) -> Result<bool, Problem> {
        Ok(party::of(key) == Party::Group && self.store.group(key)?.members.iter().any(|it| it.is_walk_up))
    }

    pub(super) fn post(
        &mut self,
        to: &Known,
        label: Label,
        content: &Content,
        only: Option<Vec<ResidentKey>>,
    ) -> Result<(), Problem> {
        let (group, body) = (
            party::group_id(&to.card.key).ok_or(harbor_client::Error::from(GroupError::NotJoined))?,
            pack(content, false)?,
        );
        if body.class() != Class::Emergency {
            self.ensure_consent(to)?;
        }
        self.ensure_room(body.class())?;
        self.take_back_identity()?;
        self.store.note_used_name(&to.card.key, true)?;
        let members = self.store.group(&to.card.key)?.members;
        let unreplaced = members.iter().filter(|it| !it.is_replaced).filter_map(key_of);
        let only = Some(unreplaced.filter(|key| only.as_ref().is_none_or(|it| it.contains(key))).collect());
        let (now, (client, region)) = (self.now, self.resident()?);
        client.send_to_group(
            now,
            Post { id: label.into(), group, body, lifetime: region.plan.region.lifetime(), only },
        )?;
        Ok(client.drive(now)?)
    }

    /// It goes only to the members whose copies have failed. More may fail later, and those get a copy of their own.
    pub(super) fn post_again(
        &mut self,
        original: i64,
        to: &Known,
        content: &Content,
    ) -> Result<Option<Message>, Problem> {
        let mut owed = self.store.copies(original)?;
        owed.retain(|copy| copy.is_owed);
        let Some(mut label) = self.store.label_of(original)? else { return Ok(None) };
        let (mut lacking, mut latest) = (Vec::from_iter(owed.iter().map(|copy| copy.member)), label);
        // The app may have stopped after it sent a copy, and before it noted that.
        while let Some(post) = self.store.message_labelled(label)? {
            let copies = if post.id == original { Vec::new() } else { self.store.copies(post.id)? };
            lacking.retain(|&member| copies.iter().all(|copy| copy.member != member));
            (latest, label) = (label, label.of_copy());
        }
        if !lacking.is_empty() {
            self.post(to, label, content, Some(lacking))?;
            latest = label;
        }
        self.store.mark_repeat(latest)?;
        for copy in owed {
            // One that is only overdue is still being sent.
            let now = self.now;
            self.resident()?.0.cancel(now, copy.label.into())?;
            self.store.mark_copy_resent(copy.label)?;
        }
        Ok(self.store.message_labelled(latest)?)
    }
}

fn key_of(member: &Member) -> Option<ResidentKey> {
    party::key(&member.key)
}

fn only(name: &str, keys: impl Iterator<Item = String>) -> Result<Option<String>, Problem> {
    let mut keys = Vec::from_iter(keys);
    if keys.len() > 1 {
        let keys = keys.join(", ");
        return Err(Problem::invalid(format_args!("{name} may be any of: {keys}; give the key")));
    }
    Ok(keys.pop())
}
