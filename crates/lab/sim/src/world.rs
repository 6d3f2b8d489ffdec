//! Takes the shards through time together, one *stretch* after another.
//!
//! Within a stretch each goes at its own pace, as far as the schedule lets it. A stretch ends early at a sample, and at a
//! step of the timeline that concerns several shards.

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::Region;
use harbor_scenario::{AirLog, Outline, Scenario, Summary};
use harbor_town::{Cue, Ending, Note, Script, Tally, UserAction};

use crate::apps::unix_time;
use crate::chronicle::Chronicle;
use crate::crew::Crew;
use crate::partition::{LONGEST_STRETCH, Partition};
use crate::shard::{Life, Order, Shard};
use crate::{Error, Progress, Tap, ZERO};

/// The clock's least step.
const TICK: Duration = Duration::from_micros(1);

pub(crate) struct World<'a> {
    /// All that was due by then has been done, but for orders that have been given since.
    now: Instant,
    crew: Crew<'a>,
    partition: Arc<Partition>,
    /// By shard: when it next has anything to do.
    dues: Vec<Instant>,
    /// By resident: the shard that has their app.
    whereabouts: Vec<usize>,
    script: Script,
    next_cue: Option<(Instant, Cue)>,
    ending: Ending,
    tally: Tally,
    next_sample: Instant,
    air: AirLog,
    notes: Vec<Note>,
    region: &'a Region,
    tap: &'a mut dyn Tap,
}

