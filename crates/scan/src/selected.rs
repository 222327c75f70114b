//! The rows of one row group that are still in the running, and the columns decoded for them so
//! far.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, Int64Array},
    buffer::BooleanBuffer,
    compute::{FilterBuilder, filter, prep_null_mask_filter},
    datatypes::{Int32Type, Int64Type, TimestampNanosecondType},
};
use bytes::Bytes;
use stratum_format::{AttributeMap, Column, Fixed, Group, GroupReader, Storage};
use stratum_model::{Extent, TimeRange};
use stratum_plan::Scalar;
use stratum_summary::{Phrase, Truth};

use crate::error::Result;
use crate::{Columns, buckets::Buckets, top_k::Top};

pub(crate) struct Selected {
    reader: GroupReader,
    /// Which of the reader's rows are left, if it has not been told. Parquet skips short runs of
    /// rows slowly, so while many are left, a narrow column is decoded whole and then filtered.
    untold: Option<BooleanArray>,
    rows: usize,
    decoded: Vec<(Column, ArrayRef)>,
    /// What templates have said of phrases, until rows are next dropped.
    judged: Vec<(Arc<Phrase>, BooleanArray)>,
    /// Likewise, what has been parsed out of the rows.
    parsed: Vec<(Scalar, ArrayRef)>,
}

impl Selected {
    pub(crate) fn new(reader: GroupReader) -> Self {
        Self {
            rows: reader.rows(),
            reader,
            untold: None,
            decoded: Vec::new(),
            judged: Vec::new(),
            parsed: Vec::new(),
        }
    }

    pub fn group(&self) -> &Group {
        self.reader.group()
    }

    /// It reads exactly the selected rows.
    pub fn reader(&mut self) -> &mut GroupReader {
        if let Some(left) = self.untold.take() {
            self.reader.keep(left.values());
        }
        &mut self.reader
    }

    /// Frees the decoded columns, before a wait.
    pub(crate) fn forget_columns(&mut self) {
        self.decoded.clear();
        self.parsed.clear();
    }

    /// What must still be fetched before `columns` can be read.
    pub(crate) fn missing(&self, columns: &[Column]) -> Vec<Extent> {
        self.reader.missing(columns)
    }

    pub(crate) fn supply(&mut self, fetched: impl IntoIterator<Item = (Extent, Bytes)>) {
        self.reader.supply(fetched);
    }

    /// The times or the durations.
    pub(crate) fn integers(&mut self, column: Fixed) -> Result<Int64Array> {
        let array = self.column(&Column::Fixed(column))?;
        Ok(match array.as_primitive_opt::<TimestampNanosecondType>() {
            Some(times) => times.reinterpret_cast(),
            None => array.as_primitive::<Int64Type>().clone(),
        })
    }

    /// From now on each row's time is only known to be in its bucket. `hull` holds them all.
    pub(crate) fn round_times(&mut self, buckets: Buckets, hull: TimeRange) -> Result<()> {
        let times = match buckets.holds(hull) {
            true => Buckets::constant(hull.min, self.rows),
            false => buckets.coded(self.integers(Fixed::Time)?.values()),
        };
        self.decoded.insert(0, (Column::Fixed(Fixed::Time), times));
        Ok(())
    }

    pub(crate) fn keep_reaching(&mut self, top: Top, bar: i64) -> Result<()> {
        if self.rows == 0 {
            return Ok(());
        }
        let values = self.integers(top.column())?;
        let reaches = |row| top.score_at(&values, row) >= bar;
        self.keep(&BooleanBuffer::collect_bool(values.len(), reaches).into())
    }

