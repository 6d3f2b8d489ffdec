//! Keeps a border the same in two regions, each of which numbers the other's nodes in its own way.

use anyhow::{Context, ensure};
use harbor_region::input::{Names, quoted, same_word};
use harbor_region::{
    Channel, County, CountyCode, Guest, Holder, Link, Node, NodeId, OperatorId, Plan, PublicKey, Region, Role,
};

use super::Theirs;

/// That of a guest whose own county's plan has not been seen. Such a guest is revoked, and only holds a place on a channel.
pub(super) const NO_KEY: PublicKey = PublicKey([0; 32]);
/// At four bytes a letter, a node's name, its county's and a number still fit in a name.
const NAME_LETTERS: [usize; 2] = [28, 18];

fn full_name(region: &Region, node: NodeId) -> NodeId {
    let own = || region.code().map_or(node, |code| node.in_county(code));
    region.guest(node).map_or_else(own, |guest| guest.name)
}

/// Our place for a node of their plan. One of theirs that has none becomes a guest.
pub(super) fn place(ours: &mut Region, theirs: &Region, node: NodeId) -> anyhow::Result<NodeId> {
    let (name, original) = (full_name(theirs, node), theirs.node(node));
    if name.county() == ours.code() {
        let own = NodeId::numbered(name.number());
        ensure!(
            own.index() < ours.nodes.len() && !ours.is_guest(own),
            "the border in the plan of {} has a node {}, which {} lacks; use the latest plan and region file",
            quoted(&theirs.name),
            quoted(&original.name),
            quoted(&ours.name)
        );
        return Ok(own);
    }
    if let Some(guest) = ours.guests().iter().find(|guest| guest.name == name) {
        return Ok(guest.node);
    }
    let cut = |text: &str, letters| String::from_iter(text.chars().take(letters));
    let label = match theirs.is_guest(node) {
        true => cut(&original.name, NAME_LETTERS.iter().sum()),
        false => format!("{} ({})", cut(&original.name, NAME_LETTERS[0]), cut(&theirs.name, NAME_LETTERS[1])),
    };
    let taken = Names::of("node", ours.nodes.iter().map(|node| &*node.name));
    let mut labels = [label.clone()].into_iter().chain((2..).map(|count| format!("{label} {count}")));
    let label = labels.find(|label| taken.get(label).is_none()).expect("the numbers never run out");
    let place = NodeId::at(ours.nodes.len());
    ours.nodes
        .push(Node { revoked: true, ..Node::new(label, original.kind, on_grid(ours, theirs, original)) });
    ours.nodes[place.index()].site.address.clone_from(&original.site.address);
    ours.treaties
        .iter_mut()
        .for_each(|treaties| treaties.guests.push(Guest { node: place, name, key: NO_KEY }));
    Ok(place)
}

fn on_grid(ours: &Region, theirs: &Region, node: &Node) -> [f64; 2] {
    let km = [node.x_km, node.y_km];
    ours.origin.zip(theirs.origin).map_or(km, |(ours, theirs)| theirs.at(km).on_grid(ours))
}

/// Gives their guests the keys, places and addresses that their plan has, if the treaty stands.
pub(super) fn refresh_guests(region: &mut Region, theirs: &Theirs, is_wanted: fn(&Guest) -> bool) {
    let Some(code) = super::row_of(region, &theirs.founder).map(|row| row.code) else { return };
    let Some(mut treaties) = region.treaties.take() else { return };
    for guest in
        treaties.guests.iter_mut().filter(|guest| guest.name.county() == Some(code) && is_wanted(guest))
    {
        let id = NodeId::numbered(guest.name.number());
        let Some(&key) = theirs.plan.key(id) else {
            region.nodes[guest.node.index()].revoked = true;
            continue;
        };
        let original = theirs.plan.region.node(id);
        let km = on_grid(region, &theirs.plan.region, original);
        let node = &mut region.nodes[guest.node.index()];
        // A key that this operator has revoked stays so, and an address that they have typed stays too.
        node.revoked &= std::mem::replace(&mut guest.key, key) == key;
        let earlier = theirs.earlier.as_ref().and_then(|plan| plan.region.nodes.get(id.index()));
        if node.site.address.is_none() || earlier.is_none_or(|it| it.site.address == node.site.address) {
            node.site.address.clone_from(&original.site.address);
        }
        (node.kind, [node.x_km, node.y_km]) = (original.kind, km);
    }
    region.treaties = Some(treaties);
}

