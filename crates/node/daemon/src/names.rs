//! Connects to `HOST:PORT`, and remembers where the neighbour of each name was, as DNS fails with the internet.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::data::spare;
use crate::problems::{Concern, Problems};

/// A dial waits this long for DNS. A slower answer serves the next dial.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(1);
/// Each address has this head start on the next, as in RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

type Answer = Result<Vec<SocketAddr>, String>;
type Lookup = fn(&str) -> io::Result<Vec<SocketAddr>>;

/// Clones share what they know.
#[derive(Clone)]
pub(crate) struct Names {
    book: Arc<Mutex<Book>>,
    file: PathBuf,
    problems: Problems,
    lookup: Lookup,
}

struct Book {
    last_answered: BTreeMap<String, SocketAddr>,
    /// At most one for a name is under way, as a silent server holds its thread for many seconds.
    lookups: BTreeMap<String, watch::Receiver<Option<Answer>>>,
    concerns: BTreeMap<String, Concern>,
    /// The address that last took a connection, until the neighbour proves to be there.
    unproven: BTreeMap<String, SocketAddr>,
    /// At most one write is under way, as a hung disk holds its thread for good.
    is_writing: bool,
}

impl Names {
    /// What `file` holds is only a hint, so a damaged one counts as empty.
    pub fn open(file: PathBuf, problems: Problems) -> Self {
        let text = std::fs::read_to_string(&file).unwrap_or_default();
        let line =
            |line: &str| line.rsplit_once(' ').and_then(|(name, at)| Some((name.into(), at.parse().ok()?)));
        let last_answered = text.lines().filter_map(line).collect();
        let (lookups, concerns, unproven) = Default::default();
        let book = Book { last_answered, lookups, concerns, unproven, is_writing: false };
        let lookup = |name: &str| Ok(name.to_socket_addrs()?.collect());
        Self { book: Arc::new(Mutex::new(book)), file, problems, lookup }
    }

