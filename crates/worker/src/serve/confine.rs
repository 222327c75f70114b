//! Keeps a worker from its node's secrets, should a statement ever get to run code in it.
//!
//! Both run as one user, so the worker could read the node's environment and memory under `/proc`, its
//! files of credentials, and a store in a folder. Linux's Landlock denies it all of these. Where the
//! kernel lacks that (before 5.13, or on another system), the worker runs unconfined.

use std::{io, path::Path};

/// From here on, this thread and those that it starts can open no file outside `dir`.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "nix has no wrapper for Landlock")]
pub(super) fn confine(dir: Option<&Path>) -> io::Result<()> {
    use std::{
        fs::File,
        os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd},
    };

    use nix::{errno::Errno, libc};

    /// All the rights that Landlock's first version knows.
    const RIGHTS: u64 = (1 << 13) - 1;
    const RULE_PATH_BENEATH: u32 = 1;
    #[repr(C, packed)]
    struct PathBeneath(u64, RawFd);

    let dir = dir.map(File::open).transpose()?;
    nix::sys::prctl::set_no_new_privs()?;
    // SAFETY: each pointer is to a live value with the kernel's layout, which the kernel only reads.
    // The descriptor is new, so nothing else owns it.
    unsafe {
        let made = libc::syscall(
            libc::SYS_landlock_create_ruleset,
            &RIGHTS,
            size_of::<u64>(),
            0,
        );
        let rules = OwnedFd::from_raw_fd(Errno::result(made)? as RawFd);
        if let Some(dir) = &dir {
            let rule = PathBeneath(RIGHTS, dir.as_raw_fd());
            let (add, rules) = (libc::SYS_landlock_add_rule, rules.as_raw_fd());
            Errno::result(libc::syscall(add, rules, RULE_PATH_BENEATH, &rule, 0))?;
        }
        Errno::result(libc::syscall(
            libc::SYS_landlock_restrict_self,
            rules.as_raw_fd(),
            0,
        ))?;
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub(super) fn confine(_: Option<&Path>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_its_own_folder_can_be_reached() {
        let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (spill, secret) = (own.path().join("spill"), other.path().join("secret"));
        fs::write(&secret, "key").unwrap();
        let environment = format!("/proc/{}/environ", std::os::unix::process::parent_id());
        let confined = || {
            if let Err(error) = confine(Some(own.path())) {
                return eprintln!("this kernel has no Landlock: {error}");
            }
            fs::write(&spill, "rows").unwrap();
            assert_eq!(fs::read(&spill).unwrap(), b"rows");
            assert!(fs::read(&secret).is_err() && fs::read(&environment).is_err());
        };
        std::thread::scope(|scope| scope.spawn(confined).join().unwrap());
    }
}
