//! The dispatchers who work from another county, whose gateways keep none of ours. Letters take the place of an attachment.
//!
//! Her home sends her each call that she should have, whole, and again whenever it is not what she is known to have. Her app
//! sends it her own changes, so it is a witness to her marks. None of this is on disk: after a restart her open calls go once more.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::Outlook;
use harbor_bundle::{Bundle, BundleId, Envelope, Instant, Kind, Lifetime, Mailbox};
use harbor_calls::letter::{ACKNOWLEDGEMENT, FromHome, News, PlanStep, Seal, ToHome, heading};
use harbor_calls::{Call, DESKS_TIME, Digest, Extent, MOST_LISTED, Name, Row, Source, Stop};
use harbor_region::{Desk, NodeKeys};
use harbor_store::{Disk, Key, Mark};

use super::moving::RETRY_TIME;
use super::round::REPEATS;
use super::table::Entry;
use super::{Desks, is_settled, place_of};
use crate::apps::calls::owners;
use crate::context::Context;
use crate::whereabouts::addressing;

/// Of one dispatcher's letters. Past this, a neighbour that replays one draws one more answer.
const MOST_PROOFS: usize = 4096;

#[derive(Default)]
pub struct Abroad {
    pub keys: Option<NodeKeys>,
    dispatchers: BTreeMap<[u8; 32], Dispatcher>,
    /// Each goes once the store's mark has passed this one.
    acknowledgements: VecDeque<(Mark, Envelope)>,
    /// The serial of the newest plan that this node knew when it last looked.
    newest_plan: Option<u64>,
    /// The serials that dispatchers have named since then, by their keys.
    named_plans: BTreeMap<[u8; 32], u64>,
}

#[derive(Default)]
struct Dispatcher {
    was_abroad: bool,
    /// Her app has listed its calls since the last look.
    is_asking: bool,
    /// The calls that she has, or that are on their way to her.
    has: BTreeMap<Name, Copy>,
    heard: BTreeSet<[u8; 16]>,
}

#[derive(Default)]
struct Copy {
    /// Of its content, if that is known.
    digest: Option<Digest>,
    /// That of whatever is worth a letter, when the two were last compared.
    compared: Option<Digest>,
    /// The latest letter. The next takes its place if it has yet to leave.
    letter: Option<BundleId>,
    /// While she has not written of it: when it goes again if it still needs a person, and how often it has.
    repeat: Option<(Instant, usize)>,
}

impl Dispatcher {
    fn note(&mut self, name: Name, digest: Option<Digest>) {
        let copy = self.has.entry(name).or_default();
        *copy = Copy { digest, letter: copy.letter, ..Copy::default() };
    }
}

/// One that needs a person goes only once it has run out of desks here, as it would else come as new long after its close.
/// Nobody waits for any other, and she may be off shift, so that goes only if it `may_send_taken`.
fn is_for(entry: &Entry, desk: &Desk, may_send_taken: bool) -> bool {
    match entry.need {
        Some(_) => entry.call().is_for_anyone,
        None => may_send_taken && entry.is_open && entry.call().shown_at.contains(&desk.home),
    }
}

fn post<D: Disk>(cx: &mut Context<D>, envelope: Envelope) -> Option<BundleId> {
    let (id, route) = (envelope.id(), addressing::address_new(cx, envelope.to, None).route());
    cx.custody.take_in(cx.now, Bundle { envelope, route, age: Duration::ZERO }, || true).map(|_| id)
}

/// It goes as an emergency if it needs a person and fits one.
fn write<D: Disk>(
    cx: &mut Context<D>,
    seal: &Seal,
    to: &Desk,
    name: Name,
    entry: &Entry,
) -> Option<BundleId> {
    let (graph, [a, b, c, d, ..]) = (cx.routes.graph().clone(), cx.ties.draw().to_le_bytes());
    let call = Call { shown_at: entry.call().shown_at.clone(), ..entry.call().content() };
    let letter = FromHome { nonce: [a, b, c, d], name, call: call.abbreviated(graph.plan()) };
    let sealed = seal.close(heading(FromHome::FORM, cx.me.number()), &letter);
    let mut kinds = entry.need.map(|_| Kind::Emergency).into_iter().chain([Kind::Normal]);
    let kind = kinds.find(|kind| sealed.len() <= kind.largest_sealed_bytes()).unwrap_or(Kind::Bulk);
    post_letter(cx, to, kind, sealed)
}

fn post_letter<D: Disk>(cx: &mut Context<D>, to: &Desk, kind: Kind, sealed: Bytes) -> Option<BundleId> {
    let lifetime = cx.routes.graph().plan().region.lifetime().max(Lifetime::DEFAULT.duration());
    post(cx, Envelope { to: Mailbox::of(to), kind, lifetime: Lifetime::at_least(lifetime), sealed })
}

fn is_keeper<D>(cx: &mut Context<D>, desk: &Desk) -> bool {
    cx.routes.keeper(cx.now, desk.home).is_none_or(|keeper| keeper == cx.me)
}

