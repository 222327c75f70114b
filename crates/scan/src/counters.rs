//! What each step of a scan skipped and read, as `EXPLAIN ANALYZE` shows it.

use std::fmt;

use datafusion::physical_plan::metrics::{
    Count, ExecutionPlanMetricsSet, MetricBuilder, MetricsSet,
};
use itertools::Itertools;

macro_rules! counters {
    ($($name:ident),+ $(,)?) => {
        pub struct Counters {
            all: ExecutionPlanMetricsSet,
            $(pub $name: Count),+
        }

        impl Counters {
            fn each(&self) -> impl Iterator<Item = (&'static str, &Count)> {
                [$((stringify!($name), &self.$name)),+].into_iter()
            }
        }

        impl Default for Counters {
            fn default() -> Self {
                let all = ExecutionPlanMetricsSet::new();
                Self { $($name: MetricBuilder::new(&all).global_counter(stringify!($name))),+, all }
            }
        }
    };
}

counters! {
    standing_results,
    rollup_blocks_read,
    rollup_cells_used,
    rollup_tiles_from_cache,
    summary_blocks_read,
    summary_cells_used,
    summary_tiles_from_cache,
    summary_segments_from_cache,
    summary_segments_on_peers,
    summary_periods_scanned,
    summary_periods_subtracted,
    timeline_pages_read,
    timeline_pages_from_cache,
    timeline_edges_counted,
    timeline_services_scanned,
    summary_places,
    traces_from_join,
    index_blocks_read,
    index_hits,
    files_in_range,
    files_skipped,
    files_in_window,
    window_cuts_for_merges,
    window_cuts_at_horizon,
    window_cuts_for_unbuilt,
    match_lists_from_cache,
    files_opened,
    files_opened_on_peers,
    row_groups_skipped_by_footer,
    row_groups_skipped_by_bloom,
    row_groups_from_cache,
    waves,
    row_groups_read,
    row_groups_read_again,
    data_bytes_fetched,
    rows_selected,
    nodes_used,
    row_groups_on_peers,
    tasks_taken_back,
}

impl Counters {
    pub fn metrics(&self) -> MetricsSet {
        self.all.clone_inner()
    }

    pub fn counts(&self) -> Vec<(String, usize)> {
        self.each()
            .map(|(name, count)| (name.to_owned(), count.value()))
            .filter(|(_, count)| *count > 0)
            .collect()
    }

    /// Takes a peer's `counts`.
    pub fn add(&self, counts: &[(String, usize)]) {
        for (name, more) in counts {
            self.each()
                .filter(|(step, _)| step == name)
                .for_each(|(_, count)| count.add(*more));
        }
    }
}

/// Those that are not zero, as `name=count`.
impl fmt::Display for Counters {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let counts = self.counts().into_iter();
        let each = counts.format_with(" ", |(name, count), f| f(&format_args!("{name}={count}")));
        write!(formatter, "{each}")
    }
}
