//! `history.jsonl`: what the apps saw.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use harbor_region::input::{Fields, Names};
use harbor_region::{FileError, word_for};

use crate::lines::{JsonLines, seconds};
use crate::people::resident_names;
use crate::{AppMessage, Digest, Listing, MessageId, Resident, ResidentId};

pub const HISTORY_FILE: &str = "history.jsonl";

#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    /// From the start of the run.
    pub at: Duration,
    pub what: What,
}

#[derive(Clone, Debug, PartialEq)]
pub enum What {
    Accepted {
        id: MessageId,
        pos: u64,
    },
    Refused {
        id: MessageId,
        reason: Reason,
        retry_after: Option<Duration>,
    },
    Delivered {
        id: MessageId,
    },
    /// `pos` is given if the message took a position but was never accepted.
    Expired {
        id: MessageId,
        pos: Option<u64>,
    },
    Shown {
        place: Place,
        digest: Digest,
    },
    Pending(Place),
    Missing(Place),
    /// Only on devices that keep their own time: a clock that none bears out says that the lifetime has passed, or no
    /// longer does. A gap is then `Pending` again.
    Overdue {
        id: MessageId,
        is_so: bool,
    },
    GapOverdue(Place),
    /// The sender's app says that it can't tell how long this message has waited, until any `Overdue`.
    Untimed {
        id: MessageId,
    },
    /// The recipient's app says so of a gap.
    GapUntimed(Place),

    /// A later check-in has taken this one's place.
    Replaced {
        id: MessageId,
    },
    /// A copy of a post was stopped before a node had saved it, as its recipient was removed.
    Stopped {
        id: MessageId,
    },
    /// The gap is a check-in that was replaced, so the app hides it.
    Skipped(Place),

    /// An app has been given this post. Its copies follow.
    Posted {
        id: MessageId,
    },
    Wrote(Box<AppMessage>),
    Listed(Box<Listing>),

    /// The digest is of the caller's own words.
    Called {
        id: MessageId,
        desk: ResidentId,
        digest: Digest,
    },
    /// The caller's app knows that a desk shows the call.
    Answered {
        id: MessageId,
    },
    Alerted {
        id: MessageId,
        resident: ResidentId,
        digest: Digest,
    },

    /// The register has this resident's record.
    Registered(ResidentId),
    /// It has answered the first's look-up of the second, and has brought that one's record.
    LookedUp(ResidentId, ResidentId),
    Found(ResidentId, ResidentId),

    /// A restored app found it unsent in its backup, and will not send it.
    Withheld {
        id: MessageId,
    },
    /// The gap proved to be a copy of a message that is shown elsewhere.
    Vacant(Place),
    /// A divider between what two copies of the sender's app wrote.
    Forked(Place),
    /// A new line stands directly above the one at this position.
    Above(Place, u64),
    /// The app of `to` says that it, or that of `from`, went back to a backup.
    Restored {
        from: ResidentId,
        to: ResidentId,
    },
    /// These two mark exactly where the timeline's steps fell among the app's events.
    BackupApp(ResidentId),
    RestoreApp(ResidentId),
}

/// A place among the messages from one resident to another, counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    pub from: ResidentId,
    pub to: ResidentId,
    pub pos: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Overload,
    Quota,
    Invalid,
}

const REASONS: [(&str, Reason); 3] =
    [("overload", Reason::Overload), ("quota", Reason::Quota), ("invalid", Reason::Invalid)];

/// Writes events, which the caller gives in order of time.
pub struct HistoryWriter<W: Write> {
    out: BufWriter<W>,
    /// Each resident's name as a JSON string.
    names: Vec<String>,
}

impl HistoryWriter<File> {
    /// Starts the history in the folder `out`, which is made if need be.
    pub fn create(out: &Path, residents: &[Resident]) -> io::Result<Self> {
        std::fs::create_dir_all(out)?;
        Ok(Self::new(File::create(out.join(HISTORY_FILE))?, residents))
    }
}

impl<W: Write> HistoryWriter<W> {
    pub fn new(out: W, residents: &[Resident]) -> Self {
        let names = residents.iter().map(|resident| serde_json::Value::from(&*resident.name).to_string());
        Self { out: BufWriter::with_capacity(1 << 16, out), names: names.collect() }
    }

