//! Groups: who gets a copy, whose word changes the list, and that the lists come to agree.

use std::collections::BTreeSet;

use harbor_bundle::Class;
use harbor_bundle::app::{Outlook, Refusal, ToApp};
use harbor_client::{
    Body, Draft, Error, Event, Group, GroupChange, GroupEdit, GroupError, GroupEvent, GroupId, InGroup,
    MOST_MEMBERS, Member, MessageId, Part, Post, Trust,
};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::world::{A, B, C, Parcel, World, secs};

const D: usize = 3;
const E: usize = 4;
const FAMILY: GroupId = GroupId(*b"family");

impl World {
    fn edit_of(&self, add: &[usize], remove: &[usize]) -> GroupEdit {
        let member =
            |&who: &usize| Member { card: self.card(who), name: "ñ".repeat(100), is_walk_up: false };
        let remove = remove.iter().map(|&who| self.card(who).key).collect();
        GroupEdit { name: None, add: add.iter().map(member).collect(), remove }
    }

    /// A has made a group of the first few, who are otherwise strangers.
    fn with_group(apps: usize, members: usize) -> Self {
        let mut world = Self::strangers(apps);
        let edit =
            GroupEdit { name: Some("Family".into()), ..world.edit_of(&Vec::from_iter(1..members), &[]) };
        world.apps[A].make_group(world.now, FAMILY, "Ana", edit).expect("there is room");
        world.pump(A);
        world.flush();
        world
    }

    fn edit(&mut self, who: usize, add: &[usize], remove: &[usize]) -> Result<(), Error> {
        self.apply(who, self.edit_of(add, remove))
    }

    fn apply(&mut self, who: usize, edit: GroupEdit) -> Result<(), Error> {
        let outcome = self.apps[who].edit_group(self.now, FAMILY, edit);
        self.pump(who);
        outcome
    }

    /// Everything else arrives, and has its answers, before the mail that is now on its way between these two.
    fn overtake(&mut self, [from, to]: [usize; 2], meanwhile: impl FnOnce(&mut Self) -> Result<(), Error>) {
        let is_late = |it: &Parcel| it.sender == Some(from) && self.recipient(it) == to;
        let (late, early): (Vec<_>, _) = self.air.iter().cloned().partition(is_late);
        self.air = early;
        self.flush();
        meanwhile(self).expect("they are a member");
        for _ in 0..10 {
            self.flush();
            self.wait(secs(60));
        }
        self.air.extend(late);
        self.calm(10);
    }

    fn rename(&mut self, who: usize, name: &str) -> Result<(), Error> {
        self.apply(who, GroupEdit { name: Some(name.into()), ..GroupEdit::default() })
    }

    fn block(&mut self, who: usize, other: usize) -> Result<(), Error> {
        self.trust(who, other, Trust::Blocked)
    }

    fn trust(&mut self, who: usize, other: usize, trust: Trust) -> Result<(), Error> {
        let card = self.card(other);
        self.apps[who].add_contact(card, "")?;
        self.apps[who].set_trust(self.now, &card.key, trust)
    }

    /// Every name that the app has ever given the group, or this member.
    fn names_seen(&self, who: usize, member: usize) -> BTreeSet<String> {
        let mut names = BTreeSet::new();
        for event in self.history(who).iter() {
            let Event::Group(GroupEvent::Changed { group, changes, .. }) = event else { continue };
            let them = group.members.iter().chain(&group.former).filter(|it| it.card == self.card(member));
            names.extend(them.map(|it| it.name.clone()).chain([group.name.clone()]));
            names.extend(changes.iter().filter_map(|change| match change {
                GroupChange::Named(name) => Some(name.clone()),
                _ => None,
            }));
        }
        names.into_iter().filter(|name| !name.is_empty()).collect()
    }

    fn post(&mut self, who: usize, text: &str) -> Result<(), Error> {
        let (id, body) =
            (MessageId(self.history(who).len() as u64), Body::pack(Class::Normal, text.as_bytes()));
        let post = Post { id, group: FAMILY, body, lifetime: Draft::DEFAULT_LIFETIME, only: None };
        let outcome = self.apps[who].send_to_group(self.now, post);
        self.pump(who);
        outcome
    }

    fn family(&self, who: usize) -> Option<Group> {
        self.apps[who].group(FAMILY).filter(|group| group.is_joined)
    }

    fn listed(&self, who: usize) -> Vec<usize> {
        let members = self.family(who).map_or(Vec::new(), |group| group.members);
        (0..self.apps.len()).filter(|&other| members.iter().any(|it| it.card == self.card(other))).collect()
    }

