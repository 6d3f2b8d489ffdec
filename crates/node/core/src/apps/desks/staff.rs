//! The dispatchers who work here: which calls their apps have, and when each last saw a person.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use harbor_bundle::Instant;
use harbor_calls::{Call, Digest, FromDesk, MOST_LISTED, Name, Source, Staffing, Stop, ToDesk, initials};
use harbor_region::{Desk, NodeId};
use harbor_store::Disk;

use super::table::Table;
use crate::apps::calls::dispatcher;
use crate::apps::{AppId, Apps};
use crate::context::Context;
use crate::custody::Sender;

pub struct Staff {
    started: Instant,
    attached: BTreeMap<Sender, Attachment>,
    /// These outlast an attachment.
    attended: BTreeMap<Sender, Instant>,
    left: BTreeMap<Sender, Instant>,
    /// The desks from which a call has gone on for want of a person, until somebody is back.
    deserted: BTreeSet<NodeId>,
    outputs: VecDeque<(AppId, ToDesk)>,
}

struct Attachment {
    app: AppId,
    stop: Stop,
    shows: bool,
    /// What the app is known to have, once it has said.
    has: Option<BTreeMap<Name, Digest>>,
    /// Each call that it has been offered as another's kin, that other, and whether each was open.
    offered: BTreeSet<(Name, Name, [bool; 2])>,
}

impl Attachment {
    fn is_showing(&self) -> bool {
        self.shows && self.has.is_some()
    }
}

/// An app whose home is not the one that the plan gives claims another mailbox, and gets no calls.
fn desk_of<'a, D>(cx: &'a Context<D>, sender: Sender, app: AppId) -> Option<&'a Desk> {
    let home = cx.directory.get(sender).filter(|known| known.app == Some(app))?.home;
    cx.routes.graph().plan().region.desks.iter().find(|desk| dispatcher(desk) == sender && desk.home == home)
}

impl Staff {
    pub fn new(started: Instant) -> Self {
        let (attached, attended, left, deserted, outputs) = Default::default();
        Self { started, attached, attended, left, deserted, outputs }
    }

    /// Forgets the attachments that have ended, or are no longer a dispatcher's.
    pub fn review<D>(&mut self, cx: &Context<D>) {
        let gone = self.attached.extract_if(.., |&sender, it| desk_of(cx, sender, it.app).is_none());
        self.left.extend(gone.filter(|(_, it)| it.is_showing()).map(|(sender, _)| (sender, cx.now)));
    }

    /// One whom only the new plan lists has been turned away so far.
    pub fn take_up_plan<D>(&mut self, cx: &Context<D>) {
        let desks = cx.routes.graph().plan().region.desks.iter();
        let apps = desks.filter_map(|desk| cx.directory.get(dispatcher(desk))?.app);
        self.outputs.extend(apps.map(|app| (app, ToDesk::Compare)));
    }

    pub fn poll(&mut self) -> Option<(AppId, ToDesk)> {
        self.outputs.pop_front()
    }

    /// Gives a call to each app that has less of it, or lacks it and should have it.
    pub fn offer<D>(&mut self, cx: &Context<D>, table: &mut Table, name: Name) {
        for Attachment { app, stop, shows, has, .. } in self.attached.values_mut() {
            let Some((has, entry)) = has.as_mut().zip(table.exactly(name)) else { continue };
            let is_for_it = entry.call().is_for(cx.routes.graph().plan(), *stop)
                && (*shows || entry.call().shown_at.contains(&stop.desk));
            if !(has.contains_key(&name) || is_for_it && entry.is_current(cx)) {
                continue;
            }
            table.edit(cx, name, |replica| replica.change(&Call::of_stop(*stop, 0)));
            if let Some(entry) =
                table.exactly(name).filter(|it| has.insert(name, it.digest) != Some(it.digest))
            {
                self.outputs.push_back((*app, ToDesk::Join(name, entry.call().clone())));
            }
        }
    }

    /// Lets each app that has one call, and lacks its kin, see whether they belong together.
    pub fn offer_kin(&mut self, table: &Table, of: Name, name: Name) {
        for Attachment { app, has, offered, .. } in self.attached.values_mut().filter(|it| it.shows) {
            if offered.len() >= MOST_LISTED {
                offered.clear();
            }
            if has.as_ref().is_some_and(|has| has.contains_key(&of) && !has.contains_key(&name))
                && let Some((entry, other)) = table.exactly(name).zip(table.exactly(of))
                && offered.insert((name, of, [entry.is_open, other.is_open]))
            {
                self.outputs.push_back((*app, ToDesk::Kin { of, name, call: entry.call().clone().into() }));
            }
        }
    }

