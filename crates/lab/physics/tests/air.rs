//! The channel, against values worked out by hand from the rules in docs/internals/lab.md.
//!
//! At 3,000 bit/s with 40 ms of overhead, a frame of 60 bytes takes 200 ms.

use harbor_bundle::Instant;
use harbor_modem::{Access, ModemCommand, ModemEvent};
use harbor_physics::{Air, AirEvent, Transmission};
use harbor_region::{Channel, ChannelId, Region};

const REGION: &str = r#"
name = "three in a row"
node = [
    { name = "west", kind = "radio", x_km = 0, y_km = 0, storage_mib = 16 },
    { name = "middle", kind = "radio", x_km = 5, y_km = 0, storage_mib = 16 },
    { name = "east", kind = "radio", x_km = 10, y_km = 0, storage_mib = 16 },
]

[[channel]]
name = "channel"
rate_bps = 3000
frame_bytes = 200
overhead_ms = 40
loss = 0
duty = 1
duty_window_s = 10
members = ["west", "middle", "east"]
"#;

/// The channel, and a record of what its members did.
struct Bench {
    air: Air,
    sent: Vec<Transmission>,
    heard: [Vec<u8>; 3],
    left: [usize; 3],
}

fn ms(millis: u64) -> Instant {
    Instant::from_micros(millis * 1000)
}

impl Bench {
    fn new(adjust: impl FnOnce(&mut Channel)) -> Self {
        let mut region = Region::parse(REGION).expect("a sound region");
        adjust(&mut region.channels[0]);
        let air = Air::new(&region, ChannelId(0), 1);
        let mut bench = Self { air, sent: Vec::new(), heard: Default::default(), left: [0; 3] };
        for member in 0..3 {
            bench.air.power_on(ms(0), member);
            bench.access(0, member, 255, 0);
        }
        bench
    }

    fn access(&mut self, at_ms: u64, member: usize, persistence: u8, slot_10ms: u8) {
        self.air.handle(ms(at_ms), member, ModemCommand::Access(Access::from_kiss(persistence, slot_10ms)));
    }

    /// Every byte of the frame is its sender's number.
    fn send(&mut self, at_ms: u64, member: usize, bytes: usize) {
        self.air.handle(ms(at_ms), member, ModemCommand::Transmit(vec![member as u8; bytes].into()));
    }

    fn run_to(&mut self, at_ms: u64) {
        while let Some(event) = self.air.poll(ms(at_ms)) {
            match event {
                AirEvent::Modem { member, event: ModemEvent::Heard(frame, _) } => {
                    self.heard[member].push(frame[0])
                }
                AirEvent::Modem { member, .. } => self.left[member] += 1,
                AirEvent::Ended(transmission) => self.sent.push(transmission),
            }
        }
    }

    /// The sender and start of every frame, once all is quiet.
    fn starts(&mut self) -> Vec<(usize, u64)> {
        self.run_to(100_000_000);
        self.sent.iter().map(|sent| (sent.sender, sent.start.as_micros() / 1000)).collect()
    }

    /// Whether member 1 lost each of many frames from member 0.
    fn losses(&mut self) -> Vec<bool> {
        let lose = |frame: u64| {
            self.send(frame * 1000, 0, 60);
            self.run_to(frame * 1000 + 999);
            self.heard[1].pop().is_none()
        };
        (0..40_000).map(lose).collect()
    }
}

fn share_and_mean_run(losses: &[bool]) -> (f64, f64) {
    let lost = losses.iter().filter(|&&lost| lost).count() as f64;
    let runs = losses.chunk_by(|a, b| a == b).filter(|run| run[0]).count() as f64;
    (lost / losses.len() as f64, lost / runs)
}

#[test]
fn a_frame_waits_one_slot_and_holds_the_channel_for_its_airtime() {
    let mut bench = Bench::new(|_| {});
    bench.access(0, 0, 255, 3);
    bench.send(1000, 0, 60);
    bench.run_to(1229);
    assert_eq!((bench.left[0], bench.air.deadline()), (0, Some(ms(1230))));
    bench.run_to(1230);
    assert_eq!((bench.left, &bench.heard), ([1, 0, 0], &[vec![], vec![0], vec![0]]));
    bench.send(2000, 0, 200);
    assert_eq!(bench.starts(), [(0, 1030), (0, 2030)]);
    let totals = bench.air.totals();
    assert_eq!((totals.frames, totals.bytes, totals.airtime.as_micros()), (2, 260, 200_000 + 573_333));
}

#[test]
fn a_long_frame_and_a_ninth_frame_are_dropped() {
    let mut bench = Bench::new(|_| {});
    bench.send(0, 0, 201);
    (0..9).for_each(|frame| bench.send(frame, 0, 60));
    assert_eq!(bench.starts(), (0..8).map(|frame| (0, 200 * frame)).collect::<Vec<_>>());
    assert_eq!((bench.left[0], bench.air.totals().dropped), (8, 2));
}