    pub async fn connect(&self, name: &str) -> io::Result<TcpStream> {
        if let Ok(address) = name.parse::<SocketAddr>() {
            return TcpStream::connect(address).await;
        }
        let answer = self.resolve(name).await;
        let last = self.book().last_answered.get(name).copied();
        self.report(name, &answer, last);
        // The old address stays in the race, as a router without internet may answer for every name.
        let mut addresses = answer.unwrap_or_default();
        addresses.extend(last.filter(|last| !addresses.contains(last)));
        // Such a router may take every connection too, so the addresses take turns at going first.
        let doubted =
            self.book().unproven.get(name).and_then(|it| addresses.iter().position(|other| other == it));
        addresses.rotate_left(doubted.map_or(0, |place| place + 1));
        let attempt = |(turn, address)| async move {
            sleep(ATTEMPT_DELAY * turn).await;
            Ok((address, TcpStream::connect(address).await?))
        };
        let mut attempts: FuturesUnordered<_> = (0..).zip(addresses).map(attempt).collect();
        let mut failure = io::Error::other("the name does not resolve");
        while let Some(outcome) = attempts.next().await {
            match outcome {
                Ok((address, stream)) => {
                    self.book().unproven.insert(name.into(), address);
                    return Ok(stream);
                }
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// Withdraws what was said of names, some of which may be dialled no more.
    pub fn forget_problems(&self) {
        self.book().concerns.clear();
    }

    async fn resolve(&self, name: &str) -> Answer {
        let start = || {
            let (answer, pending) = watch::channel(None);
            let (name, lookup) = (name.to_owned(), self.lookup);
            // Not on the runtime's blocking threads, which the store's syncs need.
            let ask = move || drop(answer.send(Some(lookup(&name).map_err(|error| error.to_string()))));
            let _ = std::thread::Builder::new().spawn(ask);
            pending
        };
        let mut pending = self.book().lookups.entry(name.into()).or_insert_with(start).clone();
        let answer = async { pending.wait_for(Option::is_some).await.ok()?.clone() };
        let answer = timeout(LOOKUP_PATIENCE, answer).await.map_err(|_| "no answer from DNS")?;
        self.book().lookups.remove(name);
        answer.unwrap_or(Err("no thread for the lookup".into()))
    }

    fn report(&self, name: &str, answer: &Answer, last: Option<SocketAddr>) {
        let mut book = self.book();
        let concern = book.concerns.entry(name.into()).or_insert_with(|| self.problems.concern("name", name));
        match (answer, last) {
            (Ok(_), _) => concern.clear(),
            (Err(_), Some(last)) => {
                concern.raise(format_args!("it does not resolve; using {last}, as before"))
            }
            (Err(error), None) => concern.raise(format_args!("it does not resolve: {error}")),
        }
    }

    /// A link has come up on a connection to this address.
    pub fn remember(&self, name: &str, address: SocketAddr) {
        if name.parse::<SocketAddr>().is_ok() {
            return;
        }
        self.book().unproven.remove(name);
        self.book().last_answered.insert(name.into(), address);
        if !std::mem::replace(&mut self.book().is_writing, true) {
            let names = self.clone();
            tokio::task::spawn_blocking(move || names.write());
        }
    }

    fn write(&self) {
        loop {
            let known = self.book().last_answered.clone();
            let text: String = known.iter().map(|(name, address)| format!("{name} {address}\n")).collect();
            // The store reports a disk that takes no writes, and the next connection tries again.
            let _ = spare::write(&self.file, text.as_bytes());
            let mut book = self.book();
            if book.last_answered == known {
                return book.is_writing = false;
            }
        }
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.book.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn loopback(name: &str) -> io::Result<Vec<SocketAddr>> {
        let port = name.trim_start_matches("hill.test:").parse().map_err(io::Error::other)?;
        Ok(vec![(Ipv4Addr::LOCALHOST, port).into()])
    }

    #[tokio::test]
    async fn a_name_that_fails_lies_or_hangs_is_dialled_where_it_last_answered() -> anyhow::Result<()> {
        let (folder, hill) = (tempfile::tempdir()?, tokio::net::TcpListener::bind("127.0.0.1:0").await?);
        let (file, name) =
            (spare::addresses(folder.path()), format!("hill.test:{}", hill.local_addr()?.port()));
        let start = |lookup| Names { lookup, ..Names::open(file.clone(), Problems::default()) };
        let fails: Lookup = |_| Err(io::Error::other("no such name"));
        let lies: Lookup = |_| Ok(vec![(Ipv4Addr::LOCALHOST, 0).into()]);
        let hangs: Lookup = |_| loop {
            std::thread::park();
        };

        let names = start(fails);
        assert!(names.connect(&name).await.is_err());
        assert!(names.problems.list()[0].cause.contains("no such name"));
        let names = Names { lookup: loopback, ..names };
        names.remember(&name, names.connect(&name).await?.peer_addr()?);
        assert_eq!(names.problems.list(), []);
        while !file.exists() {
            sleep(Duration::from_millis(10)).await;
        }

        for (lookup, problems) in [(fails, 1), (lies, 0), (hangs, 1)] {
            let restarted = start(lookup);
            assert_eq!(restarted.connect(&name).await?.peer_addr()?, hill.local_addr()?);
            assert_eq!(restarted.problems.list().len(), problems);
        }
        Ok(())
    }

    #[tokio::test]
    async fn a_stranger_who_takes_connections_does_not_replace_the_neighbour() -> anyhow::Result<()> {
        let bind = || tokio::net::TcpListener::bind("127.0.0.1:0");
        let (folder, hill, router) = (tempfile::tempdir()?, bind().await?, bind().await?);
        let name = format!("hill.test:{}", router.local_addr()?.port());
        let names =
            Names { lookup: loopback, ..Names::open(spare::addresses(folder.path()), Problems::default()) };
        names.remember(&name, hill.local_addr()?);
        let mut reached = Vec::new();
        for _ in 0..4 {
            reached.push(names.connect(&name).await?.peer_addr()?);
        }
        assert!(reached.contains(&hill.local_addr()?) && reached.contains(&router.local_addr()?));
        assert_eq!(names.book().last_answered[&name], hill.local_addr()?);
        Ok(())
    }
}
