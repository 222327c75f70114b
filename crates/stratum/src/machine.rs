//! What this process may use of its machine.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    sync::LazyLock,
};

use nix::{
    sys::resource::{Resource, getrlimit, setrlimit},
    unistd::{SysconfVar, sysconf},
};

/// Honours CPU affinity and a container's quota.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The machine's memory, or the tightest limit of the control groups that hold this process. `None`
/// off Linux.
pub fn memory_bytes() -> Option<u64> {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    // A group without a limit says "max", which does not parse.
    let limits =
        limit_files(&groups).filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok());
    Some(limits.fold(stated_bytes("/proc/meminfo", "MemTotal:")?, u64::min))
}

/// On Linux, the very binary that is running, even after an upgrade has replaced its file.
pub fn own_program() -> std::io::Result<std::path::PathBuf> {
    let running = Path::new("/proc/self/exe");
    if running.exists() {
        Ok(running.into())
    } else {
        std::env::current_exe()
    }
}

/// `None` off Linux.
pub fn resident_bytes() -> Option<u64> {
    // Kept open: queries ask as they grow, and a node that is out of descriptors must still know.
    static STATM: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let mut line = [0; 128];
    let length = STATM.as_ref()?.read_at(&mut line, 0).ok()?;
    let pages = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?;
    Some(pages.parse::<u64>().ok()? * sysconf(SysconfVar::PAGE_SIZE).ok()?? as u64)
}

/// From now on a page that is touched makes 4 KiB resident, not 2 MiB. That saves a node about 80 MiB.
pub fn forgo_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = nix::sys::prctl::set_thp_disable(true) {
        tracing::warn!(%error, "cannot turn off huge pages; raise --memory if queries are refused");
    }
}

fn stated_bytes(file: &str, label: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    let kibibytes = text
        .lines()
        .find_map(|line| line.strip_prefix(label)?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<u64>().ok()? << 10)
}

/// Every file that may limit the memory of a process in `groups`, in either version of control
/// groups.
fn limit_files(groups: &str) -> impl Iterator<Item = String> {
    let places =
        groups
            .lines()
            .filter_map(|line| match line.split_once(':')?.1.split_once(':')? {
                ("", group) => Some(("/sys/fs/cgroup", group, "memory.max")),
                ("memory", group) => {
                    Some(("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"))
                }
                _ => None,
            });
    places.flat_map(|(root, group, file)| {
        Path::new(group)
            .ancestors()
            .map(move |group| format!("{root}{}", group.join(file).display()))
    })
}

/// The usual limit of 1,024 is less than the reads that one query keeps in flight.
pub fn allow_many_connections() {
    let raised = getrlimit(Resource::RLIMIT_NOFILE).and_then(|(soft, hard)| {
        setrlimit(Resource::RLIMIT_NOFILE, hard.min(1 << 20).max(soft), hard)
    });
    if let Err(error) = raised {
        tracing::warn!(%error, "cannot raise the limit on open files; use `ulimit -n` if connections fail");
    }
}

pub fn open_files_max() -> u64 {
    getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft)
}

/// That of this thread.
#[expect(unsafe_code, reason = "nix has no wrapper for getpriority")]
pub fn niceness() -> i32 {
    // SAFETY: it takes integers and touches no memory.
    unsafe { nix::libc::getpriority(nix::libc::PRIO_PROCESS, 0) }
}

/// Sets the niceness of this thread, and of those that it starts. Only Linux keeps one for each
/// thread.
#[expect(unsafe_code, reason = "nix has no wrapper for setpriority")]
pub fn lower_priority(niceness: i32) {
    if cfg!(target_os = "linux") && niceness > self::niceness() {
        // SAFETY: it takes integers and touches no memory.
        unsafe { nix::libc::setpriority(nix::libc::PRIO_PROCESS, 0, niceness) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_may_stand_on_any_group_above() {
        let files: Vec<_> = limit_files("4:memory:/\n3:cpu:/x\n0::/pod\n").collect();
        let expected = [
            "memory/memory.limit_in_bytes",
            "pod/memory.max",
            "memory.max",
        ];
        assert_eq!(files, expected.map(|file| format!("/sys/fs/cgroup/{file}")));
    }
}
