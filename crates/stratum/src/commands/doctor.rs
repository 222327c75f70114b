//! `stratum doctor`.

use anyhow::ensure;
use stratum_store::{Store, Verdict};

use crate::flags::STORE_DEFAULT;

#[derive(clap::Args)]
pub struct Args {
    /// Where a store is, or is to be. Nodes may be running on it
    #[arg(long, env = "STRATUM_STORE", value_name = "URL", default_value = STORE_DEFAULT)]
    store: String,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let findings = Store::open(&args.store)?.examine().await;
    for finding in &findings {
        let verdict = match finding.verdict {
            Verdict::Ok => "ok",
            Verdict::Unknown => "unknown",
            Verdict::Warning => "warning",
            Verdict::Failed => "FAILED",
        };
        println!("{verdict:<8} {:<11} {}", finding.check, finding.detail);
    }
    let is_fit = findings.iter().all(|it| it.verdict != Verdict::Failed);
    ensure!(is_fit, "a store cannot live at {} as it is", args.store);
    println!("A store can live at {}.", args.store);
    Ok(())
}
