//! `stratum ingest`.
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
//! storing any file again.

mod batches;
mod blocks;
mod file_identity;
mod follow;
mod kubelet;
mod load;
mod noise;
mod parsing;
mod request;
mod source;
mod stop;
mod unpack;
mod upload;
mod writers;

use std::{
    io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use nix::sys::resource::{Resource, getrlimit, setrlimit};

use self::{
    file_identity::{KnownFile, LoadState, Owner, Uids},
    kubelet::Container,
    request::Encoder,
};
use crate::{
    client::{Client, Connection},
    failure::{Failure, Result},
};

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

/// What holds for all inputs of a run.
struct Setup {
    client: Client,
    owner: Owner,
    parsing: parsing::Options,
    state_dir: Option<PathBuf>,
}

pub async fn run(args: Args) -> Result<()> {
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

impl Setup {
    /// For the lines of a file that was last `written` then. The node accepts logs up to `age_max` old.
    fn encoder_of(
        &self,
        file: &KnownFile,
        written: Option<SystemTime>,
        age_max: Duration,
    ) -> Encoder {
        let (owner, container) = (&self.owner, Container::of(Path::new(&file.seen.folder)));
        let name = container.as_ref().map_or(&*file.label.name, |it| it.name);
        let mut encoder = Encoder::new(
            owner.service_of_lines(name),
            owner.host.clone(),
            self.parsing.calendar(written),
            age_max,
            Some(Uids::new(&file.label, owner)),
        );
        encoder.resource = container.map(|it| it.attributes()).unwrap_or_default();
        encoder
    }

    fn load_state(&self) -> io::Result<LoadState> {
        let folder = (self.state_dir.clone()).map_or_else(file_identity::default_folder, Ok)?;
        Ok(LoadState::new(&folder, &self.owner))
    }
}

fn state_failure(error: io::Error) -> Failure {
    Failure::Other(format!(
        "cannot keep the load state, without which files would be stored again: {error}. \
         Give another --state-dir"
    ))
}

/// Returns the new limit.
fn raise_open_files_limit() -> usize {
    let limits = || getrlimit(Resource::RLIMIT_NOFILE).unwrap_or((256, 256));
    let (_, most) = limits();
    setrlimit(Resource::RLIMIT_NOFILE, most, most).ok();
    limits().0 as usize
}
