//! Compression of one short text at a time, with a fixed model.
//!
//! A first byte below 0xFC begins an arithmetic code under [`model`] version 1, which so costs
//! 0.02 bits to name. 0xFF and 0xFE mark stored and deflated bodies. 0xFC is kept for later models.

mod coder;
#[doc(hidden)]
pub mod model;

use std::cell::Cell;
use std::sync::OnceLock;

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::{TINFLStatus, decompress_to_vec_with_limit};

use coder::{Decoder, Encoder};
use model::{Grammar, Tables};

#[cfg(not(target_family = "wasm"))]
pub static MODEL_FILE: &[u8] = include_bytes!("../model/v1.bin");

/// A phone can call for help long before it has the model, so there it is a download of its own.
static SUPPLIED: OnceLock<Vec<u8>> = OnceLock::new();

/// Takes the bytes of `model/v1.bin`, where they are not built in. Until then [`pack`] stores.
pub fn supply_model(file: Vec<u8>) {
    let _ = SUPPLIED.set(file);
}

thread_local! {
    static IS_DENIED: Cell<bool> = const { Cell::new(false) };
}

/// For tests of a phone's app where the model is built in. While it holds, [`has_model`] is false on this thread.
#[doc(hidden)]
pub fn deny_model(is_denied: bool) {
    IS_DENIED.set(is_denied);
}

pub fn has_model() -> bool {
    tables().is_some() && !IS_DENIED.get()
}

fn tables() -> Option<Tables<'static>> {
    cfg_select! {
        target_family = "wasm" => SUPPLIED.get().map(|file| Tables(file)),
        _ => Some(Tables(MODEL_FILE)),
    }
}

const FIRST_MARKER: u8 = 0xFC;
/// No packed text begins with this, so it can mark whatever else stands before one.
pub const NO_TEXT: u8 = 0xFD;
const DEFLATED: u8 = 0xFE;
const STORED: u8 = 0xFF;

/// The largest ordinary text. It also bounds the work that a hostile code can cause.
const MAX_MODELLED_BYTES: usize = 8192;

/// The fastest level, as a bulk body may be 8 MiB.
const DEFLATE_LEVEL: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the body is larger than its limit")]
    TooLong,
    #[error("the body was packed by a newer version")]
    UnknownFormat,
    #[error("the packed body is damaged")]
    Damaged,
    #[error("the model has not been supplied yet")]
    NoModel,
}

/// Packs any bytes. The result is at most one byte longer, and may be empty.
pub fn pack(body: &[u8]) -> Vec<u8> {
    let packed = str::from_utf8(body).ok().zip(tables()).map(|(text, tables)| {
        if text.len() > MAX_MODELLED_BYTES {
            return [&[DEFLATED], &*compress_to_vec(body, DEFLATE_LEVEL)].concat();
        }
        let mut encoder = Encoder::new(FIRST_MARKER);
        Grammar::new(tables, &mut encoder).code(Some(&model::read(tables, text)), text.len());
        encoder.into_bytes()
    });
    packed.filter(|packed| packed.len() <= body.len()).unwrap_or_else(|| store(body))
}

/// As [`pack`], for a reader that may lack the model. The result is one byte longer.
pub fn store(body: &[u8]) -> Vec<u8> {
    [&[STORED], body].concat()
}

/// Whether [`unpack`] must wait for [`supply_model`].
pub fn awaits_model(packed: &[u8]) -> bool {
    !has_model() && packed.first().is_none_or(|&first| first < FIRST_MARKER)
}

/// Undoes [`pack`], given exactly the bytes that it returned, for a body of at most `limit_bytes`.
/// It is safe on any input, but is no integrity check: most byte strings are the code of something.
pub fn unpack(packed: &[u8], limit_bytes: usize) -> Result<Vec<u8>, Error> {
    match packed {
        [STORED, body @ ..] => (body.len() <= limit_bytes).then(|| body.to_vec()).ok_or(Error::TooLong),
        [DEFLATED, rest @ ..] => decompress_to_vec_with_limit(rest, limit_bytes).map_err(|error| {
            if error.status == TINFLStatus::HasMoreOutput { Error::TooLong } else { Error::Damaged }
        }),
        [FIRST_MARKER..=u8::MAX, ..] => Err(Error::UnknownFormat),
        [.., 0] => Err(Error::Damaged),
        _ => Grammar::new(tables().ok_or(Error::NoModel)?, &mut Decoder::new(packed, FIRST_MARKER))
            .code(None, limit_bytes.min(MAX_MODELLED_BYTES))
            .ok_or(Error::TooLong),
    }
}
