//! Several runs side by side, and the sum of their reports.

use std::fs;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::process::Command;

use super::args::Args;
use super::judge::{Totals, Verdict};

pub const REPORT: &str = "report.json";

/// What a run leaves for the summary.
#[derive(Serialize, Deserialize)]
pub struct Report {
    passed: bool,
    headline: String,
    totals: Totals,
    verdict: Value,
}

impl Report {
    pub fn of(verdict: &Verdict, error: Option<anyhow::Error>) -> serde_json::Result<Self> {
        let passed = verdict.passed() && error.is_none();
        let headline = verdict.headline()
            + &error.map_or(String::new(), |error| format!("; broke off: {error:#}"));
        Ok(Self {
            passed,
            headline,
            totals: verdict.totals.clone(),
            verdict: serde_json::to_value(verdict)?,
        })
    }
}

/// Runs this command again for each seed. One run's proxies hold thousands of sockets, so each
/// needs a process.
pub async fn side_by_side(args: &Args) -> anyhow::Result<()> {
    let mut runs = Vec::new();
    for seed in args.seeds() {
        // An old report must not speak for a run that dies.
        fs::remove_file(args.run_dir(seed).join(REPORT)).ok();
        let mut command = Command::new(std::env::current_exe()?);
        runs.push(
            command
                .args(std::env::args_os().skip(1))
                .arg(format!("--only-seed={seed}"))
                .spawn()?,
        );
    }
    // Ctrl-C reaches the runs too, and they report what they have.
    let _handled = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::interrupt())?;
    try_join_all(runs.iter_mut().map(|run| run.wait())).await?;
    Ok(())
}

pub fn summarize(args: &Args) -> anyhow::Result<()> {
    let (mut totals, mut reports) = (Totals::default(), Vec::new());
    for path in args.seeds().map(|seed| args.run_dir(seed).join(REPORT)) {
        let report =
            fs::read(&path).with_context(|| format!("a run did not leave {}", path.display()))?;
        let report: Report = serde_json::from_slice(&report)?;
        println!("{}", report.headline);
        totals.add(&report.totals);
        reports.push(report);
    }
    print!("In all:\n{totals}");
    let passed = reports.iter().all(|report| report.passed);
    let summary = json!({ "passed": passed, "totals": totals, "runs": reports });
    fs::write(
        args.out.join("summary.json"),
        serde_json::to_string_pretty(&summary)?,
    )?;
    ensure!(
        passed,
        "the check failed; the evidence is in {}",
        args.out.display()
    );
    Ok(())
}
