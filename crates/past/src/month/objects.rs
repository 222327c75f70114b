//! The objects that really exist, in two folders.
//!
//! Data files are cut by the hour. Derived objects are merged into one for each finished day, and one
//! for every three hours of today. Timelines stay as their streams and stretches leave them.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Context, Result};
use itertools::Itertools;
use rayon::prelude::*;
use stratum_lab::kestrel::Stream;
use stratum_model::{DAY, Entry, HOUR, Kind, Part, TimeRange};

use super::END;
use super::writers::{self, Object, is_data, is_timeline};

/// What the merge policy lets a data file hold.
pub const FILE_BYTES: u64 = 256 << 20;
/// The most postings or cells that it lets a part of an index or a summary have.
pub const PART_ROWS: u64 = 48_000_000;

/// Where the month's objects are kept.
pub struct Folders {
    pub month: PathBuf,
    /// The data files and timelines of the dense stretches, which only the edges of ranges read.
    pub dense: PathBuf,
}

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

/// The rows that are to exist.
pub struct Contents<'a> {
    /// Each of these streams has data files of its own.
    pub thin: &'a [Stream],
    /// The streams of each stretch share theirs.
    pub dense: &'a [Vec<Stream>],
    pub ballast: &'a Stream,
    /// The writers are told that the store takes so many, and so keep the detail that they would.
    pub records_per_second: f64,
}

pub fn make(folders: &Folders, contents: &Contents) -> Result<()> {
    let (started, rate) = (Instant::now(), contents.records_per_second);
    let streams = contents.thin.iter().chain(contents.dense.iter().flatten());
    let records: u64 = streams.map(|it| it.records).sum();
    eprintln!("making a past of {records} records");
    let shelf = Shelf::new(folders.month.join("real"))?;
    let dense_shelf = Shelf::new(folders.dense.join("real"))?;
    let shelve_data = |shelf: &Shelf, objects: Vec<Object>| {
        let is_final = |it: &Object| is_data(it) || is_timeline(it);
        let (data, derived): (Vec<_>, Vec<_>) = objects.into_iter().partition(is_final);
        data.iter().try_for_each(|it| shelf.put(it).map(drop))?;
        Ok(derived)
    };
    let dense = (contents.dense.par_iter().with_max_len(1))
        .map(|streams| shelve_data(&dense_shelf, writers::settled(streams, rate)?));
    let thin = (contents.thin.par_iter().with_max_len(1))
        .map(|stream| shelve_data(&shelf, writers::summarized(stream, rate)?));
    let (made_ballast, derived) = rayon::join(
        || make_ballast(&folders.month, contents.ballast),
        || dense.chain(thin).collect(),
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

pub fn read(folders: &Folders) -> Result<Objects> {
    let mut real = Shelf::read(&folders.month.join("real"))?;
    real.extend(Shelf::read(&folders.dense.join("real"))?);
    let ballast = Shelf::read(&folders.month.join("ballast"))?;
    Ok(Objects { real, ballast })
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
///
/// A look-up in a summary reads the footer of its part, which lists all that the part holds. So a
/// summary is really cut twice, into 256 parts, whose footers are little larger than those of 4,096.
fn merge_pool(mut pool: Vec<Object>) -> Result<Vec<Object>> {
    let kind = pool[0].0.object.kind;
    let is_summary = kind == Kind::Summary;
    if is_summary || kind == Kind::Index && writers::rows(&pool) > 2 * PART_ROWS {
        let cut = pool.into_par_iter().map(|it| writers::merge(&[it], true));
        pool = cut.collect::<Result<Vec<_>>>()?.concat();
    }
    let parts = pool.into_iter().into_group_map_by(|(entry, _)| entry.part);
    let merged = (parts.into_par_iter()).map(|(_, inputs)| writers::merge(&inputs, is_summary));
    let mut merged = merged.collect::<Result<Vec<_>>>()?.concat();
    if is_summary {
        merged.sort_by_key(|(entry, _)| entry.part.min);
        fill_gaps(
            merged
                .iter_mut()
                .map(|it| &mut Arc::make_mut(&mut it.0).part),
        );
    }
    Ok(merged)
}

/// A part without rows is not written, which would spare its look-ups a read. So the part before it
/// stands for it, and the first for any before that. `parts` are in order.
fn fill_gaps<'a>(parts: impl Iterator<Item = &'a mut Part>) {
    let (mut parts, mut min) = (parts.peekable(), 0);
    while let Some(part) = parts.next() {
        let max = parts.peek().map_or(u32::MAX, |next| next.min - 1);
        (*part, min) = (Part { min, max }, max.wrapping_add(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_that_exist_stand_for_all() {
        let part = |(min, max)| Part { min, max };
        let mut parts = [(10, 19), (20, 29), (50, 59)].map(part);
        fill_gaps(parts.iter_mut());
        assert_eq!(parts, [(0, 19), (20, 49), (50, u32::MAX)].map(part));
    }
}
