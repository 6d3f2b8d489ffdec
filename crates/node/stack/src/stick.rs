//! A USB stick's calls at this node, and through it at every node that IP links join it to.
//!
//! Each of those writes its own files under its own key. This node only passes on the command's questions and
//! their answers, hop by hop. A node's reach stops at a foreign link, so the node at its far end is asked whom it reaches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_carrier::Carrier;
use harbor_file::{Files, Input, LARGEST_FILE_BYTES, Output, Refusal, Request};
use harbor_node::Node;
use harbor_region::{NodeId, NodeKeys, Plan};
use harbor_spread::Spread;
use harbor_store::Disk;
use serde::{Deserialize, Serialize};

use crate::bulletins::Bulletins;

/// A piece crosses a link of 2,400 bit/s in 7 s. Nothing overtakes it there, not even an emergency.
const PIECE_BYTES: usize = 2 << 10;
/// How long another node, or this one's disk, may be silent.
const PATIENCE: Duration = Duration::from_secs(20);
/// An asker counts up from a random number, so one that is this little behind is old, and no new start.
const RECENT_SERIALS: u32 = 1 << 16;

#[derive(Serialize, Deserialize)]
struct Datagram {
    from: NodeId,
    to: NodeId,
    hops_left: u8,
    /// The asker's number for the question.
    serial: u32,
    part: Part,
}

#[derive(Serialize, Deserialize)]
enum Part {
    Question(Input),
    /// A piece of an encoded [`Output`].
    Answer {
        total: usize,
        offset: usize,
        piece: Bytes,
    },
    WhomDoYouReach,
    Reach(Reach),
}

#[derive(Serialize, Deserialize)]
struct Reach {
    nodes: BTreeSet<NodeId>,
    foreign_ends: BTreeSet<NodeId>,
}

/// The answer to [`Request::Nodes`], as it grows.
struct Survey {
    found: Reach,
    asked: BTreeSet<NodeId>,
}

/// A question that is out.
struct Pending {
    node: NodeId,
    /// By offset, as a foreign node may reorder or repeat them.
    pieces: BTreeMap<usize, Bytes>,
    bytes: usize,
    give_up_at: Instant,
}

/// An import that waits for the disk.
struct Storing {
    /// How many were new, if it is of bulletins.
    bulletins: Option<u64>,
    give_up_at: Instant,
}

pub(crate) struct Stick {
    pub files: Files,
    /// The export that another node has asked for, so that it never disturbs a command here.
    lent: Files,
    borrower: Option<NodeId>,
    last_question: Option<(NodeId, u32)>,
    plan: Arc<Plan>,
    id: NodeId,
    keys: NodeKeys,
    serial: u32,
    request: Option<Request>,
    pending: Option<Pending>,
    survey: Option<Survey>,
    storing: Option<Storing>,
    output: Option<Output>,
}

impl Stick {
    pub fn new(plan: Arc<Plan>, id: NodeId, keys: NodeKeys, serial: u32) -> Self {
        let [files, lent] = [(); 2].map(|()| Files::new(plan.clone(), id, keys.clone()));
        let (borrower, request, pending, survey, storing, output) = Default::default();
        Self {
            files,
            lent,
            borrower,
            last_question: None,
            plan,
            id,
            keys,
            serial,
            request,
            pending,
            survey,
            storing,
            output,
        }
    }

    pub fn set_plan(&mut self, plan: Arc<Plan>) {
        if plan.serial >= self.files.plan().serial {
            self.trust(plan.clone());
        }
        self.plan = plan;
    }

    /// A plan has come that the node will run only after a while. The stick that brought it may have mail from a node
    /// that it adds or revokes.
    pub fn handle_newer(&mut self, new: Plan) {
        let current = self.files.plan();
        if new.serial > current.serial
            && new.succeeds(current).is_ok()
            && new.key(self.id) == current.key(self.id)
        {
            self.trust(Arc::new(new));
        }
    }

    fn trust(&mut self, plan: Arc<Plan>) {
        self.files.set_plan(plan.clone());
        self.lent.set_plan(plan);
    }

    pub fn handle(&mut self, now: Instant, request: Request, spread: &mut Spread) {
        (self.pending, self.survey, self.storing, self.output) = Default::default();
        self.files.cancel();
        let give_up_at = now + PATIENCE;
        match request {
            Request::Here(input) => {
                self.storing = Some(Storing { bulletins: None, give_up_at });
                self.files.handle(input);
            }
            Request::ExportBulletins => self.output = Some(Output::Bulletins(spread.export(now, &self.keys))),
            Request::ImportBulletins(file) => match spread.import(now, &self.keys, &file) {
                Some(new) => self.storing = Some(Storing { bulletins: Some(new as u64), give_up_at }),
                None => self.output = Some(Output::Refused(Refusal::Forged)),
            },
            Request::EndImport => self.output = Some(Output::Ended),
            request => self.request = Some(request),
        }
    }

