//! The rules for groups. Each copy of a post is judged as any message is, so these are only about who gets one, and who
//! is listed.

use std::collections::{BTreeMap, BTreeSet};

use harbor_region::input::quoted;
use harbor_scenario::{AppMessage, Deed, Digest, GroupStep, Listing, MessageId, ResidentId};
use rustc_hash::FxHashMap;

use crate::fault::{Fault, Findings};
use crate::ledger::{Micros, clearly_before};

type Lists = BTreeMap<u64, Listing>;

#[derive(Default)]
pub(crate) struct Groups {
    posts: Vec<Post>,
    by_id: FxHashMap<MessageId, usize>,
    /// The post and the recipient of each copy.
    copies: FxHashMap<MessageId, (usize, ResidentId)>,
    /// When the timeline first has anybody make each of these true of a group.
    grounds: FxHashMap<(u64, Fact), Micros>,
    lists: BTreeMap<ResidentId, Lists>,
    backups: FxHashMap<ResidentId, Lists>,
}

#[derive(PartialEq, Eq, Hash)]
enum Fact {
    Named(String),
    Added(ResidentId),
    Removed(ResidentId),
}

struct Post {
    id: MessageId,
    group: u64,
    from: ResidentId,
    digest: Digest,
    /// Those whom its sender listed, and who have no copy yet.
    owed: BTreeSet<ResidentId>,
}

fn describe(id: &MessageId) -> String {
    format!("post {}", quoted(&id.to_string()))
}

impl Groups {
    pub fn plan(&mut self, at: Micros, GroupStep { group, from, deed }: GroupStep) {
        let (name, add, remove) = match deed {
            Deed::Make { name, members } => (Some(name), [members, vec![from]].concat(), Vec::new()),
            Deed::Edit { name, add, remove } => (name, add, remove),
            Deed::Post { id, text } => {
                self.by_id.insert(id.clone(), self.posts.len());
                let digest = Digest::of_post(group, text.as_bytes());
                return self.posts.push(Post { id, group, from, digest, owed: BTreeSet::new() });
            }
        };
        let facts = add.into_iter().map(Fact::Added).chain(remove.into_iter().map(Fact::Removed));
        for fact in facts.chain(name.map(Fact::Named)) {
            self.grounds.entry((group, fact)).or_insert(at);
        }
    }

    fn list_of(&self, who: ResidentId, group: u64) -> Option<&Listing> {
        self.lists.get(&who)?.get(&group)
    }

    pub fn list(&mut self, at: Micros, new: &Listing, findings: &mut Findings) {
        let old = self.list_of(new.resident, new.group).map_or(&[][..], |old| &old.members);
        let gone = old.iter().filter(|who| !new.members.is_empty() && !new.members.contains(who));
        let facts = new.members.iter().copied().map(Fact::Added).chain(gone.copied().map(Fact::Removed));
        for fact in facts.chain([Fact::Named(new.name.clone())]) {
            if self.grounds.get(&(new.group, fact)).is_none_or(|&since| clearly_before(at, since)) {
                findings.add(Fault::ListInvented, || format!("group {} at {} s", new.group, at as f64 / 1e6));
            }
        }
        self.lists.entry(new.resident).or_default().insert(new.group, new.clone());
    }

    pub fn post(&mut self, id: &MessageId, findings: &mut Findings) {
        let Some(&index) = self.by_id.get(id) else { return findings.add(Fault::Invented, || describe(id)) };
        let Post { group, from, .. } = self.posts[index];
        let listed = self.list_of(from, group).into_iter().flat_map(|list| &list.members);
        self.posts[index].owed = listed.copied().filter(|&who| who != from).collect();
    }

    pub fn copy(&mut self, copy: &AppMessage, findings: &mut Findings) {
        let Some(id) = &copy.post else { return };
        let Some(&index) = self.by_id.get(id) else { return findings.add(Fault::Invented, || describe(id)) };
        self.copies.insert(copy.id.clone(), (index, copy.to));
        let post = &mut self.posts[index];
        if (post.from, post.digest) != (copy.from, copy.digest) {
            findings.add(Fault::Altered, || describe(id));
        }
        if !post.owed.remove(&copy.to) {
            findings.add(Fault::CopyToOutsider, || describe(id));
        }
    }

    pub fn stop(&self, copy: &MessageId, findings: &mut Findings) {
        let is_removed = |&(index, to): &(usize, ResidentId)| {
            let Post { group, from, .. } = self.posts[index];
            self.grounds.contains_key(&(group, Fact::Removed(to)))
                && self.list_of(from, group).is_some_and(|list| !list.members.contains(&to))
        };
        if !self.copies.get(copy).is_some_and(is_removed) {
            findings.add(Fault::StoppedWithoutCause, || describe(copy));
        }
    }

    pub fn back_up(&mut self, who: ResidentId) {
        self.backups.insert(who, self.lists.get(&who).cloned().unwrap_or_default());
    }

    pub fn restore(&mut self, who: ResidentId) {
        self.lists.extend(self.backups.get(&who).map(|lists| (who, lists.clone())));
    }

    pub fn conclude(&self, findings: &mut Findings) {
        for post in self.posts.iter().filter(|post| !post.owed.is_empty()) {
            findings.add(Fault::MemberLeftOut, || describe(&post.id));
        }
    }

    /// How often a member lists another whose own list differs, and doesn't know that. `None` if there is no group.
    pub fn lists_apart(&self, is_present: impl Fn(ResidentId) -> bool) -> Option<f64> {
        let lists = self.lists.values().flat_map(Lists::values).filter(|list| is_present(list.resident));
        let pairs = lists.flat_map(|ours| ours.members.iter().map(move |&other| (ours, other)));
        let apart = pairs.filter(|&(ours, other)| {
            let theirs = self.list_of(other, ours.group).filter(|it| it.members.contains(&ours.resident));
            let is_known = match ours.unaware.contains(&other) {
                true => theirs.is_none(),
                false => theirs.is_some_and(|it| (&it.name, &it.members) == (&ours.name, &ours.members)),
            };
            is_present(other) && !is_known
        });
        (!self.grounds.is_empty()).then(|| apart.count() as f64)
    }
}
