//! The objects that really exist, in a folder.
//!
//! Data files are cut by the hour. Derived objects are merged into one for each finished day, and one
//! for every three hours of today.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Context, Result};
use itertools::Itertools;
use rayon::prelude::*;
use stratum_lab::kestrel::Stream;
use stratum_model::{DAY, Entry, HOUR, Kind, TimeRange};

use super::END;
use super::writers::{self, Object};

/// What the merge policy lets a data file hold.
pub const FILE_BYTES: u64 = 256 << 20;
/// The most postings or cells that it lets a part of an index or a summary have.
pub const PART_ROWS: u64 = 48_000_000;
/// A larger merge of summaries takes minutes, so its inputs are cut into parts that merge side by
/// side.
const SUMMARY_ROWS_UNCUT_MAX: u64 = 8_000_000;

pub struct Stored {
    pub entry: Entry,
    pub path: PathBuf,
}

pub struct Objects {
    pub real: Vec<Stored>,
    /// A data file for each signal.
    pub ballast: Vec<Stored>,
}

/// Objects in one subfolder, by number.
struct Shelf(PathBuf, AtomicUsize);

impl Shelf {
    fn new(folder: PathBuf) -> Result<Self> {
        fs::create_dir(&folder)?;
        Ok(Self(folder, AtomicUsize::new(0)))
    }

    fn put(&self, (entry, bytes): &Object) -> Result<PathBuf> {
        let path = self.0.join(self.1.fetch_add(1, Relaxed).to_string());
        fs::write(path.with_extension("entry"), stratum_wire::encode(&**entry))?;
        fs::write(&path, bytes)?;
        Ok(path)
    }

    fn read(folder: &Path) -> Result<Vec<Stored>> {
        let paths = (0..).map(|number: usize| folder.join(number.to_string()));
        let read = |path: PathBuf| {
            let entry = stratum_wire::decode(&fs::read(path.with_extension("entry"))?)
                .with_context(|| format!("reading {}", path.display()))?;
            Ok(Stored { entry, path })
        };
        paths.take_while(|it| it.exists()).map(read).collect()
    }
}

/// The writers are told that the store takes `records_per_second`, and so keep the detail that they
/// would.
pub fn make(
    folder: &Path,
    streams: &[Stream],
    ballast: &Stream,
    records_per_second: f64,
) -> Result<()> {
    let (started, records) = (Instant::now(), streams.iter().map(|it| it.records));
    eprintln!("making a past of {} records", records.sum::<u64>());
    let shelf = Shelf::new(folder.join("real"))?;
    let store = |stream| {
        let objects = writers::summarized(stream, records_per_second)?.into_iter();
        let (data, derived): (Vec<_>, Vec<_>) = objects.partition(is_data);
        data.iter().try_for_each(|it| shelf.put(it).map(drop))?;
        Ok(derived)
    };
    let (made_ballast, derived) = rayon::join(
        || make_ballast(folder, ballast),
        || streams.iter().par_bridge().map(store).collect(),
    );
    let derived: Result<Vec<Vec<Object>>> = made_ballast.and(derived);
    let pools = derived?.into_iter().flatten().into_group_map_by(|it| {
        let newest = it.0.times.hull().max;
        let length = if newest / DAY == END / DAY {
            3 * HOUR
        } else {
            DAY
        };
        (
            it.0.signal,
            it.0.object.kind,
            TimeRange::window(newest, length),
        )
    });
    pools.into_par_iter().try_for_each(|(_, pool)| {
        let merged = merge_pool(pool)?;
        merged.iter().try_for_each(|it| shelf.put(it).map(drop))
    })?;
    eprintln!("made the past in {:.0?}", started.elapsed());
    Ok(())
}

pub fn read(folder: &Path) -> Result<Objects> {
    Ok(Objects {
        real: Shelf::read(&folder.join("real"))?,
        ballast: Shelf::read(&folder.join("ballast"))?,
    })
}

fn is_data((entry, _): &Object) -> bool {
    entry.object.kind == Kind::Data
}

/// Each is padded to a full file, which no compactor merges.
fn make_ballast(folder: &Path, stream: &Stream) -> Result<()> {
    let shelf = Shelf::new(folder.join("ballast"))?;
    for objects in writers::merged(stream)? {
        let files = objects.into_iter().filter(is_data);
        let (entry, bytes) = files.max_by_key(|it| it.0.rows).context("no ballast")?;
        let full = Entry {
            bytes: entry.bytes.max(FILE_BYTES),
            ..Entry::clone(&entry)
        };
        let size = full.bytes;
        let path = shelf.put(&(full.into(), bytes))?;
        fs::File::options().write(true).open(path)?.set_len(size)?;
    }
    Ok(())
}

/// The objects are of one signal and kind.
fn merge_pool(mut pool: Vec<Object>) -> Result<Vec<Object>> {
    let uncut_max = match pool[0].0.object.kind {
        Kind::Summary => SUMMARY_ROWS_UNCUT_MAX,
        Kind::Index => 2 * PART_ROWS,
        Kind::Rollup | Kind::Data | Kind::Tombstones => u64::MAX,
    };
    if writers::rows(&pool) > uncut_max {
        let cut = pool.into_par_iter().map(|it| writers::merge(&[it], true));
        pool = cut.collect::<Result<Vec<_>>>()?.concat();
    }
    let parts = pool.into_iter().into_group_map_by(|(entry, _)| entry.part);
    let merged = (parts.into_par_iter()).map(|(_, inputs)| writers::merge(&inputs, false));
    Ok(merged.collect::<Result<Vec<_>>>()?.concat())
}
