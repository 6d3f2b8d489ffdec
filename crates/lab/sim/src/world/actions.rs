//! What the timeline does to nodes, links and channels.

use harbor_region::{ChannelId, LinkId, NodeId};
use harbor_scenario::{Action, Paths, StartDisk};

use super::{Single, World};
use crate::links::TcpLink;
use crate::radios::Radios;
use crate::{Error, ZERO};

impl World<'_> {
    pub(super) fn act(&mut self, action: Action) -> Result<(), Error> {
        let now = self.now;
        match action {
            Action::Cut { paths, from } => {
                self.change(paths, |link| link.set_cut(now, from, true), |air| air.set_cut(now, from, true));
            }
            Action::Restore(paths) => {
                self.change(
                    paths,
                    |link| link.set_cut(now, None, false),
                    |air| air.set_cut(now, None, false),
                );
            }
            Action::Degrade { paths, loss } => {
                self.change(paths, |link| link.set_loss(loss), |air| air.set_loss(now, loss));
            }
            Action::Duplicate { paths, chance } => {
                self.change(paths, |_| {}, |air| air.set_duplicate_chance(chance))
            }
            Action::Kill(nodes) => nodes.into_iter().for_each(|node| self.kill(node)),
            Action::Start { nodes, disk } => nodes.into_iter().try_for_each(|node| self.start(node, disk))?,
            Action::Snapshot(nodes) => nodes.into_iter().for_each(|node| self.touch(node).take_snapshot()),
            Action::Pause(nodes) => nodes.into_iter().for_each(|node| self.touch(node).pause()),
            Action::Resume(nodes) => nodes.into_iter().for_each(|node| self.touch(node).resume(now)),
            Action::Clock { nodes, shift_s } => {
                for node in nodes {
                    self.touch(node).step_clock(now, shift_s);
                    self.apps.step_node_clock(node, shift_s);
                }
            }
            Action::Disk { nodes, state } => {
                nodes.into_iter().for_each(|node| self.touch(node).set_disk_state(state))
            }
            Action::Corrupt(nodes) => nodes.into_iter().for_each(|node| self.corrupt(node)),
            // The script gives these as user actions, and the stopping rule knows the end.
            Action::Send(_)
            | Action::Group(_)
            | Action::Call(_)
            | Action::Alert(_)
            | Action::Publish { .. }
            | Action::Move { .. }
            | Action::RestartApp(_)
            | Action::BackupApp(_)
            | Action::RestoreApp(_)
            | Action::End => {}
        }
        Ok(())
    }

    /// A node that is running is left as it is.
    pub(super) fn start(&mut self, node: NodeId, disk: StartDisk) -> Result<(), Error> {
        let now = self.now;
        if self.hosts[node.index()].is_on() {
            return Ok(());
        }
        if disk != StartDisk::Kept {
            self.tap.damaging(node, self.hosts[node.index()].disk());
        }
        if let Err(source) = self.touch(node).start(now, disk) {
            return Err(Error::Boot { node: self.region.node(node).name.clone(), at: now - ZERO, source });
        }
        self.set_power(node, Some(disk));
        Ok(())
    }

    fn corrupt(&mut self, node: NodeId) {
        self.tap.damaging(node, self.hosts[node.index()].disk());
        self.touch(node).corrupt_disk();
    }

    fn kill(&mut self, node: NodeId) {
        self.close_books(node);
        self.touch(node).kill();
        self.set_power(node, None);
    }

    /// `disk` is `None` for a loss of power.
    fn set_power(&mut self, node: NodeId, disk: Option<StartDisk>) {
        let (now, is_on) = (self.now, disk.is_some());
        let links =
            self.region.links.iter().zip(0..=u16::MAX).filter(|(link, _)| link.a == node || link.b == node);
        let channels = self
            .region
            .channels
            .iter()
            .zip(0..=u16::MAX)
            .filter(|(channel, _)| channel.members.contains(&node));
        let paths = Paths {
            links: links.map(|(_, id)| LinkId(id)).collect(),
            channels: channels.map(|(_, id)| ChannelId(id)).collect(),
        };
        self.change(paths, |link| link.set_power(now, node, is_on), |air| air.set_power(now, node, disk));
        self.apps.set_link(now, node, is_on);
        self.schedule(Single::Apps, self.apps.deadline());
    }

    fn change(&mut self, paths: Paths, on_link: impl Fn(&mut TcpLink), on_channel: impl Fn(&mut Radios)) {
        for id in paths.links {
            on_link(&mut self.links[id.index()]);
            self.serve_link(id);
        }
        for id in paths.channels {
            on_channel(&mut self.channels[id.index()]);
            self.serve_channel(id);
        }
    }
}
