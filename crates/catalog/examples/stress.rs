//! Loads a running cluster's catalog with made-up entries, to measure it without the cost of real
//! files.
//!
//! ```text
//! stress STORE fill ENTRIES TRACE..  adds 30 settled days, with no index part where these traces would be looked up
//! stress STORE ids COUNT             stores request ids spread over the last day
//! stress STORE commit RATE SECONDS [LATE_SECONDS]
//!                                    commits ten ids at a time, a tenth up to a day late; prints waits and pauses
//! stress STORE blocks RATE FROM TO   holds and commits the ids of blocks that state these Unix times: those of
//!                                    the past at once, and the rest when due. A second run is a storm of retries
//! stress STORE read                  loads the list of files, and times snapshots and look-ups
//! ```
//!
//! The entries name objects that do not exist, so use a store that you will throw away.
#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::{
    error::Error,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, TryStreamExt, stream};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_catalog::{Catalog, CommitOutcome, Config, Result};
use stratum_dedup::{Id, IdKind, Ids, Receipt};
use stratum_format::Key;
use stratum_model::{
    DAY, Entry, HOUR, Kind, MINUTE, Nanos, Part, SECOND, ServiceRange, Signal, Tenant, TimeRange,
    TraceId,
};
use stratum_store::Store;
use tokio_util::sync::CancellationToken;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let arguments: Vec<_> = arguments.iter().map(String::as_str).collect();
    let (store, command) = arguments.split_first().ok_or("see the top of stress.rs")?;
    let (began, config) = (
        Instant::now(),
        Config {
            may_lead: false,
            checks_uploads: false,
            holds_files: command == ["read"],
            ..Config::default()
        },
    );
    let catalog = Catalog::start(Store::open(store)?, config, CancellationToken::new()).await?;
    catalog.ready().await;
    println!("ready in {:.2?}", began.elapsed());
    match command {
        ["fill", entries, traces @ ..] => {
            let position = |hex: &&str| Some(Key::of_trace(TraceId::from_hex(hex)?).position());
            fill(
                &catalog,
                entries.parse()?,
                traces
                    .iter()
                    .map(position)
                    .collect::<Option<_>>()
                    .ok_or("bad trace")?,
            )
            .await?;
        }
        ["ids", count] => store_ids(&catalog, count.parse()?).await?,
        ["commit", rate, seconds, late @ ..] => {
            let late_max = late
                .first()
                .map(|late| late.parse::<Nanos>())
                .transpose()?
                .map_or(DAY, |late| late * SECOND);
            commit(&catalog, rate.parse()?, seconds.parse()?, late_max).await?;
        }
        ["blocks", rate, from, to] => {
            blocks(&catalog, rate.parse()?, from.parse()?..to.parse()?).await?
        }
        ["read"] => read(&catalog).await?,
        _ => return Err("see the top of stress.rs".into()),
    }
    Ok(())
}

fn entry(catalog: &Catalog, age: Nanos) -> Result<Entry> {
    let service = format!("~made-up-service-{}", rand::random_range(0..3000));
    Ok(Entry {
        object: catalog.new_object(&Tenant::default(), Kind::Data)?,
        signal: Signal::Logs,
        bytes: 512 << 20,
        rows: 16 << 20,
        times: TimeRange::window(catalog.clock()?.now - age, 5 * MINUTE).into(),
        services: ServiceRange::new(&service, &service),
        part: Part::WHOLE,
        merges: u8::MAX,
        covered: true,
        summarized: false,
        class: None,
        purge: None,
        token_version: stratum_model::token::VERSION,
        key_layout: None,
        rederiving: None,
        setback: None,
        group_bytes: 0,
        nested_keys: Default::default(),
        late: None,
        oldest_input: Default::default(),
        footer: Default::default(),
    })
}

