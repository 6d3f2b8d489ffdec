//! TOML that was pasted from a web page or a word processor, whose spaces are not all plain ones.

use std::borrow::Cow;

use toml_parser::Source;
use toml_parser::lexer::TokenKind;

/// The text with plain spaces between its keys and values. What is in quotes or in a comment stays as it is.
pub fn plain_spaces(text: &str) -> Cow<'_, str> {
    let is_odd = |c: char| !c.is_ascii() && c.is_whitespace() || matches!(c, '\u{200b}' | '\u{feff}');
    if !text.contains(is_odd) {
        return text.into();
    }
    // Each becomes as many bytes as it was, so that a token is at the same place in both texts.
    let widen =
        |c: char| if is_odd(c) { std::iter::repeat_n(' ', c.len_utf8()) } else { std::iter::repeat_n(c, 1) };
    let plain = String::from_iter(text.chars().flat_map(widen));
    let pieces = Source::new(&plain).lex().map(|token| {
        let source = if token.kind() == TokenKind::Whitespace { &plain } else { text };
        &source[token.span().start()..token.span().end()]
    });
    String::from_iter(pieces).into()
}
