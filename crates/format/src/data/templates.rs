//! The `_template` column of one row group: each body's [template](crate::template), in a
//! dictionary.
//!
//! It is a tenth of the bodies or less, and tells exactly which rows have a word or a phrase of
//! words. The first merge masks the bodies, and later ones carry the column along. It costs no CPU
//! in all, because the row group's filter of words is then made from the distinct templates.
//!
//! Where templates hardly repeat, as in an access log, they would be as large as the bodies, and the
//! row group goes without.
//!
//! Invariant: a row group has the template of every body, or of none.

use parquet::errors::Result;

use super::{
    group_chunks::{GroupChunks, Presence},
    texts::Texts,
};
use crate::{
    Fixed,
    rows::{Cell, Source},
    template,
};

/// Masking stops if more than two thirds of so many rows or more have a template of their own. An
/// application has about a third by then.
const ROWS_TO_JUDGE: usize = 2_048;
/// The column is written if the bodies have so many times the bytes of its dictionary.
const SAVING_MIN: usize = 4;

pub(super) struct Templates {
    presence: Presence,
    /// `None` once they are given up.
    texts: Option<Texts>,
    masked: Vec<u8>,
}

impl Templates {
    pub fn new(is_wanted: bool) -> Self {
        Self {
            presence: Presence::default(),
            texts: is_wanted.then(Texts::labels),
            masked: Vec::new(),
        }
    }

    pub fn append<'a>(&mut self, rows: impl Iterator<Item = (&'a Source, usize)>) {
        let Some(texts) = &mut self.texts else {
            return;
        };
        for (source, row) in rows {
            let table = source.table();
            let (body, template) = (
                table.cell(Fixed::Body, row),
                table.cell(Fixed::Template, row),
            );
            self.presence.0.push(u8::from(body != Cell::NULL));
            if body != Cell::NULL && template != Cell::NULL {
                texts.push(source, template);
            } else if body != Cell::NULL {
                self.masked.clear();
                template::mask(table.bytes(body), &mut self.masked);
                texts.push_bytes(&self.masked);
            }
        }
        self.texts
            .take_if(|it| it.len() >= ROWS_TO_JUDGE && it.distinct_len() * 3 > it.len() * 2);
    }

    /// Each at least once, unless they were given up.
    pub fn distinct(&self) -> Option<impl Iterator<Item = &[u8]>> {
        self.texts.as_ref().map(Texts::distinct)
    }

    pub fn encode(&mut self, chunks: &mut GroupChunks, body_bytes: usize) -> Result<()> {
        let pays = |texts: &&mut Texts| texts.len() > 0 && texts.bytes() * SAVING_MIN <= body_bytes;
        if let Some(texts) = self.texts.as_mut().filter(pays) {
            let leaf = chunks.schema.layout.fixed(Fixed::Template);
            chunks.write(leaf, &mut self.presence, |chunk| texts.write_sorted(chunk))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use arrow::{array::AsArray, compute::cast, datatypes::DataType};
    use stratum_model::{Log, Signal, Value};

    use crate::{data::tests::*, *};

    fn flushed(body: impl Fn(i64) -> Option<String>) -> Stored {
        let mut rows = RowsBuilder::new(Signal::Logs);
        for time in 0..20_000 {
            let body = body(time).map_or(Value::Empty, |text| Value::Text(text.into()));
            rows.push_log(&Log {
                time,
                body,
                ..Log::default()
            });
        }
        stored(&encode_file(&[rows.finish()]).unwrap())
    }

    fn merged(inputs: &[Stored]) -> Stored {
        data_of(merge_files(inputs, &hourly(0, u64::MAX)).unwrap()).remove(0)
    }

    /// How many row groups have templates, and how many have none. Each template is checked.
    fn groups_with_and_without(file: &Stored) -> [usize; 2] {
        let mut groups = [0; 2];
        each_group(file, |reader| {
            let [bodies, templates] = [Fixed::Body, Fixed::Template].map(|column| {
                cast(
                    &reader.read(&Column::Fixed(column)).unwrap(),
                    &DataType::Binary,
                )
                .unwrap()
            });
            let has_none = templates.null_count() == templates.len();
            groups[usize::from(has_none)] += 1;
            let masked = bodies.as_binary::<i32>().iter().map(|body| {
                let mut masked = Vec::new();
                template::mask(body?, &mut masked);
                Some(masked)
            });
            let stored = templates.as_binary::<i32>().iter();
            assert!(has_none || stored.map(|it| it.map(Vec::from)).eq(masked));
        });
        groups
    }

    #[test]
    fn merges_add_templates_where_they_repeat() {
        let word = |number: i64| format!("{number:o}").replace(char::is_numeric, "x") + "y";
        let usual = flushed(|row| (row % 9 > 0).then(|| format!("Café {} {row}", word(row))));
        assert_eq!(groups_with_and_without(&usual), [0, 2]);
        let once = merged(std::slice::from_ref(&usual));
        assert_eq!(groups_with_and_without(&once), [2, 0]);
        assert_eq!(groups_with_and_without(&merged(&[once, usual])), [3, 0]);

        let letters = |row: i64| {
            row.to_string()
                .bytes()
                .map(|it| char::from(it + 55))
                .collect()
        };
        let varied = flushed(|row| Some(letters(row)));
        assert_eq!(groups_with_and_without(&merged(&[varied])), [0, 2]);
    }
}
