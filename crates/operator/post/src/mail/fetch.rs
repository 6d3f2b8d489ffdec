//! The account's inbox, by IMAP. Offices may share one. Each marks as answered the mail that it has dealt with, and
//! deletes none.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;

use anyhow::Context;
use async_imap::{Client, Session};
use futures_util::TryStreamExt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use super::{PATIENCE, host_of, read};
use crate::settings::Mail;
use crate::way::Arrival;

/// The words come before any photo.
const QUERY: &str = "BODY.PEEK[]<0.262144>";
const FETCHED_A_POLL: usize = 100;
/// Mail that answers nothing stays unmarked, as it may be another office's.
const LATEST_UNMARKED: usize = 20_000;

trait Stream: AsyncRead + AsyncWrite + Unpin + Send + Debug {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + Debug> Stream for T {}

pub struct Inbox {
    runtime: Runtime,
    settings: Mail,
    session: Option<Session<Box<dyn Stream>>>,
    validity: Option<u32>,
    /// By UID. `None` is of no concern to an office.
    fetched: BTreeMap<u32, Option<Arrival>>,
}

async fn in_time<T>(step: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::time::timeout(PATIENCE, step).await.context("the server does not answer")?
}

async fn connect(settings: &Mail) -> anyhow::Result<Session<Box<dyn Stream>>> {
    let (host, has_tls) = (host_of(&settings.imap), settings.imap.scheme() == "imaps");
    let plain =
        TcpStream::connect((host, settings.imap.port().unwrap_or(if has_tls { 993 } else { 143 }))).await?;
    let stream: Box<dyn Stream> = if has_tls {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let config = ClientConfig::builder_with_provider(crate::ciphers());
        let config =
            config.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
        Box::new(TlsConnector::from(Arc::new(config)).connect(host.to_owned().try_into()?, plain).await?)
    } else {
        Box::new(plain)
    };
    let mut client = Client::new(stream);
    client.read_response().await?.context("the server has hung up")?;
    Ok(client.login(&settings.user, &settings.password).await.map_err(|(error, _)| error)?)
}

impl Inbox {
    pub fn new(settings: Mail) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Self { runtime, settings, session: None, validity: None, fetched: BTreeMap::new() })
    }

    /// A session that has failed is dropped.
    pub fn arrivals(&mut self) -> anyhow::Result<Vec<Arrival>> {
        let Self { runtime, settings, session: kept, validity, fetched } = self;
        runtime.block_on(async {
            let mut session = match kept.take() {
                Some(session) => session,
                None => in_time(connect(settings)).await?,
            };
            let folder = in_time(async { Ok(session.select("INBOX").await?) }).await?;
            if std::mem::replace(validity, folder.uid_validity) != folder.uid_validity {
                fetched.clear();
            }
            let unmarked = in_time(async { Ok(session.uid_search("UNANSWERED UNDELETED").await?) }).await?;
            fetched.retain(|uid, _| unmarked.contains(uid));
            let mut uids = Vec::from_iter(unmarked);
            uids.sort_unstable();
            uids.drain(..uids.len().saturating_sub(LATEST_UNMARKED));
            uids.retain(|uid| !fetched.contains_key(uid));
            for uid in uids.into_iter().take(FETCHED_A_POLL) {
                let all: Vec<_> = in_time(async {
                    Ok(session.uid_fetch(uid.to_string(), QUERY).await?.try_collect().await?)
                })
                .await?;
                if let Some(bytes) = all.iter().find_map(|it| it.body()) {
                    fetched.insert(uid, read(bytes, &settings.address));
                }
            }
            *kept = Some(session);
            Ok(fetched.values().flatten().cloned().collect())
        })
    }

    pub fn finish(&mut self, number: u64) -> anyhow::Result<()> {
        let mut session = self.session.take().context("the server has hung up")?;
        let alike = self.fetched.iter().filter(|(_, it)| it.as_ref().is_some_and(|it| it.number == number));
        for (uid, _) in alike {
            let mark = async {
                session
                    .uid_store(uid.to_string(), "+FLAGS.SILENT (\\Answered)")
                    .await?
                    .try_collect::<Vec<_>>()
                    .await?;
                Ok(())
            };
            self.runtime.block_on(in_time(mark))?;
        }
        self.session = Some(session);
        Ok(())
    }
}
