//! Which rows of a batch go into its file, and which ids into its commit.
//!
//! Invariant: once a batch is committed, every row under one of its ids is stored, in that file or
//! an earlier one.
//!
//! A row is left out if any id over it is already stored, or came in an earlier block of the same
//! batch. Equal records of one block never cancel each other, nor do those of one request
//! that has a key.

use std::sync::Arc;

use ahash::AHashMap;
use stratum_wire::message;

use crate::{Id, IdKind, IdSet, Identity, Ids, Part, Receipt};

/// What the leader knows of the ids that an ingester is about to store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Known {
    /// Their rows are durable.
    pub stored: Ids,
    /// Another batch has asked for these lately, and will probably store them.
    pub held: Ids,
}
message!(Known { 1 stored, 2 held });

impl Known {
    pub fn is_empty(&self) -> bool {
        self.stored.is_empty() && self.held.is_empty()
    }

    /// The receipt of the attempt that was stored, if the whole request was.
    pub fn receipt(&self, identity: &Identity) -> Option<Receipt> {
        self.stored[IdKind::Request].get(identity.request?)?.1
    }

    /// Whether another batch holds any id of the request.
    pub fn is_held(&self, identity: &Identity) -> bool {
        identity
            .request
            .is_some_and(|id| self.held[IdKind::Request].contains(id))
            || identity
                .parts
                .iter()
                .any(|part| self.held[part.kind].contains(part.id))
    }
}

/// What is new in a batch.
#[derive(Debug)]
pub struct Selection {
    pub ids: Arc<Ids>,
    /// For each request, whether to keep each of its rows. `None` keeps them all.
    pub kept_rows: Vec<Option<Vec<bool>>>,
}

impl Selection {
    /// The ids of the `requests` themselves must differ from each other, and not be among those
    /// `stored`.
    pub fn of(requests: &[&Identity], stored: &Ids) -> Self {
        let mut kept_rows = vec![None; requests.len()];
        let ids = Ids::from_fn(|kind| match kind {
            IdKind::Request => requests
                .iter()
                .filter_map(|it| Some((it.request?, Some(it.receipt))))
                .collect(),
            IdKind::Block | IdKind::Record => {
                new_ids(kind, requests, &stored[kind], &mut kept_rows)
            }
        });
        Self {
            ids: Arc::new(ids),
            kept_rows,
        }
    }
}

fn new_ids(
    kind: IdKind,
    requests: &[&Identity],
    stored: &IdSet,
    kept_rows: &mut [Option<Vec<bool>>],
) -> IdSet {
    let parts = requests.iter().enumerate().flat_map(|(request, identity)| {
        let parts = identity.parts.iter().filter(|part| part.kind == kind);
        parts.map(move |part| (request, part))
    });
    let mut ids = Vec::new();
    parts
        .clone()
        .for_each(|(_, part)| ids.push(part.id.to_key()));
    ids.sort_unstable();
    // For each id that comes twice: the request and group that came first.
    let repeated = ids.windows(2).filter(|pair| pair[0] == pair[1]);
    let mut firsts: AHashMap<_, _> = repeated.map(|pair| (Id::from_key(pair[0]), None)).collect();
    ids.dedup();

    if !firsts.is_empty() || !stored.is_empty() {
        for (
            request,
            Part {
                id, group, rows, ..
            },
        ) in parts
        {
            let place = (request, *group);
            let first = firsts.get_mut(id).map(|first| *first.get_or_insert(place));
            if first.is_some_and(|first| first != place) || stored.contains(*id) {
                let all = || vec![true; requests[request].rows as usize];
                kept_rows[request].get_or_insert_with(all)[rows.start as usize..rows.end as usize]
                    .fill(false);
            }
        }
    }
    let new = ids
        .into_iter()
        .map(Id::from_key)
        .filter(|&id| !stored.contains(id));
    IdSet::from_sorted(new.map(|id| (id, None)))
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use stratum_model::{Signal, Tenant};

    use super::*;
    use crate::{
        IdentityBuilder,
        identity::tests::{identity, identity_in},
    };

    /// With `earlier` stored, `batch` must keep the rows that are marked `+` in `expected`.
    fn check(earlier: &str, batch: &[&str], expected: &[&str]) {
        let stored = Selection::of(&[&identity(earlier)], &Ids::default()).ids;
        let batch: Vec<_> = batch.iter().map(|request| identity(request)).collect();
        let selection = Selection::of(&batch.iter().collect_vec(), &stored);
        let marks = batch
            .iter()
            .zip(&selection.kept_rows)
            .map(|(request, kept)| {
                let is_kept = |row| kept.as_ref().is_none_or(|kept| kept[row]);
                (0..request.rows as usize)
                    .map(|row| if is_kept(row) { '+' } else { '-' })
                    .collect::<String>()
            });
        assert_eq!(marks.collect_vec(), expected);
        assert!(
            selection
                .ids
                .iter()
                .all(|(kind, id)| !stored[kind].contains(id))
        );
    }

    #[test]
    fn a_block_is_known_in_any_request() {
        check(
            "a@1 | b@2 c@3",
            &["d@4 | a@1", "b@2 c@3 | e@5"],
            &["+-", "--+"],
        );
        check("", &["a@1 | b@2 | a@1", "b@2 | c@3"], &["++-", "-+"]);
    }

    #[test]
    fn pieces_of_a_block_are_known_by_two_neighbours_and_never_by_one_log() {
        check("a@1 b@2 c@3", &["b@2 c@3 d@4"], &["--+"]);
        check("a@1 b@2 c@3", &["c@3 d@4"], &["++"]);
        check(
            "",
            &["a@1 b@2 c@3", "b@2 c@3 d@4", "c@3 d@4 e@5"],
            &["+++", "--+", "--+"],
        );
        check("span@1 span@2", &["span@2 span@3"], &["-+"]);
    }

    #[test]
    fn a_request_with_a_key_keeps_its_equal_blocks() {
        let builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, Some(b"k"), true);
        let keyed = identity_in(builder, "a@1 | a@1 | span@1 | span@1");
        assert_eq!(Selection::of(&[&keyed], &Ids::default()).kept_rows, [None]);
    }

    #[test]
    fn repeats_without_an_identity_or_within_one_block_are_kept() {
        check(
            "a@1000 | b@1",
            &["a@1000 | a@1000", "b@1 | a@1000"],
            &["++", "-+"],
        );
        check("", &["span@1 span@1", "a@1 b@2 a@1 b@2"], &["++", "++++"]);
    }
}
