//! What is known of a run so far.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use harbor_bundle::Lane;
use harbor_region::Region;
use harbor_run::{News, Stage};
use harbor_scenario::{Action, AirLog, BacklogSample, What};
use harbor_status::{Problem, Report};

use super::Ending;
use crate::faults::Course;

const SAMPLE_EVERY_S: f64 = 1.0;
/// The chart shows the latest ten minutes, so a demo may stay up for ever.
const MOST_SAMPLES: usize = 600;
/// A node reports every 2 s.
const SILENCE_S: f64 = 7.0;

/// What a node last reported.
#[derive(Clone, Default)]
pub struct NodeView {
    /// `None` if it never has, as for a node on another machine.
    pub heard_s: Option<f64>,
    pub waiting: [u64; Lane::ALL.len()],
    pub apps: u64,
    /// By the channel's name.
    pub duty: BTreeMap<String, f64>,
    pub links_down: Vec<String>,
    pub problems: Vec<Problem>,
}

#[derive(Clone)]
pub struct View {
    pub stage: Stage,
    /// The page is told for the last time.
    pub is_over: bool,
    pub ending: Ending,
    pub at_s: f64,
    pub course: Course,
    pub nodes: Vec<NodeView>,
    pub air: AirLog,
    pub samples: VecDeque<BacklogSample>,
    pub accepted: u64,
    pub shown: u64,
    pub frames: u64,
}

impl View {
    pub fn new(region: &Region) -> Self {
        Self {
            stage: Stage::MakingApps,
            is_over: false,
            ending: Ending::Failed("see the terminal".into()),
            at_s: 0.0,
            course: Course::default(),
            nodes: vec![NodeView::default(); region.nodes.len()],
            air: AirLog::new(region),
            samples: VecDeque::new(),
            accepted: 0,
            shown: 0,
            frames: 0,
        }
    }

    pub fn hear(&mut self, news: News) {
        match news {
            News::Stage(stage) => self.stage = stage,
            News::Progress(progress) => self.advance(progress.at.as_secs_f64()),
            News::Action(at, action) => self.follow(at, action),
            News::Event(event) => match event.what {
                What::Accepted { .. } => self.accepted += 1,
                What::Shown { .. } => self.shown += 1,
                _ => {}
            },
            News::Report(id, report) => self.nodes[id.index()] = NodeView::of(self.at_s, report),
            News::Frame(channel, frame) if self.stage == Stage::Playing => {
                let length_s = (frame.end - frame.start).as_secs_f64();
                self.air.add(channel, frame.sender, frame.dial.side > 0, self.at_s - length_s..self.at_s);
                self.frames += 1;
            }
            News::Frame(..) => {}
            News::Failed(id) => _ = self.course.now.nodes.insert(id),
        }
    }

    /// The timeline has killed or frozen it, or it has fallen silent by itself.
    pub fn is_down(&self, index: usize) -> bool {
        self.course.now.nodes.contains(&harbor_region::NodeId::at(index))
            || self.nodes[index].heard_s.is_some_and(|heard_s| self.at_s - heard_s > SILENCE_S)
    }

    fn follow(&mut self, at: Duration, action: &Action) {
        self.course.follow(at.as_secs_f64(), action);
        if let Action::Start { nodes, .. } | Action::Resume(nodes) = action {
            // Each gets its usual time to speak.
            nodes
                .iter()
                .for_each(|id| self.nodes[id.index()].heard_s.iter_mut().for_each(|at_s| *at_s = self.at_s));
        }
    }

    fn advance(&mut self, at_s: f64) {
        self.at_s = at_s;
        if self.samples.back().is_some_and(|sample| at_s - sample.t < SAMPLE_EVERY_S) {
            return;
        }
        if self.samples.len() == MOST_SAMPLES {
            self.samples.pop_front();
        }
        let queues = |is_down| {
            let view = &*self;
            (0..view.nodes.len())
                .filter(move |&index| view.is_down(index) == is_down)
                .map(|index| view.nodes[index].waiting)
        };
        let sample = BacklogSample {
            stranded: queues(true).flatten().sum(),
            ..BacklogSample::of(at_s, queues(false))
        };
        self.samples.push_back(sample);
        let start_s = self.samples[0].t;
        self.course.cuts_s.retain(|cut| cut.end > start_s);
    }
}

impl NodeView {
    fn of(at_s: f64, report: &Report) -> Self {
        let node = &report.node;
        Self {
            heard_s: Some(at_s),
            waiting: node.waiting,
            apps: node.attached_apps,
            duty: node.radio.duty_used.clone(),
            links_down: node.links.iter().filter(|link| !link.up).map(|link| link.name.clone()).collect(),
            problems: report.problems.clone(),
        }
    }
}