    fn posts(&self, who: usize) -> Vec<(usize, String)> {
        let read = |event: &Event| match event {
            Event::Shown { from, body, .. } if body.in_group() == Some(InGroup::Post(FAMILY)) => {
                let sender = (0..self.apps.len()).find(|&it| self.card(it).key == *from)?;
                Some((sender, String::from_utf8(body.unpack().ok()?).ok()?))
            }
            _ => None,
        };
        self.history(who).iter().filter_map(read).collect()
    }

    fn messages_sent(&self) -> usize {
        let events = (0..self.apps.len()).flat_map(|who| self.history(who));
        events.filter(|event| matches!(event, Event::Queued { .. })).count()
    }

    #[track_caller]
    fn assert_members(&self, members: &[usize]) {
        for who in 0..self.apps.len() {
            assert_eq!(self.listed(who), if members.contains(&who) { members } else { &[] }, "at {who}");
        }
    }

    /// Each member, with each whom she lists and is wrong about. A's name for the group may be left out of that.
    fn pairs_apart(&self, hides_names: bool) -> Vec<(usize, usize)> {
        let pairs =
            (0..self.apps.len()).flat_map(|who| self.listed(who).into_iter().map(move |it| (who, it)));
        let is_wrong = |&(who, other): &(usize, usize)| {
            let ours = self.family(who).expect("she lists someone");
            if ours.unaware.contains(&self.card(other).key) {
                return self.listed(other).contains(&who);
            }
            let may_hide_name = hides_names && [who, other].contains(&A);
            self.listed(other) != self.listed(who)
                || !may_hide_name && self.family(other).is_some_and(|it| it.name != ours.name)
        };
        pairs.filter(is_wrong).collect()
    }

    /// What a dishonest app could send: a change that gives someone any turn.
    fn claim(&mut self, from: usize, to: usize, (subject, turn): (usize, u64)) {
        let entry =
            (Member { card: self.card(subject), name: String::new(), is_walk_up: false }, turn, [0u8; 4]);
        let said = (FAMILY, [0u8; 3], 1u8, None::<()>, vec![entry]);
        let body = Body::wordless().with(Part::Group(postcard::to_allocvec(&said).expect("it encodes")));
        assert_eq!(body.in_group(), Some(InGroup::Upkeep(FAMILY)));
        let draft = Draft { id: MessageId(turn), to: self.card(to), body, lifetime: Draft::DEFAULT_LIFETIME };
        self.apps[from].send(self.now, draft).expect("the card is sound");
        self.pump(from);
    }
}

#[test]
fn members_who_are_strangers_read_each_other_and_each_copy_has_its_receipt() -> Result<(), Error> {
    let mut world = World::with_group(4, 3);
    world.assert_members(&[A, B, C]);
    world.post(B, "We are at the school")?;
    let Some(Event::Group(GroupEvent::Posted { copies, .. })) =
        world.history(B).iter().rfind(|event| matches!(event, Event::Group(_))).cloned()
    else {
        panic!("it was posted")
    };
    let for_c = world.take_air().into_iter().find(|it| it.is_message() && world.recipient(it) == C).unwrap();
    world.hand(C, &for_c);
    world.flush();
    let have =
        |world: &World| Vec::from_iter(copies.iter().filter(|it| world.is_delivered(B, it.1)).map(|it| it.0));
    assert_eq!(have(&world), [world.card(C).key]);
    world.calm(2);
    assert_eq!(have(&world).len(), 2);
    assert_eq!([A, C, D].map(|who| world.posts(who).len()), [1, 1, 0]);
    assert_eq!(world.posts(C), [(B, "We are at the school".into())]);
    assert!(world.apps[B].contacts()?.iter().all(|contact| contact.trust == Trust::Stranger));
    Ok(())
}

#[test]
fn a_group_has_32_members_and_a_lone_change_costs_one_message_for_each() -> Result<(), Error> {
    let mut world = World::with_group(MOST_MEMBERS + 1, MOST_MEMBERS);
    assert!(matches!(world.edit(B, &[32], &[]), Err(Error::Group(GroupError::TooManyMembers))));
    world.edit(B, &[], &[31])?;
    world.calm(1);
    world.edit(C, &[32], &[])?;
    world.calm(1);
    world.edit(A, &[], &[A])?;
    world.calm(2);
    world.assert_members(&Vec::from_iter((1..31).chain([32])));
    assert_eq!(world.messages_sent(), 4 * 31);
    Ok(())
}

#[test]
fn additions_that_cross_both_hold_and_are_not_told_by_everyone_to_everyone() -> Result<(), Error> {
    let mut world = World::with_group(MOST_MEMBERS + 1, MOST_MEMBERS - 1);
    let before = world.messages_sent();
    world.edit(A, &[31], &[])?;
    world.edit(B, &[32], &[])?;
    world.calm(5);
    world.assert_members(&Vec::from_iter(0..33));
    assert!(world.messages_sent() - before < 10 * MOST_MEMBERS, "{}", world.messages_sent() - before);
    Ok(())
}

