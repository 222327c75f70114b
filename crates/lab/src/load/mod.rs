//! Sends Kestrel Pay's traffic to a store: history as fast as the store takes it, or live at a
//! fixed rate.

mod delivery;
mod exporter;
mod live;
pub mod sender;

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressStyle};
use tokio_util::sync::CancellationToken;

pub use delivery::Receipt;
pub use exporter::Exporter;
pub use live::{Ledger, live};

use crate::client::{Client, Fleet};
use crate::kestrel::{self, Stream};

/// A million records and 220 MB: acks take about a second, so this allows about a million records a
/// second.
const SLICES_IN_FLIGHT: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    /// The nodes to send to.
    #[arg(
        long = "url",
        value_delimiter = ',',
        default_value = "http://127.0.0.1:4318"
    )]
    urls: Vec<String>,
    /// Records of history, such as 20M.
    #[arg(long, default_value = "1M", value_parser = parse_count)]
    records: u64,
    /// How far back the history goes.
    #[arg(long, default_value = "14d", value_parser = humantime::parse_duration)]
    span: Duration,
    /// After the history, send this many records a second until Ctrl-C.
    #[arg(long, default_value = "0", value_parser = parse_count)]
    rate: u64,
    /// Compress requests.
    #[arg(long)]
    gzip: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let exporter = Exporter::new(
        &Fleet::new(args.urls.iter().map(|url| Client::new(url))),
        args.gzip,
    );
    load(
        &exporter,
        &Stream::history(args.seed, args.records, args.span, kestrel::now()),
    )
    .await?;
    if args.rate > 0 {
        eprintln!("sending {} records a second; Ctrl-C stops", args.rate);
        let stream = Stream::live(args.seed, args.rate, kestrel::now());
        live(
            &exporter,
            &stream,
            &Ledger::default(),
            &CancellationToken::new(),
        )
        .await?;
    }
    Ok(())
}

/// Sends all of `stream`, oldest first, and returns when it is acked. Shows its progress on
/// standard error.
pub async fn load(exporter: &Exporter, stream: &Stream) -> Result<()> {
    let style = ProgressStyle::with_template(
        "loading {wide_bar} {human_pos}/{human_len} records, {eta} left",
    )?;
    let progress = ProgressBar::new(stream.records).with_style(style);
    let (started, retries) = (Instant::now(), exporter.retries());
    let progress = &progress;
    let send_slice = |slice| async move {
        progress.inc(
            exporter
                .export(stream, slice, None)
                .await?
                .iter()
                .map(|(_, receipt)| receipt.records)
                .sum(),
        );
        anyhow::Ok(())
    };
    let in_flight = SLICES_IN_FLIGHT * exporter.processes();
    futures::stream::iter(0..stream.slices())
        .map(Ok)
        .try_for_each_concurrent(in_flight, send_slice)
        .await?;
    progress.finish_and_clear();
    let seconds = started.elapsed().as_secs_f64();
    eprintln!(
        "loaded {} records in {seconds:.1} s, with {} retries",
        stream.records,
        exporter.retries() - retries
    );
    Ok(())
}

/// Reads `1500`, `50k`, `20M` or `2B`.
pub fn parse_count(text: &str) -> Result<u64, String> {
    let (digits, scale) = [("k", 1e3), ("M", 1e6), ("B", 1e9)]
        .into_iter()
        .find_map(|(suffix, scale)| Some((text.strip_suffix(suffix)?, scale)))
        .unwrap_or((text, 1.0));
    match digits.parse::<f64>() {
        Ok(number) if number >= 0.0 => Ok((number * scale).round() as u64),
        _ => Err("write a count like 1500, 50k, 20M or 2B".to_owned()),
    }
}
