//! The live entries, arranged to be found by time. Clones share their memory, so a snapshot costs
//! nothing to take.

use std::{
    collections::BTreeMap,
    ops::Add,
    sync::{Arc, OnceLock},
};

use imbl::OrdMap;
use stratum_model::{
    ClassId, DAY, Entry, Kind, Nanos, Rederiving, Region, Signal, Tenant, TimeRange, checksum,
};
use stratum_wire::message;

use super::{partition::Partition, parts::Parts, record::Position};

/// Bytes count objects of every kind; files and rows count data alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub files: u64,
    pub bytes: u64,
    pub rows: u64,
}
message!(Totals { 1 files, 2 bytes, 3 rows });

impl Totals {
    fn count(&mut self, entry: &Entry, sign: i64) {
        self.bytes = self.bytes.wrapping_add_signed(sign * entry.bytes as i64);
        if entry.object.kind == Kind::Data {
            self.files = self.files.wrapping_add_signed(sign);
            self.rows = self.rows.wrapping_add_signed(sign * entry.rows as i64);
        }
    }
}

impl Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            files: self.files + other.files,
            bytes: self.bytes + other.bytes,
            rows: self.rows + other.rows,
        }
    }
}

/// Stands for a set of entries: if two are equal, so almost surely are their sets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint {
    entries: u64,
    hashes: u64,
}

impl Fingerprint {
    fn count(&mut self, added: Position, sign: i64) {
        self.entries = self.entries.wrapping_add_signed(sign);
        self.hashes = self
            .hashes
            .wrapping_add_signed(sign * i64::from(checksum(&added.id.to_le_bytes())));
    }
}

impl Add for Fingerprint {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            entries: self.entries + other.entries,
            hashes: self.hashes.wrapping_add(other.hashes),
        }
    }
}

/// The UTC day in which an entry starts. A data file has none until it is covered, for until then
/// it may span many, as tombstones do.
pub fn day_of(entry: &Entry) -> Option<TimeRange> {
    (entry.covered || !matches!(entry.object.kind, Kind::Data | Kind::Tombstones))
        .then(|| TimeRange::window(entry.times.hull().min, DAY))
}

#[derive(Clone, Default)]
pub struct FileIndex {
    by_tenant: OrdMap<Tenant, BTreeMap<SetKey, EntrySet>>,
    pub totals: Totals,
    /// Data files that are as an ingester flushed them.
    pub uncompacted: u64,
}

/// With whether they are [incoming](Rederiving::Incoming). Queries must not find those.
type SetKey = (Signal, Kind, bool);

fn set_key(entry: &Entry) -> SetKey {
    let is_incoming = entry.rederiving == Some(Rederiving::Incoming);
    (entry.signal, entry.object.kind, is_incoming)
}

/// The entries of one tenant, signal and kind.
#[derive(Clone, Default)]
pub struct EntrySet {
    slots: OrdMap<Slot, Arc<Entry>>,
    /// For each stage, a bit for each class of width that has been used.
    width_classes: [u64; 3],
    /// Of data files: by stage, class of width and [`period_of`] their start.
    partitions: OrdMap<(Stage, u8, i64), LazyPartition>,
    pub days: OrdMap<TimeRange, Fingerprint>,
    /// How many entries each retention class has of each day.
    pub classes: OrdMap<(Option<ClassId>, TimeRange), u64>,
    /// Each [stale region](Entry::stale_region), and how many entries have it. They are few.
    pub stale: Arc<Vec<(Region, u64)>>,
    /// The entries of no day, again. Every look-up wants them, and they are few.
    pub uncovered: OrdMap<Position, Arc<Entry>>,
    /// Indexes, again. A look-up wants one part in thousands.
    pub parts: Parts,
    pub totals: Totals,
}

#[derive(Clone, Default)]
struct LazyPartition {
    files: usize,
    /// Snapshots share it for as long as they have the same files here.
    built: Arc<OnceLock<Arc<Partition>>>,
}

/// What is still to be derived from an entry. A search for one stage must not wade through another:
/// every count reads the few files that are not summarized, and while no compactor runs those pile up.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// Derived objects are at this stage too.
    Summarized,
    Covered,
    Uncovered,
}

impl Stage {
    pub const ALL: &[Self] = &[Self::Summarized, Self::Covered, Self::Uncovered];
    pub const COVERED: &[Self] = &[Self::Summarized, Self::Covered];
    pub const UNSUMMARIZED: &[Self] = &[Self::Covered, Self::Uncovered];

    fn of(entry: &Entry) -> Self {
        match (entry.object.kind, entry.covered, entry.summarized) {
            (Kind::Data, false, _) => Self::Uncovered,
            (Kind::Data, true, false) => Self::Covered,
            _ => Self::Summarized,
        }
    }
}

