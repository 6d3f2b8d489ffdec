//! A whole scenario, from a folder or from memory.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::input::quoted;
use harbor_region::{FileError, NodeId, Region, Survey};
use rustc_hash::FxHashSet;
use sha2::{Digest as _, Sha256};

use crate::timeline::write_step;
use crate::{Action, Resident, ResidentId, StartDisk, Step, Timeline, people};

pub const REGION_FILE: &str = "region.toml";
pub const RESIDENTS_FILE: &str = "residents.csv";
const CONTACTS_FILE: &str = "contacts.csv";
const DESKS_FILE: &str = "desks.csv";
const NEWCOMERS_FILE: &str = "newcomers.csv";
const UNATTENDED_FILE: &str = "unattended.csv";
const ONLOOKERS_FILE: &str = "onlookers.csv";
const TIMELINE_FILE: &str = "timeline.jsonl";

#[derive(Clone, Debug)]
pub struct Scenario {
    pub region: Region,
    /// Who runs each node. Empty if one operator runs them all.
    pub counties: Vec<String>,
    pub residents: Vec<Resident>,
    /// Pairs who exchanged one message each way before the run. No pair is here twice.
    pub contacts: Vec<(ResidentId, ResidentId)>,
    /// The dispatchers, whom the plan lists. They may issue alerts.
    pub desks: Vec<ResidentId>,
    /// Their apps are made at their first move, and have only the plan.
    pub newcomers: Vec<ResidentId>,
    /// The dispatchers whose apps run with nobody there.
    pub unattended: Vec<ResidentId>,
    /// Those who are at their desks, and take no call. The rest take each one that their apps show.
    pub onlookers: Vec<ResidentId>,
    steps: Steps,
}

#[derive(Clone, Debug)]
enum Steps {
    File(PathBuf),
    Memory(Arc<[Step]>),
}

/// What one pass over a sound timeline finds.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outline {
    /// Messages and calls.
    pub sends: u64,
    /// Each with its author.
    pub alerts: Vec<(crate::MessageId, ResidentId)>,
    /// Over all alerts, the residents of their counties.
    pub alert_readers: usize,
    pub plans: u64,
    pub has_groups: bool,
    pub has_register: bool,
    /// The time of the last step before the end.
    pub last_step: Duration,
    pub end: Duration,
    /// For the user: things that were passed over.
    pub warnings: Vec<String>,
}

impl Scenario {
    /// `steps` must be sorted by time, and finish with [`Action::End`].
    pub fn new(
        region: Region,
        residents: Vec<Resident>,
        contacts: Vec<(ResidentId, ResidentId)>,
        steps: Vec<Step>,
    ) -> Self {
        Self {
            counties: Vec::new(),
            region,
            residents,
            contacts,
            desks: Vec::new(),
            newcomers: Vec::new(),
            unattended: Vec::new(),
            onlookers: Vec::new(),
            steps: Steps::Memory(steps.into()),
        }
    }

    /// The same place and people, with another timeline.
    pub fn with_steps(&self, steps: Vec<Step>) -> Self {
        Self { steps: Steps::Memory(steps.into()), ..self.clone() }
    }

    /// Reads all but the timeline, which may be too long to hold.
    pub fn load(folder: &Path) -> Result<Self, FileError> {
        let Survey { region, counties, .. } = Survey::load(&folder.join(REGION_FILE))?;
        let (residents, names) = people::read_residents(&folder.join(RESIDENTS_FILE), &region)?;
        let contacts = people::read_contacts(&folder.join(CONTACTS_FILE), &names)?;
        let desks = people::read_names(&folder.join(DESKS_FILE), &names)?;
        let newcomers = people::read_names(&folder.join(NEWCOMERS_FILE), &names)?;
        let unattended = people::read_names(&folder.join(UNATTENDED_FILE), &names)?;
        let onlookers = people::read_names(&folder.join(ONLOOKERS_FILE), &names)?;
        Ok(Self {
            region,
            counties,
            residents,
            contacts,
            desks,
            newcomers,
            unattended,
            onlookers,
            steps: Steps::File(folder.join(TIMELINE_FILE)),
        })
    }

