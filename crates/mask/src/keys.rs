//! Finds where listed keys occur: in the names of attributes, and in each layer of a text. `values` reads on from there.
//!
//! One rule serves both. A key, in any case, is followed by the end of the name, by `.`, `[` or `]`, or by a parser's `_2`.

use std::ops::Range;

use memchr::memmem::Finder;
use regex_syntax::hir::Hir;
use stratum_logparse::places::may_be_message;

use crate::{
    InvalidMasking,
    decoded::Decoded,
    layers::{Layer, for_each_layer},
    marks::{Mark, Marks},
    open_value::OpenValue,
    values::{Budget, Reader},
};

const BYTES_MAX: usize = 128;
/// Of the number in `cvv_2`.
const REPEAT_DIGITS_MAX: usize = 10;

/// A listed key. It also names a field at the end of a longer name, as `cvv` does `cardcvv`. So `pin` names `spin`, which
/// no rule could tell from `mpin`.
pub struct Key {
    /// As [`path_of`] gives it.
    path: Finder<'static>,
    /// The keys of the objects around it, and its own: `card` and `number`, of `card.number`. They are folded.
    outer: Vec<Finder<'static>>,
    own: Finder<'static>,
}

impl Key {
    pub fn new(name: &str) -> Result<Self, InvalidMasking> {
        let has_blank = name.split('.').any(|it| it.trim().is_empty()) || name.trim() != name;
        if has_blank || name.len() > BYTES_MAX {
            return Err(InvalidMasking(format!(
                "a key has 1 to {BYTES_MAX} bytes, and neither begins nor ends with a space or a dot"
            )));
        }
        let finder = |it: &[u8]| Finder::new(it).into_owned();
        let mut parts = (name.split('.')).map(|it| finder(&Decoded::folded(it.as_bytes()).text));
        let path = path_of(name);
        Ok(Self {
            path: finder(if path.is_empty() {
                name.as_bytes()
            } else {
                &path
            }),
            own: parts.next_back().expect("a text has a last part"),
            outer: parts.collect(),
        })
    }

    /// Of a pattern that matches wherever it may occur. Unless it [is ASCII](Self::is_ascii), that is in a folded text.
    pub fn tree(&self) -> Hir {
        let own = regex_syntax::escape(&String::from_utf8_lossy(self.own.needle()));
        regex_syntax::parse(&format!("(?i-u){own}")).expect("it is escaped")
    }

    pub fn is_ascii(&self) -> bool {
        self.path.needle().is_ascii()
    }

    /// Whether it names the field of this [`path`](path_of), or an object that the field is in.
    pub fn names(&self, path: &[u8]) -> bool {
        ends_of(&self.path, path).any(|end| ends_part(&path[end..]))
    }

    pub fn is(&self, path: &[u8]) -> bool {
        self.path.needle() == path
    }

    /// Whether a line keeps the member of this `name` for being its message, which only whole words of that name mask.
    /// Otherwise `age` would mask every `message`.
    pub fn spares(&self, name: &[u8]) -> bool {
        let Some(name) = str::from_utf8(name).ok().filter(|it| may_be_message(it)) else {
            return false;
        };
        let begins_word = |at: &usize| match name.as_bytes()[..=*at] {
            [.., last, first] if last.is_ascii_alphabetic() => {
                last.is_ascii_lowercase() && first.is_ascii_uppercase()
            }
            _ => true,
        };
        let mut words = name.char_indices().map(|it| it.0).filter(begins_word);
        !words.any(|at| {
            path_of(&name[at..])
                .strip_prefix(self.path.needle())
                .is_some_and(ends_part)
        })
    }

    /// From where on it counts in a text: after all its outer parts have occurred, in the `path` or in one of the
    /// `forms` of the text.
    fn start_in(&self, path: &[u8], forms: &[Form]) -> Option<usize> {
        let start_in = |form: &Form| {
            let text = &form.folded.text;
            let mut outer = self.outer.iter().skip_while(|it| it.find(path).is_some());
            let start = outer.try_fold(0, |at, it| Some(at + ends_of(it, &text[at..]).next()?))?;
            self.own.find(&text[start..])?;
            let start = form.folded.written_at(start);
            Some(form.unescaped.map_or(start, |it| it.written_at(start)))
        };
        forms.iter().filter_map(start_in).min()
    }
}

/// A text as it is, or with its escapes read.
struct Form<'t> {
    folded: Decoded,
    unescaped: Option<&'t Decoded>,
}

/// A field's `name`, folded, and with dots in place of brackets: `card.cvc` for `Card[CVC]`.
pub fn path_of(name: &str) -> Vec<u8> {
    let folded = Decoded::folded(name.as_bytes()).text.into_iter();
    let path = folded.filter(|it| *it != b']');
    path.map(|it| if it == b'[' { b'.' } else { it }).collect()
}

