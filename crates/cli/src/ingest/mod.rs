//! `stratum ingest`.
//!
//! What comes through stdin or a pipe is always new (`pipe`). A named file can be loaded again.
//!
//! Invariant: the same file makes the same requests, byte for byte and key for key, and the server
//! stores such a request once. So nothing is kept of what was acknowledged, and a second run simply
//! sends everything again. For that, `batches` must cut where it cut before, and `request` may use
//! nothing but the text and the flags.

mod batches;
mod cuts;
mod json_line;
mod pipe;
mod request;
mod source;
mod text_line;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use bytes::Bytes;
use chrono::{FixedOffset, Utc};
use indicatif::{ProgressBar, ProgressStyle};
use itertools::Itertools;
use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceResponse;
use prost::Message;
use tokio::{sync::mpsc, task::JoinSet};

use self::{batches::Batch, request::Encoder, text_line::Calendar};
use crate::{
    client::{Client, Connection, RETRY_PAUSE},
    failure::{Failure, Result},
    output::counted,
};

/// Each waits up to a flush interval for its ack.
const REQUESTS_IN_FLIGHT_MAX: usize = 8;
/// Several times what a change of leader takes.
const TIMEOUT: Duration = Duration::from_secs(120);
/// Raising the retention of this store may not help: it reaches back only as far as the store has
/// not yet dropped rows for good.
const OLD_LINES_ADVICE: &str =
    ". Old logs need a new store: stratum serve --store ./archive --retention 10y";

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// - is stdin, whose lines are always new. Of a file, only what is missing is stored
    #[arg(value_name = "FILE", default_value = "-")]
    files: Vec<PathBuf>,
    /// For lines that name none [default: the file's name, up to its first dot]
    #[arg(long)]
    service: Option<String>,
    /// For lines that name none
    #[arg(long)]
    host: Option<String>,
    /// Of times that state none
    #[arg(
        long,
        default_value = "+00:00",
        value_name = "OFFSET",
        allow_hyphen_values = true
    )]
    zone: FixedOffset,
    /// Where it notes how each file was cut into requests [default: ~/.local/state/stratum]
    #[arg(long, env = "STRATUM_STATE_DIR", value_name = "DIR")]
    state_dir: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

struct Export {
    compressed: Bytes,
    idempotency_key: String,
    records: u64,
}

#[derive(Default)]
struct Totals {
    stored: u64,
    refused: u64,
    reasons: BTreeSet<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.open()?;
    // Uploads are patient, but a wrong --url should show at once.
    client.export_logs(compress(&[]), "").await?;
    let state_dir = args
        .state_dir
        .clone()
        .unwrap_or_else(cuts::state_dir_default);
    let mut totals = Totals::default();
    for path in &args.files {
        let service = args.service.clone().unwrap_or_else(|| service_of(path));
        let encoder = Encoder::new(
            service,
            args.host.clone(),
            Calendar {
                zone: args.zone,
                now: Utc::now(),
            },
        );
        upload(&client, path, &state_dir, encoder, &mut totals).await?;
    }
    let may_be_old = args.files.iter().any(|path| is_named_file(path));
    let when = if may_be_old {
        ", now or by an earlier run"
    } else {
        ""
    };
    eprintln!("{} stored{when}", counted(totals.stored, "line"));
    if totals.refused == 0 {
        return Ok(());
    }
    let reasons = totals.reasons.iter().join(", or ");
    let advice = if reasons.contains("retention") {
        OLD_LINES_ADVICE
    } else {
        ""
    };
    Err(Failure::Other(format!(
        "{} refused: {reasons}{advice}",
        counted(totals.refused, "line")
    )))
}

/// Neither stdin nor a pipe with a name, such as the shell's `<(command)`.
fn is_named_file(path: &Path) -> bool {
    path != "-" && path.is_file()
}

/// The same for `app.log` once it has become `app.log.1.gz`.
fn service_of(path: &Path) -> String {
    if path == "-" {
        "stdin".into()
    } else {
        path.file_prefix()
            .unwrap_or_default()
            .to_string_lossy()
            .into()
    }
}

async fn upload(
    client: &Client,
    path: &Path,
    state_dir: &Path,
    mut encoder: Encoder,
    totals: &mut Totals,
) -> Result<()> {
    let unreadable = |error| Failure::Other(format!("{}: {error}", path.display()));
    let style = ProgressStyle::with_template(
        "{msg} {wide_bar} {decimal_bytes} {decimal_bytes_per_sec} {eta}",
    );
    let progress = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    let progress = progress.with_message(path.display().to_string());
    let lines = source::lines(path, progress.clone()).map_err(unreadable)?;

    let (sender, mut exports) = mpsc::channel(1);
    let (state_dir, is_named_file) = (state_dir.to_owned(), is_named_file(path));
    // Not one of the runtime's threads, which it would wait for at the end: this one may be waiting
    // for stdin.
    std::thread::spawn(move || {
        let send = |batch: Batch| {
            let (request, records) = encoder.encode(&batch.lines);
            let export = Export {
                compressed: compress(&request),
                idempotency_key: batch.idempotency_key,
                records,
            };
            sender
                .blocking_send(Ok(Some(export)))
                .map_err(|_| std::io::ErrorKind::BrokenPipe.into())
        };
        let outcome = if is_named_file {
            batches::cut(&lines, &state_dir, send)
        } else {
            pipe::cut(&lines, send)
        };
        sender.blocking_send(outcome.map(|()| None)).ok();
    });

    let (mut in_flight, mut is_read) = (JoinSet::new(), false);
    while !is_read || !in_flight.is_empty() {
        tokio::select! {
            next = exports.recv(), if !is_read && in_flight.len() < REQUESTS_IN_FLIGHT_MAX => {
                match next.expect("the reader says when it has ended").map_err(unreadable)? {
                    Some(export) => drop(in_flight.spawn(send(client.clone(), export))),
                    None => is_read = true,
                }
            }
            Some(sent) = in_flight.join_next() => totals.add(sent.expect("sending does not panic")?),
        }
    }
    progress.finish_and_clear();
    Ok(())
}

fn compress(request: &[u8]) -> Bytes {
    zstd::bulk::compress(request, 1)
        .expect("there is room for the output")
        .into()
}

async fn send(client: Client, export: Export) -> Result<Totals> {
    let started = Instant::now();
    let reply = loop {
        match client
            .export_logs(export.compressed.clone(), &export.idempotency_key)
            .await
        {
            Err(Failure::Unavailable(_)) if started.elapsed() < TIMEOUT => {
                tokio::time::sleep(RETRY_PAUSE).await
            }
            outcome => break outcome?,
        }
    };
    let reply = ExportLogsServiceResponse::decode(reply)
        .map_err(|_| Failure::Other("the answer is not OTLP".into()))?;
    let partial = reply.partial_success.unwrap_or_default();
    let refused = partial.rejected_log_records as u64;
    Ok(Totals {
        stored: export.records.saturating_sub(refused),
        refused,
        reasons: reasons_in(&partial.error_message),
    })
}

/// Without their counts, which are of one request only.
fn reasons_in(message: &str) -> BTreeSet<String> {
    let counted_reasons = message
        .split_once(": ")
        .into_iter()
        .flat_map(|(_, list)| list.split(", "));
    counted_reasons
        .filter_map(|counted| Some(counted.split_once(' ')?.1.to_owned()))
        .collect()
}

impl Totals {
    fn add(&mut self, other: Self) {
        self.stored += other.stored;
        self.refused += other.refused;
        self.reasons.extend(other.reasons);
    }
}