    /// Whether one operator runs both nodes.
    pub fn is_one_county(&self, a: NodeId, b: NodeId) -> bool {
        self.counties.get(a.index()) == self.counties.get(b.index())
    }

    pub fn home(&self, who: ResidentId) -> NodeId {
        self.residents[who.index()].home
    }

    /// All who live in this resident's county, which includes them.
    pub fn countrymen(&self, of: ResidentId) -> impl Iterator<Item = ResidentId> {
        (0..self.residents.len() as u32)
            .map(ResidentId)
            .filter(move |&who| self.is_one_county(self.home(who), self.home(of)))
    }

    /// Streams the timeline from its start. The stream may move to another thread.
    pub fn timeline(&self) -> Result<Timeline, FileError> {
        match &self.steps {
            Steps::File(path) => Timeline::open(path, &self.region, &self.residents),
            Steps::Memory(steps) => Ok(Timeline::of(Arc::clone(steps))),
        }
    }

    /// Reads the whole timeline, so that a mistake in it is found before the run starts.
    pub fn outline(&self) -> Result<Outline, FileError> {
        let (mut timeline, mut outline) = (self.timeline()?, Outline::default());
        let (mut ids, mut snapshots, mut backups) = <(FxHashSet<_>, FxHashSet<_>, FxHashSet<_>)>::default();
        let (mut groups, mut alerts) = (FxHashSet::default(), crate::alerts::Current::default());
        while let Some(Step { at, action }) = timeline.next().transpose()? {
            (outline.last_step, outline.end) = (outline.end, at);
            match action {
                Action::Send(message) => {
                    outline.sends += 1;
                    if let Some(id) = ids.replace(message.id) {
                        return Err(timeline.repeated(&id));
                    }
                }
                Action::Call(_) if self.desks.is_empty() => {
                    return Err(timeline.error(format!("a call needs a desk, and {DESKS_FILE} lists none")));
                }
                Action::Call(call)
                    if !self
                        .desks
                        .iter()
                        .any(|&desk| self.is_one_county(self.home(desk), self.home(call.from))) =>
                {
                    let name = quoted(&self.residents[call.from.index()].name);
                    return Err(timeline.error(format!(
                        "a call needs a desk, and {DESKS_FILE} lists none in the county of {name}"
                    )));
                }
                Action::Call(call) if call.text.len() > Class::Emergency.largest_body_bytes() => {
                    let most = Class::Emergency.largest_body_bytes();
                    return Err(timeline.error(format!("a call's text may have at most {most} bytes")));
                }
                Action::Alert(alert) if !self.desks.contains(&alert.from) => {
                    let name = quoted(&self.residents[alert.from.index()].name);
                    return Err(
                        timeline.error(format!("only a desk may alert, and {DESKS_FILE} lacks {name}"))
                    );
                }
                Action::Call(ref notice) | Action::Alert(ref notice) => {
                    match action {
                        Action::Call(_) => outline.sends += 1,
                        _ => {
                            alerts.add(at, notice).map_err(|cause| timeline.error(cause))?;
                            outline.alerts.push((notice.id.clone(), notice.from));
                            outline.alert_readers += self.countrymen(notice.from).count();
                        }
                    }
                    if let Some(id) = ids.replace(notice.id.clone()) {
                        return Err(timeline.repeated(&id));
                    }
                }
                Action::Group(step) => {
                    let (group, most) = (step.group, Class::Normal.largest_body_bytes() / 2);
                    outline.has_groups = true;
                    match step.deed {
                        crate::Deed::Make { .. } if !groups.insert(group) => {
                            return Err(timeline.error(format!("group {group} is made twice")));
                        }
                        _ if !groups.contains(&group) => {
                            return Err(timeline.error(format!("nobody has made group {group}")));
                        }
                        crate::Deed::Post { text, .. } if text.len() > most => {
                            return Err(
                                timeline.error(format!("a post's text may have at most {most} bytes"))
                            );
                        }
                        crate::Deed::Post { id, .. } if !ids.insert(id.clone()) => {
                            return Err(timeline.repeated(&id));
                        }
                        _ => {}
                    }
                }
                Action::Register(_) | Action::LookUp(..) => outline.has_register = true,
                Action::Publish { .. } => outline.plans += 1,
                Action::Snapshot(nodes) => snapshots.extend(nodes),
                Action::Start { nodes, disk: StartDisk::Snapshot } => {
                    if let Some(&node) = nodes.iter().find(|&node| !snapshots.contains(node)) {
                        let name = quoted(&self.region.node(node).name);
                        return Err(timeline.error(format!("no snapshot of {name} has been taken")));
                    }
                }
                Action::BackupApp(resident) => backups.extend([resident]),
                Action::RestoreApp(resident) if !backups.contains(&resident) => {
                    let name = quoted(&self.residents[resident.index()].name);
                    return Err(timeline.error(format!("no backup of {name} has been taken")));
                }
                _ => {}
            }
        }
        let warn = |key| format!("{TIMELINE_FILE}: the key {key} means nothing here, and is ignored");
        outline.warnings = timeline.ignored_keys().into_iter().map(warn).collect();
        Ok(outline)
    }

