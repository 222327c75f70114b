//! `stratum-lab`: the tools that exercise Stratum from outside.

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Tools that exercise Stratum from outside.
#[derive(Parser)]
#[command(name = "stratum-lab", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

/// Each command's flags and work live in the library module of the same name.
#[derive(Subcommand)]
enum Command {
    /// Run a cluster with three days of made-up logs and traces, and more arriving.
    Demo(stratum_lab::demo::Args),
    /// Serve an S3-compatible bucket with cloud-like latency and injected faults.
    S3(stratum_lab::s3::Args),
    /// Make several of those buckets, on other machines, look like one.
    S3Router(stratum_lab::s3::router::Args),
    /// Send Kestrel Pay's logs and traces to a running cluster.
    Load(stratum_lab::load::Args),
    /// Make and send a share of the load of a benchmark that runs on another machine.
    Sender(stratum_lab::load::sender::Args),
    /// Time a crowd's queries under live ingest, and check every answer.
    Bench(Box<stratum_lab::bench::Args>),
    /// Measure what counting a word, a phrase or a code reads in a store of real logs.
    Corpus(stratum_lab::bench::corpus::Args),
    /// Time the acks of a small cluster, and price its requests to the bucket.
    Acks(stratum_lab::acks::Args),
    /// Measure how irregular a real or a generated log is.
    Templates(stratum_lab::templates::Args),
    /// Inject faults under load, and hold all that clients saw against every promise.
    Check(Box<stratum_lab::check::Args>),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Cli::parse().command {
        Command::Demo(args) => stratum_lab::demo::run(args).await,
        Command::S3(args) => stratum_lab::s3::run(args).await,
        Command::S3Router(args) => stratum_lab::s3::router::run(args).await,
        Command::Sender(args) => stratum_lab::load::sender::run(args).await,
        Command::Load(args) => stratum_lab::load::run(args).await,
        Command::Bench(args) => stratum_lab::bench::run(*args).await,
        Command::Corpus(args) => stratum_lab::bench::corpus::run(args).await,
        Command::Acks(args) => stratum_lab::acks::run(args).await,
        Command::Templates(args) => stratum_lab::templates::run(args),
        Command::Check(args) => stratum_lab::check::run(*args).await,
    }
}
