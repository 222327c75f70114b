//! Partial states from rows that each stand for many: the cells of a rollup, or the distinct rows
//! of a row group.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, UInt32Array},
    compute::{FilterBuilder, take},
    datatypes::Int32Type,
};
use stratum_format::{Column, Counts, Fixed};

use crate::{Columns, Result, Threshold};

/// So few rows are handed on as they are, since starting an aggregation would cost more than it
/// saves.
const UNCOUNTED_ROWS_MAX: Threshold = Threshold::new(256);
/// The counters must stay in the processor's cache.
const COMBINATIONS_MAX: Threshold = Threshold::new(32_768);

pub(super) struct Weighted {
    columns: Vec<(Column, ArrayRef)>,
    /// How many rows each stands for.
    pub weights: ArrayRef,
    /// If each stands for rows of many durations: those, as a percentile's state.
    pub durations: Option<ArrayRef>,
}

impl Weighted {
    pub fn new(columns: Vec<(Column, ArrayRef)>, weights: impl IntoIterator<Item = i64>) -> Self {
        Self {
            columns,
            weights: Arc::new(Int64Array::from_iter_values(weights)),
            durations: None,
        }
    }

    pub fn of_rollup(counts: &Counts, columns: &[Fixed]) -> Self {
        let columns = columns
            .iter()
            .map(|&column| (Column::Fixed(column), counts.column(column)))
            .collect();
        Self {
            columns,
            weights: Arc::new(Int64Array::from_iter_values(counts.weights())),
            durations: None,
        }
    }

    /// Counts rows by their dictionary codes, without looking at any text. `None` if that does not
    /// suit these rows.
    pub fn of_rows(rows: &mut impl Columns, columns: &[Column]) -> Result<Option<Self>> {
        let are_few = rows.len() <= UNCOUNTED_ROWS_MAX.get();
        let read = |column: &Column| {
            let array = if are_few {
                rows.column(column)
            } else {
                rows.coded(column)
            };
            Ok((column.clone(), array?))
        };
        let mut columns = columns.iter().map(read).collect::<Result<Vec<_>>>()?;
        if are_few {
            return Ok(Some(Self {
                columns,
                weights: Arc::new(Int64Array::from_value(1, rows.len())),
                durations: None,
            }));
        }
        let Some((codes, combinations)) = combined_codes(&columns, rows.len()) else {
            return Ok(None);
        };
        // For each combination, how many rows have it, and one of them.
        let mut tally = vec![(0u32, 0u32); combinations];
        for (row, code) in (0..).zip(codes) {
            tally[code as usize] = (tally[code as usize].0 + 1, row);
        }
        tally.retain(|&(count, _)| count > 0);
        let examples = UInt32Array::from_iter_values(tally.iter().map(|&(_, row)| row));
        for (_, array) in &mut columns {
            *array = take(array, &examples, None)?;
            if let Some(maps) =
                (array.as_any_dictionary_opt()).filter(|_| array.data_type().is_nested())
            {
                *array = take(maps.values(), maps.keys(), None)?;
            }
        }
        let weights = Int64Array::from_iter_values(tally.iter().map(|&(count, _)| count.into()));
        Ok(Some(Self {
            columns,
            weights: Arc::new(weights),
            durations: None,
        }))
    }
}

/// A number for each row that is the same only if all its columns are, and how many such numbers
/// there can be.
fn combined_codes(columns: &[(Column, ArrayRef)], rows: usize) -> Option<(Vec<u32>, usize)> {
    let (mut codes, mut combinations) = (vec![0u32; rows], 1);
    for (_, array) in columns
        .iter()
        .filter(|(_, array)| array.null_count() < rows)
    {
        let dictionary = array.as_dictionary_opt::<Int32Type>()?;
        let null = dictionary.values().len() as u32;
        combinations = Some(combinations * (null as usize + 1))
            .filter(|&all| all <= COMBINATIONS_MAX.get())?;
        let keys = dictionary.keys();
        let combine = |code: &mut u32, key: u32| *code = *code * (null + 1) + key;
        let with_keys = codes.iter_mut().zip(keys.values());
        match keys.nulls() {
            None => with_keys.for_each(|(code, &key)| combine(code, key as u32)),
            Some(nulls) => (with_keys.zip(nulls)).for_each(|((code, &key), is_valid)| {
                combine(code, if is_valid { key as u32 } else { null })
            }),
        }
    }
    Some((codes, combinations))
}

impl Columns for Weighted {
    fn len(&self) -> usize {
        self.weights.len()
    }

    fn column(&mut self, column: &Column) -> Result<ArrayRef> {
        let found = self.columns.iter().find(|(other, _)| other == column);
        Ok(found
            .expect("it was made with every column that its plan reads")
            .1
            .clone())
    }

    fn keep(&mut self, verdicts: &BooleanArray) -> Result<()> {
        if verdicts.true_count() < self.len() {
            let filter = FilterBuilder::new(verdicts).build();
            for array in self
                .columns
                .iter_mut()
                .map(|(_, array)| array)
                .chain([&mut self.weights])
                .chain(&mut self.durations)
            {
                *array = filter.filter(array)?;
            }
        }
        Ok(())
    }
}
