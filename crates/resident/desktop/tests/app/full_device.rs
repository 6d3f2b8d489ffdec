//! A device with no room left: a small file system in a mount namespace of the test's own.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::Command as Program;

use anyhow::{Result, ensure};
use harbor_desktop::api::{Cause, Command, Content, Message, Room, State, Trust};

use crate::town::{Town, cause, emergency, file, text};

const INSIDE: &str = "HARBOR_TEST_HAS_OWN_MOUNTS";

/// As another program would, again and again.
fn fill(hog: &Path) -> Result<()> {
    let error = io::copy(&mut io::repeat(0), &mut File::options().append(true).create(true).open(hog)?);
    ensure!(error.is_err_and(|error| error.kind() == io::ErrorKind::StorageFull));
    Ok(())
}

/// Runs the test of this name again, with mounts of its own.
fn with_own_mounts(test: &str, play: fn() -> Result<()>) -> Result<()> {
    if std::env::var_os(INSIDE).is_some() {
        return play();
    }
    if !Program::new("unshare").args(["-rm", "true"]).status().is_ok_and(|status| status.success()) {
        ensure!(std::env::var_os("CI").is_none(), "this test needs leave to run `unshare -rm`");
        return Ok(());
    }
    let mut again = Program::new("unshare");
    again.arg("-rm").arg(std::env::current_exe()?).args(["--exact", test]).env(INSIDE, "1");
    ensure!(again.status()?.success());
    Ok(())
}

/// Ana's folder is a file system of its own while this lives.
struct Device(PathBuf);

impl Device {
    fn mount(town: &Town, mib: u32) -> Result<Self> {
        let (path, options) = (town.path("Ana"), format!("size={mib}m,mode=700"));
        fs::create_dir(&path)?;
        ensure!(
            Program::new("mount")
                .args(["-t", "tmpfs", "-o", &options, "none"])
                .arg(&path)
                .status()?
                .success()
        );
        Ok(Self(path))
    }

    fn fill(&self) -> Result<()> {
        fill(&self.0.join("videos"))
    }

    fn reserve_bytes(&self) -> Result<u64> {
        Ok(self.0.join("app.reserve").metadata()?.len())
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        let _ = Program::new("umount").arg("-l").arg(&self.0).status();
    }
}

const PHOTO_MARK: &[u8] = b"the pixels of a private photo";
/// The part of the reserve that texts may not have.
const EMERGENCY_BYTES: u64 = 2 << 20;

/// It is larger than the reserve, and does not shrink when packed.
fn photo() -> Content {
    let mut bytes = vec![0; 5_000_000];
    File::open("/dev/urandom").and_then(|mut random| random.read_exact(&mut bytes)).expect("randomness");
    bytes.chunks_exact_mut(2000).for_each(|part| part[..PHOTO_MARK.len()].copy_from_slice(PHOTO_MARK));
    file("photo.jpg", &bytes)
}

#[test]
fn a_waiting_photo_is_sealed_and_receipted_on_a_full_device() -> Result<()> {
    with_own_mounts("full_device::a_waiting_photo_is_sealed_and_receipted_on_a_full_device", || {
        let mut town = Town::dark()?;
        let device = Device::mount(&town, 64)?;
        let (mut ana, mut ben) = town.friends()?;
        let photo = ana.send("Ben", photo())?.id;
        device.fill()?;
        (0..2).try_for_each(|node| town.start(node))?;
        [&mut ana, &mut ben].into_iter().try_for_each(|app| app.order(town.update()))?;
        ana.await_change(|message| message.id == photo && message.state == State::Delivered)?;
        assert!(device.reserve_bytes()? > EMERGENCY_BYTES);
        device.fill()?;
        ana.deliver("Ben", emergency("The roof is off"))
    })
}

#[test]
fn a_photo_is_erased_and_overwritten_on_a_full_device() -> Result<()> {
    with_own_mounts("full_device::a_photo_is_erased_and_overwritten_on_a_full_device", || {
        let mut town = Town::new()?;
        let device = Device::mount(&town, 64)?;
        let (mut ana, mut ben) = town.friends()?;
        ben.deliver("Ana", photo())?;
        let has_photo = || -> Result<bool> {
            Ok(fs::read(device.0.join("app.db"))?.windows(PHOTO_MARK.len()).any(|bytes| bytes == PHOTO_MARK))
        };
        assert!(has_photo()?);
        device.fill()?;
        let message = ana.messages("Ben")?[0].id;
        ana.order(Command::Erase { message })?;
        assert!(!has_photo()? && device.reserve_bytes()? > EMERGENCY_BYTES);
        device.fill()?;
        ana.deliver("Ben", emergency("The roof is off"))
    })
}

