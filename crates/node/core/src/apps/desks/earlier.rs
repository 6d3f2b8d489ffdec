//! The records in which 0.4.0 kept desks' calls: one for each open word, and one for each dispatcher's marks of a word.
//!
//! Marks were in *letters*, which a dispatcher had sealed for herself. Those go among the call's replies, where her app
//! finds them and signs the marks.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use harbor_calls::{Call, Mark, Marks, Name, Statement, Stop, Word};
use harbor_store::Key;
use serde::Deserialize;

use crate::apps::calls::dispatcher;
use crate::context::Context;
use crate::custody::record::{SETTLED_V1, STANDBY_V1};

#[derive(Default)]
pub struct Earlier {
    open: Vec<(Option<Key>, Standby)>,
    settled: Vec<Settled>,
    keys: Vec<Key>,
    /// The version of each word's latest marks in any log of this run.
    latest: BTreeMap<Name, u32>,
}

#[derive(Deserialize)]
struct Standby {
    name: Name,
    dispatcher: [u8; 8],
    sealed: Bytes,
    /// Present if they have taken it.
    letter: Option<Bytes>,
    _times: [Duration; 2],
    version: u32,
}

#[derive(Deserialize)]
struct Settled {
    _dispatcher: [u8; 8],
    name: Name,
    _written: Duration,
    version: u32,
    letter: Bytes,
}

impl Earlier {
    pub fn replay(&mut self, key: Option<Key>, bytes: &[u8]) -> bool {
        match bytes.split_first() {
            Some((&STANDBY_V1, rest)) if let Ok(open) = postcard::from_bytes(rest) => {
                self.open.push((key, open))
            }
            Some((&SETTLED_V1, rest)) if let Ok(marks) = postcard::from_bytes(rest) => {
                self.settled.push(marks)
            }
            _ => return false,
        }
        self.keys.extend(key);
        true
    }

    /// With the keys of the records that the calls replace. Another log may be an old backup's, so its open word is left
    /// out if either log has later marks of it, or the table `knows` the word.
    pub fn take_calls<D>(
        &mut self,
        cx: &Context<D>,
        knows: impl Fn(Name) -> bool,
    ) -> (Vec<(Name, Call)>, Vec<Key>) {
        let (mut calls, latest) = (Vec::new(), &mut self.latest);
        for Settled { name, version, letter, .. } in take(&mut self.settled) {
            latest.entry(name).and_modify(|it| *it = version.max(*it)).or_insert(version);
            calls.push((name, Call { replies: [letter].into(), ..Call::default() }));
        }
        let is_current = |(key, open): &(Option<Key>, Standby)| {
            key.is_some() || !knows(open.name) && latest.get(&open.name) <= Some(&open.version)
        };
        calls.extend(
            take(&mut self.open)
                .into_iter()
                .filter(is_current)
                .map(|(_, open)| (open.name, open.into_call(cx))),
        );
        (calls, take(&mut self.keys))
    }
}

impl Standby {
    fn into_call<D>(self, cx: &Context<D>) -> Call {
        let mut desks = cx.routes.graph().plan().region.desks.iter();
        let desk = desks.find(|desk| dispatcher(desk).0 == self.dispatcher).map(|desk| desk.home);
        // At version zero, any mark that she signs takes its place.
        let ([a, b, c, d, ..], mut marks) = (self.dispatcher, Marks::default());
        marks.set([a, b, c, d], Mark::Taken, 0);
        let statements = self.letter.iter().map(|_| Statement::unsigned(marks.clone())).collect();
        Call {
            words: [(self.name, Word { sealed: [self.sealed].into(), unix_s: None, statements })].into(),
            replies: self.letter.into_iter().collect(),
            shown_at: desk.into_iter().collect(),
            ..Call::of_stop(Stop { desk: desk.unwrap_or(cx.me), gateway: cx.me }, 1)
        }
    }
}
