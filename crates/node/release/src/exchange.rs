//! The one protocol that every release speaks. It carries releases and the word for a switch, and nothing else.
//!
//! It has its own connection to a node's port for links. Each end sends [`GREETING`] and a nonce. Then each message is its
//! length in four bytes, its postcard encoding, and a tag under the region's gossip key. Releases are public and prove
//! themselves, so the tag only keeps strangers from using the link. Both ends say what they hold, and the one that lacks asks.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::MutexGuard;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, sleep_until, timeout};

use crate::signed::CHUNK_BYTES;
use crate::{Held, Release, Shelf};

/// No other protocol on that port begins with its first byte.
pub const GREETING: &[u8; 8] = b"\x02HARBOR1";
const TAG_BYTES: usize = 32;
/// Until a peer has shown that it has the key, and after.
const LARGEST_MESSAGE_BYTES: [usize; 2] = [256, CHUNK_BYTES as usize + 4096];
const PATIENCE: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(150)];
const SAY_EVERY: Duration = Duration::from_secs(60);
/// A shelf that another neighbour is filling, or that could not be written, is tried again after this.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A slower link would need days for a program, so it carries only the word.
const SLOWEST_BYTES_PER_S: u32 = 4000;
/// Mail on a shared link waits behind this much of a chunk.
const SLICE: Duration = Duration::from_millis(50);

/// What an end says of itself, apart from its shelf.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Party {
    /// A command has none.
    pub node: Option<u16>,
    /// The release that it has gone back from after a switch, or 0. No other protocol can then carry that news.
    pub went_back: u16,
    /// How much of the link a program may take, if this end knows.
    pub bytes_per_s: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    pub party: Party,
    pub release: u16,
    pub print: [u8; 8],
    pub switch: u16,
}

#[derive(Serialize, Deserialize)]
enum Message {
    Standing(Standing),
    /// With the milliseconds that are left, so that no node needs a right clock.
    Word(Bytes, u64),
    AskHead,
    Head(Bytes),
    AskChunk(u16, u32),
    Chunk(Bytes),
    /// Its shelf has changed since the question.
    Lacking,
    /// Why it can't take what it was given. The last message.
    Refusal(String),
}

struct Line<S> {
    stream: S,
    unread: BytesMut,
    /// For writing, and for reading, each with its count of messages.
    keys: [([u8; 32], u64); 2],
    heard_at: Instant,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Line<S> {
    async fn open(mut stream: S, gossip: &[u8; 32]) -> anyhow::Result<Self> {
        let [mut ours, mut theirs] = [[0; 24]; 2];
        getrandom::fill(&mut ours)?;
        ours[..GREETING.len()].copy_from_slice(GREETING);
        stream.write_all(&ours).await?;
        let is_read = timeout(PATIENCE[0], stream.read_exact(&mut theirs)).await.is_ok_and(|it| it.is_ok());
        ensure!(
            is_read && theirs.starts_with(GREETING) && theirs != ours,
            "it is not the port for links of a node that takes releases"
        );
        let keys = [[ours, theirs], [theirs, ours]].map(|nonces| {
            (blake3::derive_key("harbor releases 1", &[gossip, nonces.as_flattened()].concat()), 0)
        });
        Ok(Self { stream, unread: BytesMut::new(), keys, heard_at: Instant::now() })
    }

    fn tag(&mut self, way: usize, body: &[u8]) -> blake3::Hash {
        let (key, count) = &mut self.keys[way];
        *count += 1;
        blake3::Hasher::new_keyed(key).update(&count.to_be_bytes()).update(body).finalize()
    }

    async fn send(&mut self, message: &Message, bytes_per_s: Option<u32>) -> anyhow::Result<()> {
        let body = postcard::to_allocvec(message)?;
        let frame = [&(body.len() as u32).to_be_bytes()[..], &body, self.tag(0, &body).as_bytes()].concat();
        let slice_bytes =
            bytes_per_s.map_or(frame.len(), |rate| (f64::from(rate) * SLICE.as_secs_f64()) as usize + 1);
        for slice in frame.chunks(slice_bytes) {
            timeout(PATIENCE[1], self.stream.write_all(slice)).await.context("it has stopped reading")??;
            if let Some(rate) = bytes_per_s {
                sleep(Duration::from_secs_f64(slice.len() as f64 / f64::from(rate))).await;
                self.heard_at = Instant::now();
            }
        }
        Ok(())
    }

    /// It may be cancelled, and called again.
    async fn receive(&mut self) -> anyhow::Result<Message> {
        let is_proven = usize::from(self.keys[1].1 > 0);
        loop {
            if let Some(length) = self.unread.first_chunk().map(|&bytes| u32::from_be_bytes(bytes) as usize) {
                ensure!(length <= LARGEST_MESSAGE_BYTES[is_proven], "it sent too long a message");
                if self.unread.len() >= 4 + length + TAG_BYTES {
                    self.unread.advance(4);
                    let (body, tag) = (self.unread.split_to(length), self.unread.split_to(TAG_BYTES));
                    // Comparing a `blake3::Hash` takes constant time.
                    ensure!(self.tag(1, &body) == tag[..], "it is a node of another region");
                    return Ok(postcard::from_bytes(&body)?);
                }
                self.unread.reserve(4 + length + TAG_BYTES - self.unread.len());
            }
            let patience = PATIENCE[is_proven].saturating_sub(self.heard_at.elapsed());
            let count = timeout(patience, self.stream.read_buf(&mut self.unread))
                .await
                .context("it has fallen silent")??;
            ensure!(count > 0, "it has hung up");
            if is_proven > 0 {
                self.heard_at = Instant::now();
            }
        }
    }
}

/// This end's own failure to store what it was given.
#[derive(Debug)]
pub struct Unstored;

impl std::fmt::Display for Unstored {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("cannot take a release")
    }
}

