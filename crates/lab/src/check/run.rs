//! One run from start to end: calm, faults with a recovery after each, and a last audit. It leaves
//! a history.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;

use super::args::Args;
use super::history::{Event, Recorder, Sample, Settings};
use super::load::{Load, Target, sleep};
use super::plan::{FaultKind, Scenario};
use super::rig::Rig;

pub const HISTORY: &str = "history.jsonl";
/// Before the first fault, when nothing excuses an outage or a partial answer.
const CALM_S: f64 = 10.0;
/// Of a busy spell, before its first fault. A server that goes by a moving rate has noticed by then.
const BUSY_S: f64 = 30.0;
/// Far beyond any lease or backoff.
const RECOVERY_S_MAX: f64 = 90.0;

pub async fn run(args: &Args, seed: u64, dir: &Path) -> anyhow::Result<()> {
    if !args.nodes.is_empty() {
        return record_only(args, seed, dir).await;
    }
    let rig = Rig::start(args, dir).await?;
    let load = start_load(args, seed, dir, rig.targets()?).await?;
    let script = async {
        if args.alerts {
            load.start_watching().await?;
        }
        tokio::select! {
            injected = inject(args, &rig, &load) => injected?,
            never = rig.keep_backing_up(&load), if args.backups => never,
        }
        load.stop().await;
        if let Some(webhook) = &rig.webhook {
            load.end_watching(webhook).await;
        }
        if args.removals {
            load.audit_removals().await;
        }
        if args.backups {
            rig.back_up_at_last(&load).await;
        }
        take_stock(args, &rig, &load, dir).await?;
        last_audit(&load).await;
        Ok(())
    };
    let result =
        tokio::select! { result = script => result, failure = rig.watch(&load) => failure };
    load.stop().await;
    result
}

async fn start_load(
    args: &Args,
    seed: u64,
    dir: &Path,
    targets: Vec<Target>,
) -> anyhow::Result<Arc<Load>> {
    let recorder = Recorder::create(&dir.join(HISTORY))?;
    let settings = Settings {
        seed,
        scenario: args.scenario,
        epoch_ns: recorder.epoch_ns,
        retention_s: args.retention.as_secs_f64(),
        snapshot_lifetime_s: args.snapshot_lifetime.as_secs_f64(),
        stale_limit_s: args.stale_limit().as_secs_f64(),
        memory_bytes: args.memory.as_u64(),
        record_only: !args.nodes.is_empty(),
        has_tenants: args.has_tenants(),
    };
    let load = Load::new(recorder, settings, targets);
    let rows = load
        .status_of_all_tenants()
        .await
        .context("no node gives its status to the keys of keys.toml")?
        .rows;
    ensure!(
        rows == 0,
        "the store holds {rows} rows, which would be taken for invented ones: use an empty store"
    );
    load.start(args.rate);
    if args.removals {
        ensure!(
            args.has_tenants(),
            "this scenario has no tenant for --removals"
        );
        load.start_removals();
    }
    if args.shippers {
        load.start_shipping();
    }
    if args.id_window.is_some() && args.scenario == Scenario::Accidents {
        load.start_late_repeats(2.0);
    }
    Ok(load)
}

async fn inject(args: &Args, rig: &Rig, load: &Arc<Load>) -> anyhow::Result<()> {
    sleep(if args.scenario == Scenario::Soak {
        args.duration.as_secs_f64()
    } else {
        CALM_S
    })
    .await;
    if !recover(rig, load).await {
        return Ok(());
    }
    if args.scenario != Scenario::Retries {
        return strike_all(args, rig, load).await;
    }
    for calm in [*args.duration, Duration::ZERO] {
        let faults = async {
            sleep(BUSY_S).await;
            strike_all(args, rig, load).await
        };
        load.while_busy(faults).await?;
        sleep(calm.as_secs_f64()).await;
    }
    Ok(())
}