impl<'a> World<'a> {
    pub(crate) fn new(
        (scenario, outline, script): (&'a Scenario, &Outline, Script),
        partition: Partition,
        crew: Crew<'a>,
        tap: &'a mut dyn Tap,
    ) -> Self {
        Self {
            now: Instant::ZERO,
            crew,
            dues: vec![Instant::ZERO; partition.shards],
            whereabouts: scenario.residents.iter().map(|who| partition.shard_of(who.home)).collect(),
            partition: Arc::new(partition),
            script,
            next_cue: None,
            ending: Ending::new(outline, unix_time(ZERO)),
            tally: Tally::default(),
            next_sample: ZERO,
            air: AirLog::new(&scenario.region),
            notes: Vec::new(),
            region: &scenario.region,
            tap,
        }
    }

    /// Stops sooner if the run is over.
    pub(crate) fn play(mut self, until: Instant, chronicle: &mut Chronicle) -> Result<Summary, Error> {
        self.take_cue()?;
        while self.tap.goes_on(self.now - ZERO) {
            let stops_at = until.min(ZERO + (self.ending.stops_at() - unix_time(ZERO)));
            let start = self.dues.iter().copied().fold(self.next_halt(), Instant::min);
            if start > stops_at {
                self.now = stops_at;
                break;
            }
            let end = stops_at.min(start + (LONGEST_STRETCH - TICK));
            self.hand_out(end)?;
            self.play_until(end.min(self.next_halt()))?;
            if self.next_sample <= self.now {
                self.sample();
            } else if let Some((_, cue)) = self.next_cue.take_if(|(at, _)| *at <= self.now) {
                self.follow(self.now, cue)?;
            }
            self.notes.sort_by_key(|note| note.at);
            for note in self.notes.drain(..) {
                self.ending.observe(&note);
                chronicle.add(note)?;
            }
        }
        self.summary()
    }

    fn next_halt(&self) -> Instant {
        self.next_cue.as_ref().map_or(self.next_sample, |&(at, _)| at.min(self.next_sample))
    }

    /// Gives out in advance what residents do by `end`, as far as each step concerns one shard.
    fn hand_out(&mut self, end: Instant) -> Result<(), Error> {
        loop {
            let is_due = matches!(&self.next_cue, Some((at, Cue::UserAction(it)))
                if *at <= end && *at < self.next_sample && !it.signs_plan() && self.other_shard(it).is_none());
            let Some((at, cue)) = self.next_cue.take_if(|_| is_due) else { return Ok(()) };
            self.follow(at, cue)?;
        }
    }

    /// Where the resident goes, if that is in another shard.
    fn other_shard(&self, user_action: &UserAction) -> Option<usize> {
        let shard = self.partition.shard_of(user_action.destination()?);
        (shard != self.whereabouts[user_action.resident.index()]).then_some(shard)
    }

    fn follow(&mut self, at: Instant, cue: Cue) -> Result<(), Error> {
        match cue {
            Cue::UserAction(user_action) => {
                self.tally.sampling.handle_user_action();
                let who = user_action.resident;
                if let Some(to) = self.other_shard(&user_action) {
                    let from = std::mem::replace(&mut self.whereabouts[who.index()], to);
                    self.order(from, at, Order::UserAction(UserAction::leave(who)));
                    self.play_until(at)?;
                    self.crew.shard(to).apps.town.take_in(self.crew.shard(from).apps.town.let_go(who));
                }
                self.order(self.whereabouts[who.index()], at, Order::UserAction(user_action));
            }
            Cue::Action(action) => {
                self.tally.sampling.handle_fault();
                Arc::make_mut(&mut self.partition).observe(self.region, &action);
                let action = Arc::new(action);
                (0..self.dues.len())
                    .for_each(|shard| self.order(shard, at, Order::Action(Arc::clone(&action))));
            }
        }
        self.schedule_sample(at);
        self.take_cue()
    }

    fn take_cue(&mut self) -> Result<(), Error> {
        self.next_cue = self.script.next().transpose()?.map(|(at, cue)| (ZERO + at, cue));
        Ok(())
    }

    fn order(&mut self, shard: usize, at: Instant, order: Order) {
        self.crew.shard(shard).orders.push_back((at, order));
        self.dues[shard] = self.dues[shard].min(at);
    }

    fn play_until(&mut self, end: Instant) -> Result<(), Error> {
        self.now = end;
        self.crew.play(&self.partition, &self.dues, end, self.tap);
        self.gather_all()
    }

    fn gather_all(&mut self) -> Result<(), Error> {
        (0..self.dues.len()).for_each(|index| self.crew.shard(index).take_inbox());
        (0..self.dues.len()).try_for_each(|index| self.gather(index))?;
        self.dues.iter_mut().enumerate().for_each(|(index, due)| *due = self.crew.shard(index).deadline());
        Ok(())
    }

    fn gather(&mut self, index: usize) -> Result<(), Error> {
        let out = &mut self.crew.shard(index).out;
        self.notes.append(&mut out.notes);
        for (channel, sent) in out.frames.drain(..) {
            let [start_s, end_s] = [sent.start, sent.end].map(|at| (at - ZERO).as_secs_f64());
            self.air.add(channel, sent.sender, sent.dial.side > 0, start_s..end_s);
            self.tap.transmitted(channel, self.region.channels[channel.index()].members[sent.sender], &sent);
        }
        for crossing in out.held_up.drain(..) {
            for &other in self.partition.sharers(&crossing).iter().filter(|&&other| other != index) {
                self.crew.shard(other).take_over(crossing.clone());
            }
        }
        out.lives.drain(..).for_each(|life| self.record(life));
        out.failure.take().map_or(Ok(()), Err)
    }

    fn record(&mut self, life: Life) {
        if let Some(status) = life.status {
            self.tap.status(life.ended - ZERO, life.node, &status);
            self.tally.add_life(&status);
        }
        let figures = self.tally.node(&self.region.node(life.node).name);
        figures.peak_store_bytes = figures.peak_store_bytes.max(life.peak_store_bytes);
        (figures.end_store_bytes, figures.written_bytes) = (life.store_bytes, Some(life.written_bytes));
    }

    fn sample(&mut self) {
        let (at, all) = (self.now - ZERO, Vec::from_iter(0..self.dues.len()));
        self.crew.share(Shard::sample, self.now, self.tap);
        let statuses = all.iter().flat_map(|&index| std::mem::take(&mut self.crew.shard(index).out.statuses));
        let shown = statuses.inspect(|(node, status)| self.tap.status(at, *node, status));
        self.tally.sample_backlog(at, shown.map(|(_, status)| status));
        self.tap.progress(Progress { at, unsettled: self.ending.unsettled() });
        self.schedule_sample(self.now);
    }

    fn schedule_sample(&mut self, now: Instant) {
        self.next_sample = now.max(ZERO + self.tally.sampling.due());
    }

    fn summary(mut self) -> Result<Summary, Error> {
        self.crew.share(Shard::stop, self.now, self.tap);
        self.gather_all()?;
        for index in 0..self.dues.len() {
            let shard = self.crew.shard(index);
            for (&number, radios) in shard.channels.numbers.iter().zip(&shard.channels.items) {
                self.tally.add_channel(self.region, &self.region.channels[number], radios.totals());
            }
            self.tally.add_apps(&shard.apps.town.stats());
        }
        Ok(self.tally.finish(self.now - ZERO, self.region, self.air))
    }
}