/// Entries of about one width lie together in order of their start. Those that overlap a range then
/// start within one width before it, so a search is one short scan for each class.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Slot {
    stage: Stage,
    /// The entry is less than `2 << width_class` nanoseconds wide.
    width_class: u8,
    start: Nanos,
    /// Part of the object's name, to find one entry among many that start together.
    unique: u32,
    added: Position,
}

impl Slot {
    /// About a second. Finer classes would only be more scans.
    const WIDTH_CLASS_MIN: u32 = 29;

    fn of(entry: &Entry, added: Position) -> Self {
        let hull = entry.times.hull();
        let width_class = (hull.max.abs_diff(hull.min) | 1 << Self::WIDTH_CLASS_MIN).ilog2() as u8;
        Self {
            stage: Stage::of(entry),
            width_class,
            start: hull.min,
            unique: entry.object.unique as u32,
            added,
        }
    }
}

/// The starts of the entries of a class that may overlap `times`.
fn starts_near(times: TimeRange, width_class: u8) -> TimeRange {
    let min = (times.min).saturating_sub_unsigned(u64::MAX >> (63 - width_class));
    TimeRange { min, ..times }
}

/// The starts that share a partition with this one: 73 minutes of them, or more for wider files.
fn period_of(start: Nanos, width_class: u8) -> TimeRange {
    let within = Nanos::MAX >> (63 - width_class.max(42));
    TimeRange {
        min: start & !within,
        max: start | within,
    }
}

impl FileIndex {
    pub fn tenants(&self) -> impl Iterator<Item = &Tenant> {
        self.by_tenant.keys()
    }

    pub fn all(&self) -> impl Iterator<Item = &EntrySet> {
        self.by_tenant.values().flat_map(BTreeMap::values)
    }

    pub fn of_tenant<'a>(
        &'a self,
        tenant: &Tenant,
    ) -> impl Iterator<Item = &'a EntrySet> + use<'a> {
        self.by_tenant
            .get(tenant)
            .into_iter()
            .flat_map(BTreeMap::values)
    }

    pub fn get(&self, tenant: &Tenant, signal: Signal, kind: Kind) -> Option<&EntrySet> {
        self.by_tenant.get(tenant)?.get(&(signal, kind, false))
    }

    /// The entries of every kind, incoming ones too.
    pub fn of_signal<'a>(
        &'a self,
        tenant: &Tenant,
        signal: Signal,
    ) -> impl Iterator<Item = &'a EntrySet> + use<'a> {
        let sets = self.by_tenant.get(tenant).into_iter().flatten();
        sets.filter(move |(key, _)| key.0 == signal)
            .map(|(_, entry_set)| entry_set)
    }

    /// Where the live entry that equals `entry` was added.
    pub fn find(&self, entry: &Entry) -> Option<Position> {
        let entry_set = self
            .by_tenant
            .get(&entry.object.tenant)?
            .get(&set_key(entry))?;
        let mut alike = entry_set
            .slots
            .range(Slot::of(entry, Position::FIRST)..=Slot::of(entry, Position::LAST));
        alike
            .find(|(_, live)| ***live == *entry)
            .map(|(slot, _)| slot.added)
    }

    pub fn insert(&mut self, added: Position, entry: &Arc<Entry>) {
        let file_index = self
            .by_tenant
            .entry(entry.object.tenant.clone())
            .or_default();
        let entry_set = file_index.entry(set_key(entry)).or_default();
        entry_set.insert(added, entry);
        self.count(entry, 1);
    }

    /// Does nothing if the entry is not here.
    pub fn remove(&mut self, added: Position, entry: &Entry) {
        let Some(file_index) = self.by_tenant.get_mut(&entry.object.tenant) else {
            return;
        };
        let Some(entry_set) = file_index.get_mut(&set_key(entry)) else {
            return;
        };
        if !entry_set.remove(added, entry) {
            return;
        }
        if file_index
            .values()
            .all(|entry_set| entry_set.slots.is_empty())
        {
            self.by_tenant.remove(&entry.object.tenant);
        }
        self.count(entry, -1);
    }

    fn count(&mut self, entry: &Entry, sign: i64) {
        self.totals.count(entry, sign);
        if entry.object.kind == Kind::Data && entry.merges == 0 {
            self.uncompacted = self.uncompacted.wrapping_add_signed(sign);
        }
    }
}

