//! Each dialect, against bytes worked out from its specification.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_kiss::{Host, KissError};
use harbor_modem::{Access, Driver, ModemCommand, ModemEvent, Spec};
use harbor_region::{Channel, ModemKind, Tuning};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const LORA: Tuning = Tuning { frequency_hz: 868_000_000, ..Tuning::LAB };
const EAGER: ModemCommand = ModemCommand::Access(Access::from_kiss(255, 3));

fn at(ms: u64) -> Instant {
    Instant::from_micros(ms * 1000)
}

fn host(kind: ModemKind) -> Host {
    Host::new(at(0), &channel(kind, LORA), 0x12FF)
}

fn channel(kind: ModemKind, tuning: Tuning) -> Channel {
    let mut channel = Channel {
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
    channel.equip(kind, Some(tuning));
    channel
}

const RNODE_OFF: [u8; 4] = [0xC0, 0x06, 0, 0xC0];
const RNODE_ON: [u8; 4] = [0xC0, 0x06, 1, 0xC0];

fn rnode_settings() -> Vec<u8> {
    [
        &[0xC0, 0x01, 0x33, 0xBC, 0xA1, 0x00, 0xC0][..],
        &[0xC0, 0x02, 0x00, 0x01, 0xE8, 0x48, 0xC0],
        &[0xC0, 0x03, 14, 0xC0, 0xC0, 0x04, 8, 0xC0, 0xC0, 0x05, 5, 0xC0],
    ]
    .concat()
}

/// Its radio was off. It has echoed the settings and turned the radio on, and is being read back.
fn started_rnode() -> Host {
    let mut host = host(ModemKind::RNode);
    host.handle_bytes(at(0), &[&RNODE_OFF[..], &rnode_settings(), &RNODE_ON].concat())
        .expect("sound answers");
    host
}

fn hardware(parts: &[&[u8]]) -> Vec<u8> {
    [&[0xC0, 0x06], &parts.concat()[..], &[0xC0]].concat()
}

fn events(host: &mut Host) -> Vec<ModemEvent> {
    std::iter::from_fn(|| host.poll_event()).collect()
}

fn transmit(frame: &'static [u8]) -> ModemCommand {
    ModemCommand::Transmit(Bytes::from_static(frame))
}

#[test]
fn plain_kiss_pads_a_frame_and_estimates_when_it_left() {
    let mut host = host(ModemKind::Kiss);
    host.handle_command(at(0), EAGER);
    host.handle_command(at(0), transmit(b"h\0"));
    let padded = [&[0xC0, 0, b'h', 0, 0x80][..], &[0; 12], &[0xC0]].concat();
    assert_eq!(host.take_bytes(), [&[0xC0, 2, 255, 0xC0, 0xC0, 3, 3, 0xC0][..], &padded].concat());
    assert_eq!(host.deadline(), Some(at(30 + 55)));

    host.handle_bytes(at(0), &padded).unwrap();
    host.drive(at(30 + 55 + 54)).unwrap();
    assert_eq!(events(&mut host), [ModemEvent::Attached, ModemEvent::Heard(vec![b'h', 0].into(), None)]);
    host.drive(at(30 + 55 + 55)).unwrap();
    assert_eq!(events(&mut host), [ModemEvent::Left]);
}

#[test]
fn ackmode_waits_for_its_own_tags() {
    let mut host = host(ModemKind::KissAckmode);
    host.handle_command(at(0), transmit(b"a"));
    host.handle_command(at(0), transmit(b"b"));
    assert_eq!(host.take_bytes(), [0xC0, 0x0C, 0x12, 0xFF, b'a', 0xC0, 0xC0, 0x0C, 0x13, 0x00, b'b', 0xC0]);

    host.handle_bytes(at(0), &[0xC0, 0x0C, 0x55, 0x55, 0xC0]).unwrap();
    host.drive(at(20_000)).unwrap();
    assert_eq!(events(&mut host), [ModemEvent::Attached]);
    host.handle_bytes(at(0), &[0xC0, 0x0C, 0x13, 0x00, 0xC0]).unwrap();
    assert_eq!(events(&mut host), [ModemEvent::Left, ModemEvent::Left]);
    assert_eq!(host.deadline(), None);
}

#[test]
fn a_lost_ackmode_report_does_not_mute_the_modem_for_good() {
    let mut host = host(ModemKind::KissAckmode);
    host.handle_command(at(0), transmit(b"a"));
    for second in 1..=120 {
        assert_eq!(host.poll_event(), (second == 1).then_some(ModemEvent::Attached));
        host.handle_bytes(at(1000 * second), &[0xC0, 0x0C, 0x55, 0x55, 0xC0]).unwrap();
        host.drive(at(1000 * second)).unwrap();
    }
    assert_eq!(events(&mut host), [ModemEvent::Left]);
}

#[test]
fn a_modem_that_falls_silent_with_a_frame_has_hung_unless_the_frame_is_parked() {
    let mut host = host(ModemKind::KissAckmode);
    host.handle_command(at(0), ModemCommand::Access(Access::HELD));
    host.handle_command(at(0), transmit(b"a"));
    host.drive(at(60_000)).unwrap();
    host.handle_command(at(60_000), EAGER);
    host.drive(at(90_000)).unwrap();
    let fault = host.drive(at(92_000)).unwrap_err();
    assert_eq!(fault.downcast_ref(), Some(&KissError::Unreported));
}

#[test]
fn an_rnode_is_set_up_until_it_answers_and_never_sent_kiss_parameters() {
    let (ask, setup) = ([0xC0, 0x06, 0xFF, 0xC0], [&rnode_settings()[..], &RNODE_ON].concat());
    let mut host = host(ModemKind::RNode);
    host.drive(at(0)).unwrap();
    assert_eq!(host.take_bytes(), ask);
    host.handle_bytes(at(0), &[0xC0, 0x55, 0xF8, 0xC0]).unwrap();
    host.drive(host.deadline().unwrap()).unwrap();
    assert_eq!(host.take_bytes(), ask);
    host.handle_bytes(at(0), &[RNODE_OFF; 2].concat()).unwrap();
    assert_eq!(host.take_bytes(), setup);
    host.drive(host.deadline().unwrap()).unwrap();
    assert_eq!(host.take_bytes(), setup);

    // It echoes each setting, and says twice that its radio is on.
    host.handle_bytes(at(0), &[&setup[..], &RNODE_ON].concat()).unwrap();
    let words = [0x01, 0x02].map(|command| [0xC0, command, 0, 0, 0, 0, 0xC0]).concat();
    let bytes = [0x03, 0x04, 0x05].map(|command| [0xC0, command, 0xFF, 0xC0]).concat();
    assert_eq!((host.take_bytes(), events(&mut host)), ([words, bytes].concat(), vec![]));
    host.handle_bytes(at(0), &[setup, rnode_settings()].concat()).unwrap();

    // It sends the signal's strength before each frame that it hears.
    host.handle_bytes(at(0), &[0xC0, 0x23, 90, 0xC0, 0xC0, 0x00, 7, 0xC0]).unwrap();
    assert_eq!(events(&mut host), [ModemEvent::Attached, ModemEvent::Heard(vec![7].into(), None)]);
    host.handle_command(at(3000), EAGER);
    host.handle_command(at(3000), transmit(b"a"));
    assert_eq!(host.take_bytes(), [0xC0, 0x00, b'a', 0xC0]);
    assert_eq!(host.handle_bytes(at(0), &[0xC0, 0x55, 0xF8, 0xC0]), Err(KissError::Restarted));
}

#[test]
fn an_rnode_in_tnc_mode_is_turned_off_before_it_is_tuned() {
    let mut host = host(ModemKind::RNode);
    let own_tuning = [0xC0, 0x04, 12, 0xC0, 0xC0, 0x05, 5, 0xC0];
    host.handle_bytes(at(0), &[&own_tuning[..], &RNODE_ON, &RNODE_ON].concat()).unwrap();
    assert_eq!(host.take_bytes(), [RNODE_OFF; 2].concat());
    host.handle_bytes(at(0), &[RNODE_OFF; 2].concat()).unwrap();
    assert_eq!(host.take_bytes(), [&rnode_settings()[..], &RNODE_ON].concat());
    host.handle_bytes(at(0), &rnode_settings()).unwrap();
    assert_eq!((host.handle_bytes(at(0), &RNODE_OFF), events(&mut host)), (Err(KissError::RadioOff), vec![]));
}

#[test]
fn an_rnode_is_taken_to_send_as_its_firmware_does_at_each_tuning() {
    let spec = |spreading_factor, bandwidth_hz| {
        Spec::of(&channel(ModemKind::RNode, Tuning { spreading_factor, bandwidth_hz, ..LORA }))
    };
    // 18 + 12.25 + 5 × 37 symbols with all their bits, and 18 + 12.25 + 5 × 41 with two fewer.
    assert_eq!(spec(11, 125_000).airtime(200).as_micros(), 3_526_656);
    assert_eq!(spec(12, 125_000).airtime(200).as_micros(), 7_708_672);
    // A preamble of 6 ms is 47 symbols here.
    assert_eq!(spec(6, 500_000).airtime(1).as_micros(), (47 + 10 + 14) * 128 + 32);
    assert_eq!(
        spec(8, 125_000).airtime(508),
        2 * spec(8, 125_000).airtime(254) + spec(8, 125_000).airtime(0)
    );
    let windows = [8, 7, 6].map(|factor| spec(factor, 500_000).window.unwrap());
    assert_eq!(
        windows.map(|window| (window.slot.as_millis(), window.sends_all)),
        [(24, true), (24, false), (6, false)]
    );
    for (frame_bytes, held) in [(200, 30), (255, 24), (508, 12)] {
        assert_eq!(Spec::of(&Channel { frame_bytes, ..channel(ModemKind::RNode, LORA) }).frames_held(), held);
    }
}

#[test]
fn an_rnode_that_changes_a_setting_is_refused() {
    let mut host = started_rnode();
    assert_eq!(host.handle_bytes(at(0), &[0xC0, 0x01, 0x33, 0xBC, 0xA1, 0x20, 0xC0]), Ok(()));
    let clamped = KissError::Setting { setting: "power_dbm", wanted: 14, used: 13 };
    assert_eq!(host.handle_bytes(at(0), &[0xC0, 0x03, 13, 0xC0]), Err(clamped));
}

#[test]
fn noise_never_reports_more_frames_than_were_sent() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for kind in
        [ModemKind::MeshCore, ModemKind::Kiss, ModemKind::KissAckmode, ModemKind::RNode, ModemKind::Direwolf]
    {
        let mut host = host(kind);
        let mut left = 0;
        for sent in 1..=2000 {
            host.handle_command(at(sent), transmit(b"a"));
            let _ = host.drive(at(sent));
            let mut noise = host.take_bytes();
            for _ in 0..rng.random_range(0..4) {
                let place = rng.random_range(0..=noise.len());
                noise.insert(place, [0xC0, 0xDB, rng.random()][rng.random_range(0..3)]);
            }
            let _ = host.handle_bytes(at(0), &noise);
            left += events(&mut host).iter().filter(|event| **event == ModemEvent::Left).count() as u64;
            assert!(left <= sent);
        }
    }
}

