//! Writes a step as a line of `timeline.jsonl`.

use std::io::{self, Write};

use harbor_region::{NodeId, Region, word_for};
use serde::Serialize;

use super::{Action, CARRIERS, DiskState, Paths, START_DISKS, Step};
use crate::lines::seconds;
use crate::{Body, Deed, GroupStep, Message, Notice, Resident, ResidentId};

pub(crate) fn write_step(
    out: &mut impl Write,
    region: &Region,
    residents: &[Resident],
    step: &Step,
) -> io::Result<()> {
    write!(out, "{{\"t\": {}", seconds(step.at))?;
    Line { out, region, residents }.action(&step.action)?;
    out.write_all(b"}\n")
}

struct Line<'a, W> {
    out: &'a mut W,
    region: &'a Region,
    residents: &'a [Resident],
}

impl<W: Write> Line<'_, W> {
    fn action(&mut self, action: &Action) -> io::Result<&mut Self> {
        let region = self.region;
        let name_of = |node: NodeId| &region.node(node).name;
        match action {
            Action::Send(message) => self.send(message),
            Action::Group(step) => self.in_group(step),
            Action::Call(notice) => self.notice("call", notice),
            Action::Alert(notice) => self.notice("alert", notice),
            Action::Register(resident) => self.on_app("register", *resident),
            Action::LookUp(from, to) => {
                self.put("do", "look_up")?.resident("from", *from)?.resident("to", *to)
            }
            Action::Publish { from, revoke } => {
                let names = Vec::from_iter(revoke.iter().copied().map(name_of));
                self.put("do", "publish")?.resident("from", *from)?.put("revoke", names)
            }
            Action::Cut { paths, from: None } => self.on_paths("cut", paths),
            Action::Cut { paths, from: Some(node) } => {
                self.on_paths("cut", paths)?.put("from", name_of(*node))
            }
            Action::Restore(paths) => self.on_paths("restore", paths),
            Action::Degrade { paths, loss } => self.put("do", "degrade")?.names(paths)?.put("loss", loss),
            Action::Duplicate { paths, chance } => self.on_paths("duplicate", paths)?.put("chance", chance),
            Action::Fade { paths, db } => self.on_paths("fade", paths)?.put("db", db),
            Action::Jam { paths, sides } => self.on_paths("jam", paths)?.put("sides", sides),
            Action::Kill(nodes) => self.on_nodes("kill", nodes),
            Action::Start { nodes, disk } => {
                self.on_nodes("start", nodes)?.put("disk", word_for(&START_DISKS, *disk))
            }
            Action::Snapshot(nodes) => self.on_nodes("snapshot", nodes),
            Action::Pause(nodes) => self.on_nodes("pause", nodes),
            Action::Resume(nodes) => self.on_nodes("resume", nodes),
            Action::Clock { nodes, shift_s } => self.on_nodes("clock", nodes)?.put("shift_s", shift_s),
            Action::Disk { nodes, state } => self.on_nodes("disk", nodes)?.disk_state(*state),
            Action::Charge { nodes, percent, is_draining } => {
                self.on_nodes("charge", nodes)?.put("percent", percent)?.put("draining", is_draining)
            }
            Action::Corrupt(nodes) => self.on_nodes("corrupt", nodes),
            Action::Move { resident, node } => self.on_app("move", *resident)?.put("node", node.map(name_of)),
            Action::RestartApp(resident) => self.on_app("restart_app", *resident),
            Action::BackupApp(resident) => self.on_app("backup_app", *resident),
            Action::RestoreApp(resident) => self.on_app("restore_app", *resident),
            Action::End => self.put("do", "end"),
        }
    }

    fn put(&mut self, key: &str, value: impl Serialize) -> io::Result<&mut Self> {
        write!(self.out, ", \"{key}\": ")?;
        serde_json::to_writer(&mut *self.out, &value)?;
        Ok(self)
    }

    fn resident(&mut self, key: &str, resident: ResidentId) -> io::Result<&mut Self> {
        self.put(key, &self.residents[resident.index()].name)
    }

    fn send(&mut self, message: &Message) -> io::Result<&mut Self> {
        let is_check_in = matches!(message.body, Body::CheckIn(_));
        self.put("do", if is_check_in { "check_in" } else { "send" })?.put("id", &message.id)?;
        self.resident("from", message.from)?.resident("to", message.to)?;
        if !is_check_in {
            self.put("class", message.class)?;
        }
        if message.lifetime != self.region.lifetime() {
            self.put("lifetime_s", seconds(message.lifetime))?;
        }
        match &message.body {
            Body::Text(text) => self.put("text", text),
            Body::Bytes(length) => self.put("bytes", length),
            Body::CheckIn(it) => self
                .put("needs_supplies", it.needs_supplies)?
                .put("replaces_need", it.replaces_need)?
                .put("people", it.people),
        }
    }

    fn residents(&mut self, key: &str, residents: &[ResidentId]) -> io::Result<&mut Self> {
        self.put(key, Vec::from_iter(residents.iter().map(|who| &self.residents[who.index()].name)))
    }

    fn in_group(&mut self, GroupStep { group, from, deed }: &GroupStep) -> io::Result<&mut Self> {
        let verb = match deed {
            Deed::Make { .. } => "make_group",
            Deed::Edit { .. } => "edit_group",
            Deed::Post { .. } => "post",
        };
        self.put("do", verb)?.put("group", group)?.resident("from", *from)?;
        match deed {
            Deed::Make { name, members } => self.put("name", name)?.residents("members", members),
            Deed::Edit { name, add, remove } => {
                self.put("name", name)?.residents("add", add)?.residents("remove", remove)
            }
            Deed::Post { id, text } => self.put("id", id)?.put("text", text),
        }
    }

    fn notice(&mut self, verb: &str, notice: &Notice) -> io::Result<&mut Self> {
        self.put("do", verb)?.put("id", &notice.id)?.resident("from", notice.from)?.put("text", &notice.text)
    }

    fn disk_state(&mut self, state: DiskState) -> io::Result<&mut Self> {
        match state {
            DiskState::Healthy => self.put("state", "healthy"),
            DiskState::Full => self.put("state", "full"),
            DiskState::Failing => self.put("state", "failing"),
            DiskState::Slow(sync) => self.put("state", "slow")?.put("sync_s", seconds(sync)),
        }
    }

    fn on_app(&mut self, verb: &str, resident: ResidentId) -> io::Result<&mut Self> {
        self.put("do", verb)?.resident("resident", resident)
    }

    fn on_nodes(&mut self, verb: &str, nodes: &[NodeId]) -> io::Result<&mut Self> {
        let names: Vec<_> = nodes.iter().map(|&node| &self.region.node(node).name).collect();
        self.put("do", verb)?.put("nodes", names)
    }

    fn on_paths(&mut self, verb: &str, paths: &Paths) -> io::Result<&mut Self> {
        self.put("do", verb)?;
        match CARRIERS.iter().find(|(_, medium)| Paths::of_carrier(self.region, *medium) == *paths) {
            Some((carrier, _)) => self.put("carrier", carrier),
            None => self.names(paths),
        }
    }

    fn names(&mut self, paths: &Paths) -> io::Result<&mut Self> {
        let links = paths.links.iter().map(|link| &self.region.links[link.index()].name);
        let channels = paths.channels.iter().map(|channel| &self.region.channels[channel.index()].name);
        self.put("names", links.chain(channels).collect::<Vec<_>>())
    }
}