impl Desks {
    /// A first copy of the word with this print has gone to this dispatcher, who must hear what becomes of it.
    pub(in crate::apps) fn note_given<D>(&mut self, cx: &Context<D>, print: u64, to: Mailbox) {
        let Some(name) = self.table.with_print(print) else { return };
        for desk in owners(cx, to).filter(|desk| place_of(cx, desk).gateway.is_abroad()) {
            self.abroad.dispatchers.entry(desk.key).or_default().has.entry(name).or_default();
        }
    }

    /// Returns when to look again.
    pub(super) fn write_abroad<D: Disk>(&mut self, cx: &mut Context<D>) -> Option<Instant> {
        let (graph, keys, mut dues) = (cx.routes.graph().clone(), self.abroad.keys.as_ref()?, Vec::new());
        let desks = &graph.plan().region.desks;
        self.abroad.dispatchers.retain(|key, _| desks.iter().any(|desk| desk.key == *key));
        for desk in desks {
            // Her letter may come before word that she has left.
            if !place_of(cx, desk).gateway.is_abroad() {
                self.abroad.dispatchers.extract_if(desk.key..=desk.key, |_, it| it.was_abroad).for_each(drop);
                continue;
            }
            let her = self.abroad.dispatchers.entry(desk.key).or_default();
            her.was_abroad = true;
            her.has.retain(|&name, _| self.table.exactly(name).is_some());
            let is_keeper = is_keeper(cx, desk);
            let is_cheap = cx.routes.outlook(cx.now, place_of(cx, desk).gateway) == Outlook::Fast;
            let may_send_taken = std::mem::take(&mut her.is_asking) || is_cheap;
            for (name, entry) in self.table.iter() {
                if !(her.has.contains_key(&name) || is_keeper && is_for(entry, desk, may_send_taken)) {
                    continue;
                }
                // Only one from the disk rests for longer, and it may have been closed since.
                if entry.need.is_some() && entry.rests_until > cx.now + RETRY_TIME {
                    dues.push(entry.rests_until);
                    continue;
                }
                let copy = her.has.entry(name).or_default();
                copy.repeat = copy.repeat.filter(|_| entry.need.is_some());
                let repeat = copy.repeat.filter(|&(at, _)| at <= cx.now);
                // By air, replies wait for the next word or mark, or until she writes.
                let digest = match is_cheap {
                    true => entry.digest,
                    false => Call { words: entry.call().words.clone(), ..Call::default() }.digest(),
                };
                let is_behind = copy.compared.replace(digest) != Some(digest)
                    && copy.digest != Some(entry.call().content().digest());
                if is_behind || repeat.is_some() {
                    if let Some((key, _)) = copy.letter.and_then(|id| cx.custody.find(id, |_| true)) {
                        cx.custody.discard(key);
                    }
                    let Some(seal) = Seal::at_gateway(keys, &desk.key) else { break };
                    let Some(id) = write(cx, &seal, desk, name, entry) else {
                        *copy = Copy::default();
                        dues.push(cx.now + DESKS_TIME);
                        break;
                    };
                    cx.tally.count("calls_sent_abroad");
                    let times = repeat.map_or(0, |(_, times)| times + 1);
                    (copy.digest, copy.letter) = (Some(entry.call().content().digest()), Some(id));
                    copy.repeat = REPEATS.get(times).map(|&gap| (cx.now + gap, times));
                }
                dues.extend(copy.repeat.map(|(at, _)| at));
            }
        }
        dues.into_iter().min()
    }

