//! Reads a row group for a caller that compares records, and knows nothing of Arrow.

use arrow::{
    array::AsArray,
    datatypes::{Int32Type, TimestampNanosecondType},
};
use stratum_model::{Delivery, Nanos, Signal};

use super::GroupReader;
use crate::{Column, Fixed, FormatError, Rows, Severity};

impl GroupReader {
    /// Needs [`Fixed::Time`].
    pub fn row_times(&self) -> Result<Vec<Nanos>, FormatError> {
        let times = self.read(&Column::Fixed(Fixed::Time))?;
        let times = times.as_primitive::<TimestampNanosecondType>();
        Ok(times.values().to_vec())
    }

    /// Needs [`Fixed::severity`].
    pub fn row_severities(&self, signal: Signal) -> Result<Vec<Severity>, FormatError> {
        let severity = |name: Option<&str>| Severity::of(name.unwrap_or_default().as_bytes());
        self.of_texts(Fixed::severity(signal), severity)
    }

    /// Needs [`Fixed::Types`].
    pub fn row_deliveries(&self) -> Result<Vec<Option<Delivery>>, FormatError> {
        self.of_texts(Fixed::Types, |types| {
            Delivery::parse(types?.split_once(Delivery::SEPARATOR)?.1)
        })
    }

    /// What `parse` makes of each row's text. It sees each of a dictionary's only once.
    fn of_texts<T: Copy>(
        &self,
        column: Fixed,
        parse: impl Fn(Option<&str>) -> T,
    ) -> Result<Vec<T>, FormatError> {
        let texts = self.read(&Column::Fixed(column))?;
        let Some(coded) = texts.as_dictionary_opt::<Int32Type>() else {
            return Ok(texts.as_string_view().iter().map(parse).collect());
        };
        let by_code = Vec::from_iter(coded.values().as_string::<i32>().iter().map(&parse));
        let of_code = |code: Option<usize>| code.map_or_else(|| parse(None), |it| by_code[it]);
        Ok(coded.keys_iter().map(of_code).collect())
    }

    /// Those that are `wanted`, which some must be. Needs [`Footer::all_columns`](super::Footer::all_columns).
    pub fn into_rows(mut self, signal: Signal, wanted: &[bool]) -> Result<Rows, FormatError> {
        self.keep(&wanted.into());
        self.whole_rows(signal)
    }

    /// Those that are selected. Needs the same columns.
    pub fn whole_rows(&self, signal: Signal) -> Result<Rows, FormatError> {
        self.read_rows(Fixed::of(signal))
    }
}
