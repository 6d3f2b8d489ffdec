//! The duty gate, against an exact count of what a modem that sends at once put on the air.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_modem::{Access, Dial, Gate, GateOutput, ModemCommand, ModemEvent, Past, Record, Spec};
use harbor_region::{Apart, Band, Channel, ModemKind, Region};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const HOUR: Duration = Duration::from_secs(3600);
const LAWFUL: Duration = Duration::from_secs(360);
const UNKNOWN: Past = Past::Unknown { at_most: Duration::MAX };

fn channel(kind: ModemKind) -> Channel {
    region(kind).channels.remove(0)
}

fn region(kind: ModemKind) -> Region {
    let text = "node = [{ name = 'a', kind = 'radio', storage_mib = 1 }]\nchannel = [{ name = 'c', \
                members = ['a'], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, duty = 0.1 }]";
    let mut region = Region::parse(text).expect("a sound region");
    region.equip(kind);
    region
}

fn frame(bytes: usize) -> Bytes {
    vec![1; bytes].into()
}

/// A node that always has another frame to send.
struct Life {
    now: Instant,
    channel: Channel,
    gate: Gate,
    disk: Record,
    is_read_only: bool,
    syncs: usize,
    /// The end and airtime of each frame, over all lives.
    sent: Vec<(Instant, Duration)>,
}

impl Life {
    fn new(past: Past) -> Self {
        let (now, channel) = (Instant::ZERO, channel(ModemKind::Sx1262));
        let mut gate = Gate::new(now, &channel, past);
        gate.handle_event(now, ModemEvent::Attached);
        Self { now, channel, gate, disk: Record::default(), is_read_only: false, syncs: 0, sent: Vec::new() }
    }

    fn crash(&mut self, past: Past) {
        self.gate = Gate::new(self.now, &self.channel, past);
        self.gate.handle_event(self.now, ModemEvent::Attached);
    }

    fn restart(&mut self) {
        self.crash(Past::Recorded(self.disk.clone()));
    }

    /// Gives the airtime that it sent.
    fn live(&mut self, span: Duration, is_talking: bool) -> Duration {
        let (until, before) = (self.now + span, self.sent.len());
        if is_talking {
            self.gate.handle_command(self.now, ModemCommand::Transmit(frame(200)));
        }
        while self.now < until {
            match self.gate.poll(self.now) {
                Some(GateOutput::Record(_)) if self.is_read_only => self.gate.handle_unrecorded(self.now),
                Some(GateOutput::Record(record)) => {
                    (self.disk, self.syncs) = (record, self.syncs + 1);
                    self.gate.handle_recorded();
                }
                Some(GateOutput::ToDriver(ModemCommand::Transmit(sent))) => {
                    let airtime = self.channel.airtime(sent.len());
                    self.now += airtime;
                    self.sent.push((self.now, airtime));
                    self.gate.handle_event(self.now, ModemEvent::Left);
                    if is_talking && self.now < until {
                        self.gate.handle_command(self.now, ModemCommand::Transmit(sent));
                    }
                }
                Some(_) => {}
                None => self.now = self.gate.deadline(self.now).map_or(until, |at| at.min(until)),
            }
        }
        self.sent[before..].iter().map(|sent| sent.1).sum()
    }

    fn peak(&self) -> Duration {
        let in_window = |(place, &(end, _)): (usize, &(Instant, Duration))| {
            self.sent[..=place].iter().rev().take_while(|sent| end - sent.0 < HOUR).map(|sent| sent.1).sum()
        };
        self.sent.iter().enumerate().map(in_window).max().unwrap_or_default()
    }
}

#[test]
fn a_node_spends_nine_tenths_of_each_hour_with_few_syncs() {
    let mut life = Life::new(Past::Recorded(Record::default()));
    assert_eq!(life.live(3 * HOUR, true).as_secs() / 3, 323);
    assert!(life.peak() <= LAWFUL * 9 / 10);
    assert!(life.syncs * 10 < life.sent.len(), "{} syncs for {} frames", life.syncs, life.sent.len());
}

#[test]
fn no_run_of_crashes_with_two_lost_records_an_hour_passes_the_law() {
    for seed in 0..30 {
        let (mut rng, mut life) =
            (ChaCha8Rng::seed_from_u64(seed), Life::new(Past::Recorded(Record::default())));
        let mut losses = Vec::new();
        for _ in 0..40 {
            let longest_s = [2, 60, 400, 3000][rng.random_range(0..4)];
            life.live(Duration::from_secs(rng.random_range(1..=longest_s)), rng.random_bool(0.8));
            losses.retain(|&at| life.now - at < HOUR);
            if losses.len() < 2 && rng.random_bool(0.1) {
                losses.push(life.now);
                life.crash(UNKNOWN);
            } else {
                life.restart();
            }
        }
        assert!(life.peak() <= LAWFUL, "seed {seed}: {:?}", life.peak());
    }
}

