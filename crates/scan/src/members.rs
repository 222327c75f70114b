//! Tests of the members of lists and maps, over columns of their JSON.

use std::{collections::HashSet, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, MapArray, StringViewArray, StringViewBuilder},
    buffer::BooleanBuffer,
    compute::{cast, or},
    datatypes::DataType,
};
use stratum_model::Nanos;
use stratum_plan::{
    Comparison, EVERY_KEY, Member, MemberTest, Members, Quantity, RegexBudget, members_of_line,
    members_of_value, union_of, unit_of,
};

use crate::{Interrupt, Result, search::Search};

/// Finds the members at a path in one text.
pub(crate) type Finder = for<'a> fn(&'a str, &str) -> Vec<Member<'a>>;

pub(crate) fn finder(members: &Members) -> Finder {
    match members.map() {
        Some(_) => members_of_value,
        None => members_of_line,
    }
}

/// A compiled [`MemberTest`].
pub(crate) enum MemberMatcher {
    Exists,
    Equals(String),
    Matches(Search),
    Within(Vec<(Comparison, Quantity)>),
}

impl MemberMatcher {
    pub fn new(test: &MemberTest, regexes: &RegexBudget) -> Result<Self> {
        Ok(match test.clone() {
            MemberTest::Exists => Self::Exists,
            MemberTest::Equals(text) => Self::Equals(text),
            MemberTest::Matches(pattern) => Self::Matches(Search::new(&pattern, regexes)?),
            MemberTest::Number(..) | MemberTest::Duration(..) | MemberTest::Range(_) => {
                Self::Within(test.bounds().expect("it was checked"))
            }
        })
    }

    /// For each text, whether one of its members at `path` passes.
    pub fn in_members(
        &self,
        texts: &StringViewArray,
        (find, path): (Finder, &str),
        interrupt: &Interrupt,
    ) -> Result<BooleanArray> {
        if let Self::Within(bounds) = self
            && path.ends_with(EVERY_KEY)
        {
            let passes = |text: Option<&str>| {
                interrupt.check()?;
                Ok(Some(text.is_some_and(|it| {
                    any_is_within(bounds, find(it, path), "")
                })))
            };
            return texts.iter().map(passes).collect();
        }
        // Without escapes, a text that has a member has it as it is. That spares parsing most.
        let may_pass = |text: &&str| match self {
            Self::Equals(value) => text.contains(value.as_str()) || text.contains('\\'),
            _ => true,
        };
        let (mut members, mut offsets) = (StringViewBuilder::new(), vec![0]);
        for text in texts {
            let found = text.filter(may_pass).map(|text| find(text, path));
            let mut found = found.unwrap_or_default();
            found.extend(Vec::from_iter(found.iter().flat_map(Member::items)));
            if !found.is_empty() {
                interrupt.check()?;
            }
            offsets.push(offsets[offsets.len() - 1] + found.len() as i32);
            (found.into_iter()).for_each(|it| members.append_value(it.text()));
        }
        let verdicts = self.in_texts(&members.finish(), interrupt)?;
        Ok(any_in_each(&verdicts, &offsets))
    }

    /// For each attribute's value, whether it passes, or anything within it does.
    pub fn in_values(&self, values: &StringViewArray, until: &Interrupt) -> Result<BooleanArray> {
        let within = self.in_members(values, (members_of_value, EVERY_KEY), until)?;
        Ok(or(&self.in_texts(values, until)?, &within)?)
    }

    /// For each map, whether any of its values does so.
    pub fn in_maps(&self, maps: &MapArray, interrupt: &Interrupt) -> Result<BooleanArray> {
        let values = cast(maps.values(), &DataType::Utf8View)?;
        let values = values.as_string_view();
        let verdicts = if let Self::Within(bounds) = self {
            let keys = cast(maps.keys(), &DataType::Utf8View)?;
            let passes = |(key, value): (Option<&str>, Option<&str>)| -> Result<_> {
                let (key, value) = (key.unwrap_or_default(), value.unwrap_or_default());
                let members = members_of_value(value, EVERY_KEY);
                if !members.is_empty() {
                    interrupt.check()?;
                }
                Ok(Some(
                    is_within(bounds, value, || unit_of(key))
                        || any_is_within(bounds, members, key),
                ))
            };
            let entries = keys.as_string_view().iter().zip(values);
            entries.map(passes).collect::<Result<_>>()?
        } else {
            self.in_values(values, interrupt)?
        };
        Ok(any_in_each(&verdicts, maps.value_offsets()))
    }

