//! One modem's thread.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use harbor_backoff::Backoff;
use harbor_bundle::Instant;
use harbor_modem::{Fault, Gate, GateOutput, Hearing, ModemCommand, ModemEvent, Past, Record};
use harbor_region::Channel;
use rustix::event::{PollFd, PollFlags};
use thread_priority::{RealtimeThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};

use crate::acquaintance::Proof;
use crate::port::{self, Opened};
use crate::recorder::{Failure, Recorder};
use crate::{Acquaintance, DutyFile};

/// Each attachment is charged for its frames. So the pause grows while they end within the second time, with no sign of a modem.
const REOPEN_PAUSE: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));
const BRIEF_LIFE: Duration = Duration::from_secs(25);
/// How long a connection must last before it is used, once an earlier one has been lost.
const PROBATION: Duration = Duration::from_millis(1500);
/// How long a stop waits for the last record of duty. Without it, the one before still holds.
const STOP_PATIENCE: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub enum Notice {
    Event(ModemEvent),
    /// So many framing errors on the port.
    Malformed(u64),
    /// The modem can't be used, and is about to be opened again.
    Failed(Fault),
    /// The modem is in use. What is wrong with it, until the air shows otherwise.
    Standing(Option<String>),
    /// How the writing of a record of duty went.
    Recorded(io::Result<()>),
    /// Whether the allowance is low, for one window, as the airtime spent before this start is unknown.
    InDoubt(bool),
}

enum Order {
    Command(ModemCommand),
    Recorded(Result<(), Failure>),
    Stop,
}

/// Sends orders to the thread, and wakes it.
#[derive(Clone)]
struct Bell(Sender<Order>, Arc<UnixStream>);

impl Bell {
    fn ring(&self, order: Order) {
        // A full socket will wake the thread anyway, and a thread that has gone needs no orders.
        let _ = self.0.send(order);
        let _ = (&*self.1).write(&[0]);
    }
}

/// Dropping it closes the modem.
pub struct Modem {
    bell: Bell,
    stopped: Mutex<Receiver<()>>,
}

impl Modem {
    /// Without a file, the duty limit holds only for as long as this lives.
    pub fn spawn(
        channel: Channel,
        port: impl Into<Acquaintance>,
        mut duty_file: Option<DutyFile>,
        tell: impl FnMut(Notice) + Send + 'static,
    ) -> io::Result<Self> {
        let ((ringer, wakes), (sender, orders), (stopping, stopped)) =
            (UnixStream::pair()?, mpsc::channel(), mpsc::channel());
        ringer.set_nonblocking(true)?;
        let bell = Bell(sender, Arc::new(ringer));
        let (own_bell, acquaintance): (_, Acquaintance) = (bell.clone(), port.into());
        acquaintance.known().take_for(channel.radio.kind());
        std::thread::Builder::new().name("modem".into()).spawn(move || {
            let (_stopping, started): (Sender<()>, _) = (stopping, std::time::Instant::now());
            let past = duty_file
                .as_mut()
                .map_or(Past::Recorded(Record::default()), |file| file.read(acquaintance.port()));
            let runner = Runner {
                started,
                gate: Gate::new(Instant::ZERO + started.elapsed(), &channel, past),
                channel,
                acquaintance,
                hearing: Hearing::default(),
                probation: Duration::ZERO,
                opened: None,
                reopen_at: Instant::ZERO,
                reopen_pause: REOPEN_PAUSE,
                attached_at: None,
                has_proof: false,
                recorder: Recorder::new(duty_file),
                bell: own_bell,
                tell: Box::new(tell),
            };
            ask_for_real_time();
            runner.run(&orders, wakes);
        })?;
        Ok(Self { bell, stopped: Mutex::new(stopped) })
    }

    pub fn command(&self, command: ModemCommand) {
        self.bell.ring(Order::Command(command));
    }
}

impl Drop for Modem {
    fn drop(&mut self) {
        self.bell.ring(Order::Stop);
        let _ = self.stopped.get_mut().map(|stopped| stopped.recv_timeout(STOP_PATIENCE));
    }
}

/// Slots leave about a millisecond to spare. Only a privileged user is granted this, and the thread
/// works without it.
pub fn ask_for_real_time() {
    let policy = ThreadSchedulePolicy::Realtime(RealtimeThreadSchedulePolicy::Fifo);
    let thread = thread_priority::thread_native_id();
    let _ = thread_priority::set_thread_priority_and_policy(thread, ThreadPriority::Min, policy);
}

struct Runner {
    started: std::time::Instant,
    channel: Channel,
    acquaintance: Acquaintance,
    gate: Gate,
    hearing: Hearing,
    opened: Option<Opened>,
    reopen_at: Instant,
    probation: Duration,
    reopen_pause: Backoff,
    attached_at: Option<Instant>,
    /// Since then it has heard a frame, or shown that one has left.
    has_proof: bool,
    recorder: Recorder,
    bell: Bell,
    tell: Box<dyn FnMut(Notice) + Send>,
}

impl Runner {
    fn now(&self) -> Instant {
        Instant::ZERO + self.started.elapsed()
    }

