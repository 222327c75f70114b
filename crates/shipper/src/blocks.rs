//! Where a file begins on its disk, which tells one that was overwritten from one that has grown.
//!
//! Both keep their inode and their birth. But truncation frees a file's blocks, and ext4 and XFS give
//! the new text others. Appending moves none, but for a last block that XFS shares with a copy. File
//! systems that copy on write move them at any write, so they are not asked.

use std::fs::File;

/// `None` if it cannot be told.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "nix has no wrapper for FIEMAP")]
pub fn first_block(file: &File) -> Option<u64> {
    use std::os::fd::AsRawFd;

    use nix::{
        libc,
        sys::statfs::{EXT4_SUPER_MAGIC, FsType, fstatfs},
    };

    const XFS_SUPER_MAGIC: FsType = FsType(0x5846_5342);
    const FS_IOC_FIEMAP: u32 = 0xc020_660b;
    const FLAG_SYNC: u32 = 1;
    const EXTENT_LAST: u32 = 1;
    /// New text has no blocks until it is written out. For more of it, that is not worth the wait.
    const SYNCED_BYTES_MAX: u64 = 1 << 20;

    /// `struct fiemap`, with room for one `struct fiemap_extent`.
    #[repr(C)]
    #[derive(Default)]
    struct Map {
        start: u64,
        length: u64,
        flags: u32,
        mapped_extents: u32,
        extent_count: u32,
        _reserved: u32,
        _logical: u64,
        physical: u64,
        _length_and_reserved: [u64; 3],
        extent_flags: u32,
        _extent_reserved: [u32; 3],
    }

    let ask = |flags| {
        let mut map = Map {
            start: 0,
            length: 1,
            flags,
            extent_count: 1,
            ..Map::default()
        };
        // SAFETY: `map` has the kernel's layout, and room for the one extent that is asked for.
        let outcome = unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP as _, &raw mut map) };
        let is_settled = map.mapped_extents == 1 && map.extent_flags & !EXTENT_LAST == 0;
        (outcome == 0 && is_settled).then_some(map.physical)
    };
    let kind = fstatfs(file).ok()?.filesystem_type();
    matches!(kind, EXT4_SUPER_MAGIC | XFS_SUPER_MAGIC).then_some(())?;
    ask(0).or_else(|| (file.metadata().ok()?.len() <= SYNCED_BYTES_MAX).then(|| ask(FLAG_SYNC))?)
}

#[cfg(not(target_os = "linux"))]
pub fn first_block(_: &File) -> Option<u64> {
    None
}
