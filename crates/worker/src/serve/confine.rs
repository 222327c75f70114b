//! Keeps a worker from its node's secrets, should a statement ever get to run code in it.
//!
//! Both run as one user, so the worker could read the node's environment and memory under `/proc`, its
//! files of credentials, and a store in a folder. Linux's Landlock denies it all of these. Where the
//! kernel lacks that (before 5.13, or on another system), the worker runs unconfined.
//!
//! A seccomp filter may kill a process for a call that it does not list. So under any filter, a
//! throwaway child makes the calls first. If the filter kills it, the worker runs unconfined too.

#[cfg(target_os = "linux")]
use std::fs::File;
use std::{io, path::Path};

/// From here on, this thread and those that it starts can open no file outside `dir`.
#[cfg(target_os = "linux")]
pub(super) fn confine(dir: Option<&Path>) -> io::Result<()> {
    let dir = dir.map(File::open).transpose()?;
    let status = std::fs::read_to_string("/proc/thread-self/status").unwrap_or_default();
    if !status.contains("Seccomp:\t0") && matches!(is_survived(dir.as_ref()), Ok(false)) {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    restrict(dir.as_ref())
}

/// Whether the filter lets a child process live through [`restrict`].
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "a fork is unsafe")]
fn is_survived(dir: Option<&File>) -> io::Result<bool> {
    use nix::{
        sys::wait::{WaitStatus, waitpid},
        unistd::{ForkResult, fork},
    };

    // SAFETY: the child only makes system calls, so it needs no lock that another thread held.
    unsafe {
        match fork()? {
            ForkResult::Child => {
                // Its death leaves no core dump.
                nix::sys::prctl::set_dumpable(false).ok();
                nix::libc::_exit(restrict(dir).is_err().into())
            }
            ForkResult::Parent { child } => {
                // A filter kills with SIGSYS. Any other death, as for lack of memory, lifts no limit.
                Ok(
                    !matches!(waitpid(child, None)?, WaitStatus::Signaled(_, signal, _) if signal as i32 == nix::libc::SIGSYS),
                )
            }
        }
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "nix has no wrapper for Landlock")]
fn restrict(dir: Option<&File>) -> io::Result<()> {
    use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};

    use nix::{errno::Errno, libc};

    /// All the rights that Landlock's first version knows.
    const RIGHTS: u64 = (1 << 13) - 1;
    const RULE_PATH_BENEATH: u32 = 1;
    #[repr(C, packed)]
    struct PathBeneath(u64, RawFd);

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
        if let Some(dir) = dir {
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

    /// As systemd's `SystemCallFilter` does. Without the child, this test's own process dies.
    #[test]
    #[expect(unsafe_code, reason = "nix has no wrapper for seccomp")]
    fn a_filter_that_kills_for_landlock_leaves_the_worker_alive() {
        use nix::libc::{self, BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
        let step = |code: u32, k, jf| libc::sock_filter {
            code: code as u16,
            jt: 0,
            jf,
            k,
        };
        let filtered = || {
            let call = libc::SYS_landlock_create_ruleset as u32;
            let mut steps = [
                step(BPF_LD | BPF_W | BPF_ABS, 0, 0),
                step(BPF_JMP | BPF_JEQ | BPF_K, call, 1),
                step(BPF_RET | BPF_K, libc::SECCOMP_RET_KILL_PROCESS, 0),
                step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0),
            ];
            let filter = libc::sock_fprog {
                len: steps.len() as u16,
                filter: steps.as_mut_ptr(),
            };
            nix::sys::prctl::set_no_new_privs().unwrap();
            // SAFETY: the kernel copies the filter, which then holds for this thread alone.
            if unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &filter) } < 0
            {
                return eprintln!("this kernel has no such filter");
            }
            assert_eq!(
                confine(None).unwrap_err().kind(),
                io::ErrorKind::PermissionDenied
            );
        };
        std::thread::scope(|scope| scope.spawn(filtered).join().unwrap());
    }
}