struct Session<'a, S> {
    line: Line<S>,
    shelf: &'a Arc<Shelf>,
    theirs: Option<Standing>,
    /// Held from the question for a head until the last chunk.
    filling: Option<MutexGuard<'a, ()>>,
    part: Option<(Release, File, u32)>,
    word_given: u16,
    /// Their release that this end's key does not vouch for.
    doubted: u16,
}

/// Runs until the connection fails, or `is_done` says so of this shelf and the other end, whose standing it then returns.
pub async fn run(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    gossip: &[u8; 32],
    shelf: &Arc<Shelf>,
    party: impl Fn() -> Party,
    mut is_done: impl FnMut(&Held, &Standing) -> bool,
) -> anyhow::Result<Standing> {
    let line = Line::open(stream, gossip).await?;
    let mut session =
        Session { line, shelf, theirs: None, filling: None, part: None, word_given: 0, doubted: 0 };
    let (mut changes, mut said) = (shelf.changes(), None::<(Standing, Instant)>);
    loop {
        let held = changes.borrow_and_update().clone();
        let print = held.release.as_ref().map_or([0; 8], |it| it.0.print());
        let ours = Standing { party: party(), release: held.number(), print, switch: held.switch_number() };
        if said.is_none_or(|(last, at)| last != ours || at.elapsed() >= SAY_EVERY) {
            session.line.send(&Message::Standing(ours), None).await?;
            said = Some((ours, Instant::now()));
        }
        let rate = ours.party.bytes_per_s.or(session.theirs.and_then(|it| it.party.bytes_per_s));
        if let Some(theirs) = session.theirs {
            if is_done(&held, &theirs) {
                return Ok(theirs);
            }
            session.offer_word(&held, &theirs).await?;
            if theirs.release > held.number() && rate.is_none_or(|rate| rate >= SLOWEST_BYTES_PER_S) {
                session.ask(&theirs).await?;
            }
        }
        let is_waiting = session.theirs.is_some_and(|it| it.release > held.number());
        let pause = if is_waiting { LOOK_EVERY } else { SAY_EVERY / 4 };
        let message = tokio::select! {
            message = session.line.receive() => message?,
            _ = changes.changed() => continue,
            () = sleep_until((Instant::now() + pause).into()) => continue,
        };
        if let Err(error) = session.hear(message, rate.map(|rate| rate.max(SLOWEST_BYTES_PER_S))).await {
            if error.is::<Unstored>() {
                let _ = session.line.send(&Message::Refusal(format!("{error:#}")), None).await;
            }
            return Err(error);
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Session<'_, S> {
    async fn offer_word(&mut self, held: &Held, theirs: &Standing) -> anyhow::Result<()> {
        let is_new = |number| number > theirs.switch.max(self.word_given);
        let Some((word, due)) = held.word.as_ref().filter(|it| is_new(it.0.switch.number)) else {
            return Ok(());
        };
        self.word_given = word.switch.number;
        let left_ms = due.saturating_duration_since(Instant::now()).as_millis() as u64;
        self.line.send(&Message::Word(word.signed.clone(), left_ms), None).await
    }

    async fn ask(&mut self, theirs: &Standing) -> anyhow::Result<()> {
        if self.filling.is_none() && self.shelf.takes() && theirs.release != self.doubted {
            self.filling = self.shelf.filling.try_lock().ok();
            if self.filling.is_some() {
                self.line.send(&Message::AskHead, None).await?;
            }
        }
        Ok(())
    }

    async fn hear(&mut self, message: Message, rate: Option<u32>) -> anyhow::Result<()> {
        let shelf = self.shelf.clone();
        match message {
            Message::Standing(theirs) => self.theirs = Some(theirs),
            Message::Word(signed, left_ms) if shelf.takes() => {
                // One under another key is no reason to stop taking this key's releases.
                let _ =
                    spawn_blocking(move || shelf.take_word(&signed, Some(Duration::from_millis(left_ms))))
                        .await?;
            }
            Message::Word(..) => {}
            Message::AskHead => {
                let head = shelf.held().release.map_or(Message::Lacking, |it| Message::Head(it.0.head));
                self.line.send(&head, rate).await?;
            }
            Message::AskChunk(number, index) => {
                let chunk = spawn_blocking(move || shelf.chunk(number, index)).await?;
                self.line.send(&chunk.map_or(Message::Lacking, |it| Message::Chunk(it.into())), rate).await?;
            }
            Message::Head(head) if self.filling.is_some() && self.part.is_none() => {
                let claimed = self.theirs.map_or(0, |it| it.release);
                match Release::read(&head[..], &shelf.key) {
                    Ok(release) if release.number() > shelf.held().number() => {
                        let begin = move || shelf.begin(&release).map(|(file, whole)| (release, file, whole));
                        self.go_on(spawn_blocking(begin).await?.context(Unstored)?).await?;
                    }
                    Ok(_) => (self.filling, self.doubted) = (None, claimed),
                    Err(error) if self.theirs.is_some_and(|it| it.party.node.is_none()) => {
                        return Err(error.context(Unstored));
                    }
                    Err(_) => (self.filling, self.doubted) = (None, claimed),
                }
            }
            Message::Chunk(chunk) => {
                let (release, mut file, index) = self.part.take().context("it sent a chunk unasked")?;
                release.check_chunk(index, &chunk)?;
                let write = move || file.write_all(&chunk).map(|()| (release, file, index + 1));
                self.go_on(spawn_blocking(write).await?.context(Unstored)?).await?;
            }
            Message::Lacking => {
                (self.filling, self.part) = (None, None);
                // Its new standing is on its way, and other neighbours get their turn.
                sleep(LOOK_EVERY).await;
            }
            Message::Head(_) => bail!("it sent a head unasked"),
            Message::Refusal(why) => bail!("it says: {}", why.replace(char::is_control, " ")),
        }
        Ok(())
    }

    async fn go_on(&mut self, (release, file, next): (Release, File, u32)) -> anyhow::Result<()> {
        if next < release.chunks() {
            let question = Message::AskChunk(release.number(), next);
            self.part = Some((release, file, next));
            return self.line.send(&question, None).await;
        }
        let shelf = self.shelf.clone();
        spawn_blocking(move || shelf.finish(release, file)).await?.context(Unstored)?;
        self.filling = None;
        Ok(())
    }
}
