//! The owner's file. `docs/guide/post-office.md` describes each key.

use std::path::Path;

use harbor_region::FileError;
use harbor_region::input;
use phonenumber::country;
use serde::Deserialize;
use url::{Host, Url};

const SHORTEST_SECRET_BYTES: usize = 16;

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Of a number that has no country code.
    pub(crate) country: Option<Country>,
    /// It is off, as it lets anyone in the world who knows a number learn that its owner is in this region. Turn it on
    /// when relatives elsewhere are searching. See journal/post-office.md.
    pub(crate) look_ups: bool,
    pub(crate) poll_s: u16,
    /// How long another office has to pass on an answer to its own postcard.
    pub(crate) takeover_s: u16,
    pub(crate) daily: Quotas,
    pub(crate) mail: Option<Mail>,
    pub(crate) sms: Option<Sms>,
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Quotas {
    pub from_resident: u32,
    pub to_address: u32,
    pub answers: u32,
    pub emails: u32,
    pub texts: u32,
    pub look_ups_by_address: u32,
    pub look_ups: u32,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mail {
    pub address: String,
    pub smtp: Url,
    pub imap: Url,
    pub user: String,
    pub password: String,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sms {
    pub send: Url,
    pub port: u16,
    pub secret: String,
    /// Texts abroad are dear, and some numbers there pay their owners for each.
    #[serde(default)]
    pub other_countries: Vec<Country>,
}

/// Its two letters, in either case.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub struct Country(pub country::Id);

impl TryFrom<String> for Country {
    type Error = String;

    fn try_from(typed: String) -> Result<Self, String> {
        let id = typed.trim().to_ascii_uppercase().parse();
        id.map(Self)
            .map_err(|_| format!("{} is not a country's two letters, such as \"US\"", input::quoted(&typed)))
    }
}

impl Default for Settings {
    fn default() -> Self {
        let daily = Quotas::default();
        Self { country: None, look_ups: false, poll_s: 15, takeover_s: 300, daily, mail: None, sms: None }
    }
}

impl Default for Quotas {
    fn default() -> Self {
        Self {
            from_resident: 20,
            to_address: 40,
            answers: 40,
            emails: 2000,
            texts: 1000,
            look_ups_by_address: 10,
            look_ups: 500,
        }
    }
}

impl Settings {
    pub fn load(path: &Path) -> Result<Self, FileError> {
        input::load(path, 1, Self::parse)
    }

    fn parse(text: &str) -> Result<Self, FileError> {
        let text = &input::plain_spaces(text);
        let settings: Self = toml::from_str(text).map_err(|error| FileError::of_toml(text, &error))?;
        settings.fault().map_or(Ok(settings), |cause| Err(FileError::new(cause)))
    }

    fn fault(&self) -> Option<&'static str> {
        let is_of = |url: &Url, schemes: [&str; 2]| schemes.contains(&url.scheme()) && url.has_host();
        let (mail, sms) = (self.mail.as_ref(), self.sms.as_ref());
        let faults = [
            (mail.is_none() && sms.is_none(), "an office needs a [mail] table, an [sms] table, or both"),
            (self.poll_s == 0, "\"poll_s\" is at least 1"),
            (
                mail.is_some_and(|it| it.address.parse::<lettre::Address>().is_err()),
                "\"address\" is one email address, such as post@example.org",
            ),
            (
                mail.is_some_and(|it| !is_of(&it.smtp, ["smtps", "smtp"])),
                "\"smtp\" is smtps://HOST, or smtp://HOST for STARTTLS",
            ),
            (
                mail.is_some_and(|it| {
                    !is_of(&it.imap, ["imaps", "imap"]) || it.imap.scheme() == "imap" && !is_local(&it.imap)
                }),
                "\"imap\" is imaps://HOST, or imap://127.0.0.1 for a server on this machine",
            ),
            (
                sms.is_some() && self.country.is_none(),
                "[sms] needs a \"country\" at the top of the file, such as \"US\"",
            ),
            (
                sms.is_some_and(|it| {
                    !is_of(&it.send, ["https", "http"]) || it.send.scheme() == "http" && !is_local(&it.send)
                }),
                "\"send\" is an https:// address, or http://127.0.0.1 for a gateway on this machine",
            ),
            (
                sms.is_some_and(|it| {
                    it.secret.len() < SHORTEST_SECRET_BYTES
                        || !it.secret.bytes().all(|it| it.is_ascii_alphanumeric())
                }),
                "\"secret\" needs at least 16 letters and digits, and nothing else",
            ),
        ];
        faults.into_iter().find_map(|(is_so, cause)| is_so.then_some(cause))
    }
}

/// Only there may a password go without TLS.
pub fn is_local(url: &Url) -> bool {
    matches!(url.host(), Some(Host::Ipv6(it)) if it.is_loopback())
        || url.host_str().is_some_and(|it| {
            it == "localhost" || it.parse().is_ok_and(|it: std::net::Ipv4Addr| it.is_loopback())
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_guides_file_is_read_and_each_slip_in_it_is_named() {
        let guide = include_str!("../../../../docs/guide/post-office.md");
        let good = guide.split("```toml").nth(1).and_then(|it| it.split("```").next()).unwrap();
        assert!(Settings::parse(&good.replace('\n', "\r\n")).is_ok_and(|it| !it.look_ups));
        let pasted = Settings::parse(&good.replace("country = \"US\"", "country =\u{a0}\"us\"")).ok();
        assert_eq!(pasted.and_then(|it| Some(it.country?.0)), Some(country::US));
        for (right, wrong, cause) in [
            ("\"US\"", "\"USA\"", "line 2: \"USA\" is not a country's two letters"),
            ("password", "pasword", "pasword"),
            ("imaps:", "imap:", "\"imap\" is"),
            ("127.0.0.1:13013", "sms.example", "\"send\" is"),
            ("country = \"US\"", "", "\"country\""),
            ("post@", "post", "\"address\" is"),
        ] {
            let error = Settings::parse(&good.replacen(right, wrong, 1)).err().unwrap().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }
}
