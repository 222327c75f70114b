//! Where some terms are, from their lists in the summaries: two rounds of GETs, whatever the range.
//!
//! 1. The summaries of the whole range are opened at once. Their footers say how many blocks the lists have in each
//!    [`Slice`] of it, at each resolution. A rare term's month fits in a block a day, by ten seconds.
//! 2. Each slice is fetched at the finest resolution that has few blocks, nearest first, until a budget is spent. So a
//!    common word's nearest minute is fetched, and not its month.
//! 3. Blocks are decoded only when they are asked for, and only until they have enough rows.
//! 4. The most promising postings become places. Each service's other postings become one place.
//!
//! Invariant: every summarized row of the slices that has one of the terms is in a place that holds its time and
//! duration.

use std::{collections::HashMap, sync::Arc};

use ahash::RandomState;
use bytes::Bytes;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{StreamExt, stream};
use itertools::Itertools;
use stratum_format::Fixed;
use stratum_model::{DAY, Entry, Kind, TimeRange};
use stratum_plan::summaries::{Bound, Covers, Place};
use stratum_summary::{Longest, Posting, PostingReader, Resolution, SummaryFooter, Term};
use tokio::task::JoinSet;

use crate::{
    QueryError, Result, Scan, Threshold,
    top_k::{First, Top},
};

/// Any look-up reads about so many blocks of a summary: for sparse counts, for the others, and for hidden values.
const BLOCKS_OF_ANY_PIECE: usize = 3;
const OBJECTS_AT_ONCE_MAX: usize = 512;
/// Beside two for each wanted row.
const KEPT_POSTINGS: Threshold = Threshold::new(2048);
/// So many times the wanted rows are enough.
const SPARE_ROWS: u64 = 4;

/// Some times, in whole periods of ten seconds, of some services or of all.
#[derive(Clone)]
pub(super) struct Slice {
    pub times: TimeRange,
    /// In order.
    pub services: Option<Vec<String>>,
}

impl Slice {
    /// Places that may have any of its rows.
    pub fn unknown(&self) -> Vec<Place> {
        let place = |name| Place::unknown(name, self.times);
        match &self.services {
            Some(names) => names.iter().cloned().map(Some).map(place).collect(),
            None => vec![place(None)],
        }
    }
}

/// How many blocks may be read, beyond those that any look-up takes. A block has 30 kB, and takes 0.3 ms.
#[derive(Clone, Copy)]
pub(super) struct Budget {
    /// A slice that has more at one resolution is read at the next.
    pub of_each: usize,
    /// The first slice is read even if it has more.
    pub in_all: usize,
}

/// The blocks that have been fetched for some terms.
pub(super) struct Lists {
    scan: Scan,
    /// The most promising first.
    slices: Vec<(Slice, Vec<Piece>)>,
    counted: Counted,
    _memory: MemoryReservation,
}

/// What one summary has of one slice.
struct Piece {
    entry: Arc<Entry>,
    times: TimeRange,
    reader: PostingReader,
    blocks: Vec<Bytes>,
}

/// All the places of some terms.
#[derive(Default)]
pub(super) struct Counted {
    /// Each is one period, and surely has a term.
    pub periods: Vec<Place>,
    /// The lists cannot say more of these.
    pub doubts: Vec<Place>,
    /// They could of these, which were not read, or are less promising.
    pub uncounted: Vec<Place>,
    /// How many rows may have the terms, in what was read.
    pub rows: u64,
    /// Whether durations matter, and some summary lacks them.
    pub lacks_durations: bool,
}

