//! The world numbers links and channels as the scenario does, and a node as its own county's plan does.

use std::sync::Arc;

use harbor_region::Division;
use harbor_stack::{Input, Output};

const IN_PLAN: &str = "a node's plan has all of its links and channels";

pub(crate) struct County {
    division: Arc<Division>,
    part: usize,
}

impl County {
    /// `None` if the scenario has only one.
    pub(crate) fn of(division: &Arc<Division>, part: usize) -> Option<Self> {
        (division.parts.len() > 1).then(|| Self { division: Arc::clone(division), part })
    }

    pub(crate) fn renumber_input(&self, input: &mut Input) {
        let part = &self.division.parts[self.part];
        match input {
            Input::Modem(channel, _) => *channel = part.channel(*channel).expect(IN_PLAN),
            Input::Stream(harbor_stream::Input::Opened { dialled: Some(link), .. }) => {
                *link = part.link(*link).expect(IN_PLAN)
            }
            _ => {}
        }
    }

    pub(crate) fn renumber_output(&self, output: &mut Output) {
        let part = &self.division.parts[self.part];
        match output {
            Output::Modem(channel, _) => *channel = part.channels[channel.index()],
            Output::Stream(harbor_stream::Output::Dial(link)) => *link = part.links[link.index()],
            _ => {}
        }
    }
}
