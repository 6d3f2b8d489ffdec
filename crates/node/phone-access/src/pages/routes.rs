//! Answers one request.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::Read;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use bytes::Bytes;
use flate2::Compression;
use flate2::read::GzEncoder;
use harbor_page::{INDEX, MODEL, PLAN, media_type};
use hyper::body::Incoming;
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::http::uri::Authority;
use hyper::{Method, Request, Response, StatusCode};
use tokio::sync::{OnceCell, watch};

use super::pacing::{Body, Downloads, Priority};
use super::portal::{Answer, Portal};
use super::{Place, notices};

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
    /// Made on first use, so that a node which no phone visits pays nothing.
    files: OnceLock<BTreeMap<&'static str, File>>,
}

struct File {
    plain: Bytes,
    packed: OnceCell<Packed>,
}

struct Packed {
    gzip: Bytes,
    tag: String,
}

impl Routes {
    pub fn new(place: watch::Receiver<Place>) -> Self {
        Self { portal: Portal::default(), place, files: OnceLock::new() }
    }

    pub async fn answer(
        &self,
        request: Request<Incoming>,
        ends: Ends,
        downloads: &Arc<Downloads>,
    ) -> Response<Body> {
        let response = self.route(&request, ends).await;
        let priority = match response.headers().get(header::CONTENT_TYPE) {
            Some(kind) if kind == media_type(INDEX) => Priority::FirstPage,
            _ if request.uri().path().ends_with(MODEL) => Priority::Model,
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
            "handout" => self.fresh(INDEX, super::handout(host.as_str()).into()),
            "poster" => self.fresh(INDEX, notices::poster(&place.node_name, host.as_str(), None).into()),
            _ => self.file(request, name).await.unwrap_or_else(|| bare(StatusCode::NOT_FOUND)),
        }
    }

    fn fresh(&self, name: &str, bytes: Bytes) -> Response<Bytes> {
        self.send(name, bytes, [(header::CACHE_CONTROL, "no-store")])
    }

    async fn file(&self, request: &Request<Incoming>, name: &str) -> Option<Response<Bytes>> {
        let File { plain, packed } = self.files.get_or_init(files).get(name)?;
        let Packed { gzip, tag } = packed.get_or_try_init(|| pack(plain.clone())).await.ok()?;
        if text(request, header::IF_NONE_MATCH) == tag {
            return Some(bare(StatusCode::NOT_MODIFIED));
        }
        // Gateways share an address and may differ in version, so a phone asks each about its code.
        let keeping = if name == MODEL { "max-age=31536000, immutable" } else { "no-cache" };
        let takes_gzip = text(request, header::ACCEPT_ENCODING).contains("gzip");
        let headers = [(header::CACHE_CONTROL, keeping), (header::ETAG, tag)];
        let headers = headers.into_iter().chain(takes_gzip.then_some((header::CONTENT_ENCODING, "gzip")));
        // A page whose own gateway has died asks the next for it, which may have another address.
        let headers = headers.chain((name == MODEL).then_some((header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")));
        Some(self.send(name, if takes_gzip { gzip } else { plain }.clone(), headers))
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
async fn pack(plain: Bytes) -> std::io::Result<Packed> {
    let work = move || {
        let mut gzip = Vec::new();
        GzEncoder::new(&*plain, Compression::best()).read_to_end(&mut gzip)?;
        gzip.shrink_to_fit();
        Ok(Packed { gzip: gzip.into(), tag: format!("W/\"{:.32}\"", blake3::hash(&plain).to_hex().as_str()) })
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
