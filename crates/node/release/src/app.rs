//! The phones' app of a release, as one signed file that a prepared phone's service worker checks for itself.
//!
//! It is `HARBORP1`, the release's number and the three parts of its version in two bytes each, a gzip stream, and a signature.
//! The stream has the length of a list in four bytes, that list in JSON, and then the files. The list has each file's name, media
//! type and length. Numbers are big-endian.

use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;

use crate::{ReleaseKey, Version};

const MAGIC: &[u8] = b"HARBORP1";
/// A phone holds it in memory, and takes no more.
const LARGEST_BYTES: usize = 32 << 20;

pub struct AppFile {
    pub name: String,
    pub media_type: String,
    pub bytes: Vec<u8>,
}

pub(crate) fn pack(
    key: &ReleaseKey,
    number: u16,
    version: Version,
    files: &[AppFile],
) -> anyhow::Result<Vec<u8>> {
    let list = serde_json::to_vec(&Vec::from_iter(
        files.iter().map(|it| (&it.name, &it.media_type, it.bytes.len())),
    ))?;
    let header = [MAGIC, &number.to_be_bytes(), version.0.map(u16::to_be_bytes).as_flattened()].concat();
    let mut stream = GzEncoder::new(header, Compression::best());
    stream.write_all(&(list.len() as u32).to_be_bytes())?;
    stream.write_all(&list)?;
    files.iter().try_for_each(|file| stream.write_all(&file.bytes))?;
    let signed = key.sign(stream.finish()?);
    anyhow::ensure!(signed.len() <= LARGEST_BYTES, "the phones' app takes over 32 MiB when it is packed");
    Ok(signed)
}
