//! Short stand-ins for long texts, such as the stack traces by which rows are grouped.
//!
//! Invariant: equal texts get equal stand-ins, and different texts different ones. The table only
//! grows, so a text that once found no room in it never does, and always stands for itself.

use std::{collections::HashMap, sync::Arc};

use arrow::array::{ArrayRef, AsArray, StringViewBuilder};

use crate::Threshold;

/// A shorter text stands for itself.
const LONG_BYTES: usize = 128;
const TABLE_BYTES_MAX: Threshold = Threshold::new(8 << 20);
/// Comes before the number of a text in the table. A text that starts with it gets another.
const MARK: char = '\0';

#[derive(Default)]
pub(super) struct Abbreviations {
    numbers: HashMap<Arc<str>, usize>,
    texts: Vec<Arc<str>>,
    bytes: usize,
}

impl Abbreviations {
    /// A column that is not of texts stays as it is.
    pub fn shorten(&mut self, column: &ArrayRef) -> ArrayRef {
        let may_change = |text: &str| text.len() >= LONG_BYTES || text.starts_with(MARK);
        rewritten(column, may_change, |text, out| match self.number_of(text) {
            Some(number) => out.append_value(format!("{MARK}{number}")),
            None if text.starts_with(MARK) => out.append_value(format!("{MARK}{text}")),
            None => out.append_value(text),
        })
    }

    /// Undoes [`Self::shorten`].
    pub fn restore(&self, column: &ArrayRef) -> ArrayRef {
        let is_marked = |text: &str| text.starts_with(MARK);
        rewritten(column, is_marked, |text, out| {
            let rest = &text[MARK.len_utf8()..];
            out.append_value(rest.parse().map_or(rest, |it: usize| &self.texts[it]));
        })
    }

    fn number_of(&mut self, text: &str) -> Option<usize> {
        let known = self.numbers.get(text).copied();
        if known.is_some()
            || text.len() < LONG_BYTES
            || self.bytes + text.len() > TABLE_BYTES_MAX.get()
        {
            return known;
        }
        let (text, number) = (Arc::<str>::from(text), self.texts.len());
        self.bytes += text.len();
        self.texts.push(text.clone());
        self.numbers.insert(text, number);
        Some(number)
    }
}

/// `write` appends what is to replace each text that `is_chosen`. Equal results share their bytes.
fn rewritten(
    column: &ArrayRef,
    is_chosen: impl Fn(&str) -> bool,
    mut write: impl FnMut(&str, &mut StringViewBuilder),
) -> ArrayRef {
    let texts = column.as_string_view_opt();
    let Some(texts) = texts.filter(|it| it.iter().flatten().any(&is_chosen)) else {
        return column.clone();
    };
    let mut out = StringViewBuilder::new().with_deduplicate_strings();
    for text in texts {
        match text {
            Some(text) if is_chosen(text) => write(text, &mut out),
            other => out.append_option(other),
        }
    }
    Arc::new(out.finish())
}

#[cfg(test)]
mod tests {
    use arrow::array::StringViewArray;
    use itertools::Itertools;

    use super::*;

    #[test]
    fn stand_ins_tell_texts_apart_and_give_them_back() {
        // The table has room for two of these.
        let long = ["a", "\0", "b", "\0c", "\x001"].map(|it| it.repeat(3 << 20));
        let short = ["", "0", "\0", "\x000", "\0\x000"];
        let texts = (long.iter().map(String::as_str).chain(short).map(Some)).chain([None]);
        let column: ArrayRef = Arc::new(StringViewArray::from_iter(texts));
        let mut table = Abbreviations::default();
        let shortened = table.shorten(&column);
        assert!(shortened.as_string_view().iter().all_unique());
        assert!(*table.shorten(&column) == *shortened);
        assert!(*table.restore(&shortened) == *column);
    }
}
