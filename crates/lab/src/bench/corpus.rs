//! What counting one term costs on real logs, and how that grows with the rows.
//!
//! 1. Each file becomes a service. Its lines are spread evenly over `--span`, in their order.
//! 2. Words, phrases and codes are cut from lines: half from any line, and half from one line of
//!    each template, which favours the rare ones.
//! 3. A store of the first tenth of each file, and then one of all, is asked to count them, with no
//!    cache. Each search is asked with bounds that fall anywhere, again with `round`, and once more
//!    over whole hours.
//! 4. Every total is checked by searching the lines.
//!
//! The rows at unaligned edges are always read. So a search is said to read no body if, over whole
//! hours, it opens no data file.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value};
use opentelemetry_proto::tonic::logs::v1::{LogRecord, ResourceLogs, ScopeLogs};
use opentelemetry_proto::tonic::resource::v1::Resource;
use rayon::prelude::*;
use serde::Serialize;
use serde_json::{Value, json};

use super::oracle::has_token;
use super::question::Window;
use super::rig::settle;
use super::routes::quoted;
use super::search::BUCKETS;
use super::stratum::timestamp;
use super::table::parse_time;
use super::terms::Sort;
use crate::client::{Export, Fleet, Stats};
use crate::cluster::{Cluster, NodeSpec, Store};
use crate::kestrel::{self, Dice, Level, nanos};
use crate::{s3, templates};

const SORTS: [Sort; 3] = [Sort::Word, Sort::Phrase, Sort::Code];
const HOUR: i64 = 3_600_000_000_000;
const REQUEST_LINES: usize = 5_000;
const REQUESTS_IN_FLIGHT: usize = 16;

/// The flags of `stratum-lab corpus`.
#[derive(clap::Args)]
pub struct Args {
    /// Logs, with a record on each line.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The time that each log is spread over.
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    span: Duration,
    /// How many searches of each sort: words, phrases and codes.
    #[arg(long, default_value_t = 100)]
    searches: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value = "target/release/stratum")]
    binary: PathBuf,
    /// The longest to wait for compaction to settle.
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    settle_max: Duration,
    /// Also write the results to this file, as JSON.
    #[arg(long)]
    json: Option<PathBuf>,
}

/// The first lines of a file, as one service.
struct Log<'a> {
    service: String,
    lines: &'a [&'a str],
    times: Window,
}

struct Search {
    sort: Sort,
    needle: String,
    is_negated: bool,
    service: Option<String>,
    window: Window,
    is_by_service: bool,
}

/// Means over the searches of one sort in one store.
#[derive(Serialize)]
struct Costs {
    lines: usize,
    stored_bytes_per_line: f64,
    sort: String,
    searches: usize,
    megabytes: f64,
    requests: f64,
    rounded_megabytes: f64,
    share_reading_no_body: f64,
}

/// Prints a table of the costs. Fails if any count is wrong.
pub async fn run(args: Args) -> Result<()> {
    let read = |path: &PathBuf| {
        let bytes = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        anyhow::Ok(String::from_utf8_lossy(&bytes).into_owned())
    };
    let texts: Vec<String> = args.files.iter().map(read).try_collect()?;
    let lines = (texts.iter())
        .map(|text| text.lines().filter(|line| !line.is_empty()).collect_vec())
        .collect_vec();
    ensure!(
        lines.iter().all(|lines| lines.len() >= 10),
        "each log needs at least ten lines"
    );
    let end = kestrel::now();
    let times = end - nanos(args.span)..end;
    let [tenth, whole] = [10, 1].map(|divisor| {
        let logs = args.files.iter().zip(&lines).map(|(path, lines)| Log {
            service: service_of(path),
            lines: &lines[..lines.len() / divisor],
            times: times.clone(),
        });
        logs.collect_vec()
    });
    let searches = draw_searches(&tenth, args.searches, &mut Dice::new(args.seed, 0));
    let (few, many) = tokio::try_join!(
        measure(&args, &tenth, &searches),
        measure(&args, &whole, &searches)
    )?;

    println!(
        "| lines | stored bytes a line | term | searches | MB | GETs | MB, rounded | read no body | MB over a tenth's |\n\
         |--:|--:|---|--:|--:|--:|--:|--:|--:|"
    );
    let growths = few.iter().zip(&many).map(|(few, many)| {
        let growth = format!("{:.1}", many.megabytes / few.megabytes);
        (many, growth)
    });
    for (it, growth) in few.iter().map(|it| (it, String::new())).chain(growths) {
        println!(
            "| {} | {:.1} | {} | {} | {:.2} | {:.0} | {:.2} | {:.0}% | {growth} |",
            it.lines,
            it.stored_bytes_per_line,
            it.sort,
            it.searches,
            it.megabytes,
            it.requests,
            it.rounded_megabytes,
            it.share_reading_no_body * 100.0,
        );
    }
    if let Some(path) = &args.json {
        std::fs::write(path, serde_json::to_vec_pretty(&[few, many])?)?;
    }
    Ok(())
}

