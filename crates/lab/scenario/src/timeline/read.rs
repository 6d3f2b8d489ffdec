//! Reads `timeline.jsonl`, a line at a time.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use harbor_region::input::{Fields, Names, Value, quoted};
use harbor_region::{ChannelId, FileError, LinkId, NodeId, Region};

use super::{Action, CARRIERS, CLASSES, DiskState, Paths, START_DISKS, StartDisk, Step};
use crate::group::HIGHEST_GROUP;
use crate::lines::JsonLines;
use crate::people::{node_names, resident_names};
use crate::{Body, CheckIn, Deed, GroupStep, Message, MessageId, Notice, Resident, ResidentId};

/// Far enough over the bulk limit to test refusals, and small enough to build in memory.
const LARGEST_BODY_BYTES: u64 = 256 << 20;
/// About 317 years, either way.
const LARGEST_SHIFT_S: f64 = 1e10;
/// No signal outlasts it.
const DEEPEST_FADE_DB: f64 = 200.0;
const MOST_IGNORED_KEYS: usize = 32;

type Read = fn(&Directory, Fields) -> Result<Action, FileError>;

/// Each action's word, its keys, and how to read it.
const ACTIONS: [(&str, (&[&str], Read)); 30] = [
    ("send", (&["t", "do", "id", "from", "to", "class", "text", "bytes", "lifetime_s"], Directory::send)),
    (
        "check_in",
        (
            &["t", "do", "id", "from", "to", "needs_supplies", "replaces_need", "people", "lifetime_s"],
            Directory::check_in,
        ),
    ),
    ("make_group", (&["t", "do", "group", "from", "name", "members"], Directory::make_group)),
    ("edit_group", (&["t", "do", "group", "from", "name", "add", "remove"], Directory::edit_group)),
    ("post", (&["t", "do", "id", "group", "from", "text"], Directory::post)),
    ("call", (NOTICE, |names, line| names.notice(line).map(Action::Call))),
    ("alert", (NOTICE, |names, line| names.notice(line).map(Action::Alert))),
    ("register", (ON_APP, |names, line| names.resident(line, "resident").map(Action::Register))),
    (
        "look_up",
        (&["t", "do", "from", "to"], |names, line| {
            Ok(Action::LookUp(names.resident(line, "from")?, names.resident(line, "to")?))
        }),
    ),
    ("publish", (&["t", "do", "from", "revoke"], Directory::publish)),
    ("cut", (&["t", "do", "names", "carrier", "from"], Directory::cut)),
    ("restore", (&["t", "do", "names", "carrier"], |names, line| names.paths(line).map(Action::Restore))),
    ("degrade", (&["t", "do", "names", "carrier", "loss"], Directory::degrade)),
    ("duplicate", (&["t", "do", "names", "carrier", "chance"], Directory::duplicate)),
    ("fade", (&["t", "do", "names", "carrier", "db"], Directory::fade)),
    ("jam", (&["t", "do", "names", "carrier", "sides"], Directory::jam)),
    ("kill", (ON_NODES, |names, line| names.nodes(line).map(Action::Kill))),
    ("start", (&["t", "do", "nodes", "disk"], Directory::start)),
    ("snapshot", (ON_NODES, |names, line| names.nodes(line).map(Action::Snapshot))),
    ("pause", (ON_NODES, |names, line| names.nodes(line).map(Action::Pause))),
    ("resume", (ON_NODES, |names, line| names.nodes(line).map(Action::Resume))),
    ("clock", (&["t", "do", "nodes", "shift_s"], Directory::clock)),
    ("disk", (&["t", "do", "nodes", "state", "sync_s"], Directory::disk)),
    ("charge", (&["t", "do", "nodes", "percent", "draining"], Directory::charge)),
    ("corrupt", (ON_NODES, |names, line| names.nodes(line).map(Action::Corrupt))),
    ("move", (&["t", "do", "resident", "node"], Directory::relocate)),
    ("restart_app", (ON_APP, |names, line| names.resident(line, "resident").map(Action::RestartApp))),
    ("backup_app", (ON_APP, |names, line| names.resident(line, "resident").map(Action::BackupApp))),
    ("restore_app", (ON_APP, |names, line| names.resident(line, "resident").map(Action::RestoreApp))),
    ("end", (&["t", "do"], |_, _| Ok(Action::End))),
];
const NOTICE: &[&str] = &["t", "do", "id", "from", "text"];
const ON_NODES: &[&str] = &["t", "do", "nodes"];
const ON_APP: &[&str] = &["t", "do", "resident"];

