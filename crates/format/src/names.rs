//! Lists of names, such as of services, which stored structures refer to by number.

use ahash::AHashMap;
use stratum_wire::{Error, convert};

/// Held in one string, since a footer has thousands and is opened often.
#[derive(Clone, Debug, Default)]
pub(crate) struct Names {
    text: String,
    ends: Vec<u32>,
}

/// Lengths compress far better than positions.
type Stored = (String, Vec<u32>);
convert!(Names as Stored, Names::to_stored, Names::from_stored);

impl Names {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn get(&self, number: u32) -> &str {
        let start = number
            .checked_sub(1)
            .map_or(0, |before| self.ends[before as usize]);
        &self.text[start as usize..self.ends[number as usize] as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        (0..self.len() as u32).map(|number| self.get(number))
    }

    /// The number of `name`, which is added unless it is the last already.
    pub fn push(&mut self, name: &str) -> u32 {
        if self.ends.is_empty() || self.get(self.len() as u32 - 1) != name {
            stratum_memory::job::checkpoint();
            self.text.push_str(name);
            self.ends.push(self.text.len() as u32);
        }
        self.len() as u32 - 1
    }

    /// For names that were pushed in order.
    pub fn find(&self, name: &str) -> Option<u32> {
        let number = first_where(0..self.len(), |number| self.get(number as u32) >= name);
        (number < self.len() && self.get(number as u32) == name).then_some(number as u32)
    }

    pub fn memory_bytes(&self) -> usize {
        self.text.len() + size_of_val(&self.ends[..])
    }
}

/// The first of `range` for which `holds`, given that it holds for all later ones too. Else the
/// range's end.
pub(crate) fn first_where(
    mut range: std::ops::Range<usize>,
    holds: impl Fn(usize) -> bool,
) -> usize {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        if holds(middle) {
            range.end = middle
        } else {
            range.start = middle + 1
        }
    }
    range.end
}

impl Names {
    fn to_stored(&self) -> Stored {
        let lengths = self.iter().map(|name| name.len() as u32).collect();
        (self.text.clone(), lengths)
    }

    fn from_stored((text, mut ends): Stored) -> Result<Self, Error> {
        let mut end = 0u32;
        for length in &mut ends {
            end = end
                .checked_add(*length)
                .filter(|&end| text.is_char_boundary(end as usize))
                .ok_or(Error::Malformed("a name is cut"))?;
            *length = end;
        }
        Ok(Self { text, ends })
    }
}

/// Gives each distinct name a number, in the order in which they come.
#[derive(Default)]
pub(crate) struct Numbering {
    pub names: Names,
    numbers: AHashMap<Box<str>, u32>,
}

impl Numbering {
    pub fn number(&mut self, name: &str) -> u32 {
        if let Some(&number) = self.numbers.get(name) {
            return number;
        }
        let number = self.names.push(name);
        self.numbers.insert(name.into(), number);
        number
    }
}
