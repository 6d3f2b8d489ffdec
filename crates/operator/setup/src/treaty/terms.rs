//! What an operator adds to a treaty.

use anyhow::{Context, bail, ensure};
use harbor_region::input::{Names, quoted};
use harbor_region::{Link, Medium, NodeId, NodeKind, Region};

use super::border::{place, share};

/// Each is an heir of every home, and mail tries them in turn.
const MOST_REFUGE_GATEWAYS: usize = 16;

#[derive(Debug, Default)]
pub struct Terms {
    /// Each from one of our nodes to one of theirs.
    pub links: Vec<([String; 2], Medium)>,
    /// One of our channels, and a node of theirs that joins it.
    pub shared: Vec<[String; 2]>,
    /// One of their channels, and a node of ours that joins it.
    pub joined: Vec<[String; 2]>,
    /// Their gateways that keep our residents' mail if all of ours are gone. Any replace the earlier ones.
    pub refuge: Vec<String>,
    /// A treaty that was ended is signed anew.
    pub renews: bool,
}

impl Terms {
    pub(super) fn add_to(&self, ours: &mut Region, maps: &[Region]) -> anyhow::Result<()> {
        let Self { links, shared, joined, refuge, .. } = self;
        let theirs = match maps {
            _ if links.len() + shared.len() + joined.len() + refuge.len() == 0 => return Ok(()),
            [theirs] => theirs,
            [] => bail!("that treaty has ended; run this with only their plan, and then again with --renew"),
            _ => bail!("a border or a refuge is agreed with one county at a time, so give only its plan"),
        };
        for ([own, other], medium) in links {
            let ends = [node(ours, own)?, place(ours, theirs, node(theirs, other)?)?];
            link(ours, ends, *medium)?;
        }
        for [name, other] in shared {
            let (index, member) = (channel(ours, name)?, place(ours, theirs, node(theirs, other)?)?);
            join(ours, index, member);
        }
        for [name, own] in joined {
            let (member, shared) = (node(ours, own)?, &theirs.channels[channel(theirs, name)?]);
            let index = share(ours, theirs, shared)?.context("that channel is not theirs")?;
            join(ours, index, member);
        }
        let mut gateways = Vec::new();
        for name in refuge {
            let id = node(theirs, name)?;
            ensure!(
                theirs.node(id).kind == NodeKind::Gateway,
                "a refuge is a gateway, and {} is not one",
                quoted(name)
            );
            gateways.extend(theirs.code().map(|code| id.in_county(code)).filter(|it| !gateways.contains(it)));
        }
        ensure!(
            gateways.len() <= MOST_REFUGE_GATEWAYS,
            "a refuge has at most {MOST_REFUGE_GATEWAYS} gateways"
        );
        if let Some(treaties) = ours.treaties.as_mut().filter(|_| !gateways.is_empty()) {
            treaties.refuge = gateways;
        }
        Ok(())
    }
}

fn link(region: &mut Region, [own, guest]: [NodeId; 2], medium: Medium) -> anyhow::Result<()> {
    if region
        .links
        .iter()
        .any(|it| it.medium == medium && [[own, guest], [guest, own]].contains(&[it.a, it.b]))
    {
        return Ok(());
    }
    let ends =
        [[own, guest], [guest, own]].into_iter().find(|ends| region.node(ends[1]).site.address.is_some());
    let [own, guest] = [own, guest].map(|end| quoted(&region.node(end).name));
    let ends =
        ends.with_context(|| format!("neither {own} nor {guest} has an \"address\" for the other to dial"))?;
    region.links.push(Link::usual(region.unused_name(ends), ends, medium));
    Ok(())
}

fn join(region: &mut Region, channel: usize, member: NodeId) {
    let members = &mut region.channels[channel].members;
    if !members.contains(&member) {
        members.push(member);
    }
}

/// One of the region's own, which stands.
fn node(region: &Region, name: &str) -> anyhow::Result<NodeId> {
    let id = NodeId::at(find(region, Names::of("node", region.nodes.iter().map(|node| &*node.name)), name)?);
    ensure!(!region.is_guest(id), "{} is only a guest in {}", quoted(name), quoted(&region.name));
    ensure!(!region.node(id).revoked, "{} has revoked {}", quoted(&region.name), quoted(name));
    Ok(id)
}

/// One that belongs to the region.
fn channel(region: &Region, name: &str) -> anyhow::Result<usize> {
    let index =
        find(region, Names::of("channel", region.channels.iter().map(|channel| &*channel.name)), name)?;
    if let Some(&first) = region.channels[index].members.first().filter(|&&first| region.is_guest(first)) {
        bail!(
            "the channel {} belongs to the county of {}, so agree on it with them",
            quoted(name),
            quoted(&region.node(first).name)
        );
    }
    ensure!(
        region.channels[index].radio.modem.is_some(),
        "the channel {} must state its \"modem\" and tuning, and not leave those to each member, before two counties can share it",
        quoted(name)
    );
    Ok(index)
}

fn find(region: &Region, names: Names, name: &str) -> anyhow::Result<usize> {
    names.find(name).map_err(|cause| anyhow::anyhow!("in {}, {cause}", quoted(&region.name)))
}
