//! The `stratum` command: flags, and the wiring of a node.

mod access;
mod allocator;
mod direct;
mod flags;
mod key;
mod machine;
mod own_traces;
mod recover;
mod reload;
mod retention;
mod runtimes;
mod scratch;
mod serve;
mod shares;
mod verify;
mod vitals;

use std::{io::IsTerminal, process::ExitCode};

use clap::{CommandFactory, Parser};
use tracing_subscriber::{
    EnvFilter, Layer, Registry,
    filter::{FilterExt, filter_fn},
    layer::SubscriberExt,
    util::SubscriberInitExt,
};

/// A store for logs and traces that lives in an object-storage bucket.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs a node. Nodes given the same --store are one cluster.
    Serve(Box<flags::Flags>),
    /// Changes how long an existing store keeps records. What has expired can be brought back only
    /// within the store's --grace.
    Retention(retention::Args),
    /// Checks every live file of a store against the catalog and its checksums.
    Verify(verify::Args),
    /// Rebuilds a lost, damaged or outdated catalog from the rest of the store.
    Recover(recover::Args),
    /// Manages the file of --keys.
    #[command(subcommand)]
    Key(key::Command),
    #[command(flatten)]
    Client(Box<stratum_cli::Command>),
    /// Runs SQL for the node that started it.
    #[command(hide = true)]
    SqlWorker,
    /// Prints a script that completes commands and flags, as in: source <(stratum completion bash)
    Completion { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    let done = match Command::parse() {
        Command::Serve(flags) => {
            let own_traces = own_traces::OwnTraces::default();
            let tracing = flags.trace_to.is_some().then(|| {
                let node = flags.advertise.clone().unwrap_or(flags.peer.to_string());
                stratum_telemetry::layer("stratum", node, flags.trace_share, own_traces.sink())
            });
            tracing_subscriber::registry()
                .with(logging("warn,stratum=info"))
                .with(tracing)
                .init();
            serve::run(*flags, own_traces)
        }
        Command::SqlWorker => {
            stratum_worker::serve(runtimes::lower_for_large_sql).map_err(Into::into)
        }
        Command::Key(command) => key::run(command),
        Command::Retention(args) => {
            tracing_subscriber::registry().with(logging("error")).init();
            retention::run(args)
        }
        Command::Verify(args) => {
            tracing_subscriber::registry().with(logging("error")).init();
            verify::run(args)
        }
        Command::Recover(args) => {
            tracing_subscriber::registry().with(logging("error")).init();
            return recover::run(args).unwrap_or_else(report);
        }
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

fn logging(default_filter: &str) -> impl Layer<Registry> + use<> {
    let filter = EnvFilter::try_from_env("STRATUM_LOG").unwrap_or_else(|_| default_filter.into());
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
