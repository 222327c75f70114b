//! The node's threads, kept apart so that no amount of reading can hold up an ack, and no amount of
//! writing a lease or a commit.

use std::{io, time::Duration};

use tokio::runtime::{Builder, Handle, Runtime};

use crate::{
    flags::{Flags, NodeRole},
    machine,
    shares::affordable_cores,
};

/// Planning recurses once for each level of a query's nesting.
const QUERY_STACK_BYTES: usize = 16 << 20;
/// When writes alone could fill the processor, this leaves reads about a tenth of it. Otherwise it
/// changes nothing.
const NICENESS_BESIDE_WRITES: i32 = 10;
/// On top of that, which beside writes makes it the lowest priority that there is. Large queries get
/// an eighth of a core that a small one wants too.
const NICENESS_OF_LARGE_QUERIES: i32 = 9;

/// How long a thread that has read a file waits for another. It keeps some 2 MiB of the allocator's
/// pages, so with the usual 10 s a small node would stay full for as long as queries kept coming.
const READER_IDLE_TIME: Duration = Duration::from_millis(500);

/// For the threads that decode and encode: halfway from the catalog's niceness to that of reads.
///
/// One task writes the catalog, and every ack waits for it. As an equal among those threads it would
/// get less of a busy processor than their output costs it. Finished files would then wait for their
/// commits until the clients gave up, and sent the records again.
fn niceness_of_ingest(own: i32) -> i32 {
    // Anything less than 1 would leave them at the node's own, which may be far below zero.
    own.midpoint(NICENESS_BESIDE_WRITES).max(own).max(1)
}

/// For the threads of a worker process that has one large statement to itself. It has
/// inherited the niceness of the query thread that started it.
pub fn lower_for_large_sql() {
    machine::lower_priority_by(NICENESS_OF_LARGE_QUERIES);
}

pub struct Runtimes {
    /// Clients' connections, and writes.
    pub io: Runtime,
    catalog: Runtime,
    ingest: Runtime,
    queries: Runtime,
    large_queries: Option<Runtime>,
    transfers: Runtime,
    large_transfers: Option<Runtime>,
}

/// Where the work runs that is kept apart from writes. All but the catalog's has a lower priority.
pub struct Background {
    /// The catalog, and calls from other nodes. In an overload a task of `io` can wait its turn for
    /// longer than a lease lasts.
    pub catalog: Handle,
    /// For its blocking threads, which decode requests and encode files.
    pub ingest: Handle,
    pub queries: Handle,
    /// `None` if `--memory` has no room for a second set of threads.
    pub large_queries: Option<Handle>,
    /// The requests of queries and merges to the bucket. Thousands may be queued at once, and among
    /// the queries' own long work they would time out.
    pub transfers: Handle,
    /// Those of large queries, at a lower priority. It is there if `large_queries` is.
    pub large_transfers: Option<Handle>,
}

impl Runtimes {
    pub fn start(flags: &Flags, cores: usize, memory_bytes: u64) -> io::Result<Self> {
        let niceness = if flags.has(NodeRole::Ingest) {
            NICENESS_BESIDE_WRITES
        } else {
            0
        };
        let builder = |name, threads, niceness| {
            let mut builder = Builder::new_multi_thread();
            builder
                .enable_all()
                .thread_name(name)
                .worker_threads(threads);
            builder.on_thread_start(move || machine::lower_priority(niceness));
            builder
        };
        let query_threads = if flags.has(NodeRole::Query) { cores } else { 1 };
        let [mut queries, mut large_queries] = ["query", "large-query"].map(|name| {
            let mut builder = builder(name, query_threads, niceness);
            builder.thread_stack_size(QUERY_STACK_BYTES);
            builder
        });
        large_queries.on_thread_start(move || {
            machine::lower_priority(niceness + NICENESS_OF_LARGE_QUERIES);
            machine::run_only_when_idle();
        });
        let transfers = |name, niceness| {
            let mut builder = builder(name, (cores / 2).max(2), niceness);
            builder.thread_keep_alive(READER_IDLE_TIME).build()
        };
        let has_room = affordable_cores(2 * cores, memory_bytes) == 2 * cores;
        let large_queries = has_room.then(|| large_queries.build());
        // Not only when idle: they share locks with other transfers, and could hold one for a second.
        let large_transfers =
            has_room.then(|| transfers("large-transfer", niceness + NICENESS_OF_LARGE_QUERIES));
        Ok(Self {
            // Two at least, so that one long poll cannot hold up an ack or a lease.
            io: builder("io", cores.max(2), 0).build()?,
            catalog: builder("catalog", cores.max(2), 0).build()?,
            ingest: builder("ingest", 1, niceness_of_ingest(machine::niceness())).build()?,
            queries: queries.build()?,
            large_queries: large_queries.transpose()?,
            transfers: transfers("transfer", niceness)?,
            large_transfers: large_transfers.transpose()?,
        })
    }