#[test]
fn a_restart_costs_little_and_old_spending_lapses_on_disk() {
    let mut life = Life::new(Past::Recorded(Record::default()));
    life.live(Duration::from_secs(5), true);
    life.restart();
    assert!(life.live(Duration::from_secs(600), true).as_secs() >= 315);
    life.restart();
    life.live(HOUR + HOUR / 6, false);
    let syncs = life.syncs;
    life.live(24 * HOUR, false);
    assert_eq!(life.syncs, syncs);
    life.restart();
    assert!(life.live(Duration::from_secs(600), true).as_secs() >= 320);
}

#[test]
fn a_lost_record_lowers_the_allowance_for_one_window_through_restarts() {
    let mut life = Life::new(UNKNOWN);
    assert_eq!(life.live(HOUR / 2, true).as_secs(), 17);
    life.restart();
    assert_eq!(life.live(HOUR / 2 - Duration::from_secs(1), true), Duration::ZERO);
    assert!(life.live(HOUR / 3, true).as_secs() >= 300);
    assert!(!Life::new(Past::Unknown { at_most: Duration::from_secs(10) }).gate.is_in_doubt());
}

#[test]
fn a_record_that_could_not_be_replaced_does_not_take_the_next_life_past_the_law() {
    let mut life = Life::new(Past::Recorded(Record::default()));
    life.live(Duration::from_secs(5), true);
    life.is_read_only = true;
    assert!(life.live(HOUR / 4, true).as_secs() >= 15, "it falls silent");
    life.is_read_only = false;
    life.restart();
    life.live(HOUR, true);
    assert!(life.peak() <= LAWFUL, "{:?}", life.peak());

    life.is_read_only = true;
    life.live(2 * HOUR, true);
    life.is_read_only = false;
    assert!(life.live(HOUR / 4, true).as_secs() >= 300, "it does not recover with its disk");
}

fn drain(gate: &mut Gate) -> Vec<GateOutput> {
    let mut outputs = Vec::new();
    while let Some(output) = gate.poll(Instant::ZERO) {
        match output {
            GateOutput::Record(_) => gate.handle_recorded(),
            output => outputs.push(output),
        }
    }
    outputs
}

#[test]
fn frames_that_are_taken_back_cost_nothing() {
    let Life { now, mut gate, channel, .. } = Life::new(Past::Recorded(Record::default()));
    drain(&mut gate);
    for command in [
        ModemCommand::Transmit(frame(10)),
        ModemCommand::Transmit(frame(20)),
        ModemCommand::Withdraw,
        ModemCommand::Transmit(frame(30)),
        ModemCommand::Replace(frame(100)),
    ] {
        gate.handle_command(now, command.clone());
        assert_eq!(drain(&mut gate), [GateOutput::ToDriver(command)]);
    }
    for event in [ModemEvent::Withdrawn(1), ModemEvent::Replaced(true), ModemEvent::Left, ModemEvent::Left] {
        gate.handle_event(now, event.clone());
        assert_eq!(drain(&mut gate), [GateOutput::ToNode(event)]);
    }
    let spent: Duration = gate.close(now).lumps.iter().map(|lump| lump.airtime).sum();
    assert_eq!(spent, Spec::of(&channel).airtime(10) + Spec::of(&channel).airtime(100));
}

#[test]
fn a_frame_is_never_parked_in_a_plain_kiss_modem() {
    let (now, soon) = (Instant::ZERO, ModemCommand::Access(Access::after(Duration::from_millis(30))));
    let mut gate = Gate::new(now, &channel(ModemKind::Kiss), UNKNOWN);
    gate.handle_event(now, ModemEvent::Attached);
    drain(&mut gate);
    gate.handle_command(now, ModemCommand::Access(Access::HELD));
    gate.handle_command(now, ModemCommand::Transmit(frame(1)));
    assert_eq!(drain(&mut gate), []);
    gate.handle_command(now, soon.clone());
    assert_eq!(drain(&mut gate), [soon, ModemCommand::Transmit(frame(1))].map(GateOutput::ToDriver));
}