#[test]
fn a_removed_member_is_sent_nothing_new_and_can_change_nothing() -> Result<(), Error> {
    let mut world = World::with_group(4, 3);
    world.edit(A, &[], &[C])?;
    world.calm(1);
    assert!(matches!(world.post(C, "Hello?"), Err(Error::Group(GroupError::NotJoined))));
    world.post(B, "The key is under the pot")?;
    assert!(world.air.iter().all(|parcel| world.recipient(parcel) != C));
    assert!(world.air.clone().iter().all(|parcel| !world.hand(C, parcel)));
    [(C, 3), (D, 1), (A, 2)].into_iter().for_each(|claim| world.claim(C, B, claim));
    world.claim(D, B, (D, 1));
    world.calm(3);
    world.assert_members(&[A, B]);
    world.edit(B, &[C], &[])?;
    world.calm(1);
    world.assert_members(&[A, B, C]);
    assert_eq!(world.posts(C), []);
    Ok(())
}

#[test]
fn no_member_can_make_herself_or_another_impossible_to_remove() -> Result<(), Error> {
    let mut world = World::with_group(4, 4);
    world.claim(C, B, (C, 101));
    world.claim(C, B, (D, u64::MAX));
    world.edit(A, &[], &[C, D])?;
    world.calm(3);
    world.assert_members(&[A, B]);
    Ok(())
}

#[test]
fn whoever_a_removed_member_adds_learns_that_nobody_took_it() -> Result<(), Error> {
    let mut world = World::with_group(4, 3);
    world.edit(A, &[], &[B])?;
    world.edit(B, &[D], &[])?;
    world.calm(5);
    world.assert_members(&[A, C]);
    world.edit(C, &[D], &[])?;
    world.calm(5);
    world.assert_members(&[A, C, D]);
    assert_eq!(world.family(D).unwrap().unaware, []);
    Ok(())
}

#[test]
fn a_new_invitation_may_drop_someone_who_was_still_to_be_told() -> Result<(), Error> {
    let mut world = World::with_group(4, 3);
    world.claim(C, B, (D, 1));
    world.flush();
    world.edit(A, &[], &[B])?;
    world.edit(A, &[B], &[])?;
    world.calm(3);
    world.assert_members(&[A, B, C]);
    Ok(())
}

#[test]
fn lists_agree_after_a_partition_that_outlasts_every_message() -> Result<(), Error> {
    let mut world = World::with_group(5, 4);
    world.edit(A, &[E], &[])?;
    world.edit(B, &[], &[C])?;
    world.wait(Draft::DEFAULT_LIFETIME * 2 + secs(3600));
    world.take_air();
    world.calm(5);
    world.assert_members(&[A, B, D, E]);
    Ok(())
}

#[test]
fn a_change_is_told_however_often_it_has_failed() -> Result<(), Error> {
    let mut world = World::with_group(3, 3);
    world.refusal = Some(Refusal::Overload { retry_after: secs(300) });
    world.edit(A, &[], &[C])?;
    world.wait(Draft::DEFAULT_LIFETIME);
    assert_eq!(world.listed(B), [A, B, C]);
    world.refusal = None;
    world.calm(35);
    world.assert_members(&[A, B]);
    Ok(())
}

#[test]
fn a_full_node_refuses_a_post_and_no_word_about_the_list() -> Result<(), Error> {
    let mut world = World::with_group(3, 3);
    world.refusal = Some(Refusal::Quota { retry_after: secs(300) });
    world.edit(A, &[], &[C])?;
    world.post(A, "Is there room?")?;
    world.calm(1);
    world.assert_members(&[A, B]);
    assert_eq!(world.posts(B), []);
    Ok(())
}

#[test]
fn a_late_invitation_brings_back_a_group_that_all_the_others_have_forgotten() -> Result<(), Error> {
    let mut world = World::strangers(3);
    let backups = [A, B].map(|who| (who, world.backup(who)));
    let edit = world.edit_of(&[B, C], &[]);
    world.apps[A].make_group(world.now, FAMILY, "Ana", edit)?;
    world.pump(A);
    let (late, early) = world.take_air().into_iter().partition(|it| world.recipient(it) == C);
    world.air = early;
    world.flush();
    backups.into_iter().for_each(|(who, backup)| world.restore(who, backup, false));
    world.wait(secs(4 * 3600));
    world.air.extend::<Vec<_>>(late);
    world.calm(10);
    world.assert_members(&[A, B, C]);
    Ok(())
}