    pub fn write(&mut self, event: &Event) -> io::Result<()> {
        write!(self.out, "{{\"t\":{}.{:06}", event.at.as_secs(), event.at.subsec_micros())?;
        match &event.what {
            What::Accepted { id, pos } => self.about("accepted", id, Some(*pos))?,
            What::Refused { id, reason, retry_after } => {
                self.about("refused", id, None)?;
                write!(self.out, ",\"reason\":\"{}\"", word_for(&REASONS, *reason))?;
                if let Some(wait) = retry_after {
                    write!(self.out, ",\"retry_after_s\":{}", seconds(*wait))?;
                }
            }
            What::Delivered { id } => self.about("delivered", id, None)?,
            What::Expired { id, pos } => self.about("expired", id, *pos)?,
            What::Shown { place, digest } => {
                self.at("shown", place)?;
                write!(self.out, ",\"sha256\":\"{digest}\"")?;
            }
            What::Pending(place) => self.at("pending", place)?,
            What::Missing(place) => self.at("missing", place)?,
            What::Overdue { id, is_so } => {
                self.about(if *is_so { "overdue" } else { "in_time" }, id, None)?
            }
            What::Untimed { id } => self.about("untimed", id, None)?,
            What::GapOverdue(place) => self.at("gap_overdue", place)?,
            What::GapUntimed(place) => self.at("gap_untimed", place)?,
            What::Stopped { id } => self.about("stopped", id, None)?,
            What::Replaced { id } => self.about("replaced", id, None)?,
            What::Skipped(place) => self.at("skipped", place)?,
            What::Posted { id } => self.about("posted", id, None)?,
            What::Wrote(message) => self.wrote(message)?,
            What::Listed(listing) => self.listed(listing)?,
            What::Called { id, desk, digest } => self.seen_by("called", id, ("desk", *desk), digest)?,
            What::Answered { id } => self.about("answered", id, None)?,
            What::Alerted { id, resident, digest } => {
                self.seen_by("alerted", id, ("resident", *resident), digest)?
            }
            What::Registered(resident) => self.on_app("registered", *resident)?,
            What::LookedUp(from, to) => self.between("looked_up", *from, *to)?,
            What::Found(from, to) => self.between("found", *from, *to)?,
            What::Withheld { id } => self.about("withheld", id, None)?,
            What::Vacant(place) => self.at("vacant", place)?,
            What::Forked(place) => self.at("forked", place)?,
            What::Above(place, below) => {
                self.at("above", place)?;
                write!(self.out, ",\"below\":{below}")?;
            }
            What::Restored { from, to } => self.between("restored", *from, *to)?,
            What::BackupApp(resident) => self.on_app("backup_app", *resident)?,
            What::RestoreApp(resident) => self.on_app("restore_app", *resident)?,
        }
        self.out.write_all(b"}\n")
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }

    fn about(&mut self, word: &str, id: &MessageId, pos: Option<u64>) -> io::Result<()> {
        write!(self.out, ",\"ev\":\"{word}\",\"id\":")?;
        serde_json::to_writer(&mut self.out, id)?;
        pos.map_or(Ok(()), |pos| write!(self.out, ",\"pos\":{pos}"))
    }

    fn seen_by(
        &mut self,
        word: &str,
        id: &MessageId,
        (key, who): (&str, ResidentId),
        digest: &Digest,
    ) -> io::Result<()> {
        self.about(word, id, None)?;
        write!(self.out, ",\"{key}\":{},\"sha256\":\"{digest}\"", self.names[who.index()])
    }

    fn wrote(&mut self, message: &AppMessage) -> io::Result<()> {
        self.seen_by("wrote", &message.id, ("from", message.from), &message.digest)?;
        let (to, lifetime) = (&self.names[message.to.index()], seconds(message.lifetime));
        let [after, post] = [&message.after, &message.post].map(|id| serde_json::json!(id));
        write!(self.out, ",\"to\":{to},\"lifetime_s\":{lifetime},\"after\":{after},\"post\":{post}")
    }

    fn listed(&mut self, Listing { resident, group, name, members, unaware }: &Listing) -> io::Result<()> {
        self.on_app("listed", *resident)?;
        let names =
            |all: &[ResidentId]| Vec::from_iter(all.iter().map(|who| &*self.names[who.index()])).join(",");
        let (name, members, unaware) = (serde_json::json!(name), names(members), names(unaware));
        write!(self.out, ",\"group\":{group},\"name\":{name},\"members\":[{members}],\"unaware\":[{unaware}]")
    }

    fn at(&mut self, word: &str, place: &Place) -> io::Result<()> {
        self.between(word, place.from, place.to)?;
        write!(self.out, ",\"pos\":{}", place.pos)
    }

    fn between(&mut self, word: &str, from: ResidentId, to: ResidentId) -> io::Result<()> {
        let (from, to) = (&self.names[from.index()], &self.names[to.index()]);
        write!(self.out, ",\"ev\":\"{word}\",\"from\":{from},\"to\":{to}")
    }

    fn on_app(&mut self, word: &str, resident: ResidentId) -> io::Result<()> {
        write!(self.out, ",\"ev\":\"{word}\",\"resident\":{}", self.names[resident.index()])
    }
}

/// Streams the events of a history. Programs write it, so keys that mean nothing here are ignored.
pub struct History {
    lines: JsonLines,
    residents: Names,
}

impl History {
    /// Opens the history in the folder `out`.
    pub fn open(out: &Path, residents: &[Resident]) -> Result<Self, FileError> {
        Ok(Self { lines: JsonLines::open(&out.join(HISTORY_FILE))?, residents: resident_names(residents) })
    }
}

