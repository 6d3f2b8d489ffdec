//! A file inside a bulk message: a mark with a version, the name's length in a byte, the name, the bytes.
//!
//! A text needs no such frame: its body is its UTF-8.

use harbor_bundle::Class;
use imagesize::ImageType;

use crate::api::{File, Picture, Problem};

const MARK: &[u8] = b"HRF\x01";
const NAMELESS: &str = "file";
/// What most file systems allow.
const LONGEST_NAME_BYTES: usize = u8::MAX as usize;
pub const LONGEST_HEAD_BYTES: usize = MARK.len() + 1 + LONGEST_NAME_BYTES;
/// More than a phone's camera makes. A larger picture is offered as a file, as drawing it could hang the page.
pub const MOST_PIXELS: usize = 64 << 20;

pub fn wrap(name: &str, bytes: &[u8]) -> Result<Vec<u8>, Problem> {
    let name = &name[..name.floor_char_boundary(LONGEST_NAME_BYTES)];
    let header = [MARK, &[name.len() as u8], name.as_bytes()].concat();
    let most = Class::Bulk.largest_body_bytes() - header.len();
    if bytes.len() > most {
        return Err(Problem::invalid(format_args!(
            "the file is too large: it may have {most} bytes, about 8 MB"
        )));
    }
    Ok([&header, bytes].concat())
}

/// Any body is some file, so nothing that a sender sealed is hidden.
pub fn unwrap(body: &[u8]) -> (File, &[u8]) {
    let framed = body.strip_prefix(MARK).and_then(<[u8]>::split_first);
    let (name, bytes) =
        framed.and_then(|(&length, rest)| rest.split_at_checked(length.into())).unwrap_or((b"", body));
    let name = safe_name(&String::from_utf8_lossy(name));
    (File { name, size_bytes: bytes.len() as u32, picture: picture(bytes) }, bytes)
}

/// The sender chose it, so it must not name a folder, hide itself, or disguise its ending.
fn safe_name(name: &str) -> String {
    let is_unsafe = |c: char| {
        c.is_control() || matches!(c, '/' | '\\' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    match name.trim_start_matches(['.', ' ']).replace(is_unsafe, "_") {
        name if name.is_empty() => NAMELESS.to_owned(),
        name => name,
    }
}

/// Only formats that can hold no script.
fn picture(bytes: &[u8]) -> Option<Picture> {
    let media_type = match imagesize::image_type(bytes).ok()? {
        ImageType::Png => "image/png",
        ImageType::Jpeg => "image/jpeg",
        ImageType::Gif => "image/gif",
        ImageType::Webp => "image/webp",
        _ => return None,
    };
    let size = imagesize::blob_size(bytes).ok()?;
    let picture =
        Picture { media_type: media_type.into(), width: size.width as u32, height: size.height as u32 };
    (1..=MOST_PIXELS).contains(&size.width.saturating_mul(size.height)).then_some(picture)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn png(width: u32, height: u32) -> Vec<u8> {
        [&b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR"[..], &width.to_be_bytes(), &height.to_be_bytes(), &[8, 0, 0, 0, 0]]
            .concat()
    }

    fn received(name: &str, bytes: &[u8]) -> File {
        unwrap(&wrap(name, bytes).expect("it fits")).0
    }

    #[test]
    fn a_name_stays_one_visible_file_name() {
        assert_eq!(received("../../.ssh/key", b"").name, "_.._.ssh_key");
        assert_eq!(received("photo\u{202e}gpj.exe", b"").name, "photo_gpj.exe");
        assert_eq!(received("..", b"").name, NAMELESS);
        assert_eq!(received(&"é".repeat(200), b"").name, "é".repeat(127));
    }

    #[test]
    fn only_a_plain_picture_of_sane_size_is_shown() {
        assert_eq!(
            received("a.txt", &png(640, 480)).picture.map(|it| (it.width, it.height)),
            Some((640, 480))
        );
        assert_eq!(received("a.png", &png(60_000, 60_000)).picture, None);
        assert_eq!(received("a.png", b"<svg xmlns='http://www.w3.org/2000/svg'/>").picture, None);
    }

    #[test]
    fn any_body_is_a_file() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let starts: [&[u8]; 5] = [b"", &png(9, 9), b"\xff\xd8\xff\xe0", b"GIF89a", b"RIFF\0\0\0\0WEBPVP8X"];
        for round in 0..20_000 {
            let mut body = wrap("name", starts[round % starts.len()]).expect("it fits");
            body.extend((0..rng.random_range(0..40)).map(|_| rng.random::<u8>()));
            let at = rng.random_range(0..body.len());
            body[at] = rng.random();
            let (file, bytes) = unwrap(&body);
            assert!(body.ends_with(bytes) && !file.name.is_empty() && !file.name.contains('/'));
        }
    }
}