/// Each day and signal has an index in 4,096 parts. The rest are full files, of services that no
/// real row has.
async fn fill(catalog: &Catalog, entries: i64, spared: Vec<u32>) -> Result<()> {
    let (now, files) = (catalog.clock()?.now, entries / 60 - 4096);
    for (day, signal) in (0..30)
        .rev()
        .flat_map(|day| Signal::ALL.map(|signal| (day, signal)))
    {
        let times = TimeRange::window(now - day * DAY, DAY).intersection(TimeRange::until(now));
        let file = |number| {
            let age = now - times.min - (times.max - times.min) / files * number;
            Ok(Entry {
                signal,
                ..entry(catalog, age)?
            })
        };
        let index = |part| {
            let object = catalog.new_object(&Tenant::default(), Kind::Index)?;
            Ok(Entry {
                object,
                signal,
                times: times.into(),
                part,
                covered: false,
                summarized: false,
                ..entry(catalog, 0)?
            })
        };
        let parts = Part::WHOLE
            .divide(4096)
            .filter(|part| !spared.iter().any(|position| part.contains(*position)));
        let entries: Vec<Entry> = (0..files)
            .map(file)
            .chain(parts.map(index))
            .collect::<Result<_>>()?;
        let add = async |entries: &[Entry]| catalog.swap(Vec::new(), entries.into()).await;
        futures::future::try_join_all(entries.chunks(5000).map(add)).await?;
    }
    Ok(())
}

async fn store_ids(catalog: &Catalog, count: i64) -> Result<()> {
    let (commits, first) = (count / 5000, catalog.clock()?.now - DAY);
    let store = async |number| {
        let requests = requests((0..5000).map(|_| first + DAY / commits * number));
        catalog.commit(entry(catalog, 0)?, requests).await.map(drop)
    };
    stream::iter(0..commits)
        .map(store)
        .buffer_unordered(16)
        .try_collect()
        .await
}

async fn commit(catalog: &Catalog, rate: u32, seconds: u32, late_max: Nanos) -> Result<()> {
    let began = Instant::now();
    let commit_one = async |number: u32| {
        let due = began + Duration::from_secs(number.into()) / rate;
        tokio::time::sleep_until(due.into()).await;
        let now = catalog.clock()?.now;
        let age = || {
            if rand::random_bool(0.1) {
                rand::random_range(0..late_max)
            } else {
                0
            }
        };
        let requests = requests((0..10).map(|_| now - age()));
        let sent = Instant::now();
        let outcome = catalog.commit(entry(catalog, 0)?, requests).await?;
        assert!(
            matches!(outcome, CommitOutcome::Committed(_)),
            "{outcome:?}"
        );
        Ok((began.elapsed(), sent.elapsed()))
    };
    // Like 500 ingesters, each with a commit for logs and one for spans.
    let done: Vec<_> = stream::iter(0..rate * seconds)
        .map(commit_one)
        .buffer_unordered(1000)
        .try_collect()
        .await?;
    report_commits(done, began);
    Ok(())
}

fn requests(times: impl Iterator<Item = Nanos>) -> Arc<Ids> {
    let mut ids = Ids::default();
    ids[IdKind::Request] = times
        .map(|time| {
            (
                Id {
                    time,
                    hash: rand::random(),
                },
                Some(receipt(time)),
            )
        })
        .collect();
    Arc::new(ids)
}

fn receipt(newest_row: Nanos) -> Receipt {
    Receipt {
        newest_row,
        ..Receipt::default()
    }
}

