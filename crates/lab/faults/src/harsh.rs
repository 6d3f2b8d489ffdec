//! Draws the faults that can be left out of a trial, kind by kind, without changing the rest of it.

use std::time::Duration;

use harbor_region::NodeId;
use harbor_scenario::{Action, DiskState, MessageId, Notice, ResidentId, Step};

use crate::dice::Dice;
use crate::mishaps::{Episode, Scars};
use crate::script::DeviceClock;

/// From a clock that has drifted, through a wrong time zone, to one that has lost its battery.
const CLOCK_STEPS_S: [i64; 8] = [-1_700_000_000, -345_600, -3600, -90, 90, 3600, 345_600, 31_536_000];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harsh {
    /// Apps keep time by their devices' clocks, which are set wrong, and some put right.
    DeviceClocks,
    /// No app is told that it comes from a backup.
    UntoldRestores,
    /// Just after their calls, callers leave for good or go back to a backup.
    LostCallers,
    /// A sync takes as long as all the faults.
    HungDisks,
    /// The dispatchers who are at their desks take calls, so marks travel too. Otherwise every call stays untaken.
    ///
    /// It is off by default, as a call that is taken stops moving between desks, and the trials would then test less of
    /// that. Turn it on after a change to calls, and before a release. See journal/checks/seeds.md.
    Takers,
    /// Half of the phones are attached only for short looks, until hours after the faults.
    Pockets,
    /// More residents, who all come to one node.
    Crowds,
    /// Residents check in, and then again while the first may still be on its way.
    CheckIns,
    /// Residents write to groups, and change their lists.
    Groups,
    /// The region is dealt out among several counties.
    ///
    /// That tests routes, notes and refuges abroad. It is off by default, as it takes out the calls, alerts and plans of
    /// all who cross a border. Turn it on after a change to routing, custody or whereabouts, and before a release. See
    /// journal/counties.md.
    Borders,
    /// Half of the lasting links are slow, and hundreds more residents live in the region, whom the nodes' news must cover.
    ///
    /// It is off by default, as such a trial takes several times as long. Turn it on after a change to news or syncs, and
    /// before a release. See journal/news-on-links.md.
    SlowLinks,
    /// It draws nothing, and checks that a saved message gets to a second disk within about a minute.
    SecondDisks,
    /// It draws nothing, and checks that mail doesn't wait while links lead to its recipient, and that links fall idle.
    ///
    /// It is off by default, as it plays each trial twice. Turn it on after a change to routing, whereabouts or news. See
    /// journal/checks/waits.md, also for the next two.
    Waits = 32,
    /// As `Borders`, and one county may stay in two parts, which only its neighbours join. That one has no alerts or plans.
    Splits,
    /// As `Borders`, and those who cross one still call.
    Travellers,
    /// It draws nothing, and checks that accounts equal a recount, which justifies each refusal for quota.
    Accounts = 48,
    /// Mail for absent residents fills some stores to 40 to 80%.
    ///
    /// It and the next two are off by default, so that seeds keep their stories. Turn them on after a change to custody or
    /// admission. See journal/checks/accounts.md.
    FullStores,
    /// Files of up to half a store.
    LargeFiles,
    /// Plans lower the nodes' quotas during the faults, and a last one restores them.
    Quotas,
    /// It draws nothing, and checks that no emergency or call waits for over a minute with a way open.
    ///
    /// It is off by default, as some seeds still fail it. Turn it on after a change to routing, the radio, whereabouts or
    /// calls. See journal/stalls.md.
    Stalls = 64,
    /// It draws nothing, and checks that no text waits for two hours with a way open and air to spare.
    ///
    /// It is off by default, as a text that faults have destroyed unseen is sent again only after that long. Turn it on
    /// after a change to routing, whereabouts or repair. See journal/stalls.md.
    TextStalls,
    /// Most channels whose modems can retune have side turns, on paths that fade. Some frequencies are jammed.
    Sides = 80,
}

impl std::str::FromStr for Harsh {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        match word {
            "clocks" => Ok(Self::DeviceClocks),
            "restores" => Ok(Self::UntoldRestores),
            "callers" => Ok(Self::LostCallers),
            "disks" => Ok(Self::HungDisks),
            "takers" => Ok(Self::Takers),
            "second-disks" => Ok(Self::SecondDisks),
            "pockets" => Ok(Self::Pockets),
            "crowds" => Ok(Self::Crowds),
            "check-ins" => Ok(Self::CheckIns),
            "groups" => Ok(Self::Groups),
            "borders" => Ok(Self::Borders),
            "splits" => Ok(Self::Splits),
            "travellers" => Ok(Self::Travellers),
            "accounts" => Ok(Self::Accounts),
            "full-stores" => Ok(Self::FullStores),
            "large-files" => Ok(Self::LargeFiles),
            "quotas" => Ok(Self::Quotas),
            "stalls" => Ok(Self::Stalls),
            "text-stalls" => Ok(Self::TextStalls),
            "sides" => Ok(Self::Sides),
            "waits" => Ok(Self::Waits),
            "slow-links" => Ok(Self::SlowLinks),
            _ => Err(
                "expected clocks, restores, callers, disks, takers, check-ins, groups, pockets, crowds, slow-links, second-disks, accounts, full-stores, large-files, quotas, waits, stalls, text-stalls, sides, splits, travellers or borders",
            ),
        }
    }
}

pub(crate) fn device_clocks(dice: &mut Dice, residents: usize, storm: Duration) -> Vec<DeviceClock> {
    let mut steps = Vec::new();
    for _ in 0..dice.pick(&[1, 2, 4]) {
        let (resident, shift_s) = (dice.within(0..residents) as u32, dice.pick(&CLOCK_STEPS_S));
        let wrong = if dice.chance(0.3) { Duration::ZERO } else { dice.time(storm) };
        let step = |at: Duration, shift_s| DeviceClock { at_ms: at.as_millis() as u64, resident, shift_s };
        steps.push(step(wrong, shift_s));
        steps.extend(dice.chance(0.6).then(|| step(wrong + dice.time(storm), -shift_s)));
    }
    steps
}

pub(crate) fn restore(dice: &mut Dice, resident: ResidentId, at: Duration) -> Vec<Step> {
    let backup = Step { at: dice.time(at), action: Action::BackupApp(resident) };
    vec![backup, Step { at, action: Action::RestoreApp(resident) }]
}

pub(crate) fn lost_caller(dice: &mut Dice, from: ResidentId, storm: Duration) -> Episode {
    let (id, text) = (MessageId::Text(format!("last-call-{}", from.0).into()), "help".to_owned());
    let called = dice.time(storm);
    let at = storm.min(called + dice.span(Duration::from_secs(90)));
    let (mut steps, mut scars) =
        (vec![Step { at: called, action: Action::Call(Notice { id, from, text }) }], Scars::default());
    if dice.chance(0.6) {
        scars.departed.push(from);
        steps.push(Step { at, action: Action::Move { resident: from, node: None } });
    } else {
        steps.extend(restore(dice, from, at));
    }
    Episode { steps, scars }
}

pub(crate) fn hung_disk(dice: &mut Dice, nodes: usize, storm: Duration) -> Episode {
    let (nodes, at) = (vec![NodeId::at(dice.within(0..nodes))], dice.time(storm));
    let state = DiskState::Slow(storm.max(Duration::from_secs(600)));
    Episode { steps: vec![Step { at, action: Action::Disk { nodes, state } }], ..Episode::default() }
}
