//! A list of small numbers, in no more bits than its greatest needs.
//!
//! Ten seconds of a busy store have millions of templates, and a query keeps a class for each. For one word that is
//! a bit, so the classes of many queries fit the cache of results, and one service's fit the processor's.

/// All are 0 until they are set.
#[derive(Default)]
pub(super) struct PackedList {
    words: Vec<u64>,
    length: usize,
    /// Each number takes two to this power of bits.
    width_log: u32,
}

impl PackedList {
    /// Gives it this length, unless it has it.
    #[inline]
    pub fn reach(&mut self, length: usize) {
        if self.length < length {
            self.length = length;
            self.words
                .resize((length << self.width_log).div_ceil(64), 0);
        }
    }

    /// Its words, if each number takes one bit.
    pub fn bits(&self) -> Option<&[u64]> {
        (self.width_log == 0).then_some(&self.words)
    }

    #[inline]
    fn mask(&self) -> u64 {
        (1 << (1 << self.width_log)) - 1
    }

    #[inline]
    pub fn get(&self, place: usize) -> u16 {
        let bit = place << self.width_log;
        (self.words[bit / 64] >> (bit % 64) & self.mask()) as u16
    }

    #[inline]
    pub fn set(&mut self, place: usize, number: u16) {
        while u64::from(number) > self.mask() {
            self.widen();
        }
        let (bit, change) = (place << self.width_log, self.get(place) ^ number);
        self.words[bit / 64] ^= u64::from(change) << (bit % 64);
    }

    #[cold]
    fn widen(&mut self) {
        let mut wider = Self {
            width_log: self.width_log + 1,
            ..Self::default()
        };
        wider.reach(self.length);
        let each = 64 >> self.width_log;
        let filled = (self.words.iter().enumerate()).filter(|it| *it.1 != 0);
        for place in filled.flat_map(|(word, _)| word * each..self.length.min((word + 1) * each)) {
            wider.set(place, self.get(place));
        }
        *self = wider;
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.words[..])
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_holds_what_a_plain_list_does(
            length in 1..300usize,
            changes in prop::collection::vec((0..300usize, any::<u16>(), 0..16u32), 0..40),
        ) {
            let (mut packed, mut plain) = (PackedList::default(), vec![0; length]);
            packed.reach(length);
            for (place, number, shift) in changes {
                packed.set(place % length, number >> shift);
                plain[place % length] = number >> shift;
            }
            prop_assert_eq!(Vec::from_iter((0..length).map(|it| packed.get(it))), plain);
        }
    }
}
