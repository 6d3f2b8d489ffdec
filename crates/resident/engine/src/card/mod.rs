//! A card as people pass it on: a name and then the card itself, as a text or a QR code.

mod find;

use harbor_bundle::ResidentKey;
use harbor_client::{CardError, PrintedCard};
use qrcodegen::{QrCode, QrCodeEcc};

use crate::api::Problem;

/// A long thread of mail.
const LONGEST_TEXT_BYTES: usize = 1 << 20;
/// The page shrinks a photo to well under this before it asks.
const MOST_PIXELS: usize = 4 << 20;

pub fn share(name: &str, card: PrintedCard) -> String {
    format!("{name} {card}")
}

/// The name, which is only the sender's claim and may be empty, and the card, of whatever region.
/// Passes over the resident's own card, unless it is the only one.
pub fn parse_other(text: &str, own: Option<ResidentKey>) -> Result<(String, PrintedCard), Problem> {
    if text.len() > LONGEST_TEXT_BYTES {
        return Err(Problem::invalid("this text is too long; copy only the part with the card"));
    }
    let mut cards = find::cards(text).map_err(|error| match error {
        CardError::Prefix => Problem::invalid("there is no card in this text"),
        error => Problem::invalid(error),
    })?;
    if cards.len() > 1 {
        cards.retain(|(_, printed)| Some(printed.card.key) != own);
    }
    let several = |_| Problem::invalid("this text holds several cards; copy one at a time");
    <[_; 1]>::try_from(cards).map(|[card]| card).map_err(several)
}

pub fn draw_qr(text: &str) -> Result<Vec<String>, Problem> {
    let code = QrCode::encode_text(text, QrCodeEcc::Medium).map_err(Problem::invalid)?;
    let row = |y| (0..code.size()).map(|x| if code.get_module(x, y) { '#' } else { ' ' }).collect();
    Ok((0..code.size()).map(row).collect())
}

pub fn read_qr(width: usize, pixels: &[u8]) -> Result<String, Problem> {
    if !(1..=MOST_PIXELS).contains(&pixels.len()) || !pixels.len().is_multiple_of(width) {
        return Err(Problem::invalid("the picture is too large, or is not made of whole rows"));
    }
    // A phone's engine comes before its first call, so its page has the decoder instead.
    let text = cfg_select! {
        target_family = "wasm" => None,
        _ => harbor_qr::read_qr(width, pixels),
    };
    text.ok_or_else(|| Problem::invalid("no QR code can be read in this picture"))
}

#[cfg(test)]
mod tests {
    use harbor_client::Identity;
    use harbor_region::{NodeId, OperatorId, Region};
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn printed(secret: u8) -> PrintedCard {
        let region = Region::parse(
            "name = 'test'\nnode = [{ name = 'quay', kind = 'gateway', x_km = 0, y_km = 0, storage_mib = 64 }]",
        );
        let card = Identity::new([secret; 32], NodeId(0)).card();
        PrintedCard::new(card, false, &OperatorId([1; 32]), &region.expect("a sound region"))
    }

    fn card() -> PrintedCard {
        printed(3)
    }

    fn parse(text: &str) -> Result<(String, PrintedCard), Problem> {
        parse_other(text, None)
    }

    #[test]
    fn a_card_survives_being_passed_on() -> Result<(), Problem> {
        for name in ["", "Åse", "Harbor Master: Jo"] {
            assert_eq!(parse(&share(name, card()))?, (name.into(), card()));
        }
        let text = card().to_string();
        let (mark, digits) = text.split_once(':').expect("a card has a colon");
        let (start, end) = digits.split_at(25);
        let wide: String = text.chars().filter_map(|c| char::from_u32(c as u32 + 0xfee0)).collect();
        for (name, mangled) in [
            ("Jo", format!("Jo\r\n{mark}:{start}\r\n{end}\r\n").replace(start, &start.to_lowercase())),
            ("Jo", format!("On Monday, Jo wrote:\n> > Jo {mark}:{start}\n> > {end}\n> Sent from my phone")),
            ("Jo", format!("“Jo {text}”. See you at 5")),
            ("Jo", format!("*Jo* `{text}`love")),
            ("Jo", format!("Jo HAR\u{ad}-\n{}:{start}\u{200b}{end}", &mark[3..])),
            ("Jo", format!("Jo {mark}=3A{start}=\r\n{end}=20")),
            ("Jo", format!("<p>Jo {mark}&#58;{start}<wbr>&shy;{end}</p>")),
            ("Jo", format!("Jo {mark}😀{}", &digits[1..])),
            ("Jo", format!("Jo {wide}")),
            ("Jo", format!("Jo {mark}:{}", digits.replace('O', "0").replace('I', "1"))),
            ("Jo Peña", format!("Add me: <https://example.org/#name=Jo%20Pe%C3%B1a&card={text}>.")),
            ("Jo", format!("<a href=\"https://example.org/#name=Jo&amp;card={text}\">{text}</a>")),
            (
                "Jo P",
                format!(
                    "https://filter.example/?url=x%23name%3DJo%2520P%26card%3D{mark}%253A{digits}&data=05"
                ),
            ),
        ] {
            assert_eq!(parse(&mangled)?, (name.into(), card()), "{mangled}");
        }
        Ok(())
    }

    #[test]
    fn of_two_cards_only_the_residents_own_is_passed_over() -> Result<(), Problem> {
        let own = printed(4);
        let reply = format!("{}\n> {}", share("Jo", card()), share("Me", own));
        assert_eq!(parse_other(&reply, Some(own.card.key))?, ("Jo".into(), card()));
        assert!(parse(&reply).is_err());
        Ok(())
    }

    #[test]
    fn a_damaged_card_is_never_another_card() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..5_000 {
            let mut text: Vec<_> = share("Åse", card()).chars().collect();
            let at = rng.random_range(0..text.len());
            text[at] = if rng.random() { rng.random() } else { rng.random_range('0'..='Z') };
            assert!(parse(&String::from_iter(text)).ok().is_none_or(|(_, parsed)| parsed == card()));
        }
    }

    #[test]
    fn corner_squares_that_make_no_code_are_no_code() {
        let (width, mut pixels) = (52, vec![255; 52 * 99]);
        for (left, top, module) in [(20, 43, 2), (8, 47, 2), (26, 60, 2), (18, 63, 1)] {
            for (x, y) in (0..7 * module).flat_map(|x| (0..7 * module).map(move |y| (x, y))) {
                let ring = usize::abs_diff(x / module, 3).max(usize::abs_diff(y / module, 3));
                pixels[(top + y) * width + left + x] = if ring == 2 { 255 } else { 0 };
            }
        }
        assert!(read_qr(width, &pixels).is_err());
    }

    #[test]
    fn a_drawn_code_reads_back() -> Result<(), Problem> {
        let text = share("Åse", card());
        let rows = draw_qr(&text)?;
        let width = (rows.len() + 8) * 4;
        let module =
            |x: usize, y: usize| rows.get((y / 4).checked_sub(4)?)?.chars().nth((x / 4).checked_sub(4)?);
        let pixel = |at: usize| if module(at % width, at / width) == Some('#') { 0 } else { 255 };
        assert_eq!(read_qr(width, &Vec::from_iter((0..width * width).map(pixel)))?, text);
        assert!(read_qr(0, &[0; 9]).is_err() && read_qr(3, &[0; 9]).is_err());
        Ok(())
    }
}
