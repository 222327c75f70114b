//! Settings in files that change while a node runs.
//!
//! The contents are polled, because Kubernetes swaps a link above a file and network file systems
//! send no events.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::Context;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// In polls. A change is taken up once the files have stood still for a second: one that is half written
/// may be valid, and would lock clients out.
const STILL_POLLS: u32 = 4;
/// Files that go on changing are taken as they are after so many, or a revoked key would go on working.
const UNSETTLED_POLLS_MAX: u32 = 6;
/// Even then they must be the same after this pause, and not be empty, as in the middle of a rewrite.
const REWRITE_PAUSE: Duration = Duration::from_millis(10);
/// A read that takes longer has failed. Or a mount that hangs would stop revocations in silence.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Each read that hangs leaves its thread behind. With an hour's worth of those, a read waits so many times as long.
const HUNG_READS_MAX: usize = 360;
const BACKOFF: u32 = 30;
const HANGS: &str = "reading it hangs";

/// Applies the files now, and again after each change. Only the first failure is returned: after a
/// later one, what was applied last stays, and `on_failure` is called.
pub fn follow<const N: usize>(
    flag: &'static str,
    paths: [PathBuf; N],
    on_failure: impl Fn() + Send + 'static,
    apply: impl Fn(&[Vec<u8>; N]) -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    let files = paths.map(Source::open);
    let mut tried = read(&files);
    let read = reader(files, READ_TIMEOUT);
    let apply = move |contents: &Contents<N>| match contents {
        Ok(contents) => apply(contents),
        Err(problem) => Err(anyhow::anyhow!("{problem}")),
    };
    apply(&tried).with_context(|| format!("cannot use {flag}"))?;
    let is_failing = metrics::gauge!("stratum_reload_failing", "flag" => flag);
    let (mut last_seen, mut still, mut unsettled) = (tried.clone(), 0, 0);
    let poll = move || {
        loop {
            thread::sleep(POLL_INTERVAL);
            let seen = read();
            still = if seen == last_seen {
                STILL_POLLS.min(still + 1)
            } else {
                0
            };
            unsettled = if seen == tried { 0 } else { unsettled + 1 };
            let is_whole = || {
                thread::sleep(REWRITE_PAUSE);
                seen.as_ref().is_ok_and(|it| !it.iter().any(Vec::is_empty)) && read() == seen
            };
            let hangs = seen.as_ref().is_err_and(|it| it == HANGS);
            let is_due =
                hangs || still == STILL_POLLS || unsettled >= UNSETTLED_POLLS_MAX && is_whole();
            if is_due && seen != tried {
                let outcome = apply(&seen);
                is_failing.set(u8::from(outcome.is_err()));
                match outcome {
                    Ok(()) => tracing::info!("reloaded {flag}"),
                    Err(error) => {
                        tracing::error!(
                            "cannot reload {flag}, so the last good one stays for now: {error:#}"
                        );
                        on_failure();
                    }
                }
                (tried, unsettled) = (seen.clone(), 0);
            }
            last_seen = seen;
        }
    };
    spawn(poll)
}

fn spawn(work: impl FnOnce() + Send + 'static) -> anyhow::Result<()> {
    let thread = thread::Builder::new().name("reload".into());
    thread.spawn(work).map(drop).context("cannot start threads")
}

/// Each read has a thread of its own, so that one which hangs holds up no other.
fn reader<const N: usize>(files: [Source; N], timeout: Duration) -> impl Fn() -> Contents<N> {
    let files = Arc::new(files);
    move || {
        let has_many_hung = Arc::strong_count(&files) > HUNG_READS_MAX;
        let (files, (answer, answered)) = (files.clone(), mpsc::channel());
        spawn(move || _ = answer.send(read(&files))).map_err(|it| it.to_string())?;
        let answer = answered.recv_timeout(timeout * if has_many_hung { BACKOFF } else { 1 });
        answer.unwrap_or_else(|_| Err(HANGS.to_owned()))
    }
}

type Contents<const N: usize> = Result<[Vec<u8>; N], String>;

