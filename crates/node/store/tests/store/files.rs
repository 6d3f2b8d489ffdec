//! The store on real files.

use std::io::ErrorKind;

use harbor_store::{Config, Disk, FileDisk, Store};

use crate::{Records, record};

const CONFIG: Config = Config { quota_bytes: 1 << 20, seed: 1 };

fn settle(store: &mut Store<FileDisk>) {
    let mut now_ms = 0;
    while let Some(deadline_ms) = store.deadline_ms() {
        now_ms = deadline_ms.max(now_ms);
        if store.drive(now_ms) {
            store.disk_mut().begin_sync().run().expect("the sync succeeds");
            store.handle_sync(now_ms, true);
        }
    }
}

#[test]
fn records_outlive_the_process_and_files_shrink() {
    let parent = tempfile::tempdir().unwrap();
    let folder = parent.path().join("store");
    let mut store = Store::open(FileDisk::open(&folder).unwrap(), CONFIG, |_, _| {}).unwrap();
    std::fs::write(folder.join("notes.log"), "not the store's").unwrap();
    let mut records: Records = (0..1_000)
        .map(|number| record(number, 150))
        .map(|bytes| (store.put(&bytes).unwrap(), bytes))
        .collect();
    settle(&mut store);
    records.extract_if(.., |key, _| key.0 % 4 != 0).for_each(|(key, _)| store.remove(key));
    settle(&mut store);

    // A sync that is reported as failed makes the store cut its file and write again.
    records.insert(store.put(b"written twice").unwrap(), b"written twice".to_vec());
    assert!(store.drive(0));
    drop(store.disk_mut().begin_sync());
    store.handle_sync(0, false);
    settle(&mut store);
    drop(store);

    let mut found = Records::new();
    let replay = |key, bytes: &[u8]| drop(found.insert(key, bytes.to_vec()));
    let mut store = Store::open(FileDisk::open(&folder).unwrap(), CONFIG, replay).unwrap();
    assert_eq!((&found, store.stats().damaged_bytes), (&records, 0));
    for (key, bytes) in records {
        assert_eq!(store.get(key).unwrap(), bytes);
        store.remove(key);
    }
    settle(&mut store);
    assert!(store.disk_mut().list().unwrap().iter().map(|(_, len)| len).sum::<u64>() < 17 << 10);
    assert!(folder.join("notes.log").exists());
}

#[test]
fn two_nodes_cannot_share_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    let first = FileDisk::open(folder.path()).unwrap();
    assert_eq!(FileDisk::open(folder.path()).unwrap_err().kind(), ErrorKind::ResourceBusy);
    drop(first);
    FileDisk::open(folder.path()).unwrap();
}
