//! The benchmark: a crowd queries a store full of Kestrel Pay's history while more comes in, and
//! every answer is checked.
//!
//! [`history`] fills the [`rig`]. The [`crowd`] makes up a [`question`] of some [`kind`], a
//! [`system`] is asked it, and the [`answer`] is put aside, all under the clock of [`measure`].
//! When that has stopped, the [`oracle`] checks them all, and [`summary`] works out the [`report`].
//!
//! The thin benchmark asks a fixed list of questions in SQL. In the lifelike ones each person
//! follows an [`investigation`], cutting [`terms`] from records to make a [`search`], which goes to
//! the search [`routes`] as the web UI would send it. Their results are held against a target for
//! each [`class`] of query. [`corpus`] asks the first class of real logs instead.
//!
//! A [`Trial`] is that crowd and its checks alone, for a store that is fed in another way: by the
//! [`storm`], or by `stratum-past`, which also puts a [`Past`] behind it.

mod alone;
mod answer;
mod args;
mod class;
mod clickhouse;
pub mod corpus;
mod crowd;
mod group;
mod history;
mod investigation;
mod kind;
mod measure;
mod oracle;
mod past;
mod question;
mod report;
pub(crate) mod rig;
mod routes;
mod search;
mod snapshots;
pub mod storm;
mod stratum;
mod summary;
mod system;
mod table;
mod terms;
mod trial;
mod verdict;

use std::time::Instant;

use anyhow::{Result, bail, ensure};
use itertools::Itertools;

pub use args::{Args, CrowdArgs};
pub use kind::Kind;
pub use oracle::Sent;
pub use past::Past;
pub use report::{KindReport, Measurements, Wait, p50_and_p99, summarise};
pub use rig::{listed, move_to, own_cores, set_cores_aside};
pub use trial::{Claim, Judged, Query, Request, Row, Tally, Trial};

use measure::measure;
use report::Report;

/// Checking more live records than this takes minutes, so the waits are shown first.
const SLOW_TO_CHECK_RECORDS: u64 = 100_000_000;

pub async fn run(args: Args) -> Result<()> {
    if args.preset == Some(args::Preset::Storm) {
        return storm::run(&args, async |_| Ok(None)).await;
    }
    // Dropping the run ends its nodes and deletes its copy of the store.
    let report = tokio::select! {
        report = benchmark(&args) => report?,
        _ = tokio::signal::ctrl_c() => bail!("interrupted"),
    };
    if let Some(path) = &args.json {
        std::fs::write(path, serde_json::to_vec_pretty(&report)?)?;
    }
    println!("{report}");
    ensure!(report.wrong == 0, "{} answers were wrong", report.wrong);
    let silent = report.silent_nodes.join(", ");
    ensure!(
        silent.is_empty(),
        "{silent} fell silent; if that was done on purpose, say --outside-faults"
    );
    Ok(())
}

async fn benchmark(args: &Args) -> Result<Report> {
    args.check()?;
    let all_cores = rig::own_cores()?;
    let mut loaded = history::prepare(&args.data, &args.rig).await?;
    let (rig, manifest) = (&mut loaded.rig, &loaded.manifest);
    let found = rig.settle(args.data.settle_max).await?;
    rig.restart_for_measuring(&args.rig, found.bytes).await?;
    let run = measure(args, rig, &manifest.streams).await;
    rig.crashes().iter().for_each(|crash| eprintln!("{crash}"));
    let run = run?;
    // The nodes are idle now, and the oracle can use their cores.
    rig::move_to(&all_cores)?;

    let mut sent = manifest.streams.iter().map(Sent::before).collect_vec();
    sent.push(Sent {
        stream: run.live.clone(),
        receipts: Some(run.receipts.clone()),
    });
    loaded.add(std::slice::from_ref(&run.live), &args.data, &args.rig)?;
    let manifest = &loaded.manifest;
    if run.live.records > SLOW_TO_CHECK_RECORDS {
        let report = run.report(
            &verdict::take_on_trust(args.rig.system, &run.answers.samples),
            manifest,
            &found,
        );
        eprintln!("NOT CHECKED YET:\n{report}\nchecking");
    }
    let started = Instant::now();
    let verdict = tokio::task::block_in_place(|| {
        verdict::judge(args.rig.system, &sent, &run.answers, &args.crowd)
    });
    eprintln!(
        "checked {} queries in {:.1?}",
        run.answers.samples.len(),
        started.elapsed()
    );
    Ok(run.report(&verdict, manifest, &found))
}
