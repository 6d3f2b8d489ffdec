//! Lists the page's files, so that nobody keeps a list by hand, and packs the engine for walk-up phones.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use lzma_rust2::{CheckType, XzOptions, XzWriter};

fn main() -> io::Result<()> {
    let page = Path::new(env!("CARGO_MANIFEST_DIR")).join("web");
    println!("cargo::rerun-if-changed={}", page.display());
    let (mut folders, mut rows) = (vec![page.clone()], Vec::new());
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let name = path.strip_prefix(&page).map_err(io::Error::other)?.to_string_lossy();
            if path.is_dir() {
                folders.push(path);
            } else if !name.ends_with(".ts") && !name.ends_with("tsconfig.json") {
                rows.push(format!("({name:?}, include_bytes!({path:?}))"));
            }
        }
    }
    rows.sort();
    let out = PathBuf::from(env::var_os("OUT_DIR").unwrap_or_default());
    // Packing takes far longer than all the rest, and the engine changes far less often than the page.
    let (engine, packed_from) = (fs::read(page.join("phone/built/engine_bg.wasm"))?, out.join("engine.wasm"));
    if fs::read(&packed_from).ok().as_ref() != Some(&engine) {
        fs::write(&packed_from, [])?;
        fs::write(out.join("engine.xz"), pack(&engine)?)?;
        fs::write(packed_from, engine)?;
    }
    fs::write(out.join("files.rs"), format!("&[{}]", rows.join(",\n")))
}

fn pack(engine: &[u8]) -> io::Result<Vec<u8>> {
    let mut options = XzOptions::with_preset(6);
    options.set_check_sum_type(CheckType::Crc32);
    let mut packer = XzWriter::new(Vec::new(), options)?;
    packer.write_all(engine)?;
    packer.finish()
}