fn service_of(path: &Path) -> String {
    let stem = path.file_stem().unwrap_or_default();
    stem.to_string_lossy().into_owned()
}

fn draw_searches(logs: &[Log], count: usize, dice: &mut Dice) -> Vec<Search> {
    let all = logs
        .iter()
        .flat_map(|log| log.lines.iter().map(move |line| (log, *line)))
        .filter(|(_, line)| is_plain(line) || line.starts_with('{'))
        .collect_vec();
    let distinct = (all.iter().copied())
        .unique_by(|(_, line)| templates::mask(line))
        .collect_vec();
    let mut draw = |sort: Sort| {
        let lines = if dice.chance(0.5) { &all } else { &distinct };
        let (log, line) = *lines.get(dice.below(lines.len() as u64) as usize)?;
        let Window { start, end } = log.times;
        let quarter = (end - start) as u64 / 4;
        Some(Search {
            sort,
            needle: sort.cut_text(line, dice).filter(|it| is_plain(it))?,
            is_negated: dice.chance(0.15),
            service: dice.chance(0.5).then(|| log.service.clone()),
            window: start + dice.below(quarter) as i64..end - dice.below(quarter) as i64,
            is_by_service: dice.chance(0.3),
        })
    };
    // Few lines have a code, and some logs none.
    let of_sort = |sort| {
        (0..count * 1_000)
            .filter_map(|_| draw(sort))
            .take(count)
            .collect_vec()
    };
    SORTS.into_iter().flat_map(of_sort).collect()
}

/// Without escapes, colour codes or other scripts, where [`has_token`] would be too simple.
fn is_plain(text: &str) -> bool {
    text.bytes()
        .all(|byte| byte.is_ascii() && !b"\\\x1b".contains(&byte))
}

