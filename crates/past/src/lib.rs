//! Puts a month of Kestrel Pay's past behind the `wide` benchmark's real minutes.
//!
//! A month is 250 TB, but a query's cost follows the objects that it touches, so few need exist:
//!
//! 1. `sample` generates a *burst* of a second at the true rate for each hour of one day. The
//!    server's own code indexes, rolls up and summarizes the bursts, and merges the results into a
//!    day's objects. Their rows are thrown away, but for a few *planted* bursts on other days.
//! 2. `layout` lists what the catalog of a full month holds. Each day has as many parts of indexes
//!    and summaries as the true rate needs, and as many data files.
//! 3. `install` commits those entries. The S3 stand-in serves the sample's objects under the names
//!    of all the parts of all the days, since times inside them are relative to their entry's day.
//!    The data files do not exist, so a query that opens one fails.
//! 4. The benchmark runs as usual. Its oracle counts each burst once for each day.
//!
//! So the catalog, the number of objects that a query reads and its round trips are those of day
//! thirty. A key has a count for every hour, but not for every minute, and a service has only the
//! templates of the bursts: see journal/synthesised-past.md for what that makes too cheap.

mod install;
mod layout;
mod sample;
mod writers;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use stratum_lab::{bench, kestrel, load};

use layout::Layout;
use sample::Sample;

/// Runs `stratum-lab bench --benchmark wide` with a synthesised past.
#[derive(clap::Parser)]
#[command(name = "stratum-past", version)]
pub struct Args {
    /// Where the past's objects are kept. They are made if they are not there, which takes minutes.
    /// Delete it after changing how objects are written.
    #[arg(long)]
    past: PathBuf,
    /// How much of each hour is generated, for a new --past.
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    burst: Duration,
    /// Records a second, for a new --past.
    #[arg(long, default_value = "1.9M", value_parser = load::parse_count)]
    past_rate: u64,
    /// How many days the store holds, today included. No more than its retention.
    #[arg(long, default_value_t = 30)]
    days: i64,
    /// Only make the past's objects.
    #[arg(long)]
    prepare: bool,
    #[command(flatten)]
    bench: bench::Args,
}

/// Fails if an answer is wrong, as the benchmark does.
pub async fn run(args: Args) -> Result<()> {
    let sample =
        tokio::task::block_in_place(|| Sample::open(&args.past, args.burst, args.past_rate))?;
    if args.prepare {
        return Ok(());
    }
    let add_past = async |endpoint: Option<String>, until| {
        let endpoint = endpoint.context("a past needs the benchmark's own bucket: drop --url")?;
        let layout = Layout::of(&sample, args.days, kestrel::now(), until)?;
        eprint!("{layout}");
        install::install(&layout, &endpoint).await?;
        Ok(Some(layout.past))
    };
    bench::run_after(args.bench, add_past).await
}
