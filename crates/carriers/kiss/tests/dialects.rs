//! Each dialect, against bytes worked out from its specification.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_kiss::tnc::{self, Request, RequestReader};
use harbor_kiss::{Dialect, Host, Lora, RnodeError};
use harbor_modem::{Access, ModemCommand, ModemEvent};
use harbor_region::Channel;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const LORA: Lora = Lora {
    frequency_hz: 868_000_000,
    bandwidth_hz: 125_000,
    power_dbm: 14,
    spreading_factor: 8,
    coding_rate: 5,
};
const EAGER: ModemCommand = ModemCommand::Access(Access::from_kiss(255, 3));

fn at(ms: u64) -> Instant {
    Instant::from_micros(ms * 1000)
}

fn host(dialect: Dialect) -> Host {
    let channel = Channel {
        name: "ch".into(),
        rate_bps: 8000,
        frame_bytes: 200,
        overhead: Duration::from_millis(40),
        loss: 0.0,
        burst: 1.0,
        duty: 1.0,
        duty_window: Duration::from_secs(3600),
        range_km: None,
        radio: Default::default(),
        members: Vec::new(),
    };
    Host::new(at(0), dialect, channel, 0x12FF)
}

fn events(host: &mut Host) -> Vec<ModemEvent> {
    std::iter::from_fn(|| host.poll_event()).collect()
}

fn transmit(frame: &'static [u8]) -> ModemCommand {
    ModemCommand::Transmit(Bytes::from_static(frame))
}

#[test]
fn plain_kiss_estimates_when_a_frame_left() {
    let mut host = host(Dialect::Kiss);
    host.handle_command(at(0), EAGER);
    host.handle_command(at(0), transmit(b"hi"));
    assert_eq!(host.take_bytes(), [0xC0, 2, 255, 0xC0, 0xC0, 3, 3, 0xC0, 0xC0, 0, b'h', b'i', 0xC0]);
    assert_eq!(host.deadline(), Some(at(30 + 42)));

    host.handle_bytes(&[0xC0, 0, 7, 0xC0]).unwrap();
    host.drive(at(30 + 42 + 40));
    assert_eq!(events(&mut host), [ModemEvent::Attached, ModemEvent::Heard(vec![7].into())]);
    host.drive(at(30 + 42 + 41));
    assert_eq!(events(&mut host), [ModemEvent::Left]);
}

#[test]
fn ackmode_waits_for_its_own_tags() {
    let mut host = host(Dialect::KissAckmode);
    host.handle_command(at(0), transmit(b"a"));
    host.handle_command(at(0), transmit(b"b"));
    assert_eq!(host.take_bytes(), [0xC0, 0x0C, 0x12, 0xFF, b'a', 0xC0, 0xC0, 0x0C, 0x13, 0x00, b'b', 0xC0]);

    host.handle_bytes(&[0xC0, 0x0C, 0x55, 0x55, 0xC0]).unwrap();
    host.drive(at(30_000));
    assert_eq!(events(&mut host), [ModemEvent::Attached]);
    host.handle_bytes(&[0xC0, 0x0C, 0x13, 0x00, 0xC0]).unwrap();
    assert_eq!(events(&mut host), [ModemEvent::Left, ModemEvent::Left]);
    assert_eq!(host.deadline(), None);
}

#[test]
fn a_lost_ackmode_report_does_not_mute_the_modem_for_good() {
    let mut host = host(Dialect::KissAckmode);
    host.handle_command(at(0), transmit(b"a"));
    host.drive(host.deadline().unwrap());
    assert_eq!(events(&mut host), [ModemEvent::Attached, ModemEvent::Left]);
}

#[test]
fn the_modem_side_understands_the_host() {
    let mut host = host(Dialect::KissAckmode);
    host.handle_command(at(0), EAGER);
    host.handle_command(at(0), transmit(&[0xC0, 0xDB]));
    let frame = Bytes::from_static(&[0xC0, 0xDB]);
    let sent = Request::Transmit { tag: Some([0x12, 0xFF]), frame: frame.clone() };
    let requests = RequestReader::default().read(&host.take_bytes());
    assert_eq!(requests, [Request::Persistence(255), Request::SlotTime(3), sent]);

    let mut answer = Vec::new();
    tnc::write_left(&mut answer, [0x12, 0xFF]);
    tnc::write_heard(&mut answer, &frame);
    host.handle_bytes(&answer).unwrap();
    assert_eq!(events(&mut host), [ModemEvent::Attached, ModemEvent::Left, ModemEvent::Heard(frame)]);
}

#[test]
fn an_rnode_is_set_up_until_it_answers_and_never_sent_kiss_parameters() {
    let setup = [
        &[0xC0, 0x01, 0x33, 0xBC, 0xA1, 0x00, 0xC0][..],
        &[0xC0, 0x02, 0x00, 0x01, 0xE8, 0x48, 0xC0],
        &[0xC0, 0x03, 14, 0xC0, 0xC0, 0x04, 8, 0xC0, 0xC0, 0x05, 5, 0xC0, 0xC0, 0x06, 1, 0xC0],
    ]
    .concat();
    let mut host = host(Dialect::Rnode(LORA));
    host.drive(at(0));
    assert_eq!(host.take_bytes(), setup);
    host.handle_bytes(&[0xC0, 0x55, 0xF8, 0xC0]).unwrap();
    host.drive(host.deadline().unwrap());
    assert_eq!(host.take_bytes(), setup);
    assert_eq!(events(&mut host), []);

    // It echoes each setting, and sends the signal's strength before each frame that it hears.
    host.handle_bytes(&setup).unwrap();
    host.handle_bytes(&[0xC0, 0x23, 90, 0xC0, 0xC0, 0x00, 7, 0xC0]).unwrap();
    assert_eq!(events(&mut host), [ModemEvent::Attached, ModemEvent::Heard(vec![7].into())]);
    host.handle_command(at(3000), EAGER);
    host.handle_command(at(3000), transmit(b"a"));
    assert_eq!(host.take_bytes(), [0xC0, 0x00, b'a', 0xC0]);
    assert_eq!(host.handle_bytes(&[0xC0, 0x55, 0xF8, 0xC0]), Err(RnodeError::Restarted));
}

#[test]
fn an_rnode_that_changes_a_setting_is_refused() {
    let mut host = host(Dialect::Rnode(LORA));
    assert_eq!(host.handle_bytes(&[0xC0, 0x01, 0x33, 0xBC, 0xA1, 0x20, 0xC0]), Ok(()));
    let clamped = RnodeError::Setting { setting: "power_dbm", wanted: 14, used: 13 };
    assert_eq!(host.handle_bytes(&[0xC0, 0x03, 13, 0xC0]), Err(clamped));
}

#[test]
fn noise_never_reports_more_frames_than_were_sent() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for dialect in [Dialect::Kiss, Dialect::KissAckmode, Dialect::Rnode(LORA)] {
        let (mut host, mut modem) = (host(dialect), RequestReader::default());
        let mut left = 0;
        for sent in 1..=2000 {
            host.handle_command(at(sent), transmit(b"a"));
            let mut noise = host.take_bytes();
            for _ in 0..rng.random_range(0..4) {
                let place = rng.random_range(0..noise.len());
                noise.insert(place, [0xC0, 0xDB, rng.random()][rng.random_range(0..3)]);
            }
            modem.read(&noise);
            let _ = host.handle_bytes(&noise);
            left += events(&mut host).iter().filter(|event| **event == ModemEvent::Left).count() as u64;
            assert!(left <= sent);
        }
    }
}