/// The steps in order, up to and including [`Action::End`] or the first error.
pub struct Timeline {
    source: Source,
    is_over: bool,
}

enum Source {
    File(Box<Reader>),
    Memory { steps: Arc<[Step]>, next: usize },
}

struct Reader {
    lines: JsonLines,
    directory: Directory,
    ignored_keys: BTreeSet<String>,
}

impl Timeline {
    pub(crate) fn open(path: &Path, region: &Region, residents: &[Resident]) -> Result<Self, FileError> {
        let directory = Directory::new(region, residents);
        let reader = Reader { lines: JsonLines::open(path)?, directory, ignored_keys: BTreeSet::new() };
        Ok(Self { source: Source::File(Box::new(reader)), is_over: false })
    }

    pub(crate) fn of(steps: Arc<[Step]>) -> Self {
        Self { source: Source::Memory { steps, next: 0 }, is_over: false }
    }

    /// Places a complaint at the step that was read last.
    pub(crate) fn error(&self, cause: impl std::fmt::Display) -> FileError {
        match &self.source {
            Source::File(reader) => reader.lines.locate(FileError::new(cause)),
            Source::Memory { next, .. } => FileError::new(cause).on_line(*next),
        }
    }

    /// The complaint that the step that was read last reuses an id.
    pub fn repeated(&self, id: &MessageId) -> FileError {
        self.error(format!("the id {} is used twice", quoted(&id.to_string())))
    }

    /// The keys seen so far that mean nothing here and resemble no key that does. Other tools may
    /// add their own, so they are passed over, and the user should be told.
    pub(crate) fn ignored_keys(&self) -> Vec<String> {
        match &self.source {
            Source::File(reader) => reader.ignored_keys.iter().cloned().collect(),
            Source::Memory { .. } => Vec::new(),
        }
    }

    fn read(&mut self) -> Option<Result<Step, FileError>> {
        match &mut self.source {
            Source::File(reader) => reader.read(),
            Source::Memory { steps, next } => steps.get(*next).cloned().inspect(|_| *next += 1).map(Ok),
        }
    }
}

impl Iterator for Timeline {
    type Item = Result<Step, FileError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.is_over {
            return None;
        }
        let step = self.read().unwrap_or_else(|| Err(self.error("the last line must have \"do\": \"end\"")));
        let is_end = matches!(step, Ok(Step { action: Action::End, .. }));
        self.is_over = is_end || step.is_err();
        if is_end && self.read().is_some() {
            return Some(Err(self.error("nothing may follow the line with \"do\": \"end\"")));
        }
        Some(step)
    }
}

impl Reader {
    fn read(&mut self) -> Option<Result<Step, FileError>> {
        self.lines.next(|at, line| {
            let (keys, read) = line.require("do")?.word(&ACTIONS)?;
            for entry in line.foreign(keys)? {
                if self.ignored_keys.len() < MOST_IGNORED_KEYS {
                    self.ignored_keys.insert(quoted(&entry.key));
                }
            }
            Ok(Step { at, action: read(&self.directory, line)? })
        })
    }
}

/// Everything that a line may name or leave out.
struct Directory {
    nodes: Names,
    residents: Names,
    links: Names,
    channels: Names,
    carriers: [Paths; CARRIERS.len()],
    lifetime: Duration,
}

