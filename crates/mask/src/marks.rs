//! Which bytes of a text are to be masked, and the text without them.

use std::ops::Range;

use crate::{decoded::Decoded, quotes::Quote};

/// Stands for a secret, and does not tell its length.
pub const STARS: &str = "***";

/// What becomes of a byte. Of two marks, the greater counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    Kept,
    /// It becomes an asterisk.
    Digit,
    /// With its like on either side, it becomes [`STARS`], or fewer if it is shorter.
    Secret,
}

/// The reasons for which anything was masked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Kinds {
    pub cards: bool,
    pub keys: bool,
    pub patterns: bool,
}

impl Kinds {
    /// Those that [`Self::names`] has named.
    pub fn named(names: &str) -> Self {
        let has = |name| names.split(',').any(|it| it == name);
        Self {
            cards: has("card"),
            keys: has("key"),
            patterns: has("pattern"),
        }
    }

    /// As in `card,key`.
    pub fn names(self) -> String {
        let all = [
            (self.cards, "card"),
            (self.keys, "key"),
            (self.patterns, "pattern"),
        ];
        Vec::from_iter(all.into_iter().filter_map(|it| it.0.then_some(it.1))).join(",")
    }
}

impl std::ops::BitOr for Kinds {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self {
            cards: self.cards | other.cards,
            keys: self.keys | other.keys,
            patterns: self.patterns | other.patterns,
        }
    }
}

/// One for each byte of a text, or none at all while none is marked.
#[derive(Clone, Default)]
pub struct Marks {
    marks: Vec<Mark>,
    has_news: bool,
}

impl Marks {
    /// Of a `text` that is masked whole.
    pub fn all_of(text: &[u8]) -> Self {
        let mut marks = Self::default();
        marks.add(text, 0..text.len(), Mark::Secret);
        marks
    }

    /// Marks some `bytes` of the `text`, unless they are masked already.
    pub fn add(&mut self, text: &[u8], bytes: Range<usize>, mark: Mark) {
        if mark != Mark::Kept && text[bytes.clone()].iter().any(|it| *it != b'*') {
            self.marks.resize(text.len(), Mark::Kept);
            (self.marks[bytes].iter_mut()).for_each(|it| *it = mark.max(*it));
            self.has_news = true;
        }
    }

    /// Adds the marks of a `part` of the `text`, each of whose stretches has its `place` there.
    pub fn add_part(
        &mut self,
        text: &[u8],
        part: &Self,
        place: impl Fn(Range<usize>) -> Range<usize>,
    ) {
        for (bytes, mark) in part.runs() {
            self.add(text, place(bytes), mark);
        }
    }

    /// Whether any has been added since the last call.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    pub fn has(&self, at: usize) -> bool {
        self.marks.get(at).is_some_and(|it| *it != Mark::Kept)
    }

    pub fn has_any_in(&self, mut bytes: Range<usize>) -> bool {
        bytes.any(|it| self.has(it))
    }

    /// Whether nothing of the text is left, not even its length.
    pub fn are_all_secret(&self) -> bool {
        !self.is_empty() && self.marks.iter().all(|it| *it == Mark::Secret)
    }

    /// The stretches whose bytes have one mark.
    pub fn runs(&self) -> impl Iterator<Item = (Range<usize>, Mark)> {
        let mut end = 0;
        self.marks.chunk_by(PartialEq::eq).map(move |run| {
            end += run.len();
            (end - run.len()..end, run[0])
        })
    }

    /// Those of some `bytes`, as a text of their own.
    pub fn of_part(&self, bytes: Range<usize>) -> Self {
        Self {
            marks: match self.has_any_in(bytes.clone()) {
                true => self.marks[bytes].to_vec(),
                false => Vec::new(),
            },
            has_news: false,
        }
    }

    /// Those of the same text once it is `decoded`. A character is marked if any byte of its escape is.
    pub fn of_decoded(&self, decoded: &Decoded) -> Self {
        let mut marks = Vec::new();
        for (bytes, written) in decoded.stretches().filter(|_| !self.is_empty()) {
            let written = &self.marks[written];
            match written.len() == bytes.len() {
                true => marks.extend(written),
                false => marks.resize(bytes.end, *written.iter().max().unwrap_or(&Mark::Kept)),
            }
        }
        let all = Self {
            marks,
            has_news: false,
        };
        all.of_part(0..decoded.text.len())
    }

    /// The `text` with asterisks for its marked bytes, and with these `quotes`.
    pub fn apply(&self, text: &[u8], quotes: &[Quote]) -> Vec<u8> {
        let (mut out, mut quotes) = (Vec::with_capacity(text.len()), quotes.iter().peekable());
        let mut stars = 0;
        for (at, (&byte, &mark)) in std::iter::zip(text, &self.marks).enumerate() {
            if let Some(quote) = quotes.next_if(|it| it.at <= at) {
                out.resize(out.len() + quote.backslashes, b'\\');
                out.push(b'"');
            }
            stars = if mark == Mark::Secret { stars + 1 } else { 0 };
            match mark {
                Mark::Kept => out.push(byte),
                _ if stars > STARS.len() => {}
                _ => out.push(b'*'),
            }
        }
        out
    }
}
