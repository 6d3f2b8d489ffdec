//! A card as people pass it on: a name and then the card itself, as a text or a QR code.

use harbor_client::Card;
use qrcodegen::{QrCode, QrCodeEcc};

use crate::api::Problem;

/// Every version of a card starts with this.
const MARK: &str = "HARBOR";
/// The page shrinks a photo to well under this before it asks.
const MOST_PIXELS: usize = 4 << 20;

pub fn share(name: &str, card: Card) -> String {
    format!("{name} {card}")
}

/// The name, which is only the sender's claim and may be empty, and the card.
pub fn parse(text: &str) -> Result<(&str, Card), Problem> {
    // A card's digits hold no colon, so the last colon is its own, whatever the name holds.
    let start = text.rfind(':').and_then(|colon| text[..colon].to_ascii_uppercase().rfind(MARK));
    let (name, card) = text.split_at(start.unwrap_or(0));
    Ok((name.trim(), card.parse().map_err(Problem::invalid)?))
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
    let brightness = |x, y| pixels[y * width + x];
    let mut picture = rqrr::PreparedImage::prepare_from_greyscale(width, pixels.len() / width, brightness);
    let text = picture.detect_grids().iter().find_map(|grid| grid.decode().ok());
    text.map(|(_, text)| text).ok_or_else(|| Problem::invalid("no QR code can be read in this picture"))
}

#[cfg(test)]
mod tests {
    use harbor_client::Identity;
    use harbor_region::NodeId;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn card() -> Card {
        Identity::new([3; 32], NodeId(5)).card()
    }

    #[test]
    fn a_card_survives_being_passed_on() -> Result<(), Problem> {
        for name in ["", "Åse", "Harbor Master: Jo"] {
            assert_eq!(parse(&share(name, card()))?, (name, card()));
        }
        let wrapped = card().to_string().to_lowercase().replacen('a', "a\r\n", 3).replacen("a\r\n", "a", 1);
        assert_eq!(parse(&format!("Jo\r\n{wrapped}\r\n"))?, ("Jo", card()));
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
