//! The dispatchers who work from another county, whose gateways keep none of ours. Letters take the place of an attachment.
//!
//! Her home, or its heir, sends her each call that she should have, whole, and again whenever it is not what she is known to have. Her app
//! sends it her own changes, so it is a witness to her marks. None of this is on disk: after a restart her open calls go once more.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::Outlook;
use harbor_bundle::{Bundle, BundleId, Envelope, Instant, Kind, Lifetime, Mailbox};
use harbor_calls::letter::{ACKNOWLEDGEMENT, Cover, FromHome, News, Seal, ToHome, heading};
use harbor_calls::{Call, DESKS_TIME, Digest, Extent, MOST_LISTED, Name, Row, Source, Stop};
use harbor_region::{Desk, NodeKeys};
use harbor_store::{Disk, Key, Mark};

use super::moving::RETRY_TIME;
use super::round::REPEATS;
use super::table::Entry;
use super::{Desks, is_settled, place_of};
use crate::apps::calls::owners;
use crate::context::Context;
use crate::custody::{Move, Reason};
use crate::whereabouts::addressing;

/// Of one dispatcher's letters. Past this, a neighbour that replays one draws one more answer.
const MOST_PROOFS: usize = 4096;

#[derive(Default)]
pub struct Abroad {
    pub keys: Option<NodeKeys>,
    dispatchers: BTreeMap<[u8; 32], Dispatcher>,
    /// Each goes once the store's mark has passed this one.
    acknowledgements: VecDeque<(Mark, Envelope)>,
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

pub(super) fn post_letter<D: Disk>(
    cx: &mut Context<D>,
    to: &Desk,
    kind: Kind,
    sealed: Bytes,
) -> Option<BundleId> {
    let lifetime = cx.routes.graph().plan().region.lifetime().max(Lifetime::DEFAULT.duration());
    post(cx, Envelope { to: Mailbox::of(to), kind, lifetime: Lifetime::at_least(lifetime), sealed })
}

pub(super) fn is_keeper<D>(cx: &mut Context<D>, desk: &Desk) -> bool {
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
                        cx.custody.apply_at(key, Move::End(Reason::Released));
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

    pub(super) fn acknowledge_letters<D: Disk>(&mut self, cx: &mut Context<D>) {
        while let Some((_, envelope)) =
            self.abroad.acknowledgements.pop_front_if(|(mark, _)| is_settled(cx, *mark))
        {
            post(cx, envelope);
        }
    }

    /// Takes a bundle for this mailbox if it is a listed dispatcher's letter that this node can open. Any other stays as mail, and is
    /// tried again when its origin repeats it.
    pub(in crate::apps) fn take_letter<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        key: Key,
        to: Mailbox,
    ) -> Option<()> {
        let graph = cx.routes.graph().clone();
        let (plan, is_for_us) = (graph.plan(), to.hint == ToHome::HINT && !to.home.is_abroad());
        let keys = self.abroad.keys.as_ref().filter(|_| is_for_us && plan.region.treaties.is_some())?;
        let Envelope { sealed, lifetime, .. } = cx.custody.bundle(cx.now, key)?.envelope;
        let (desk, ToHome { proof, news }) = match Cover::check(&sealed) {
            Some((heading, cover)) => {
                let desk = plan.region.desks.iter().find(|desk| desk.key == cover.by);
                if desk.is_some() || plan.has_retired_desk(&cover.by) {
                    self.plans.note_named(cover.by, to.home, cover.serial);
                }
                (desk?, cover.open(heading, keys)?)
            }
            // One that 0.6.0 stored is sealed for her home alone.
            None => {
                let is_named =
                    |desk: &&Desk| sealed.starts_with(&heading(ToHome::FORM, Mailbox::of(desk).hint));
                (plan.region.desks.iter().filter(is_named))
                    .find_map(|desk| Some((desk, Seal::at_gateway(keys, &desk.key)?.open(&sealed)?)))?
            }
        };
        self.table.load(cx);
        if !self.abroad.dispatchers.entry(desk.key).or_default().heard.contains(&proof) {
            match news {
                News::Part(name, row) => self.hear_part(cx, desk, name, row)?,
                News::Lists(listed, _) => {
                    self.hear_list(desk, listed);
                    self.plans.note_asked(desk.key);
                }
                News::PlanAfter(_) => self.plans.note_asked(desk.key),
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

    /// Her letter may wait here for a home that has died, while this gateway offers its call to others. So whichever can open a
    /// letter reads what it says of a call that is here, and leaves it on its way.
    pub(super) fn read_passing_letters<D: Disk>(&mut self, cx: &mut Context<D>) {
        for key in std::mem::take(&mut cx.custody.watched.letters) {
            let (graph, Some(keys)) = (cx.routes.graph().clone(), &self.abroad.keys) else { continue };
            let is_passing =
                |entry: &crate::custody::Entry| entry.to.home != cx.me && !entry.to.home.is_abroad();
            if !self.table.is_empty()
                && cx.custody.index.get(key).is_some_and(|entry| is_passing(&entry))
                && let Some(bundle) = cx.custody.bundle(cx.now, key)
                && let Some((heading, cover)) = Cover::check(&bundle.envelope.sealed)
                && graph.plan().region.desks.iter().any(|desk| desk.key == cover.by)
                && let Some(ToHome { news: News::Part(name, row), .. }) = cover.open(heading, keys)
                && let Some(name) = self.table.name_of(name)
            {
                self.table.edit(cx, name, |replica| {
                    replica.change(&replica.call().screen(row.part.content(), graph.plan(), Source::OwnApp))
                });
            }
        }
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

    /// `None` if it must stay as mail.
    fn hear_part<D>(&mut self, cx: &Context<D>, desk: &Desk, name: Name, row: Row) -> Option<()> {
        let (Row { part, extent }, plan) = (row, cx.routes.graph().plan());
        if self.table.get(name).is_none() {
            // A call that is here counts as shown, so a word that she has left with the nodes must not begin one.
            if part.words.values().all(|word| word.sealed.is_empty()) {
                // An heir leaves such a letter for her home, which may have the call.
                return (desk.home == cx.me).then_some(());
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