    /// Tells one scenario from another by who lives where and what happens, however its files were
    /// saved. The region's rates and modems are left out, as a run may be given others.
    pub fn fingerprint(&self) -> Result<String, FileError> {
        let mut hash = Sha256::new();
        self.region.nodes.iter().for_each(|node| hash.update(format!("{:?}", node.name)));
        self.residents.iter().for_each(|who| hash.update(format!("{:?}{}", who.name, who.home.0)));
        let mut line = Vec::new();
        for step in self.timeline()? {
            line.clear();
            write_step(&mut line, &self.region, &self.residents, &step?).map_err(FileError::new)?;
            hash.update(&line);
        }
        Ok(crate::Digest::of(&hash.finalize()).to_string())
    }

    /// A scenario may be written over one of the same name, but not over a region or a list that someone typed.
    fn spare_other_files(&self, folder: &Path) -> io::Result<()> {
        let files = [
            REGION_FILE,
            RESIDENTS_FILE,
            CONTACTS_FILE,
            DESKS_FILE,
            NEWCOMERS_FILE,
            UNATTENDED_FILE,
            TIMELINE_FILE,
        ];
        let Some(file) = files.into_iter().find(|file| folder.join(file).exists()) else { return Ok(()) };
        let is_same = Region::load(&folder.join(REGION_FILE)).is_ok_and(|old| old.name == self.region.name);
        match is_same && folder.join(TIMELINE_FILE).exists() {
            true => Ok(()),
            false => {
                Err(io::Error::other(format!("it holds another region's {file}; choose an empty folder")))
            }
        }
    }

    /// Writes the scenario into another folder than its own, which is made if need be.
    pub fn save(&self, folder: &Path) -> io::Result<()> {
        self.spare_other_files(folder)?;
        fs::create_dir_all(folder)?;
        let survey = Survey { counties: self.counties.clone(), ..self.region.clone().into() };
        fs::write(folder.join(REGION_FILE), survey.to_toml())?;
        let homes = self.residents.iter().map(|who| [&*who.name, &*self.region.node(who.home).name]);
        people::write_rows(&folder.join(RESIDENTS_FILE), ["name", "home"], homes)?;
        let pairs = self.contacts.iter().map(|&(a, b)| [a, b].map(|who| &*self.residents[who.index()].name));
        people::write_rows(&folder.join(CONTACTS_FILE), ["a", "b"], pairs)?;
        for (file, listed) in [
            (DESKS_FILE, &self.desks),
            (NEWCOMERS_FILE, &self.newcomers),
            (UNATTENDED_FILE, &self.unattended),
            (ONLOOKERS_FILE, &self.onlookers),
        ] {
            let (path, names) =
                (folder.join(file), listed.iter().map(|who| [&*self.residents[who.index()].name]));
            if !listed.is_empty() {
                people::write_rows(&path, ["name"], names)?;
            } else if path.exists() {
                fs::remove_file(path)?;
            }
        }
        let mut out = BufWriter::new(File::create(folder.join(TIMELINE_FILE))?);
        for step in self.timeline().map_err(io::Error::other)? {
            write_step(&mut out, &self.region, &self.residents, &step.map_err(io::Error::other)?)?;
        }
        out.flush()
    }
}