#[test]
fn crashes_cost_at_most_a_quarter_of_the_allowance_for_the_time_that_they_took() {
    for life_s in [1, 20, 120] {
        let mut life = Life::new(Past::Recorded(Record::default()));
        life.live(Duration::from_secs(1), true);
        for _ in 0..300 {
            life.restart();
            // A heard frame makes the gate look at its record, late in each life.
            life.live(Duration::from_secs(life_s), false);
            life.live(Duration::from_millis(1), false);
        }
        life.restart();
        let sent = life.live(Duration::from_secs(400), true);
        let forfeit = (LAWFUL * 9 / 10).saturating_sub(sent);
        let allowed = Duration::from_secs(300 * life_s).min(HOUR) * 9 / 100;
        assert!(forfeit <= allowed / 4 + Duration::from_secs(5), "lives of {life_s} s forfeit {forfeit:?}");
    }
}

#[test]
fn a_window_that_does_not_divide_the_hour_keeps_to_the_hours_limit() {
    let mut channel = channel(ModemKind::Sx1262);
    channel.duty_window = Duration::from_secs(3000);
    channel.radio.band = Some(harbor_region::Band::Eu868);
    let allowance = harbor_modem::Ledger::new(&channel).allowance();
    assert_eq!(allowance, Some(LAWFUL / 2), "an hour holds the starts of two windows");
}

#[test]
fn frames_that_a_modem_sends_late_count_from_then_also_after_a_crash() {
    let mut life = Life::new(Past::Recorded(Record::default()));
    life.live(HOUR, false);
    life.gate.handle_event(life.now, ModemEvent::SentLate(LAWFUL / 2));
    life.sent.push((life.now, LAWFUL / 2));
    life.live(Duration::from_secs(1), false);
    life.restart();
    assert!(life.live(HOUR / 2, true) > LAWFUL / 4);
    assert!(life.peak() <= LAWFUL, "{:?}", life.peak());
}

#[test]
fn a_frame_keeps_the_dial_that_it_was_given_on_and_is_charged_at_its_rate() {
    let mut region = region(ModemKind::Sx1262);
    region.give_sides(2);
    let (now, channel, quick) = (Instant::ZERO, &region.channels[0], Dial { side: 2, rung: 3, softer_db: 0 });
    let mut gate = Gate::new(now, channel, Past::Recorded(Record::default()));
    gate.handle_event(now, ModemEvent::Attached);
    let [go, send] = [ModemCommand::Tune(quick), ModemCommand::Transmit(frame(200))];
    // No record is on disk yet, so the frame is still held when the node names a dial that the plan lacks.
    for command in [go.clone(), send.clone(), ModemCommand::Tune(Dial { side: 3, ..quick })] {
        gate.handle_command(now, command);
    }
    let mut passed = Vec::new();
    while let Some(output) = gate.poll(now) {
        match output {
            GateOutput::ToDriver(command) => passed.push(command),
            GateOutput::ToNode(_) => {}
            GateOutput::Record(_) => gate.handle_recorded(),
        }
    }
    assert_eq!(passed, [go, send, ModemCommand::Tune(Dial::HOME)]);
    gate.handle_event(now, ModemEvent::Left);
    let spent: Duration = gate.close(now).lumps.iter().map(|lump| lump.airtime).sum();
    assert_eq!(spent, Duration::from_micros(110_400));
}

/// It has 10% at home and 1% aside.
fn with_side_band(first_hz: u32) -> Channel {
    let mut region = region(ModemKind::Sx1262);
    region.give_sides(1);
    let sides = region.channels[0].radio.sides.as_mut().expect("side turns");
    (sides.frequencies_hz[0], sides.apart) =
        (first_hz, Some(Apart { band: Band::Eu868, power_dbm: 14, duty: 0.01 }));
    region.channels.remove(0)
}

#[test]
fn each_sub_band_keeps_to_its_own_allowance_through_crashes_and_changes_of_plan() {
    let mut life = Life { channel: with_side_band(866_000_000), ..Life::new(UNKNOWN) };
    let send_on = |life: &mut Life, side| {
        life.restart();
        life.gate.handle_command(life.now, ModemCommand::Tune(Dial { side, ..Dial::HOME }));
        life.live(Duration::from_secs(20), true)
    };
    let (mut home, mut aside) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..40 {
        aside += send_on(&mut life, 1);
        home += send_on(&mut life, 0);
    }
    assert!(LAWFUL / 2 < home && home <= LAWFUL * 9 / 10, "{home:?}");
    assert!(LAWFUL / 20 < aside && aside <= LAWFUL * 9 / 100, "{aside:?}");

    // The side frequencies may now be where the home was.
    life.live(2 * HOUR, false);
    (0..3).for_each(|_| _ = send_on(&mut life, 0));
    life.channel = with_side_band(868_300_000);
    assert_eq!(send_on(&mut life, 1), Duration::ZERO);
    life.restart();
    life.live(2 * HOUR, false);
    assert!(send_on(&mut life, 1) > Duration::from_secs(15));
}
