//! The checker: records what clients send and get back while faults strike, and holds that against
//! every promise.
//!
//! It was written from the documents alone, without sight of the server's code, and should be kept
//! so. `load` is the clients and `rig` the cluster and its faults. Both write a `history`, which is
//! all that the `judge` reads.

mod args;
mod batch;
mod caller;
mod campaign;
mod history;
mod judge;
mod large;
mod load;
mod plan;
mod promise;
mod question;
mod rig;
mod route;
mod run;
mod shipment;
mod sql;
mod term;
mod trial;
mod wide_join;

use std::fs;

use anyhow::{anyhow, ensure};

pub use args::Args;
use campaign::{REPORT, Report};
pub use load::ask_over_flight;
pub use rig::shim::Shim;

/// Fails unless every run keeps every promise and is not vacuous.
pub async fn run(args: Args) -> anyhow::Result<()> {
    if let Some(history) = &args.judge {
        let verdict = judge::judge(&history::read(history)?)?;
        println!("{verdict}");
        ensure!(verdict.passed(), verdict.headline());
        return Ok(());
    }
    if let Some(seed) = args.only_seed {
        return run_and_judge(&args, seed).await;
    }
    if args.runs == 1 {
        run_and_judge(&args, args.seed).await?
    } else {
        campaign::side_by_side(&args).await?
    }
    campaign::summarize(&args)
}

/// Leaves a report, also of a run that broke off: it may have seen why.
async fn run_and_judge(args: &Args, seed: u64) -> anyhow::Result<()> {
    let dir = args.run_dir(seed);
    if dir.exists() {
        fs::remove_dir_all(&dir)?;
    }
    fs::create_dir_all(&dir)?;
    let ran = tokio::select! {
        ran = run::run(args, seed, &dir) => ran,
        // Dropping the run ends its nodes and unmounts their disks.
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
    };
    let history = dir.join(run::HISTORY);
    if !history.exists() {
        return ran;
    }
    let verdict =
        tokio::task::spawn_blocking(move || judge::judge(&history::read(&history)?)).await??;
    println!("{verdict}");
    fs::write(dir.join("verdict.txt"), verdict.to_string())?;
    Ok(fs::write(
        dir.join(REPORT),
        serde_json::to_string_pretty(&Report::of(&verdict, ran.err())?)?,
    )?)
}