#[test]
fn a_restored_app_doubts_its_list_until_a_member_has_put_it_right() -> Result<(), Error> {
    for removed in [&[][..], &[C], &[B]] {
        let mut world = World::with_group(3, 3);
        let backup = world.backup(B);
        world.edit(A, &[], removed)?;
        world.calm(1);
        world.restore(B, backup, true);
        assert!(world.family(B).unwrap().is_from_backup);
        world.calm(5);
        world.assert_members(&Vec::from_iter([A, B, C].into_iter().filter(|who| !removed.contains(who))));
        assert!(world.family(B).is_none_or(|group| !group.is_from_backup));
    }
    Ok(())
}

#[test]
fn a_group_that_a_backup_lacks_comes_back_with_its_next_message() -> Result<(), Error> {
    let mut world = World::with_group(3, 2);
    let backup = world.backup(C);
    world.edit(A, &[C], &[])?;
    world.calm(1);
    world.restore(C, backup, true);
    world.post(A, "Is everyone in?")?;
    world.calm(5);
    world.assert_members(&[A, B, C]);
    assert_eq!(world.posts(C), [(A, "Is everyone in?".into())]);
    Ok(())
}

#[test]
fn a_blocked_member_changes_the_list_and_shows_no_words() -> Result<(), Error> {
    let mut world = World::with_group(5, 4);
    world.block(A, B)?;
    world.edit(B, &[E], &[C])?;
    world.rename(B, "An insult")?;
    world.post(B, "Another")?;
    world.flush();
    world.assert_members(&[A, B, D, E]);
    world.restart(A);
    world.post(A, "The key is under the mat")?;
    world.calm(3);
    assert_eq!([A, B, C, D, E].map(|who| world.posts(who).len()), [0, 0, 0, 2, 2]);
    world.edit(B, &[], &[B])?;
    world.rename(D, "Kin")?;
    world.flush();
    world.assert_members(&[A, D, E]);
    assert_eq!(Vec::from_iter(world.names_seen(A, E)), ["Family", "Kin"]);
    Ok(())
}

#[test]
fn nothing_that_a_blocked_member_says_makes_her_app_send_anything() -> Result<(), Error> {
    let mut world = World::with_group(4, 4);
    world.calm(5);
    world.block(A, B)?;
    world.claim(B, A, (C, 2));
    // A post, a probe, a query, a pull of everything, a denial, an absence and a warning, all with another digest.
    let words: [&[u8]; 7] = [&[0], &[3], &[4], &[5, 0, 0, 0, 0, 0, 0, 0, 0], &[7, 0], &[8, 0], &[9]];
    for (id, word) in (100..).map(MessageId).zip(words) {
        let body = Body::wordless().with(Part::Group([&FAMILY.0[..], &[0; 3], word].concat()));
        assert!(body.in_group().is_some());
        let draft = Draft { id, to: world.card(A), body, lifetime: Draft::DEFAULT_LIFETIME };
        world.apps[B].send(world.now, draft)?;
        world.pump(B);
    }
    world.take_air().iter().for_each(|parcel| _ = world.hand(A, parcel));
    world.wait(Draft::DEFAULT_LIFETIME * 2);
    assert_eq!(world.listed(A), [A, B, D]);
    assert!(world.air.iter().all(|parcel| parcel.sender != Some(A)));
    Ok(())
}

#[test]
fn a_blocked_newcomers_change_counts_although_it_overtook_his_addition() -> Result<(), Error> {
    let mut world = World::with_group(4, 3);
    world.block(A, D)?;
    world.edit(B, &[D], &[])?;
    world.overtake([B, A], |world| world.edit(D, &[], &[C]));
    world.assert_members(&[A, B, D]);
    Ok(())
}

#[test]
fn a_change_across_a_block_counts_although_it_overtook_the_invitation() -> Result<(), Error> {
    for (blocker, blocked) in [(A, D), (D, A)] {
        let mut world = World::with_group(4, 3);
        world.block(blocker, blocked)?;
        world.edit(B, &[D], &[])?;
        world.overtake([B, D], |world| world.edit(A, &[], &[C]));
        world.assert_members(&[A, B, D]);
    }
    Ok(())
}

#[test]
fn her_newcomer_hears_that_a_blocked_member_had_just_left() -> Result<(), Error> {
    let mut world = World::with_group(3, 2);
    world.block(A, B)?;
    world.edit(A, &[C], &[])?;
    world.edit(B, &[], &[B])?;
    world.calm(10);
    world.assert_members(&[A, C]);
    Ok(())
}

