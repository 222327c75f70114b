//! When a rule would have fired, by the same evaluations as if it had been saved.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::{Nanos, Tenant};
use stratum_saved::AlertRule;

use crate::{
    group::{Rule, evaluate},
    node::{Node, SearchError},
    quota::{Quota, Reservation},
    reading::Readings,
    state::GroupState,
    status::ShownAlert,
};

const EVALUATIONS_MAX: i64 = 120;
const SEARCHES_MAX: usize = 6;
const ALERTS_MAX: usize = 500;

#[derive(Serialize, JsonSchema)]
pub struct Preview {
    /// The first 500, by their beginnings.
    alerts: Vec<ShownAlert>,
    /// There would have been more.
    more: bool,
    /// The time between two of its evaluations. It is a multiple of `every`, so that there are about 120 at most.
    step_ms: i64,
}

/// Judges the windows that end from `from` up to `to`.
pub async fn preview(
    node: &dyn Node,
    tenant: Tenant,
    rule: AlertRule,
    from: Nanos,
    to: Nanos,
) -> Result<Preview, SearchError> {
    let step = rule.every.0 * ((to - from - 1) / rule.every.0 / EVALUATIONS_MAX + 1);
    let rules = &[Arc::new(Rule::new(tenant, String::new(), from, rule))];
    let ends = ((from - 1).div_euclid(step) + 1..=to.div_euclid(step)).map(|it| it * step);
    let read = |end| async move { evaluate(node, rules, end).await.map(|it| (end, it)) };
    let mut readings = stream::iter(ends).map(read).buffered(SEARCHES_MAX).boxed();
    let (mut state, mut ended) = (GroupState::default(), Vec::new());
    // One rule's state has bounds of its own.
    let mut memory = Reservation::new(Quota::new(usize::MAX));
    while let Some((end, table)) = readings.try_next().await?
        && ended.len() <= ALERTS_MAX
    {
        ended.extend(
            state
                .judge(
                    &rules[0],
                    &Readings::new(&table, &rules[0]).of(&rules[0]),
                    end,
                    &mut memory,
                )
                .into_iter()
                .filter(|it| it.ended.is_some()),
        );
    }
    let all = ended
        .iter()
        .chain(state.firing())
        .sorted_by_key(|it| it.began);
    Ok(Preview {
        more: all.len() > ALERTS_MAX,
        alerts: all.take(ALERTS_MAX).map(ShownAlert::from).collect(),
        step_ms: step / 1_000_000,
    })
}