/// Of each place where it occurs, even those that overlap, as `aa` does twice in `aaa`.
fn ends_of<'t>(name: &'t Finder, text: &'t [u8]) -> impl Iterator<Item = usize> + 't {
    let mut from = 0;
    std::iter::from_fn(move || {
        let at = from + name.find(text.get(from..)?)?;
        from = at + 1;
        Some(at + name.needle().len())
    })
}

/// Of the `_2` with which the `rest` of a name may begin.
pub fn repeat_bytes(rest: &[u8]) -> usize {
    let digits = rest.strip_prefix(b"_").unwrap_or_default().iter();
    let digits = digits
        .take(REPEAT_DIGITS_MAX)
        .take_while(|it| it.is_ascii_digit());
    Some(digits.count())
        .filter(|it| *it > 0)
        .map_or(0, |it| 1 + it)
}

/// Whether a key ends a part of a name, if this is the `rest` of that name.
fn ends_part(rest: &[u8]) -> bool {
    matches!(rest[repeat_bytes(rest)..], [] | [b'.' | b'[' | b']', ..])
}

/// Marks the values of the `keys` in the `text` of an attribute within this [`path`](path_of). Returns the one that the
/// text leaves open. If the text `is_line` that a log was parsed from, keys [spare](Key::spares) its message.
pub fn mark(
    keys: &[Key],
    path: &[u8],
    text: &[u8],
    is_line: bool,
    marks: &mut Marks,
) -> Option<OpenValue> {
    if keys.is_empty() {
        return None;
    }
    let unescaped = Decoded::of_all_escapes(text);
    let forms = [None].into_iter().chain(unescaped.iter().map(Some));
    let forms = Vec::from_iter(forms.map(|unescaped| Form {
        folded: Decoded::folded(unescaped.map_or(text, |it| &it.text)),
        unescaped,
    }));
    let keys = Vec::from_iter(
        keys.iter()
            .filter_map(|it| Some((it, it.start_in(path, &forms)?))),
    );
    if keys.is_empty() {
        return None;
    }
    let (budget, mut open) = (Budget::of(text), None);
    for_each_layer(text, &mut |layer| {
        let folded = Decoded::folded(layer.text);
        let mut has_any = false;
        for (key, start) in &keys {
            if is_line && key.spares(layer.text) {
                continue;
            }
            let mut last = layer.has_hidden_quotes().then_some(0..0);
            for end in ends_of(&key.own, &folded.text) {
                let name = folded.written(end - key.own.needle().len()..end);
                has_any = true;
                // A key within a string is left to that layer, unless its value may begin with the string's last quote.
                let is_of_layer = layer.string_at(name.start).is_none_or(|string| {
                    Reader::new(layer.text, &budget).start_of_value(name.end) == Some(string.end)
                        && layer.may_open(string.end)
                });
                if is_of_layer && layer.place(name.start) >= *start {
                    let opened = mark_value_of(name, layer, text, marks, &budget, &mut last);
                    open = open.or(opened);
                }
            }
        }
        has_any || layer.text.contains(&b'\\')
    });
    open
}

/// Marks the value of a key that has these `bytes` of a `layer` of the `text`. Returns it if the text leaves it open.
/// If the layer is a second reading, it keeps the key's `last` value there.
fn mark_value_of(
    bytes: Range<usize>,
    layer: &Layer,
    text: &[u8],
    marks: &mut Marks,
    budget: &Budget,
    last: &mut Option<Range<usize>>,
) -> Option<OpenValue> {
    let mut mark = |layer: &Layer, name: Range<usize>, is_quoted: bool| {
        let reader = Reader::new(layer.text, budget);
        // What is within another value is not read again, which would take the square of their depth.
        // But a second reading may find a longer value than the first.
        let is_known = |at| match &*last {
            Some(last) if !is_quoted => last.contains(&at),
            _ => marks.has(layer.place(at)),
        } || layer.has_inner_quote(at);
        let value = match is_quoted {
            true => reader.value_of_member(name, is_known),
            false => reader.value_of(name, is_known),
        }?;
        let bytes = layer.place(value.bytes.start)..layer.place(value.bytes.end);
        marks.add(text, bytes, Mark::Secret);
        if let (Some(last), false) = (last.as_mut(), is_quoted) {
            *last = value.bytes;
        }
        value.open.filter(|_| layer.is_whole_text())
    };
    let open = mark(layer, bytes.clone(), false);
    let rest = &layer.text[bytes.end..];
    let is_name = ends_part(rest) || rest.trim_ascii_start().is_empty();
    match layer.as_string().filter(|_| is_name) {
        Some((outer, name)) => mark(outer, name, true),
        None => open,
    }
}
