//! The few objects that really exist, in a folder.
//!
//! They are kept in *sets*, each a folder of its own that appears only when it is complete:
//!
//! | set | holds |
//! |---|---|
//! | `hour-N` | the derived objects of that hour's burst |
//! | `day-even`, `day-odd` | those of all hours, merged. The odd day has one hour twice, so that reading the wrong day shows |
//! | `planted-N` | the data files and derived objects of a burst N days earlier |

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use stratum_lab::kestrel::{self, Profile, Stream};
use stratum_model::{DAY, Entry, HOUR, Kind, Nanos, TimeRange};

use crate::writers::{self, Object};

/// About the most postings or cells that the merge policy lets one object have.
pub const PART_ROWS: u64 = 48_000_000;
pub const HOUR_TWICE_ON_ODD_DAYS: i64 = 12;
/// Before the sample's day, which is yesterday.
pub const PLANTED_DAYS_EARLIER: [i64; 4] = [1, 4, 8, 12];
const SEED: u64 = 1;
/// Each second of a burst takes about 2 GB while it is written.
const BURSTS_AT_ONCE_MAX: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct Sample {
    #[serde(skip)]
    folder: PathBuf,
    /// Its start.
    pub day: Nanos,
    burst: Duration,
    records_per_second: u64,
}

/// An object of a set.
pub struct Stored {
    pub entry: Entry,
    pub path: PathBuf,
}

impl Sample {
    /// Makes whatever the folder lacks.
    pub fn open(folder: &Path, burst: Duration, records_per_second: u64) -> Result<Self> {
        let settings = folder.join("sample.json");
        if !settings.exists() {
            let day = TimeRange::window(kestrel::now(), DAY).min - DAY;
            let folder = folder.to_owned();
            fs::create_dir_all(&folder)?;
            fs::write(
                &settings,
                serde_json::to_vec(&Self {
                    folder,
                    day,
                    burst,
                    records_per_second,
                })?,
            )?;
        }
        let sample = Self {
            folder: folder.to_owned(),
            ..serde_json::from_slice(&fs::read(&settings)?)?
        };
        let cores = std::thread::available_parallelism()?.get();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(cores.min(BURSTS_AT_ONCE_MAX));
        pool.build()?.install(|| sample.make())?;
        Ok(sample)
    }

    /// The burst in the middle of an hour of the sample's day. Earlier days have negative hours.
    pub fn stream(&self, hour: i64) -> Stream {
        let records = (self.burst.as_secs_f64() * self.records_per_second as f64) as u64;
        Stream::history(SEED, records, self.burst, self.day + hour * HOUR + HOUR / 2)
            .of(Profile::Wide)
            .without_incident()
    }

    /// The hour that a planted burst lies in.
    pub fn planted_hour(days_earlier: i64) -> i64 {
        12 - 24 * days_earlier
    }

    /// How many records a true hour has for each one of a burst.
    pub fn scale(&self) -> f64 {
        3_600.0 / self.burst.as_secs_f64()
    }

    pub fn set(&self, name: &str) -> Result<Vec<Stored>> {
        let folder = self.folder.join(name);
        let entry_paths = (0..).map(|number| folder.join(format!("{number}.entry")));
        let read = |path: PathBuf| {
            let entry = stratum_wire::decode(&fs::read(&path)?)
                .with_context(|| format!("{} is of another build: delete it", folder.display()))?;
            let path = path.with_extension("object");
            Ok(Stored { entry, path })
        };
        entry_paths.take_while(|it| it.exists()).map(read).collect()
    }

    fn make(&self) -> Result<()> {
        let hours = (0..24).map(|hour| (format!("hour-{hour}"), hour));
        let planted =
            PLANTED_DAYS_EARLIER.map(|days| (format!("planted-{days}"), Self::planted_hour(days)));
        hours
            .chain(planted)
            .par_bridge()
            .try_for_each(|(name, hour)| {
                self.keep(&name, || {
                    let is_planted = hour < 0;
                    let since = if is_planted { Nanos::MIN } else { self.day };
                    let mut objects =
                        writers::write(&self.stream(hour), since, self.records_per_second as f64)?;
                    objects.retain(|(entry, _)| is_planted || entry.object.kind != Kind::Data);
                    Ok(objects)
                })
            })?;
        if self.folder.join("day-odd").exists() {
            return Ok(());
        }
        // A true day's objects are all cut into parts, and so can these be merged side by side.
        let hours: Vec<_> = (0..24)
            .into_par_iter()
            .map(|hour| self.cut(hour))
            .collect::<Result<_>>()?;
        self.keep("day-even", || merge_alike(hours.concat()))?;
        let twice = hours[HOUR_TWICE_ON_ODD_DAYS as usize].clone();
        self.keep("day-odd", || merge_alike([hours.concat(), twice].concat()))
    }

    fn cut(&self, hour: i64) -> Result<Vec<Object>> {
        let mut parts = Vec::new();
        for Stored { entry, path } in self.set(&format!("hour-{hour}"))? {
            // A day's index is left whole if it is then as large as one true part.
            let should_cut = entry.object.kind != Kind::Index || entry.rows * 24 > PART_ROWS;
            let object = (entry.into(), fs::read(path)?.into());
            parts.extend(writers::merge(&[object], should_cut)?);
        }
        Ok(parts)
    }

    fn keep(&self, name: &str, make: impl FnOnce() -> Result<Vec<Object>>) -> Result<()> {
        let (folder, started) = (self.folder.join(name), Instant::now());
        if folder.exists() {
            return Ok(());
        }
        let unfinished = folder.with_extension("unfinished");
        fs::create_dir_all(&unfinished)?;
        for (number, (entry, bytes)) in make()?.iter().enumerate() {
            let path = unfinished.join(number.to_string());
            fs::write(path.with_extension("entry"), stratum_wire::encode(&**entry))?;
            fs::write(path.with_extension("object"), bytes)?;
        }
        fs::rename(unfinished, folder)?;
        eprintln!("made {name} in {:.0?}", started.elapsed());
        Ok(())
    }
}

fn merge_alike(objects: Vec<Object>) -> Result<Vec<Object>> {
    let alike = (objects.into_iter())
        .into_group_map_by(|(entry, _)| (entry.signal, entry.object.kind, entry.part));
    let merged = alike
        .into_par_iter()
        .map(|(_, inputs)| writers::merge(&inputs, false));
    Ok(merged.collect::<Result<Vec<_>>>()?.concat())
}
