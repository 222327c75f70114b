//! The pages of the program's own file, which a small node gives back when it is short of room.
//!
//! Each page that has ever run stays resident, with its neighbours: 45 MiB once a node has started, and
//! 70 after a few queries. Few are in use at any moment. One that is given back stays in the kernel's
//! cache of files, which is not the node's to keep, and is mapped again when it next runs.

use std::{fs, ops::Range};

/// Addresses that are mapped from the program's file, and hold nothing but what it has.
pub struct Code(Vec<Range<usize>>);

impl Code {
    /// Empty off Linux.
    pub fn find() -> Self {
        let mappings = fs::read_to_string("/proc/self/smaps").unwrap_or_default();
        Self(clean_mappings(&mappings, Self::find as *const () as usize))
    }

    #[expect(unsafe_code, reason = "madvise has no safe wrapper")]
    pub fn give_back(&self) {
        use nix::libc::{MADV_DONTNEED, madvise};
        for range in &self.0 {
            // SAFETY: the program is never unmapped, and these pages cannot be written and never were.
            // So each is read again from its file, with the same bytes.
            unsafe { madvise(range.start as *mut _, range.len(), MADV_DONTNEED) };
        }
    }
}

struct Mapping<'s> {
    addresses: Range<usize>,
    is_writable: bool,
    /// Its device and inode.
    file: [&'s str; 2],
}

impl<'s> Mapping<'s> {
    fn parse(line: &'s str) -> Option<Self> {
        let words = Vec::from_iter(line.split_whitespace());
        let &[addresses, permissions, _, device, inode] = words.first_chunk()?;
        let (start, end) = addresses.split_once('-')?;
        let address = |hex| usize::from_str_radix(hex, 16).ok();
        Some(Self {
            addresses: address(start)?..address(end)?,
            is_writable: permissions.contains('w'),
            file: [device, inode],
        })
    }
}

/// Of the file that is mapped at `address`. The loader writes to some pages before it makes them
/// read-only, and those then count as anonymous.
fn clean_mappings(smaps: &str, address: usize) -> Vec<Range<usize>> {
    let (mut clean, mut current) = (Vec::new(), None);
    for line in smaps.lines() {
        if let Some(mapping) = Mapping::parse(line) {
            current = Some(mapping);
        } else if line.split_whitespace().eq(["Anonymous:", "0", "kB"]) {
            clean.extend(current.take().filter(|it| !it.is_writable));
        }
    }
    let own = clean.iter().find(|it| it.addresses.contains(&address));
    let own = own.map(|it| it.file).filter(|[_, inode]| *inode != "0");
    clean.retain(|it| Some(it.file) == own);
    clean.into_iter().map(|it| it.addresses).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_programs_file_can_give_again_is_given_back() {
        let smaps = "\
            1000-2000 r--p 00000000 fe:00 7 /bin/stratum\nRss: 4 kB\nAnonymous: 0 kB\n\
            2000-3000 r-xp 00001000 fe:00 7 /bin/stratum\nAnonymous:   0 kB\n\
            3000-4000 r--p 00002000 fe:00 7 /bin/stratum\nAnonymous: 4 kB\n\
            4000-5000 rw-p 00003000 fe:00 7 /bin/stratum\nAnonymous: 0 kB\n\
            5000-6000 r-xp 00000000 fe:00 8 /lib/libc.so\nAnonymous: 0 kB\n\
            6000-7000 r-xp 00000000 00:00 0\nAnonymous: 0 kB\n";
        assert_eq!(
            clean_mappings(smaps, 0x2500),
            [0x1000..0x2000, 0x2000..0x3000]
        );
        assert!(clean_mappings(smaps, 0x6500).is_empty());
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn the_program_runs_on_without_its_pages() {
        Code::find().give_back();
        assert!(!Code::find().0.is_empty());
    }
}
