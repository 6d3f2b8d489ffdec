//! Answers one request.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::Read;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Instant, UNIX_EPOCH};

use bytes::Bytes;
use flate2::Compression;
use flate2::read::GzEncoder;
use harbor_page::{FIRST_SCREEN, INDEX, MODEL, PACKED_ENGINE, PLAN, media_type};
use hyper::body::Incoming;
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::http::uri::Authority;
use hyper::{Method, Request, Response, StatusCode};
use tokio::sync::{OnceCell, watch};

use super::pacing::{Body, Downloads, Priority};
use super::portal::{Answer, Portal};
use super::{Place, board, notices};

const ALERTS: &str = "alerts.json";
const NOTICES: &str = "notices.json";
const HTTP_PORT: u16 = 80;
/// A port may be written with any number of zeros before it, which no QR code would hold.
const LONGEST_ADDRESS_BYTES: usize = "[0000:0000:0000:0000:0000:ffff:255.255.255.255]:65535".len();
const HEADERS: [(HeaderName, &str); 3] = [
    (header::CONTENT_SECURITY_POLICY, "frame-ancestors 'none'"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::VARY, "accept-encoding"),
];

#[derive(Clone, Copy)]
pub struct Ends {
    pub local: SocketAddr,
    pub phone: IpAddr,
}

pub struct Routes {
    portal: Portal,
    place: watch::Receiver<Place>,
    run: u128,
    /// Each of the two lists, as it was last asked for.
    lists: Mutex<BTreeMap<&'static str, Arc<File>>>,
    /// Made on first use, so that a node which no phone visits pays nothing.
    files: OnceLock<BTreeMap<&'static str, File>>,
}

struct File {
    plain: Bytes,
    packed: OnceCell<Packed>,
}

struct Packed {
    /// `None` for what is packed already.
    gzip: Option<Bytes>,
    tag: String,
}

impl Routes {
    pub fn new(place: watch::Receiver<Place>) -> Self {
        let run = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        Self { portal: Portal::default(), place, run, lists: Mutex::default(), files: OnceLock::new() }
    }

