//! Turns the timeline's deeds in groups into calls on a client, and the client's events into lines of the history.

use std::time::Duration;

use harbor_bundle::{Class, Instant, ResidentKey};
use harbor_client::{Body, Card, Client, Error, Group, GroupEdit, GroupId, Member, MessageId as Label, Post};
use harbor_scenario::{Deed, GroupStep, Listing, MessageId, ResidentId};

/// Names cost air, so each member has one of a usual length.
const NAME: &str = "Ana Rivera";

/// `label` is for a post. What the app turns down, the resident leaves undone.
pub(crate) fn perform(
    (client, now): (&mut Client, Instant),
    GroupStep { group, deed, .. }: GroupStep,
    (label, lifetime): (Label, Duration),
    card_of: impl Fn(ResidentId) -> Card,
) -> Result<(), Error> {
    let group = GroupId::numbered(group);
    let edit = |name, add: &[ResidentId], remove: &[ResidentId]| GroupEdit {
        name,
        add: add
            .iter()
            .map(|&who| Member { card: card_of(who), name: NAME.into(), is_walk_up: false })
            .collect(),
        remove: remove.iter().map(|&who| card_of(who).key).collect(),
    };
    let outcome = match deed {
        Deed::Make { name, members } => client.make_group(now, group, NAME, edit(Some(name), &members, &[])),
        Deed::Edit { name, add, remove } => client.edit_group(now, group, edit(name, &add, &remove)),
        Deed::Post { text, .. } => {
            let body = Body::pack(Class::Normal, text.as_bytes());
            client.send_to_group(now, Post { id: label, group, body, lifetime, only: None })
        }
    };
    if let Err(Error::Group(_) | Error::NameTooLong) = outcome { Ok(()) } else { outcome }
}

pub(crate) fn listing(
    resident: ResidentId,
    group: Group,
    owner: impl Fn(&ResidentKey) -> Option<ResidentId>,
) -> Listing {
    let members = group.members.iter().filter(|_| group.is_joined);
    let mut members = Vec::from_iter(members.filter_map(|member| owner(&member.card.key)));
    members.sort();
    let unaware = group.unaware.iter().filter_map(owner).collect();
    Listing { resident, group: group.id.number(), name: group.name, members, unaware }
}

/// The history's name for a message that a client has labelled itself.
pub(crate) fn own_id(label: Label) -> Option<MessageId> {
    (label >= Label::FIRST_OF_GROUPS).then(|| MessageId::Text(format!("app-{:x}", label.0).into()))
}
