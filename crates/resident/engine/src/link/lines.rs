//! A Noise link on each open socket. The engine hears only of the one that the dialler chooses.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use harbor_applink::{AppEnd, Event, Gateway, LinkError};
use harbor_bundle::Instant;
use harbor_bundle::app::{ToApp, ToNode};
use harbor_region::{CountyCode, NodeId, Plan};

use super::dialler::{Dialler, Step};
use super::host::Host;
use super::strangers::{Met, Strangers};
use super::{Action, Socket};
use crate::{Order, Traffic};

/// A node that answers pings may still have stopped serving.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(10);
const REBUFFED: &str = "something answered, but not as a gateway does";
const OTHER_VERSION: &str =
    "this app and the gateway are of different versions, so the older must be updated";

struct Line {
    link: AppEnd,
    plan: Arc<Plan>,
    host: Option<Arc<Plan>>,
    gateway: Option<Gateway>,
}

impl Line {
    fn is_revoked_by(&self, own: &Plan) -> bool {
        let Some(Gateway { node, .. }) = self.gateway else { return false };
        let plan = self.host.as_ref().filter(|_| node.is_abroad()).unwrap_or(&self.plan);
        plan.key(NodeId::numbered(node.number())).is_some_and(|key| own.voids_abroad(&key.0))
    }
}

struct InUse {
    socket: Socket,
    node: NodeId,
    /// At a host: our county, and that one.
    counties: Option<(CountyCode, CountyCode)>,
    /// While the node owes an answer to our `Hello`.
    attach_by: Option<Instant>,
}

pub struct Lines {
    pub dialler: Dialler,
    pub actions: VecDeque<Action>,
    pub strangers: Strangers,
    pub(super) host: Option<Host>,
    /// The plan of the resident's own network, which a guest heeds too.
    heeded: Option<Arc<Plan>>,
    addresses: BTreeMap<Socket, String>,
    open: BTreeMap<Socket, Line>,
    in_use: Option<InUse>,
    traffic: Vec<Traffic>,
    arrival: Option<(String, NodeId)>,
}

impl Lines {
    pub fn new(dials_at_once: usize) -> Self {
        let (actions, strangers, addresses, open, in_use, traffic, arrival) = Default::default();
        Self {
            dialler: Dialler::new(dials_at_once),
            actions,
            strangers,
            host: None,
            heeded: None,
            addresses,
            open,
            in_use,
            traffic,
            arrival,
        }
    }

    pub(super) fn set_host(&mut self, now: Instant, host: Option<Host>) {
        if let Some(new) = &host {
            let abroad = self.in_use.as_ref().filter(|it| it.node.is_abroad());
            let is_void = |it: &&InUse| {
                new.plan.key(NodeId::numbered(it.node.number())).is_none()
                    || self.dialler.address() != Some(&new.address)
            };
            if let Some(&InUse { socket, .. }) = abroad.filter(is_void) {
                self.end(now, socket, false);
            }
            self.dialler.start_afresh(now);
        }
        self.host = host;
    }

    /// True if that plan is new.
    pub(super) fn heed(&mut self, now: Instant, own: &Arc<Plan>) -> bool {
        let is_new = self.heeded.replace(own.clone()).is_none_or(|old| !Arc::ptr_eq(&old, own));
        let is_void = |(_, line): &(&Socket, &Line)| is_new && line.is_revoked_by(own);
        for socket in Vec::from_iter(self.open.iter().filter(is_void).map(|(&socket, _)| socket)) {
            self.fail(now, socket, LinkError::Impostor);
        }
        is_new
    }

    pub fn handle_opened(&mut self, now: Instant, socket: Socket, plan: &Arc<Plan>) {
        if self.dialler.is_trying(socket) {
            self.dialler.handle_progress(now, socket);
            let mut link = AppEnd::dial(now, crate::random(), plan.clone());
            link.ask_strangers_for_plans();
            let host = self.host.as_ref().map(|host| host.plan.clone());
            host.iter().for_each(|host| link.trust_host(host.clone()));
            self.open.insert(socket, Line { link, plan: plan.clone(), host, gateway: None });
        }
    }

