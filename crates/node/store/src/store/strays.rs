//! Which of a folder's files are one log. A backup may have been copied in beside another.

use std::collections::{BTreeMap, BTreeSet};

use crate::format::{FileName, MAX_RECORD_BYTES, RECORD_OVERHEAD_BYTES, log_order};
use crate::{Error, FileId};

/// The largest file is the largest record alone.
const MAX_FILE_BYTES: u64 = (MAX_RECORD_BYTES + RECORD_OVERHEAD_BYTES) as u64;

/// Numbers count up from 1, so one this high is not ours, and would leave none for new files.
const MAX_FILE_NUMBER: u32 = u32::MAX - (1 << 24);

/// The files that keep a store from opening.
#[derive(Debug, Default)]
pub struct Strays {
    /// No store can have made these.
    pub foreign: Vec<FileId>,
    /// Each of these opens by itself.
    pub other_logs: Vec<Vec<FileId>>,
}

impl Strays {
    /// The largest log is the store's. Another version's file is an error.
    ///
    /// Each of the `rolls` names the files that one copy of a folder had, except perhaps its newest.
    pub fn among(mut files: Vec<(FileId, u64)>, rolls: &[BTreeSet<FileId>]) -> Result<Self, Error> {
        files.sort_unstable_by_key(|&(file, _)| log_order(file));
        let (mut strays, mut logs) = (Self::default(), BTreeMap::<_, (u64, Vec<FileName>)>::new());
        for (file, len) in files {
            let name = FileName::parse(file)?;
            if (1..=MAX_FILE_NUMBER).contains(&name.number) && len <= MAX_FILE_BYTES {
                let (bytes, names) = logs.entry(name.log).or_default();
                *bytes += len;
                names.push(name);
            } else {
                strays.foreign.push(file);
            }
        }
        let mut logs = Vec::from_iter(logs.into_values());
        logs.sort_by_key(|&(bytes, _)| std::cmp::Reverse(bytes));
        for (place, (_, mut names)) in logs.into_iter().enumerate() {
            // Of two copies of one log, the one that has gone further stays.
            let own = names.iter().rev().find_map(|name| rolls.iter().find(|roll| roll.contains(&name.id())));
            if let Some(own) = own {
                let mut take = |is_theirs: &dyn Fn(FileName) -> bool| {
                    Vec::from_iter(names.extract_if(.., |name| !own.contains(&name.id()) && is_theirs(*name)))
                };
                rolls.iter().for_each(|roll| strays.add_log(take(&|name| roll.contains(&name.id()))));
                strays.add_log(take(&FileName::predates_rolls));
            }
            if place == 0 { strays.split_fork(&mut names) } else { strays.add_log(names) }
        }
        Ok(strays)
    }

    fn add_log(&mut self, mut names: Vec<FileName>) {
        self.split_fork(&mut names);
        if !names.is_empty() {
            self.other_logs.push(names.into_iter().map(FileName::id).collect());
        }
    }

    /// From a number that two files have, two copies have each gone on, and nothing tells whose a later file is. One that
    /// is read alone can only bring back removed records.
    fn split_fork(&mut self, names: &mut Vec<FileName>) {
        let fork = names.windows(2).position(|pair| pair[0].number == pair[1].number);
        let forked = names.split_off(fork.unwrap_or(names.len()));
        self.other_logs.extend(forked.into_iter().map(|name| vec![name.id()]));
    }

    pub fn all(&self) -> impl Iterator<Item = FileId> {
        self.other_logs.iter().flatten().chain(&self.foreign).copied()
    }
}
