//! `count`, with a compact way to count the distinct texts of many groups.
//!
//! DataFusion gives each group a hash table of its own, which takes tens of kilobytes even for one
//! text. Here all the groups share one table, of pairs of a group and a text. The state is the same
//! as DataFusion's, a list of each group's texts, and so is everything else about the function.

use std::sync::{Arc, LazyLock};

use ahash::RandomState;
use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, Int64Array, ListArray},
    buffer::OffsetBuffer,
    compute::cast,
    datatypes::{DataType, Field, FieldRef},
};
use datafusion::{
    common::{Result, ScalarValue},
    functions_aggregate::count::Count,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, ReversedUDAF,
        SetMonotonicity, Signature, StatisticsArgs,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};
use hashbrown::{HashTable, hash_table::Entry};

/// SQL's `count`, in place of DataFusion's, and the measure of distinct values.
pub fn count_function() -> Arc<AggregateUDF> {
    static FUNCTION: LazyLock<Arc<AggregateUDF>> =
        LazyLock::new(|| Arc::new(CompactCount::default().into()));
    FUNCTION.clone()
}

#[derive(Debug, Default, PartialEq, Eq, Hash)]
struct CompactCount(Count);

/// The type of the texts, if the call counts distinct ones.
fn distinct_texts(call: &AccumulatorArgs) -> Option<DataType> {
    let ([field], true) = (call.expr_fields, call.is_distinct) else {
        return None;
    };
    let data_type = match field.data_type() {
        DataType::Dictionary(_, values) => values,
        plain => plain,
    };
    data_type.is_string().then(|| data_type.clone())
}

impl AggregateUDFImpl for CompactCount {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn is_nullable(&self) -> bool {
        self.0.is_nullable()
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(call)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(call)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.create_sliding_accumulator(call)
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        distinct_texts(&call).is_some() || self.0.groups_accumulator_supported(call)
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        match distinct_texts(&call) {
            Some(data_type) => Ok(Box::new(DistinctTexts::new(data_type))),
            None => self.0.create_groups_accumulator(call),
        }
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        self.0.reverse_expr()
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.0.default_value(data_type)
    }

    fn value_from_stats(&self, statistics: &StatisticsArgs) -> Option<ScalarValue> {
        self.0.value_from_stats(statistics)
    }

    fn set_monotonicity(&self, data_type: &DataType) -> SetMonotonicity {
        self.0.set_monotonicity(data_type)
    }
}

struct DistinctTexts {
    data_type: DataType,
    /// By group.
    counts: Vec<i64>,
    pairs: HashTable<Pair>,
    /// The texts of all the pairs, end to end.
    bytes: Vec<u8>,
    hasher: RandomState,
}

#[derive(Clone, Copy)]
struct Pair {
    start: usize,
    length: u32,
    group: u32,
}

impl Pair {
    fn key(self, bytes: &[u8]) -> (u32, &[u8]) {
        (self.group, &bytes[self.start..][..self.length as usize])
    }
}

fn as_bytes(texts: &ArrayRef) -> Result<BinaryViewArray> {
    let texts = cast(texts, &DataType::Utf8View)?;
    Ok(texts.as_string_view().clone().to_binary_view())
}

fn passes(filter: Option<&BooleanArray>, row: usize) -> bool {
    filter.is_none_or(|it| it.is_valid(row) && it.value(row))
}

impl DistinctTexts {
    fn new(data_type: DataType) -> Self {
        Self {
            data_type,
            counts: Vec::new(),
            pairs: HashTable::new(),
            bytes: Vec::new(),
            hasher: RandomState::new(),
        }
    }

    fn add(&mut self, group: usize, text: &[u8]) {
        let (key, bytes, hasher) = ((group as u32, text), &self.bytes, &self.hasher);
        let (is_same, rehash) = (
            |it: &Pair| it.key(bytes) == key,
            |it: &Pair| hasher.hash_one(it.key(bytes)),
        );
        if let Entry::Vacant(place) = self.pairs.entry(hasher.hash_one(key), is_same, rehash) {
            place.insert(Pair {
                start: self.bytes.len(),
                length: text.len() as u32,
                group: key.0,
            });
            self.bytes.extend_from_slice(text);
            self.counts[group] += 1;
        }
    }

