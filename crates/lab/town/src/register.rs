//! An app's rows in the register of who is safe. They are put as the real app puts them, with no slow hash and no seal.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::ToNode;
use harbor_register::{Body, FromApp, Name, Row, Sealed, Standing, ToApp, Token, decode, encode};
use harbor_scenario::{ResidentId, What};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A record with a name of ten letters, and no words or signature.
const SEALED_BYTES: usize = 35;
const RETRY_EVERY: Duration = Duration::from_secs(20);

struct Own {
    /// `None` for her own record.
    sought: Option<ResidentId>,
    row: Row,
    token: Token,
    since: Instant,
    is_due: bool,
    is_placed: bool,
    is_found: bool,
}

/// They outlast a restart and a restore of the app.
#[derive(Default)]
pub(crate) struct Rows {
    all: Vec<Own>,
    pub due_at: Option<Instant>,
    /// The slot of the app's latest attachment.
    pub attached_by: Option<u32>,
}

impl Rows {
    pub fn add(&mut self, now: Instant, me: ResidentId, sought: Option<ResidentId>) {
        if self.all.iter().any(|it| it.sought == sought) {
            return;
        }
        let about = u64::from(sought.unwrap_or(me).0);
        let name = Name(ChaCha8Rng::seed_from_u64(about).random());
        let mut rng =
            ChaCha8Rng::seed_from_u64((u64::from(me.0) + 1) << 33 | about << 1 | u64::from(sought.is_some()));
        let token = Token(rng.random());
        let sealed = Sealed { lock: token.lock(), bytes: rng.random::<[u8; SEALED_BYTES]>().to_vec().into() };
        let row =
            Row { name, body: if sought.is_some() { Body::Ask(token.lock()) } else { Body::Record(sealed) } };
        self.all.push(Own {
            sought,
            row,
            token,
            since: now,
            is_due: true,
            is_placed: false,
            is_found: false,
        });
        self.due_at = Some(now);
    }

    pub fn handle_attached(&mut self, now: Instant, slot: Option<u32>) {
        self.attached_by = slot;
        self.all.iter_mut().for_each(|it| it.is_due = true);
        self.due_at = (!self.all.is_empty()).then_some(now);
    }

    /// What is new for the history.
    pub fn hear(&mut self, now: Instant, me: ResidentId, packet: &[u8]) -> Vec<What> {
        let mut news = Vec::new();
        for item in decode::<Vec<ToApp>>(packet).unwrap_or_default() {
            for own in &mut self.all {
                match item {
                    ToApp::Standing(id, Standing::Later) if id == own.row.id() => {
                        own.is_due = true;
                        self.due_at.get_or_insert(now + RETRY_EVERY);
                    }
                    ToApp::Standing(id, Standing::Placed) if !own.is_placed && id == own.row.id() => {
                        own.is_placed = true;
                        news.push(own.sought.map_or(What::Registered(me), |it| What::LookedUp(me, it)));
                    }
                    ToApp::Row(Row { name, body: Body::Record(_) }, _)
                        if !own.is_found && name == own.row.name =>
                    {
                        own.is_found = true;
                        news.extend(own.sought.map(|it| What::Found(me, it)));
                    }
                    _ => {}
                }
            }
        }
        news
    }

    /// An app that is not attached drops them, as its next attachment makes all due again.
    pub fn take_due(&mut self, now: Instant) -> Vec<ToNode> {
        if self.due_at.take_if(|at| *at <= now).is_none() {
            return Vec::new();
        }
        let put = |own: &mut Own| {
            let put = FromApp {
                row: own.row.clone(),
                age: now - own.since,
                token: own.sought.and(Some(own.token)),
            };
            std::mem::take(&mut own.is_due).then(|| ToNode::Register(encode(&put).into()))
        };
        self.all.iter_mut().filter_map(put).collect()
    }
}
