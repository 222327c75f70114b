//! `bulk STORE MILLIONS` writes request ids, 10,000 for each second up to now, straight into an unused store's ledger.
//!
//! They come in order and are never rewritten, so the bucket needs no room for garbage.
#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::{sync::Arc, time::Duration};

use slatedb::{CompactorBuilder, Db, PrefixExtractor, PrefixTarget, WriteBatch, config::*};

struct FirstByte;

impl PrefixExtractor for FirstByte {
    fn name(&self) -> &str {
        "first-byte"
    }

    fn prefix_len(&self, _: &PrefixTarget) -> Option<usize> {
        Some(1)
    }
}

#[tokio::main(worker_threads = 6)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let (store, count) = (stratum_store::Store::open(&arguments[1])?, arguments[2].parse::<i64>()? * 1_000_000);
    let second = Duration::from_secs(1);
    let eager = GarbageCollectorDirectoryOptions { interval: Some(2 * second), min_age: second, ..Default::default() };
    let settings = Settings {
        l0_max_ssts: 64,
        l0_sst_size_bytes: 32 << 20,
        garbage_collector_options: Some(GarbageCollectorOptions { wal_options: Some(eager), ..Default::default() }),
        ..Default::default()
    };
    let moves = CompactorOptions {
        enable_trivial_move: true,
        checkpoint_lifetime: 5 * second,
        poll_interval: second,
        ..Default::default()
    };
    let db = Db::builder("catalog", store.raw()).with_settings(settings).with_segment_extractor(Arc::new(FirstByte));
    let db =
        db.with_compactor_builder(CompactorBuilder::new("catalog", store.raw()).with_options(moves)).build().await?;
    let now = store.now().await?;
    for first in (0..count).step_by(10_000) {
        let mut batch = WriteBatch::new();
        for time in (first..first + 10_000).map(|id| now - (count - id) * 100_000) {
            let key = [&b"idefault/"[..], &time.abs_diff(i64::MIN).to_be_bytes(), &rand::random::<[u8; 16]>()].concat();
            batch.put_bytes(key.into(), postcard::to_stdvec(&time)?.into());
        }
        db.write(batch).await?;
        if first % 10_000_000 == 0 {
            println!("{first}");
        }
    }
    Ok(db.close().await?)
}
