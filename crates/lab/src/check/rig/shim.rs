//! Builds and steers `shim.c`, which gives each node a wall clock and a source address of its own.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, ensure};
use tempfile::TempDir;

use super::network::source_address;
use crate::cluster::NodeSpec;

pub struct Shim {
    dir: TempDir,
}

impl Shim {
    pub fn build() -> anyhow::Result<Self> {
        let dir = TempDir::with_prefix("stratum-shim-")?;
        fs::write(dir.path().join("shim.c"), include_str!("shim.c"))?;
        let mut compile = Command::new("cc");
        compile
            .args(["-shared", "-fPIC", "-O2", "-o", "shim.so", "shim.c", "-ldl"])
            .current_dir(&dir);
        ensure!(
            compile
                .status()
                .context("running cc, which the checker needs")?
                .success(),
            "cc failed on shim.c"
        );
        Ok(Self { dir })
    }

    pub fn preload(&self, spec: NodeSpec, node: usize) -> anyhow::Result<NodeSpec> {
        fs::write(self.clock(node), 0_i64.to_ne_bytes())?;
        Ok(spec
            .env(
                "LD_PRELOAD",
                self.dir.path().join("shim.so").to_string_lossy(),
            )
            .env("SHIM_CLOCK", self.clock(node).to_string_lossy())
            .env("SHIM_SOURCE", source_address(node).to_string()))
    }

    /// Takes effect at once, and outlasts restarts.
    pub fn shift_clock(&self, node: usize, hours: i64) -> std::io::Result<()> {
        self.shift_clock_by_seconds(node, hours * 3600)
    }

    pub fn shift_clock_by_seconds(&self, node: usize, seconds: i64) -> std::io::Result<()> {
        let shift_ns = seconds * 1_000_000_000;
        File::options()
            .write(true)
            .open(self.clock(node))?
            .write_all_at(&shift_ns.to_ne_bytes(), 0)
    }

    fn clock(&self, node: usize) -> PathBuf {
        self.dir.path().join(format!("clock{node}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shifts_the_wall_clock() {
        let shim = Shim::build().unwrap();
        let spec = shim.preload(NodeSpec::new("all"), 0).unwrap();
        shim.shift_clock(0, -336).unwrap();
        let output = Command::new("date")
            .arg("+%s")
            .envs(spec.env)
            .output()
            .unwrap();
        let shifted: i64 = String::from_utf8_lossy(&output.stdout)
            .trim()
            .parse()
            .unwrap();
        assert_eq!((chrono::Utc::now().timestamp() - shifted) / 3600, 336);
    }
}
