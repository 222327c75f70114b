//! `stratum ingest`, which loads and follows log files. It knows a node only through the client of `stratum_cli`.
//!
//! What comes through stdin or a pipe is always new: a job that reports `backup failed` every night
//! means it every night. Each such request has a random idempotency key, by which the server knows
//! this run's own retries and takes nothing else for one.
//!
//! A named file can be loaded again. A second run sends everything again, and the server knows each
//! line by a uid that `file_identity` makes from the text alone. `load` reads its inputs to their ends,
//! and `follow` goes on.
//!
//! Invariant: no uid depends on how `request` and `logparse` read a line. So those can be mended without
//! storing any file again. The lines of a stack trace are sent with a uid each, and the node joins those
//! that it lacks.

mod batches;
mod blocks;
mod dry_run;
mod file_identity;
mod follow;
mod kubelet;
mod links;
mod load;
mod noise;
mod parsing;
mod race;
mod request;
mod setup;
mod source;
mod stop;
mod unpack;
mod upload;
mod writers;

use std::{path::PathBuf, process::ExitCode};

use stratum_cli::{
    client::Connection,
    failure::{Failure, Result},
};

use self::{file_identity::Owner, setup::Setup};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// - is stdin, whose lines are always new. Of a file, only what is missing is stored
    #[arg(value_name = "FILE", default_value = "-")]
    files: Vec<PathBuf>,
    /// Go on to load new lines and new files until stopped. Each FILE is then a pattern, in quotes,
    /// such as '/var/log/app/*.log'
    #[arg(long, short)]
    follow: bool,
    /// Store nothing, and print what is read from each line, as JSON
    #[arg(long, conflicts_with = "follow")]
    dry_run: bool,
    /// For lines that name none [default: the file's name, up to its first dot, without a date]
    #[arg(long)]
    service: Option<String>,
    /// For lines that name none [default with --follow: this machine's name]
    #[arg(long)]
    host: Option<String>,
    #[command(flatten)]
    parsing: parsing::Options,
    /// For what is known of the files that were loaded [default: ~/.local/state/stratum]
    #[arg(long, value_name = "FOLDER")]
    state_dir: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> ExitCode {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    let done = runtime
        .expect("threads can be started")
        .block_on(ship(args));
    done.map_or_else(Failure::report, |()| ExitCode::SUCCESS)
}

async fn ship(args: Args) -> Result<()> {
    if args.dry_run {
        return dry_run::run(&args.files, args.parsing);
    }
    let setup = Setup {
        client: args.connection.open()?,
        owner: Owner {
            service: args.service,
            host: args.host,
        },
        parsing: args.parsing,
        state_dir: args.state_dir,
    };
    match args.follow {
        true => follow::run(&args.files, setup).await,
        false => load::run(&args.files, setup).await,
    }
}
