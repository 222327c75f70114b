//! Many lists in one allocation, and a search that is quick near the start of one.

/// A list for each number from 0, in compressed sparse row form.
pub(crate) struct Lists<T> {
    items: Vec<T>,
    /// One more than there are lists.
    starts: Vec<u32>,
}

/// Lists that have room for all their items.
pub(crate) struct Filling<'a, T> {
    items: &'a mut [T],
    next: &'a mut [u32],
}

impl<T> Filling<'_, T> {
    #[inline(always)]
    pub fn push(&mut self, list: u32, item: T) {
        let place = &mut self.next[list as usize];
        self.items[*place as usize] = item;
        *place += 1;
    }
}

impl<T: Copy + Default> Lists<T> {
    /// Puts each item into the list that it comes with, in the order in which they come.
    pub fn new(lists: usize, pairs: impl Iterator<Item = (u32, T)> + Clone) -> Self {
        Self::filled(lists, pairs.clone().map(|it| it.0), |all| {
            pairs.for_each(|(list, item)| all.push(list, item));
        })
    }

    /// `fill` pushes an item for each of the `numbers` of lists.
    #[inline]
    pub fn filled(
        lists: usize,
        numbers: impl Iterator<Item = u32>,
        fill: impl FnOnce(&mut Filling<T>),
    ) -> Self {
        let mut starts = vec![0u32; lists + 1];
        numbers.for_each(|list| starts[list as usize + 1] += 1);
        (0..lists).for_each(|list| starts[list + 1] += starts[list]);
        let mut items = vec![T::default(); starts[lists] as usize];
        fill(&mut Filling {
            items: &mut items,
            next: &mut starts.clone(),
        });
        Self { items, starts }
    }

    #[inline]
    pub fn get(&self, list: usize) -> &[T] {
        &self.items[self.bounds(list)]
    }

    /// Where a list is among all the items.
    #[inline]
    pub fn bounds(&self, list: usize) -> std::ops::Range<usize> {
        self.starts[list] as usize..self.starts[list + 1] as usize
    }

    pub fn item_count(&self) -> usize {
        self.items.len()
    }

    /// All the lists, end to end.
    pub fn into_items(self) -> Vec<T> {
        self.items
    }
}

/// Where each number stands in a permutation.
pub(crate) fn inverse(permutation: &[u16]) -> Vec<u16> {
    let mut places = vec![0; permutation.len()];
    (permutation.iter().zip(0..u16::MAX)).for_each(|(&it, place)| places[usize::from(it)] = place);
    places
}

/// As `partition_point`, by exponential search: its cost follows the answer, not the length.
#[inline]
pub(crate) fn gallop<T>(sorted: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let mut end = 1;
    while end <= sorted.len() && is_before(&sorted[end - 1]) {
        end *= 2;
    }
    end / 2 + sorted[end / 2..(end - 1).min(sorted.len())].partition_point(is_before)
}

#[cfg(test)]
mod tests {
    #[test]
    fn galloping_finds_every_partition_point() {
        for length in 0..20 {
            let sorted = Vec::from_iter(0..length);
            for point in 0..=length {
                assert_eq!(super::gallop(&sorted, |&it| it < point), point);
            }
        }
    }
}