    /// Sends one step to each dispatcher who has named an older plan, and to each one abroad when a new plan comes. Nothing is
    /// repeated, since she asks for whatever she still lacks. True if any has gone.
    pub fn mail_plans<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        newest: u64,
        mut step_after: impl FnMut(u64) -> Option<Bytes>,
    ) -> bool {
        let former = self.abroad.newest_plan.replace(newest).filter(|&former| former < newest);
        if former.is_none() && self.abroad.named_plans.is_empty() {
            return false;
        }
        let (graph, named) = (cx.routes.graph().clone(), std::mem::take(&mut self.abroad.named_plans));
        let mut mail = |desk: &Desk| {
            let place = place_of(cx, desk).gateway;
            let presumed = former.filter(|_| place.is_abroad() && is_keeper(cx, desk));
            let delta = step_after(named.get(&desk.key).copied().or(presumed)?)?;
            let [a, b, c, d, ..] = cx.ties.draw().to_le_bytes();
            let step = PlanStep { nonce: [a, b, c, d], newest, delta };
            let seal = Seal::at_gateway(self.abroad.keys.as_ref()?, &desk.key)?;
            let sealed = seal.close(heading(PlanStep::FORM, cx.me.number()), &step);
            // A radio carries no more of a plan than it would of a text.
            let is_cheap = place.is_abroad() && cx.routes.outlook(cx.now, place) == Outlook::Fast;
            let mut kinds = [Kind::Normal].into_iter().chain(is_cheap.then_some(Kind::Bulk));
            let kind = kinds.find(|kind| sealed.len() <= kind.largest_sealed_bytes());
            let id = kind.and_then(|kind| post_letter(cx, desk, kind, sealed));
            cx.tally.count(if id.is_some() { "plans_sent_abroad" } else { "plans_unsent_abroad" });
            id
        };
        graph.plan().region.desks.iter().filter_map(&mut mail).count() > 0
    }

    pub(super) fn acknowledge_letters<D: Disk>(&mut self, cx: &mut Context<D>) {
        while let Some((_, envelope)) =
            self.abroad.acknowledgements.pop_front_if(|(mark, _)| is_settled(cx, *mark))
        {
            post(cx, envelope);
        }
    }

    /// Takes a bundle for this mailbox if it is a listed dispatcher's letter to this node. Any other stays as mail, and is
    /// tried again when its origin repeats it.
    pub(in crate::apps) fn take_letter<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        key: Key,
        to: Mailbox,
    ) -> Option<()> {
        let graph = cx.routes.graph().clone();
        let is_ours = graph.plan().region.treaties.is_some() && (to.home, to.hint) == (cx.me, ToHome::HINT);
        let keys = self.abroad.keys.as_ref().filter(|_| is_ours)?;
        let Envelope { sealed, lifetime, .. } = cx.custody.bundle(cx.now, key)?.envelope;
        let is_named = |desk: &&Desk| sealed.starts_with(&heading(ToHome::FORM, Mailbox::of(desk).hint));
        let (desk, ToHome { proof, news }) = (graph.plan().region.desks.iter().filter(is_named))
            .find_map(|desk| Some((desk, Seal::at_gateway(keys, &desk.key)?.open(&sealed)?)))?;
        self.table.load(cx);
        if !self.abroad.dispatchers.entry(desk.key).or_default().heard.contains(&proof) {
            match news {
                News::Part(name, row) => self.hear_part(cx, desk, name, row)?,
                News::Lists(listed, serial) => {
                    self.hear_list(desk, listed);
                    self.abroad.named_plans.insert(desk.key, serial);
                }
                News::PlanAfter(serial) => _ = self.abroad.named_plans.insert(desk.key, serial),
            }
            let heard = &mut self.abroad.dispatchers.entry(desk.key).or_default().heard;
            (heard.len() >= MOST_PROOFS).then(|| heard.clear());
            heard.insert(proof);
        }
        self.table.save(cx);
        let sealed = [&ACKNOWLEDGEMENT[..], &proof].concat().into();
        let envelope = Envelope { to: Mailbox::of(desk), kind: Kind::Receipt, lifetime, sealed };
        self.abroad.acknowledgements.push_back((cx.custody.store_mut().mark(), envelope));
        cx.custody.let_go_once_durable(key);
        Some(())
    }

    /// An open call that she doesn't list is one that she has lost, or has yet to get.
    fn hear_list(&mut self, desk: &Desk, listed: Vec<(Name, Digest)>) {
        let her = self.abroad.dispatchers.entry(desk.key).or_default();
        her.is_asking = true;
        let open = her.has.keys().filter(|&&name| self.table.exactly(name).is_some_and(|it| it.is_open));
        Vec::from_iter(open.copied()).into_iter().for_each(|name| her.note(name, None));
        for (name, digest) in listed.into_iter().take(MOST_LISTED) {
            self.table.name_of(name).into_iter().for_each(|name| her.note(name, Some(digest)));
        }
    }

    /// `None` if there is no room for it.
    fn hear_part<D>(&mut self, cx: &Context<D>, desk: &Desk, name: Name, row: Row) -> Option<()> {
        let (Row { part, extent }, plan) = (row, cx.routes.graph().plan());
        if self.table.get(name).is_none() {
            // A call that is here counts as shown, so a word that she has left with the nodes must not begin one.
            if part.words.values().all(|word| word.sealed.is_empty()) {
                return Some(());
            }
            self.table.has_room(true).then_some(())?;
        }
        let name = self.table.open(cx, name, &part);
        self.table.edit(cx, name, |replica| {
            let mut part = replica.call().screen(part, plan, Source::OwnApp);
            if part.words.is_empty() {
                return replica.change(&part);
            }
            // Every other dispatcher has had the same letter, and may be unable to believe it by the time she reads it.
            plan.region.desks.iter().for_each(|desk| part.note_tried(desk.home));
            let before = replica.call().clone();
            replica.change(&part);
            if !replica.call().keeper().is_some_and(|keeper| replica.call().has_been_to(keeper)) {
                replica.move_to(Stop { desk: desk.home, gateway: cx.me });
            }
            replica.call().beyond(&before)
        });
        self.table.touch(name);
        if let Extent::Change(digest) = extent {
            self.abroad.dispatchers.entry(desk.key).or_default().note(name, Some(digest));
        }
        Some(())
    }
}
