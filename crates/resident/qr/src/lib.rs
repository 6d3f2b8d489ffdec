//! The decoder of QR codes. No call for help needs it, so a phone fetches it apart from the engine, and later.

/// The picture is whole rows, with one byte of brightness for each pixel.
#[cfg_attr(target_family = "wasm", wasm_bindgen::prelude::wasm_bindgen)]
pub fn read_qr(width: usize, pixels: &[u8]) -> Option<String> {
    let (height, brightness) = (pixels.len().checked_div(width)?, |x, y| pixels[y * width + x]);
    // The decoder panics at some shapes. On a phone, where that can't be caught, its worker has no other job.
    let found = std::panic::catch_unwind(|| {
        let mut picture = rqrr::PreparedImage::prepare_from_greyscale(width, height, brightness);
        picture.detect_grids().iter().find_map(|grid| grid.decode().ok())
    });
    found.ok().flatten().map(|(_, text)| text)
}