impl Lists {
    /// `slices` have the most promising first.
    pub async fn fetch(
        scan: Scan,
        terms: Vec<Term>,
        slices: Vec<Slice>,
        budget: Budget,
    ) -> Result<Self> {
        let (query, signal) = (&scan.query, scan.filter.signal);
        let is_wanted = |entry: &Arc<Entry>| slices.iter().any(|it| entry.times.overlaps(it.times));
        let positions = terms.iter().map(Term::position).sorted().collect_vec();
        let mut parts = (query.snapshot).parts_at(&query.tenant, signal, Kind::Summary, &positions);
        parts.retain(is_wanted);
        let mut counted = Counted::default();
        if scan.filter.reads_bodies() {
            let outdated = (query.snapshot).outdated(&query.tenant, signal, Kind::Summary);
            for entry in outdated.filter(is_wanted) {
                counted
                    .doubts
                    .push(Place::unknown(None, entry.times.hull()));
                query.resources.repairs.report_outdated(entry);
            }
        }

        let open = async |entry: Arc<Entry>| {
            let footer = query.resources.footers.summary(&entry, &query.reads).await;
            (entry, footer)
        };
        let opening = stream::iter(parts.into_iter().map(open).collect_vec());
        let (opened, mut objects) = (opening.buffer_unordered(OBJECTS_AT_ONCE_MAX), Vec::new());
        for (entry, footer) in opened.collect::<Vec<_>>().await {
            match footer {
                Ok(footer) => objects.push((entry, footer)),
                Err(error) => counted.go_without(&scan, &entry, error)?,
            }
        }

        let (memory, mut planned) = (query.reserve("lists of terms"), Vec::new());
        let (mut spent, mut is_spent, permit) = (0, false, query.cpu_permit().await);
        for slice in slices {
            if !is_spent {
                let pieces = counted.pieces(&scan, &objects, &terms, &slice, budget.of_each)?;
                let extents = pieces.iter().flat_map(|it| &it.reader.extents);
                spent += extra_blocks(&pieces);
                // Counts only save work, so a lack of memory for them is no failure.
                is_spent = spent > budget.in_all && !planned.is_empty()
                    || (memory.try_grow(extents.map(|it| it.length as usize).sum())).is_err();
                if !is_spent {
                    planned.push((slice, pieces));
                    continue;
                }
            }
            counted.uncounted.append(&mut slice.unknown());
        }
        drop(permit);

        let read = async |piece: &mut Piece| {
            let (store, extents) = (&query.resources.store, &piece.reader.extents);
            scan.counters.summary_blocks_read.add(extents.len());
            match store.read(&piece.entry.object, extents, &query.reads).await {
                Ok(blocks) => piece.blocks = blocks,
                Err(error) => return Some((piece.entry.clone(), error)),
            }
            None
        };
        let reads = planned.iter_mut().flat_map(|it| &mut it.1).map(read);
        let reads = stream::iter(reads.collect_vec()).buffer_unordered(OBJECTS_AT_ONCE_MAX);
        for (entry, error) in reads.collect::<Vec<_>>().await.into_iter().flatten() {
            counted.go_without(&scan, &entry, error.into())?;
        }
        Ok(Self {
            scan,
            slices: planned,
            counted,
            _memory: memory,
        })
    }

    /// Decodes as much as the first rows need, or all if it `is_thorough`.
    pub async fn places(self, top: Top, covers: &Covers, is_thorough: bool) -> Result<Counted> {
        let (scan, mut counted, mut decoded) = (self.scan, self.counted, Vec::new());
        let sieve = Sieve {
            top,
            bounds: scan.filter.bounds(),
            least_duration: covers.least_duration,
            count: 2 * top.rows + KEPT_POSTINGS.get(),
        };
        let counts_rows = covers.is_exact && covers.least_duration.is_none();
        let (mut postings, mut rows) = (0, 0);
        for (slice, pieces) in self.slices {
            let is_enough =
                postings >= sieve.count || counts_rows && rows >= SPARE_ROWS * top.rows as u64;
            if is_enough && !is_thorough {
                counted.uncounted.append(&mut slice.unknown());
                continue;
            }
            let mut tasks = JoinSet::new();
            for piece in pieces {
                let own = scan.clone();
                let decode =
                    async move { Ok((piece.entry.clone(), piece.decode(&own, sieve).await)) };
                scan.query.account.spawn(&mut tasks, decode);
            }
            while let Some(ended) = tasks.join_next().await {
                match ended?? {
                    (_, Ok(piece)) => {
                        for posting in piece
                            .kept
                            .iter()
                            .filter(|it| sieve.counts(&piece.piece, it))
                        {
                            (postings, rows) = (postings + 1, rows + u64::from(posting.rows));
                        }
                        decoded.push(piece);
                    }
                    (entry, Err(error)) => counted.go_without(&scan, &entry, error)?,
                }
            }
        }
        let _permit = scan.query.cpu_permit().await;
        sieve.apply(&mut decoded);
        counted.add(&scan, sieve, &decoded)?;
        scan.counters.summary_places.add(counted.periods.len());
        scan.log_step(format_args!(
            "listed {} periods, {} doubts, {} uncounted, {} rows",
            counted.periods.len(),
            counted.doubts.len(),
            counted.uncounted.len(),
            counted.rows
        ));
        Ok(counted)
    }
}

fn extra_blocks(pieces: &[Piece]) -> usize {
    let each = pieces.iter().map(|it| it.reader.extents.len());
    each.map(|it| it.saturating_sub(BLOCKS_OF_ANY_PIECE)).sum()
}

