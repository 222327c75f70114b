//! Ranges of services that every merge agrees on, without any being stored.
//!
//! Names are divided as in a binary trie: at the first bit in which the least and the greatest
//! differ, and each side again until it is small enough. A boundary then depends on the names alone,
//! and only the depth on the data. So the ranges of two merges are the same, or one lies inside the
//! other, and a later merge can take one range from many earlier ones.

use super::job::{Files, bytes};

/// An entry holds only the start of a long name, but at least this much.
const NAME_BYTES_MAX: usize = 44;

/// Divides the names that sort before it from the rest.
pub(crate) type Boundary = Vec<u8>;

/// The trie's boundary between two names, which are in order. `None` if they are alike.
fn boundary_between(first: &str, last: &str) -> Option<Boundary> {
    let mut last_bytes = last.bytes().take(NAME_BYTES_MAX).enumerate();
    let (place, bit) = last_bytes.find_map(|(place, byte)| {
        let other = first.as_bytes().get(place).copied().unwrap_or(0);
        Some((place, (byte ^ other).checked_ilog2()?))
    })?;
    let mut boundary = last.as_bytes()[..=place].to_vec();
    boundary[place] &= u8::MAX << bit;
    Some(boundary)
}

/// Boundaries, in order, that leave no more than `weight_max` in a range, or else one service.
pub(super) fn boundaries(services: &[(String, u64)], weight_max: u64) -> Vec<Boundary> {
    let is_heavy = services.iter().map(|(_, weight)| weight).sum::<u64>() > weight_max;
    let boundary = match services {
        [(first, _), .., (last, _)] if is_heavy => boundary_between(first, last),
        _ => None,
    };
    let Some(boundary) = boundary else {
        return Vec::new();
    };
    let (left, right) =
        services.split_at(services.partition_point(|(name, _)| *name.as_bytes() < *boundary));
    let [left, right] = [left, right].map(|side| boundaries(side, weight_max));
    [left, vec![boundary], right].concat()
}

/// The least and the greatest service of some files.
pub(super) fn hull<'a>(files: &Files<'a>) -> [&'a str; 2] {
    let bounds = files.iter().map(|file| file.services.bounds());
    let widen = |all: [&'a str; 2], one: [&'a str; 2]| [all[0].min(one[0]), all[1].max(one[1])];
    bounds.reduce(widen).unwrap_or_default()
}

pub(super) fn overlap(one: [&str; 2], other: [&str; 2]) -> bool {
    one[0] <= other[1] && other[0] <= one[1]
}

/// The most files that any one service may be in.
pub(super) fn depth(files: &Files) -> usize {
    let ends = files.iter().flat_map(|file| {
        let [first, last] = file.services.bounds();
        [(first, false), (last, true)]
    });
    let mut ends: Vec<_> = ends.collect();
    ends.sort_unstable();
    let depths = ends.into_iter().scan(0, |depth, (_, is_last)| {
        *depth = if is_last { *depth - 1 } else { *depth + 1 };
        Some(*depth)
    });
    depths.max().unwrap_or(0)
}

/// Files sorted into the trie's ranges.
#[derive(Default)]
pub(super) struct Division<'a> {
    /// In order, each with the boundaries on either side of it, if it has them.
    pub ranges: Vec<(Files<'a>, [Option<Boundary>; 2])>,
    /// The files that lie across a boundary, with it.
    pub straddlers: Vec<(Files<'a>, Boundary)>,
}

impl<'a> Division<'a> {
    /// Divides until a range has `target` bytes. It stops at up to `limit` if to go on would only
    /// make straddlers of most of them. A range of one service has no bound.
    pub fn of(files: Files<'a>, target: u64, limit: u64) -> Self {
        let mut division = Self::default();
        division.add(files, [None, None], target, limit);
        division
    }

    /// Every file is in one of them.
    pub fn into_groups(self) -> impl Iterator<Item = Files<'a>> {
        let ranges = self.ranges.into_iter().map(|(files, _)| files);
        ranges.chain(self.straddlers.into_iter().map(|(files, _)| files))
    }

    fn add(&mut self, files: Files<'a>, sides: [Option<Boundary>; 2], target: u64, limit: u64) {
        if files.is_empty() {
            return;
        }
        let (total, [first, last]) = (bytes(files.iter().copied()), hull(&files));
        let Some(boundary) = boundary_between(first, last).filter(|_| total > target) else {
            return self.ranges.push((files, sides));
        };
        let mut parts: [Files; 3] = Default::default();
        for &file in &files {
            let is_after = |name: &&&str| *name.as_bytes() >= *boundary;
            parts[file.services.bounds().iter().filter(is_after).count()].push(file);
        }
        let [left, across, right] = parts;
        if total <= limit && bytes(across.iter().copied()) * 2 > total {
            return self.ranges.push((files, sides));
        }
        let [before, after] = sides;
        self.add(left, [before, Some(boundary.clone())], target, limit);
        self.add(right, [Some(boundary.clone()), after], target, limit);
        if !across.is_empty() {
            self.straddlers.push((across, boundary));
        }
    }
}

/// Joins neighbouring groups for as long as they hold no more than `bytes_max`.
pub(super) fn join(groups: Vec<Files>, bytes_max: u64) -> Vec<Files> {
    let mut groups = groups;
    groups.dedup_by(|next, last| {
        let joins = hull(last)[1] <= hull(next)[0]
            && bytes(last.iter().chain(&*next).copied()) <= bytes_max;
        if joins {
            last.append(next);
        }
        joins
    });
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boundaries_depend_on_names_and_only_their_number_on_weights() {
        let of = |services: &[(&str, u64)]| {
            let owned = services.iter().map(|&(name, rows)| (name.into(), rows));
            let found = boundaries(&Vec::from_iter(owned), 10).into_iter();
            Vec::from_iter(found.map(|it| String::from_utf8(it).unwrap()))
        };
        assert_eq!(of(&[("auth", 5), ("web", 5)]), [""; 0]);
        assert_eq!(of(&[("auth", 6), ("web", 6)]), ["p"]);
        assert_eq!(of(&[("cart", 9), ("risk", 1), ("tax", 9)]), ["p"]);
        assert_eq!(of(&[("cart", 9), ("risk", 9), ("tax", 9)]), ["p", "t"]);
        assert_eq!(of(&[("cart", 9), ("cart-db", 9)]), ["cart "]);
        assert_eq!(of(&[("cart", 99)]), [""; 0]);
    }
}
