//! The office's rounds.
//!
//! Each step can be repeated. A line of the app is erased only once the ledger has it, an arrival is finished only once a
//! node has saved its answer, and each message has a label that follows from what it says. So a crash loses nothing, and
//! repeats at most the letter that was leaving.
//!
//! `postcards` takes them and sends them, `answers` and `texts` pass those in, `peers` keeps other offices told, and `searches`
//! looks people up for those outside.

mod answers;
mod peers;
mod postcards;
mod searches;
mod texts;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use harbor_desktop::api::{Cause, Command, Content, Item, Label, Message, Problem, State};
use harbor_desktop::{Folder, Session};
use phonenumber::{Mode, country};
use tracing::{info, warn};

use crate::ledger::{Ledger, OPEN_S};
use crate::settings::Country;
use crate::way::{Kind, Way};
use crate::{Outbox, Settings, mail, now_s, number_of, sms};

const ROUND: Duration = Duration::from_millis(500);
/// For the news that other offices have left, which may say that a postcard has gone already.
const COLLECTING: Duration = Duration::from_secs(20);
/// After the network has refused a message or let it expire.
const RESEND_AFTER: Duration = Duration::from_secs(300);
const TIDY_EVERY: Duration = Duration::from_secs(3600);

struct Outlet {
    way: Box<dyn Way>,
    next_poll: Instant,
    /// Nothing is tried until then.
    rests_until: Instant,
    down_at: Option<Instant>,
    /// Why it last could not send, and could not fetch.
    troubles: [Option<String>; 2],
}

pub struct Office {
    session: Session,
    ledger: Ledger,
    settings: Settings,
    /// By [`Kind`].
    outlets: [Option<Outlet>; 2],
    /// The app's revision, as far as its lines have been dealt with in this run.
    seen: i64,
    /// Our messages that have failed, and when each goes again.
    failed: BTreeMap<i64, Instant>,
    searches: searches::Progress,
    started: Instant,
    next_tidy: Instant,
    has_collected: bool,
}

impl Office {
    /// `folder` is an app's, which has an identity.
    pub fn open(folder: &Path, settings: Settings) -> anyhow::Result<Self> {
        let session = Self::session(folder)?;
        let ledger = Ledger::open(folder)?;
        let mail = settings.mail.clone().map(mail::Account::new).transpose()?;
        let sms = settings.sms.clone().map(|it| sms::Gateway::start(it, folder)).transpose()?;
        Ok(Self::new(
            session,
            ledger,
            settings,
            [mail.map(|it| Box::new(it) as _), sms.map(|it| Box::new(it) as _)],
        ))
    }

    /// One that sends only to this outbox.
    pub fn for_practice(folder: &Path, outbox: &Outbox) -> anyhow::Result<Self> {
        let settings = Settings {
            country: Some(Country(country::Id::US)),
            look_ups: true,
            poll_s: 1,
            ..Settings::default()
        };
        let ways = Kind::ALL.map(|kind| Some(outbox.way(kind)));
        Ok(Self::new(Self::session(folder)?, Ledger::open(folder)?, settings, ways))
    }

    fn session(folder: &Path) -> anyhow::Result<Session> {
        let mut session = Session::open_for(&Folder::open(folder)?, false)?;
        session.me()?;
        session.stay();
        Ok(session)
    }

    fn new(session: Session, ledger: Ledger, settings: Settings, ways: [Option<Box<dyn Way>>; 2]) -> Self {
        let now = Instant::now();
        let outlet =
            |way| Outlet { way, next_poll: now, rests_until: now, down_at: None, troubles: [None, None] };
        Self {
            session,
            ledger,
            settings,
            outlets: ways.map(|way| way.map(outlet)),
            seen: 0,
            failed: BTreeMap::new(),
            searches: searches::Progress::default(),
            started: now,
            next_tidy: now,
            has_collected: false,
        }
    }

    /// Whether the app's plan lists it. Residents write to no other.
    pub fn is_listed(&self) -> bool {
        self.session.me().is_ok_and(|me| self.session.status().post_offices.contains(&me.key))
    }

    /// It waits up to half a second for something to do. After an error, as from a full disk, another round may be made.
    pub fn make_round(&mut self) -> anyhow::Result<()> {
        self.has_collected = self.has_collected
            || self.started.elapsed() > COLLECTING
            || self.session.call(&Command::Collect)?;
        let (mut after, deadline) = (self.seen, Instant::now() + ROUND);
        let mut lines = self.session.next_changes(None, &mut after, Some(deadline))?;
        while let Some(last) = lines.last().map(|it| it.revision) {
            lines.iter().try_for_each(|line| self.deal_with(line))?;
            self.seen = last;
            lines = self.session.call(&Command::Changes { contact: None, after: last })?;
        }
        for kind in Kind::ALL {
            if self.has_collected {
                self.send_letters(kind)?;
            }
            self.take_arrivals(kind)?;
        }
        self.tell_and_share()?;
        self.answer_searches()?;
        self.send_failed_again()?;
        if Instant::now() >= self.next_tidy {
            self.next_tidy = Instant::now() + TIDY_EVERY;
            self.ledger.forget_old()?;
            self.end_old_searches()?;
        }
        Ok(())
    }

