//! From an email's bytes to the words that are new in it.

use mail_parser::decoders::html::html_to_text;
use mail_parser::{HeaderValue, Message, MessageParser, MimeHeaders, PartType};

use crate::way::Arrival;
use crate::wording::{LAST_LINE, tokens_in};
use crate::{now_s, number_of};

/// More than an office passes in, so that it knows when it has cut.
const KEPT_BYTES: usize = 2100;
const MOST_TOKENS: usize = 20;

/// `own` is the office's address. `None` if it is no mail, or only says that a server keeps trying.
pub fn read(bytes: &[u8], own: &str) -> Option<Arrival> {
    let mail = MessageParser::new().parse(bytes)?;
    let from = mail.from().and_then(|it| it.first()?.address()).unwrap_or_default();
    let (subject, text) = (mail.subject().unwrap_or_default(), text_of(&mail));
    let ids = |header: &HeaderValue| {
        Vec::from_iter(header.as_text_list().unwrap_or_default().iter().rev().flat_map(|it| tokens_in(it)))
    };
    let mut tokens = [ids(mail.in_reply_to()), tokens_in(subject).collect(), ids(mail.references())].concat();
    let report = report_in(&mail);
    if let Some(report) = &report {
        report.lines().find(|it| it.starts_with("action:") && it.contains("failed"))?;
        tokens.extend(tokens_in(&String::from_utf8_lossy(bytes)).take(MOST_TOKENS));
    }
    tokens.truncate(MOST_TOKENS);
    let cut = |text: &str| text[..text.floor_char_boundary(KEPT_BYTES)].to_owned();
    Some(Arrival {
        number: number_of(&[
            mail.message_id().unwrap_or_default(),
            mail.header_raw("Date").unwrap_or_default(),
            from,
            subject,
            &text,
        ]),
        from: from[..from.floor_char_boundary(254)].to_owned(),
        at_s: now_s(),
        subject: cut(subject),
        words: cut(&without_quotes(&text, own)),
        is_partial: mail.attachment_count() > 0,
        tokens,
        is_bounce: report.is_some(),
        is_automatic: report.is_some()
            || mail.header_raw("Auto-Submitted").is_some_and(|it| it.trim() != "no"),
    })
}

/// A delivery report's own part (RFC 3464), in lower case.
fn report_in(mail: &Message) -> Option<String> {
    let part = mail.parts.iter().find(|it| it.is_content_type("message", "delivery-status"))?;
    Some(String::from_utf8_lossy(part.contents()).to_lowercase())
}

/// An HTML quotation gets the marks of a plain one, so that it can't pass for the writer's own words.
fn text_of(mail: &Message) -> String {
    let Some(PartType::Html(html)) = mail.text_part(0).map(|it| &it.body) else {
        return mail.body_text(0).unwrap_or_default().into_owned();
    };
    let lower = html.to_ascii_lowercase();
    let edges = lower
        .match_indices('<')
        .map(|it| it.0)
        .filter(|&at| lower[at + 1..].trim_start_matches('/').starts_with("blockquote"));
    let (mut text, mut start, mut depth) = (String::new(), 0, 0_u32);
    for end in edges.chain([html.len()]) {
        let piece = ["<div", "</div", "<li", "<tr"]
            .iter()
            .fold(html[start..end].to_owned(), |it, tag| it.replace(tag, &format!("<br>{tag}")));
        for line in html_to_text(&piece).lines().filter(|it| !it.trim().is_empty()) {
            text.extend([if depth > 0 { "> " } else { "" }, line, "\n"]);
        }
        (start, depth) =
            (end, if lower[end..].starts_with("</") { depth.saturating_sub(1) } else { depth + 1 });
    }
    text
}

