//! Every event of a desk's calls, with its time and its author.

use serde::Serialize;

use crate::api::{Act, CallerLog, CrewStep, Deed, Happening, Mark, Message, Party, Problem, State};
use crate::{Engine, party};

/// As the interface spells it.
fn word(value: impl Serialize) -> String {
    serde_json::to_value(value).ok().and_then(|it| it.as_str().map(String::from)).unwrap_or_default()
}

fn happening(at_ms: i64, event: &str, [author, text, detail]: [&str; 3]) -> Happening {
    Happening { at_ms, event: event.into(), author: author.into(), text: text.into(), detail: detail.into() }
}

fn of_deed(Deed { at_ms, by, act, is_only_here, .. }: &Deed) -> Happening {
    let mut event = match act {
        Act::Mark { mark: Mark::New } => happening(*at_ms, "put_back", [by, "", ""]),
        Act::Mark { mark } => happening(*at_ms, &word(mark), [by, "", ""]),
        Act::Rank { rank } => happening(*at_ms, "rank", [by, &word(rank), ""]),
        Act::Note { text } => happening(*at_ms, "note", [by, text, ""]),
        Act::Crew { step: CrewStep::Sent, name } => happening(*at_ms, "crew_sent", [by, name, ""]),
        Act::Crew { step, name } => happening(*at_ms, &format!("crew_{}", word(step)), [name, "", by]),
    };
    if *is_only_here {
        event.detail = format!("{} (only at this desk)", event.detail).trim_start().into();
    }
    event
}

/// `me` is this dispatcher's name.
fn of_line(line: &Message, caller: &str, me: &str) -> Vec<Happening> {
    let text = line.text.as_deref().unwrap_or_default();
    let Some(call) = &line.call else {
        let fate = match (line.state, line.is_confirmed) {
            (State::Colleagues, Some(true)) => word(State::Delivered),
            (State::Colleagues, _) => "unconfirmed".into(),
            (state, _) => word(state),
        };
        return vec![happening(
            line.written_at_ms,
            "reply",
            [line.author.as_deref().unwrap_or(me), text, &fate],
        )];
    };
    let mut events = vec![
        happening(
            line.written_at_ms,
            "written",
            [call.name.as_deref().unwrap_or(caller), text, &word(call.need)],
        ),
        happening(line.at_ms, "arrived", ["", "", call.gateway.as_deref().unwrap_or_default()]),
    ];
    events.extend(call.log.iter().map(of_deed));
    // An emergency text has no marks in its log, and nor has a call that an earlier release closed.
    let is_logged = events.iter().any(|it| it.event == "closed");
    let closed = line.handled_at_ms.filter(|_| !is_logged);
    events.extend(closed.map(|at_ms| happening(at_ms, "closed", [&call.by.join(", "), "", ""])));
    events
}

impl Engine {
    pub(crate) fn call_log(&self, skip: u32) -> Result<Vec<CallerLog>, Problem> {
        let (me, region) = self.viewer()?;
        let me = region.desk(&me.key).map_or(&*self.name, |(name, _)| name);
        let log = |known: crate::store::Known| {
            let lines =
                self.store.lines_of_calls(&known.card.key, party::of(&known.card.key) == Party::Caller)?;
            let (caller, mut events) = (self.describe(known)?, Vec::new());
            for event in lines.iter().flat_map(|line| of_line(line, &caller.name, me)) {
                // One deed may be about several words.
                let is_of_line = ["written", "arrived", "reply"].contains(&&*event.event);
                events.extend((is_of_line || !events.contains(&event)).then_some(event));
            }
            events.sort_by_key(|event| event.at_ms / 1000);
            Ok(CallerLog { contact: caller.key, name: caller.name, events })
        };
        self.store.callers(skip)?.into_iter().map(log).collect()
    }
}
