//! When a rule would have fired, by the same evaluations as if it had been saved.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::{Nanos, Tenant};
use stratum_saved::AlertRule;
use tokio::time::timeout;

use super::crossings::{CROSSINGS_MAX, crossings};
use crate::{
    eval::{
        memory::{Budget, Reservation},
        reading::Readings,
        rule::{Rule, question},
        state::RuleState,
        table::Table,
    },
    node::{Node, SearchError},
    run::many_groups::Answer,
    status::{ShownAlert, name_tenant},
};

const SAMPLES_MAX: i64 = 120;
/// Of the windows between those, which are evaluated while a group waits for the rule's `for`.
const BETWEEN_MAX: usize = 480;
/// For finding the [`crossings`]. The samples do without the rest, where a whole range takes longer to read.
const CROSSINGS_TIMEOUT: Duration = Duration::from_secs(5);
const SEARCHES_MAX: usize = 4;
const ALERTS_MAX: usize = 500;
/// Enough for as many series and alerts as one rule may have, unless their labels are long.
const STATE_BYTES_MAX: usize = 32 << 20;

#[derive(Serialize, JsonSchema)]
pub struct Preview {
    /// The first 500, by their beginnings.
    alerts: Vec<ShownAlert>,
    /// There would have been more, or may have been: not every window could be evaluated that `for` depends on,
    /// or in which the measure may cross a limit.
    more: bool,
    /// The time between two of its samples. It is a multiple of `every`, so that there are about 120 at most.
    step_ms: i64,
}

/// Evaluates the windows that end from `from` up to `to`.
pub async fn preview(
    node: &dyn Node,
    tenant: Tenant,
    rule: AlertRule,
    from: Nanos,
    to: Nanos,
) -> Result<Preview, SearchError> {
    let rule = &Rule::unsaved(tenant, rule);
    let every = rule.every();
    let step = every * ((to - from - 1) / every / SAMPLES_MAX + 1);
    // Those after `from`, up to `to`.
    let multiples = |from: Nanos, to: Nanos, step: Nanos| {
        (from.div_euclid(step) + 1..=to.div_euclid(step)).map(move |it| it * step)
    };
    let (mut ends, mut has_gaps) = (BTreeSet::from_iter(multiples(from - 1, to, step)), false);
    if step > every {
        ends.extend(multiples(from - 1, to, every).next());
        let mut found = BTreeSet::new();
        let search = crossings(node, rule, from - 1, to, &mut found);
        has_gaps = timeout(CROSSINGS_TIMEOUT, search).await != Ok(Some(()));
        ends.extend(found.into_iter().take(CROSSINGS_MAX));
    }
    let tables = |ends: Box<dyn Iterator<Item = Nanos> + Send>| {
        let ask = move |end| async move {
            Answer::to(node, question(&[rule], end))
                .await
                .map(|it| (end, it))
        };
        stream::iter(ends).map(ask).buffered(SEARCHES_MAX).boxed()
    };
    let mut memory = Reservation::new(Budget::new(STATE_BYTES_MAX));
    let mut evaluate = |state: &mut RuleState, end, table: Table| {
        state.evaluate(
            rule,
            &Readings::new(&table, rule).of(rule),
            end,
            &mut memory,
        );
        memory.resize(state.bytes());
    };
    let (mut state, mut samples) = (
        RuleState::default(),
        tables(Box::new(ends.clone().into_iter())),
    );
    let mut evaluated_between = 0;
    while state.ended.len() <= ALERTS_MAX
        && let Some((end, answer)) = samples.try_next().await?
    {
        let table = answer
            .with_groups(node, rule, || state.groups(rule))
            .await?;
        evaluate(&mut state, end, table);
        let before_next = ends.range(end + 1..).next().map_or(to, |it| it - every);
        let mut between = tables(Box::new(multiples(end, before_next, every)));
        while state.pending().next().is_some()
            && let Some((end, answer)) = between.try_next().await?
        {
            let table = answer
                .with_groups(node, rule, || state.groups(rule))
                .await?;
            evaluate(&mut state, end, table);
            evaluated_between += 1;
            if evaluated_between > BETWEEN_MAX {
                state.forget_pending();
                has_gaps = true;
            }
        }
    }
    let all = state.alerts().sorted_by_key(|it| it.began);
    let more = has_gaps || all.len() > ALERTS_MAX;
    let mut alerts = all.take(ALERTS_MAX).map(ShownAlert::from).collect_vec();
    name_tenant(&mut alerts, &rule.tenant);
    Ok(Preview {
        more,
        alerts,
        step_ms: step / 1_000_000,
    })
}
