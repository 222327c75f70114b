//! Runs a stage of the benchmark under a clock of its own, which `clock.c` provides.
//!
//! Records hold their times, so whatever is kept and played again needs the same time of day again.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::time::{ClockId, clock_gettime};
use stratum_lab::kestrel;
use stratum_model::{Nanos, nanos};
use tempfile::TempDir;

/// Names the file that holds how far the wall clock is ahead.
const SHIFT_FILE: &str = "PAST_CLOCK";
/// A node that has this in its environment computes as slowly as its clocks run.
pub const SLOW_THREADS: &str = "PAST_SLOW_THREADS";

/// Runs this program again, with `--stage` before its flags, and with every clock `slowdown` times
/// slower. The nodes that it starts inherit those clocks.
pub fn run_stage(stage: &str, slowdown: f64) -> Result<()> {
    let folder = TempDir::with_prefix("stratum-clock-")?;
    let [source, library, shift] =
        ["clock.c", "clock.so", "shift"].map(|name| folder.path().join(name));
    fs::write(&source, include_str!("clock.c"))?;
    fs::write(&shift, 0_i64.to_ne_bytes())?;
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-O2", "-o"]);
    compile.args([&library, &source]).arg("-ldl");
    if slowdown > 1.0 {
        let since = nanos(clock_gettime(ClockId::CLOCK_MONOTONIC)?.into());
        compile.args([
            format!("-DSLOWDOWN={slowdown:?}"),
            format!("-DSINCE_NS={since}LL"),
        ]);
    }
    let compiled = compile.status().context("running cc")?;
    ensure!(compiled.success(), "cc failed on clock.c");

    let status = Command::new(std::env::current_exe()?)
        .args(["--stage", stage])
        .args(std::env::args_os().skip(1))
        .env("LD_PRELOAD", library)
        .env(SHIFT_FILE, shift)
        .status()?;
    ensure!(status.success(), "the stage `{stage}` failed");
    Ok(())
}

/// Sets the wall clock of this stage. No node should be running, since it would distrust the jump.
pub fn set(time: Nanos) -> Result<()> {
    let path = std::env::var_os(SHIFT_FILE).context("only a stage has a clock of its own")?;
    let (file, mut shift) = (File::options().read(true).write(true).open(path)?, [0; 8]);
    file.read_exact_at(&mut shift, 0)?;
    let shift = i64::from_ne_bytes(shift) + time - kestrel::now();
    Ok(file.write_all_at(&shift.to_ne_bytes(), 0)?)
}
