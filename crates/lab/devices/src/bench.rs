//! The real drivers on a [`Rack`], in virtual time.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::rc::Rc;

use harbor_bundle::Instant;
use harbor_driver::{Device, Notice, over_stream};
use harbor_modem::{Fault, ModemCommand};
use harbor_physics::{Profile, Transmission};
use harbor_region::{Channel, ChannelId, Region};

use crate::{Ailment, Rack, RackEvent};

struct Shared {
    now: Instant,
    rack: Rack,
    /// What each device has said, or `None` once it is wedged.
    inboxes: Vec<Option<VecDeque<u8>>>,
    sent: Vec<Transmission>,
}

impl Shared {
    fn collect(&mut self) {
        while let Some(event) = self.rack.poll(self.now) {
            match event {
                RackEvent::Bytes { member, bytes } => {
                    self.inboxes[member].iter_mut().for_each(|inbox| inbox.extend(&bytes))
                }
                RackEvent::Ended(transmission) => self.sent.push(transmission),
            }
        }
    }

    fn has_said(&self, member: usize) -> bool {
        self.inboxes[member].as_ref().is_some_and(|inbox| !inbox.is_empty())
    }
}

/// No time passes in a read, as only a chip is waited for and it answers at once.
struct Cable(Rc<RefCell<Shared>>, usize);

impl Read for Cable {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut shared = self.0.borrow_mut();
        let inbox = shared.inboxes[self.1].as_mut().filter(|inbox| !inbox.is_empty());
        inbox.ok_or(ErrorKind::TimedOut)?.read(buffer)
    }
}

impl Write for Cable {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let shared = &mut *self.0.borrow_mut();
        if shared.inboxes[self.1].is_some() {
            shared.rack.handle_bytes(shared.now, self.1, bytes);
            shared.collect();
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// It plays the region's first channel. A driver that fails stays closed until it is opened again.
pub struct Bench {
    shared: Rc<RefCell<Shared>>,
    drivers: Vec<Option<Box<dyn Device>>>,
    news: VecDeque<(Instant, usize, Notice)>,
}

impl Bench {
    pub fn new(region: &Region, profile: Profile, seed: u64) -> Self {
        let (channel, rack) = (&region.channels[0], Rack::new(region, ChannelId(0), profile, seed));
        let inboxes = vec![None; channel.members.len()];
        let mut bench = Self {
            shared: Rc::new(RefCell::new(Shared { now: Instant::ZERO, rack, inboxes, sent: Vec::new() })),
            drivers: channel.members.iter().map(|_| None).collect(),
            news: VecDeque::new(),
        };
        (0..channel.members.len()).for_each(|member| bench.open(member, channel));
        bench
    }

    pub fn now(&self) -> Instant {
        self.shared.borrow().now
    }

    /// Every frame that has ended.
    pub fn sent(&self) -> Vec<Transmission> {
        self.shared.borrow().sent.clone()
    }

    /// Starts the device afresh, with a driver that takes this for its channel.
    pub fn open(&mut self, member: usize, channel: &Channel) {
        self.restart(member);
        self.shared.borrow_mut().inboxes[member] = Some(VecDeque::new());
        let now = self.now();
        match over_stream(now, channel, Cable(Rc::clone(&self.shared), member), member as u64) {
            Ok(device) => self.drivers[member] = Some(device),
            Err(fault) => self.news.push_back((now, member, Notice::Failed(fault))),
        }
        self.serve(member);
    }

    /// The device loses its settings, and its driver is not told.
    pub fn restart(&mut self, member: usize) {
        let shared = &mut *self.shared.borrow_mut();
        shared.rack.set_power(shared.now, member, true);
    }

    /// The port stays open and takes bytes, but nothing more comes of them.
    pub fn wedge(&mut self, member: usize) {
        self.shared.borrow_mut().inboxes[member] = None;
    }

    pub fn afflict(&mut self, member: usize, ailment: Ailment) {
        let shared = &mut *self.shared.borrow_mut();
        shared.rack.afflict(shared.now, member, ailment);
    }

    pub fn command(&mut self, member: usize, command: ModemCommand) {
        let now = self.now();
        if let Some(device) = &mut self.drivers[member] {
            device.driver().handle_command(now, command);
        }
        self.serve(member);
    }

    /// Plays until some driver has news, or until that time.
    pub fn next(&mut self, until: Instant) -> Option<(Instant, usize, Notice)> {
        while self.news.is_empty() && self.now() < until {
            let drivers = self.drivers.iter_mut().flatten().filter_map(|device| device.driver().deadline());
            let mut shared = self.shared.borrow_mut();
            shared.now = drivers.chain(shared.rack.deadline()).fold(until, Instant::min).max(shared.now);
            shared.collect();
            drop(shared);
            (0..self.drivers.len()).for_each(|member| self.serve(member));
        }
        self.news.pop_front()
    }

    fn serve(&mut self, member: usize) {
        let (now, Some(mut device)) = (self.now(), self.drivers[member].take()) else { return };
        let mut work = || -> Result<(), Fault> {
            while self.shared.borrow().has_said(member) {
                device.receive(now)?;
            }
            device.drive(now)
        };
        let outcome = work();
        let driver = device.driver();
        self.news.extend(
            std::iter::from_fn(|| driver.poll_event()).map(|event| (now, member, Notice::Event(event))),
        );
        match outcome {
            Ok(()) => self.drivers[member] = Some(device),
            Err(fault) => self.news.push_back((now, member, Notice::Failed(fault))),
        }
    }
}