#[test]
fn she_gets_a_change_that_only_a_blocked_member_took_and_later_if_that_needs_the_air() -> Result<(), Error> {
    let slow = Outlook::Slow { wait: secs(10), is_last_mile: false };
    for (outlook, minutes) in [(Outlook::Fast, 1), (slow, 355)] {
        let mut world = World::with_group(4, 3);
        world.outlook = outlook;
        world.block(A, B)?;
        world.edit(C, &[D], &[])?;
        world.edit(A, &[], &[C])?;
        world.calm(minutes);
        assert_eq!([A, B].map(|who| world.listed(who)), [vec![A, B], vec![A, B, D]]);
        world.calm(10);
        assert_eq!(world.listed(A), [A, B, D]);
    }
    Ok(())
}

#[test]
fn what_a_block_kept_apart_agrees_when_it_ends() -> Result<(), Error> {
    let mut world = World::with_group(2, 2);
    world.block(A, B)?;
    world.rename(A, "Kin")?;
    world.wait(Draft::DEFAULT_LIFETIME * 2 + secs(3600));
    world.take_air();
    world.calm(5);
    assert_eq!(world.family(B).unwrap().name, "Family");
    world.trust(A, B, Trust::Accepted)?;
    world.calm(2);
    assert_eq!(world.family(B).unwrap().name, "Kin");
    Ok(())
}

#[test]
fn a_blocked_member_can_remove_her_and_cannot_bring_her_back() -> Result<(), Error> {
    let mut world = World::with_group(2, 2);
    world.block(A, B)?;
    world.edit(B, &[], &[A])?;
    world.calm(3);
    world.assert_members(&[B]);
    world.edit(B, &[A], &[])?;
    world.calm(3);
    assert_eq!(world.family(A), None);
    Ok(())
}

#[test]
fn names_that_someone_blocked_wrote_are_not_shown_at_second_hand() -> Result<(), Error> {
    let mut world = World::with_group(5, 3);
    world.block(D, B)?;
    world.rename(B, "An insult")?;
    world.edit(B, &[E], &[])?;
    world.calm(1);
    world.edit(A, &[D], &[])?;
    world.calm(3);
    world.assert_members(&[A, B, C, D, E]);
    assert_eq!([C, D].map(|who| world.names_seen(who, E).len()), [3, 0]);
    Ok(())
}

/// B's first word to `reader` is an emergency by radio, and her identity is left in the queue. Returns that.
fn write_under_alias(world: &mut World, reader: usize) -> Vec<Parcel> {
    world.outlook = crate::world::BUSY;
    world.send_as(B, reader, Class::Emergency, "Her phone was stolen", Draft::DEFAULT_LIFETIME);
    let identity = Vec::from_iter(world.air.extract_if(.., |parcel| !parcel.is_message()));
    world.flush();
    identity
}

#[test]
fn a_members_changes_and_invitations_count_before_her_identity_has_followed_her_emergency()
-> Result<(), Error> {
    let (mut world, boats) = (World::with_group(4, 4), GroupId(*b"boats."));
    write_under_alias(&mut world, C);
    world.edit(B, &[], &[D])?;
    let edit = world.edit_of(&[C], &[]);
    world.apps[B].make_group(world.now, boats, "Ben", edit)?;
    world.pump(B);
    world.flush();
    assert_eq!(world.listed(C), [A, B, C]);
    assert!(world.apps[C].group(boats).is_some_and(|group| group.is_joined));
    Ok(())
}

#[test]
fn a_change_under_an_alias_counts_although_it_overtook_the_invitation() -> Result<(), Error> {
    for is_identified_first in [false, true] {
        let mut world = World::with_group(4, 3);
        world.edit(A, &[D], &[])?;
        let newcomer = world.card(D).mailbox();
        let invitation = Vec::from_iter(world.air.extract_if(.., |it| it.envelope.to == newcomer));
        world.flush();
        let identity = write_under_alias(&mut world, D);
        world.edit(B, &[], &[C])?;
        world.air.extend(identity.into_iter().filter(|_| is_identified_first).chain(invitation));
        world.flush();
        assert_eq!(world.listed(D), [A, B, D]);
    }
    Ok(())
}

const APPS: usize = 6;

