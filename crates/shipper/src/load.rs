//! Loads files and pipes to their ends, one after the other.

use std::{
    collections::HashSet,
    io,
    ops::ControlFlow::{Break, Continue},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use indicatif::{ProgressBar, ProgressStyle};
use itertools::Itertools;
use stratum_cli::{
    client::Takes,
    failure::{Failure, Result},
    output::counted,
    say,
};
use tokio::{
    sync::mpsc,
    task::{JoinSet, spawn_blocking},
};

use super::{
    batches,
    file_identity::{self, Context, Identified, LoadState, Verdict},
    kubelet::Container,
    request::{Encoder, Request},
    setup::{Setup, raise_open_files_limit, state_failure},
    source::{Lines, Source},
    stop,
    upload::{Export, REQUESTS_IN_FLIGHT_MAX, Retries, Totals, compress},
};

/// A file that rotation may be making is judged once it has stood still for so long.
const SETTLING: Duration = Duration::from_secs(2);
const SETTLING_PAUSE: Duration = Duration::from_millis(500);

struct Load {
    setup: Setup,
    /// Of the logs that the node accepts.
    takes: Takes,
    totals: Totals,
}

/// The outer error ends the run. The inner says why only some of this input, or none, is stored.
type Loaded = Result<io::Result<()>>;

pub async fn run(paths: &[PathBuf], setup: Setup) -> Result<()> {
    // Uploads are patient, but a wrong --url should show at once.
    let has_files = !paths.iter().all(|path| is_pipe(path));
    let key = (!has_files).then_some("");
    let probe = || setup.client.probe_exports(compress(&[]), key);
    let takes = match probe().await? {
        Ok(takes) => takes,
        Err(_) => Retries::new().retry(|| async { probe().await? }).await?,
    };
    let mut load = Load {
        setup,
        takes,
        totals: Totals::default(),
    };
    // Each file is open until it is loaded.
    let files_at_once = raise_open_files_limit();
    let mut unread = 0;
    for paths in paths.chunks(files_at_once) {
        let are_pipes = paths.iter().map(|path| is_pipe(path)).collect_vec();
        let named = paths.iter().zip(&are_pipes).filter(|it| !it.1);
        let named = named.map(|it| it.0.as_path()).collect_vec();
        let mut files = (load.identify(&named).map_err(state_failure)?).into_iter();
        for (path, is_pipe) in paths.iter().zip(are_pipes) {
            let outcome = match (!is_pipe).then(|| files.next()).flatten() {
                None => load.pipe(path).await?,
                Some(Ok(Some(file))) => load.file(path, file).await?,
                Some(nothing_to_send) => nothing_to_send.map(drop),
            };
            if let Err(error) = outcome {
                say!("{}: {error}", path.display());
                unread += 1;
            }
        }
    }
    let totals = load.totals;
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

/// For each of `paths`: its file, or `None` if that is empty or an earlier path leads to it too, or why
/// it cannot be read. It fails as a whole if the load state cannot be kept up.
fn identify(
    paths: &[&Path],
    state: &mut LoadState,
) -> io::Result<Vec<io::Result<Option<Identified>>>> {
    let mut outcomes = paths.iter().map(|_| Ok(None)).collect_vec();
    let context = Context {
        settling: SETTLING,
        ..Context::default()
    };
    // By their places among `paths`, and with what each was at the last try.
    let mut undecided = (0..paths.len())
        .map(|at| (at, None::<Source>))
        .collect_vec();
    loop {
        let mut transaction = state.begin()?;
        let (mut opened, mut inodes) = (Vec::new(), HashSet::new());
        for (at, earlier) in undecided.drain(..) {
            match earlier.map_or_else(|| Source::open(paths[at]), Source::reopen) {
                Ok(it) if !inodes.insert((it.metadata.dev(), it.metadata.ino())) => {}
                Ok(source) => opened.push((at, source)),
                Err(error) => outcomes[at] = Err(error),
            }
        }
        let files = (opened.iter()).map(|(at, source)| (source.clone(), paths[*at].to_owned()));
        let verdicts = file_identity::identify(&mut transaction, files.collect(), &context);
        transaction.commit(true)?;
        for ((at, source), verdict) in opened.into_iter().zip(verdicts) {
            match verdict {
                Ok(Verdict::Identified(file)) => outcomes[at] = Ok(Some(*file)),
                Ok(Verdict::Empty) => {}
                Ok(Verdict::Unsettled) => undecided.push((at, Some(source))),
                Err(error) => outcomes[at] = Err(error),
            }
        }
        if undecided.is_empty() {
            return Ok(outcomes);
        }
        thread::sleep(SETTLING_PAUSE);
    }
}

fn progress_of(path: &Path) -> ProgressBar {
    let style = ProgressStyle::with_template(
        "{msg} {wide_bar} {decimal_bytes} {decimal_bytes_per_sec} {eta}",
    );
    let progress = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    progress.with_message(path.display().to_string())
}

impl Load {
    fn identify(&self, paths: &[&Path]) -> io::Result<Vec<io::Result<Option<Identified>>>> {
        if paths.is_empty() {
            return Ok(Vec::new());
        }
        identify(paths, &mut self.setup.load_state()?)
    }

    async fn pipe(&mut self, path: &Path) -> Loaded {
        let Setup { owner, parsing, .. } = &self.setup;
        let name = if path == "-" {
            Path::new("stdin")
        } else {
            path
        };
        let service = owner.service_of_lines(&file_identity::original_name_of(name));
        let calendar = parsing.calendar(None);
        let mut encoder = Encoder::new(
            service,
            owner.host.clone(),
            calendar,
            self.takes.age_max,
            None,
        );
        encoder.sends_unnamed_texts = self.takes.texts_of_pipes;
        let progress = progress_of(path);
        let grace = stop::Grace::begin();
        let lines = Lines::of_pipe(path.to_owned(), progress.clone());
        let outcome = self.upload(name, lines, encoder, true, progress).await;
        if let Some(signal) = grace.end().filter(|_| outcome.is_ok()) {
            let error = outcome.ok().and_then(io::Result::err);
            let stored = format!("{} stored", counted(self.totals.stored, "line"));
            let problems =
                (error.map(|it| it.to_string()).into_iter()).chain(self.totals.refusal());
            say!("{}", [stored].into_iter().chain(problems).join("; "));
            stop::die(signal);
        }
        outcome
    }

    async fn file(&mut self, path: &Path, file: Identified) -> Loaded {
        file.tell_if_repeated(path);
        // A year that a line leaves out is guessed from this, which stands still once the file is whole.
        let written = file.source.metadata.modified().ok();
        let container = Container::of_log(path);
        let mut encoder =
            self.setup
                .encoder_of(&file.known, container, written, self.takes.age_max);
        encoder.look_ahead_in(&file.source);
        let progress = progress_of(path);
        let lines = file.source.lines(path.to_owned(), progress.clone());
        self.upload(path, lines, encoder, false, progress).await
    }

    /// Every line that is read is in a request, and this ends well only once each has been answered.
    async fn upload(
        &mut self,
        name: &Path,
        lines: Lines,
        mut encoder: Encoder,
        is_pipe: bool,
        progress: ProgressBar,
    ) -> Loaded {
        let (sender, mut requests) = mpsc::channel(1);
        // Not one of the runtime's threads, which it would wait for at the end: this one may be waiting
        // for stdin.
        thread::spawn(move || {
            let send = |request| {
                (sender.blocking_send(Continue(request)))
                    .map_err(|_| io::ErrorKind::BrokenPipe.into())
            };
            let outcome = batches::cut(lines, &mut encoder, is_pipe, send);
            (sender.blocking_send(Break((outcome, encoder.unread_times())))).ok();
        });

        let mut in_flight = JoinSet::<Result<Totals>>::new();
        let (mut end, retries) = (None, Retries::new());
        let send = |request: Request| {
            let (client, retries) = (self.setup.client.clone(), retries.clone());
            let records = request.records();
            let export = spawn_blocking(move || Export::new(&request.encode(), records, is_pipe));
            async move {
                let export = export.await.expect("encoding does not panic");
                retries.retry(|| export.send(&client)).await
            }
        };
        while end.is_none() || !in_flight.is_empty() {
            let has_room = in_flight.len() < REQUESTS_IN_FLIGHT_MAX;
            tokio::select! {
                next = requests.recv(), if end.is_none() && has_room => {
                    match next.expect("the reader says when it has ended") {
                        Continue(request) => drop(in_flight.spawn(send(request))),
                        Break(ended) => end = Some(ended),
                    }
                }
                Some(sent) = in_flight.join_next() => {
                    let sent = sent.expect("sending does not panic");
                    self.totals.add(sent.inspect_err(|_| progress.finish_and_clear())?);
                }
            }
        }
        progress.finish_and_clear();
        let (outcome, unread_times) = end.expect("the loop ends with it");
        super::parsing::announce_unread_times(name, unread_times);
        Ok(outcome)
    }
}