    pub fn handle_closed(&mut self, now: Instant, socket: Socket) {
        if self.open.get(&socket).is_some_and(|line| line.gateway.is_none()) {
            self.complain(REBUFFED.into());
        }
        self.end(now, socket, false);
    }

    pub fn handle_record(&mut self, now: Instant, socket: Socket, record: &[u8]) {
        let Some(line) = self.open.get_mut(&socket) else { return };
        let (error, met) = match (line.link.handle_message(now, record), line.link.stranger()) {
            (Ok(()), None) => {
                line.link.next_knock().inspect(|&due| self.dialler.handle_progress(due, socket));
                return self.take_events(now, socket);
            }
            (Ok(()), Some(stranger)) if line.plan.voids_abroad(&stranger.key) => (LinkError::Impostor, None),
            (Ok(()), Some(stranger)) => {
                match (line.link.poll_strangers_plan(), self.strangers.recognise(now, &stranger)) {
                    (Some(delta), _) => {
                        let met = self.strangers.hear_plan(now, &stranger, &delta, &line.plan);
                        self.traffic.push(Traffic::StrangersPlan(delta));
                        (stranger.error, met)
                    }
                    (None, None) if self.strangers.may_ask(now, &stranger) => {
                        return self.dialler.handle_progress(now, socket);
                    }
                    (None, met) => (stranger.error, met),
                }
            }
            (Err(error @ LinkError::Version { gateway, .. }), _) => {
                let takes_calls = gateway >= harbor_applink::FIRST_WITH_CALL_LINKS;
                (error, Some(Met::OtherVersion { takes_calls }))
            }
            (Err(error), _) => (error, None),
        };
        let address = self.addresses.remove(&socket).filter(|_| self.in_use.is_none());
        self.fail(now, socket, error);
        if let Some(address) = address {
            self.strangers.note(&address, met);
        }
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        let Some(InUse { socket, attach_by, .. }) = self.in_use else { return };
        let is_late = attach_by.is_some_and(|at| at <= now);
        if is_late || self.open.get_mut(&socket).is_none_or(|line| line.link.handle_timeout(now).is_err()) {
            self.fail(now, socket, LinkError::Silent);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let attach_by = self.in_use.as_ref().and_then(|it| it.attach_by);
        let knocks = self.open.values().map(|line| line.link.next_knock());
        [self.dialler.deadline(), attach_by, self.link().map(AppEnd::deadline)]
            .into_iter()
            .chain(knocks)
            .flatten()
            .min()
    }

    /// It is asked only while a crowded gateway keeps the app waiting.
    pub fn set_emergency(&mut self, has_emergency: impl Fn() -> bool) {
        let waiting = self.open.values_mut().filter(|line| line.link.next_knock().is_some());
        waiting.for_each(|line| line.link.has_emergency = has_emergency());
    }

    pub fn obey(&mut self, now: Instant, order: Order) {
        let Some(in_use) = &mut self.in_use else { return };
        let socket = in_use.socket;
        match order {
            Order::Send(packet) => {
                if packet == ToNode::Hello {
                    in_use.attach_by = Some(now + ATTACH_TIMEOUT);
                }
                let packet = match in_use.counties {
                    Some(_) if packet.stays_at_home() => return,
                    Some((ours, theirs)) => packet.across(ours, theirs),
                    None => packet,
                };
                self.open.entry(socket).and_modify(|line| line.link.send(&packet.into()));
            }
            Order::Close => self.end(now, socket, false),
        }
    }

    /// The engine must have heard all earlier traffic, and its orders must have been obeyed. So nothing
    /// that it says of one link goes to the next.
    pub fn poll_traffic(&mut self, now: Instant, is_attached: bool) -> Vec<Traffic> {
        let is_downloading = self.link().is_some_and(|link| link.incoming_file_bytes().0 > 0);
        self.dialler.set_transferring(is_downloading || !self.is_drained());
        while self.traffic.is_empty()
            && let Some(step) = self.dialler.poll(now, is_attached)
        {
            match step {
                Step::Dial(socket, candidate) => {
                    self.addresses.insert(socket, candidate.address.clone());
                    self.actions.push_back(Action::Dial(socket, candidate));
                }
                Step::Abandon(socket) => self.close(socket),
                Step::Choose(socket) => self.choose(socket),
            }
        }
        for socket in Vec::from_iter(self.open.keys().copied()) {
            while let Some(record) = self.open.get_mut(&socket).and_then(|line| line.link.poll_message(now)) {
                self.actions.push_back(Action::Write(socket, record));
            }
            self.take_events(now, socket);
        }
        std::mem::take(&mut self.traffic)
    }

    /// Where a node has just taken the app.
    pub fn take_arrival(&mut self) -> Option<(String, NodeId)> {
        self.arrival.take()
    }

    pub fn is_drained(&self) -> bool {
        self.link().is_none_or(AppEnd::is_drained)
    }

    fn link(&self) -> Option<&AppEnd> {
        Some(&self.open.get(&self.in_use.as_ref()?.socket)?.link)
    }

    fn choose(&mut self, socket: Socket) {
        let gateway =
            self.open.get(&socket).and_then(|line| line.gateway).expect("only a proved line is chosen");
        let counties = self.open[&socket].plan.code().zip(gateway.node.county());
        let new = InUse { socket, node: gateway.node, counties, attach_by: None };
        if let Some(old) = self.in_use.replace(new) {
            self.close(old.socket);
            self.traffic.push(Traffic::Closed);
        }
        self.strangers.keep_only(|_| false);
        self.traffic.push(Traffic::Opened(gateway));
    }

    fn take_events(&mut self, now: Instant, socket: Socket) {
        while let Some(line) = self.open.get_mut(&socket)
            && let Some(event) = line.link.poll_event()
        {
            match event {
                Event::Opened(gateway) => {
                    line.gateway = Some(gateway);
                    if line.is_revoked_by(self.heeded.as_ref().unwrap_or(&line.plan)) {
                        return self.fail(now, socket, LinkError::Impostor);
                    }
                    self.dialler.handle_proved(now, socket, gateway.node);
                }
                Event::Packet(packet) | Event::File(packet) => self.take_packet(now, socket, packet.body),
                Event::Progress { percent } => self.traffic.push(Traffic::Progress { percent }),
                Event::WantsTurn | Event::Abandoned => {}
            }
        }
    }

    fn take_packet(&mut self, now: Instant, socket: Socket, packet: ToApp) {
        let Some(in_use) = self.in_use.as_mut().filter(|in_use| in_use.socket == socket) else { return };
        let packet = match in_use.counties {
            Some(_) if packet.stays_at_home() => return,
            Some((ours, theirs)) => packet.across(theirs, ours),
            None => packet,
        };
        match packet {
            ToApp::Detached => return self.end(now, socket, true),
            ToApp::Attached => {
                in_use.attach_by = None;
                self.arrival = self.dialler.address().map(|address| (address.to_owned(), in_use.node));
                self.dialler.handle_welcome();
            }
            ToApp::Displaced => in_use.attach_by = None,
            _ => {}
        }
        self.traffic.push(Traffic::Packet(packet));
    }

    fn fail(&mut self, now: Instant, socket: Socket, error: LinkError) {
        self.end(now, socket, true);
        match error {
            LinkError::Silent => {}
            LinkError::Impostor | LinkError::UnknownToOldPlan => self.complain(error.to_string()),
            LinkError::Version { .. } => self.complain(OTHER_VERSION.into()),
            LinkError::Forged | LinkError::Malformed => self.complain(REBUFFED.into()),
        }
    }

    fn complain(&mut self, why: String) {
        if self.in_use.is_none() {
            self.traffic.push(Traffic::TurnedAway(why));
        }
    }

    fn end(&mut self, now: Instant, socket: Socket, is_letdown: bool) {
        match self.in_use.take_if(|in_use| in_use.socket == socket) {
            Some(in_use) => {
                self.dialler.handle_lost(now, is_letdown || in_use.attach_by.is_some());
                self.traffic.push(Traffic::Closed);
            }
            None => self.dialler.handle_failed(now, socket),
        }
        self.close(socket);
    }

    fn close(&mut self, socket: Socket) {
        if let Some(address) = self.addresses.remove(&socket) {
            self.strangers.note(&address, None);
        }
        self.open.remove(&socket);
        self.actions.push_back(Action::Close(socket));
    }
}

#[cfg(test)]
mod tests;