    pub async fn answer(
        &self,
        request: Request<Incoming>,
        ends: Ends,
        downloads: &Arc<Downloads>,
    ) -> Response<Body> {
        let response = self.route(&request, ends).await;
        let name = request.uri().path().trim_start_matches('/');
        let priority = match response.headers().get(header::CONTENT_TYPE) {
            Some(kind) if kind == media_type(INDEX) => Priority::FirstPage,
            _ if FIRST_SCREEN.contains(&name) || [ALERTS, NOTICES].contains(&name) => Priority::FirstPage,
            _ if name == MODEL => Priority::Model,
            _ => Priority::Code,
        };
        let mut response = response.map(|bytes| downloads.send(bytes, priority));
        response.headers_mut().extend(HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    }

    async fn route(&self, request: &Request<Incoming>, Ends { local, phone }: Ends) -> Response<Bytes> {
        if ![Method::GET, Method::HEAD].contains(request.method()) {
            return bare(StatusCode::METHOD_NOT_ALLOWED);
        }
        // A name is a phone's test for a captive portal, or some other site's, which must get no code of ours.
        let Some(host) = text(request, header::HOST).parse().ok().filter(is_address) else {
            return match self.portal.answer(Instant::now(), phone, request.uri().path()) {
                Answer::Pass("") => bare(StatusCode::NO_CONTENT),
                Answer::Pass(words) => self.fresh(INDEX, words.into()),
                Answer::Instructions { has_stayed } => {
                    self.fresh(INDEX, notices::portal(&own_address(local).to_string(), has_stayed).into())
                }
            };
        };
        // Port 80 is redirected here for those tests. As an origin of its own, it would make a second identity.
        if host.port_u16().unwrap_or(HTTP_PORT) == HTTP_PORT && local.port() != HTTP_PORT {
            let moved = format!("http://{}:{}{}", host.host(), local.port(), request.uri().path());
            let mut response = bare(StatusCode::FOUND);
            response.headers_mut().extend(HeaderValue::try_from(moved).map(|to| (header::LOCATION, to)));
            return response;
        }
        let place = self.place.borrow().clone();
        let name = request.uri().path().strip_prefix('/').filter(|name| !name.is_empty()).unwrap_or(INDEX);
        match name {
            PLAN => self.fresh(name, place.signed_plan),
            "here.txt" => self.fresh(name, place.node_name.into()),
            ALERTS => self.list(request, ALERTS, board::alerts(&place, self.run).into()).await,
            NOTICES => self.list(request, NOTICES, place.notices).await,
            "handout" => self.fresh(INDEX, super::handout(host.as_str()).into()),
            "poster" => self.fresh(INDEX, notices::poster(&place.node_name, host.as_str(), None).into()),
            _ => match self.files.get_or_init(files).get(name) {
                Some(file) => self.file(request, name, file).await,
                None => bare(StatusCode::NOT_FOUND),
            },
        }
    }

    fn fresh(&self, name: &str, bytes: Bytes) -> Response<Bytes> {
        self.send(name, bytes, [(header::CACHE_CONTROL, "no-store")])
    }

    /// A crowd that asks for the same list has it packed once.
    async fn list(&self, request: &Request<Incoming>, name: &'static str, plain: Bytes) -> Response<Bytes> {
        let file = {
            let mut lists = self.lists.lock().unwrap_or_else(PoisonError::into_inner);
            lists.retain(|&other, file| other != name || file.plain == plain);
            lists.entry(name).or_insert_with(|| Arc::new(File { plain, packed: OnceCell::new() })).clone()
        };
        self.file(request, name, &file).await
    }

    async fn file(&self, request: &Request<Incoming>, name: &str, file: &File) -> Response<Bytes> {
        let packing = || pack(file.plain.clone(), name != PACKED_ENGINE);
        let Ok(Packed { gzip, tag }) = file.packed.get_or_try_init(packing).await else {
            return bare(StatusCode::INTERNAL_SERVER_ERROR);
        };
        if text(request, header::IF_NONE_MATCH) == tag {
            return bare(StatusCode::NOT_MODIFIED);
        }
        // Gateways share an address and may differ in version, so a phone asks each about its code.
        let keeping = if name == MODEL { "max-age=31536000, immutable" } else { "no-cache" };
        let gzip = gzip.as_ref().filter(|_| text(request, header::ACCEPT_ENCODING).contains("gzip"));
        let headers = [(header::CACHE_CONTROL, keeping), (header::ETAG, tag)];
        let headers = headers.into_iter().chain(gzip.map(|_| (header::CONTENT_ENCODING, "gzip")));
        // A page whose own gateway has died asks the next for it, which may have another address.
        let headers = headers.chain((name == MODEL).then_some((header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")));
        self.send(name, gzip.unwrap_or(&file.plain).clone(), headers)
    }

    fn send<'a>(
        &self,
        name: &str,
        bytes: Bytes,
        headers: impl IntoIterator<Item = (HeaderName, &'a str)>,
    ) -> Response<Bytes> {
        let head = Response::builder()
            .header(header::CONTENT_TYPE, media_type(name))
            .header(header::CONTENT_LENGTH, bytes.len());
        let head = headers.into_iter().fold(head, |head, (name, value)| head.header(name, value));
        head.body(bytes).expect("our own headers are valid")
    }
}

fn files() -> BTreeMap<&'static str, File> {
    let file = |bytes| {
        let plain = match bytes {
            Cow::Borrowed(bytes) => Bytes::from_static(bytes),
            Cow::Owned(bytes) => Bytes::from(bytes),
        };
        File { plain, packed: OnceCell::new() }
    };
    harbor_page::walk_up().into_iter().map(|(name, bytes)| (name, file(bytes))).collect()
}

/// Browsers take no better compression than gzip over plain http.
async fn pack(plain: Bytes, may_shrink: bool) -> std::io::Result<Packed> {
    let work = move || {
        let mut gzip = Vec::new();
        if may_shrink {
            GzEncoder::new(&*plain, Compression::best()).read_to_end(&mut gzip)?;
            gzip.shrink_to_fit();
        }
        Ok(Packed {
            gzip: may_shrink.then(|| gzip.into()),
            tag: format!("W/\"{:.32}\"", blake3::hash(&plain).to_hex().as_str()),
        })
    };
    tokio::task::spawn_blocking(work).await?
}

fn own_address(local: SocketAddr) -> SocketAddr {
    SocketAddr::new(local.ip().to_canonical(), local.port())
}

fn is_address(host: &Authority) -> bool {
    let is_plain = host.as_str().len() <= LONGEST_ADDRESS_BYTES
        && !host.as_str().contains('@')
        && (host.port_u16().is_some() || host.as_str() == host.host());
    is_plain && (host.host() == "localhost" || host.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok())
}

fn text(request: &Request<Incoming>, name: HeaderName) -> &str {
    request.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

fn bare(status: StatusCode) -> Response<Bytes> {
    let mut response = Response::new(Bytes::new());
    *response.status_mut() = status;
    response
}
