//! The `stratum` command: flags, and the wiring of a node.

mod access;
mod allocator;
mod commands;
mod exit;
mod flags;
mod machine;
mod notifications;
mod own_traces;
mod reload;
mod runtimes;
mod scratch;
mod serve;
mod shares;
mod store_settings;
mod vitals;

use std::{io::IsTerminal, process::ExitCode};

use clap::{CommandFactory, Parser};
use tracing_subscriber::{
    EnvFilter, Layer, Registry,
    filter::{FilterExt, filter_fn},
    layer::SubscriberExt,
    util::SubscriberInitExt,
};

use self::commands::{backup, doctor, key, recover, retention, upgrade, verify};

/// The failures of SlateDB's tasks reach the catalog as results. Those that it only logs are of a flush that
/// a stop cuts short, which loses nothing.
const NODE_LOG: &str = "warn,stratum=info,slatedb::dispatcher=off";

/// A store for logs and traces that lives in an object-storage bucket.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs a node. Nodes given the same --store are one cluster.
    Serve(Box<flags::Flags>),
    /// Checks a bucket before it is trusted, and exits with 0 if a store can live there.
    Doctor(doctor::Args),
    /// Changes how long an existing store keeps records. What has expired can be brought back only
    /// within the store's --grace.
    Retention(retention::Args),
    /// Checks every live file of a store against the catalog and its checksums.
    Verify(verify::Args),
    /// Copies one snapshot of a store, which may be running, to a place that `serve` can open. Run
    /// again, it copies only what has changed.
    Backup(backup::Args),
    /// Rebuilds a lost, damaged or outdated catalog from the rest of the store.
    Recover(recover::Args),
    /// Once every node is of this release, lets the store use what earlier ones cannot read.
    /// It cannot be undone.
    Upgrade(upgrade::Args),
    /// Manages the file of --keys.
    #[command(subcommand)]
    Key(key::Command),
    /// Stores log files: plain text or JSON lines, also in gzip or zstd. Running it again stores
    /// only what is missing. With --follow it ships them as they grow and are rotated.
    Ingest(Box<stratum_shipper::Args>),
    #[command(flatten)]
    Client(Box<stratum_cli::Command>),
    /// Runs SQL for the node that started it.
    #[command(hide = true)]
    SqlWorker,
    /// Prints a script that completes commands and flags, as in: source <(stratum completion bash)
    Completion { shell: clap_complete::Shell },
}

fn main() {
    exit::now(run())
}

fn run() -> ExitCode {
    let arguments = std::env::args_os().collect();
    let arguments = stratum_cli::with_flags_apart(&Command::command(), arguments);
    let done = match Command::parse_from(arguments) {
        Command::Serve(flags) => {
            let own_traces = own_traces::OwnTraces::default();
            let tracing = flags.trace_to.is_some().then(|| {
                let node = flags.advertise.clone().unwrap_or(flags.peer.to_string());
                stratum_telemetry::layer("stratum", node, flags.trace_share, own_traces.sink())
            });
            tracing_subscriber::registry()
                .with(logging(NODE_LOG))
                .with(tracing)
                .init();
            serve::run(*flags, own_traces)
        }
        Command::SqlWorker => stratum_worker::serve().map_err(Into::into),
        Command::Doctor(args) => doctor::run(args),
        Command::Key(command) => key::run(command),
        Command::Retention(args) => {
            log_errors();
            return retention::run(args);
        }
        Command::Verify(args) => {
            log_errors();
            verify::run(args)
        }
        Command::Upgrade(args) => {
            log_errors();
            upgrade::run(args)
        }
        Command::Backup(args) => {
            log_errors();
            backup::run(args)
        }
        Command::Recover(args) => {
            log_errors();
            return recover::run(args).unwrap_or_else(report);
        }
        Command::Ingest(args) => return stratum_shipper::run(*args),
        Command::Client(command) => return command.run(),
        Command::Completion { shell } => {
            clap_complete::generate(
                shell,
                &mut Command::command(),
                "stratum",
                &mut std::io::stdout(),
            );
            Ok(())
        }
    };
    done.map_or_else(report, |()| ExitCode::SUCCESS)
}

/// For a command that opens the catalog itself. SlateDB's errors reach it as results, and those that
/// SlateDB only logs are of a flush that the command's end cuts short, which loses nothing.
fn log_errors() {
    let errors = logging("error,slatedb=off");
    tracing_subscriber::registry().with(errors).init();
}

fn logging(default_filter: &str) -> impl Layer<Registry> + use<> {
    // An empty one, as a template leaves of an unset variable, would let nothing through.
    let given = std::env::var("STRATUM_LOG").ok();
    let given = given.filter(|it| !it.trim().is_empty());
    let filter = given.and_then(|it| EnvFilter::try_new(it).ok());
    let filter = filter.unwrap_or_else(|| default_filter.into());
    let is_terminal = std::io::stderr().is_terminal();
    tracing_subscriber::fmt::layer()
        .with_writer(std::io::stderr)
        .with_ansi(is_terminal)
        .with_filter(filter.and(filter_fn(|it| it.target() != stratum_telemetry::TARGET)))
}

fn report(error: anyhow::Error) -> ExitCode {
    eprintln!("stratum: {error:#}");
    ExitCode::FAILURE
}