    pub fn staffing<D>(&self, cx: &Context<D>, call: &Call, desk: NodeId) -> Staffing {
        let plan = cx.routes.graph().plan();
        let is_able = |it: &&Desk| it.home == desk && !call.is_declined_by(plan, initials(&it.key));
        let able = Vec::from_iter(plan.region.desks.iter().filter(is_able).map(dispatcher));
        let running = able.iter().filter(|who| self.attached.get(who).is_some_and(Attachment::is_showing));
        match running.map(|who| self.attended.get(who).copied().unwrap_or_default()).max() {
            Some(_) if self.deserted.contains(&desk) => Staffing::Deserted,
            Some(attended) => Staffing::Running { attended: attended - Instant::ZERO },
            None => {
                let [since, attended] = [&self.left, &self.attended].map(|times| {
                    let theirs = able.iter().filter_map(|who| times.get(who).copied());
                    theirs.fold(self.started, Instant::max) - Instant::ZERO
                });
                Staffing::Dark { since, attended }
            }
        }
    }

    pub fn note_deserted(&mut self, desk: NodeId) {
        self.deserted.insert(desk);
    }
}

impl Apps {
    pub(in crate::apps) fn hear_desk<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        app: AppId,
        sender: Sender,
        word: FromDesk,
    ) {
        let (staff, table) = (&mut self.desks.staff, &mut self.desks.table);
        let Some(stop) = desk_of(cx, sender, app).map(|desk| Stop { desk: desk.home, gateway: cx.me }) else {
            // Its plan may be newer than ours, and it must not wait meanwhile.
            staff.outputs.extend(matches!(word, FromDesk::Has(_)).then(|| (app, ToDesk::Wants(Vec::new()))));
            return cx.tally.drop("calls_of_no_dispatcher");
        };
        table.load(cx);
        staff.review(cx);
        let attachment = staff.attached.entry(sender).or_insert(Attachment {
            app,
            stop,
            shows: true,
            has: None,
            offered: BTreeSet::new(),
        });
        match word {
            FromDesk::Has(listed) => {
                let has = BTreeMap::from_iter(listed.into_iter().take(MOST_LISTED));
                let differs = |&(&name, &digest): &(&Name, &Digest)| {
                    table.exactly(name).is_none_or(|entry| entry.digest != digest)
                };
                let wanted = Vec::from_iter(has.iter().filter(differs).map(|(&name, _)| name));
                let came_from = self.sessions.get_mut(app).and_then(|session| session.came_from);
                let left = came_from.filter(|_| attachment.shows).map(|gateway| Stop { gateway, ..stop });
                attachment.has = Some(has);
                attachment.offered.clear();
                for name in Vec::from_iter(table.iter().map(|(name, _)| name)) {
                    if table
                        .exactly(name)
                        .and_then(|it| it.need)
                        .is_some_and(|(keeper, _)| Some(keeper) == left)
                    {
                        table.edit(cx, name, |replica| replica.move_to(stop));
                    }
                    staff.offer(cx, table, name);
                    table.kin.of(name).into_iter().for_each(|kin| staff.offer_kin(table, name, kin));
                }
                staff.outputs.push_back((app, ToDesk::Wants(wanted)));
            }
            FromDesk::Join(name, call) => {
                if table.get(name).is_none() && !table.has_room(true) {
                    return cx.tally.drop("too_many_open_calls");
                }
                attachment.has.iter_mut().for_each(|has| _ = has.insert(name, call.digest()));
                let (name, plan) = (table.open(cx, name, &call), cx.routes.graph().plan());
                let news = table.edit(cx, name, |replica| {
                    replica.hear_app(stop, &replica.call().screen(call.clone(), plan, Source::OwnApp), plan)
                });
                table.touch(name);
                if table.exactly(name).is_some_and(|entry| entry.need.is_some()) {
                    self.desks.seek_kin(cx, stop, name, &news);
                }
                self.note_copies_sent_on(cx, &call);
            }
            FromDesk::Attended => {
                staff.attended.insert(sender, cx.now);
                staff.deserted.remove(&stop.desk);
            }
            FromDesk::Shows(shows) => {
                staff.left.extend(attachment.is_showing().then_some((sender, cx.now)));
                attachment.shows = shows;
                table.touch_all();
            }
        }
    }
}