    /// True if it has given the node something to send.
    pub fn drive<D: Disk>(&mut self, now: Instant, node: &mut Node<D>, bulletins: &Bulletins) -> bool {
        if let Some(output) = self.answer_here(now, node, bulletins) {
            (self.output, self.storing) = (Some(output), None);
        }
        let mut has_sent = self.request.take().is_some_and(|request| self.ask(now, node, request));
        while let Some(bytes) = node.poll_datagram() {
            match postcard::from_bytes::<Datagram>(&bytes) {
                Ok(datagram) if datagram.to == self.id => self.hear(now, node, datagram),
                Ok(datagram @ Datagram { hops_left: 1.., .. }) => {
                    send(now, node, &Datagram { hops_left: datagram.hops_left - 1, ..datagram });
                }
                _ => node.handle_malformed("malformed_control"),
            }
            has_sent = true;
        }
        // One that is silent in a survey stays on its list, and so is named when it is asked for its mail.
        if let Some(Pending { node, .. }) = self.pending.take_if(|pending| pending.give_up_at <= now)
            && self.survey.is_none()
        {
            self.output = Some(Output::Refused(Refusal::Silent(self.plan.region.node(node).name.clone())));
        }
        self.drive_survey(now, node) || has_sent
    }

    /// True if it has asked another node.
    fn drive_survey<D: Disk>(&mut self, now: Instant, node: &mut Node<D>) -> bool {
        let Some(Survey { found, asked }) = self.survey.as_mut().filter(|_| self.pending.is_none()) else {
            return false;
        };
        if let Some(&to) = found.foreign_ends.difference(asked).next() {
            asked.insert(to);
            self.put_question(now, node, to, Part::WhomDoYouReach);
            return true;
        }
        let region = &self.plan.region;
        let others = region.node_ids().filter(|id| *id != self.id && found.nodes.contains(id));
        self.output = Some(Output::Nodes(others.map(|id| region.node(id).name.clone()).collect()));
        self.survey = None;
        false
    }

    fn reach<D: Disk>(&self, node: &Node<D>) -> Reach {
        let nodes = self.plan.region.node_ids().filter(|&id| node.reaches(id)).collect();
        Reach { nodes, foreign_ends: node.foreign_ends().into_iter().collect() }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.output.take()
    }

    pub fn deadline(&self) -> Option<Instant> {
        let (pending, storing) = (self.pending.as_ref(), self.storing.as_ref());
        self.files.deadline().or(pending.map(|it| it.give_up_at)).or(storing.map(|it| it.give_up_at))
    }

    fn answer_here<D: Disk>(
        &mut self,
        now: Instant,
        node: &mut Node<D>,
        bulletins: &Bulletins,
    ) -> Option<Output> {
        let storing = self.storing.as_ref()?;
        let (is_late, is_failing) = (storing.give_up_at <= now, node.store_mut().stats().failing);
        if let Some(new) = storing.bulletins {
            let imported =
                bulletins.are_durable(node.store_mut()).then_some(Output::ImportedBulletins { new });
            return imported.or((is_late || is_failing).then_some(Output::Refused(Refusal::NotStored)));
        }
        if is_late {
            self.files.give_up();
        }
        answer(now, node, &mut self.files);
        let mut output = self.files.poll_output()?;
        if let Output::Imported { is_failing: said, .. } = &mut output {
            *said |= is_failing;
        }
        Some(output)
    }

    fn ask<D: Disk>(&mut self, now: Instant, node: &mut Node<D>, request: Request) -> bool {
        let region = &self.plan.region;
        let Request::At(name, input) = request else {
            self.survey = Some(Survey { found: self.reach(node), asked: [self.id].into() });
            return false;
        };
        let Some(to) = region.find_node(&name).filter(|&to| to != self.id) else {
            self.output = Some(Output::Refused(Refusal::NoSuchNode(name)));
            return false;
        };
        self.put_question(now, node, to, Part::Question(input));
        true
    }

