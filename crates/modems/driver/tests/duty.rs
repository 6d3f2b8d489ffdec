//! The record of airtime on a real disk, and a modem's thread that keeps it.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, SystemTime};

use harbor_driver::{DutyFile, Modem, Notice};
use harbor_modem::{Lump, ModemCommand, ModemEvent, Past, Record, SideRecord};
use harbor_region::{Channel, Port, Region};
use tempfile::TempDir;

const DAY: Duration = Duration::from_secs(86_400);
const PATIENCE: Duration = Duration::from_secs(30);

/// A node whose key is a day old, and whose full frame takes a second of its 3.24.
struct Site {
    folder: TempDir,
    channel: Channel,
}

impl Site {
    fn new() -> Self {
        let text = "node = [{ name = 'a', kind = 'radio', storage_mib = 1 }]\nchannel = [{ name = 'c', \
                    members = ['a'], rate_bps = 800, frame_bytes = 100, overhead_ms = 0, duty = 0.001 }]";
        let channel = Region::parse(text).expect("a sound region").channels.remove(0);
        let site = Self { folder: TempDir::new().expect("a folder"), channel };
        site.date_key(SystemTime::now() - DAY);
        site
    }

    fn date_key(&self, written: SystemTime) {
        File::create(self.folder.path().join("key"))
            .and_then(|key| key.set_modified(written))
            .expect("a key file");
    }

    fn file(&self) -> DutyFile {
        DutyFile::new(self.folder.path(), &self.folder.path().join("key"), &self.channel)
    }

    fn read(&self) -> Past {
        self.file().read(&Port::Tcp("tnc:1".into()))
    }

    fn path(&self) -> PathBuf {
        let mut paths =
            fs::read_dir(self.folder.path()).expect("a folder").flatten().map(|entry| entry.path());
        paths
            .find(|path| path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"duty-")))
            .expect("a duty file")
    }

    fn is_unknown(&self) -> bool {
        matches!(self.read(), Past::Unknown { at_most } if at_most >= DAY)
    }
}

#[test]
fn a_full_record_fits_and_never_reads_as_less() {
    let (site, lump) =
        (Site::new(), |step: u32| Lump { lapses_in: DAY * step, airtime: DAY + Duration::from_micros(1) });
    let record = Record {
        lumps: (1..=400).map(lump).collect(),
        doubt: Some(Lump { lapses_in: DAY, airtime: DAY }),
        aside: None,
    };
    site.file().write(&record).unwrap();
    let Past::Recorded(read) = site.read() else { panic!("the record was not believed") };
    let after = |record: &Record, days| -> Duration {
        record.lumps.iter().filter(|lump| lump.lapses_in > DAY * days).map(|lump| lump.airtime).sum()
    };
    assert!((0..400).all(|days| after(&read, days) >= after(&record, days)));
    assert_eq!(
        (read.doubt, after(&read, 0).as_secs(), after(&read, 400)),
        (record.doubt, 400 * 86_400, Duration::ZERO)
    );
}

#[test]
fn a_missing_damaged_or_copied_record_is_not_believed() {
    let site = Site::new();
    site.read();
    fs::remove_file(site.path()).unwrap();
    assert!(site.is_unknown());
    site.file().write(&Record::default()).unwrap();
    let sound = fs::read(site.path()).unwrap();
    for place in 0..sound.len() {
        let mut damaged = sound.clone();
        damaged[place] ^= 1;
        fs::write(site.path(), damaged).unwrap();
        assert!(site.is_unknown(), "byte {place}");
    }
    fs::write(site.path(), &sound).unwrap();
    assert_eq!(site.read(), Past::Recorded(Record::default()));

    let (path, copy) = (site.path(), site.folder.path().join("copy"));
    fs::copy(&path, &copy).and_then(|_| fs::rename(&copy, &path)).unwrap();
    assert!(site.is_unknown());
    site.date_key(SystemTime::now() + DAY);
    assert!(site.is_unknown());
}

#[test]
fn a_first_start_or_a_new_modem_is_no_lost_record_but_a_renamed_one_without_a_record_is() {
    let (site, unused) = (Site::new(), Past::Recorded(Record::default()));
    let past = |key: &str, name: &str, port: &str| {
        let (channel, folder) = (Channel { name: name.into(), ..site.channel.clone() }, site.folder.path());
        DutyFile::new(folder, &folder.join(key), &channel).read(&Port::Tcp(port.into()))
    };
    assert_eq!(past("key", "bay", "tnc:1"), unused);
    assert_eq!(past("key", "hill", "tnc:2"), unused);
    assert_ne!(past("key", "cove", "tnc:1"), unused);
    assert_ne!(past("key", "bay", "tnc:3"), unused);
    // Where no mark can be left, a wipe could not be told from a first start.
    assert_ne!(past("missing/key", "farm", "tnc:4"), unused);
}

