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
    /// Run a cluster with 14 days of made-up logs and traces, and more arriving.
    Demo(stratum_lab::demo::Args),
    /// Serve an S3-compatible bucket with cloud-like latency and injected faults.
    S3(stratum_lab::s3::Args),
    /// Send Kestrel Pay's logs and traces to a running cluster.
    Load(stratum_lab::load::Args),
    /// Time a crowd's queries under live ingest, and check every answer.
    Bench(Box<stratum_lab::bench::Args>),
    /// Inject faults under load, and hold all that clients saw against every promise.
    Check(Box<stratum_lab::check::Args>),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Cli::parse().command {
        Command::Demo(args) => stratum_lab::demo::run(args).await,
        Command::S3(args) => stratum_lab::s3::run(args).await,
        Command::Load(args) => stratum_lab::load::run(args).await,
        Command::Bench(args) => stratum_lab::bench::run(*args).await,
        Command::Check(args) => stratum_lab::check::run(*args).await,
    }
}