    fn run(mut self, orders: &Receiver<Order>, mut wakes: UnixStream) {
        let mut is_in_doubt = false;
        loop {
            if is_in_doubt != self.gate.is_in_doubt() {
                is_in_doubt = !is_in_doubt;
                (self.tell)(Notice::InDoubt(is_in_doubt));
            }
            let [is_rung, is_readable] = self.sleep(&wakes);
            let now = self.now();
            if is_rung {
                let _rings = wakes.read(&mut [0; 256]);
            }
            for order in orders.try_iter() {
                match order {
                    Order::Command(command) => self.gate.handle_command(now, command),
                    Order::Recorded(outcome) => {
                        match outcome {
                            Err(Failure { leaves_stale: true, .. }) => self.gate.handle_unrecorded(now),
                            _ => self.gate.handle_recorded(),
                        }
                        (self.tell)(Notice::Recorded(outcome.map_err(|failure| failure.error)));
                    }
                    Order::Stop => return self.stop(),
                }
            }
            if let Err(fault) = self.work(now, is_readable) {
                self.fail(fault);
            }
        }
    }

    /// Says whether the bell has rung, and whether the port is readable.
    fn sleep(&mut self, wakes: &UnixStream) -> [bool; 2] {
        let now = self.now();
        let device =
            self.opened.as_mut().map_or(Some(self.reopen_at), |opened| opened.device.driver().deadline());
        let deadline = device.into_iter().chain(self.gate.deadline(now)).min();
        let fds = [Some(wakes.as_fd()), self.opened.as_ref().map(|opened| opened.fd.as_fd())];
        let mut fds: Vec<_> =
            fds.into_iter().flatten().map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)).collect();
        let _ready = port::wait(&mut fds, deadline.map(|deadline| deadline - now));
        [0, 1].map(|place| fds.get(place).is_some_and(|fd| !fd.revents().is_empty()))
    }

    fn work(&mut self, now: Instant, is_readable: bool) -> Result<(), Fault> {
        match &mut self.opened {
            Some(opened) if is_readable => match opened.device.receive(now)? {
                0 => {}
                count => (self.tell)(Notice::Malformed(count)),
            },
            None if self.reopen_at <= now => {
                let (port, mut names) =
                    (self.acquaintance.port(), self.acquaintance.known().serial_names.clone());
                self.opened = Some(port::open(now, &self.channel, port, &mut names, self.probation)?);
                self.acquaintance.known().serial_names = names;
            }
            _ => {}
        }
        self.serve_gate(now);
        while let Some(opened) = &mut self.opened {
            // What the driver learnt before a fault still counts.
            let mut outcome = opened.device.drive(now);
            let driver = opened.device.driver();
            let (mut is_news, mut has_heard) = (false, false);
            while let Some(event) = driver.poll_event() {
                if let Err(deaf) = self.hearing.handle_event(now, &event) {
                    driver.restart();
                    outcome = Err(deaf.into());
                }
                if event == ModemEvent::Attached {
                    (self.attached_at, self.has_proof, is_news) =
                        (Some(Instant::ZERO + self.started.elapsed()), false, true);
                }
                has_heard |= matches!(event, ModemEvent::Heard(..));
                self.gate.handle_event(Instant::ZERO + self.started.elapsed(), event);
            }
            for (proof, _) in
                [(Proof::Heard, has_heard), (Proof::Sent, driver.has_sent())].into_iter().filter(|it| it.1)
            {
                self.has_proof = true;
                is_news |= self.acquaintance.known().prove(proof);
            }
            if is_news {
                let standing = self.acquaintance.known().standing();
                (self.tell)(Notice::Standing(standing));
            }
            outcome.inspect_err(|_| opened.device.flush())?;
            if !self.serve_gate(now) {
                break;
            }
        }
        Ok(())
    }

    /// Says whether the driver was given anything.
    fn serve_gate(&mut self, now: Instant) -> bool {
        let mut has_given = false;
        while let Some(output) = self.gate.poll(now) {
            match (output, &mut self.opened) {
                (GateOutput::ToDriver(command), Some(opened)) => {
                    self.hearing.handle_command(&command, self.channel.frame_bytes);
                    opened.device.driver().handle_command(now, command);
                    has_given = true;
                }
                (GateOutput::ToDriver(_), None) => {}
                (GateOutput::ToNode(event), _) => (self.tell)(Notice::Event(event)),
                (GateOutput::Record(record), _) => self.record(record),
            }
        }
        has_given
    }

    /// On a thread of its own, as a sync can take many slots.
    fn record(&mut self, record: Record) {
        let (recorder, bell) = (self.recorder.clone(), self.bell.clone());
        let write = move || bell.ring(Order::Recorded(recorder.write(record)));
        if let Err(error) = std::thread::Builder::new().name("duty".into()).spawn(write) {
            self.bell.ring(Order::Recorded(Err(Failure { error, leaves_stale: true })));
        }
    }

    fn fail(&mut self, fault: Fault) {
        let now = self.now();
        let is_fruitless = self.attached_at.is_some_and(|at| now - at < BRIEF_LIFE && !self.has_proof);
        let pause = if is_fruitless { self.reopen_pause.wait() } else { REOPEN_PAUSE.wait() };
        (self.opened, self.reopen_at) = (None, now + pause);
        self.acquaintance.known().note(&fault);
        (self.tell)(Notice::Failed(fault));
        if self.attached_at.take().is_some() {
            match is_fruitless {
                true => _ = self.reopen_pause.fail(),
                false => self.reopen_pause.reset(),
            }
            self.probation = PROBATION;
            self.gate.handle_event(now, ModemEvent::Detached);
        }
        self.serve_gate(now);
    }

    fn stop(self) {
        let now = self.now();
        drop(self.opened);
        self.recorder.close(&self.gate.close(now));
    }
}
