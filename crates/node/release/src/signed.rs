//! A release's file, and the word that switches a region to one.
//!
//! A release is a head and a body. The head is `HARBORU1`, the manifest's length in four bytes, the manifest and a signature.
//! The body is each machine's program, deflated. The manifest has a hash of each chunk of it, so a node keeps no byte that
//! the key has not vouched for, and can go on from any chunk.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;
use ed25519_dalek::SIGNATURE_LENGTH;
use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use serde::{Deserialize, Serialize};

use crate::app::{self, AppFile};
use crate::key::{ReleaseKey, verify};
use crate::program::{ANY_MACHINE, Mark, PHONES, machine_of, own_machine};

const RELEASE_MAGIC: &[u8] = b"HARBORU1";
const WORD_MAGIC: &[u8] = b"HARBORV1";
/// It takes two bytes of a health report.
pub const MOST_NUMBER: u16 = 9999;
pub(crate) const CHUNK_BYTES: u64 = 256 << 10;
const LARGEST_BODY_BYTES: usize = 512 << 20;
const LARGEST_MANIFEST_BYTES: u32 = 128 << 10;
const LARGEST_PROGRAM_BYTES: u64 = 1 << 30;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Manifest {
    number: u16,
    mark: Mark,
    trial_s: u16,
    programs: Vec<Program>,
    body_bytes: u64,
    chunks: Vec<[u8; 32]>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Program {
    machine: u16,
    /// Its place in the body.
    packed: Range<u64>,
    hash: [u8; 32],
}

/// A head whose signature holds.
#[derive(Clone, Debug, PartialEq)]
pub struct Release {
    manifest: Manifest,
    pub(crate) head: Bytes,
}

impl Release {
    /// The whole file. Each program comes with its name. With no files of an app, it has nothing for phones.
    pub fn make(
        key: &ReleaseKey,
        number: u16,
        trial_s: u16,
        files: &[(String, Vec<u8>)],
        app: &[AppFile],
    ) -> anyhow::Result<Vec<u8>> {
        ensure!((1..=MOST_NUMBER).contains(&number), "a release has a number from 1 to {MOST_NUMBER}");
        let (mut parts, mut common) = (Vec::<(u16, &[u8])>::new(), None);
        for (name, bytes) in files {
            let (machine, mark) = machine_of(bytes).zip(Mark::find(bytes)).with_context(|| {
                format!("{name} is not a Linux program of this project, from 0.7.0 on; take `harbor` out of its archive first")
            })?;
            ensure!(
                *common.get_or_insert(mark.clone()) == mark,
                "{name} is of another version than the first program"
            );
            ensure!(parts.iter().all(|it| it.0 != machine), "{name} is for the same machine as another");
            ensure!(bytes.len() as u64 <= LARGEST_PROGRAM_BYTES, "{name} is over 1 GiB");
            parts.push((machine, bytes));
        }
        let mark = common.context("a release needs a program")?;
        let app = app.first().map(|_| app::pack(key, number, mark.version, app)).transpose()?;
        let (mut body, mut programs) = (Vec::new(), Vec::new());
        for (machine, bytes) in parts.into_iter().chain(app.as_deref().map(|app| (PHONES, app))) {
            let (start, mut encoder) = (body.len() as u64, DeflateEncoder::new(body, Compression::default()));
            encoder.write_all(bytes)?;
            body = encoder.finish()?;
            programs.push(Program {
                machine,
                packed: start..body.len() as u64,
                hash: blake3::hash(bytes).into(),
            });
        }
        ensure!(body.len() <= LARGEST_BODY_BYTES, "the programs take over 512 MiB when they are packed");
        let chunks = body.chunks(CHUNK_BYTES as usize).map(|chunk| blake3::hash(chunk).into()).collect();
        let manifest = Manifest { number, mark, trial_s, programs, body_bytes: body.len() as u64, chunks };
        let manifest = postcard::to_allocvec(&manifest)?;
        let head = key.sign([RELEASE_MAGIC, &(manifest.len() as u32).to_be_bytes(), &manifest].concat());
        Ok([head, body].concat())
    }

    /// Reads as far as the end of the head.
    pub fn read(mut file: impl Read, key: &[u8; 32]) -> anyhow::Result<Self> {
        let mut start = [0; RELEASE_MAGIC.len() + 4];
        let length = file
            .read_exact(&mut start)
            .ok()
            .and_then(|()| start.strip_prefix(RELEASE_MAGIC)?.first_chunk().copied());
        let length = length.map(u32::from_be_bytes).filter(|&length| length <= LARGEST_MANIFEST_BYTES);
        let length = length.context("it is not a signed release; `harbor release sign` makes one")?;
        let mut head = start.to_vec();
        file.take(u64::from(length) + SIGNATURE_LENGTH as u64).read_to_end(&mut head)?;
        let fields = verify(key, &head)?.get(start.len()..).unwrap_or_default();
        let manifest: Manifest = postcard::from_bytes(fields).context("it is signed but malformed")?;
        let is_sound = (1..=MOST_NUMBER).contains(&manifest.number)
            && manifest.body_bytes.div_ceil(CHUNK_BYTES) == manifest.chunks.len() as u64
            && manifest
                .programs
                .iter()
                .all(|it| it.packed.start <= it.packed.end && it.packed.end <= manifest.body_bytes);
        ensure!(is_sound, "it is signed but malformed");
        Ok(Self { manifest, head: head.into() })
    }

    /// Checks every byte of the file.
    pub fn load(path: &Path, key: &[u8; 32]) -> anyhow::Result<Self> {
        let check = || {
            let mut file = File::open(path)?;
            let release = Self::read(&file, key)?;
            (0..release.chunks()).try_for_each(|index| release.read_chunk(&mut file, index).map(drop))?;
            anyhow::Ok(release)
        };
        check().with_context(|| format!("{} is refused", path.display()))
    }

    pub fn number(&self) -> u16 {
        self.manifest.number
    }

    pub fn mark(&self) -> &Mark {
        &self.manifest.mark
    }

    pub fn trial_s(&self) -> u16 {
        self.manifest.trial_s
    }

    /// Tells two releases with one number apart.
    pub fn print(&self) -> [u8; 8] {
        self.head.last_chunk().copied().unwrap_or_default()
    }

    pub(crate) fn chunks(&self) -> u32 {
        self.manifest.chunks.len() as u32
    }

    pub(crate) fn place_of(&self, chunk: u32) -> u64 {
        self.head.len() as u64 + (u64::from(chunk) * CHUNK_BYTES).min(self.manifest.body_bytes)
    }

    pub(crate) fn check_chunk(&self, index: u32, chunk: &[u8]) -> anyhow::Result<()> {
        let is_right =
            self.manifest.chunks.get(index as usize).is_some_and(|hash| blake3::hash(chunk) == *hash);
        is_right.then_some(()).context("it is damaged or cut short")
    }

    pub(crate) fn read_chunk(&self, file: &mut File, index: u32) -> anyhow::Result<Vec<u8>> {
        let (start, mut chunk) = (self.place_of(index), Vec::new());
        file.seek(SeekFrom::Start(start))?;
        file.take(self.place_of(index.saturating_add(1)) - start).read_to_end(&mut chunk)?;
        self.check_chunk(index, &chunk).map(|()| chunk)
    }

    /// Writes out this machine's program from the release's file, and gives its hash.
    pub(crate) fn unpack(&self, file: File, out: &mut File) -> anyhow::Result<[u8; 32]> {
        let program = self.part(own_machine()).or(self.part(ANY_MACHINE));
        let arch = std::env::consts::ARCH;
        self.write_out(
            program.with_context(|| format!("it has no program for this machine, which is {arch}"))?,
            file,
            out,
        )
    }

    /// The same for the phones' app. False if it has none.
    pub(crate) fn unpack_app(&self, file: File, out: &mut File) -> anyhow::Result<bool> {
        Ok(self.part(PHONES).map(|app| self.write_out(app, file, out)).transpose()?.is_some())
    }

    fn part(&self, machine: u16) -> Option<&Program> {
        self.manifest.programs.iter().find(|it| it.machine == machine)
    }

    fn write_out(
        &self,
        Program { packed, hash, .. }: &Program,
        mut file: File,
        out: &mut File,
    ) -> anyhow::Result<[u8; 32]> {
        file.seek(SeekFrom::Start(self.place_of(0) + packed.start))?;
        std::io::copy(
            &mut DeflateDecoder::new(file.take(packed.end - packed.start)).take(LARGEST_PROGRAM_BYTES),
            out,
        )?;
        out.rewind()?;
        ensure!(blake3::Hasher::new().update_reader(out)?.finalize() == *hash, "it is damaged");
        Ok(*hash)
    }
}

/// From `at_s` on, the region speaks these wire formats. It covers any later release that has them too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Switch {
    pub number: u16,
    pub wire: String,
    /// Unix time, and how long before that it was signed. No node waits longer, whatever its clock says.
    pub at_s: u64,
    pub lead_s: u32,
}

/// A switch whose signature holds. It is `HARBORV1`, the switch and the signature.
#[derive(Clone, Debug, PartialEq)]
pub struct Word {
    pub switch: Switch,
    pub signed: Bytes,
}

impl Word {
    pub fn sign(key: &ReleaseKey, switch: Switch) -> Self {
        let statement = postcard::to_extend(&switch, WORD_MAGIC.to_vec()).expect("a vector has room");
        Self { switch, signed: key.sign(statement).into() }
    }

    pub fn open(signed: &[u8], key: &[u8; 32]) -> anyhow::Result<Self> {
        let fields =
            verify(key, signed)?.strip_prefix(WORD_MAGIC).context("it is not the word for a switch")?;
        Ok(Self { switch: postcard::from_bytes(fields)?, signed: Bytes::copy_from_slice(signed) })
    }

    pub fn covers(&self, release: &Release) -> bool {
        self.switch.number <= release.number() && self.switch.wire == release.mark().wire
    }
}