    /// Takes the first groups out, and numbers the others anew. What it returns has the counts of
    /// those groups alone, but the pairs of all.
    fn take(&mut self, groups: EmitTo) -> Self {
        let mut taken = std::mem::replace(self, Self::new(self.data_type.clone()));
        if let EmitTo::First(count) = groups {
            self.counts = vec![0; taken.counts.len() - count];
            taken.counts.truncate(count);
            for (group, text) in taken.pairs.iter().map(|it| it.key(&taken.bytes)) {
                if let Some(group) = (group as usize).checked_sub(count) {
                    self.add(group, text);
                }
            }
        }
        taken
    }

    fn lists<'a>(
        &self,
        lengths: impl Iterator<Item = usize>,
        texts: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Vec<ArrayRef>> {
        let texts = BinaryViewArray::from_iter_values(texts).to_string_view()?;
        Ok(vec![Arc::new(ListArray::try_new(
            Field::new_list_field(self.data_type.clone(), true).into(),
            OffsetBuffer::from_lengths(lengths),
            cast(&texts, &self.data_type)?,
            None,
        )?)])
    }
}

impl GroupsAccumulator for DistinctTexts {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.counts.resize(group_count, 0);
        for (row, text) in as_bytes(&values[0])?.iter().enumerate() {
            if let Some(text) = text.filter(|_| passes(filter, row)) {
                self.add(groups[row], text);
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.counts.resize(count, 0);
        let lists = states[0].as_list::<i32>();
        let texts = as_bytes(lists.values())?;
        for (row, ends) in lists.value_offsets().windows(2).enumerate() {
            let items = ends[0] as usize..ends[1] as usize;
            for item in items.filter(|&it| lists.is_valid(row) && texts.is_valid(it)) {
                self.add(groups[row], texts.value(item));
            }
        }
        Ok(())
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let texts = as_bytes(&values[0])?;
        let counted = |(row, text)| Option::filter(text, |_| passes(filter, row));
        let texts = Vec::from_iter(texts.iter().enumerate().map(counted));
        let lengths = texts.iter().map(|it| usize::from(it.is_some()));
        self.lists(lengths, texts.iter().copied().flatten())
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        let taken = self.take(groups);
        let mut pairs = Vec::from_iter(taken.pairs);
        pairs.retain(|it| (it.group as usize) < taken.counts.len());
        pairs.sort_unstable_by_key(|it| (it.group, it.start));
        self.lists(
            taken.counts.iter().map(|&count| count as usize),
            pairs.iter().map(|it| it.key(&taken.bytes).1),
        )
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from(self.take(groups).counts)))
    }

    fn size(&self) -> usize {
        self.pairs.allocation_size() + self.bytes.capacity() + 8 * self.counts.capacity()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use arrow::{array::StringArray, datatypes::Int64Type};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_way_counts_the_same(
            rows in prop::collection::vec((0..4usize, prop::option::of("(a|é|a long text of it){0,2}"), any::<bool>()), 0..40),
            first in 0..=4usize,
        ) {
            let groups = Vec::from_iter(rows.iter().map(|it| it.0));
            let texts: [ArrayRef; 1] = [Arc::new(StringArray::from_iter(rows.iter().map(|it| it.1.clone())))];
            let filter = BooleanArray::from(Vec::from_iter(rows.iter().map(|it| it.2)));
            let [mut direct, mut partial, mut merged, mut converted] = [(); 4].map(|()| DistinctTexts::new(DataType::Utf8));
            for it in [&mut direct, &mut partial] {
                it.update_batch(&texts, &groups, Some(&filter), 4).unwrap();
            }
            for (emit, places) in [(EmitTo::First(first), 0..first), (EmitTo::All, first..4)] {
                merged.merge_batch(&partial.state(emit).unwrap(), &Vec::from_iter(places), 4).unwrap();
            }
            converted.merge_batch(&direct.convert_to_state(&texts, Some(&filter)).unwrap(), &groups, 4).unwrap();

            let of_group = |group| HashSet::<_>::from_iter(rows.iter().filter(|it| it.0 == group && it.2).flat_map(|it| &it.1)).len() as i64;
            for mut it in [direct, merged, converted] {
                let counts = it.evaluate(EmitTo::All).unwrap();
                prop_assert_eq!(&counts.as_primitive::<Int64Type>().values()[..], [0, 1, 2, 3].map(of_group));
            }
        }
    }
}
