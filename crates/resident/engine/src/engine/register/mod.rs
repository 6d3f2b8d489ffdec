//! The app's part in the register of who is safe. It keeps its own rows, and puts them at each gateway that it attaches
//! to, until they are 30 days old.
//!
//! `writing` makes rows, `reading` shows them, `sealed` is what they say, and `list` reads a volunteer's spreadsheet.
//! `missing` has the reports to the desks.

mod list;
mod missing;
mod reading;
mod sealed;
mod writing;

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::ToNode;
use harbor_register::{
    Address, AddressError, Body, FromApp, LIFE, Row, RowId, Standing, ToApp, decode, encode,
};

pub(super) use self::list::read_list;
use super::{Engine, Order};
use crate::api::{Problem, Room};
use crate::store::{Heard, Own, Store};

/// What a gateway's limits have held back is put again this often.
const RETRY_EVERY: Duration = Duration::from_secs(20);
/// More than a node has room for, so that no crowd of false rows keeps a true one out.
const MOST_HEARD_UNDER_NAME: u32 = 1 << 16;

/// On this attachment.
#[derive(Default)]
pub(super) struct Exchange {
    /// What the gateway has said of the rows that are not placed. A look-up is here until it is answered anew.
    standings: BTreeMap<RowId, Standing>,
    next_retry: Instant,
    /// How many lines were about missing people when those were last read, and whom a desk may have yet to look up.
    missing_lines: u32,
    unsought: Vec<(Address, String)>,
}

impl Engine {
    /// The register is no reason to lose a link that an emergency may need. So here and in what follows, a store that
    /// fails is passed over, and the next attachment says it all again.
    pub(super) fn put_all_rows(&mut self) {
        self.register = Exchange::default();
        _ = self.end_old_rows();
        self.store.own_rows().unwrap_or_default().iter().for_each(|own| self.put_row(own));
        self.note_register_change();
    }

    pub(super) fn review_register(&mut self) {
        if self.store.room() != Room::OnlyEmergencies {
            _ = self.seek_missing();
        }
        if self.now < self.register.next_retry {
            return;
        }
        self.register.next_retry = self.now + RETRY_EVERY;
        let refused = self.register.standings.iter().filter(|(_, it)| **it == Standing::Later);
        let refused = Vec::from_iter(refused.filter_map(|(&id, _)| self.store.own_row(id).ok().flatten()));
        refused.iter().for_each(|own| self.put_row(own));
        if self.end_old_rows().unwrap_or(false) || self.status.register.revision == 0 {
            self.note_register_change();
        }
    }

    /// Another county's gateway has another register.
    fn is_at_register(&self) -> bool {
        self.network.gateway().is_some_and(|node| !node.is_abroad())
    }

    fn put_row(&mut self, own: &Own) {
        if self.is_at_register() {
            let token = matches!(own.row.body, Body::Ask(_)).then_some(own.token);
            if token.is_some() {
                self.register.standings.entry(own.row.id()).or_insert(Standing::Held);
            }
            let put = FromApp { row: own.row.clone(), age: self.store.time_since(own.at_ms), token };
            self.orders.push_back(Order::Send(ToNode::Register(encode(&put).into())));
        }
    }

    /// Nodes count only the time for which they run, so a record is taken back too. True if any row has ended.
    fn end_old_rows(&mut self) -> Result<bool, Problem> {
        let mut old = self.store.own_rows()?;
        old.retain(|own| self.store.time_since(own.at_ms) >= LIFE);
        if !old.is_empty() {
            self.replace_rows(&old, Vec::new())?;
        }
        Ok(!old.is_empty())
    }

    pub(super) fn hear_register(&mut self, packet: &[u8]) {
        let Some(items) = decode::<Vec<ToApp>>(packet).filter(|_| self.store.room() != Room::OnlyEmergencies)
        else {
            return;
        };
        let (store, now_ms) = (&self.store, self.wall_ms());
        let stored = store.change_register(|| {
            items.iter().try_for_each(|item| match *item {
                ToApp::Standing(id, standing) => take_standing(store, id, standing),
                ToApp::Row(ref row, age) => take_row(store, row, now_ms - age.min(LIFE).as_millis() as i64),
            })
        });
        for item in items.iter().filter(|_| stored.is_ok()) {
            match *item {
                ToApp::Standing(id, it @ (Standing::Later | Standing::Held)) => {
                    _ = self.register.standings.insert(id, it)
                }
                ToApp::Standing(id, _) => _ = self.register.standings.remove(&id),
                ToApp::Row(..) => {}
            }
        }
        self.note_register_change();
    }

    fn note_register_change(&mut self) {
        let news = &mut self.status.register;
        (news.revision, news.unread) =
            (news.revision + 1, self.store.count_unread_rows().unwrap_or(news.unread));
    }

    fn wall_ms(&self) -> i64 {
        (self.reading.wall.as_micros() / 1000).cast_signed()
    }
}

fn take_standing(store: &Store, id: RowId, standing: Standing) -> rusqlite::Result<()> {
    let Some(own) = store.own_row(id)? else { return Ok(()) };
    match (standing, &own.row.body) {
        (Standing::Ended, _) | (Standing::Placed, Body::End(_)) => store.drop_own_row(&own),
        (Standing::Placed, _) if !own.is_placed => store.keep_own_row(&Own { is_placed: true, ..own }),
        _ => Ok(()),
    }
}

/// An end is kept, as a gateway that has yet to hear of it may show its row again.
fn take_row(store: &Store, row: &Row, at_ms: i64) -> rusqlite::Result<()> {
    let (ours, heard) = (store.own_rows_under(row.name)?, store.heard_with_lock_of(row)?);
    let Some(drawer) = ours.iter().find(|own| own.row.body.draws(&row.body)) else { return Ok(()) };
    for ended in heard.iter().filter(|it| row.body.ends(&it.body)) {
        store.drop_heard_row(ended)?;
    }
    let is_known_to_end = |it: &Row| it.body.ends(&row.body);
    let is_wanted = !heard.iter().chain(ours.iter().map(|it| &it.row)).any(is_known_to_end)
        && store.count_heard_rows(row.name)? < MOST_HEARD_UNDER_NAME
        && (row.body.sealed().is_none() || sealed::opens(&drawer.secret, row));
    let is_read = matches!(row.body, Body::End(_)) || ours.iter().any(|own| own.row == *row);
    if is_wanted { store.keep_heard_row(&Heard { row: row.clone(), at_ms, is_read }) } else { Ok(()) }
}

pub(super) fn address_of(typed: &str) -> Result<Address, Problem> {
    typed.parse().map_err(|error| match error {
        AddressError::Neither => Problem::invalid("this is not a phone number or an email address"),
        AddressError::TooFewDigits => {
            Problem::invalid("this number is too short; give its area code or its country code")
        }
        AddressError::TooManyDigits => Problem::invalid("this has too many digits for one phone number"),
        AddressError::MayLackPlus => {
            Problem::invalid("which country is this number in? Type it with + and the country code")
        }
        AddressError::BadEmail => {
            Problem::invalid("this is not one whole email address, such as ana@example.org")
        }
    })
}
