//! The main benchmark: 200 people and 200 dashboards query Kestrel Pay's 3,000 services, while 1.9M
//! records a second arrive in front of a month of them.
//!
//! Writing that takes more cores than the machine has, and the month is 250 TB. So both are made
//! beforehand, by the server's own writers, and `kept`:
//!
//! 1. `month` makes a thin past, and a catalog of the true size for it.
//! 2. `replay` records what real ingesters and compactors make of the live records.
//! 3. `measure` installs the month in a new store, plays the recording into it at its true pace, and
//!    has the lab's crowd ask query nodes that start empty. The lab's oracle checks the answers.
//! 4. `report` holds the waits against their targets, and ends with the main number. It says where the
//!    time went, from each query's `account` in the nodes' logs and from the `load` on their cores.
//!
//! The steps that run nodes are *stages*: this program again, under a `clock` of its own. They reach
//! the catalog as a `visitor`. journal/true-rate.md has the reasons, and what is still too kind.

mod account;
mod args;
mod clock;
mod kept;
mod load;
mod measure;
mod month;
mod replay;
mod report;
mod visitor;

use std::fs;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args as _, FromArgMatches};
use itertools::Itertools;
use stratum_lab::bench;

pub use args::Args;
use args::Stage;
use kept::Kept;
use replay::{Lags, Tape};
use report::Report;

/// In seconds. Writers that have the cores for it summarize dense rows within this.
const SUMMARY_LAG_USUAL_MAX: f64 = 60.0;

/// Fails if an answer is wrong.
pub fn run(args: &Args) -> Result<()> {
    args.check()?;
    let Some(stage) = args.stage else {
        return direct(args);
    };
    let staged = async {
        match stage {
            Stage::Record => {
                replay::record(args.recording(), args.writer(), &args.tape_folder()).await
            }
            Stage::Measure => measure_all(args).await,
            Stage::Storm => storm(args).await,
        }
    };
    tokio::runtime::Runtime::new()?.block_on(async {
        // Dropping a stage ends its nodes.
        tokio::select! {
            outcome = staged => outcome,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    })
}

/// Makes what is not kept, and runs the stages.
fn direct(args: &Args) -> Result<()> {
    let writer = fs::read(args.writer())
        .with_context(|| format!("reading {} (try `make build`)", args.writer().display()))?;
    let writer = format!("{:08x}", stratum_model::checksum(&writer));
    let (month, folders) = (args.month(), args.month_folders());
    let kept_month = Kept::open(
        vec![folders.month.clone(), folders.dense.clone()],
        format!("{} beside {writer}", month.recipe()),
    )?;
    let make_month = || kept_month.make_if_missing(|| month.make(&folders));
    if args.storm {
        storm_args(args)?;
        make_month()?;
        return clock::run_stage("storm", 1.0);
    }
    let recording = args.recording();
    let slowdown = match args.slowdown {
        Some(slowdown) => slowdown,
        None => replay::slowdown_for(recording.profile)?,
    };
    let recipe = format!("{recording:?} by {writer}, slowed {:?}", args.slowdown);
    Kept::open(vec![args.tape_folder()], recipe)?.make_if_missing(|| {
        let time = recording.length.mul_f64(slowdown);
        eprintln!("recording for {time:.0?}, {slowdown} times slower than life");
        clock::run_stage("record", slowdown)
    })?;
    let tape = Tape::read(&args.tape_folder())?;
    let (p50, p99) = (tape.traffic.ack_p50_ms, tape.traffic.ack_p99_ms);
    eprintln!(
        "recorded: {}; ack p50 {p50:.0} ms, p99 {p99:.0} ms",
        lags_of(&tape)
    );
    if lags_of(&tape).unsummarized_seconds > SUMMARY_LAG_USUAL_MAX {
        eprintln!(
            "THE WRITERS FELL BEHIND: record on a quiet machine, or with a larger --slowdown"
        );
    }
    make_month()?;
    if args.prepare {
        return Ok(());
    }
    clock::run_stage("measure", 1.0)
}

fn lags_of(tape: &Tape) -> Lags {
    Lags::of(&tape.steps, tape.traffic.stream.end())
}

async fn measure_all(args: &Args) -> Result<()> {
    let tape = Tape::read(&args.tape_folder())?;
    let mut report = Report {
        command: std::env::args().skip(3).join(" "),
        services: args.month().profile.services().count(),
        recorded: lags_of(&tape),
        runs: Vec::new(),
    };
    for bounds in &args.bounds {
        (report.runs).push(measure::measure(args, &tape, *bounds).await?);
    }
    if let Some(path) = &args.json {
        fs::write(path, serde_json::to_vec_pretty(&report)?)?;
    }
    println!("{report}");
    let wrong: usize = report.runs.iter().map(|run| run.answers.wrong).sum();
    ensure!(wrong == 0, "{wrong} answers were wrong");
    Ok(())
}

fn storm_args(args: &Args) -> Result<bench::Args> {
    let binary = format!("--binary={}", args.binary.display());
    let line = ["storm", "--preset=storm", &binary].into_iter();
    let line = line.chain(args.storm_flags.iter().map(String::as_str));
    let command = bench::Args::augment_args(clap::Command::new("storm"));
    let matches = command.try_get_matches_from(line)?;
    Ok(bench::Args::from_arg_matches(&matches)?)
}

async fn storm(args: &Args) -> Result<()> {
    clock::set(month::END)?;
    let (month, folders) = (args.month(), args.month_folders());
    let add_past = async |bucket: &_| month.install(&folders, bucket).await.map(Some);
    bench::storm::run(&storm_args(args)?, add_past).await
}