    /// Which rows' bodies may have the phrase, by their templates, and whether all of those do. Only
    /// the templates of selected rows are looked at, once each. If they tell for every row, tests of
    /// the phrase then read no body.
    pub(crate) fn judge_by_templates(
        &mut self,
        phrase: &Arc<Phrase>,
    ) -> Result<(BooleanArray, bool)> {
        let (templates, mut is_sure) = (self.column(&Column::Fixed(Fixed::Template))?, true);
        let mut judge = |template: &str| {
            let truth = phrase.is_in_template(template.as_bytes());
            is_sure &= truth == Truth::TRUE || !truth.may_pass();
            truth.may_pass()
        };
        let may_have = match templates.as_dictionary_opt::<Int32Type>() {
            Some(coded) => {
                let (codes, texts) = (coded.keys().values(), coded.values().as_string::<i32>());
                let mut known = vec![None; texts.len()];
                if 4 * codes.len() >= texts.len() {
                    let may_hold = phrase.may_be_in_each(texts.value_data(), texts.value_offsets());
                    known = Vec::from_iter(may_hold.into_iter().map(|it| (!it).then_some(false)));
                }
                if known.iter().all(Option::is_some) {
                    BooleanBuffer::new_unset(codes.len())
                } else {
                    BooleanBuffer::collect_bool(codes.len(), |row| {
                        let code = codes[row] as usize;
                        coded.is_valid(row)
                            && *known[code].get_or_insert_with(|| judge(texts.value(code)))
                    })
                }
            }
            None => {
                let texts = templates.as_string_view().iter();
                texts.map(|text| text.is_some_and(&mut judge)).collect()
            }
        };
        let verdicts = BooleanArray::new(may_have, templates.nulls().cloned());
        self.judged
            .extend(is_sure.then(|| (phrase.clone(), verdicts.clone())));
        Ok((verdicts, is_sure))
    }

    /// `hull` holds the times of all the rows. They are read only if it does not settle the matter.
    pub(crate) fn keep_within(&mut self, hull: TimeRange, windows: &[TimeRange]) -> Result<()> {
        if self.rows == 0 || windows.iter().any(|window| window.covers(hull)) {
            return Ok(());
        }
        if !windows.iter().any(|window| window.overlaps(hull)) {
            self.rows = 0;
            return Ok(());
        }
        let times = self.integers(Fixed::Time)?.values().clone();
        let is_within = |row: usize| windows.iter().any(|window| window.contains(times[row]));
        self.keep(&BooleanBuffer::collect_bool(times.len(), is_within).into())
    }
}

impl Columns for Selected {
    fn len(&self) -> usize {
        self.rows
    }

    fn column(&mut self, column: &Column) -> Result<ArrayRef> {
        if let Some((_, array)) = self.decoded.iter().find(|(other, _)| other == column) {
            return Ok(array.clone());
        }
        let is_wide = match column {
            Column::Fixed(fixed) => fixed.storage() == Storage::Prose,
            Column::Attribute(..) => false,
            Column::Whole(_) => true,
        };
        let array = match &self.untold {
            Some(left) if !is_wide && self.rows * 32 >= left.len() => {
                filter(&self.reader.read(column)?, left)?
            }
            _ => self.reader().read(column)?,
        };
        self.decoded.push((column.clone(), array.clone()));
        Ok(array)
    }

    fn coded(&mut self, column: &Column) -> Result<ArrayRef> {
        match column {
            Column::Whole(AttributeMap::Resource) => Ok(Arc::new(self.reader().resources()?)),
            _ => self.column(column),
        }
    }

    fn has_phrase(&self, phrase: &Arc<Phrase>) -> Option<BooleanArray> {
        let mut judged = self.judged.iter();
        let found = judged.find(|(other, _)| Arc::ptr_eq(other, phrase));
        found.map(|(_, verdicts)| verdicts.clone())
    }

    fn any_value(
        &mut self,
        map: AttributeMap,
        test: &mut dyn FnMut(&str) -> bool,
    ) -> Result<Option<BooleanArray>> {
        Ok(Some(self.reader().any_value(map, test)?.into()))
    }

    fn parsed(&mut self) -> Option<&mut Vec<(Scalar, ArrayRef)>> {
        Some(&mut self.parsed)
    }

    fn keep(&mut self, verdicts: &BooleanArray) -> Result<()> {
        self.judged.clear();
        self.parsed.clear();
        let verdicts = if verdicts.null_count() > 0 {
            &prep_null_mask_filter(verdicts)
        } else {
            verdicts
        };
        let kept = verdicts.true_count();
        if kept != 0 && kept != self.rows {
            self.untold = Some(match self.untold.take() {
                None => verdicts.clone(),
                Some(left) => {
                    let mut still = BooleanBufferBuilder::new(left.len());
                    still.append_n(left.len(), false);
                    left.values()
                        .set_indices()
                        .zip(verdicts.values())
                        .for_each(|(row, kept)| still.set_bit(row, kept));
                    still.finish().into()
                }
            });
            let filter = FilterBuilder::new(verdicts).build();
            for (_, array) in &mut self.decoded {
                *array = filter.filter(array)?;
            }
        }
        self.rows = kept;
        Ok(())
    }
}