#[test]
fn an_rnode_that_answers_but_never_sends_is_restarted() {
    let (mut host, idle) = (started_rnode(), [0xC0, 0x25, 0, 0, 0, 0, 0xC0]);
    host.handle_bytes(at(0), &rnode_settings()).unwrap();
    host.handle_command(at(0), transmit(b"a"));
    host.handle_bytes(at(1000), &[0xC0, 0x25, 0, 48, 0, 0, 0xC0]).unwrap();
    host.handle_bytes(at(100_000), &idle).unwrap();
    host.handle_command(at(100_000), transmit(b"a"));
    host.handle_bytes(at(189_000), &idle).unwrap();
    assert_eq!(host.handle_bytes(at(190_000), &idle), Err(KissError::Mute));
    assert!(host.take_bytes().ends_with(&[0xC0, 0x55, 0xF8, 0xC0]));
}

#[test]
fn an_rnode_on_a_crowded_channel_keeps_no_frame_for_longer_than_that_counts_against_its_duty() {
    for has_sent in [false, true] {
        let mut host = started_rnode();
        host.handle_bytes(at(0), &rnode_settings()).unwrap();
        host.handle_command(at(0), transmit(b"a"));
        let restarted_at = (1..200).find(|second| {
            let (now, airtime) = (at(1000 * second), if has_sent && *second < 10 { 48 } else { 0 });
            // It can read little of what keeps the channel busy.
            host.handle_bytes(now, &[&rnode_settings()[..], &[0xC0, 0x00, 7, 0xC0]].concat()).unwrap();
            host.drive(now).unwrap();
            host.handle_bytes(now, &[0xC0, 0x25, 0, airtime, 0, 0, 0xC0]) == Err(KissError::Mute)
        });
        assert_eq!(restarted_at.map(|second| (50..60).contains(&second)), (!has_sent).then_some(true));
    }
}