/// Random changes, restarts and deliveries, and then a calm. With `has_block`, A has blocked B and D.
fn after_random_changes(seed: u64, has_block: bool) -> World {
    let (mut world, rng) = (World::with_group(APPS, 3), &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
    // Someone who has blocked another takes no invitation from them, so she is never removed.
    if has_block {
        [B, D].into_iter().for_each(|other| world.block(A, other).unwrap());
    }
    let share = rng.random_range(0.05..0.7);
    for step in 0..rng.random_range(2..25) {
        let [who, other] = [(); 2].map(|()| rng.random_range(0..APPS));
        let outcome = match rng.random_range(0..9) {
            0..4 => world.edit(who, &[other], &[]),
            4..6 if has_block && other == A => Ok(()),
            4..6 => world.edit(who, &[], &[other]),
            6 => world.rename(who, &step.to_string()),
            7 => world.post(who, "ok"),
            _ => {
                world.restart(who);
                Ok(())
            }
        };
        assert!(matches!(outcome, Ok(()) | Err(Error::Group(_))));
        let mut air = world.take_air();
        air.shuffle(rng);
        for parcel in air {
            match rng.random_bool(share) {
                true => _ = world.hand(world.recipient(&parcel), &parcel),
                false => world.air.push(parcel),
            }
        }
        world.wait(secs(rng.random_range(0..5)));
    }
    world.air.shuffle(rng);
    world.calm(30);
    world
}

/// With no block, nobody writes after the changes, so only the apps' own words can bring the lists together.
#[test]
fn lists_agree_whatever_the_order_of_changes_restarts_and_deliveries() {
    let seeds = std::env::var("GROUP_SEEDS").map_or(40, |count| count.parse().unwrap());
    for (seed, has_block) in (0..seeds).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = after_random_changes(seed, has_block);
        if has_block {
            // Nothing is repaired across a block, so the rest may need a post to see that they differ.
            let outsiders = Vec::from_iter((0..APPS).filter(|&who| world.family(who).is_none()));
            (0..APPS).for_each(|who| _ = world.post(who, "last"));
            world.calm(30);
            let mut leaks = outsiders.iter().flat_map(|&who| world.posts(who));
            assert!(!leaks.any(|(_, text)| text == "last"), "seed {seed}");
            let is_blocked = |pair: &_| matches!(pair, (A, B | D) | (B | D, A));
            assert!(world.pairs_apart(true).iter().all(is_blocked), "seed {seed}");
            [B, D].into_iter().for_each(|other| world.trust(A, other, Trust::Accepted).unwrap());
            world.calm(30);
        }
        assert_eq!(world.pairs_apart(has_block), [], "seed {seed}");
        let sent = world.messages_sent();
        world.calm(30);
        assert_eq!(world.messages_sent(), sent, "seed {seed}: they never fall silent");
    }
}

/// She had denied a newcomer, and then heard of the addition only from someone whom she has blocked.
#[test]
fn no_member_stays_marked_as_unaware_because_she_has_blocked_another() {
    for seed in (0..458).chain([890, 2088, 2291]) {
        assert_eq!(after_random_changes(seed, true).pairs_apart(true), [], "seed {seed}");
    }
}

/// Only a word from his blocker could put his list right, and that would show him that her app runs.
#[test]
fn a_list_that_a_block_keeps_apart_is_never_confirmed_by_the_blocker_and_is_put_right_when_that_ends() {
    let mut world = after_random_changes(458, true);
    let apart = world.pairs_apart(true);
    let blocked = Vec::from_iter(apart.iter().filter(|it| it.1 == A).map(|it| it.0));
    assert!(!blocked.is_empty() && blocked.iter().all(|it| [B, D].contains(it)), "{apart:?}");
    for who in blocked {
        world.post(who, "last").unwrap();
        world.calm(30);
        let hers = world.history(who).iter().rev().find_map(|event| match event {
            Event::Group(GroupEvent::Posted { copies, .. }) => {
                copies.iter().find(|it| it.0 == world.card(A).key)
            }
            _ => None,
        });
        assert!(!world.is_delivered(who, hers.unwrap().1));
    }
    [B, D].into_iter().for_each(|other| world.trust(A, other, Trust::Accepted).unwrap());
    world.calm(30);
    assert_eq!(world.pairs_apart(true), []);
}

#[test]
fn a_late_answer_brings_nobody_who_has_left_back_into_a_part_of_the_group() -> Result<(), Error> {
    for words_before_leaving in 0..6 {
        let mut world = World::with_group(4, 4);
        world.edit(A, &[], &[B, C])?;
        world.edit(A, &[B, C], &[])?;
        let lost = world.card(C).mailbox();
        world.air.retain(|parcel| parcel.envelope.to != lost);
        world.flush();
        world.post(B, "hello")?;
        let mut words = 0;
        for _ in 0..20 {
            for parcel in world.take_air() {
                let who = world.recipient(&parcel);
                if who == C && parcel.is_message() {
                    if words == words_before_leaving {
                        world.edit(C, &[], &[C])?;
                    }
                    words += 1;
                }
                world.hand(who, &parcel);
                let seen = world.family(C).map(|group| (group.name, group.members.len()));
                assert!(seen.as_ref().is_none_or(|it| *it == ("Family".into(), 4)), "{seen:?}");
            }
            world.wait(secs(10));
        }
    }
    Ok(())
}

