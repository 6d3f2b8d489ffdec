//! SQLite's file system: databases and their journals, which the worker keeps and has already opened.
//!
//! Only one worker has them, so there are no locks. They always exist, and deleting one empties it.

use sqlite_wasm_rs::WasmOsCallback;
use sqlite_wasm_rs::vfs::{
    AccessMode, FileKind, LockLevel, OpenOptions, OpenRequest, OpenedFile, SQLiteIoMethods, SQLiteVfs,
    SyncOptions, VfsError, VfsErrorCode, VfsFile, VfsResult, VfsStore, register_vfs,
};
use wasm_bindgen::prelude::*;

use crate::{File, Host};

struct Files(Host);

/// Every connection that is opened from now on has the host's files.
#[expect(unsafe_code)]
pub fn install(host: Host) -> Result<(), JsError> {
    // SAFETY: all callbacks are the library's defaults, there is one thread, and nothing unregisters it.
    unsafe { register_vfs::<Files, Files>("worker", Files(host), true) }?.into_raw();
    Ok(())
}

fn failure(code: VfsErrorCode) -> impl FnOnce(JsValue) -> VfsError {
    move |error| VfsError::new(code, format!("{error:?}").into())
}

impl VfsFile for File {
    fn read(&mut self, bytes: &mut [u8], at: u64) -> VfsResult<usize> {
        self.read_at(bytes, at as f64).map_err(failure(VfsErrorCode::IoRead))
    }

    fn write(&mut self, bytes: &[u8], at: u64) -> VfsResult<()> {
        self.write_at(bytes, at as f64).map_err(failure(VfsErrorCode::IoWrite))
    }

    fn truncate(&mut self, size: u64) -> VfsResult<()> {
        self.set_size(size as f64).map_err(failure(VfsErrorCode::IoTruncate))
    }

    fn sync(&mut self, _: SyncOptions) -> VfsResult<()> {
        self.flush().map_err(failure(VfsErrorCode::IoSync))
    }

    fn size(&self) -> VfsResult<u64> {
        self.get_size().map(|size| size as u64).map_err(failure(VfsErrorCode::IoStat))
    }

    fn lock(&mut self, _: LockLevel) -> VfsResult<()> {
        Ok(())
    }

    fn unlock(&mut self, _: LockLevel) -> VfsResult<()> {
        Ok(())
    }

    fn check_reserved_lock(&self) -> VfsResult<bool> {
        Ok(false)
    }
}

impl VfsStore for Files {
    type File = File;
    type AppData = Self;

    fn open_file(files: &Self, request: OpenRequest<'_>) -> VfsResult<OpenedFile<File>> {
        let file = match request.options.kind() {
            Some(FileKind::MainDb | FileKind::MainJournal) => {
                request.filename.and_then(|it| files.0.file(it.path()))
            }
            _ => None,
        };
        let file = file.ok_or_else(|| VfsError::new(VfsErrorCode::CantOpen, "no such file".into()))?;
        Ok(OpenedFile { file, access: request.options.access() })
    }

    fn close_file(_: &Self, _: Option<&str>, _: File, _: OpenOptions) -> VfsResult<()> {
        Ok(())
    }

    /// As on Unix, an empty file counts as none.
    fn access(files: &Self, name: &str, _: AccessMode) -> VfsResult<bool> {
        Ok(files.0.file(name).as_ref().map_or(Ok(0), File::size)? > 0)
    }

    fn full_pathname(_: &Self, name: &str) -> VfsResult<String> {
        Ok(name.to_owned())
    }

    fn delete_file(files: &Self, name: &str, _: bool) -> VfsResult<()> {
        let empty = |file: &File| file.set_size(0.0).and_then(|()| file.flush());
        files.0.file(name).as_ref().map_or(Ok(()), empty).map_err(failure(VfsErrorCode::IoDelete))
    }
}

impl SQLiteIoMethods for Files {
    type Store = Self;
}

impl SQLiteVfs<Self> for Files {
    type Os = WasmOsCallback;

    fn os(_: &Self) -> &WasmOsCallback {
        &WasmOsCallback
    }
}