/// The first frame leaves at once, and is all the airtime that is shown for 15 s. The second never leaves.
#[test]
fn an_rnode_keeps_no_frame_that_it_is_given_just_after_a_burst() {
    let mut host = started_rnode();
    host.handle_bytes(at(0), &rnode_settings()).unwrap();
    host.handle_command(at(0), transmit(b"a"));
    let is_restarted = (1..200).any(|second| {
        let (now, airtime) = (at(1000 * second), if second <= 15 { 48 } else { 0 });
        if second == 5 {
            host.handle_command(now, transmit(b"b"));
        }
        host.handle_bytes(now, &[&rnode_settings()[..], &[0xC0, 0x00, 7, 0xC0]].concat()).unwrap();
        host.drive(now).unwrap();
        host.handle_bytes(now, &[0xC0, 0x25, 0, airtime, 0, 0, 0xC0]) == Err(KissError::Mute)
    });
    assert!(host.take_bytes().windows(4).any(|bytes| bytes == [0xC0, 0x00, b'b', 0xC0]));
    assert!(is_restarted, "the RNode keeps the frame");
}

/// The channel stays busy with what the modem can't read, so it says nothing. A plain one says as little on an empty channel.
#[test]
fn only_with_ackmode_does_silence_show_that_a_frame_is_held() {
    for (kind, is_known) in [(ModemKind::Kiss, false), (ModemKind::KissAckmode, true)] {
        let mut host = host(kind);
        host.handle_command(at(0), transmit(b"a"));
        let is_given_up = (1..60).any(|second| host.drive(at(1000 * second)).is_err());
        assert_eq!((is_given_up, events(&mut host).contains(&ModemEvent::Left)), (is_known, !is_known));
    }
}

