//! Programs that we did not write, which the Makefile builds from the Go modules in this folder.

mod collector;
mod jaeger;
mod telemetrygen;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

use stratum_lab::process::Process;

pub use self::collector::Collector;

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn tool(name: &str) -> Command {
    let path = repository().join(".tools").join(name);
    assert!(path.exists(), "{name} is not built: run `make tools`");
    let mut command = Command::new(path);
    // Neither the caller's proxy nor its OTEL_* settings may reach the tool.
    command.env_clear();
    command
}

/// A tool that runs until it is dropped. A failed test shows what it last said.
struct Daemon {
    process: Process,
    log: PathBuf,
}

impl Daemon {
    fn start(mut command: Command, folder: &Path) -> Self {
        let log = folder.join("output.txt");
        let file = File::options()
            .create(true)
            .append(true)
            .open(&log)
            .unwrap();
        command.stdout(file.try_clone().unwrap()).stderr(file);
        Self {
            process: Process::spawn(command, &[]).unwrap(),
            log,
        }
    }

    fn assert_running(&mut self) {
        assert_eq!(self.process.exit_status(), None, "the tool has ended");
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = std::fs::read_to_string(&self.log).unwrap_or_default();
            eprintln!(
                "{}",
                &log[log.rmatch_indices('\n').nth(20).map_or(0, |(at, _)| at)..]
            );
        }
    }
}
