//! Reads a row group for a caller that compares records, and knows nothing of Arrow.

use arrow::{
    array::AsArray,
    datatypes::{Int32Type, TimestampNanosecondType},
};
use stratum_model::{Delivery, Nanos, Signal};

use super::GroupReader;
use crate::{Column, Fixed, FormatError, Rows};

impl GroupReader {
    /// Needs [`Fixed::Time`].
    pub fn row_times(&self) -> Result<Vec<Nanos>, FormatError> {
        let times = self.read(&Column::Fixed(Fixed::Time))?;
        let times = times.as_primitive::<TimestampNanosecondType>();
        Ok(times.values().to_vec())
    }

    /// Needs [`Fixed::Types`].
    pub fn row_deliveries(&self) -> Result<Vec<Option<Delivery>>, FormatError> {
        let types = self.read(&Column::Fixed(Fixed::Types))?;
        let parse =
            |types: Option<&str>| Delivery::parse(types?.split_once(Delivery::SEPARATOR)?.1);
        let Some(coded) = types.as_dictionary_opt::<Int32Type>() else {
            return Ok(types.as_string_view().iter().map(parse).collect());
        };
        let by_code = Vec::from_iter(coded.values().as_string::<i32>().iter().map(parse));
        Ok(coded.keys_iter().map(|code| by_code[code?]).collect())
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
