//! Keeping the history of CAP messages in the app's memos.

use harbor_cap::Name;

use super::history::Record;
use crate::api::{Alert, Problem};
use crate::store::Store;

/// Starts the key of a message's memo, which holds its [`Record`] as JSON.
const PREFIX: &str = "cap.2 ";
/// The rest of such a key is a sender and an identifier, and its memo is a thread.
const FIRST_PREFIX: &str = "cap.1 ";
/// By then any file that a message refers to has expired twice over.
const KEPT_S: i64 = 2 * harbor_alert::LONGEST_LIFETIME.as_secs().cast_signed();

/// It forgets those that are old, and none of whose threads this app still lists.
pub fn load(store: &Store, now_s: i64, own: &[Alert]) -> Result<Vec<Record>, Problem> {
    let (listed, mut records) = (|thread| own.iter().find(|alert| alert.thread == thread), Vec::new());
    for (key, memo) in [store.memos_from(FIRST_PREFIX)?, store.memos_from(PREFIX)?].concat() {
        let record = if let Some(id) = key.strip_prefix(FIRST_PREFIX) {
            memo.parse().ok().and_then(listed).map(|alert| Record {
                name: Name { id: id.into(), sent_s: None },
                is_test: alert.is_test,
                threads: vec![(alert.thread, 0)],
                outcome: Some((alert.thread, 0)),
                ..Record::default()
            })
        } else {
            let is_of_use = |it: &Record| {
                now_s < it.read_s + KEPT_S || it.threads.iter().any(|&(thread, _)| listed(thread).is_some())
            };
            serde_json::from_str(&memo).ok().filter(is_of_use)
        };
        match record {
            Some(record) => records.push(record),
            None => store.set_memo(&key, "")?,
        }
    }
    Ok(records)
}

pub fn save(store: &Store, record: &Record) -> Result<(), Problem> {
    let memo = serde_json::to_string(record).expect("a record has no map");
    store.set_own_memo(&format!("{PREFIX}{},{}", record.name.id, record.name.sent_s.unwrap_or(0)), &memo)
}
