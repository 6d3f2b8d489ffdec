//! One true history, and the means to spoil it.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_check::{Fault, Options, Report, check};
use harbor_region::{NodeId, Region};
use harbor_scenario::{
    Action, AirCourse, Body, Digest, Event, Message, MessageId, Paths, Place, Reason, Resident,
};
use harbor_scenario::{ChannelSummary, ResidentId, Scenario, Step, Summary, What};

pub const ANA: ResidentId = ResidentId(0);
pub const BEN: ResidentId = ResidentId(1);

pub struct Play {
    pub steps: Vec<(f64, Action)>,
    pub events: Vec<(f64, What)>,
    pub ended_s: f64,
    pub over_duty: u64,
    pub air: AirCourse,
    pub options: Options,
    pub region: &'static str,
}

pub fn body(id: u64) -> String {
    format!("text {id}")
}

pub fn send(id: u64, class: Class, lifetime_s: u64) -> Action {
    let (body, lifetime) = (Body::Text(body(id)), Duration::from_secs(lifetime_s));
    Action::Send(Message { id: MessageId::Number(id), from: ANA, to: BEN, class, body, lifetime })
}

pub fn place(pos: u64) -> Place {
    Place { from: ANA, to: BEN, pos }
}

pub fn accepted(id: u64, pos: u64) -> What {
    What::Accepted { id: MessageId::Number(id), pos }
}

pub fn refused(id: u64, reason: Reason) -> What {
    What::Refused { id: MessageId::Number(id), reason, retry_after: None }
}

pub fn delivered(id: u64) -> What {
    What::Delivered { id: MessageId::Number(id) }
}

pub fn expired(id: u64) -> What {
    What::Expired { id: MessageId::Number(id), pos: None }
}

pub fn shown(id: u64, pos: u64) -> What {
    What::Shown { place: place(pos), digest: Digest::of(body(id).as_bytes()) }
}

/// Message 1 arrives, 2 is lost and expires, 3 is refused, and 4 overtakes the first two.
pub fn honest() -> Play {
    Play {
        steps: vec![
            (0.0, Action::Cut { paths: Paths::default(), from: None }),
            (1.0, send(1, Class::Normal, 100)),
            (2.0, send(2, Class::Normal, 100)),
            (3.0, send(3, Class::Bulk, 100)),
            (4.0, send(4, Class::Emergency, 100)),
        ],
        events: vec![
            (1.0, accepted(1, 1)),
            (2.0, accepted(2, 2)),
            (3.0, refused(3, Reason::Overload)),
            (4.0, accepted(4, 3)),
            (6.0, What::Pending(place(1))),
            (6.0, What::Pending(place(2))),
            (6.0, shown(4, 3)),
            (8.0, delivered(4)),
            (21.0, shown(1, 1)),
            (30.0, delivered(1)),
            (102.0, expired(2)),
            (103.0, What::Missing(place(2))),
        ],
        ended_s: 1000.0,
        over_duty: 0,
        air: AirCourse::default(),
        options: Options::default(),
        region: "node = [{name='a', kind='radio', storage_mib=1}, {name='b', kind='radio', storage_mib=1}]",
    }
}

impl Play {
    pub fn with(mut self, at_s: f64, what: What) -> Self {
        self.events.push((at_s, what));
        self
    }

    pub fn without(mut self, what: What) -> Self {
        self.events.retain(|event| event.1 != what);
        self
    }

    pub fn moving(self, what: What, to_s: f64) -> Self {
        self.without(what.clone()).with(to_s, what)
    }

    pub fn replacing(mut self, old: What, new: What) -> Self {
        self.events.iter_mut().filter(|event| event.1 == old).for_each(|event| event.1 = new.clone());
        self
    }

    pub fn after(mut self, at_s: f64, action: Action) -> Self {
        self.steps.push((at_s, action));
        self
    }

    pub fn setting_clock(mut self, at_s: u64, who: ResidentId, shift_s: i64) -> Self {
        self.options.clock_steps.push((Duration::from_secs(at_s), who, shift_s));
        self
    }

    pub fn report(mut self) -> Report {
        let residents =
            [("ana", 0), ("ben", 1)].map(|(name, home)| Resident { name: name.into(), home: NodeId(home) });
        self.steps.push((self.ended_s.max(1000.0), Action::End));
        self.steps.sort_by(|a, b| a.0.total_cmp(&b.0));
        self.events.sort_by(|a, b| a.0.total_cmp(&b.0));
        let at = Duration::from_secs_f64;
        let steps = self.steps.into_iter().map(|(t, action)| Step { at: at(t), action }).collect();
        let events: Vec<_> = self.events.into_iter().map(|(t, what)| Event { at: at(t), what }).collect();
        let scenario =
            Scenario::new(Region::parse(self.region).expect("valid"), residents.into(), Vec::new(), steps);
        let channels =
            [("air".into(), ChannelSummary { over_duty: self.over_duty, ..Default::default() })].into();
        let summary = Summary { ended_s: self.ended_s, channels, air: self.air, ..Summary::default() };
        check(&scenario, &events, &summary, self.options).expect("a sound timeline")
    }

    #[track_caller]
    pub fn breaks(self, fault: Fault) {
        let report = self.report();
        assert!(report.broken.contains_key(&fault) && !report.holds(), "{report}");
    }

    #[track_caller]
    pub fn holds(self) {
        let report = self.report();
        assert!(report.holds(), "{report}");
    }
}
