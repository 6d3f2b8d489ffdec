//! What the timeline does to a shard's nodes, links and channels.

use harbor_region::{ChannelId, LinkId, NodeId};
use harbor_scenario::{Action, Paths, StartDisk};

use super::Shard;
use crate::host::Host;
use crate::links::TcpLink;
use crate::radios::Radios;
use crate::{Error, Tap, ZERO};

impl Shard {
    pub(super) fn act(&mut self, action: &Action, tap: &mut dyn Tap) -> Result<(), Error> {
        let now = self.now;
        match *action {
            Action::Cut { ref paths, from } => self.set_cut(paths, from, true, tap),
            Action::Restore(ref paths) => self.set_cut(paths, None, false, tap),
            Action::Degrade { ref paths, loss } => {
                self.change(paths, |link| link.set_loss(loss), |air| air.set_loss(now, loss), tap);
            }
            Action::Duplicate { ref paths, chance } => {
                self.change(paths, |_| {}, |air| air.set_duplicate_chance(chance), tap)
            }
            Action::Fade { .. } | Action::Jam { .. } => self.spectrum.iter().for_each(|it| it.act(action)),
            Action::Kill(ref nodes) => nodes.iter().for_each(|&node| self.kill(node, tap)),
            Action::Start { ref nodes, disk } => {
                self.own(nodes).into_iter().try_for_each(|node| self.start(node, disk, tap))?
            }
            Action::Snapshot(ref nodes) => self.touch_each(nodes, Host::take_snapshot),
            Action::Pause(ref nodes) => self.touch_each(nodes, Host::pause),
            Action::Resume(ref nodes) => self.touch_each(nodes, |host| host.resume(now)),
            Action::Clock { ref nodes, shift_s } => {
                for node in self.own(nodes) {
                    self.touch(node).step_clock(now, shift_s);
                    self.apps.step_node_clock(node, shift_s);
                }
            }
            Action::Disk { ref nodes, state } => self.touch_each(nodes, |host| host.set_disk_state(state)),
            Action::Charge { ref nodes, percent, is_draining } => {
                self.touch_each(nodes, |host| host.set_charge(percent, is_draining))
            }
            Action::Corrupt(ref nodes) => {
                self.own(nodes).into_iter().for_each(|node| self.corrupt(node, tap))
            }
            // The script gives the rest as user actions, and the stopping rule knows the end.
            _ => {}
        }
        Ok(())
    }

    fn own(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        nodes.iter().copied().filter(|node| self.hosts.find(node.index()).is_some()).collect()
    }

    fn touch_each(&mut self, nodes: &[NodeId], change: impl Fn(&mut Host)) {
        self.own(nodes).into_iter().for_each(|node| change(self.touch(node)));
    }

    fn set_cut(&mut self, paths: &Paths, from: Option<NodeId>, cut: bool, tap: &mut dyn Tap) {
        let now = self.now;
        self.change(paths, |link| link.set_cut(now, from, cut), |air| air.set_cut(now, from, cut), tap);
    }

    /// A node that is running is left as it is.
    fn start(&mut self, node: NodeId, disk: StartDisk, tap: &mut dyn Tap) -> Result<(), Error> {
        let (now, host) = (self.now, self.hosts.get(node.index()));
        if host.is_on() {
            return Ok(());
        }
        if disk != StartDisk::Kept {
            tap.damaging(node, host.disk());
        }
        if let Err(source) = self.touch(node).start(now, disk) {
            return Err(Error::Boot { node: self.region.node(node).name.clone(), at: now - ZERO, source });
        }
        self.set_power(node, Some(disk), tap);
        Ok(())
    }

    fn corrupt(&mut self, node: NodeId, tap: &mut dyn Tap) {
        tap.damaging(node, self.hosts.get(node.index()).disk());
        self.touch(node).corrupt_disk();
    }

    /// Another shard's node may have packets and a frame under way in this one.
    fn kill(&mut self, node: NodeId, tap: &mut dyn Tap) {
        if self.hosts.find(node.index()).is_some() {
            self.close_books(node, tap);
            self.touch(node).kill();
        }
        self.set_power(node, None, tap);
    }

    /// `disk` is `None` for a loss of power.
    fn set_power(&mut self, node: NodeId, disk: Option<StartDisk>, tap: &mut dyn Tap) {
        let (now, is_on, region) = (self.now, disk.is_some(), &self.region);
        let links =
            self.links.numbers.iter().filter(|&&at| [region.links[at].a, region.links[at].b].contains(&node));
        let channels =
            self.channels.numbers.iter().filter(|&&at| region.channels[at].members.contains(&node));
        let paths = Paths {
            links: links.map(|&at| LinkId(at as u16)).collect(),
            channels: channels.map(|&at| ChannelId(at as u16)).collect(),
        };
        self.change(
            &paths,
            |link| link.set_power(now, node, is_on),
            |air| air.set_power(now, node, disk),
            tap,
        );
        if self.hosts.find(node.index()).is_some() {
            self.apps.set_link(now, node, is_on);
        }
    }

    fn change(
        &mut self,
        paths: &Paths,
        on_link: impl Fn(&mut TcpLink),
        on_channel: impl Fn(&mut Radios),
        tap: &mut dyn Tap,
    ) {
        for id in &paths.links {
            let Some(place) = self.links.find(id.index()) else { continue };
            on_link(&mut self.links.items[place]);
            self.serve_link(place);
        }
        for id in &paths.channels {
            let Some(place) = self.channels.find(id.index()) else { continue };
            on_channel(&mut self.channels.items[place]);
            self.serve_channel(place, tap);
        }
    }
}
