//! The chat page's files, built into the program. They hold nothing private.
//!
//! It is one page everywhere. On a phone, `index.html` names the way in, and `phone/` runs the engine.

mod prepared;

use std::borrow::Cow;

pub use prepared::{SERVICE, VERSIONED_SERVICES, is_of_app, is_of_version, prepared};

const FILES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/files.rs"));
pub const INDEX: &str = "index.html";
pub const PLAN: &str = "region.plan";
/// A model never changes under its name, so a phone fetches it once.
pub const MODEL: &str = "text-v1.bin";
/// The decoder of QR codes. Like the model, it comes after all that a call needs.
pub const SCANNER: &str = "phone/built/scanner_bg.wasm";
/// The engine as a gateway serves it, packed by `build.rs`.
pub const PACKED_ENGINE: &str = "phone/engine.xz";
const ENGINE: &str = "phone/built/engine_bg.wasm";
/// It must stay within the first kilobyte.
const CHARSET: &str = r#"<meta charset="utf-8" />"#;
const PHONE_FOLDER: &str = "phone/";
/// A walk-up phone's first screen, and what that needs besides the page itself.
pub const FIRST_SCREEN: [&str; 2] = ["first.js", "style.css"];
const BUNDLES: &str = "phone/bundles/";
/// How the names begin of the bundle that `main.js` imports, and of those that are loaded on demand.
const APP: &str = "app-";
const SCREENS: &str = "screens/";
/// What a phone fetches, and the file behind each. Every request is dear there, so `npm run bundle` joins the
/// scripts and styles.
const ON_PHONE: [(&str, &str); 6] = [
    ("main.js", "phone/bundles/main.js"),
    ("style.css", "phone/bundles/style.css"),
    ("phone/worker/main.js", "phone/bundles/worker.js"),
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

/// The script that draws a road map, with its library, for a desk's laptop and for the watch.
pub const ROADS: &str = "roads.js";

pub fn roads() -> &'static [u8] {
    built_in(&format!("{BUNDLES}{ROADS}")).unwrap_or_default()
}

/// A file as `harbor app` serves it.
pub fn on_laptop(name: &str) -> Option<&'static [u8]> {
    built_in(name).filter(|_| !name.starts_with(PHONE_FOLDER))
}

/// What a gateway serves, besides the plan.
pub fn walk_up() -> Vec<File> {
    let engine = (PACKED_ENGINE, include_bytes!(concat!(env!("OUT_DIR"), "/engine.xz")).into());
    // The page keeps a copy of its worker, to start it again while the gateway is off.
    let head = format!("\n    <script type=\"module\" src=\"{}\"></script>", FIRST_SCREEN[0]);
    let first = bundles().filter(|&(name, _)| name == FIRST_SCREEN[0]);
    on_phone("walk-up", "'self' blob:", &head, engine).into_iter().chain(first).collect()
}

/// Whether a call can do without this file of a phone's.
pub fn can_wait(name: &str) -> bool {
    [MODEL, SCANNER].contains(&name) || name.starts_with(SCREENS)
}

fn bundles() -> impl Iterator<Item = File> {
    FILES.iter().filter_map(|&(name, bytes)| Some((name.strip_prefix(BUNDLES)?, bytes.into())))
}

pub fn media_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("txt") => "text/plain; charset=utf-8",
        Some("json") => "application/json",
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

fn on_phone(way: &str, workers: &str, head: &str, engine: File) -> Vec<File> {
    let chunks =
        Vec::from_iter(bundles().filter(|(name, _)| name.starts_with(APP) || name.starts_with(SCREENS)));
    let app = chunks.iter().filter(|(name, _)| name.starts_with(APP));
    let preload = String::from_iter(
        app.map(|(name, _)| format!("\n    <link rel=\"modulepreload\" href=\"{name}\" />")),
    );
    let added = format!(
        r#"{CHARSET}
    <meta http-equiv="content-security-policy" content="{POLICY}; worker-src {workers}" />
    <meta name="referrer" content="no-referrer" />
    <meta name="way-in" content="{way}" />{head}{preload}"#
    );
    let index = (INDEX, text(INDEX).replacen(CHARSET, &added, 1).into_bytes().into());
    let rest = ON_PHONE.map(|(name, source)| (name, file(source).into()));
    rest.into_iter().chain(chunks).chain([engine, index, (MODEL, harbor_text::MODEL_FILE.into())]).collect()
}