#[test]
fn meshcore_is_tuned_and_asked_before_each_frame() {
    const RADIO: [u8; 10] = [0x00, 0xA1, 0xBC, 0x33, 0x48, 0xE8, 0x01, 0x00, 8, 5];
    let mut host = host(ModemKind::MeshCore);
    host.drive(at(0)).unwrap();
    let contention = vec![0xC0, 0x01, 0, 0xC0, 0xC0, 0x02, 255, 0xC0, 0xC0, 0x05, 0, 0xC0];
    let setup = [contention, hardware(&[&[0x09], &RADIO]), hardware(&[&[0x16]]), hardware(&[&[0x0B]])];
    assert_eq!(host.take_bytes(), setup.concat());
    host.handle_bytes(at(1), &hardware(&[&[0x96], b"RAK 4631"])).unwrap();
    assert_eq!(host.take_bytes(), hardware(&[&[0x0A, 14]]));
    host.handle_bytes(at(1), &hardware(&[&[0x8B], &RADIO])).unwrap();
    assert_eq!(host.take_bytes(), hardware(&[&[0x0F, 200]]));
    let shorter_preamble = host.handle_bytes(at(2), &hardware(&[&[0x8F], &580u32.to_le_bytes()]));
    assert!(matches!(shorter_preamble, Err(KissError::Setting { wanted: 612, used: 580, .. })));
    host.handle_bytes(at(2), &hardware(&[&[0x8F], &612u32.to_le_bytes()])).unwrap();

    host.handle_command(at(10), EAGER);
    host.handle_command(at(10), transmit(b"a"));
    // The channel is busy, is found clear two slots later, and is still clear after the whole wait.
    // The first answer after a frame may be false, so it is then asked twice.
    for (ms, answers) in [(40, &[1][..]), (59, &[0, 1]), (78, &[0, 0]), (108, &[0])] {
        assert_eq!((host.take_bytes(), host.deadline()), (Vec::new(), Some(at(ms))));
        host.drive(at(ms)).unwrap();
        assert_eq!(host.take_bytes(), hardware(&[&[0x0E]]).repeat(answers.len()));
        for &is_busy in answers {
            host.handle_bytes(at(ms), &hardware(&[&[0x8E, is_busy]])).unwrap();
        }
    }
    assert_eq!(host.take_bytes(), [0xC0, 0x00, b'a', 0xC0]);
    host.handle_bytes(at(200), &hardware(&[&[0xF8, 1]])).unwrap();
    assert_eq!(events(&mut host), [ModemEvent::Attached, ModemEvent::Left]);
    assert_eq!(host.handle_bytes(at(300), &hardware(&[&[0x8B], &[0; 10]])), Err(KissError::Restarted));
}

