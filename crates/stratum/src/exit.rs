//! Ends the process without running the C library's exit handlers.
//!
//! They free what other threads may still be using. One that is opening a TLS connection then aborts the process.

use std::{io::Write, process::ExitCode};

/// Standard error has no buffer, so the log is whole.
#[expect(unsafe_code, reason = "nix has no wrapper for _exit")]
pub fn now(code: ExitCode) -> ! {
    std::io::stdout().flush().ok();
    // An `ExitCode` does not tell its number.
    let number = (0..=u8::MAX).find(|&it| ExitCode::from(it) == code);
    // SAFETY: it takes no pointer, and does not return.
    unsafe { nix::libc::_exit(number.expect("it is a byte").into()) }
}

#[cfg(test)]
mod tests {
    use std::{env, process::Command};

    use super::*;

    #[test]
    #[expect(unsafe_code, reason = "nix has no wrapper for atexit")]
    fn no_handler_can_change_the_status() {
        const IS_CHILD: &str = "STRATUM_TEST_EXITS";
        extern "C" fn abort() {
            std::process::abort();
        }
        if env::var_os(IS_CHILD).is_some() {
            // SAFETY: the handler is a function of this program.
            unsafe { nix::libc::atexit(abort) };
            now(3.into());
        }
        let mut child = Command::new(env::current_exe().unwrap());
        let child = child.arg("no_handler_can_change").env(IS_CHILD, "1");
        assert_eq!(child.output().unwrap().status.code(), Some(3));
    }
}
