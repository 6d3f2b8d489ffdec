//! The office's mail account. It only dials out, so it needs no public address.

mod fetch;
mod parse;

use std::time::Duration;

use lettre::message::header::{ContentTransferEncoding, ContentType, HeaderName, HeaderValue};
use lettre::message::{Mailbox, SinglePart};
use lettre::transport::smtp::authentication::Credentials;
use lettre::transport::smtp::{self, SmtpTransport};
use lettre::{Message, Transport};

use self::fetch::Inbox;
pub use self::parse::read;
use crate::settings::{self, is_local};
use crate::way::{Arrival, Failure, Letter, Way};

/// For each step, on a satellite link.
const PATIENCE: Duration = Duration::from_secs(30);
/// The replies that are about the account or the server, and so must cost no postcard. Any other is taken to be about one
/// letter, which must not hold up the rest.
const OUTAGES: [u16; 8] = [421, 432, 454, 521, 530, 534, 535, 538];

pub struct Account {
    address: lettre::Address,
    transport: SmtpTransport,
    inbox: Inbox,
}

impl Account {
    pub fn new(settings: settings::Mail) -> anyhow::Result<Self> {
        let (url, host) = (&settings.smtp, host_of(&settings.smtp));
        let credentials = Credentials::new(settings.user.clone(), settings.password.clone());
        let builder = match url.scheme() {
            "smtps" => SmtpTransport::relay(host)?.credentials(credentials),
            _ if is_local(url) => SmtpTransport::builder_dangerous(host),
            _ => SmtpTransport::starttls_relay(host)?.credentials(credentials),
        };
        let transport =
            url.port().into_iter().fold(builder, |it, port| it.port(port)).timeout(Some(PATIENCE)).build();
        Ok(Self { address: settings.address.parse()?, transport, inbox: Inbox::new(settings)? })
    }
}

fn host_of(url: &url::Url) -> &str {
    url.host_str().unwrap_or_default().trim_matches(['[', ']'])
}

fn compose(from: &lettre::Address, letter: &Letter) -> anyhow::Result<Message> {
    let automatic = HeaderValue::new(HeaderName::new_from_ascii_str("Auto-Submitted"), "auto-replied".into());
    let head = Message::builder()
        .message_id(Some(format!("<{}@{}>", letter.token, from.domain())))
        .from(Mailbox::new(Some(letter.sender_name.clone()), from.clone()))
        .to(Mailbox::new(None, letter.to.parse()?))
        .subject(&letter.subject);
    let head = if letter.is_automatic { head.raw_header(automatic) } else { head };
    let body = SinglePart::builder()
        .header(ContentType::TEXT_PLAIN)
        .header(ContentTransferEncoding::QuotedPrintable);
    Ok(head.singlepart(body.body(letter.body.clone()))?)
}

fn failure(error: &smtp::Error) -> Failure {
    match error.status().map(u16::from) {
        code if code.is_none_or(|it| OUTAGES.contains(&it)) => Failure::Down(error.to_string()),
        _ if error.is_permanent() => Failure::Refused(error.to_string()),
        _ => Failure::Deferred(error.to_string()),
    }
}

impl Way for Account {
    fn send(&mut self, letter: &Letter) -> Result<(), Failure> {
        let message = compose(&self.address, letter).map_err(|error| Failure::Refused(error.to_string()))?;
        // Without SMTPUTF8 the library refuses such an address in words that a wrong setting also gets.
        let is_unusual = |error: &smtp::Error| error.is_client() && !letter.to.is_ascii();
        self.transport.send(&message).map(drop).map_err(|error| match is_unusual(&error) {
            true => Failure::Refused(error.to_string()),
            false => failure(&error),
        })
    }

    fn arrivals(&mut self) -> anyhow::Result<Vec<Arrival>> {
        self.inbox.arrivals()
    }

    fn finish(&mut self, number: u64) -> anyhow::Result<()> {
        self.inbox.finish(number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Postcard;

    #[test]
    fn a_residents_name_and_words_stay_text() {
        let words = "Hi\r\n.\r\nRCPT TO:<eve@example.org>\r\n\r\n<b>é</b> =?utf-8?q?x?=";
        for name in ["Ana\r\nBcc: eve@example.org", "a\" <eve@example.org>, \"b", "安娜 \\ (x)", "\u{85}\0"]
        {
            let postcard = Postcard {
                token: crate::wording::token(&[]),
                resident: String::new(),
                card: String::new(),
                number: 1,
                name: name.into(),
                language: Default::default(),
                to: String::new(),
                address: "mom@example.org".into(),
                written_s: 0,
                taken_s: 0,
                fate: None,
                is_borrowed: false,
                is_recalled: false,
            };
            let letter = crate::wording::postcard(&postcard, words, "Cove", 3 * crate::DAY_S);
            let message = compose(&"post@example.org".parse().unwrap(), &letter).unwrap();
            assert_eq!(message.envelope().to().len(), 1);
            let bytes = message.formatted();
            let read = mail_parser::MessageParser::new().parse(&bytes).unwrap();
            let senders = Vec::from_iter(read.from().unwrap().iter().map(|it| it.address().unwrap()));
            assert_eq!((senders, read.bcc()), (vec!["post@example.org"], None), "{name:?}");
            let body = read.body_text(0).unwrap();
            assert!(body.contains("<b>é</b> =?utf-8?q?x?=") && body.contains("written 3 days ago"));
        }
    }
}
