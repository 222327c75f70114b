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
//! each [`class`] of query. [`corpus`] asks the first class of real logs instead, and a
//! [`Past`] puts weeks behind the history.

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
mod rig;
mod routes;
mod search;
mod snapshots;
mod stratum;
mod summary;
mod system;
mod table;
mod terms;
mod verdict;

use std::time::Instant;

use anyhow::{Result, bail, ensure};
use itertools::Itertools;

pub use args::Args;
pub use past::{Past, Repeated};

use measure::measure;
use oracle::Sent;
use report::Report;

/// Checking more live records than this takes minutes, so the waits are shown first.
const SLOW_TO_CHECK_RECORDS: u64 = 100_000_000;

pub async fn run(args: Args) -> Result<()> {
    run_after(args, async |_, _| Ok(None)).await
}

/// Once the history is loaded, `add_past` may put a past into the store. It gets the S3 stand-in's
/// endpoint, and the earliest time that a real record can have.
pub async fn run_after(
    args: Args,
    add_past: impl AsyncFnOnce(Option<String>, i64) -> Result<Option<Past>>,
) -> Result<()> {
    // Dropping the run ends its nodes and deletes its copy of the store.
    let report = tokio::select! {
        report = benchmark(&args, add_past) => report?,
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

async fn benchmark(
    args: &Args,
    add_past: impl AsyncFnOnce(Option<String>, i64) -> Result<Option<Past>>,
) -> Result<Report> {
    args.check()?;
    let all_cores = rig::own_cores()?;
    let mut loaded = history::prepare(&args.data, &args.rig).await?;
    let (rig, manifest) = (&mut loaded.rig, &mut loaded.manifest);
    let found = rig.settle(args.data.settle_max).await?;
    let past = add_past(rig.s3_endpoint(), manifest.streams[0].reach(0).start).await?;
    let whole = match past {
        Some(_) => rig.settle(args.data.settle_max).await?,
        None => found.clone(),
    };
    rig.restart_for_measuring(&args.rig, whole.bytes).await?;
    let run = measure(args, rig, &manifest.streams, past.clone()).await;
    rig.crashes().iter().for_each(|crash| eprintln!("{crash}"));
    let mut run = run?;
    // The report's figures for the store are of what was really sent.
    run.left.bytes -= whole.bytes - found.bytes;
    // The nodes are idle now, and the oracle can use their cores.
    rig::move_to(&all_cores)?;

    let (sample, planted) = past.map_or_else(Default::default, |it| (it.sample, it.planted));
    let whole_streams = manifest.streams.iter().cloned().chain(planted);
    let mut sent = (whole_streams.map(Repeated::once).chain(sample))
        .map(|records| Sent {
            records,
            receipts: None,
        })
        .collect_vec();
    sent.push(Sent {
        records: Repeated::once(run.live.clone()),
        receipts: Some(run.receipts.clone()),
    });
    if let Some(folder) = args
        .data
        .keep
        .as_ref()
        .filter(|_| !args.rig.urls.is_empty())
    {
        manifest.streams.push(run.live.clone());
        manifest.write(folder)?;
    }
    if run.live.records > SLOW_TO_CHECK_RECORDS {
        let report = run.report(
            &verdict::take_on_trust(args.rig.system, &run.samples),
            manifest,
            &found,
        );
        eprintln!("NOT CHECKED YET:\n{report}\nchecking");
    }
    let started = Instant::now();
    let verdict =
        tokio::task::block_in_place(|| verdict::judge(args.rig.system, &sent, &run, &args.crowd));
    eprintln!(
        "checked {} queries in {:.1?}",
        run.samples.len(),
        started.elapsed()
    );
    Ok(run.report(&verdict, manifest, &found))
}