    pub fn background(&self) -> Background {
        let handle = |runtime: &Runtime| runtime.handle().clone();
        Background {
            catalog: self.catalog.handle().clone(),
            ingest: self.ingest.handle().clone(),
            queries: self.queries.handle().clone(),
            large_queries: self.large_queries.as_ref().map(handle),
            large_transfers: self.large_transfers.as_ref().map(handle),
            transfers: self.transfers.handle().clone(),
        }
    }

    /// Whatever still runs has been given up on, and ends with the process, all at once. Runtimes
    /// that were shut down would cancel their tasks one by one, and a listener that was still up
    /// would report that to a client as a bug.
    pub fn abandon(self) {
        std::mem::forget(self);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn decoding_and_encoding_rank_below_the_catalog_and_above_queries() {
        let flags: Flags = clap::Parser::parse_from(["serve"]);
        let runtimes = Runtimes::start(&flags, 2, 1 << 30).unwrap();
        let niceness = |runtime: &Runtime| {
            let asked = runtime.spawn_blocking(machine::niceness);
            runtime.block_on(asked).unwrap()
        };
        let order = [&runtimes.catalog, &runtimes.ingest, &runtimes.queries].map(niceness);
        // Tests that are run at a low priority themselves leave no room between.
        let has_room = machine::niceness() < NICENESS_BESIDE_WRITES - 1;
        assert!(!has_room || order.is_sorted_by(|a, b| a < b), "{order:?}");
    }

    #[cfg(target_os = "linux")]
    #[test]
    #[should_panic(expected = "other programs outrank them")]
    fn known_issue_queries_yield_to_every_program_though_nothing_is_written() {
        let flags: Flags = clap::Parser::parse_from(["serve"]);
        let queries = Runtimes::start(&flags, 2, 1 << 30).unwrap().queries;
        let niceness = queries.block_on(queries.spawn_blocking(machine::niceness));
        assert!(niceness.unwrap() <= 0, "other programs outrank them");
    }

    #[test]
    fn they_rank_so_on_a_node_of_negative_niceness_too() {
        for own in -20..NICENESS_BESIDE_WRITES - 1 {
            let ingest = niceness_of_ingest(own);
            // `lower_priority` ignores zero and less.
            let between = own.max(0) + 1..NICENESS_BESIDE_WRITES;
            assert!(between.contains(&ingest), "{ingest} for {own}");
        }
    }

    #[test]
    fn abandoning_cancels_no_query_that_a_listener_waits_for() {
        let [io, catalog, ingest, queries, transfers] = [(); 5].map(|()| Runtime::new().unwrap());
        let query = queries.spawn(async { sleep(Duration::from_millis(200)).await });
        Runtimes {
            io,
            catalog,
            ingest,
            queries,
            large_queries: None,
            large_transfers: None,
            transfers,
        }
        .abandon();
        Runtime::new().unwrap().block_on(query).unwrap();
    }
}
