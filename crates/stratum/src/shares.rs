//! How `--memory` is divided among a node's roles.

use crate::flags::NodeRole;

/// The program's code, its threads' stacks and an idle catalog.
const BASE_BYTES: u64 = 64 << 20;
pub const MEMORY_BYTES_MIN: u64 = 2 * BASE_BYTES;
/// The rest is for what no budget counts: the catalog, connections, and pages that the allocator
/// has yet to return.
const BUDGETED_PERCENT: u64 = 65;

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
    pub query: u64,
    pub replies: u64,
    pub cache: u64,
    /// For the newest files, while they are being queried. It comes out of what is not budgeted, and is
    /// emptied with the caches when memory is short.
    pub window: u64,
    pub compact: u64,
    /// What merges may really hold, where their estimates prove too low. It borrows from what is not
    /// budgeted.
    pub compact_peak: u64,
    /// Only a leader uses it, and only as ids pile up. Beside other roles it comes out of what is
    /// not budgeted.
    pub ids: u64,
}

impl Shares {
    pub fn of(memory_bytes: u64, roles: &[NodeRole]) -> Self {
        let weights = [
            (NodeRole::Ingest, 6),
            (NodeRole::Query, 6),
            (NodeRole::Query, 1),
            (NodeRole::Query, 3),
            (NodeRole::Compact, 6),
        ];
        let weights = weights.map(|(role, weight)| if role.is_among(roles) { weight } else { 0 });
        let budgeted = memory_bytes.saturating_sub(BASE_BYTES) / 100 * BUDGETED_PERCENT;
        let unit = budgeted / weights.iter().sum::<u64>().max(1);
        let [ingest, query, replies, cache, compact] = weights.map(|weight| weight * unit);
        let ids = if weights == [0; 5] {
            budgeted - (budgeted / 2).min(LEDGER_BYTES)
        } else {
            memory_bytes / 8
        };
        let unbudgeted = memory_bytes.saturating_sub(BASE_BYTES) - budgeted;
        Self {
            ingest,
            ingest_peak: budgeted,
            query,
            replies,
            cache,
            window: query / 3 * 2,
            compact,
            compact_peak: (compact + unbudgeted).min(budgeted + unbudgeted / 3),
            ids,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The allocator's emergency begins at three quarters.
    #[test]
    #[should_panic(expected = "the budgets pass the first alarm")]
    fn known_issue_the_budgets_add_up_to_more_than_the_first_alarm() {
        let it = Shares::of(8 << 30, &[NodeRole::Query]);
        let budgets = it.query + it.replies + it.cache + it.window;
        assert!(budgets < 6 << 30, "the budgets pass the first alarm");
    }

    #[test]
    fn roles_divide_what_is_budgeted() {
        let check = |roles: &[NodeRole], mebibytes| {
            let Shares {
                ingest,
                query,
                replies,
                cache,
                compact,
                ..
            } = Shares::of(8 << 30, roles);
            assert_eq!(
                [ingest, query, replies, cache, compact].map(|bytes| bytes >> 20),
                mebibytes
            );
        };
        check(&[NodeRole::All], [1440, 1440, 240, 720, 1440]);
        check(&[NodeRole::Ingest, NodeRole::Catalog], [5283, 0, 0, 0, 0]);
        check(&[NodeRole::Query], [0, 3169, 528, 1584, 0]);
        check(&[NodeRole::Catalog], [0; 5]);
    }
}