impl Counted {
    /// Nothing is known of a damaged summary's times.
    fn go_without(&mut self, scan: &Scan, entry: &Arc<Entry>, error: QueryError) -> Result<()> {
        match error.excuse_damage() {
            Ok(()) => scan.query.resources.repairs.report(entry.clone()),
            Err(error) => scan.query.tolerate(error)?,
        }
        self.doubts.push(Place::unknown(None, entry.times.hull()));
        Ok(())
    }

    /// At the finest resolution that takes up to `blocks_max`, or else at the one that takes the fewest.
    fn pieces(
        &mut self,
        scan: &Scan,
        objects: &[(Arc<Entry>, Arc<SummaryFooter>)],
        terms: &[Term],
        slice: &Slice,
        blocks_max: usize,
    ) -> Result<Vec<Piece>> {
        let mut best = None::<Vec<Piece>>;
        for resolution in Resolution::ALL {
            let mut pieces = Vec::new();
            for (entry, footer) in objects.iter().filter(|it| it.0.times.overlaps(slice.times)) {
                let own = terms.iter().filter(|it| entry.part.contains(it.position()));
                let (own, services) = (own.collect_vec(), slice.services.as_deref());
                let times =
                    TimeRange::window(entry.times.hull().min, DAY).intersection(slice.times);
                match PostingReader::new(footer.clone(), &own, times, resolution, services) {
                    Ok(reader) => pieces.push(Piece {
                        entry: entry.clone(),
                        times,
                        reader,
                        blocks: Vec::new(),
                    }),
                    Err(error) => self.go_without(scan, entry, error.into())?,
                }
            }
            let blocks = extra_blocks(&pieces);
            if blocks <= blocks_max {
                return Ok(pieces);
            } else if best.as_ref().is_none_or(|it| blocks < extra_blocks(it)) {
                best = Some(pieces);
            }
        }
        Ok(best.unwrap_or_default())
    }

    fn add(&mut self, scan: &Scan, sieve: Sieve, decoded: &[Decoded]) -> Result<()> {
        type Label<'a> = (&'a str, bool);
        let mut periods = HashMap::<(Label, bool, TimeRange), (u64, i64), RandomState>::default();
        let mut others = HashMap::<(Label, bool), Bound, RandomState>::default();
        for Decoded {
            piece,
            kept,
            rest,
            rows,
            lacks_durations,
        } in decoded
        {
            let label_of = |it: &Posting| {
                piece
                    .reader
                    .label(it.label)
                    .map(|it| (it.0, it.1.is_error()))
            };
            (self.rows, self.lacks_durations) =
                (self.rows + rows, self.lacks_durations | lacks_durations);
            let gaps = piece.reader.gaps.iter();
            (self.doubts).extend(gaps.map(|it| Place::unknown(it.service.clone(), it.times)));
            for posting in kept {
                let (bound, label) = (sieve.bound(piece, posting), label_of(posting)?);
                let sum = periods.entry((label, posting.is_sure, bound.times));
                let (rows, longest) = sum.or_insert((0, i64::MIN));
                (*rows, *longest) = (
                    *rows + sieve.rows(piece, posting),
                    bound.longest.max(*longest),
                );
            }
            for posting in rest.values() {
                let (bound, label) = (sieve.bound(piece, posting), label_of(posting)?);
                let all = others.entry((label, posting.is_sure)).or_insert(bound);
                *all = all.with(bound);
            }
        }
        let place = |(service, of_errors): Label, Bound { times, longest }, rows| Place {
            service: Some(service.to_owned()),
            times,
            of_errors: Some(of_errors),
            rows,
            longest,
        };
        for ((label, is_sure, times), (rows, longest)) in periods {
            // Only one span of a period is known to be the longest.
            let rows = if sieve.needs_durations() {
                rows.min(1)
            } else {
                rows
            };
            let all = if is_sure {
                &mut self.periods
            } else {
                &mut self.doubts
            };
            all.push(place(label, Bound { times, longest }, rows));
        }
        for ((label, is_sure), bound) in others {
            let all = if is_sure {
                &mut self.uncounted
            } else {
                &mut self.doubts
            };
            all.push(place(label, bound, 0));
        }
        if scan.filter.services().is_none() {
            let services = self.periods.iter().flat_map(|it| it.service.as_deref());
            if let Some(verdicts) = scan
                .filter
                .judge_services(services, &scan.query.interrupt)?
            {
                let mut verdicts = verdicts.iter();
                self.periods.retain(|_| verdicts.next() == Some(Some(true)));
            }
        }
        Ok(())
    }
}