/// Only what is surely the office's own goes: a line that introduces its postcard, the quotation after that, and a copy
/// that has the postcard's last line. If nothing would be left, all stays.
fn without_quotes(text: &str, own: &str) -> String {
    let (mut lines, own) = (Vec::from_iter(text.lines().map(str::trim_end)), own.to_lowercase());
    let is_quoted = |line: &str| line == ">" || line.starts_with("> ") || line.starts_with(">>");
    let copies = |run: &&[&str]| is_quoted(run[0]) && run.iter().any(|it| it.contains(LAST_LINE));
    let has_copy = lines.iter().any(|it| is_quoted(it) && it.contains(LAST_LINE));
    lines = lines
        .chunk_by(|a, b| is_quoted(a) == is_quoted(b))
        .filter(|it| !copies(it))
        .flatten()
        .copied()
        .collect();
    let last = lines.iter().rposition(|it| it.contains(LAST_LINE));
    // The writer may name the office too, and does that above the copy.
    let is_head = |line: &&str| !is_quoted(line) && line.to_lowercase().contains(&own);
    if let Some(head) = lines[..last.unwrap_or(lines.len())].iter().rposition(is_head) {
        // A long introduction is folded.
        let is_folded = lines.get(head + 1).is_some_and(|it| it.ends_with(':') && !it.trim().contains(' '));
        if let Some(end) =
            last.or(lines[head].ends_with(':').then_some(head)).or(is_folded.then_some(head + 1))
        {
            let blank = lines[end + 1..].iter().take_while(|it| it.is_empty()).count();
            let quoted = lines[end + 1 + blank..]
                .iter()
                .take_while(|it| !has_copy && last.is_none() && is_quoted(it))
                .count();
            lines.drain(head..=end + blank + quoted);
        }
    }
    let new = lines.join("\n");
    if new.trim().is_empty() { text.trim().to_owned() } else { new.trim().to_owned() }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKEN: &str = "hr-0123456789abcdef0123";

    fn answer(head: &str, body: &[u8]) -> Arrival {
        let head = format!("From: Mom <mom@example.org>\r\nIn-Reply-To: <{TOKEN}@example.org>\r\n{head}\r\n");
        read(&[head.as_bytes(), body].concat(), "post@example.org").unwrap()
    }

    #[test]
    fn an_answer_keeps_its_own_words_however_it_quotes() {
        let gmail =
            "Gracias\r\n\r\nOn Monday, Ana via Harbor Reach <post@example.org>\r\nwrote:\r\n> We are dry\r\n";
        let below = "On Monday, Ana <Post@example.org> wrote:\n> We are dry\nGracias\n";
        let outlook =
            format!("Gracias\n\nFrom: Ana <post@example.org>\nSent: Monday\n\nWe are dry\n{LAST_LINE}\n");
        for body in [gmail, below, &outlook] {
            let arrival = answer("", body.as_bytes());
            assert_eq!((&*arrival.words, &arrival.tokens[..]), ("Gracias", &[TOKEN.to_owned()][..]));
        }
        assert_eq!(answer("Content-Type: text/plain; charset=gb2312\r\n", b"\xd0\xbb\xd0\xbb").words, "谢谢");
        assert_eq!(answer("Content-Type: text/html\r\n", b"<p>Come <b>home</b></p>").words, "Come home");
        assert_eq!(answer("", b"> 2 feet of water here").words, "> 2 feet of water here");
        let html = b"<div>Go</div><div>now</div><BLOCKQUOTE>We are dry</blockquote>soon";
        assert_eq!(answer("Content-Type: text/html\r\n", html).words, "Go\nnow\n> We are dry\nsoon");
        let whole =
            format!("On Monday, <post@example.org> wrote:\n> We are dry\n>\n> {LAST_LINE}\n\n> 9 of us");
        assert_eq!(answer("", whole.as_bytes()).words, "> 9 of us");
        let own_words = "Dad has <post@example.org> too. The river is\n>20 feet, and at 6:30\n> 25";
        for quote in ["", gmail, &outlook] {
            assert!(answer("", format!("{own_words}\n{quote}").as_bytes()).words.starts_with(own_words));
        }
        let photo = b"--b\r\n\r\nLook\r\n--b\r\nContent-Type: image/png\r\nContent-Disposition: attachment\r\n\r\nxx\r\n--b--\r\n";
        let arrival = answer("Content-Type: multipart/mixed; boundary=b\r\n", photo);
        assert_eq!((&*arrival.words, arrival.is_partial), ("Look", true));
    }

    #[test]
    fn only_a_report_of_failure_is_a_bounce() {
        let report = |action| {
            let mail = format!(
                "From: daemon@example.org\r\nContent-Type: multipart/report; boundary=b\r\n\r\n--b\r\n\r\nSorry\r\n--b\r\n\
                 Content-Type: message/delivery-status\r\n\r\nAction: {action}\r\n--b\r\n\
                 Content-Type: text/rfc822-headers\r\n\r\nMessage-ID: <{TOKEN}@example.org>\r\n--b--\r\n"
            );
            read(mail.as_bytes(), "post@example.org").map(|it| (it.is_bounce, it.tokens))
        };
        assert_eq!([report("failed"), report("delayed")], [Some((true, vec![TOKEN.into()])), None]);
    }
}
