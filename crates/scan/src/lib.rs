//! Runs a `ScanRequest` against one snapshot, on one node.
//!
//! 1. The request is checked and compiled (`scan`, `filter`, `evaluate`). What rollups can answer
//!    is taken from them (`aggregate`), and the steps below read the rest.
//! 2. The id index says in which services and seconds the predicate's ids occur (`look_up`).
//! 3. Files are ruled out by their catalog entries (`pruner`), and rows by their files' footers and bloom
//!    filters (`opening`). The newest files are answered from memory, by their homes (`window`).
//! 4. What is left is fetched in morsels of neighbouring row groups, many at once (`driver`). Unless the
//!    files are small, their homes open and read them (`placement`, `splits`). Tiny files are read many to a
//!    morsel (`small_files`). The newest or the slowest few rows are sought in `waves`, with the help
//!    of summaries.
//! 5. Each row group is filtered column by column before anything wide is decoded (`morsel`), and
//!    becomes a batch of rows (`projection`) or of partial aggregates (`aggregate`).
//!
//! Those batches are yielded as their morsels finish, and dropping the stream stops the work.
//! [`finish`] merges, sorts and cuts them into the answer, and `page` into one page of it.
//!
//! Invariant: pruning only skips what cannot match, and a row group that cannot be read fails the
//! scan or marks the answer partial. Tested by `pruned_answers_equal_full_scans`.

mod aggregate;
mod batch_size;
mod buckets;
mod candidate;
mod counters;
mod cpu_scheduler;
mod driver;
mod error;
mod evaluate;
mod execution;
mod fair_pool;
mod fair_semaphore;
mod filter;
mod finish;
mod footer_cache;
mod interrupt;
mod kept_footers;
mod long_poll;
mod look_up;
mod members;
mod memory_pool;
mod morsel;
mod open_ahead;
mod opening;
mod page;
mod placement;
mod producer;
mod projection;
mod pruner;
mod read_ahead;
mod reducer;
mod repairs;
mod run_queue;
mod runtime_filter;
mod scan;
mod search;
mod selected;
mod small_files;
mod spills;
mod splits;
mod step_log;
mod top_k;
mod trace_bloom;
mod waves;
mod window;

use stratum_model::Threshold;

pub use self::{
    aggregate::{
        AggregateCache, Cached, STATES_VERSION, SegmentSums, SegmentTask, WIDE_INTEGER,
        average_function, count_function, max_function, min_function, percentile_function,
        percentile_functions, state_schema, sum_function, thinned,
    },
    batch_size::{bytes_of, slices, unshared},
    candidate::GroupRows,
    counters::Counters,
    cpu_scheduler::{Account, Class, CpuPermit, CpuScheduler},
    error::{QueryError, Result, SUM_OVERFLOW},
    evaluate::{evaluate_alone, passing},
    execution::{Coverage, Execution, Resources, Stats},
    fair_pool::{FairPool, Holding, Owner, count_down},
    fair_semaphore::{FairPermit, FairSemaphore},
    finish::{Batches, condense, finish},
    footer_cache::FooterCache,
    interrupt::{Interrupt, InterruptOnDrop},
    kept_footers::KeptFooters,
    look_up::{Hits, Probe, open_trace_filters},
    memory_pool::{QueryMemory, SPILL_BYTES_MAX},
    morsel::{Morsel, Step},
    opening::Opening,
    page::{Pick, equal_rows_at_end, first_with_ties, pick_rows, row_digest},
    projection::compacted,
    read_ahead::{Lease, ReadAhead},
    repairs::Repairs,
    scan::Scan,
    spills::checked_spills,
    splits::{Cluster, Declined, Scatter, Split, SplitsRead},
    trace_bloom::TraceBloom,
    window::{FoundRow, Window, WindowFile, WindowRead},
};
use self::{
    evaluate::{Columns, Compiler, Formula},
    reducer::Reducer,
    selected::Selected,
};
