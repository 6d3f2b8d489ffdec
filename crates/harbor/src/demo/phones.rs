//! `--listen`: the QR code with which a phone on the same Wi-Fi joins the village.

use std::net::{IpAddr, SocketAddr, TcpListener};

use anyhow::{Context, ensure};
use qrcodegen::{QrCode, QrCodeEcc};

const QUIET_MODULES: i32 = 4;
/// Black on white, whatever the terminal's own colours.
const INK: &str = "\x1b[30;107m";
const PLAIN: &str = "\x1b[0m";

pub(super) fn check(host: IpAddr) -> anyhow::Result<()> {
    ensure!(!host.is_unspecified(), "--listen needs the address by which a phone reaches this machine");
    TcpListener::bind((host, 0))
        .map(drop)
        .with_context(|| format!("{host} is not an address of this machine"))
}

pub(super) fn invitation(gateway: SocketAddr) -> String {
    let link = format!("http://{gateway}/");
    let code = QrCode::encode_text(&link, QrCodeEcc::Low).expect("an address fits");
    let span = -QUIET_MODULES..code.size() + QUIET_MODULES;
    // A character is two modules tall.
    let pair = |x, y| {
        [' ', '▄', '▀', '█'][2 * usize::from(code.get_module(x, y)) + usize::from(code.get_module(x, y + 1))]
    };
    let row = |y| format!("  {INK}{}{PLAIN}\n", String::from_iter(span.clone().map(|x| pair(x, y))));
    let picture = String::from_iter(span.clone().step_by(2).map(row));
    format!(
        "Scan this with a phone on the same Wi-Fi. Anyone there can join, and the demo's keys are no secret.\n{picture}  {link}\n"
    )
}
