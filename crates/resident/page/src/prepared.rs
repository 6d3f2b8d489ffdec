//! The site that a county puts on its own https server, from which phones install the app.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::{INDEX, PLAN};

const HEAD: &str = r#"
    <link rel="manifest" href="manifest.json" />
    <link rel="apple-touch-icon" href="phone/icon.png" />"#;
const NAMES: &str = "names.json";
const SERVICE_SOURCE: &str = "phone/worker/service.js";
/// At the top, as a service worker serves only its own folder.
pub const SERVICE: &str = "service.js";
/// How the names of its copies begin. Phones run the second, and the first is a spare. An upload that goes by name or
/// by time, in either direction, has finished the spare or [`SERVICE`] before it begins the one that they run.
pub const VERSIONED_SERVICES: [&str; 2] = ["copy-of-service-", "service-"];

/// Whether a site's service worker is of this version of the program.
pub fn is_of_version(service: &str, version: [u16; 3]) -> bool {
    service.contains(&format!("VERSION = {}", json!(version)))
}

/// Whether a file of a site belongs to the app, and not to its loader or its county.
pub fn is_of_app(name: &str) -> bool {
    ![SERVICE, PLAN, NAMES].contains(&name) && !VERSIONED_SERVICES.iter().any(|start| name.starts_with(start))
}

/// The phones take later apps under `release_key` from gateways. `names` has what the gateways' host names resolve to.
///
/// The service worker comes last. It lists the hash of every other file, so any change is an update.
///
/// A browser takes whatever is at the worker's address, even an empty file. So phones run a copy whose name has its hash,
/// which no later version is written over, and read [`SERVICE`] only to learn that name.
pub fn prepared(
    signed_plan: &[u8],
    release_key: Option<[u8; 32]>,
    names: &BTreeMap<String, BTreeSet<SocketAddr>>,
) -> Vec<(String, Cow<'static, [u8]>)> {
    let manifest = json!({
        "name": "Harbor Reach",
        "start_url": ".",
        "display": "standalone",
        "icons": [{ "src": "phone/icon.png", "sizes": "512x512", "type": "image/png" }],
    });
    let engine = (crate::ENGINE, crate::file(crate::ENGINE).into());
    let mut files = crate::on_phone("prepared", "'self'", HEAD, engine);
    files.extend([
        ("phone/icon.png", crate::file("phone/icon.png").into()),
        ("manifest.json", manifest.to_string().into_bytes().into()),
        (NAMES, json!(names).to_string().into_bytes().into()),
        (PLAN, signed_plan.to_vec().into()),
    ]);
    let hashes: BTreeMap<_, _> = files
        .iter()
        .map(|(name, bytes)| (name, format!("sha256-{}", BASE64_STANDARD.encode(Sha256::digest(bytes)))))
        .collect();
    let index =
        files.iter().find(|(name, _)| *name == INDEX).map(|(_, bytes)| String::from_utf8_lossy(bytes));
    let version =
        [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
    let service = crate::text(SERVICE_SOURCE)
        .replacen("VERSION = [0, 0, 0]", &format!("VERSION = [{}]", version.join(",")), 1)
        .replacen(
            "RELEASE_KEY = []",
            &format!("RELEASE_KEY = {}", json!(release_key.as_slice().as_flattened())),
            1,
        )
        .replacen("HASHES = {}", &format!("HASHES = {}", json!(hashes)), 1)
        .replacen(r#"INDEX = """#, &format!("INDEX = {}", json!(index)), 1);
    let version: String = Sha256::digest(&service)[..8].iter().map(|byte| format!("{byte:02x}")).collect();
    let copies = VERSIONED_SERVICES.map(|start| format!("{start}{version}.js"));
    let workers = copies.into_iter().chain([SERVICE.into()]);
    let files = files.into_iter().map(|(name, bytes)| (name.into(), bytes));
    files.chain(workers.map(|name| (name, service.clone().into_bytes().into()))).collect()
}
