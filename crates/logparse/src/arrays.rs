//! Follows JSON arrays of objects a byte at a time, so that one of any size is read in bounded memory.
//!
//! It checks only enough to notice soon that a text is something else. `json` reads each object.

/// Where a text of such arrays has come to.
#[derive(Clone, Copy, Default)]
pub struct ArrayScanner {
    depth: usize,
    has_object: bool,
    has_had_object: bool,
    may_be_empty: bool,
    is_in_string: bool,
    is_escaped: bool,
}

impl ArrayScanner {
    /// 0 between arrays, 1 between objects, and more within one.
    pub fn depth(self) -> usize {
        self.depth
    }

    /// An empty array shows nothing about a text, so it counts only after one with objects.
    pub fn accepting_empty_arrays(self, accepts: bool) -> Self {
        Self {
            may_be_empty: accepts && self.has_had_object,
            ..self
        }
    }

    /// `None` if no such text goes on with that byte.
    pub fn after(mut self, byte: u8) -> Option<Self> {
        match (self.depth, byte) {
            (_, b'\n') if self.is_in_string => return None,
            _ if self.is_escaped => self.is_escaped = false,
            (2.., b'"') => self.is_in_string = !self.is_in_string,
            _ if self.is_in_string => self.is_escaped = byte == b'\\',
            _ if byte.is_ascii_whitespace() => {}
            (0, b'[') => (self.depth, self.has_object) = (1, false),
            (1, b'{') => (self.depth, self.has_object, self.has_had_object) = (2, true, true),
            (1, b',') if self.has_object => {}
            (1, b']') if self.has_object || self.may_be_empty => self.depth = 0,
            (2.., b'{' | b'[') => self.depth += 1,
            (2.., b'}' | b']') => self.depth -= 1,
            (2.., b'0'..=b'9' | b':' | b',') => {}
            (2.., _) if b".+-E true false null NaN Infinity".contains(&byte) => {}
            _ => return None,
        }
        Some(self)
    }

    /// `text` without the array's punctuation before its object, if it begins so.
    pub fn object_in(text: &[u8]) -> &[u8] {
        let is_punctuation =
            |it: &&u8| it.is_ascii_whitespace() || matches!(it, b'[' | b']' | b',');
        let object = &text[text.iter().take_while(is_punctuation).count()..];
        if object.starts_with(b"{") {
            object
        } else {
            text
        }
    }
}
