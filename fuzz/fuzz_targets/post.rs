//! What comes to a post office from outside: an email, and an SMS gateway's request.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let head = b"From: a@example.org\r\nIn-Reply-To: <hr-0123456789abcdef0123@example.org>\r\n";
    for mail in [input, &[head, input].concat()] {
        harbor_post::read_mail(mail, "post@example.org");
    }
    harbor_post::read_text(&format!("secret=s&id=1&from=2&{}", String::from_utf8_lossy(input)), "s");
});