    fn put_question<D: Disk>(&mut self, now: Instant, node: &mut Node<D>, to: NodeId, question: Part) {
        self.serial = self.serial.wrapping_add(1);
        self.pending =
            Some(Pending { node: to, pieces: BTreeMap::new(), bytes: 0, give_up_at: now + PATIENCE });
        send(now, node, &self.datagram(to, self.serial, question));
    }

    fn hear<D: Disk>(&mut self, now: Instant, node: &mut Node<D>, datagram: Datagram) {
        let (from, serial) = (datagram.from, datagram.serial);
        let is_repeat =
            |(asker, last): (NodeId, u32)| asker == from && last.wrapping_sub(serial) < RECENT_SERIALS;
        match datagram.part {
            Part::WhomDoYouReach => {
                let answer = self.datagram(datagram.from, datagram.serial, Part::Reach(self.reach(node)));
                send(now, node, &answer);
            }
            Part::Reach(Reach { nodes, foreign_ends }) => {
                let Some(Survey { found, .. }) = &mut self.survey else { return };
                if self
                    .pending
                    .take_if(|it| (it.node, self.serial) == (datagram.from, datagram.serial))
                    .is_some()
                {
                    let is_known = |id: &NodeId| id.index() < self.plan.region.nodes.len();
                    found.nodes.extend(nodes);
                    found.foreign_ends.extend(foreign_ends.into_iter().filter(is_known));
                }
            }
            // A question that a foreign node repeats would take a file that nobody waits for.
            Part::Question(_) if self.last_question.is_some_and(is_repeat) => {}
            Part::Question(input) => {
                self.last_question = Some((from, serial));
                let Some(output) = self.lend(now, node, datagram.from, input) else { return };
                let whole = Bytes::from(postcard::to_allocvec(&output).expect("a vector takes any output"));
                for (offset, piece) in (0..).step_by(PIECE_BYTES).zip(whole.chunks(PIECE_BYTES)) {
                    let part = Part::Answer { total: whole.len(), offset, piece: whole.slice_ref(piece) };
                    send(now, node, &self.datagram(datagram.from, datagram.serial, part));
                }
            }
            Part::Answer { total, offset, piece } => {
                let Some(pending) = &mut self.pending else { return };
                // What is left of an answer that nobody waits for any more may be ahead of this one.
                if datagram.serial != self.serial {
                    pending.give_up_at = now + PATIENCE;
                }
                let is_new = (datagram.from, datagram.serial) == (pending.node, self.serial)
                    && !pending.pieces.contains_key(&offset)
                    && offset.is_multiple_of(PIECE_BYTES)
                    && offset < total;
                if !is_new || total > LARGEST_FILE_BYTES + PIECE_BYTES {
                    return;
                }
                pending.bytes += piece.len();
                pending.pieces.insert(offset, piece);
                pending.give_up_at = now + PATIENCE;
                if pending.bytes >= total {
                    let output =
                        postcard::from_bytes(&Vec::from_iter(pending.pieces.values().cloned()).concat());
                    (self.output, self.pending) =
                        (Some(output.unwrap_or(Output::Refused(Refusal::Forged))), None);
                }
            }
        }
    }

    /// Others may only export. One whose export another has replaced is told so, and not that it is complete.
    fn lend<D: Disk>(
        &mut self,
        now: Instant,
        node: &mut Node<D>,
        from: NodeId,
        input: Input,
    ) -> Option<Output> {
        match input {
            Input::Export { .. } => self.borrower = Some(from),
            Input::Next(_) if self.borrower == Some(from) => {}
            _ => return Some(Output::Refused(Refusal::Interrupted)),
        }
        self.lent.handle(input);
        answer(now, node, &mut self.lent);
        self.lent.poll_output()
    }

    fn datagram(&self, to: NodeId, serial: u32, part: Part) -> Datagram {
        Datagram { from: self.id, to, hops_left: u8::MAX, serial, part }
    }
}

fn answer<D: Disk>(now: Instant, node: &mut Node<D>, files: &mut Files) {
    if files.wants_offers() {
        let offers = Vec::from_iter(node.stranded(|target| files.suits(target)));
        offers.into_iter().for_each(|(lane, tickets)| files.offer(lane, &tickets));
        let notes = node.notes_by_hand(now, |target| files.suits(target));
        notes.into_iter().for_each(|note| files.offer_note(note));
    }
    files.answer(|ticket| node.copy(now, ticket));
}

fn send<D: Disk>(now: Instant, node: &mut Node<D>, datagram: &Datagram) {
    node.send_datagram(
        now,
        datagram.to,
        &postcard::to_allocvec(datagram).expect("a vector takes any datagram"),
    );
}
