//! What to say on one link or channel, and when.
//!
//! A new notice is sent at once. Whoever has missed one learns so from a neighbour's digests, which come ever less often
//! while nothing changes. On a channel each member waits a random time, and leaves unsaid what another has said.

use std::cmp::Reverse;
use std::time::Duration;

use harbor_backoff::Backoff;
use harbor_bundle::Instant;
use harbor_carrier::{Segment, Urgency};
use harbor_notice::{Board, LARGEST_BYTES, Signed, Slot};
use harbor_tap::Precedence;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::pieces::Pieces;
use crate::share::Share;
use crate::tree::{self, Digest, Line, Path, Tag};
use crate::wire::{LEAF_HEADER_BYTES, LINE_BYTES, Message, PIECE_HEADER_BYTES, Piece};

/// Between one saying of the board's digests and the next.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_secs(1800));
/// On a channel, notices wait for emergencies and texts. After this long they go ahead of texts, in a quarter of their share.
const PATIENCE: Duration = Duration::from_secs(600);
/// A part with more notices is told of by its digests.
const MOST_LINES: usize = 8;
/// The next comparison finds whatever finds no room here.
const MOST_QUEUED: usize = 1024;

/// What a talk borrows for one call.
pub struct Context<'a> {
    pub now: Instant,
    pub board: &'a Board,
    pub signers: [u8; 2],
    pub rng: &'a mut ChaCha8Rng,
}

/// In the order in which they are said.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Item {
    /// Its latest version, from this piece of the version with this id on.
    Notice {
        slot: Slot,
        next: Option<([u8; 4], u8)>,
        is_new: bool,
    },
    Want(Vec<Tag>),
    Part(Path),
}

pub struct Talk {
    room_bytes: usize,
    /// A link has none.
    share: Option<Share>,
    /// The time over which a channel's members spread what they say.
    scatter: Duration,
    /// This node's place in that, once the share allows more.
    turn: Duration,
    queue: Vec<(Item, Instant)>,
    /// Since when the queue has had something that its share allows.
    waits_since: Option<Instant>,
    pauses: Backoff,
    /// When to say the whole board's digests.
    compares_at: Option<Instant>,
    pub pieces: Pieces,
}

fn short_id(signed: &Signed) -> [u8; 4] {
    std::array::from_fn(|at| signed.id.0[at])
}

impl Talk {
    pub fn on_link() -> Self {
        let (share, scatter, turn, queue, waits_since, compares_at, pieces) = Default::default();
        let room_bytes = PIECE_HEADER_BYTES + LARGEST_BYTES;
        Self { room_bytes, share, scatter, turn, queue, waits_since, pauses: PAUSES, compares_at, pieces }
    }

    pub fn on_channel(segment: &Segment, room_bytes: usize, earlier: Option<&Self>) -> Self {
        let most_heard = segment.hearers.as_ref().and_then(|all| all.iter().map(Vec::len).max());
        let scatter = segment.airtime(room_bytes) * 2 * most_heard.unwrap_or(segment.members.len()) as u32;
        let mut share = Share::of(segment);
        earlier.and_then(|it| it.share.as_ref()).inspect(|earlier| share.follow(earlier));
        Self { room_bytes, share: Some(share), scatter, ..Self::on_link() }
    }

    pub fn is_on_air(&self) -> bool {
        self.share.is_some()
    }

    /// Somebody may lack something, so the digests are said again soon.
    pub fn stir(&mut self, cx: &mut Context) {
        self.pauses.reset();
        let at = self.next_comparison(cx);
        self.compares_at = Some(self.compares_at.map_or(at, |earlier| earlier.min(at)));
    }

    /// A link has come up, or a node has started.
    pub fn greet(&mut self, cx: &mut Context) {
        self.stir(cx);
        self.owe(cx, Item::Part(Path::ROOT));
    }

    fn next_comparison(&mut self, cx: &mut Context) -> Instant {
        cx.now + self.scatter + self.pauses.fail().mul_f64(1.0 + cx.rng.random::<f64>() / 2.0)
    }

    fn owe(&mut self, cx: &mut Context, item: Item) {
        let is_same = |(held, _): &(Item, Instant)| match (held, &item) {
            (Item::Notice { slot: a, .. }, Item::Notice { slot: b, .. }) => a == b,
            _ => *held == item,
        };
        if self.queue.len() < MOST_QUEUED && !self.queue.iter().any(is_same) {
            self.queue.push((item, cx.now + self.scatter.mul_f64(cx.rng.random())));
        }
    }

    /// This notice is new here.
    pub fn push(&mut self, cx: &mut Context, slot: Slot) {
        self.owe(cx, Item::Notice { slot, next: None, is_new: true });
    }

