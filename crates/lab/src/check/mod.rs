//! The checker: records what clients send and get back while faults strike, and holds that against every promise.
//!
//! It was written from the documents alone, without sight of the server's code, and should be kept so.
//! `load` is the clients and `rig` the cluster and its faults. Both write a `history`, which is all that the `judge` reads.

mod args;
mod batch;
mod history;
mod judge;
mod load;
mod plan;
mod promise;
mod question;
mod rig;
mod run;

use std::fs;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use tokio::task::JoinSet;

pub use args::Args;
use judge::{Totals, Verdict};

/// Fails unless every run keeps every promise and is not vacuous.
pub async fn run(args: Args) -> anyhow::Result<()> {
    if let Some(history) = &args.judge {
        let verdict = judge::judge(&history::read(history)?)?;
        print!("{verdict}");
        ensure!(verdict.passed(), verdict.headline());
        return Ok(());
    }
    let mut runs = JoinSet::new();
    for seed in args.seed..args.seed + args.runs {
        let args = args.clone();
        runs.spawn(async move { run_and_judge(&args, seed).await.with_context(|| format!("seed {seed}")) });
    }
    let (mut verdicts, mut errors) = (Vec::new(), Vec::new());
    loop {
        tokio::select! {
            run = runs.join_next() => match run.transpose()? {
                Some(Ok(verdict)) => verdicts.push(verdict),
                Some(Err(error)) => errors.push(format!("{error:#}")),
                None => return summarize(&args.out, &verdicts, &errors),
            },
            _ = tokio::signal::ctrl_c() => {
                // Lets each run end its nodes and unmount their disks.
                runs.shutdown().await;
                bail!("interrupted");
            }
        }
    }
}

async fn run_and_judge(args: &Args, seed: u64) -> anyhow::Result<Verdict> {
    let dir = args.out.join(format!("{:?}-{seed}", args.scenario).to_lowercase());
    if dir.join(run::HISTORY).exists() {
        fs::remove_dir_all(&dir)?;
    }
    fs::create_dir_all(&dir)?;
    let (ran, history) = (run::run(args, seed, &dir).await, dir.join(run::HISTORY));
    if !history.exists() {
        return Err(ran.err().context("the run left no history")?);
    }
    // Even a run that broke off may have seen why.
    let verdict = tokio::task::spawn_blocking(move || judge::judge(&history::read(&history)?)).await??;
    fs::write(dir.join("verdict.txt"), verdict.to_string())?;
    println!("{verdict}");
    ran.map(|()| verdict)
}

fn summarize(out: &Path, verdicts: &[Verdict], errors: &[String]) -> anyhow::Result<()> {
    let mut totals = Totals::default();
    verdicts.iter().for_each(|verdict| totals.add(&verdict.totals));
    let passed = errors.is_empty() && verdicts.iter().all(Verdict::passed);
    let summary = serde_json::json!({ "passed": passed, "totals": totals, "errors": errors, "runs": verdicts });
    fs::write(out.join("summary.json"), serde_json::to_string_pretty(&summary)?)?;
    let lines: Vec<_> = verdicts.iter().map(Verdict::headline).chain(errors.iter().cloned()).collect();
    println!("In all:\n{totals}{}", lines.join("\n"));
    ensure!(passed, "the check failed; the evidence is in {}", out.display());
    Ok(())
}