#[test]
fn files_texts_drafts_and_restarts_leave_the_room_for_emergencies() -> Result<()> {
    with_own_mounts("full_device::files_texts_drafts_and_restarts_leave_the_room_for_emergencies", || {
        let mut town = Town::new()?;
        let device = Device::mount(&town, 32)?;
        let (ana, mut ben) = town.friends()?;
        ben.deliver("Ana", text("All well"))?;
        drop(ana);
        device.fill()?;
        ben.send("Ana", file("map.pdf", &[7; 9000]))?;
        let mut ana = town.open("Ana")?;
        assert_eq!(ana.0.status().room, Room::NoFiles);
        for draft in 0..100 {
            let _ = ana.order(Command::SetMemo { key: draft.to_string(), text: "a".repeat(60_000) });
        }
        assert_eq!(ana.0.status().room, Room::OnlyEmergencies);
        drop(ana);
        let chatter = "Chatter ".repeat(1000);
        (0..100).try_for_each(|_| ben.say("Ana", &chatter).map(drop))?;
        let last = ben.say("Ana", "That is all")?.id;
        ben.await_change(|message| message.id == last && message.state != State::Waiting)?;
        device.fill()?;
        let mut ana = town.open("Ana")?;
        ana.await_status(|status| status.room == Room::OnlyEmergencies)?;
        ben.deliver("Ana", emergency("Are you safe?"))?;
        ana.deliver("Ben", emergency("The roof is off"))?;
        assert!(device.reserve_bytes()? >= EMERGENCY_BYTES - (512 << 10));
        fs::remove_file(device.0.join("videos"))?;
        ana.await_change(|message| message.text.as_deref() == Some("That is all"))?;
        ana.await_change(|message| message.file.is_some()).map(drop)
    })
}

#[test]
fn a_receipt_with_no_room_keeps_no_emergency_from_being_confirmed() -> Result<()> {
    with_own_mounts("full_device::a_receipt_with_no_room_keeps_no_emergency_from_being_confirmed", || {
        let mut town = Town::new()?;
        let device = Device::mount(&town, 32)?;
        let (mut ana, ben) = town.friends()?;
        drop(ben);
        let chat = ana.say("Ben", "All well")?.id;
        let help = ana.send("Ben", emergency("The roof is off"))?.id;
        for id in [chat, help] {
            ana.await_change(|message| message.id == id && message.state == State::Saved)?;
        }
        // Another program has had some of each loan.
        File::options().write(true).open(device.0.join("app.reserve"))?.set_len(3 << 19)?;
        device.fill()?;
        let mut ben = town.open("Ben")?;
        ben.await_text("All well")?;
        ana.await_change(|message| message.id == help && message.state == State::Delivered)?;
        ana.deliver("Ben", emergency("Hurry"))?;
        fs::remove_file(device.0.join("videos"))?;
        ana.await_change(|message| message.id == chat && message.state == State::Delivered).map(drop)
    })
}

#[test]
fn a_word_that_is_owed_to_a_group_waits_for_room_and_stops_no_emergency() -> Result<()> {
    with_own_mounts(
        "full_device::a_word_that_is_owed_to_a_group_waits_for_room_and_stops_no_emergency",
        || {
            let mut town = Town::new()?;
            let device = Device::mount(&town, 32)?;
            let (mut ana, mut ben) = town.friends()?;
            ana.make_group("Family", &["Ben"])?;
            ana.deliver("Family", text("Hello"))?;
            // The end of a block owes him a probe, which is due a few seconds later.
            [Trust::Blocked, Trust::Accepted].into_iter().try_for_each(|trust| ana.trust("Ben", trust))?;
            drop(ana);
            File::options().write(true).open(device.0.join("app.reserve"))?.set_len(EMERGENCY_BYTES)?;
            device.fill()?;
            let mut ana = town.open("Ana")?;
            std::thread::sleep(std::time::Duration::from_secs(6));
            device.fill()?;
            ben.deliver("Ana", emergency("The dam has burst"))?;
            ana.deliver("Ben", emergency("The roof is off"))
        },
    )
}