#[test]
fn a_record_follows_its_port_through_every_name_of_its_channel() {
    let site = Site::new();
    // What the modem finds spent, in seconds. It then records so many in all.
    let live = |name: &str, port: &str, spent_s| {
        let (channel, folder) = (Channel { name: name.into(), ..site.channel.clone() }, site.folder.path());
        let mut file = DutyFile::new(folder, &folder.join("key"), &channel);
        let past = file.read(&Port::Tcp(port.into()));
        let lump = Lump { lapses_in: DAY, airtime: Duration::from_secs(spent_s) };
        file.write(&Record { lumps: vec![lump], ..Record::default() }).unwrap();
        let Past::Recorded(Record { lumps, doubt: None, .. }) = past else { return None };
        Some(lumps.iter().map(|lump| lump.airtime.as_secs()).sum::<u64>())
    };
    assert_eq!(live("bay", "tnc:1", 1), Some(0));
    assert_eq!(live("sound", "tnc:1", 3), Some(1));
    assert_eq!(live("bay", "tnc:1", 2), Some(3));
    assert_eq!(live("bay", "tnc:1", 2), Some(2));
    // Two modems change places, or only their ports' names do.
    assert_eq!(live("hill", "tnc:2", 5), Some(0));
    assert_eq!([live("bay", "tnc:2", 5), live("hill", "tnc:1", 5)], [Some(5); 2]);
}

#[test]
fn a_modem_that_is_opened_again_has_only_what_it_left() {
    let (site, listener) = (Site::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    site.file().write(&Record::default()).unwrap();
    for spent_s in [0, 1, 2, 3] {
        let (sender, news) = mpsc::channel();
        let port = Port::Tcp(listener.local_addr().unwrap().to_string());
        let modem =
            Modem::spawn(site.channel.clone(), port, Some(site.file()), move |news| _ = sender.send(news))
                .unwrap();
        let (mut tnc, _) = listener.accept().unwrap();
        tnc.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut events = std::iter::from_fn(|| news.recv_timeout(PATIENCE).ok())
            .filter_map(|news| if let Notice::Event(event) = news { Some(event) } else { None });
        let Some(ModemEvent::Duty(statement)) = events.nth(1) else { panic!("no statement after attaching") };
        assert_eq!(
            statement.lumps.iter().map(|lump| lump.airtime).sum::<Duration>(),
            Duration::from_secs(spent_s)
        );

        modem.command(ModemCommand::Transmit(vec![1; 100].into()));
        if spent_s == 3 {
            modem.command(ModemCommand::Withdraw);
            assert_eq!(events.next(), Some(ModemEvent::Withdrawn(1)));
        } else {
            let mut frame = Vec::new();
            while frame.iter().filter(|&&byte| byte == 0xC0).count() < 2 {
                Read::take(&tnc, 1).read_to_end(&mut frame).unwrap();
            }
            tnc.write_all(&[&frame[..frame.len() - 101], &[0xC0]].concat()).unwrap();
            assert_eq!(events.next(), Some(ModemEvent::Left));
        }
    }
}

#[test]
fn a_server_that_keeps_hanging_up_is_given_no_frames_to_charge() {
    let (listener, (sender, news)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let port = Port::Tcp(listener.local_addr().unwrap().to_string());
    let _modem = Modem::spawn(Site::new().channel, port, None, move |news| _ = sender.send(news)).unwrap();
    let mut is_attached =
        std::iter::from_fn(|| news.recv_timeout(PATIENCE).ok()).filter_map(|news| match news {
            Notice::Event(ModemEvent::Attached) => Some(true),
            Notice::Failed(_) => Some(false),
            _ => None,
        });
    let working = listener.accept().unwrap();
    assert_eq!(is_attached.next(), Some(true));
    drop(working);
    for _ in 0..2 {
        listener.accept().unwrap().0.write_all(b"Device open failure").unwrap();
    }
    let _working = listener.accept().unwrap();
    assert_eq!(Vec::from_iter(is_attached.take(4)), [false, false, false, true]);
}

#[test]
fn a_server_that_hangs_up_late_is_tried_ever_less_often() {
    let (listener, (sender, news)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let port = Port::Tcp(listener.local_addr().unwrap().to_string());
    let _modem = Modem::spawn(Site::new().channel, port, None, move |news| _ = sender.send(news)).unwrap();
    let mut connection = listener.accept().unwrap();
    for least_s in [1, 2, 4] {
        while !matches!(news.recv_timeout(PATIENCE).unwrap(), Notice::Event(ModemEvent::Attached)) {}
        let hung_up_at = std::time::Instant::now();
        drop(connection);
        connection = listener.accept().unwrap();
        assert!(hung_up_at.elapsed() >= Duration::from_secs(least_s));
    }
}

#[test]
fn the_fullest_records_of_two_sub_bands_fit_one_file_and_lose_no_airtime() {
    let site = Site::new();
    let lumps = |airtime| vec![Lump { lapses_in: 4000 * DAY, airtime }; 21 * 4];
    let doubt = Some(Lump { lapses_in: 4000 * DAY, airtime: 4 * DAY });
    let record = |airtime| Record { lumps: lumps(airtime), doubt, aside: None };
    let side = SideRecord { frequency_hz: 3_000_000_000, record: record(2 * DAY) };
    site.read();
    site.file().write(&Record { aside: Some(side.into()), ..record(DAY) }).unwrap();
    let Past::Recorded(read) = site.read() else { panic!("no record") };
    let sum = |record: &Record| (record.lumps.iter().map(|lump| lump.airtime).sum(), record.doubt);
    let side = read.aside.as_ref().unwrap();
    assert_eq!([sum(&read), sum(&side.record)], [(84 * DAY, doubt), (168 * DAY, doubt)]);
    assert_eq!(side.frequency_hz, 3_000_000_000);
}