/// His accomplice looks just like his mother, whom he added before he had heard of his removal.
#[test]
fn a_removed_member_returns_through_someone_whom_he_adds_meanwhile_only_in_plain_view() {
    let mut world = World::with_group(4, 3);
    world.edit(A, &[], &[B]).unwrap();
    let removal = world.take_air();
    world.edit(B, &[D], &[]).unwrap();
    world.flush();
    world.air = removal;
    world.calm(10);
    _ = world.edit(D, &[B], &[]);
    world.calm(10);
    let [b, d] = [B, D].map(|who| world.card(who).key);
    for who in [A, C] {
        let changes = world.history(who).iter().filter_map(|event| match event {
            Event::Group(GroupEvent::Changed { by, changes, .. }) => Some((*by, changes)),
            _ => None,
        });
        let changes =
            Vec::from_iter(changes.flat_map(|(by, all)| all.iter().map(move |it| (by, it.clone()))));
        assert!(changes.iter().any(|it| it.1 == GroupChange::Added(d)), "{changes:?}");
        assert_eq!(changes.last(), Some(&(Some(d), GroupChange::Added(b))));
    }
    world.edit(A, &[], &[B, D]).unwrap();
    world.calm(10);
    world.assert_members(&[A, C]);
}

/// She can't tell a change that he has told only her from one whose other copies are late.
#[test]
fn a_blocked_member_learns_that_his_blocker_took_a_change_only_once_she_writes_to_the_group() {
    let mut world = World::with_group(4, 3);
    world.block(A, B).unwrap();
    world.claim(B, A, (D, 1));
    world.calm(10);
    assert_eq!(world.listed(B), [A, B, C]);
    world.post(A, "hello").unwrap();
    world.calm(10);
    assert_eq!((world.listed(B), world.posts(B)), (vec![A, B, C, D], Vec::new()));
}

