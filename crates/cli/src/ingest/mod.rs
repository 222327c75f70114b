//! `stratum ingest`.
//!
//! What comes through stdin or a pipe is always new: a job that reports `backup failed` every night
//! means it every night. Each such request has a random idempotency key, by which the server knows
//! this run's own retries and takes nothing else for one.
//!
//! A named file can be loaded again. A second run sends everything again, and the server knows each
//! line by a uid that `identity` makes from the text alone.
//!
//! Invariant: no uid that `identity` gives a noted file depends on how `request` and `logparse` read a line. So those
//! can be mended without storing any file again.

mod batches;
mod blocks;
mod identity;
mod noise;
mod parsing;
mod request;
mod source;
mod stop;
mod unpack;
mod writers;

use std::{
    collections::BTreeSet,
    io,
    ops::ControlFlow::{Break, Continue},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use indicatif::{ProgressBar, ProgressStyle};
use itertools::Itertools;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceResponse;
use prost::Message;
use tokio::{sync::mpsc, task::JoinSet, time::Instant};

use self::{
    identity::{Doubt, Identified, Owner},
    request::Encoder,
    source::Lines,
};
use crate::{
    client::{Client, Connection, RETRY_PAUSE},
    failure::{Failure, Result},
    output::{counted, inert},
};

/// Each waits up to a flush interval for its ack.
const REQUESTS_IN_FLIGHT_MAX: usize = 8;
/// A load ends once nothing has been stored for so long: several times what a change of leader takes.
const TIMEOUT: Duration = Duration::from_secs(120);
/// Raising the retention of this store may not help: it reaches back only as far as the store has
/// not yet dropped rows for good.
const OLD_LINES_ADVICE: &str =
    ". Old logs need a new store: stratum serve --store ./archive --retention 10y";
const UNREAD_TIMES: &str = "may state a time that was not read. \
    Such a line has the time of the line before it, or else that of its arrival";

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// - is stdin, whose lines are always new. Of a file, only what is missing is stored
    #[arg(value_name = "FILE", default_value = "-")]
    files: Vec<PathBuf>,
    /// For lines that name none [default: the file's name, up to its first dot, without a date]
    #[arg(long)]
    service: Option<String>,
    /// For lines that name none
    #[arg(long)]
    host: Option<String>,
    #[command(flatten)]
    parsing: parsing::Options,
    /// For notes of how files began [default: ~/.local/state/stratum]
    #[arg(long, value_name = "FOLDER")]
    state_dir: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

struct Export {
    compressed: Bytes,
    /// `None` for a file. Under different keys, lines with one uid would all be kept.
    idempotency_key: Option<String>,
    records: u64,
}

#[derive(Default)]
struct Totals {
    stored: u64,
    /// Of those, how many the node had before.
    known: u64,
    refused: u64,
    reasons: BTreeSet<String>,
    /// Lines of the current input that seem to state a time which they were not given.
    unread_times: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.open()?;
    // Uploads are patient, but a wrong --url should show at once.
    let has_files = !args.files.iter().all(|path| is_pipe(path));
    let key = (!has_files).then_some("");
    let probe = || client.probe_exports(compress(&[]), key);
    let age_max = match probe().await? {
        Ok(age_max) => age_max,
        Err(_) => Patience::new().retry(|| async { probe().await? }).await?,
    };
    let owner = Owner {
        service: args.service,
        host: args.host,
        parsing: args.parsing,
    };
    let (mut totals, mut unread) = (Totals::default(), 0);
    for paths in args.files.chunks(files_at_once()) {
        let are_pipes = paths.iter().map(|path| is_pipe(path)).collect_vec();
        let named = paths.iter().zip(&are_pipes).filter(|it| !it.1);
        let named = named.map(|it| it.0.as_path()).collect_vec();
        let mut files = identify(&named, &owner, args.state_dir.clone())?.into_iter();
        for (path, is_pipe) in paths.iter().zip(are_pipes) {
            let outcome = match (!is_pipe).then(|| files.next()).flatten() {
                None => load_pipe(&client, path, &owner, age_max, &mut totals).await?,
                Some(Ok(Some(file))) => {
                    load_file(&client, path, file, &owner, age_max, &mut totals).await?
                }
                Some(nothing_to_send) => nothing_to_send.map(drop),
            };
            if let count @ 1.. = std::mem::take(&mut totals.unread_times) {
                let name = if path == "-" {
                    Path::new("stdin")
                } else {
                    path
                };
                say!(
                    "{}: {} {UNREAD_TIMES}",
                    name.display(),
                    counted(count, "line")
                );
            }
            if let Err(error) = outcome {
                say!("{}: {error}", path.display());
                unread += 1;
            }
        }
    }
    let when = if has_files {
        ", now or by an earlier run"
    } else {
        ""
    };
    say!("{} stored{when}", counted(totals.stored, "line"));
    let unread =
        (unread > 0).then(|| format!("{} could not be read to the end", counted(unread, "file")));
    match unread.into_iter().chain(totals.refusal()).join("; ") {
        problems if problems.is_empty() => Ok(()),
        problems => Err(Failure::Other(problems)),
    }
}

/// Stdin, or a pipe with a name, such as the shell's `<(command)`. A name that is gone is none.
fn is_pipe(path: &Path) -> bool {
    path == "-" || path.metadata().is_ok_and(|it| !it.is_file())
}

/// Each is open until it is loaded. As many descriptors are left for the files beside them.
fn files_at_once() -> usize {
    let limits = || getrlimit(Resource::RLIMIT_NOFILE).unwrap_or((256, 256));
    let (_, most) = limits();
    setrlimit(Resource::RLIMIT_NOFILE, most, most).ok();
    (limits().0 as usize / 2).saturating_sub(32).max(1)
}

fn identify(
    paths: &[&Path],
    owner: &Owner,
    state_dir: Option<PathBuf>,
) -> Result<Vec<io::Result<Option<Identified>>>> {
    if paths.is_empty() {
        return Ok(Vec::new());
    }
    identity::identify(paths, owner, state_dir).map_err(|error| {
        Failure::Other(format!(
            "cannot update the notes in --state-dir, so these files are not loaded: {error}"
        ))
    })
}

fn progress_of(path: &Path) -> ProgressBar {
    let style = ProgressStyle::with_template(
        "{msg} {wide_bar} {decimal_bytes} {decimal_bytes_per_sec} {eta}",
    );
    let progress = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    progress.with_message(path.display().to_string())
}

/// The outer error ends the run. The inner says why only some of this input, or none, is stored.
type Loaded = Result<io::Result<()>>;

async fn load_pipe(
    client: &Client,
    path: &Path,
    owner: &Owner,
    age_max: Duration,
    totals: &mut Totals,
) -> Loaded {
    let name = match path == "-" {
        true => "stdin".into(),
        false => identity::seed_of(path),
    };
    let calendar = owner.parsing.calendar(None);
    let encoder = Encoder::new(
        owner.service_of_lines(&name),
        owner.host.clone(),
        calendar,
        age_max,
        None,
    );
    let progress = progress_of(path);
    let grace = stop::Grace::begin();
    let lines = Lines::of_pipe(path.to_owned(), progress.clone());
    let outcome = upload(client, lines, encoder, true, totals).await;
    progress.finish_and_clear();
    if let Some(signal) = grace.end().filter(|_| outcome.is_ok()) {
        let error = outcome
            .ok()
            .and_then(io::Result::err)
            .map(|it| it.to_string());
        let stored = format!("{} stored", counted(totals.stored, "line"));
        say!(
            "{}",
            [stored]
                .into_iter()
                .chain(error)
                .chain(totals.refusal())
                .join("; ")
        );
        stop::die(signal);
    }
    outcome
}

async fn load_file(
    client: &Client,
    path: &Path,
    file: Identified,
    owner: &Owner,
    age_max: Duration,
    totals: &mut Totals,
) -> Loaded {
    // A year that a line leaves out is guessed from this, which stands still once the file is whole.
    let written = file.source.metadata.modified().ok();
    let calendar = owner.parsing.calendar(written);
    let encoder = Encoder::new(
        file.service,
        owner.host.clone(),
        calendar,
        age_max,
        Some(file.uids),
    );
    let (progress, known_before) = (progress_of(path), totals.known);
    let lines = file.source.lines(path.to_owned(), progress.clone());
    let outcome = upload(client, lines, encoder, false, totals).await;
    progress.finish_and_clear();
    if let Some(doubt) = file
        .doubt
        .and_then(|it| describe(it, totals.known - known_before))
    {
        say!("{} {doubt}", path.display());
    }
    outcome
}

fn describe(doubt: Doubt, known_lines: u64) -> Option<String> {
    let lines = |count| counted(count, "line");
    Some(match doubt {
        Doubt::TakenForNew(shared) => format!(
            "is stored as a new file, though another begins with the same {}. Such text can recur, \
             and nothing shows that this is that file. If it is a copy, they are now stored again",
            lines(shared)
        ),
        Doubt::TakenForCopy(shared) => format!(
            "is taken for a copy of a file that begins with the same {}. If those are new events, \
             send them through a pipe, or give each machine's files their own --host",
            lines(shared)
        ),
        Doubt::Unnoted(noted) if known_lines <= noted => return None,
        Doubt::Unnoted(_) => format!(
            "is taken for a copy: the node already had {} of it, more than the notes account for. \
             If they are another machine's events, give each machine its own --host",
            lines(known_lines)
        ),
    })
}

/// Every line that is read is in a request, and this ends well only once each has been answered.
async fn upload(
    client: &Client,
    lines: Lines,
    mut encoder: Encoder,
    is_pipe: bool,
    totals: &mut Totals,
) -> Loaded {
    let (sender, mut exports) = mpsc::channel(1);
    // Not one of the runtime's threads, which it would wait for at the end: this one may be waiting
    // for stdin.
    std::thread::spawn(move || {
        let send = |request: Vec<u8>, records| {
            let export = Export {
                compressed: compress(&request),
                idempotency_key: is_pipe.then(|| format!("{:032x}", rand::random::<u128>())),
                records,
            };
            (sender.blocking_send(Continue(export))).map_err(|_| io::ErrorKind::BrokenPipe.into())
        };
        let outcome = batches::cut(lines, &mut encoder, is_pipe, send);
        sender
            .blocking_send(Break((outcome, encoder.unread_times())))
            .ok();
    });

    let (mut in_flight, mut end) = (JoinSet::new(), None);
    let patience = Patience::new();
    while end.is_none() || !in_flight.is_empty() {
        tokio::select! {
            next = exports.recv(), if end.is_none() && in_flight.len() < REQUESTS_IN_FLIGHT_MAX => {
                match next.expect("the reader says when it has ended") {
                    Continue(export) => drop(in_flight.spawn(send(client.clone(), export, patience.clone()))),
                    Break(ended) => end = Some(ended),
                }
            }
            Some(sent) = in_flight.join_next() => totals.add(sent.expect("sending does not panic")?),
        }
    }
    let (outcome, unread_times) = end.expect("the loop ends with it");
    totals.unread_times += unread_times;
    Ok(outcome)
}

fn compress(request: &[u8]) -> Bytes {
    zstd::bulk::compress(request, 1)
        .expect("there is room for the output")
        .into()
}

/// When any request was last stored. Under a tenant's limit they compete, and one may wait for long.
#[derive(Clone)]
struct Patience(Arc<Mutex<Instant>>);

impl Patience {
    fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    /// Tries until `attempt` has a lasting outcome, or nothing has been stored for [`TIMEOUT`].
    async fn retry<T, F>(&self, mut attempt: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let started = Instant::now();
        let last_stored = || self.0.lock().expect("no holder panics");
        loop {
            match attempt().await {
                Err(Failure::Unavailable(_)) if started.max(*last_stored()).elapsed() < TIMEOUT => {
                }
                outcome => return outcome.inspect(|_| *last_stored() = Instant::now()),
            }
            tokio::time::sleep(RETRY_PAUSE).await
        }
    }
}

async fn send(client: Client, export: Export, patience: Patience) -> Result<Totals> {
    let key = export.idempotency_key.as_deref();
    let attempt = || client.export_logs(export.compressed.clone(), key);
    let (reply, known) = patience.retry(attempt).await?;
    let reply = ExportLogsServiceResponse::decode(reply)
        .map_err(|_| Failure::Other("the answer is not OTLP".into()))?;
    let partial = reply.partial_success.unwrap_or_default();
    let refused = partial.rejected_log_records as u64;
    Ok(Totals {
        stored: export.records.saturating_sub(refused),
        known,
        refused,
        reasons: reasons_in(&partial.error_message),
        ..Totals::default()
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
        self.known += other.known;
        self.refused += other.refused;
        self.reasons.extend(other.reasons);
    }

    fn refusal(&self) -> Option<String> {
        let reasons = self.reasons.iter().join(", or ");
        let advice = if reasons.contains("retention") {
            OLD_LINES_ADVICE
        } else {
            ""
        };
        let refused = counted(self.refused, "line");
        (self.refused > 0).then(|| format!("{refused} refused: {reasons}{advice}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_waits_for_as_long_as_others_are_being_stored() {
        let (patience, started) = (Patience::new(), Instant::now());
        let starved = patience.retry(async || Err::<(), _>(Failure::Unavailable("in debt".into())));
        let others = async {
            for _ in 0..4 {
                tokio::time::sleep(TIMEOUT / 2).await;
                patience.retry(async || Ok(())).await.unwrap();
            }
        };
        let starved = async { starved.await.map_err(|_| started.elapsed()) };
        assert_eq!(tokio::join!(starved, others).0, Err(3 * TIMEOUT));
    }
}
