//! Reading the history. Each read takes one page through an index, so a long conversation opens as fast
//! as a short one.

use harbor_bundle::ResidentKey;
use harbor_region::NodeId;
use rusqlite::{Params, Row};

use super::groups::THREAD;
use super::order::PLACE;
use super::queue::CALLERS;
use super::{Spelt, Store};
use crate::api::{Attention, Call, Folded, Item, Label, Message, PAGE_ROWS, Stage, State};
use crate::words::Query;

/// An emergency text may go to several people at once, and has been confirmed if any of them has it.
const MOST_COPIES: i64 = 32;

/// A gap that a group shares outlasts the clearing of its sender's own conversation, and is only hidden there.
const IS_SHOWN: &str = "state != 'vacant' AND NOT (state IN ('missing', 'elsewhere', 'discarded', 'restored')
    AND awaited_in IS NOT NULL AND EXISTS (SELECT 1 FROM contact WHERE key = message.contact AND cleared > revision))";

/// How long ago the oldest was written that a node has and its recipient has not confirmed.
#[derive(Clone, Copy, Default)]
pub struct Waits {
    pub text_s: u64,
    pub emergency_s: u64,
}

impl Store {
    /// The last `count` lines above the one with this id, from the top.
    pub fn messages(
        &self,
        key: &ResidentKey,
        before: Option<i64>,
        count: usize,
    ) -> rusqlite::Result<Vec<Message>> {
        let clause = format!("{THREAD} = ? AND {PLACE} < ? AND {IS_SHOWN} ORDER BY {PLACE} DESC LIMIT ?");
        let before = self.place_of(before.unwrap_or(i64::MAX))?;
        let mut messages = self.messages_where(&clause, (hex::encode(key.0), &before, count as i64))?;
        messages.reverse();
        self.add_shared_gaps(key, &mut messages, |place| *place < *before)?;
        self.add_signed_calls(key, &mut messages, |place| *place < *before)?;
        Ok(messages.split_off(messages.len().saturating_sub(count)))
    }

    pub fn messages_from(&self, key: &ResidentKey, first: i64) -> rusqlite::Result<Vec<Message>> {
        let clause = format!("{THREAD} = ? AND {PLACE} >= ? AND {IS_SHOWN} ORDER BY {PLACE} LIMIT ?");
        let first = self.place_of(first)?;
        let mut messages = self.messages_where(&clause, (hex::encode(key.0), &first, PAGE_ROWS as i64))?;
        self.add_shared_gaps(key, &mut messages, |place| *place >= *first)?;
        self.add_signed_calls(key, &mut messages, |place| *place >= *first)?;
        messages.truncate(PAGE_ROWS);
        Ok(messages)
    }

    pub fn changes(&self, key: Option<ResidentKey>, after: i64) -> rusqlite::Result<Vec<Message>> {
        let clause = format!(
            "revision > ?1 AND (?2 IS NULL OR +{THREAD} = ?2 OR instr(awaited_in, ?2) OR call ->> 'sender' = ?2)
            ORDER BY revision LIMIT ?3"
        );
        let params =
            (self.known_revision(after)?.max(0), key.map(|key| hex::encode(key.0)), PAGE_ROWS as i64);
        let lines = self.messages_where(&clause, params)?;
        let Some(key) = key else { return Ok(lines) };
        lines.into_iter().map(|line| self.as_seen_in(&key, line)).collect()
    }

    pub fn message(&self, id: i64) -> rusqlite::Result<Option<Message>> {
        Ok(self.messages_where("id = ?", [id])?.pop())
    }

    /// One that has been erased is a vacant line.
    pub fn message_labelled(&self, label: Label) -> rusqlite::Result<Option<Message>> {
        if let Some(message) = self.messages_where("label = ?", [label.0])?.pop() {
            return Ok(Some(message));
        }
        let Some(id) = self.value("SELECT message FROM erased_label WHERE label = ?", [label.0])? else {
            return Ok(None);
        };
        Ok(Some(self.message(id)?.filter(|it| it.state == State::Vacant).unwrap_or_else(|| cleared(id))))
    }

    pub fn has_emergency(&self, key: &ResidentKey) -> rusqlite::Result<bool> {
        let sql = "SELECT id FROM message WHERE contact = ? AND is_emergency LIMIT 1";
        Ok(self.value::<i64>(sql, [hex::encode(key.0)])?.is_some())
    }

    pub fn label_of(&self, id: i64) -> rusqlite::Result<Option<Label>> {
        Ok(self.value("SELECT label FROM message WHERE id = ?", [id])?.flatten().map(Label))
    }

    /// The emergencies that came here: all in order of arrival, or else the handled, the latest first.
    pub fn emergencies(&self, only_handled: bool, skip: u32) -> rusqlite::Result<Vec<Message>> {
        let rest =
            if only_handled { "AND NOT is_open ORDER BY handled_at_ms DESC, id" } else { "ORDER BY id" };
        let clause = format!("is_emergency AND state = 'received' {rest} LIMIT ? OFFSET ?");
        self.messages_where(&clause, (PAGE_ROWS as i64, skip))
    }

