//! What the machines of one run tell each other.
//!
//! Those with apps share what only the sender's app knows, such as whose an alias is. The first of them is the *hub*,
//! which says when the run is over, and gathers every machine's record.

mod joining;
mod office;
mod peer;

use std::fs::File;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, ensure};
use harbor_scenario::{HISTORY_FILE, Summary};
use harbor_town::{Announcement, Directory};
use serde::{Deserialize, Serialize};

use self::office::Office;
use self::peer::Peer;
use crate::apps::Notebook;
use crate::layout::Machine;
use crate::watch::Controls;

const REPORT_EVERY: Duration = Duration::from_millis(250);

/// A line of JSON. The answer is one byte, which says whether the run is over. Machines go by their places in the layout.
#[derive(Serialize, Deserialize)]
enum Letter {
    Announcement(Announcement),
    /// How many of its apps' sends are settled.
    Progress {
        machine: usize,
        settled: i64,
    },
    /// Its history follows.
    Record {
        machine: usize,
        summary: Box<Summary>,
        history_bytes: u64,
    },
}

pub(crate) struct Machines {
    all: Vec<Machine>,
    here: usize,
    /// Only where there are apps.
    office: Option<Arc<Office>>,
    /// The reports to the hub end when this is dropped.
    reporting: Arc<()>,
}

impl Machines {
    /// `None` if this is the only one.
    pub fn meet(
        all: &[Machine],
        apps: Option<(Arc<Directory>, Arc<Notebook>)>,
        out: &Path,
        controls: &Controls,
    ) -> anyhow::Result<Option<Self>> {
        let Some(here) = all.iter().position(|it| it.is_here).filter(|_| all.len() > 1) else {
            return Ok(None);
        };
        let mut machines = Self { all: all.to_vec(), here, office: None, reporting: Arc::default() };
        if here > 0 {
            machines.report(apps.clone().unzip().1, controls.clone());
        }
        if let Some((directory, notebook)) = apps {
            machines.announce(&directory, controls.clone());
            machines.office = Some(Office::open(all[here].address, directory, notebook, out)?);
        }
        Ok(Some(machines))
    }

    /// An app's thread waits until all others know, so its message can't get there first.
    fn announce(&self, directory: &Directory, controls: Controls) {
        let others = self.all.iter().filter(|it| it.has_apps && !it.is_here);
        let peers = Mutex::new(Vec::from_iter(others.map(Peer::new)));
        directory.set_herald(move |announcement| {
            let letter = Letter::Announcement(announcement.clone());
            let mut peers = peers.lock().unwrap_or_else(PoisonError::into_inner);
            peers.retain_mut(|peer| peer.insist(&letter, None).map_err(|error| controls.fail(error)).is_ok());
        });
    }

    fn report(&self, notebook: Option<Arc<Notebook>>, controls: Controls) {
        let (mut hub, machine, reporting) =
            (Peer::new(&self.all[0]), self.here, Arc::downgrade(&self.reporting));
        std::thread::spawn(move || {
            while reporting.strong_count() > 0 {
                let settled = notebook.as_ref().map_or(0, |notebook| notebook.settled());
                if hub.send(&Letter::Progress { machine, settled }, None).is_ok_and(|is_over| is_over) {
                    return controls.end();
                }
                std::thread::sleep(REPORT_EVERY);
            }
        });
    }

    /// The hub has all others stop.
    pub fn end(&self) {
        self.office.iter().for_each(|office| office.end());
    }

    /// The hub adds the others' records to its own, and returns the names of those that sent none.
    pub fn gather(self, out: &Path, summary: &mut Summary) -> anyhow::Result<Vec<String>> {
        let history = out.join(HISTORY_FILE);
        let Some(office) = self.office.as_ref().filter(|_| self.here == 0) else {
            summary.save(out)?;
            let history = self.office.map(|_| File::open(history)).transpose()?;
            let history_bytes = history.as_ref().map_or(Ok(0), |file| file.metadata().map(|it| it.len()))?;
            let letter =
                Letter::Record { machine: self.here, summary: summary.clone().into(), history_bytes };
            return Peer::new(&self.all[0]).insist(&letter, history.as_ref()).map(|()| Vec::new());
        };
        let (mut records, mut missing) = (office.await_records(self.all.len() - 1), Vec::new());
        let (mut summaries, mut histories) = (vec![summary.clone()], Vec::new());
        for (place, Machine { name, has_apps, .. }) in self.all.iter().enumerate().skip(1) {
            let Some((theirs, history)) = records.remove(&place) else {
                ensure!(!has_apps, "{name} has not sent its apps' history, so the run can't be judged");
                missing.push(name.clone());
                continue;
            };
            ensure!(theirs.scenario == summary.scenario, "{name} has played another scenario");
            summaries.push(theirs);
            histories.push(history);
        }
        joining::histories(&history, histories).context("cannot join the histories")?;
        *summary = joining::summaries(&summaries);
        Ok(missing)
    }
}