#[test]
fn posts_that_emergencies_have_passed_keep_their_order_in_any_order_of_arrival() -> Result<(), Error> {
    for seed in 0..500 {
        let (mut world, rng) = (World::with_group(2, 2), &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        world.outlook = if rng.random() { crate::world::BUSY } else { Outlook::Fast };
        world.move_to(A, None);
        ["post 1", "post 2"].into_iter().try_for_each(|text| world.post(A, text))?;
        for text in ["help 1", "help 2"] {
            world.send_as(A, B, Class::Emergency, text, Draft::DEFAULT_LIFETIME);
        }
        world.at[A] = Some(crate::world::HOME);
        world.apps[A].handle_link_opened();
        // The engine holds the posts' admissions back.
        let mut held = Vec::new();
        while let answers @ [_, ..] = &world.step(A)[..] {
            for answer in answers.iter().cloned() {
                match answer {
                    ToApp::Admitted { .. } if held.len() < 2 => held.push(answer),
                    _ => world.tell(A, answer),
                }
            }
        }
        let mut expected = vec!["help 1", "help 2", "post 1", "post 2", "later"];
        let label = |it: &Event| if let Event::Queued { draft, .. } = it { Some(draft.id) } else { None };
        let labels = Vec::from_iter(world.history(A).iter().rev().filter_map(label));
        for (text, label) in [("post 1", labels[3]), ("post 2", labels[2])] {
            if rng.random_ratio(1, 4) {
                assert!(world.apps[A].cancel(world.now, label)?);
                expected.retain(|&it| it != text);
            }
        }
        held.into_iter().for_each(|answer| world.tell(A, answer));
        world.send(A, B, "later");
        world.air.shuffle(rng);
        world.flush();
        assert_eq!(world.screen(B, A), expected, "seed {seed}");
        assert_eq!(world.dividers(B), 0, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_text_after_an_emergency_that_passed_a_dropped_post_shows_no_fork() -> Result<(), Error> {
    let mut world = World::with_group(2, 2);
    let body = Body::pack(Class::Normal, b"post");
    let post = Post { id: MessageId(99), group: FAMILY, body, lifetime: Draft::DEFAULT_LIFETIME, only: None };
    world.apps[A].send_to_group(world.now, post)?;
    world.write(A, B, Class::Emergency, b"help", Draft::DEFAULT_LIFETIME);
    let key = world.card(B).key;
    world.apps[A].stop_all_posts_to(world.now, &key)?;
    world.pump(A);
    world.send(A, B, "later");
    world.flush();
    assert_eq!((world.screen(B, A), world.dividers(B)), (vec!["help".into(), "later".into()], 0));
    Ok(())
}

#[test]
fn a_change_that_a_full_node_refuses_passes_no_waiting_post() -> Result<(), Error> {
    let mut world = World::with_group(2, 2);
    let mut held = Vec::new();
    for (label, text) in [(98, "post 1"), (99, "post 2")] {
        let (body, lifetime) = (Body::pack(Class::Normal, text.as_bytes()), Draft::DEFAULT_LIFETIME);
        let post = Post { id: MessageId(label), group: FAMILY, body, lifetime, only: None };
        world.apps[A].send_to_group(world.now, post)?;
        held.extend(world.step(A));
    }
    world.refusal = Some(Refusal::Quota { retry_after: secs(60) });
    world.rename(A, "Street")?;
    world.refusal = None;
    held.into_iter().for_each(|answer| world.tell(A, answer));
    world.pump(A);
    let last = world.air.len() - 1;
    world.air.swap(last - 1, last);
    world.calm(10);
    assert_eq!((world.screen(B, A), world.dividers(B)), (vec!["post 1".into(), "post 2".into()], 0));
    assert_eq!(world.family(B).map(|it| it.name).as_deref(), Some("Street"));
    Ok(())
}

#[test]
fn a_block_of_a_member_whom_the_backup_lacks_holds_in_the_group() -> Result<(), Error> {
    let mut world = World::with_group(3, 2);
    let backup = world.backup(B);
    world.edit(A, &[C], &[])?;
    world.flush();
    world.block(B, C)?;
    world.pump(B);
    world.restore(B, backup, true);
    world.calm(5);
    assert_eq!(world.listed(B), [A, B, C]);
    world.post(B, "at the school")?;
    world.post(C, "coming")?;
    world.calm(5);
    assert_eq!([A, B, C].map(|who| world.posts(who).len()), [2, 0, 0]);
    Ok(())
}

#[test]
fn a_restored_app_stays_in_a_group_whose_maker_was_blocked_after_she_joined() -> Result<(), Error> {
    let mut world = World::strangers(3);
    world.trust(B, A, Trust::Accepted)?;
    world.pump(B);
    let (backup, edit) = (world.backup(B), world.edit_of(&[B, C], &[]));
    world.apps[A].make_group(world.now, FAMILY, "Ana", GroupEdit { name: Some("Family".into()), ..edit })?;
    world.pump(A);
    world.flush();
    world.block(B, A)?;
    world.pump(B);
    (0..2).for_each(|_| world.restore(B, backup.clone(), true));
    world.post(C, "the water is rising")?;
    world.calm(10);
    assert_eq!([B, C].map(|who| world.listed(who)), [[A, B, C]; 2]);
    // That gives him no way to bring her back.
    world.edit(B, &[], &[B])?;
    world.calm(10);
    world.edit(A, &[B], &[])?;
    world.post(C, "hello")?;
    world.calm(10);
    assert_eq!(world.listed(C), [A, C]);
    Ok(())
}

/// Only the blocker could put his list right. These are all the seeds below 3,000 in which she lists him, and they differ.
#[test]
fn a_blocked_member_is_told_of_everyone_whom_his_posts_miss() {
    for (seed, who) in [(458, D), (893, B), (2634, B), (2929, B)] {
        let world = after_random_changes(seed, true);
        let claimants = world.family(who).unwrap().claimants;
        let is_known = |it: &usize| {
            world.listed(who).contains(it) || claimants.iter().any(|told| told.card == world.card(*it))
        };
        assert_eq!(Vec::from_iter((0..APPS).filter(is_known)), world.listed(A), "seed {seed}");
    }
}

/// C adds D as B removes C. Nobody takes that, or only A does, who has blocked B.
#[test]
fn a_claim_to_be_a_member_is_shown_only_while_some_member_is_silent() -> Result<(), Error> {
    for is_blocked in [true, false] {
        let mut world = World::with_group(4, 3);
        is_blocked.then(|| world.block(A, B)).transpose()?;
        world.edit(B, &[], &[C])?;
        let removal = world.take_air();
        world.edit(C, &[D], &[])?;
        let addition = world.take_air();
        for air in if is_blocked { [addition, removal] } else { [removal, addition] } {
            world.air.extend(air);
            world.flush();
        }
        world.calm(30);
        world.restart(B);
        let claimants =
            |world: &World| Vec::from_iter(world.family(B).unwrap().claimants.iter().map(|it| it.card));
        assert_eq!(claimants(&world), Vec::from_iter(is_blocked.then(|| world.card(D))));
        assert_eq!(world.listed(B), [A, B]);
        world.trust(A, B, Trust::Accepted)?;
        world.calm(30);
        assert_eq!((claimants(&world), world.listed(B).contains(&D)), (Vec::new(), is_blocked));
    }
    Ok(())
}