impl Directory {
    fn new(region: &Region, residents: &[Resident]) -> Self {
        Self {
            nodes: node_names(region),
            residents: resident_names(residents),
            links: Names::of("link", region.links.iter().map(|link| &*link.name)),
            channels: Names::of("channel", region.channels.iter().map(|channel| &*channel.name)),
            carriers: CARRIERS.map(|(_, medium)| Paths::of_carrier(region, medium)),
            lifetime: region.lifetime(),
        }
    }

    fn node(&self, value: &Value) -> Result<NodeId, FileError> {
        Ok(NodeId::at(value.among(&self.nodes)?))
    }

    fn nodes(&self, line: Fields) -> Result<Vec<NodeId>, FileError> {
        line.require("nodes")?.items().iter().map(|name| self.node(name)).collect()
    }

    fn resident(&self, line: Fields, key: &str) -> Result<ResidentId, FileError> {
        ResidentId::read(line.require(key)?, &self.residents)
    }

    fn paths(&self, line: Fields) -> Result<Paths, FileError> {
        let mut paths = match line.optional("carrier", |carrier| carrier.word(&CARRIERS))? {
            Some(medium) => {
                let carriers = CARRIERS.iter().zip(&self.carriers);
                carriers.filter(|((_, other), _)| *other == medium).map(|(_, paths)| paths.clone()).next()
            }
            None => line.get("names").map(|_| Paths::default()),
        }
        .ok_or_else(|| line.error("the line needs \"names\" or \"carrier\""))?;
        line.each("names", |name| {
            match (name.among(&self.links), name.among(&self.channels)) {
                (Ok(_), Ok(_)) => return Err(name.error("that name is both a link's and a channel's")),
                (Ok(link), _) => paths.links.push(LinkId(link as u16)),
                (_, Ok(channel)) => paths.channels.push(ChannelId(channel as u16)),
                (Err(link), Err(channel)) => {
                    return Err(name.error(format!("{}, and {}", link.cause, channel.cause)));
                }
            }
            Ok(())
        })?;
        Ok(paths)
    }

    fn send(&self, line: Fields) -> Result<Action, FileError> {
        let body = match (line.get("text"), line.get("bytes")) {
            (Some(text), None) => Body::Text(text.text()?.to_owned()),
            (None, Some(bytes)) => Body::Bytes(bytes.whole(0..=LARGEST_BODY_BYTES)? as usize),
            _ => return Err(line.error("a send has either \"text\" or \"bytes\"")),
        };
        self.message(line, line.require("class")?.word(&CLASSES)?, body)
    }

    fn check_in(&self, line: Fields) -> Result<Action, FileError> {
        let flag = |key| line.optional(key, Value::flag).map(Option::unwrap_or_default);
        let people = line.optional("people", |count| count.whole(0..=CheckIn::MOST_PEOPLE.into()))?;
        let (needs_supplies, replaces_need) = (flag("needs_supplies")?, flag("replaces_need")?);
        let check_in = CheckIn { needs_supplies, replaces_need, people: people.unwrap_or(0) as u8 };
        self.message(line, harbor_bundle::Class::Normal, Body::CheckIn(check_in))
    }

    fn message(&self, line: Fields, class: harbor_bundle::Class, body: Body) -> Result<Action, FileError> {
        Ok(Action::Send(Message {
            id: MessageId::read(line.require("id")?)?,
            from: self.resident(line, "from")?,
            to: self.resident(line, "to")?,
            class,
            body,
            lifetime: line.optional("lifetime_s", |span| span.seconds(0.0))?.unwrap_or(self.lifetime),
        }))
    }

    fn residents(&self, line: Fields, key: &str) -> Result<Vec<ResidentId>, FileError> {
        line.each(key, |name| ResidentId::read(name, &self.residents))
    }

    fn in_group(&self, line: Fields, deed: Deed) -> Result<Action, FileError> {
        let (group, from) = (line.require("group")?.whole(0..=HIGHEST_GROUP)?, self.resident(line, "from")?);
        Ok(Action::Group(Box::new(GroupStep { group, from, deed })))
    }

    fn make_group(&self, line: Fields) -> Result<Action, FileError> {
        let name = line.require("name")?.text()?.to_owned();
        self.in_group(line, Deed::Make { name, members: self.residents(line, "members")? })
    }

