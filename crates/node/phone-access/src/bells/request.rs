//! What a subscriber asks for, as in `/TOPIC,TOPIC/json?since=ID&poll=1`.

use std::str::FromStr;
use std::time::UNIX_EPOCH;

use harbor_bundle::bell::Topic;
use serde_json::Value;

/// A phone has one for each identity and language that it has set up.
const MOST_TOPICS: usize = 16;
const ID_BYTES: usize = 12;

pub struct Request {
    pub topics: Vec<Topic>,
    pub form: Form,
    pub since: Since,
    pub is_poll: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    Json,
    Sse,
    Raw,
    WebSocket,
    /// Asks only whether it may subscribe.
    Auth,
}

/// Which of the rings that already stand it wants.
pub enum Since {
    /// Also with no `since`. ntfy would then send none, but a bell that has missed an alert should ring.
    All,
    Id(String),
    UnixS(u64),
}

impl Form {
    pub fn media_type(self) -> &'static str {
        match self {
            Self::Sse => "text/event-stream",
            Self::Raw => "text/plain; charset=utf-8",
            _ => "application/x-ndjson; charset=utf-8",
        }
    }

    pub fn line(self, event: &Value) -> String {
        match (self, event["event"].as_str().unwrap_or_default()) {
            (Self::Sse, "message") => format!("data: {event}\n\n"),
            (Self::Sse, other) => format!("event: {other}\ndata: {event}\n\n"),
            (Self::Raw, _) => event["message"].as_str().unwrap_or_default().replace('\n', " ") + "\n",
            _ => format!("{event}\n"),
        }
    }
}

impl Since {
    fn of(text: &str) -> Option<Self> {
        let ago = || {
            let (unit, unit_s) = [('s', 1), ('m', 60), ('h', 3600), ('d', 86_400)]
                .into_iter()
                .find(|it| text.ends_with(it.0))?;
            let span_s = text.strip_suffix(unit)?.parse::<u64>().ok()?.saturating_mul(unit_s);
            Some(UNIX_EPOCH.elapsed().ok()?.as_secs().saturating_sub(span_s))
        };
        Some(match text {
            "" | "all" | "latest" => Self::All,
            "none" => Self::UnixS(u64::MAX),
            _ if text.len() == ID_BYTES => Self::Id(text.into()),
            _ => Self::UnixS(text.parse().ok().or_else(ago)?),
        })
    }
}

impl FromStr for Request {
    type Err = &'static str;

    fn from_str(target: &str) -> Result<Self, Self::Err> {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let (topics, form) = path.trim_start_matches('/').split_once('/').unwrap_or((path, ""));
        let form = match form {
            "json" => Form::Json,
            "sse" => Form::Sse,
            "raw" => Form::Raw,
            "ws" => Form::WebSocket,
            "auth" => Form::Auth,
            _ => return Err("give this topic to the ntfy app"),
        };
        let topics: Result<Vec<Topic>, _> = topics.split(',').map(str::parse).collect();
        let topics = topics.map_err(|()| "this is no topic that Harbor Reach has made")?;
        if topics.len() > MOST_TOPICS {
            return Err("too many topics");
        }
        let value = |names: [&str; 2]| {
            let mut pairs = query.split('&').filter_map(|pair| pair.split_once('='));
            pairs.find(|(name, _)| names.contains(name)).map_or("", |(_, value)| value)
        };
        let since = Since::of(value(["since", "si"])).ok_or("invalid since parameter")?;
        Ok(Self { topics, form, since, is_poll: ["1", "yes", "true"].contains(&value(["poll", "po"])) })
    }
}
