//! Keeping the history of CAP messages in the app's memos.

use harbor_cap::Name;

use super::history::Record;
use crate::api::{Alert, Problem};
use crate::store::Store;

/// Starts the key of a message's memo, which holds its [`Record`] as JSON.
const PREFIX: &str = "cap.2 ";
/// The rest of such a key is a sender and an identifier, and its memo is a thread.
const FIRST_PREFIX: &str = "cap.1 ";
/// A file may run for any length of time, so no age shows that what has replaced it is of no more use.
const MOST_OLD_RECORDS: usize = 1000;
/// A younger record is kept however many there are.
const OLD_S: i64 = 2 * harbor_alert::LONGEST_LIFETIME.as_secs().cast_signed();

/// It forgets the oldest of too many, unless this app still lists one of their threads.
pub fn load(store: &Store, now_s: i64, own: &[Alert]) -> Result<Vec<Record>, Problem> {
    let (listed, mut records) = (|thread| own.iter().find(|alert| alert.thread == thread), Vec::new());
    for (key, memo) in [store.memos_from(FIRST_PREFIX)?, store.memos_from(PREFIX)?].concat() {
        let record = match key.strip_prefix(FIRST_PREFIX) {
            Some(id) => memo.parse().ok().and_then(listed).map(|alert| Record {
                name: Name { id: id.into(), sent_s: None },
                is_test: alert.is_test,
                threads: vec![(alert.thread, 0)],
                outcome: Some((alert.thread, 0)),
                ..Record::default()
            }),
            None => serde_json::from_str(&memo).ok(),
        };
        match record {
            Some(record) => records.push(record),
            None => store.set_memo(&key, "")?,
        }
    }
    let is_old = |it: &Record| {
        now_s >= it.read_s + OLD_S && it.threads.iter().all(|&(thread, _)| listed(thread).is_none())
    };
    let mut old = Vec::from_iter(records.extract_if(.., |it| is_old(it)));
    old.sort_by_key(|it| it.read_s);
    for forgotten in old.drain(..old.len().saturating_sub(MOST_OLD_RECORDS)) {
        store.set_memo(&key(&forgotten), "")?;
    }
    records.append(&mut old);
    Ok(records)
}

pub fn save(store: &Store, record: &Record) -> Result<(), Problem> {
    store.set_own_memo(&key(record), &serde_json::to_string(record).expect("a record has no map"))
}

fn key(record: &Record) -> String {
    format!("{PREFIX}{},{}", record.name.id, record.name.sent_s.unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Database;

    #[test]
    fn only_the_oldest_of_too_many_old_records_are_forgotten() {
        let store = Store::open(Database::open(":memory:").unwrap()).unwrap();
        for read_s in 0..1003 {
            let name = Name { id: format!("office,{read_s}"), sent_s: Some(read_s) };
            save(&store, &Record { name, read_s, ..Record::default() }).unwrap();
        }
        for (now_s, first_s) in [(OLD_S, 0), (2 * OLD_S, 3), (OLD_S, 3)] {
            let records = load(&store, now_s, &[]).unwrap();
            assert_eq!(records.iter().map(|it| it.read_s).min(), Some(first_s));
        }
    }
}
