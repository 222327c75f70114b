//! `stratum ingest`.
//!
//! What comes through stdin or a pipe is always new: a job that reports `backup failed` every night
//! means it every night. Each such request has a random idempotency key, by which the server knows
//! this run's own retries and takes nothing else for one.
//!
//! A named file can be loaded again. Nothing is kept of what was acknowledged: a second run sends
//! everything again, and the server knows each line by its uid (`uid`).
//!
//! Invariant: a line of a file makes the same record in every run, so `request` may use nothing but
//! the text up to that line, the flags, the file's name and time, its note, and the time that an older
//! build stored it with (`misread`).

mod batches;
mod generations;
mod json_line;
mod misread;
mod notes;
mod opening;
mod request;
mod rotation;
mod sighting;
mod source;
mod text_line;
mod uid;
mod writers;
mod zone;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use bytes::Bytes;
use chrono::{DateTime, FixedOffset, Utc};
use indicatif::{ProgressBar, ProgressStyle};
use itertools::Itertools;
use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceResponse;
use prost::Message;
use tokio::{sync::mpsc, task::JoinSet};

use self::{
    generations::{Folders, Neighbours},
    misread::Misreadings,
    notes::Verdict,
    request::Encoder,
    text_line::Calendar,
    uid::Uids,
};
use crate::{
    client::{Client, Connection, RETRY_PAUSE},
    failure::{Failure, Result},
    output::{counted, inert},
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
    /// For lines that name none [default: the file's name, up to its first dot or its date]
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
    /// For notes of how files began [default: ~/.local/state/stratum]
    #[arg(long, value_name = "FOLDER")]
    state_dir: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

struct Export {
    compressed: Bytes,
    /// Empty for none. Under different keys, records with one uid would all be kept.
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
    let mut totals = Totals::default();
    let mut folders = Folders::default();
    let misreadings = Misreadings::new(client.clone());
    for path in &args.files {
        let encoder = encoder_for(path, &args, &mut folders, &misreadings);
        upload(&client, path, encoder, &mut totals).await?;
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

fn consult_notes(
    path: &Path,
    args: &Args,
    owner: &str,
    neighbours: &Neighbours,
    calendar: Calendar,
) -> Option<Verdict> {
    let folder = args.state_dir.clone().or_else(notes::default_folder)?;
    let notes = folder.join("openings").join(owner);
    let warn = |error| {
        eprintln!(
            "Cannot keep notes in {}: {error}. If {} begins as another file of its name does, \
             those lines are left out. Give another --state-dir",
            folder.display(),
            path.display()
        )
    };
    let verdict = notes::consult(&notes, path, neighbours, calendar);
    let verdict = verdict.map_err(warn).ok()?;
    if verdict.presumed_lines > 0 {
        eprintln!(
            "{} is taken for a copy of a file that was loaded before: both begin with the same {}, \
             without a time. If those are new events, send them through a pipe",
            path.display(),
            counted(verdict.presumed_lines, "line")
        );
    }
    if verdict.repeated_lines > 0 {
        eprintln!(
            "{} is stored as a new file, though one that was loaded before begins with the same {}, \
             without a time. If it is a copy, they are now stored again: copy it with its time, \
             as `scp -p` and `rsync -t` do",
            path.display(),
            counted(verdict.repeated_lines, "line")
        );
    }
    Some(verdict)
}

fn encoder_for(
    path: &Path,
    args: &Args,
    folders: &mut Folders,
    misreadings: &Misreadings,
) -> Encoder {
    let name = match path == "-" {
        true => "stdin".into(),
        false => rotation::original_name(path),
    };
    let service = args.service.clone().unwrap_or_else(|| {
        let prefix = Path::new(&name).file_prefix().unwrap_or_default();
        prefix.to_string_lossy().into()
    });
    // A year that a line leaves out is guessed from this, which stands still once the file is whole.
    let modified = path.metadata().and_then(|it| it.modified()).ok();
    let mut calendar = Calendar {
        zone: args.zone,
        written: modified
            .filter(|_| is_named_file(path))
            .map(DateTime::<Utc>::from),
        misread_until: None,
    };
    let of_a_file = is_named_file(path).then(|| {
        let mut uids = Uids::new(&name, &service, args.host.as_deref());
        let neighbours = folders.neighbours(path, calendar).unwrap_or_default();
        let verdict = consult_notes(path, args, &uids.owner(), &neighbours, calendar);
        calendar.misread_until = verdict.as_ref().and_then(|it| it.misread_until);
        let misreadings = misreadings.before(verdict.as_ref().and_then(|it| it.first_load));
        uids.mark(verdict.map_or_else(|| Vec::from_iter(neighbours.shared), |it| it.marks));
        (uids, misreadings)
    });
    let (uids, misreadings) = of_a_file.unzip();
    Encoder::new(service, args.host.clone(), calendar, uids, misreadings)
}

async fn upload(client: &Client, path: &Path, encoder: Encoder, totals: &mut Totals) -> Result<()> {
    let unreadable = |error| Failure::Other(format!("{}: {error}", path.display()));
    let style = ProgressStyle::with_template(
        "{msg} {wide_bar} {decimal_bytes} {decimal_bytes_per_sec} {eta}",
    );
    let progress = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    let progress = progress.with_message(path.display().to_string());
    let lines = source::lines(path, progress.clone()).map_err(unreadable)?;

    let (sender, mut exports) = mpsc::channel(1);
    let is_pipe = !is_named_file(path);
    // Not one of the runtime's threads, which it would wait for at the end: this one may be waiting
    // for stdin.
    std::thread::spawn(move || {
        let send = |request: Vec<u8>, records| {
            let export = Export {
                compressed: compress(&request),
                idempotency_key: match is_pipe {
                    true => format!("{:032x}", rand::random::<u128>()),
                    false => String::new(),
                },
                records,
            };
            sender
                .blocking_send(Ok(Some(export)))
                .map_err(|_| std::io::ErrorKind::BrokenPipe.into())
        };
        let outcome = batches::cut(&lines, encoder, is_pipe, send);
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
    let counted_reasons = inert(message);
    let counted_reasons = counted_reasons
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