    /// Any other mail stays in the app, for its owner to read.
    fn deal_with(&mut self, line: &Message) -> anyhow::Result<()> {
        let is_with_peer = self.peers().contains(&line.contact);
        let is_ours =
            is_with_peer || matches!(line.item, Some(Item::PostFate { .. } | Item::PostAnswer { .. }));
        match (line.state, &line.item) {
            (State::Received, Some(item @ Item::Postcard { .. })) => self.take_postcard(line, item)?,
            (State::Received, Some(Item::OpenPostcards { name, language, postcards })) => {
                postcards.iter().try_for_each(|it| self.recall(line, [name, language], it))?
            }
            (State::Received, None) if is_with_peer && self.take_news(line)? => {}
            (State::Delivered, _) if is_ours => {}
            (State::Expired | State::Refused | State::Withheld, _) if is_ours && line.overdue.is_none() => {
                if !line.is_resent && self.is_worth_resending(line)? {
                    self.failed.insert(line.id, Instant::now() + RESEND_AFTER);
                    return Ok(());
                }
            }
            _ => return Ok(()),
        }
        self.failed.remove(&line.id);
        self.session.call(&Command::Erase { message: line.id })
    }

    /// A resident may be away for longer than a message lives.
    fn is_worth_resending(&self, line: &Message) -> anyhow::Result<bool> {
        Ok(match line.item {
            Some(Item::PostAnswer { number, .. }) => {
                self.ledger.is_charged(answers::PASSED, &number.to_string())?
            }
            Some(Item::PostFate { number, .. }) => {
                let postcard = self.ledger.postcard(&postcards::token(&line.contact, number))?;
                postcard.is_some_and(|it| now_s() - it.taken_s < OPEN_S)
            }
            _ => false,
        })
    }

    fn send_failed_again(&mut self) -> anyhow::Result<()> {
        for (message, _) in Vec::from_iter(self.failed.extract_if(.., |_, due| *due <= Instant::now())) {
            self.try_call::<Message>(&Command::SendAgain { message })?;
        }
        Ok(())
    }

    /// `None` if the app will never do it, as for a resident whom the owner has blocked.
    fn try_call<T: serde::de::DeserializeOwned>(&mut self, command: &Command) -> anyhow::Result<Option<T>> {
        let has_room = self.session.status().room == harbor_desktop::api::Room::Ample;
        match self.session.call(command) {
            Err(error)
                if has_room
                    && error.downcast_ref::<Problem>().is_some_and(|it| it.cause != Cause::Storage) =>
            {
                warn!("the app has refused: {error}");
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// However often it is asked for one `about`, it sends once.
    fn write(&mut self, card: &str, about: &[&str], content: Content) -> anyhow::Result<Option<Message>> {
        // A postcard is no secret from a walk-up page's gateway either.
        self.try_call::<()>(&Command::Agree { contact: card.into() })?;
        let label = Label(number_of(about).cast_signed());
        self.try_call(&Command::Send { contact: card.into(), label, content })
    }

    /// In the one spelling that the ledger has. `None` if there can be no such number.
    fn address(&self, dialled: &str) -> Option<String> {
        if Kind::of(dialled) == Kind::Email {
            return Some(dialled.to_lowercase()).filter(|it| it.parse::<lettre::Address>().is_ok());
        }
        let number = phonenumber::parse(self.settings.country.map(|it| it.0), dialled).ok()?;
        Some(number.format().mode(Mode::E164).to_string())
    }

    fn region(&self) -> String {
        self.session.status().region.clone().unwrap_or_default()
    }
}

impl Outlet {
    /// An outage is told once, and so is its end.
    fn note(&mut self, kind: Kind, is_fetching: bool, trouble: Option<String>) {
        let (deed, kind) = (if is_fetching { "fetch" } else { "send" }, kind.name());
        let known = &mut self.troubles[usize::from(is_fetching)];
        match &trouble {
            _ if trouble == *known => {}
            Some(cause) => warn!("cannot {deed} {kind}s, and will keep trying: {}", cause.escape_debug()),
            None => info!("can {deed} {kind}s again"),
        }
        *known = trouble;
    }
}
