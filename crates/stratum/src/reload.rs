//! Settings in files that change while a node runs.
//!
//! The contents are polled, because Kubernetes swaps a link above a file and network file systems
//! send no events.

use std::{fs, path::PathBuf, thread, time::Duration};

use anyhow::Context;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Applies the files now, and again after each change. Only the first failure is returned: after a
/// later one, what was applied last stays in force.
pub fn follow<const N: usize>(
    flag: &'static str,
    paths: [PathBuf; N],
    apply: impl Fn(&[Vec<u8>; N]) -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    let mut tried = read(&paths);
    let apply = move |contents: &Contents<N>| match contents {
        Ok(contents) => apply(contents),
        Err(problem) => Err(anyhow::anyhow!("{problem}")),
    };
    apply(&tried).with_context(|| format!("cannot use {flag}"))?;
    let is_failing = metrics::gauge!("stratum_reload_failing", "flag" => flag);
    let mut last_seen = tried.clone();
    let poll = move || {
        loop {
            thread::sleep(POLL_INTERVAL);
            let seen = read(&paths);
            // Only what has stood still: a file that is half written may be valid, and would lock
            // clients out.
            if seen == last_seen && seen != tried {
                let outcome = apply(&seen);
                is_failing.set(u8::from(outcome.is_err()));
                match outcome {
                    Ok(()) => tracing::info!("reloaded {flag}"),
                    Err(error) => tracing::error!(
                        "cannot reload {flag}, so the last good one stays: {error:#}"
                    ),
                }
                tried = seen.clone();
            }
            last_seen = seen;
        }
    };
    thread::Builder::new()
        .name("reload".into())
        .spawn(poll)
        .map(drop)
        .context("cannot start threads")
}

type Contents<const N: usize> = Result<[Vec<u8>; N], String>;

fn read<const N: usize>(paths: &[PathBuf; N]) -> Contents<N> {
    let mut contents = [const { Vec::new() }; N];
    for (content, path) in contents.iter_mut().zip(paths) {
        *content = fs::read(path).map_err(|error| format!("{}: {error}", path.display()))?;
    }
    Ok(contents)
}
