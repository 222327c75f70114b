//! The one order of a field's values: of rows, of groups, and in the SQL that is shown for either.
//!
//! | first to last | within the kind |
//! |---|---|
//! | numbers, and lengths of time under a key that ends in a unit | 9 before 10, and 900 before `3s` |
//! | other lengths of time | `900ms` before `3s` |
//! | other texts | by their bytes |
//! | no value | |
//!
//! A descending sort reverses the order only within each kind. Levels go by severity.

use stratum_model::{Level, Nanos};
use stratum_plan::{Column, Fixed, Pattern, Predicate, Scalar, SortKey};

use crate::{
    field::is_level,
    quantity::{in_unit, stated_nanoseconds},
};

/// One form of a value. Each breaks the ties of those before it, and has NULL last.
#[derive(Clone, Debug)]
pub(crate) struct SortForm {
    pub value: Scalar,
    pub descending: bool,
}

impl SortForm {
    /// `unit` is the one that the field's key ends in.
    pub fn all_of(value: Scalar, unit: Option<Nanos>, descending: bool) -> Vec<Self> {
        use Fixed::{Body, Host, Name, Service};
        let test = |it: Predicate| Scalar::Test(it.into());
        let form = |value| Self { value, descending };
        if is_level(&value) {
            let names = Level::ALL.iter().rev().map(|it| it.name());
            let known_first = Self {
                value: test(Predicate::In(
                    value.clone(),
                    names.clone().map(Into::into).collect(),
                )),
                descending: true,
            };
            let is = |name| form(test(Predicate::equals(value.clone(), name)));
            let known = [known_first].into_iter().chain(names.map(is));
            return known.chain([form(value.clone())]).collect();
        } else if let Some(Column::Fixed(column)) = value.as_column()
            && ![Service, Host, Name, Body].contains(column)
        {
            return vec![form(value)];
        }
        // Floats tie around 2⁶³ and 10¹⁹. Of integers of one length, the texts are in order.
        let matches = |regex: &str| Predicate::Matches(value.clone(), Pattern::Regex(regex.into()));
        let integer = Scalar::Integer(value.clone().into());
        let is_too_large = Predicate::all([
            Predicate::NotTrue(Predicate::Exists(integer.clone()).into()),
            matches("^[0-9]{19,}$"),
        ]);
        let forms = [
            in_unit(value.clone(), unit),
            test(is_too_large),
            test(matches("^[0-9]{20}$")),
            integer,
            stated_nanoseconds(value.clone()),
            value,
        ];
        forms.map(form).into()
    }

    /// What a scan sorts by for it. `place_of` gives a value's place among the scan's columns.
    pub fn scan_keys(&self, place_of: &mut impl FnMut(Scalar) -> usize) -> Vec<SortKey> {
        // A scan finds the slowest spans only by its first key.
        let is_duration = self.value.is(Fixed::Duration);
        let mut keys = Vec::new();
        if !is_duration && !self.value.is(Fixed::Time) {
            let is_there = Scalar::Test(Predicate::Exists(self.value.clone()).into());
            keys.push(SortKey::descending(place_of(is_there)));
        }
        keys.push(SortKey {
            null_is_least: is_duration && self.descending,
            ..SortKey::new(place_of(self.value.clone()), self.descending)
        });
        keys
    }

    /// As an item of `ORDER BY`.
    pub fn sql(&self) -> String {
        let direction = if self.descending { " DESC" } else { "" };
        format!("{}{direction} NULLS LAST", self.value)
    }
}
