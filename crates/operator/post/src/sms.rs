//! An SMS gateway's HTTP interface, as Kannel has it. This is the only port on which an office listens, on loopback.

use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::Router;
use axum::extract::RawQuery;
use axum::http::StatusCode;
use axum::routing::get;
use harbor_localweb::Server;
use ureq::tls::{Certificate, TlsConfig};

use crate::ledger::Ledger;
use crate::settings::Sms;
use crate::way::{Arrival, Failure, Letter, Way};
use crate::{now_s, number_of};

const PATIENCE: Duration = Duration::from_secs(30);
/// Past it the gateway is told to try again.
const MOST_WAITING: u32 = 20_000;
const LONGEST_QUERY_BYTES: usize = 32 << 10;

pub struct Gateway {
    settings: Sms,
    agent: ureq::Agent,
    ledger: Arc<Mutex<Ledger>>,
    _server: Server,
}

/// From the query of the gateway's request. `None` if it lacks the secret, or is no text.
pub fn read(query: &str, secret: &str) -> Option<Arrival> {
    let field = |name: &str| {
        let value =
            query.split('&').find_map(|it| it.strip_prefix(name)?.strip_prefix('='))?.replace('+', " ");
        Some(Vec::from_iter(percent_encoding::percent_decode_str(&value)))
    };
    let text = |name| field(name).map(|it| String::from_utf8_lossy(&it).into_owned());
    // Hashes are compared in constant time.
    if query.len() > LONGEST_QUERY_BYTES || blake3::hash(&field("secret")?) != blake3::hash(secret.as_bytes())
    {
        return None;
    }
    let charset = field("charset").and_then(|it| encoding_rs::Encoding::for_label(&it));
    let (from, words) =
        (text("from")?, charset.unwrap_or(encoding_rs::UTF_8).decode(&field("text")?).0.into_owned());
    let number = number_of(&[&text("id")?, &from, &words]);
    Some(Arrival { number, from, words, at_s: now_s(), ..Arrival::default() })
}

/// The gateway lets a text go on our word, so it is on disk first.
fn take(ledger: &Ledger, Arrival { number, from, words, at_s, .. }: &Arrival) -> anyhow::Result<()> {
    anyhow::ensure!(ledger.count("SELECT count(*) FROM inbox", [])? < MOST_WAITING, "too many texts wait");
    ledger.run("INSERT OR IGNORE INTO inbox VALUES (?, ?, ?, ?)", (number.cast_signed(), from, words, at_s))
}

impl Gateway {
    pub fn start(settings: Sms, folder: &Path) -> anyhow::Result<Self> {
        let (ledger, secret) = (Arc::new(Mutex::new(Ledger::open(folder)?)), settings.secret.clone());
        let shared = ledger.clone();
        let hear = async move |RawQuery(query): RawQuery| {
            let Some(arrival) = read(&query.unwrap_or_default(), &secret) else {
                return StatusCode::FORBIDDEN;
            };
            let taken = take(&shared.lock().unwrap_or_else(PoisonError::into_inner), &arrival);
            taken.map_or(StatusCode::SERVICE_UNAVAILABLE, |()| StatusCode::OK)
        };
        let server = Server::start(settings.port, |_| Router::new().route("/sms", get(hear)))?;
        let config =
            ureq::Agent::config_builder().timeout_global(Some(PATIENCE)).proxy(None).max_redirects(0);
        let roots = rustls_native_certs::load_native_certs().certs;
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(crate::ciphers())
            .root_certs(roots.iter().map(|it| Certificate::from_der(it).to_owned()).into());
        Ok(Self { settings, agent: config.tls_config(tls.build()).build().into(), ledger, _server: server })
    }

    fn ledger(&self) -> std::sync::MutexGuard<'_, Ledger> {
        self.ledger.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Way for Gateway {
    fn send(&mut self, letter: &Letter) -> Result<(), Failure> {
        // In any other coding than UCS-2, a gateway turns most letters of the world into question marks.
        let is_plain = letter.body.bytes().all(|it| it.is_ascii() && it != b'`');
        let fields = [
            ("to", &*letter.to),
            ("text", &letter.body),
            ("charset", "UTF-8"),
            ("coding", if is_plain { "0" } else { "2" }),
        ];
        match self.agent.get(self.settings.send.as_str()).query_pairs(fields).call() {
            Ok(answer) if answer.status().is_success() => Ok(()),
            Ok(answer) => Err(Failure::Down(format!("the gateway answers {}", answer.status()))),
            Err(error @ ureq::Error::StatusCode(400)) => Err(Failure::Refused(error.to_string())),
            // Kannel says this of a number that it has no route for, as of a wrong password.
            Err(error @ ureq::Error::StatusCode(403)) => Err(Failure::Deferred(error.to_string())),
            Err(error) => Err(Failure::Down(error.to_string())),
        }
    }

    fn arrivals(&mut self) -> anyhow::Result<Vec<Arrival>> {
        let rows =
            self.ledger().rows::<(i64, _, _, _)>("SELECT * FROM inbox ORDER BY rowid", [])?.into_iter();
        let arrival = |(number, from, words, at_s): (i64, _, _, _)| Arrival {
            number: number.cast_unsigned(),
            from,
            words,
            at_s,
            ..Arrival::default()
        };
        Ok(rows.map(arrival).collect())
    }

    fn finish(&mut self, number: u64) -> anyhow::Result<()> {
        self.ledger().run("DELETE FROM inbox WHERE number = ?", [number.cast_signed()])
    }
}
