//! The few calls to the operating system for which no library has a safe wrapper. No other native code is unsafe.

pub mod tcp;

/// Gives the system back the memory that has been freed. By itself, glibc gives back only the end of its heap.
#[cfg_attr(target_env = "gnu", expect(unsafe_code))]
pub fn release_freed_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, and holds the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Has the memory of each file go back to the system as soon as it is freed. Once glibc has freed a block, it otherwise takes
/// all up to that size from its heap, where any small one that comes to lie between them keeps the hole from being used again.
#[cfg_attr(target_env = "gnu", expect(unsafe_code))]
pub fn map_large_blocks_apart() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, and holds the allocator's own locks.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 2 << 20);
        // Twice that, as glibc itself would have it.
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 << 20);
    }
}