enum Source {
    File(PathBuf),
    /// All that a pipe gave. A second read would find it empty.
    Piped(Vec<u8>),
}

impl Source {
    fn open(path: PathBuf) -> Self {
        match (!path.is_file()).then(|| fs::read(&path)) {
            Some(Ok(bytes)) => {
                let name = path.display();
                tracing::warn!("{name} is no regular file, so a change of it takes a restart");
                Self::Piped(bytes)
            }
            _ => Self::File(path),
        }
    }
}

fn read<const N: usize>(files: &[Source; N]) -> Contents<N> {
    let mut contents = [const { Vec::new() }; N];
    for (content, file) in contents.iter_mut().zip(files) {
        *content = match file {
            Source::Piped(bytes) => bytes.clone(),
            Source::File(path) => {
                fs::read(path).map_err(|error| format!("{}: {error}", path.display()))?
            }
        };
    }
    Ok(contents)
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::fd::AsRawFd};

    use super::*;

    fn applied(path: PathBuf) -> mpsc::Receiver<Vec<u8>> {
        let (sender, applied) = mpsc::channel();
        follow(
            "--keys",
            [path],
            || (),
            move |[bytes]| Ok(sender.send(bytes.clone())?),
        )
        .unwrap();
        applied
    }

    #[test]
    fn a_file_that_never_stands_still_is_taken_up() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let applied = applied(file.path().to_owned());
        assert_eq!(applied.recv().unwrap(), b"");
        let is_taken_up = (0..600).any(|_| {
            file.write_all(b"a key\n").unwrap();
            applied.recv_timeout(Duration::from_millis(100)).is_ok()
        });
        assert!(is_taken_up);
    }

    #[test]
    fn a_file_has_a_second_to_be_written() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let applied = applied(file.path().to_owned());
        applied.recv().unwrap();
        let began = std::time::Instant::now();
        file.write_all(b"half of the keys\n").unwrap();
        applied.recv().unwrap();
        assert!(began.elapsed() >= Duration::from_secs(1));
    }

    #[test]
    fn a_read_that_hangs_is_a_failure_until_the_file_is_repaired() {
        let (folder, (hanging, _writer)) = (tempfile::tempdir().unwrap(), std::io::pipe().unwrap());
        let [path, new] = ["keys", "new"].map(|it| folder.path().join(it));
        fs::write(&path, "a key").unwrap();
        let (fail, outcomes) = mpsc::channel();
        let (apply, next) = (fail.clone(), || {
            outcomes.recv_timeout(Duration::from_mins(1)).unwrap()
        });
        follow(
            "--keys",
            [path.clone()],
            move || _ = fail.send("failed"),
            move |_| Ok(apply.send("applied")?),
        )
        .unwrap();
        std::os::unix::fs::symlink(format!("/dev/fd/{}", hanging.as_raw_fd()), &new).unwrap();
        fs::rename(&new, &path).unwrap();
        assert_eq!([next(), next()], ["applied", "failed"]);
        fs::write(&new, "a key").unwrap();
        fs::rename(new, path).unwrap();
        assert_eq!(next(), "applied");
    }

    #[test]
    fn reads_that_have_hung_do_not_put_off_the_next() {
        let (hanging, _writer) = std::io::pipe().unwrap();
        let file = Source::File(format!("/dev/fd/{}", hanging.as_raw_fd()).into());
        let (read, (sender, outcomes)) =
            (reader([file], Duration::from_millis(1)), mpsc::channel());
        thread::spawn(move || (0..40).for_each(|_| _ = sender.send(read())));
        for _ in 0..40 {
            let outcome = outcomes.recv_timeout(Duration::from_mins(1));
            assert_eq!(outcome, Ok(Err(HANGS.to_owned())));
        }
    }

    #[test]
    fn a_pipe_is_read_once() {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(b"a key").unwrap();
        drop(writer);
        let applied = applied(format!("/dev/fd/{}", reader.as_raw_fd()).into());
        assert_eq!(applied.recv().unwrap(), b"a key");
        assert!(applied.recv_timeout(8 * POLL_INTERVAL).is_err());
    }
}
