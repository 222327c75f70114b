//! The commands that talk to a running node: `search`, `sql`, `trace` and the rest.
//!
//! They know the server only by its HTTP API. Answers go to stdout and everything else to stderr.

/// As `eprintln!`, which panics if the terminal is gone. A load must go on then.
#[macro_export]
macro_rules! say {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        writeln!(std::io::stderr(), $($argument)*).ok();
    }};
}

mod apply;
mod audit;
pub mod client;
pub mod failure;
mod login;
mod mask;
mod mute;
pub mod output;
mod patterns;
mod preview;
mod purge;
mod scope;
mod search;
mod slices;
mod sql;
mod status;
mod suspects;
mod trace;
mod usage;
mod waterfall;

use std::process::ExitCode;

pub use self::{
    client::{Client, Connection, URL_DEFAULT},
    failure::Failure,
    output::{agrees, counted, inert, size},
    scope::with_flags_apart,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Finds logs or spans, such as: stratum search 'service:checkout level:error "card declined"'
    Search(search::Args),
    /// Groups the messages that a search finds into patterns, with exact counts.
    Patterns(patterns::Args),
    /// Names the services that most likely caused trouble, such as: stratum suspects --since 10m
    Suspects(suspects::Args),
    /// Runs a SQL query on the tables logs and spans.
    Sql(sql::Args),
    /// Draws a trace as a waterfall.
    Trace(trace::Args),
    /// Shows the cluster's nodes and how much it holds.
    Status(status::Args),
    /// Saves searches, dashboards and alert rules from JSON files.
    Apply(apply::Args),
    /// Signs in with a browser, so that the other commands need no key.
    Login(login::Args),
    /// Ends that session.
    Logout(Connection),
    /// Searches the audit trail, such as: stratum audit action:change --since 7d
    Audit(audit::Args),
    /// Removes for good the records that a search finds, once it has shown them and asked.
    Purge(purge::Args),
    /// Shows what each service stores, and what that costs.
    Usage(usage::Args),
    /// Shows or changes what is masked in records before they are stored, such as: stratum mask --cards
    Mask(mask::Args),
    /// Rejects a service's logs for a while, such as: stratum mute cart --level info --for 1h
    Mute(mute::Args),
}

impl Command {
    pub fn run(self) -> ExitCode {
        let mut runtime = match self {
            // It decodes several pages at once, and reads on while stdout holds it up.
            Self::Search(_) => tokio::runtime::Builder::new_multi_thread(),
            _ => tokio::runtime::Builder::new_current_thread(),
        };
        let runtime = runtime.worker_threads(4).enable_all().build();
        runtime
            .expect("threads can be started")
            .block_on(self.dispatch())
    }

    async fn dispatch(self) -> ExitCode {
        let done = match self {
            Self::Search(args) => search::run(args).await,
            Self::Patterns(args) => patterns::run(args).await,
            Self::Suspects(args) => suspects::run(args).await,
            Self::Sql(args) => sql::run(args).await,
            Self::Trace(args) => trace::run(args).await,
            Self::Status(args) => status::run(args).await,
            Self::Purge(args) => purge::run(args).await,
            Self::Usage(args) => usage::run(args).await,
            Self::Mask(args) => mask::run(args).await,
            Self::Mute(args) => mute::run(args).await,
            Self::Apply(args) => apply::run(args).await,
            Self::Login(args) => login::login(args).await,
            Self::Logout(connection) => login::logout(connection).await,
            Self::Audit(args) => audit::run(args).await,
        };
        done.map_or_else(Failure::report, |()| ExitCode::SUCCESS)
    }
}
