//! The runs that receipts name. Each is a chain of parents and children, so one life of the sender can check it.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Line, Log, Owed};
use crate::seal::Print;
use crate::wire::{Mark, Run};

/// By index, each line's parent, where only one line can be that, and its children.
struct Links {
    parents: Vec<Option<usize>>,
    children: Vec<Vec<usize>>,
}

impl Links {
    fn of(lines: &[Line]) -> Self {
        let mut by_last = BTreeMap::<u32, Vec<usize>>::new();
        lines.iter().enumerate().for_each(|(index, line)| by_last.entry(line.last).or_default().push(index));
        let mut links = Self { parents: Vec::new(), children: vec![Vec::new(); lines.len()] };
        for (index, line) in lines.iter().enumerate() {
            let mut parents =
                by_last.get(&(line.first - 1)).into_iter().flatten().filter(|&&it| lines[it].joins(line));
            let parent = parents.next().copied().filter(|_| parents.next().is_none());
            links.parents.push(parent);
            parent.into_iter().for_each(|parent| links.children[parent].push(index));
        }
        links
    }

    /// The lines of the longest run through this one that stops at any fork, from its end.
    fn chain(&self, mut index: usize, is_within: impl Fn(usize) -> bool) -> Vec<usize> {
        while let [child] = self.children[index][..]
            && is_within(child)
        {
            index = child;
        }
        std::iter::successors(Some(index), |&index| self.parents[index]).collect()
    }
}

impl Log {
    /// The run that has this message is owed a receipt.
    pub fn owe(&mut self, number: u32, mark: Mark, owed: Owed) {
        if let Some(come) = self.index_of(number, mark).and_then(|index| self.lines[index].come_mut()) {
            come.owed = come.owed.max(owed);
        }
    }

    /// The most pressing receipt that any run is owed.
    pub fn owed(&self) -> Owed {
        self.lines.iter().filter_map(Line::come).map(|come| come.owed).max().unwrap_or_default()
    }

    /// Each run that is taken from this is no longer owed.
    pub fn take_owed(&mut self) -> impl Iterator<Item = (Run, Owed)> {
        let links = Links::of(&self.lines);
        (0..self.lines.len()).filter_map(move |index| {
            self.lines[index].come().filter(|come| come.owed != Owed::Nothing)?;
            let chain = links.chain(index, |_| true);
            let take = |&index: &usize| Some(std::mem::take(&mut self.lines[index].come_mut()?.owed));
            let owed = chain.iter().filter_map(take).max()?;
            Some((self.run_of(&chain), owed))
        })
    }

    /// The runs that have any of these numbers, without what follows those. First comes the one that has the first
    /// number with this mark, and then the latest.
    pub fn runs_among(&self, numbers: Range<u32>, mark: Mark) -> impl Iterator<Item = Run> {
        let (links, mut is_named) = (Links::of(&self.lines), vec![false; self.lines.len()]);
        let indexes = self.index_of(numbers.start, mark).into_iter().chain((0..self.lines.len()).rev());
        indexes.filter_map(move |index| {
            let line = &self.lines[index];
            line.come()
                .filter(|_| !is_named[index] && line.first < numbers.end && numbers.start <= line.last)?;
            let chain = links.chain(index, |child| self.lines[child].last < numbers.end);
            chain.iter().for_each(|&index| is_named[index] = true);
            Some(self.run_of(&chain))
        })
    }

    fn run_of(&self, chain: &[usize]) -> Run {
        let (end, start) = (&self.lines[chain[0]], &self.lines[chain[chain.len() - 1]]);
        let digests = chain.iter().filter_map(|&index| self.lines[index].come()).map(|come| come.digest);
        let run =
            Run { first: start.first, last: end.last, digest: digests.fold(Print::default(), |a, b| a ^ b) };
        // If both starts left out their names, the same words in each would be taken for one message.
        let clashes = |it: &Line| it.come().is_some() && it.offset() == end.offset() && it.name != end.name;
        if self.lines.iter().any(clashes) { run.confirming_no_name() } else { run }
    }
}