/// A piece's postings.
struct Decoded {
    piece: Piece,
    kept: Vec<Posting>,
    /// By label and certainty, one that holds all the others.
    rest: HashMap<(u32, bool), Posting, RandomState>,
    /// As in [`Counted`].
    rows: u64,
    lacks_durations: bool,
}

impl Piece {
    async fn decode(mut self, scan: &Scan, sieve: Sieve) -> Result<Decoded> {
        let (mut kept, mut permit) = (Vec::new(), scan.query.cpu_permit().await);
        for block in std::mem::take(&mut self.blocks) {
            (self.reader).read(&block, scan.filter.severities, &mut kept)?;
            permit.pause().await;
        }
        kept.retain(|it| {
            self.reader.times_of(it).overlaps(self.times)
                && (sieve.least_duration).is_none_or(|least| it.longest.at_most(i64::MIN) >= least)
        });
        let mut decoded = [Decoded {
            rows: kept.iter().map(|it| u64::from(it.rows)).sum(),
            lacks_durations: sieve.needs_durations()
                && kept.iter().any(|it| it.longest == Longest::UNKNOWN),
            piece: self,
            kept,
            rest: HashMap::default(),
        }];
        sieve.apply(&mut decoded);
        let [decoded] = decoded;
        Ok(decoded)
    }
}

/// Tells the most promising postings from the others.
#[derive(Clone, Copy)]
struct Sieve {
    top: Top,
    /// The scan's times.
    bounds: TimeRange,
    least_duration: Option<i64>,
    /// So many that are sure stay, as many that are not, and all that tie with the last.
    count: usize,
}

impl Sieve {
    fn needs_durations(self) -> bool {
        self.top.first == First::Slowest || self.least_duration.is_some()
    }

    /// A long period may reach into a nearer slice, which says more of that part.
    #[inline]
    fn bound(self, piece: &Piece, posting: &Posting) -> Bound {
        let times = piece.reader.times_of(posting);
        match self.top.column() {
            Fixed::Time => Bound::of(times.intersection(piece.times)),
            _ => Bound {
                times,
                longest: posting.longest.at_most(self.top.null_score),
            },
        }
    }

    /// About how many of its rows are within its bound, and have a term. 0 if that is unknown.
    fn rows(self, piece: &Piece, posting: &Posting) -> u64 {
        let length = |it: TimeRange| it.max.abs_diff(it.min) as f64;
        let share =
            length(self.bound(piece, posting).times) / length(piece.reader.times_of(posting));
        let is_known =
            posting.is_sure && !(self.needs_durations() && posting.longest == Longest::UNKNOWN);
        u64::from(is_known) * ((f64::from(posting.rows) * share) as u64).max(1)
    }

    /// Whether its rows surely have a term, and are within the scan's times.
    fn counts(self, piece: &Piece, posting: &Posting) -> bool {
        posting.is_sure && self.bounds.covers(piece.reader.times_of(posting))
    }

    fn apply(self, all: &mut [Decoded]) {
        if all.iter().map(|it| it.kept.len()).sum::<usize>() <= self.count {
            return;
        }
        let promise = |piece: &Piece, it: &Posting| self.top.promise_within(self.bound(piece, it));
        let mut promises = [Vec::new(), Vec::new()];
        for Decoded { piece, kept, .. } in &*all {
            for posting in kept
                .iter()
                .filter(|it| !it.is_sure || self.counts(piece, it))
            {
                promises[usize::from(posting.is_sure)].push(promise(piece, posting));
            }
        }
        let last = promises.map(
            |mut promises| match promises.len().checked_sub(self.count) {
                Some(beaten) => *promises.select_nth_unstable(beaten).1,
                None => i64::MIN,
            },
        );
        for Decoded {
            piece, kept, rest, ..
        } in all
        {
            // If so many may have any duration, they are no help.
            let is_beaten = |it: &mut Posting| {
                let last = last[usize::from(it.is_sure)];
                last == i64::MAX || promise(piece, it) < last
            };
            for posting in kept.extract_if(.., is_beaten) {
                let all = rest
                    .entry((posting.label, posting.is_sure))
                    .or_insert(posting);
                all.ticks = [
                    all.ticks[0].min(posting.ticks[0]),
                    all.ticks[1].max(posting.ticks[1]),
                ];
                all.longest = all.longest.with(posting.longest);
            }
            kept.shrink_to_fit();
        }
    }
}