#[test]
fn meshcore_allows_for_a_boards_amplifier() {
    let set = |board: &str, power_dbm| {
        let mut host = Host::new(at(0), &channel(ModemKind::MeshCore, Tuning { power_dbm, ..LORA }), 0);
        host.handle_bytes(at(0), &hardware(&[&[0x96], board.as_bytes()])).map(|()| host.take_bytes())
    };
    let chip = |dbm: i8| Ok(hardware(&[&[0x0A, dbm as u8]]));
    let refused = |wanted, used| Err(KissError::Setting { setting: "power_dbm", wanted, used });
    assert_eq!(set("Heltec V3", 22), chip(22));
    assert_eq!(set("Heltec V4.3 OLED", 22), chip(10));
    assert_eq!(set("Ikoka Stick-E22-33dBm (Xiao_nrf52)", 22), chip(-3));
    assert_eq!(set("Ikoka Stick-E22-33dBm (Xiao_nrf52)", 14), refused(14, 16));
    assert_eq!(set("Ikoka Handheld E22 30dBm (Xiao_nrf52)", 31), refused(31, 30));
}

/// Plays a Direwolf that holds so many bytes throughout these tenths of a second, and returns its events.
fn direwolf_holding(host: &mut Host, bytes: usize, tenths: Range<u64>) -> Result<Vec<ModemEvent>, KissError> {
    for now in tenths.map(|tenth| at(100 * tenth)) {
        host.drive(now).expect("it answers");
        if host.take_bytes().ends_with(&hardware(&[b"TXBUF:"])) {
            host.handle_bytes(now, &hardware(&[format!("TXBUF:{bytes}").as_bytes()]))?;
        }
    }
    Ok(events(host))
}

#[test]
fn direwolf_on_a_busy_channel_holds_no_frame_that_is_taken_to_have_left() {
    let mut host = host(ModemKind::Direwolf);
    assert_eq!(direwolf_holding(&mut host, 0, 0..1), Ok(vec![ModemEvent::Attached]));
    [transmit(b"a"), transmit(&[7; 100])].into_iter().for_each(|frame| host.handle_command(at(100), frame));
    assert_eq!(direwolf_holding(&mut host, 16 + 103, 1..590), Ok(vec![]));
    assert_eq!(direwolf_holding(&mut host, 103, 590..1180), Ok(vec![ModemEvent::Left]));
    assert_eq!(direwolf_holding(&mut host, 0, 1180..1182), Ok(vec![ModemEvent::Left]));
    host.handle_command(at(118_200), transmit(b"a"));
    assert_eq!(direwolf_holding(&mut host, 16, 1182..2200), Err(KissError::Mute));
}

#[test]
fn what_direwolf_holds_from_before_a_restart_is_counted_when_it_leaves() {
    let mut host = host(ModemKind::Direwolf);
    assert_eq!(direwolf_holding(&mut host, 400, 0..500), Ok(vec![]));
    let events = direwolf_holding(&mut host, 0, 500..502).unwrap();
    let [ModemEvent::Attached, ModemEvent::SentLate(airtime)] = events[..] else { panic!("{events:?}") };
    assert!(airtime >= 2 * Spec::of(&channel(ModemKind::Direwolf, LORA)).airtime(197));
}

#[test]
fn a_tnc_that_is_not_direwolf_is_named_as_the_fault() {
    let mut host = host(ModemKind::Direwolf);
    let fault = (0..20).find_map(|second| host.drive(at(1000 * second)).err()).expect("a fault");
    assert!(fault.to_string().contains("runs Direwolf") && events(&mut host).is_empty());
}
