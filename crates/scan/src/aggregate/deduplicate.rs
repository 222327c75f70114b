//! Merges the states of distinct counts in a way that can spill.
//!
//! Such a state lists a group's values. DataFusion spills whole groups, so one group with millions
//! of values would have to fit in memory. Instead:
//!
//! 1. Each listed value becomes a row, beside its group's keys. What is left of the state goes on,
//!    with a count of 0 in place of the list. Long keys are abbreviated in the rows, or a stack trace
//!    would be held and spilled once for each of its values.
//! 2. Those rows are grouped by keys and value, which leaves each once, and spills as any grouping.
//! 3. Each row that is left becomes a state that counts 1, and adds nothing to the other measures.
//!
//! The result is the states of a request that has plain counts in place of the distinct ones.

use std::sync::Arc;

use arrow::{
    array::{
        Array, ArrayRef, AsArray, Int64Array, ListArray, RecordBatch, UInt32Array, new_null_array,
    },
    buffer::OffsetBuffer,
    compute::{cast, is_not_null, take},
    datatypes::{DataType, Field, SchemaRef},
};
use datafusion::physical_plan::aggregates::AggregateMode;
use futures::{
    SinkExt, StreamExt, TryStreamExt,
    channel::mpsc,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use stratum_plan::{Measure, Output};

use super::{Operators, abbreviate::Abbreviations};
use crate::{Execution, QueryError, Result, Threshold};

/// Each has its own copy of the keys.
const ROWS_AT_ONCE: Threshold = Threshold::new(8192);

type States = BoxStream<'static, Result<RecordBatch>>;

struct Layout {
    key_count: usize,
    /// The columns of the states that are lists of distinct values.
    lists: Vec<usize>,
    /// The keys, and a column for each list.
    rows: SchemaRef,
    counted: SchemaRef,
    long_keys: Mutex<Abbreviations>,
}

/// Takes the states of `output`. Gives states with the same answer, and the operators to merge them.
pub(crate) fn deduplicated(
    query: &Execution,
    output: &Output,
    states: States,
) -> Result<(Operators, States)> {
    let (keys, measures) = output.parts();
    let (mut counted, mut grouped, mut distinct) = (measures.to_vec(), keys.to_vec(), Vec::new());
    for (number, measure) in measures.iter().enumerate() {
        if let Measure::CountDistinct(of) = measure {
            counted[number] = Measure::Count(of.clone());
            grouped.push(of.clone());
            distinct.push(number);
        }
    }
    let operators = |keys, measures| Operators::new(&Output::Groups { keys, measures });
    let counting = operators(keys.to_vec(), counted)?;
    if distinct.is_empty() {
        return Ok((counting, states));
    }
    let grouping = operators(grouped, Vec::new())?;
    let layout = Arc::new(Layout {
        key_count: keys.len(),
        lists: Vec::from_iter(distinct.iter().map(|&it| counting.places[it].start)),
        rows: grouping.states.clone(),
        counted: counting.states.clone(),
        long_keys: Mutex::default(),
    });

    let (sender, remainders) = mpsc::channel(1);
    let split = |(mut states, mut sender, layout): (States, mpsc::Sender<_>, Arc<Layout>)| async {
        let Some(batch) = states.try_next().await? else {
            return Ok::<_, QueryError>(None);
        };
        // The receiver is dropped only with this stream.
        let _ = sender.send(layout.without_lists(&batch)).await;
        let rows = stream::iter(layout.clone().rows_of(batch));
        Ok(Some((rows, (states, sender, layout))))
    };
    let rows = stream::try_unfold((states, sender, layout.clone()), split).try_flatten();
    let once_each = grouping.over(rows.boxed(), AggregateMode::Final)?;
    let once_each = once_each.execute(0, query.operators.clone())?;
    let ones = once_each.map(move |rows| layout.counting_one(&rows?));
    Ok((counting, stream::select(remainders, ones).boxed()))
}

impl Layout {
    fn without_lists(&self, states: &RecordBatch) -> Result<RecordBatch> {
        let mut columns = states.columns().to_vec();
        for &place in &self.lists {
            columns[place] = zeros(states.num_rows());
        }
        Ok(RecordBatch::try_new(self.counted.clone(), columns)?)
    }

    /// A row for each listed value, with NULL in the columns of the other lists.
    fn rows_of(self: Arc<Self>, states: RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> {
        let shorten = |key| self.long_keys.lock().shorten(key);
        let keys = Vec::from_iter(states.columns()[..self.key_count].iter().map(shorten));
        let mut chunks = Vec::new();
        for (number, &place) in self.lists.iter().enumerate() {
            let offsets = states.column(place).as_list::<i32>().value_offsets();
            let (start, end) = (offsets[0] as usize, offsets[states.num_rows()] as usize);
            let starts = (start..end).step_by(ROWS_AT_ONCE.get());
            chunks.extend(starts.map(|it| (number, it..end.min(it + ROWS_AT_ONCE.get()))));
        }
        chunks.into_iter().map(move |(number, items)| {
            let lists = states.column(self.lists[number]).as_list::<i32>();
            let ends = &lists.value_offsets()[1..];
            let mut group = ends.partition_point(|&end| end as usize <= items.start);
            let groups = UInt32Array::from_iter_values(items.clone().map(|item| {
                while ends[group] as usize <= item {
                    group += 1;
                }
                group as u32
            }));
            let fields = self.rows.fields().iter().enumerate();
            let columns = fields.map(|(place, field)| match place.checked_sub(self.key_count) {
                None => take(&keys[place], &groups, None),
                Some(own) if own == number => Ok(lists.values().slice(items.start, items.len())),
                Some(_) => Ok(new_null_array(field.data_type(), items.len())),
            });
            let columns = columns.collect::<Result<_, _>>()?;
            Ok(RecordBatch::try_new(self.rows.clone(), columns)?)
        })
    }

    fn counting_one(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let restore = |key| self.long_keys.lock().restore(key);
        let mut columns = Vec::from_iter(rows.columns()[..self.key_count].iter().map(restore));
        for (place, field) in (self.counted.fields().iter().enumerate()).skip(self.key_count) {
            columns.push(match self.lists.iter().position(|&it| it == place) {
                Some(number) => {
                    let has_value = is_not_null(rows.column(self.key_count + number))?;
                    cast(&has_value, &DataType::Int64)?
                }
                None => empty_states(field, rows.num_rows()),
            });
        }
        Ok(RecordBatch::try_new(self.counted.clone(), columns)?)
    }
}

/// A column of states that add nothing to their groups.
pub(super) fn empty_states(field: &Field, count: usize) -> ArrayRef {
    match field.data_type() {
        other if field.is_nullable() => new_null_array(other, count),
        DataType::Int64 => zeros(count),
        DataType::List(item) => Arc::new(ListArray::new(
            item.clone(),
            OffsetBuffer::new_zeroed(count),
            new_null_array(item.data_type(), 0),
            None,
        )),
        other => unreachable!("only counts and lists of values are never NULL, not {other}"),
    }
}

fn zeros(count: usize) -> ArrayRef {
    Arc::new(Int64Array::from_value(0, count))
}

#[cfg(test)]
mod tests {
    use arrow::{array::StringViewArray, datatypes::Int64Type};

    use super::*;
    use crate::bytes_of;

    #[test]
    fn a_long_key_is_not_repeated_for_each_value() {
        let stack = "at Handler.invoke\n".repeat(500);
        let key: ArrayRef = Arc::new(StringViewArray::from(vec![&*stack]));
        let list = ListArray::from_iter_primitive::<Int64Type, _, _>([Some((0..1000).map(Some))]);
        let beside_key = |other| RecordBatch::try_from_iter([("key", key.clone()), ("", other)]);
        let schema = beside_key(zeros(1)).unwrap().schema();
        let layout = Arc::new(Layout {
            key_count: 1,
            lists: vec![1],
            rows: schema.clone(),
            counted: schema,
            long_keys: Mutex::default(),
        });
        let states = beside_key(Arc::new(list)).unwrap();
        let rows = layout.clone().rows_of(states).next().unwrap().unwrap();
        assert!(bytes_of(&rows) < 100_000, "{} bytes", bytes_of(&rows));
        let counted = layout.counting_one(&rows).unwrap();
        let keys = Vec::from_iter(counted.column(0).as_string_view());
        assert!(keys == vec![Some(&*stack); 1000]);
    }
}