impl Iterator for History {
    type Item = Result<Event, FileError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.lines.next(|at, line| {
            let read = line.require("ev")?.word(&EVENTS)?;
            Ok(Event { at, what: read(Line { fields: line, residents: &self.residents })? })
        })
    }
}

type Read = fn(Line) -> Result<What, FileError>;

const EVENTS: [(&str, Read); 31] = [
    ("accepted", |line| Ok(What::Accepted { id: line.id()?, pos: line.pos()? })),
    ("shown", |line| Ok(What::Shown { place: line.place()?, digest: line.digest()? })),
    ("delivered", |line| Ok(What::Delivered { id: line.id()? })),
    ("pending", |line| line.place().map(What::Pending)),
    ("missing", |line| line.place().map(What::Missing)),
    ("overdue", |line| Ok(What::Overdue { id: line.id()?, is_so: true })),
    ("in_time", |line| Ok(What::Overdue { id: line.id()?, is_so: false })),
    ("untimed", |line| Ok(What::Untimed { id: line.id()? })),
    ("gap_overdue", |line| line.place().map(What::GapOverdue)),
    ("gap_untimed", |line| line.place().map(What::GapUntimed)),
    ("stopped", |line| Ok(What::Stopped { id: line.id()? })),
    ("replaced", |line| Ok(What::Replaced { id: line.id()? })),
    ("skipped", |line| line.place().map(What::Skipped)),
    ("posted", |line| Ok(What::Posted { id: line.id()? })),
    ("wrote", |line| line.app_message().map(Box::new).map(What::Wrote)),
    ("listed", |line| line.listing().map(Box::new).map(What::Listed)),
    ("called", |line| {
        Ok(What::Called { id: line.id()?, desk: line.resident("desk")?, digest: line.digest()? })
    }),
    ("answered", |line| Ok(What::Answered { id: line.id()? })),
    ("alerted", |line| {
        Ok(What::Alerted { id: line.id()?, resident: line.resident("resident")?, digest: line.digest()? })
    }),
    ("registered", |line| line.resident("resident").map(What::Registered)),
    ("looked_up", |line| Ok(What::LookedUp(line.resident("from")?, line.resident("to")?))),
    ("found", |line| Ok(What::Found(line.resident("from")?, line.resident("to")?))),
    ("withheld", |line| Ok(What::Withheld { id: line.id()? })),
    ("vacant", |line| line.place().map(What::Vacant)),
    ("forked", |line| line.place().map(What::Forked)),
    ("above", |line| Ok(What::Above(line.place()?, line.position("below")?))),
    ("restored", |line| Ok(What::Restored { from: line.resident("from")?, to: line.resident("to")? })),
    ("backup_app", |line| line.resident("resident").map(What::BackupApp)),
    ("restore_app", |line| line.resident("resident").map(What::RestoreApp)),
    ("expired", |line| {
        Ok(What::Expired { id: line.id()?, pos: line.fields.optional("pos", |_| line.pos())? })
    }),
    ("refused", |line| {
        let retry_after = line.fields.optional("retry_after_s", |wait| wait.seconds(0.0))?;
        Ok(What::Refused {
            id: line.id()?,
            reason: line.fields.require("reason")?.word(&REASONS)?,
            retry_after,
        })
    }),
];

struct Line<'v, 'a> {
    fields: Fields<'v, 'a>,
    residents: &'v Names,
}

impl Line<'_, '_> {
    fn id(&self) -> Result<MessageId, FileError> {
        MessageId::read(self.fields.require("id")?)
    }

    fn digest(&self) -> Result<Digest, FileError> {
        self.fields.require("sha256")?.hex().map(Digest)
    }

    fn pos(&self) -> Result<u64, FileError> {
        self.position("pos")
    }

    fn position(&self, key: &'static str) -> Result<u64, FileError> {
        self.fields.require(key)?.whole(0..=u32::MAX.into())
    }

    fn resident(&self, key: &'static str) -> Result<ResidentId, FileError> {
        ResidentId::read(self.fields.require(key)?, self.residents)
    }

    fn app_message(&self) -> Result<AppMessage, FileError> {
        Ok(AppMessage {
            id: self.id()?,
            from: self.resident("from")?,
            to: self.resident("to")?,
            digest: self.digest()?,
            lifetime: self.fields.require("lifetime_s")?.seconds(0.0)?,
            after: self.fields.optional("after", MessageId::read)?,
            post: self.fields.optional("post", MessageId::read)?,
        })
    }

    fn listing(&self) -> Result<Listing, FileError> {
        let residents = |key| self.fields.each(key, |name| ResidentId::read(name, self.residents));
        Ok(Listing {
            resident: self.resident("resident")?,
            group: self.fields.require("group")?.whole(0..=crate::group::HIGHEST_GROUP)?,
            name: self.fields.require("name")?.text()?.to_owned(),
            members: residents("members")?,
            unaware: residents("unaware")?,
        })
    }

    fn place(&self) -> Result<Place, FileError> {
        Ok(Place { from: self.resident("from")?, to: self.resident("to")?, pos: self.pos()? })
    }
}