#[test]
fn a_transmission_is_sensed_after_exactly_10_ms() {
    let mut bench = Bench::new(|_| {});
    bench.access(0, 0, 255, 1);
    bench.access(0, 1, 255, 2);
    bench.send(0, 0, 60);
    bench.send(0, 1, 60);
    assert_eq!(bench.starts(), [(0, 10), (1, 230)]);
    assert_eq!(bench.heard[2], [0, 1]);
}

#[test]
fn frames_under_10_ms_apart_collide_and_their_senders_hear_nothing() {
    let mut bench = Bench::new(|_| {});
    bench.send(0, 0, 60);
    bench.send(9, 1, 60);
    assert_eq!(bench.starts(), [(0, 0), (1, 9)]);
    assert!(bench.heard.iter().all(Vec::is_empty));
    assert_eq!((bench.left, bench.air.totals().collided), ([1, 1, 0], 2));
}

#[test]
fn a_frame_during_the_slot_starts_the_wait_over() {
    let mut bench = Bench::new(|_| {});
    bench.access(0, 1, 255, 50);
    bench.send(0, 1, 60);
    bench.send(100, 0, 60);
    assert_eq!(bench.starts(), [(0, 100), (1, 800)]);
}

#[test]
fn a_changed_slot_time_moves_the_end_of_the_wait_under_way() {
    for (slot_10ms, start_ms) in [(90, 900), (30, 300), (10, 200)] {
        let mut bench = Bench::new(|_| {});
        bench.access(0, 0, 255, 50);
        bench.send(0, 0, 60);
        bench.access(200, 0, 255, slot_10ms);
        assert_eq!(bench.starts(), [(0, start_ms)]);
    }
}

#[test]
fn persistence_sets_the_mean_wait_and_a_change_applies_to_a_waiting_frame() {
    let mut bench = Bench::new(|_| {});
    bench.access(0, 0, 63, 1);
    (0..4000).for_each(|frame| bench.send(frame * 2000, 0, 60));
    let waits_ms: u64 = bench.starts().iter().map(|(_, start)| start % 2000).sum();
    assert!((38..42).contains(&(waits_ms / 4000)), "a chance of a quarter means four slots");

    let mut bench = Bench::new(|_| {});
    bench.access(0, 0, 0, 10);
    bench.send(0, 0, 60);
    bench.access(150, 0, 255, 10);
    assert_eq!(bench.starts(), [(0, 200)]);
}

#[test]
fn hidden_terminals_collide_only_where_both_are_in_range() {
    let mut bench = Bench::new(|channel| channel.range_km = Some(5.0));
    bench.send(0, 0, 60);
    bench.send(199, 2, 60);
    bench.send(1000, 0, 60);
    bench.send(1200, 2, 60);
    bench.send(2000, 1, 60);
    assert_eq!(bench.starts(), [(0, 0), (2, 199), (0, 1000), (2, 1200), (1, 2000)]);
    assert_eq!(bench.heard, [vec![1], vec![0, 2], vec![1]]);
    assert_eq!(bench.air.totals().collided, 2);
}

#[test]
fn losses_are_independent_or_come_in_runs() {
    for (burst, run) in [(1.0, 1.25), (5.0, 5.0)] {
        let losses = Bench::new(|channel| (channel.loss, channel.burst) = (0.2, burst)).losses();
        let (share, mean_run) = share_and_mean_run(&losses);
        assert!((share - 0.2).abs() < 0.015 && (mean_run / run - 1.0).abs() < 0.06, "{share}, {mean_run}");
    }
}

#[test]
fn the_duty_window_slides_and_survives_a_power_loss() {
    // The allowance is 500 ms in 10 s. The third frame fits once the window that ends with it has
    // shed 100 ms of the first: 100 + 10,000 - 200. The fourth must also shed 100 ms of the second.
    let mut bench = Bench::new(|channel| channel.duty = 0.05);
    bench.send(0, 0, 60);
    bench.send(3000, 0, 60);
    bench.air.power_off(ms(4000), 0);
    bench.air.power_on(ms(5000), 0);
    bench.access(5000, 0, 255, 0);
    bench.send(5000, 0, 60);
    bench.send(5000, 0, 60);
    assert_eq!(bench.starts(), [(0, 0), (0, 3000), (0, 9900), (0, 12_900)]);
}

#[test]
fn a_power_loss_stops_the_frame_short_and_empties_the_buffer() {
    let mut bench = Bench::new(|_| {});
    bench.send(0, 0, 60);
    bench.send(0, 0, 60);
    bench.send(50, 1, 60);
    bench.air.power_off(ms(100), 0);
    bench.air.power_on(ms(150), 0);
    assert_eq!(bench.starts(), [(0, 0), (1, 100)]);
    assert_eq!((bench.left, bench.heard), ([0, 1, 0], [vec![], vec![], vec![1]]));
}

#[test]
fn a_cut_is_silent() {
    let mut bench = Bench::new(|_| {});
    bench.send(0, 0, 60);
    bench.air.set_cut(ms(100), true);
    bench.send(300, 1, 60);
    bench.air.set_cut(ms(400), false);
    bench.send(600, 0, 60);
    bench.run_to(1000);
    assert_eq!((bench.left, bench.heard), ([2, 1, 0], [vec![], vec![0], vec![0]]));
}