/// The keys of their guests that this region has revoked by itself, as their own plan trusts those and the treaty stands.
pub fn shut_out(region: &Region, founder: &OperatorId, theirs: &Plan) -> Vec<PublicKey> {
    let Some(row) = super::row_of(region, founder) else { return Vec::new() };
    let is_shut_out = |guest: &&Guest| {
        guest.name.county() == Some(row.code)
            && region.node(guest.node).revoked
            && theirs.key(NodeId::numbered(guest.name.number())) == Some(&guest.key)
    };
    region.guests().iter().filter(is_shut_out).map(|guest| guest.key).collect()
}

/// Revokes each guest whose key the `own` plan has revoked, whatever the region file says. Returns a warning for each.
pub(super) fn keep_out<'a>(
    region: &mut Region,
    own: &Plan,
    others: impl Iterator<Item = &'a Theirs>,
) -> Vec<String> {
    // Release 0.5 listed no such key as void.
    let unlisted = others.filter_map(|it| Some(shut_out(&own.region, &it.founder, it.earlier.as_ref()?)));
    let (unlisted, mut warnings) = (Vec::from_iter(unlisted.flatten()), Vec::new());
    for Guest { node, key, .. } in Vec::from(region.guests()) {
        let node = &mut region.nodes[node.index()];
        let holder = Holder { role: Role::Guest, name: &node.name, key: &key.0 };
        if !node.revoked && (own.voids(&holder) || unlisted.contains(&key)) {
            warnings.push(format!("{holder} stays revoked until its own county gives it a new key"));
            node.revoked = true;
        }
    }
    warnings
}

/// Adds to our region what theirs has of the border. Returns where the two still differ.
pub(super) fn mirror(ours: &mut Region, theirs: &Region) -> anyhow::Result<Vec<String>> {
    let (code, county, mut differences) = (ours.code(), quoted(&theirs.name), Vec::new());
    let is_live = |node: NodeId| !theirs.node(node).revoked;
    let is_ours = |node: NodeId| full_name(theirs, node).county() == code && is_live(node);
    for link in
        theirs.links.iter().filter(|it| is_ours(it.a) && is_live(it.b) || is_ours(it.b) && is_live(it.a))
    {
        let (a, b, name) = (place(ours, theirs, link.a)?, place(ours, theirs, link.b)?, quoted(&link.name));
        let is_renamed = |it: &&Link| {
            (it.a, it.b, it.medium) == (a, b, link.medium)
                && theirs.links.iter().all(|other| other.name != it.name)
        };
        let link = Link { a, b, ..link.clone() };
        match ours
            .links
            .iter()
            .find(|it| same_word(&it.name, &link.name))
            .or(ours.links.iter().find(is_renamed))
        {
            Some(own) if *own == link => {}
            Some(own) => {
                ensure!(
                    [(a, b), (b, a)].contains(&(own.a, own.b)),
                    "each county has a link of its own named {name}; rename one"
                );
                differences.push(format!(
                    "the link {name} of {county} differs from your {}, so make the two tables alike",
                    quoted(&own.name)
                ));
            }
            None => ours.links.push(link),
        }
    }
    for channel in &theirs.channels {
        if channel.members.iter().copied().any(is_ours) || counterpart(ours, theirs, channel).is_some() {
            let Some(own) = share(ours, theirs, channel)? else {
                differences.push(format!(
                    "{county} is on a channel {} of yours, which your file lacks",
                    quoted(&channel.name)
                ));
                continue;
            };
            let own = &ours.channels[own];
            let names =
                |region, it: &Channel| Vec::from_iter(it.members.iter().map(|&node| full_name(region, node)));
            if !names(ours, own).starts_with(&names(theirs, channel)) {
                differences.push(format!(
                    "{county} lists other members for the channel {}, so each county on it needs the latest plan of the one that it belongs to",
                    quoted(&own.name)
                ));
            }
        }
    }
    Ok(differences)
}

