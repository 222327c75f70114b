//! How `--memory` is divided among a node's roles.
//!
//! Work that would be refused for want of memory gets its share first: writes, merges, queries' pools,
//! replies and ids. Caches and reading ahead, which only save time, divide what is left below the first
//! alarm. So a node whose budgets are merely full stops no query.

use crate::flags::NodeRole;

/// The program's code, its threads' stacks and an idle catalog.
const BASE_BYTES: u64 = 64 << 20;
pub const MEMORY_BYTES_MIN: u64 = 2 * BASE_BYTES;
/// What the roles divide by their weights.
const ROLES_PERCENT: u64 = 65;
/// Just under the allocator's alarm. The rest is for what no budget counts: the catalog, connections,
/// and pages that the allocator has yet to return.
const BUDGETED_PERCENT: u64 = 74;

/// The allocator keeps pages for each thread that has been busy, so many threads would outgrow a
/// small `--memory`.
const BYTES_PER_CORE: u64 = 256 << 20;

/// How many of `cores` a node can keep busy. Two always fit.
pub fn affordable_cores(cores: usize, memory_bytes: u64) -> usize {
    cores.min((memory_bytes / BYTES_PER_CORE).max(2) as usize)
}

/// An idle connection to the bucket keeps the buffer of its largest reply, some 400 KiB, and a scan
/// may leave a thousand.
const BYTES_PER_IDLE_CONNECTION: u64 = 8 << 20;
/// Of `--memory`, what a node needs too badly to spend any on them.
const TIGHT_BYTES: u64 = 512 << 20;

pub fn affordable_idle_connections(memory_bytes: u64) -> usize {
    (memory_bytes.saturating_sub(TIGHT_BYTES) / BYTES_PER_IDLE_CONNECTION).max(64) as usize
}

/// What a busy leader holds of ids that are on their way into the ledger, and in its buffers.
const LEDGER_BYTES: u64 = 256 << 20;

/// In bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shares {
    pub ingest: u64,
    /// For the sake of one large request, which borrows from the other roles.
    pub ingest_peak: u64,
    pub query_pool: u64,
    pub replies: u64,
    pub read_ahead: u64,
    pub decoded_ahead: u64,
    pub footers: u64,
    /// For the last day's footers, as they are stored.
    pub kept_footers: u64,
    pub cache: u64,
    /// For the newest files, while they are being queried.
    pub window: u64,
    pub compact: u64,
    /// What merges may really hold, where their estimates prove too low. It borrows from what is not
    /// budgeted.
    pub compact_peak: u64,
    /// Only a node with the catalog role uses it, and only as ids pile up.
    pub ids: u64,
}

impl Shares {
    pub fn of(memory_bytes: u64, roles: &[NodeRole]) -> Self {
        let if_it_has = |role: NodeRole, amount| if role.is_among(roles) { amount } else { 0 };
        let weights = [
            if_it_has(NodeRole::Ingest, 48),
            if_it_has(NodeRole::Query, 80),
            if_it_has(NodeRole::Compact, 48),
        ];
        let usable = memory_bytes.saturating_sub(BASE_BYTES);
        let [of_roles, budgeted] = [ROLES_PERCENT, BUDGETED_PERCENT].map(|it| usable / 100 * it);
        let ids = if weights == [0; 3] {
            of_roles - (of_roles / 2).min(LEDGER_BYTES)
        } else {
            memory_bytes / 8
        };
        // The first of the ids' bytes are in the base.
        let budgeted = budgeted - if_it_has(NodeRole::Catalog, usable / 8);
        // Only a query node has caches to take them from.
        let weighed = of_roles
            .min(budgeted)
            .max(if_it_has(NodeRole::Query, of_roles));
        let unit = weighed / weights.iter().sum::<u64>().max(1);
        let [ingest, query, compact] = weights.map(|weight| weight * unit);
        let [query_pool, replies] = [21, 8].map(|parts| query / 80 * parts);
        let spare = if_it_has(
            NodeRole::Query,
            budgeted - ingest - compact - query_pool - replies,
        );
        let of_spare = |parts| spare / 25 * parts;
        let rest = usable - of_roles;
        Self {
            ingest,
            ingest_peak: of_roles,
            query_pool,
            replies,
            read_ahead: of_spare(3),
            decoded_ahead: of_spare(2),
            footers: of_spare(2),
            kept_footers: of_spare(2),
            cache: of_spare(4),
            window: of_spare(12),
            compact,
            compact_peak: (compact + rest).min(of_roles + rest / 3),
            ids,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The allocator's emergency begins at three quarters, and the governor's later.
    #[test]
    fn the_budgets_add_up_to_less_than_the_first_alarm() {
        for chosen in 1..1 << NodeRole::EACH.len() {
            let roles = (0..)
                .zip(NodeRole::EACH)
                .filter(|(bit, _)| chosen >> bit & 1 == 1);
            let roles = Vec::from_iter(roles.map(|(_, role)| role));
            for memory_bytes in (MEMORY_BYTES_MIN..1 << 40).step_by(64 << 20) {
                let Shares {
                    ingest,
                    query_pool,
                    replies,
                    read_ahead,
                    decoded_ahead,
                    footers,
                    kept_footers,
                    cache,
                    window,
                    compact,
                    ids,
                    ingest_peak: _,
                    compact_peak: _,
                } = Shares::of(memory_bytes, &roles);
                let ids = ids * u64::from(NodeRole::Catalog.is_among(&roles));
                let work = ingest + query_pool + replies + compact + ids;
                let sum =
                    work + read_ahead + decoded_ahead + footers + kept_footers + cache + window;
                assert!(
                    sum < memory_bytes / 4 * 3,
                    "{sum} of {memory_bytes} for {roles:?}"
                );
            }
        }
    }

    #[test]
    fn roles_divide_what_is_budgeted() {
        let check = |roles: &[NodeRole], mebibytes| {
            let it = Shares::of(8 << 30, roles);
            let shares = [
                it.ingest,
                it.query_pool,
                it.replies,
                it.cache,
                it.window,
                it.compact,
            ];
            assert_eq!(shares.map(|bytes| bytes >> 20), mebibytes);
        };
        check(&[NodeRole::All], [1440, 630, 240, 199, 598, 1440]);
        check(&[NodeRole::Ingest], [5283, 0, 0, 0, 0, 0]);
        check(
            &[NodeRole::Ingest, NodeRole::Catalog],
            [4998, 0, 0, 0, 0, 0],
        );
        check(&[NodeRole::Query], [0, 1386, 528, 655, 1967, 0]);
        check(&[NodeRole::Catalog], [0; 6]);
    }
}
