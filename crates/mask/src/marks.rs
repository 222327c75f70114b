//! Which bytes of a text are to be masked, and the text without them.

use std::ops::Range;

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

pub struct Marks<'t> {
    text: &'t [u8],
    /// One for each byte, once any is marked.
    marks: Vec<Mark>,
    has_news: bool,
}

impl<'t> Marks<'t> {
    pub fn of(text: &'t [u8]) -> Self {
        Self {
            text,
            marks: Vec::new(),
            has_news: false,
        }
    }

    pub fn add(&mut self, bytes: Range<usize>, mark: Mark) {
        if self.text[bytes.clone()].iter().any(|it| *it != b'*') {
            self.marks.resize(self.text.len(), Mark::Kept);
            (self.marks[bytes].iter_mut()).for_each(|it| *it = mark.max(*it));
            self.has_news = true;
        }
    }

    /// Whether any has been added since the last call.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// `None` if nothing is marked. A number of JSON becomes a string, so that its line can still be parsed.
    pub fn apply(self) -> Option<Vec<u8>> {
        self.marks.first()?;
        let (mut out, mut start) = (Vec::with_capacity(self.text.len()), 0);
        for run in self.marks.chunk_by(PartialEq::eq) {
            let text = &self.text[start..start + run.len()];
            start += run.len();
            if run[0] == Mark::Kept {
                out.extend(text);
                continue;
            }
            let length_max = if run[0] == Mark::Digit {
                usize::MAX
            } else {
                STARS.len()
            };
            out.resize(out.len() + text.len().min(length_max), b'*');
        }
        Some(quote_bare_members(out))
    }
}

/// Makes `"pan":****1111,` into `"pan":"****1111",`.
fn quote_bare_members(text: Vec<u8>) -> Vec<u8> {
    let (mut out, mut copied) = (Vec::new(), 0);
    for at in (1..text.len()).filter(|&at| text[at] == b'*' && text[at - 1] != b'*') {
        let before = text[..at].trim_ascii_end();
        let before = before.strip_suffix(b":").map(<[u8]>::trim_ascii_end);
        let quote: &[u8] = match before {
            Some([.., b'\\', b'"']) => b"\\\"",
            Some([.., b'"']) => b"\"",
            _ => continue,
        };
        let is_of_number = |it: &&u8| matches!(it, b'*' | b'.' | b'0'..=b'9');
        let end = at + text[at..].iter().take_while(is_of_number).count();
        if matches!(text[end..].trim_ascii_start(), [b',' | b'}', ..]) {
            out.extend([&text[copied..at], quote, &text[at..end], quote].concat());
            copied = end;
        }
    }
    if copied == 0 {
        return text;
    }
    out.extend(&text[copied..]);
    out
}
