//! The pages that have no script. `address` is always an IP address and a port, and so holds no markup.
//!
//! The Spanish, Haitian Creole and Chinese are model-translated.

use qrcodegen::{QrCode, QrCodeEcc};

use super::portal::STAY;

const QUIET_MODULES: i32 = 4;

/// A captive-portal window forgets everything when it closes, so it must never make an identity.
pub fn portal(address: &str, has_stayed: bool) -> String {
    if !has_stayed {
        let steps = [
            (
                "en",
                "This Wi-Fi has no internet, but can call for help and reach family. Press the button to stay on it.",
            ),
            (
                "es",
                "Este Wi-Fi no tiene internet, pero permite pedir ayuda y contactar a su familia. Pulse el botón para quedarse.",
            ),
            (
                "ht",
                "Wi-Fi sa a pa gen entènèt, men li ka mande sekou epi jwenn fanmi. Peze bouton an pou rete sou li.",
            ),
            ("zh", "此 Wi-Fi 没有互联网，但可以求助和联系家人。请按下方按钮保持连接。"),
        ];
        let style =
            "display:block;padding:1em;border-radius:1em;background:#0b6a8f;color:#fff;font-weight:600";
        let button = format!(
            r#"<a href="{STAY}" style="{style}">Stay on this Wi-Fi · <span lang="es">Quedarse</span> ·
<span lang="ht">Rete</span> · <span lang="zh">保持连接</span></a>"#
        );
        return page(steps, address, &button);
    }
    let steps = [
        (
            "en",
            "Press Done, or choose to stay connected if the phone asks. Then open this address in your browser, and let that use nearby devices if it asks.",
        ),
        (
            "es",
            "Pulse OK, o elija seguir conectado si el teléfono pregunta. Luego abra esta dirección en su navegador, y permítale usar dispositivos cercanos si lo pide.",
        ),
        (
            "ht",
            "Peze Done, oswa chwazi rete konekte si telefòn nan mande. Apre sa, louvri adrès sa a nan navigatè ou, epi kite l sèvi ak aparèy ki toupre si l mande.",
        ),
        (
            "zh",
            "请按“完成”；如果手机询问，请选择保持连接。然后在浏览器中打开此地址；如果浏览器请求使用附近的设备，请允许。",
        ),
    ];
    page(steps, address, "")
}

/// With the name of an open `wifi` network, a first code joins it. The site's name tells posters apart.
pub fn poster(site: &str, address: &str, wifi: Option<&str>) -> String {
    let steps = [
        (
            "en",
            "To call for help or write to family: join this place’s Wi-Fi, press Stay on this Wi-Fi, and scan the code. If the phone warns of no internet, tap that and choose to connect anyway.",
        ),
        (
            "es",
            "Para pedir ayuda o escribir a su familia: conéctese al Wi-Fi de este lugar, pulse Quedarse y escanee el código. Si el teléfono avisa de que no hay internet, toque el aviso y conéctese igualmente.",
        ),
        (
            "ht",
            "Pou mande sekou oswa ekri fanmi ou: konekte sou Wi-Fi kote sa a, peze Rete, epi eskane kòd la. Si telefòn nan di pa gen entènèt, peze avi a epi chwazi konekte kanmenm.",
        ),
        (
            "zh",
            "如需求助或联系家人：请连接此处的 Wi-Fi，按“保持连接”，然后扫描二维码。如果手机提示无法上网，请点按该提示并选择仍然连接。",
        ),
    ];
    let open = qr_code(&format!("http://{address}/"));
    // In the usual type, its steps would push the codes onto a second sheet.
    let site = format!("<style>p{{font-size:1rem;margin:.4em 0}}</style><h2>{}</h2>", as_text(site));
    let Some(name) = wifi else { return page(steps, address, &(site + &open)) };
    let quoted: String =
        name.chars().flat_map(|c| "\\;,:\"".contains(c).then_some('\\').into_iter().chain([c])).collect();
    let join = qr_code(&format!("WIFI:T:nopass;S:{quoted};;"));
    let name = as_text(name);
    let codes = format!(
        r#"{site}<div style="display:grid;grid-template-columns:1fr 1fr;align-items:end">
<div><h2>1. Wi-Fi<br>{name}</h2>{join}</div><div><h2>2. Harbor Reach</h2>{open}</div></div>"#
    );
    page(steps, address, &codes)
}

fn as_text(name: &str) -> String {
    name.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

fn qr_code(text: &str) -> String {
    let code = QrCode::encode_text(text, QrCodeEcc::Quartile).expect("an address or a network's name fits");
    let modules = (0..code.size()).flat_map(|y| (0..code.size()).map(move |x| (x, y)));
    let dark = modules.filter(|&(x, y)| code.get_module(x, y));
    let path: String = dark.map(|(x, y)| format!("M{x} {y}h1v1h-1z")).collect();
    let side = code.size() + 2 * QUIET_MODULES;
    format!(
        r#"<svg role="img" aria-label="QR code" viewBox="-{QUIET_MODULES} -{QUIET_MODULES} {side} {side}"
        shape-rendering="crispEdges" style="max-height:55vh"><path d="{path}"/></svg>"#
    )
}

fn page(steps: [(&str, &str); 4], address: &str, picture: &str) -> String {
    let steps = steps.map(|(language, text)| format!(r#"<p lang="{language}">{text}</p>"#)).concat();
    document(&(steps + picture), address)
}

pub(super) fn document(content: &str, address: &str) -> String {
    format!(
        r#"<!doctype html><html lang="en"><meta charset="utf-8"><title>Harbor Reach</title>
<meta name="viewport" content="width=device-width, initial-scale=1">
<body style="font:1.2rem sans-serif;text-align:center;background:#fff;color:#000">
<h1>Harbor Reach</h1>{content}<h2 style="user-select:all">http://{address}/</h2>
<small>Translated by a language model.</small>"#
    )
}
