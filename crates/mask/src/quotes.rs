//! Makes strings of the numbers, objects and lists of JSON in which something is masked, so that it can still be parsed.

use crate::{
    layers::{Layer, for_each_layer},
    marks::Marks,
};

/// A quote that is added before a byte of a text.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Quote {
    pub at: usize,
    pub backslashes: usize,
}

/// Those that a `text` with these `marks` needs, in order.
pub fn needed(text: &[u8], marks: &Marks) -> Vec<Quote> {
    let mut quotes = Vec::new();
    if memchr::memchr2(b':', b'[', text).is_some() {
        for_each_layer(text, &mut |layer| {
            let has_marks = marks.has_any_in(layer.place(0)..layer.place(layer.text.len()));
            if has_marks {
                add_those_of(layer, marks, &mut quotes);
            }
            has_marks
        });
    }
    quotes.sort_unstable();
    quotes.dedup_by_key(|it| it.at);
    quotes
}

fn add_those_of(layer: &Layer, marks: &Marks, quotes: &mut Vec<Quote>) {
    let text = layer.text;
    let is_marked = |at| marks.has(layer.place(at));
    // A list is JSON's if it is the whole layer, or stands where a value is due. One in a sentence stays as it is.
    let mut is_value_due = matches!(text.trim_ascii(), [b'[', .., b']']);
    // For each open bracket, whether it is such a list's.
    let mut lists = Vec::new();
    let (mut at, mut follows_name) = (0, false);
    while let Some(&byte) = text.get(at) {
        let start = at;
        at += 1;
        if byte.is_ascii_whitespace() {
            continue;
        }
        let was_due = std::mem::take(&mut is_value_due);
        let was_name = std::mem::take(&mut follows_name);
        if byte == b'"' || byte == b'\'' {
            // An empty one has no byte to be found by.
            let end = (layer.string_at(at).map(|it| it.end))
                .or((text.get(at) == Some(&byte)).then_some(at));
            (at, follows_name) = (end.map_or(at, |it| it + 1), byte == b'"' && end.is_some());
            continue;
        }
        let is_of_value = |at: &usize| b"0123456789+-.eE".contains(&text[*at]) || is_marked(*at);
        if was_due && is_of_value(&start) {
            at = (start..text.len())
                .find(|it| !is_of_value(it))
                .unwrap_or(text.len());
            if (start..at).any(is_marked)
                && matches!(text[at..].trim_ascii_start(), [b',' | b'}' | b']', ..])
            {
                quotes.extend([start, at].map(|it| Quote {
                    at: layer.place(it),
                    backslashes: layer.backslashes_of_quote(),
                }));
            }
            continue;
        }
        match byte {
            b'[' | b'{' => lists.push(byte == b'[' && was_due),
            b']' | b'}' => drop(lists.pop()),
            _ => {}
        }
        is_value_due = match byte {
            b':' => was_name,
            b'[' | b',' => lists.last() == Some(&true),
            _ => false,
        } && !is_marked(start);
    }
}