    fn owe_notices<'a>(&mut self, cx: &mut Context, notices: impl Iterator<Item = &'a Signed>) {
        let mut notices = Vec::from_iter(notices);
        notices.sort_by_key(|it| Reverse(it.rank()));
        notices.iter().for_each(|it| self.owe(cx, Item::Notice { slot: it.slot, next: None, is_new: false }));
    }

    /// Any message that another member has sent.
    pub fn charge(&mut self, cx: &mut Context, bytes: usize) {
        self.share.iter_mut().for_each(|share| share.charge(cx.now, bytes, false));
        self.turn = self.scatter.mul_f64(cx.rng.random());
    }

    pub fn hear_branch(&mut self, cx: &mut Context, path: Path, digests: &[Digest]) {
        let (board, Some(children)) = (cx.board, path.children()) else { return };
        let differing = Vec::from_iter(
            children.into_iter().zip(digests).filter(|&(it, theirs)| it.digest(board) != *theirs),
        );
        if differing.is_empty() {
            return self.agree(cx, path);
        }
        if self.is_leaf(board, path) {
            return self.owe(cx, Item::Part(path));
        }
        for (child, theirs) in differing {
            match *theirs == Digest::default() {
                true => self.owe_notices(cx, child.notices(board)),
                false => self.owe(cx, Item::Part(child)),
            }
        }
    }

    pub fn hear_leaf(&mut self, cx: &mut Context, path: Path, theirs: &[Line]) {
        let board = cx.board;
        let outranks = |a: &Line, b: &Line| a.tag == b.tag && a.rank >= b.rank;
        let lacking = Vec::from_iter(
            path.notices(board).filter(|&it| !theirs.iter().any(|line| outranks(line, &Line::of(it)))),
        );
        let is_wanted = |line: &&Line| !tree::tagged(board, line.tag).any(|it| outranks(&Line::of(it), line));
        let wanted = Vec::from_iter(theirs.iter().take(self.most_lines()).filter(is_wanted).map(|it| it.tag));
        if lacking.is_empty() && wanted.is_empty() {
            return self.agree(cx, path);
        }
        self.owe_notices(cx, lacking.into_iter());
        if !wanted.is_empty() {
            self.owe(cx, Item::Want(wanted));
            self.stir(cx);
        }
    }

    pub fn hear_want(&mut self, cx: &mut Context, tags: Vec<Tag>) {
        let board = cx.board;
        self.owe_notices(cx, tags.iter().take(MOST_LINES).flat_map(|&tag| tree::tagged(board, tag)));
        self.queue.retain(|(item, _)| !matches!(item, Item::Want(own) if *own == tags));
    }

    /// Another member is sending a notice, so this one need not begin to.
    pub fn hear_piece(&mut self, cx: &Context, id: [u8; 4]) {
        self.queue.retain(|(item, _)| {
            !matches!(item, &Item::Notice { slot, next: None, .. } if cx.board.get(slot).map(short_id) == Some(id))
        });
    }

    /// Another has said of a part just what this node would.
    fn agree(&mut self, cx: &mut Context, path: Path) {
        self.queue.retain(|(item, _)| *item != Item::Part(path));
        if path == Path::ROOT && self.compares_at.is_some() {
            self.compares_at = Some(self.next_comparison(cx));
        }
    }

    fn most_lines(&self) -> usize {
        ((self.room_bytes - LEAF_HEADER_BYTES) / LINE_BYTES).min(MOST_LINES)
    }

    fn is_leaf(&self, board: &Board, path: Path) -> bool {
        path.children().is_none() || path.notices(board).nth(self.most_lines()).is_none()
    }

    /// Runs the timers, and drops what has become needless.
    pub fn drive(&mut self, cx: &mut Context) {
        let board = cx.board;
        self.queue
            .retain(|(item, _)| !matches!(item, &Item::Notice { slot, .. } if board.get(slot).is_none()));
        if self.compares_at.is_some_and(|at| at <= cx.now) {
            self.compares_at = Some(self.next_comparison(cx));
            // What is on its way would only be found again.
            if self.queue.is_empty() {
                self.owe(cx, Item::Part(Path::ROOT));
            }
        }
        if self.queue.is_empty() {
            self.waits_since = None;
        } else if self.ready_at() <= Some(cx.now) {
            self.waits_since.get_or_insert(cx.now);
        }
    }

    fn ready_at(&self) -> Option<Instant> {
        let first = self.queue.iter().map(|&(_, at)| at).min()?;
        Some(self.share.as_ref().map_or(first, |share| first.max(share.allows_at() + self.turn)))
    }

    fn is_overdue(&self, now: Instant) -> bool {
        self.waits_since.is_some_and(|at| at + PATIENCE <= now)
    }

    /// `None` unless it has something to say now.
    pub fn precedence(&self, now: Instant) -> Option<Precedence> {
        self.ready_at().filter(|&at| at <= now)?;
        let yields = self.is_on_air() && !self.is_overdue(now);
        Some(if yields {
            Precedence::WhenIdle
        } else if self.is_on_air() {
            Precedence::As(Urgency::Routine)
        } else {
            Precedence::InTurn
        })
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        let overdue_at = self.waits_since.map(|at| at + PATIENCE);
        [self.ready_at(), overdue_at, self.compares_at].into_iter().flatten().filter(|&at| now < at).min()
    }

    /// The next message, if it is due and fits. A notice that has begun goes first, then a new one, and then the rest in turn.
    pub fn message(&mut self, cx: &mut Context, most_bytes: usize) -> Option<bytes::Bytes> {
        self.precedence(cx.now)?;
        let order = |item: &Item| match *item {
            Item::Notice { next, is_new, .. } => (next.is_none(), !is_new),
            _ => (true, true),
        };
        let due = self.queue.iter().enumerate().filter(|(_, (_, at))| *at <= cx.now);
        let (place, (item, _)) = due.min_by_key(|(_, (item, _))| order(item))?;
        let (message, rest) = self.compose(cx, item)?;
        let bytes = Some(message.encode()).filter(|it| it.len() <= most_bytes)?;
        let (is_overdue, is_unfinished) = (self.is_overdue(cx.now), rest.is_some());
        self.share.iter_mut().for_each(|share| share.charge(cx.now, bytes.len(), is_overdue));
        // Once overdue, it stays so until its queue is empty.
        self.waits_since = self.waits_since.filter(|_| is_overdue);
        self.turn = if is_unfinished { Duration::ZERO } else { self.scatter.mul_f64(cx.rng.random()) };
        match rest {
            Some(rest) => self.queue[place].0 = rest,
            None => _ = self.queue.remove(place),
        }
        if self.is_on_air() && matches!(message, Message::Piece(_)) {
            self.stir(cx);
        }
        Some(bytes)
    }

    /// With what is then left of the item.
    fn compose(&self, cx: &Context, item: &Item) -> Option<(Message, Option<Item>)> {
        let (board, signers) = (cx.board, cx.signers);
        Some(match *item {
            Item::Want(ref tags) => (Message::Want(tags.clone()), None),
            Item::Part(path) if self.is_leaf(board, path) => {
                let lines = path.notices(board).take(self.most_lines()).map(Line::of).collect();
                (Message::Leaf { signers, path, lines }, None)
            }
            Item::Part(path) => (
                Message::Branch { signers, path, digests: path.children()?.map(|it| it.digest(board)) },
                None,
            ),
            Item::Notice { slot, next, is_new } => {
                let (signed, most_bytes) = (board.get(slot)?, self.room_bytes - PIECE_HEADER_BYTES);
                let (id, whole) = (short_id(signed), signed.bytes());
                let index = next.filter(|it| it.0 == id).map_or(0, |it| it.1);
                let count = whole.len().div_ceil(most_bytes);
                let [start, end] = [0, 1].map(|more| whole.len() * (usize::from(index) + more) / count);
                let piece = Piece { id, index, count: count as u8, bytes: whole.slice(start..end) };
                let rest = Item::Notice { slot, next: Some((id, index + 1)), is_new };
                (Message::Piece(piece), (end < whole.len()).then_some(rest))
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use harbor_carrier::Capacity;
    use harbor_region::NodeId;
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn on_a_channel_it_yields_to_texts_for_ten_minutes_and_then_pays_four_times_over() {
        let segment = Segment {
            name: String::new(),
            members: vec![NodeId(0), NodeId(1)],
            hearers: None,
            delay: Duration::ZERO,
            bytes_per_s: 375.0,
            framing: Duration::from_millis(40),
            turns: harbor_carrier::Turns::PLAIN,
            largest_sealed_bytes: 0,
            capacity: Capacity::Metered { duty: None },
        };
        let (board, mut rng) = (Board::default(), ChaCha8Rng::seed_from_u64(1));
        let mut said_after = |wait: Duration| {
            let mut cx = Context { now: Instant::ZERO, board: &board, signers: [0; 2], rng: &mut rng };
            let mut talk = Talk::on_channel(&segment, 190, None);
            talk.greet(&mut cx);
            for step in [Duration::from_secs(10), wait] {
                cx.now += step;
                talk.drive(&mut cx);
            }
            let (precedence, mut count) = (talk.precedence(cx.now), 0);
            while talk.share.as_ref().is_some_and(|it| it.allows_at() <= cx.now) {
                (talk.queue, talk.turn) = (vec![(Item::Part(Path::ROOT), cx.now)], Duration::ZERO);
                count += usize::from(talk.message(&mut cx, 190).is_some());
            }
            (precedence, count)
        };
        let [(early, full), (late, quarter)] = [PATIENCE / 2, PATIENCE].map(&mut said_after);
        assert_eq!([early, late], [Precedence::WhenIdle, Precedence::As(Urgency::Routine)].map(Some));
        assert_eq!(quarter, full.div_ceil(4));
    }
}