impl EntrySet {
    fn insert(&mut self, added: Position, entry: &Arc<Entry>) {
        let slot = Slot::of(entry, added);
        self.slots.insert(slot, entry.clone());
        self.width_classes[slot.stage as usize] |= 1 << slot.width_class;
        self.change_partition(slot, entry, 1);
        self.totals.count(entry, 1);
        match day_of(entry) {
            Some(day) => self.days.entry(day).or_default().count(added, 1),
            None => drop(self.uncovered.insert(added, entry.clone())),
        }
        self.count_stale(entry, 1);
        if let Some(class) = day_of(entry).map(|day| (entry.class, day)) {
            *self.classes.entry(class).or_default() += 1;
        }
        if entry.object.kind.is_cut_by_hash() {
            self.parts.insert(added, entry);
        }
    }

    /// Returns whether it was here.
    fn remove(&mut self, added: Position, entry: &Entry) -> bool {
        let slot = Slot::of(entry, added);
        if self.slots.remove(&slot).is_none() {
            return false;
        }
        self.change_partition(slot, entry, -1);
        self.totals.count(entry, -1);
        match day_of(entry) {
            Some(day) => {
                let fingerprint = self.days.entry(day).or_default();
                fingerprint.count(added, -1);
                if fingerprint.entries == 0 {
                    self.days.remove(&day);
                }
            }
            None => drop(self.uncovered.remove(&added)),
        }
        self.count_stale(entry, -1);
        if let Some(class) = day_of(entry).map(|day| (entry.class, day)) {
            self.classes[&class] -= 1;
            if self.classes[&class] == 0 {
                self.classes.remove(&class);
            }
        }
        if entry.object.kind.is_cut_by_hash() {
            self.parts.remove(added, entry);
        }
        true
    }

    fn count_stale(&mut self, entry: &Entry, sign: i64) {
        let Some(region) = entry.stale_region() else {
            return;
        };
        let stale = Arc::make_mut(&mut self.stale);
        match stale.iter_mut().find(|it| it.0 == *region) {
            Some((_, count)) => *count = count.wrapping_add_signed(sign),
            None => stale.push((region.clone(), 1)),
        }
        stale.retain(|it| it.1 > 0);
    }

    /// Forgets what was built of the partition that gains or loses a file.
    fn change_partition(&mut self, slot: Slot, entry: &Entry, sign: isize) {
        if entry.object.kind != Kind::Data {
            return;
        }
        let period = period_of(slot.start, slot.width_class);
        let key = (slot.stage, slot.width_class, period.min);
        let partition = self.partitions.entry(key).or_default();
        partition.files = partition.files.wrapping_add_signed(sign);
        partition.built = Arc::default();
        if partition.files == 0 {
            self.partitions.remove(&key);
        }
    }

    pub fn overlapping(&self, times: TimeRange) -> impl Iterator<Item = (Position, &Arc<Entry>)> {
        self.overlapping_at(Stage::ALL, times)
    }

    pub fn overlapping_at(
        &self,
        stages: &'static [Stage],
        times: TimeRange,
    ) -> impl Iterator<Item = (Position, &Arc<Entry>)> {
        self.classes_at(stages, times)
            .flat_map(move |(stage, class)| self.starting(stage, class, starts_near(times, class)))
            .filter(move |(_, entry)| entry.times.overlaps(times))
            .map(|(slot, entry)| (slot.added, entry))
    }

    /// Every data file that overlaps `times` is in one of them.
    pub fn partitions(&self, times: TimeRange) -> impl Iterator<Item = &Arc<Partition>> {
        let near = self
            .classes_at(Stage::ALL, times)
            .flat_map(move |(stage, class)| {
                let first = period_of(starts_near(times, class).min, class).min;
                self.partitions
                    .range((stage, class, first)..=(stage, class, times.max))
            });
        let built = near.map(move |(&(stage, class, start), partition)| {
            partition.built.get_or_init(|| {
                let files = self.starting(stage, class, period_of(start, class));
                Partition::of(files.map(|(_, file)| file.clone()).collect()).into()
            })
        });
        built.filter(move |partition| partition.times.overlaps(times))
    }

    /// Each of `stages` with each of its classes of width. None if there are no `times` to search for.
    fn classes_at(
        &self,
        stages: &'static [Stage],
        times: TimeRange,
    ) -> impl Iterator<Item = (Stage, u8)> {
        let stages = stages.iter().filter(move |_| !times.is_empty());
        stages.flat_map(move |&stage| {
            let is_used = move |class: &u8| self.width_classes[stage as usize] >> class & 1 == 1;
            (0..64).filter(is_used).map(move |class| (stage, class))
        })
    }

    fn starting(
        &self,
        stage: Stage,
        width_class: u8,
        starts: TimeRange,
    ) -> impl Iterator<Item = (&Slot, &Arc<Entry>)> {
        let slot = |start, unique, added| Slot {
            stage,
            width_class,
            start,
            unique,
            added,
        };
        let first = slot(starts.min, 0, Position::FIRST);
        (self.slots).range(first..=slot(starts.max, u32::MAX, Position::LAST))
    }
}
