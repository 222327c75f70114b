//! Reads a range of SlateDB in pieces, side by side.
//!
//! Its iterators cost as much as all that we do with a row, and a leader that starts from nothing
//! reads over a million. The pieces share no snapshot, so nobody may write to the range meanwhile.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use itertools::Itertools;
use slatedb::{
    Db,
    config::{DurabilityLevel, ScanOptions},
};
use tokio_util::task::AbortOnDropHandle;

use super::damage::Damage;
use crate::error::{CatalogError, Result};

/// Each is held in memory, and is at most one large table of each sorted run.
const PIECES_AT_ONCE_MAX: usize = 4;
/// A piece costs a few round trips, which a smaller table is not worth.
const LARGE_TABLE_BYTES: u64 = 2 << 20;

/// The durable values, in the order of their keys.
pub fn values(
    db: Db,
    keys: Range<Bytes>,
    damage: Arc<Damage>,
) -> BoxStream<'static, Result<Bytes>> {
    let pieces = stream::iter(pieces(&db, keys));
    let reads =
        pieces.map(move |piece| AbortOnDropHandle::new(tokio::spawn(read(db.clone(), piece))));
    let pieces = reads.buffered(PIECES_AT_ONCE_MAX).map(move |read| {
        read.map_err(CatalogError::unavailable)?
            .map_err(|it| damage.note(it))
    });
    pieces
        .map_ok(|values| stream::iter(values).map(Ok))
        .try_flatten()
        .boxed()
}

/// Cut where large tables start. Any cuts would give the same rows.
fn pieces(db: &Db, keys: Range<Bytes>) -> Vec<Range<Bytes>> {
    let manifest = db.subscribe().borrow().current_manifest.clone();
    let large = manifest
        .all_sst_views()
        .filter(|table| table.estimate_size() >= LARGE_TABLE_BYTES);
    let cuts = large
        .filter_map(|table| table.sst.info.first_entry.clone())
        .filter(|key| keys.contains(key));
    let bounds = cuts
        .chain([keys.start.clone(), keys.end.clone()])
        .sorted()
        .dedup();
    bounds
        .tuple_windows()
        .map(|(start, end)| start..end)
        .collect()
}

async fn read(db: Db, keys: Range<Bytes>) -> Result<Vec<Bytes>, slatedb::Error> {
    let options = ScanOptions::default()
        .with_durability_filter(DurabilityLevel::Remote)
        .with_read_ahead_bytes(4 << 20)
        .with_max_fetch_tasks(8);
    let mut rows = db.scan_with_options(keys, &options).await?;
    let mut values = Vec::new();
    while let Some(row) = rows.next().await? {
        values.push(row.value);
        // The lease is renewed on these threads.
        tokio::task::consume_budget().await;
    }
    Ok(values)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use slatedb::{
        WriteBatch,
        config::{FlushOptions, FlushType},
    };
    use stratum_store::Store;

    use super::*;

    #[tokio::test]
    async fn pieces_give_each_live_value_once_and_in_order() {
        let db = Db::open("db", Store::in_memory().raw()).await.unwrap();
        let key = |number: u32| Bytes::from(number.to_be_bytes().to_vec());
        let mut live = BTreeMap::new();
        // Three large tables. Each replaces and deletes some rows of the one before.
        for table in 0..3u32 {
            let mut batch = WriteBatch::new();
            for number in table * 3_000..table * 3_000 + 4_000 {
                if number % 7 == table + 1 {
                    batch.delete(key(number));
                    live.remove(&number);
                } else {
                    let value =
                        Bytes::from([table, number].map(u32::to_be_bytes).concat().repeat(128));
                    batch.put_bytes(key(number), value.clone());
                    live.insert(number, value);
                }
            }
            db.write(batch).await.unwrap();
            db.flush_with_options(FlushOptions {
                flush_type: FlushType::MemTable,
            })
            .await
            .unwrap();
        }
        for (numbers, piece_count) in [
            (0..20_000, 3),
            (100..6_000, 2),
            (3_000..6_001, 2),
            (15_000..20_000, 1),
        ] {
            let keys = key(numbers.start)..key(numbers.end);
            assert_eq!(pieces(&db, keys.clone()).len(), piece_count);
            let found: Vec<_> = values(db.clone(), keys, Arc::default())
                .try_collect()
                .await
                .unwrap();
            assert!(found.iter().eq(live.range(numbers).map(|(_, value)| value)));
        }
    }
}
