//! What one listener is told. Of mail, that is only its kind.
//!
//! The Spanish, Haitian Creole and Chinese are model-translated.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, UNIX_EPOCH};

use harbor_bundle::bell::{MailKind, Topic};
use serde_json::{Value, json};

use super::Mail;
use super::request::{Request, Since};
use crate::Place;

/// A chatty group rings no more often than this.
const MAIL_GAP: Duration = Duration::from_secs(60);
/// ntfy's priorities: a short sound, and a long one that also shows over other apps.
const USUAL: u8 = 3;
const URGENT: u8 = 5;

type Words = [&'static str; 4];
const LANGUAGES: Words = ["en", "es", "ht", "zh"];
const ALERT: Words = ["Alert", "Alerta", "Alèt", "警报"];
const OLD_ALERT: Words = [
    "An alert that may have expired",
    "Una alerta que puede haber vencido",
    "Yon alèt ki ka deja fini",
    "可能已过期的警报",
];
const DRILL: Words = ["Only a test", "Solo es una prueba", "Se yon tès sèlman", "仅为测试"];
const ALL_CLEAR: Words = ["All clear", "Fin del peligro", "Danje a pase", "警报解除"];
const ANSWER: Words =
    ["News of your call", "Novedades de su llamada", "Nouvèl sou apèl ou a", "您的求助有新消息"];
const EMERGENCY: Words = ["An emergency message", "Un mensaje de emergencia", "Yon mesaj ijans", "紧急消息"];
const OTHER: Words = ["New mail", "Mensaje nuevo", "Nouvo mesaj", "新消息"];
/// Residents can share a mailbox, and only an app can tell whose a message is.
const OPEN: Words = [
    "Open Harbor Reach to see whether it is for you.",
    "Abra Harbor Reach para ver si es para usted.",
    "Louvri Harbor Reach pou wè si se pou ou.",
    "请打开 Harbor Reach，查看是否是发给您的。",
];

pub struct Listener {
    request: Request,
    /// The alerts and bundles that it has been rung for, and that still stand. `None` until its first look.
    told: Option<BTreeSet<(usize, u64)>>,
    mail_rests_until: Instant,
}

struct Ring {
    /// Each by its topic's place.
    causes: Vec<(usize, u64)>,
    is_mail: bool,
    event: Value,
}

fn unix_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn say(words: Words, topic: &Topic) -> &'static str {
    words[LANGUAGES.iter().position(|it| it.as_bytes() == topic.language).unwrap_or(0)]
}

/// ntfy's ids are twelve letters and digits.
fn id_of(bytes: &[u8]) -> String {
    format!("h{:.11}", blake3::hash(bytes).to_hex().as_str())
}

fn ring(
    place: usize,
    topic: &Topic,
    causes: Vec<u64>,
    time_s: u64,
    (title, message, priority): (Words, &str, u8),
) -> Ring {
    let id = id_of(format!("{topic} {causes:?}").as_bytes());
    let event = json!({
        "id": id, "time": time_s, "event": "message", "topic": topic.to_string(),
        "title": say(title, topic), "message": message, "priority": priority,
    });
    Ring { causes: causes.into_iter().map(|cause| (place, cause)).collect(), is_mail: title == OTHER, event }
}

/// `card` is as a walk-up page's first screen reads it.
fn of_alert(place: usize, topic: &Topic, card: &Value) -> Option<Ring> {
    let (wordings, flags) = (card["wordings"].as_array()?, card["flags"].as_array()?);
    let is_hers = |it: &&Value| {
        it["language"]
            .as_str()
            .and_then(|tag| tag.split('-').next())
            .is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(&topic.language))
    };
    let text = wordings.iter().find(is_hers).or(wordings.first())?["text"].as_str()?;
    let (title, priority) = match () {
        _ if card["is_test"] == true => (DRILL, USUAL),
        _ if flags.contains(&json!("all_clear")) => (ALL_CLEAR, USUAL),
        _ if card["expires_s"].as_u64()? <= unix_s() => (OLD_ALERT, USUAL),
        _ if flags.contains(&json!("past")) => (ALERT, USUAL),
        _ => (ALERT, URGENT),
    };
    let hash = blake3::hash(format!("{} {} {}", card["thread"], card["issued_s"], text).as_bytes());
    let cause = u64::from_be_bytes(*hash.as_bytes().first_chunk()?);
    Some(ring(place, topic, vec![cause], card["issued_s"].as_u64()?, (title, text, priority)))
}

impl Listener {
    pub fn new(request: Request) -> Self {
        Self { request, told: None, mail_rests_until: Instant::now() }
    }

    /// One that is no ring.
    pub fn event(&self, name: &str) -> Value {
        let topics = Vec::from_iter(self.request.topics.iter().map(Topic::to_string)).join(",");
        json!({ "id": id_of(format!("{:?}", Instant::now()).as_bytes()), "time": unix_s(), "event": name, "topic": topics })
    }

    /// Until a ring may be due with no other change.
    pub fn patience(&self) -> Duration {
        let rest = self.mail_rests_until.checked_duration_since(Instant::now());
        if self.request.is_poll { Duration::ZERO } else { rest.unwrap_or(Duration::MAX) }
    }

    /// The rings that are news to it. `None` once a poll has had its answer.
    pub fn rings(&mut self, place: &Place, mail: &Mail) -> Option<Vec<Value>> {
        let mut rings = self.standing(place, mail);
        let standing = BTreeSet::from_iter(rings.iter().flat_map(|it| it.causes.iter().copied()));
        let mut told = match self.told.take() {
            Some(_) if self.request.is_poll => return None,
            Some(told) => &told & &standing,
            None => {
                let is_known = |it: &Ring| match &self.request.since {
                    Since::All => false,
                    // Only that one is sure to have come, as a restart may have changed their order.
                    Since::Id(id) => it.event["id"] == **id,
                    &Since::UnixS(time_s) => it.event["time"].as_u64() < Some(time_s),
                };
                rings.iter().filter(|it| is_known(it)).flat_map(|it| it.causes.iter().copied()).collect()
            }
        };
        let is_resting = Instant::now() < self.mail_rests_until;
        rings.retain(|it| !(it.is_mail && is_resting) && it.causes.iter().any(|cause| !told.contains(cause)));
        if rings.iter().any(|it| it.is_mail) {
            self.mail_rests_until = Instant::now() + MAIL_GAP;
        }
        told.extend(rings.iter().flat_map(|it| it.causes.iter().copied()));
        self.told = Some(told);
        Some(rings.into_iter().map(|it| it.event).collect())
    }

    fn standing(&self, here: &Place, mail: &Mail) -> Vec<Ring> {
        let mut rings = Vec::new();
        for (place, topic) in self.request.topics.iter().enumerate() {
            let alerts = here.alerts.iter().rev().filter(|it| Instant::now() < it.ends_at);
            rings.extend(alerts.filter_map(|it| of_alert(place, topic, &it.card)));
            let kinds = [
                (MailKind::Other, OTHER, USUAL),
                (MailKind::Emergency, EMERGENCY, URGENT),
                (MailKind::Answer, ANSWER, URGENT),
            ];
            for (kind, title, priority) in kinds {
                let waiting = mail.get(&topic.print()).into_iter().flatten().filter(|it| it.kind == kind);
                let causes = Vec::from_iter(waiting.map(|it| it.id));
                if !causes.is_empty() {
                    rings.push(ring(place, topic, causes, unix_s(), (title, say(OPEN, topic), priority)));
                }
            }
        }
        rings
    }
}