/// The ids of a batch that was flushed at `now`, always the same: 20 blocks to a request, 1% of
/// them up to three hours late, and 1% up to ten minutes early.
fn batch(now: Nanos, blocks: i64) -> Arc<Ids> {
    let mut random = SmallRng::seed_from_u64(now as u64);
    let mut item = |kind| {
        let ages = match random.random_range(0..100) {
            0 => 0..3 * HOUR,
            1 => -10 * MINUTE..0,
            _ => 0..2 * SECOND,
        };
        let (time, hash) = (now - random.random_range(ages), random.random());
        match kind {
            IdKind::Request => (Id { time, hash }, Some(receipt(time))),
            _ => (
                Id {
                    time: time >> 26,
                    hash,
                },
                Some(receipt(time)),
            ),
        }
    };
    let counts = [blocks / 20, blocks, 0];
    Arc::new(Ids::from_fn(|kind| {
        (0..counts[kind as usize]).map(|_| item(kind)).collect()
    }))
}

async fn blocks(catalog: &Catalog, rate: i64, seconds: Range<i64>) -> Result<()> {
    const BATCHES_PER_SECOND: i64 = 25;
    let (began, start) = (Instant::now(), catalog.clock()?.now);
    let flush = async |number: i64| {
        let time = number * (SECOND / BATCHES_PER_SECOND);
        tokio::time::sleep_until(
            (began + Duration::from_nanos((time - start).max(0) as u64)).into(),
        )
        .await;
        let (ids, holder, sent) = (
            batch(time, rate / BATCHES_PER_SECOND),
            catalog.new_holder(),
            Instant::now(),
        );
        // As an ingester does, it goes on without an answer at first.
        let mut known = catalog
            .hold(holder.clone(), ids.clone(), Duration::from_secs(1))
            .await;
        let was_new = loop {
            if known.is_ok_and(|known| known.stored == *ids) {
                break false;
            }
            if let CommitOutcome::Committed(_) = catalog.commit_ids(ids.clone()).await? {
                break true;
            }
            known = catalog
                .hold(holder.clone(), ids.clone(), Duration::from_secs(4))
                .await;
        };
        Ok(((began.elapsed(), sent.elapsed()), was_new))
    };
    let batches =
        stream::iter(seconds.start * BATCHES_PER_SECOND..seconds.end * BATCHES_PER_SECOND);
    let (done, were_new): (Vec<_>, Vec<bool>) = batches
        .map(flush)
        .buffer_unordered(64)
        .try_collect()
        .await?;
    let new = were_new.iter().filter(|&&was_new| was_new).count();
    println!("{new} batches were new, and {} known", done.len() - new);
    report_commits(done, began);
    Ok(())
}

/// Takes when each ended, and how long it took.
fn report_commits(done: Vec<(Duration, Duration)>, began: Instant) {
    for pair in done
        .windows(2)
        .filter(|pair| pair[1].0 - pair[0].0 > Duration::from_secs(1))
    {
        println!(
            "no commit for {:.2?} from {:.1?}",
            pair[1].0 - pair[0].0,
            pair[0].0
        );
    }
    println!(
        "{:.0} commits/s",
        done.len() as f64 / began.elapsed().as_secs_f64()
    );
    report("commit", done.into_iter().map(|(_, wait)| wait).collect());
}

async fn read(catalog: &Catalog) -> Result<()> {
    let (mut snapshots, mut lookups, mut found) = (Vec::new(), Vec::new(), 0);
    for _ in 0..1000 {
        let began = Instant::now();
        let snapshot = catalog.snapshot(None).await?;
        snapshots.push(began.elapsed());
        let times = TimeRange::window(
            catalog.clock()?.now - rand::random_range(0..29 * DAY),
            15 * MINUTE,
        );
        let began = Instant::now();
        found += snapshot
            .entries(&Tenant::default(), Signal::Logs, Kind::Data, times)
            .count();
        lookups.push(began.elapsed());
    }
    report("snapshot", snapshots);
    report(
        &format!(
            "finding {} entries of {}",
            found / 1000,
            catalog.status().await.totals.files
        ),
        lookups,
    );
    Ok(())
}

fn report(what: &str, mut waits: Vec<Duration>) {
    waits.sort();
    println!(
        "{what}: p50 {:.2?}, p99 {:.2?}",
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100]
    );
}