async fn measure(args: &Args, logs: &[Log<'_>], searches: &[Search]) -> Result<Vec<Costs>> {
    let bucket = s3::Server::start(s3::Config::fast())?;
    let node = NodeSpec::new("all")
        .flag("memory", "8GiB")
        .flag("cache-size", 0);
    let mut cluster = Cluster::start(&args.binary, Store::s3(bucket.endpoint()), [node]).await?;
    let fleet = cluster.fleet("all");
    store(&fleet, logs).await?;
    let stored = settle(&fleet, args.settle_max).await?;
    // Footers are kept in memory, whatever the size of the cache.
    cluster.nodes[0].terminate().await?;
    cluster.start_stopped().await?;

    let mut stats = Vec::new();
    for search in searches {
        let Window { start, end } = search.window;
        let hours = start / HOUR * HOUR..(end / HOUR + 1) * HOUR;
        let asked = [
            search.ask(&fleet, logs, start..end, false).await?,
            search.ask(&fleet, logs, start..end, true).await?,
            search.ask(&fleet, logs, hours, true).await?,
        ];
        stats.push((search.sort, asked));
    }
    let costs = |sort: Option<Sort>| {
        let own = (stats.iter())
            .filter(|it| sort.is_none_or(|sort| sort == it.0))
            .collect_vec();
        let mean = |of: fn(&[Stats; 3]) -> u64| {
            own.iter().map(|it| of(&it.1)).sum::<u64>() as f64 / own.len() as f64
        };
        Costs {
            lines: logs.iter().map(|log| log.lines.len()).sum(),
            stored_bytes_per_line: stored.bytes as f64 / stored.rows as f64,
            sort: sort.map_or("all".into(), |sort| format!("{sort:?}").to_lowercase()),
            searches: own.len(),
            megabytes: mean(|[exact, ..]| exact.bytes_read) / 1e6,
            requests: mean(|[exact, ..]| exact.requests),
            rounded_megabytes: mean(|[_, rounded, _]| rounded.bytes_read) / 1e6,
            share_reading_no_body: mean(|[.., hours]| (hours.files_read == 0).into()),
        }
    };
    let sorts = SORTS.map(Some).into_iter().chain([None]);
    Ok(sorts.map(costs).collect())
}

/// Sends the lines in order of time.
async fn store(fleet: &Fleet, logs: &[Log<'_>]) -> Result<()> {
    let requests = logs.iter().flat_map(|log| {
        let firsts = (0..log.lines.len()).step_by(REQUEST_LINES);
        firsts.map(move |first| (log, first))
    });
    let in_order = requests.sorted_by_key(|(log, first)| log.time_of(*first));
    let send = async |(log, first): (&Log, usize)| {
        let ack = fleet.send(&log.export(first)).await?;
        ensure!(ack.rejected == 0, "lines were refused: {}", ack.reason);
        Ok(())
    };
    stream::iter(in_order)
        .map(Ok)
        .try_for_each_concurrent(REQUESTS_IN_FLIGHT, send)
        .await
}

impl Log<'_> {
    fn time_of(&self, line: usize) -> i64 {
        let Window { start, end } = self.times;
        start + (end - start) / self.lines.len() as i64 * line as i64
    }

    fn export(&self, first: usize) -> Export {
        let text = |text: &str| {
            Some(AnyValue {
                value: Some(any_value::Value::StringValue(text.to_owned())),
            })
        };
        let record = |(number, line): (usize, &&str)| {
            let level = Level::ALL.into_iter().rfind(|it| line.contains(it.name()));
            LogRecord {
                time_unix_nano: self.time_of(number) as u64,
                severity_number: level.map_or(0, Level::severity_number),
                body: text(line),
                ..LogRecord::default()
            }
        };
        let lines = self.lines.iter().enumerate().skip(first);
        let service = KeyValue {
            key: "service.name".into(),
            value: text(&self.service),
            ..KeyValue::default()
        };
        let resource_logs = vec![ResourceLogs {
            resource: Some(Resource {
                attributes: vec![service],
                ..Resource::default()
            }),
            scope_logs: vec![ScopeLogs {
                log_records: lines.take(REQUEST_LINES).map(record).collect(),
                ..ScopeLogs::default()
            }],
            ..ResourceLogs::default()
        }];
        Export::logs(&ExportLogsServiceRequest { resource_logs })
    }
}

impl Search {
    async fn ask(
        &self,
        fleet: &Fleet,
        logs: &[Log<'_>],
        window: Window,
        round: bool,
    ) -> Result<Stats> {
        let service = self.service.iter();
        let service = service.map(|name| format!("service:{} ", quoted(name)));
        let sign = if self.is_negated { "-" } else { "" };
        let mut request = json!({
            "query": format!("{}{sign}{}", service.format(""), quoted(&self.needle)),
            "from": timestamp(window.start),
            "to": timestamp(window.end),
            "round": round,
        });
        let route = if self.is_by_service {
            (request["field"], request["limit"]) = ("service".into(), 1_000.into());
            "/api/v1/search/values"
        } else {
            request["buckets"] = BUCKETS.into();
            "/api/v1/search/histogram"
        };
        let answer = fleet.retry(|node| node.search(route, &request)).await?;
        let (total, window) = read_total(&answer).context("the answer lacks a field")?;
        let [least, most] = tokio::task::block_in_place(|| self.count(logs, &window));
        ensure!(
            (least..=most).contains(&total),
            "WRONG: {request} counts {total}, not {least} to {most}"
        );
        Ok(serde_json::from_value(answer["stats"].clone())?)
    }

    /// The least and the most: a line that is not plain, but has the needle's text, may go either
    /// way.
    fn count(&self, logs: &[Log], window: &Window) -> [u64; 2] {
        let lower = self.needle.to_lowercase();
        let judge = |line: &str| {
            if !is_plain(line) && line.replace('\\', "").to_lowercase().contains(&lower) {
                return [0, 1];
            }
            [(has_token(line, &self.needle) != self.is_negated).into(); 2]
        };
        logs.par_iter()
            .filter(|log| self.service.iter().all(|it| *it == log.service))
            .flat_map(|log| {
                let lines = log.lines.par_iter().enumerate();
                lines.filter(|(number, _)| window.contains(&log.time_of(*number)))
            })
            .map(|(_, line)| judge(line))
            .reduce(|| [0, 0], |a, b| [a[0] + b[0], a[1] + b[1]])
    }
}

fn read_total(answer: &Value) -> Option<(u64, Window)> {
    let time = |key: &str| parse_time(answer[key].as_str()?);
    let total = match answer["values"].as_array() {
        Some(values) => values.iter().map(|it| it["count"].as_u64()).sum(),
        None => answer["total"].as_u64(),
    };
    Some((total?, time("from")?..time("to")?))
}
