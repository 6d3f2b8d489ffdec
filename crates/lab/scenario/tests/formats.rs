//! Scenario folders and histories: what is forgiven, what is refused, and what is written.

use std::fs;
use std::time::Duration;

use harbor_scenario::{
    Action, Digest, Event, FileError, History, HistoryWriter, ResidentId, Scenario, Step, Summary,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tempfile::TempDir;

const FILES: [(&str, &str); 5] = [
    ("region.toml", include_str!("sample/region.toml")),
    ("residents.csv", include_str!("sample/residents.csv")),
    ("contacts.csv", include_str!("sample/contacts.csv")),
    ("timeline.jsonl", include_str!("sample/timeline.jsonl")),
    ("history.jsonl", include_str!("sample/history.jsonl")),
];
const TIMELINE: &str = FILES[3].1;

/// The sample, with one file replaced.
fn folder(name: &str, contents: impl AsRef<[u8]>) -> TempDir {
    let folder = TempDir::new().expect("a temporary folder");
    for (file, sample) in FILES {
        let bytes = if file == name { contents.as_ref() } else { sample.as_bytes() };
        fs::write(folder.path().join(file), bytes).expect("a writable folder");
    }
    folder
}

fn read(folder: &TempDir) -> Result<(Scenario, Vec<Step>), FileError> {
    let scenario = Scenario::load(folder.path())?;
    scenario.outline()?;
    let steps = scenario.timeline()?.collect::<Result<_, _>>()?;
    Ok((scenario, steps))
}

fn assert_same(a: &TempDir, b: &TempDir) {
    let [a, b] = [a, b].map(|folder| {
        read(folder).map(|(scenario, steps)| (scenario.region, scenario.residents, scenario.contacts, steps))
    });
    assert!(a.is_ok(), "{a:?}");
    assert_eq!(a, b);
}

#[test]
fn every_action_is_read_and_written_back() {
    let (sample, copy) = (folder("", ""), TempDir::new().unwrap());
    let (scenario, steps) = read(&sample).unwrap();
    assert_eq!(scenario.contacts, [(ResidentId(0), ResidentId(1))]);
    assert_eq!(steps[0].at, Duration::from_millis(100));
    let outline = scenario.outline().unwrap();
    assert_eq!((outline.sends, outline.last_step.as_secs(), outline.end.as_secs()), (3, 20, 90));
    scenario.save(copy.path()).unwrap();
    assert_same(&sample, &copy);
}

#[test]
fn a_body_of_bytes_follows_from_the_id() {
    let Action::Send(message) = &read(&folder("", "")).unwrap().1[1].action else { panic!("not a send") };
    let body = message.body_bytes();
    assert_eq!(body.len(), 40);
    assert_eq!([&body[..8], &body[32..]], [Digest::of(b"photo:0").0, Digest::of(b"photo:1").0]);
    assert_eq!(Digest::of(b"abc").to_string(), "ba7816bf8f01cfea");
}

#[test]
fn files_as_people_save_them_read_like_clean_ones() {
    for (name, saved) in [
        (
            "residents.csv",
            "\u{feff}Residents, 2027\r\n\r\nHome;Name;Note\r\nQUAY; ana ;x\r\n;;\r\n\"hill\";José\r\n",
        ),
        ("residents.csv", "name\thome\nana\tquay\nJosé\thill"),
        ("contacts.csv", "A,B\nAna,JOSE\u{301}\n\nJosé,ana\n"),
        (
            "timeline.jsonl",
            &format!("\u{feff}{}", TIMELINE.replace('\n', "\r\n\r\n").replace("\"do\"", "\"Do\"")),
        ),
    ] {
        assert_same(&folder(name, saved), &folder("", ""));
    }
}

#[test]
fn another_tools_key_is_passed_over_with_a_warning() {
    let marked =
        folder("timeline.jsonl", TIMELINE.replace("\"class\"", "\"origin\": {\"row\": [1]}, \"class\""));
    assert_same(&marked, &folder("", ""));
    let warnings = read(&marked).unwrap().0.outline().unwrap().warnings;
    assert!(matches!(&warnings[..], [only] if only.contains("\"origin\"")));
}

#[test]
fn a_mistake_gets_its_file_line_and_cause() {
    let edit = |right, wrong| ("timeline.jsonl", TIMELINE.replacen(right, wrong, 1));
    for ((name, text), line, cause) in [
        (edit("lifetime_s", "lifetme_s"), 2, "did you mean \"lifetime_s\""),
        (edit("lifetime_s", "lifetime"), 2, "did you mean \"lifetime_s\""),
        (edit("\"kill\"", "\"kil\""), 10, "did you mean \"kill\""),
        (edit("\"ana\"", "\"anna\""), 1, "did you mean \"ana\""),
        (edit("\"photo\"", "1"), 2, "used twice"),
        (edit("\"t\": 3,", "\"t\": 0,"), 4, "sorted"),
        (edit("\"t\": 3,", "\"t\": 3, \"t\": 3,"), 4, "given twice"),
        (edit("\"t\": 3,", "\"t\": 3"), 4, "at column"),
        (edit("\"bytes\": 40", "\"bytes\": 1e12"), 2, "whole number"),
        (edit(", \"node\": null", ""), 18, "\"node\" is missing"),
        (edit("\"do\": \"snapshot\"", "\"do\": \"pause\""), 11, "no snapshot"),
        (edit("{\"t\": 90, \"do\": \"end\"}\n", ""), 22, "last line"),
        (("timeline.jsonl", TIMELINE.repeat(2)), 24, "nothing may follow"),
        (("residents.csv", "name,home\r\n\r\nana,quay\r\n\r\nana,hill\r\n".into()), 5, "already a resident"),
        (("residents.csv", "name,home\nana,quey\n".into()), 2, "did you mean \"quay\""),
        (("residents.csv", "name,home\nana\n".into()), 2, "\"home\" is empty"),
        (("residents.csv", "name,hme\nana,quay\n".into()), 1, "name,home"),
        (("contacts.csv", "a,b\nana,ana\n".into()), 2, "themselves"),
    ] {
        let error = read(&folder(name, text)).unwrap_err();
        assert!(error.path.as_ref().unwrap().ends_with(name), "{error}");
        assert!(error.line == Some(line) && error.cause.contains(cause), "{error}");
    }
    let latin = read(&folder("residents.csv", b"name,home\nana,quay\nJos\xe9,hill\n")).unwrap_err();
    assert!(latin.line == Some(3) && latin.cause.contains("UTF-8"), "{latin}");
}

#[test]
fn every_event_and_the_summary_are_read_and_written_back() {
    let sample = folder("", "");
    let residents = read(&sample).unwrap().0.residents;
    let events: Vec<Event> = History::open(sample.path(), &residents).unwrap().map(Result::unwrap).collect();
    let mut written = Vec::new();
    let mut writer = HistoryWriter::new(&mut written, &residents);
    events.iter().for_each(|event| writer.write(event).unwrap());
    drop(writer);
    assert_eq!(String::from_utf8(written).unwrap(), FILES[4].1);

    let summary =
        Summary { ended_s: 1.5, nodes: [("quay".into(), Default::default())].into(), ..Default::default() };
    summary.save(sample.path()).unwrap();
    assert_eq!(Summary::load(sample.path()), Ok(summary));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 600, ..Default::default() })]

    #[test]
    fn damaged_files_never_panic(
        file in 1..FILES.len(),
        at: prop::sample::Index,
        length in prop_oneof![0..4usize, Just(10_000)],
        junk in prop_oneof![any::<Vec<u8>>(), "[-0-9e.,;\"{}\n]{0,4}".prop_map(String::into_bytes)],
    ) {
        let (name, sample) = (FILES[file].0, FILES[file].1.as_bytes());
        let start = at.index(sample.len());
        let folder = folder(name, [&sample[..start], &junk, &sample[sample.len().min(start + length)..]].concat());
        match read(&folder) {
            Ok((scenario, _)) => History::open(folder.path(), &scenario.residents)?.for_each(drop),
            Err(error) => prop_assert!(error.path.is_some() && error.line.is_some(), "{error}"),
        }
    }
}

#[test]
fn an_alert_that_an_app_would_refuse_gets_its_line() {
    for (count, every_s, text, line) in [
        (257, 300, "Go uphill".to_owned(), Some(257)),
        (300, 900, "Go uphill".to_owned(), None),
        (1, 1, " ".to_owned(), Some(1)),
        (1, 1, "x".repeat(8000), Some(1)),
    ] {
        let alert = |n| {
            format!(r#"{{"t": {}, "do": "alert", "id": {n}, "from": "ana", "text": "{text}"}}"#, n * every_s)
                + "\n"
        };
        let sample = folder(
            "timeline.jsonl",
            String::from_iter((0..count).map(alert)) + r#"{"t": 300000, "do": "end"}"#,
        );
        fs::write(sample.path().join("desks.csv"), "name\nana\n").unwrap();
        assert_eq!(read(&sample).err().map(|error| error.line), line.map(Some));
    }
}