async fn strike_all(args: &Args, rig: &Rig, load: &Arc<Load>) -> anyhow::Result<()> {
    for (turn, mut episode) in args.episodes(load.settings.seed).into_iter().enumerate() {
        if (args.stop_after).is_some_and(|it| load.recorder.now() > it.as_secs_f64()) {
            break;
        }
        if let Some(step) = turn.checked_sub(2).filter(|_| args.upgrade_from.is_some()) {
            rig.upgrade(step, load).await?;
            if !recover(rig, load).await {
                break;
            }
        }
        if args.removals && turn == 1 {
            load.set_rule().await;
        }
        if turn % 10 == 0 {
            rig.remember_caches();
        }
        if !rig.can_fill_disks()
            && episode
                .iter()
                .any(|(kind, _)| *kind == FaultKind::FullCache)
        {
            load.recorder.record(Event::Note(
                "FullCache was left out: mounting a tmpfs is not permitted here".into(),
            ));
            episode.retain(|(kind, _)| *kind != FaultKind::FullCache);
        }
        let kinds: Vec<_> = episode.iter().map(|(kind, _)| kind).collect();
        let (seed, now, acked) = (
            load.settings.seed,
            load.recorder.now(),
            load.acked_records(),
        );
        eprintln!("seed {seed} at {now:.0} s, {acked} records acked: {kinds:?}");
        try_join_all(
            episode
                .iter()
                .map(|(kind, seed)| rig.strike(load, *kind, *seed, episode.len() == 1)),
        )
        .await?;
        if !recover(rig, load).await {
            break;
        }
    }
    Ok(())
}

/// Waits until every node is ready and every server has acked and answered, and returns whether
/// that happened.
async fn recover(rig: &Rig, load: &Load) -> bool {
    let healed = load.recorder.now();
    let stuck = loop {
        sleep(0.1).await;
        let (idle, unready) = (load.idle_since(healed), rig.unready().await);
        if idle.is_empty() && unready.is_empty() {
            break None;
        } else if load.recorder.now() > healed + RECOVERY_S_MAX {
            break Some(format!(
                "nodes {idle:?} do not both ack and answer, and nodes {unready:?} are not ready"
            ));
        }
    };
    let recovered = stuck.is_none();
    load.recorder.record(Event::Recovery {
        at: load.recorder.now(),
        stuck,
    });
    recovered
}

/// Waits for compaction and collection to finish, and compares the bucket with the catalog.
async fn take_stock(args: &Args, rig: &Rig, load: &Load, dir: &Path) -> anyhow::Result<()> {
    let deadline = load.recorder.now() + (args.collection_delay() + *args.settle).as_secs_f64();
    let mut last = None;
    // The watch needs a moment to see the deletions of a short run.
    sleep(6.0).await;
    while load.recorder.now() < deadline {
        last = rig.inventory(load).await?.or(last);
        let settled = last
            .as_ref()
            .filter(|last| last.balances() && last.status.compaction_backlog == 0);
        if let Some(settled) = settled
            && let Some(verification) = rig.verify(load, settled).await?
        {
            load.recorder.record(Event::Verified(verification));
            break;
        }
        sleep(2.0).await;
    }
    std::fs::write(dir.join("objects.txt"), rig.listing().await?)?;
    load.recorder.record(Event::Inventory(
        last.context("the catalog never stood still")?,
    ));
    Ok(())
}

async fn last_audit(load: &Load) {
    load.recorder.record(Event::Quiet {
        at: load.recorder.now(),
    });
    load.audit(0, None).await;
}

/// Faults must have ended by the end of `--duration`. Nodes may stay away, as long as one serves.
async fn record_only(args: &Args, seed: u64, dir: &Path) -> anyhow::Result<()> {
    let target = |(at, url): (usize, &String)| {
        Target::new(
            url,
            args.grpc_nodes.get(at).cloned(),
            *args.query_timeout_max,
        )
    };
    let load = start_load(
        args,
        seed,
        dir,
        args.nodes
            .iter()
            .enumerate()
            .map(target)
            .collect::<Result<_, _>>()?,
    )
    .await?;
    let end = args.duration.as_secs_f64();
    let none_serves = || load.idle_since(end).len() == args.nodes.len();
    while none_serves() && load.recorder.now() < end + RECOVERY_S_MAX {
        let status = load.status().await;
        load.recorder.record(Event::Sampled(Sample {
            at: load.recorder.now(),
            status,
            ..Sample::default()
        }));
        sleep(1.0).await;
    }
    let stuck = none_serves().then(|| "no node both acks and answers".into());
    load.recorder.record(Event::Recovery {
        at: load.recorder.now(),
        stuck,
    });
    load.recorder.record(Event::Note(
        "faults, memory and the bucket were not seen".into(),
    ));
    load.stop().await;
    last_audit(&load).await;
    Ok(())
}