    /// The newest first. There is no index of words, as it would keep traces of what has been erased.
    pub fn search(&self, query: &Query, skip: u32) -> rusqlite::Result<Vec<Message>> {
        // A call is found by dispatchers' notes too.
        let sql = "SELECT id, coalesce(text, file ->> 'name', '') || iif(instr(call, '\"note\"'),
            (SELECT ' ' || coalesce(group_concat(value ->> '$.act.text', ' '), '') FROM json_each(call, '$.log')), '')
            FROM message WHERE state != 'folded' ORDER BY id DESC";
        let mut scan = self.db.prepare_cached(sql)?;
        let hits =
            scan.query_map([], |row| query.finds(row.get_ref(1)?.as_str()?).then(|| row.get(0)).transpose())?;
        let ids = hits.filter_map(Result::transpose).skip(skip as usize).take(PAGE_ROWS);
        ids.filter_map(|id| id.and_then(|id| self.message(id)).transpose()).collect()
    }

    pub(super) fn messages_where(&self, clause: &str, params: impl Params) -> rusqlite::Result<Vec<Message>> {
        let sql = format!(
            "SELECT id, revision, {THREAD}, coalesce(
                (SELECT coalesce(given_name, name) FROM contact WHERE key = coalesce(group_key, message.contact)), ''),
                state, at_ms, travelled_s, is_emergency, text, file, refusal, written_at_ms, is_open,
                handled_at_ms, is_resent, count, is_demoted, is_agreement, call, author,
                (SELECT home FROM contact WHERE key = message.contact), clock_ahead_ms, overdue, may_be_from_block,
                {PLACE} AS shown_place, state = 'restored' AND pos IS NOT NULL AS is_divider, item,
                (SELECT claimed_name FROM contact WHERE key = message.contact) AS claimed_name,
                EXISTS (SELECT 1 FROM contact WHERE key = message.contact AND is_walk_up) AS is_walk_up,
                iif(state = 'saved', coalesce((SELECT min(copy.machines) FROM copy
                    WHERE copy.message = message.id AND copy.state = 'saved'), machines), NULL) AS machines,
                is_confirmed, is_by_former, job, contact AS sender FROM message WHERE {clause}"
        );
        self.rows(&sql, params, |row| {
            let mut message = read_message(row)?;
            if message.is_emergency && message.state == State::Received && message.call.is_none() {
                message.call = Some(self.plain_call(message.is_open, row.get(20)?));
            }
            message.claimed_name = self.unless_a_desks(message.claimed_name);
            if crate::party::is_group(&message.contact) && message.state != State::Vacant {
                message.name = self.unless_a_desks(Some(message.name)).unwrap_or_default();
                message.group = Some(self.group_line(&message.contact, row.get("sender")?, message.id)?);
            }
            if let Some(call) = &mut message.call {
                call.clock_ahead_ms = row.get("clock_ahead_ms")?;
            }
            if let Some(Item::Position { at }) = message.item {
                message.directions = Some(self.directions(at));
            }
            if let Some(at) = message.job.and_then(|job| job.at) {
                message.directions = Some(self.directions(at));
            }
            if message.state == State::Folded {
                let (item, directions) = (message.item.take(), message.directions.take());
                message.folded =
                    Some(Folded { text: message.text.take(), file: message.file.take(), item, directions });
            }
            Ok(message)
        })
    }

    /// What an emergency text says as a call, until it is marked.
    fn plain_call(&self, is_open: bool, home: Option<u32>) -> Call {
        let (gateway, gateway_position) = home.and_then(|home| self.gateway(NodeId(home))).unzip();
        let stage = if is_open { Stage::Shown } else { Stage::Closed };
        Call { stage, gateway, gateway_position, is_unshared: true, ..Call::default() }
    }

    pub fn file(&self, message: i64) -> rusqlite::Result<Option<Vec<u8>>> {
        self.value("SELECT bytes FROM attachment WHERE message = ?", [message])
    }

    /// Files go to the gateway in the order of sending, so this is the one that is going now.
    pub fn first_waiting_file(&self) -> rusqlite::Result<Option<i64>> {
        self.value(
            "SELECT id FROM message WHERE state = 'waiting' AND file IS NOT NULL ORDER BY id LIMIT 1",
            [],
        )
    }

    /// When it was written. No index has those that wait on the device, so only the latest lines are read for them.
    pub fn latest_unconfirmed_emergency_ms(&self) -> rusqlite::Result<Option<i64>> {
        let sql = "SELECT written_at_ms FROM message INDEXED BY message_unconfirmed
                WHERE state = 'saved' AND file IS NULL AND is_emergency
            UNION ALL SELECT written_at_ms FROM (SELECT state, is_emergency, written_at_ms FROM message ORDER BY id DESC LIMIT 256)
                WHERE state = 'waiting' AND is_emergency
            ORDER BY 1 DESC LIMIT 1";
        self.value(sql, [])
    }

    /// A text that a later one has overtaken, as after a block, says nothing of the way to its recipient.
    pub fn waits(&self, key: Option<ResidentKey>) -> rusqlite::Result<Waits> {
        let sql = "SELECT min(written_at_ms) FILTER (WHERE id > coalesce((SELECT id FROM message
                    WHERE contact = ?1 AND state = 'delivered' AND NOT is_emergency ORDER BY id DESC LIMIT 1), 0)),
                min(written_at_ms) FILTER (WHERE is_emergency AND (?1 IS NOT NULL
                OR call IS NOT NULL OR NOT EXISTS (SELECT 1 FROM message AS copy WHERE copy.state = 'delivered'
                    AND copy.id BETWEEN message.id - ?2 AND message.id + ?2 AND copy.text = message.text)))
            FROM message INDEXED BY message_unconfirmed
            WHERE state = 'saved' AND file IS NULL AND (?1 IS NULL OR contact = ?1)";
        let since =
            |ms: Option<i64>| ms.map_or(0, |ms| (self.now_ms.get() - ms).max(0).cast_unsigned() / 1000);
        self.db.prepare_cached(sql)?.query_row((key.map(|key| hex::encode(key.0)), MOST_COPIES), |row| {
            Ok(Waits { text_s: since(row.get(0)?), emergency_s: since(row.get(1)?) })
        })
    }

    pub fn attention(&self) -> rusqlite::Result<Attention> {
        let sql = format!(
            "SELECT * FROM (SELECT count(*) FROM message INDEXED BY message_unread WHERE is_unread),
                (SELECT count(*), count(*) FILTER (WHERE is_unread) FROM message INDEXED BY message_open WHERE is_open),
                (SELECT count(*) FILTER (WHERE holder = 0), count(*) FILTER (WHERE holder > 0),
                    count(*) FILTER (WHERE holder = 2 AND has_untaken) FROM ({CALLERS}))"
        );
        self.db.prepare_cached(&sql)?.query_row([], |row| {
            Ok(Attention {
                unread: row.get(0)?,
                open_emergencies: row.get(1)?,
                unseen_emergencies: row.get(2)?,
                new_callers: row.get(3)?,
                taken_callers: row.get(4)?,
                own_callers_with_news: row.get(5)?,
            })
        })
    }
}

