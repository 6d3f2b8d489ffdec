//! The chat page's files, built into the program. They hold nothing private.
//!
//! It is one page everywhere. On a phone, `index.html` names the way in, and `phone/` runs the engine.

mod prepared;

use std::borrow::Cow;

pub use prepared::{SERVICE, VERSIONED_SERVICES, prepared};

const FILES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/files.rs"));
pub const INDEX: &str = "index.html";
pub const PLAN: &str = "region.plan";
/// A model never changes under its name, so a phone fetches it once.
pub const MODEL: &str = "text-v1.bin";
/// The decoder of QR codes. Like the model, it comes after all that a call needs.
pub const SCANNER: &str = "phone/built/scanner_bg.wasm";
/// It must stay within the first kilobyte.
const CHARSET: &str = r#"<meta charset="utf-8" />"#;
const PHONE_FOLDER: &str = "phone/";
/// What a phone fetches, and the file behind each. Every request is dear there, so `npm run bundle` joins the
/// scripts and styles.
const ON_PHONE: [(&str, &str); 7] = [
    ("main.js", "phone/bundles/main.js"),
    ("style.css", "phone/bundles/style.css"),
    ("phone/worker/main.js", "phone/bundles/worker.js"),
    ("phone/built/engine_bg.wasm", "phone/built/engine_bg.wasm"),
    ("translations.js", "translations.js"),
    ("logo.svg", "logo.svg"),
    (SCANNER, SCANNER),
];

/// As on a laptop, but WebAssembly and our two workers may run, and a gateway may be at any address.
/// It is in the page itself, as the county's web server may send no headers of ours.
const POLICY: &str = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; \
    style-src 'self'; img-src 'self' blob:; connect-src 'self' ws: wss:; manifest-src 'self'; \
    base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; trusted-types workers";

pub type File = (&'static str, Cow<'static, [u8]>);

/// A file as `harbor app` serves it.
pub fn on_laptop(name: &str) -> Option<&'static [u8]> {
    built_in(name).filter(|_| !name.starts_with(PHONE_FOLDER))
}

/// What a gateway serves, besides the plan.
pub fn walk_up() -> Vec<File> {
    // The page keeps a copy of its worker, to start it again while the gateway is off.
    on_phone("walk-up", "'self' blob:", "")
}

pub fn media_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("txt") => "text/plain; charset=utf-8",
        Some("svg") => "image/svg+xml",
        Some("png") => "image/png",
        Some("wasm") => "application/wasm",
        _ => "application/octet-stream",
    }
}

fn built_in(name: &str) -> Option<&'static [u8]> {
    FILES.iter().find(|(each, _)| *each == name).map(|&(_, bytes)| bytes)
}

fn file(name: &str) -> &'static [u8] {
    built_in(name).expect("the page has this file")
}

fn text(name: &str) -> Cow<'static, str> {
    String::from_utf8_lossy(file(name))
}

fn on_phone(way: &str, workers: &str, head: &str) -> Vec<File> {
    let added = format!(
        r#"{CHARSET}
    <meta http-equiv="content-security-policy" content="{POLICY}; worker-src {workers}" />
    <meta name="referrer" content="no-referrer" />
    <meta name="way-in" content="{way}" />{head}"#
    );
    let index = (INDEX, text(INDEX).replacen(CHARSET, &added, 1).into_bytes().into());
    let rest = ON_PHONE.map(|(name, source)| (name, file(source).into()));
    rest.into_iter().chain([index, (MODEL, harbor_text::MODEL_FILE.into())]).collect()
}