    fn edit_group(&self, line: Fields) -> Result<Action, FileError> {
        let name = line.optional("name", |name| name.text().map(str::to_owned))?;
        let (add, remove) = (self.residents(line, "add")?, self.residents(line, "remove")?);
        self.in_group(line, Deed::Edit { name, add, remove })
    }

    fn post(&self, line: Fields) -> Result<Action, FileError> {
        let Notice { id, text, .. } = self.notice(line)?;
        self.in_group(line, Deed::Post { id, text })
    }

    fn notice(&self, line: Fields) -> Result<Notice, FileError> {
        Ok(Notice {
            id: MessageId::read(line.require("id")?)?,
            from: self.resident(line, "from")?,
            text: line.require("text")?.text()?.to_owned(),
        })
    }

    fn publish(&self, line: Fields) -> Result<Action, FileError> {
        Ok(Action::Publish {
            from: self.resident(line, "from")?,
            revoke: line.each("revoke", |name| self.node(name))?,
        })
    }

    fn cut(&self, line: Fields) -> Result<Action, FileError> {
        Ok(Action::Cut { paths: self.paths(line)?, from: line.optional("from", |name| self.node(name))? })
    }

    fn degrade(&self, line: Fields) -> Result<Action, FileError> {
        Ok(Action::Degrade { paths: self.paths(line)?, loss: line.require("loss")?.number(0.0..=1.0)? })
    }

    fn duplicate(&self, line: Fields) -> Result<Action, FileError> {
        Ok(Action::Duplicate { paths: self.paths(line)?, chance: line.require("chance")?.number(0.0..=1.0)? })
    }

    fn fade(&self, line: Fields) -> Result<Action, FileError> {
        Ok(Action::Fade { paths: self.paths(line)?, db: line.require("db")?.number(0.0..=DEEPEST_FADE_DB)? })
    }

    fn jam(&self, line: Fields) -> Result<Action, FileError> {
        let most = harbor_region::Sides::MOST_FREQUENCIES as u64;
        Ok(Action::Jam {
            paths: self.paths(line)?,
            sides: line.each("sides", |side| Ok(side.whole(1..=most)? as u8))?,
        })
    }

    fn start(&self, line: Fields) -> Result<Action, FileError> {
        let disk = line.optional("disk", |disk| disk.word(&START_DISKS))?.unwrap_or(StartDisk::Kept);
        Ok(Action::Start { nodes: self.nodes(line)?, disk })
    }

    fn clock(&self, line: Fields) -> Result<Action, FileError> {
        let shift_s = line.require("shift_s")?.number(-LARGEST_SHIFT_S..=LARGEST_SHIFT_S)?;
        Ok(Action::Clock { nodes: self.nodes(line)?, shift_s })
    }

    fn disk(&self, line: Fields) -> Result<Action, FileError> {
        let state = match line.require("state")?.word(&[
            ("healthy", DiskState::Healthy),
            ("full", DiskState::Full),
            ("failing", DiskState::Failing),
            ("slow", DiskState::Slow(Duration::ZERO)),
        ])? {
            DiskState::Slow(_) => DiskState::Slow(line.require("sync_s")?.seconds(0.0)?),
            state => state,
        };
        Ok(Action::Disk { nodes: self.nodes(line)?, state })
    }

    fn charge(&self, line: Fields) -> Result<Action, FileError> {
        let percent = line.require("percent")?.whole(0..=100)? as u8;
        let is_draining = line.optional("draining", Value::flag)?.unwrap_or(true);
        Ok(Action::Charge { nodes: self.nodes(line)?, percent, is_draining })
    }

    fn relocate(&self, line: Fields) -> Result<Action, FileError> {
        // Going offline takes an explicit null, so that a forgotten key is noticed.
        line.require("node")?;
        let node = line.optional("node", |name| self.node(name))?;
        Ok(Action::Move { resident: self.resident(line, "resident")?, node })
    }
}
