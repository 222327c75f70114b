//! Gives numbers to sequences, so that each is held, compared and hashed only once.

use std::hash::Hash;

use ahash::RandomState;
use bytes::Bytes;
use hashbrown::{HashTable, hash_table::Entry};
use stratum_wire::{Input, WireType};

/// Sequences, numbered from 0 in the order in which they were pushed.
#[derive(Clone, Debug)]
pub struct Arena<T> {
    items: Vec<T>,
    /// One more than there are sequences.
    starts: Vec<usize>,
}

impl<T> Default for Arena<T> {
    fn default() -> Self {
        Self {
            items: Vec::new(),
            starts: vec![0],
        }
    }
}

impl<T: Copy> Arena<T> {
    /// `items`, cut into sequences of these lengths. `None` unless they add up.
    pub fn cut(items: Vec<T>, lengths: &[u64]) -> Option<Self> {
        let (mut starts, mut end) = (vec![0], 0usize);
        starts.extend(lengths.iter().map(|&length| {
            end = end.saturating_add(length as usize);
            end
        }));
        (end == items.len()).then_some(Self { items, starts })
    }

    /// All the sequences, end to end.
    pub fn items(&self) -> &[T] {
        &self.items
    }

    /// Returns its number.
    pub fn push(&mut self, sequence: &[T]) -> u32 {
        self.push_with(|items| items.extend_from_slice(sequence))
    }

    /// Pushes whatever `append` adds to the items.
    #[inline]
    pub fn push_with(&mut self, append: impl FnOnce(&mut Vec<T>)) -> u32 {
        stratum_memory::job::checkpoint();
        append(&mut self.items);
        self.starts.push(self.items.len());
        self.len() - 1
    }

    /// Pushes up to `shared` items from the start of the last sequence, followed by `rest`.
    #[inline]
    pub fn push_after_last(&mut self, shared: usize, rest: &[T]) {
        let (start, end) = (
            self.starts[self.starts.len().saturating_sub(2)],
            self.items.len(),
        );
        self.items
            .extend_from_within(start..start + shared.min(end - start));
        self.push(rest);
    }

    /// How many sequences it has.
    pub fn len(&self) -> u32 {
        self.starts.len() as u32 - 1
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The sequence of this number.
    #[inline]
    pub fn get(&self, number: u32) -> &[T] {
        &self.items[self.starts[number as usize]..self.starts[number as usize + 1]]
    }

    /// The same, to be changed.
    pub fn get_mut(&mut self, number: u32) -> &mut [T] {
        &mut self.items[self.starts[number as usize]..self.starts[number as usize + 1]]
    }

    /// In the order of their numbers.
    pub fn iter(&self) -> impl Iterator<Item = &[T]> + Clone {
        (0..self.len()).map(|number| self.get(number))
    }

    /// The number of the first sequence that is not before what is sought, if they are in order.
    pub fn partition_point(&self, is_before: impl Fn(&[T]) -> bool) -> u32 {
        partition_point(self.len(), |number| is_before(self.get(number)))
    }

    /// Frees what it has set aside for growing.
    pub fn shrink_to_fit(&mut self) {
        self.items.shrink_to_fit();
        self.starts.shrink_to_fit();
    }

    /// Of the memory that it takes, once it has been shrunk.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.items()) + size_of_val(&self.starts[..])
    }

    /// Forgets every sequence.
    pub fn clear(&mut self) {
        self.items.clear();
        self.starts.truncate(1);
    }
}

/// As a list of byte strings or of messages, without an allocation for each.
impl stratum_wire::Field for Arena<u8> {
    fn put_field(&self, number: u32, out: &mut Vec<u8>) {
        Vec::from_iter(self.iter().map(Bytes::copy_from_slice)).put_field(number, out);
    }

    fn merge(all: &mut Option<Self>, wire: WireType, from: &mut Input) -> stratum_wire::Result<()> {
        if wire != WireType::LengthDelimited {
            return Err(stratum_wire::Error::Malformed("a list has the wrong type"));
        }
        all.get_or_insert_default().push(from.delimited()?.rest());
        Ok(())
    }

    fn absent() -> stratum_wire::Result<Self> {
        Ok(Self::default())
    }
}

/// An [`Arena`] without repeats.
#[derive(Debug)]
pub struct Interner<T> {
    arena: Arena<T>,
    /// Each number is beside half of its hash, so that growing reads no sequence.
    numbers: HashTable<(u32, u32)>,
    hasher: RandomState,
}

impl<T> Default for Interner<T> {
    fn default() -> Self {
        Self {
            arena: Arena::default(),
            numbers: HashTable::new(),
            hasher: RandomState::new(),
        }
    }
}

impl<T: Copy + Ord + Hash> Interner<T> {
    /// The sequence's number, which is the next one if it is new.
    #[inline]
    pub fn intern(&mut self, sequence: &[T]) -> u32 {
        let half = self.hasher.hash_one(sequence) as u32;
        let is_same = |&(other, number): &_| other == half && self.arena.get(number) == sequence;
        match self
            .numbers
            .entry(spread(half), is_same, |&(half, _)| spread(half))
        {
            Entry::Occupied(known) => known.get().1,
            Entry::Vacant(new) => new.insert((half, self.arena.push(sequence))).get().1,
        }
    }

    /// The sequence's number, if it has one.
    pub fn find(&self, sequence: &[T]) -> Option<u32> {
        let half = self.hasher.hash_one(sequence) as u32;
        let is_same = |&(other, number): &_| other == half && self.arena.get(number) == sequence;
        self.numbers.find(spread(half), is_same).map(|it| it.1)
    }

    /// Frees what it has set aside for growing.
    pub fn shrink_to_fit(&mut self) {
        self.arena.shrink_to_fit();
    }

    /// Of the memory that it takes, once it has been shrunk.
    pub fn memory_bytes(&self) -> usize {
        self.arena.memory_bytes() + self.numbers.allocation_size()
    }

    /// The sequences alone.
    pub fn into_arena(self) -> Arena<T> {
        self.arena
    }

    /// The numbers, in the order of their sequences.
    pub fn sorted(&self) -> Vec<u32> {
        let mut numbers = Vec::from_iter(0..self.len());
        numbers.sort_unstable_by_key(|&number| self.get(number));
        numbers
    }
}

/// A whole hash, from half of one.
#[inline]
fn spread(half: u32) -> u64 {
    u64::from(half) << 32 | u64::from(half)
}

impl<T> std::ops::Deref for Interner<T> {
    type Target = Arena<T>;

    fn deref(&self) -> &Arena<T> {
        &self.arena
    }
}

/// Where each number stands in `order`.
pub fn ranks(order: &[u32]) -> Vec<u32> {
    let mut ranks = vec![0; order.len()];
    (0..)
        .zip(order)
        .for_each(|(rank, &number)| ranks[number as usize] = rank);
    ranks
}

/// A binary search of the numbers below `count`, for the first that is not before what is sought.
pub fn partition_point(count: u32, mut is_before: impl FnMut(u32) -> bool) -> u32 {
    let mut left = 0..count;
    while !left.is_empty() {
        match left.start.midpoint(left.end) {
            middle if is_before(middle) => left.start = middle + 1,
            middle => left.end = middle,
        }
    }
    left.start
}