/// Our place for one of their channels, under its name or with its members.
fn counterpart(ours: &Region, theirs: &Region, channel: &Channel) -> Option<usize> {
    let members = || channel.members.iter().map(|&node| full_name(theirs, node));
    let first = |it: &Channel| it.members.first().map(|&node| full_name(ours, node));
    let is_renamed = |it: &Channel| {
        it.members.iter().map(|&node| full_name(ours, node)).eq(members())
            && theirs.channels.iter().all(|other| other.name != it.name)
    };
    let owner = members().next()?;
    let named = ours.channels.iter().position(|it| it.name == channel.name && first(it) == Some(owner));
    named.or_else(|| ours.channels.iter().position(is_renamed))
}

/// A channel belongs to the county of its first member. Only that one's plan can tune it and order its members, and
/// any other's only adds its own. `None` if it is ours, and we no longer have it.
pub(super) fn share(ours: &mut Region, theirs: &Region, channel: &Channel) -> anyhow::Result<Option<usize>> {
    let first = *channel
        .members
        .first()
        .with_context(|| format!("the channel {} has no member", quoted(&channel.name)))?;
    let found = counterpart(ours, theirs, channel);
    if found.is_none() && full_name(theirs, first).county() == ours.code() {
        return Ok(None);
    }
    let is_word = found.is_none() || !theirs.is_guest(first);
    let stated = channel.members.iter().filter(|&&node| {
        is_word || !theirs.is_guest(node) || full_name(theirs, node).county() == ours.code()
    });
    let members = Vec::from_iter(stated).into_iter().map(|&node| place(ours, theirs, node));
    let mut other = Channel { members: members.collect::<Result<_, _>>()?, ..channel.clone() };
    let Some(index) = found else {
        ensure!(
            ours.channels.iter().all(|it| !same_word(&it.name, &channel.name)),
            "each county has a channel of its own named {}; rename one, and sign that region",
            quoted(&channel.name)
        );
        ours.channels.push(other);
        return Ok(Some(ours.channels.len() - 1));
    };
    let own = &mut ours.channels[index];
    if is_word {
        std::mem::swap(own, &mut other);
    }
    other.members.retain(|member| !own.members.contains(member));
    own.members.extend(other.members);
    Ok(found)
}

/// Whether the region has, or once had, a border of its own making with the county. Two may also meet on a third's channel.
pub(super) fn was_agreed(region: &Region, code: CountyCode) -> bool {
    let (links, mut channels) = crossings(region, code);
    links.count() > 0
        || channels.any(|it| [region.code(), Some(code)].contains(&full_name(region, it.members[0]).county()))
}

/// The links and channels that have a node of that county.
pub fn crossings(
    region: &Region,
    code: CountyCode,
) -> (impl Iterator<Item = &Link>, impl Iterator<Item = &Channel>) {
    let is_theirs = move |node: &NodeId| region.guest(*node).is_some_and(|it| it.name.county() == Some(code));
    let links = region.links.iter().filter(move |link| is_theirs(&link.a) || is_theirs(&link.b));
    (links, region.channels.iter().filter(move |channel| channel.members.iter().any(is_theirs)))
}

/// The counties whose operators need the new plan, as it changes what theirs say of this one.
pub fn changed_borders<'a>(old: &Plan, new: &'a Plan) -> Vec<&'a County> {
    fn seen(plan: &Plan, code: CountyCode) -> impl PartialEq {
        let (region, (links, channels)) = (&plan.region, crossings(&plan.region, code));
        let (links, channels) = (Vec::from_iter(links), Vec::from_iter(channels));
        let ends = links.iter().flat_map(|link| [link.a, link.b]);
        let nodes = ends.chain(channels.iter().flat_map(|channel| channel.members.iter().copied()));
        let own = nodes.filter(|&node| !region.is_guest(node));
        let own = Vec::from_iter(own.map(|node| (plan.key(node), &region.node(node).site.address)));
        (links, channels, own, region.treaties.as_ref().map(|treaties| &treaties.refuge))
    }
    let standing = new.region.counties().iter().filter(|county| old.region.county(county.code).is_some());
    standing.filter(|county| seen(old, county.code) != seen(new, county.code)).collect()
}
