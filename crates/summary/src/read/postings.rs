//! The cells of some terms in one summary, as they are stored: where rows may be, and not exactly how many.
//!
//! [`super::TermCounts`] has a number for every label and period, so its cost follows the length of a range.
//! Here it follows the cells, and a rare term's month is read by ten seconds.
//!
//! Invariant: each of the summary's rows that has one of the terms, in the wanted times, services and
//! severities, is in a posting or in a gap.

use std::{ops::Range, sync::Arc};

use stratum_format::{FormatError, Severities, Severity};
use stratum_model::{DAY, Extent, Nanos, TimeRange};

use super::{Term, open_label, senseless_label};
use crate::{Gap, Longest, Lookup, Resolution, SummaryFooter, resolution::Level};

/// Some rows of one service and severity, in consecutive ticks of ten seconds.
#[derive(Clone, Copy, Debug)]
pub struct Posting {
    /// See [`PostingReader::label`].
    pub label: u32,
    /// The first and the last, by their numbers in the day.
    pub ticks: [u16; 2],
    /// How many, or more if a row has several of the terms or has a phrase twice.
    pub rows: u32,
    /// Of those rows.
    pub longest: Longest,
    /// If not, they only may have a term.
    pub is_sure: bool,
}

/// What to read of one summary.
pub struct PostingReader {
    footer: Arc<SummaryFooter>,
    day: Nanos,
    labels: Vec<Range<u32>>,
    /// Each with the length in ticks of the periods that its cells stand for.
    lookups: Vec<(Term, Lookup, u16)>,
    /// The blocks that they need, in order.
    pub extents: Vec<Extent>,
    /// Where the terms were not counted.
    pub gaps: Vec<Gap>,
}

impl PostingReader {
    /// `times` must be of the summary's day. Where the summary lacks the `resolution`, it reads the finest
    /// that it has. `services` are in order, and `None` stands for all.
    pub fn new(
        footer: Arc<SummaryFooter>,
        terms: &[&Term],
        times: TimeRange,
        resolution: Resolution,
        services: Option<&[String]>,
    ) -> Result<Self, FormatError> {
        let day = TimeRange::window(times.min, DAY);
        assert!(day.covers(times), "a summary is of one day");
        let mut this = Self {
            labels: footer.labels_of(services),
            footer,
            day: day.min,
            lookups: Vec::new(),
            extents: Vec::new(),
            gaps: Vec::new(),
        };
        this.want(terms, times, resolution);
        let is_wanted = |name: &String| services.is_none_or(|it| it.binary_search(name).is_ok());
        (this.gaps).retain(|gap| gap.service.as_ref().is_none_or(is_wanted));
        for (_, lookup, _) in &this.lookups {
            (this.extents).append(&mut this.footer.blocks_for(lookup, &this.labels)?);
        }
        this.extents.sort_unstable_by_key(|it| it.offset);
        this.extents.dedup();
        Ok(this)
    }

    fn want(&mut self, terms: &[&Term], times: TimeRange, resolution: Resolution) {
        let (footer, times) = (self.footer.clone(), resolution.periods_around(times));
        let coarser = Resolution::ALL.get(resolution as usize + 1);
        let mut counted = vec![times];
        for gap in footer
            .gaps()
            .iter()
            .filter(|it| it.resolution == resolution)
        {
            let lacking = resolution.periods_around(gap.times).intersection(times);
            match (&gap.service, coarser) {
                _ if lacking.is_empty() => continue,
                (None, Some(&coarser)) => self.want(terms, lacking, coarser),
                _ => self.gaps.push(Gap {
                    times: lacking,
                    ..gap.clone()
                }),
            }
            if gap.service.is_none() {
                let sides = counted.iter().flat_map(|it| it.without(lacking));
                counted = sides.filter(|it| !it.is_empty()).collect();
            }
        }
        for times in counted {
            // A sparse cell is of ten seconds, unless its rows were moved to the start of a longer period.
            let may_be_moved = |gap: &Gap| gap.service.is_none() && gap.times.overlaps(times);
            let sparse_ticks = match footer.gaps().iter().any(may_be_moved) {
                true => resolution.ticks(),
                false => 1,
            };
            for (level, ticks) in [
                (Level::Sparse, sparse_ticks),
                (Level::At(resolution), resolution.ticks()),
            ] {
                for &term in terms {
                    let lookups = term.lookups_at(level, times);
                    (self.lookups).extend(lookups.map(|it| (term.clone(), it, ticks)));
                }
            }
        }
    }

    /// Adds those of a block, whose `bytes` are at one of its extents.
    pub fn read(
        &self,
        bytes: &[u8],
        severities: Severities,
        postings: &mut Vec<Posting>,
    ) -> Result<(), FormatError> {
        let (block, mut keys) = (self.footer.block(bytes)?, Vec::new());
        for (term, lookup, ticks) in &self.lookups {
            let found = block.find(lookup);
            keys.extend(found.filter_map(|(key, tail)| {
                Some((key, lookup, *ticks, term.is_sure(lookup, tail)?))
            }));
        }
        if keys.is_empty() {
            return Ok(());
        }
        let unpacked = block.unpack_all().map_err(|it| self.footer.damaged(it))?;
        for (key, lookup, ticks, is_sure) in keys {
            for series in unpacked.series(key) {
                let range = self.labels.partition_point(|it| it.end <= series.label);
                if !(self.labels.get(range)).is_some_and(|it| it.contains(&series.label)) {
                    continue;
                }
                if !severities.meets(Severities::default().with(self.label(series.label)?.1)) {
                    continue;
                }
                series.for_each_cell(|cell| {
                    // A negative count only makes up for others, of the same label and period.
                    if let Some(tick) = lookup.first_tick(cell.period).filter(|_| cell.count > 0) {
                        let first = tick as u16 - tick as u16 % ticks;
                        postings.push(Posting {
                            label: cell.label,
                            ticks: [first, first + (ticks - 1)],
                            rows: cell.count.try_into().unwrap_or(u32::MAX),
                            longest: cell.longest,
                            is_sure,
                        });
                    }
                });
            }
        }
        Ok(())
    }

    /// A posting's service and severity.
    pub fn label(&self, label: u32) -> Result<(&str, Severity), FormatError> {
        let opened =
            open_label(self.footer.labels.get(label)).and_then(|(severity, _, service)| {
                let service = str::from_utf8(service).map_err(|_| senseless_label())?;
                Ok((service, severity))
            });
        opened.map_err(|damage| self.footer.damaged(damage))
    }

    /// They hold the times of a posting's rows.
    #[inline]
    pub fn times_of(&self, posting: &Posting) -> TimeRange {
        let length = Resolution::TenSeconds.length();
        let [first, last] = posting.ticks.map(|it| Nanos::from(it) * length);
        TimeRange {
            min: self.day.saturating_add(first),
            max: self.day.saturating_add(last + (length - 1)),
        }
    }
}
