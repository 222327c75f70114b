//! What a query of each class costs in CPU time.
//!
//! Answers do not say, and in a crowd the classes cannot be told apart. So when the crowd and the
//! live records have stopped, new queries are asked of one class at a time, and the nodes' CPU time
//! is divided among them, less what the nodes use when idle.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, future, stream};

use super::answer::Answer;
use super::args::Args;
use super::class::{Alone, Class};
use super::crowd::{Crowd, Sample};
use super::report::Wait;
use super::rig::Rig;
use crate::kestrel::Dice;

const SETTLE_MAX: Duration = Duration::from_secs(150);
const IDLE_TIME: Duration = Duration::from_secs(1);
/// No more of a class's queries are begun after this long.
const CLASS_TIME_MAX: Duration = Duration::from_secs(15);
/// A scan has the nodes to itself. The others mostly wait for the bucket, and so can overlap.
const AT_ONCE: usize = 4;

/// The costs, and the samples, whose answers are still to be checked.
pub async fn measure(
    args: &Args,
    rig: &Rig,
    crowd: &Arc<Crowd>,
    mut dice: Dice,
) -> Result<(Vec<Alone>, Vec<Sample>)> {
    rig.settle(SETTLE_MAX.min(args.data.settle_max)).await?;
    let (args, mut idle_before) = (&args.crowd, idle_cores(rig).await);
    let (mut costs, mut all) = (Vec::new(), Vec::new());
    for class in Class::ALL {
        let kinds = class.mix(&args.kinds);
        if kinds.is_empty() || (class == Class::Scans && args.everyday) {
            continue;
        }
        let (count, at_once) = if class == Class::Scans {
            (args.alone.div_ceil(8), 1)
        } else {
            (args.alone, AT_ONCE)
        };
        let (before, started) = (rig.node_cpu_seconds(), Instant::now());
        // Steps of the golden ratio cover the mix evenly, however soon the time runs out.
        let kind =
            |turn: usize| kinds[((turn as f64 * 0.618).fract() * kinds.len() as f64) as usize];
        let asked = stream::iter(0..count)
            .take_while(|_| future::ready(started.elapsed() < CLASS_TIME_MAX))
            .map(|turn| {
                crowd
                    .clone()
                    .ask_alone(kind(turn), Dice::new(dice.bits(), 0))
            })
            .buffer_unordered(at_once);
        let queries = asked.try_collect::<Vec<()>>().await?.len();
        let (busy_seconds, time) = (rig.node_cpu_seconds() - before, started.elapsed());
        // The lesser, since a merge may have run during either.
        let idle_after = idle_cores(rig).await;
        let cpu_seconds = busy_seconds - idle_before.min(idle_after) * time.as_secs_f64();
        idle_before = idle_after;
        let samples = crowd.take_samples();
        let waits = samples
            .iter()
            .flat_map(|sample| &sample.calls)
            .map(|call| match &call.reply {
                Ok(reply) if !matches!(reply.answer, Answer::Unfinished) => {
                    (call.answered - call.asked).as_secs_f64() * 1e3
                }
                _ => f64::INFINITY,
            });
        let longest_ms = Wait(waits.fold(0.0, f64::max));
        costs.push(Alone {
            class,
            queries,
            cpu_ms_each: (before > 0.0).then(|| cpu_seconds.max(0.0) * 1e3 / queries as f64),
            longest_ms,
        });
        all.extend(samples);
    }
    Ok((costs, all))
}

async fn idle_cores(rig: &Rig) -> f64 {
    let before = rig.node_cpu_seconds();
    tokio::time::sleep(IDLE_TIME).await;
    (rig.node_cpu_seconds() - before) / IDLE_TIME.as_secs_f64()
}