    /// The same without making the maps. `any_value` is as [`crate::Columns::any_value`], of one map.
    ///
    /// The values are gathered and tested together, since a search of one may be long, and must be
    /// interruptible. Only if some pass are they visited again, to find their rows.
    pub fn in_stored_maps(
        &self,
        mut any_value: impl FnMut(&mut dyn FnMut(&str) -> bool) -> Result<Option<BooleanArray>>,
        interrupt: &Interrupt,
    ) -> Result<Option<BooleanArray>> {
        // A value's unit is in its key, which is not shown here.
        if matches!(self, Self::Within(_)) {
            return Ok(None);
        }
        let mut values = StringViewBuilder::new();
        let none = any_value(&mut |value| {
            values.append_value(value);
            false
        })?;
        let values = values.finish();
        let verdicts = self.in_values(&values, interrupt)?;
        let passing = verdicts.values().set_indices().map(|it| values.value(it));
        let passing: HashSet<_, ahash::RandomState> = passing.collect();
        match passing.is_empty() {
            true => Ok(none),
            false => any_value(&mut |value| passing.contains(value)),
        }
    }

    fn in_texts(&self, texts: &StringViewArray, interrupt: &Interrupt) -> Result<BooleanArray> {
        let each = |test: &dyn Fn(&str) -> bool| Ok(BooleanArray::from_unary(texts, test));
        match self {
            Self::Exists => each(&|_| true),
            Self::Equals(value) => each(&|text| text == value),
            Self::Matches(search) => search.in_each(texts, interrupt),
            Self::Within(bounds) => each(&|text| is_within(bounds, text, || None)),
        }
    }
}

fn is_within(
    bounds: &[(Comparison, Quantity)],
    text: &str,
    unit: impl Fn() -> Option<Nanos>,
) -> bool {
    Quantity::stored(text).is_some_and(|value| {
        bounds
            .iter()
            .all(|&(is, bound)| value.order(bound, &unit).is_some_and(|it| is.holds(it)))
    })
}

/// `key` is that of the value that they are in.
fn any_is_within(bounds: &[(Comparison, Quantity)], members: Vec<Member>, key: &str) -> bool {
    members
        .iter()
        .any(|it| is_within(bounds, &it.clone().text(), || it.unit(|| unit_of(key))))
}

/// What `Scalar::Union` gives for each pair of texts.
pub(crate) fn unions(first: StringViewArray, second: StringViewArray) -> StringViewArray {
    match [&first, &second].map(|it| it.null_count() == it.len()) {
        [_, true] => first,
        [true, _] => second,
        _ => StringViewArray::from_iter(first.iter().zip(&second).map(|pair| match pair {
            (Some(first), Some(second)) => Some(union_of(first, second)),
            (first, second) => first.or(second).map(Into::into),
        })),
    }
}

/// What `Scalar::Member` gives for each text.
pub(crate) fn member_texts(texts: &StringViewArray, find: Finder, path: &str) -> StringViewArray {
    let joined = |text| Member::joined(&find(text, path));
    texts.iter().map(|text| text.and_then(joined)).collect()
}

/// One key's value in each of some maps.
pub(crate) fn values_of_key(maps: &MapArray, key: &str) -> Result<ArrayRef> {
    let [keys, values] = [maps.keys(), maps.values()].map(|it| cast(it, &DataType::Utf8View));
    let (keys, values) = (keys?, values?);
    let (keys, values) = (keys.as_string_view(), values.as_string_view());
    let value = |bounds: &[i32]| {
        let at = (bounds[0] as usize..bounds[1] as usize).find(|&it| keys.value(it) == key)?;
        values.is_valid(at).then(|| values.value(at))
    };
    let values = maps.value_offsets().windows(2).map(value);
    Ok(Arc::new(StringViewArray::from_iter(values)))
}

/// Whether any verdict is true between each two neighbouring offsets.
fn any_in_each(verdicts: &BooleanArray, offsets: &[i32]) -> BooleanArray {
    let is_true = |at: i32| verdicts.is_valid(at as usize) && verdicts.value(at as usize);
    let any = |row: usize| (offsets[row]..offsets[row + 1]).any(is_true);
    BooleanBuffer::collect_bool(offsets.len() - 1, any).into()
}
