//! Says in plain words what is happening in a run. Every figure comes from the run itself.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Display;
use std::sync::LazyLock;
use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{NodeId, Region};
use harbor_run::{News, Stage};
use harbor_scenario::{Action, Digest, Event, FileError, MessageId, ResidentId, Scenario, Step, What};

use crate::spool::Spool;

const COUNT_EVERY: Duration = Duration::from_secs(10);
/// Far more than a story has.
const MOST_UNREAD_LINES: usize = 4096;

static LINES: LazyLock<Spool> = LazyLock::new(|| Spool::start(std::io::stdout(), MOST_UNREAD_LINES, drop));

struct Emergency {
    sent: Duration,
    sender: String,
    recipient: String,
    text: String,
}

pub(super) struct Narrator {
    region: Region,
    residents: usize,
    send_times: Vec<Duration>,
    emergencies: BTreeMap<(ResidentId, ResidentId, Digest), Emergency>,
    /// Each with its caller as its sender.
    calls: HashMap<MessageId, Emergency>,
    /// When the story's alert is issued, its text, and how many have it.
    alert: Option<(Duration, String, usize)>,
    shown: usize,
    refused: usize,
    next_count: Duration,
    is_done: bool,
}

impl Narrator {
    pub fn new(scenario: &Scenario) -> Result<Self, FileError> {
        let (mut send_times, mut emergencies, mut calls) = (Vec::new(), BTreeMap::new(), HashMap::new());
        let describe = |who: ResidentId| {
            let resident = &scenario.residents[who.index()];
            format!("{} at {}", resident.name, scenario.region.node(resident.home).name)
        };
        let mut alert = None;
        for step in scenario.timeline()? {
            let Step { at, action } = step?;
            if let (Action::Call(call), Some(&desk)) = (&action, scenario.desks.first()) {
                let (sender, recipient, text) = (describe(call.from), describe(desk), call.text.clone());
                calls.insert(call.id.clone(), Emergency { sent: at, sender, recipient, text });
            }
            if let Action::Alert(notice) = &action {
                alert = Some((at, notice.text.clone(), 0));
            }
            let Action::Send(message) = action else { continue };
            send_times.push(at);
            if message.class == Class::Emergency {
                let body = message.body_bytes();
                let text = String::from_utf8_lossy(&body).into_owned();
                let emergency = Emergency {
                    sent: at,
                    sender: describe(message.from),
                    recipient: describe(message.to),
                    text,
                };
                emergencies.insert((message.from, message.to, Digest::of(&body)), emergency);
            }
        }
        Ok(Self {
            region: scenario.region.clone(),
            residents: scenario.residents.len(),
            send_times,
            emergencies,
            calls,
            alert,
            shown: 0,
            refused: 0,
            next_count: COUNT_EVERY,
            is_done: false,
        })
    }

    pub fn tell(&mut self, news: News) {
        match news {
            News::Stage(Stage::Starting) => print(format_args!(
                "Starting a village: {} nodes, each a real process, and the apps of {} residents.\n\
                 Its districts are joined by fiber, and by slow radios that carry a few texts a second.\n",
                self.region.nodes.len(),
                self.residents
            )),
            News::Stage(Stage::Playing) => {
                say(Duration::ZERO, "All is calm, and messages cross the fiber at once.")
            }
            News::Action(at, action) => self.tell_action(at, action),
            News::Event(event) => self.tell_event(event),
            News::Progress(progress) if !self.is_done => {
                if progress.settled == (self.send_times.len() + self.calls.len()) as u64 {
                    self.is_done = true;
                    say(
                        progress.at,
                        "Every sender has an answer. Waiting a little, in case anything arrives twice.",
                    );
                } else if progress.at >= self.next_count {
                    self.next_count += COUNT_EVERY;
                    self.tell_counts(progress.at);
                }
            }
            _ => {}
        }
    }

    fn tell_action(&self, at: Duration, action: &Action) {
        let names = |nodes: &[NodeId]| {
            Vec::from_iter(nodes.iter().map(|&node| &*self.region.node(node).name)).join(", ")
        };
        match action {
            Action::Cut { paths, .. } => {
                let count = paths.links.len();
                say(at, format_args!("The storm cuts {count} fiber links. Nobody tells the nodes."));
            }
            Action::Restore(_) => {
                say(at, "The fiber is repaired. What waited for the radios can take it now.")
            }
            Action::Kill(nodes) => {
                say(at, format_args!("{} loses power: its process is killed.", names(nodes)))
            }
            Action::Start { nodes, .. } => {
                say(at, format_args!("{} starts again, with the mail on its disk.", names(nodes)))
            }
            _ => {}
        }
    }

    fn tell_event(&mut self, event: &Event) {
        match &event.what {
            What::Refused { .. } => self.refused += 1,
            What::Called { id, .. } => {
                if let Some(Emergency { sent, sender, recipient, text }) = self.calls.get(id) {
                    let wait_s = event.at.saturating_sub(*sent).as_secs_f64();
                    say(
                        event.at,
                        format_args!(
                            "  {sender} presses the emergency button, and {recipient} has the call in {wait_s:.2} s: {text:?}"
                        ),
                    );
                }
            }
            What::Alerted { .. } => {
                let Some((issued, text, readers)) = &mut self.alert else { return };
                *readers += 1;
                if *readers == 1 {
                    say(event.at, format_args!("  The desk warns everyone: {text:?}"));
                } else if *readers + 1 == self.residents {
                    let wait_s = event.at.saturating_sub(*issued).as_secs_f64();
                    say(
                        event.at,
                        format_args!("  All {readers} other residents have that alert, after {wait_s:.1} s."),
                    );
                }
            }
            What::Answered { id } => {
                if let Some(call) = self.calls.get(id) {
                    say(event.at, format_args!("  {} sees that a desk has the call.", call.sender));
                }
            }
            What::Shown { place, digest } => {
                self.shown += 1;
                if let Some(Emergency { sent, sender, recipient, text }) =
                    self.emergencies.remove(&(place.from, place.to, *digest))
                {
                    let wait_s = event.at.saturating_sub(sent).as_secs_f64();
                    say(
                        event.at,
                        format_args!(
                            "  Emergency from {sender} reaches {recipient} in {wait_s:.2} s: {text:?}"
                        ),
                    );
                }
            }
            _ => {}
        }
    }

    fn tell_counts(&self, at: Duration) {
        let (sent, shown, refused) =
            (self.send_times.partition_point(|&sent| sent <= at), self.shown, self.refused);
        let waiting = sent.saturating_sub(shown + refused);
        let refusals =
            if refused > 0 { format!(", {refused} refused as too large for now") } else { String::new() };
        say(
            at,
            format_args!("So far {sent} messages are sent: {shown} shown, {waiting} on their way{refusals}."),
        );
    }
}

fn say(at: Duration, words: impl Display) {
    print(format_args!("{:>5.1} s  {words}", at.as_secs_f64()));
}

/// A write that fails or waits must not end or hold up the run, from inside one of its threads.
pub(super) fn print(line: impl Display) {
    LINES.push(format!("{line}\n"));
}

/// Waits until all has been told.
pub(super) fn finish() {
    LINES.drain(Duration::MAX);
}