/// Of a line that was cleared with its conversation, only the id is known.
pub(super) fn cleared(id: i64) -> Message {
    Message {
        is_confirmed: None,
        is_by_former: false,
        job: None,
        id,
        place: String::new(),
        is_divider: false,
        revision: 0,
        contact: String::new(),
        name: String::new(),
        claimed_name: None,
        is_walk_up: false,
        state: State::Vacant,
        overdue: None,
        may_be_from_block: false,
        folded: None,
        count: 1,
        at_ms: 0,
        written_at_ms: 0,
        travelled_s: 0,
        is_emergency: false,
        machines: None,
        is_demoted: false,
        is_open: false,
        handled_at_ms: None,
        is_resent: false,
        is_agreement: false,
        text: None,
        file: None,
        item: None,
        directions: None,
        refusal: None,
        call: None,
        author: None,
        group: None,
    }
}

fn read_message(row: &Row<'_>) -> rusqlite::Result<Message> {
    Ok(Message {
        id: row.get(0)?,
        place: row.get("shown_place")?,
        is_divider: row.get("is_divider")?,
        revision: row.get(1)?,
        contact: row.get(2)?,
        name: row.get(3)?,
        claimed_name: row.get("claimed_name")?,
        is_walk_up: row.get("is_walk_up")?,
        state: row.get::<_, Spelt<_>>(4)?.0,
        overdue: row.get::<_, Option<Spelt<_>>>("overdue")?.map(|by| by.0),
        may_be_from_block: row.get("may_be_from_block")?,
        is_confirmed: row.get("is_confirmed")?,
        is_by_former: row.get("is_by_former")?,
        job: row.get::<_, Option<Spelt<_>>>("job")?.map(|job| job.0),
        folded: None,
        at_ms: row.get(5)?,
        travelled_s: row.get(6)?,
        is_emergency: row.get(7)?,
        text: row.get(8)?,
        file: row.get::<_, Option<Spelt<_>>>(9)?.map(|file| file.0),
        item: row.get::<_, Option<Spelt<_>>>("item")?.map(|item| item.0),
        directions: None,
        refusal: row.get::<_, Option<Spelt<_>>>(10)?.map(|refusal| refusal.0),
        written_at_ms: row.get(11)?,
        is_open: row.get(12)?,
        handled_at_ms: row.get(13)?,
        is_resent: row.get(14)?,
        count: row.get(15)?,
        machines: row.get("machines")?,
        is_demoted: row.get(16)?,
        is_agreement: row.get(17)?,
        call: row.get::<_, Option<Spelt<_>>>(18)?.map(|call| call.0),
        author: row.get(19)?,
        group: None,
    })
}