#[test]
fn a_long_history_is_upgraded_on_a_full_device() -> Result<()> {
    with_own_mounts("full_device::a_long_history_is_upgraded_on_a_full_device", || {
        let town = Town::dark()?;
        let device = Device::mount(&town, 128)?;
        let database = harbor_engine::Database::open(crate::old_store::install(&town, 6, "Ana")?)?;
        database.execute_batch(
            "WITH RECURSIVE each (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM each WHERE n < 60000)
            INSERT INTO message (revision, contact, label, state, at_ms, written_at_ms, text)
            SELECT -n, key, n, 'delivered', 0, 0, 'See you' FROM each, contact WHERE name = 'Ben'",
        )?;
        fs::write(device.0.join("app.reserve"), vec![1; 2 * EMERGENCY_BYTES as usize])?;
        device.fill()?;
        let mut ana = town.open("Ana")?;
        ana.send("Ben", emergency("The roof is off"))?;
        assert_eq!(ana.texts("Ben")?.pop().as_deref(), Some("The roof is off"));
        drop(ana);
        fs::remove_file(device.0.join("videos"))?;
        drop(town.open("Ana")?);
        Ok(database.execute_batch("SELECT 1 FROM message INDEXED BY message_in_thread LIMIT 0")?)
    })
}

#[test]
fn a_full_device_reads_and_calls_for_help_and_loses_nothing() -> Result<()> {
    with_own_mounts("full_device::a_full_device_reads_and_calls_for_help_and_loses_nothing", play)
}

fn play() -> Result<()> {
    let mut town = Town::dark()?;
    let mut desk = town.staff("Dispatch")?;
    town.start_with_desks()?;
    desk.order(town.update())?;
    let (device, hog) = (town.path("Ana"), town.path("Ana/videos"));
    let _mounted = Device::mount(&town, 32)?;
    let (ana, mut ben) = town.friends()?;
    ben.deliver("Ana", text("All well"))?;
    drop(ana);
    fill(&hog)?;

    let mut ana = town.open("Ana")?;
    assert_eq!(ana.texts("Ben")?, ["All well"]);
    ana.deliver("Ben", emergency("The roof is off"))?;
    ben.deliver("Ana", text("Coming"))?;
    assert_eq!(cause(ana.send("Ben", file("roof.jpg", b"tiles"))), Some(Cause::Invalid));
    let map = ben.send("Ana", file("map.pdf", &[7; 9000]))?.id;

    while ana.0.status().room != Room::OnlyEmergencies {
        fill(&hog)?;
        let _ = ana.say("Ben", "Chatter");
    }
    assert_eq!(cause(ana.say("Ben", "More chatter")), Some(Cause::Invalid));
    fill(&hog)?;
    ana.deliver("Ben", emergency("Hurry"))?;
    // Some of these find the device full, and are made again after the client has been opened anew.
    for words in (0..5).map(|number| format!("{number} {}", "Water ".repeat(30))) {
        fill(&hog)?;
        ana.call_for_help(&words)?;
        desk.await_text(&words)?;
    }

    // Even with the reserve gone, what is there can be read, and nothing is confirmed that is not.
    drop(ana);
    fs::write(device.join("app.reserve"), [])?;
    fill(&hog)?;
    let unstored = ben.say("Ana", "Unstored")?.id;
    let mut ana = town.open("Ana")?;
    assert_eq!(cause(ana.send("Ben", emergency("Lost"))), Some(Cause::Storage));
    assert_eq!(ana.texts("Ben")?.pop().as_deref(), Some("Hurry"));
    let (mut unconfirmed, mut before) = (Vec::new(), None);
    loop {
        let page: Vec<Message> = ben.0.call(&Command::Messages { contact: "Ana".into(), before })?;
        let Some(oldest) = page.first() else { break };
        before = Some(oldest.id);
        unconfirmed.extend(
            page.iter().filter(|it| matches!(it.state, State::Waiting | State::Saved)).map(|it| it.id),
        );
    }
    unconfirmed.sort();
    assert_eq!(unconfirmed, [map, unstored]);

    fs::remove_file(&hog)?;
    ben.await_change(|message| message.id == map && message.state == State::Delivered)?;
    ana.await_change(|message| message.text.as_deref() == Some("Unstored"))?;
    ana.deliver("Ben", file("roof.jpg", b"tiles"))?;
    Ok(())
}
