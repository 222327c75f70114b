//! Divides files that are too many for one merge, so that each merge, and so each output, holds few
//! services.

use itertools::Itertools;

use super::{
    job::{Files, bytes},
    limits::Limits,
};

/// One group if the files fit. Otherwise several of about one size. A file that would be alone is
/// left out.
pub(super) fn by_service(mut files: Files, limits: Limits) -> Vec<Files> {
    // Names have no distance between them, so they are measured by their rank among all the bounds.
    let bounds: Vec<_> = files
        .iter()
        .flat_map(|file| file.services.bounds())
        .sorted_unstable()
        .collect();
    let rank = |name| {
        bounds.partition_point(|bound| *bound < name)
            + bounds.partition_point(|bound| *bound <= name)
    };
    let total = bytes(files.iter().copied());
    let groups = total.div_ceil(limits.file_bytes).max(1);
    files.sort_by_cached_key(|&file| {
        let [first, last] = file.services.bounds().map(rank);
        // Files with most of the services go together, or each would widen a group of its own.
        let is_wide = last - first > bounds.len() * 5 / 4;
        (
            !is_wide,
            if is_wide { 0 } else { first + last },
            file.times.hull(),
            &file.object,
        )
    });
    let largest = files.iter().map(|file| file.bytes).max().unwrap_or(0);
    let groups = limits.pack(&files, limits.file_bytes.min(total / groups + largest));
    groups
        .into_iter()
        .filter(|group| group.len() > 1)
        .map(<[_]>::to_vec)
        .collect()
}
