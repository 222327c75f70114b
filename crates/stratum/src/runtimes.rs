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

/// How long a thread that has read a file waits for another. It keeps some 2 MiB of the allocator's
/// pages, so with the usual 10 s a small node would stay full for as long as queries kept coming.
const READER_IDLE_TIME: Duration = Duration::from_millis(500);

/// For the threads that decode and encode. Queries yield to them all the same (`stratum_cpu`).
///
/// One task writes the catalog, and every ack waits for it. As an equal among those threads it would
/// get less of a busy processor than their output costs it. Finished files would then wait for their
/// commits until the clients gave up, and sent the records again.
const NICENESS_OF_INGEST: i32 = 5;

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

/// Where the work runs that is kept apart from writes.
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
    /// Those of large queries. It is there if `large_queries` is.
    pub large_transfers: Option<Handle>,
}

impl Runtimes {
    pub fn start(flags: &Flags, cores: usize, memory_bytes: u64) -> io::Result<Self> {
        if flags.has(NodeRole::Query) {
            stratum_cpu::share(machine::cores());
        }
        // A thread starts with the niceness of whichever started it, so each is set from the node's.
        let own = machine::niceness();
        let builder = |name, threads, niceness| {
            let mut builder = Builder::new_multi_thread();
            builder
                .enable_all()
                .thread_name(name)
                .worker_threads(threads);
            builder.on_thread_start(move || machine::lower_priority(own + niceness));
            builder
        };
        let query_threads = if flags.has(NodeRole::Query) { cores } else { 1 };
        let [mut queries, mut large_queries] = ["query", "large-query"].map(|name| {
            let mut builder = builder(name, query_threads, 0);
            builder.thread_stack_size(QUERY_STACK_BYTES);
            builder.on_thread_park(stratum_cpu::charge_thread);
            builder
        });
        let transfers = |name| {
            let mut builder = builder(name, (cores / 2).max(2), 0);
            builder.on_thread_park(stratum_cpu::charge_thread);
            builder.thread_keep_alive(READER_IDLE_TIME).build()
        };
        let has_room = affordable_cores(2 * cores, memory_bytes) == 2 * cores;
        let large_queries = has_room.then(|| large_queries.build());
        let large_transfers = has_room.then(|| transfers("large-transfer"));
        Ok(Self {
            // Two at least, so that one long poll cannot hold up an ack or a lease.
            io: builder("io", cores.max(2), 0).build()?,
            catalog: builder("catalog", cores.max(2), 0).build()?,
            ingest: builder("ingest", 1, NICENESS_OF_INGEST).build()?,
            queries: queries.build()?,
            large_queries: large_queries.transpose()?,
            transfers: transfers("transfer")?,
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
    use std::sync::{Arc, Barrier};

    use futures::future::join_all;
    use stratum_ingest::CpuPool;
    use stratum_memory::Governor;
    use stratum_model::Tenant;
    use stratum_scan::CpuScheduler;
    use tokio::{task::spawn_blocking, time::sleep};

    use super::*;

    fn start() -> Runtimes {
        let flags: Flags = clap::Parser::parse_from(["serve"]);
        Runtimes::start(&flags, 2, 1 << 30).unwrap()
    }

    /// The niceness of a runtime's threads, less that of the node.
    #[cfg(target_os = "linux")]
    fn niceness_of(runtime: fn(&Runtimes) -> &Runtime) -> i32 {
        let runtimes = start();
        let asked = runtime(&runtimes).spawn_blocking(machine::niceness);
        runtimes.io.block_on(asked).unwrap() - machine::niceness()
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn decoding_and_encoding_rank_below_the_catalog() {
        // Tests that are run at the lowest priority themselves leave no room between.
        let has_room = machine::niceness() < 19;
        assert!(!has_room || niceness_of(|it| &it.catalog) < niceness_of(|it| &it.ingest));
    }

    #[test]
    fn decoding_and_encoding_rank_above_queries_of_every_size() {
        let (runtimes, large) = (start(), Duration::from_hours(1));
        let back = runtimes.background().large_queries;
        let new = async { CpuScheduler::new(2, large, back, Governor::unlimited()) };
        let scheduler = runtimes.queries.block_on(new);
        let are_rationed = || async {
            let [small_one, large_one] = [large, Duration::ZERO].map(async |allowance| {
                let account = scheduler.open_account();
                account.allow_only(allowance);
                account.run(async { Ok(stratum_cpu::is_rationed()) }).await
            });
            [small_one.await.unwrap(), large_one.await.unwrap()]
        };
        runtimes.ingest.block_on(async {
            assert!(!are_rationed().await[0]);
            let (cores, tenant) = (machine::cores(), Tenant::default());
            let (pool, together) = (CpuPool::new(cores), Arc::new(Barrier::new(cores + 1)));
            let writes = (0..cores).map(|_| {
                let together = together.clone();
                pool.run(&tenant, move || [(); 2].map(|()| together.wait()))
            });
            let meet = || {
                let together = together.clone();
                spawn_blocking(move || together.wait())
            };
            let beside_writes = async {
                meet().await.unwrap();
                let are_rationed = are_rationed().await;
                meet().await.unwrap();
                are_rationed
            };
            assert_eq!(tokio::join!(join_all(writes), beside_writes).1, [true; 2]);
        });
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn other_programs_do_not_outrank_queries() {
        assert_eq!(niceness_of(|it| &it.queries), 0);
        assert_eq!(niceness_of(|it| &it.transfers), 0);
        assert_eq!(niceness_of(|it| it.large_queries.as_ref().unwrap()), 0);
        assert_eq!(niceness_of(|it| it.large_transfers.as_ref().unwrap()), 0);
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
