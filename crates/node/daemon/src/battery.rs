//! Reads the battery that the running plan states for this node, and lists what is wrong with it.

use std::time::{Duration, Instant};

use harbor_health::Battery;
use harbor_power::{Gauge, Meter};
use harbor_region::{NodeId, Plan, Supply};
use harbor_stack::Reserve;

use crate::problems::{Concern, Problems};

/// A meter may fail for this long, as while a cable is moved, before the node forgets what it last said.
const LAST_READING_HOLDS: Duration = Duration::from_secs(60);

pub(crate) struct Watcher {
    started: Instant,
    plan_serial: Option<u64>,
    /// With the site's load.
    stated: Option<(Supply, f64)>,
    meter: Meter,
    gauge: Gauge,
    latest: Option<(Instant, Battery, Reserve)>,
    unread: Concern,
    low: Concern,
}

impl Watcher {
    pub fn new(problems: &Problems) -> Self {
        Self {
            started: Instant::now(),
            plan_serial: None,
            stated: None,
            meter: Meter::new(None),
            gauge: Gauge::new(None, None),
            latest: None,
            unread: problems.concern("meter", "battery"),
            low: problems.concern("battery", "charge"),
        }
    }

    /// It blocks.
    pub fn read(&mut self, plan: &Plan, node: NodeId, is_handing_over: bool) -> (Option<Battery>, Reserve) {
        self.follow(plan, node);
        let now = Instant::now();
        let judge = |reading| self.gauge.handle(now - self.started, reading);
        match self.meter.read(now).and_then(|reading| reading.map(judge).transpose()) {
            Ok(Some((battery, reserve))) => {
                self.unread.clear();
                self.latest = Some((now, battery, reserve));
            }
            Ok(None) => {}
            Err(error) => {
                let path = self.stated.as_ref().and_then(|it| it.0.meter.as_deref()).unwrap_or_default();
                self.unread.raise(format!("the charge can't be read from {path}: {error}"));
            }
        }
        self.latest.take_if(|latest| now - latest.0 > LAST_READING_HOLDS);
        let reserve = self.latest.map(|it| it.2).unwrap_or_default();
        match reserve {
            Reserve::Ample => self.low.clear(),
            Reserve::Last if is_handing_over => {
                self.low.raise("it is nearly flat, so the node is handing its mail over")
            }
            _ => self.low.raise("it is low, so no new file is admitted, and mail goes round where it can"),
        }
        (self.latest.map(|it| it.1), reserve)
    }

    fn follow(&mut self, plan: &Plan, node: NodeId) {
        if self.plan_serial.replace(plan.serial) == Some(plan.serial) {
            return;
        }
        let stated = plan.region.supply(node).map(|it| (it.clone(), plan.region.load_w(node)));
        if stated != self.stated {
            let path = stated.as_ref().and_then(|it| it.0.meter.clone());
            (self.meter, self.gauge) = (Meter::new(path.map(Into::into)), Gauge::of(&plan.region, node));
            (self.stated, self.latest) = (stated, None);
            self.unread.clear();
        }
    }
}
