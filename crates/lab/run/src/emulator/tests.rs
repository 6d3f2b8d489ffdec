//! The emulator as a node's sockets see it. Only lower bounds on time are asserted.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use harbor_daemon::config::Listen;
use harbor_region::{ChannelId, LinkId, Medium, NodeId, Region};
use harbor_scenario::{Action, Paths};

use super::Emulator;
use crate::clock::Clock;
use crate::layout::Layout;
use crate::watch::Watcher;

const REGION: &str = r#"
name = "pair"
node = [
    { name = "a", kind = "gateway", x_km = 0, y_km = 0, storage_mib = 1 },
    { name = "b", kind = "gateway", x_km = 1, y_km = 0, storage_mib = 1 },
]
link = [{ name = "cable", a = "a", b = "b", carrier = "fiber", rate_bps = 80000, delay_ms = 30, loss = 0 }]
channel = [{ name = "air", rate_bps = 800, frame_bytes = 32, overhead_ms = 40, loss = 0, duty = 1.0, duty_window_s = 60, members = ["a", "b"] }]
"#;
const PATIENCE: Duration = Duration::from_secs(30);
/// Several times what a byte takes to cross the cable.
const SILENCE: Duration = Duration::from_millis(300);

struct Bench {
    emulator: Emulator,
    layout: Layout,
    fiber: Paths,
    end_b: TcpListener,
}

impl Bench {
    fn new() -> Self {
        let (region, end_b) = (Region::parse(REGION).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let mut layout = Layout::one_machine(&region);
        let located = layout.locations();
        located[1].send_replace(Some(Listen { links: end_b.local_addr().unwrap(), ..layout.nodes[1].at }));
        let locations: Vec<_> = located.iter().map(|location| location.subscribe()).collect();
        let watcher: Watcher = Arc::new(|_| {});
        let emulator =
            Emulator::start(Clock::new(), &region, (1, None), &mut layout, &locations, &watcher).unwrap();
        Self { emulator, layout, fiber: Paths::of_carrier(&region, Some(Medium::Fiber)), end_b }
    }

    fn connect(&self) -> (TcpStream, TcpStream) {
        (TcpStream::connect(self.layout.link(LinkId(0))).unwrap(), self.end_b.accept().unwrap().0)
    }
}

fn expect(stream: &mut TcpStream, expected: &[u8]) {
    let mut bytes = vec![0; expected.len()];
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.read_exact(&mut bytes).unwrap();
    assert_eq!(bytes, expected);
}

fn expect_silence(stream: &mut TcpStream) {
    stream.set_read_timeout(Some(SILENCE)).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[test]
fn a_link_has_its_rate_and_delay() {
    let bench = Bench::new();
    let (mut a, mut b) = bench.connect();
    let sent = Instant::now();
    b.write_all(&[7; 2000]).unwrap();
    expect(&mut a, &[7; 2000]);
    assert!(sent.elapsed() >= Duration::from_millis(200 + 30));
}

#[test]
fn a_cut_hides_bytes_and_closings_until_it_is_restored() {
    let bench = Bench::new();
    let (mut a, mut b) = bench.connect();
    bench.emulator.act(&Action::Cut { paths: bench.fiber.clone(), from: None });
    a.write_all(b"late").unwrap();
    drop(a);
    expect_silence(&mut b);
    bench.emulator.act(&Action::Restore(bench.fiber.clone()));
    expect(&mut b, b"late");
    assert_eq!(b.read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_killed_node_is_silent_until_it_is_back_and_resets_the_connection() {
    let bench = Bench::new();
    let (mut a, b) = bench.connect();
    bench.emulator.act(&Action::Kill(vec![NodeId(1)]));
    drop(b);
    a.write_all(b"anyone?").unwrap();
    expect_silence(&mut a);
    bench.emulator.act(&Action::Start { nodes: vec![NodeId(1)], disk: harbor_scenario::StartDisk::Kept });
    a.write_all(b"anyone?").unwrap();
    a.set_read_timeout(Some(PATIENCE)).unwrap();
    assert_eq!(a.read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_modem_reports_the_frame_that_left_and_not_one_that_it_dropped() {
    let bench = Bench::new();
    let [mut b, mut a] =
        [1, 0].map(|member| TcpStream::connect(bench.layout.modem(ChannelId(0), member)).unwrap());
    let sent = Instant::now();
    let access = [0xC0, 2, 255, 0xC0, 0xC0, 3, 5, 0xC0];
    let too_long = [&[0xC0, 0x0C, 0, 1][..], &[9; 33], &[0xC0]].concat();
    a.write_all(&[&access[..], &too_long, &[0xC0, 0x0C, 0, 2, b'h', b'i', 0xC0]].concat()).unwrap();
    expect(&mut b, &[0xC0, 0, b'h', b'i', 0xC0]);
    assert!(sent.elapsed() >= Duration::from_millis(50 + 40 + 20));
    expect(&mut a, &[0xC0, 0x0C, 0, 2, 0xC0]);

    let totals = &bench.emulator.finish().unwrap()[&ChannelId(0)].totals;
    assert_eq!((totals.frames, totals.bytes, totals.dropped), (1, 2, 1));
}
